//! What each peer has taken from us and given us, and the share of our uplink that this earns it.
//!
//! A leech may say anything about itself, but it cannot fake a useful block. One that takes and
//! never gives is served last, which still means whenever nobody else is waiting.

use patchswarm_trust::PeerId;

use super::Conduct;
use crate::Time;

/// A useful block pays for this many. Home downlinks are up to twenty times their uplinks.
const TAKEN_PER_GIVEN: f64 = 32.0;

/// The fewest blocks that a stranger may take before it has given any.
const GRACE_MIN: u32 = 8;

/// A share falls with this power of the excess.
const EXCESS_POWER: i32 = 4;

/// The share of a leech and of a key on probation, so that nobody starves.
const SHARE_LEAST: f64 = 1.0 / 64.0;

const OFFENDER_SHARE: f64 = 1.0 / 8.0;

/// Players to be linked to: usually and at most, and for each copy of the patch that our uplink
/// carries while a neighbour waits. We then supply a sixteenth of each one's download.
pub(crate) const TAKERS: (usize, usize) = (11, 59);
const TAKERS_PER_COPY: f64 = 16.0;

/// That wait is the neighbours' word. So the copies count only up to this many times those that we
/// have really uploaded of what we got.
const COPIES_BELIEVED: f64 = 1.5;

/// A handshake costs about half of the smallest block.
const BLOCKS_PER_HANDSHAKE: usize = 2;

/// Counts of blocks.
#[derive(Clone, Copy, Default)]
pub(super) struct Trade {
    /// All that it has had from us.
    had: u32,
    /// Those of them that it had while we needed blocks in return.
    taken: u32,
    given: u32,
}

impl Conduct {
    /// A block has left for this peer. It counts against it only if it `can_be_repaid`.
    pub(crate) fn took(&mut self, peer: PeerId, can_be_repaid: bool) {
        self.count(peer, |trade| {
            trade.had = trade.had.saturating_add(1);
            trade.taken = trade.taken.saturating_add(can_be_repaid.into());
        });
    }

    /// The blocks that this peer has had from us, on any link.
    pub(crate) fn had(&self, peer: &PeerId) -> u32 {
        self.records.peek(peer).map_or(0, |record| record.trade.had)
    }

    /// This peer has sent us a block that we asked for, and could use.
    pub(crate) fn gave(&mut self, peer: PeerId) {
        self.count(peer, |trade| trade.given = trade.given.saturating_add(1));
    }

    /// The share of a peer whose word on its wait is not believed: it is on probation, has offended,
    /// or has had more than the patch's `blocks` from us alone. It may have lost its disk, but one
    /// that wastes them must not keep others waiting.
    pub(crate) fn doubted_share(&self, now: Time, peer: &PeerId, blocks: u32) -> Option<f64> {
        if self.is_on_probation(now, peer) {
            return Some(SHARE_LEAST);
        }
        let record =
            self.records.peek(peer).filter(|it| it.has_offended || it.trade.had > blocks)?;
        let share = if record.has_offended { OFFENDER_SHARE } else { 1.0 };
        Some(share * (f64::from(blocks) / f64::from(record.trade.had)).min(1.0).powi(EXCESS_POWER))
    }

    /// The part of its share that a peer keeps, if a stranger may take `grace` blocks.
    pub(crate) fn standing(&self, peer: &PeerId, grace: u32) -> f64 {
        let Some(Trade { taken, given, .. }) = self.records.peek(peer).map(|it| it.trade) else {
            return 1.0;
        };
        let paid = f64::from(grace.max(GRACE_MIN)) + TAKEN_PER_GIVEN * f64::from(given);
        (paid / f64::from(taken)).min(1.0).powi(EXCESS_POWER).max(SHARE_LEAST)
    }

    /// How many players it takes to fill an uplink that carries so many `copies` in the usual wait.
    ///
    /// Each can take a block only once, and has most from elsewhere, so a fast uplink needs many.
    /// That also gives every player some fast neighbours. A slow uplink must not be spent on handshakes.
    pub(crate) fn takers_wanted(&self, copies: f64) -> usize {
        let copies = copies.min(self.copies_uploaded() * COPIES_BELIEVED);
        let wanted = ((copies * TAKERS_PER_COPY) as usize).clamp(TAKERS.0, TAKERS.1);
        wanted.min(self.total.taken as usize / BLOCKS_PER_HANDSHAKE)
    }

    /// How many blocks we have uploaded for each that we got.
    fn copies_uploaded(&self) -> f64 {
        f64::from(self.total.taken)
            / (f64::from(self.total.given) + patchswarm_coding::GENERATION_BLOCKS as f64)
    }

    fn count(&mut self, peer: PeerId, entry: impl Fn(&mut Trade)) {
        entry(&mut self.record(peer).trade);
        entry(&mut self.total);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::RECORDS_MAX;
    use super::*;

    const LEECH: PeerId = PeerId([1; 32]);
    const SLOW: PeerId = PeerId([2; 32]);

    fn conduct() -> Conduct {
        Conduct::new(Duration::from_secs(1))
    }

    fn takers(taken: u32, given: u32, copies: f64) -> usize {
        Conduct { total: Trade { taken, given, had: taken }, ..conduct() }.takers_wanted(copies)
    }

    #[test]
    fn a_slow_uplink_keeps_its_share_and_a_leech_does_not() {
        let mut conduct = conduct();
        for block in 0..1000 {
            conduct.took(LEECH, true);
            conduct.took(SLOW, true);
            if block % 20 == 0 {
                conduct.gave(SLOW);
            }
        }
        assert_eq!(conduct.standing(&SLOW, 0), 1.0);
        assert!((0.01..0.02).contains(&conduct.standing(&LEECH, 0)));
    }

    #[test]
    fn takers_are_added_as_the_uplink_shows_that_it_can_feed_them() {
        assert_eq!(takers(0, 100, 2.0), 0);
        assert_eq!(takers(100, 1000, 0.1), TAKERS.0);
        assert_eq!(takers(4000, 968, 2.0), 32);
        assert_eq!(takers(100_000, 1000, 100.0), TAKERS.1);
    }

    #[test]
    fn neighbours_who_state_long_waits_add_no_takers_to_a_slow_uplink() {
        assert_eq!(takers(400, 1000, 1e6), TAKERS.0);
    }

    #[test]
    fn strangers_push_out_only_the_accounts_that_are_idle() {
        let (mut conduct, max) = (conduct(), RECORDS_MAX.get());
        for stranger in 0..2 * max as u64 {
            let mut key = [0; 32];
            key[8..16].copy_from_slice(&stranger.to_le_bytes());
            conduct.took(PeerId(key), true);
            conduct.took(LEECH, true);
        }
        assert_eq!(conduct.records.len(), max);
        assert_eq!(conduct.record(LEECH).trade.taken, 2 * max as u32);
    }
}
