//! Keeps signals that the library's threads raise from ending the launcher.

/// A write to a closed connection, or past a limit on the size of files, raises a signal that ends a C program.
/// Blocked, it is an error instead. Threads that `call` starts inherit the mask, and the caller gets its own back.
#[cfg(unix)]
pub(crate) fn with_signals_blocked<T>(call: impl FnOnce() -> T) -> T {
    use nix::sys::signal::{SigSet, SigmaskHow, Signal};

    struct Restore(nix::Result<SigSet>);

    impl Drop for Restore {
        fn drop(&mut self) {
            self.0.and_then(|mask| mask.thread_set_mask()).ok();
        }
    }

    let fatal = SigSet::from_iter([Signal::SIGPIPE, Signal::SIGXFSZ]);
    let _restore = Restore(fatal.thread_swap_mask(SigmaskHow::SIG_BLOCK));
    call()
}

#[cfg(not(unix))]
pub(crate) fn with_signals_blocked<T>(call: impl FnOnce() -> T) -> T {
    call()
}
