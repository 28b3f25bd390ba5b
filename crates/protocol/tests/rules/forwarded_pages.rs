//! No child of a seeder can keep tag pages from the others.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{LIST_MAX, Message};
use patchswarm_trust::ChainId;

use crate::HONEST;
use crate::rig::{INTERVAL, Launch, Name, ORIGIN, OWN_ORIGIN, OWN_PEER, Rig};

const GENERATIONS: u32 = 1000;
/// In an interval.
const STEPS: u32 = 24;

type Key = (ChainId, u32);

/// A real seeder with two origins for parents: a real one, and a scripted one that keeps the same
/// limit of three pages for each generation in an interval.
struct Family {
    origin: Rig,
    seeder: Rig,
    /// The real origin's first key that is still secret.
    next: Option<Key>,
    allowance: u32,
}

impl Family {
    fn new() -> Self {
        let launch = Launch::of_generations(GENERATIONS as usize);
        let [mut origin, mut seeder] = [Role::Origin, Role::Seeder].map(|it| Rig::new(&launch, it));
        origin.settings.chain_len = 64;
        origin.restart();
        assert!(origin.link(OWN_PEER) && seeder.link(OWN_ORIGIN) && seeder.link(ORIGIN));
        Self { origin, seeder, next: None, allowance: 0 }
    }

    fn step(&mut self, step: u32) {
        let Self { origin, seeder, .. } = self;
        seeder.take(OWN_ORIGIN, freshness).into_iter().for_each(|it| origin.say(OWN_PEER, it));
        seeder.sent.retain(|(to, _)| [ORIGIN, OWN_ORIGIN].contains(to));
        origin.wait(INTERVAL / STEPS);
        seeder.wait(INTERVAL / STEPS);
        for message in origin.take(OWN_PEER, freshness) {
            if let Message::Key(key) = &message {
                self.next = Some((key.chain, key.index + 1));
            }
            seeder.say(OWN_ORIGIN, message);
        }
        seeder.stamp_seals(ORIGIN).into_iter().for_each(|stamp| seeder.say(ORIGIN, stamp));
        if step.is_multiple_of(STEPS) {
            let key = seeder.disclose();
            seeder.say(ORIGIN, key);
        }
        self.allowance = (self.allowance + 3 * GENERATIONS / STEPS).min(3 * GENERATIONS);
        for (_, message) in seeder.sent.iter_mut().filter(|(to, _)| *to == ORIGIN) {
            if let Message::GetPages { generations, .. } = message {
                generations.truncate(self.allowance as usize);
                self.allowance -= generations.len() as u32;
            }
        }
        seeder.serve_pages(ORIGIN);
    }

    fn ask(&mut self, name: Name, (chain, index): Key, generations: impl Iterator<Item = u32>) {
        for part in Vec::from_iter(generations).chunks(LIST_MAX) {
            self.seeder.say(name, Message::GetPages { chain, index, generations: part.to_vec() });
        }
    }

    /// Each asks for every generation under one key, three times an interval, which is what a seeder
    /// allows one child. They go round the first origin's last three keys, and seven of the other's.
    fn ask_for_everything(&mut self, names: Range<Name>, (chain, index): Key, step: u32) {
        for name in names.filter(|name| (step + u32::from(*name)).is_multiple_of(8)) {
            let key = match (step / 8 + 3 * u32::from(name)) % 10 {
                turn @ 0..3 => (chain, index - 1 - turn),
                turn => (self.seeder.chain.id(), self.seeder.next_key + 6 - turn),
            };
            self.ask(name, key, 0..GENERATIONS);
        }
    }
}

fn freshness(message: &Message) -> Option<Message> {
    use Message::*;
    matches!(message, Seal(_) | Stamp(_) | Key(_) | Status(_) | GetPages { .. } | Pages(_))
        .then(|| message.clone())
}

/// An honest child asks for 22 pages in each interval, as a player does, and again every sixth of one.
fn longest_wait_beside(hostile: Range<Name>) -> Duration {
    let mut family = Family::new();
    hostile.clone().chain([HONEST]).for_each(|name| assert!(family.seeder.link(name)));
    let (mut wanted, mut longest) = (Vec::<(Key, BTreeSet<u32>, u32)>::new(), 0);
    for step in 0..20 * STEPS {
        family.step(step);
        if let Some(next) = family.next.filter(|&(_, index)| index > 4) {
            family.ask_for_everything(hostile.clone(), next, step);
            if step % STEPS == STEPS / 4 && step < 17 * STEPS {
                let generations = (0..22).map(|n| (step * 31 + n * 43) % GENERATIONS);
                wanted.push((next, generations.collect(), step));
            }
        }
        for (key, generations, _) in wanted.iter().filter(|it| (step - it.2) % (STEPS / 6) == 0) {
            family.ask(HONEST, *key, generations.iter().copied());
        }
        let pages = family.seeder.take(HONEST, |it| match it {
            Message::Pages(pages) => Some(pages.clone()),
            _ => None,
        });
        for page in pages.concat() {
            let its = wanted.iter_mut().filter(|it| it.0 == (page.id.chain, page.id.index));
            its.for_each(|it| _ = it.1.remove(&page.id.generation));
        }
        longest = wanted.iter().map(|it| step - it.2).fold(longest, u32::max);
        wanted.retain(|it| !it.1.is_empty());
    }
    INTERVAL * longest / STEPS
}

#[test]
fn hostile_children_cannot_keep_pages_from_a_seeders_other_children() {
    let longest = longest_wait_beside(100..116);
    assert!(longest < INTERVAL * 3 / 4, "{longest:?}");
}
