//! Blocks that stay in memory until their key has judged them.

use std::sync::Arc;

use patchswarm_protocol::store::Store;
use patchswarm_protocol::{Event, Role, Unjudged, Verdict};

use crate::rig::{Flaw, INTERVAL, Launch, ORIGIN, OWN_PEER, Rig, identity, rng};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

/// Gives the player a store with room for so many `blocks`, and returns a block's length.
fn keep(rig: &mut Rig, blocks: usize) -> usize {
    let manifest = Arc::clone(&rig.launch.manifest);
    let block_len = manifest.layout().block_len();
    rig.store = Store::new(manifest, identity(OWN_PEER), rig.disk.clone(), &mut rng(7))
        .with_recent_blocks(blocks * block_len);
    block_len
}

/// One at a time, since a new neighbour is asked for only a few.
fn upload(rig: &mut Rig, blocks: usize) {
    (0..blocks).for_each(|_| assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1));
}

fn rotted(rig: &Rig) -> usize {
    rig.events.iter().filter(|it| matches!(it, Event::Drop { why: Unjudged::Rotted, .. })).count()
}

/// A block that is read back shows by the rot in its slot.
#[test]
fn only_the_blocks_beyond_the_budget_are_read_back_and_a_key_frees_it() {
    let mut rig = keyed_player(1);
    let block_len = keep(&mut rig, 3);
    rig.link_holder(HONEST);
    for round in 1..=2 {
        upload(&mut rig, 5);
        (0..16).for_each(|slot| rig.disk.rot(slot * block_len + round));
        rig.key_round(ORIGIN);
        assert_eq!((rig.mac_verdicts(Verdict::Pass), rotted(&rig)), (3 * round, 2 * round));
    }
}

#[test]
fn a_slot_that_rotted_under_a_kept_block_is_not_mixed() {
    let mut rig = keyed_player(1);
    keep(&mut rig, 32);
    rig.link_holder(HONEST);
    upload(&mut rig, 4);
    rig.disk.rot(0);
    rig.key_round(ORIGIN);
    assert_eq!(rig.mac_verdicts(Verdict::Pass), 4);
    rig.link(TAKER);
    assert!(rig.download(TAKER, 0).unwrap().is_empty());
    assert!(rig.events.contains(&Event::Damaged { generation: 0 }));
}

#[test]
fn a_kept_forgery_fails() {
    let mut rig = keyed_player(1);
    keep(&mut rig, 32);
    rig.link_holder(ATTACKER);
    let forgery = rig.forgery();
    rig.upload(ATTACKER, 1, forgery);
    rig.key_round(ORIGIN);
    assert_eq!(rig.mac_verdicts(Verdict::Fail), 1);
}

#[test]
fn rot_under_kept_blocks_that_fails_the_hash_is_not_their_senders_fault() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    keep(&mut rig, 32);
    rig.link_holder(HONEST);
    upload(&mut rig, 31);
    rig.disk.rot(0);
    upload(&mut rig, 1);
    rig.wait(INTERVAL * 4);
    assert_eq!((rotted(&rig), rig.fault_of(HONEST)), (1, None));
}
