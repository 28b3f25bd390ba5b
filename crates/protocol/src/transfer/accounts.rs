//! What a player's neighbours have taken from it, and given it, while it needed blocks.
//!
//! A leech may say anything about itself, but it cannot fake a useful block. One that takes and
//! never gives is served last, which still means whenever nobody else is waiting.

use std::collections::BTreeMap;

use patchswarm_trust::PeerId;

use super::FULL;
use crate::Time;

/// A useful block pays for this many. Home downlinks are up to twenty times their uplinks.
const TAKEN_PER_GIVEN: f64 = 32.0;

/// The fewest blocks that a stranger may take before it has given any.
const GRACE_MIN: u32 = 8;

/// A share falls with this power of the excess, to no less than this, so that nobody starves.
const PENALTY: (i32, f64) = (4, 1.0 / 64.0);

const OFFENDER_SHARE: f64 = 1.0 / 8.0;

/// Players to be linked to: usually and at most, and for each time that we upload what we got.
pub(crate) const TAKERS: (usize, usize) = (11, 35);
const TAKERS_PER_COPY: f64 = 5.0;

/// A handshake costs about half of the smallest block.
const BLOCKS_PER_HANDSHAKE: usize = 2;

/// Accounts outlive their links, or a leech would only have to dial again.
const ACCOUNTS_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Accounts {
    peers: BTreeMap<PeerId, Account>,
    total: Account,
}

#[derive(Clone, Copy, Default)]
struct Account {
    taken: u32,
    given: u32,
    /// All that it has had from us, even when we needed nothing in return.
    had: u32,
    /// It has sent something that no honest peer does.
    has_offended: bool,
    used_at: Time,
}

impl Accounts {
    pub(super) fn took(&mut self, now: Time, peer: PeerId) {
        self.book(now, peer, |account| account.taken = account.taken.saturating_add(1));
    }

    pub(super) fn had(&mut self, now: Time, peer: PeerId) {
        self.book(now, peer, |account| account.had = account.had.saturating_add(1));
    }

    pub(super) fn offended(&mut self, now: Time, peer: PeerId) {
        self.book(now, peer, |account| account.has_offended = true);
    }

    /// The share of a peer that has offended, or has had more than the patch's `blocks` from us
    /// alone. It may have lost its disk, but one that wastes them must not keep others waiting.
    pub(super) fn doubted_share(&self, peer: &PeerId, blocks: u32) -> Option<f64> {
        let account = self.peers.get(peer).filter(|it| it.has_offended || it.had > blocks)?;
        let share = if account.has_offended { OFFENDER_SHARE } else { 1.0 };
        Some(share * (f64::from(blocks) / f64::from(account.had)).min(1.0).powi(PENALTY.0))
    }

    pub(super) fn gave(&mut self, now: Time, peer: PeerId) {
        self.book(now, peer, |account| account.given = account.given.saturating_add(1));
    }

    /// The part of its share that a peer keeps, if a stranger may take `grace` blocks.
    pub(super) fn standing(&self, peer: &PeerId, grace: u32) -> f64 {
        let Some(account) = self.peers.get(peer) else { return 1.0 };
        let paid = f64::from(grace.max(GRACE_MIN)) + TAKEN_PER_GIVEN * f64::from(account.given);
        (paid / f64::from(account.taken)).min(1.0).powi(PENALTY.0).max(PENALTY.1)
    }

    /// How many players it takes to keep our uplink full.
    ///
    /// Each can take a block only once, and has most from elsewhere, so an uplink that is many
    /// times as fast as the download needs many. A slow one must not be spent on handshakes.
    pub(super) fn takers_wanted(&self) -> usize {
        let Account { taken, given, .. } = self.total;
        let copies = f64::from(taken) / (f64::from(given) + f64::from(FULL));
        let wanted = ((copies * TAKERS_PER_COPY) as usize).clamp(TAKERS.0, TAKERS.1);
        wanted.min(taken as usize / BLOCKS_PER_HANDSHAKE)
    }

    fn book(&mut self, now: Time, peer: PeerId, entry: fn(&mut Account)) {
        if self.peers.len() == ACCOUNTS_MAX
            && !self.peers.contains_key(&peer)
            && let Some((&oldest, _)) = self.peers.iter().min_by_key(|(_, it)| it.used_at)
        {
            self.peers.remove(&oldest);
        }
        let account = self.peers.entry(peer).or_default();
        account.used_at = now;
        entry(account);
        entry(&mut self.total);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const LEECH: PeerId = PeerId([1; 32]);
    const SLOW: PeerId = PeerId([2; 32]);

    #[test]
    fn a_slow_uplink_keeps_its_share_and_a_leech_does_not() {
        let mut accounts = Accounts::default();
        for block in 0..1000 {
            accounts.took(Time::ZERO, LEECH);
            accounts.took(Time::ZERO, SLOW);
            if block % 20 == 0 {
                accounts.gave(Time::ZERO, SLOW);
            }
        }
        assert_eq!(accounts.standing(&SLOW, 0), 1.0);
        assert!((0.01..0.02).contains(&accounts.standing(&LEECH, 0)));
    }

    #[test]
    fn takers_are_added_as_the_uplink_shows_that_it_can_feed_them() {
        let after = |taken: u32, given: u32| {
            Accounts {
                total: Account { taken, given, ..Account::default() },
                ..Accounts::default()
            }
            .takers_wanted()
        };
        assert_eq!(after(0, 100), 0);
        assert_eq!(after(100, 1000), TAKERS.0);
        assert_eq!(after(4000, 968), 20);
        assert_eq!(after(100_000, 1000), TAKERS.1);
    }

    #[test]
    fn strangers_push_out_only_the_accounts_that_are_idle() {
        let mut accounts = Accounts::default();
        for stranger in 0..2 * ACCOUNTS_MAX as u64 {
            let now = Time::ZERO + Duration::from_secs(stranger);
            let mut key = [0; 32];
            key[8..16].copy_from_slice(&stranger.to_le_bytes());
            accounts.took(now, PeerId(key));
            accounts.took(now, LEECH);
        }
        assert_eq!(accounts.peers.len(), ACCOUNTS_MAX);
        assert_eq!(accounts.peers[&LEECH].taken, 2 * ACCOUNTS_MAX as u32);
    }
}
