//! Runtimes for the tasks beside the packet loop, which a limit on threads cannot make panic.

use std::{
    cell::Cell,
    io, panic, thread,
    time::{Duration, Instant},
};

use tokio::runtime::{Builder, Runtime};

const FOR_GOOD: Duration = Duration::from_secs(u32::MAX as u64);
/// The shortest time between a side thread's wake-ups, at a player and at a server. Without it a tunnel would
/// wake the thread for every segment. Readings of a queue can bear so much noise.
const PERIODS: [Duration; 2] = [Duration::from_millis(3), Duration::from_millis(1)];

thread_local! {
    static NAPPED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
    static IS_ASKING: Cell<bool> = const { Cell::new(false) };
}

/// The cheapest runtime to bind a [`Network`](crate::Network) on. It has one thread.
pub fn runtime() -> io::Result<Runtime> {
    build_runtime(Builder::new_current_thread().on_thread_park(|| nap(PERIODS[0])))
}

/// The same for a server, with so many `threads` for handshakes and the relay.
pub fn server_runtime(threads: usize) -> io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).thread_name("network");
    build_runtime(builder.on_thread_park(|| nap(PERIODS[1])))
}

fn nap(period: Duration) {
    NAPPED_AT.get().inspect(|at| thread::sleep(period.saturating_sub(at.elapsed())));
    NAPPED_AT.set(Some(Instant::now()));
}

/// Builds a runtime that has a thread for work that blocks, such as looking up a name, and keeps it.
///
/// If the system refuses tokio such a thread, the work waits for one that it has. But if it has
/// none, tokio panics in whichever library asked. So the first is asked for here, where that
/// leaves nothing half done and can be an error.
pub fn build_runtime(builder: &mut Builder) -> io::Result<Runtime> {
    let runtime = builder.enable_all().thread_keep_alive(FOR_GOOD).build()?;
    IS_ASKING.set(true);
    let asked = panic::catch_unwind(panic::AssertUnwindSafe(|| runtime.spawn_blocking(|| ())));
    IS_ASKING.set(false);
    if asked.is_err() {
        // Dropping it would wait, which is not allowed if the caller is asynchronous.
        runtime.shutdown_background();
        return Err(io::Error::new(io::ErrorKind::WouldBlock, "no thread could be started"));
    }
    Ok(runtime)
}

/// For a panic hook: whether this panic is about to become the error of [`build_runtime`].
pub fn is_contained_panic() -> bool {
    IS_ASKING.get()
}

#[cfg(all(test, target_os = "linux", target_pointer_width = "64"))]
mod tests {
    use super::*;

    #[test]
    fn a_refused_thread_for_work_that_blocks_is_an_error() {
        // No address space has room for such a stack.
        assert!(build_runtime(Builder::new_current_thread().thread_stack_size(1 << 60)).is_err());
        assert!(!is_contained_panic());
    }
}
