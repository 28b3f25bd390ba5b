//! A player whose uplink is full serves its takers in turns, and takers wait for theirs.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Event, Input};

use crate::paced::{player, say_serving};
use crate::rig::{Flaw, INTERVAL, Name, Rig};
use crate::{ATTACKER, HONEST};

const TAKERS: std::ops::Range<Name> = 10..26;

/// A player with ten blocks a second to give, and its takers.
struct Uplink {
    rig: Rig,
    told_to_wait: BTreeSet<Name>,
    owed: BTreeMap<Name, usize>,
    had: BTreeMap<Name, usize>,
}

impl Uplink {
    fn new() -> Self {
        let mut rig = player(8, true);
        rig.link_holder(HONEST);
        rig.upload_all(HONEST, Flaw::None);
        TAKERS.for_each(|name| assert!(rig.link(name)));
        let (told_to_wait, owed, had) = Default::default();
        Self { rig, told_to_wait, owed, had }
    }

    /// One block leaves. Before that, each taker that `asks` does so for a batch, if its last is nearly here.
    fn step(
        &mut self,
        takers: impl Iterator<Item = Name> + Clone,
        asks: impl Fn(Name, bool) -> bool,
    ) {
        for name in takers.clone() {
            let word =
                |it: &Message| matches!(it, Message::Wait | Message::Turn).then(|| it.clone());
            match self.rig.take(name, word).pop() {
                Some(Message::Wait) => _ = self.told_to_wait.insert(name),
                Some(_) => _ = self.told_to_wait.remove(&name),
                None => {}
            }
            let owed = self.owed.entry(name).or_default();
            if *owed <= 2 && asks(name, self.told_to_wait.contains(&name)) {
                *owed += 8;
                self.rig.ask(name, 8);
            }
            let ready = takers.clone().filter(|&name| self.rig.waiting_for(name) > 0).count();
            self.rig.give(Input::ReadyLinks(ready));
        }
        let name = self.rig.let_one_leave(|_| true).expect("the uplink never idles");
        *self.owed.entry(name).or_default() -= 1;
        *self.had.entry(name).or_default() += 1;
    }

    fn mixes(&self) -> usize {
        self.rig.events.iter().filter(|it| matches!(it, Event::Send { .. })).count()
    }
}

#[test]
fn takers_get_whole_batches_in_turn_and_few_have_a_request_standing() {
    let mut uplink = Uplink::new();
    (0..600).for_each(|_| uplink.step(TAKERS, |_, waits| !waits));
    let before = uplink.mixes();
    uplink.had.clear();
    for _ in 0..640 {
        uplink.step(TAKERS, |_, waits| !waits);
        assert!(uplink.owed.values().sum::<usize>() <= 48, "{:?}", uplink.owed);
    }
    assert!(uplink.mixes() - before <= 640 / 7);
    assert!(TAKERS.into_iter().all(|name| uplink.had[&name].abs_diff(40) <= 8), "{:?}", uplink.had);
}

#[test]
fn a_taker_that_does_not_wait_gets_no_more_for_it() {
    let mut uplink = Uplink::new();
    (0..1600).for_each(|_| uplink.step(TAKERS, |name, waits| !waits || name == TAKERS.start));
    assert!((80..=124).contains(&uplink.had[&TAKERS.start]), "{:?}", uplink.had);
}

#[test]
fn callers_with_new_keys_do_not_hold_up_the_turns() {
    const CALLERS: Name = 4;
    let mut uplink = Uplink::new();
    (0..300).for_each(|_| uplink.step(TAKERS, |_, waits| !waits));
    uplink.had.clear();
    let mut callers = Vec::from_iter(100..100 + CALLERS);
    callers.iter().for_each(|&name| assert!(uplink.rig.link(name)));
    for _ in 0..800 {
        uplink.step(TAKERS.chain(callers.clone()), |name, waits| !waits || name >= 100);
        for name in callers.iter_mut().filter(|name| uplink.had.get(name) == Some(&8)) {
            uplink.rig.hang_up(*name);
            uplink.rig.sent.retain(|(to, _)| to != name);
            *name += CALLERS;
            assert!(uplink.rig.link(*name));
        }
    }
    let honest: usize = TAKERS.filter_map(|name| uplink.had.get(&name)).sum();
    assert!(honest >= 320, "{honest} blocks of 800");
}

#[test]
fn an_uplink_that_empties_its_memory_within_a_second_has_nobody_wait() {
    let Uplink { mut rig, .. } = Uplink::new();
    (0..40).for_each(|_| rig.ask(TAKERS.start, 8));
    (0..100).for_each(|_| rig.give(Input::BlockLeft(rig.link_to(TAKERS.start).unwrap())));
    rig.give(Input::ReadyLinks(TAKERS.len()));
    TAKERS.for_each(|name| (0..4).for_each(|_| rig.ask(name, 8)));
    assert!(!rig.sent.iter().any(|(_, it)| *it == Message::Wait));
}

#[test]
fn a_taker_asks_nothing_between_its_turns() {
    let mut rig = player(4, true);
    rig.link_holder(HONEST);
    say_serving(&mut rig, HONEST, true);
    rig.say(HONEST, Message::Wait);
    assert!(rig.upload(HONEST, 3, Flaw::None) > 0, "what stands is still taken");
    assert!(rig.requests(HONEST).is_empty());
    rig.say(HONEST, Message::Turn);
    assert!(!rig.requests(HONEST).is_empty());
}

#[test]
fn a_holder_that_never_grants_a_turn_is_asked_all_the_same() {
    let mut rig = player(4, true);
    assert!(rig.link(ATTACKER));
    rig.say(ATTACKER, Message::Wait);
    rig.say(ATTACKER, Message::HaveAll);
    say_serving(&mut rig, ATTACKER, true);
    assert!(rig.requests(ATTACKER).is_empty());
    rig.wait(INTERVAL * 3);
    assert!(!rig.requests(ATTACKER).is_empty());
}
