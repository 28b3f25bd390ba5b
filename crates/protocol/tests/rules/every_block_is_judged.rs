//! Rule 7: every signed block that arrives whole is judged, but for a flood of strangers' first unrequested ones.

use std::ops::Range;

use patchswarm_coding::Coefficients;
use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Input, Role, Verdict};

use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig};
use crate::{ATTACKER, HONEST, keyed_player};

#[test]
fn a_redundant_block_is_judged() {
    let mut rig = keyed_player(1);
    rig.link_holder(ATTACKER);
    for flaw in [Flaw::None, rig.forgery()] {
        assert_eq!(rig.offer(ATTACKER, 1).len(), 1);
        let block = rig.sign(ATTACKER, 0, Coefficients::unit(5), flaw);
        rig.say(ATTACKER, Message::Block(block));
    }
    rig.key_round(ORIGIN);
    assert_eq!(rig.mac_verdicts(Verdict::Fail), 1);
    assert!(rig.has_accused(ATTACKER));
}

#[test]
fn a_block_is_judged_though_its_sender_has_gone() {
    for gone_before_it_is_written in [false, true] {
        let mut rig = keyed_player(1);
        rig.link_holder(ATTACKER);
        rig.holds_jobs = gone_before_it_is_written;
        assert_eq!(rig.upload(ATTACKER, 1, rig.forgery()), 1);
        rig.hang_up(ATTACKER);
        rig.holds_jobs = false;
        rig.key_round(ORIGIN);
        assert!(rig.has_accused(ATTACKER));
    }
}

#[test]
fn a_block_is_judged_though_the_download_is_over() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link_holder(HONEST);
    rig.upload_all(HONEST, Flaw::None);
    rig.wait(INTERVAL * 3);
    assert!(rig.saving);
    rig.end_save();

    rig.link(ATTACKER);
    let block = rig.mix(ATTACKER, 0, Flaw::Bit(0));
    rig.say(ATTACKER, Message::Block(block));
    assert!(rig.has_expelled(ATTACKER));
}

#[test]
fn a_block_is_judged_however_many_useless_ones_follow_it() {
    let mut rig = keyed_player(2);
    rig.link_holder(ATTACKER);
    let request = rig.offer(ATTACKER, 1).remove(0);
    let block = rig.sign(ATTACKER, request.generation, Coefficients::default(), Flaw::Bit(0));
    rig.say(ATTACKER, Message::Block(block));
    rig.upload_useless(ATTACKER, 96);
    (100..200).for_each(|name| rig.upload_useless(name, 3));
    (0..3).for_each(|_| rig.key_round(ORIGIN));
    assert!(rig.has_accused(ATTACKER));
}

const SLOW_UPLINK: Input = Input::UplinkSpeed(100_000);

/// A slow source, which has had one bad block pushed at it by each of these.
fn pushed_at(names: Range<Name>) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    rig.give(SLOW_UPLINK);
    names.for_each(|name| push(&mut rig, name));
    rig
}

fn push(rig: &mut Rig, name: Name) {
    assert!(rig.link_to(name).is_some() || rig.link(name));
    let block = rig.mix(name, 0, Flaw::Bit(0));
    rig.say(name, Message::Block(block));
}

#[test]
fn a_flood_of_new_keys_has_few_unrequested_blocks_judged_and_gains_nothing_by_repeating_them() {
    let mut rig = pushed_at(100..120);
    assert_eq!((100..120).filter(|&name| rig.has_expelled(name)).count(), 8);
    rig.wait(INTERVAL * 15);
    assert!((100..120).all(|name| !rig.link(name)));
    rig.wait(INTERVAL * 2);
    (108..120).for_each(|name| push(&mut rig, name));
    assert!((100..120).all(|name| rig.has_expelled(name)));
}

/// It may be taken for the answer to a request on an earlier link.
#[test]
fn an_unrequested_block_is_judged_in_a_flood_too_if_its_sender_was_ever_asked() {
    let mut rig = keyed_player(1);
    rig.link_holder(ATTACKER);
    assert_eq!(rig.offer(ATTACKER, 1).len(), 1);
    rig.hang_up(ATTACKER);
    rig.give(SLOW_UPLINK);
    (100..120).chain([ATTACKER]).for_each(|name| push(&mut rig, name));
    rig.key_round(ORIGIN);
    assert_eq!(rig.mac_verdicts(Verdict::Fail), 8 + 1);
}

/// With no keys nothing judges these blocks until their generation is whole.
#[test]
fn useless_blocks_that_fill_the_memory_do_not_stop_a_download() {
    let mut rig = Rig::with_block_cost(&Launch::of_generations(1), Role::Player, 1 << 20);
    (100..200).for_each(|name| rig.upload_useless(name, 3));
    assert!(rig.node.progress().unchecked_bytes <= (96 + 32) * 64);
    rig.link_holder(HONEST);
    for _ in 0..12 {
        rig.upload_all(HONEST, Flaw::None);
        rig.wait(INTERVAL / 2);
    }
    assert!(rig.saving);
}
