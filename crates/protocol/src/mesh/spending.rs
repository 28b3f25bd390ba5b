//! The one rule for when a peer may spend on a new link. See journal/spending-on-links.md.
//!
//! Silence may mean a cut, or a machine without processor time: ours, a neighbour's or an origin's. A peer
//! cannot tell which. But across a cut its dials go unanswered and cost nobody else anything, while each one
//! that is answered takes both ends' time from keys, proofs and blocks. So it is the answered dials that have
//! a budget. It holds enough for a quick search after a cut, and refills slowly, so whoever is starved, and for
//! however long, a swarm's handshakes grow only with its size.

use std::time::Duration;

use super::near_contacts::NEAR_NAMED;
use super::{LINKS_MIN, Mesh};
use crate::Role;
use crate::context::Context;

/// The budget, in key intervals. An answered dial takes one of them, or more if we lack processor time.
const BUDGET: u32 = 24;
const PRICE_WHEN_BUSY: u32 = 4;

/// So many links of our own choosing are not all to attackers. A peer that has them, and so many in all, searches
/// no further, or a region that is cut off would never stop changing its links.
pub(super) const CHOSEN_ENOUGH: usize = 12;
pub(super) const LINKS_ENOUGH: usize = Role::Player.links_max() * 3 / 4;

/// A peer that knows of fewer peers than this is in a swarm too small to swamp anyone.
pub(super) const CROWD_KNOWN: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// More or better neighbours, while the ones that we have will do.
    Improve,
    /// One that we or it may not do without: it has not answered, it is stranded, or no blocks come.
    Rescue,
    /// One that only may lead somewhere, or a second link to a neighbour that is silent.
    Search,
}

impl Mesh {
    /// What such a dial takes from the budget if it is answered, or `None` if it must wait.
    pub(super) fn price(&self, cx: &Context, purpose: Purpose) -> Option<Duration> {
        let is_busy = cx.lacks_processor();
        // A seeder may be the first of a fleet.
        let is_among_few = !cx.is_source() && self.book.len() < CROWD_KNOWN;
        if !is_busy && (purpose != Purpose::Search || is_among_few) {
            return Some(Duration::ZERO);
        }
        // Only the links that we asked for count, since attackers can fill the rest.
        let ours = self.admitted().filter(|(_, it)| it.is_ours() && it.role != Some(Role::Origin));
        let hopes = self.dialler.under_way(cx).filter(|dial| dial.want.is_some());
        if ours.take(LINKS_MIN).count() + hopes.count() < LINKS_MIN {
            return Some(Duration::ZERO);
        }
        let price = cx.interval * if is_busy { PRICE_WHEN_BUSY } else { 1 };
        let has_room = self.dialler.committed(cx) + price <= cx.interval * BUDGET;
        (has_room && purpose != Purpose::Improve).then_some(price)
    }

    /// Whether we have so many links that a search would only take places from others. Silent ones count while we
    /// lack processor time. So they do at a server that hears enough others, since servers are slow together.
    pub(super) fn is_sated(&self, cx: &Context) -> bool {
        let chosen = |or_silent: bool| {
            let links = || self.admitted().filter(|(_, it)| or_silent || it.is_live(cx));
            let count = |near| links().filter(|(_, it)| it.chosen && it.is_near == near).count();
            count(false) + count(true).min(NEAR_NAMED)
        };
        let excuses_silence =
            || cx.lacks_processor() || (cx.is_source() && chosen(false) >= LINKS_MIN);
        self.count() >= LINKS_ENOUGH && chosen(excuses_silence()) >= CHOSEN_ENOUGH
    }

    /// Dials that were answered after we had stopped counting on them may have overdrawn the budget.
    pub(super) fn pay_for_answer(&mut self, cx: &Context, price: Duration) {
        self.dialler.unanswered /= 2;
        self.dialler.spent.charge(cx.now, price);
        self.dialler.spent.forgive_beyond(cx.now, cx.interval * BUDGET);
    }
}
