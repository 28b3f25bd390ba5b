//! What one ticket takes from all sources together, and what that costs a player that keeps losing its disk.

use patchswarm_checker::Report;
use patchswarm_sim::{Options, simulate};

/// Nobody uploads, so the studio pays for all. The origin is out of everybody's reach from the fourth second on.
fn launch(top: &str, groups: &str, faults: &str) -> Report {
    let text = format!(
        "name = 'allowances'\nseed = 1\npatch_mib = 128\nkey_interval_s = 2\nmax_skew_s = 0.5
        deadline_s = 400\n{top}
        link = [{{ sites = ['main', 'main'], rtt_ms = 30 }}]
        group = [
          {{ name = 'origin', role = 'origin', count = 1, up_mbit = 10, down_mbit = 10 }},
          {groups}
        ]
        fault = [{{ at_s = 4, kind = 'partition', group = 'origin' }}, {faults}]"
    );
    let report = simulate(&text.parse().unwrap(), Options::default()).unwrap();
    assert!(report.held() && report.players_without_file_at_end == 0, "{report}");
    report
}

const SEEDERS: &str =
    "{ name = 'seeder', role = 'seeder', count = 4, up_mbit = 200, down_mbit = 200 },";

/// It takes 11 s for the patch.
const PLAYER: &str = "{ name = 'player', role = 'player', count = 1, up_mbit = 10, down_mbit = 100, upload_copies = 0 },";

/// It keeps the launch open for two minutes.
const SLOW_PLAYER: &str = "{ name = 'slow', role = 'player', count = 1, up_mbit = 2, down_mbit = 10, upload_copies = 0 },";

const LEECH: &str = "{ name = 'leech', role = 'player', count = 1, up_mbit = 10, down_mbit = 100, attack = 'leech' },";

fn three_wipes(group: &str) -> String {
    let wipe = |at_s| format!("{{ at_s = {at_s}, kind = 'wipe', group = '{group}', for_s = 1 }},");
    [9, 19, 29].map(wipe).concat()
}

/// The patches that attackers took, less what the slow rate gives in the whole launch.
fn taken_at_full_speed(report: &Report) -> f64 {
    let slow_patches = report.end_s * 10e6 / 8.0 / f64::from(128 << 20);
    report.bill.to_attackers * report.players_scored as f64 - slow_patches
}

#[test]
fn a_player_that_is_wiped_three_times_finishes_at_the_slow_rate_with_no_origin_in_reach() {
    let report = launch("", &[SEEDERS, PLAYER].concat(), &three_wipes("player"));
    assert!((100.0..170.0).contains(&report.wait_p50_s), "{report}");
}

#[test]
fn it_also_finishes_if_all_its_seeders_but_one_then_die() {
    let faults =
        three_wipes("player") + "{ at_s = 100, kind = 'crash', group = 'seeder', count = 3 }";
    launch("", &[SEEDERS, PLAYER].concat(), &faults);
}

#[test]
fn an_attacker_that_mimics_those_wipes_gains_nothing_by_them() {
    for faults in [String::new(), three_wipes("leech")] {
        let report = launch("seeder_list = true", &[SEEDERS, SLOW_PLAYER, LEECH].concat(), &faults);
        assert!((0.8..1.5).contains(&taken_at_full_speed(&report)), "{report}");
        assert!(report.groups["slow"].wait_over_line.max < 1.15, "{report}");
    }
}

/// Each of its first 28 choices gives it 5 MiB before the first voucher, which is most of so small a patch.
#[test]
fn an_attacker_that_calls_every_seeder_of_a_long_list_gains_only_what_a_few_give_on_trust() {
    let seeders = SEEDERS.replace("count = 4", "count = 160");
    let leech = LEECH.replace("up_mbit = 10, down_mbit = 100", "up_mbit = 100, down_mbit = 1000");
    let report = launch("seeder_list = true", &[&seeders, PLAYER, &leech].concat(), "");
    assert!((1.0..3.5).contains(&taken_at_full_speed(&report)), "{report}");
}

#[test]
fn a_player_whose_own_seeders_have_all_died_is_served_in_full_by_any_other() {
    let seeders = SEEDERS.replace("count = 4", "count = 160");
    let faults = "{ at_s = 5, kind = 'crash', group = 'seeder', count = 159 }";
    let report = launch("seeder_list = true", &[&seeders, PLAYER].concat(), faults);
    assert!(report.wait_p50_s < 150.0, "{report}");
}
