//! Which dials get through the routers at both ends, by the rules of `crates/net/src/nat`.
//!
//! A link through a relay carries blocks only for a peer that gets almost none directly, so the
//! model makes no such links.

use patchswarm_scenario::{Crossing, Nat, Role};
use rand::RngExt;

use crate::peer::{Id, Peer};
use crate::swarm::Swarm;

/// The mappings that scans may hold on a router, and the room that one needs to begin: behind a
/// cone, and behind a symmetric NAT.
const BUDGETS: [(f32, f32); 2] = [(4096.0, 640.0), (2048.0, 192.0)];
/// The part of a budget that callers may use.
const FOR_CALLERS: f32 = 0.75;
const MAPPING_LIFE: f32 = 30.0;
/// The share of scans that try 1,024 ports in vain.
const SCANS_FAILING: f64 = 0.05;
const PROBE: f32 = 70.0;

impl Peer {
    /// The mean of its probes in a scan, with those that leave while word of the hit is on its way.
    fn probes_per_scan(&self) -> f32 {
        if self.nat == Nat::Symmetric { 175.0 } else { 400.0 }
    }

    fn may_scan(&mut self, part: f32, now: f32) -> bool {
        let (most, needed) = BUDGETS[usize::from(self.nat == Nat::Symmetric)];
        self.scans.retain(|&at| now - at < MAPPING_LIFE);
        self.scans.len() as f32 * self.probes_per_scan() + needed <= most * part
    }
}

impl Swarm<'_> {
    /// Whether the two could trade at all: they have a payload in common, and a direct path can exist.
    pub(crate) fn can_meet(&self, a: Id, b: Id) -> bool {
        let (us, them) = (self.peer(a), self.peer(b));
        if us.role == Role::Player && them.role == Role::Player && us.blocks != them.blocks {
            return false;
        }
        // Most pairs are settled without a look at the plan, which is seldom in the cache.
        us.nat != Nat::Symmetric || self.crossing(a, b) != Crossing::Relay
    }

    fn crossing(&self, a: Id, b: Id) -> Crossing {
        self.plan.peers[a as usize].crossing_to(&self.plan.peers[b as usize])
    }

    /// Says whether a dial finds a direct path, and charges both ends for any scan.
    pub(crate) fn find_path(&mut self, from: Id, to: Id) -> bool {
        let now = self.clock.now;
        self.log.origin_calls += u64::from(self.peer(to).nat != Nat::None);
        let crossing = self.crossing(from, to);
        if crossing != Crossing::Scan {
            return crossing == Crossing::Punch;
        }
        if !(self.peer_mut(from).may_scan(1.0, now) && self.peer_mut(to).may_scan(FOR_CALLERS, now))
        {
            return false;
        }
        for id in [from, to] {
            let peer = &mut self.peers[id as usize];
            peer.scans.push(now);
            peer.chores += self.physics.in_blocks(peer.probes_per_scan() * PROBE);
        }
        self.log.scans += 1;
        !self.rng.random_bool(SCANS_FAILING)
    }
}
