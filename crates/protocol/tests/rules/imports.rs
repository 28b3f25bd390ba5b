//! Generations from a mirror take the place of held blocks, but erase no evidence.

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Event, Input, Role, Unjudged};
use patchswarm_trust::Generation;

use crate::rig::{Flaw, INTERVAL, Launch, Rig};
use crate::{ATTACKER, HONEST, TAKER};

fn player(generations: usize) -> Rig {
    Rig::new(&Launch::of_generations(generations), Role::Player)
}

pub(crate) fn import(rig: &mut Rig, index: u32) {
    let manifest = &rig.launch.manifest;
    let mut bytes = rig.launch.generation(index);
    bytes.truncate(manifest.layout().file_len(index));
    rig.give(Input::Import(Generation::check(manifest, index, bytes).unwrap()));
}

#[test]
fn a_polluter_that_stalls_until_its_block_is_overwritten_is_convicted() {
    let mut rig = player(1);
    rig.link_holder(ATTACKER);
    rig.link_holder(HONEST);
    assert_eq!(rig.upload(ATTACKER, 1, Flaw::Bit(0)), 1);
    assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1);
    import(&mut rig, 0);
    assert!(rig.has_expelled(ATTACKER) && rig.fault_of(HONEST).is_none());
    assert!(rig.saving && rig.disk.starts_with(&rig.launch.bytes));
    let is_rotted = |event: &Event| matches!(event, Event::Drop { why: Unjudged::Rotted, .. });
    assert!(!rig.events.iter().any(is_rotted));
}

#[test]
fn an_import_waits_for_a_block_that_is_being_written_and_then_judges_it() {
    let mut rig = player(1);
    rig.link_holder(ATTACKER);
    rig.offer(ATTACKER, 1);
    rig.holds_jobs = true;
    let block = rig.mix(ATTACKER, 0, Flaw::Bit(0));
    rig.say(ATTACKER, Message::Block(block));
    import(&mut rig, 0);
    // The newest first, which would put the block on top of the generation.
    while !rig.jobs.is_empty() {
        rig.finish_job(rig.jobs.len() - 1);
    }
    assert!(rig.has_expelled(ATTACKER) && rig.disk.starts_with(&rig.launch.bytes));
}

#[test]
fn a_block_that_an_import_has_overtaken_is_judged_and_costs_an_honest_sender_nothing() {
    let mut rig = player(1);
    for (name, flaw) in [(HONEST, Flaw::None), (ATTACKER, Flaw::Bit(0))].map(|(name, flaw)| {
        rig.link_holder(name);
        assert!(!rig.offer(name, 1).is_empty());
        (name, flaw)
    }) {
        import(&mut rig, 0);
        let block = rig.mix(name, 0, flaw);
        rig.say(name, Message::Block(block));
    }
    assert!(rig.has_expelled(ATTACKER) && rig.fault_of(HONEST).is_none());
    assert!(rig.disk.starts_with(&rig.launch.bytes));
}

#[test]
fn the_swarm_is_not_asked_for_a_reserved_generation_until_it_is_released() {
    let mut rig = player(2);
    rig.give(Input::Reserve { generation: 1, reserved: true });
    rig.link_holder(HONEST);
    rig.upload_all(HONEST, Flaw::None);
    assert_eq!(rig.node.importable().find(|&(index, _)| index == 1), Some((1, 0)));
    rig.give(Input::Reserve { generation: 1, reserved: false });
    assert!(rig.upload(HONEST, 1, Flaw::None) > 0);
}

#[test]
fn an_imported_generation_is_served() {
    let mut rig = player(2);
    import(&mut rig, 1);
    rig.link(TAKER);
    assert_eq!(rig.download(TAKER, 1).unwrap().len(), 1);
}

#[test]
fn nothing_is_imported_into_a_saved_patch() {
    let mut rig = player(1);
    import(&mut rig, 0);
    rig.end_save();
    rig.disk.rot(0);
    rig.link(TAKER);
    rig.download(TAKER, 0);
    assert!(rig.events.contains(&Event::Damaged { generation: 0 }));
    assert_eq!(rig.node.importable().count(), 0);
    import(&mut rig, 0);
    assert!(!rig.disk.starts_with(&rig.launch.bytes));
}

#[test]
fn a_failed_generation_is_not_refetched_while_it_is_being_imported() {
    let mut rig = player(2);
    rig.give(Input::Reserve { generation: 1, reserved: true });
    rig.link_holder(ATTACKER);
    rig.upload_all(ATTACKER, Flaw::Bit(0));
    rig.wait(INTERVAL * 5 / 2);

    rig.holds_jobs = true;
    import(&mut rig, 0);
    let slow_import = std::mem::take(&mut rig.jobs);
    rig.holds_jobs = false;
    rig.link_holder(HONEST);
    assert_eq!(rig.upload(HONEST, 8, Flaw::None), 0);
    rig.jobs = slow_import;
    rig.finish_jobs();

    rig.give(Input::Reserve { generation: 1, reserved: false });
    rig.upload_all(HONEST, Flaw::None);
    rig.wait(INTERVAL);
    assert!(rig.saving && rig.disk.starts_with(&rig.launch.bytes));
}
