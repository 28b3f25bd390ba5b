//! Launches whose patch is withdrawn: promise 8.

use std::path::Path;

use patchswarm_scenario::{RunFolder, Scenario};
use patchswarm_sim::random::{self, Summary};
use patchswarm_sim::{Options, simulate};
use rayon::prelude::*;

const LAUNCHES_PER_CORE: u64 = 12;
const LAUNCHES_MAX: u64 = 200;

/// These come on top of those in `launches.rs`, which no withdrawal cuts short. If this fails, mend
/// the system.
#[test]
fn random_launches_with_withdrawals_keep_every_promise() {
    let cores = std::thread::available_parallelism().unwrap().get() as u64;
    let count = LAUNCHES_MAX.min(LAUNCHES_PER_CORE * cores);
    let launch = |seed| {
        let scenario = random::scenario_with_withdrawals(seed);
        Summary::of(&scenario, simulate(&scenario, Options::stressed(seed)).unwrap())
    };
    let summary = (0..count).into_par_iter().map(launch).reduce(Summary::default, Summary::merge);
    assert!(summary.totals["heard_of_withdrawal"] > 0 && summary.totals["commits"] > 0);
    assert!(summary.totals["receipts"] > 0 && summary.totals["commits_after_change"] > 0);
    let failures: Vec<_> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_drawn_withdrawal_survives_its_file_and_leaves_the_rest_of_the_draw_alone() {
    for seed in 0..40 {
        let (plain, drawn) = (random::scenario(seed), random::scenario_with_withdrawals(seed));
        assert_eq!(toml::to_string(&drawn).unwrap().parse::<Scenario>().unwrap(), drawn);
        assert!(plain.withdrawals.is_empty() && drawn.faults.starts_with(&plain.faults));
    }
}

#[test]
fn all_who_can_hear_of_a_withdrawal_do_and_a_kept_run_is_judged_the_same() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/flaws/withdrawn.toml");
    let kept = tempfile::tempdir().unwrap();
    let options = Options { keep: Some(kept.path().into()), ..Options::default() };
    let report = simulate(&Scenario::load(&path).unwrap(), options).unwrap();
    assert!(report.held(), "{report}");
    // All but the exile and its two castaways, who save and wait for a confirmation.
    let figures = &report.withdrawal;
    assert_eq!((figures.peers_heard, figures.origins_confirmed), (29, 1), "{figures:?}");
    assert!(figures.commits > 0 && figures.commits_unaware == 0, "{figures:?}");
    assert_eq!(report.groups["castaway"].saved, 2);

    let again = patchswarm_checker::check_folder(&RunFolder::new(kept.path())).unwrap();
    assert_eq!((&again.withdrawal, again.held()), (figures, true));
}

#[test]
fn an_origin_that_is_wiped_after_its_receipt_lets_nobody_install_the_replaced_release() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/flaws/replaced.toml");
    let report = simulate(&Scenario::load(&path).unwrap(), Options::default()).unwrap();
    assert!(report.held(), "{report}");
    let figures = &report.withdrawal;
    assert!(figures.receipts == 2 && figures.commits_under_a_change > 0, "{figures:?}");
    assert!(figures.commits <= 12 && figures.commits_asked == 20, "{figures:?}");
}
