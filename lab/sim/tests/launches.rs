//! Whole simulated launches, judged by the checker.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use patchswarm_checker::{Promise, Report};
use patchswarm_scenario::{Plan, Role, RunFolder, Scenario};
use patchswarm_sim::random::{self, Summary};
use patchswarm_sim::{Options, simulate, some_salt};
use rayon::prelude::*;

const LAUNCHES: usize = 400;

/// This one misses a deadline: journal/bugs/a-keyless-witness-among-attackers-is-late.md. No other launch may.
const LATE_SEED: u64 = 236;

/// If this fails, mend the system. Do not narrow it: see journal/what-the-simulator-found.md.
#[test]
fn random_launches_keep_every_promise() {
    let launch = |seed| {
        let scenario = random::scenario(seed);
        Summary::of(&scenario, simulate(&scenario, Options::stressed(seed)).unwrap())
    };
    let seeds = Vec::from_iter((0..).filter(|it| *it != LATE_SEED).take(LAUNCHES));
    let summary = seeds.into_par_iter().map(launch).reduce(Summary::default, Summary::merge);
    assert!(summary.totals["bad_blocks_received"] > 0, "no attack reached an honest peer");
    let failures: Vec<_> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
#[should_panic(expected = "known issue: a witness with no key was late")]
fn so_does_the_one_whose_witness_has_no_key() {
    let is_late = |salt| {
        let options = Options::stressed(LATE_SEED).salted(salt);
        let report = simulate(&random::scenario(LATE_SEED), options).unwrap();
        assert!(
            report.violations.iter().all(|it| it.promise == Promise::ExpelledInTime),
            "{report}"
        );
        !report.held()
    };
    assert!(!some_salt(is_late), "known issue: a witness with no key was late");
}

/// The launches that the random ones leave out, because some player's only carrier rots.
#[test]
fn launches_with_a_rotting_carrier_keep_every_promise() {
    [2, 51, 62, 157, 199, 379, 762].into_par_iter().for_each(|seed| {
        let scenario = random::scenario_with_rotting_carriers(seed);
        assert_ne!(scenario, random::scenario(seed));
        assert_holds(scenario);
    });
}

fn replays(scenario: Scenario) -> impl Iterator<Item = Report> {
    random::both_ways(scenario).map(|it| simulate(&it, Options::stressed(it.seed)).unwrap())
}

fn assert_holds(scenario: Scenario) {
    replays(scenario).for_each(|report| assert!(report.held(), "{report}"));
}

fn assert_all_finish(scenario: Scenario) {
    for report in replays(scenario) {
        assert_eq!(report.players_saved, report.players_scored, "{report}");
    }
}

/// In the first, an attacker invents addresses until a cut-off peer has no true one left. In the
/// others, fresh keys keep going ahead of an honest supplier that was once late.
#[test]
fn players_that_attackers_once_crowded_out_finish() {
    [701_582, 700_953, 700_211].into_par_iter().for_each(|seed| {
        assert_all_finish(random::scenario_with_rotting_carriers(seed));
    });
}

/// A slow relay's line went to leeches, to returning attackers, or to news of those and dials to them.
#[test]
fn players_behind_a_relay_that_attackers_once_kept_busy_finish() {
    [444, 1199, 5330, 8191, 9402].into_par_iter().map(random::scenario).for_each(assert_all_finish);
}

/// Promise 3e. Whatever is held against the attackers' address must not stop those who share it.
#[test]
fn players_who_share_an_address_with_returning_attackers_finish() {
    let scenario = load("shared-address.toml");
    (1..=4).into_par_iter().for_each(|seed| {
        let report = simulate(&Scenario { seed, ..scenario.clone() }, Options::default()).unwrap();
        assert!(report.held() && report.injectors_expelled > 10, "seed {seed}: {report}");
    });
}

/// The teasers answer sooner than the only honest holder, and never with a last block.
const QUICK_TEASERS: &str = r#"
    name = "quick-teasers"
    seed = 1
    patch_mib = 2
    key_interval_s = 0.5
    max_skew_s = 0.5
    deadline_s = 60
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 4, down_mbit = 20, site = "far" },
        { name = "teaser", role = "player", count = 6, up_mbit = 20, down_mbit = 20, attack = "tease" },
        { name = "home", role = "player", count = 3, up_mbit = 2, down_mbit = 10, arrive_s = [1, 30], linger_s = 0 },
    ]
    link = [{ sites = ["main", "far"], rtt_ms = 50 }]
"#;

#[test]
fn teasers_cannot_pass_the_last_blocks_round_for_ever() {
    (1..=6).into_par_iter().for_each(|seed| {
        let scenario = Scenario { seed, ..QUICK_TEASERS.parse().unwrap() };
        let report = simulate(&scenario, Options::default()).unwrap();
        assert!(report.held(), "seed {seed}: {report}");
    });
}

/// On these seeds whole suspect blocks once clogged a slow witness's uplink.
#[test]
fn a_slow_witness_gets_its_evidence_out_in_time() {
    let scenario = load("slow-witness.toml");
    [3, 5].into_par_iter().for_each(|seed| {
        let report = simulate(&Scenario { seed, ..scenario.clone() }, Options::default()).unwrap();
        assert!(report.held() && report.injectors_expelled > 10, "seed {seed}: {report}");
    });
}

fn load(file: &str) -> Scenario {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    Scenario::load(&folder.join(file)).unwrap()
}

/// Large enough for hosts to run side by side, with colluders and faults.
fn busy_scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario { seed, patch_mib: 1.3, ..load("kestrel-1k.toml") };
    for group in &mut scenario.groups {
        group.count = group.count.div_ceil(10).max(2);
        group.arrive_s[1] /= 20.0;
        group.attack_from_s = None;
    }
    for fault in &mut scenario.faults {
        fault.at_s /= 10.0;
    }
    scenario
}

/// The report, and a hash of every peer's record.
fn outcome(scenario: &Scenario, options: Options) -> (String, BTreeMap<String, blake3::Hash>) {
    let kept = tempfile::tempdir().unwrap();
    let options = Options { keep: Some(kept.path().into()), ..options };
    let report = simulate(scenario, options).unwrap();
    assert!(report.blocks.received_bad > 0 && report.players_saved > 0);
    let folder = RunFolder::new(kept.path());
    let record = |peer| blake3::hash(&fs::read(folder.record(peer)).unwrap());
    let plan = Plan::draw(scenario);
    let records = plan.peers.iter().map(|peer| (peer.name.clone(), record(peer))).collect();
    (serde_json::to_string(&report).unwrap(), records)
}

#[test]
fn a_seed_decides_the_run_on_any_number_of_threads() {
    let run =
        |seed, parallel| outcome(&busy_scenario(seed), Options { parallel, ..Options::default() });
    let alone = run(1, false);
    let threads = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
    assert_eq!(alone, threads.install(|| run(1, true)));
    assert_ne!(alone.1, run(2, false).1);
}

#[test]
fn so_it_does_when_attackers_run_side_by_side() {
    let large = Options { large_from: 0, ..Options::default() };
    let run = |parallel| outcome(&busy_scenario(1), Options { parallel, ..large.clone() });
    let threads = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
    assert_eq!(run(false), threads.install(|| run(true)));
}

#[test]
fn a_salt_changes_the_run_and_replays() {
    let run = |salt| outcome(&busy_scenario(1), Options { salt, ..Options::default() });
    let salted = run(1);
    assert_eq!(salted, run(1));
    assert_ne!(salted.1, run(0).1);
}

#[test]
fn players_upload_no_more_than_the_scenario_lets_them() {
    let players_share = |upload_copies| {
        let mut scenario = Scenario { patch_mib: 4.0, ..load("steady.toml") }.without_attacks();
        let players = scenario.groups.iter_mut().filter(|group| group.role == Role::Player);
        players.for_each(|group| group.upload_copies = upload_copies);
        let report = simulate(&scenario, Options::default()).unwrap();
        assert!(report.held(), "{report}");
        assert!((report.studio_share + report.players_share - 1.0).abs() < 1e-9);
        report.players_share
    };
    let shares = [Some(0.0), Some(0.05), None].map(players_share);
    assert!(shares[0] == 0.0 && (0.01..0.07).contains(&shares[1]) && shares[2] > 0.1, "{shares:?}");
}

/// Among these launches' attackers are some who forge, replay and damage signatures.
#[test]
fn the_hash_that_stands_in_for_signatures_changes_no_report() {
    let refused: u64 = (0..16)
        .into_par_iter()
        .map(|seed| {
            let [real, cheap] = [true, false].map(|real_signatures| {
                let options = Options { real_signatures, ..Options::stressed(seed) };
                simulate(&random::scenario(seed), options).unwrap()
            });
            let json = |report| serde_json::to_string(report).unwrap();
            assert_eq!(json(&real), json(&cheap), "seed {seed}");
            real.blocks.received_bad
        })
        .sum();
    assert!(refused > 0);
}

#[test]
fn players_who_cannot_reach_each_other_get_nothing_from_players() {
    let share = |faults: &str| {
        let text = QUICK_TEASERS.replace(r#", attack = "tease""#, "") + faults;
        simulate(&text.parse().unwrap(), Options::default()).unwrap().players_share
    };
    let unlink = |(a, b)| format!("{{ at_s = 0, kind = 'unlink', group = '{a}', from = '{b}' }}");
    let cuts = [("home", "home"), ("home", "teaser"), ("teaser", "teaser")].map(unlink);
    assert!(share("") > 0.5);
    assert_eq!(share(&format!("fault = [{}]", cuts.join(", "))), 0.0);
}

#[test]
fn a_launch_that_cannot_finish_is_reported() {
    let scenario = Scenario { deadline_s: 3.0, ..busy_scenario(1) };
    let report = simulate(&scenario, Options::default()).unwrap();
    assert!(report.players_saved < report.players_scored && !report.held());
}

/// One origin rots all over, and then the other freezes. Other seeds give the hosts other luck.
#[test]
fn a_rotten_origin_mends_itself_before_the_other_is_missed() {
    (1..=8).into_par_iter().for_each(|seed| {
        assert_holds(Scenario { seed, ..random::scenario(290) });
    });
}

/// Players behind NATs reach no origin. Their one slow relay could not send each of them a whole copy.
#[test]
fn players_behind_one_slow_relay_finish_by_the_deadline() {
    assert_all_finish(random::scenario(3_004_884));
}

const POLLUTERS_BESIDE_A_SEEDER: &str = r#"
    name = "polluters-beside-a-seeder"
    seed = 1
    patch_mib = 6
    key_interval_s = 1.0
    max_skew_s = 0.5
    deadline_s = 200
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 4, down_mbit = 40 },
        { name = "depot", role = "seeder", count = 1, up_mbit = 6, down_mbit = 40 },
        { name = "home", role = "player", count = 6, up_mbit = 1, down_mbit = 4 },
        { name = "vandal", role = "player", count = 3, up_mbit = 4, down_mbit = 12, attack = "stale-key", attack_from_s = 6, attack_per_s = 0.5 },
    ]
"#;

/// Times from the injection itself, as the brief does.
fn assert_expelled_in_two_intervals(faults: &str) {
    let scenario: Scenario = format!("{POLLUTERS_BESIDE_A_SEEDER}{faults}").parse().unwrap();
    let report = simulate(&scenario, Options::default()).unwrap();
    assert!(report.held() && report.injectors == 3, "{report}");
    for it in &report.worst_expulsions {
        let intervals = (it.last_peer_s.unwrap() - it.injected_s) / scenario.key_interval_s;
        assert!(intervals <= 2.0, "{} stayed for {intervals:.1} intervals", it.injector);
    }
}

#[test]
fn polluters_beside_a_seeder_are_expelled_in_time() {
    assert_expelled_in_two_intervals("");
}

#[test]
fn polluters_beside_a_seeder_are_expelled_in_time_with_no_origin() {
    assert_expelled_in_two_intervals("fault = [{ at_s = 3, kind = 'crash', group = 'origin' }]");
}

/// Colluders outnumber the honest, and claim to be holders. The key interval is half a second.
#[test]
#[should_panic(expected = "known issue: evidence is late to reach a holder")]
fn a_witness_among_colluders_reaches_a_holder_in_time() {
    let fails = some_salt(|salt| {
        let mut launches =
            [1100, 1609].map(random::scenario).into_iter().flat_map(random::both_ways);
        launches.any(|it| !simulate(&it, Options::stressed(it.seed).salted(salt)).unwrap().held())
    });
    assert!(!fails, "known issue: evidence is late to reach a holder");
}

/// The only origin rots five times behind a slow downlink, and makes no tag pages while it mends.
#[test]
fn a_polluter_is_expelled_in_time_while_a_lone_origin_mends() {
    (5_104_614..5_104_618).into_par_iter().for_each(|seed| {
        assert_holds(Scenario { seed, ..random::scenario(5_104_614) });
    });
}

/// The checker notes one save for each player, so it does not ask for this. A latecomer keeps the launch going.
#[test]
fn players_that_are_wiped_after_their_save_get_the_patch_again() {
    let scenario = r#"
        name = "wiped-after-saving"
        seed = 1
        patch_mib = 2
        key_interval_s = 1
        max_skew_s = 0.5
        deadline_s = 100
        group = [
            { name = "origin", role = "origin", count = 1, up_mbit = 40, down_mbit = 40 },
            { name = "wiped", role = "player", count = 8, up_mbit = 4, down_mbit = 10 },
            { name = "corrupt", role = "player", count = 2, up_mbit = 4, down_mbit = 10, attack = "corrupt" },
            { name = "late", role = "player", count = 1, up_mbit = 4, down_mbit = 10, arrive_s = [60, 60] },
        ]
        fault = [{ at_s = 30, for_s = 1, kind = "wipe", group = "wiped" }]
    "#;
    for seed in 1..=10 {
        let scenario = Scenario { seed, ..scenario.parse().unwrap() };
        let report = simulate(&scenario, Options::default()).unwrap();
        assert!(report.held() && report.wait_p99_s < 30.0, "{report}");
        assert_eq!(report.players_without_file_at_end, 0, "{report}");
    }
}
