//! A bounded sample of the swarm's addresses.

mod draws;
mod entries;
mod eviction;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_trust::PeerId;

use self::entries::Entries;
use super::gossip::Introducers;
use super::history::{History, Outcome};
use crate::Time;
use crate::context::Context;
use crate::wire::Contact;

/// Enough that a region cut off from the rest still finds itself.
const ENTRIES_MAX: usize = 256;

/// A peer may have moved since we met it or an origin named it, or whoever says so may be wrong. So
/// each kind of word can have an entry beside the main one, and all are dialled on their own accounts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Slot {
    Main,
    Launchers,
    Origins,
    Rumour,
}

type Key = (PeerId, Slot);

#[derive(Default)]
pub(super) struct Book {
    entries: Entries,
    pub(super) introducers: Introducers,
}

pub(super) struct Entry {
    pub(super) contact: Contact,
    slot: Slot,
    pub(super) history: History,
    /// It was named as near to us, and we expect it within about this round trip.
    pub(super) near: Option<Duration>,
    /// It was never named otherwise, so it is not part of our random sample of the swarm.
    pub(super) is_only_near: bool,
    /// An origin has named it at all, so it can reach one.
    pub(super) is_known_to_origin: bool,
    /// Whose word this is. Ourselves, once we have met it.
    introducer: Arc<PeerId>,
    /// The introducer is neither an origin nor we ourselves, so it answers for our dials.
    is_gossip: bool,
    /// It is gossip that an origin has handed on, having charged its source for one dial.
    is_prepaid: bool,
    /// We know of it only because a neighbour said, unasked, that it was stranded.
    pub(super) is_unasked: bool,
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

    /// Anyone can make up such contacts: by naming them, or by calling us under throwaway keys.
    fn is_unproven(&self) -> bool {
        self.is_gossip || !(self.history.reachable || self.is_known_to_origin)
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

    /// Those that are `unproven`, or the others. After a restart all contacts count as our own, so
    /// gossip keeps only its relay.
    pub(super) fn worth_keeping(&self, unproven: bool) -> impl Iterator<Item = Contact> {
        self.entries.values().filter(move |it| it.is_unproven() == unproven).filter_map(|entry| {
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
            self.introducers.retain(|peer| self.entries.values().any(|it| *it.introducer == *peer));
        }
        self.introducers.greeted(introducer);
    }

    pub(super) fn answered_from(&mut self, peer: &PeerId, address: SocketAddr) {
        for entry in self.entries.of(peer) {
            self.introducers.answered(&entry.introducer, address);
        }
    }

    /// The launcher's word, or one from before a restart. Either may be out of date, so both stand.
    pub(super) fn insert_given(&mut self, cx: &mut Context, contact: Contact, is_unproven: bool) {
        let main = self.entries.get(&(contact.peer, Slot::Main));
        let mut key = (contact.peer, Slot::Main);
        if main.is_some_and(|it| it.lacks_address_of(&contact)) {
            key.1 = Slot::Launchers;
            self.entries.remove(&key);
            self.add(cx, contact, key.1, cx.id);
        } else {
            self.insert(cx, contact, cx.id);
        }
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.history.reachable = !is_unproven;
        }
    }

    /// Another's word. Nothing replaces an address that we saw, and gossip never replaces an origin's
    /// word, but once those have failed it stands beside them. An origin's word replaces gossip.
    /// Otherwise the old address must have failed.
    pub(super) fn insert(&mut self, cx: &mut Context, contact: Contact, introducer: PeerId) {
        if contact.peer == cx.id || cx.manifest.origin_index(&contact.peer).is_some() {
            return;
        }
        let is_known_to_origin = cx.manifest.origin_index(&introducer).is_some();
        let is_gossip = introducer != cx.id && !is_known_to_origin;
        let mut key = (contact.peer, Slot::Main);
        let is_better = |it: &Entry| *it.introducer == cx.id || (is_gossip && !it.is_gossip);
        let mut better = self.entries.of(&contact.peer).iter().filter(|it| is_better(it));
        let is_new_address = better.all(|it| it.lacks_address_of(&contact));
        if let Some(main) = self.entries.get_mut(&key).filter(|it| !it.is_gossip) {
            let is_ours = *main.introducer == cx.id;
            let may_have_moved = main.is_doubted_by(&contact) && (is_new_address || !is_ours);
            if is_gossip && !may_have_moved {
                return;
            } else if is_gossip {
                key.1 = Slot::Rumour;
            } else if is_known_to_origin && is_ours && may_have_moved {
                (main.is_known_to_origin, main.is_unasked) = (true, false);
                key.1 = Slot::Origins;
            }
        }
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.is_known_to_origin |= is_known_to_origin;
            entry.is_unasked = false;
            let has_failed = entry.is_doubted_by(&contact);
            let is_better = entry.is_gossip && is_known_to_origin;
            if *entry.introducer != cx.id
                && (has_failed || is_better || !entry.may_dial_directly(&self.introducers))
            {
                // An origin can name a newcomer before that has found its home. No dial could get
                // through its NAT then, so the failure says nothing of the next.
                let has_new_home =
                    entry.contact.address.home.is_none() && contact.address.home.is_some();
                if has_failed && (has_new_home || is_better) && !is_gossip {
                    entry.history = History::default();
                }
                let introducer = introducer.into();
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
            near: None,
            is_only_near: false,
            is_known_to_origin,
            introducer: self.entries.share(introducer),
            is_gossip: introducer != cx.id && !is_known_to_origin,
            is_prepaid: false,
            is_unasked: false,
            calls_owed: 0,
        };
        self.entries.insert(entry);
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

    /// A link has opened after we had none, so a cut may have ended while gossip's dials were being used up.
    /// That neighbour's greeting pays for one more to each network. Says whether any was needed.
    pub(super) fn try_gossip_again(&mut self, payer: PeerId) -> bool {
        if self.entries.values().all(|it| it.may_dial_directly(&self.introducers)) {
            return false;
        }
        self.greeted_by(payer);
        for entry in self.entries.values_mut() {
            let spent = entry
                .contact
                .address
                .direct
                .filter(|_| !entry.may_dial_directly(&self.introducers));
            entry.is_prepaid |= spent.is_some_and(|it| self.introducers.charge(&payer, it));
        }
        true
    }

    /// A neighbour asks us to call a peer. It pays for that call, whoever gave us the address.
    pub(super) fn insert_stranded(&mut self, cx: &mut Context, contact: Contact, reporter: PeerId) {
        self.insert_unasked(cx, contact, reporter);
        for entry in self.entries.of_mut(&contact.peer) {
            let pays_later = entry.is_gossip && *entry.introducer == reporter;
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
        self.entries.of_mut(peer).iter_mut()
    }

    /// Says whether the introducer can pay for a dial that another is to make.
    pub(super) fn charge_dial(&mut self, introducer: &PeerId, contact: &Contact) -> bool {
        contact.address.direct.is_some_and(|it| self.introducers.charge(introducer, it))
    }

    /// Forgets the names that were gathered in a search and never tried, and the calls owed to those who answer.
    pub(super) fn end_search(&mut self) {
        self.entries.retain(|it| !(it.is_gossip && it.history.outcome == Outcome::Untried));
        let answering =
            self.entries.values_mut().filter(|it| it.history.outcome != Outcome::Silent);
        answering.for_each(|it| it.calls_owed = 0);
    }

    pub(super) fn owe_calls(&mut self, peer: &PeerId, calls: u8) {
        self.entries_of(peer).for_each(|it| it.calls_owed = calls.max(it.calls_owed));
    }

    /// First-hand knowledge.
    pub(super) fn met(&mut self, cx: &mut Context, mut contact: Contact, dialled: bool) {
        self.remove_all_but_main(&contact.peer);
        let key = (contact.peer, Slot::Main);
        let known = self.entries.get(&key);
        let reachable = dialled || known.is_some_and(|entry| entry.history.reachable);
        // A link through a relay shows no address, and the one that we had outlives that relay.
        let direct = known.filter(|it| !it.is_gossip).and_then(|it| it.contact.address.direct);
        contact.address.direct = contact.address.direct.or(direct);
        // Whoever had this address before has gone, or has come back under this id.
        if let address @ Some(_) = contact.address.direct {
            self.entries.retain(|it| it.key() == key || it.contact.address.direct != address);
        }
        self.insert(cx, contact, cx.id);
        let introducer = self.entries.share(cx.id);
        if let Some(entry) = self.entries.get_mut(&key) {
            *entry = Entry { contact, introducer, is_gossip: false, calls_owed: 0, ..*entry };
            entry.history.reachable = reachable;
            entry.history.record(cx.now, Outcome::Linked);
        }
    }

    pub(super) fn record(&mut self, now: Time, peer: &PeerId, outcome: Outcome) {
        self.entries_of(peer).for_each(|entry| entry.history.record(now, outcome));
    }

    /// A contact from an introduction, which may have named it as `near`.
    pub(super) fn insert_named(
        &mut self,
        cx: &mut Context,
        contact: Contact,
        introducer: PeerId,
        near: Option<Duration>,
    ) {
        let is_only_near =
            near.is_some() && self.entries_of(&contact.peer).all(|it| it.is_only_near);
        self.insert(cx, contact, introducer);
        for entry in self.entries_of(&contact.peer) {
            (entry.near, entry.is_only_near) =
                (entry.near.into_iter().chain(near).min(), is_only_near);
        }
    }

    pub(super) fn is_only_near(&self, peer: &PeerId) -> bool {
        self.entries.get(&(*peer, Slot::Main)).is_some_and(|it| it.is_only_near)
    }

    pub(super) fn remove(&mut self, peer: &PeerId) {
        self.entries.remove_all_of(peer);
    }

    fn remove_all_but_main(&mut self, peer: &PeerId) {
        for slot in [Slot::Launchers, Slot::Origins, Slot::Rumour] {
            self.entries.remove(&(*peer, slot));
        }
    }
}
