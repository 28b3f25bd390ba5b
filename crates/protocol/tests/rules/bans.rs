//! Rule 11: misconduct that leaves no proof costs the link for a while, and never more.

use patchswarm_coding::Coefficients;
use patchswarm_protocol::wire::{Hello, Message, Status};
use patchswarm_protocol::{Fault, Input, Role};
use patchswarm_trust::KeyRelease;

use crate::rig::{Flaw, INTERVAL, Launch, ORIGIN, Rig};
use crate::{ATTACKER, HONEST, keyed_player};

/// The longest ban that the specification allows.
const BAN_INTERVALS_MAX: u32 = 16;

/// The attacker goes on with its misconduct until that costs it the link, several times over.
fn costs_the_link_for_a_while(fault: Fault, misconduct: impl Fn(&mut Rig)) {
    let mut rig = keyed_player(3);
    for _ in 0..6 {
        rig.link_holder(ATTACKER);
        assert!(rig.link_to(ATTACKER).is_some(), "the ban has not lapsed");
        for _ in 0..40 {
            if rig.link_to(ATTACKER).is_some() {
                misconduct(&mut rig);
            }
        }
        assert_eq!(rig.link_to(ATTACKER), None, "the link was not cut");
        assert_eq!(rig.fault_of(ATTACKER), Some(fault));
        assert!(!rig.link(ATTACKER), "there is no ban");
        rig.wait(INTERVAL * BAN_INTERVALS_MAX);
        rig.key_round(ORIGIN);
    }
    assert!(!rig.has_expelled(ATTACKER));
}

#[test]
fn stalling() {
    costs_the_link_for_a_while(Fault::Stalled, |rig| {
        assert_eq!(rig.offer(ATTACKER, 1).len(), 1, "it kept the link without delivering");
        let deadline = rig.now.monotonic + INTERVAL * 20;
        while rig.link_to(ATTACKER).is_some() && rig.now.monotonic < deadline {
            rig.wait(INTERVAL);
        }
    });
}

#[test]
fn useless_blocks() {
    costs_the_link_for_a_while(Fault::Useless, |rig| {
        for request in rig.offer(ATTACKER, 1) {
            let block = rig.sign(ATTACKER, request.generation, Coefficients([0; 32]), Flaw::None);
            rig.say(ATTACKER, Message::Block(block));
        }
    });
}

#[test]
fn a_frame_that_is_no_message() {
    costs_the_link_for_a_while(Fault::Garbage, |rig| {
        rig.give(Input::Garbage(rig.link_to(ATTACKER).unwrap()));
    });
}

#[test]
fn a_block_that_its_sender_did_not_sign() {
    costs_the_link_for_a_while(Fault::Garbage, |rig| {
        for request in rig.offer(ATTACKER, 1) {
            let block = rig.mix(HONEST, request.generation, Flaw::None);
            rig.say(ATTACKER, Message::Block(block));
        }
    });
}

#[test]
fn forwarding_a_false_key() {
    costs_the_link_for_a_while(Fault::Forgery, |rig| {
        let key = KeyRelease { chain: rig.chain.id(), index: rig.next_key, secret: [1; 32] };
        rig.say(ATTACKER, Message::Key(key));
    });
}

/// Keys and proofs would not reach us meanwhile, and its disk may only have rotted.
#[test]
fn our_only_way_to_an_origin_loses_its_link_for_useless_blocks_but_is_not_banned() {
    let mut rig = Rig::new(&Launch::of_generations(3), Role::Player);
    rig.link_holder(HONEST);
    rig.say(HONEST, Message::Status(Status { distance: Some(3), ..rig.plain_status() }));
    rig.key_round(HONEST);
    upload_useless_blocks(&mut rig);
    assert!(rig.link(HONEST));
    rig.say(HONEST, Message::HaveAll);
    assert!(rig.offer(HONEST, 1).is_empty(), "it was asked for blocks again at once");
}

#[test]
fn nor_is_a_neighbour_whose_only_way_we_may_be() {
    let mut rig = keyed_player(3);
    rig.connect(HONEST, false);
    let hello = Hello {
        ticket: Some(rig.launch.ticket(HONEST)),
        seeder: false,
        isolated: true,
        ..Hello::default()
    };
    rig.say(HONEST, Message::Hello(hello));
    rig.say(HONEST, Message::HaveAll);
    upload_useless_blocks(&mut rig);
    assert!(rig.link(HONEST));
}

fn upload_useless_blocks(rig: &mut Rig) {
    for _ in 0..40 {
        for request in rig.offer(HONEST, 1) {
            let block = rig.sign(HONEST, request.generation, Coefficients([0; 32]), Flaw::None);
            rig.say(HONEST, Message::Block(block));
        }
    }
    assert_eq!(rig.link_to(HONEST), None, "the link was not cut");
}

#[test]
fn saying_that_it_is_remote_does_not_spare_a_framer_for_long() {
    let mut rig = keyed_player(1);
    for _ in 0..4 {
        rig.connect(ATTACKER, false);
        let hello = Hello {
            ticket: Some(rig.launch.ticket(ATTACKER)),
            seeder: false,
            isolated: true,
            ..Hello::default()
        };
        rig.say(ATTACKER, Message::Hello(hello));
        rig.say(ATTACKER, Message::HaveProofs(vec![crate::rig::id(HONEST)]));
        while rig.link_to(ATTACKER).is_some() {
            rig.key_round(ORIGIN);
        }
    }
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Useless));
}

#[test]
fn calling_again_clears_no_demerits() {
    let mut rig = keyed_player(3);
    for _ in 0..10 {
        rig.link_holder(ATTACKER);
        for request in rig.offer(ATTACKER, 1) {
            let block = rig.sign(ATTACKER, request.generation, Coefficients([0; 32]), Flaw::None);
            rig.say(ATTACKER, Message::Block(block));
        }
        rig.hang_up(ATTACKER);
    }
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Useless));
}

#[test]
fn a_polluter_that_hangs_up_before_the_key_is_banned_while_its_proof_is_pending() {
    let mut rig = keyed_player(1);
    rig.link_holder(ATTACKER);
    assert_eq!(rig.upload(ATTACKER, 1, Flaw::Bit(0)), 1);
    rig.hang_up(ATTACKER);
    rig.key_round(ORIGIN);
    assert!(!rig.link(ATTACKER));
}

/// Its answer may be waiting for our loop. But a staller must not hold its room for ever.
#[test]
fn silence_is_excused_for_a_minute_while_our_own_timers_are_late() {
    let mut rig = keyed_player(3);
    rig.link_holder(HONEST);
    assert_eq!(rig.offer(HONEST, 1).len(), 1);
    for (intervals, fault) in [(60, None), (30, Some(Fault::Stalled))] {
        for _ in 0..intervals {
            rig.pause(INTERVAL / 2);
            rig.wait(INTERVAL / 2);
        }
        assert_eq!(rig.fault_of(HONEST), fault);
    }
}
