//! Leaves part of the line unused while its queue drops packets.
//!
//! Each drop doubles that part, and it shrinks again while the line has slack. Alone, we cause a drop
//! only now and then, and lose a few per cent for a moment. Beside a TCP download the drops go on
//! however little we send, so the part grows until we keep only our share.

use super::drops::{Finding, Round};
use crate::PACKET;
use crate::governor::RIVAL_SHARE;

/// A drop lowers the ceiling by at least this share of the line, and at most the second of itself.
const CUT: (f64, f64) = (0.03, 0.3);
/// Drops within the lag and so many seconds of a cut count as one with it.
const SHOWING: f64 = 0.1;
/// Seconds in which the unused part shrinks by a factor of e: beside a rival, and alone. The first is
/// longer than CUBIC takes from one drop to the next.
const RETURN_TIME: (f64, f64) = (8.0, 1.0);
/// After so many seconds of slack we are alone.
const ALONE: f64 = 2.5;
/// The ceiling also rises in each second as Reno's rate does on a path of 120 ms, or by this share of the
/// line. So we gain on a rival that came first, and whose line we have never had to ourselves.
const STEADY_RISE: (f64, f64) = (PACKET / 0.015, 0.005);
/// It is lifted at this many times the line's speed.
const LIFTED: f64 = 1.5;

#[derive(Debug, Default)]
pub(super) struct Leeway {
    ceiling: Option<f64>,
    /// The line's speed, as it was known when we last had all of it.
    line: f64,
    /// When the latest cut began, and how much of one drop it has answered.
    cut: (f64, f64),
    tight_at: f64,
}

impl Leeway {
    /// `speed` is the most that the line has carried.
    pub(super) fn observe(&mut self, round: Round, finding: Finding, speed: f64) {
        if !finding.is_low {
            self.tight_at = round.now;
        }
        if finding.dropped > 0.0 {
            self.lower(round, finding.dropped, speed);
        }
        let Some(ceiling) = self.ceiling else { return };
        let is_free = ceiling > self.line || !finding.is_blamed;
        if finding.is_low || !finding.is_blamed {
            let is_alone = is_free || round.now - self.tight_at > ALONE;
            let time = if is_alone { RETURN_TIME.1 } else { RETURN_TIME.0 };
            let steady = STEADY_RISE.0.max(STEADY_RISE.1 * self.line);
            let ceiling = ceiling + ((self.line - ceiling).abs() / time + steady) * round.length;
            self.ceiling = (ceiling < LIFTED * self.line.max(speed)).then_some(ceiling);
        }
    }

    /// The most that is to arrive.
    pub(super) fn ceiling(&self) -> Option<f64> {
        self.ceiling
    }

    fn lower(&mut self, Round { now, lag, .. }: Round, dropped: f64, speed: f64) {
        if now - self.cut.0 > lag + SHOWING {
            self.cut = (now, 0.0);
        }
        let dropped = dropped.min(1.0 - self.cut.1);
        self.cut.1 += dropped;
        let before = self.ceiling.unwrap_or(f64::MAX);
        if before >= self.line {
            self.line = speed.min(before);
        }
        let before = before.min(self.line);
        let cut = (self.line - before).max(CUT.0 * self.line).min(CUT.1 * before);
        self.ceiling = Some((before - dropped * cut).max(RIVAL_SHARE * self.line));
    }
}
