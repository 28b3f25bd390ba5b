//! Which address to dial next.

use patchswarm_trust::PeerId;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::eviction::GOSSIP_KEPT;
use super::{Book, Entry, Key};
use crate::Time;
use crate::context::Context;
use crate::mesh::history::{Outcome, Urgency};
use crate::wire::Contact;

impl Book {
    /// Draws the likeliest contact to dial: the untried first, then the lowest in `order`.
    ///
    /// Half the draws pick an introducer first, so that attackers who name only each other get
    /// one share of our dials each, however many addresses they name.
    pub(in crate::mesh) fn draw_best<K: Ord>(
        &mut self,
        cx: &mut Context,
        urgency: Urgency,
        suits: impl Fn(&Context, &Entry) -> bool,
        order: impl Fn(&Entry) -> K,
    ) -> Option<Contact> {
        let mut due = self.due(cx, urgency, suits);
        let doubt =
            |entry: &Entry| (entry.history.outcome != Outcome::Untried, entry.history.failures);
        let least = due.iter().map(|entry| doubt(entry)).min()?;
        due.retain(|entry| doubt(entry) == least);
        if cx.rng.mesh.random() {
            let mut introducers: Vec<PeerId> = due.iter().map(|entry| *entry.introducer).collect();
            introducers.sort_unstable();
            introducers.dedup();
            let introducer = *introducers.choose(&mut cx.rng.mesh)?;
            due.retain(|entry| *entry.introducer == introducer);
        }
        due.shuffle(&mut cx.rng.mesh);
        let key = due.into_iter().min_by_key(|entry| order(entry))?.key();
        self.dial(cx.now, key)
    }

    /// Goes round all the contacts, those that answered last time first. Two draws in three go to
    /// those that are known to take calls, so fresh gossip cannot keep us from the one way back.
    /// But not to one that has only just failed, or a few dead ones would keep us from all the others.
    /// In a flood of unproven contacts, half of the remaining draws pass those over.
    pub(in crate::mesh) fn draw_in_turn(
        &mut self,
        cx: &mut Context,
        urgency: Urgency,
        suits: impl Fn(&Context, &Entry) -> bool,
    ) -> Option<Contact> {
        let mut due = self.due(cx, urgency, suits);
        due.shuffle(&mut cx.rng.mesh);
        let reachable = !due.is_empty() && cx.rng.mesh.random_ratio(2, 3);
        let is_flooded = due.iter().filter(|it| it.is_unproven()).count() >= GOSSIP_KEPT;
        let is_wary = is_flooded && cx.rng.mesh.random();
        let next = due.into_iter().min_by_key(|entry @ Entry { history, calls_owed, .. }| {
            let has_answered = matches!(history.outcome, Outcome::Linked | Outcome::Full);
            let due_at = history.due_at(cx, urgency, 1);
            let is_pressing =
                history.reachable && (has_answered || cx.now - due_at >= cx.interval / 4);
            let is_news = *calls_owed > 0 && history.outcome == Outcome::Untried;
            let is_passed_over = if reachable { !is_pressing } else { history.reachable };
            (is_passed_over, is_wary && entry.is_unproven(), !has_answered, !is_news, due_at)
        });
        self.dial(cx.now, next?.key())
    }

    fn due(
        &self,
        cx: &Context,
        urgency: Urgency,
        suits: impl Fn(&Context, &Entry) -> bool,
    ) -> Vec<&Entry> {
        let is_due = |entry: &&Entry| {
            suits(cx, entry)
                && entry.history.due_at(cx, urgency, 1) <= cx.now
                && (entry.contact.address.home.is_some()
                    || entry.may_dial_directly(&self.introducers))
        };
        self.entries.values().filter(is_due).collect()
    }

    fn dial(&mut self, now: Time, key: Key) -> Option<Contact> {
        let entry = self.entries.get_mut(&key)?;
        let mut contact = entry.contact;
        contact.address.direct.take_if(|_| !entry.may_dial_directly(&self.introducers));
        if let Some(address) = contact.address.direct.filter(|_| entry.is_gossip) {
            self.introducers.dialled(&entry.introducer, address);
        }
        (entry.is_prepaid, entry.calls_owed) = (false, entry.calls_owed.saturating_sub(1));
        entry.history.record(now, Outcome::Silent);
        Some(contact)
    }
}
