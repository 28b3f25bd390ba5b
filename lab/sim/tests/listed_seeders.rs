//! Launches in which most players call no origin.

use patchswarm_sim::{Options, simulate};

const TWO_REGIONS: &str = r#"
    name = "two-regions"
    seed = 1
    patch_mib = 2
    key_interval_s = 3
    max_skew_s = 0.5
    seeder_list = true
    deadline_s = 150
    link = [
        { sites = ["west", "west"], rtt_ms = 20 },
        { sites = ["east", "east"], rtt_ms = 20 },
        { sites = ["west", "east"], rtt_ms = 120 },
    ]
    group = [
        { name = "origin", role = "origin", site = "west", count = 2, up_mbit = 20, down_mbit = 50 },
        { name = "west", role = "seeder", site = "west", count = 32, up_mbit = 5, down_mbit = 20 },
        { name = "east", role = "seeder", site = "east", count = 32, up_mbit = 5, down_mbit = 20 },
        { name = "near", role = "player", site = "west", count = 20, up_mbit = 2, down_mbit = 4, nat = "cone", arrive_s = [2, 6] },
        { name = "far", role = "player", site = "east", count = 20, up_mbit = 2, down_mbit = 4, nat = "cone", arrive_s = [2, 6] },
    ]
"#;

#[test]
fn a_list_takes_calls_off_the_origins_and_keeps_bytes_in_their_region() {
    let report = simulate(&TWO_REGIONS.parse().unwrap(), Options::default()).unwrap();
    let origins = report.origin_traffic.unwrap();
    assert!(report.held() && report.cross_site_share < 0.3, "{report}");
    assert!(origins.handshakes < 2 * (64 + 25) && origins.nat_calls == 0, "{report}");
}

#[test]
fn every_promise_holds_when_all_of_a_regions_seeders_are_hostile_or_crash() {
    let hostile = ["corrupt", "withhold", "eclipse"].map(|attack| {
        TWO_REGIONS.replace(r#"name = "east","#, &format!(r#"name = "east", attack = "{attack}","#))
    });
    let crash = r#"fault = [{ at_s = 4, kind = "crash", group = "east", count = 32 }]"#;
    for scenario in hostile.into_iter().chain([format!("{TWO_REGIONS}{crash}")]) {
        let report = simulate(&scenario.parse().unwrap(), Options::default()).unwrap();
        assert!(report.held(), "{report}");
    }
}
