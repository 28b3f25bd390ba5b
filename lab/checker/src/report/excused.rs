//! Where the checker asked for less than the promises, so that no verdict claims more than it knows.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use super::Report;
use crate::Promise;

/// How often each excuse was used that may have covered a breach. An injector that left and a run
/// that ended are not among them, since nothing is promised then.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Excused(BTreeMap<(Promise, &'static str), u64>);

impl Report {
    /// The excuses on which the verdict rests.
    pub fn excused(&self) -> Excused {
        use Promise::{
            CatchesUpInTime, ConfirmationIsTrue, ExpelledInTime, ExpulsionHasProof, StaysExpelled,
            WrongClockIsRefused,
        };
        let (late, clocks) = (&self.expulsion_excuses, &self.clocks);
        let counts = [
            (ExpulsionHasProof, "deadline extended", self.proofs.extensions),
            (ExpulsionHasProof, "last copy erased", self.proofs.last_copy_erased),
            (ExpelledInTime, "dropped unchecked", late.dropped_unchecked),
            (ExpelledInTime, "block rotted", late.block_rotted),
            (ExpelledInTime, "object not served", late.not_served),
            (ExpelledInTime, "witness died", late.witness_died),
            (ExpelledInTime, "witness finished", late.witness_finished),
            (ExpelledInTime, "witness halted", late.witness_halted),
            (ExpelledInTime, "no key", late.no_key),
            (ExpelledInTime, "holder rotted", late.holder_rotted),
            (ExpelledInTime, "no findable path", late.no_findable_path.len() as u64),
            (ExpelledInTime, "flooded", late.flooded.len() as u64),
            (ExpelledInTime, "many culprits", late.many_culprits.len() as u64),
            (CatchesUpInTime, "after a lapse", late.after_a_lapse.len() as u64),
            (StaysExpelled, "suspension lapsed", self.proofs.lapses),
            (WrongClockIsRefused, "too close to the limit", clocks.too_close.len() as u64),
            (WrongClockIsRefused, "no true time", clocks.no_true_time.len() as u64),
            (ConfirmationIsTrue, "nobody to ask", self.withdrawal.excused_nobody_to_ask),
        ];
        let used = counts.into_iter().filter(|&(.., count)| count > 0);
        Excused(used.map(|(promise, excuse, count)| ((promise, excuse), count)).collect())
    }
}

impl Excused {
    /// Adds another launch's.
    pub fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(&excuse, count)| *self.0.entry(excuse).or_default() += count);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn concerns(&self, promise: Promise) -> bool {
        self.0.keys().any(|&(excused, _)| excused == promise)
    }
}

/// The verdict on launches that had no violation.
impl fmt::Display for Excused {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.is_empty() {
            return write!(f, "Every promise held.");
        }
        let words =
            self.0.iter().map(|((promise, why), count)| format!("{promise}, {why}: {count}"));
        write!(f, "No violation, but these were excused: {}.", words.collect::<Vec<_>>().join("; "))
    }
}
