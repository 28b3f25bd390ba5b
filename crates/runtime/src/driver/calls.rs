//! When an exchange of statements dials which address, and when it gives up.
//!
//! Nobody counts as down until each of its addresses has been dialled, and that dial has run its
//! course. So the number of addresses and their order decide only how long the exchange takes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use patchswarm_trust::PeerId;
use tokio::time::Instant;

/// What a dial sends to an address that never answers: three tries at a handshake.
const DEAD_DIAL_BITS: u64 = 8 * 7_200;

/// So that a peer that refuses us at once is not called in a loop.
const REDIAL_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub(crate) struct Patience {
    /// From a dial to the next, unless somebody answers meanwhile.
    gap: Duration,
    /// How long dials are repeated after the last first one, and how long a link has to answer.
    pub(crate) time: Duration,
    /// How many dials to each address of an origin must fail, whatever the time.
    origin_dials: usize,
}

pub(crate) struct Calls {
    patience: Patience,
    callees: BTreeMap<PeerId, Callee>,
    last_dial: Option<Instant>,
    has_linked_since: bool,
    ends_at: Instant,
}

#[derive(Default)]
struct Callee {
    is_origin: bool,
    place: usize,
    /// How many dials to each address must fail.
    rounds: usize,
    /// `None` while its name is being looked up.
    addresses: Option<Vec<SocketAddr>>,
    dials_begun: usize,
    dials_ended: usize,
    links: usize,
}

impl Patience {
    /// Time for two dials, since an origin in a crowd may ignore one.
    pub(crate) const PUBLISHERS: Self =
        Self { gap: Duration::from_millis(75), time: Duration::from_secs(7), origin_dials: 1 };

    /// Its dials must not crowd each other off an uplink of 256 kbit/s, or pass its `up_limit`. An
    /// origin in a crowd may ignore one, and on a long path by TCP the first may only open the way.
    pub(crate) fn players(time: Duration, up_limit: Option<u64>) -> Self {
        let uplink = up_limit.unwrap_or(u64::MAX).clamp(16_000, 256_000);
        Self { gap: Duration::from_millis(1000 * DEAD_DIAL_BITS / uplink), time, origin_dials: 2 }
    }
}

impl Calls {
    /// With each peer, whether it is an origin.
    pub(crate) fn new(peers: impl Iterator<Item = (PeerId, bool)>, patience: Patience) -> Self {
        let callee = |(place, (key, is_origin))| {
            let rounds = if is_origin { patience.origin_dials } else { 1 };
            (key, Callee { is_origin, place, rounds, ..Callee::default() })
        };
        let callees = peers.enumerate().map(callee).collect();
        Self {
            patience,
            callees,
            last_dial: None,
            has_linked_since: false,
            ends_at: Instant::now(),
        }
    }

    pub(crate) fn found(&mut self, peer: &PeerId, addresses: Vec<SocketAddr>) {
        self.callees.entry(*peer).and_modify(|callee| callee.addresses = Some(addresses));
    }

    pub(crate) fn linked(&mut self, peer: &PeerId, now: Instant) {
        let Some(callee) = self.callees.get_mut(peer) else { return };
        if callee.is_untried() {
            self.ends_at = now + self.patience.time;
        }
        callee.links += 1;
        callee.dials_ended += 1;
        self.has_linked_since = true;
    }

    pub(crate) fn failed(&mut self, peer: &PeerId) {
        self.callees.entry(*peer).and_modify(|callee| callee.dials_ended += 1);
    }

    pub(crate) fn closed(&mut self, peer: &PeerId) {
        self.callees.entry(*peer).and_modify(|callee| callee.links -= 1);
    }

    /// It has said all that we wanted.
    pub(crate) fn forget(&mut self, peer: &PeerId) {
        self.callees.remove(peer);
    }

    /// The dial that is to begin now, if there is one.
    pub(crate) fn take_dial(&mut self, now: Instant) -> Option<(PeerId, SocketAddr)> {
        let (peer, _) = self.next_dial(now).filter(|&(_, due)| due <= now)?;
        let callee = self.callees.get_mut(&peer)?;
        let addresses = callee.addresses.as_ref()?;
        let address = addresses[callee.dials_begun % addresses.len()];
        if !callee.is_repeating() {
            self.ends_at = now + self.patience.time;
        }
        callee.dials_begun += 1;
        (self.last_dial, self.has_linked_since) = (Some(now), false);
        Some((peer, address))
    }

    pub(crate) fn is_over(&self, now: Instant) -> bool {
        self.ends_at <= now && !self.callees.values().any(|it| it.links == 0 && it.is_untried())
    }

    /// When there may be something to do, even if nothing happens until then.
    pub(crate) fn wake_at(&self, now: Instant) -> Option<Instant> {
        let end = Some(self.ends_at).filter(|&at| at > now);
        self.next_dial(now).map(|(_, due)| due).into_iter().chain(end).min()
    }

    /// First dials go before repeated ones, and the origins' before the others. Of the rest, those that
    /// the end waits for go first.
    fn next_dial(&self, now: Instant) -> Option<(PeerId, Instant)> {
        let rank = |it: &Callee| match it.is_repeating() {
            false => (false, !it.is_origin, it.dials_begun, it.place),
            true => (true, !it.is_untried(), it.dials_begun, it.place),
        };
        let waiting = self.callees.iter().filter(|(_, callee)| callee.wants_dial());
        let (&peer, callee) = waiting.min_by_key(|(_, callee)| rank(callee))?;
        let pause = match callee.is_repeating() {
            true => self.patience.gap.max(REDIAL_PAUSE),
            false if self.has_linked_since => Duration::ZERO,
            false => self.patience.gap,
        };
        Some((peer, self.last_dial.map_or(now, |last| last + pause)))
    }
}

impl Callee {
    fn is_untried(&self) -> bool {
        self.addresses.as_ref().is_none_or(|all| self.dials_ended < all.len() * self.rounds)
    }

    fn is_repeating(&self) -> bool {
        self.addresses.as_ref().is_some_and(|all| self.dials_begun >= all.len())
    }

    /// Its addresses are dialled in rounds, and a round begins once the last has failed.
    fn wants_dial(&self) -> bool {
        let count = self.addresses.as_ref().map_or(0, Vec::len);
        let Some(place) = self.dials_begun.checked_rem(count) else { return false };
        self.links == 0 && (place > 0 || self.dials_ended >= self.dials_begun)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, VecDeque};

    use super::*;

    const DIAL_TIME: Duration = Duration::from_millis(3700);
    const STEP: Duration = Duration::from_millis(5);

    /// Two origins with twelve addresses each, and forty neighbours, none of which answers. Returns
    /// each dial, and the end. Times run from the start.
    fn call_the_dead(lookup: Duration) -> (Vec<(Duration, SocketAddr)>, Duration) {
        let peers = (0..42).map(|it| (PeerId([it; 32]), it < 2));
        let mut calls = Calls::new(peers.clone(), Patience::players(Duration::from_secs(3), None));
        let (start, mut dials, mut running) = (Instant::now(), Vec::new(), VecDeque::new());
        for time in (0..100_000).map(|step| STEP * step) {
            for (peer, is_origin) in peers.clone() {
                let (count, found_at) = if is_origin { (12, lookup) } else { (1, Duration::ZERO) };
                let address = |it| SocketAddr::from(([192, 0, peer.0[0], it], 7400));
                if time == found_at {
                    calls.found(&peer, (0..count).map(address).collect());
                }
            }
            if let Some((_, peer)) = running.pop_front_if(|(at, _)| *at + DIAL_TIME <= time) {
                calls.failed(&peer);
            }
            if calls.is_over(start + time) {
                return (dials, time);
            }
            while let Some((peer, address)) = calls.take_dial(start + time) {
                dials.push((time, address));
                running.push_back((time, peer));
            }
        }
        panic!("it never ends");
    }

    #[test]
    fn every_address_has_a_whole_dial_however_many_there_are_and_however_late_they_are_found() {
        for lookup in [0, 1, 20].map(Duration::from_secs) {
            let (dials, end) = call_the_dead(lookup);
            let whole = dials.iter().filter(|&&(at, _)| at + DIAL_TIME <= end);
            assert_eq!(whole.map(|dial| dial.1).collect::<BTreeSet<_>>().len(), 2 * 12 + 40);
        }
    }

    #[test]
    fn an_origin_that_is_down_has_two_whole_dials() {
        let (peer, start) = (PeerId([0; 32]), Instant::now());
        let patience = Patience::players(Duration::from_secs(3), None);
        let mut calls = Calls::new([(peer, true)].into_iter(), patience);
        calls.found(&peer, vec![SocketAddr::from(([192, 0, 2, 1], 7400))]);
        for now in [start, start + DIAL_TIME] {
            assert!(!calls.is_over(now) && calls.take_dial(now).is_some());
            calls.failed(&peer);
        }
        assert!(calls.is_over(start + 2 * DIAL_TIME));
    }

    #[test]
    fn needless_dials_do_not_hold_up_the_end() {
        assert!(
            call_the_dead(Duration::ZERO).1
                <= Duration::from_millis(230) * (4 * 12 + 40) + 2 * DIAL_TIME
        );
    }

    #[test]
    fn dials_to_the_dead_do_not_crowd_each_other_off_a_slow_line() {
        for pair in call_the_dead(Duration::ZERO).0.windows(2) {
            assert!(DEAD_DIAL_BITS * 1000 / (pair[1].0 - pair[0].0).as_millis() as u64 <= 256_000);
        }
    }

    /// See journal/bugs/a-last-look-is-sent-on-top-of-the-limit.md.
    #[test]
    #[should_panic(expected = "known issue: a question takes the whole limit")]
    fn dials_leave_some_of_a_low_limit_to_the_peer_that_serves_meanwhile() {
        let gap = Patience::players(Duration::ZERO, Some(200_000)).gap;
        let rate = DEAD_DIAL_BITS * 1000 / gap.as_millis() as u64;
        assert!(rate < 200_000, "known issue: a question takes the whole limit");
    }

    #[test]
    fn no_address_of_an_origin_waits_behind_a_neighbour() {
        let is_origins = |address: &SocketAddr| *address < SocketAddr::from(([192, 0, 2, 0], 0));
        assert!(call_the_dead(Duration::ZERO).0[..24].iter().all(|dial| is_origins(&dial.1)));
    }
}
