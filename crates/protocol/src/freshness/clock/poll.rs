//! Our neighbours' clocks. They decide whether an origin doubts its own. To anyone else they are
//! only a reason to ask an origin, since all of them may be lying.

use std::collections::BTreeMap;

use patchswarm_trust::TimeBounds;

use super::{own_offset, skew_ms};
use crate::context::Context;
use crate::time::Allowance;
use crate::wire::Status;
use crate::{Event, LinkId, Role};

/// An origin's own clock counts as this many neighbours', so that one or two cannot outvote it.
const OWN_VOTES: usize = 2;

#[derive(Default)]
pub(crate) struct Poll {
    votes: BTreeMap<LinkId, Vote>,
    alarms: Allowance,
    /// Whether they outvote us.
    doubted: bool,
}

struct Vote {
    role: Role,
    bounds: TimeBounds,
    /// The neighbour said how recent its word is. An origin counts no other vote.
    is_dated: bool,
    /// Its monotonic clock is at least this far ahead of ours.
    uptime_lead: i64,
}

impl Poll {
    /// Says whether the neighbour's clock has leapt ahead of ours, as it would if ours had stood
    /// still. Only a stamp can tell, and a liar gets us to ask for no more than two an interval.
    pub(crate) fn heard(&mut self, cx: &Context, link: LinkId, role: Role, said: &Status) -> bool {
        let (now, signed) = (cx.now.millis(), |ms: u64| ms.min(1 << 56) as i64);
        let mut bounds =
            TimeBounds::new([said.wall_ms; 2], said.your_uptime_ms.map_or(now, signed), now);
        let old = self.votes.get(&link);
        let leapt = old.is_some_and(|old| old.bounds.is_behind(bounds));
        if let Some(old) = old.filter(|old| old.is_dated) {
            bounds = bounds.narrowed_by(old.bounds);
        }
        let (is_dated, uptime_lead) = (said.your_uptime_ms.is_some(), signed(said.uptime_ms) - now);
        self.votes.insert(link, Vote { role, bounds, is_dated, uptime_lead });
        leapt && self.alarms.take(cx.now, 2, cx.interval)
    }

    /// The least that this neighbour's monotonic clock can read now, once it has told us.
    pub(crate) fn uptime_of(&self, cx: &Context, link: LinkId) -> Option<u64> {
        Some((self.votes.get(&link)?.uptime_lead + cx.now.millis()) as u64)
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.votes.remove(&link);
    }

    /// Whether a quarter of our neighbours tell another time.
    pub(crate) fn is_disputed(&self, cx: &Context) -> bool {
        4 * self.votes.values().filter(|vote| vote.dissents(cx)).count() >= self.votes.len().max(1)
    }

    /// The span that the true time lies in, if either we are right or the neighbours
    /// that outvote us are within the allowed skew.
    pub(crate) fn time_span(&self, cx: &Context) -> (u64, u64) {
        let Some(median) = self.outvoted_by(cx) else { return (cx.wall_ms, cx.wall_ms) };
        let theirs = |margin: i64| (median + cx.now.millis() + margin).max(0) as u64;
        (cx.wall_ms.min(theirs(-skew_ms(cx))), cx.wall_ms.max(theirs(skew_ms(cx))))
    }

    /// An origin's neighbours that have fallen silent, if its clock is in dispute. Their votes
    /// may be from before a freeze, and would then count for the wrong side.
    pub(crate) fn stale_voters(
        &self,
        cx: &Context,
        is_live: impl Fn(LinkId) -> bool,
    ) -> Vec<LinkId> {
        let (live, silent): (Vec<_>, Vec<_>) = self.counted(cx).partition(|it| is_live(*it.0));
        let dissenting = live.iter().filter(|(_, vote)| vote.dissents(cx)).count();
        let is_disputed = self.doubted || (dissenting > 0 && 2 * dissenting >= live.len());
        silent.into_iter().filter(|_| is_disputed).map(|(&link, _)| link).collect()
    }

    /// Says whether the verdict changed.
    pub(super) fn judge(&mut self, cx: &mut Context) -> bool {
        let error = self.outvoted_by(cx).map(|median| own_offset(cx) - median);
        let changed = std::mem::replace(&mut self.doubted, error.is_some()) != self.doubted;
        if changed {
            cx.report(error.map_or(Event::Admitted, |error_ms| Event::Doubted { error_ms }));
        }
        changed
    }

    fn counted(&self, cx: &Context) -> impl Iterator<Item = (&LinkId, &Vote)> {
        self.votes.iter().filter(|(_, vote)| vote.is_dated && cx.role == Role::Origin)
    }

    /// The median of all votes, if ours is too far from it and no better witness bears us out.
    /// Anyone can be a player, so another origin, or most of our seeders, outweigh them all.
    fn outvoted_by(&self, cx: &Context) -> Option<i64> {
        let of = |role| self.counted(cx).map(|it| it.1).filter(move |vote| vote.role == role);
        let agreeing = |role| of(role).filter(|vote| !vote.dissents(cx)).count();
        if agreeing(Role::Origin) > 0 || 2 * agreeing(Role::Seeder) > of(Role::Seeder).count() {
            return None;
        }
        let own = own_offset(cx);
        let votes = self.counted(cx).map(|(_, vote)| vote.bounds.nearest(own));
        let mut votes: Vec<i64> = votes.chain([own; OWN_VOTES]).collect();
        votes.sort_unstable();
        let median = own.clamp(votes[(votes.len() - 1) / 2], votes[votes.len() / 2]);
        ((median - own).abs() > skew_ms(cx)).then_some(median)
    }
}

impl Vote {
    fn dissents(&self, cx: &Context) -> bool {
        self.bounds.error(own_offset(cx)).abs() > skew_ms(cx)
    }
}
