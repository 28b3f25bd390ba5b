//! Shares the places for handshakes, and the uplink that they take, among the addresses that call.
//!
//! A caller gets here only once it has proved its address, so a forger cannot keep another's out.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Instant,
};

use patchswarm_pacing::{Bucket, HandshakePrice};

use crate::{
    fair::{Debts, Holdings},
    locks::lock,
    path::Source,
};

/// What we repeat for a caller that falls silent once it is linked, in handshakes.
const REPEATS: u32 = 2;

pub(crate) struct Callers {
    places: Arc<Mutex<Holdings<Source>>>,
    turns: Debts<Source>,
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

    pub(crate) fn on_silent_link(&self) {
        self.0.fetch_add(REPEATS, Relaxed);
    }

    /// A caller has had its answer once more.
    pub(crate) fn on_repeat(&self) {
        self.0.fetch_add(1, Relaxed);
    }
}

/// Counts a handshake against its address, until it is dropped.
pub(crate) struct Share(Arc<Mutex<Holdings<Source>>>, Source);

/// What there is to share.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// The places that callers may still take.
    pub(crate) places: usize,
    /// What a handshake costs the uplink, if blocks must wait meanwhile.
    pub(crate) price: Option<HandshakePrice>,
}

impl Callers {
    pub(crate) fn new(links_max: usize, extras: Extras, now: Instant) -> Self {
        Self {
            places: Arc::default(),
            turns: Debts::new(4 * links_max),
            uplink: Bucket::new(now),
            extras,
        }
    }

    pub(crate) fn admit(&mut self, source: Source, room: Room, now: Instant) -> Option<Share> {
        let repeats = self.extras.0.swap(0, Relaxed);
        if let Some(price) = room.price {
            (0..repeats).for_each(|_| price.charge(&mut self.uplink, now));
        }
        let mut places = lock(&self.places);
        let has_room = places.has_room(&source, 1, room.places)
            && room
                .price
                .is_none_or(|price| price.take(&mut self.uplink, self.turns.of(source, now), now));
        has_room.then(|| {
            places.add(source, 1);
            Share(self.places.clone(), source)
        })
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        lock(&self.0).remove(&self.1, 1);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn call(callers: &mut Callers, host: u8, room: Room, now: Instant) -> Option<Share> {
        callers.admit(Source::Address([192, 0, 2, host].into()), room, now)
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
                (0..2).for_each(|_| callers.extras.on_repeat());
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
