//! The pages of an origin's own keys: those that it has made, and those that it has yet to.
//!
//! A job cannot be taken back from the workers, so generations wait here, and their keys are chosen
//! only when a worker is nearly free. However far behind the workers fall, no page is made twice,
//! and those whose keys have passed out of reach are not made at all.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_trust::{Page, PageId};

use super::filed::{Filed, Keyed};
use super::reads::Reads;
use crate::context::Context;
use crate::freshness::Authority;
use crate::store::Task;

/// Jobs that are with the workers. It is four times as many as there can be mixes, which wait in
/// the same line, so tags get four fifths of the workers if they need them.
const JOBS_MAX: usize = 256;

/// And the pages that they are to make, since a generation with none may have to wait for them all.
const JOB_PAGES_MAX: usize = 2048;

/// Keys go by their [`Authority::serial_of`].
pub(super) struct Tagging {
    /// By key and generation. Those of far keys are `filed` instead, if the disk takes them.
    made: BTreeMap<u64, BTreeMap<u32, Box<Page>>>,
    filed: Filed,
    /// By generation: the keys whose pages were asked for and missing.
    missed: BTreeMap<u32, BTreeSet<u64>>,
    /// By generation: the keys of its job.
    running: BTreeMap<u32, Vec<u64>>,
    /// By generation: whether a page was asked for since [`Self::sweep`] last came by.
    in_demand: Vec<bool>,
    /// How many generations that has come by, over all its rounds.
    swept: u64,
    reads: Reads,
}

impl Tagging {
    pub(super) fn new(cx: &Context) -> Self {
        let mut tagging = Self {
            made: BTreeMap::new(),
            filed: Filed::default(),
            missed: BTreeMap::new(),
            running: BTreeMap::new(),
            in_demand: Vec::new(),
            swept: 0,
            reads: Reads::new(0, 0.0),
        };
        tagging.extend(cx);
        tagging
    }

    /// Makes room for the objects that the catalogue has gained, and plans for those that are held now.
    pub(super) fn extend(&mut self, cx: &Context) {
        if cx.role == crate::Role::Origin {
            let lens = super::held(cx).map(|it| cx.manifest.layout().file_len(it) as u64);
            let (held, size) = lens.fold((0, 0), |(count, sum), len| (count + 1, sum + len));
            self.in_demand.resize(cx.generations() as usize, false);
            self.reads.extend(cx.generations(), held, size as f64 / cx.interval.as_secs_f64());
        }
    }

    pub(super) fn get(&self, key: u64, generation: u32) -> Option<&Page> {
        self.made.get(&key)?.get(&generation).map(Box::as_ref)
    }

    pub(super) fn note_demand(&mut self, generations: &[u32]) {
        generations.iter().for_each(|&generation| self.in_demand[generation as usize] = true);
    }

    /// Says whether the page is ours to make.
    pub(super) fn want(&mut self, cx: &mut Context, id: PageId, authority: &mut Authority) -> bool {
        let Some(key) = authority.serial_of(id.chain, id.index) else { return false };
        let missed = self.missed.entry(id.generation).or_default();
        missed.retain(|key| authority.reach().contains(key));
        if missed.insert(key) {
            self.reads.enqueue(id.generation);
            self.start_jobs(cx, authority);
        }
        true
    }

    pub(super) fn is_pending(&self, generation: u32) -> bool {
        self.running.contains_key(&generation) || self.missed.contains_key(&generation)
    }

    /// Goes round the generations once an interval, and has those in demand read before their pages
    /// run out.
    ///
    /// Everyone asks just after a key. Pages that were made only then would be a second late, and
    /// would take every core at the very time when that key's convictions need them.
    pub(super) fn sweep(&mut self, cx: &mut Context, authority: &mut Authority) {
        self.made.retain(|key, _| key >= authority.reach().start());
        self.reads.advance_to(authority.next_serial());
        if let Some(task) = self.filed.read(authority.next_serial()) {
            cx.work(task);
        }
        let all = u64::from(cx.generations());
        let due = (cx.now.since_start().div_duration_f64(cx.interval) * all as f64) as u64;
        let from = std::mem::replace(&mut self.swept, due).max(due.saturating_sub(all));
        for generation in (from..due).map(|turn| (turn % all) as u32) {
            if std::mem::take(&mut self.in_demand[generation as usize])
                && self.reads.is_due(generation)
            {
                self.reads.enqueue(generation);
            }
        }
        self.start_jobs(cx, authority);
    }

    /// This generation's job has ended. It brings no pages if the generation has rotted.
    pub(super) fn ended(
        &mut self,
        cx: &mut Context,
        generation: u32,
        pages: Vec<Page>,
        authority: &mut Authority,
    ) {
        let Some(keys) = self.running.remove(&generation) else { return };
        let end = keys.last().filter(|_| !pages.is_empty()).map(|last| last + 1);
        self.reads.finish(generation, end);
        let mut missed = self.missed.remove(&generation).unwrap_or_default();
        let mut pages = Vec::from_iter(keys.into_iter().zip(pages));
        pages.iter().for_each(|(key, _)| _ = missed.remove(key));
        if let Some(task) = self.filed.write(authority.next_serial(), &mut pages) {
            cx.work(task);
        }
        self.keep(pages);
        if !missed.is_empty() {
            self.missed.insert(generation, missed);
            self.reads.enqueue(generation);
        }
        self.start_jobs(cx, authority);
    }

    pub(super) fn written(&mut self, slot: u32, refused: Vec<Page>) {
        let refused = self.filed.written(slot, refused);
        self.keep(refused);
    }

    /// A slot that has rotted brings no pages. They are made again, long before they are asked for.
    pub(super) fn read_back(&mut self, slot: u32, pages: Vec<Page>) {
        let (generation, keys) = self.filed.was_read(slot);
        if pages.is_empty() {
            self.missed.entry(generation).or_default().extend(keys.clone());
            self.reads.enqueue(generation);
        }
        self.keep(keys.zip(pages));
    }

    fn keep(&mut self, pages: impl IntoIterator<Item = Keyed>) {
        for (key, page) in pages {
            self.made.entry(key).or_default().insert(page.id().generation, Box::new(page));
        }
    }

    fn start_jobs(&mut self, cx: &mut Context, authority: &mut Authority) {
        let (oldest, next) = (*authority.reach().start(), authority.next_serial());
        self.reads.advance_to(next);
        while self.running.len() < JOBS_MAX
            && self.running.values().map(Vec::len).sum::<usize>() < JOB_PAGES_MAX
            && let Some((generation, end)) = self.reads.start(&mut cx.rng.tagging)
        {
            let mut serials = self.missed.remove(&generation).unwrap_or_default();
            // A page that is missed while it is filed is made again, since that disk may hang.
            serials.extend((next..end).filter(|&key| !self.filed.has(generation, key)));
            serials.retain(|&key| key >= oldest && self.get(key, generation).is_none());
            if serials.is_empty() {
                self.reads.finish(generation, Some(end));
                continue;
            }
            let keys = serials.iter().map(|&key| authority.page_key(cx, key)).collect();
            cx.work(Task::Tag { generation, keys });
            self.running.insert(generation, Vec::from_iter(serials));
        }
    }
}
