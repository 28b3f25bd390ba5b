//! Rule 11 for messages that are true, or that nobody looks at: no kind may be repeated for free.

use std::sync::Arc;

use patchswarm_protocol::wire::{LIST_MAX, Message};
use patchswarm_protocol::{Fault, Role};
use patchswarm_trust::{Digest, PeerId, Proof};

use crate::rig::{Flaw, INTERVAL, LOG, Launch, Name, Rig, id};
use crate::{ATTACKER, HONEST, ORIGIN, keyed_player};

const CULPRIT: Name = 5;

impl Rig {
    pub(crate) fn proof_against(&mut self, signer: Name) -> Proof {
        let block = self.mix(signer, 0, Flaw::Bit(0));
        let (manifest, ticket) = (&self.launch.manifest, self.launch.ticket(signer));
        let header = block.verify(manifest, &id(signer)).unwrap().with_ticket(Arc::new(ticket));
        let conviction =
            Proof::build(manifest, &header, &block.payload, &self.launch.generation(0));
        conviction.unwrap().proof().clone()
    }
}

/// A player that has expelled the culprit, with the suspect and the proof that did it.
fn after_an_expulsion() -> (Rig, Message, Message) {
    let mut rig = keyed_player(1);
    rig.link_holder(CULPRIT);
    rig.upload(CULPRIT, 1, Flaw::Bit(0));
    rig.key_round(ORIGIN);
    rig.say(ORIGIN, Message::GetSuspect(id(CULPRIT)));
    let is_suspect = |it: &Message| matches!(it, Message::Suspect(_)).then(|| it.clone());
    let suspect = rig.take(ORIGIN, is_suspect).remove(0);
    let proof = Message::Proof(Box::new(rig.proof_against(CULPRIT)));
    rig.say(ORIGIN, proof.clone());
    assert!(rig.has_expelled(CULPRIT));
    (rig, suspect, proof)
}

#[test]
fn whatever_is_repeated_costs_the_link_but_a_few_times_do_not() {
    let (mut rig, suspect, proof) = after_an_expulsion();
    let page = rig.launch.page(&rig.mac_key(1), 0, &rig.launch.generation(0));
    let messages = [
        suspect,
        proof,
        Message::HaveSuspect(id(CULPRIT)),
        Message::HaveProofs(Vec::new()),
        Message::GetProofs(vec![id(CULPRIT)]),
        Message::Log(rig.sign_log([CULPRIT]).remove(0)),
        Message::Pages(vec![page]),
        Message::Pages(Vec::new()),
        rig.stamp(Digest([0; 32]), [0; 2]),
        Message::Have(vec![(0, 0); LIST_MAX]),
        Message::HaveAll,
        Message::Key(rig.chain.key(1).release()),
        Message::GetPages { chain: rig.chain.id(), index: 1, generations: vec![0] },
        Message::Seal(Digest([0; 32])),
        Message::GetPeers,
        Message::GetLog(LOG, 0),
        Message::LogLengths(vec![(LOG, 1)]),
        Message::LackProofs(Vec::new()),
        Message::ExpectedWait(1),
        Message::Warm(vec![0]),
        Message::Wanted(vec![0]),
        Message::Unsent(0, 1),
        Message::Cancel,
        Message::Ticket(rig.launch.ticket(HONEST)),
    ];
    for (name, message) in (10..).zip(messages) {
        rig.link(name);
        (0..10).for_each(|_| rig.say(name, message.clone()));
        assert_eq!(rig.fault_of(name), None, "{message:?}");
        (0..10_000).for_each(|_| rig.say(name, message.clone()));
        assert_eq!(rig.fault_of(name), Some(Fault::Flood), "{message:?}");
    }
}

#[test]
fn hanging_up_in_time_clears_no_debt() {
    let (mut rig, _, proof) = after_an_expulsion();
    for _ in 0..100 {
        rig.link(ATTACKER);
        (0..10).for_each(|_| rig.say(ATTACKER, proof.clone()));
        rig.hang_up(ATTACKER);
    }
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Flood));
}

#[test]
fn a_late_suspect_or_proof_now_and_then_costs_nothing() {
    let (mut rig, suspect, proof) = after_an_expulsion();
    rig.link(HONEST);
    for _ in 0..100 {
        rig.say(HONEST, suspect.clone());
        rig.say(HONEST, proof.clone());
        rig.wait(INTERVAL);
    }
    assert!(rig.link_to(HONEST).is_some());
}

#[test]
fn a_source_takes_a_launch_of_names_on_trust_but_not_for_ever() {
    for role in [Role::Origin, Role::Seeder] {
        let mut rig = Rig::new(&Launch::of_generations(1), role);
        let names = Message::HaveProofs((0..=127).map(|name| PeerId([name; 32])).collect());
        rig.link(ATTACKER);
        (0..200).for_each(|_| rig.say(ATTACKER, names.clone()));
        assert_eq!(rig.fault_of(ATTACKER), None);
        (0..200).for_each(|_| rig.say(ATTACKER, names.clone()));
        assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Flood));
    }
}

#[test]
fn a_player_takes_few_lists_that_it_did_not_ask_for_and_that_no_proof_bears_out() {
    let mut rig = keyed_player(1);
    let names = Message::HaveProofs((0..=127).map(|name| PeerId([name; 32])).collect());
    rig.link(ATTACKER);
    for _ in 0..4 {
        (0..8).for_each(|_| rig.say(ATTACKER, names.clone()));
        rig.wait(INTERVAL);
    }
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Flood));
}

#[test]
fn nor_a_short_one_again_and_again_though_its_bytes_alone_are_within_the_budget() {
    let mut rig = keyed_player(1);
    let names = Message::HaveProofs((0..32).map(|name| PeerId([name; 32])).collect());
    rig.link(ATTACKER);
    for _ in 0..5 {
        (0..40).for_each(|_| rig.say(ATTACKER, names.clone()));
        rig.wait(INTERVAL);
    }
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Flood));
}

#[test]
fn a_padded_proof_never_waits_for_an_origins_workers() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    let mut proof = rig.proof_against(CULPRIT);
    proof.file.path.resize(1000, Digest([0; 32]));
    rig.link(ATTACKER);
    rig.holds_jobs = true;
    rig.say(ATTACKER, Message::Proof(Box::new(proof)));
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Garbage));
}
