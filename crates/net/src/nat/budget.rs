//! How many mappings a peer may open on its own router, and how fast.
//!
//! Every probe of a scan takes an entry in the router's table for about half a minute. A full table
//! cuts off the whole household, and a carrier's NAT may give a subscriber only a few thousand.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::signal::Kind;
use crate::socket::PORTS;

/// What scans may cost a peer behind one kind of NAT, in mappings.
#[derive(Clone, Copy)]
struct Limits {
    /// For all scans together. Callers may cause only three quarters, so that they cannot keep us
    /// from peers of our choice.
    most: usize,
    /// What a scan that has just begun is expected to open.
    usual: usize,
    /// The room that a scan needs to begin. One that is cut short wastes what the other end spent.
    needed: usize,
}

/// A cone is usually a home router with a table of its own, so it pays the larger part.
const CONE: Limits = Limits { most: 4096, usual: 400, needed: 640 };
/// A symmetric NAT is usually a carrier's, which rations its ports.
const SYMMETRIC: Limits = Limits { most: 2048, usual: PORTS, needed: PORTS };

/// How long a router remembers an unanswered datagram. This is Linux's default.
const MAPPING_LIFE: Duration = Duration::from_secs(30);
/// The least time between probes, over all scans: 2,000 a second, or a megabit.
const PROBE_GAP: Duration = Duration::from_micros(500);
/// A probe's size on the wire.
const PROBE_BITS: f64 = 560.0;
/// No scan begins while those under way are expected to take this long, since all would time out.
const BACKLOG_MAX: Duration = Duration::from_millis(1500);

/// Our end of a call.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    Caller,
    Callee,
}

#[derive(Default)]
pub(super) struct Budget {
    /// When each batch was sent, its size, and our end of its call.
    batches: VecDeque<(Instant, usize, Side)>,
    open: Count,
    /// What the scans under way are still expected to open.
    reserved: Count,
    free_at: Option<Instant>,
    /// The time between probes that leaves half of the uplink to the links.
    uplink_gap: Duration,
}

/// Mappings, by our end of the call.
#[derive(Clone, Copy, Default)]
struct Count([usize; 2]);

/// What is left of what one scan is expected to open.
pub(super) struct Reservation {
    left: usize,
    side: Side,
    limits: Limits,
}

impl Limits {
    fn behind(kind: Kind) -> Self {
        if kind == Kind::Symmetric { SYMMETRIC } else { CONE }
    }
}

impl Count {
    fn of(&mut self, side: Side) -> &mut usize {
        &mut self.0[side as usize]
    }

    fn allows(mut self, side: Side, more: usize, limits: Limits) -> bool {
        *self.of(side) += more;
        self.0.iter().sum::<usize>() <= limits.most
            && (side == Side::Caller || *self.of(side) <= limits.most * 3 / 4)
    }
}

impl Budget {
    /// The uplink is now thought to carry this many bits a second.
    pub(super) fn on_uplink(&mut self, speed: u64) -> &mut Self {
        self.uplink_gap = Duration::from_secs_f64(2.0 * PROBE_BITS / speed.max(1) as f64);
        self
    }

    /// Whether a scan may begin, behind our `own` kind of NAT.
    pub(super) fn has_room(&mut self, now: Instant, side: Side, own: Kind) -> bool {
        self.expire(now);
        let expected = Count([0, 1].map(|side| self.open.0[side] + self.reserved.0[side]));
        let limits = Limits::behind(own);
        let backlog = self.time_for(self.reserved.0.iter().sum());
        backlog < BACKLOG_MAX && expected.allows(side, limits.needed, limits)
    }

    pub(super) fn begin(&mut self, side: Side, own: Kind) -> Reservation {
        let limits = Limits::behind(own);
        *self.reserved.of(side) += limits.usual;
        Reservation { left: limits.usual, side, limits }
    }

    /// Returns when this many more probes may be sent, or `None` if the table has no room.
    pub(super) fn take(
        &mut self,
        now: Instant,
        reservation: &mut Reservation,
        probes: usize,
    ) -> Option<Instant> {
        self.expire(now);
        self.open.allows(reservation.side, probes, reservation.limits).then_some(())?;
        let covered = reservation.left.min(probes);
        reservation.left -= covered;
        *self.reserved.of(reservation.side) -= covered;
        *self.open.of(reservation.side) += probes;
        let at = self.free_at.map_or(now, |free_at| free_at.max(now));
        self.free_at = Some(at + self.time_for(probes));
        self.batches.push_back((at, probes, reservation.side));
        Some(at)
    }

    pub(super) fn end(&mut self, reservation: Reservation) {
        *self.reserved.of(reservation.side) -= reservation.left;
    }

    fn time_for(&self, probes: usize) -> Duration {
        self.uplink_gap.max(PROBE_GAP) * probes as u32
    }

    fn expire(&mut self, now: Instant) {
        while let Some(&(at, probes, side)) = self.batches.front()
            && now.saturating_duration_since(at) >= MAPPING_LIFE
        {
            self.batches.pop_front();
            *self.open.of(side) -= probes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs scans that never hit, until none may begin. Returns the probes sent.
    fn exhaust(budget: &mut Budget, now: Instant, side: Side) -> usize {
        let mut sent = 0;
        while budget.has_room(now, side, Kind::Cone) {
            let mut reservation = budget.begin(side, Kind::Cone);
            sent += 16 * (0..20).map_while(|_| budget.take(now, &mut reservation, 16)).count();
            budget.end(reservation);
        }
        sent
    }

    #[test]
    fn scans_leave_half_of_a_slow_uplink_to_the_links() {
        let (mut budget, now, speed) = (Budget::default(), Instant::now(), 500_000);
        let mut scans = Vec::new();
        while budget.on_uplink(speed).has_room(now, Side::Caller, Kind::Cone) {
            scans.push(budget.begin(Side::Caller, Kind::Cone));
        }
        assert_eq!(scans.len(), 2);
        budget.take(now, &mut scans[0], 400);
        let next = budget.take(now, &mut scans[1], 16).unwrap();
        assert!(400.0 * PROBE_BITS / (next - now).as_secs_f64() < speed as f64 * 0.51);
    }

    #[test]
    fn callers_leave_room_for_our_own_calls_and_all_together_keep_the_limit() {
        let (mut budget, now) = (Budget::default(), Instant::now());
        let (theirs, ours) =
            (exhaust(&mut budget, now, Side::Callee), exhaust(&mut budget, now, Side::Caller));
        assert!(ours >= CONE.usual && theirs + ours <= CONE.most, "{theirs} {ours}");
        assert_eq!(exhaust(&mut budget, now + MAPPING_LIFE / 2, Side::Caller), 0);
        assert!(exhaust(&mut budget, now + MAPPING_LIFE * 2, Side::Caller) > CONE.most / 2);
    }
}
