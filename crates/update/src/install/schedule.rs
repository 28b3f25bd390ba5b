//! The order in which files are rewritten in place, and what must be put by first.
//!
//! A step overwrites blocks that other steps read, and usually some that it reads itself. No order
//! avoids that in general: two halves of a pak may have changed places. So before a *batch* of
//! steps runs, each block that it overwrites and that is still to be read is copied to a slot in the
//! *stash*. Any order is then right, and a batch can run again after a crash. A good order keeps
//! the stash small.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::plan::Plan;
use super::step::{FILE_LEN_MAX, Span, Step};
use crate::format::segment::MADE_MAX;

/// A piece has this many blocks. One in which a chunk ends has several writers, and is stashed for the first.
const BLOCKS_PER_PIECE: u32 = 16;

/// A batch writes about this many pieces. Each batch costs three syncs, and the stash holds two.
const PIECES_PER_BATCH: u64 = 16;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Schedule {
    pub(super) block_len: u32,
    pub(super) slots: u32,
    pub(super) batches: Vec<Batch>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Batch {
    /// Each block, and the slot for it.
    pub(super) stash: Vec<(Block, u32)>,
    pub(super) steps: Vec<Step>,
}

/// One of the plan's files, and a block's place in it.
pub(super) type Block = (u32, u64);

/// How the next step is chosen. Both rules run backwards through a file that has grown, and follow
/// a cycle round once it is broken.
#[derive(Clone, Copy)]
enum Rule {
    /// One that needs nothing stashed, or else the reader of the oldest block in the stash. This
    /// suits large parts that have moved.
    OldestFirst,
    /// The one that adds the fewest blocks for those that it uses. This suits shuffled assets.
    LeastGrowth,
}

/// Which of the steps read each block, and which overwrite it.
struct Uses {
    reads: Vec<Vec<Block>>,
    writes: Vec<Vec<Block>>,
    readers: BTreeMap<Block, BTreeSet<usize>>,
    writers: BTreeMap<Block, BTreeSet<usize>>,
}

impl Schedule {
    /// Takes only the writes to files that are rewritten. The other writes come first, so they may
    /// read whatever they like.
    pub(super) fn new(plan: &Plan, piece_len: u32) -> Self {
        let rewrites = |step: &Step| {
            let writes = step.writes.iter().filter(|it| plan.in_place.contains(&it.to.file));
            let writes: Vec<_> = writes.copied().collect();
            (!writes.is_empty()).then(|| Step { writes, ..step.clone() })
        };
        let steps: Vec<Step> = plan.steps.iter().filter_map(rewrites).collect();
        let block_len = piece_len >> piece_len.trailing_zeros().min(BLOCKS_PER_PIECE.ilog2());
        let uses = Uses::new(&steps, block_len);
        let [first, second] = [Rule::OldestFirst, Rule::LeastGrowth]
            .map(|rule| Self::in_order(&steps, &uses, rule, (piece_len, block_len)));
        if first.slots <= second.slots { first } else { second }
    }

    fn in_order(
        steps: &[Step],
        uses: &Uses,
        rule: Rule,
        (piece_len, block_len): (u32, u32),
    ) -> Self {
        let (mut batch_of, mut batches, mut written) = (vec![0; steps.len()], vec![Vec::new()], 0);
        for step in uses.order(rule) {
            if written >= PIECES_PER_BATCH * u64::from(piece_len) {
                written = 0;
                batches.push(Vec::new());
            }
            written += steps[step].written_bytes();
            batch_of[step] = batches.len() - 1;
            batches[batch_of[step]].push(step);
        }

        let mut schedule = Self { block_len, ..Self::default() };
        // Slots by the batch that may fill them again. The journal shows that a batch is over only
        // once the next has filled its own slots, so a slot rests for one batch.
        let mut freed: BTreeSet<(usize, u32)> = BTreeSet::new();
        let mut overwritten = BTreeSet::new();
        for (number, members) in batches.iter().enumerate() {
            let mut batch = Batch::default();
            let writes = members.iter().flat_map(|&step| &uses.writes[step]);
            for &block in writes.filter(|&&block| overwritten.insert(block)) {
                let readers = uses.readers.get(&block).into_iter().flatten();
                let last = readers.map(|&step| batch_of[step]).max();
                let Some(last) = last.filter(|&last| last >= number) else { continue };
                let free = freed.first().copied().filter(|(from, _)| *from <= number);
                let slot = free.filter(|it| freed.remove(it)).map_or(schedule.slots, |(_, it)| it);
                schedule.slots = schedule.slots.max(slot + 1);
                freed.insert((last + 2, slot));
                batch.stash.push((block, slot));
            }
            batch.steps = members.iter().map(|&step| steps[step].clone()).collect();
            schedule.batches.push(batch);
        }
        schedule
    }

    pub(super) fn steps(&self) -> impl Iterator<Item = &Step> {
        self.batches.iter().flat_map(|batch| &batch.steps)
    }

    /// See [`Step::is_bounded`].
    pub(super) fn is_bounded(&self, files: usize) -> bool {
        let stashed = || self.batches.iter().flat_map(|batch| &batch.stash);
        let is_inside = |&((file, place), slot): &(Block, u32)| {
            (file as usize) < files
                && place.saturating_mul(self.block_len.into()) <= FILE_LEN_MAX
                && slot < self.slots
        };
        (1..=MADE_MAX).contains(&(self.block_len as usize))
            && self.slots as usize <= stashed().count()
            && stashed().all(is_inside)
            && self.steps().all(|step| step.is_bounded(files))
    }

    pub(super) fn stash_len(&self) -> u64 {
        u64::from(self.slots) * u64::from(self.block_len)
    }
}

impl Uses {
    fn new(steps: &[Step], block_len: u32) -> Self {
        let mut writers: BTreeMap<Block, BTreeSet<usize>> = BTreeMap::new();
        let mut writes = vec![Vec::new(); steps.len()];
        for (number, step) in steps.iter().enumerate() {
            let own = step.writes.iter().flat_map(|write| blocks(write.to, block_len));
            writes[number].extend(own.filter(|&it| writers.entry(it).or_default().insert(number)));
        }
        let mut readers: BTreeMap<Block, BTreeSet<usize>> = BTreeMap::new();
        let mut reads = vec![Vec::new(); steps.len()];
        for (number, step) in steps.iter().enumerate() {
            for block in step.reads.iter().flat_map(|&span| blocks(span, block_len)) {
                if writers.contains_key(&block) && readers.entry(block).or_default().insert(number)
                {
                    reads[number].push(block);
                }
            }
        }
        Self { reads, writes, readers, writers }
    }

    fn order(&self, rule: Rule) -> Vec<usize> {
        let mut pending = self.readers.clone();
        let mut turns: Vec<Option<usize>> = vec![None; self.reads.len()];
        let rank = |step: usize,
                    pending: &BTreeMap<Block, BTreeSet<usize>>,
                    turns: &[Option<usize>]| {
            let is_awaited =
                |block| pending.get(block).is_some_and(|it| it.iter().any(|&it| it != step));
            let turn = |block| self.writers[block].iter().filter_map(|&writer| turns[writer]).min();
            let added = self.writes[step].iter().filter(|it| is_awaited(it) && turn(it).is_none());
            let (added, stashed_at) = (added.count(), self.reads[step].iter().filter_map(turn));
            match rule {
                Rule::OldestFirst => {
                    (i64::from(added > 0), stashed_at.min().unwrap_or(usize::MAX), added, step)
                }
                Rule::LeastGrowth => (added as i64 - stashed_at.count() as i64, 0, 0, step),
            }
        };
        let mut ranks: Vec<_> = (0..turns.len()).map(|step| rank(step, &pending, &turns)).collect();
        let mut queue: BTreeSet<_> = ranks.iter().copied().collect();
        let mut order = Vec::new();
        while let Some((.., step)) = queue.pop_first() {
            turns[step] = Some(order.len());
            order.push(step);
            let mut affected = BTreeSet::<usize>::new();
            affected.extend(self.writes[step].iter().flat_map(|block| &self.writers[block]));
            for block in &self.reads[step] {
                pending.entry(*block).and_modify(|readers| _ = readers.remove(&step));
                affected.extend(&self.writers[block]);
            }
            affected.extend(self.writes[step].iter().filter_map(|it| pending.get(it)).flatten());
            for other in affected.into_iter().filter(|&other| turns[other].is_none()) {
                queue.remove(&ranks[other]);
                ranks[other] = rank(other, &pending, &turns);
                queue.insert(ranks[other]);
            }
        }
        order
    }
}

pub(super) fn blocks(span: Span, block_len: u32) -> impl Iterator<Item = Block> {
    let (step, end) = (u64::from(block_len), span.offset + u64::from(span.len));
    (span.offset / step..end.div_ceil(step)).map(move |place| (span.file, place))
}
