//! Launches in which a peer's own traffic once filled its line. Each runs under several salts.

use patchswarm_checker::Report;
use patchswarm_scenario::Scenario;
use patchswarm_sim::{Options, random, simulate};
use rayon::prelude::*;

fn salted(scenario: &Scenario) -> Vec<Report> {
    let run = |salt| simulate(scenario, Options { salt, ..Options::stressed(scenario.seed) });
    (0..3).into_par_iter().map(|salt| run(salt).unwrap()).collect()
}

#[test]
fn dials_to_dead_addresses_leave_the_only_supplier_room_for_blocks() {
    for report in salted(&random::scenario(77_000_911)) {
        assert_eq!(report.players_saved, report.players_scored, "{report}");
    }
}

#[test]
fn a_newcomer_reaches_an_origin_whose_line_is_full_of_control() {
    for report in salted(&Scenario { deadline_s: 7.0, ..random::scenario(77_001_178) }) {
        assert!(report.injectors_expelled > 0 && report.expel_max_intervals < 2.0, "{report}");
    }
}
