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

/// One player fetches 64 MiB in about 6 s, and has a disk of this speed.
fn wait_with_disk(key: &str) -> f64 {
    let swarm = format!(
        r#"
        patch_mib = 64
        key_interval_s = 1.0
        group = [
            {{ name = "origin", role = "origin", count = 1, up_mbit = 200, down_mbit = 100 }},
            {{ name = "home", role = "player", count = 1, up_mbit = 10, down_mbit = 100{key} }},
        ]"#
    );
    launch(&swarm).wait_p50_s
}

#[test]
fn a_disk_that_is_slower_than_the_line_writes_the_patch_and_reads_it_again() {
    let one_pass = (64 << 20) as f64 / 2e6;
    let wait = wait_with_disk(", disk_mb_s = 2");
    assert!((1.85 * one_pass..2.2 * one_pass).contains(&wait), "{wait} s");
    assert!(wait_with_disk("") < one_pass / 2.0);
}

#[test]
fn a_player_that_has_saved_to_a_slow_disk_goes_on_serving() {
    let report = launch(
        r#"
        patch_mib = 64
        key_interval_s = 1.0
        group = [
            { name = "origin", role = "origin", count = 1, up_mbit = 200, down_mbit = 100 },
            { name = "early", role = "player", count = 1, up_mbit = 10, down_mbit = 100, disk_mb_s = 1.5, linger_s = 100 },
            { name = "late", role = "player", count = 2, up_mbit = 1, down_mbit = 5, arrive_s = [60, 61] },
        ]"#,
    );
    // It serves for a third of their download, unless its drive stands still after the save.
    assert!(report.players_share > 0.29, "{report}");
}

/// The origin dies with about half of the patch out. The seeder could send all of it in 11 s.
#[test]
#[should_panic(expected = "known issue: a seeder sent everyone the same part")]
fn without_keys_a_seeder_sends_each_missing_generation_about_once() {
    let report = launch(
        r#"
        patch_mib = 4
        key_interval_s = 2.0
        group = [
            { name = "origin", role = "origin", count = 1, up_mbit = 6, down_mbit = 100 },
            { name = "seeder", role = "seeder", count = 1, up_mbit = 3, down_mbit = 100 },
            { name = "home", role = "player", count = 24, up_mbit = 20, down_mbit = 100 },
        ]
        fault = [{ at_s = 2.3, kind = "crash", group = "origin" }]"#,
    );
    assert!(
        report.wait_p99_s < 40.0,
        "known issue: a seeder sent everyone the same part\n{report}"
    );
}
