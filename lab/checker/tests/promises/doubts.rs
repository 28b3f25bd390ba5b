//! Origins' doubts about their own clocks. With time servers, an origin's grace is 1.03 s. No crowd of
//! neighbours warrants a doubt, and no doubt excuses anything.

use patchswarm_protocol::Event;
use patchswarm_scenario::{PeerIndex, Role, TimeFault, timeline};

use crate::clocks::refuse;
use crate::launch::{ANN, BOB, Launch, ORIGIN, SEEDER, id};

/// The origin's honest neighbours, and how many attackers it has too.
const CROWDS: [(&[PeerIndex], usize); 5] =
    [(&[], 0), (&[], 2), (&[BOB], 3), (&[SEEDER, ANN, BOB], 0), (&[SEEDER, ANN, BOB], 2)];

/// Keys that the harness never saw are attackers'.
fn linked(honest: &[PeerIndex], attackers: usize) -> Launch {
    let mut launch = Launch::peaceful();
    launch.plan.time_service = true;
    for peer in honest.iter().copied().chain(50..50 + attackers) {
        launch.say(ORIGIN, 0.05, Event::Linked { peer: id(peer) });
    }
    launch
}

fn step(launch: &mut Launch, peer: PeerIndex, time: f64, error_s: i64) {
    launch.see(peer, time, timeline::Event::Clock { error_us: error_s * 1_000_000 });
}

fn doubt(launch: &mut Launch, time: f64) {
    launch.say(ORIGIN, time, Event::Doubted { error_ms: 4000 });
}

#[test]
fn no_crowd_warrants_even_a_brief_doubt_of_a_right_clock() {
    for (honest, attackers) in CROWDS {
        let mut launch = linked(honest, attackers);
        doubt(&mut launch, 2.0);
        launch.say(ORIGIN, 2.1, Event::Admitted);
        launch.breaks(&["5f"]);
    }
}

#[test]
fn neither_an_origins_doubt_nor_its_error_excuses_a_wrong_clock_on_either_side() {
    for (honest, attackers) in CROWDS {
        for errors_s in [[4, 4, 4], [4, 4, -4], [4, -4, 0]] {
            let mut launch = linked(honest, attackers);
            for (peer, error_s) in [ORIGIN, ANN, BOB].into_iter().zip(errors_s) {
                step(&mut launch, peer, 3.0, error_s);
            }
            doubt(&mut launch, 3.1);
            launch.breaks(&["5e"]);
        }
    }
}

#[test]
fn a_wrong_origin_doubts_itself_in_time_whoever_agrees_with_it() {
    for (honest, attackers) in CROWDS {
        for (doubted, broken) in [(4.03, &[][..]), (4.04, &["5e"])] {
            let mut launch = linked(honest, attackers);
            step(&mut launch, ORIGIN, 3.0, 20);
            doubt(&mut launch, doubted);
            launch.breaks(broken);
        }
    }
}

#[test]
fn only_an_outage_of_its_time_servers_lets_that_wait() {
    let mut launch = linked(&[], 0);
    step(&mut launch, ORIGIN, 3.0, 20);
    let servers = vec![0, 1, 2];
    launch.plan.time_faults =
        vec![TimeFault { at_s: 2.0, for_s: None, servers, by_s: None, group: None }];
    assert_eq!(launch.breaks(&[]).clocks.no_true_time.len(), 1);
}

#[test]
fn nor_may_it_wait_while_another_origin_knows_the_time() {
    let mut launch = linked(&[], 0);
    step(&mut launch, ORIGIN, 3.0, 20);
    launch.plan.peers[SEEDER].role = Role::Origin;
    let (servers, group) = (vec![0, 1, 2], Some(launch.plan.peers[ORIGIN].group.clone()));
    launch.plan.time_faults =
        vec![TimeFault { at_s: 2.0, for_s: None, servers, by_s: None, group }];
    launch.breaks(&["5e"]);
}

#[test]
fn a_doubt_ends_once_the_clock_is_right() {
    for (admitted, broken) in [(6.03, &[][..]), (6.04, &["5g"])] {
        let mut launch = linked(&[], 0);
        step(&mut launch, ORIGIN, 3.0, 20);
        doubt(&mut launch, 3.0);
        step(&mut launch, ORIGIN, 5.0, 0);
        launch.say(ORIGIN, admitted, Event::Admitted);
        launch.breaks(broken);
    }
}

#[test]
fn a_wrong_origin_excuses_no_refusal_before_its_doubt_or_after() {
    for refused in [[3.1, 3.2], [4.3, 4.5], [7.2, 7.5]] {
        let mut launch = linked(&[SEEDER, ANN, BOB], 0);
        step(&mut launch, ORIGIN, 3.0, 20);
        doubt(&mut launch, 4.0);
        refuse(&mut launch, ANN, refused[0], refused[1]);
        launch.breaks(&["5f"]);
    }
}
