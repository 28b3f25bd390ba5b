//! Statements go from neighbour to neighbour.
//!
//! A peer sends those that it holds first on every new link, and a better one on all links as soon as
//! it has checked it. They are public, so no ticket is asked for. Whoever has sent us one gets a
//! receipt, but only once no power cut can make us forget it.

use std::collections::BTreeSet;
use std::time::Duration;

use patchswarm_pacing::SlimMap;
use patchswarm_trust::{Change, PeerId, Statement};

use super::{Shared, Statements};
use crate::wire::{Lane, Message};
use crate::{Input, LinkId, Output, Role, Time};

/// A stranger's seals are answered at most this often.
const STRANGERS_PAUSE: Duration = Duration::from_millis(500);

/// Links that are remembered for a forgery. Its sender is cut at once, so few are ever open.
const FORGERS_MAX: usize = 1024;

/// The open links, strangers' too.
#[derive(Default)]
pub(super) struct Links {
    all: SlimMap<LinkId, Link>,
    /// Those to origins. A source has too many others to search.
    origins: BTreeSet<LinkId>,
    owed_receipts: BTreeSet<LinkId>,
    /// Hundreds more statements may wait behind a forged one, each with a signature to check.
    forgers: BTreeSet<LinkId>,
    disk: Disk,
    /// When any peer last spoke.
    pub(super) heard_at: Option<Time>,
    /// A link that we had closed brought the withdrawal. Its sender will call again for a receipt.
    pub(super) awaits_a_call: bool,
}

/// Whether the statements that we hold would outlast a power cut.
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
    /// When it was last sent our statements, and whether it has had a receipt since.
    told_at: Time,
    has_receipt: bool,
    /// It has sent the withdrawal itself, and so needs nothing more but a receipt.
    is_withdrawn: bool,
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
            sealed_at: None,
        };
        self.links.all.insert(id, link);
        self.links.origins.extend(cx.is_origin(&peer).then_some(id));
        // Ahead of our statements, so that their receipt covers it.
        if self.vouching.is_offered && cx.manifest.withdrawal().is_none() {
            cx.outputs.push_back(Output::Send(id, Message::Vouch));
        }
        tell_of_channels(cx, id);
        tell(cx, id);
        if let Some(hearing) = &mut self.hearing {
            hearing.linked(cx, id, &peer);
        }
    }

    /// Returns what a node is to have.
    pub(super) fn received(&mut self, id: LinkId, message: Message) -> Option<Input> {
        if self.links.forgers.contains(&id) {
            return None;
        }
        match &message {
            Message::Statement(theirs) => {
                if !message.is_within_limits() || self.adopt(theirs).is_err() {
                    self.links.note_forger(id);
                    return Some(Input::Garbage(id));
                }
                self.was_told(id, theirs);
            }
            Message::Stamp(reply) => {
                if let Some(at) =
                    self.hearing.as_mut().and_then(|it| it.answered_by(&self.cx, id, reply))
                {
                    self.says.stamped(&self.cx, &reply.stamp, at);
                    return None;
                }
            }
            // Not yet the origin's say: our own channel may be the next one.
            Message::Channel(mark, file) => {
                let is_origins = self.links.origins.contains(&id);
                if is_origins && self.cx.peer.is_none() {
                    self.says.was_told(**mark);
                }
                let channel = is_origins.then(|| self.cx.channels.decrypt(file));
                if channel.flatten().is_some_and(|it| self.cx.follow_servers_channel(&it)) {
                    self.links.tell_all_of_channels(&mut self.cx);
                }
                return Some(Input::Message(id, message));
            }
            Message::Vouch => {
                let peer = self.links.all.get(&id).map(|it| it.peer);
                if self.cx.peer.is_some() && peer.is_some_and(|it| self.take_vouch(&it)) {
                    self.links.owed_receipts.insert(id);
                }
            }
            Message::NotServed if self.links.origins.contains(&id) => {
                let Link { peer, opened_at, .. } = self.links.all[&id];
                self.says.refused(&self.cx, peer, opened_at);
            }
            _ => {}
        }
        // Its statements would have come first on this lane. One on another may have overtaken them.
        if message.lane() == Lane::Control {
            self.spoke(id, &message);
        }
        Some(Input::Message(id, message))
    }

    pub(super) fn closed(&mut self, id: LinkId) {
        self.links.forgers.remove(&id);
        self.hung_up(id);
    }

    /// The node has closed the link. A little may still arrive on it.
    pub(crate) fn hung_up(&mut self, id: LinkId) {
        self.links.owed_receipts.remove(&id);
        self.links.origins.remove(&id);
        if let Some(link) = self.links.all.remove(&id).filter(|it| it.heard_at.is_some())
            && self.cx.is_origin(&link.peer)
        {
            // It would not stamp, as if it has expelled us. But it had no withdrawal either.
            self.says.note(link.peer, link.opened_at);
        }
    }

    /// Whether to answer a seal from one who has shown no ticket.
    pub(crate) fn lets_stranger_ask(&mut self, id: LinkId) -> bool {
        let now = self.cx.now;
        let is_due = |it: &&mut Link| it.sealed_at.is_none_or(|at| now - at >= STRANGERS_PAUSE);
        self.links.all.get_mut(&id).filter(is_due).map(|it| it.sealed_at = Some(now)).is_some()
    }

    fn was_told(&mut self, id: LinkId, theirs: &Statement) {
        self.exchange.iter_mut().for_each(|it| it.shown(&self.cx.manifest, theirs));
        let is_withdrawal = matches!(theirs.change, Change::Withdrawal { .. });
        let Some(link) = self.links.all.get_mut(&id) else {
            return self.links.awaits_a_call |= is_withdrawal;
        };
        link.is_withdrawn |= is_withdrawal;
        if let Some(withdrawn) = self.withdrawn.as_mut().filter(|_| is_withdrawal) {
            withdrawn.note(&self.cx, link.peer, true);
        }
        // One who has no disk confirms nothing.
        if self.cx.peer.is_some() {
            self.links.owed_receipts.insert(id);
            self.links.give_receipts(&mut self.cx);
        }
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
            // One that does not serve the patch has shown none of its statements but a withdrawal.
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
        let is_live = |it: &&Link| it.heard_at.is_some_and(|at| cx.now - at < cx.word_lasts());
        self.origins.iter().map(|id| &self.all[id]).filter(is_live).map(|it| it.peer)
    }

    pub(super) fn tell_all(&mut self, cx: &mut Shared) {
        for (&id, link) in &mut self.all {
            (link.told_at, link.has_receipt) = (cx.now, false);
            tell(cx, id);
        }
    }

    /// One who sees an unknown mark in a stamp calls for the channel, but cannot while it has a link.
    pub(super) fn tell_all_of_channels(&self, cx: &mut Shared) {
        self.all.keys().for_each(|&id| tell_of_channels(cx, id));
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

    pub(super) fn give_receipts(&mut self, cx: &mut Shared) {
        while self.disk == Disk::Synced
            && let Some(id) = self.owed_receipts.pop_first()
            && let Some(link) = self.all.get_mut(&id)
        {
            if !std::mem::replace(&mut link.has_receipt, true) {
                cx.outputs.push_back(Output::Send(id, Message::Receipt));
            }
            if link.is_withdrawn {
                self.close(cx, id);
            }
        }
    }

    /// Closes those that were told more than `time` ago. A slow disk of ours is not the fault of those
    /// who wait for a receipt.
    pub(super) fn close_overdue(&mut self, cx: &mut Shared, time: Duration) {
        let waits = |id| self.is_writing() && self.owed_receipts.contains(id);
        let overdue = self.all.iter().filter(|(id, it)| cx.now - it.told_at > time && !waits(id));
        for id in Vec::from_iter(overdue.map(|(&id, _)| id)) {
            self.close(cx, id);
        }
    }

    fn close(&mut self, cx: &mut Shared, id: LinkId) {
        self.all.remove(&id);
        self.origins.remove(&id);
        self.owed_receipts.remove(&id);
        cx.outputs.push_back(Output::Close(id));
    }

    fn note_forger(&mut self, id: LinkId) {
        if self.forgers.len() == FORGERS_MAX {
            self.forgers.pop_first();
        }
        self.forgers.insert(id);
    }
}

fn tell(cx: &mut Shared, id: LinkId) {
    let message = |it: &Statement| Output::Send(id, Message::Statement(Box::new(it.clone())));
    cx.outputs.extend(cx.manifest.statements().map(message));
}

/// Only an origin does, since any other peer could be a thief of a key that has been handed over.
fn tell_of_channels(cx: &mut Shared, id: LinkId) {
    if cx.role() == Some(Role::Origin) {
        cx.outputs.extend(cx.channels.messages().map(|it| Output::Send(id, it)));
    }
}
