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
    /// Sends suspects in half of our uplink, which carries so many `blocks` an interval. Any
    /// that waited in the transport could not be called back, and would hold up the proofs.
    /// `holders` lists the best first.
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
        loop {
            let due = self.open.iter().enumerate().filter(|(_, case)| case.is_due(cx, routes));
            let choices = due.filter_map(|(at, case)| {
                let holders = living(cx, holders(case.charge.claim.generation()));
                let link = self.choose(cx, case, [&parents, &holders], routes)?;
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

    /// A holder that has always helped, so that a crowd of victims does not swamp one origin. Then
    /// origins, then others who have helped. Followers come last: they would only send it back.
    /// Among equals, a parent and a holder by turns.
    fn choose(
        &self,
        cx: &Context,
        case: &Case,
        mut kinds: [&[LinkId]; 2],
        routes: &Routes,
    ) -> Option<LinkId> {
        let holders = kinds[1];
        kinds.rotate_left(case.awaited.len() % 2);
        // Victims all turn to an origin in the same instant, and then no suspect arrives until
        // nearly all have.
        let most_on_the_way = |link| if case.own && routes.is_origin(link) { 1 } else { 2 };
        let has_it = |link: LinkId| {
            [&case.accusers, &case.awaited, &case.tried].iter().any(|links| links.contains(&link))
                || self.couriers.is_holding(cx, link, case.signer())
                || self.couriers.is_busy(cx, link, case.signer(), most_on_the_way(link))
        };
        let doubt = |&link: &LinkId| {
            let is_origin = routes.is_origin(link);
            let is_untested = !is_origin && !self.couriers.has_helped(link);
            let swallowed = self.couriers.count_swallowed(link);
            let is_sure = !is_origin && !is_untested && swallowed == 0 && holders.contains(&link);
            let is_below = routes.is_follower(cx, link) && !holders.contains(&link);
            (!(is_sure && case.rounds == 0), !is_origin, is_below, is_untested, swallowed)
        };
        kinds.into_iter().flatten().copied().filter(|&link| !has_it(link)).min_by_key(doubt)
    }
}

impl Case {
    /// A peer among many liars must soon try them all to reach its honest neighbours. An origin
    /// never colludes, so the first round ends with one.
    fn is_due(&self, cx: &Context, routes: &Routes) -> bool {
        let breadth = match (self.rounds, self.own) {
            (0, _) if self.awaited.iter().any(|&link| routes.is_origin(link)) => 1,
            (..ROUNDS_QUICK, true) => 2 << self.rounds,
            (..ROUNDS_QUICK, false) | (_, true) => 2,
            (_, false) => 0,
        };
        self.awaited.len() < breadth && cx.now >= self.rests_until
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
