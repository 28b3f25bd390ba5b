//! However fast blocks come, only the MAC or their whole generation's hash releases them.

use patchswarm_protocol::{Event, Verdict};

use crate::paced::player;
use crate::rig::{Flaw, ORIGIN, Rig};
use crate::{ATTACKER, HONEST, TAKER};

/// The first patch comes between two keys, and the second is enough to outrun them.
const SIZES: [usize; 2] = [9, 200];

fn decoded(rig: &Rig) -> Vec<u32> {
    let whole = |event: &Event| match event {
        Event::Whole { generation, .. } => Some(*generation),
        _ => None,
    };
    rig.events.iter().filter_map(whole).collect()
}

/// The generation of each block that no hash has covered, in their order of arrival.
fn uncovered(rig: &Rig) -> Vec<u32> {
    let decoded = decoded(rig);
    let generation = |event: &Event| match event {
        Event::Recv { block, .. } => Some(block.generation),
        _ => None,
    };
    rig.events.iter().filter_map(generation).filter(|it| !decoded.contains(it)).collect()
}

fn serves(rig: &mut Rig, generation: u32) -> bool {
    rig.download(TAKER, generation).is_some_and(|blocks| !blocks.is_empty())
}

/// Sends one block less than the patch has, in no time. Returns what is held back, once a key has come for it.
fn held_until_the_key(rig: &mut Rig) -> Vec<u32> {
    rig.link_holder(HONEST);
    for _ in 1..rig.launch.generations() * 32 {
        assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1);
    }
    rig.link(TAKER);
    let (whole, held) = (decoded(rig)[0], uncovered(rig));
    assert!(serves(rig, whole) && !held.is_empty() && !rig.saving);
    assert!(held.chunk_by(u32::eq).all(|it| !serves(rig, it[0])));

    (0..2).for_each(|_| rig.key_round(ORIGIN));
    let verdicts = [Verdict::Pass, Verdict::Redundant, Verdict::Fail];
    assert_eq!(verdicts.map(|it| rig.mac_verdicts(it)).iter().sum::<usize>(), held.len());
    held
}

#[test]
fn every_block_that_no_hash_covers_waits_for_the_mac_however_fast_it_comes() {
    for generations in SIZES {
        let mut rig = player(generations, true);
        let held = held_until_the_key(&mut rig);
        assert!(serves(&mut rig, held[0]));
    }
}

#[test]
fn so_does_a_full_set_with_one_forgery_and_the_mac_picks_that_out() {
    for generations in SIZES {
        let mut rig = player(generations, true);
        rig.link_holder(ATTACKER);
        assert_eq!(rig.upload(ATTACKER, 1, rig.forgery()), 1);
        rig.hang_up(ATTACKER);
        held_until_the_key(&mut rig);
        assert_eq!(rig.mac_verdicts(Verdict::Fail), 1);
    }
}
