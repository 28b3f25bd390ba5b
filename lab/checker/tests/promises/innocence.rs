//! Promise 3.

use patchswarm_protocol::{Event, Fault};
use patchswarm_scenario::micros;
use patchswarm_scenario::timeline;

use crate::launch::{ANN, BOB, EVE, Launch, SEEDER, id};

#[test]
fn an_honest_peer_is_never_expelled_whatever_the_proof() {
    let mut launch = Launch::clean();
    launch.say(ANN, 5.0, Event::Expelled { culprit: id(SEEDER) });
    assert_eq!(launch.breaks(&["3a", "3b"]).honest_expelled, 1);

    let mut launch = Launch::clean();
    launch.expel(ANN, 5.0, SEEDER);
    launch.breaks(&["3a", "3c"]);
}

#[test]
fn an_attacker_that_has_not_turned_is_honest() {
    let mut launch = Launch::peaceful();
    launch.plan.peers[EVE].attack.as_mut().unwrap().from_us = micros(6.0);
    launch.expel(ANN, 5.0, EVE);
    launch.breaks(&["3a"]);
}

#[test]
fn every_expulsion_has_its_own_proof_that_verifies() {
    let mut missing = Launch::clean();
    missing.records[BOB].proofs.clear();
    missing.breaks(&["3b"]);

    let mut altered = Launch::clean();
    altered.records[BOB].proofs[0].signature.of_root.0[0] ^= 1;
    altered.breaks(&["3b"]);
}

#[test]
fn a_wipe_does_not_hide_an_expulsion_on_no_grounds() {
    let mut launch = Launch::peaceful();
    launch.say(SEEDER, 8.0, Event::Expelled { culprit: id(EVE) });
    launch.kill(SEEDER, 9.0);
    launch.see(SEEDER, 9.0, timeline::Event::Wiped);
    launch.breaks(&["3b"]);
    launch.records[SEEDER].erased_proofs = vec![launch.bad(EVE, &[1]).1];
    launch.breaks(&[]);
}

#[test]
fn a_ban_on_an_honest_peer_lapses() {
    for (peer, banned_ms, broken) in [
        (BOB, 16_000, &[][..]),
        (EVE, u64::MAX, &[]),
        (BOB, 16_001, &["3e"]),
        (BOB, u64::MAX, &["3e"]),
    ] {
        let mut launch = Launch::clean();
        let fault = Some(Fault::Stalled);
        launch.say(ANN, 5.0, Event::Unlinked { peer: id(peer), fault, banned_ms });
        let report = launch.breaks(broken);
        assert_eq!(report.link_faults["stalled"].honest, u64::from(peer == BOB));
    }
}

#[test]
fn bars_that_keep_coming_are_a_ban() {
    let mut launch = Launch::clean();
    for (time, broken) in [(5.0, &[][..]), (25.0, &[]), (45.0, &["3e"])] {
        let fault = Some(Fault::Stalled);
        launch.say(ANN, time, Event::Unlinked { peer: id(BOB), fault, banned_ms: 16_000 });
        launch.breaks(broken);
    }
}

#[test]
fn no_origin_turns_an_honest_peer_away() {
    for (expelled, promise) in [(true, "3a"), (false, "3e")] {
        let mut launch = Launch::clean();
        launch.say(ANN, 5.0, Event::TurnedAway { expelled });
        launch.breaks(&[promise]);
    }
}

#[test]
fn an_honest_peer_is_not_suspended_however_briefly() {
    let mut launch = Launch::clean();
    launch.say(ANN, 5.0, Event::Suspended { culprits: vec![id(BOB)] });
    launch.say(ANN, 5.1, Event::Reprieved { culprits: vec![id(BOB)] });
    assert_eq!(launch.breaks(&["3a", "3b", "4b"]).honest_expelled, 1);
}
