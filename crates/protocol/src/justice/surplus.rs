//! An open patch's culprits, beyond those that a peer keeps for good.
//!
//! There a key costs nothing, so one attacker can have any number convicted, and shutting one out
//! for good stops nobody. Once we know of [`OPEN_KEPT_MAX`], a culprit that no log lists is only
//! remembered until newer ones push it out. It is not counted in our tally. Its name goes to our
//! neighbours at a slow pace, and only once, or proofs that some had forgotten would go round for ever.

use std::num::NonZeroUsize;

use lru::LruCache;
use patchswarm_trust::{Conviction, Manifest, PeerId, Proof};

use crate::context::Context;
use crate::time::Allowance;

/// Five times a full launch's attackers. An origin's disk takes as many proofs, so its log ends here.
const OPEN_KEPT_MAX: usize = 65_536;

/// With their proofs, these take 3 MB.
const SURPLUS_MAX: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// Names that go to our neighbours in an interval: of proofs that we were sent, and as many again of
/// those that we built. A new neighbour is told of so many of the newest.
const TOLD_PER_INTERVAL: u32 = 32;

/// Names that are not told again. They are those of the last 64 intervals at least.
const TOLD_MAX: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

pub(super) struct Surplus {
    /// A hash map, but nothing loops over it, so a seed still replays exactly.
    proofs: LruCache<PeerId, Conviction>,
    /// A loop over it goes by age, newest first, and not by hash.
    told: LruCache<PeerId, ()>,
    telling: [Allowance; 2],
}

impl Default for Surplus {
    fn default() -> Self {
        Self {
            proofs: LruCache::sparse(SURPLUS_MAX),
            told: LruCache::sparse(TOLD_MAX),
            telling: Default::default(),
        }
    }
}

impl Surplus {
    /// How many culprits come before it. Tickets bound those of any patch but an open one.
    pub(super) fn begins_after(manifest: &Manifest) -> usize {
        if manifest.terms().open { OPEN_KEPT_MAX } else { usize::MAX }
    }

    /// Says whether the culprit is new.
    pub(super) fn add(&mut self, conviction: Conviction) -> bool {
        self.proofs.put(conviction.culprit(), conviction).is_none()
    }

    pub(super) fn may_tell_of(&mut self, cx: &Context, culprit: PeerId, is_our_work: bool) -> bool {
        let pace = &mut self.telling[usize::from(is_our_work)];
        let may =
            !self.told.contains(&culprit) && pace.take(cx.now, TOLD_PER_INTERVAL, cx.interval);
        if may {
            self.told.put(culprit, ());
        }
        may
    }

    pub(super) fn newest_told(&self) -> impl Iterator<Item = PeerId> {
        let newest = self.told.iter().take(TOLD_PER_INTERVAL as usize);
        newest.map(|(&it, ())| it).filter(|it| self.proofs.contains(it))
    }

    pub(super) fn was_told(&self, culprit: &PeerId) -> bool {
        self.told.contains(culprit)
    }

    pub(super) fn remove(&mut self, culprit: &PeerId) {
        self.proofs.pop(culprit);
    }

    pub(super) fn proof(&self, culprit: &PeerId) -> Option<&Proof> {
        self.proofs.peek(culprit).map(Conviction::proof)
    }

    pub(super) fn len(&self) -> usize {
        self.proofs.len()
    }
}
