//! Promises 5e to 5g. A round trip may take 0.2 s here, so a change must be noticed in 1.2 s.

use patchswarm_protocol::Event;
use patchswarm_scenario::{Link, PeerIndex, TimeFault, timeline};

use crate::launch::{ANN, BOB, Launch, ORIGIN};

/// The peer's clock is wrong from 3 s to 6 s.
fn stepped(peer: PeerIndex, error_ms: i64) -> Launch {
    let mut launch = Launch::clean();
    launch.see(peer, 3.0, timeline::Event::Clock { error_us: error_ms * 1000 });
    launch.see(peer, 6.0, timeline::Event::Clock { error_us: 0 });
    launch
}

pub(crate) fn refuse(launch: &mut Launch, peer: PeerIndex, from: f64, until: f64) {
    launch.say(peer, from, Event::Refused { error_ms: 900 });
    launch.say(peer, until, Event::Admitted);
}

#[test]
fn a_wrong_clock_is_refused_in_time_either_way() {
    for (peer, error_ms) in [(ANN, 701), (ANN, -701)] {
        stepped(peer, error_ms).breaks(&["5e"]);
        for (refused, broken) in [(4.2, &[][..]), (4.21, &["5e"])] {
            let mut launch = stepped(peer, error_ms);
            refuse(&mut launch, peer, refused, 6.5);
            launch.breaks(broken);
        }
    }
}

#[test]
fn what_cannot_be_measured_is_excused_and_counted() {
    assert_eq!(stepped(ANN, 700).breaks(&[]).clocks.too_close.len(), 1);

    let mut launch = stepped(ANN, 5000);
    launch.cut(&[ANN], None, [3.0, 6.0]);
    assert_eq!(launch.breaks(&[]).clocks.no_true_time.len(), 1);
}

#[test]
fn only_the_round_trip_of_its_own_path_is_excused() {
    for (far_peer, broken) in [(ANN, &[][..]), (BOB, &["5e"])] {
        let mut launch = stepped(ANN, 900);
        launch.plan.peers[far_peer].site = "far".into();
        let sites = [launch.plan.peers[ORIGIN].site.clone(), "far".into()];
        launch.plan.links.push(Link { sites, rtt_ms: 300.0, loss_percent: 0.0 });
        launch.breaks(broken);
    }
}

#[test]
fn a_refused_player_stops_uploading() {
    let mut launch = stepped(ANN, 5000);
    refuse(&mut launch, ANN, 3.5, 6.5);
    launch.transfer((ANN, &[0]), (BOB, 5), 5.0, launch.good(&[1, 2]));
    launch.breaks(&["5e"]);
}

#[test]
fn a_clock_within_the_skew_is_served() {
    let mut launch = stepped(ANN, 500);
    refuse(&mut launch, ANN, 4.0, 5.0);
    launch.breaks(&["5f"]);
}

#[test]
fn a_wrong_origin_excuses_no_refusal() {
    for error_ms in [5000, 300] {
        for refused in [[2.5, 2.9], [3.5, 4.0]] {
            let mut launch = stepped(ORIGIN, error_ms);
            refuse(&mut launch, ANN, refused[0], refused[1]);
            launch.breaks(&["5f"]);
        }
    }
}

#[test]
fn an_origin_cannot_excuse_a_wrong_clock_by_doubting_itself() {
    let mut launch = stepped(ANN, 5000);
    launch.say(ORIGIN, 3.1, Event::Doubted { error_ms: -5000 });
    launch.breaks(&["5e", "5f", "5g"]);
}

#[test]
fn a_refusal_ends_once_the_clock_is_right() {
    for (admitted, broken) in [(7.2, &[][..]), (7.21, &["5g"])] {
        let mut launch = stepped(ANN, 5000);
        refuse(&mut launch, ANN, 3.5, admitted);
        launch.breaks(broken);
    }
}

#[test]
fn a_refusal_may_wait_only_while_every_time_server_fails() {
    for (servers, by_s, broken) in [
        (vec![0], None, &["5e"][..]),
        (vec![2], Some(9.0), &["5e"]),
        (vec![0, 1], None, &["5e"]),
        (vec![0, 2], Some(9.0), &["5e"]),
        (vec![0, 1, 2], None, &[]),
        (vec![0, 1, 2], Some(9.0), &[]),
    ] {
        let mut launch = stepped(BOB, 5000);
        launch.plan.time_service = true;
        let fault = TimeFault { at_s: 2.5, for_s: Some(3.0), servers, by_s, group: None };
        launch.plan.time_faults.push(fault);
        launch.breaks(broken);
    }
}

/// Ann has had stamps and keys. A step forward could be the repair of a freeze, and a step back could not.
#[test]
fn a_refusal_may_not_wait_if_earlier_stamps_show_the_error() {
    for (error_ms, broken) in [(5000, &[][..]), (-5000, &["5e"])] {
        let mut launch = stepped(ANN, error_ms);
        launch.cut(&[ANN], None, [3.0, 6.0]);
        launch.breaks(broken);
    }
}

#[test]
fn nor_may_it_if_the_keys_that_waited_out_a_freeze_do() {
    for (finds_keys, broken) in [(false, &[][..]), (true, &["5e"])] {
        let mut launch = Launch::peaceful();
        launch.see(ANN, 2.5, timeline::Event::Paused { frozen: true });
        launch.see(ANN, 7.5, timeline::Event::Clock { error_us: -5_000_000 });
        launch.see(ANN, 7.5, timeline::Event::Resumed);
        launch.cut(&[ANN], None, [7.4, 10.0]);
        for index in 3..=7 {
            let (chain, secret) = (launch.chain.id(), launch.secret(index));
            launch.say(ORIGIN, index.into(), Event::Disclose { chain, index, secret });
            if finds_keys {
                launch.say(ANN, 7.6, Event::AcceptKey { chain, index, secret });
            }
        }
        launch.breaks(broken);
    }
}

#[test]
fn the_clock_that_is_judged_has_its_correction() {
    let corrected = |by_ms, dropped_at: Option<f64>| {
        let mut launch = stepped(ANN, 5000);
        launch.plan.correct_clocks = true;
        launch.say(ANN, 3.5, Event::Refused { error_ms: 5000 });
        launch.say(ANN, 3.5, Event::Corrected { by_ms });
        launch.say(ANN, 3.5, Event::Admitted);
        dropped_at.into_iter().for_each(|at| launch.say(ANN, at, Event::Corrected { by_ms: 0 }));
        launch
    };
    assert_eq!(corrected(-5000, Some(6.1)).breaks(&[]).clocks.refusals, 1);
    corrected(-4000, Some(6.1)).breaks(&["5e"]);
    corrected(-5000, None).breaks(&["5e"]);

    let mut unasked = corrected(-5000, Some(6.1));
    unasked.plan.correct_clocks = false;
    unasked.breaks(&["5e"]);
    let mut unreported = corrected(-5000, Some(6.1));
    unreported.unsay(ANN, |event| matches!(event, Event::Refused { .. }));
    unreported.breaks(&["5e"]);
}

#[test]
fn a_refusal_of_a_right_clock_counts_even_if_a_correction_ends_it_at_once() {
    let mut launch = Launch::clean();
    launch.plan.correct_clocks = true;
    launch.say(ANN, 9.5, Event::Refused { error_ms: 5000 });
    launch.say(ANN, 9.5, Event::Corrected { by_ms: -5000 });
    launch.say(ANN, 9.5, Event::Admitted);
    launch.breaks(&["5f"]);
}
