//! Turns at the places that are kept for peers whom no origin answers.
//!
//! Nobody can prove that it is such a peer, so attackers say so too. They keep their links busy,
//! and win any race for a place that comes free. So those who are turned away stand in a line, in
//! which calling more often gains nothing, and whoever has stayed longest makes way for the first.

use std::collections::VecDeque;

use patchswarm_trust::PeerId;

use super::{Link, Mesh};
use crate::allowance::Allowance;
use crate::context::Context;
use crate::wire::Farewell;
use crate::{LinkId, Time};

/// Further places for such peers. Others can look elsewhere when we are full.
pub(super) const GUESTS_MAX: usize = 16;

/// It takes this many tickets to keep a peer out of the line.
const LINE_MAX: usize = 1024;

/// One that has not called for so many intervals has found another way, or has left.
const PATIENCE_INTERVALS: u32 = 16;

#[derive(Default)]
pub(super) struct Line {
    /// Oldest first.
    callers: VecDeque<Caller>,
    /// One an interval, so that a guest stays for as many intervals as there are places.
    invitations: Allowance,
}

struct Caller {
    peer: PeerId,
    called_at: Time,
    /// It is let in when it next calls.
    invited: bool,
}

impl Line {
    /// Notes the call, and says whether this peer's turn has come.
    fn has_turn(&mut self, cx: &Context, peer: PeerId) -> bool {
        self.callers.retain(|it| cx.now - it.called_at < cx.interval * PATIENCE_INTERVALS);
        if let Some(next) = self.callers.iter_mut().find(|caller| !caller.invited) {
            next.invited = self.invitations.take(cx.now, 1, cx.interval);
        }
        match self.callers.iter().position(|caller| caller.peer == peer) {
            Some(at) if self.callers[at].invited => return self.callers.remove(at).is_some(),
            Some(at) => self.callers[at].called_at = cx.now,
            None if self.callers.len() < LINE_MAX => {
                self.callers.push_back(Caller { peer, called_at: cx.now, invited: false });
            }
            None => {}
        }
        false
    }
}

impl Mesh {
    /// Whether a guest for whom there is no room has waited long enough to take another's place.
    pub(super) fn seat_guest(&mut self, cx: &mut Context, new: LinkId) -> bool {
        let guests = self.admitted().filter(|(_, link)| link.remote && !link.chosen);
        let oldest = guests.min_by_key(|(_, Link { opened_at, .. })| *opened_at).map(|(id, _)| id);
        let Some(oldest) = oldest else { return false };
        let has_turn = self.line.has_turn(cx, self.links[&new].peer);
        if has_turn {
            self.close(cx, oldest, Farewell::Full);
        }
        has_turn
    }
}
