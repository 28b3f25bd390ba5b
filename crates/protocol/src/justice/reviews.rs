//! A holder's side of an audit: whose it reads next, within the peer's budget of work.
//!
//! While no keys come, honest audits are many and convict nobody, so they have a budget apart from
//! that of inquiries. The neighbour that has had the fewest reads in this interval goes first.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use patchswarm_trust::{Audit, AuditId, Review};

use crate::context::Context;
use crate::store::Task;
use crate::time::Allowance;
use crate::wire::{AUDIT_HOPS, Message};
use crate::{LinkId, Time};

/// An answer that disagrees is ten times as long as its audit, and anyone can earn one by lying.
/// So each uses up this part of an interval's budget, at a player and at a source.
const DISAGREEMENTS: (u32, u32) = (32, 512);

/// Answers take one part in so many of our uplink. They share a lane with tag pages, and each page that
/// they make late brings more audits.
const LINE_PER_REVIEWS: u32 = 3;

/// About the length of an answer's headers and of a quote, and how much longer a block is than its prints.
const HEADERS_LEN: usize = 100;
const QUOTE_LEN: usize = 1400;
const BYTES_PER_PRINT_BYTE: usize = 256;

/// Reads that run at once, so that a slow disk still has time for blocks.
const READING_MAX: usize = 4;

/// Audits that wait, from one neighbour and from all.
const WAITING_MAX: (usize, usize) = (128, 4096);

#[derive(Default)]
pub(crate) struct Reviews {
    /// Each link's, the most urgent first.
    waiting: BTreeMap<LinkId, Vec<Waiting>>,
    /// The same audit often comes by several ways, and is read once. The budget limits their number.
    read: BTreeMap<AuditId, Read>,
    reading: usize,
    turns: BTreeMap<LinkId, u32>,
    turns_since: Time,
    uplink: Allowance,
}

struct Waiting {
    id: AuditId,
    audit: Audit,
    hops_left: u8,
    since: Time,
}

struct Read {
    at: Time,
    /// `None` while it is being read, or if it has no answer.
    review: Option<Review>,
    /// Whose turn it is being read in. Others who ask wait in their queues, until the budget allows.
    asker: Option<Asker>,
}

struct Asker {
    link: LinkId,
    /// It only passed the audit on, and has no use for an answer that agrees.
    is_forwarder: bool,
}

impl Reviews {
    pub(crate) fn asked(&mut self, cx: &mut Context, link: LinkId, audit: Audit, hops_left: u8) {
        if self.waiting.values().map(Vec::len).sum::<usize>() >= WAITING_MAX.1 {
            self.waiting.values_mut().max_by_key(|queue| queue.len()).and_then(Vec::pop);
        }
        let hops_left = hops_left.min(AUDIT_HOPS);
        let queue = self.waiting.entry(link).or_default();
        queue.push(Waiting { id: audit.id(&cx.manifest), audit, hops_left, since: cx.now });
        // One that has found something goes first, and then the neighbour's own.
        queue.sort_by_key(|it| (it.audit.chunk().is_none(), Reverse(it.hops_left)));
        queue.truncate(WAITING_MAX.0);
        self.advance(cx);
    }

    /// There is no review if our copy has rotted, or the audit is of something that it lacks.
    pub(crate) fn reviewed(&mut self, cx: &mut Context, id: AuditId, review: Option<Review>) {
        self.reading -= 1;
        if let Some(read) = self.read.get_mut(&id) {
            if let Some((asker, review)) = read.asker.take().zip(review.as_ref()) {
                answer(cx, &mut self.uplink, asker, id, review);
            }
            read.review = review;
        }
        self.advance(cx);
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.waiting.remove(&link);
    }

    pub(crate) fn has_waiting(&self) -> bool {
        self.waiting.values().any(|queue| !queue.is_empty())
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        if cx.now - self.turns_since >= cx.interval {
            (self.turns, self.turns_since) = (BTreeMap::new(), cx.now);
        }
        self.read.retain(|_, it| cx.now - it.at < cx.interval);
        // Its sender asks again by then.
        let is_live = |it: &Waiting| cx.now - it.since < cx.interval / 2;
        self.waiting.values_mut().for_each(|queue| queue.retain(is_live));
        self.advance(cx);
    }

    fn advance(&mut self, cx: &mut Context) {
        while self.reading < READING_MAX
            && cx.workload.may_review(cx.now, cx.interval)
            && self.uplink.debt(cx.now) < cx.interval / 4
        {
            self.waiting.retain(|_, queue| !queue.is_empty());
            let is_being_read = |id| self.read.get(&id).is_some_and(|it| it.asker.is_some());
            let ready = self.waiting.iter_mut().filter(|(_, queue)| !is_being_read(queue[0].id));
            let next = ready.min_by_key(|(link, _)| self.turns.get(link));
            let Some((&link, queue)) = next else { return };
            let Waiting { id, audit, hops_left, .. } = queue.remove(0);
            let asker = Asker { link, is_forwarder: hops_left < AUDIT_HOPS };
            *self.turns.entry(link).or_default() += 1;
            match self.read.get(&id) {
                Some(Read { review: Some(review), .. }) => {
                    answer(cx, &mut self.uplink, asker, id, review)
                }
                Some(_) => {}
                None => {
                    self.read.insert(id, Read { at: cx.now, review: None, asker: Some(asker) });
                    self.reading += 1;
                    cx.work(Task::Review { id, audit });
                }
            }
        }
    }
}

fn answer(cx: &mut Context, uplink: &mut Allowance, asker: Asker, id: AuditId, review: &Review) {
    if *review != Review::Agrees {
        let count = if cx.is_source() { DISAGREEMENTS.1 } else { DISAGREEMENTS.0 };
        cx.workload.charge(cx.now, cx.interval / count);
    } else if asker.is_forwarder {
        return;
    }
    let len = match review {
        Review::Agrees => 0,
        Review::Chunks(_) => cx.block_cost / BYTES_PER_PRINT_BYTE,
        Review::Column(_) => QUOTE_LEN,
    };
    uplink.charge(cx.now, cx.upload_time(len + HEADERS_LEN).unwrap_or_default() * LINE_PER_REVIEWS);
    cx.send(asker.link, Message::Review { audit: id, review: Box::new(review.clone()) });
}
