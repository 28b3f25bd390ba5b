//! Small launches, each with one thing that could keep players waiting or busy. Time is simulated, so
//! these assert no speed of the machine that runs them.

use patchswarm_checker::Report;
use patchswarm_sim::{Options, simulate};

fn launch(rest: &str) -> Report {
    let scenario = format!("name = 'waits'\nseed = 1\nmax_skew_s = 0.5\ndeadline_s = 400\n{rest}");
    let report = simulate(&scenario.parse().unwrap(), Options::default()).unwrap();
    assert!(report.held(), "{report}");
    report
}

#[test]
fn an_origin_that_is_down_delays_no_save() {
    let swarm = r#"
        patch_mib = 8
        key_interval_s = 2.0
        group = [
            { name = "origin", role = "origin", count = 3, up_mbit = 100, down_mbit = 100 },
            { name = "seeder", role = "seeder", count = 1, up_mbit = 100, down_mbit = 100 },
            { name = "home", role = "player", count = 8, up_mbit = 1, down_mbit = 3, upload_copies = 0 },
        ]"#;
    let crash = r#"fault = [{ at_s = 5, kind = "crash", group = "origin", count = 1 }]"#;
    let delay = launch(&format!("{swarm}\n{crash}")).wait_p50_s - launch(swarm).wait_p50_s;
    assert!(delay < 2.0, "{delay} s");
}

#[test]
fn players_that_wait_for_one_slow_origin_do_not_keep_asking_each_other() {
    let report = launch(
        r#"
        patch_mib = 4
        key_interval_s = 5.0
        group = [
            { name = "origin", role = "origin", count = 1, up_mbit = 0.5, down_mbit = 100 },
            { name = "home", role = "player", count = 30, up_mbit = 20, down_mbit = 100 },
        ]"#,
    );
    let [refusals, blocks] = ["Shortfall", "Block"].map(|kind| report.received[kind].messages);
    assert!(refusals < 9 * blocks / 2, "{refusals} refusals for {blocks} blocks");
}
