//! Which panics end the process.

use std::{
    panic, process,
    sync::atomic::{AtomicU64, Ordering},
};

/// Makes a panic abort the process, unless it is the QUIC library's and costs only one link.
///
/// A peer that has broken an invariant must not go on signing blocks, nor linger with a dead task
/// where its network was. This holds for the whole process, so it is the program's choice.
pub fn abort_on_fatal_panics() {
    let (print, contained) = (panic::take_hook(), AtomicU64::new(0));
    panic::set_hook(Box::new(move |panic| {
        if !is_contained_panic() {
            print(panic);
            process::abort();
        }
        // A caller that can cause one can cause any number, and must not fill the disk.
        let count = contained.fetch_add(1, Ordering::Relaxed) + 1;
        if count.is_power_of_two() {
            tracing::warn!(count, %panic, "dropped a link on a bug in QUIC; please report it");
        }
    }));
}

/// For a panic hook: whether the QUIC library is about to catch this panic, at the cost of one link.
pub fn is_contained_panic() -> bool {
    noq_proto::is_containing_panics()
}
