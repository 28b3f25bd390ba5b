//! All the peers, and the order of things within one step of time.

use patchswarm_scenario::{Plan, seconds};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::Unmodelled;
use crate::clock::Clock;
use crate::justice::Justice;
use crate::log::Log;
use crate::peer::{Id, Peer};
use crate::physics::Physics;
use crate::route::Routes;
use crate::share::Market;

pub(crate) struct Swarm<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) physics: Physics,
    pub(crate) peers: Vec<Peer>,
    pub(crate) origins: Vec<Id>,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) clock: Clock,
    /// How many of the plan's steps have been carried out.
    pub(crate) carried_out: usize,
    pub(crate) market: Market,
    pub(crate) routes: Routes,
    pub(crate) justice: Justice,
    pub(crate) log: Log,
}

impl<'a> Swarm<'a> {
    pub(crate) fn new(plan: &'a Plan) -> Result<Self, Unmodelled> {
        let physics = Physics::new(plan)?;
        let peers = Vec::from_iter(plan.peers.iter().map(|peer| Peer::new(peer, &physics)));
        Ok(Self {
            plan,
            origins: plan.origins().map(|origin| origin as Id).collect(),
            // Not the plan's own stream of draws.
            rng: ChaCha8Rng::seed_from_u64(!plan.seed),
            clock: Clock::new(plan, &physics),
            carried_out: 0,
            market: Market::new(&peers),
            routes: Routes::new(plan.peers.len()),
            justice: Justice::new(plan),
            log: Log::default(),
            physics,
            peers,
        })
    }

    pub(crate) fn is_over(&self) -> bool {
        let saved = |index: usize| self.peers[index].saved_at.is_some();
        f64::from(self.clock.now) >= seconds(self.plan.deadline_us) || self.plan.scored().all(saved)
    }

    pub(crate) fn step(&mut self) {
        self.come_and_go();
        self.attack();
        self.keep_mesh();
        if self.clock.ends_with_key() {
            self.find_routes();
        }
        let proofs = self.justice.proof_blocks(&self.physics);
        self.market.share_links(&mut self.peers, &self.physics, self.clock, proofs);
        self.take_in();
        self.note_saves();
        if self.clock.ends_with_key() {
            self.convict();
            self.sample();
        }
        self.clock.advance();
    }

    pub(crate) fn peer(&self, id: Id) -> &Peer {
        &self.peers[id as usize]
    }

    pub(crate) fn peer_mut(&mut self, id: Id) -> &mut Peer {
        &mut self.peers[id as usize]
    }

    pub(crate) fn ids(&self) -> std::ops::Range<Id> {
        0..self.peers.len() as Id
    }
}
