//! Withdrawals go from neighbour to neighbour, and so do [ledgers](super::spread).
//!
//! A peer sends its ledger's head and any withdrawal first on every new link, and on all links as soon
//! as it has checked a new one. They are public, so no ticket is asked for. Whoever has sent us a
//! withdrawal gets a receipt, but only once no power cut can make us forget it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use patchswarm_pacing::FlatMap;
use patchswarm_trust::{LedgerHead, PeerId, Statement};

use super::spread::{Fetched, Spread};
use super::{Candidate, Fate, Shared, Statements};
use crate::wire::{Lane, LedgerPart, Message, RELEASES_MAX};
use crate::{LinkId, Output, Time};

/// A stranger's seals are answered at most this often.
const STRANGERS_PAUSE: Duration = Duration::from_millis(500);

/// Links that are remembered for a forgery. Its sender is cut at once, so few are ever open.
const FORGERS_MAX: usize = 1024;

/// The open links, strangers' too.
#[derive(Default)]
pub(super) struct Links {
    all: FlatMap<LinkId, Link>,
    /// Those to origins. A source has too many others to search.
    origins: BTreeSet<LinkId>,
    pub(super) spread: Spread,
    /// Withdrawals whose signers we do not know, from neighbours whose ledgers we have yet to fetch.
    unverified: BTreeMap<LinkId, Statement>,
    owed_receipts: BTreeSet<LinkId>,
    /// Those to which the publisher has sent [`Message::GetReceipt`].
    asked_for_receipts: BTreeSet<LinkId>,
    /// Hundreds more statements may wait behind a forged one, each with a signature to check.
    forgers: BTreeSet<LinkId>,
    disk: Disk,
    /// When any peer last spoke.
    pub(super) heard_at: Option<Time>,
    /// A link that we had closed brought the withdrawal. Its sender will call again for a receipt.
    pub(super) awaits_a_call: bool,
}

/// Whether what we hold would outlast a power cut.
#[derive(Clone, Copy, Default, PartialEq)]
enum Disk {
    #[default]
    Synced,
    Writing,
    Failed,
}

struct Link {
    peer: PeerId,
    opened_at: Time,
    heard_at: Option<Time>,
    /// When it was last sent news, and whether it has had a receipt since.
    told_at: Time,
    has_receipt: bool,
    /// It has sent the withdrawal itself, and so needs nothing more but a receipt.
    is_withdrawn: bool,
    /// It has sent a withdrawal that did not verify.
    has_sent_a_doubtful_one: bool,
    /// How many it has sent that name no release.
    untagged: usize,
    sealed_at: Option<Time>,
}

impl Statements {
    pub(super) fn linked(&mut self, id: LinkId, peer: PeerId) {
        let (now, cx) = (self.cx.now, &mut self.cx);
        let link = Link {
            peer,
            opened_at: now,
            heard_at: None,
            told_at: now,
            has_receipt: false,
            is_withdrawn: false,
            has_sent_a_doubtful_one: false,
            untagged: 0,
            sealed_at: None,
        };
        self.links.all.insert(id, link);
        self.links.origins.extend(cx.is_origin(&peer).then_some(id));
        // The head goes first, since the withdrawal may be signed by a key that only the ledger grants.
        cx.outputs
            .extend(head(cx).into_iter().chain(withdrawal(cx)).map(|it| Output::Send(id, it)));
        if let Some(hearing) = &mut self.hearing {
            hearing.linked(cx, id, &peer);
        }
    }

    /// Takes on the links of another release's machine, as if they had just opened. Those that `owe` us nothing have spoken.
    pub(super) fn inherit_links(&mut self, other: &Self, owe: impl Fn(LinkId) -> bool) {
        for (&id, link) in &other.links.all {
            self.linked(id, link.peer);
            other.links.spread.head_of(id).inspect(|&&head| self.heard_head(id, head));
            if link.heard_at.is_some() && !owe(id) {
                self.spoke(id, &Message::Receipt);
            }
        }
    }

    /// The neighbour has come to hold our release, and has so far passed over any withdrawal of it.
    pub(super) fn repeat_withdrawal(&mut self, id: LinkId) {
        self.cx.outputs.extend(withdrawal(&self.cx).map(|it| Output::Send(id, it)));
    }

    pub(super) fn received(&mut self, id: LinkId, message: &Message) -> Fate {
        if self.links.forgers.contains(&id) {
            return Fate::Taken;
        }
        let manifest = &self.cx.manifest;
        let is_honest = match message {
            Message::Statement(_) | Message::LedgerHead(_) if !message.is_within_limits() => false,
            // Ours may still follow.
            Message::Statement(it)
                if manifest.has_game_swarm() && !it.seems_to_withdraw(manifest.id()) =>
            {
                self.try_untagged(id, it);
                return Fate::Passed;
            }
            Message::Statement(theirs) => self.heard_withdrawal(id, theirs),
            Message::LedgerPart(part) => self.heard_part(id, part),
            // Not yet the sender's say, since a withdrawal may follow.
            Message::LedgerHead(head) => {
                self.heard_head(id, **head);
                return Fate::Passed;
            }
            Message::Stamp(reply) => {
                let hearing = self.hearing.as_mut();
                if let Some(at) = hearing.and_then(|it| it.answered_by(&self.cx, id, reply)) {
                    self.says.stamped(&self.cx, &reply.stamp, at);
                    self.follow_the_origins();
                    return Fate::Taken;
                }
                true
            }
            other => {
                self.heard_other(id, other);
                true
            }
        };
        if !is_honest {
            self.links.note_forger(id);
            return Fate::Forged(id);
        }
        // A withdrawal would have come first on this lane. A message on another may have overtaken it.
        if message.lane() == Lane::Control && !self.links.unverified.contains_key(&id) {
            self.spoke(id, message);
        }
        Fate::Passed
    }

    fn heard_other(&mut self, id: LinkId, message: &Message) {
        let Some(&Link { peer, opened_at, .. }) = self.links.all.get(&id) else { return };
        let (links, cx) = (&mut self.links, &mut self.cx);
        let is_origin = links.origins.contains(&id);
        match message {
            _ if !cx.leads => {}
            &Message::GetLedger { offset } => links.spread.asked(cx, id, offset, is_origin),
            Message::GetReceipt => links.owe_receipt(cx, id),
            Message::NotServed if is_origin => self.says.refused(cx, peer, opened_at),
            _ => {}
        }
    }

    fn heard_head(&mut self, id: LinkId, head: LedgerHead) {
        let Some(link) = self.links.all.get(&id) else { return };
        let origin = self.cx.manifest.origin_index(&link.peer);
        if let Some(origin) = origin {
            self.says.announced(&self.cx, origin, head.mark());
            self.reconsider(head.mark());
        }
        self.links.spread.heard_head(&self.cx, id, head, origin.is_some());
        self.links.spread.step(&mut self.cx);
    }

    /// Returns false for a forgery.
    fn heard_part(&mut self, id: LinkId, part: &LedgerPart) -> bool {
        let ledger = match self.links.spread.received(&mut self.cx, id, part) {
            Fetched::Nothing => return true,
            Fetched::Forgery => return false,
            Fetched::Whole(ledger) => ledger,
        };
        self.consider(Candidate { ledger, is_trusted: self.links.origins.contains(&id) });
        self.step_links();
        true
    }

    /// A long reason has no room for the tag that names its release. Such a withdrawal may be another release's.
    fn try_untagged(&mut self, id: LinkId, theirs: &Statement) {
        let link = self.links.all.get_mut(&id).filter(|it| it.untagged < RELEASES_MAX);
        if let Some(link) = link.filter(|_| !theirs.names_another_than(self.cx.manifest.id())) {
            link.untagged += 1;
            if self.adopt(theirs).is_ok() {
                self.was_told(id);
            }
        }
    }

    /// Returns false for a forgery. A neighbour with another ledger may know other keys than we do.
    fn heard_withdrawal(&mut self, id: LinkId, theirs: &Statement) -> bool {
        if self.adopt(theirs).is_ok() {
            self.was_told(id);
            return true;
        }
        // Each costs a signature's check, and an honest neighbour has only one.
        let link = self.links.all.get_mut(&id);
        if link.is_none_or(|it| std::mem::replace(&mut it.has_sent_a_doubtful_one, true)) {
            return false;
        }
        let is_lacked = self.links.spread.head_of(id).is_some_and(|it| self.cx.lacks(it));
        self.links.unverified.extend(is_lacked.then(|| (id, theirs.clone())));
        is_lacked || self.cx.knows_a_stopped_key()
    }

    /// Goes on fetching and serving, judges the withdrawals that waited for a ledger, and gives receipts.
    pub(super) fn step_links(&mut self) {
        self.links.spread.step(&mut self.cx);
        let (links, cx) = (&mut self.links, &self.cx);
        let has_come =
            |id: &LinkId, _: &mut _| links.spread.head_of(*id).is_none_or(|it| !cx.lacks(it));
        for (id, withdrawal) in Vec::from_iter(links.unverified.extract_if(.., has_come)) {
            if self.adopt(&withdrawal).is_ok() {
                self.was_told(id);
            }
        }
        self.links.give_receipts(&mut self.cx);
    }

    pub(super) fn closed(&mut self, id: LinkId) {
        self.links.forgers.remove(&id);
        self.hung_up(id);
    }

    /// The node has closed the link. A little may still arrive on it.
    pub(crate) fn hung_up(&mut self, id: LinkId) {
        if let Some(link) = self.links.forget(id).filter(|it| it.heard_at.is_some())
            && self.cx.is_origin(&link.peer)
        {
            // It would not stamp, as if it has expelled us. But it had no withdrawal either.
            self.says.note(link.peer, link.opened_at);
        }
    }

    /// Whether this link has announced a ledger that we have yet to fetch, or we have seen a later one than ours.
    pub(crate) fn awaits_ledger_from(&self, id: LinkId) -> bool {
        self.links.spread.wants_from(id) || self.cx.is_behind()
    }

    /// Whether to answer a seal from one who has shown no ticket.
    pub(crate) fn lets_stranger_ask(&mut self, id: LinkId) -> bool {
        let now = self.cx.now;
        let is_due = |it: &&mut Link| it.sealed_at.is_none_or(|at| now - at >= STRANGERS_PAUSE);
        self.links.all.get_mut(&id).filter(is_due).map(|it| it.sealed_at = Some(now)).is_some()
    }

    /// This neighbour has sent the withdrawal.
    fn was_told(&mut self, id: LinkId) {
        let Some(link) = self.links.all.get_mut(&id) else {
            return self.links.awaits_a_call = true;
        };
        link.is_withdrawn = true;
        self.withdrawn.iter_mut().for_each(|it| it.note(&self.cx, link.peer, true));
        self.links.owe_receipt(&mut self.cx, id);
    }

    fn spoke(&mut self, id: LinkId, message: &Message) {
        let Some(link) = self.links.all.get_mut(&id) else { return };
        let is_first = link.heard_at.replace(self.cx.now).is_none();
        self.links.heard_at = Some(self.cx.now);
        if is_first {
            self.says.answered(&link.peer);
            let hearing = self.hearing.as_mut();
            hearing.into_iter().for_each(|it| it.greeted(link.peer, link.opened_at));
        }
        if let Some(exchange) = &mut self.exchange {
            // One that does not serve the patch has not shown all that it may hold.
            exchange.answered.extend((*message != Message::NotServed).then_some(link.peer));
            exchange.informed.extend(matches!(message, Message::Receipt).then_some(link.peer));
        }
    }
}

impl Links {
    pub(super) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Those to origins, or `everyone`'s.
    pub(super) fn ids(&self, everyone: bool) -> Vec<LinkId> {
        match everyone {
            true => self.all.keys().copied().collect(),
            false => self.origins.iter().copied().collect(),
        }
    }

    /// Whether a link to this peer is open that is no older than `since`.
    pub(super) fn is_linked(&self, peer: &PeerId, since: Time) -> bool {
        let mut newer = self.all.values().rev().take_while(|it| it.opened_at >= since);
        newer.any(|it| it.peer == *peer)
    }

    pub(super) fn has_origin(&self, origin: &PeerId) -> bool {
        self.origins.iter().any(|id| self.all[id].peer == *origin)
    }

    pub(super) fn live_origins(&self, cx: &Shared) -> impl Iterator<Item = PeerId> {
        self.live_links_to_origins(cx).map(|id| self.all[&id].peer)
    }

    /// Those of them whose ledgers we do not lack, and that hold the release.
    pub(super) fn origins_with_no_news(
        &self,
        cx: &Shared,
        holds: impl Fn(LinkId) -> bool,
    ) -> impl Iterator<Item = PeerId> {
        let has_none = |id: &LinkId| self.spread.head_of(*id).is_none_or(|it| !cx.lacks(it));
        self.live_links_to_origins(cx)
            .filter(has_none)
            .filter(move |&id| holds(id))
            .map(|id| self.all[&id].peer)
    }

    fn live_links_to_origins(&self, cx: &Shared) -> impl Iterator<Item = LinkId> {
        let is_live =
            |id: &_| self.all[id].heard_at.is_some_and(|at| cx.now - at < cx.word_lasts());
        self.origins.iter().copied().filter(is_live)
    }

    /// Whether this origin has announced a ledger that we have yet to fetch.
    pub(super) fn awaits_ledger_of(&self, origin: &PeerId) -> bool {
        self.origins.iter().any(|id| self.spread.wants_from(*id) && self.all[id].peer == *origin)
    }

    /// Whether an origin has sent a withdrawal that we cannot check yet.
    pub(super) fn awaits_an_origins_keys(&self) -> bool {
        self.origins.iter().any(|id| self.unverified.contains_key(id))
    }

    /// Fetches the ledger of each linked origin for which this holds, whatever ours says of it.
    pub(super) fn insist_on_ledgers(&mut self, cx: &Shared, is_wanted: impl Fn(&PeerId) -> bool) {
        for &id in self.origins.iter().filter(|id| is_wanted(&self.all[id].peer)) {
            self.spread.insist_on(cx, id);
        }
    }

    pub(super) fn announce_ledger(&mut self, cx: &mut Shared) {
        self.spread.start_over(cx);
        self.tell_all(cx, head(cx));
    }

    pub(super) fn announce_withdrawal(&mut self, cx: &mut Shared) {
        self.tell_all(cx, withdrawal(cx));
    }

    fn tell_all(&mut self, cx: &mut Shared, news: Option<Message>) {
        for (&id, link) in &mut self.all {
            (link.told_at, link.has_receipt) = (cx.now, false);
            cx.outputs.extend(news.clone().map(|it| Output::Send(id, it)));
        }
    }

    /// For the publisher: asks each peer that has come to hold our ledger whether it has synced that.
    pub(super) fn ask_for_receipts(&mut self, cx: &mut Shared) {
        let ours = cx.head().filter(|_| cx.manifest.withdrawal().is_none());
        for &id in self
            .all
            .keys()
            .filter(|&&id| ours.is_some() && self.spread.head_of(id) == ours.as_ref())
        {
            if self.asked_for_receipts.insert(id) {
                cx.outputs.push_back(Output::Send(id, Message::GetReceipt));
            }
        }
    }

    /// One who has no disk gives none.
    fn owe_receipt(&mut self, cx: &mut Shared, id: LinkId) {
        if cx.peer.is_some() {
            self.owed_receipts.insert(id);
            self.give_receipts(cx);
        }
    }

    pub(super) fn writing(&mut self) {
        self.disk = Disk::Writing;
    }

    pub(super) fn kept(&mut self, is_synced: bool) {
        self.disk = if is_synced { Disk::Synced } else { Disk::Failed };
    }

    pub(super) fn is_writing(&self) -> bool {
        self.disk == Disk::Writing
    }

    fn give_receipts(&mut self, cx: &mut Shared) {
        while self.disk == Disk::Synced
            && let Some(id) = self.owed_receipts.pop_first()
            && let Some(link) = self.all.get_mut(&id)
        {
            if !std::mem::replace(&mut link.has_receipt, true) {
                cx.outputs.push_back(Output::Send(id, Message::Receipt));
            }
            // With another ledger than ours, one of us may have yet to fetch the other's.
            if link.is_withdrawn && !cx.goes_on && self.spread.head_of(id) == cx.head().as_ref() {
                self.close(cx, id);
            }
        }
    }

    /// Closes those that were told, or traded a part of a ledger, more than `time` ago. A slow disk of ours is not the fault of those
    /// who wait for a receipt.
    pub(super) fn close_overdue(&mut self, cx: &mut Shared, time: Duration) {
        let waits = |id| self.is_writing() && self.owed_receipts.contains(id);
        let busy_at = |id, link: &Link| self.spread.last_traded(cx, id).max(Some(link.told_at));
        let is_idle = |id, link| busy_at(id, link).is_some_and(|at| cx.now - at > time);
        let overdue = self.all.iter().filter(|&(id, it)| is_idle(*id, it) && !waits(id));
        for id in Vec::from_iter(overdue.map(|(&id, _)| id)) {
            self.close(cx, id);
        }
    }

    fn close(&mut self, cx: &mut Shared, id: LinkId) {
        self.forget(id);
        cx.outputs.push_back(Output::Close(id));
    }

    fn forget(&mut self, id: LinkId) -> Option<Link> {
        self.origins.remove(&id);
        self.owed_receipts.remove(&id);
        self.asked_for_receipts.remove(&id);
        self.unverified.remove(&id);
        self.spread.unlinked(id);
        self.all.remove(&id)
    }

    fn note_forger(&mut self, id: LinkId) {
        if self.forgers.len() == FORGERS_MAX {
            self.forgers.pop_first();
        }
        self.forgers.insert(id);
        self.unverified.remove(&id);
        self.spread.unlinked(id);
    }
}

fn head(cx: &Shared) -> Option<Message> {
    cx.head().filter(|_| cx.leads).map(|it| Message::LedgerHead(it.into()))
}

fn withdrawal(cx: &Shared) -> Option<Message> {
    let withdrawal = cx.manifest.statement().filter(|it| it.withdrawal_reason().is_some());
    withdrawal.map(|it| Message::Statement(Box::new(it.clone())))
}
