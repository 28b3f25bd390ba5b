//! On an open patch, a peer that reaches no origin signs its own ticket.

use patchswarm_scenario::Plan;
use patchswarm_sim::{Options, random, simulate};
use rayon::prelude::*;

/// The first launches of the usual draw that are open, and in which a peer loses every origin.
#[test]
fn launches_of_an_open_patch_need_no_tickets_from_elsewhere() {
    let suits = |&seed: &u64| {
        let plan = Plan::draw(&random::scenario(seed));
        (0..plan.peers.len()).any(|peer| plan.loses_all_origins(peer))
    };
    let seeds = (0..).filter(|&seed| Options::stressed(seed).open).filter(suits);
    Vec::from_iter(seeds.take(8)).into_par_iter().for_each(|seed| {
        let options = Options { ticketless: true, ..Options::stressed(seed) };
        let report = simulate(&random::scenario(seed), options).unwrap();
        assert!(report.held(), "seed {seed}: {report}");
    });
}
