//! The lab's attackers keep to their plans, by which the checker tells who is honest.

use patchswarm_sim::{Options, simulate};

const LATE_VANDAL: &str = r#"
    name = "late-vandal"
    seed = 1
    patch_mib = 2
    key_interval_s = 1
    max_skew_s = 0.5
    deadline_s = 100
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 2, down_mbit = 10 },
        { name = "player", role = "player", count = 3, up_mbit = 2, down_mbit = 10 },
        { name = "vandal", role = "seeder", count = 1, up_mbit = 10, down_mbit = 10, attack = "burn", tickets = 4, attack_from_s = 6 },
    ]
    fault = [{ at_s = 20, for_s = 1, kind = "crash", group = "origin" }]
"#;

/// Players that will lose their origin are given the vandal's address, and call it long before it is to turn.
#[test]
fn an_attacker_with_many_tickets_sends_no_bad_block_before_its_time() {
    let report = simulate(&LATE_VANDAL.parse().unwrap(), Options::default()).unwrap();
    assert!(report.held() && report.injectors_expelled > 0, "{report}");
}

const CROWD: &str = r#"
    name = "crowd"
    seed = 1
    patch_mib = 2
    key_interval_s = 4
    max_skew_s = 0.5
    deadline_s = 100
    group = [
        { name = "origin", role = "origin", count = 2, up_mbit = 1000, down_mbit = 1000 },
        { name = "seeder", role = "seeder", count = 2, up_mbit = 1000, down_mbit = 1000 },
        { name = "home", role = "player", count = 4, up_mbit = 1, down_mbit = 2 },
        { name = "vandal", role = "player", count = 10, up_mbit = 1000, down_mbit = 1000, attack = "burn", tickets = 200, attack_from_s = 3, attack_per_s = 300 },
    ]
    fault = [
        { at_s = 4.5, for_s = 0.5, kind = "crash", group = "home", count = 2 },
        { at_s = 5, for_s = 0.5, kind = "wipe", group = "origin", count = 1 },
        { at_s = 6, for_s = 0.5, kind = "wipe", group = "seeder", count = 1 },
    ]
"#;

/// The holders of the proofs then crash, or lose their disks.
#[test]
fn a_thousand_culprits_at_once_stay_shut_out_and_keep_their_proofs() {
    for open in [false, true] {
        let options = Options { open, ..Options::stressed(1) };
        let report = simulate(&CROWD.parse().unwrap(), options).unwrap();
        assert!(report.held() && report.injectors_expelled > 800, "{report}");
    }
}
