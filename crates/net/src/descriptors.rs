//! How many sockets the transport may open without starving the rest of the process.

use std::sync::atomic::{AtomicUsize, Ordering};

/// Left for the patch's files, the proofs, the state and the dashboard's callers.
const KEPT_BACK: usize = 256;

/// The sum of all [`Descriptors`].
static RESERVED: AtomicUsize = AtomicUsize::new(0);

/// Descriptors for another server in this process, which no transport that starts meanwhile counts on.
#[derive(Debug)]
pub struct Descriptors(usize);

impl Descriptors {
    /// So many, or half of those that the transport could have had.
    pub fn reserve(wanted: usize) -> Self {
        let count = wanted.min(spare() / 2);
        RESERVED.fetch_add(count, Ordering::Relaxed);
        Self(count)
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.0
    }
}

impl Drop for Descriptors {
    fn drop(&mut self) {
        RESERVED.fetch_sub(self.0, Ordering::Relaxed);
    }
}

/// Under a very low limit the transport still gets a quarter.
pub(crate) fn spare() -> usize {
    let limit = limit();
    limit.saturating_sub(KEPT_BACK).max(limit / 4).saturating_sub(RESERVED.load(Ordering::Relaxed))
}

/// Lets this process open as many files and sockets as the system allows it. The usual limit of
/// 1,024 is for programs that use `select`, so a library must leave this call to the program.
pub fn raise_descriptor_limit() {
    #[cfg(unix)]
    {
        use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
        /// macOS reports no maximum, and refuses more than this.
        const OPEN_MAX: u64 = 10_240;
        let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
        let current = current.map(|current| current.max(maximum.unwrap_or(OPEN_MAX)));
        setrlimit(Resource::Nofile, Rlimit { current, maximum }).ok();
    }
}

#[cfg(unix)]
fn limit() -> usize {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}

/// Windows limits handles only by memory.
#[cfg(not(unix))]
fn limit() -> usize {
    usize::MAX
}
