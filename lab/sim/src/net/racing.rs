//! A policed player's race between UDP and TCP, as the product's [`Race`] decides it.
//!
//! There is no TCP here. A link that has moved to it merely passes the player's policer.

use patchswarm_pacing::{Brought, Cap, Race};
use patchswarm_protocol::LinkId;
use patchswarm_scenario::{Nat, Role};

use super::Net;
use super::packet::Ack;
use crate::time::{Nanos, seconds};

/// Round trips to open a tunnel and have the source follow.
const MOVE_ROUND_TRIPS: Nanos = 5;

#[derive(Default)]
pub(super) struct Racing {
    race: Race,
    /// Since when it has wanted TCP.
    called_at: Option<Nanos>,
}

impl Net {
    pub(super) fn is_by_tcp(&self, id: LinkId, now: Nanos) -> bool {
        let called_at = self.racing.as_ref().and_then(|it| it.called_at);
        called_at.zip(self.links.get(&id)).is_some_and(|(called_at, link)| {
            let (peer, path) =
                (&self.map.plan.peers[link.host], self.map.path(self.host, link.host));
            let moved_at = called_at.max(link.opened) + MOVE_ROUND_TRIPS * 2 * path.delay;
            link.dialled && peer.role != Role::Player && peer.nat == Nat::None && moved_at <= now
        })
    }

    /// Counts what a link has brought. Returns the missed packets that may be the downlink's doing.
    pub(super) fn count_for_race(
        &mut self,
        id: LinkId,
        (bytes, missed): (usize, usize),
        wait: Nanos,
        now: Nanos,
    ) -> usize {
        let by_tcp = self.is_by_tcp(id, now);
        let (Some(racing), Some(link)) = (&mut self.racing, self.links.get(&id)) else {
            return missed;
        };
        let round_trip = seconds(2 * self.map.path(self.host, link.host).delay);
        if by_tcp && racing.race.on_moved(seconds(now), round_trip) {
            self.downlink.control.start_anew(seconds(now));
        }
        racing.race.received(Brought { by_tcp, bytes, missed, round_trip });
        racing.race.waited(seconds(wait));
        racing.race.advance(seconds(now));
        racing.called_at = racing.race.wants_tcp().then(|| racing.called_at.unwrap_or(now));
        if racing.race.udp_ceiling().is_some() { 0 } else { missed }
    }

    /// Takes what waits to be acknowledged on a link, with the cap for its sender.
    pub(super) fn take_ack(&mut self, id: LinkId, now: Nanos) -> Option<Ack> {
        let (control, is_by_udp) = (&self.downlink.control, |it| !self.is_by_tcp(it, now));
        let mut cap = control.cap(id.0);
        if let Some(ceiling) = self.racing.as_ref().and_then(|it| it.race.udp_ceiling())
            && is_by_udp(id)
        {
            let others = control.senders().filter(|&it| it != id.0 && is_by_udp(LinkId(it)));
            cap = Some(Cap::within(cap, ceiling / (1 + others.count()) as f64));
        }
        Some(self.links.get_mut(&id)?.unacknowledged.take(cap, now))
    }
}
