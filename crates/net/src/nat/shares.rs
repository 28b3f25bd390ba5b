//! The parts of a configured limit that calls may take, and answers to others' signals.
//!
//! Signals go ahead of everything on the links, which then make up for them. So those that can
//! come in any number get only a part. Scans have a [budget](super::budget) of their own. The repeats
//! of a handshake cannot be held back either, so each dial first sets room aside for them.

use std::{
    net::IpAddr,
    time::{Duration, Instant},
};

use patchswarm_pacing::Bucket;

use crate::{budget::bytes_per_second, fair::Debts, handshake::PADDED_LEN, wire::PACKET_HEADERS};

/// Calls get one part in so many of the limit, and answers another.
const LIMIT_PARTS: f64 = 4.0;
/// How much of its part each may save up. Control can follow such a burst almost at once.
const PART_SAVED: Duration = Duration::from_millis(400);
/// Once half of that is spent, one address gets one part in so many of the answers.
const ASKER_PARTS: u32 = 4;
/// The addresses that we remember having answered meanwhile.
const ASKERS_MAX: usize = 256;
/// What is sent for a dial that gets no answer.
const REPEAT_BYTES: f64 = 5.0 * (PADDED_LEN + PACKET_HEADERS) as f64;
/// Those get one part in so many of the limit, and may save up this much of it.
const REPEAT_PARTS: f64 = 2.0;
const REPEATS_SAVED: Duration = Duration::from_secs(1);

/// Who has sent a signal.
#[derive(Clone, Copy)]
pub(super) enum Asker {
    /// The address may be forged.
    ByUdp(IpAddr),
    /// Our own relay knows its client's address. All who come through other relays count as one.
    Relayed(Option<IpAddr>),
}

pub(crate) struct Shares {
    /// In bytes a second.
    limit: Option<f64>,
    calls: Bucket<Instant>,
    answers: Bucket<Instant>,
    repeats: Bucket<Instant>,
    askers: Debts<IpAddr>,
    /// The part of the answers that is kept for those who ask through relays, and each one's of that.
    relayed: Bucket<Instant>,
    relayed_askers: Debts<Option<IpAddr>>,
}

impl Shares {
    pub(super) fn new(now: Instant) -> Self {
        let (askers, relayed_askers) = (Debts::new(ASKERS_MAX), Debts::new(ASKERS_MAX));
        let [calls, answers, repeats, relayed] = [Bucket::new(now); 4];
        Self { limit: None, calls, answers, repeats, askers, relayed, relayed_askers }
    }

    /// In bits a second.
    pub(crate) fn set_limit(&mut self, limit: Option<u64>) {
        self.limit = limit.map(bytes_per_second);
    }

    pub(super) fn has_limit(&self) -> bool {
        self.limit.is_some()
    }

    /// How long the next call must wait.
    pub(super) fn call_wait(&self, now: Instant) -> Duration {
        self.calls.debt(now).saturating_sub(PART_SAVED)
    }

    pub(super) fn on_called(&mut self, bytes: usize, now: Instant) {
        self.calls.charge(now, self.cost(bytes));
    }

    /// Whether there is room for this answer. Whoever gets none asks again.
    pub(super) fn may_answer(&mut self, asker: Asker, bytes: usize, now: Instant) -> bool {
        let (cost, debt) = (self.cost(bytes), self.answers.debt(now));
        let has_room = match asker {
            _ if debt <= PART_SAVED / 2 => true,
            Asker::ByUdp(_) if debt > PART_SAVED => false,
            Asker::ByUdp(address) => {
                self.askers.of(address, now).spend(now, cost * ASKER_PARTS, Duration::ZERO)
            }
            // A tunnel opens only with an answer, so no flood by UDP may take the relays' own part.
            Asker::Relayed(address) => self.spend_relayed(address, cost * ASKER_PARTS, now),
        };
        if has_room {
            self.answers.charge(now, cost);
        }
        has_room
    }

    /// The more addresses keep asking, the longer each must wait. Together they take little over half
    /// of the part, so a newcomer finds room.
    fn spend_relayed(&mut self, address: Option<IpAddr>, cost: Duration, now: Instant) -> bool {
        if !self.relayed_askers.of(address, now).debt(now).is_zero()
            || !self.relayed.spend(now, cost, PART_SAVED)
        {
            return false;
        }
        let others = self.relayed_askers.count(now) as u32;
        self.relayed_askers.of(address, now).charge(now, cost * (2 * others + 1));
        true
    }

    /// Sets room aside for a dial, if there is any. Returns what to give back if it is answered.
    pub(crate) fn reserve_repeats(&mut self, now: Instant) -> Option<Duration> {
        let Some(limit) = self.limit else { return Some(Duration::ZERO) };
        let cost = Duration::from_secs_f64(REPEAT_BYTES * REPEAT_PARTS / limit);
        self.repeats.spend(now, cost, REPEATS_SAVED).then_some(cost)
    }

    pub(crate) fn give_back_repeats(&mut self, reserved: Duration, now: Instant) {
        self.repeats.give_back(now, reserved);
    }

    fn cost(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(self.limit.map_or(0.0, |it| bytes as f64 * LIMIT_PARTS / it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ceaseless_asker_gets_a_quarter_of_the_limit_and_others_their_answers() {
        let (mut now, mut bytes) = (Instant::now(), 0);
        let mut shares = Shares::new(now);
        shares.set_limit(Some(800_000));
        let from = |host: u8| Asker::ByUdp([192, 0, 2, host].into());
        for tick in 1..=100_000 {
            now += Duration::from_micros(100);
            bytes += 80 * usize::from(shares.may_answer(from(1), 80, now));
            assert!(tick % 1_000 != 0 || shares.may_answer(from(2), 80, now));
        }
        assert!((230_000..260_000).contains(&bytes), "{bytes}");
    }

    /// Whether each of a hundred requests through a relay is answered, 0.1 s apart, in a flood.
    fn are_tunnels_answered(flooder: fn(u32) -> Asker) -> bool {
        let (mut now, mut bytes, mut are_answered) = (Instant::now(), 0, true);
        let mut shares = Shares::new(now);
        shares.set_limit(Some(800_000));
        for tick in 1..=100_000 {
            now += Duration::from_micros(100);
            bytes += 80 * usize::from(shares.may_answer(flooder(tick), 80, now));
            if tick % 1_000 == 0 {
                let newcomer = [198, 51, 100, (tick / 1_000) as u8].into();
                are_answered &= shares.may_answer(Asker::Relayed(Some(newcomer)), 80, now);
                bytes += 80;
            }
        }
        assert!(bytes < 270_000, "{bytes}");
        are_answered
    }

    #[test]
    fn a_flood_by_udp_from_many_addresses_delays_no_tunnel() {
        assert!(are_tunnels_answered(|tick| Asker::ByUdp([192, 0, 2, tick as u8 % 16].into())));
        assert!(are_tunnels_answered(|tick| Asker::ByUdp(tick.to_be_bytes().into())));
    }

    #[test]
    fn a_flood_through_a_relay_delays_no_tunnel() {
        fn client(host: u8) -> Asker {
            Asker::Relayed(Some([192, 0, 2, host].into()))
        }
        assert!(are_tunnels_answered(|_| Asker::Relayed(None)));
        assert!(are_tunnels_answered(|_| client(1)));
        assert!(are_tunnels_answered(|tick| client(tick as u8 % 16)));
        assert!(are_tunnels_answered(|tick| match tick % 2 {
            0 => client((tick / 2) as u8 % 16),
            _ => Asker::ByUdp(tick.to_be_bytes().into()),
        }));
    }

    #[test]
    fn without_a_limit_no_signal_is_held_back() {
        let now = Instant::now();
        let mut shares = Shares::new(now);
        shares.on_called(usize::MAX, now);
        assert!(shares.call_wait(now).is_zero());
        assert!((0..100_000).all(|_| shares.may_answer(Asker::Relayed(None), 80, now)));
    }
}
