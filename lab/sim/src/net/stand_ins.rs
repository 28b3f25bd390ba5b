//! While no origin answers a peer, public neighbours put its calls through, as in `crates/net/src/nat/stand_ins.rs`.
//!
//! A seeder does no more here than a player. A real one also relays.

use patchswarm_scenario::{Nat, PeerIndex, Role};

use super::Net;
use super::link::State;
use crate::time::{Nanos, SECOND};

const STAND_INS_MAX: usize = 4;

/// How long a peer takes to give the origins up and to say so.
const HOMELESS_AFTER: Nanos = 3 * SECOND;

#[derive(Default)]
pub(super) struct StandIns {
    unanswered_since: Option<Nanos>,
    /// The public neighbours that we have dialled and now ask.
    pub(super) hosts: Vec<PeerIndex>,
}

impl Net {
    pub(super) fn keep_stand_ins(&mut self, now: Nanos) {
        if self.map.nearest_relay(self.host, now).is_some() {
            return self.stand_ins = StandIns::default();
        }
        let since = *self.stand_ins.unanswered_since.get_or_insert(now);
        let is_public = |host: &PeerIndex| {
            self.map.nat(*host) == Nat::None && self.map.plan.peers[*host].role != Role::Origin
        };
        let dialled = self.links.values().filter(|link| link.dialled && link.state == State::Open);
        let most = if now - since >= HOMELESS_AFTER { STAND_INS_MAX } else { 0 };
        self.stand_ins.hosts = dialled.map(|it| it.host).filter(is_public).take(most).collect();
    }

    /// Only an origin may permit a scan, so a peer behind a symmetric NAT does not register.
    pub(super) fn has_stand_in(&self) -> bool {
        self.map.nat(self.host) == Nat::Cone && !self.stand_ins.hosts.is_empty()
    }

    /// How much longer the way from a caller is through a stand-in that it shares with us.
    pub(super) fn detour_by_stand_in(
        &self,
        caller: PeerIndex,
        theirs: &[PeerIndex],
        now: Nanos,
    ) -> Option<Nanos> {
        let shared = self.stand_ins.hosts.iter().filter(|it| theirs.contains(it));
        let detours = shared.filter_map(|&via| self.map.detour_via(caller, via, self.host, now));
        detours.min().filter(|_| self.has_stand_in())
    }
}
