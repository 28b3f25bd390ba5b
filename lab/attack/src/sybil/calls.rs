//! Which key calls whom, and when.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use patchswarm_protocol::wire::Contact;
use patchswarm_protocol::{Role, Time};
use patchswarm_scenario::AttackKind;
use patchswarm_trust::PeerId;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::{SybilPlot, origins};
use crate::pace::{Pace, UNCLOCKED_PER_S};

/// A dial that has not got through in this long is made again.
const DIAL_MAX: Duration = Duration::from_secs(6);

pub(super) struct Calls {
    kind: AttackKind,
    interval: Duration,
    pace: Pace,
    keys: Vec<PeerId>,
    /// Keys are used in turn.
    turn: usize,
    known: BTreeMap<PeerId, Contact>,
    /// For attacks in which each call is brief: the peers that may get the next one.
    targets: Vec<Contact>,
    /// For attacks that keep their links: each pair of our key and a victim, and when it is due.
    pairs: BTreeMap<(PeerId, PeerId), Pair>,
    due: BTreeSet<(Time, (PeerId, PeerId))>,
}

struct Pair {
    due_at: Time,
    links: u32,
}

impl Calls {
    pub(super) fn new(plot: &SybilPlot, keys: Vec<PeerId>) -> Self {
        let per_s = plot.per_s.or(Some(UNCLOCKED_PER_S));
        let mut calls = Self {
            kind: plot.kind,
            interval: plot.manifest.terms().key_interval,
            pace: Pace::new(plot.from, per_s, Duration::from_millis(100)),
            keys,
            turn: 0,
            known: BTreeMap::new(),
            targets: Vec::new(),
            pairs: BTreeMap::new(),
            due: BTreeSet::new(),
        };
        origins(&plot.manifest).for_each(|origin| calls.learn(plot.from, origin));
        for seeder in plot.manifest.seeders().iter().flat_map(|list| list.regions()).flatten() {
            if !plot.coven.lore().members.contains(&seeder.key) {
                calls.learn(
                    plot.from,
                    Contact { peer: seeder.key, address: seeder.address.into(), seeder: true },
                );
            }
        }
        calls
    }

    pub(super) fn learn(&mut self, now: Time, contact: Contact) {
        if self.known.insert(contact.peer, contact).is_some() {
            return;
        }
        let is_origin = contact.address.direct.is_none() && contact.seeder;
        let keys = match (self.kind, contact.seeder) {
            (AttackKind::Hoard | AttackKind::HoardAll | AttackKind::Leech, true) => self.keys.len(),
            (AttackKind::HoardAll, false) => Role::Player.links_max() * 4 / 3,
            (AttackKind::Reflect, false) => 4,
            // It must hear of its victims somewhere.
            (AttackKind::Reflect, true) => 1,
            (AttackKind::Inquire, true) | (AttackKind::Burn, _) => {
                return self.targets.push(contact);
            }
            (AttackKind::Redial, true) if is_origin => return self.targets.push(contact),
            _ => 0,
        };
        for _ in 0..keys.min(self.keys.len()) {
            let own = self.next_key();
            self.pairs.insert((own, contact.peer), Pair { due_at: now, links: 0 });
            self.due.insert((now, (own, contact.peer)));
        }
    }

    /// The next call, if one is due and the pace allows it.
    pub(super) fn next(&mut self, now: Time, rng: &mut impl Rng) -> Option<(PeerId, Contact)> {
        // A burnt key is of no more use.
        let is_spent = self.kind == AttackKind::Burn && self.turn >= self.keys.len();
        if !self.pace.is_due(now) || is_spent {
            return None;
        }
        let call = match self.targets.choose(rng) {
            Some(&target) => (self.next_key(), target),
            None => {
                let &(_, pair) = self.due.first().filter(|(at, _)| *at <= now)?;
                self.schedule(pair, now + DIAL_MAX);
                (pair.0, self.known[&pair.1])
            }
        };
        self.pace.spend(now);
        Some(call)
    }

    /// A hoarder calls again before its link can seem idle, and the new link replaces the old.
    pub(super) fn linked(&mut self, now: Time, own: PeerId, peer: PeerId) {
        let Some(pair) = self.pairs.get_mut(&(own, peer)) else { return };
        pair.links += 1;
        let intervals =
            if matches!(self.kind, AttackKind::Reflect | AttackKind::Leech) { 1000 } else { 4 };
        self.schedule((own, peer), now + self.interval * intervals + DIAL_MAX);
    }

    pub(super) fn unlinked(&mut self, now: Time, own: PeerId, peer: PeerId, rng: &mut impl Rng) {
        let Some(pair) = self.pairs.get_mut(&(own, peer)) else { return };
        pair.links = pair.links.saturating_sub(1);
        if pair.links == 0 {
            self.schedule((own, peer), now + self.interval.mul_f64(rng.random_range(0.5..1.5)));
        }
    }

    fn schedule(&mut self, keys: (PeerId, PeerId), at: Time) {
        if let Some(pair) = self.pairs.get_mut(&keys) {
            self.due.remove(&(std::mem::replace(&mut pair.due_at, at), keys));
            self.due.insert((at, keys));
        }
    }

    fn next_key(&mut self) -> PeerId {
        self.turn += 1;
        self.keys[(self.turn - 1) % self.keys.len()]
    }
}
