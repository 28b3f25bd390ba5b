//! Blocks from before a restart: they need not be fetched again, and are trusted with nothing.

use patchswarm_protocol::{Event, Kept};

use crate::rig::{Flaw, INTERVAL, ORIGIN, Rig};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

/// Of a label's head, which is all that it has unless its ticket is for a game.
pub(crate) const LABEL_LEN: usize = 304;

/// A player that was killed with ten blocks of the only generation, the last of them with `flaw`.
pub(crate) fn killed_player(flaw: Flaw) -> Rig {
    let mut rig = keyed_player(1);
    rig.link_holder(HONEST);
    (0..9).for_each(|_| assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1));
    rig.link_holder(ATTACKER);
    assert_eq!(rig.upload(ATTACKER, 1, flaw), 1);
    rig
}

/// Restarts it, and says how many blocks it then takes to finish.
pub(crate) fn blocks_to_finish(rig: &mut Rig) -> usize {
    rig.restart();
    rig.link(ORIGIN);
    rig.link_holder(HONEST);
    let before = rig.events.len();
    for _ in 0..3 {
        rig.upload_all(HONEST, Flaw::None);
        rig.key_round(ORIGIN);
    }
    assert!(rig.saving && rig.disk.starts_with(&rig.launch.bytes));
    let is_new = |it: &&Event| matches!(it, Event::Recv { kept, .. } if *kept != Kept::Leftover);
    rig.events[before..].iter().filter(is_new).count()
}

#[test]
fn only_the_missing_blocks_are_fetched() {
    assert_eq!(blocks_to_finish(&mut killed_player(Flaw::None)), 22);
}

#[test]
fn a_slot_that_has_rotted_is_fetched_again() {
    let mut rig = killed_player(Flaw::None);
    rig.disk.rot(100);
    assert_eq!(blocks_to_finish(&mut rig), 23);
}

#[test]
fn a_bad_leftover_costs_one_block_and_no_honest_link() {
    let mut rig = killed_player(Flaw::Bit(0));
    assert_eq!(blocks_to_finish(&mut rig), 23);
    assert_eq!(rig.fault_of(HONEST), None);
    assert!(rig.has_expelled(ATTACKER));
}

#[test]
fn a_bad_leftover_that_nobody_answers_for_costs_the_leftovers_and_nobodys_link() {
    let mut rig = killed_player(Flaw::Bit(0));
    (0..10).for_each(|slot| rig.labels.rot(slot * LABEL_LEN + 50));
    assert_eq!(blocks_to_finish(&mut rig), 32);
    assert_eq!(rig.fault_of(HONEST), None);
}

#[test]
fn leftovers_stay_out_of_every_mix() {
    let mut rig = killed_player(Flaw::Bit(0));
    rig.restart();
    rig.link(ORIGIN);
    rig.link_holder(HONEST);
    assert_eq!(rig.upload(HONEST, 2, Flaw::None), 2);
    rig.key_round(ORIGIN);
    rig.link(TAKER);
    rig.wait(INTERVAL / 10);
    assert_eq!(rig.download(TAKER, 0).map(|blocks| blocks.len()), Some(1));
    let Some(Event::Send { inputs, .. }) = rig.events.last() else { panic!("nothing was sent") };
    assert_eq!(inputs.len(), 2);
}
