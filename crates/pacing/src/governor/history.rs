//! The latest readings of a queue, and the rates between them.

use std::collections::VecDeque;

/// What a packet met in the queue, and running totals up to that packet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reading {
    /// When the totals were counted, at either end of the queue.
    pub(crate) counted_at: f64,
    /// When the packet left the queue.
    pub(crate) left_at: f64,
    pub(crate) queue: f64,
    /// Bytes of ours that went through.
    pub(crate) carried: f64,
    /// Bytes that the rate would have let through.
    pub(crate) allowed: f64,
    /// How long a change of rate takes to show in a reading.
    pub(crate) lag: f64,
}

/// What happened between two readings.
#[derive(Clone, Copy, Debug)]
pub(super) struct Flow {
    /// The rate at which bytes left the queue.
    pub(super) carried: f64,
    /// The same with every doubt counted against it. The line is at least this fast.
    pub(super) proven: f64,
    pub(super) allowed: f64,
    pub(super) least_queue: f64,
    pub(super) most_queue: f64,
}

/// Oldest first.
#[derive(Debug, Default)]
pub(super) struct History(VecDeque<Reading>);

impl History {
    /// Adds a reading, and forgets those that no flow of `span` needs.
    pub(super) fn push(&mut self, reading: Reading, span: f64) {
        self.0.push_back(reading);
        while self.0.get(1).is_some_and(|it| reading.counted_at - it.counted_at > span) {
            self.0.pop_front();
        }
    }

    pub(super) fn last(&self) -> Option<&Reading> {
        self.0.back()
    }

    /// Over the fewest of the latest readings that cover `span`. Each may be off by `noise`, and
    /// `offset` of each is no queue.
    pub(super) fn flow(&self, span: f64, noise: f64, offset: f64) -> Option<Flow> {
        let last = self.last()?;
        let start = self.0.iter().rposition(|it| last.counted_at - it.counted_at >= span)?;
        let (first, queues) = (self.0[start], self.0.range(start..).map(|it| it.queue));
        let (bytes, seconds) = (last.carried - first.carried, last.counted_at - first.counted_at);
        let elapsed = (last.left_at - first.left_at).max(seconds / 2.0);
        Some(Flow {
            carried: bytes / elapsed,
            // The first reading's queue may have been only a late wake-up.
            proven: bytes / (elapsed + (first.queue - offset).max(0.0) + noise),
            allowed: (last.allowed - first.allowed) / seconds,
            least_queue: queues.clone().fold(f64::MAX, f64::min),
            most_queue: queues.fold(0.0, f64::max),
        })
    }
}
