//! Holds a peer to its budget for uploads, over all its runs for one patch, and holds its mirrors
//! to playing mode.

use std::time::Instant;

use patchswarm_protocol::Input;

use super::Driver;
use super::mirror_probes::MirrorProbes;
use crate::Report;
use crate::controls::Wishes;

/// What the peer has sent, and whether that has ended its uploads.
pub(super) struct Budget {
    /// In earlier runs, and what the node's links had sent when this one began.
    sent_before: (u64, u64),
    limit: Option<u64>,
    pub(super) is_spent: bool,
    /// The fastest that the download has been, in bits a second.
    pub(super) best_rate: u64,
    probes: MirrorProbes,
    /// The last tick, and what mirrors had sent by then.
    counted: (Instant, u64),
}

impl Budget {
    pub(super) fn new() -> Self {
        let (probes, counted) = (MirrorProbes::default(), (Instant::now(), 0));
        Self { sent_before: (0, 0), limit: None, is_spent: false, best_rate: 0, probes, counted }
    }

    /// Each release has the whole budget.
    pub(super) fn begin(&mut self, in_earlier_runs: u64, on_the_links: u64) {
        (self.sent_before, self.is_spent) = ((in_earlier_runs, on_the_links), false);
    }
}

impl Driver {
    /// The bytes of every message sent for this patch, in this run and earlier ones.
    pub(super) fn sent_in_all(&self) -> u64 {
        self.budget.sent_before.0.saturating_add(self.links.sent() - self.budget.sent_before.1)
    }

    /// Tells the machine what the owner's wishes and the budget allow.
    pub(super) fn allow(&mut self) -> Input {
        let wishes @ Wishes { uploading, manners, .. } = self.wishes();
        let trades = wishes.trades();
        self.budget.limit = manners.upload_budget;
        let (sent_bytes, is_spent) = (self.sent_in_all(), self.has_reached_budget());
        if !std::mem::replace(&mut self.budget.is_spent, is_spent) && is_spent {
            self.news.push(Report::BudgetSpent { sent_bytes });
        }
        Input::Allow { download: trades, upload: uploading && trades && !is_spent }
    }

    /// To be called at every turn, so that only blocks that are being mixed can go beyond it.
    pub(super) fn mind_budget(&mut self) {
        if self.has_reached_budget() && !self.budget.is_spent {
            let allow = self.allow();
            self.machine.handle(self.at.now, allow);
        }
    }

    /// To be called at every tick.
    pub(super) fn probe_mirrors(&mut self) {
        let (now, bytes) = (Instant::now(), self.mirrors.throttle.mirror_bytes());
        let (then, before) = std::mem::replace(&mut self.budget.counted, (now, bytes));
        let rate = (bytes - before) as f64 * 8.0 / (now - then).as_secs_f64();
        let measured = self.budget.probes.tick(rate as u64).unwrap_or(0);
        self.budget.best_rate = self.budget.best_rate.max(measured);
    }

    /// TCP ignores the queue that it builds, so in playing mode mirrors need a limit even on a
    /// downlink that the swarm has never filled and measured.
    pub(super) fn limit_mirrors(&self) {
        let Wishes { limits, manners, .. } = self.wishes();
        let guess = self.budget.probes.limit(self.budget.best_rate);
        let playing = self.links.network().downlink_ceiling().or(guess).filter(|_| manners.playing);
        self.mirrors.throttle.set_limit(limits.down.into_iter().chain(playing).min());
        self.mirrors.throttle.uplink.set_limit(limits.up);
    }

    fn has_reached_budget(&self) -> bool {
        self.budget.limit.is_some_and(|limit| self.sent_in_all() >= limit)
    }
}
