//! Evidence that can wait leaves a slow line to the evidence that cannot.

use std::ops::Range;

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Input, Role};

use crate::pairs::claim_route;
use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{HONEST, TAKER, audits};

const INJECTORS: Range<Name> = 100..112;
const FORWARDERS: Range<Name> = 120..136;

/// Each of the `injectors` has sent it a block of 16 KiB, which has just failed. Its keys come `via` this neighbour.
fn witness(injectors: Range<Name>, via: Name, uplink_speed: u64) -> Rig {
    let mut rig = Rig::with_block_cost(&Launch::of_generations(1), Role::Player, 16 << 10);
    rig.give(Input::UplinkSpeed(uplink_speed));
    assert!(rig.link(via));
    claim_route(&mut rig, via, 3);
    rig.key_round(via);
    for injector in injectors {
        rig.link_holder(injector);
        assert_eq!(rig.upload(injector, 1, rig.forgery()), 1);
        rig.hang_up(injector);
    }
    rig.key_round(via);
    rig
}

/// Every forwarder asks for the block and then says nothing. Returns whose blocks they are sent.
fn blocks_sent(rig: &mut Rig, fortieths: u32) -> Vec<patchswarm_trust::PeerId> {
    FORWARDERS.for_each(|name| assert!(rig.link(name)));
    for _ in 0..fortieths {
        for name in FORWARDERS {
            let signers = rig.take(name, |message| match message {
                Message::Inquiry { signer, .. } => Some(*signer),
                _ => None,
            });
            signers.into_iter().for_each(|signer| rig.say(name, Message::GetSuspect(signer)));
        }
        rig.wait(INTERVAL / 40);
    }
    let signer = |(_, message): &(_, Message)| match message {
        Message::Suspect(suspect) => Some(suspect.signer),
        _ => None,
    };
    rig.sent.iter().filter_map(signer).collect()
}

/// The line carries 7.6 blocks in these two intervals.
#[test]
fn failed_blocks_take_little_of_a_slow_uplink() {
    let sent = blocks_sent(&mut witness(100..101, HONEST, 500_000), 80).len();
    assert!((2..=3).contains(&sent), "{sent}");
}

#[test]
fn silent_neighbours_hold_up_a_fast_uplink_only_briefly() {
    let sent = blocks_sent(&mut witness(100..101, HONEST, 50_000_000), 20).len();
    assert!(sent >= 8, "{sent}");
}

#[test]
fn beside_an_origin_no_forwarder_is_troubled_until_it_has_had_time_to_answer() {
    let mut rig = witness(0..0, ORIGIN, 50_000_000);
    rig.say(ORIGIN, Message::HaveAll);
    rig.link(HONEST);
    rig.link_holder(100);
    assert_eq!(rig.upload(100, 1, rig.forgery()), 1);
    rig.key_round(ORIGIN);
    let is_evidence = |it: &Message| matches!(it, Message::Inquiry { .. } | Message::Audit { .. });
    rig.wait(INTERVAL / 5);
    assert!(rig.take(HONEST, |it| is_evidence(it).then_some(())).is_empty());
    rig.wait(INTERVAL / 5);
    assert!(!rig.take(HONEST, |it| is_evidence(it).then_some(())).is_empty());
}

/// How many tenths of an interval pass before it audits a failed block, if the origin says this in each.
fn tenths_until_audited(word: Option<Message>) -> Option<u32> {
    let mut rig = witness(0..0, ORIGIN, 50_000_000);
    rig.say(ORIGIN, Message::HaveAll);
    rig.link(HONEST);
    rig.link_holder(100);
    assert_eq!(rig.upload(100, 1, rig.forgery()), 1);
    rig.key_round(ORIGIN);
    (1..30).find(|_| {
        word.iter().for_each(|it| rig.say(ORIGIN, it.clone()));
        rig.idle(INTERVAL / 10);
        rig.sent.iter().any(|it| matches!(it.1, Message::Audit { .. }))
    })
}

#[test]
fn an_origin_that_seems_busy_with_an_inquiry_is_waited_for_but_not_for_an_interval() {
    let words = [Some(Message::LackProofs(Vec::new())), Some(Message::GetSuspect(id(100))), None];
    let [busy, refusing, silent] = words.map(|it| tenths_until_audited(it).unwrap());
    assert!(
        (7..=9).contains(&busy) && refusing <= 4 && silent <= 6,
        "{busy}, {refusing} and {silent}"
    );
}

/// The line carries 40 proofs in an interval, and four players want each of twelve.
#[test]
fn further_copies_of_proofs_leave_most_of_a_slow_uplink_and_are_put_off_only_once() {
    let mut rig = crate::keyed_player(1);
    rig.give(Input::UplinkSpeed(1_000_000));
    rig.list(ORIGIN, INJECTORS);
    for culprit in INJECTORS {
        let proof = rig.proof_against(culprit);
        rig.say(ORIGIN, Message::Proof(Box::new(proof)));
    }
    let is_proof = |it: &Message| matches!(it, Message::Proof(_) | Message::UrgentProof(_));
    let sent = |rig: &Rig| rig.sent.iter().filter(|it| is_proof(&it.1)).count();
    for name in 120..124 {
        assert!(rig.link(name));
        rig.say(name, Message::GetProofs(INJECTORS.map(id).collect()));
    }
    assert!((12..=20).contains(&sent(&rig)), "{}", sent(&rig));
    rig.wait(INTERVAL * 11 / 10);
    for name in 120..124 {
        let offer =
            |it: &Message| if let Message::HaveProofs(it) = it { Some(it.clone()) } else { None };
        let offered = rig.take(name, offer).concat();
        rig.say(name, Message::GetProofs(offered));
    }
    assert_eq!(sent(&rig), 4 * INJECTORS.len());
}

fn proofs_returned(uplink_speed: u64) -> usize {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.give(Input::UplinkSpeed(uplink_speed));
    rig.link(TAKER);
    for injector in INJECTORS {
        let block = rig.mix(injector, 0, Flaw::Bit(0));
        rig.referee.guilty.insert(id(injector));
        rig.say(TAKER, Message::Suspect(Box::new(rig.launch.suspect(injector, block, false))));
        assert!(rig.has_expelled(injector));
    }
    rig.take(TAKER, |it| matches!(it, Message::Proof(_)).then_some(())).len()
}

#[test]
fn only_an_origin_with_room_sends_every_proof_back_to_its_witnesses() {
    assert_eq!([1_000_000, 100_000_000].map(proofs_returned), [2, INJECTORS.len()]);
}

#[test]
fn a_witness_of_a_listed_crowd_hurries_for_few_proofs_and_accuses_again_when_one_is_wanted() {
    let mut rig = witness(INJECTORS, ORIGIN, 50_000_000);
    rig.list(ORIGIN, INJECTORS);
    let asked = rig.proofs_asked_of(ORIGIN);
    assert_eq!(asked.len(), 2);

    let last = INJECTORS.rev().find(|&it| !asked.contains(&id(it))).unwrap();
    rig.sent.clear();
    rig.wait(INTERVAL * 8);
    assert!(!rig.has_accused(last));
    rig.give(Input::FetchProof(id(last)));
    rig.wait(INTERVAL * 5 / 4);
    assert!(rig.has_accused(last), "the origin may have lost the proof");
}

/// The line carries 125 KB in this second, and each answer would take over a kilobyte.
#[test]
fn answers_to_audits_leave_most_of_a_slow_uplink_to_tag_pages() {
    let mut rig = Rig::with_block_cost(&audits::launch(), Role::Origin, 256 << 10);
    rig.give(Input::UplinkSpeed(1_000_000));
    FORWARDERS.for_each(|name| assert!(rig.link(name)));
    for (number, name) in (0..200).zip(FORWARDERS.cycle()) {
        rig.say(name, audits::false_audit(&audits::launch(), number));
        rig.idle(INTERVAL / 200);
    }
    let answers = rig.sent.iter().filter(|it| matches!(it.1, Message::Review { .. })).count();
    assert!((30..=50).contains(&answers), "{answers}");
}

fn copies_passed_on(uplink_speed: u64) -> usize {
    let mut rig = audits::player(&audits::launch());
    rig.give(Input::UplinkSpeed(uplink_speed));
    rig.link(TAKER);
    [100, 101].into_iter().for_each(|name| rig.link_holder(name));
    (0..30).for_each(|number| rig.say(TAKER, audits::false_audit(&audits::launch(), number)));
    rig.sent.iter().filter(|it| matches!(it.1, Message::Audit { .. })).count()
}

#[test]
fn a_slow_forwarder_passes_every_audit_on_but_to_fewer_holders() {
    let [slow, fast] = [500_000, 100_000_000].map(copies_passed_on);
    assert!((36..=50).contains(&slow) && fast == 60, "{slow} and {fast}");
}

/// Each of twelve children accuses another signer, and sends the block if it is asked to.
fn blocks_taken_over(uplink_speed: u64, is_downlink_full: bool) -> usize {
    let mut rig = witness(0..0, HONEST, uplink_speed);
    // The first few sketches that convict nobody are relayed without their blocks.
    for (accuser, signer) in (300..308).zip(310..) {
        assert!(rig.link(accuser));
        let block = rig.mix(signer, 0, Flaw::None);
        rig.say(accuser, rig.launch.inquiry(signer, &block));
    }
    let takes_over = |(injector, child): &(Name, Name)| {
        assert!(rig.link(*child));
        is_downlink_full.then(|| rig.give(Input::DownlinkFull));
        let block = rig.mix(*injector, 0, Flaw::Bit(0));
        rig.say(*child, rig.launch.inquiry(*injector, &block));
        let wanted = rig.take(*child, |it| matches!(it, Message::GetSuspect(_)).then_some(()));
        if !wanted.is_empty() {
            let suspect = rig.launch.suspect(*injector, block, false);
            rig.say(*child, Message::Suspect(Box::new(suspect)));
        }
        !wanted.is_empty()
    };
    INJECTORS.zip(FORWARDERS).filter(takes_over).count()
}

#[test]
fn a_full_downlink_takes_no_more_failed_blocks_than_the_uplink_can_pass_on() {
    assert_eq!(blocks_taken_over(500_000, true), 2);
    assert_eq!(blocks_taken_over(500_000, false), INJECTORS.len());
    assert_eq!(blocks_taken_over(50_000_000, true), INJECTORS.len());
}

#[test]
fn a_slow_forwarder_sends_a_proof_to_few_accusers_and_tells_the_rest_if_no_log_does() {
    let mut rig = witness(0..0, HONEST, 500_000);
    let block = rig.mix(100, 0, Flaw::Bit(0));
    FORWARDERS.for_each(|name| assert!(rig.link(name)));
    rig.say(120, Message::Suspect(Box::new(rig.launch.suspect(100, block.clone(), false))));
    FORWARDERS.for_each(|name| rig.say(name, rig.launch.inquiry(100, &block)));
    let proof = rig.proof_against(100);
    rig.say(HONEST, Message::Proof(Box::new(proof)));
    rig.wait(INTERVAL / 2);
    let count = |is_it: fn(&Message) -> bool| rig.sent.iter().filter(|it| is_it(&it.1)).count();
    let sent = count(|it| matches!(it, Message::Proof(_)));
    let told = count(|it| matches!(it, Message::HaveProofs(_)));
    assert!(sent <= 2 && sent + told == FORWARDERS.len(), "{sent} and {told}");
}

/// Every neighbour that is asked would ask the same origin.
#[test]
fn a_proof_that_a_busy_origin_owes_is_not_asked_of_everyone_for_an_interval() {
    let mut rig = crate::keyed_player(1);
    rig.link(HONEST);
    rig.list(ORIGIN, [100, 101]);
    [100, 101].into_iter().for_each(|name| rig.give(Input::FetchProof(id(name))));
    assert_eq!(rig.proofs_asked_of(ORIGIN).len(), 2);
    rig.say(ORIGIN, Message::LackProofs(vec![id(101)]));
    rig.wait(INTERVAL * 3 / 4);
    assert_eq!(rig.proofs_asked_of(HONEST), [id(101)]);
    rig.wait(INTERVAL / 2);
    assert_eq!(rig.proofs_asked_of(HONEST), [id(100)]);
}

#[test]
fn further_copies_of_one_proof_leave_the_control_lane_to_the_first_copies_of_others() {
    let mut rig = crate::keyed_player(1);
    rig.list(ORIGIN, 100..103);
    for culprit in 100..103 {
        let proof = rig.proof_against(culprit);
        rig.say(ORIGIN, Message::Proof(Box::new(proof)));
        for name in 120..124 {
            rig.link_to(name).is_none().then(|| rig.link(name));
            rig.say(name, Message::GetProofs(vec![id(culprit)]));
        }
    }
    assert_eq!(rig.take(120, |it| matches!(it, Message::UrgentProof(_)).then_some(())).len(), 3);
}

/// The holder would not read the same sketch again for an interval.
/// See journal/bugs/a-holders-late-answer-was-ignored.md.
#[test]
fn a_holders_answer_counts_once_though_the_schedule_has_begun_again() {
    let mut rig = witness(100..101, HONEST, 50_000_000);
    FORWARDERS.for_each(|name| rig.link_holder(name));
    rig.wait(INTERVAL / 2);
    let salt = |it: &Message| match it {
        Message::Inquiry { sketch, .. } => Some(sketch.salt),
        _ => None,
    };
    let (last, salt) =
        rig.sent.iter().rev().find_map(|(name, it)| Some((*name, salt(it)?))).unwrap();
    rig.sent.clear();
    rig.wait(INTERVAL / 8);
    let asked = rig.sent.iter().filter(|it| matches!(it.1, Message::Inquiry { .. }));
    let asked = Vec::from_iter(asked.map(|it| it.0));
    assert!(asked.contains(&FORWARDERS.start) && !asked.contains(&last), "{asked:?}, {last}");
    (0..2).for_each(|_| rig.say(last, Message::WrongChunk { signer: id(100), salt, chunk: 0 }));
    assert_eq!(rig.take(last, |it| matches!(it, Message::Excerpt(_)).then_some(())).len(), 1);
}

#[test]
fn proofs_that_queue_on_a_full_downlink_are_not_soon_asked_of_others() {
    for is_full in [true, false] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        for name in [HONEST, TAKER] {
            rig.link(name);
            rig.say(name, Message::HaveProofs((100..105).map(id).collect()));
        }
        let proof = rig.proof_against(100);
        rig.say(HONEST, Message::Proof(Box::new(proof)));
        rig.say(HONEST, Message::HaveProofs(vec![id(105)]));
        let mut is_asked_again = || {
            is_full.then(|| rig.give(Input::DownlinkFull));
            rig.wait(INTERVAL * 5 / 8);
            rig.proofs_asked_of(TAKER).contains(&id(101))
        };
        assert_eq!([is_asked_again(), is_asked_again()], [!is_full, is_full]);
    }
}
