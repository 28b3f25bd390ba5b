//! Passing on a new proof, or word of it, until a log lists its culprit.

use patchswarm_trust::PeerId;

use super::{BACKLOG, PUSHES_PER_INTERVAL, Proofs, URGENT_PER_INTERVAL, Urgency};
use crate::context::Context;
use crate::freshness::Routes;
use crate::justice::Culprits;
use crate::wire::Tally;
use crate::{LinkId, Output, Role};

/// Children that are sent a proof with no offer. The others can then have it from those.
const HANDED_DOWN_MAX: usize = 2;

impl Proofs {
    /// A neighbour whose tally differs from ours most likely lacks our newest culprits.
    pub(crate) fn heard_tally(&mut self, link: LinkId, theirs: Tally, culprits: &Culprits) {
        if theirs == culprits.tally() {
            self.links.entry(link).and_modify(|neighbour| neighbour.backlog = 0);
        }
        let lacked = culprits.tally().count.saturating_sub(theirs.count) as usize;
        self.tell_backlog(link, (BACKLOG.0 + 2 * lacked).min(BACKLOG.1), culprits);
    }

    /// Whether a proof has had time enough to bring a log entry. Our parents may then be colluders.
    pub(crate) fn is_unheard(&self, cx: &Context) -> bool {
        self.unheard.is_some_and(|(_, at)| cx.now - at > cx.interval / 4)
    }

    /// We have a new proof, perhaps `from` a neighbour. The `informed` need not be told of it.
    pub(crate) fn convicted(
        &mut self,
        cx: &mut Context,
        culprit: PeerId,
        (from, mut informed): (Option<LinkId>, Vec<LinkId>),
        culprits: &Culprits,
        routes: &Routes,
    ) {
        let is_listed = culprits.is_listed(&culprit);
        for (&link, neighbour) in self.links.iter_mut().filter(|_| !is_listed) {
            // We have not answered its request, so it would take no notice of an offer.
            if neighbour.waits_for.remove(&culprit) && Some(link) != from {
                neighbour.queued += 1;
                self.to_send.push_front((link, culprit));
                informed.push(link);
            }
        }
        self.hand_down(cx, culprit, from, routes);
        self.obtained(cx, culprit, from, is_listed);
        if is_listed {
            return;
        }
        informed.extend(self.fetcher.candidates(&culprit).into_iter().chain(from));
        let mut parents = parents(cx, routes);
        // One that has come from a parent is on its way already.
        let has_come_down = cx.role != Role::Origin && from.is_some_and(|it| parents.contains(&it));
        parents.retain(|link| !has_come_down && !informed.contains(link));
        let most = if cx.is_source() { PUSHES_PER_INTERVAL.1 } else { PUSHES_PER_INTERVAL.0 };
        // One that we were offered is on its way to everyone, so our parents may well have it.
        let was_offered = from.is_some_and(|it| self.fetcher.candidates(&culprit).contains(&it));
        let pushes =
            !was_offered && !parents.is_empty() && self.pace.pushes.take(cx.now, most, cx.interval);
        for &link in &parents {
            match self.links.get_mut(&link) {
                Some(neighbour) if !pushes => neighbour.news.push(culprit),
                _ => cx.outputs.push_back(Output::SendUrgentProof(link, culprit)),
            }
        }
        informed.extend(parents);
        // Parents have let it down before us, so ours are not relied on either.
        if was_offered {
            for (&link, neighbour) in &mut self.links {
                if routes.is_nearer(cx, link) && !informed.contains(&link) {
                    neighbour.news.push(culprit);
                    informed.push(link);
                }
            }
        }
        if !routes.is_settled(cx) {
            self.announce(cx, culprit, &informed);
        } else {
            self.held_back.push_back((cx.now, culprit, informed));
        }
    }

    /// A player sends a proof that it has hurried for straight to a few of the children that wait for it.
    /// Their routes lead through us, and an offer would cost them a round trip on a line that may be full.
    fn hand_down(
        &mut self,
        cx: &mut Context,
        culprit: PeerId,
        from: Option<LinkId>,
        routes: &Routes,
    ) {
        // After a quick fetch they have time for that, and an offer wastes no copy on one that has it by now.
        let was_quick = self.fetcher.age(cx, &culprit).is_some_and(|it| it < cx.interval / 4);
        if cx.is_source() || was_quick || self.wanted.get(&culprit) != Some(&Urgency::Owed) {
            return;
        }
        let mut left = HANDED_DOWN_MAX;
        for (&link, neighbour) in &mut self.links {
            if left > 0
                && Some(link) != from
                && routes.is_child(cx, link)
                && neighbour.waits_for.contains(&culprit)
                && self.pace.urgent.spend(cx.now, cx.interval / URGENT_PER_INTERVAL, cx.interval)
            {
                left -= 1;
                neighbour.waits_for.remove(&culprit);
                cx.outputs.push_back(Output::SendUrgentProof(link, culprit));
            }
        }
    }

    /// We now have this proof, and offer it to those who wait for it.
    fn obtained(&mut self, cx: &Context, culprit: PeerId, from: Option<LinkId>, is_listed: bool) {
        if let Some(link) = from {
            self.collection.received(
                cx,
                link,
                culprit,
                is_listed && !self.wanted.contains_key(&culprit),
            );
            self.links.entry(link).and_modify(|it| it.has_helped = true);
        }
        self.wanted.remove(&culprit);
        self.proxy_fetches.done(&culprit);
        (self.got_at, self.has_news) = (cx.now, true);
        for (&link, neighbour) in &mut self.links {
            let waits = neighbour.waits_for.remove(&culprit) && Some(link) != from;
            neighbour.news.extend(waits.then_some(culprit));
        }
    }

    pub(super) fn announce(&mut self, cx: &Context, culprit: PeerId, informed: &[LinkId]) {
        self.unheard.get_or_insert((culprit, cx.now));
        self.announced.push(culprit);
        self.has_offers = true;
        let others = self.links.iter_mut().filter(|(link, _)| !informed.contains(link));
        others.for_each(|(_, neighbour)| neighbour.offers.push((cx.now, culprit)));
    }

    /// Names a culprit once, and to those alone who are linked now. No log will list it.
    pub(crate) fn tell_all(&mut self, culprit: PeerId, but: Option<LinkId>) {
        let others = self.links.iter_mut().filter(|(link, _)| Some(**link) != but);
        others.for_each(|(_, neighbour)| neighbour.news.push(culprit));
        self.has_news = true;
    }

    pub(crate) fn tell(&mut self, link: LinkId, culprits: impl Iterator<Item = PeerId>) {
        let Some(neighbour) = self.links.get_mut(&link) else { return };
        neighbour.news.extend(culprits);
        self.has_news |= !neighbour.news.is_empty();
    }

    pub(super) fn tell_backlog(&mut self, link: LinkId, count: usize, culprits: &Culprits) {
        let Some(neighbour) = self.links.get_mut(&link) else { return };
        let backlog =
            self.announced[..neighbour.backlog].iter().rev().inspect(|_| neighbour.backlog -= 1);
        neighbour.news.extend(backlog.filter(|it| !culprits.is_listed(it)).take(count));
        self.has_news |= !neighbour.news.is_empty();
    }
}

/// Where a new proof goes first. An origin never colludes, but any other parent may.
fn parents(cx: &Context, routes: &Routes) -> Vec<LinkId> {
    if cx.role == Role::Origin {
        return routes.origins();
    }
    let mut parents = routes.suppliers(cx, None);
    let nearer = routes.ranked(cx).into_iter().filter(|&it| routes.is_nearer(cx, it));
    parents.extend(nearer.filter(|it| !parents.contains(it)).collect::<Vec<_>>());
    parents.truncate(if parents.first().is_some_and(|&it| routes.is_origin(it)) { 1 } else { 2 });
    parents
}
