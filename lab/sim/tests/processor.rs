//! Peers that are short of processor time.

use patchswarm_checker::{Promise, Report};
use patchswarm_scenario::Scenario;
use patchswarm_sim::{Options, simulate};

const LAUNCH: &str = r#"
    name = "starved"
    seed = 1
    patch_mib = 4
    key_interval_s = 1
    max_skew_s = 0.5
    deadline_s = 200
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 10, down_mbit = 10 },
        { name = "home", role = "player", count = 20, up_mbit = 2, down_mbit = 10 },
        { name = "corrupt", role = "player", count = 1, up_mbit = 2, down_mbit = 10, attack = "corrupt", attack_from_s = 5 },
    ]
"#;

fn with_origin_starved_to(cores: Option<f64>, seed: u64) -> Report {
    let fault = cores.map(|cores| {
        format!("fault = [{{ at_s = 3, for_s = 10, kind = 'starve', group = 'origin', cores = {cores} }}]")
    });
    let text = format!("{LAUNCH}{}", fault.unwrap_or_default());
    simulate(&Scenario { seed, ..text.parse().unwrap() }, Options::default()).unwrap()
}

#[test]
fn a_starved_origin_falls_behind_and_the_launch_recovers() {
    let [fed, ample, starved] =
        [None, Some(1.0), Some(0.002)].map(|cores| with_origin_starved_to(cores, 1));
    let behind_s = |report: &Report| report.charged["origin"].behind_max_s;
    assert!(behind_s(&fed) == 0.0 && behind_s(&ample) < 0.1 && ample.held(), "{ample}");
    assert!((9.0..12.0).contains(&behind_s(&starved)), "{starved}");

    // One launch's wait varies by three seconds with its luck, which is all of the margin.
    let mean_wait_s = |first: &Report, cores| {
        let others = (2..=4).map(|seed| with_origin_starved_to(cores, seed).wait_p50_s);
        (first.wait_p50_s + others.sum::<f64>()) / 4.0
    };
    assert!(mean_wait_s(&starved, Some(0.002)) > mean_wait_s(&fed, None) + 3.0, "{starved}");

    // An expulsion may be late meanwhile, but nothing else may go wrong.
    let is_lateness = |promise: Promise| ["4a", "4c"].contains(&promise.to_string().as_str());
    assert!(starved.violations.iter().all(|it| is_lateness(it.promise)), "{starved}");
    assert_eq!(starved.worst_expulsions[0].peers_expelled, fed.worst_expulsions[0].peers_expelled);
}
