//! Whom to ask next about one subject's blocks.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use patchswarm_trust::PeerId;
use rand::seq::SliceRandom;

use crate::context::Context;
use crate::store::Held;
use crate::{Arrival, LinkId, Role, Time};

/// So many neighbours are asked whatever the budget, so that one silent holder costs no time.
const FIRST: usize = 2;

/// A neighbour that may be sent an audit of some generation.
#[derive(Clone, Copy)]
pub(crate) struct Reviewer {
    pub(crate) link: LinkId,
    pub(crate) peer: PeerId,
    pub(crate) role: Role,
    /// It says that it holds the generation.
    pub(crate) is_holder: bool,
    /// Stamps come through it, so it leads to an origin, which holds everything.
    pub(crate) is_parent: bool,
    /// It says that it is nearer to an origin than we are.
    pub(crate) is_nearer: bool,
}

pub(super) struct Case {
    opened_at: Time,
    /// When it last went ahead of the other subjects.
    pub(super) led_at: Option<Time>,
    asked: BTreeMap<LinkId, Asked>,
    /// An origin has found nothing wrong up to this block.
    cleared: Arrival,
}

struct Asked {
    at: Time,
    as_holder: bool,
    /// The newest block that it was asked about, and the newest that it says is good.
    covers: Arrival,
    agrees: Arrival,
}

impl Reviewer {
    /// Lower is likelier to tell the truth: an origin always does, and seeders' tickets are scarce.
    pub(crate) fn rank(&self) -> [bool; 4] {
        [!self.is_holder, self.role != Role::Origin, self.role == Role::Player, !self.is_parent]
    }
}

impl Case {
    pub(super) fn new(now: Time) -> Self {
        Self { opened_at: now, led_at: None, asked: BTreeMap::new(), cleared: 0 }
    }

    pub(super) fn asked_at(&self) -> Option<Time> {
        self.asked.values().map(|it| it.at).max()
    }

    /// Who must be asked now, and who else should be, the most deserving last. If a block
    /// `has_failed` a check already, whoever agrees is lying.
    pub(super) fn due(
        &self,
        cx: &mut Context,
        (waiting, has_failed): (&[(&Held, bool)], bool),
        mut reviewers: Vec<Reviewer>,
        helper: Option<LinkId>,
    ) -> (Vec<Reviewer>, Vec<Reviewer>) {
        let overdue = || waiting.iter().filter(|it| it.1).map(|it| it.0);
        let newest = overdue().map(Held::arrival).max().unwrap_or(0);
        if newest <= self.cleared {
            return Default::default();
        }
        let has_signed = |it: &Reviewer| overdue().any(|held| held.header().signer() == it.peer);
        reviewers.retain(|it| overdue().any(|held| held.header().signer() != it.peer));
        reviewers.sort_by_cached_key(|it| (Some(it.link) != helper, it.rank(), has_signed(it)));

        let agrees = |it: &Reviewer| self.asked.get(&it.link).is_some_and(|it| it.agrees >= newest);
        let is_vouched_for =
            !has_failed && reviewers.iter().any(|it| agrees(it) && !has_signed(it));
        let is_due = |it: &Reviewer| {
            let Some(asked) = self.asked.get(&it.link) else { return true };
            let pause = match (agrees(it), it.is_holder, is_vouched_for) {
                (true, ..) => cx.interval * 8,
                (false, false, true) => cx.interval * 2,
                _ => cx.interval / 2,
            };
            asked.covers < newest || (it.is_holder && !asked.as_holder) || cx.now - asked.at > pause
        };
        // A key that is only a little late should cost little.
        let is_early =
            cx.now - self.opened_at < cx.interval / 8 && reviewers.iter().any(|it| it.is_holder);
        // So should one whose origin is about to answer. Only the first are asked meanwhile, so only they count.
        let is_origin = |it: &&Reviewer| it.is_holder && it.role == Role::Origin;
        let awaits_origin = reviewers.iter().take(FIRST).filter(is_origin).any(|it| {
            self.asked.get(&it.link).is_none_or(|asked| {
                asked.agrees >= asked.covers || cx.now - asked.at < cx.interval / 4
            })
        });
        let is_early = is_early || awaits_origin;
        let has_origin = reviewers.iter().any(|it| is_origin(&it));
        // Forwarders would mostly take it to the same origin, whose line the whole swarm shares.
        reviewers.retain(|it| it.is_holder || !awaits_origin);
        let mut extras = reviewers.split_off(reviewers.len().min(FIRST));
        // Stamps show where a parent leads, whereas any colluder can say that it is a holder.
        reviewers.extend(extras.extract_if(.., |it| it.is_parent && (has_failed || !is_early)));
        // Seeders are few, so a few that lie must not use up the budget ahead of one that does not.
        let is_seeder = |it: &mut Reviewer| it.is_holder && it.role == Role::Seeder;
        if !is_early {
            reviewers.extend(extras.extract_if(.., is_seeder));
        }
        // One that has just decoded the generation may be the only true holder among many that say so.
        let is_new_holder = |it: &mut Reviewer| {
            it.is_holder && self.asked.get(&it.link).is_some_and(|asked| !asked.as_holder)
        };
        reviewers.extend(extras.extract_if(.., is_new_holder));
        extras.retain(|it| !is_early && is_due(it));
        reviewers.retain(is_due);
        extras.shuffle(&mut cx.rng.audits);
        extras.sort_by_key(|it| Reverse((self.asked.get(&it.link).map(|it| it.at), it.rank())));
        // An origin can be slow, but unlike a seeder it never lies.
        if has_origin && !has_failed {
            let mut forwarded = self.asked.values().filter(|it| !it.as_holder);
            let is_soon = forwarded.any(|it| cx.now - it.at < cx.interval);
            let next = extras.iter().rfind(|it| !it.is_holder && !is_soon).map(|it| it.link);
            extras.retain(|it| it.is_holder || Some(it.link) == next);
        }
        (reviewers, extras)
    }

    pub(super) fn asking(&mut self, at: Time, reviewers: &[Reviewer], covers: Arrival) {
        for it in reviewers {
            self.asked.insert(it.link, Asked { at, as_holder: it.is_holder, covers, agrees: 0 });
        }
    }

    pub(super) fn agreed(&mut self, link: LinkId, is_origin: bool, covers: Arrival) {
        self.asked.entry(link).and_modify(|it| it.agrees = it.agrees.max(covers));
        if is_origin {
            self.cleared = self.cleared.max(covers);
        }
    }

    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.asked.remove(&link);
    }
}
