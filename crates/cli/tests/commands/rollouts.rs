//! `promote --percent`, `update --cohort`, and the delta back that `push` stores.

use std::fs;

use patchswarm_trust::{ChangeId, Cohort, Draft, Ledger, PatchId};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::harness::{MIB, Process};
use crate::named::Game;
use crate::updates::assert_holds;

pub(crate) fn start_update(game: &Game, install: &str, options: &str) -> Process {
    let (url, pin) = (&game.url, &game.pin);
    game.start(&format!(
        "update {url}/live.channel --install {install} --publisher {pin} --json {options}"
    ))
}

/// Returns the version that was saved, and the bytes that the update had planned to fetch.
#[track_caller]
fn update(game: &Game, install: &str, options: &str) -> (String, u64) {
    let printed = game.succeed(&format!(
        "update {}/live.channel --install {install} --publisher {} --json {options}",
        game.url, game.pin
    ));
    let events =
        Vec::from_iter(printed.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    let saved = events.iter().find(|it| it["event"] == "saved").unwrap();
    let version = saved["version"].as_str().unwrap();
    assert_holds(&game.launch, install, &format!("v{version}"));
    (version.into(), events.iter().filter_map(|it| it["download_bytes"].as_u64()).sum())
}

fn status(game: &Game, install: &str, options: &str) -> Value {
    let (url, pin) = (&game.url, &game.pin);
    game.json(&format!("status {url}/live.channel --install {install} --publisher {pin} {options}"))
}

fn ledger(game: &Game) -> Ledger {
    Ledger::from_copy(&game.read("ledger")).unwrap()
}

/// An account that the running rollout takes, or one that it leaves out.
pub(crate) fn account(game: &Game, is_drawn: bool) -> String {
    let state = ledger(game).channel("live.channel").unwrap().clone();
    let cohort = |name: &str| Some(Cohort { seed: Some(Cohort::seed_of(name)), holds: None });
    let mut names = (0..10_000).map(|it| format!("account-{it}"));
    names.find(|it| (state.release_for(cohort(it)) == state.next) == is_drawn).unwrap()
}

/// Version 1.0, and a 1.1 that changes a few bytes in every chunk of it, so that only a delta is small.
fn with_scattered_changes() -> Game {
    let (game, mut pak) = (Game::in_a_folder(), vec![0_u8; 2 * MIB]);
    rand::rngs::StdRng::seed_from_u64(1).fill(&mut pak[..]);
    for version in ["1.0", "1.1"] {
        fs::create_dir_all(game.launch.path(&format!("v{version}"))).unwrap();
        game.launch.write(&format!("v{version}/pak"), &pak);
        game.launch.write(&format!("v{version}/version"), version);
        pak.iter_mut().step_by(1000).for_each(|it| *it = it.wrapping_mul(31) ^ 7);
    }
    game.launch.write("v1.1/new", "only in the later version");
    game.succeed("push v1.0 --to live --version 1.0");
    game
}

#[test]
fn a_rollout_goes_to_its_share_and_then_to_all() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    game.push("1.1", "beta");
    let _origin = game.origin(&["live"]);
    assert_eq!(game.json("promote 1.1 --to live --percent 5")["percent"], 5);
    let listed = game.json("list")["channels"]["live"].take();
    assert_eq!(
        [&listed["live"], &listed["next"], &listed["percent"]],
        [&json!("1.0"), &json!("1.1"), &json!(5)]
    );

    let [drawn, other] = [true, false].map(|it| format!("--cohort {}", account(&game, it)));
    assert_eq!(status(&game, "drawn", &drawn)["latest"]["version"], "1.1");
    assert_eq!(update(&game, "drawn", &drawn).0, "1.1");
    assert_eq!(update(&game, "other", &other).0, "1.0");
    // The install remembers its cohort.
    assert_eq!(status(&game, "drawn", "")["up_to_date"], true);
    game.succeed(&format!("verify {}/live.channel --install drawn", game.url));

    game.succeed("promote 1.1 --to live --percent 0");
    assert_eq!(update(&game, "drawn", "").0, "1.0");
    game.succeed("promote 1.1 --to live");
    assert_eq!(game.json("list")["channels"]["live"]["next"], Value::Null);
    assert_eq!(["drawn", "other"].map(|it| update(&game, it, "").0), ["1.1", "1.1"]);
}

#[test]
fn an_install_with_no_cohort_draws_its_own_lot_and_keeps_it() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let _origin = game.origin(&["live"]);
    game.succeed(&format!("{} --percent 50", game.push_line("1.1", "live")));
    let mut seen = std::collections::BTreeSet::new();
    // A fair draw gives one side 40 times in a row once in 500 billion runs.
    for install in (0..40).map(|it| format!("game-{it}")) {
        let line = format!("update www/live.channel --install {install} --product sky");
        game.succeed(&line);
        let version = game.launch.read(&format!("{install}/version"));
        game.succeed(&line);
        assert_eq!(game.launch.read(&format!("{install}/version")), version);
        if seen.insert(version) && seen.len() == 2 {
            break;
        }
    }
    assert_eq!(seen.len(), 2);
}

#[test]
fn a_rollout_needs_another_release_for_the_rest() {
    let game = Game::in_a_folder();
    game.start(&format!("{} --percent 5", game.push_line("1.0", "live")))
        .expect_failure(2, "--percent");
    game.push("1.0", "live");
    game.start("promote 1.0 --to live --percent 5").expect_failure(2, "live for everyone");
    game.start("promote 1.0 --to live --percent 101").expect_failure(2, "0 to 100");
}

#[test]
fn a_rollback_or_a_withdrawal_ends_a_rollout_and_spares_the_live_release() {
    for command in ["rollback live", "withdraw 1.1"] {
        let game = with_scattered_changes();
        let _origin = game.origin(&["live"]);
        let drawn = {
            game.succeed("push v1.1 --to live --version 1.1 --percent 50");
            format!("--cohort {}", account(&game, true))
        };
        assert_eq!(update(&game, "game", &drawn).0, "1.1");
        game.succeed(command);
        assert_eq!(game.json("rollback live")["repeated"], true);
        let (version, bytes) = update(&game, "game", "");
        assert!(version == "1.0" && bytes < 100_000, "{version}, {bytes}");
    }
}

#[test]
fn a_rollback_costs_at_most_twice_the_updates_bytes() {
    let game = with_scattered_changes();
    let _origin = game.origin(&["live"]);
    ["game", "stayed"].iter().for_each(|it| _ = update(&game, it, ""));
    // The beta's own last release is not the one that `live` goes back to.
    game.launch.write("v1.1/version", "rc");
    game.succeed("push v1.1 --to beta --version 1.1-rc");
    game.launch.write("v1.1/version", "1.1");
    game.succeed("push v1.1 --to beta --version 1.1");
    game.succeed("promote 1.1 --to live");
    let (_, forward) = update(&game, "game", "");

    game.succeed("rollback live");
    let (version, back) = update(&game, "game", "");
    assert!(version == "1.0" && back <= 2 * forward && forward < 100_000, "{forward}, {back}");
    assert_eq!(
        ["game", "stayed"].map(|it| status(&game, it, "")["up_to_date"].take()),
        [true, true]
    );
    assert_eq!(game.json("list")["release_count"], 3);

    game.succeed("withdraw 1.0");
    start_update(&game, "game", "").expect_failure(11, "withdrawn");
}

#[test]
fn a_way_back_to_another_build_is_not_offered() {
    let game = Game::in_a_folder();
    let patch = |pushed: Value| pushed["patch"].as_str().unwrap().parse::<PatchId>().unwrap();
    let [first, _, other] =
        [("1.0", "live"), ("1.1", "live"), ("2", "beta")].map(|it| patch(game.push(it.0, it.1)));
    let mut draft = Draft::after(&ledger(&game), ChangeId([1; 16]));
    let mut entry = draft.release(first).unwrap().to_entry();
    entry.ways_back.iter_mut().for_each(|it| it.manifest = other);
    draft.set_release(first, entry);
    let key = patchswarm_runtime::files::read_key(&game.launch.path("keys/publisher.key")).unwrap();
    game.overwrite("ledger", &draft.sign(&key, 0).unwrap().to_bytes());

    game.succeed("promote 1.0 --to live");
    assert_eq!(ledger(&game).channel("live.channel").unwrap().ways_back, []);
}
