//! Tells the other end that a link is over, and tells it again if it goes on sending.

use std::{
    num::NonZero,
    time::{Duration, Instant},
};

use lru::LruCache;

use super::{Outgoing, Pacer};

/// Closed links that are remembered. The other end of one that is forgotten may have to time out.
const REMEMBERED_MAX: NonZero<usize> = NonZero::new(256).unwrap();
/// The packet is repeated so many times at most, and this far apart.
const REPEATS: (u8, Duration) = (6, Duration::from_millis(100));

/// By the id in the other end's packets.
pub(super) struct Farewells(LruCache<u32, Farewell>);

struct Farewell {
    packet: Outgoing,
    repeats: u8,
    sent_at: Instant,
}

impl Default for Farewells {
    fn default() -> Self {
        Self(LruCache::sparse(REMEMBERED_MAX))
    }
}

impl Pacer {
    pub(super) fn say_farewell(&mut self, id: u32, packet: Outgoing, now: Instant) {
        self.send_outside_link(packet.clone());
        self.farewells.0.put(id, Farewell { packet, repeats: 0, sent_at: now });
    }

    /// A packet has come for no link of ours. It cannot be checked, so any answer goes by the link's own path.
    pub(crate) fn on_stray(&mut self, id: u32, now: Instant) {
        let is_due = |it: &&mut Farewell| it.repeats < REPEATS.0 && now - it.sent_at >= REPEATS.1;
        if let Some(farewell) = self.farewells.0.peek_mut(&id).filter(is_due) {
            (farewell.repeats, farewell.sent_at) = (farewell.repeats + 1, now);
            let packet = farewell.packet.clone();
            self.send_outside_link(packet);
        }
    }

    /// For packets that have been written between pumps, when no pump may follow.
    pub(crate) fn take_written(&mut self) -> Vec<Outgoing> {
        std::mem::take(&mut self.written)
    }

    fn send_outside_link(&mut self, packet: Outgoing) {
        self.shared.meter.add(packet.batch.size_on_link());
        self.written.push(packet);
        self.ring();
    }
}
