//! The downlink's controller in a household, a packet at a time.

mod cubic;
mod home;

use cubic::Cubic;
use home::{Ecn, Home, Line, Sender};

const SEEDS: std::ops::Range<u64> = 100..104;
/// A plain queue, read as the real transport reads it.
const PLAIN: Line = Line {
    mbit: 50.0,
    round_trip: 0.03,
    buffer: 0.1,
    pie_ms: None,
    ecn: Ecn::Ignored,
    loss: 0.0,
    nap: 0.01,
};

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

const PIE: Line = Line { pie_ms: Some(10.0), ..PLAIN };
const MARKING: Line = Line { ecn: Ecn::Used, ..PIE };

/// PIE, with ECN in each state, and short buffers.
fn lines_that_drop() -> [Line; 7] {
    let short = |buffer| Line { buffer, ..PLAIN };
    [
        PIE,
        Line { pie_ms: Some(5.0), mbit: 100.0, ..PLAIN },
        short(0.015),
        short(0.025),
        MARKING,
        Line { ecn: Ecn::Mangled, ..PIE },
        Line { ecn: Ecn::Dropped, ..PIE },
    ]
}

fn steady(count: usize) -> Vec<Sender> {
    vec![Sender::default(); count]
}

#[test]
fn a_tcp_download_keeps_a_third_behind_a_queue_that_drops() {
    for (line, seed) in lines_that_drop().into_iter().zip(SEEDS.start..) {
        for (senders, starts_at) in [(steady(1), 5.0), (steady(5), 0.0), (swarm(line), 5.0)] {
            let mut home = Home::new(line, senders, seed);
            home.run(starts_at);
            home.tcp = Some(Cubic::new(line.round_trip));
            home.run(10.0);
            let beside = home.run(30.0);
            let case = format!("{beside:?} with {} senders on {line:?}", home.senders.len());
            assert!(beside.ours.min(beside.tcp) > 1.0 / 3.0 && beside.game_lost < 0.005, "{case}");
            home.tcp = None;
            home.run(10.0);
            let afterwards = home.run(10.0);
            assert!(afterwards.ours > 0.85, "{afterwards:?} after {case}");
        }
    }
}

#[test]
fn alone_behind_a_queue_that_drops_we_fill_the_line_and_spare_the_game() {
    for (line, seed) in lines_that_drop().into_iter().zip(SEEDS.start..) {
        for (senders, least) in [(steady(1), 0.97), (steady(5), 0.97), (swarm(line), 0.88)] {
            let mut home = Home::new(line, senders, seed);
            home.run(20.0);
            let alone = home.run(30.0);
            assert!(alone.ours > least && alone.game_lost < 0.005, "{alone:?} on {line:?}");
        }
    }
}

#[test]
fn waits_that_were_excused_by_seconds_do_not_hide_a_queue_that_drops() {
    let mut home = Home::new(PIE, steady(5), 1);
    for _ in 0..50 {
        (0..5).for_each(|link| home.downlink.waited(link, -4.0, PIE.round_trip));
        home.run(0.01);
    }
    home.run(5.0);
    let outcome = home.run(10.0);
    assert!(outcome.ours > 0.9 && outcome.game_lost < 0.005, "{outcome:?}");
}

#[test]
fn random_loss_is_not_blamed_on_the_queue() {
    for (loss, seed) in [0.04, 0.02, 0.002, 0.0002].into_iter().zip(SEEDS) {
        let line = Line { loss, ..PLAIN };
        for senders in [steady(1), steady(5), swarm(line)] {
            let mut home = Home::new(line, senders, seed);
            home.run(2.0);
            let outcome = home.run(40.0);
            assert!(
                outcome.ours > 0.97,
                "{outcome:?} with {} senders on {line:?}",
                home.senders.len()
            );
        }
    }
}

#[test]
fn loss_that_begins_later_is_not_blamed_on_the_queue_for_long() {
    for (line, seed) in [PLAIN, PIE].into_iter().zip(SEEDS) {
        let mut home = Home::new(line, steady(5), seed);
        home.run(30.0);
        home.line.loss = 0.02;
        home.run(10.0);
        let outcome = home.run(20.0);
        assert!(outcome.ours > 0.95, "{outcome:?} on {line:?}");
    }
}

#[test]
fn marks_are_asked_for_only_where_they_work() {
    let others = [Ecn::Ignored, Ecn::Mangled, Ecn::Dropped].map(|ecn| Line { ecn, ..PIE });
    for line in [PLAIN, MARKING].into_iter().chain(others) {
        let mut home = Home::new(line, steady(5), 1);
        home.tcp = Some(Cubic::new(line.round_trip));
        home.run(90.0);
        let works = line.ecn == Ecn::Used;
        assert_eq!(home.downlink.wants_marks(), works, "{line:?}");
    }
}

#[test]
fn marks_spare_a_game_where_random_loss_hides_the_queues_own() {
    let lost_to_the_queue = |line: Line| {
        let lost = SEEDS.map(|seed| {
            let mut home = Home::new(Line { loss: 0.01, ..line }, steady(5), seed);
            home.run(60.0);
            let outcome = home.run(60.0);
            assert!(outcome.ours > 0.95, "{outcome:?}");
            outcome.game_lost - home.line.loss
        });
        lost.sum::<f64>()
    };
    let (with, without) = (lost_to_the_queue(MARKING), lost_to_the_queue(PIE));
    assert!(with < without / 2.0, "{with}, {without}");
}

/// They skip numbers and mark packets just when a queue would drop, and bring three tenths of the bytes.
#[test]
fn senders_that_fake_losses_do_not_slow_the_others() {
    for (line, lies_above) in [(PLAIN, 0.012), (MARKING, 0.003)] {
        for seed in SEEDS {
            let mut senders = steady(10);
            senders[..3].iter_mut().for_each(|it| it.lies_above = Some(lies_above));
            let mut home = Home::new(line, senders, seed);
            home.run(10.0);
            let outcome = home.run(60.0);
            assert!(outcome.ours > 0.95, "{outcome:?} on {line:?}");
        }
    }
}
