//! For promises 4 and 5e, and for no other, a path counts only if it can be found.

use patchswarm_protocol::Event;
use patchswarm_scenario::{Nat, PeerIndex, timeline};

use crate::launch::{ANN, BOB, EVE, Launch, ORIGIN, SEEDER, at, id};

/// Ann, the only witness, never reaches the origin. Bob, behind a NAT, could call her if he knew
/// her address, and she was given the seeder's. The others expel Eve at 6.9 s.
fn with_ann_out_of_reach(seeder_reaches_her_at: f64) -> Launch {
    let mut launch = Launch::clean();
    launch.plan.peers[BOB].nat = Nat::Cone;
    give(&mut launch, ANN, 0.0, SEEDER);
    launch.cut(&[ANN], Some(&[SEEDER]), [0.0, seeder_reaches_her_at]);
    launch.cut(&[ANN], Some(&[ORIGIN]), [0.0, 10.0]);
    [ORIGIN, SEEDER, BOB].into_iter().for_each(|peer| launch.expel_later(peer, 6.9));
    launch
}

fn give(launch: &mut Launch, peer: PeerIndex, time: f64, given: PeerIndex) {
    launch.see(peer, time, timeline::Event::Contact { given });
}

#[test]
fn a_peer_that_cannot_know_an_address_is_no_bridge_and_each_excused_pair_is_listed() {
    let excused = with_ann_out_of_reach(5.0).breaks(&[]).expulsion_excuses.no_findable_path;
    let pairs: Vec<_> = excused.iter().map(|it| (&it.peer[..], it.from_s, it.intervals)).collect();
    assert_eq!(pairs, [("origin-0", 0.5, 6.4), ("seeder-0", 0.5, 6.4), ("bob-0", 0.5, 6.4)]);
    with_ann_out_of_reach(4.8).breaks(&["4c"]);
}

#[test]
fn an_address_counts_only_at_an_end_that_can_call() {
    let mut launch = with_ann_out_of_reach(5.0);
    give(&mut launch, ANN, 0.0, BOB);
    launch.breaks(&[]);
    give(&mut launch, BOB, 0.0, ANN);
    launch.breaks(&["4a"]);
}

#[test]
fn a_link_in_either_record_teaches_both_ends() {
    for (recorder, other) in [(BOB, ANN), (ANN, BOB)] {
        let mut launch = with_ann_out_of_reach(5.0);
        launch.say(recorder, 3.0, Event::Linked { peer: id(other) });
        launch.breaks(&["4c"]);
    }
}

#[test]
fn an_address_spreads_at_once_and_outlasts_the_hop_that_brought_it() {
    let mut launch = with_ann_out_of_reach(0.1);
    launch.cut(&[ANN], Some(&[SEEDER]), [0.100_001, 5.0]);
    launch.breaks(&["4a"]);
}

#[test]
fn an_attacker_passes_addresses_on_only_until_it_turns() {
    let mut launch = with_ann_out_of_reach(5.0);
    give(&mut launch, ANN, 0.0, EVE);
    launch.breaks(&[]);
    launch.plan.peers[EVE].attack.as_mut().unwrap().from_us = 400_000;
    launch.breaks(&["4a"]);
}

#[test]
fn a_refused_peer_passes_addresses_on() {
    let mut launch = with_ann_out_of_reach(0.1);
    launch.cut(&[ANN], Some(&[SEEDER]), [0.2, 5.0]);
    launch.see(SEEDER, 0.0, timeline::Event::Clock { error_us: 9_000_000 });
    launch.say(SEEDER, 0.0, Event::Refused { error_ms: 9000 });
    launch.see(SEEDER, 5.5, timeline::Event::Clock { error_us: 0 });
    launch.say(SEEDER, 6.0, Event::Admitted);
    launch.breaks(&["4a"]);
}

/// Bob is given Ann's address while he is cut off, and is restarted before he can pass it on.
#[test]
fn only_a_wipe_or_a_rollback_makes_a_peer_forget() {
    use timeline::Event::{Resumed, RolledBack, Wiped};
    for (fault, broken) in [
        (Resumed, &["4c"][..]),
        (RolledBack { to_us: at(1.7) }, &["4c"]),
        (RolledBack { to_us: at(1.5) }, &[]),
        (Wiped, &[]),
    ] {
        let mut launch = with_ann_out_of_reach(5.0);
        launch.cut(&[BOB], None, [1.5, 3.0]);
        give(&mut launch, BOB, 1.6, ANN);
        launch.kill(BOB, 1.8);
        launch.see(BOB, 1.9, fault);
        launch.start(BOB, 2.5);
        launch.breaks(broken);
    }
}

#[test]
fn peers_that_reach_an_origin_are_never_excused() {
    let mut launch = Launch::clean();
    launch.plan.peers[ANN].nat = Nat::Symmetric;
    launch.plan.peers[BOB].nat = Nat::Symmetric;
    launch.expel_later(BOB, 2.6);
    assert_eq!(launch.breaks(&["4a"]).expulsion_excuses.no_findable_path, []);
}

#[test]
fn a_refusal_may_wait_only_for_a_path_that_can_be_found() {
    for (seeder_reaches_her_at, broken, waited) in [(5.0, &[][..], 1), (3.4, &["4c", "5e"], 0)] {
        let mut launch = with_ann_out_of_reach(seeder_reaches_her_at);
        launch.see(ANN, 2.0, timeline::Event::Clock { error_us: 9_000_000 });
        launch.see(ANN, 4.9, timeline::Event::Clock { error_us: 0 });
        assert_eq!(launch.breaks(broken).clocks.no_true_time.len(), waited);
    }
}
