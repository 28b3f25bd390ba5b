//! A bounded sample of the swarm's addresses.

mod eviction;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use patchswarm_trust::PeerId;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use self::eviction::GOSSIP_KEPT;
use super::gossip::Introducers;
use super::history::{History, Outcome, Urgency};
use crate::Time;
use crate::context::Context;
use crate::wire::Contact;

/// Enough that a region cut off from the rest still finds itself.
const ENTRIES_MAX: usize = 256;

/// A peer may have moved since we met it or an origin named it, or whoever says so may be wrong. So
/// it can have two entries, which are dialled on their own accounts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Slot {
    Main,
    Rumour,
}

type Key = (PeerId, Slot);

fn keys(peer: &PeerId) -> RangeInclusive<Key> {
    (*peer, Slot::Main)..=(*peer, Slot::Rumour)
}

#[derive(Default)]
pub(super) struct Book {
    entries: BTreeMap<Key, Entry>,
    pub(super) introducers: Introducers,
}

pub(super) struct Entry {
    pub(super) contact: Contact,
    slot: Slot,
    pub(super) history: History,
    /// An origin has named it as near to us.
    pub(super) is_near: bool,
    /// An origin has named it at all, so it can reach one.
    pub(super) is_known_to_origin: bool,
    /// Whose word this is. Ourselves, once we have met it.
    introducer: PeerId,
    /// The introducer is neither an origin nor we ourselves, so it answers for our dials.
    is_gossip: bool,
    /// It is gossip that an origin has handed on, having charged its source for one dial.
    is_prepaid: bool,
    /// We know of it only because a neighbour said, unasked, that it was stranded.
    is_unasked: bool,
    /// It may lie across a cut, so we call it up to so many more times.
    pub(super) calls_owed: u8,
}

impl Entry {
    fn key(&self) -> Key {
        (self.contact.peer, self.slot)
    }

    fn is_doubted_by(&self, other: &Contact) -> bool {
        self.history.failures > 0 && self.contact != *other
    }

    fn lacks_address_of(&self, other: &Contact) -> bool {
        other.address.direct.is_some_and(|it| self.contact.address.direct != Some(it))
    }

    fn may_dial_directly(&self, introducers: &Introducers) -> bool {
        let direct = self.contact.address.direct.filter(|_| self.is_gossip && !self.is_prepaid);
        direct.is_none_or(|address| introducers.may_dial(&self.introducer, address))
    }
}

impl Book {
    pub(super) fn get(&self, peer: &PeerId) -> Option<&Contact> {
        self.entries.get(&(*peer, Slot::Main)).map(|entry| &entry.contact)
    }

    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    /// After a restart all contacts count as our own, so gossip keeps only its relay.
    pub(super) fn worth_keeping(&self) -> impl Iterator<Item = Contact> {
        self.entries.values().filter_map(|entry| {
            let mut contact = entry.contact;
            let is_stripped = contact.address.direct.take_if(|_| entry.is_gossip).is_some();
            (!is_stripped || contact.address.home.is_some()).then_some(contact)
        })
    }

    /// Those whose addresses are not gossip, and that may take calls. We pass on no gossip, or our
    /// bytes would pay for the dials that a liar aims at a third party.
    pub(super) fn worth_naming(&self) -> impl Iterator<Item = Contact> {
        let takes_calls = |it: &Entry| it.history.reachable || it.contact.address.home.is_none();
        self.entries
            .values()
            .filter(move |it| !it.is_gossip && takes_calls(it))
            .map(|it| it.contact)
    }

    pub(super) fn greeted_by(&mut self, introducer: PeerId) {
        if self.introducers.len() >= ENTRIES_MAX * 2 {
            self.introducers.retain(|peer| self.entries.values().any(|it| it.introducer == *peer));
        }
        self.introducers.greeted(introducer);
    }

    pub(super) fn answered_from(&mut self, peer: &PeerId, address: SocketAddr) {
        for (_, entry) in self.entries.range(keys(peer)) {
            self.introducers.answered(&entry.introducer, address);
        }
    }

    /// The launcher's word, or one from before a restart. Either may be out of date, so both stand.
    pub(super) fn insert_given(&mut self, cx: &mut Context, contact: Contact) {
        let main = self.entries.get(&(contact.peer, Slot::Main));
        if main.is_some_and(|it| it.lacks_address_of(&contact)) {
            self.entries.remove(&(contact.peer, Slot::Rumour));
            self.add(cx, contact, Slot::Rumour, cx.id);
        } else {
            self.insert(cx, contact, cx.id);
        }
    }

    /// Another's word. Nothing replaces an address that we saw, but once that has failed an origin's
    /// word stands beside it. Gossip never replaces an origin's word, and an origin's replaces gossip.
    /// Otherwise the old address must have failed.
    pub(super) fn insert(&mut self, cx: &mut Context, contact: Contact, introducer: PeerId) {
        if contact.peer == cx.id || cx.manifest.origin_index(&contact.peer).is_some() {
            return;
        }
        let is_known_to_origin = cx.manifest.origin_index(&introducer).is_some();
        let is_gossip = introducer != cx.id && !is_known_to_origin;
        let mut key = (contact.peer, Slot::Main);
        if let Some(main) = self.entries.get(&key).filter(|it| is_gossip && !it.is_gossip) {
            if main.introducer == cx.id || !main.is_doubted_by(&contact) {
                return;
            }
            key.1 = Slot::Rumour;
        }
        if let Some(main) = self.entries.get_mut(&key).filter(|it| it.introducer == cx.id)
            && is_known_to_origin
            && main.history.failures > 0
            && main.lacks_address_of(&contact)
        {
            (main.is_known_to_origin, main.is_unasked) = (true, false);
            key.1 = Slot::Rumour;
        }
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.is_known_to_origin |= is_known_to_origin;
            entry.is_unasked = false;
            let has_failed = entry.is_doubted_by(&contact);
            let is_better = entry.is_gossip && is_known_to_origin;
            if entry.introducer != cx.id
                && (has_failed || is_better || !entry.may_dial_directly(&self.introducers))
            {
                // An origin can name a newcomer before that has found its home. No dial could get
                // through its NAT then, so the failure says nothing of the next.
                let has_new_home =
                    entry.contact.address.home.is_none() && contact.address.home.is_some();
                if has_failed && (has_new_home || is_better) && !is_gossip {
                    entry.history = History::default();
                }
                *entry = Entry { contact, introducer, is_gossip, is_prepaid: false, ..*entry };
            }
            return;
        }
        self.add(cx, contact, key.1, introducer);
    }

    fn add(&mut self, cx: &mut Context, contact: Contact, slot: Slot, introducer: PeerId) {
        if self.entries.len() >= ENTRIES_MAX {
            self.evict(cx);
        }
        let is_known_to_origin = cx.manifest.origin_index(&introducer).is_some();
        let mut history = History::default();
        history.reachable = introducer == cx.id;
        let entry = Entry {
            contact,
            slot,
            history,
            is_near: false,
            is_known_to_origin,
            introducer,
            is_gossip: introducer != cx.id && !is_known_to_origin,
            is_prepaid: false,
            is_unasked: false,
            calls_owed: 0,
        };
        self.entries.insert(entry.key(), entry);
    }

    /// Nobody answers for any dial but the first, so it stands as its own introducer.
    pub(super) fn insert_prepaid(&mut self, cx: &mut Context, contact: Contact) {
        self.insert_unasked(cx, contact, contact.peer);
        for entry in self.entries_of(&contact.peer) {
            if entry.contact.address.direct == contact.address.direct {
                (entry.is_prepaid, entry.calls_owed) = (true, entry.calls_owed.max(1));
            }
        }
    }

    /// A neighbour asks us to call a peer. It pays for that call, whoever gave us the address.
    pub(super) fn insert_stranded(&mut self, cx: &mut Context, contact: Contact, reporter: PeerId) {
        self.insert_unasked(cx, contact, reporter);
        for (_, entry) in self.entries.range_mut(keys(&contact.peer)) {
            let pays_later = entry.is_gossip && entry.introducer == reporter;
            let direct = entry.contact.address.direct;
            let pays = |address| self.introducers.charge(&reporter, address);
            if entry.calls_owed == 0 && (pays_later || direct.is_none_or(pays)) {
                entry.calls_owed = 1;
            }
        }
    }

    fn insert_unasked(&mut self, cx: &mut Context, contact: Contact, introducer: PeerId) {
        let is_unasked = self.entries_of(&contact.peer).all(|it| it.is_unasked);
        self.insert(cx, contact, introducer);
        self.entries_of(&contact.peer).for_each(|it| it.is_unasked = is_unasked);
    }

    pub(super) fn is_unasked(&self, peer: &PeerId) -> bool {
        self.entries.get(&(*peer, Slot::Main)).is_some_and(|it| it.is_unasked)
    }

    fn entries_of(&mut self, peer: &PeerId) -> impl Iterator<Item = &mut Entry> {
        self.entries.range_mut(keys(peer)).map(|(_, entry)| entry)
    }

    /// Says whether the introducer can pay for a dial that another is to make.
    pub(super) fn charge_dial(&mut self, introducer: &PeerId, contact: &Contact) -> bool {
        contact.address.direct.is_some_and(|it| self.introducers.charge(introducer, it))
    }

    pub(super) fn owe_calls(&mut self, peer: &PeerId, calls: u8) {
        self.entries_of(peer).for_each(|it| it.calls_owed = calls.max(it.calls_owed));
    }

    /// First-hand knowledge.
    pub(super) fn met(&mut self, cx: &mut Context, mut contact: Contact, dialled: bool) {
        self.entries.remove(&(contact.peer, Slot::Rumour));
        let key = (contact.peer, Slot::Main);
        let known = self.entries.get(&key);
        let reachable = dialled || known.is_some_and(|entry| entry.history.reachable);
        // A link through a relay shows no address, and the one that we had outlives that relay.
        let direct = known.filter(|it| !it.is_gossip).and_then(|it| it.contact.address.direct);
        contact.address.direct = contact.address.direct.or(direct);
        // Whoever had this address before has gone, or has come back under this id.
        if let address @ Some(_) = contact.address.direct {
            self.entries.retain(|&other, it| other == key || it.contact.address.direct != address);
        }
        self.insert(cx, contact, cx.id);
        if let Some(entry) = self.entries.get_mut(&key) {
            *entry =
                Entry { contact, introducer: cx.id, is_gossip: false, calls_owed: 0, ..*entry };
            entry.history.reachable = reachable;
            entry.history.record(cx.now, Outcome::Linked);
        }
    }

    pub(super) fn record(&mut self, now: Time, peer: &PeerId, outcome: Outcome) {
        self.entries_of(peer).for_each(|entry| entry.history.record(now, outcome));
    }

    pub(super) fn mark_near(&mut self, peer: &PeerId) {
        self.entries.entry((*peer, Slot::Main)).and_modify(|entry| entry.is_near = true);
    }

    pub(super) fn remove(&mut self, peer: &PeerId) {
        self.entries.remove(&(*peer, Slot::Main));
        self.entries.remove(&(*peer, Slot::Rumour));
    }

    /// Draws the likeliest contact to dial: the untried first, then the lowest in `order`.
    ///
    /// Half the draws pick an introducer first, so that attackers who name only each other get
    /// one share of our dials each, however many addresses they name.
    pub(super) fn draw_best<K: Ord>(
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
        if cx.rng.random() {
            let mut introducers: Vec<PeerId> = due.iter().map(|entry| entry.introducer).collect();
            introducers.sort_unstable();
            introducers.dedup();
            let introducer = *introducers.choose(&mut cx.rng)?;
            due.retain(|entry| entry.introducer == introducer);
        }
        due.shuffle(&mut cx.rng);
        let key = due.into_iter().min_by_key(|entry| order(entry))?.key();
        self.dial(cx.now, key)
    }

    /// Goes round all the contacts, those that answered last time first. Two draws in three go to
    /// those that are known to take calls, so fresh gossip cannot keep us from the one way back.
    /// But not to one that has only just failed, or a few dead ones would keep us from all the others.
    /// In a flood of gossip, half of the remaining draws pass it over.
    pub(super) fn draw_in_turn(
        &mut self,
        cx: &mut Context,
        urgency: Urgency,
        suits: impl Fn(&Context, &Entry) -> bool,
    ) -> Option<Contact> {
        let mut due = self.due(cx, urgency, suits);
        due.shuffle(&mut cx.rng);
        let reachable = !due.is_empty() && cx.rng.random_ratio(2, 3);
        let is_flooded = due.iter().filter(|it| it.is_gossip).count() >= GOSSIP_KEPT;
        let shuns_gossip = is_flooded && cx.rng.random();
        let next =
            due.into_iter().min_by_key(|Entry { history, calls_owed, is_gossip, .. }| {
                let has_answered = matches!(history.outcome, Outcome::Linked | Outcome::Full);
                let due_at = history.due_at(cx, urgency, 1);
                let is_pressing =
                    history.reachable && (has_answered || cx.now - due_at >= cx.interval / 4);
                let is_news = *calls_owed > 0 && history.outcome == Outcome::Untried;
                let is_passed_over = if reachable { !is_pressing } else { history.reachable };
                (is_passed_over, shuns_gossip && *is_gossip, !has_answered, !is_news, due_at)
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
            entry.history.due_at(cx, urgency, 1) <= cx.now
                && suits(cx, entry)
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
