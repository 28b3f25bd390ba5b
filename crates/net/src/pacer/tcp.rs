//! Keeps what the system's TCP adds, for links through a relay or a tunnel, under the configured limit.
//!
//! It does not say what it sends, so that is estimated, on the high side. Its acknowledgements cannot
//! be held back, so the senders are.

use patchswarm_pacing::Cap;

use super::{Outgoing, Pacer};
use crate::wire::DATAGRAM_MAX;

/// An acknowledgement, and about what TCP's header and the relay's add to one of our packets.
const PER_PACKET: usize = 72;
/// Links by TCP may bring this many times the limit. Acknowledging that takes at most half of it.
const RECEIVED_PER_LIMIT: f64 = 10.0;

impl Pacer {
    /// Takes a number of packets that have come or gone by TCP.
    pub(super) fn count_tcp(&self, packets: usize) {
        if self.budget.limit().is_some() {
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
            true => self.budget.limit().map(|limit| limit * RECEIVED_PER_LIMIT),
            false => self.race.udp_ceiling(),
        };
        let Some(ceiling) = ceiling else { return cap };
        let others = self.downlink.senders().filter(|it| *it != link && is_by_tcp(it) == by_tcp);
        Some(Cap::within(cap, ceiling / (1 + others.count()) as f64))
    }
}
