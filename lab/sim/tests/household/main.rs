//! The downlink's controller in a household, a packet at a time.

mod cubic;
mod home;

use cubic::Cubic;
use home::{Home, Line, Sender};

const SEEDS: std::ops::Range<u64> = 100..104;
/// A plain queue, read as the real transport reads it.
const PLAIN: Line =
    Line { mbit: 50.0, round_trip: 0.03, buffer: 0.1, pie_ms: None, loss: 0.0, nap: 0.01 };

/// Four seeders, and eighteen players who have many other takers.
fn swarm(line: Line) -> Vec<Sender> {
    let player = Sender::by_turns(line.mbit / 30.0, line.mbit / 3.0);
    [vec![Sender::default(); 4], vec![player; 18]].concat()
}

#[test]
fn senders_that_take_turns_fill_the_line() {
    for line in [PLAIN, Line { mbit: 75.0, round_trip: 0.06, nap: 0.0, ..PLAIN }] {
        for seed in SEEDS {
            let mut home = Home::new(line, swarm(line), seed);
            home.run(10.0);
            let outcome = home.run(30.0);
            assert!(outcome.ours > 0.975 && outcome.ping < 0.025, "{outcome:?} on {line:?}");
        }
    }
}

#[test]
fn the_queue_shrinks_again_once_the_senders_are_steady() {
    let line = Line { nap: 0.0, ..PLAIN };
    let mut home = Home::new(line, swarm(line), 1);
    home.run(20.0);
    home.senders.truncate(4);
    home.run(40.0);
    let outcome = home.run(10.0);
    assert!(outcome.ours > 0.98 && outcome.ping < 0.016, "{outcome:?}");
}

#[test]
fn playing_mode_keeps_no_queue_for_senders_that_take_turns() {
    let mut home = Home::new(PLAIN, swarm(PLAIN), 1);
    home.run(20.0);
    home.downlink.set_playing(20.0, true);
    home.run(20.0);
    let outcome = home.run(60.0);
    assert!((0.4..0.55).contains(&outcome.ours) && outcome.ping < 0.002, "{outcome:?}");
}

#[test]
fn a_swarm_leaves_a_tcp_download_a_third_of_a_plain_line() {
    for seed in SEEDS {
        let mut home = Home::new(PLAIN, swarm(PLAIN), seed);
        home.run(10.0);
        home.tcp = Some(Cubic::new(PLAIN.round_trip));
        let outcome = home.run(60.0);
        assert!(
            outcome.ours.min(outcome.tcp) > 1.0 / 3.0 && outcome.game_lost < 0.005,
            "{outcome:?}"
        );
    }
}
