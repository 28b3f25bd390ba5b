//! Handshakes go ahead of blocks, and one ticket can call as often as it likes.

use patchswarm_sim::{Options, simulate};

/// The player comes when the attacker's handshakes are already enough to fill the origin's uplink.
#[test]
fn a_caller_that_keeps_hanging_up_does_not_stop_a_slow_origin_from_serving() {
    let scenario = r#"
        name = "redial"
        seed = 1
        patch_mib = 1
        key_interval_s = 4
        max_skew_s = 0.5
        deadline_s = 90
        group = [
            { name = "origin", role = "origin", count = 1, up_mbit = 1, down_mbit = 4 },
            { name = "caller", role = "seeder", count = 1, up_mbit = 8, down_mbit = 30, attack = "redial" },
            { name = "home", role = "player", count = 1, up_mbit = 1, down_mbit = 4, arrive_s = [5, 5] },
        ]
        link = [{ sites = ["main", "main"], rtt_ms = 6 }]
    "#;
    let report = simulate(&scenario.parse().unwrap(), Options::default()).unwrap();
    assert!(report.held(), "{report:?}");
}

/// The calls are a third more than the origin's downlink carries, and the player comes half a minute after them.
#[test]
fn a_flood_of_calls_is_dropped_by_a_downlink_and_does_not_queue_there_for_ever() {
    let scenario = r#"
        name = "flood"
        seed = 1
        patch_mib = 0.25
        key_interval_s = 4
        max_skew_s = 0.5
        deadline_s = 120
        group = [
            { name = "origin", role = "origin", count = 1, up_mbit = 4, down_mbit = 1.5 },
            { name = "caller", role = "seeder", count = 1, up_mbit = 8, down_mbit = 30, attack = "redial" },
            { name = "home", role = "player", count = 1, up_mbit = 1, down_mbit = 4, arrive_s = [30, 30] },
        ]
        link = [{ sites = ["main", "main"], rtt_ms = 6 }]
    "#;
    let report = simulate(&scenario.parse().unwrap(), Options::default()).unwrap();
    assert!(report.held(), "{report:?}");
}
