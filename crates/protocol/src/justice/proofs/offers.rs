//! Offering unlisted proofs to everyone, no faster than our uplink could send them.
//!
//! Each offer brings a request. If a slow peer made them all at once, the copy that leads to an origin
//! would wait behind dozens that its neighbours could have had from each other.

use patchswarm_trust::PeerId;
use rand::RngExt;

use super::{PROOF_LEN, Proofs};
use crate::context::Context;
use crate::freshness::Routes;
use crate::justice::Culprits;
use crate::{LinkId, Time};

/// Those that one neighbour has yet to be made, oldest first.
pub(super) type Offers = Vec<(Time, PeerId)>;

/// More than so many for one neighbour do not wait: its requests then set the pace.
const WAITING_MAX: usize = 32;

impl Proofs {
    /// This neighbour has these proofs already.
    pub(super) fn withdraw_offers(&mut self, link: LinkId, names: &[PeerId]) {
        self.links.entry(link).and_modify(|it| it.offers.retain(|it| !names.contains(&it.1)));
    }

    /// First to those who are nearer to an origin, then to those who have brought us evidence, and in turn.
    pub(super) fn make_offers(&mut self, cx: &mut Context, culprits: &Culprits, routes: &Routes) {
        while self.has_offers && self.pace.offers.debt(cx.now) < cx.interval / 8 {
            let waiting = self.links.iter().filter(|(_, it)| !it.offers.is_empty());
            let rank = |link| !routes.is_nearer(cx, link);
            let mut order = Vec::from_iter(
                waiting.map(|(&link, it)| ((rank(link), !it.has_helped), it.offered_at, link)),
            );
            order.sort_unstable();
            self.has_offers = !order.is_empty();
            for &(_, _, link) in order.iter().take_while(|it| it.0 == order[0].0) {
                if self.pace.offers.debt(cx.now) < cx.interval / 8 {
                    self.make_offer(cx, link, culprits);
                }
            }
        }
    }

    /// By lot, so that neighbours get different proofs and can trade them.
    fn make_offer(&mut self, cx: &mut Context, link: LinkId, culprits: &Culprits) {
        let Some(neighbour) = self.links.get_mut(&link) else { return };
        let (_, culprit) =
            neighbour.offers.remove(cx.rng.evidence.random_range(0..neighbour.offers.len()));
        if !culprits.is_listed(&culprit) {
            neighbour.news.push(culprit);
            (neighbour.offered_at, self.has_news) = (cx.now, true);
            self.pace.offers.charge(cx.now, cx.upload_time(PROOF_LEN).unwrap_or_default());
        }
    }

    /// An offer may bring no request, and our line's speed is only a guess. So none waits for long.
    pub(super) fn make_overdue_offers(&mut self, cx: &Context, culprits: &Culprits) {
        for neighbour in self.links.values_mut().filter(|it| !it.offers.is_empty()) {
            let offers = &mut neighbour.offers;
            let overdue = offers.partition_point(|it| cx.now - it.0 > cx.interval / 4);
            let due = offers.drain(..overdue.max(offers.len().saturating_sub(WAITING_MAX)));
            neighbour.news.extend(due.map(|it| it.1).filter(|it| !culprits.is_listed(it)));
            self.has_news |= !neighbour.news.is_empty();
        }
    }
}
