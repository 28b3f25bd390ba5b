//! What the studio pays for, whoever received it.

use std::fmt::{self, Formatter};

use patchswarm_scenario::Role;
use serde::Serialize;

use super::share;
use crate::swarm::Swarm;

/// The parts of [`studio_bill`](super::Report::studio_bill), each over the bytes that honest
/// players needed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Bill {
    /// The payloads of the blocks that origins and seeders sent to honest peers.
    pub to_honest: f64,
    /// Those that they sent to anybody else.
    pub to_attackers: f64,
    /// The rest of their messages: blocks' headers, tags, keys, introductions and evidence.
    pub other_messages: f64,
    /// What their relays passed on.
    pub relays: f64,
    /// What web mirrors sent.
    pub mirrors: f64,
}

impl Bill {
    pub(super) fn of(swarm: &Swarm, mirror_bytes: u64) -> Self {
        let (mut needed, mut to_honest, mut to_attackers, mut other, mut relayed) = (0, 0, 0, 0, 0);
        let patch = swarm.plan.patch_bytes;
        for (index, peer) in swarm.honest() {
            let (planned, conduct) = (&swarm.plan.peers[index], &peer.conduct);
            if planned.role == Role::Player {
                needed += if planned.scored { patch } else { patch.min(conduct.received_bytes) };
                continue;
            }
            for (&name, dealings) in &conduct.neighbours {
                match swarm.honest_owner(name) {
                    Some(_) => to_honest += dealings.sent_bytes,
                    None => to_attackers += dealings.sent_bytes,
                }
            }
            // Every block is on record before it leaves, but a kill loses the driver's last count.
            let payloads = conduct.neighbours.values().map(|it| it.sent_bytes).sum();
            other += conduct.served_bytes.saturating_sub(payloads);
            relayed += conduct.relayed_bytes;
        }
        let [to_honest, to_attackers, other_messages, relays, mirrors] =
            [to_honest, to_attackers, other, relayed, mirror_bytes]
                .map(|bytes| share(bytes as f64, needed as f64));
        Self { to_honest, to_attackers, other_messages, relays, mirrors }
    }

    pub(super) fn total(&self) -> f64 {
        self.to_honest + self.to_attackers + self.other_messages + self.relays + self.mirrors
    }
}

impl fmt::Display for Bill {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let parts = [
            (self.to_honest, "in blocks"),
            (self.to_attackers, "to attackers"),
            (self.other_messages, "in other messages"),
            (self.relays, "by relays"),
            (self.mirrors, "by mirrors"),
        ];
        let parts = parts.iter().filter(|(part, _)| *part > 0.0);
        let parts = Vec::from_iter(parts.map(|(part, what)| format!("{:.1} {what}", 100.0 * part)));
        write!(f, "the studio sent {:.1}% of what players needed", 100.0 * self.total())?;
        if parts.is_empty() { Ok(()) } else { write!(f, ": {}", parts.join(", ")) }
    }
}
