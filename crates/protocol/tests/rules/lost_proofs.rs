//! A proof gets to those who need it, though the origin that listed its culprit has lost it.

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{Lane, Message, Status, Tally};

use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

const CULPRIT: Name = 50;

fn is_proof(message: &Message) -> bool {
    matches!(message, Message::Proof(_) | Message::UrgentProof(_))
}

/// Players in a row. Each knows the one before it as `TAKER`, and the one after as `HONEST`.
fn row(len: usize) -> Vec<Rig> {
    let player = |at| {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        rig.referee.guilty.insert(id(CULPRIT));
        assert!((at == 0 || rig.link(TAKER)) && (at == len - 1 || rig.link(HONEST)));
        rig
    };
    (0..len).map(player).collect()
}

/// Lets an interval pass, in which each message about culprits takes a fortieth.
fn run(row: &mut [Rig]) {
    let evidence = |it: &Message| {
        use Message::*;
        let is_evidence =
            matches!(it, HaveProofs(_) | GetProofs(_) | LackProofs(_) | Proof(_) | UrgentProof(_));
        (is_evidence || matches!(it, LogLengths(_) | GetLog(..) | Log(_))).then(|| it.clone())
    };
    for _ in 0..40 {
        for at in 1..row.len() {
            let [before, after] = row.get_disjoint_mut([at - 1, at]).unwrap();
            let (down, up) = (before.take(HONEST, evidence), after.take(TAKER, evidence));
            down.into_iter().for_each(|it| after.say(TAKER, it));
            up.into_iter().for_each(|it| before.say(HONEST, it));
        }
        row.iter_mut().for_each(|rig| rig.wait(INTERVAL / 40));
    }
}

/// A hostile seeder spreads the entry of an origin that is gone, and keeps the proof to itself.
#[test]
fn a_request_that_no_source_answers_goes_from_neighbour_to_neighbour() {
    let mut row = row(4);
    row[0].link(ATTACKER);
    row[0].list(ATTACKER, [CULPRIT]);
    run(&mut row);
    let proof = row[3].proof_against(CULPRIT);
    row[3].link(ATTACKER);
    row[3].say(ATTACKER, Message::Proof(Box::new(proof)));
    run(&mut row);
    assert!(!row[0].has_expelled(CULPRIT), "a listed culprit's proof was flooded");

    assert!(!row[0].link(CULPRIT));
    (0..2).for_each(|_| run(&mut row));
    assert!(row[0].has_expelled(CULPRIT));
}

#[test]
fn a_call_that_crosses_the_suspension_has_the_proof_fetched() {
    let mut rig = keyed_player(1);
    rig.referee.guilty.insert(id(CULPRIT));
    rig.connect(CULPRIT, false);
    rig.list(ORIGIN, [CULPRIT]);
    rig.wait(INTERVAL / 10);
    assert_eq!(rig.proofs_asked_of(ORIGIN), [id(CULPRIT)]);
}

#[test]
fn a_proof_that_no_log_lists_reaches_everyone() {
    let mut row = row(4);
    let proof = row[0].proof_against(CULPRIT);
    row[0].link(ATTACKER);
    row[0].say(ATTACKER, Message::Proof(Box::new(proof)));
    run(&mut row);
    assert!(row.iter().all(|rig| rig.has_expelled(CULPRIT)));
}

#[test]
fn a_witness_keeps_its_block_until_it_holds_a_proof() {
    let mut rig = keyed_player(1);
    rig.link_holder(CULPRIT);
    assert_eq!(rig.upload(CULPRIT, 1, Flaw::Bit(0)), 1);
    rig.key_round(ORIGIN);
    rig.say(ORIGIN, Message::HaveSuspect(id(CULPRIT)));
    rig.list(ORIGIN, [CULPRIT]);
    assert_eq!(rig.proofs_asked_of(ORIGIN), [id(CULPRIT)]);

    rig.wait(INTERVAL * 30);
    rig.sent.clear();
    rig.wait(INTERVAL * 5);
    assert!(rig.has_accused(CULPRIT));
}

fn named_to(rig: &mut Rig, name: Name) -> Vec<patchswarm_trust::PeerId> {
    let named = rig.take(name, |message| match message {
        Message::HaveProofs(culprits) => Some(culprits.clone()),
        _ => None,
    });
    named.concat()
}

#[test]
fn a_new_neighbour_hears_of_the_newest_unlisted_culprits_first_and_of_all_if_it_lacks_them() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    rig.link(ATTACKER);
    for culprit in 100..240 {
        let proof = rig.proof_against(culprit);
        rig.say(ATTACKER, Message::Proof(Box::new(proof)));
    }
    rig.wait(INTERVAL);
    for (name, count, told) in [(HONEST, 138, 36), (TAKER, 0, 140)] {
        rig.link(name);
        let convicted = Tally { count, sum: [0; 16] };
        rig.say(name, Message::Status(Status { convicted, ..rig.plain_status() }));
        let named = named_to(&mut rig, name);
        assert_eq!((named[0], named.len()), (id(239), told));
    }
}

#[test]
fn an_origin_gives_the_others_a_new_proof_unasked() {
    let mut origin = Rig::new(&Launch::of_generations(1), Role::Origin);
    origin.link(ORIGIN);
    origin.inject(ATTACKER);
    assert_eq!(
        origin.take(ORIGIN, |it| matches!(it, Message::UrgentProof(_)).then_some(())).len(),
        1
    );
}

#[test]
fn a_busy_origin_serves_a_player_that_waits_ahead_of_seeders_that_stock_up() {
    let mut origin = Rig::new(&Launch::of_generations(1), Role::Origin);
    (100..164).for_each(|culprit| origin.inject(culprit));
    origin.wait(INTERVAL);
    for seeder in 10..40 {
        origin.connect(seeder, false);
        origin.say(seeder, Message::Hello(origin.hello(Some(origin.launch.ticket(seeder)), true)));
        origin.say(seeder, Message::GetProofs((100..164).map(id).collect()));
    }
    origin.link(TAKER);
    // More than may go on the control lane, so some must overtake the seeders' in the queue.
    origin.say(TAKER, Message::GetProofs((111..119).map(id).collect()));
    origin.wait(INTERVAL / 10);
    let mut sent = |name| origin.take(name, |it| is_proof(it).then_some(())).len();
    assert_eq!((sent(TAKER), sent(39)), (8, 0));
}

#[test]
fn evidence_that_overtakes_its_senders_hello_is_not_lost() {
    let mut rig = keyed_player(1);
    rig.connect(HONEST, false);
    rig.say(HONEST, Message::HaveProofs((100..200).map(id).collect()));
    assert_eq!(rig.proofs_asked_of(HONEST), []);
    rig.greet(HONEST);
    assert_eq!(rig.proofs_asked_of(HONEST)[0], id(100));
}

#[test]
fn a_witness_stays_until_a_log_names_its_culprit() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    rig.link(ORIGIN);
    rig.inject(CULPRIT);
    assert!(!rig.node.stay_as_witness().is_zero());
    rig.list(ORIGIN, [CULPRIT]);
    assert!(rig.node.stay_as_witness().is_zero());
}

#[test]
fn a_seeder_that_has_long_lacked_a_proof_asks_each_new_player_for_it() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    rig.link(ATTACKER);
    rig.list(ATTACKER, [CULPRIT]);
    rig.wait(INTERVAL * 2);
    rig.link(HONEST);
    assert_eq!(rig.proofs_asked_of(HONEST), [id(CULPRIT)]);
}

#[test]
fn with_no_holder_in_reach_any_failed_block_convicts_once_its_generation_is_decoded() {
    for decoded in 0..2 {
        let mut rig = keyed_player(2);
        for generation in 0..2 {
            assert!(rig.link(CULPRIT));
            let block = rig.mix(CULPRIT, generation, Flaw::Bit(0));
            rig.say(CULPRIT, Message::Block(block));
            (0..8).for_each(|_| rig.key_round(ORIGIN));
        }
        rig.link(HONEST);
        rig.say(HONEST, Message::Have(vec![(decoded, 32)]));
        rig.upload_all(HONEST, Flaw::None);
        (0..2).for_each(|_| rig.key_round(ORIGIN));
        assert!(rig.has_expelled(CULPRIT), "generation {decoded}");
    }
}

#[test]
fn a_crowd_that_wants_one_proof_is_left_to_share_the_first_copies_and_then_served() {
    let mut origin = Rig::new(&Launch::of_generations(1), Role::Origin);
    origin.inject(CULPRIT);
    origin.wait(INTERVAL);
    let ask = |origin: &mut Rig, name| {
        origin.say(name, Message::GetProofs(vec![id(CULPRIT)]));
        origin.take(name, |it| is_proof(it).then(|| it.lane()))
    };
    (10..40).for_each(|name| _ = origin.link(name));
    let first: Vec<_> = (10..40).flat_map(|name| ask(&mut origin, name)).collect();
    assert_eq!(first, [Lane::Control; 4]);
    origin.wait(INTERVAL * 5 / 8);
    for name in 14..40 {
        assert!(origin.sent.contains(&(name, Message::HaveProofs(vec![id(CULPRIT)]))));
        assert_eq!(ask(&mut origin, name).len(), 1);
    }
}
