//! Shutting a peer out on an origin's word: the edge of promise 3b, and its part in 4a and 4b.

use patchswarm_protocol::Event;
use patchswarm_scenario::PeerIndex;
use patchswarm_scenario::timeline::{self, Bytes32};

use crate::launch::{ANN, BOB, EVE, HONEST, Launch, ORIGIN, SEEDER, at, id};

/// A launch of `length` seconds. The origin and the seeder have the proof against Eve at 1.5 s,
/// and Ann and Bob suspend her at 2 s. Bob is called, asked, and fetches the proof.
pub(crate) fn suspended(length: u32) -> Launch {
    let mut launch = Launch::peaceful();
    launch.timeline.end_us = at(length.into());
    for (peer, second) in HONEST.into_iter().flat_map(|p| (10..length).map(move |s| (p, s))) {
        launch.say(peer, second.into(), Event::Control { sent_bytes: 0, received_bytes: 0 });
    }
    convict(&mut launch, EVE);
    call(&mut launch, BOB, 2.5);
    ask(&mut launch, BOB, 2.5, EVE);
    launch.expel(BOB, 3.0, EVE);
    launch
}

fn convict(launch: &mut Launch, culprit: PeerIndex) {
    launch.expel(ORIGIN, 1.5, culprit);
    launch.expel(SEEDER, 1.5, culprit);
    launch.say(ORIGIN, 1.6, Event::Listed { culprits: vec![id(culprit)] });
    launch.say(ANN, 2.0, Event::Suspended { culprits: vec![id(culprit)] });
    launch.say(BOB, 2.0, Event::Suspended { culprits: vec![id(culprit)] });
}

pub(crate) fn call(launch: &mut Launch, callee: PeerIndex, time: f64) {
    launch.see(EVE, time, timeline::Event::Called { key: Bytes32(id(EVE).0), callee });
}

fn ask(launch: &mut Launch, peer: PeerIndex, time: f64, culprit: PeerIndex) {
    launch.see(peer, time, timeline::Event::AskedForProof { culprit: Bytes32(id(culprit).0) });
}

pub(crate) fn reprieve(launch: &mut Launch, time: f64) {
    launch.say(ANN, time, Event::Reprieved { culprits: vec![id(EVE)] });
}

/// Ann is cut off from 3 s on, and Eve calls her at 4 s.
fn stranded() -> Launch {
    let mut launch = suspended(30);
    launch.cut(&[ANN], None, [3.0, 30.0]);
    call(&mut launch, ANN, 4.0);
    launch
}

#[test]
fn a_player_that_nobody_challenges_needs_no_proof() {
    let proofs = suspended(30).breaks(&[]).proofs;
    assert_eq!((proofs.calls, proofs.questions, proofs.player_wait_max_intervals), (1, 1, 0.5));
}

#[test]
fn the_harness_must_both_call_and_ask() {
    for is_call in [true, false] {
        let mut launch = suspended(10);
        launch.timeline.entries.retain(|entry| match entry.event {
            timeline::Event::Called { .. } => !is_call,
            timeline::Event::AskedForProof { .. } => is_call,
            _ => true,
        });
        launch.breaks(&["record"]);
    }
}

#[test]
fn an_origin_syncs_its_proof_before_it_vouches_and_vouches_before_anyone_suspends() {
    for (vouched, broken) in [(1.4, &["3b"][..]), (2.0, &[]), (2.1, &["3b"])] {
        let mut launch = suspended(10);
        launch.say(ORIGIN, 1.3, Event::Verified { culprit: id(EVE) });
        launch.unsay(ORIGIN, |event| matches!(event, Event::Listed { .. }));
        launch.say(ORIGIN, vouched, Event::Listed { culprits: vec![id(EVE)] });
        launch.breaks(broken);
    }
}

#[test]
fn only_an_origin_can_vouch() {
    let mut launch = suspended(10);
    launch.unsay(ORIGIN, |event| matches!(event, Event::Listed { .. }));
    launch.say(SEEDER, 1.6, Event::Listed { culprits: vec![id(EVE)] });
    launch.breaks(&["3b"]);
}

#[test]
fn a_seeder_has_sixteen_intervals_unasked() {
    for (expelled, broken) in [(18.0, &[][..]), (18.01, &["3b"])] {
        let mut launch = suspended(30);
        launch.expel_later(SEEDER, expelled);
        launch.breaks(broken);
    }
}

#[test]
fn a_player_has_two_intervals_from_a_call_or_a_question() {
    let challenges: [fn(&mut Launch); 2] = [|it| call(it, ANN, 5.0), |it| ask(it, ANN, 5.0, EVE)];
    for challenge in challenges {
        for (expelled, broken) in [(7.0, &[][..]), (7.01, &["3b"])] {
            let mut launch = suspended(10);
            challenge(&mut launch);
            launch.expel(ANN, expelled, EVE);
            launch.breaks(broken);
        }
    }
}

#[test]
fn the_wait_runs_while_any_path_leads_to_a_holder_findable_or_not() {
    let mut launch = suspended(10);
    launch.cut(&[ANN], Some(&[ORIGIN]), [0.0, 10.0]);
    call(&mut launch, ANN, 5.0);
    launch.breaks(&["3b"]);
    launch.cut(&[ANN], None, [4.0, 8.0]);
    launch.breaks(&[]);
}

#[test]
fn a_restart_forgets_neither_the_suspension_nor_the_challenge_but_a_wipe_does() {
    let restarted = || {
        let mut launch = suspended(10);
        launch.kill(ANN, 4.0);
        launch.start(ANN, 5.0);
        launch
    };
    let (mut lets_in, mut idle) = (restarted(), restarted());
    lets_in.say(ANN, 6.0, Event::Linked { peer: id(EVE) });
    call(&mut idle, ANN, 3.0);
    for (mut launch, promise) in [(lets_in, "4b"), (idle, "3b")] {
        launch.breaks(&[promise]);
        launch.see(ANN, 4.5, timeline::Event::Wiped);
        launch.breaks(&[]);
    }
}

#[test]
fn a_challenged_suspension_lapses_in_the_sixteenth_interval() {
    for (lapsed, broken) in [(18.9, &["4b"][..]), (19.0, &[]), (20.0, &[]), (20.1, &["3b"])] {
        let mut launch = stranded();
        reprieve(&mut launch, lapsed);
        assert_eq!(launch.breaks(broken).proofs.lapses, 1);
    }
}

#[test]
fn neither_a_restart_nor_a_new_call_or_signature_resets_that_clock() {
    let mut launch = stranded();
    launch.kill(ANN, 10.0);
    launch.start(ANN, 15.0);
    call(&mut launch, ANN, 16.0);
    launch.say(ANN, 17.0, Event::Suspended { culprits: vec![id(EVE)] });
    launch.breaks(&["3b"]);
    reprieve(&mut launch, 20.0);
    launch.breaks(&[]);
    launch.say(ANN, 25.0, Event::Suspended { culprits: vec![id(EVE)] });
    launch.breaks(&["3b"]);
}

#[test]
fn no_suspension_lapses_unchallenged_or_with_a_proof_in_reach() {
    let mut launch = suspended(30);
    reprieve(&mut launch, 20.0);
    launch.breaks(&["4b"]);
    call(&mut launch, ANN, 4.0);
    launch.cut(&[ANN], None, [6.1, 30.0]);
    launch.breaks(&["3b", "4b"]);
    launch.cut(&[ANN], None, [5.9, 30.0]);
    launch.breaks(&[]);
}

/// Every line is 1 Mbit/s, so each proof adds 49 ms.
#[test]
fn other_proofs_extend_the_deadline_only_if_they_were_owed() {
    for (owed, expelled, broken) in [(2, 7.09, &[][..]), (2, 7.1, &["3b"]), (1, 7.09, &["3b"])] {
        let mut launch = suspended(10);
        call(&mut launch, ANN, 5.0);
        for other in [50, 51] {
            convict(&mut launch, other);
            launch.expel(ANN, 6.0, other);
        }
        (50..50 + owed).for_each(|other| ask(&mut launch, ANN, 5.0, other));
        launch.expel(ANN, expelled, EVE);
        let report = launch.breaks(broken);
        assert!(report.proofs.extension_max_intervals > 0.04);
        assert!(report.excused().to_string().contains("3b, deadline extended"));
    }
}

#[test]
fn no_run_ends_with_a_suspension_whose_last_proof_was_erased() {
    let mut launch = suspended(30);
    for peer in [ORIGIN, SEEDER, BOB] {
        launch.kill(peer, 10.5);
        launch.see(peer, 10.5, timeline::Event::Wiped);
        launch.erase_proofs(peer);
    }
    launch.breaks(&["3b"]);
    ask(&mut launch, ANN, 11.0, EVE);
    reprieve(&mut launch, 26.5);
    assert_eq!(launch.breaks(&[]).proofs.last_copy_erased, 1);
    assert!(launch.report().to_string().contains("3b, last copy erased: 1"));
}

#[test]
fn a_suspension_stops_the_expulsion_clock_and_makes_a_witness() {
    let mut launch = suspended(10);
    launch.inject(ORIGIN, 1.0, 0);
    assert_eq!(launch.breaks(&[]).expel_max_intervals, 1.0);
    launch.kill(SEEDER, 1.2);
    launch.unsay(SEEDER, |event| matches!(event, Event::Expelled { .. }));
    launch.start(SEEDER, 5.0);
    launch.say(SEEDER, 5.0, Event::Whole { generation: 0 });
    launch.cut(&[ANN, SEEDER], None, [4.0, 10.0]);
    launch.breaks(&["4c"]);
}

/// `verified` is only the peer's own word, until a stranger can verify the proof on its disk.
#[test]
fn a_peer_that_says_it_has_verified_a_proof_must_keep_it() {
    let verified = || {
        let mut launch = suspended(30);
        call(&mut launch, ANN, 4.0);
        launch.say(ANN, 5.0, Event::Verified { culprit: id(EVE) });
        launch
    };
    verified().breaks(&["3b"]);
    for (synced, broken) in [(21.0, &[][..]), (21.01, &["3b"])] {
        let mut launch = verified();
        launch.expel(ANN, synced, EVE);
        launch.breaks(broken);
    }
    for (killed, broken) in [(6.9, &[][..]), (7.1, &["3b"])] {
        let mut launch = verified();
        launch.kill(ANN, killed);
        launch.breaks(broken);
    }
}
