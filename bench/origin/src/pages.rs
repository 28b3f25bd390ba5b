//! The tag pages that the players below one forwarder need, less those that it has asked for already.

use std::collections::BTreeMap;
use std::time::Instant;

use patchswarm_protocol::wire::{LIST_MAX, Message};
use patchswarm_trust::{ChainId, KeyRelease, Manifest, Stamp, TagPage};
use rand::RngExt;

use crate::caller::Caller;
use crate::load::{
    ASKS_PER_INTERVAL, BATCH_GAP, INTERVAL, PAGES_PER_PLAYER, PLAYERS_PER_FORWARDER,
};
use crate::tally::Tally;

/// Checking every signature would cost the generator ten times what the origin spends.
const VERIFIED_ONE_IN: u32 = 256;

pub(crate) struct Demand {
    chain: ChainId,
    /// The first key that is still secret.
    index: u32,
    asked: Vec<bool>,
    /// By key and generation.
    owed: BTreeMap<(u32, u32), Instant>,
}

impl Demand {
    pub(crate) fn new(stamp: &Stamp, generations: u32) -> Self {
        let asked = vec![false; generations as usize];
        Self { chain: stamp.chain, index: stamp.index, asked, owed: BTreeMap::new() }
    }

    /// Says whether the key is news.
    pub(crate) fn disclosed(&mut self, release: &KeyRelease) -> bool {
        let news = release.chain == self.chain && release.index >= self.index;
        if news {
            self.index = release.index + 1;
            self.asked.fill(false);
        }
        news
    }

    /// Passes on what children asked for since the last batch: together, or each ask by itself.
    pub(crate) fn ask(&mut self, caller: &Caller, together: bool, tally: &Tally) {
        let asks = PLAYERS_PER_FORWARDER * ASKS_PER_INTERVAL * BATCH_GAP.div_duration_f64(INTERVAL);
        let (mut rng, now) = (rand::rng(), Instant::now());
        let mut lists = vec![Vec::new(); if together { 1 } else { asks.round() as usize }];
        for draw in 0..(asks * PAGES_PER_PLAYER / ASKS_PER_INTERVAL).round() as usize {
            let generation = rng.random_range(0..self.asked.len());
            if !std::mem::replace(&mut self.asked[generation], true) {
                let list = draw % lists.len();
                lists[list].push(generation as u32);
                self.owed.insert((self.index, generation as u32), now);
            }
        }
        for part in lists.iter().flat_map(|list| list.chunks(LIST_MAX)) {
            let Self { chain, index, .. } = *self;
            caller.send(&Message::GetPages { chain, index, generations: part.to_vec() });
            tally.note(|phase| phase.pages_asked += part.len() as u64);
        }
    }

    pub(crate) fn received(&mut self, pages: Vec<TagPage>, manifest: &Manifest, tally: &Tally) {
        let (now, mut rng) = (Instant::now(), rand::rng());
        let (mut waits, mut unsound) = (Vec::new(), 0);
        for page in pages {
            let Some(asked_at) = self.owed.remove(&(page.id.index, page.id.generation)) else {
                continue;
            };
            waits.push(now - asked_at);
            unsound +=
                u64::from(rng.random_ratio(1, VERIFIED_ONE_IN) && page.verify(manifest).is_err());
        }
        tally.note(|phase| {
            phase.pages.append(&mut waits);
            phase.unsound += unsound;
        });
    }
}
