//! Which address a full book gives up. Nobody must be able to invent addresses until a peer that is
//! cut off has no true one left.

use std::collections::BTreeMap;

use patchswarm_trust::PeerId;
use rand::seq::IteratorRandom;

use super::{Book, Entry};
use crate::context::Context;

/// Gossip displaces nothing else once it has so many places. It needs some, for all the rest may be dead.
pub(super) const GOSSIP_KEPT: usize = 64;

/// Entries compared when one must go.
const EVICTION_SAMPLE: usize = 4;

impl Book {
    /// Whoever has named the most loses one.
    pub(super) fn evict(&mut self, cx: &mut Context) {
        let only_gossip = self.entries.values().filter(|it| it.is_gossip).count() >= GOSSIP_KEPT;
        let may_go = || self.entries.values().filter(|it| it.is_gossip || !only_gossip);
        let mut named: BTreeMap<&PeerId, usize> = BTreeMap::new();
        may_go().for_each(|it| *named.entry(&it.introducer).or_default() += 1);
        let most = named.values().max();
        let theirs = may_go().filter(|it| named.get(&*it.introducer) == most);
        let doubt = |it: &&Entry| (!it.history.reachable, it.history.failures);
        let sample = theirs.sample(&mut cx.rng.mesh, EVICTION_SAMPLE);
        let worst = sample.into_iter().max_by_key(doubt).expect("a full book has entries").key();
        self.entries.remove(&worst);
    }
}
