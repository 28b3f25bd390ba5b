//! Shares the places for handshakes, and the uplink that they take, among the addresses that call.
//!
//! Only an address that has answered a Retry is charged, or a forger could keep another's out. All
//! the others count as one, and are asked for that proof as soon as anything is scarce.

use std::{
    net::IpAddr,
    num::NonZero,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Instant,
};

use iroh::{RelayUrl, TransportAddr};
use lru::LruCache;
use patchswarm_pacing::{Bucket, HandshakePrice};

use crate::{budget::HANDSHAKE_BYTES, nat};

/// QUIC sends its answer twice more to a caller that goes no further, so that costs as much again as these.
const REPEATS: u32 = 2;

pub(crate) struct Callers {
    unproven: Share,
    /// Forged source addresses can hold only so many places, as can the calls that piled up while
    /// we were paused.
    unproven_max: usize,
    proven: LruCache<Source, (Share, Bucket<Instant>)>,
    uplink: Bucket<Instant>,
    extras: Extras,
}

/// What handshakes have cost beyond their price, in handshakes, since callers were last charged for that.
#[derive(Clone, Default)]
pub(crate) struct Extras(Arc<AtomicU32>);

impl Extras {
    pub(crate) fn owed(&self) -> u32 {
        self.0.load(Relaxed)
    }

    pub(crate) fn on_unfinished(&self) {
        self.0.fetch_add(REPEATS, Relaxed);
    }

    /// A caller can draw as many repeats, and then finish after all.
    pub(crate) fn on_finished(&self, sent_bytes: u64) {
        let cost = (sent_bytes as f64 / HANDSHAKE_BYTES).round() as u32;
        self.0.fetch_add(cost.saturating_sub(1).min(REPEATS), Relaxed);
    }
}

/// Each handshake under way holds a clone of its address's.
pub(crate) type Share = Arc<()>;

/// What there is to share.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// The places that callers may still take.
    pub(crate) places: usize,
    /// What a handshake costs the uplink, if blocks must wait meanwhile.
    pub(crate) price: Option<HandshakePrice>,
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
    pub(crate) fn new(links_max: usize, extras: Extras, now: Instant) -> Self {
        Self {
            unproven: Share::default(),
            unproven_max: links_max.div_ceil(16),
            proven: LruCache::sparse(NonZero::<usize>::MIN.saturating_add(4 * links_max)),
            uplink: Bucket::new(now),
            extras,
        }
    }

    /// An address may hold no more places than are left, so it leaves half for the next.
    pub(crate) fn judge(
        &mut self,
        proven: Option<&TransportAddr>,
        room: Room,
        now: Instant,
    ) -> Verdict {
        let repeats = self.extras.0.swap(0, Relaxed);
        if let Some(price) = room.price {
            (0..repeats).for_each(|_| price.charge(&mut self.uplink, now));
        }
        let is_scarce = room.price.is_some_and(|price| price.is_scarce(&self.uplink, now));
        let Some(remote) = proven else {
            if is_scarce || held(&self.unproven) >= self.unproven_max.min(room.places) {
                return Verdict::AskForProof;
            }
            room.price.inspect(|price| price.charge(&mut self.uplink, now));
            return Verdict::Answer(self.unproven.clone());
        };
        let fresh = || (Share::default(), Bucket::new(now));
        let (share, turns) = self.proven.get_or_insert_mut(Source::of(remote), fresh);
        let has_room = held(share) < room.places
            && room.price.is_none_or(|price| price.take(&mut self.uplink, turns, now));
        if has_room { Verdict::Answer(share.clone()) } else { Verdict::Ignore }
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
    use std::time::Duration;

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
            let (mut callers, mut stalled) =
                (Callers::new(72, Extras::default(), Instant::now()), Vec::new());
            let room = |taken: usize| Room { places: free - taken, price: None };
            for host in (0..strangers).cycle().take(1_000) {
                stalled.extend(call(&mut callers, host, room(stalled.len()), Instant::now()));
            }
            assert!(call(&mut callers, 200, room(stalled.len()), Instant::now()).is_some());
        }
    }

    /// The part of a minute that one ceaseless caller takes of a busy uplink. Newcomers must get in.
    fn part_taken_by_one_caller(is_source: bool) -> f64 {
        let (handshake, mut now) = (Duration::from_millis(43), Instant::now());
        let room = Room { places: 63, price: Some(HandshakePrice::new(handshake, is_source)) };
        let (mut callers, mut answered) = (Callers::new(72, Extras::default(), now), 0);
        for tick in 1..=3_000 {
            now += Duration::from_millis(20);
            answered += u32::from(call(&mut callers, 1, room, now).is_some());
            if tick % 100 == 0 {
                assert!(call(&mut callers, (tick / 100 + 1) as u8, room, now).is_some());
            }
        }
        (handshake * answered).div_duration_f64(Duration::from_secs(60))
    }

    #[test]
    fn ceaseless_callers_get_a_quarter_of_a_busy_uplink_and_a_newcomer_its_turn() {
        assert!(part_taken_by_one_caller(false) < 0.25);
    }

    /// Each is answered three times, and given up after 3 s.
    #[test]
    fn handshakes_that_are_never_finished_get_no_more_of_a_busy_source() {
        let (handshake, mut now) = (Duration::from_millis(14), Instant::now());
        let room = Room { places: 1_000, price: Some(HandshakePrice::new(handshake, true)) };
        let (mut callers, mut answered) = (Callers::new(72, Extras::default(), now), Vec::new());
        for tick in 0..3_000 {
            now += Duration::from_millis(20);
            if tick >= 150 && answered[tick - 150] {
                callers.extras.on_unfinished();
            }
            answered.push(call(&mut callers, 1, room, now).is_some());
        }
        let sent = handshake * 3 * answered.iter().filter(|&&it| it).count() as u32;
        assert!(sent < Duration::from_secs(36), "{sent:?} of a minute");
    }

    /// The uplink is scarce only on and off, and meanwhile the caller has all that there is.
    #[test]
    fn ceaseless_callers_get_about_half_of_a_busy_source_and_a_newcomer_its_turn() {
        assert!(part_taken_by_one_caller(true) < 0.55);
    }
}
