//! Fewer, larger wake-ups for the thread that runs the network.

use std::{
    cell::{Cell, RefCell},
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use tokio::runtime::Builder;

use crate::lines::Lines;

/// The time between a server thread's wake-ups, at the least.
const SERVER_PERIOD: Duration = Duration::from_millis(1);

thread_local! {
    /// The networks that were bound on this thread.
    static NETWORKS: RefCell<Vec<Weak<Lines>>> = const { RefCell::new(Vec::new()) };
    static NAP_UNTIL: Cell<Instant> = Cell::new(Instant::now());
}

/// The cheapest runtime to run a [`Network`](crate::Network) on: one thread, which naps.
///
/// When this thread runs out of work, it lets packets gather in the socket until the period of its
/// [`Rhythm`](patchswarm_pacing::Rhythm) has ended. A thread that was idle is not delayed.
pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    let period = |now| {
        NETWORKS.with_borrow(|all| {
            all.iter().flat_map(Weak::upgrade).map(|it| it.next_period(now)).min()
        })
    };
    let nap = move || nap(|now| period(now).unwrap_or_default());
    crate::build_runtime(Builder::new_current_thread().on_thread_park(nap))
}

/// A runtime for a server's [`Network`](crate::Network), with so many `threads`.
///
/// Each naps for up to a millisecond when it runs out of work, or it would wake for every
/// acknowledgement.
pub fn server_runtime(threads: usize) -> std::io::Result<tokio::runtime::Runtime> {
    let (mut builder, nap) = (Builder::new_multi_thread(), || nap(|_| SERVER_PERIOD));
    crate::build_runtime(builder.worker_threads(threads).thread_name("network").on_thread_park(nap))
}

/// Has this thread's naps, if it takes any, follow that network's rhythm.
pub(crate) fn follow(lines: &Arc<Lines>) {
    NETWORKS.with_borrow_mut(|all| {
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(lines));
    });
}

fn nap(next_period: impl Fn(Instant) -> Duration) {
    thread::sleep(NAP_UNTIL.get() - Instant::now());
    let now = Instant::now();
    NAP_UNTIL.set(now + next_period(now));
}
