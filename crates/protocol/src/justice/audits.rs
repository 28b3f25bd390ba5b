//! Puts blocks that have waited too long for a key to those who hold their generation.
//!
//! The two likeliest neighbours are asked at once. Either may be silent or lie, and a lie that all is
//! well cannot be told from the truth. So everyone else is asked too, as far as a budget goes, and
//! those who lack the generation pass the question on. Only an origin's word ends the asking, and not
//! even that releases a block.

mod case;

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_trust::{Audit, AuditId, Print, Review, first_difference};
use rand::RngExt;
use rand::seq::SliceRandom;

use self::case::Case;
pub(crate) use self::case::Reviewer;
use crate::context::Context;
use crate::store::{Held, Recipe, Subject, Task};
use crate::time::Allowance;
use crate::wire::{AUDIT_HOPS, Message, REVIEWS_MAX};
use crate::{Arrival, LinkId, Time};

/// Audits beyond each subject's first two: so many in half an interval, and no more in half a second.
const EXTRAS: u32 = 32;

/// One to a neighbour that lacks the generation is passed on to several more, so it counts as so many.
const PASSED_ON_COST: u32 = 3;

/// Answers of one neighbour's that are narrowed down in an interval, unless it has brought a conviction.
/// A liar can disagree with every audit. An honest forwarder hands back its holders' lies along with the
/// truth, so it is allowed the second number, which is more than it hands back.
const LEADS_MAX: (u32, u32) = (4, 24);

/// Audits that one neighbour is sent in an interval. That is a third of its budget for our messages.
const PER_LINK: u32 = 96;

/// A flooded forwarder passes on about so many of those that we send at once.
const LEADING: usize = 2;

/// Audits that may wait for our workers.
const BLENDING_MAX: usize = 32;

/// A generation's blocks that wait for a verdict, and whether each has waited too long.
pub(crate) type Waiting<'a> = Vec<(&'a Held, bool)>;

#[derive(Default)]
pub(crate) struct Audits {
    cases: BTreeMap<Subject, Case>,
    /// Generations in which a bad block was found, and when. One audit finds one wrong column, so for
    /// an interval their signers are audited apart, and all at once.
    polluted: BTreeMap<u32, Time>,
    /// The neighbour whose answer last convicted.
    helper: Option<LinkId>,
    /// When each origin that we are linked to last answered an audit, however late.
    origins_heard: BTreeMap<LinkId, Time>,
    /// Kept for two intervals. The allowances limit their number.
    sent: BTreeMap<AuditId, Sent>,
    allowances: BTreeMap<LinkId, Allowance>,
    leads: BTreeMap<LinkId, Allowance>,
    extras: (u32, Time),
    blending: usize,
}

struct Sent {
    subject: Subject,
    chunk: Option<u32>,
    /// The newest block that went into it.
    covers: Arrival,
    prints: Vec<Print>,
    at: Time,
    /// How many more answers each may give.
    awaited: BTreeMap<LinkId, usize>,
    forwarders: Vec<LinkId>,
}

/// What is due for one subject.
struct Plan<'a> {
    subject: Subject,
    blocks: Vec<&'a Held>,
    to: Vec<Reviewer>,
    /// Those to ask if the budget allows, the most deserving last.
    extras: Vec<Reviewer>,
}

impl Audits {
    /// Sends what is due. `overdue` has the generations in which some block has waited too long,
    /// and the `failed` blocks are those whose accusations have brought no proof.
    pub(crate) fn tick(
        &mut self,
        cx: &mut Context,
        overdue: BTreeMap<u32, Waiting>,
        failed: Vec<&Held>,
        reviewers: impl Fn(&Context, u32) -> Vec<Reviewer>,
    ) {
        self.sent.retain(|_, it| cx.now - it.at < cx.interval * 2);
        self.polluted.retain(|_, at| cx.now - *at < cx.interval);
        let mut subjects = BTreeMap::<Subject, Waiting>::new();
        for (generation, waiting) in overdue {
            let is_split = self.polluted.contains_key(&generation);
            for block in waiting {
                let signer = is_split.then(|| block.0.header().signer());
                subjects.entry(Subject { generation, signer }).or_default().push(block);
            }
        }
        let subject_of = |held: &Held| Subject {
            generation: held.header().generation(),
            signer: Some(held.header().signer()),
        };
        failed.iter().for_each(|&it| subjects.entry(subject_of(it)).or_default().push((it, true)));
        subjects.retain(|_, waiting| waiting.iter().any(|it| it.1));
        self.cases.retain(|subject, _| subjects.contains_key(subject));

        let (mut plans, behind) = (Vec::new(), self.origins_that_are_behind(cx));
        for (subject, waiting) in subjects {
            let mut reviewers = reviewers(cx, subject.generation);
            if reviewers.iter().any(|it| it.is_holder && behind.contains(&it.link)) {
                reviewers.retain(|it| it.is_holder && !behind.contains(&it.link));
            }
            let case = self.cases.entry(subject).or_insert_with(|| Case::new(cx.now));
            let has_failed = failed.iter().any(|it| subject_of(it) == subject);
            let (to, extras) = case.due(cx, (&waiting, has_failed), reviewers, self.helper);
            if !to.is_empty() || !extras.is_empty() {
                let blocks = waiting.into_iter().map(|it| it.0).collect();
                plans.push(Plan { subject, blocks, to, extras });
            }
        }
        // If the allowances run short, no subject is asked about again ahead of another's first time.
        // A forwarder may pass on only the first few, so the subjects take turns at those places.
        plans.shuffle(&mut cx.rng.audits);
        plans.sort_by_key(|plan| {
            let case = &self.cases[&plan.subject];
            (plan.to.is_empty(), case.asked_at(), case.led_at)
        });
        for plan in plans.iter().take(LEADING) {
            self.cases.entry(plan.subject).and_modify(|it| it.led_at = Some(cx.now));
        }
        plans.truncate(BLENDING_MAX.saturating_sub(self.blending));
        self.share_extras(cx, &mut plans);
        for Plan { subject, blocks, mut to, .. } in plans {
            // Half is kept back for narrowing down what these find.
            to.retain(|it| self.may_send(cx, it.link, cx.interval / 2));
            if let Some(case) = self.cases.get_mut(&subject) {
                case.asking(cx.now, &to, newest(blocks.iter().copied()));
            }
            let to = to.iter().map(|it| (it.link, it.is_holder)).collect();
            self.blend(cx, (subject, None), blocks, to);
        }
    }

    pub(crate) fn blended(
        &mut self,
        cx: &mut Context,
        recipe: Recipe,
        made: Option<(Audit, Vec<Print>)>,
    ) {
        self.blending -= 1;
        let Some((audit, prints)) = made else { return };
        let Recipe { subject, chunk, blocks, to, .. } = recipe;
        for &(link, _) in &to {
            cx.send(link, Message::Audit { audit: Box::new(audit.clone()), hops_left: AUDIT_HOPS });
        }
        let answers = |(link, is_holder)| (link, if is_holder { 1 } else { REVIEWS_MAX });
        let forwarders = to.iter().filter(|it| !it.1).map(|it| it.0).collect();
        let awaited = to.into_iter().map(answers).collect();
        let covers = newest(blocks.iter().map(|it| &it.0));
        let sent = Sent { subject, chunk, covers, prints, at: cx.now, awaited, forwarders };
        self.sent.insert(audit.id(&cx.manifest), sent);
    }

    /// Acts on an answer to an audit of ours, and says whether it was one. Its quote must be true.
    pub(crate) fn reviewed<'a>(
        &mut self,
        cx: &mut Context,
        (link, is_origin): (LinkId, bool),
        (id, review): (AuditId, &Review),
        waiting: impl FnOnce(u32) -> Vec<&'a Held>,
    ) -> bool {
        self.origins_heard.extend(is_origin.then_some((link, cx.now)));
        let Some(sent) = self.sent.get_mut(&id) else { return false };
        let Some(left) = sent.awaited.get_mut(&link).filter(|left| **left > 0) else {
            return false;
        };
        *left -= 1;
        let Subject { generation, signer } = sent.subject;
        match (review, sent.chunk) {
            (Review::Agrees, None) => {
                if let Some(case) = self.cases.get_mut(&sent.subject) {
                    case.agreed(link, is_origin, sent.covers);
                }
            }
            (Review::Chunks(theirs), None) => {
                let (subject, chunk) = (sent.subject, first_difference(&sent.prints, theirs));
                let leads = if sent.forwarders.contains(&link) { LEADS_MAX.1 } else { LEADS_MAX.0 };
                let mut blocks = waiting(generation);
                blocks.retain(|it| signer.is_none_or(|signer| signer == it.header().signer()));
                if chunk.is_some() && !blocks.is_empty() && self.may_narrow(cx, link, leads) {
                    self.blend(cx, (subject, chunk), blocks, vec![(link, false)]);
                }
            }
            (Review::Column(quote), Some(_)) if quote.generation == generation => {
                let blocks = waiting(generation).into_iter().cloned().collect();
                cx.work(Task::Refute { link, quote: quote.clone(), blocks });
            }
            _ => {}
        }
        true
    }

    /// This neighbour's answer has shown a block of this generation to be wrong.
    pub(crate) fn found(&mut self, cx: &Context, link: LinkId, generation: u32) {
        self.polluted.insert(generation, cx.now);
        self.helper = Some(link);
        self.leads.remove(&link);
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.allowances.remove(&link);
        self.origins_heard.remove(&link);
        self.leads.remove(&link);
        self.cases.values_mut().for_each(|case| case.unlinked(link));
    }

    /// Those that hear us, but owe us answers. More audits would only make those later, until all came
    /// too late to count. Forwarders would take theirs to the same line.
    fn origins_that_are_behind(&self, cx: &Context) -> Vec<LinkId> {
        let owes = |link: &LinkId| {
            let mut late = self.sent.values().filter(|it| cx.now - it.at > cx.interval / 8);
            late.any(|it| it.chunk.is_none() && it.awaited.get(link).is_some_and(|&left| left > 0))
        };
        let hearing = self.origins_heard.iter().filter(|&(_, &at)| cx.now - at < cx.interval * 2);
        hearing.map(|(&link, _)| link).filter(owes).collect()
    }

    /// Each subject gets one in turn. They come in lumps, since one blend can go to many.
    fn share_extras(&mut self, cx: &Context, plans: &mut [Plan]) {
        if cx.now >= self.extras.1 {
            let lump = (f64::from(EXTRAS) * cx.interval.as_secs_f64().min(1.0)).ceil() as u32;
            self.extras = (lump, cx.now + cx.interval / 2);
        }
        while self.extras.0 > 0 && plans.iter().any(|plan| !plan.extras.is_empty()) {
            for plan in &mut *plans {
                if self.extras.0 > 0
                    && let Some(reviewer) = plan.extras.pop()
                {
                    plan.to.push(reviewer);
                    let cost = if reviewer.is_holder { 1 } else { PASSED_ON_COST };
                    self.extras.0 = self.extras.0.saturating_sub(cost);
                }
            }
        }
    }

    fn may_narrow(&mut self, cx: &Context, link: LinkId, leads: u32) -> bool {
        (self.helper == Some(link)
            || self.leads.entry(link).or_default().take(cx.now, leads, cx.interval))
            && self.may_send(cx, link, cx.interval)
    }

    fn may_send(&mut self, cx: &Context, link: LinkId, debt_max: Duration) -> bool {
        self.allowances.entry(link).or_default().spend(cx.now, cx.interval / PER_LINK, debt_max)
    }

    fn blend(
        &mut self,
        cx: &mut Context,
        (subject, chunk): (Subject, Option<u32>),
        blocks: Vec<&Held>,
        to: Vec<(LinkId, bool)>,
    ) {
        if to.is_empty() {
            return;
        }
        let weigh =
            |held: &Held| (held.clone(), [(); 2].map(|()| cx.rng.audits.random_range(1..=255)));
        let blocks = blocks.into_iter().map(weigh).collect();
        let salt = cx.rng.audits.random();
        self.blending += 1;
        cx.work(Task::Blend(Recipe { subject, chunk, blocks, salt, to }));
    }
}

fn newest<'a>(blocks: impl Iterator<Item = &'a Held>) -> Arrival {
    blocks.map(Held::arrival).max().unwrap_or(0)
}
