//! Answers a queue that drops packets, or marks them with ECN, before it grows long.
//!
//! Marks are asked for only once the queue has been seen to drop, so no other line risks a router that
//! mishandles them. They are judged as losses are, but apart: a radio's losses then hide none of them.

use super::drops::{Drops, Finding, Round, Tally};
use super::leeway::Leeway;

/// A queue counts as one that marks for so many seconds after a mark.
const MARK_MEMORY: f64 = 120.0;
/// Marks are asked for so many seconds after the queue is first blamed. Losses prove no innocence within the
/// second figure of that, since a router that drops all such packets does so with slack too.
const ASKING: (f64, f64) = (4.0, 2.0);
/// A queue that then drops so many packets and marks none is asked no more.
const DROPS_UNMARKED: f64 = 16.0;

#[derive(Debug)]
pub(super) struct Congestion {
    losses: Drops,
    marks: Drops,
    leeway: Leeway,
    /// When marks are first asked for, and whether they are now.
    ask_at: Option<f64>,
    wants_marks: bool,
    /// The queue's drops since then, or since its last mark.
    unmarked: f64,
    marked_at: f64,
    is_blamed: bool,
}

impl Default for Congestion {
    fn default() -> Self {
        Self {
            losses: Drops::default(),
            // Only a faulty router marks packets while the line has slack.
            marks: Drops::blamed(),
            leeway: Leeway::default(),
            ask_at: None,
            wants_marks: false,
            unmarked: 0.0,
            marked_at: f64::MIN,
            is_blamed: false,
        }
    }
}

impl Congestion {
    /// `speed` is the most that the line has carried.
    pub(super) fn observe(&mut self, round: Round, [losses, marks]: [Tally; 2], speed: f64) {
        let since_asking = self.ask_at.map_or(f64::MIN, |at| round.now - at);
        let may_test = round.may_test && since_asking.abs() > ASKING.1;
        let losses = self.losses.observe(Round { may_test, ..round }, losses);
        let marks = if self.wants_marks { marks } else { Tally::default() };
        if marks.lost > 0.0 {
            (self.marked_at, self.unmarked) = (round.now, 0.0);
        }
        let marks = self.marks.observe(round, marks);
        self.ask_at = self.ask_at.or(losses.is_blamed.then_some(round.now + ASKING.0));
        self.unmarked += if self.wants_marks { losses.dropped } else { 0.0 };
        self.wants_marks = since_asking > 0.0 && marks.is_blamed && self.unmarked < DROPS_UNMARKED;
        self.is_blamed =
            losses.is_blamed || marks.is_blamed && round.now - self.marked_at < MARK_MEMORY;
        let (dropped, is_blamed) = (losses.dropped + marks.dropped, self.is_blamed);
        self.leeway.observe(round, Finding { dropped, is_blamed, ..losses }, speed);
    }

    /// Whether the queue is known to drop or mark packets.
    pub(super) fn is_blamed(&self) -> bool {
        self.is_blamed
    }

    pub(super) fn wants_marks(&self) -> bool {
        self.wants_marks
    }

    /// The most that is to arrive, but for tests.
    pub(super) fn ceiling(&self) -> Option<f64> {
        self.leeway.ceiling()
    }

    /// The most that is to arrive now.
    pub(super) fn held_to(&self, now: f64) -> Option<f64> {
        [self.ceiling(), self.losses.dip(now), self.marks.dip(now)]
            .into_iter()
            .flatten()
            .reduce(f64::min)
    }
}
