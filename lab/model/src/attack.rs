//! What attackers cost, and how long it takes to shut an injector out.
//!
//! That a bad block is caught is assumed here. Only the time that it takes is worked out.

use patchswarm_scenario::{AttackKind, Plan, Role, seconds};
use rand::RngExt;

use crate::peer::{Ban, Id};
use crate::physics::{HOP_QUEUE, PROOF, PROOF_CHECK, Physics, WORD_OF_CULPRIT};
use crate::rules::{BAN_INTERVALS, OWED_MAX, STALL_CUT, links_max};
use crate::swarm::Swarm;

/// Victims that a turned attacker dials in a second, while it has room.
const DIALS_PER_S: f32 = 4.0;

/// An origin lists new convictions at its next tick.
const TICK: f32 = 0.05;

/// A proof that is not pushed is announced, asked for and sent: three crossings of each hop.
const CROSSINGS: f32 = 3.0;

/// Nothing that a turned attacker uploads is counted as useful, though some of it would be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Conduct {
    /// Also an attacker that has not turned yet.
    Honest,
    /// Fills its uplink with bad blocks until it is shut out.
    Injects,
    /// Fills its uplink with junk, and goes on downloading. Each link to it lasts an interval.
    Pesters,
    /// Holds places in the mesh and sends nothing, until each victim gives up on it.
    Stalls,
}

impl Conduct {
    fn of(kind: AttackKind) -> Self {
        use AttackKind::*;
        match kind {
            Corrupt | WrongCoefficients | StaleKey | Rejoin | OnOff | Mixed | Bury => Self::Injects,
            Frame | Flood | TimeLie | Useless | Nag => Self::Pesters,
            Withhold | Eclipse | TagPollution | Squat | Tease | Pad | Stonewall => Self::Stalls,
            // The model gives each attacker one ticket.
            Hoard | HoardAll | Inquire | Redial | Reflect | Burn => Self::Stalls,
        }
    }

    pub(crate) fn sends(self) -> bool {
        self != Self::Stalls
    }
}

pub(crate) struct Justice {
    attackers: Vec<Attacker>,
    shut_out: Vec<bool>,
    /// For each injector, the time from its first bad block until the last peer shut it out.
    pub(crate) shut_out_after: Vec<f32>,
    pub(crate) most_at_once: usize,
}

struct Attacker {
    id: Id,
    kind: AttackKind,
    turns_at: f32,
    /// When an honest peer first had a bad block of its, and who that was.
    injected: Option<(f32, Id)>,
    shut_out_at: Option<f32>,
}

impl Justice {
    pub(crate) fn new(plan: &Plan) -> Self {
        let attacker = |(id, peer): (Id, &patchswarm_scenario::Peer)| {
            let attack = peer.attack?;
            let turns_at = seconds(attack.from_us.max(peer.arrive_us)) as f32;
            Some(Attacker { id, kind: attack.kind, turns_at, injected: None, shut_out_at: None })
        };
        Self {
            attackers: (0..).zip(&plan.peers).filter_map(attacker).collect(),
            shut_out: vec![false; plan.peers.len()],
            shut_out_after: Vec::new(),
            most_at_once: 0,
        }
    }

    pub(crate) fn is_shut_out(&self, peer: Id) -> bool {
        self.shut_out[peer as usize]
    }

    /// Every peer hears of every culprit so far, and fetches its proof.
    pub(crate) fn proof_blocks(&self, physics: &Physics) -> f32 {
        physics.in_blocks(self.shut_out_after.len() as f32 * (WORD_OF_CULPRIT + PROOF))
    }
}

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
            let shut_out_at = self.clock.end() + up + across + TICK + down;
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
            if self.peer(id).degree() >= links_max(Role::Player) {
                return;
            }
            let victim = self.rng.random_range(self.ids());
            let peer = self.peer(victim);
            if peer.running
                && peer.is_honest()
                && peer.is_hungry()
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
