//! Launches whose outcome can be worked out by hand, or must move in a known direction.

use patchswarm_model::{Report, Unmodelled, predict, sample_for, sampled};
use patchswarm_scenario::{Plan, Scenario};

/// One origin with this uplink and forty players with theirs, followed by `rest`. The patch is
/// 800 Mbit.
fn launch(origin_mbit: f64, player_mbit: f64, rest: &str) -> Result<Report, Unmodelled> {
    let scenario: Scenario = format!(
        r#"name = "small"
        seed = 1
        patch_mib = 95.367
        key_interval_s = 1
        max_skew_s = 0.5
        deadline_s = 200
        [[group]]
        name = "origin"
        role = "origin"
        count = 1
        up_mbit = {origin_mbit}
        down_mbit = 1000
        [[group]]
        name = "home"
        role = "player"
        count = 40
        up_mbit = {player_mbit}
        down_mbit = 100
        {rest}"#
    )
    .parse()
    .unwrap();
    predict(&Plan::draw(&scenario))
}

const RIVALS: &str = "[[group]]\nname = 'rival'\nrole = 'player'\ncount = 2\nup_mbit = 100
    down_mbit = 100\nattack = 'corrupt'";

#[test]
fn whichever_is_scarcest_sets_the_wait() {
    for (origin_mbit, player_mbit, least_s) in [
        // The downlinks, all uplinks together, and the origin's first copy.
        (10_000.0, 100.0, 8.0),
        (400.0, 10.0, 40.0),
        (20.0, 100.0, 40.0),
    ] {
        let wait_s = launch(origin_mbit, player_mbit, "").unwrap().wait_p99_s;
        assert!((least_s..least_s * 1.35).contains(&wait_s), "{wait_s} s against {least_s} s");
    }
}

/// The origin and the players each have half of all uplink.
#[test]
fn the_studio_pays_for_what_the_players_do_not_send() {
    let share = |player_mbit| {
        let report = launch(400.0, player_mbit, "").unwrap();
        report.source_bytes / report.cdn_bytes
    };
    assert!((0.5..0.6).contains(&share(10.0)) && (0.98..1.01).contains(&share(0.1)));
}

#[test]
fn players_upload_no_more_than_their_budgets() {
    let share = |copies: f64| {
        let report = launch(400.0, 100.0, &format!("upload_copies = {copies:?}")).unwrap();
        report.source_bytes / report.cdn_bytes
    };
    assert!((0.74..0.77).contains(&share(0.25)) && (0.98..1.01).contains(&share(0.0)));
}

/// The players' uplinks alone would take 80 s, and carry half of the patch in 40.
#[test]
fn a_later_deadline_is_met_with_a_smaller_bill() {
    for (goal_s, shares) in [(60.0, 0.25..0.45), (150.0, 0.0..0.15)] {
        let report = launch(10_000.0, 10.0, &format!("goal_s = {goal_s:?}")).unwrap();
        let share = report.source_bytes / report.cdn_bytes;
        assert!(report.last_saved_s <= goal_s && shares.contains(&share), "{report}");
    }
}

#[test]
fn too_little_uplink_is_reported_as_a_miss() {
    let report = launch(40.0, 1.0, "").unwrap();
    assert_eq!(report.players_saved, 0);
    assert!(report.violations[0].starts_with("5a"));
}

#[test]
fn a_wipe_costs_more_than_a_crash() {
    let after = |kind| {
        let fault = format!("[[fault]]\nat_s = 20\nkind = '{kind}'\ngroup = 'home'\nfor_s = 1");
        launch(400.0, 10.0, &fault).unwrap().lost_in_crashes
    };
    assert!(0.0 < after("crash") && after("crash") < after("wipe") / 2.0);
}

#[test]
fn long_round_trips_miss_the_deadline_for_expulsion() {
    let near = launch(400.0, 10.0, RIVALS).unwrap();
    assert_eq!((near.injectors, near.violations.len()), (2, 0));
    let far = format!("{RIVALS}\n[[link]]\nsites = ['main', 'main']\nrtt_ms = 600");
    assert!(launch(400.0, 10.0, &far).unwrap().violations[0].starts_with("4a"));
}

/// The origin alone takes 80 s for forty copies, and all uplinks together take 40.
#[test]
fn only_symmetric_nats_keep_players_from_helping_each_other() {
    let wait_s = |nat| launch(400.0, 10.0, &format!("nat = '{nat}'")).unwrap().wait_p99_s;
    assert_eq!(wait_s("cone"), wait_s("none"));
    assert!((80.0..100.0).contains(&wait_s("symmetric")));
}

#[test]
fn scans_let_symmetric_nats_trade_with_cones() {
    let carrier = "nat = 'cone'\n[[group]]\nname = 'carrier'\nrole = 'player'\ncount = 10
        up_mbit = 10\ndown_mbit = 100\nnat = 'symmetric'";
    let open = launch(400.0, 10.0, &carrier.replace("symmetric", "none")).unwrap();
    let scanned = launch(400.0, 10.0, carrier).unwrap();
    assert!(open.scans == 0 && scanned.scans > 30);
    assert!(scanned.wait_p50_s < open.wait_p50_s * 1.1);
}

#[test]
fn what_is_not_modelled_is_refused() {
    for (kind, group) in [("partition", "home"), ("rot", "home"), ("crash", "origin")] {
        let fault = format!("[[fault]]\nat_s = 5\nkind = '{kind}'\ngroup = '{group}'");
        assert!(matches!(launch(400.0, 10.0, &fault), Err(Unmodelled::Feature(_))));
    }
}

#[test]
fn the_number_of_threads_changes_nothing() {
    let on = |threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| launch(400.0, 10.0, RIVALS).unwrap())
    };
    assert_eq!(on(1), on(3));
}

/// As above, but the origin's line is slow, and a mirror makes up the rest.
#[test]
fn a_mirror_gives_what_the_swarm_leaves_a_paced_player_short_of() {
    let with_mirror = |goal_s: f64, mbit: f64| {
        let mirror = format!(
            "name = 'cdn'\nrole = 'mirror'\ncount = 1\nup_mbit = {mbit:?}\ndown_mbit = 100"
        );
        launch(20.0, 10.0, &format!("goal_s = {goal_s:?}\n[[group]]\n{mirror}")).unwrap()
    };
    for (goal_s, shares) in [(40.0, 0.45..0.65), (150.0, 0.0..0.1)] {
        let report = with_mirror(goal_s, 10_000.0);
        let share = report.mirror_bytes / report.cdn_bytes;
        assert!(report.last_saved_s <= goal_s + 1.0 && shares.contains(&share), "{report}");
    }
    assert!(with_mirror(40.0, 100.0).last_saved_s > 55.0);
}

/// Half of the game has changed for one group, and a quarter for the other. They have no block in common.
#[test]
fn players_of_an_update_fetch_only_their_own_delta() {
    let recent = "changed_percent = 50\n[[group]]\nname = 'recent'\nrole = 'player'\ncount = 20
        up_mbit = 10\ndown_mbit = 100\nchanged_percent = 25";
    let report = launch(400.0, 10.0, recent).unwrap();
    let games = report.cdn_bytes / 1e8;
    assert!((games - 25.0).abs() < 0.1 && report.overhead.abs() < 0.01, "{games} games; {report}");
    assert!((20.0..27.0).contains(&report.last_saved_s), "{report}");
}

#[test]
fn a_sample_predicts_the_whole_launch() {
    let whole = Scenario::load("../../scenarios/kestrel-1k.toml".as_ref()).unwrap();
    let [all, few] =
        [1, 8].map(|it| predict(&Plan::draw(&sampled(&whole, it))).unwrap().scaled_up(it));
    for (whole, part) in [
        (all.wait_p50_s, few.wait_p50_s),
        (all.source_bytes, few.source_bytes),
        (all.players_scored as f64, few.players_scored as f64),
    ] {
        assert!((part / whole - 1.0).abs() < 0.15, "{part} for {whole}");
    }
    assert_eq!(sample_for(&whole), 1);
    let kestrel = Scenario::load("../../scenarios/kestrel.toml".as_ref()).unwrap();
    assert!((20..200).contains(&sample_for(&kestrel)));
}
