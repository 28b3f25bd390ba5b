//! Rule 5: only a proof expels, and origins hash the very buffer that they tag.

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Event, Fault, Role, Verdict};

use crate::rig::{Flaw, INTERVAL, Launch, ORIGIN, Rig};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

#[test]
fn a_failed_mac_costs_the_link_and_expels_nobody() {
    let mut rig = keyed_player(1);
    rig.link_holder(HONEST);
    assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1);
    rig.stamp_for_an_interval(ORIGIN);
    let (key, mut rotten) = (rig.disclose(), rig.launch.generation(0));
    rotten[0] ^= 1;
    rig.say(ORIGIN, key);
    rig.serve_pages_of(ORIGIN, |_| rotten.clone());

    assert_eq!(rig.mac_verdicts(Verdict::Fail), 1);
    assert_eq!(rig.fault_of(HONEST), Some(Fault::FailedCheck));
    assert!(rig.has_accused(HONEST) && !rig.has_expelled(HONEST));
    rig.wait(INTERVAL * 3);
    assert!(rig.link(HONEST));
}

#[test]
fn an_accusation_expels_only_if_the_block_is_bad() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    for (accuser, signer, flaw) in [(10, HONEST, Flaw::None), (11, ATTACKER, Flaw::Bit(0))] {
        rig.link(accuser);
        let block = rig.mix(signer, 0, flaw);
        rig.say(accuser, Message::Suspect(Box::new(rig.launch.suspect(signer, block, true))));
    }
    assert!(rig.has_expelled(ATTACKER) && !rig.has_expelled(HONEST));
}

#[test]
fn a_proof_made_from_a_good_block_costs_its_bearer_the_link() {
    let mut rig = keyed_player(1);
    rig.link(ATTACKER);
    let block = rig.mix(HONEST, 0, Flaw::None);
    rig.say(ATTACKER, Message::Proof(Box::new(rig.launch.proof(HONEST, &block, 0).unwrap())));
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Forgery));
    assert!(rig.link(HONEST));
}

#[test]
fn an_origin_tags_no_generation_that_has_rotted() {
    let mut rig = Rig::new(&Launch::of_generations(3), Role::Origin);
    rig.link(TAKER);
    let (chain, index) = rig.stamped_key(TAKER, INTERVAL / 10);
    // It has hashed this generation once already, to serve it.
    assert_eq!(rig.download(TAKER, 0).unwrap().len(), 1);
    rig.disk.rot(100);

    rig.say(TAKER, Message::GetPages { chain, index, generations: vec![0, 1] });
    rig.wait(INTERVAL / 2);
    let pages = rig.take(TAKER, |message| match message {
        Message::Pages(pages) => Some(pages.clone()),
        _ => None,
    });
    let tagged: Vec<u32> = pages.concat().iter().map(|page| page.id.generation).collect();
    assert_eq!(tagged, [1]);
    assert!(rig.events.contains(&Event::Damaged { generation: 0 }));
}

#[test]
fn an_origin_tags_no_generation_that_had_rotted_before_its_first_reading() {
    let mut rig = Rig::new(&Launch::of_generations(3), Role::Origin);
    rig.disk.rot(100);
    rig.link(TAKER);
    let (chain, index) = rig.stamped_key(TAKER, INTERVAL / 10);
    rig.say(TAKER, Message::GetPages { chain, index, generations: vec![0] });
    rig.wait(INTERVAL / 2);
    assert_eq!(rig.take(TAKER, |it| matches!(it, Message::Pages(_)).then_some(())), []);
    assert!(rig.events.contains(&Event::Damaged { generation: 0 }));
}

#[test]
fn pages_that_were_asked_of_a_rotten_generation_come_once_it_is_mended() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.link_holder(HONEST);
    rig.link(TAKER);
    let (chain, index) = rig.stamped_key(TAKER, INTERVAL / 10);
    rig.disk.rot(100);
    rig.say(TAKER, Message::GetPages { chain, index, generations: vec![0] });

    rig.upload_all(HONEST, Flaw::None);
    rig.wait(INTERVAL / 4);
    assert_eq!(rig.take(TAKER, |it| matches!(it, Message::Pages(_)).then_some(())).len(), 1);
}
