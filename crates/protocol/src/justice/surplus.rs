//! An open patch's culprits, beyond those that a peer keeps for good.
//!
//! There a key costs nothing, so one attacker can have any number convicted, and shutting one out
//! for good stops nobody. Once we know of [`OPEN_KEPT_MAX`], a culprit that no log lists is only
//! remembered until newer ones push it out, and is not counted in our tally. At a slow pace, these are
//! kept on disk and named to our neighbours. Each is named only once, or it would go round for ever.

use std::collections::VecDeque;
use std::num::NonZeroUsize;

use lru::LruCache;
use patchswarm_trust::{Conviction, Manifest, PeerId, Proof};

use crate::context::Context;
use crate::time::Allowance;
use crate::{LinkId, Output, Time};

/// Five times a full launch's attackers. An origin's disk takes as many proofs, so its log ends here.
const OPEN_KEPT_MAX: usize = 65_536;

/// The newest, whose proofs are in memory. They take 3 MB.
const SURPLUS_MAX: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// Those that are kept and named in an interval: of proofs that we were sent, and as many again of
/// those that we built. A new neighbour is told of so many of the newest.
const TOLD_PER_INTERVAL: u32 = 32;

/// Those that stay on disk: a whole launch's, in 50 MB. They are those of the last 256 intervals at least.
const TOLD_MAX: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

/// How many intervals one may wait for its turn. A flood must not go on long after its sender has stopped.
const TURN_INTERVALS: u32 = 8;

pub(super) struct Surplus {
    /// Loops over these two go by age, newest first, and not by hash. So a seed replays exactly.
    proofs: LruCache<PeerId, Conviction>,
    told: LruCache<PeerId, ()>,
    /// For proofs that we were sent, and for those that we built.
    lines: [Line; 2],
}

/// Neighbours take turns, so one that floods us holds up only what comes by way of it.
#[derive(Default)]
struct Line {
    queues: VecDeque<Queue>,
    pace: Allowance,
}

struct Queue {
    from: Option<LinkId>,
    /// The newest is last and goes first, so none waits behind a flood that has ended.
    names: VecDeque<(Time, PeerId)>,
}

impl Default for Surplus {
    fn default() -> Self {
        Self {
            proofs: LruCache::sparse(SURPLUS_MAX),
            told: LruCache::sparse(TOLD_MAX),
            lines: Default::default(),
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
        let is_new = !self.contains(&conviction.culprit());
        self.proofs.put(conviction.culprit(), conviction);
        is_new
    }

    /// A new one waits for its turn. Its proof came `from` this neighbour, unless we built it.
    pub(super) fn line_up(&mut self, cx: &Context, culprit: PeerId, from: Option<LinkId>) {
        let queues = &mut self.lines[usize::from(from.is_none())].queues;
        let Some(Queue { names, .. }) = queues.iter_mut().find(|it| it.from == from) else {
            queues.truncate(SURPLUS_MAX.get() - 1);
            return queues.push_back(Queue { from, names: [(cx.now, culprit)].into() });
        };
        let most = (TOLD_PER_INTERVAL * TURN_INTERVALS) as usize;
        names.drain(..names.len().saturating_sub(most - 1));
        names.push_back((cx.now, culprit));
    }

    /// Keeps those whose turn has come, and returns each with the neighbour that knows of it.
    pub(super) fn take_turns(&mut self, cx: &mut Context) -> Vec<(PeerId, Option<LinkId>)> {
        let mut kept = Vec::new();
        for at in 0..self.lines.len() {
            while self.lines[at].pace.has(cx.now, TOLD_PER_INTERVAL, cx.interval)
                && let Some(mut queue) = self.lines[at].queues.pop_front()
            {
                let Some((since, culprit)) = queue.names.pop_back() else { continue };
                if cx.now - since > cx.interval * TURN_INTERVALS {
                    continue;
                }
                if let Some(conviction) = self.proofs.peek(&culprit)
                    && !self.told.contains(&culprit)
                {
                    cx.outputs.push_back(Output::KeepLateProof(Box::new(conviction.clone())));
                    self.lines[at].pace.take(cx.now, TOLD_PER_INTERVAL, cx.interval);
                    self.keep(cx, culprit);
                    kept.push((culprit, queue.from));
                }
                self.lines[at].queues.extend((!queue.names.is_empty()).then_some(queue));
            }
        }
        kept
    }

    /// The driver has this one's proof. The oldest makes room for it.
    pub(super) fn keep(&mut self, cx: &mut Context, culprit: PeerId) {
        if let Some((oldest, ())) = self.told.push(culprit, ()).filter(|it| it.0 != culprit) {
            cx.outputs.push_back(Output::DropLateProof(oldest));
        }
    }

    pub(super) fn newest_told(&self) -> impl Iterator<Item = PeerId> {
        self.told.iter().take(TOLD_PER_INTERVAL as usize).map(|(&it, ())| it)
    }

    pub(super) fn contains(&self, culprit: &PeerId) -> bool {
        self.proofs.contains(culprit) || self.told.contains(culprit)
    }

    pub(super) fn remove(&mut self, cx: &mut Context, culprit: PeerId) {
        self.proofs.pop(&culprit);
        cx.outputs.extend(self.told.pop(&culprit).map(|()| Output::DropLateProof(culprit)));
    }

    pub(super) fn proof(&self, culprit: &PeerId) -> Option<&Proof> {
        self.proofs.peek(culprit).map(Conviction::proof)
    }

    pub(super) fn len(&self) -> usize {
        self.told.len() + self.proofs.iter().filter(|it| !self.told.contains(it.0)).count()
    }
}
