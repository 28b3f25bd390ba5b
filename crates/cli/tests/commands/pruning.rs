//! `prune`, by itself and beside pushes, outages and restores.

use std::fs;
use std::sync::{Mutex, mpsc};

use patchswarm_trust::{ChangeId, Draft, Ledger, OpenPush};
use serde_json::{Value, json};

use crate::harness::PATIENCE;
use crate::named::Game;
use crate::named_buckets::hold_a_put;
use crate::s3::{Fate, Server};

const ALL_OLD: &str = "prune --keep 0 --grace 0s";

/// The length of the file that each build has for itself. It is small, so that the next still shares its object.
const OWN_LEN: usize = 4000;

/// A game on a CDN alone, whose changes need no origin's receipt.
fn game(server: Option<Server>) -> Game {
    let mut game = Game::before_init(server);
    let line = game.init_line().replace(&format!("--origin localhost:{}", game.launch.port), "");
    game.pin = game.json(&format!("{line} --direct {}", game.url))["game"].as_str().unwrap().into();
    game
}

/// The channel serves no earlier release, so only `prune`'s own rules keep one.
fn push_line(game: &Game, version: u8, content: u8) -> String {
    let line = game.push_line(&version.to_string(), "live");
    let own = (0..OWN_LEN / 32)
        .flat_map(|it| patchswarm_trust::Digest::of(format!("{content} {it}").as_bytes()).0);
    game.launch.write(&format!("v{version}/own"), Vec::from_iter(own));
    format!("{line} --earlier 0")
}

fn push_all(game: &Game, versions: impl IntoIterator<Item = u8>) {
    versions.into_iter().for_each(|it| _ = game.succeed(&push_line(game, it, it)));
}

/// Each release that the ledger keeps can be made live, and installed from nothing.
#[track_caller]
fn assert_all_install(game: &Game, expected: &[&str]) {
    let listed = game.json("list --all");
    let versions =
        listed["releases"].as_array().unwrap().iter().filter(|it| it["withdrawn"].is_null());
    assert_eq!(Vec::from_iter(versions.map(|it| it["version"].as_str().unwrap())), expected);
    for version in expected.iter().rev() {
        game.succeed(&format!("promote {version} --to live --earlier 0"));
        fs::remove_dir_all(game.launch.path("game")).ok();
        game.assert_gives("live", version);
    }
}

fn bytes(pruned: &Value) -> usize {
    pruned["bytes"].as_u64().unwrap() as usize
}

fn only_what_no_kept_release_needs_is_deleted(game: &Game) {
    push_all(game, 1..=3);
    game.succeed(&format!("{} --no-base --force", push_line(game, 4, 4)));
    push_all(game, [5]);
    game.overwrite("objects.txt", b"the studio's own");
    assert_eq!(game.json("prune --keep 0")["dropped"], json!([]), "all are within the grace");

    let planned = game.json("prune --keep 2 --grace 0s --dry-run");
    assert_eq!(game.json("list")["release_count"], 5);
    let pruned = game.json("prune --keep 2 --grace 0s");
    assert_eq!((&pruned["dropped"], &pruned["kept"]), (&json!(["3", "2", "1"]), &json!(2)));
    assert_eq!((&planned["dropped"], &planned["files"]), (&pruned["dropped"], &pruned["files"]));
    assert!(bytes(&pruned) > 300_000 + 3 * OWN_LEN, "{pruned}");
    assert_eq!(game.json("prune --keep 2 --grace 0s")["files"], 0);
    assert_eq!(game.read("objects.txt"), b"the studio's own");
    assert_all_install(game, &["5", "4"]);
    game.start("promote 1 --to live").expect_failure(2, "1");

    // The last release has its pak from the one that now goes.
    assert_eq!(game.json(ALL_OLD)["dropped"], json!(["4"]));
    assert_all_install(game, &["5"]);
}

#[test]
fn in_a_folder() {
    let game = game(None);
    only_what_no_kept_release_needs_is_deleted(&game);
    let count = |name| fs::read_dir(game.launch.path(name)).unwrap().count();
    assert_eq!([count("www/releases"), count("www/objects")], [1, 2]);
}

#[cfg(target_os = "linux")]
#[test]
#[should_panic(expected = "known issue: a full store cannot be pruned")]
fn a_store_on_a_full_disk_is_pruned() {
    use crate::update_faults::{can_run, under};

    let can_mount = can_run("unshare --map-root-user --mount mount -t tmpfs none /tmp");
    assert!(can_mount, "known issue: a full store cannot be pruned");
    let game = game(None);
    push_all(&game, [1]);
    game.succeed(&format!("{} --no-base --force", push_line(&game, 2, 2)));
    game.launch.copy("www", "whole");
    // Each run has a copy of the store on a small disk, which is filled before the command `last`.
    let prune = |last: &str| {
        let script = format!(
            "mount -t tmpfs -o size=4m none www && cp -R whole/. www && \
             ! cat /dev/zero > www/filler && {last} && exec \"$@\""
        );
        let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", &script, "-"];
        under(&unshare, &game.command(ALL_OLD)).end()
    };
    let (code, errors) = prune("rm www/filler");
    assert_eq!(code, Some(0), "{errors}");
    let (code, errors) = prune("true");
    assert_ne!(code, Some(8), "known issue: a full store cannot be pruned: {errors}");
    assert_eq!(code, Some(0), "{errors}");
}

#[test]
fn in_a_bucket() {
    Server::minio().map(|it| game(Some(it))).inspect(only_what_no_kept_release_needs_is_deleted);
}

#[test]
fn a_rollback_and_its_delta_survive() {
    let game = game(None);
    push_all(&game, 1..=3);
    game.assert_gives("live", "3");
    assert_eq!(game.json("prune --keep 2 --grace 0s")["dropped"], json!(["1"]));
    game.succeed("rollback live");
    // A withdrawn release is not one of the latest, and the channel offers the way back from it.
    assert_eq!(game.json("prune --keep 1 --grace 0s")["dropped"], json!(["3"]));
    game.assert_gives("live", "2");
    assert_all_install(&game, &["2"]);
}

#[test]
fn a_push_that_is_under_way_keeps_its_base_and_its_files() {
    let Some(game) = Server::minio().map(|it| game(Some(it))) else { return };
    push_all(&game, [1]);
    game.succeed(&format!("{} --no-base --force", push_line(&game, 2, 2)));
    // Its objects are in the store by then, and its own manifest is not.
    let (came, go_on) = hold_a_put(&game, "/releases/");
    let mut push = game.start(&format!("{} --base 1", push_line(&game, 3, 3)));
    came.recv_timeout(PATIENCE).unwrap();
    assert_eq!(game.json(ALL_OLD)["dropped"], json!([]));
    drop(go_on);
    push.expect_success();
    assert_all_install(&game, &["3", "2", "1"]);
}

#[test]
fn a_prune_that_was_paused_deletes_nothing_of_a_later_push_with_the_same_content() {
    let Some(game) = Server::minio().map(|it| game(Some(it))) else { return };
    push_all(&game, [1]);
    game.succeed(&format!("{} --no-base --force", push_line(&game, 2, 2)));
    let ((has_come, came), (go_on, goes_on)) = (mpsc::channel(), mpsc::channel::<()>());
    let goes_on = Mutex::new(goes_on);
    game.bucket.as_ref().unwrap().1.set(move |method, _| {
        if ["DELETE", "POST"].contains(&method) {
            has_come.send(()).ok();
            goes_on.lock().unwrap().recv().ok();
        }
        Fate::Pass
    });
    let mut prune = game.start(ALL_OLD);
    came.recv_timeout(PATIENCE).unwrap();
    game.succeed(&push_line(&game, 3, 1));
    drop(go_on);
    prune.expect_success();
    assert_all_install(&game, &["3", "2"]);
}

#[test]
fn nothing_is_deleted_until_every_origin_has_the_change() {
    let game = Game::in_a_folder();
    push_all(&game, [1]);
    game.succeed(&format!("{} --no-base --force", push_line(&game, 2, 2)));
    let files = || {
        ["objects", "releases"]
            .map(|it| crate::folders::tree(&game.launch.path(&format!("www/{it}"))).len())
    };
    let before = files();
    game.succeed("grant ci --out ci.key");
    game.start(&format!("{ALL_OLD} --publisher-key ci.key")).expect_failure(4, "granted");
    game.start(ALL_OLD).expect_failure(7, "no file has been deleted");
    assert_eq!(files(), before);
    let _origin = game.origin(&["live"]);
    assert!(bytes(&game.json(ALL_OLD)) > 300_000);
    game.assert_gives("live", "2");
}

#[test]
fn a_restored_ledger_or_a_lost_manifest_costs_no_file() {
    let game = game(None);
    push_all(&game, [1]);
    let backup = ["ledger", "live.channel", "objects.statement"].map(|it| (it, game.read(it)));
    let patch = game.json(&push_line(&game, 2, 2))["patch"].as_str().unwrap().to_owned();
    let latest = game.read("ledger");
    backup.iter().for_each(|(name, bytes)| game.overwrite(name, bytes));
    assert_eq!(game.json(ALL_OLD)["files"], 0);

    game.overwrite("ledger", &latest);
    game.succeed("repair");
    let name = format!("releases/{}/release.manifest", &patch[..16]);
    let manifest = game.read(&name);
    game.overwrite(&name, b"rot");
    game.start(ALL_OLD).expect_failure(5, &name);
    game.overwrite(&name, &manifest);
    assert_all_install(&game, &["2", "1"]);
}

#[test]
fn a_killed_push_is_given_up_only_after_a_day() {
    let game = game(None);
    push_all(&game, [1]);
    let key = patchswarm_runtime::files::read_key(&game.launch.path("keys/publisher.key")).unwrap();
    for (id, hours) in [(1, 23), (2, 25)] {
        let mut draft =
            Draft::after(&Ledger::from_bytes(&game.read("ledger")).unwrap(), ChangeId([id; 16]));
        let now_ms = patchswarm_runtime::unix_ms();
        draft.open_push(OpenPush {
            version: hours.to_string(),
            began_ms: now_ms - hours * 3_600_000,
            run: Some(draft.change()),
            ..OpenPush::default()
        });
        game.overwrite("ledger", &draft.sign(&key, now_ms).unwrap().to_bytes());
        let folder = format!("www/objects/{}/ab", ChangeId([id; 16]));
        fs::create_dir_all(game.launch.path(&folder)).unwrap();
        game.launch.write(&format!("{folder}/half.new"), vec![0; hours as usize]);
    }
    let pruned = game.json(ALL_OLD);
    assert_eq!((&pruned["abandoned"], bytes(&pruned)), (&json!(["25"]), 25));
}
