//! The last votes of an origin's former neighbours.

use std::collections::VecDeque;

use patchswarm_trust::{PeerId, slew_max};

use super::vote::Vote;
use super::{own_offset, skew_ms};
use crate::Role;
use crate::context::Context;

const DEPARTED_MAX: usize = 256;

/// One alone may have run on the origin's own machine.
const BACKERS_MIN: usize = 2;

/// One for each key, oldest first.
#[derive(Default)]
pub(super) struct Departed(VecDeque<Vote>);

impl Departed {
    pub(super) fn add(&mut self, vote: Vote) {
        self.0.retain(|old| old.peer != vote.peer);
        self.0.push_back(vote);
        self.0.drain(..self.0.len().saturating_sub(DEPARTED_MAX));
    }

    /// A long freeze ends every link, and their voters may come back.
    pub(super) fn vote_of(&self, peer: PeerId) -> Option<&Vote> {
        self.0.iter().find(|vote| vote.peer == peer)
    }

    /// Whether most of the players among them told the origin's time, and no freeze or drift of the
    /// origin's since then can account for this `dissent`. Their leaving has then made it no more credible.
    pub(super) fn refute(&self, cx: &Context, dissent: &Vote) -> bool {
        // Right after a thaw, words are read that were said before it.
        let is_later = |vote: &Vote| {
            !dissent.has_outrun
                && dissent.dissented_at.is_some_and(|at| vote.heard_at > at + cx.interval / 2)
        };
        let bears = |vote: &&Vote| {
            vote.role == Role::Player
                && vote.peer != dissent.peer
                && (!dissent.is_ahead(cx) || is_later(vote))
        };
        let players = || self.0.iter().filter(bears);
        let excess = dissent.bounds.error(own_offset(cx)).abs() - skew_ms(cx);
        let is_recent = |vote: &Vote| slew_max(cx.now.millis() - vote.heard_at.millis()) < excess;
        let backers = players().filter(|vote| !vote.dissents(cx) && is_recent(vote)).count();
        backers >= BACKERS_MIN && 2 * backers > players().count()
    }
}
