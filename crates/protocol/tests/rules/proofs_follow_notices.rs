//! A notice's proof gets out, though its origin is slow, or dies.

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::Message;
use patchswarm_trust::PeerId;

use crate::ATTACKER;
use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, id};

fn inject(origin: &mut Rig, culprit: Name) {
    origin.link(culprit);
    let block = origin.mix(culprit, 0, Flaw::Bit(0));
    origin.say(culprit, Message::Block(block));
}

fn proofs_sent(rig: &mut Rig, name: Name) -> Vec<PeerId> {
    rig.take(name, |message| match message {
        Message::Proof(proof) => Some(proof.accused()),
        _ => None,
    })
}

#[test]
fn an_origin_gives_the_others_a_new_proof_unasked() {
    let mut origin = Rig::new(&Launch::of_generations(1), Role::Origin);
    origin.link(ORIGIN);
    inject(&mut origin, ATTACKER);
    assert_eq!(proofs_sent(&mut origin, ORIGIN), [id(ATTACKER)]);
}

#[test]
fn a_proof_that_nobody_has_yet_goes_ahead_of_repeats() {
    let mut origin = Rig::new(&Launch::of_generations(1), Role::Origin);
    (100..112).for_each(|culprit| inject(&mut origin, culprit));
    origin.wait(INTERVAL);
    for player in 10..40 {
        origin.link(player);
        origin.say(player, Message::AskProofs((100..111).map(id).collect()));
    }
    proofs_sent(&mut origin, 39);
    origin.say(39, Message::AskProofs(vec![id(111)]));
    origin.wait(INTERVAL / 10);
    assert_eq!(proofs_sent(&mut origin, 39).first(), Some(&id(111)));
}
