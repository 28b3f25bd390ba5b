//! Offers and requests: keeping an uplink busy, with few packets.

use std::collections::VecDeque;
use std::time::Duration;

use patchswarm_protocol::wire::{Message, Request};
use patchswarm_protocol::{Input, Role};

use crate::rig::{Flaw, INTERVAL, Launch, Name, Rig};
use crate::{HONEST, TAKER, keyed_player};

const TAKERS: std::ops::Range<Name> = 10..30;

#[test]
fn an_uplink_does_not_wait_for_those_who_let_offers_stand() {
    let delay = INTERVAL * 2;
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    for name in TAKERS {
        rig.link(name);
        rig.wait(delay);
        assert!(rig.download(name, 0).is_some());
        // It holds the next offer, lets that stand too, and wants no more for now.
        rig.say(name, Message::HaveAll);
        rig.wait(delay);
        while rig.download(name, 0).is_some() {}
    }
    rig.sent.clear();
    TAKERS.for_each(|name| rig.say(name, Message::Have(Vec::new())));
    let is_offer = |message: &Message| matches!(message, Message::Offer(_)).then_some(());
    let offered = TAKERS.filter(|&name| !rig.take(name, is_offer).is_empty()).count();
    assert!((4..=12).contains(&offered), "{offered} takers had an offer");
}

#[test]
fn only_senders_that_are_asked_hear_of_the_wait_between_statuses() {
    let mut rig = keyed_player(4);
    rig.link(TAKER);
    rig.link_holder(HONEST);
    for _ in 0..4 {
        assert_eq!(rig.upload(HONEST, 1, Flaw::None) + rig.upload(HONEST, 1, Flaw::None), 2);
        rig.wait(INTERVAL / 2);
    }
    let is_wait = |message: &Message| matches!(message, Message::ExpectedWait(_)).then_some(());
    assert_eq!((rig.take(HONEST, is_wait).len(), rig.take(TAKER, is_wait).len()), (4, 0));
}

#[test]
fn a_newcomer_is_served_ahead_of_one_whose_wait_is_the_usual() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    let mut served = [0; 8];
    for name in TAKERS.take(served.len()) {
        rig.link(name);
        rig.say(name, Message::ExpectedWait(if name == TAKERS.start { 0 } else { 60_000 }));
    }
    // An uplink that carries five blocks a second.
    let mut waiting = VecDeque::new();
    for _ in 0..40 {
        rig.wait(Duration::from_millis(200));
        for name in TAKERS {
            for () in rig.take(name, |message| matches!(message, Message::Offer(_)).then_some(())) {
                let request = Request { generation: 0, blocks: 1, gaps: Vec::new() };
                rig.say(name, Message::Request(request));
                waiting.push_back(name);
            }
        }
        if let Some(name) = waiting.pop_front() {
            rig.give(Input::BlockLeft(rig.link_to(name).expect("the taker is still linked")));
            served[usize::from(name - TAKERS.start)] += 1;
        }
    }
    assert!(served[1..].iter().all(|&other| served[0] > other), "{served:?}");
}
