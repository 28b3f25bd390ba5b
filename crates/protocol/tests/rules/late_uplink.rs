//! Blocks that do not leave: a late uplink gets no more to carry, and a deaf taker stops nobody.

use std::time::Duration;

use patchswarm_protocol::wire::{Message, Request};
use patchswarm_protocol::{Input, Role};

use crate::rig::{Launch, Name, Rig};

const TAKERS: std::ops::Range<Name> = 10..30;
const STEP: Duration = Duration::from_millis(100);

fn seeder_with_takers() -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    TAKERS.for_each(|name| assert!(rig.link(name)));
    rig
}

/// Takes up every offer, and names the taker of each block that then waits for the uplink.
fn take_offers(rig: &mut Rig) -> Vec<Name> {
    rig.wait(STEP);
    let mut waiting = Vec::new();
    for name in TAKERS {
        for () in rig.take(name, |message| matches!(message, Message::Offer(_)).then_some(())) {
            rig.say(name, Message::Request(Request { generation: 0, blocks: 1, gaps: Vec::new() }));
            waiting.push(name);
        }
    }
    waiting
}

fn let_leave(rig: &mut Rig, name: Name) {
    let link = rig.link_to(name).expect("the taker is still linked");
    rig.give(Input::BlockLeft(link));
}

#[test]
fn an_uplink_that_slows_down_is_not_given_a_block_for_every_neighbour() {
    let mut rig = seeder_with_takers();
    let mut waiting = Vec::new();
    for step in 0..400 {
        waiting.extend(take_offers(&mut rig));
        let steps_a_block = if step < 60 { 3 } else { 15 };
        if step % steps_a_block == 0 && !waiting.is_empty() {
            let_leave(&mut rig, waiting.remove(0));
        }
        assert!(waiting.len() <= 5, "{} blocks wait at step {step}", waiting.len());
    }
}

#[test]
fn takers_that_do_not_read_keep_nobody_waiting() {
    let mut rig = seeder_with_takers();
    let deaf = take_offers(&mut rig);
    assert!(!deaf.is_empty());
    let mut served = 0;
    for _ in 0..60 {
        for name in take_offers(&mut rig).into_iter().filter(|name| !deaf.contains(name)) {
            let_leave(&mut rig, name);
            served += 1;
        }
    }
    assert!(served > 30, "{served} blocks were served");
}
