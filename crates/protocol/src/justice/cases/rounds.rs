//! Who is sent a suspect, and when.

use std::time::Duration;

use patchswarm_trust::PeerId;

use super::{Case, Cases};
use crate::LinkId;
use crate::context::Context;
use crate::freshness::Routes;
use crate::wire::Message;

/// Rounds that are sent while the deadline can still be met. A relay sends no others.
pub(super) const ROUNDS_QUICK: u32 = 4;

/// Suspects an interval that go even if the uplink is slow or untried. No deadline could be met on
/// a link that has no room for so many.
const PER_INTERVAL_MIN: u32 = 6;

impl Cases {
    /// Asks holders, and sends others suspects in half of our uplink, which carries so many `blocks`
    /// an interval. Any that waited in the transport could not be called back, and would hold up the
    /// proofs. `holders` lists the best first.
    pub(crate) fn send(
        &mut self,
        cx: &mut Context,
        holders: impl Fn(u32) -> Vec<LinkId>,
        live_peer: impl Fn(&Context, LinkId) -> Option<PeerId>,
        routes: &Routes,
        blocks: u32,
    ) {
        self.end_rounds(cx);
        if self.open.is_empty() {
            return;
        }
        let accused: Vec<PeerId> = self.open.iter().map(Case::signer).collect();
        let living = |cx: &Context, mut links: Vec<LinkId>| {
            links.retain(|&link| live_peer(cx, link).is_some_and(|peer| !accused.contains(&peer)));
            links
        };
        let (parents, pace) = (living(cx, routes.ranked(cx)), (blocks / 2).max(PER_INTERVAL_MIN));
        self.suspect_time = cx.interval / pace;
        let holders = self.open.iter().map(|case| holders(case.charge.claim.generation()));
        let holders: Vec<_> = holders.map(|holders| living(cx, holders)).collect();
        self.inquire(cx, &holders, routes, blocks);
        loop {
            let due = self.open.iter().enumerate().filter(|(_, case)| case.is_due(cx));
            let choices = due.filter_map(|(at, case)| {
                let link = self.choose(cx, case, &parents, &holders[at], routes)?;
                Some((case.tried.len() + case.awaited.len(), at, link))
            });
            // No case's second try goes ahead of another's first.
            let Some((_, at, link)) = choices.min() else { return };
            if !self.uplink.take(cx.now, pace / 3, cx.interval / 3) {
                return;
            }
            self.open[at].send(cx, link);
            self.couriers.sent(cx, link, self.open[at].signer());
        }
    }

    fn end_rounds(&mut self, cx: &Context) {
        self.open.retain(|case| !case.has_lapsed(cx));
        for case in self.open.iter_mut().filter(|case| case.round_ends_at <= cx.now) {
            if case.awaited.is_empty() {
                // Everyone has had it, but perhaps when they could do nothing with it.
                case.tried.clear();
            } else {
                case.awaited.iter().for_each(|&link| self.couriers.swallowed(link));
                case.tried.append(&mut case.awaited);
                case.rounds += 1;
            }
            if case.rounds >= ROUNDS_QUICK {
                case.tried.retain(|&link| !self.couriers.has_helped(link));
            }
            case.round_ends_at = cx.now + case.round_time(cx);
        }
    }

    /// Whether this neighbour is an origin, or has brought us true evidence.
    pub(super) fn is_tested(&self, routes: &Routes, link: LinkId) -> bool {
        routes.is_origin(link) || self.couriers.has_helped(link)
    }

    /// Someone who lacks the generation, and may pass the block on. Those who have helped come
    /// first, and last come followers, who would only send it back, and strangers who claim
    /// the generation and want the block all the same.
    fn choose(
        &self,
        cx: &Context,
        case: &Case,
        parents: &[LinkId],
        holders: &[LinkId],
        routes: &Routes,
    ) -> Option<LinkId> {
        // One that is no nearer to an origin is unlikely to do better than our own holders.
        let may_go_sideways =
            case.inquiries.is_empty() || cx.now - case.opened_at > cx.interval / 2;
        // Whatever has gone wrong with our sketches, a block is always checked.
        let is_old = cx.now - case.opened_at > cx.interval * 2;
        let is_fit = |&link: &LinkId| {
            let had_it = [&case.accusers, &case.awaited, &case.tried];
            (is_old || !holders.contains(&link) || case.is_refused_by(link))
                && (may_go_sideways || routes.is_nearer(cx, link))
                && !had_it.iter().any(|links| links.contains(&link))
                && !self.couriers.is_holding(cx, link, case.signer())
                && !self.couriers.is_busy(cx, link, case.signer())
        };
        parents.iter().copied().filter(is_fit).min_by_key(|&link| {
            let is_untested = !self.is_tested(routes, link);
            let is_doubted =
                routes.is_follower(cx, link) || (is_untested && holders.contains(&link));
            (is_doubted, is_untested, self.couriers.count_swallowed(link))
        })
    }
}

impl Case {
    /// A peer among many liars must soon try them all to reach its honest neighbours.
    fn is_due(&self, cx: &Context) -> bool {
        let breadth = match (self.rounds, self.own) {
            (..ROUNDS_QUICK, true) => 2 << self.rounds,
            (..ROUNDS_QUICK, false) | (_, true) => 2,
            (_, false) => 0,
        };
        self.awaited.len() < breadth && cx.now >= self.rests_until.max(self.blocks_rest_until)
    }

    fn send(&mut self, cx: &mut Context, link: LinkId) {
        if self.awaited.is_empty() {
            self.round_ends_at = cx.now + self.round_time(cx);
        }
        self.awaited.push(link);
        if let Some(suspect) = self.charge.to_suspect(self.hops_left) {
            cx.send(link, Message::Suspect(Box::new(suspect)));
        }
    }

    /// Short while the deadline can still be met, and then long.
    fn round_time(&self, cx: &Context) -> Duration {
        cx.interval / 5 * (1 << (self.rounds + 1).saturating_sub(ROUNDS_QUICK).min(3))
    }
}
