//! Proofs that wait for the uplink.
//!
//! They go ahead of blocks. Unpaced, attackers who keep coming back under new keys would fill a
//! slow relay's uplink with true proofs, and nobody behind it would ever finish. And a proof that
//! is still on its way to an origin must not share that uplink with twenty copies for others.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use patchswarm_trust::PeerId;

use crate::allowance::Allowance;
use crate::context::Context;
use crate::rations::History;
use crate::{LinkId, Output, Role};

/// About the size of a proof.
pub(super) const PROOF_BYTES: usize = 3000;

/// Proofs an interval that go even if the uplink is slow or untried.
const PER_INTERVAL_MIN: u32 = 24;

/// The same at a seeder, which has several times as many neighbours to give them to.
const SEEDER_PER_INTERVAL_MIN: u32 = 96;

/// Proofs that may go towards the origins at once, and in how many intervals they are made up for.
/// Only a lasting flood of them is held up.
const UPWARD: (u32, u32) = (96, 4);

/// An origin's neighbours are mostly seeders, so it may have sent no blocks to measure by. Its
/// limit is the thread that reads and checks each proof, and that also answers seals: so many at
/// once, in this time, take about a tenth of it.
const ORIGIN_PACE: (u32, Duration) = (32, Duration::from_millis(50));

/// Twice what an honest neighbour asks for at once. More are dropped.
const WAITING_MAX: usize = 64;

/// Proofs that are not sent again on the same link.
const REMEMBERED: usize = 16;

/// Who waits for a proof, the most urgent first.
#[derive(Clone, Copy)]
pub(super) enum Need {
    /// It is on its way to an origin, so everyone does.
    Upward,
    /// A neighbour that still deals with the culprit.
    Unnamed,
    /// One that has probably had a notice.
    Named,
}

#[derive(Default)]
pub(super) struct Outbox {
    /// One for each [`Need`].
    queues: [Queue; 3],
    upward: Allowance,
    onward: Allowance,
    /// The last proofs that went on each link. Requests and suspects may have crossed them.
    last_sent: BTreeMap<LinkId, VecDeque<PeerId>>,
}

#[derive(Default)]
struct Queue {
    waiting: BTreeMap<LinkId, VecDeque<PeerId>>,
    /// The links in `waiting`, in the order of their turns.
    turns: VecDeque<LinkId>,
    /// At an origin: how often each proof has gone. Its neighbours all ask for the same ones in the
    /// same order, and can pass them on, so the rarest goes first.
    copies: BTreeMap<PeerId, u32>,
}

impl Outbox {
    pub(super) fn push(&mut self, link: LinkId, culprit: PeerId, need: Need) {
        let last_sent = self.last_sent.entry(link).or_default();
        if !last_sent.contains(&culprit) {
            last_sent.truncate(REMEMBERED - 1);
            last_sent.push_front(culprit);
            self.queues[need as usize].push(link, culprit);
        }
    }

    pub(super) fn has_sent(&self, link: LinkId, culprit: &PeerId) -> bool {
        self.last_sent.get(&link).is_some_and(|last_sent| last_sent.contains(culprit))
    }

    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.last_sent.remove(&link);
        for queue in &mut self.queues {
            queue.waiting.remove(&link);
            queue.turns.retain(|&turn| turn != link);
        }
    }

    /// Sends what fits in half of an uplink that carries so many `blocks` an interval.
    pub(super) fn send(&mut self, cx: &mut Context, blocks: u32) {
        let [upward, unnamed, named] = &mut self.queues;
        upward.send(cx, &mut self.upward, (UPWARD.0, cx.interval * UPWARD.1), None);
        let fitting = (blocks as usize * cx.block_cost / 2 / PROOF_BYTES) as u32;
        let pace = match cx.role {
            Role::Origin => ORIGIN_PACE,
            Role::Seeder => (fitting.max(SEEDER_PER_INTERVAL_MIN) / 8, cx.interval / 8),
            Role::Player => (fitting.max(PER_INTERVAL_MIN) / 8, cx.interval / 8),
        };
        // The deadline is running for these, so they may have all of it.
        unnamed.send(cx, &mut self.onward, (pace.0 * 2, pace.1), None);
        named.send(cx, &mut self.onward, pace, Some(History::Proofs));
    }
}

impl Queue {
    fn push(&mut self, link: LinkId, culprit: PeerId) {
        let waiting = self.waiting.entry(link).or_insert_with(|| {
            self.turns.push_back(link);
            VecDeque::new()
        });
        if waiting.len() < WAITING_MAX && !waiting.contains(&culprit) {
            waiting.push_back(culprit);
        }
    }

    fn send(
        &mut self,
        cx: &mut Context,
        allowance: &mut Allowance,
        (burst, period): (u32, Duration),
        ration: Option<History>,
    ) {
        while !self.turns.is_empty()
            && ration.is_none_or(|kind| cx.uplink.has(cx.now, kind))
            && allowance.take(cx.now, burst, period)
            && let Some(link) = self.turns.pop_front()
            && let Some(waiting) = self.waiting.get_mut(&link)
        {
            ration.into_iter().for_each(|kind| cx.uplink.spend(kind, PROOF_BYTES));
            let rarest = (0..waiting.len()).min_by_key(|&at| self.copies.get(&waiting[at]));
            if let Some(culprit) = rarest.and_then(|at| waiting.remove(at)) {
                if cx.role == Role::Origin {
                    *self.copies.entry(culprit).or_default() += 1;
                }
                cx.outputs.push_back(Output::SendProof(link, culprit));
            }
            if waiting.is_empty() {
                self.waiting.remove(&link);
            } else {
                self.turns.push_back(link);
            }
        }
    }
}
