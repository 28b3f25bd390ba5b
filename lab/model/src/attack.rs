//! What attackers cost, and how long it takes to shut an injector out.
//!
//! That a bad block is caught is assumed here. Only the time that it takes is worked out.

use patchswarm_scenario::{AttackKind, Role};
use rand::RngExt;

use crate::conduct::Conduct;
use crate::justice::Attacker;
use crate::peer::{Ban, Id};
use crate::physics::{HOP_QUEUE, PROOF, PROOF_CHECK};
use crate::rules::{BAN_INTERVALS, OWED_MAX, STALL_CUT, links_max};
use crate::swarm::Swarm;

/// Victims that a turned attacker dials in a second, while it has room.
const DIALS_PER_S: f32 = 4.0;

/// An origin lists new convictions at its next tick.
const TICK: f32 = 0.05;

/// A proof that is not pushed is announced, asked for and sent: three crossings of each hop.
const CROSSINGS: f32 = 3.0;

impl Swarm<'_> {
    pub(crate) fn attack(&mut self) {
        let clock = self.clock;
        for at in 0..self.justice.attackers.len() {
            let Attacker { id, kind, turns_at, shut_out_at, .. } = self.justice.attackers[at];
            if turns_at >= clock.end() || !self.peer(id).running || self.justice.is_shut_out(id) {
                continue;
            }
            let conduct = Conduct::of(kind);
            self.peer_mut(id).conduct = conduct;
            if conduct != Conduct::Pesters {
                self.peer_mut(id).lack = 0.0;
            }
            let over = shut_out_at.is_some_and(|at| at < clock.now + clock.span / 2.0);
            let life = match conduct {
                _ if over => f32::NEG_INFINITY,
                Conduct::Pesters => self.physics.interval,
                Conduct::Stalls => STALL_CUT,
                Conduct::Injects | Conduct::Honest => f32::INFINITY,
            };
            let links = self.peer(id).links.iter();
            let ended = links.filter(|link| clock.now - link.opened_at.max(turns_at) >= life);
            for victim in ended.map(|link| link.peer).collect::<Vec<_>>() {
                self.unlink(id, victim);
                self.ban(id, victim);
            }
            if over && kind == AttackKind::Rejoin {
                let attacker = &mut self.justice.attackers[at];
                (attacker.injected, attacker.shut_out_at) = (None, None);
                self.peer_mut(id).bans.clear();
            } else if over {
                self.justice.shut_out[id as usize] = true;
                self.peer_mut(id).running = false;
                continue;
            }
            self.find_victims(id);
            if conduct == Conduct::Injects && self.justice.attackers[at].injected.is_none() {
                let from = turns_at.max(self.peer(id).ready_at).max(clock.now);
                let victim = self.first_victim(id).filter(|_| from < clock.end());
                self.justice.attackers[at].injected = victim.map(|victim| (from, victim));
            }
        }
    }

    /// The key that ends this step shows up every bad block so far.
    pub(crate) fn convict(&mut self) {
        let is_caught =
            |attacker: &Attacker| attacker.injected.is_some() && attacker.shut_out_at.is_none();
        let caught = self.justice.attackers.iter().filter(|attacker| is_caught(attacker)).count();
        if caught == 0 {
            return;
        }
        let routes = self.routes.of.iter().flatten();
        let down =
            routes.map(|route| route.delay + route.per_name * caught as f32).fold(0.0, f32::max);
        // Origins pass proofs to each other, and each lists them for its own children.
        let origin = self.peer(self.origins[0]);
        let hop = self.physics.round_trip(origin.site, origin.site) / 2.0 + HOP_QUEUE;
        let across = CROSSINGS * hop;
        let per_proof = (PROOF / origin.down).max(PROOF_CHECK).max(2.0 * hop / OWED_MAX);
        let intake = caught as f32 * per_proof;
        for at in 0..self.justice.attackers.len() {
            let attacker = &self.justice.attackers[at];
            let Some((injected_at, victim)) = attacker.injected.filter(|_| is_caught(attacker))
            else {
                continue;
            };
            // A victim that has gone or has no route learns nothing; the next one starts anew.
            let Some(route) = self.routes.of[victim as usize] else {
                self.justice.attackers[at].injected = None;
                continue;
            };
            // The suspect goes to a holder and to a parent at once, so it takes twice as long.
            let accusing = 2.0 * self.physics.block_len / self.peer(victim).up;
            let up = route.delay + accusing + route.delay * CROSSINGS + intake;
            let key_at = self.clock.end().min(injected_at + self.physics.interval);
            let shut_out_at = key_at + up + across + TICK + down;
            self.justice.attackers[at].shut_out_at = Some(shut_out_at);
            self.justice.shut_out_after.push(shut_out_at - injected_at);
        }
        self.justice.most_at_once = self.justice.most_at_once.max(caught);
    }

    fn ban(&mut self, attacker: Id, by: Id) {
        let (now, (first, longest)) = (self.clock.now, BAN_INTERVALS);
        let (first, longest) = (first * self.physics.interval, longest * self.physics.interval);
        let bans = &mut self.peer_mut(attacker).bans;
        let span =
            bans.iter().find(|ban| ban.by == by).map_or(first, |ban| longest.min(ban.span * 2.0));
        bans.retain(|ban| ban.by != by && now < ban.until + ban.span);
        bans.push(Ban { by, until: now + span, span });
    }

    /// Colluders pool their addresses, so any player may be dialled.
    fn find_victims(&mut self, id: Id) {
        let dials = (DIALS_PER_S * self.clock.span + self.rng.random::<f32>()) as usize;
        for _ in 0..dials {
            if self.peer(id).degree() >= links_max(Role::Player, self.peer(id).up) {
                return;
            }
            let victim = self.rng.random_range(self.ids());
            let peer = self.peer(victim);
            if peer.running
                && peer.is_honest()
                && peer.is_hungry()
                && peer.blocks == self.peer(id).blocks
                && !self.peer(id).is_linked(victim)
            {
                self.dial(id, victim);
            }
        }
    }

    /// Of its victims the one with the slowest uplink, so that the estimate errs on the late side.
    fn first_victim(&self, id: Id) -> Option<Id> {
        let neighbours = self.peer(id).links.iter().map(|link| (link.peer, self.peer(link.peer)));
        let victims = neighbours.filter(|(_, peer)| peer.is_honest() && peer.is_hungry());
        victims.min_by(|a, b| a.1.up.total_cmp(&b.1.up)).map(|(victim, _)| victim)
    }
}
