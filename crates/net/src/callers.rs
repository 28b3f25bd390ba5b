//! Shares the places for handshakes, and the uplink that they take, among the addresses that call.
//!
//! Only an address that has answered a Retry is charged, or a forger could keep another's out. All
//! the others count as one, and are asked for that proof as soon as anything is scarce.

use std::{
    net::IpAddr,
    num::NonZero,
    sync::Arc,
    time::{Duration, Instant},
};

use iroh::{RelayUrl, TransportAddr};
use lru::LruCache;
use patchswarm_pacing::Bucket;

use crate::nat;

/// While blocks wait, callers get one part in so many of the uplink.
const UPLINK_PARTS: u32 = 4;
/// The handshakes that they may save up. Beyond half of these, the uplink is scarce.
const SAVED: u32 = 16;
/// One address then gets one part in so many of the callers' part.
const ADDRESS_PARTS: u32 = 4;

pub(crate) struct Callers {
    unproven: Share,
    /// Forged source addresses can hold only so many places, as can the calls that piled up while
    /// we were paused.
    unproven_max: usize,
    proven: LruCache<Source, (Share, Bucket<Instant>)>,
    uplink: Bucket<Instant>,
}

/// Each handshake under way holds a clone of its address's.
pub(crate) type Share = Arc<()>;

/// What there is to share.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// The places that callers may still take.
    pub(crate) places: usize,
    /// How long the uplink takes over a handshake, if blocks must wait meanwhile.
    pub(crate) uplink_time: Option<Duration>,
}

pub(crate) enum Verdict {
    Answer(Share),
    AskForProof,
    Ignore,
}

/// What a caller cannot change at will. Keys at another's relay cost nothing.
#[derive(PartialEq, Eq, Hash)]
enum Source {
    Subscriber(Option<IpAddr>),
    Relay(RelayUrl),
}

impl Callers {
    pub(crate) fn new(links_max: usize, now: Instant) -> Self {
        Self {
            unproven: Share::default(),
            unproven_max: links_max.div_ceil(16),
            proven: LruCache::sparse(NonZero::<usize>::MIN.saturating_add(4 * links_max)),
            uplink: Bucket::new(now),
        }
    }

    /// An address may hold no more places than are left, so it leaves half for the next.
    pub(crate) fn judge(
        &mut self,
        proven: Option<&TransportAddr>,
        room: Room,
        now: Instant,
    ) -> Verdict {
        let cost = room.uplink_time.unwrap_or_default() * UPLINK_PARTS;
        let debt = room.uplink_time.map_or(Duration::ZERO, |_| self.uplink.debt(now));
        let is_scarce = debt > cost * SAVED / 2;
        let share = match proven {
            None if is_scarce || held(&self.unproven) >= self.unproven_max.min(room.places) => {
                return Verdict::AskForProof;
            }
            None => &self.unproven,
            Some(remote) => {
                let fresh = || (Share::default(), Bucket::new(now));
                let (share, turns) = self.proven.get_or_insert_mut(Source::of(remote), fresh);
                let must_wait = debt > cost * SAVED || (is_scarce && !turns.debt(now).is_zero());
                if must_wait || held(share) >= room.places {
                    return Verdict::Ignore;
                }
                if is_scarce {
                    turns.charge(now, cost * ADDRESS_PARTS);
                }
                share
            }
        };
        self.uplink.charge(now, cost);
        Verdict::Answer(share.clone())
    }
}

impl Source {
    fn of(remote: &TransportAddr) -> Self {
        match remote {
            TransportAddr::Relay(url) => Self::Relay(url.clone()),
            _ => Self::Subscriber(nat::socket_address(remote).map(|it| nat::subscriber(it.ip()))),
        }
    }
}

fn held(share: &Share) -> usize {
    Arc::strong_count(share) - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A caller that answers a Retry, if it gets one.
    fn call(callers: &mut Callers, host: u8, room: Room, now: Instant) -> Option<Share> {
        let remote = TransportAddr::Ip(([192, 0, 2, host], rand::random()).into());
        [None, Some(&remote)].into_iter().find_map(|it| match callers.judge(it, room, now) {
            Verdict::Answer(share) => Some(share),
            _ => None,
        })
    }

    #[test]
    fn stalled_handshakes_from_a_few_addresses_leave_places_for_others() {
        for (free, strangers) in [(63, 1), (63, 8), (4, 1)] {
            let (mut callers, mut stalled) = (Callers::new(72, Instant::now()), Vec::new());
            let room = |taken: usize| Room { places: free - taken, uplink_time: None };
            for host in (0..strangers).cycle().take(1_000) {
                stalled.extend(call(&mut callers, host, room(stalled.len()), Instant::now()));
            }
            assert!(call(&mut callers, 200, room(stalled.len()), Instant::now()).is_some());
        }
    }

    #[test]
    fn ceaseless_callers_get_a_quarter_of_a_busy_uplink_and_a_newcomer_its_turn() {
        let (handshake, mut now) = (Duration::from_millis(43), Instant::now());
        let room = Room { places: 63, uplink_time: Some(handshake) };
        let (mut callers, mut answered) = (Callers::new(72, now), 0);
        for tick in 1..=3_000 {
            now += Duration::from_millis(20);
            answered += u32::from(call(&mut callers, 1, room, now).is_some());
            if tick % 100 == 0 {
                assert!(call(&mut callers, (tick / 100 + 1) as u8, room, now).is_some());
            }
        }
        assert!(handshake * answered < Duration::from_secs(60) / 4, "{answered}");
    }
}
