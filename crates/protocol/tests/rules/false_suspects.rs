//! A false accusation goes one link, costs that link, and cannot drown a true one.

use patchswarm_protocol::Fault;
use patchswarm_protocol::wire::{Message, Suspect};

use crate::rig::{Flaw, INTERVAL, Name, Rig};
use crate::{ATTACKER, HONEST, ORIGIN, TAKER, keyed_player};

const CULPRIT: Name = 50;

fn accuse(rig: &mut Rig, accuser: Name, signer: Name, flaw: Flaw, hops_left: u8) {
    let block = rig.mix(signer, 0, flaw);
    let suspect = Suspect { hops_left, ..rig.launch.suspect(signer, block, false) };
    rig.say(accuser, Message::Suspect(Box::new(suspect)));
}

#[test]
fn a_good_block_is_not_passed_on_and_costs_the_link_whoever_is_said_to_have_seen_it_fail() {
    let mut rig = keyed_player(1);
    for (framer, hops_left) in [(10, 0), (11, 3), (12, u8::MAX)] {
        rig.link(framer);
        accuse(&mut rig, framer, HONEST, Flaw::None, hops_left);
        assert_eq!(rig.fault_of(framer), Some(Fault::Forgery));
    }
    assert!(!rig.has_accused(HONEST));
}

#[test]
fn wrong_tags_from_an_origin_are_not_held_against_the_accuser() {
    let mut rig = keyed_player(1);
    rig.link(TAKER);
    let block = rig.mix(HONEST, 0, Flaw::None);
    rig.say(TAKER, Message::Suspect(Box::new(rig.launch.suspect(HONEST, block, true))));
    assert!(rig.has_accused(HONEST) && rig.link_to(TAKER).is_some());
}

#[test]
fn a_forwarder_that_has_carried_many_suspects_against_one_signer_is_still_heard_against_another() {
    let mut rig = keyed_player(1);
    rig.link(TAKER);
    (0..24).for_each(|_| accuse(&mut rig, TAKER, ATTACKER, Flaw::Bit(0), 4));
    accuse(&mut rig, TAKER, CULPRIT, Flaw::Bit(0), 4);
    assert!(rig.has_accused(CULPRIT) && rig.link_to(TAKER).is_some());
}

#[test]
fn neighbours_that_claim_to_judge_and_never_do_cannot_keep_a_suspect_from_the_rest() {
    let mut rig = keyed_player(1);
    rig.link_holder(HONEST);
    rig.upload(HONEST, 8, Flaw::None);
    rig.key_round(ORIGIN);
    // Uploading shows the node that its uplink has room.
    for taker in 40..60 {
        rig.link(taker);
        rig.wait(INTERVAL / 50);
        (0..4).for_each(|_| _ = rig.download(taker, 0));
        rig.hang_up(taker);
    }
    rig.link_holder(ATTACKER);
    assert_eq!(rig.upload(ATTACKER, 1, Flaw::Bit(0)), 1);
    (10..22).for_each(|holder| rig.link_holder(holder));
    rig.key_round(ORIGIN);
    rig.wait(INTERVAL * 9 / 10);
    for holder in 10..22 {
        let asked = rig.take(holder, |it| matches!(it, Message::Inquiry { .. }).then_some(()));
        assert!(!asked.is_empty(), "{holder} was not asked");
    }
}
