//! What lets an origin carry a full launch. `bench/origin` measures it.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{LIST_MAX, Message};
use patchswarm_trust::{Digest, PeerId};

use crate::rig::{Flaw, INTERVAL, Launch, Rig, id};
use crate::{ATTACKER, HONEST, TAKER};

impl Rig {
    /// Asks under the next key, and returns the generations whose pages come at once.
    fn pages_for(&mut self, generations: Vec<u32>) -> Vec<u32> {
        let (chain, index) = self.stamped_key(TAKER, INTERVAL / 100);
        self.sent.clear();
        self.holds_jobs = true;
        self.say(TAKER, Message::GetPages { chain, index, generations });
        let pages = self.take(TAKER, |message| match message {
            Message::Pages(pages) => Some(pages.clone()),
            _ => None,
        });
        self.holds_jobs = false;
        self.finish_jobs();
        pages.concat().iter().map(|page| page.id.generation).collect()
    }
}

#[test]
fn pages_in_demand_are_made_before_they_are_asked_for_and_no_others() {
    let mut rig = Rig::new(&Launch::of_generations(8), Role::Origin);
    rig.link(TAKER);
    assert!(rig.pages_for(vec![0, 1, 2, 3]).is_empty());
    for _ in 0..5 {
        rig.wait(INTERVAL);
        assert_eq!(rig.pages_for(vec![0, 1, 2, 3]), [0, 1, 2, 3]);
    }
    assert!(rig.pages_for(vec![4, 5, 6, 7]).is_empty());
}

/// The last to be asked must find their names behind all that the others were asked for.
#[test]
fn a_crowd_that_names_the_same_culprits_is_asked_for_each_once() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    let culprits: Vec<PeerId> = (0..200).map(|name| PeerId([name; 32])).collect();
    for name in 10..110 {
        rig.link(name);
        culprits.chunks(100).for_each(|part| rig.say(name, Message::HaveProofs(part.to_vec())));
    }
    rig.wait(INTERVAL / 10);
    let asked = rig.sent.iter().flat_map(|(_, message)| match message {
        Message::GetProofs(culprits) => culprits.as_slice(),
        _ => &[],
    });
    assert_eq!(asked.clone().count(), culprits.len());
    assert_eq!(BTreeSet::from_iter(asked), BTreeSet::from_iter(&culprits));
}

#[test]
fn no_culprit_is_lost_among_the_many_that_one_forwarder_names() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    let mut proofs = BTreeMap::new();
    for name in 100..1300 {
        let block = rig.mix(name, 0, Flaw::Bit(0));
        proofs.insert(id(name), rig.launch.proof(name, &block, 0).unwrap());
    }
    rig.link(TAKER);
    for part in Vec::from_iter(proofs.keys().copied()).chunks(LIST_MAX) {
        rig.say(TAKER, Message::HaveProofs(part.to_vec()));
    }
    for _ in 0..100 {
        rig.wait(INTERVAL / 100);
        let asked = rig.take(TAKER, |message| match message {
            Message::GetProofs(culprits) => Some(culprits.clone()),
            _ => None,
        });
        for culprit in asked.concat() {
            rig.say(TAKER, Message::Proof(Box::new(proofs[&culprit].clone())));
        }
    }
    assert_eq!(rig.proofs.len(), proofs.len());
}

/// A neighbour does not send a proof twice, so it must not be held to a request that crossed it.
#[test]
fn a_proof_that_waits_for_the_workers_is_not_owed_again() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    let proof = rig.proof_against(ATTACKER);
    rig.link(HONEST);
    rig.holds_jobs = true;
    rig.say(HONEST, Message::Proof(Box::new(proof)));
    rig.say(HONEST, Message::HaveProofs(vec![id(ATTACKER)]));
    rig.wait(INTERVAL / 10);
    rig.finish_jobs();
    rig.wait(INTERVAL * 8);
    assert_eq!(rig.fault_of(HONEST), None);
}

#[test]
fn a_new_origin_has_a_key_at_once_and_stamps_only_the_next() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.link(TAKER);
    rig.say(TAKER, Message::Seal(Digest([1; 32])));
    rig.wait(INTERVAL / 100);
    let indices = rig.take(TAKER, |message| match message {
        Message::Stamp(reply) => Some(("stamp", reply.stamp.index)),
        Message::Key(key) => Some(("key", key.index)),
        _ => None,
    });
    assert_eq!(indices, [("stamp", 2), ("key", 1)]);
}
