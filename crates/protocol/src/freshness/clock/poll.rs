//! What an origin's neighbours make of its clock. They can only widen the time that it claims.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{own_ms, signed, skew_ms};
use crate::context::Context;
use crate::{Event, LinkId, Role, Time};

/// An origin's own clock counts as this many neighbours', so that one or two cannot outvote it.
const OWN_VOTES: usize = 2;

/// A node judges its clock at every tick, so a gap longer than this is never just idleness.
const STALL_MIN: Duration = Duration::from_millis(200);

/// Time enough to read the messages that queued up during a stall.
const BACKLOG: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Poll {
    /// Each neighbour's wall clock, less our monotonic one.
    votes: BTreeMap<LinkId, (Role, i64)>,
    /// When we last ran, and until when we read what waited out a stall.
    ran_at: Time,
    backlog_until: Time,
    /// Whether they outvote us.
    doubted: bool,
}

impl Poll {
    pub(crate) fn heard(&mut self, cx: &Context, link: LinkId, role: Role, wall_ms: u64) {
        if cx.role != Role::Origin {
            return;
        }
        self.notice_stall(cx);
        // A vote that waited for us looks behind by as much, and would stand if its sender paused.
        if cx.now >= self.backlog_until || !self.votes.contains_key(&link) {
            self.votes.insert(link, (role, signed(wall_ms) - cx.now.millis()));
        }
    }

    fn notice_stall(&mut self, cx: &Context) {
        let gap = cx.now - std::mem::replace(&mut self.ran_at, cx.now);
        if gap > cx.manifest.terms().max_skew.max(STALL_MIN) {
            self.backlog_until = cx.now + BACKLOG;
        }
    }

    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.votes.remove(&link);
    }

    /// The span that the true time lies in, if either we are right or the neighbours
    /// that outvote us are within the allowed skew.
    pub(crate) fn claim(&self, cx: &Context) -> (u64, u64) {
        let Some(median) = self.outvoted_by(cx) else { return (cx.wall_ms, cx.wall_ms) };
        let theirs = |margin: i64| (median + cx.now.millis() + margin).max(0) as u64;
        (cx.wall_ms.min(theirs(-skew_ms(cx))), cx.wall_ms.max(theirs(skew_ms(cx))))
    }

    /// The neighbours that have fallen silent, if our clock is in dispute. Their votes
    /// may be from before a freeze, and would then count for the wrong side.
    pub(crate) fn stale_voters(
        &self,
        cx: &Context,
        is_live: impl Fn(LinkId) -> bool,
    ) -> Vec<LinkId> {
        let own = own_ms(cx);
        let (live, silent): (Vec<LinkId>, _) = self.votes.keys().partition(|&&link| is_live(link));
        let dissents = |link: &&LinkId| (self.votes[link].1 - own).abs() > skew_ms(cx);
        let dissenting = live.iter().filter(dissents).count();
        let is_disputed = self.doubted || (dissenting > 0 && 2 * dissenting >= live.len());
        if is_disputed && cx.now >= self.backlog_until { silent } else { Vec::new() }
    }

    /// Says whether the verdict changed.
    pub(super) fn judge(&mut self, cx: &mut Context) -> bool {
        self.notice_stall(cx);
        let error = self.outvoted_by(cx).map(|median| own_ms(cx) - median);
        let changed = std::mem::replace(&mut self.doubted, error.is_some()) != self.doubted;
        if changed {
            cx.report(error.map_or(Event::Admitted, |error_ms| Event::Doubted { error_ms }));
        }
        changed
    }

    /// The median of all votes, if ours is too far from it and no better witness bears us out.
    /// Anyone can be a player, so another origin, or most of our seeders, outweigh them all.
    fn outvoted_by(&self, cx: &Context) -> Option<i64> {
        let own = own_ms(cx);
        let agrees = |vote: i64| (vote - own).abs() <= skew_ms(cx);
        let of = |wanted| self.votes.values().filter(move |&&(role, _)| role == wanted);
        let agreeing = |role| of(role).filter(|&&(_, vote)| agrees(vote)).count();
        if agreeing(Role::Origin) > 0 || 2 * agreeing(Role::Seeder) > of(Role::Seeder).count() {
            return None;
        }
        let votes = self.votes.values().map(|&(_, vote)| vote);
        let mut votes: Vec<i64> = votes.chain([own; OWN_VOTES]).collect();
        votes.sort_unstable();
        let median = own.clamp(votes[(votes.len() - 1) / 2], votes[votes.len() / 2]);
        (!agrees(median)).then_some(median)
    }
}
