//! Promises 2d and 2g.

use patchswarm_protocol::{Event, Verdict};
use patchswarm_trust::{ChainId, Digest};

use crate::launch::{ANN, BOB, Launch, ORIGIN, SEEDER};

fn disclose(launch: &mut Launch, time: f64, index: u32) {
    let (chain, secret) = (launch.chain.id(), launch.secret(index));
    launch.say(ORIGIN, time, Event::Disclose { chain, index, secret });
}

#[test]
fn a_block_must_arrive_before_its_key_is_public_even_if_it_is_good() {
    for (arrived, key, broken) in [(1.999, 2, &[][..]), (2.0, 2, &["2d"]), (1.5, 3, &["2d"])] {
        let mut launch = Launch::clean();
        launch.transfer((SEEDER, &[]), (BOB, 5), arrived, launch.good(&[4]));
        launch.check(BOB, 3.0, 5, launch.mac(key), Verdict::Pass);
        launch.breaks(broken);
    }
}

#[test]
fn no_block_passes_before_its_key_is_out() {
    for (passed, broken) in [(2.0, &[][..]), (1.999, &["2d"])] {
        let mut launch = Launch::clean();
        launch.transfer((SEEDER, &[]), (BOB, 5), 1.5, launch.good(&[4]));
        launch.check(BOB, passed, 5, launch.mac(2), Verdict::Pass);
        launch.breaks(broken);
    }
}

#[test]
fn a_later_key_gives_away_those_that_it_skips() {
    for (arrived, broken) in [(3.9, &[][..]), (4.1, &["2d"])] {
        let mut launch = Launch::clean();
        disclose(&mut launch, 4.0, 4);
        launch.transfer((SEEDER, &[]), (BOB, 5), arrived, launch.good(&[4]));
        launch.check(BOB, 5.0, 5, launch.mac(3), Verdict::Pass);
        launch.breaks(broken);
    }
}

#[test]
fn an_accepted_key_is_one_that_an_origin_has_disclosed() {
    let clean = Launch::clean();
    let (real, invented) = (clean.chain.id(), ChainId { origin: 0, anchor: [7; 16] });
    for (time, chain, index, secret, broken) in [
        (5.0, real, 3, clean.secret(3), &[][..]),
        (5.0, real, 3, Digest([7; 32]), &["2g"]),
        (5.0, real, 2, Digest([7; 32]), &["2g"]),
        (1.9, real, 2, clean.secret(2), &["2g"]),
        (5.0, invented, 1, clean.secret(1), &["2g"]),
    ] {
        let mut launch = Launch::clean();
        disclose(&mut launch, 4.0, 4);
        launch.say(ANN, time, Event::AcceptKey { chain, index, secret });
        launch.breaks(broken);
    }
}

#[test]
fn keys_come_no_faster_than_the_interval() {
    let mut launch = Launch::clean();
    disclose(&mut launch, 2.1, 3);
    disclose(&mut launch, 2.2, 4);
    launch.breaks(&["2g"]);
}

#[test]
fn a_restarted_origin_does_not_go_on_with_its_chain() {
    let mut launch = Launch::clean();
    launch.kill(ORIGIN, 3.0);
    launch.start(ORIGIN, 4.0);
    disclose(&mut launch, 5.0, 3);
    launch.breaks(&["2g"]);
}
