//! Who is linked to whom: the protocol's rules for dialling, making room and rewiring.

use patchswarm_scenario::Role;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rayon::prelude::*;

use crate::peer::{Id, Link, Peer};
use crate::physics::HANDSHAKE;
use crate::rules::{
    ASK_PAUSE, DIAL_PATIENCE, INTRODUCED, LINKS_MIN, ORIGINS_WANTED, PLAYER_LINKS_WANTED,
    PLAYERS_WANTED, SEEDERS_WANTED, SLACK, links_max, long_idle, seeders_pause,
};
use crate::swarm::Swarm;

impl Swarm<'_> {
    pub(crate) fn keep_mesh(&mut self) {
        let now = self.clock.now;
        self.peers.par_iter_mut().for_each(|peer| peer.dead_links.retain(|link| link.until > now));
        let restless = |&id: &Id| {
            let peer = self.peer(id);
            let short =
                || [Role::Seeder, Role::Player].iter().any(|&role| self.wants(peer, role) > 0);
            peer.running && (self.wants_origin(peer) || short() || self.spent_link(peer).is_some())
        };
        let mut restless: Vec<Id> = self.ids().into_par_iter().filter(restless).collect();
        restless.shuffle(&mut self.rng);
        for id in restless {
            self.tend(id);
        }
    }

    /// One step's worth of a peer's rewiring and dialling.
    pub(crate) fn tend(&mut self, id: Id) {
        if !self.peer(id).running || self.justice.is_shut_out(id) {
            return;
        }
        if let Some(other) = self.spent_link(self.peer(id)) {
            self.peer_mut(id).timers.rewired_at = self.clock.now;
            self.unlink(id, other);
        }
        if self.wants_origin(self.peer(id)) {
            self.dial_origins(id);
        }
        loop {
            let exhausted = [Role::Seeder, Role::Player].map(|role| self.dial_from_book(id, role));
            let short = exhausted.contains(&true) || self.is_starved(self.peer(id));
            if !short || !self.ask_for_peers(id) {
                return;
            }
        }
    }

    /// Says whether the link was made.
    pub(crate) fn dial(&mut self, from: Id, to: Id) -> bool {
        let now = self.clock.now;
        self.peer_mut(from).book.tried(to, now);
        let banned = self.peer(from).is_banned(to, now) || self.peer(to).is_banned(from, now);
        if banned || !self.peer(to).running || !self.find_path(from, to) {
            return false;
        }
        let handshake = self.physics.in_blocks(HANDSHAKE);
        for id in [from, to] {
            let peer = self.peer_mut(id);
            peer.chores += handshake;
            peer.calls += handshake;
        }
        self.log.handshakes += 1;
        let room = self.make_room(to, from, false) && self.make_room(from, to, true);
        if self.peer(to).role == Role::Origin || !room {
            self.introduce(to, from);
        }
        for (owner, other) in [(from, to), (to, from)] {
            let role = self.peer(other).role;
            if role != Role::Origin {
                self.peers[owner as usize].book.met(other, role, now, &mut self.rng);
            }
        }
        if room {
            self.link(from, to);
        } else {
            self.found_full(from, to);
        }
        room
    }

    pub(crate) fn unlink(&mut self, a: Id, b: Id) {
        self.peer_mut(a).links.retain(|link| link.peer != b);
        self.peer_mut(b).links.retain(|link| link.peer != a);
    }

    fn link(&mut self, from: Id, to: Id) {
        let now = self.clock.now;
        let blocks = self.peer(from).blocks.min(self.peer(to).blocks).max(1.0);
        // Strangers have drawn their generations independently.
        let neither = self.peer(from).lack * self.peer(to).lack / blocks;
        for (owner, other) in [(from, to), (to, from)] {
            let (us, them) = (self.peer(owner), self.peer(other));
            let link = Link {
                peer: other,
                role: them.role,
                dialled: owner == from,
                opened_at: now,
                gave_at: now,
                trickle: 0.0,
                took_at: now,
                neither,
                theirs_held: them.held * us.lack / blocks,
                ours_held: us.held * them.lack / blocks,
            };
            self.peer_mut(owner).links.push(link);
        }
    }

    fn is_starved(&self, peer: &Peer) -> bool {
        peer.is_hungry() && self.clock.now - peer.fed_at > self.physics.interval * 2.0
    }

    fn wants(&self, peer: &Peer, role: Role) -> usize {
        let (wanted, has) = match (role, peer.is_hungry()) {
            (Role::Seeder, false) if peer.role != Role::Seeder => return 0,
            (Role::Seeder, _) if self.clock.end() <= peer.timers.seeders_at => return 0,
            (Role::Seeder, _) => (SEEDERS_WANTED, peer.count(role, true)),
            (_, true) if self.is_starved(peer) => (PLAYER_LINKS_WANTED, peer.count(role, true)),
            (_, true) => {
                let chosen = peer.count(role, true);
                let callers = peer.count(role, false) - chosen;
                (PLAYERS_WANTED.max(PLAYER_LINKS_WANTED.saturating_sub(callers)), chosen)
            }
            (_, false) => (LINKS_MIN, peer.degree() - peer.count(Role::Origin, false)),
        };
        wanted.saturating_sub(has)
    }

    fn wants_origin(&self, peer: &Peer) -> bool {
        let wanted = match peer.role {
            Role::Origin => self.origins.len() - 1,
            _ => ORIGINS_WANTED.min(self.origins.len()),
        };
        let has = peer.count(Role::Origin, false) + peer.timers.full_origins.len();
        self.clock.now >= peer.timers.origins_at && (has < wanted || peer.links.is_empty())
    }

    fn dial_origins(&mut self, id: Id) {
        if self.peer(id).links.is_empty() {
            self.peer_mut(id).timers.full_origins.clear();
        }
        let mut origins = self.origins.clone();
        origins.shuffle(&mut self.rng);
        let mut answered = 0;
        for origin in origins {
            let peer = self.peer(id);
            let known = peer.is_linked(origin) || peer.timers.full_origins.contains(&origin);
            let enough = answered >= ORIGINS_WANTED && peer.role != Role::Origin;
            if origin == id
                || known
                || enough
                || !self.peer(origin).running
                || !self.wants_origin(peer)
            {
                continue;
            }
            answered += 1;
            self.log.origin_handshakes += 1;
            self.dial(id, origin);
        }
        self.peer_mut(id).timers.origins_at = self.clock.now + self.physics.interval;
    }

    /// Says whether the book ran out first.
    fn dial_from_book(&mut self, id: Id, role: Role) -> bool {
        let wanted = self.wants(self.peer(id), role);
        if wanted == 0 {
            return false;
        }
        let (now, interval) = (self.clock.now, self.physics.interval);
        // A dial to a peer that has left holds its place for a while.
        let mut patience = wanted as f32 * self.clock.span;
        for other in self.peers[id as usize].book.rested(role, now, interval, &mut self.rng) {
            if self.peer(id).is_linked(other)
                || self.justice.is_shut_out(other)
                || !self.can_meet(id, other)
            {
                continue;
            }
            if !self.dial(id, other) && !self.peer(other).running {
                patience -= DIAL_PATIENCE;
            }
            if self.wants(self.peer(id), role) == 0 || patience <= 0.0 {
                return false;
            }
        }
        true
    }

    /// Says whether it was time to ask.
    fn ask_for_peers(&mut self, id: Id) -> bool {
        let (clock, peer) = (self.clock, &mut self.peers[id as usize]);
        let asked = peer.links.choose(&mut self.rng).filter(|_| peer.timers.ask_at < clock.end());
        let Some(asked) = asked.map(|link| link.peer) else { return false };
        let timers = &mut peer.timers;
        timers.ask_at =
            timers.ask_at.max(clock.now) + timers.ask_pause * self.rng.random_range(0.75..1.25);
        timers.ask_pause = ASK_PAUSE.1.min(timers.ask_pause * 2.0);
        self.introduce(asked, id);
        true
    }

    fn introduce(&mut self, host: Id, guest: Id) {
        let host = &self.peers[host as usize];
        let known: Vec<(Id, Role)> = match host.role {
            Role::Origin => host.book.sample(8 * INTRODUCED.1, &mut self.rng),
            _ => host.links.iter().map(|link| (link.peer, link.role)).collect(),
        };
        for (role, count) in [(Role::Seeder, INTRODUCED.0), (Role::Player, INTRODUCED.1)] {
            let suits = |id| id != guest && self.can_meet(guest, id);
            let fitting: Vec<_> =
                known.iter().filter(|&&(id, has)| has == role && suits(id)).collect();
            for &&(id, _) in fitting.sample(&mut self.rng, count) {
                self.peers[guest as usize].book.insert(id, role, &mut self.rng);
            }
        }
    }

    /// The link that `peer` would give up as idle.
    fn spent_link(&self, peer: &Peer) -> Option<Id> {
        let (now, interval) = (self.clock.now, self.physics.interval);
        let (pause, idle) = match self.is_starved(peer) {
            true => (interval / 4.0, interval * 2.0 + SLACK),
            false => (interval + SLACK, long_idle(interval)),
        };
        if peer.role != Role::Player
            || now - peer.timers.rewired_at < pause
            || peer.degree() <= LINKS_MIN
        {
            return None;
        }
        let spent = |link: &&Link| {
            let needless =
                || if peer.is_hungry() { link.dialled } else { !self.peer(link.peer).is_hungry() };
            link.role != Role::Origin && now - link.gave_at > idle && needless()
        };
        let oldest = peer.links.iter().filter(spent).min_by(|a, b| a.gave_at.total_cmp(&b.gave_at));
        oldest.map(|link| link.peer)
    }

    fn make_room(&mut self, id: Id, newcomer: Id, dialled: bool) -> bool {
        let (now, interval) = (self.clock.now, self.physics.interval);
        let (peer, role) = (self.peer(id), self.peer(newcomer).role);
        let (max, is_origin) = (links_max(peer.role, peer.up), peer.role == Role::Origin);
        if peer.degree() < max {
            return true;
        }
        let promoted = is_origin && role == Role::Seeder && peer.count(role, false) < max * 3 / 4;
        let entitled = dialled || role == Role::Origin || promoted;
        let may_go = |link: &&Link| {
            !link.dialled
                && (link.role == Role::Player || (link.role == Role::Seeder && !is_origin))
        };
        let used = peer
            .links
            .iter()
            .filter(may_go)
            .map(|link| (link.gave_at.max(link.took_at), link.peer));
        let Some((used_at, victim)) = used.min_by(|a, b| a.0.total_cmp(&b.0)) else { return false };
        if !entitled && now - used_at <= long_idle(interval) {
            if now < peer.timers.evict_at {
                return false;
            }
            self.peer_mut(id).timers.evict_at = now + long_idle(interval);
        }
        self.unlink(id, victim);
        self.found_full(victim, id);
        true
    }

    fn found_full(&mut self, id: Id, full: Id) {
        let (now, interval, role) = (self.clock.now, self.physics.interval, self.peer(full).role);
        self.peer_mut(id).book.found_full(full);
        let timers = &mut self.peer_mut(id).timers;
        match role {
            Role::Origin => timers.full_origins.push(full),
            Role::Seeder => {
                timers.seeders_full += 1;
                timers.seeders_at = now + seeders_pause(timers.seeders_full, interval);
            }
            Role::Player | Role::Mirror => {}
        }
    }
}
