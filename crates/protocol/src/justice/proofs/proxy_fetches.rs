//! Proofs that we look for because a neighbour waits for them.
//!
//! A neighbour can name every culprit for nothing. So only a few of these are hurried at a time, and
//! the neighbours take turns. The proofs that we owe ourselves then never wait behind more than those
//! few, and neither do those of our own neighbours, whom we ask in turn.

use std::collections::{BTreeMap, VecDeque};

use patchswarm_trust::PeerId;

use super::WAITING_MAX;
use crate::context::Context;
use crate::{LinkId, Time};

/// Fetches for neighbours that a player runs at once, which is what one neighbour may owe it, and a source.
const RUNNING_MAX: (usize, usize) = (32, 256);

/// Fetches that have lost their places, and whose proofs are still looked for.
const OVERDUE_MAX: usize = 32;

#[derive(Default)]
pub(super) struct ProxyFetches {
    /// None of these queues is empty.
    waiting: BTreeMap<LinkId, VecDeque<PeerId>>,
    turns: VecDeque<LinkId>,
    running: BTreeMap<PeerId, Time>,
    /// Oldest first.
    overdue: Vec<PeerId>,
}

impl ProxyFetches {
    pub(super) fn add(&mut self, link: LinkId, names: &[PeerId]) {
        let queue = self.waiting.entry(link).or_insert_with(|| {
            self.turns.push_back(link);
            VecDeque::new()
        });
        queue.extend(names.iter().take(WAITING_MAX.1 - queue.len()));
    }

    /// Those that are running go on, or calling again would buy a neighbour more of them.
    pub(super) fn unlinked(&mut self, link: LinkId) {
        if self.waiting.remove(&link).is_some() {
            self.turns.retain(|&other| other != link);
        }
    }

    /// The proof has come, or we now want it ourselves.
    pub(super) fn done(&mut self, culprit: &PeerId) {
        self.running.remove(culprit);
        self.overdue.retain(|other| other != culprit);
    }

    /// A proof that does not come may be lost, and must not keep its place. The last came at `got_at`.
    /// Returns those that are to be looked for no longer.
    pub(super) fn tick(&mut self, cx: &Context, got_at: Time) -> Vec<PeerId> {
        let late = self.running.extract_if(.., |_, &mut since| {
            cx.now - since >= cx.interval || cx.now - since.max(got_at) >= cx.interval / 4
        });
        self.overdue.extend(late.map(|(name, _)| name));
        self.overdue.drain(..self.overdue.len().saturating_sub(OVERDUE_MAX)).collect()
    }

    /// Returns the proofs to hurry for now, of those that `need` it.
    pub(super) fn start(&mut self, cx: &Context, need: impl Fn(&PeerId) -> bool) -> Vec<PeerId> {
        let most = if cx.is_source() { RUNNING_MAX.1 } else { RUNNING_MAX.0 };
        let mut started = Vec::new();
        while self.running.len() < most
            && let Some(link) = self.turns.pop_front()
            && let Some(mut queue) = self.waiting.remove(&link)
        {
            if let Some(name) = queue.pop_front().filter(&need) {
                self.running.insert(name, cx.now);
                started.push(name);
            }
            if !queue.is_empty() {
                self.waiting.insert(link, queue);
                self.turns.push_back(link);
            }
        }
        started
    }
}
