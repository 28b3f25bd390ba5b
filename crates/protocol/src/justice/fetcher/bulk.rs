//! How much a neighbour is asked for that nobody waits for.
//!
//! Its answers share a lane with log pages and tag pages, which have deadlines. So it is asked for no
//! more than it can send without a queue, however fast or slow its line is.

use std::time::Duration;

use crate::Time;
use crate::context::Context;
use crate::time::Allowance;

/// Such answers that it may owe: at least, and at first.
const OWED: (usize, usize) = (2, 8);

/// An answer has stood in a queue if it took an interval divided by this longer than the quickest.
const QUEUE_DIVISOR: u32 = 32;

/// Refusals in an interval after which it is asked only for what is urgent, and how many each
/// delivery makes up for. Two sources that both lack a crowd's proofs would ask each other for all.
const REFUSALS: (u32, u32) = (512, 2);

pub(super) struct Bulk {
    window: usize,
    halved_at: Time,
    quickest: Duration,
    refusals: Allowance,
}

impl Default for Bulk {
    fn default() -> Self {
        Self {
            window: OWED.1,
            halved_at: Time::ZERO,
            quickest: Duration::MAX,
            refusals: Allowance::default(),
        }
    }
}

impl Bulk {
    /// How many answers it may owe.
    pub(super) fn window(&self, cx: &Context) -> usize {
        if self.refusals.has(cx.now, REFUSALS.0, cx.interval) { self.window } else { 0 }
    }

    /// It has answered what we asked `at` that time. The window grows to `most`.
    pub(super) fn answered(&mut self, cx: &Context, at: Time, has_it: bool, most: usize) {
        let (took, price) = (cx.now - at, cx.interval / REFUSALS.0);
        self.quickest = self.quickest.min(took);
        if !has_it {
            self.refusals.charge(cx.now, price);
            return self.refusals.forgive_beyond(cx.now, cx.interval * 5 / 4);
        }
        self.refusals.give_back(cx.now, price * REFUSALS.1);
        if took - self.quickest <= cx.interval / QUEUE_DIVISOR {
            self.window = most.min(self.window + 1);
        } else if at >= self.halved_at {
            // What was asked before the last halving says nothing about the window since.
            (self.window, self.halved_at) = (OWED.0.max(self.window / 2), cx.now);
        }
    }
}
