//! Telling neighbours what we can mix.

use std::collections::{BTreeMap, BTreeSet};

use super::Inventory;
use crate::context::Context;
use crate::time::Allowance;
use crate::wire::{LIST_MAX, Message};
use crate::{Fault, LinkId, Time};

/// A greeting is long and asking for one is cheap, so a link gets only this many in an interval.
const GREETINGS_PER_INTERVAL: u32 = 3;

#[derive(Default)]
pub(crate) struct Announcer {
    /// Neighbours that lack something, and so want to hear of every change.
    hungry: BTreeSet<LinkId>,
    greetings: BTreeMap<LinkId, Allowance>,
    said_complete: bool,
    /// When we last took that back, because something had rotted.
    retracted_at: Option<Time>,
    sent_at: Option<Time>,
    /// We claim nothing, since our reads hang.
    disclaims: bool,
}

impl Announcer {
    /// A new neighbour, or one that was whole and no longer is, hears everything.
    pub(crate) fn greet(&mut self, cx: &mut Context, link: LinkId, inventory: &Inventory) {
        if !self.greetings.entry(link).or_default().take(
            cx.now,
            GREETINGS_PER_INTERVAL,
            cx.interval,
        ) {
            return cx.blame(link, Fault::Flood);
        }
        self.hungry.insert(link);
        let complete = self.may_say_complete(cx, inventory);
        if !complete || cx.payload != 0 {
            let ranks = (0..cx.generations()).map(|generation| self.claim(inventory, generation));
            send_ranks(cx, link, &ranks.filter(|&(_, rank)| rank > 0).collect::<Vec<_>>());
        }
        if complete {
            cx.send(link, Message::HaveAll);
        }
    }

    /// The link has come to reach these generations. It may have taken us for whole in them, so zeros are said too.
    pub(crate) fn extend(
        &self,
        cx: &mut Context,
        link: LinkId,
        gained: &[u32],
        inventory: &Inventory,
    ) {
        if self.hungry.contains(&link) && (!self.said_complete || cx.payload != 0) {
            send_ranks(
                cx,
                link,
                &Vec::from_iter(gained.iter().map(|&it| self.claim(inventory, it))),
            );
        }
    }

    /// Takes back any `HaveAll`, since what it would mean is about to change.
    pub(crate) fn retract(&mut self, cx: &mut Context, everyone: impl Iterator<Item = LinkId>) {
        if std::mem::take(&mut self.said_complete) {
            self.retracted_at = Some(cx.now);
            everyone.for_each(|link| cx.send(link, Message::Have(Vec::new())));
        }
    }

    /// Taking it back costs every neighbour a greeting, and rot may be found and mended many times in an
    /// interval. So for an interval after, only the ranks tell that we are whole again.
    fn may_say_complete(&self, cx: &Context, inventory: &Inventory) -> bool {
        inventory.is_complete()
            && !self.disclaims
            && self.retracted_at.is_none_or(|at| cx.now - at >= cx.interval)
    }

    fn claim(&self, inventory: &Inventory, generation: u32) -> (u32, u8) {
        (generation, if self.disclaims { 0 } else { inventory.rank(generation) })
    }

    pub(crate) fn disclaim(&mut self, cx: &Context, inventory: &mut Inventory, disclaims: bool) {
        if std::mem::replace(&mut self.disclaims, disclaims) != disclaims {
            inventory.changed.extend(0..cx.generations());
        }
    }

    pub(crate) fn disclaims(&self) -> bool {
        self.disclaims
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.hungry.remove(&link);
        self.greetings.remove(&link);
    }

    pub(crate) fn sated(&mut self, link: LinkId) {
        self.hungry.remove(&link);
    }

    /// A key releases blocks in a burst, so changes go out together once `checking` is over.
    /// An uplink that is `busy` anyway has no need of more takers, and saves the messages.
    /// An overloaded peer sends them only `with_status`, in the same packets. Says whether anything was sent.
    pub(crate) fn flush(
        &mut self,
        cx: &mut Context,
        inventory: &mut Inventory,
        (checking, busy, with_status): (bool, bool, bool),
        everyone: impl Iterator<Item = LinkId>,
    ) -> bool {
        let complete = self.may_say_complete(cx, inventory);
        let turned = complete != self.said_complete;
        let pause = match (checking, busy) {
            (true, _) => cx.interval * 9 / 8,
            (false, true) => cx.interval * 3 / 4,
            (false, false) => cx.interval / 8,
        };
        let rested = match cx.workload.is_overloaded() {
            true => with_status,
            false => self.sent_at.is_none_or(|at| cx.now - at >= pause),
        };
        if !turned && (inventory.changed.is_empty() || !rested) {
            return false;
        }
        let changed = std::mem::take(&mut inventory.changed).into_iter();
        let ranks: Vec<_> = changed.map(|generation| self.claim(inventory, generation)).collect();
        match (turned, complete) {
            (true, true) if cx.payload != 0 => everyone.for_each(|link| {
                send_ranks(cx, link, &ranks);
                cx.send(link, Message::HaveAll);
            }),
            (true, true) => everyone.for_each(|link| cx.send(link, Message::HaveAll)),
            (true, false) => {
                self.retracted_at = Some(cx.now);
                everyone.for_each(|link| send_ranks(cx, link, &ranks));
            }
            (false, true) if cx.payload == 0 => {}
            (false, _) => self.hungry.iter().for_each(|&link| send_ranks(cx, link, &ranks)),
        }
        (self.said_complete, self.sent_at) = (complete, Some(cx.now));
        true
    }
}

fn send_ranks(cx: &mut Context, link: LinkId, ranks: &[(u32, u8)]) {
    ranks.chunks(LIST_MAX).for_each(|part| cx.send(link, Message::Have(part.to_vec())));
}
