//! What only an origin does: it draws key chains, stamps nonces, tags, and discloses keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use patchswarm_trust::{
    Chain, ChainId, Digest, KeyRelease, PageId, PageKey, Signature, Stamp, TRIPWIRES,
    TripwireRelease,
};

use crate::context::Context;
use crate::store::Task;
use crate::{Event, Time};

/// Keys that a generation is tagged under each time it is read. Tagging the whole patch for
/// every key would need more memory bandwidth than an origin has.
pub(super) const KEYS_PER_READ: u32 = 8;

/// How far from the next disclosure, either way, pages are made.
pub(super) const PAGE_REACH: u32 = 3;

pub(crate) struct Authority {
    origin: u8,
    /// Drawn afresh at every start, so that no disk, old or new, can make us use a key twice.
    chain: Chain,
    /// Its last keys are still being checked against.
    previous: Option<Chain>,
    /// The first key that is still secret.
    next: u32,
    pub(crate) disclose_at: Time,
    /// How many of that key's tripwires are still secret.
    tripwires_left: u8,
    expanded: BTreeMap<(ChainId, u32), Arc<PageKey>>,
    /// By generation: whether a page was asked for since [`Self::upcoming`] last came by.
    wanted: Vec<bool>,
    /// How many generations that has come by, over all its rounds.
    swept: u64,
}

impl Authority {
    pub(crate) fn new(cx: &mut Context, origin: u8, chain_len: u32) -> Self {
        Self {
            origin,
            chain: Chain::new(&cx.manifest, origin, chain_len, &mut cx.rng),
            previous: None,
            next: 1,
            // No stamp will have covered the first key, so it passes nothing. But it can fail the
            // blocks that came while we were away, whose deadline runs from now.
            disclose_at: cx.now,
            tripwires_left: 0,
            expanded: BTreeMap::new(),
            wanted: vec![false; cx.generations() as usize],
            swept: 0,
        }
    }

    pub(crate) fn newest(&self) -> Option<KeyRelease> {
        (self.next > 1).then(|| self.chain.key(self.next - 1).release())
    }

    /// True by construction: stamping and disclosing happen in turn, in one state machine.
    pub(crate) fn stamp(
        &self,
        cx: &Context,
        root: Digest,
        span: (u64, u64),
        speaks_for: u16,
    ) -> Stamp {
        let ((earliest_ms, latest_ms), signature) = (span, Signature([0; 64]));
        let (chain, index) = (self.chain.id(), self.next);
        Stamp { chain, index, root, earliest_ms, latest_ms, speaks_for, signature }
            .signed(&cx.manifest, &cx.identity)
    }

    /// When the next tripwire or key is due. They are evenly spread.
    pub(crate) fn due_at(&self, cx: &Context) -> Time {
        let lead = cx.interval / (TRIPWIRES as u32 + 1) * self.tripwires_left.into();
        Time::ZERO + self.disclose_at.since_start().saturating_sub(lead)
    }

    /// The newest tripwire whose time has come, once.
    pub(crate) fn tripwire(&mut self, cx: &Context) -> Option<TripwireRelease> {
        let mut number = None;
        while self.tripwires_left > 0 && cx.now >= self.due_at(cx) {
            number = Some(TRIPWIRES as u8 - self.tripwires_left);
            self.tripwires_left -= 1;
        }
        number.map(|it| self.chain.key(self.next).tripwire(&cx.manifest, &cx.identity, it))
    }

    /// The next key, if its time has come.
    pub(crate) fn disclose(&mut self, cx: &mut Context) -> Option<KeyRelease> {
        if cx.now < self.disclose_at {
            return None;
        }
        // From now, not from when it was due: after a pause, keys must not come in a rush.
        self.disclose_at = cx.now + cx.interval;
        self.tripwires_left = TRIPWIRES as u8;
        let release = self.chain.key(self.next).release();
        let KeyRelease { chain, index, secret } = release;
        cx.report(Event::Disclose { chain, index, secret: Digest(secret) });

        self.next += 1;
        if self.next > self.chain.len() {
            let fresh = Chain::new(&cx.manifest, self.origin, self.chain.len(), &mut cx.rng);
            self.previous = Some(std::mem::replace(&mut self.chain, fresh));
            self.next = 1;
        } else if self.next > PAGE_REACH {
            self.previous = None;
        }
        self.expanded.retain(|&(id, old), _| id == chain && old + PAGE_REACH > index);
        Some(release)
    }

    /// The chain of a page that is ours to make, and near enough to the next disclosure.
    fn chain_of(&self, page: PageId) -> Option<&Chain> {
        let (chain, next) = match &self.previous {
            Some(previous) if previous.id() == page.chain => (previous, previous.len()),
            _ => (&self.chain, self.next),
        };
        let is_near = page.index.abs_diff(next) <= PAGE_REACH;
        (chain.id() == page.chain && is_near && (1..=chain.len()).contains(&page.index))
            .then_some(chain)
    }

    pub(super) fn can_tag(&self, page: PageId) -> bool {
        self.chain_of(page).is_some()
    }

    /// Starts making this page and the next few, and says which. None unless we [`Self::can_tag`] it.
    pub(super) fn tag(&mut self, cx: &mut Context, page: PageId) -> Vec<PageId> {
        let Some(len) = self.chain_of(page).map(Chain::len) else { return Vec::new() };
        let chain =
            self.previous.as_ref().filter(|it| it.id() == page.chain).unwrap_or(&self.chain);
        // After a restart every generation is wanted at once, and later keys must not hold that up.
        let most = if page.index < KEYS_PER_READ { KEYS_PER_READ / 2 } else { KEYS_PER_READ };
        // Generations take turns, or all would be read again for the same key.
        let count = most - (page.index + page.generation) % most;
        let indices = (page.index..=len).take(count as usize);
        let expand = |index| {
            let entry = self.expanded.entry((page.chain, index));
            entry.or_insert_with(|| Arc::new(PageKey::new(&cx.manifest, &chain.key(index)))).clone()
        };
        let keys: Vec<Arc<PageKey>> = indices.clone().map(expand).collect();
        cx.work(Task::Tag { generation: page.generation, keys });
        indices.map(|index| PageId { index, ..page }).collect()
    }

    pub(super) fn note_wanted(&mut self, generations: &[u32]) {
        generations.iter().for_each(|&generation| self.wanted[generation as usize] = true);
    }

    /// Goes round the generations once an interval, and names the pages that those in demand will
    /// need after the next few keys.
    ///
    /// Everyone asks just after a key. Pages that were made only then would be a second late, and
    /// would take every core at the very time when that key's convictions need them. And if a
    /// generation has rotted, the pages in hand give us time to mend it.
    pub(super) fn upcoming(&mut self, cx: &Context) -> Vec<PageId> {
        let all = u64::from(cx.generations());
        let due = (cx.now.since_start().div_duration_f64(cx.interval) * all as f64) as u64;
        let from = std::mem::replace(&mut self.swept, due).max(due.saturating_sub(all));
        let (chain, indices) = (self.chain.id(), self.next + 1..=self.next + PAGE_REACH);
        (from..due)
            .map(|turn| (turn % all) as u32)
            .filter(|&generation| std::mem::take(&mut self.wanted[generation as usize]))
            .flat_map(|generation| {
                indices.clone().map(move |index| PageId { chain, index, generation })
            })
            .collect()
    }

    pub(super) fn owns(&self, chain: ChainId) -> bool {
        chain.origin == self.origin
    }
}
