//! Allows for what the system's TCP adds to links through a relay or a tunnel: bytes, and delay.
//!
//! It does not say what it sends, so that is estimated, on the high side, to keep to the configured limit.
//! Its acknowledgements cannot
//! be held back, so the senders are.

use std::time::{Duration, Instant};

use patchswarm_pacing::Cap;

use super::{Link, Outgoing, Pacer};
use crate::{path::Path, wire::DATAGRAM_MAX};

/// An acknowledgement, and about what TCP's header and the relay's add to one of our packets.
const PER_PACKET: usize = 72;
/// Links by TCP may bring this many times the limit. Acknowledging that takes at most half of it.
const RECEIVED_PER_LIMIT: f64 = 10.0;

/// A tunnel's packets wait for any that TCP has lost or got late. That takes a round trip and the
/// first figure. No more than the second is excused, since the senders' windows bear little more.
const REPAIR: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(60));
/// In its first round trips they also wait for TCP's slow start, which is given up to the second figure.
const SLOW_START: (u32, Duration) = (16, Duration::from_secs(4));

impl Pacer {
    /// How much of a packet's wait may be TCP's doing, and no queue of the downlink's. Nothing is
    /// excused while a game is played.
    pub(super) fn wait_in_tunnel(&self, link: u64, now: Instant) -> Duration {
        let is_tunnel = |it: &&Link| matches!(*it.route.path(), Path::Tunnel(_));
        match self.links.get(&link).filter(is_tunnel).filter(|_| !self.downlink.is_playing()) {
            Some(Link { told, opened_at, moved_at, .. }) => {
                let age = now.saturating_duration_since(moved_at.unwrap_or(*opened_at));
                let is_starting = age < SLOW_START.1.min(SLOW_START.0 * told.round_trip);
                if is_starting { SLOW_START.1 } else { REPAIR.1.min(told.round_trip + REPAIR.0) }
            }
            None => Duration::ZERO,
        }
    }

    /// Takes a number of packets that have come or gone by TCP.
    pub(super) fn count_tcp(&self, packets: usize) {
        if packets > 0 && self.budget.lock().limit().is_some() {
            self.shared.meter.add(packets * PER_PACKET);
        }
    }

    pub(super) fn count_tcp_among(&self, out: &[Outgoing]) {
        let by_tcp = out.iter().filter(|it| it.path.is_tcp());
        self.count_tcp(by_tcp.map(|it| it.batch.size_on_link().div_ceil(DATAGRAM_MAX)).sum());
    }

    /// What the link's sender is to be told. The links of one protocol share its ceiling, if it has one.
    pub(super) fn cap(&self, link: u64) -> Option<Cap> {
        let is_by_tcp =
            |link: &u64| self.links.get(link).is_some_and(|it| it.route.path().is_tcp());
        let cap = self.downlink.cap(link);
        let by_tcp = is_by_tcp(&link);
        let ceiling = match by_tcp {
            true => self.budget.lock().limit().map(|limit| limit * RECEIVED_PER_LIMIT),
            false => self.race.udp_ceiling(),
        };
        let Some(ceiling) = ceiling else { return cap };
        let others = self.downlink.senders().filter(|it| *it != link && is_by_tcp(it) == by_tcp);
        Some(Cap::within(cap, ceiling / (1 + others.count()) as f64))
    }
}
