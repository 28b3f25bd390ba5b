//! What catching up may take of a line on which blocks are late.
//!
//! Old notices, lists of culprits and their proofs all go ahead of blocks, and each is paced by a
//! guess at the uplink's speed. With enough neighbours to tell, the guesses add up to more than the
//! link, and no block gets through. So while blocks are late, each one that does pays for as many
//! bytes of history. That needs no guess, and leaves blocks half of whatever there is.

use std::time::Duration;

use crate::Time;

/// A block that was asked for so long ago is late. Its taker will soon give it up.
pub(crate) const LATE: Duration = Duration::from_millis(600);

/// Bytes of each kind that can be saved up, so that one mass conviction is not held back.
const SAVINGS_MAX: isize = 512 << 10;

/// Bytes of each kind that go in an interval even if no block does. A taker that does not read
/// makes its blocks late too, and must not be able to stop the evidence.
const PER_INTERVAL_MIN: f64 = 12_000.0;

/// Rationing ends this many intervals after a block was last late.
const MEMORY: u32 = 8;

/// Each has its own ration, so that neither can crowd out the other.
#[derive(Clone, Copy)]
pub(crate) enum History {
    Names,
    Proofs,
}

pub(crate) struct Rations {
    /// Below zero while the last message is still being paid for.
    left: [isize; 2],
    until: Time,
    ticked_at: Time,
}

impl Rations {
    pub(crate) fn new(now: Time) -> Self {
        Self { left: [SAVINGS_MAX; 2], until: now, ticked_at: now }
    }

    pub(crate) fn tick(&mut self, now: Time, interval: Duration, blocks_are_late: bool) {
        let passed = now - std::mem::replace(&mut self.ticked_at, now);
        self.earn((passed.div_duration_f64(interval) * PER_INTERVAL_MIN) as usize);
        if blocks_are_late {
            self.until = now + interval * MEMORY;
        }
    }

    pub(crate) fn block_moved(&mut self, bytes: usize) {
        self.earn(bytes / self.left.len());
    }

    pub(crate) fn is_in_force(&self, now: Time) -> bool {
        now < self.until
    }

    pub(crate) fn has(&self, now: Time, kind: History) -> bool {
        !self.is_in_force(now) || self.left[kind as usize] > 0
    }

    pub(crate) fn spend(&mut self, kind: History, bytes: usize) {
        let left = &mut self.left[kind as usize];
        if *left > 0 {
            *left = left.saturating_sub_unsigned(bytes);
        }
    }

    fn earn(&mut self, bytes: usize) {
        self.left = self.left.map(|left| SAVINGS_MAX.min(left.saturating_add_unsigned(bytes)));
    }
}
