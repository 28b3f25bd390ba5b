//! An origin adds culprits to its log, once their proofs are safe on its disk.
//!
//! Every peer copies every log, so a culprit should be in only one. When thousands turn at once, most
//! proofs reach all origins in the same moment. Each origin then lists at once only its own share of
//! the keys, and gives the others a moment to list theirs.

use std::collections::VecDeque;

use patchswarm_trust::{LogId, PeerId};
use rand::RngExt;

use super::{Culprits, Logs};
use crate::context::Context;
use crate::time::Allowance;
use crate::{Event, Time};

/// Culprits in an interval that are listed at once, whoever's share they are in.
const PROMPT_PER_INTERVAL: u32 = 16;

/// Signatures in a quarter of an interval. Each sends a message down every route.
const SIGNINGS: u32 = 8;

pub(crate) struct LogWriter {
    log: LogId,
    due: Vec<PeerId>,
    /// Culprits in other origins' shares, oldest first.
    deferred: VecDeque<(Time, PeerId)>,
    prompt: Allowance,
    signings: Allowance,
}

fn new_log(cx: &mut Context, origin: u8) -> LogId {
    LogId { origin, run: cx.rng.evidence.random(), begun: cx.manifest.date() }
}

impl LogWriter {
    pub(crate) fn new(cx: &mut Context, origin: u8) -> Self {
        let (due, deferred, prompt, signings) = Default::default();
        Self { log: new_log(cx, origin), due, deferred, prompt, signings }
    }

    /// The proof against a culprit that no log lists is synced. We are linked to these `origins`.
    pub(crate) fn synced(&mut self, cx: &Context, culprit: PeerId, origins: &[PeerId]) {
        let distance =
            |origin: &PeerId| blake3::keyed_hash(&origin.0, &culprit.0).as_bytes().to_owned();
        let is_ours = origins.iter().all(|other| distance(&cx.id) < distance(other));
        if is_ours || self.prompt.take(cx.now, PROMPT_PER_INTERVAL, cx.interval) {
            self.due.push(culprit);
        } else {
            self.deferred.push_back((cx.now, culprit));
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context, logs: &mut Logs, culprits: &mut Culprits) {
        let waited = self.deferred.partition_point(|(at, _)| cx.now - *at > cx.interval / 8);
        self.due.extend(self.deferred.drain(..waited).map(|(_, culprit)| culprit));
        if self.due.is_empty() || !self.signings.take(cx.now, SIGNINGS, cx.interval / 4) {
            return;
        }
        self.due.retain(|culprit| culprits.is_known(culprit) && !culprits.is_listed(culprit));
        if !cx.manifest.may_extend_log(self.log.begun) {
            self.log = new_log(cx, self.log.origin);
        }
        while !self.due.is_empty() {
            let signed = logs.append(cx, self.log, &self.due);
            self.due.drain(..signed.len());
            culprits.list(cx, &signed);
            cx.report(Event::Listed { culprits: signed });
        }
    }
}
