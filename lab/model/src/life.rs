//! Arrivals, faults, saves and departures.

use patchswarm_scenario::{Action, Role, Stop, seconds};

use crate::book::Book;
use crate::pace::Pace;
use crate::peer::{DeadLink, Id, Timers};
use crate::physics::{ENDGAME, HASHED_LAST, JOIN_ROUND_TRIPS};
use crate::rules::{SLACK, UNFINISHED_MAX};
use crate::swarm::Swarm;

const GENERATION_BLOCKS: f32 = 32.0;

impl Swarm<'_> {
    /// A peer that stops within a step misses all of it. One that starts gets its part.
    pub(crate) fn come_and_go(&mut self) {
        let (plan, clock) = (self.plan, self.clock);
        let due = |at_us: u64| (seconds(at_us) as f32) < clock.end();
        let mut started = Vec::new();
        for step in plan.steps[self.carried_out..].iter().take_while(|step| due(step.at_us)) {
            self.carried_out += 1;
            match step.action {
                Action::Start(peer) if self.peers[peer].leaves_at > clock.now => {
                    self.start(peer as Id, seconds(step.at_us) as f32);
                    started.push(peer as Id);
                }
                Action::Stop(peer, how) if self.peers[peer].running => self.stop(peer as Id, how),
                _ => {}
            }
        }
        // In the order of their coming, so that each is introduced only to those before it.
        for id in started {
            self.tend(id);
        }
        for id in self.ids() {
            let peer = self.peer(id);
            if peer.running && peer.leaves_at < clock.now + clock.span / 2.0 {
                let saved_at = peer.saved_at;
                self.stop(id, Stop::Leave);
                let peer = self.peer_mut(id);
                peer.saved_at = saved_at;
                (peer.leaves_at, peer.book) = (f32::NEG_INFINITY, Book::new(peer.role));
            }
        }
    }

    pub(crate) fn note_saves(&mut self) {
        for (peer, planned) in self.peers.iter_mut().zip(&self.plan.peers) {
            let player = peer.role == Role::Player && peer.running;
            if player && !peer.is_hungry() && peer.saved_at.is_none() {
                let unhashed = peer.blocks * if peer.hashes_last { 1.0 } else { HASHED_LAST };
                let saved_at = peer.fed_at.max(peer.ready_at) + ENDGAME + unhashed / peer.hash_rate;
                peer.saved_at = Some(saved_at);
                let linger = planned.linger_us.map_or(f64::INFINITY, seconds);
                peer.leaves_at = saved_at + linger as f32;
            }
        }
    }

    fn start(&mut self, id: Id, at: f32) {
        let origin_site = self.peer(self.origins[0]).site;
        let (physics, peer) = (&self.physics, &mut self.peers[id as usize]);
        let on_disk = if peer.role == Role::Player { peer.blocks - peer.lack } else { 0.0 };
        let joining = JOIN_ROUND_TRIPS * physics.round_trip(peer.site, origin_site);
        peer.running = true;
        peer.ready_at = at + joining.max(on_disk / peer.hash_rate);
        (peer.fed_at, peer.timers) = (peer.ready_at, Timers::new(at));
        let planned = &self.plan.peers[id as usize];
        peer.pace = Pace::new(self.plan, planned, peer.ready_at, peer.lack);
        peer.forecast = peer.foresee(peer.ready_at);
    }

    fn stop(&mut self, id: Id, how: Stop) {
        let until = self.clock.now + self.physics.interval * 2.5 + SLACK;
        let (role, links) = (self.peer(id).role, std::mem::take(&mut self.peer_mut(id).links));
        for link in &links {
            let other = self.peer_mut(link.peer);
            other.links.retain(|theirs| theirs.peer != id);
            if how != Stop::Leave {
                other.dead_links.push(DeadLink { role, dialled: !link.dialled, until });
            }
        }
        let (now, peer) = (self.clock.now, &mut self.peers[id as usize]);
        let blocks = peer.blocks;
        // Only decoded generations survive. Each supplier leaves about one half full.
        let unfinished = (links.len() as f32).min(UNFINISHED_MAX) * GENERATION_BLOCKS / 2.0;
        let lost = match how {
            Stop::Wipe => blocks,
            _ if peer.is_hungry() => peer.held + unfinished,
            _ => 0.0,
        };
        let lack = (peer.lack + lost).min(blocks);
        self.log.lost += f64::from(lack - peer.lack);
        if peer.saved_at.is_some_and(|at| at > now) {
            (peer.saved_at, peer.leaves_at) = (None, f32::INFINITY);
        }
        (peer.running, peer.lack, peer.held) = (false, lack, 0.0);
        (peer.taking, peer.giving, peer.capacity) = (0.0, 0.0, None);
        peer.dead_links.clear();
    }
}
