//! Passes a neighbour's audit on when we lack its generation, and hands back what disagrees.
//!
//! Nothing shows that an audit is honest, so only a little is passed on, and every neighbour has a share.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_trust::{Audit, AuditId, Review};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::audits::Reviewer;
use crate::context::Context;
use crate::time::Allowance;
use crate::wire::{AUDIT_HOPS, Message, REVIEWS_MAX};
use crate::{LinkId, Role, Time};

/// Audits that are passed on in a period: for each neighbour whatever the others do, more for one if the others
/// leave room, and in all. The last keeps us within the budget of the holder that they all go to.
const PASSED_MAX: (u32, u32, u32) = (2, 32, 80);

/// Of the more, each neighbour that asks is assured of an equal part of the whole, up to so many.
const ASSURED_MAX: u32 = 6;

/// Answers that are handed back in a period: to each neighbour, and more to one if the others leave room.
const HANDED_BACK_MAX: (u32, u32) = (6, 16);

/// An audit's copies for all but the likeliest reviewer take one part in so many of our uplink. Beyond
/// that one in [`SPARE_COPIES_KEPT`] goes, since the likeliest may lie.
const LINE_PER_SPARE_COPIES: u32 = 32;
const SPARE_COPIES_KEPT: u32 = 4;

/// About what one copy takes of the line, with the lie that it may bring and that we then hand back.
const COPY_LEN: usize = 400;

/// An audit that goes on to one neighbour alone uses up a hop only once in so many times. Hops bound
/// how it multiplies, and should not keep it from the end of a long line of players.
const LONE_STEPS_PER_HOP: u32 = 16;

/// The period is the key interval, or this if that is longer.
const PERIOD_MIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct AuditRelay {
    /// Kept for two intervals. The allowances limit their number.
    passed: BTreeMap<AuditId, Passed>,
    passing: Shares,
    passing_in_all: Allowance,
    handing_back: Shares,
    spare_copies: Allowance,
}

struct Passed {
    generation: u32,
    is_narrowed: bool,
    hops_left: u8,
    at: Time,
    askers: Vec<LinkId>,
    /// Whom we sent it to, and whether each has answered.
    asked: BTreeMap<LinkId, bool>,
    /// The answers that disagree.
    reviews: Vec<(LinkId, Review)>,
}

/// An allowance for each link, and a pool for each period that all draw on when theirs is spent.
#[derive(Default)]
struct Shares {
    own: BTreeMap<LinkId, Allowance>,
    drawn: BTreeMap<LinkId, u32>,
    drawn_since: Time,
}

impl AuditRelay {
    pub(crate) fn pass_on(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        (audit, hops_left): (Audit, u8),
        reviewers: impl FnOnce(&Context) -> Vec<Reviewer>,
    ) {
        let Some(hops_left) = hops_left.min(AUDIT_HOPS).checked_sub(1) else { return };
        let id = audit.id(&cx.manifest);
        if let Some(passed) = self.passed.get_mut(&id) {
            if !passed.askers.contains(&link) {
                passed.askers.push(link);
                for (_, review) in &passed.reviews {
                    self.handing_back.hand_back(cx, link, id, review);
                }
            }
            // A colluder that was sent it too may have brought it first, with too few hops.
            if hops_left <= passed.hops_left {
                return;
            }
        }
        // Part of the whole is kept for the neighbours' own shares.
        let has_room = self.passing_in_all.debt(cx.now) < period(cx) / 2;
        let share = (PASSED_MAX.0, if has_room { PASSED_MAX.1 } else { 0 });
        // The audit that found something may have been the last of the share, and is no use alone.
        let has_share = self.passing.take(cx, link, share)
            || self.passing.draw_assured(link)
            || (audit.chunk().is_some() && self.passing.borrow(cx, link, share.0));
        if !has_share || !self.passing_in_all.take(cx.now, PASSED_MAX.2, period(cx)) {
            return;
        }
        let mut reviewers = reviewers(cx);
        reviewers.retain(|it| it.link != link);
        let mut to = self.choose(cx, link, (&audit, hops_left), reviewers);
        if audit.chunk().is_none() {
            self.thin_out(cx, &mut to);
        }
        let passed = self.passed.entry(id).or_insert_with(|| Passed {
            generation: audit.generation,
            is_narrowed: audit.chunk().is_some(),
            hops_left,
            at: cx.now,
            askers: vec![link],
            asked: BTreeMap::new(),
            reviews: Vec::new(),
        });
        passed.hops_left = hops_left;
        // The first hop always counts, since it tells a holder that we are not the witness.
        let is_free = to.len() == 1
            && hops_left + 1 < AUDIT_HOPS
            && !cx.rng.audits.random_ratio(1, LONE_STEPS_PER_HOP);
        let hops_left = hops_left + u8::from(is_free);
        for link in to {
            passed.asked.entry(link).or_default();
            cx.send(link, Message::Audit { audit: Box::new(audit.clone()), hops_left });
        }
    }

    /// Hands back an answer to an audit that we passed on. Its quote must be true, or we would be blamed.
    pub(crate) fn reviewed(&mut self, cx: &mut Context, link: LinkId, id: AuditId, review: Review) {
        let Some(passed) = self.passed.get_mut(&id) else { return };
        let Some(has_answered) = passed.asked.get_mut(&link) else { return };
        let is_first = !std::mem::replace(has_answered, true);
        // A forwarder hands back its holders' lies too, and they may come before the truth. So it may
        // have more places, but not those of the others that we have asked.
        let awaited = passed.asked.values().filter(|&&has_answered| !has_answered).count();
        let has_place = passed.reviews.len() + if is_first { 0 } else { awaited } < REVIEWS_MAX;
        let is_new = !passed.reviews.iter().any(|it| (it.0, &it.1) == (link, &review));
        let fits = match review {
            Review::Agrees => false,
            Review::Chunks(_) => !passed.is_narrowed,
            Review::Column(_) => passed.is_narrowed,
        };
        // Later than this, those who asked us may have forgotten it.
        let is_in_time = cx.now - passed.at < cx.interval;
        if is_new && fits && is_in_time && has_place {
            for &asker in passed.askers.iter().filter(|&&asker| asker != link) {
                self.handing_back.hand_back(cx, asker, id, &review);
            }
            passed.reviews.push((link, review));
        }
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.passing.own.remove(&link);
        self.handing_back.own.remove(&link);
        self.passed.values_mut().for_each(|it| it.askers.retain(|&asker| asker != link));
    }

    pub(crate) fn tick(&mut self, cx: &Context) {
        self.passed.retain(|_, it| cx.now - it.at < cx.interval * 2);
    }

    fn thin_out(&mut self, cx: &mut Context, to: &mut Vec<LinkId>) {
        let cost = cx.upload_time(COPY_LEN).unwrap_or_default() * LINE_PER_SPARE_COPIES;
        let likeliest = to.first().copied();
        to.retain(|&link| {
            Some(link) == likeliest
                || self.spare_copies.spend(cx.now, cost, period(cx))
                || cx.rng.audits.random_ratio(1, SPARE_COPIES_KEPT)
        });
    }

    /// Two holders, and a neighbour that may know of others: one nearer to an origin, or else anyone if we know
    /// of no holder, and now and then in case they lie. Failing that, a holder that rank
    /// alone would never choose. Each time they are drawn afresh.
    /// But an audit of one chunk goes where the answers that led to it came from.
    fn choose(
        &self,
        cx: &mut Context,
        asker: LinkId,
        (audit, hops_left): (&Audit, u8),
        mut reviewers: Vec<Reviewer>,
    ) -> Vec<LinkId> {
        reviewers.shuffle(&mut cx.rng.audits);
        let by_lot = reviewers.clone();
        reviewers.sort_by_key(Reviewer::rank);
        if audit.chunk().is_some() {
            let alike = self.passed.values().filter(|it| it.generation == audit.generation);
            let leads = Vec::from_iter(alike.flat_map(|it| &it.reviews).map(|it| it.0));
            let links = reviewers.iter().map(|it| it.link).filter(|link| leads.contains(link));
            return links.take(REVIEWS_MAX).collect();
        }
        let holders = reviewers.iter().filter(|it| it.is_holder).take(REVIEWS_MAX - 1);
        let goes_further =
            hops_left > 0 && cx.rng.audits.random_ratio(1, 1 + 2 * holders.clone().count() as u32);
        let has_source = holders.clone().any(|it| it.role != Role::Player);
        let has_origin = holders.clone().any(|it| it.role == Role::Origin);
        // Seeders may lie, so every other audit goes past them too.
        let goes_up = !has_source || (!has_origin && cx.rng.audits.random());
        // Parents may collude, so all who are nearer to an origin take turns at each asker's audits.
        let turns = |reviewer: &&Reviewer| {
            let its = self.passed.values().filter(|it| it.askers.contains(&asker));
            its.filter(|it| !it.is_narrowed && it.asked.contains_key(&reviewer.link)).count()
        };
        let above = reviewers.iter().filter(|it| !it.is_holder && (it.is_parent || it.is_nearer));
        let parent = above.filter(|_| goes_up).min_by_key(turns);
        let other = parent.or(reviewers.iter().find(|it| !it.is_holder && goes_further));
        let is_outranked = |it: &&Reviewer| holders.clone().all(|chosen| chosen.rank() < it.rank());
        let outranked = by_lot.iter().filter(|it| it.is_holder && !has_origin).find(is_outranked);
        holders.chain(other.or(outranked)).map(|it| it.link).collect()
    }
}

impl Shares {
    fn take(&mut self, cx: &Context, link: LinkId, (own, common): (u32, u32)) -> bool {
        self.own.entry(link).or_default().take(cx.now, own, period(cx))
            || self.draw(cx, link, common)
    }

    /// A link may draw only while more is left than it has had. So one alone gets `common`, and those
    /// who flood always leave some for a neighbour that asks for little.
    fn draw(&mut self, cx: &Context, link: LinkId, common: u32) -> bool {
        if cx.now - self.drawn_since >= period(cx) {
            (self.drawn, self.drawn_since) = (BTreeMap::new(), cx.now);
        }
        let left = (2 * common).saturating_sub(self.drawn.values().sum());
        let drawn = self.drawn.entry(link).or_default();
        let may_draw = *drawn < left;
        *drawn += u32::from(may_draw);
        may_draw
    }

    /// Those who flood empty the pool as soon as it fills, before a witness next asks.
    fn draw_assured(&mut self, link: LinkId) -> bool {
        let equal_part = PASSED_MAX.2 / self.own.len().max(1) as u32;
        let drawn = self.drawn.entry(link).or_default();
        let may_draw = *drawn < equal_part.saturating_sub(PASSED_MAX.0).min(ASSURED_MAX);
        *drawn += u32::from(may_draw);
        may_draw
    }

    /// Takes one more than the link has left, which it then lacks for longer.
    fn borrow(&mut self, cx: &Context, link: LinkId, own: u32) -> bool {
        self.own.entry(link).or_default().spend(cx.now, period(cx) / own, period(cx))
    }

    fn hand_back(&mut self, cx: &mut Context, link: LinkId, id: AuditId, review: &Review) {
        if self.take(cx, link, HANDED_BACK_MAX) {
            cx.send(link, Message::Review { audit: id, review: Box::new(review.clone()) });
        }
    }
}

fn period(cx: &Context) -> Duration {
    cx.interval.max(PERIOD_MIN)
}
