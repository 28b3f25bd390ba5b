//! An open patch's culprits, beyond those that a peer keeps for good.
//!
//! There a key costs nothing, so one attacker can have any number convicted, and shutting one out
//! for good stops nobody. Once we know of [`OPEN_KEPT_MAX`], a culprit that no log lists is only
//! remembered until newer ones push it out. It is not counted in our tally, and its proof goes only
//! to those who ask, or proofs that some had forgotten would go round the swarm for ever.

use std::num::NonZeroUsize;

use lru::LruCache;
use patchswarm_trust::{Conviction, Manifest, PeerId, Proof};

/// Five times a full launch's attackers. An origin's disk takes as many proofs, so its log ends here.
const OPEN_KEPT_MAX: usize = 65_536;

/// With their proofs, these take 3 MB.
const SURPLUS_MAX: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// A hash map, but nothing loops over it, so a seed still replays exactly.
pub(super) struct Surplus(LruCache<PeerId, Conviction>);

impl Default for Surplus {
    fn default() -> Self {
        Self(LruCache::sparse(SURPLUS_MAX))
    }
}

impl Surplus {
    /// How many culprits come before it. Tickets bound those of any patch but an open one.
    pub(super) fn begins_after(manifest: &Manifest) -> usize {
        if manifest.terms().open { OPEN_KEPT_MAX } else { usize::MAX }
    }

    /// Says whether the culprit is new.
    pub(super) fn add(&mut self, conviction: Conviction) -> bool {
        self.0.put(conviction.culprit(), conviction).is_none()
    }

    pub(super) fn remove(&mut self, culprit: &PeerId) {
        self.0.pop(culprit);
    }

    pub(super) fn proof(&self, culprit: &PeerId) -> Option<&Proof> {
        self.0.peek(culprit).map(Conviction::proof)
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }
}
