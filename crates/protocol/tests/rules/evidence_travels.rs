//! Evidence gets past colluders, and neither it nor seals fill a slow uplink on the way.

use patchswarm_protocol::wire::{Hello, Message, Status};
use patchswarm_protocol::{Role, Verdict};
use patchswarm_trust::Digest;

use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

fn tell_status(rig: &mut Rig, name: Name, distance: Option<u8>) {
    let status = Status { distance, ..rig.plain_status() };
    rig.say(name, Message::Status(status));
}

fn count_sent(rig: &mut Rig, name: Name, is_wanted: fn(&Message) -> bool) -> usize {
    rig.take(name, |message| is_wanted(message).then_some(())).len()
}

fn suspects(rig: &mut Rig, name: Name) -> usize {
    count_sent(rig, name, |message| matches!(message, Message::Suspect(_)))
}

fn seals(rig: &mut Rig, name: Name) -> usize {
    count_sent(rig, name, |message| matches!(message, Message::Seal(_)))
}

#[test]
fn a_forwarder_passes_on_one_suspect_for_each_signer() {
    let mut rig = keyed_player(1);
    for accuser in 10..20 {
        rig.link(accuser);
        let block = rig.mix(ATTACKER, 0, Flaw::Bit(accuser.into()));
        rig.say(accuser, Message::Suspect(Box::new(rig.launch.suspect(ATTACKER, block, false))));
    }
    (0..2).for_each(|_| rig.say(ORIGIN, Message::GetSuspect(id(ATTACKER))));
    assert_eq!(suspects(&mut rig, ORIGIN), 1);

    let block = rig.mix(ATTACKER, 0, Flaw::Bit(0));
    rig.link(TAKER);
    rig.say(TAKER, rig.launch.inquiry(ATTACKER, &block));
    assert!(rig.sent.contains(&(TAKER, Message::HaveSuspect(id(ATTACKER)))));
}

#[test]
fn a_neighbour_that_has_a_case_is_not_sent_another() {
    let mut rig = keyed_player(1);
    rig.link_holder(ATTACKER);
    assert_eq!(rig.upload(ATTACKER, 1, Flaw::Bit(0)), 1);
    for name in [HONEST, TAKER] {
        rig.link(name);
        tell_status(&mut rig, name, Some(3));
    }
    rig.stamp_for_an_interval(ORIGIN);
    let key = rig.disclose();
    rig.say(ORIGIN, key);
    rig.serve_pages(ORIGIN);
    assert_eq!(rig.mac_verdicts(Verdict::Fail), 1);
    rig.wait(INTERVAL / 4);
    rig.say(HONEST, Message::HaveSuspect(id(ATTACKER)));
    // Both ask, since no block goes to a neighbour that does not.
    for name in [HONEST, TAKER] {
        rig.say(name, Message::GetSuspect(id(ATTACKER)));
    }
    rig.wait(INTERVAL / 4);
    assert_eq!((suspects(&mut rig, HONEST), suspects(&mut rig, TAKER) > 0), (0, true));
}

#[test]
fn a_followers_seal_never_goes_further_from_the_origins() {
    let mut rig = keyed_player(1);
    rig.link(TAKER);
    tell_status(&mut rig, TAKER, Some(6));
    // The origin falls silent, so our own seals try the child, who sends each one back.
    let (mut returned, steps) = (0, 32);
    for _ in 0..steps {
        rig.wait(INTERVAL / 16);
        for _ in 0..seals(&mut rig, TAKER) {
            returned += 1;
            rig.say(TAKER, Message::Seal(Digest([returned; 32])));
        }
    }
    assert!((1..steps / 2).contains(&returned), "{returned}");
}

#[test]
fn a_full_peer_has_a_few_more_places_for_those_that_no_origin_answers() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    (10..60).for_each(|name| _ = rig.link(name));
    let full = rig.node.progress().links;
    for name in 60..160 {
        rig.connect(name, false);
        let hello = Hello {
            ticket: Some(rig.launch.ticket(name)),
            seeder: false,
            isolated: true,
            ..Hello::default()
        };
        rig.say(name, Message::Hello(hello));
    }
    assert_eq!(rig.node.progress().links, full + 16);
}

#[test]
fn a_suspect_is_not_sent_again_while_the_first_may_be_in_a_queue() {
    let mut rig = keyed_player(1);
    rig.link_holder(ATTACKER);
    assert_eq!(rig.upload(ATTACKER, 1, Flaw::Bit(0)), 1);
    rig.key_round(ORIGIN);
    rig.say(ORIGIN, Message::GetSuspect(id(ATTACKER)));
    rig.wait(INTERVAL * 3 / 2);
    assert_eq!(suspects(&mut rig, ORIGIN), 1);
    rig.wait(INTERVAL * 3);
    rig.say(ORIGIN, Message::GetSuspect(id(ATTACKER)));
    assert!(suspects(&mut rig, ORIGIN) > 0, "one that was dropped never went again");
}

#[test]
fn far_from_the_origins_plain_corruption_is_caught_without_waiting_for_a_key() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(TAKER);
    tell_status(&mut rig, TAKER, Some(3));
    rig.key_round(TAKER);
    rig.link_holder(HONEST);
    rig.link_holder(ATTACKER);
    assert_eq!((rig.upload(HONEST, 1, Flaw::None), rig.upload(ATTACKER, 1, Flaw::Bit(0))), (1, 1));
    rig.wait(INTERVAL / 5);
    rig.serve_pages(TAKER);
    assert_eq!((rig.mac_verdicts(Verdict::Fail), rig.mac_verdicts(Verdict::Pass)), (1, 0));
}

#[test]
fn a_late_page_is_asked_mostly_of_those_nearer_to_an_origin() {
    let mut rig = keyed_player(1);
    for sibling in 10..20 {
        rig.link(sibling);
        tell_status(&mut rig, sibling, Some(3));
    }
    rig.link_holder(HONEST);
    assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1);
    (0..2).for_each(|_| rig.stamp_for_an_interval(ORIGIN));
    let mut asks = |name| count_sent(&mut rig, name, |it| matches!(it, Message::GetPages { .. }));
    let (of_origin, of_siblings) = (asks(ORIGIN), (10..20).map(asks).sum::<usize>());
    assert!(of_origin >= 2 * of_siblings && of_siblings > 0, "{of_origin}, {of_siblings}");
}

#[test]
fn two_parents_that_hold_pages_back_cannot_keep_a_player_from_asking_the_rest() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    for parent in [10, 11] {
        rig.link(parent);
        tell_status(&mut rig, parent, Some(3));
    }
    rig.key_round(10);
    rig.key_round(11);
    for other in 12..18 {
        rig.link(other);
        tell_status(&mut rig, other, Some(3));
    }
    rig.link_holder(HONEST);
    assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1);
    rig.wait(INTERVAL);
    for other in 12..18 {
        let asks = count_sent(&mut rig, other, |it| matches!(it, Message::GetPages { .. }));
        assert!(asks > 0, "{other} was not asked");
    }
}

fn is_told_of_proofs(rig: &mut Rig, name: Name) -> bool {
    count_sent(rig, name, |it| matches!(it, Message::HaveProofs(_) | Message::UrgentProof(_))) > 0
}

/// A player with no origin, whose stamps have come through `HONEST` for so many intervals. Six more claim routes.
fn behind_a_forwarder(intervals: usize) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    (10..16).chain([HONEST, TAKER, ATTACKER]).for_each(|name| assert!(rig.link(name)));
    tell_status(&mut rig, HONEST, Some(3));
    rig.stamp_seals(HONEST).into_iter().for_each(|stamp| rig.say(HONEST, stamp));
    (0..intervals).for_each(|_| rig.key_round(HONEST));
    (10..16).for_each(|name| tell_status(&mut rig, name, Some(4)));
    rig.sent.clear();
    rig
}

#[test]
fn a_proof_is_held_back_for_the_log_only_by_a_player_whose_route_has_lasted() {
    for (intervals, is_told) in [(0, true), (2, false)] {
        let mut rig = behind_a_forwarder(intervals);
        let proof = rig.proof_against(50);
        rig.say(ATTACKER, Message::UrgentProof(Box::new(proof)));
        rig.wait(INTERVAL / 10);
        assert_eq!(is_told_of_proofs(&mut rig, TAKER), is_told, "after {intervals} intervals");
    }
}

#[test]
fn a_proof_that_had_to_be_offered_is_named_at_once_to_all_who_are_nearer() {
    let mut rig = behind_a_forwarder(2);
    let proof = rig.proof_against(50);
    rig.say(ATTACKER, Message::HaveProofs(vec![id(50)]));
    rig.say(ATTACKER, Message::Proof(Box::new(proof)));
    rig.wait(INTERVAL / 10);
    assert!((10..16).all(|name| is_told_of_proofs(&mut rig, name)));
    assert!(!is_told_of_proofs(&mut rig, TAKER));
}

/// The nearer claims are of links that a cut has silenced.
#[test]
fn seals_that_go_unanswered_are_soon_sent_to_whoever_still_brings_keys() {
    let mut rig = behind_a_forwarder(2);
    tell_status(&mut rig, TAKER, Some(9));
    let key = rig.disclose();
    rig.say(TAKER, key);
    let is_tried = (0..100).any(|_| {
        rig.wait(INTERVAL / 20);
        seals(&mut rig, TAKER) > 0
    });
    assert!(is_tried);
    assert!((10..16).any(|name| seals(&mut rig, name) == 0), "all others were tried first");
}
