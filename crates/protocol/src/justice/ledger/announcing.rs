//! Telling neighbours of the proofs that we have.

use patchswarm_trust::PeerId;

use super::{Gossip, Ledger, PUSHES_PER_INTERVAL};
use crate::LinkId;
use crate::context::Context;
use crate::freshness::Routes;
use crate::justice::Suspensions;
use crate::justice::outbox::Need;
use crate::wire::{LIST_MAX, Message};

/// Names announced to one neighbour in an interval. Telling everyone of every culprit in a mass
/// conviction would fill a slow uplink; beyond this they learn from notices and tallies.
const ANNOUNCEMENTS_PER_INTERVAL: u32 = 16;

/// Culprits that a new neighbour is told of, if no origin has named them.
const HANDED_OVER_MAX: usize = 64;

impl Ledger {
    /// A new neighbour may be the only way out for what no origin has named yet.
    pub(crate) fn linked(&mut self, cx: &mut Context, link: LinkId, suspensions: &Suspensions) {
        self.links.insert(link, Gossip::default());
        let urgent = self.unnamed(suspensions);
        if !urgent.is_empty() {
            cx.send(link, Message::Convicted(urgent));
        }
    }

    /// We have no route, and this neighbour has one. What we gathered meanwhile is late already.
    pub(crate) fn hand_over(&mut self, cx: &Context, link: LinkId, suspensions: &Suspensions) {
        for culprit in self.unnamed(suspensions) {
            if self.pushes.take(cx.now, PUSHES_PER_INTERVAL, cx.interval) {
                self.outbox.push(link, culprit, Need::Upward);
            }
        }
    }

    /// This run's latest culprits that no origin has named, oldest first.
    fn unnamed(&self, suspensions: &Suspensions) -> Vec<PeerId> {
        let from = self.log.len().saturating_sub(HANDED_OVER_MAX);
        let latest = self.log[from.max(self.inherited)..].iter().copied();
        latest.filter(|culprit| !suspensions.is_named(culprit)).collect()
    }

    /// What no origin has named yet always goes up the routes, so that one does, and to all other
    /// neighbours unless there is a flood. What is named is no longer urgent, and only goes down.
    pub(super) fn announce(
        &mut self,
        cx: &mut Context,
        routes: &Routes,
        suspensions: &Suspensions,
    ) {
        let news = &self.log[std::mem::replace(&mut self.announced, self.log.len())..];
        if news.is_empty() {
            return;
        }
        // A backlog's culprits reach the others sooner by the origin's notice.
        let is_rushed = self.is_rushed(cx);
        let (upward, downward) = (routes.suppliers(cx, None), routes.followers(cx, None));
        for (&link, gossip) in &mut self.links {
            let is_upward = upward.contains(&link) || routes.is_origin(link);
            if is_rushed && !is_upward {
                self.held_back = true;
                continue;
            }
            let is_behind =
                gossip.tally.count < self.tally.count && downward.binary_search(&link).is_ok();
            let mut told = Vec::new();
            for culprit in news.iter().filter(|culprit| !gossip.claims.contains(culprit)) {
                let urgent = !suspensions.is_named(culprit);
                let (most, period) = (ANNOUNCEMENTS_PER_INTERVAL, cx.interval);
                if (urgent && is_upward)
                    || ((urgent || is_behind) && gossip.announcements.take(cx.now, most, period))
                {
                    told.push(*culprit);
                } else if urgent || is_behind {
                    self.held_back = true;
                    if !is_upward {
                        break;
                    }
                }
            }
            told.chunks(LIST_MAX).for_each(|part| cx.send(link, Message::Convicted(part.to_vec())));
        }
    }
}
