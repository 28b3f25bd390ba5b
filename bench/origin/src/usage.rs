//! What a server has used of the machine.

/// Seconds since the process started, from Linux's scheduler.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub(crate) all_cpu: f64,
    /// The thread that answers seals: running, and ready to run but without a core.
    pub(crate) loop_cpu: f64,
    pub(crate) loop_starved: f64,
    /// Bytes read from files, whether or not they were cached.
    pub(crate) read: f64,
    /// The most memory of its own in the last phase, which leaves out the page cache.
    pub(crate) peak_mib: f64,
}
