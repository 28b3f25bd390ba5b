//! An origin whose reads hang steps aside. See journal/bugs/a-witness-waited-for-a-deaf-origin.md.

use std::time::Duration;

use patchswarm_protocol::wire::{Message, Request};
use patchswarm_protocol::{Input, Role};

use crate::audits::{INJECTOR, launch, tenths_to_expel, victim};
use crate::pairs::holder;
use crate::rig::{Launch, Name, Rig, id};
use crate::{HONEST, TAKER};

const NEWCOMER: Name = 10;
const LONG: Duration = Duration::from_secs(3);

/// An origin whose first read has just begun.
fn reading(launch: &Launch) -> Rig {
    let mut rig = Rig::new(launch, Role::Origin);
    assert!(rig.link(TAKER));
    rig.sent.clear();
    rig.holds_jobs = true;
    ask_for_a_block(&mut rig);
    rig
}

fn ask_for_a_block(rig: &mut Rig) {
    rig.say(TAKER, Message::Request(Request { generation: 0, blocks: 1, gaps: Vec::new() }));
}

/// The ranks that this neighbour has been told since the last call.
fn claims(rig: &mut Rig, name: Name) -> Vec<u8> {
    rig.take(name, |message| match message {
        Message::Have(ranks) => Some(ranks[0].1),
        Message::HaveAll => Some(32),
        _ => None,
    })
}

#[test]
fn an_origin_claims_nothing_while_its_reads_hang() {
    let mut rig = reading(&launch());
    rig.wait(LONG / 2);
    assert_eq!(claims(&mut rig, TAKER), []);
    rig.wait(LONG / 2);
    assert!(rig.link(NEWCOMER));
    assert_eq!([TAKER, NEWCOMER].map(|it| claims(&mut rig, it)), [vec![0], vec![]]);
    rig.holds_jobs = false;
    rig.wait(LONG);
    assert_eq!([TAKER, NEWCOMER].map(|it| claims(&mut rig, it).pop()), [Some(32); 2]);
}

#[test]
fn neither_a_pause_nor_one_read_that_never_ends_passes_for_a_hung_disk() {
    let mut rig = reading(&launch());
    rig.pause(LONG);
    rig.give(Input::Woke);
    ask_for_a_block(&mut rig);
    rig.finish_job(1);
    rig.wait(LONG);
    assert_eq!(claims(&mut rig, TAKER), []);
}

/// Nobody asks it for anything more.
#[test]
fn an_origin_whose_last_read_hangs_finds_out_that_others_do_not() {
    let mut rig = reading(&launch());
    rig.wait(LONG * 10);
    assert_eq!((claims(&mut rig, TAKER), rig.jobs.len()), (vec![0], 4));
    rig.finish_job(3);
    rig.wait(LONG * 10);
    assert_eq!((claims(&mut rig, TAKER).pop(), rig.jobs.len()), (Some(32), 3));
}

#[test]
fn an_origin_whose_reads_hang_passes_audits_on_and_expels_by_the_proof() {
    let launch = launch();
    let mut origin = reading(&launch);
    origin.referee.guilty.insert(id(INJECTOR));
    origin.link_holder(HONEST);
    origin.wait(LONG);
    let mut witness = victim(&launch);
    assert!(witness.link(HONEST));
    let mut row = [witness, origin, holder(&launch, INJECTOR..INJECTOR + 1)];
    assert!(tenths_to_expel(&mut row, |_| {}).is_some_and(|it| it < 10));
    let proof = row[0].proofs[&id(INJECTOR)].clone();
    row[1].say(TAKER, Message::Proof(Box::new(proof)));
    assert!(row[1].has_expelled(INJECTOR));
}
