//! Stress launches that once missed a deadline, for a cause that was not traced.
//!
//! See journal/bugs/some-late-launches-are-untraced.md.

use patchswarm_scenario::Scenario;
use patchswarm_sim::{Options, simulate};
use rayon::prelude::*;

fn breaks(promise: &str, scenario: Scenario) -> bool {
    let report = simulate(&scenario, Options::stressed(scenario.seed)).unwrap();
    report.violations.iter().any(|it| it.promise.to_string() == promise)
}

#[test]
fn a_launch_that_once_refused_a_wrong_clock_late_does_so_in_time() {
    assert!(!breaks("5e", include_str!("random-44001082.toml").parse().unwrap()));
}

/// The clock is 73 s ahead.
#[test]
fn a_clock_that_is_far_ahead_is_refused_at_its_first_slow_stamp() {
    let drawn = include_str!("random-44001082.toml").parse().unwrap();
    assert!(!breaks("5e", Scenario { seed: 44_001_093, deadline_s: 14.0, ..drawn }));
}

/// The same at 20 s ahead, which a freeze of the origin's could not explain either.
#[test]
fn a_wrong_clock_that_gets_stamps_is_refused_in_time() {
    let mut drawn: Scenario = include_str!("random-44001082.toml").parse().unwrap();
    drawn.groups.iter_mut().for_each(|it| it.clock_offset_s = it.clock_offset_s.min(20.0));
    let is_late = breaks("5e", Scenario { deadline_s: 14.0, ..drawn });
    assert!(!is_late);
}

#[test]
fn a_launch_whose_last_player_was_once_late_expels_in_time() {
    let drawn: Scenario = include_str!("random-44011744.toml").parse().unwrap();
    for seed in [drawn.seed, 44_011_778] {
        assert!(!breaks("4c", Scenario { seed, ..drawn.clone() }), "seed {seed}");
    }
}

/// About one stream in 25 was late while a full downlink fetched each proof many times.
#[test]
fn the_last_player_expels_a_polluter_in_time() {
    let drawn: Scenario = include_str!("random-44011744.toml").parse().unwrap();
    (44_011_777..44_011_977).into_par_iter().for_each(|seed| {
        assert!(!breaks("4c", Scenario { seed, deadline_s: 30.0, ..drawn.clone() }), "seed {seed}");
    });
}

#[test]
fn an_origin_doubts_its_wrong_clock_in_time() {
    let is_late = breaks("5e", include_str!("random-44010982.toml").parse().unwrap());
    assert!(!is_late);
}
