//! Colluders who send audits of their own, to have an honest peer banned or a true audit go unanswered.

use std::collections::BTreeSet;
use std::ops::Range;

use patchswarm_protocol::Fault;
use patchswarm_protocol::wire::Message;
use patchswarm_trust::{Audit, Quote, Review, Scope};

use crate::audits::{INJECTOR, answer, audits, beside_a_holder, launch, player};
use crate::audits::{tenths_to_expel, victim};
use crate::pairs::{claim_route, pump};
use crate::rig::{Flaw, INTERVAL, Launch, Name, Rig};
use crate::{ATTACKER, HONEST, TAKER};

fn made_up(number: u32, hops_left: u8) -> Message {
    let (coefficients, salt) = (Default::default(), u64::from(number).to_le_bytes());
    let audit = Audit { generation: 0, coefficients, salt, scope: Scope::Whole([0; 8]) };
    Message::Audit { audit: Box::new(audit), hops_left }
}

/// A player between [`ATTACKER`] and a holder, of blocks so large that an answer has 1,024 prints.
fn forwarder_of_large_blocks() -> Rig {
    let mut rig = player(&Launch::new(32 << 20, 1 << 20, false));
    rig.link(ATTACKER);
    rig.link_holder(HONEST);
    rig
}

fn disagree_with_each(rig: &mut Rig, audits: Vec<Audit>) {
    audits.iter().for_each(|it| answer(rig, HONEST, it, Review::Chunks(vec![[0; 4]; 1024])));
}

#[test]
fn a_holder_is_not_banned_for_answering_an_audit_as_often_as_it_is_sent_it() {
    let mut rig = forwarder_of_large_blocks();
    for number in 0..16 {
        (1..=8).for_each(|hops_left| rig.say(ATTACKER, made_up(number, hops_left)));
        let asked = audits(&mut rig, HONEST);
        disagree_with_each(&mut rig, asked);
        rig.wait(INTERVAL / 4);
    }
    assert_eq!(rig.fault_of(HONEST), None);
}

/// Its uplink may be full of answers that the attacker has asked for.
#[test]
fn nor_for_answering_late() {
    let mut rig = forwarder_of_large_blocks();
    (0..32).for_each(|number| rig.say(ATTACKER, made_up(number, 8)));
    let asked = audits(&mut rig, HONEST);
    rig.wait(INTERVAL * 3);
    disagree_with_each(&mut rig, asked);
    assert_eq!(rig.fault_of(HONEST), None);
}

#[test]
fn an_answer_that_no_holder_could_give_costs_the_link() {
    let mut padded = Quote::new(&launch().manifest, 0, 0, &launch().generation(0)).unwrap();
    padded.file.chunk = vec![0; 7000].into();
    for review in [Review::Chunks(vec![[0; 4]; 5]), Review::Column(padded)] {
        let mut rig = victim(&launch());
        rig.link_holder(ATTACKER);
        rig.wait(INTERVAL * 3 / 5);
        let audit = audits(&mut rig, ATTACKER).remove(0);
        answer(&mut rig, ATTACKER, &audit, review);
        assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Forgery));
    }
}

/// Each colluder sends the same four audits, twice, while the holder is reading them.
#[test]
fn colluders_who_share_their_audits_do_not_spend_more_than_a_holders_budget() {
    let (mut witness, colluders) = (victim(&launch()), 100..106);
    let mut holder = player(&launch());
    holder.link_holder(HONEST);
    holder.upload_all(HONEST, Flaw::None);
    holder.wait(INTERVAL * 3);
    assert!(holder.saving);
    colluders.clone().chain([TAKER]).for_each(|name| assert!(holder.link(name)));
    witness.link_holder(HONEST);
    holder.holds_jobs = true;
    for (number, name) in (0..4).flat_map(|number| colluders.clone().map(move |it| (number, it))) {
        [7, 8].into_iter().for_each(|hops_left| holder.say(name, made_up(number, hops_left)));
    }
    holder.holds_jobs = false;
    holder.finish_jobs();
    let took = tenths_to_expel(&mut [witness, holder], |_| {});
    assert!(took.is_some_and(|it| it < 10), "{took:?}");
}

/// It waits for keys in so many generations, and the one with the bad block comes last.
fn victim_in(generations: u32) -> Rig {
    let mut rig = player(&Launch::of_generations(generations as usize));
    for generation in 0..generations {
        let (name, flaw) = match generation + 1 == generations {
            true => (INJECTOR, Flaw::Bit(0)),
            false => (200 + generation as Name, Flaw::None),
        };
        rig.link(name);
        rig.say(name, Message::Have(vec![(generation, 32)]));
        assert_eq!(rig.upload(name, 1, flaw), 1);
        rig.hang_up(name);
    }
    rig
}

/// The witness, a forwarder without the generation, and a holder.
fn behind_a_forwarder(mut witness: Rig) -> [Rig; 3] {
    witness.link(HONEST);
    let [mut forwarder, holder] = beside_a_holder(player(&witness.launch));
    forwarder.link(TAKER);
    [witness, forwarder, holder]
}

fn tenths_behind_a_flooded_forwarder(generations: u32) -> Option<u32> {
    tenths_behind_flooders(generations, ATTACKER..ATTACKER + 1)
}

fn tenths_behind_flooders(generations: u32, flooders: Range<Name>) -> Option<u32> {
    let mut row = behind_a_forwarder(victim_in(generations));
    flooders.clone().for_each(|name| assert!(row[1].link(name)));
    let mut numbers = 0..;
    tenths_to_expel(&mut row, |row| {
        let witnesses =
            row[0].take(HONEST, |it| matches!(it, Message::Audit { .. }).then(|| it.clone()));
        for name in flooders.clone() {
            numbers.by_ref().take(12).for_each(|it| row[1].say(name, made_up(it, 8)));
        }
        witnesses.into_iter().for_each(|it| row[1].say(TAKER, it));
    })
}

#[test]
fn a_flood_at_the_only_forwarder_does_not_hide_a_polluter_for_good() {
    let took = [1, 2, 4, 8].map(tenths_behind_a_flooded_forwarder);
    assert!(took.iter().all(Option::is_some), "{took:?}");
}

#[test]
fn one_flooder_at_the_only_forwarder_does_not_delay_an_expulsion() {
    let took = [1, 2, 4, 8].map(tenths_behind_a_flooded_forwarder);
    assert!(took.iter().all(|it| it.is_some_and(|it| it < 20)), "{took:?}");
}

#[test]
fn a_crowd_that_floods_the_only_forwarder_leaves_the_witness_an_equal_part() {
    let took = [8, 12, 16].map(|generations| tenths_behind_flooders(generations, 100..116));
    assert!(took.iter().all(|it| it.is_some_and(|it| it < 50)), "{took:?}");
}

/// The witness is left its equal part, four audits in an interval, for all its generations.
/// See journal/bugs/liars-slow-an-audit.md.
#[test]
#[should_panic(expected = "known issue: liars slow an audit")]
fn a_crowd_that_floods_the_only_forwarder_does_not_delay_an_expulsion() {
    let took = [8, 12, 16].map(|generations| tenths_behind_flooders(generations, 100..116));
    let is_in_time = took.iter().all(|it| it.is_some_and(|it| it < 20));
    assert!(is_in_time, "known issue: liars slow an audit: {took:?}");
}

fn link_seeders(rig: &mut Rig, names: Range<Name>) {
    for name in names {
        rig.connect(name, false);
        rig.say(name, Message::Hello(rig.hello(Some(rig.launch.ticket(name)), true)));
        rig.say(name, Message::HaveAll);
    }
}

#[test]
fn two_silent_seeders_do_not_keep_a_forwarder_from_a_player_that_holds_the_generation() {
    let mut row = behind_a_forwarder(victim(&launch()));
    link_seeders(&mut row[1], 100..102);
    let took = tenths_to_expel(&mut row, |_| {});
    assert!(took.is_some_and(|it| it < 20), "{took:?}");
}

#[test]
fn a_lying_seeder_does_not_keep_a_forwarders_audits_from_going_up() {
    let mut rig = player(&launch());
    (110..126).chain([TAKER, HONEST]).for_each(|name| assert!(rig.link(name)));
    link_seeders(&mut rig, 100..101);
    claim_route(&mut rig, HONEST, 3);
    (0..24).for_each(|number| rig.say(TAKER, made_up(number, 8)));
    assert!(audits(&mut rig, HONEST).len() >= 6);
}

fn vouch_for_all(rig: &mut Rig, liars: Range<Name>) {
    for name in liars {
        audits(rig, name).iter().for_each(|it| answer(rig, name, it, Review::Agrees));
    }
}

#[test]
fn lies_that_an_honest_forwarder_hands_back_do_not_crowd_out_the_truth() {
    let mut row = behind_a_forwarder(victim_in(16));
    row[1].link_holder(ATTACKER);
    let [witness, forwarder, holder] = &mut row;
    for _ in 0..20 {
        for _ in 0..4 {
            pump((witness, HONEST), (forwarder, TAKER));
            for audit in audits(forwarder, ATTACKER) {
                answer(forwarder, ATTACKER, &audit, Review::Chunks(vec![[0; 4]]));
            }
            pump((forwarder, HONEST), (holder, TAKER));
        }
        [&mut *witness, forwarder, holder].into_iter().for_each(|rig| rig.wait(INTERVAL / 10));
    }
    assert!(witness.has_expelled(INJECTOR));
}

/// Only one of seventeen other neighbours leads anywhere.
#[test]
fn a_seeder_that_vouches_for_everything_does_not_delay_an_expulsion() {
    let mut witness = victim(&launch());
    link_seeders(&mut witness, 100..101);
    (110..126).for_each(|name| assert!(witness.link(name)));
    let mut row = behind_a_forwarder(witness);
    let took = tenths_to_expel(&mut row, |row| vouch_for_all(&mut row[0], 100..101));
    assert!(took.is_some_and(|it| it < 20), "{took:?}");
}

#[test]
fn twenty_lying_holders_beside_an_honest_player_do_not_delay_an_expulsion() {
    let mut row = behind_a_forwarder(victim(&launch()));
    (100..120).for_each(|name| row[0].link_holder(name));
    let took = tenths_to_expel(&mut row, |row| vouch_for_all(&mut row[0], 100..120));
    assert!(took.is_some_and(|it| it < 20), "{took:?}");
}

#[test]
fn a_lie_does_not_hide_the_truth_that_the_same_forwarder_hands_back_after_it() {
    let mut rig = player(&launch());
    [TAKER, HONEST].into_iter().for_each(|name| assert!(rig.link(name)));
    rig.say(TAKER, made_up(0, 8));
    let audit = audits(&mut rig, HONEST).remove(0);
    (0..9).for_each(|print| answer(&mut rig, HONEST, &audit, Review::Chunks(vec![[print; 4]])));
    assert_eq!(rig.take(TAKER, |it| matches!(it, Message::Review { .. }).then_some(())).len(), 3);
}

/// The honest neighbour is as near to an origin as the parent that brings the stamps.
#[test]
fn a_parent_that_colludes_does_not_get_all_the_audits_that_go_up() {
    let mut rig = player(&launch());
    [TAKER, ATTACKER, HONEST].into_iter().for_each(|name| assert!(rig.link(name)));
    claim_route(&mut rig, ATTACKER, 3);
    rig.key_round(ATTACKER);
    claim_route(&mut rig, HONEST, 3);
    (0..2).for_each(|number| rig.say(TAKER, made_up(number, 8)));
    assert_eq!([ATTACKER, HONEST].map(|name| audits(&mut rig, name).len()), [1, 1]);
}

#[test]
fn every_seeder_is_soon_asked_about_every_generation_however_many_wait() {
    let mut rig = victim_in(12);
    link_seeders(&mut rig, 100..108);
    rig.wait(INTERVAL * 3 / 4);
    for name in 100..108 {
        let asked = BTreeSet::from_iter(audits(&mut rig, name).iter().map(|it| it.generation));
        assert_eq!(asked.len(), 12);
    }
}

#[test]
fn a_neighbour_that_decodes_the_generation_is_asked_at_once_however_many_lie() {
    let mut rig = victim_in(8);
    (100..120).for_each(|name| rig.link_holder(name));
    assert!(rig.link(HONEST));
    let has_just_had_its_turn = |_| {
        rig.wait(INTERVAL / 10);
        audits(&mut rig, HONEST).iter().any(|it| it.generation == 7)
    };
    assert!((0..100).any(has_just_had_its_turn));
    rig.say(HONEST, Message::Have(vec![(7, 32)]));
    rig.wait(INTERVAL / 10);
    assert!(audits(&mut rig, HONEST).iter().any(|it| it.generation == 7));
}
