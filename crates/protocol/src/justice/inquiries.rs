//! A holder's side of an inquiry: whose sketch it reads next, and whose excerpts it then takes.
//!
//! Each sketch costs a read of the whole generation, and nothing less can show that it is false.
//! So all reads that have convicted nobody share one budget, however many tickets ask for them.
//! An accuser with fewer such reads goes first, and among equals the older link.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_coding::GENERATION_BLOCKS;
use patchswarm_trust::{PeerId, Sketch};

use crate::context::Context;
use crate::store::Task;
use crate::time::Allowance;
use crate::wire::Message;
use crate::{LinkId, Time};

/// Inquiries of one key's that have convicted nobody yet, and for how many intervals they count.
/// Those that it passes on count apart, since anyone can have it relay false ones.
pub(super) const OPEN_MAX: (usize, u32) = (8, 8);

/// The budget: a tenth of a core, and at most 64 reads a second however small they are.
const BYTES_PER_SECOND: f64 = (128 << 20) as f64;
const READ_TIME_MIN: Duration = Duration::from_millis(16);

/// Reads that can be saved up: what a seeder is asked for when 5% of a swarm turn at once.
const BURST: u32 = 32;

/// Reads that a conviction gives back. Its victims often ask the same holder.
const REFUND: usize = 4;

/// Sketches that wait, of up to 4 KB each.
const WAITING_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Inquiries {
    /// By how many inquiries the accuser already had open, and then by link.
    waiting: BTreeMap<(usize, LinkId, PeerId), Waiting>,
    /// By accuser. The budget limits their number.
    read: BTreeMap<PeerId, Vec<Read>>,
    budget: Allowance,
}

struct Waiting {
    accuser: PeerId,
    sketch: Sketch,
    since: Time,
    is_own: bool,
}

struct Read {
    signer: PeerId,
    salt: [u8; 8],
    at: Time,
    has_excerpt: bool,
    is_own: bool,
}

impl Inquiries {
    /// Queues a sketch, or tells its accuser to send the whole block, which is cheap to check.
    pub(crate) fn inquired(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        (accuser, signer): (PeerId, PeerId),
        (sketch, is_own): (Sketch, bool),
    ) {
        let read = self.read.get(&accuser).map_or(&[][..], Vec::as_slice);
        let is_repeat = |it: &Read| {
            (it.signer, it.salt) == (signer, sketch.salt) && cx.now - it.at < cx.interval
        };
        let waiting = self.waiting.iter().filter(|(key, _)| key.1 == link);
        if read.iter().any(is_repeat) || waiting.clone().any(|(key, _)| key.2 == signer) {
            return;
        }
        let open = read.len() + waiting.clone().count();
        let kinds = read.iter().map(|it| it.is_own).chain(waiting.map(|it| it.1.is_own));
        if kinds.filter(|&it| it == is_own).count() >= OPEN_MAX.0 {
            return cx.send(link, Message::GetSuspect(signer));
        }
        self.waiting
            .insert((open, link, signer), Waiting { accuser, sketch, since: cx.now, is_own });
        if self.waiting.len() > WAITING_MAX
            && let Some(((_, link, signer), _)) = self.waiting.pop_last()
        {
            cx.send(link, Message::GetSuspect(signer));
        }
        self.start_reads(cx);
    }

    /// Whether to look at this excerpt. Each sketch that was read pays for one.
    pub(crate) fn take_excerpt(&mut self, (accuser, signer): (PeerId, PeerId)) -> bool {
        let mut read = self.read.get_mut(&accuser).into_iter().flatten();
        let read = read.find(|it| it.signer == signer && !it.has_excerpt);
        read.map(|it| it.has_excerpt = true).is_some()
    }

    /// Inquiries about this signer were right. Returns the links whose sketches were still waiting.
    pub(crate) fn convicted(&mut self, cx: &Context, culprit: PeerId) -> Vec<LinkId> {
        let was_right =
            |read: &mut Vec<Read>| read.extract_if(.., |it| it.signer == culprit).count();
        let right: usize = self.read.values_mut().map(was_right).sum();
        self.budget.give_back(cx.now, read_time(cx) * right.min(REFUND) as u32);
        self.waiting.extract_if(.., |key, _| key.2 == culprit).map(|(key, _)| key.1).collect()
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.waiting.retain(|key, _| key.1 != link);
    }

    pub(crate) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        self.read.retain(|_, read| {
            read.retain(|it| cx.now - it.at < cx.interval * OPEN_MAX.1);
            !read.is_empty()
        });
        self.start_reads(cx);
        let (now, patience) = (cx.now, cx.interval / 4);
        for ((_, link, signer), _) in self.waiting.extract_if(.., |_, it| now - it.since > patience)
        {
            cx.send(link, Message::GetSuspect(signer));
        }
    }

    fn start_reads(&mut self, cx: &mut Context) {
        while !self.waiting.is_empty()
            && self.budget.take(cx.now, BURST, read_time(cx) * BURST)
            && let Some(((_, link, signer), Waiting { accuser, sketch, is_own, .. })) =
                self.waiting.pop_first()
        {
            let read = Read { signer, salt: sketch.salt, at: cx.now, has_excerpt: false, is_own };
            self.read.entry(accuser).or_default().push(read);
            cx.work(Task::Compare { link, signer, sketch });
        }
    }
}

/// What one read takes from the budget.
fn read_time(cx: &Context) -> Duration {
    let bytes = cx.block_cost * GENERATION_BLOCKS;
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND).max(READ_TIME_MIN)
}
