//! Peers that are short of processor time.

use patchswarm_checker::{Promise, Report};
use patchswarm_scenario::Scenario;
use patchswarm_sim::{Options, simulate, some_salt};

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
    let behind_s = |report: &Report| report.charged["origin"].behind_max_s;
    let ample = with_origin_starved_to(Some(1.0), 1);
    assert!(behind_s(&ample) < 0.1 && ample.held(), "{ample}");

    // With no fault the wait is 18 to 21 s by luck, which is all of the margin, so that is averaged.
    let seeds = [1, 2, 3, 4];
    let fed = seeds.map(|seed| with_origin_starved_to(None, seed));
    let usual_wait_s = fed.iter().map(|it| it.wait_p50_s).sum::<f64>() / fed.len() as f64;

    for (seed, fed) in seeds.into_iter().zip(fed) {
        let starved = with_origin_starved_to(Some(0.002), seed);
        assert!(behind_s(&fed) == 0.0, "{fed}");
        assert!((9.0..12.0).contains(&behind_s(&starved)), "{starved}");
        assert!(starved.wait_p50_s > fed.wait_p50_s.max(usual_wait_s + 3.0), "{starved}");

        // An expulsion may be late meanwhile, but nothing else may go wrong.
        let is_lateness = |promise: Promise| ["4a", "4c"].contains(&promise.to_string().as_str());
        assert!(starved.violations.iter().all(|it| is_lateness(it.promise)), "{starved}");
        let expelled_by = |report: &Report| report.worst_expulsions[0].peers_expelled;
        assert_eq!(expelled_by(&starved), expelled_by(&fed));
    }
}

const STARVED_CROWD: &str = r#"
    name = "starved-crowd"
    seed = 1
    patch_mib = 16
    key_interval_s = 4
    max_skew_s = 0.5
    deadline_s = 400
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 10, down_mbit = 100 },
        { name = "seeder", role = "seeder", count = 2, up_mbit = 20, down_mbit = 100 },
        { name = "home", role = "player", count = 40, up_mbit = 1, down_mbit = 4 },
        { name = "vandal", role = "player", count = 2, up_mbit = 10, down_mbit = 20, attack = "burn", tickets = 200, attack_from_s = 5, attack_per_s = 10 },
    ]
    fault = [{ at_s = 5, for_s = 90, kind = "starve", group = "home", cores = 0.004 }]
"#;

fn starved_crowd(salt: u8) -> Report {
    let options = Options { salt, ..Options::default() };
    let report = simulate(&STARVED_CROWD.parse().unwrap(), options).unwrap();
    assert!(report.charged["home"].behind_max_s > 60.0, "{report}");
    assert_eq!(report.players_saved, report.players_scored, "{report}");
    report
}

/// They once cut over 250.
#[test]
fn starved_players_keep_all_their_honest_links_and_finish() {
    let report = starved_crowd(0);
    assert!(report.link_faults.values().all(|it| it.honest == 0), "{report}");
}

/// See journal/bugs/starved-players-collect-proofs-at-full-speed.md.
#[test]
#[should_panic(expected = "known issue: starved players expelled late")]
fn starved_players_expel_in_time() {
    let is_late = some_salt(|salt| starved_crowd(salt).expel_max_intervals > 2.0);
    assert!(!is_late, "known issue: starved players expelled late");
}

/// Whether the launch holds with the `faults`, and then breaks the `promise` under some salt once the `starved` ones are added.
fn breaks_once_starved(launch: &str, faults: &str, starved: &str, promise: &str) -> bool {
    let run = |more, salt| {
        let scenario = format!("{launch}fault = [{faults} {more}]").parse().unwrap();
        simulate(&scenario, Options::default().salted(salt)).unwrap()
    };
    let control = run("", 0);
    assert!(control.held() && control.injectors_expelled > 0, "{control}");
    some_salt(|salt| {
        run(starved, salt).violations.iter().any(|it| it.promise.to_string() == promise)
    })
}

const STAMPEDE: &str = r#"
    name = "stampede-on-a-full-machine"
    seed = 1
    patch_mib = 4
    key_interval_s = 1
    max_skew_s = 0.5
    deadline_s = 100
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 20, down_mbit = 20 },
        { name = "home", role = "player", count = 12, up_mbit = 4, down_mbit = 10 },
        { name = "busy", role = "player", count = 2, up_mbit = 4, down_mbit = 10 },
        { name = "vandal", role = "player", count = 3, up_mbit = 4, down_mbit = 10, attack = "rejoin" },
    ]
"#;

/// See journal/bugs/some-faults-of-real-runs-never-came-again.md.
#[test]
#[should_panic(expected = "known issue: a player on a full machine fetched a proof late")]
fn a_player_on_a_full_machine_fetches_each_proof_in_time() {
    let starved = "{ at_s = 2, for_s = 6, kind = 'starve', group = 'busy', cores = 0.004 }";
    let is_late = breaks_once_starved(STAMPEDE, "", starved, "3b");
    assert!(!is_late, "known issue: a player on a full machine fetched a proof late");
}

const TWO_REGIONS: &str = r#"
    name = "region-fails"
    seed = 1
    patch_mib = 4
    key_interval_s = 1
    max_skew_s = 0.5
    deadline_s = 100
    seeder_list = true
    group = [
        { name = "east", role = "origin", count = 1, up_mbit = 10, down_mbit = 20 },
        { name = "east-depot", role = "seeder", count = 2, up_mbit = 4, down_mbit = 20 },
        { name = "west", role = "origin", count = 1, up_mbit = 10, down_mbit = 20 },
        { name = "west-depot", role = "seeder", count = 2, up_mbit = 4, down_mbit = 20 },
        { name = "home", role = "player", count = 40, up_mbit = 0.5, down_mbit = 3 },
        { name = "vandal", role = "player", count = 4, up_mbit = 4, down_mbit = 10, attack = "corrupt", attack_from_s = 6 },
    ]
"#;

/// So few players mob nobody, so the survivors are given less processor time instead.
/// See journal/bugs/a-regions-players-mob-the-surviving-seeders.md.
#[test]
#[should_panic(expected = "known issue: the servers that survived fell behind")]
fn polluters_are_expelled_in_time_though_the_surviving_servers_are_overloaded() {
    let crashes =
        ["east", "east-depot"].map(|it| format!("{{ at_s = 5, kind = 'crash', group = '{it}' }},"));
    let starved = ["west", "west-depot"].map(|it| {
        format!("{{ at_s = 5, for_s = 15, kind = 'starve', group = '{it}', cores = 0.01 }},")
    });
    let is_late = breaks_once_starved(TWO_REGIONS, &crashes.concat(), &starved.concat(), "4a");
    assert!(!is_late, "known issue: the servers that survived fell behind");
}
