//! What one neighbour has said about the time, and how far that can still be relied on.

use std::time::Duration;

use patchswarm_trust::{PeerId, TimeBounds};

use super::{STEP_MIN_MS, own_offset, skew_ms};
use crate::context::Context;
use crate::mesh::Neighbour;
use crate::wire::Status;
use crate::{Role, Time};

/// In a recount, a neighbour has its round trip and an interval divided by this to speak.
const ANSWER_DIVISOR: u32 = 3;

#[derive(Clone, Copy)]
pub(super) struct Vote {
    pub(super) peer: PeerId,
    pub(super) role: Role,
    pub(super) bounds: TimeBounds,
    /// The neighbour said how recent its word is. An origin counts no other vote.
    pub(super) is_dated: bool,
    /// Its monotonic clock is at least this far ahead of ours.
    pub(super) uptime_lead: i64,
    /// Its wall clock less its monotonic one, which only a step or a restart changes.
    its_offset: i64,
    /// Both its clocks have leapt ahead of ours together. Unless it lies, we were frozen.
    pub(super) has_outrun: bool,
    /// It told our time, until both its clocks fell behind at a stroke. It has no vote until it is set.
    pub(super) was_frozen: bool,
    /// It says that the neighbours behind it agree.
    pub(super) is_seconded: bool,
    /// It says that a time service keeps its clock.
    pub(super) is_synchronised: bool,
    pub(super) heard_at: Time,
    pub(super) round_trip: Duration,
    /// When it began to tell another time than ours, if it still did with its last word.
    pub(super) dissented_at: Option<Time>,
    /// It has been asked to vote again, and has not yet.
    asked_at: Option<Time>,
    /// When it last sent anything at all.
    pub(super) spoke_at: Time,
}

impl Vote {
    /// `old` is the same neighbour's last.
    pub(super) fn new(cx: &Context, from: Neighbour, said: &Status, old: Option<Self>) -> Self {
        let (now, signed) = (cx.now.millis(), |ms: u64| ms.min(1 << 56) as i64);
        let asked = said.your_uptime_ms.map_or(now, signed).min(now);
        let bounds = TimeBounds::new([said.wall_ms; 2], asked, now);
        let dated = old.filter(|old| old.is_dated);
        let vote = Self {
            peer: from.peer,
            role: from.role,
            bounds: dated.map_or(bounds, |old| bounds.narrowed_by(old.bounds)),
            is_dated: said.your_uptime_ms.is_some(),
            uptime_lead: signed(said.uptime_ms) - now,
            its_offset: signed(said.wall_ms) - signed(said.uptime_ms),
            has_outrun: false,
            was_frozen: false,
            is_seconded: false,
            is_synchronised: false,
            heard_at: cx.now,
            round_trip: Duration::from_millis((now - asked) as u64),
            dissented_at: None,
            asked_at: None,
            spoke_at: cx.now,
        };
        let since = old.and_then(|old| old.dissented_at).unwrap_or(cx.now);
        let was_frozen = dated.is_some_and(|old| vote.has_stood_still(cx, &old));
        Self { dissented_at: vote.dissents(cx).then_some(since), was_frozen, ..vote }
    }

    fn has_stood_still(&self, cx: &Context, old: &Self) -> bool {
        let lost = self.bounds.error(old.bounds.nearest(own_offset(cx)));
        self.is_unstepped_since(old)
            && self.dissents(cx)
            && (old.was_frozen || (old.dissented_at.is_none() && lost > skew_ms(cx)))
    }

    fn is_unstepped_since(&self, earlier: &Self) -> bool {
        (self.its_offset - earlier.its_offset).abs() <= STEP_MIN_MS
    }

    /// Whether this is the clock of that `earlier` vote, not stepped since, and yet ahead of where it was.
    pub(super) fn outruns(&self, earlier: &Self) -> bool {
        self.is_unstepped_since(earlier)
            && (earlier.has_outrun || (earlier.is_dated && earlier.bounds.is_behind(self.bounds)))
    }

    pub(super) fn dissents(&self, cx: &Context) -> bool {
        self.bounds.error(own_offset(cx)).abs() > skew_ms(cx)
    }

    /// Whether it dissents in the way that a freeze of ours would make it.
    pub(super) fn is_ahead(&self, cx: &Context) -> bool {
        self.bounds.error(own_offset(cx)) < -skew_ms(cx)
    }

    /// Whether it speaks against a synchronised clock: it has seen us frozen, or somebody looks after
    /// its own clock too.
    pub(super) fn impugns_a_time_service(&self, cx: &Context) -> bool {
        let is_kept = self.is_synchronised || self.role == Role::Origin;
        (self.is_ahead(cx) && self.has_outrun) || (self.dissents(cx) && is_kept)
    }

    /// A player has told our time all along. A server may share our time service, or our freeze.
    pub(super) fn bears_out_a_time_service(&self, cx: &Context) -> bool {
        self.role == Role::Player && !self.has_outrun && !self.dissents(cx)
    }

    /// Says whether the neighbour has to be asked. A dissent since our last step stands.
    pub(super) fn ask_again(&mut self, cx: &Context) -> bool {
        let is_needed = self.is_dated && self.asked_at.is_none() && self.dissented_at.is_none();
        if is_needed {
            self.asked_at = Some(cx.now);
        }
        is_needed
    }

    pub(super) fn is_awaited(&self, cx: &Context) -> bool {
        self.asked_at.is_some() && self.counts(cx)
    }

    /// A neighbour speaks every `9T/8`. The word of one that does not may be from before a freeze.
    pub(super) fn is_live(&self, cx: &Context) -> bool {
        cx.now - self.spoke_at < cx.interval * 5 / 4
    }

    /// One that is asked and stays silent may have gone while we were frozen.
    pub(super) fn counts(&self, cx: &Context) -> bool {
        let patience = self.round_trip + cx.interval / ANSWER_DIVISOR;
        self.is_dated && self.asked_at.is_none_or(|at| cx.now - at.max(self.spoke_at) < patience)
    }
}
