//! The addresses that a peer knows. Who is in whose book decides the shape of the mesh.

use patchswarm_scenario::Role;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};

use crate::id::Id;
use crate::rules::{
    DOUBLINGS_MAX, ENTRIES_MAX, EVICTION_SAMPLE, ORIGIN_ENTRIES_MAX, ORIGIN_EVICTION_SAMPLE,
};

pub(crate) struct Book {
    /// Apart from the entries, since looking one up is most of the work.
    peers: Vec<Id>,
    entries: Vec<Entry>,
    is_origins: bool,
}

#[derive(Clone, Copy)]
struct Entry {
    role: Role,
    tries: u8,
    tried_at: f32,
}

impl Book {
    pub(crate) fn new(owner: Role) -> Self {
        Self { peers: Vec::new(), entries: Vec::new(), is_origins: owner == Role::Origin }
    }

    pub(crate) fn sample(&self, count: usize, rng: &mut impl Rng) -> Vec<(Id, Role)> {
        let drawn = rand::seq::index::sample(rng, self.peers.len(), count.min(self.peers.len()));
        drawn.into_iter().map(|at| (self.peers[at], self.entries[at].role)).collect()
    }

    /// Returns the entry's place.
    pub(crate) fn insert(&mut self, peer: Id, role: Role, rng: &mut impl Rng) -> usize {
        if let Some(at) = self.find(peer) {
            return at;
        }
        let (capacity, compared) = match self.is_origins {
            true => (ORIGIN_ENTRIES_MAX, ORIGIN_EVICTION_SAMPLE),
            false => (ENTRIES_MAX, EVICTION_SAMPLE),
        };
        if self.peers.len() >= capacity {
            let sample = (0..compared).map(|_| rng.random_range(0..self.peers.len()));
            let badness =
                |entry: Entry| (self.is_origins && entry.role == Role::Player, entry.tries);
            let worst = sample.max_by_key(|&at| badness(self.entries[at])).unwrap_or(0);
            self.peers.swap_remove(worst);
            self.entries.swap_remove(worst);
        }
        self.peers.push(peer);
        self.entries.push(Entry { role, tries: 0, tried_at: f32::NEG_INFINITY });
        self.peers.len() - 1
    }

    pub(crate) fn met(&mut self, peer: Id, role: Role, now: f32, rng: &mut impl Rng) {
        let at = self.insert(peer, role, rng);
        self.entries[at] = Entry { role, tries: 0, tried_at: now };
    }

    pub(crate) fn tried(&mut self, peer: Id, now: f32) {
        if let Some(at) = self.find(peer) {
            let entry = &mut self.entries[at];
            (entry.tries, entry.tried_at) = (entry.tries.saturating_add(1), now);
        }
    }

    pub(crate) fn found_full(&mut self, peer: Id) {
        if let Some(at) = self.find(peer) {
            self.entries[at].tries = DOUBLINGS_MAX;
        }
    }

    /// Contacts of this role that have rested since their last try, the least tried first.
    pub(crate) fn rested(
        &self,
        role: Role,
        now: f32,
        interval: f32,
        rng: &mut impl Rng,
    ) -> Vec<Id> {
        let rested = |entry: &Entry| {
            now - entry.tried_at >= interval * f32::from(2_u8 << entry.tries.min(DOUBLINGS_MAX))
        };
        let all = self.peers.iter().zip(&self.entries);
        let mut ready: Vec<_> =
            all.filter(|(_, entry)| entry.role == role && rested(entry)).collect();
        ready.shuffle(rng);
        ready.sort_by_key(|(_, entry)| entry.tries);
        ready.into_iter().map(|(&peer, _)| peer).collect()
    }

    fn find(&self, peer: Id) -> Option<usize> {
        // `contains` compares many at a time, and most look-ups miss.
        self.peers.contains(&peer).then(|| self.peers.iter().position(|&known| known == peer))?
    }
}
