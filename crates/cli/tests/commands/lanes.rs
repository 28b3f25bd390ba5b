//! Runs the steps of a fault sweep side by side. A step mostly waits, for example for an origin that is not there.

use std::panic::resume_unwind;
use std::thread;

/// One of several threads that share a sweep.
#[derive(Clone, Copy)]
pub(crate) struct Lane {
    first: u32,
    count: u32,
}

impl Lane {
    /// The lane of a sweep that is quick enough alone.
    pub(crate) const ONLY: Self = Self { first: 1, count: 1 };

    /// This lane's share of the steps 1, 2, 3...
    pub(crate) fn steps(self) -> impl Iterator<Item = u32> {
        (self.first..).step_by(self.count as usize)
    }
}

/// Calls `lane` for all the items at once, and returns the results in their order. A lane's panic becomes the caller's.
pub(crate) fn side_by_side<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    lane: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    thread::scope(|scope| {
        let lanes = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| lane(item))));
        lanes.into_iter().map(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic))).collect()
    })
}

/// Deals the steps of a sweep out to `count` lanes. Each lane needs a folder of its own.
pub(crate) fn in_lanes<R: Send>(count: u32, lane: impl Fn(Lane) -> R + Sync) -> Vec<R> {
    side_by_side(1..=count, |first| lane(Lane { first, count }))
}
