//! A bucket that is unfit, down, full or slow, and commands that are killed on their way to one.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};

use serde_json::json;

use crate::harness::{PATIENCE, Process};
use crate::named::Game;
use crate::s3::{Fate, Proxy, Server};

fn proxy(game: &Game) -> &Proxy {
    &game.bucket.as_ref().unwrap().1
}

/// Holds up the first PUT whose path has this text. Returns a way to learn that it has come, and a way to let it go on.
pub(crate) fn hold_a_put(
    game: &Game,
    text: &'static str,
) -> (mpsc::Receiver<()>, mpsc::Sender<()>) {
    let ((has_come, came), (go_on, goes_on)) = (mpsc::channel(), mpsc::channel());
    let first = Mutex::new(Some(goes_on));
    proxy(game).set(move |method, path| {
        let held = (method == "PUT" && path.contains(text)).then(|| first.lock().unwrap().take());
        if let Some(goes_on) = held.flatten() {
            has_come.send(()).unwrap();
            goes_on.recv().ok();
        }
        Fate::Pass
    });
    (came, go_on)
}

#[test]
fn init_refuses_a_store_that_ignores_conditions() {
    let Some(server) = Server::rclone() else { return };
    let game = Game::before_init(Some(server));
    game.start(&game.init_line()).expect_failure(2, "cannot hold a game");
    assert!(!game.launch.has("patchswarm.toml") && !game.launch.has("keys"));
}

#[test]
fn missing_or_wrong_credentials_and_a_missing_bucket_are_named() {
    let Some(game) = Game::in_a_bucket() else { return };
    let mut wrong = game.command("list");
    wrong.env("AWS_SECRET_ACCESS_KEY", "also-made-up");
    Process::spawn(wrong).expect_failure(4, "SignatureDoesNotMatch");
    let elsewhere = game.init_line().replace("s3://games", "s3://gaems");
    game.start(&format!("{elsewhere} --config other.toml")).expect_failure(2, "does not exist");

    let mut half = game.command("list");
    half.env_remove("AWS_SECRET_ACCESS_KEY");
    Process::spawn(half).expect_failure(4, "give both");
}

#[test]
fn init_imports_a_site_that_was_uploaded_to_the_bucket() {
    let Some(server) = Server::minio() else { return };
    let mut game = Game::before_init(Some(server));
    crate::channels::add_release(&game.launch, 1, "--product sky --open --name 1");
    game.succeed(&format!("{} --copy", crate::channels::promotion(1, "www/live.channel")));
    for (path, file) in crate::folders::tree(&game.launch.path("www")) {
        file.inspect(|(bytes, _)| game.overwrite(path.to_str().unwrap(), bytes));
    }
    let said = game.json(&format!("{} --publisher-key r1/publisher.key", game.init_line()));
    game.pin = said["game"].as_str().unwrap().into();
    game.launch.copy("r1", "keys");
    assert!(game.push("2", "live")["base_bytes"].as_u64().unwrap() >= 300_000);
    let _origin = game.origin(&["live"]);
    game.succeed("vouch");
    game.assert_gives("live", "2");
}

#[test]
fn caches_are_told_which_files_change() {
    let Some(game) = Game::in_a_bucket() else { return };
    let manifest = game.push("1.0", "live")["manifest"].as_str().unwrap().replace(&game.url, "sky");
    let head = |name: &str| game.bucket.as_ref().unwrap().0.get(name).0;
    assert!(
        head("sky/ledger").contains("no-cache") && head("sky/live.channel").contains("no-cache")
    );
    assert!(head(&manifest).contains("no-cache"));
    let bytes = game.read(manifest.strip_prefix("sky/").unwrap());
    let object = patchswarm_trust::Manifest::from_bytes(&bytes).unwrap().object_path(0).unwrap();
    assert!(head(&format!("sky/objects/{object}")).contains("immutable"));
}

#[test]
fn a_store_that_is_down_or_full_gives_a_clear_error_and_loses_nothing() {
    let Some(game) = Game::in_a_bucket() else { return };
    game.push("1.0", "live");
    let push = game.push_line("1.1", "live");
    proxy(&game).set(|_, _| Fate::Refuse(503, "ServiceUnavailable"));
    game.start(&push).expect_failure(7, "not answering");
    proxy(&game).set(|method, path| match method == "PUT" && path.contains("/objects/") {
        true => Fate::Refuse(507, "XMinioStorageFull"),
        false => Fate::Pass,
    });
    game.start(&push).expect_failure(8, "no room");
    assert_eq!((game.live("live"), &game.json("list")["pushes"]), (json!("1.0"), &json!([])));

    proxy(&game).set(|_, _| Fate::Pass);
    game.succeed(&push);
    let _origin = game.origin(&["live"]);
    game.assert_gives("live", "1.1");
}

#[test]
fn a_write_whose_reply_is_lost_is_not_made_twice() {
    let Some(game) = Game::in_a_bucket() else { return };
    let puts = AtomicUsize::new(0);
    proxy(&game).set(move |method, path| {
        let is_swap = method == "PUT" && path.ends_with("/ledger");
        match is_swap.then(|| puts.fetch_add(1, Ordering::Relaxed)) {
            Some(0) => Fate::LoseReply,
            Some(2) => Fate::HangUp,
            _ => Fate::Pass,
        }
    });
    game.push("1.0", "live");
    let listed = game.json("list");
    assert_eq!((listed["releases"].as_array().unwrap().len(), &listed["pushes"]), (1, &json!([])));
    assert_eq!(game.live("live"), "1.0");
    game.assert_copy_is_current("live");
}

#[test]
fn a_push_that_is_killed_at_any_write_can_be_run_again() {
    let Some(game) = Game::in_a_bucket() else { return };
    game.push("0", "live");
    let _origin = game.origin(&["live"]);
    for writes in 0.. {
        let (before, version) = (writes.to_string(), (writes + 1).to_string());
        let (push, (has_come, came)) = (game.push_line(&version, "live"), mpsc::channel());
        let puts = Arc::new(AtomicUsize::new(0));
        let counted = puts.clone();
        proxy(&game).set(move |method, _| {
            if method == "PUT" && counted.fetch_add(1, Ordering::Relaxed) >= writes {
                has_come.send(()).ok();
                return Fate::Refuse(503, "ServiceUnavailable");
            }
            Fate::Pass
        });
        let mut child = game.command(&push).stdout(std::process::Stdio::null()).spawn().unwrap();
        while came.recv_timeout(PATIENCE / 2000).is_err() && child.try_wait().unwrap().is_none() {}
        child.kill().and_then(|()| child.wait()).unwrap();
        proxy(&game).set(|_, _| Fate::Pass);

        let live = game.live("live");
        assert!(live == before || live == version, "after {writes} writes: {live}");
        game.assert_copy_is_current("live");
        game.succeed(&push);
        assert_eq!(game.json("list")["pushes"], json!([]));
        game.assert_gives("live", &version);
        if puts.load(Ordering::Relaxed) <= writes {
            return assert!(writes > 5);
        }
    }
}

#[test]
fn a_slow_push_does_not_undo_a_hotfix_that_overtook_it() {
    let Some(game) = Game::in_a_bucket() else { return };
    game.push("1.0", "live");
    let (came, go_on) = hold_a_put(&game, "/objects/");
    let mut slow = game.start(&format!("{} --json", game.push_line("1.1", "live")));
    came.recv_timeout(PATIENCE).unwrap();
    game.push("1.2", "live");
    drop(go_on);
    assert_eq!(slow.expect("pushed")["state"], "superseded");
    assert_eq!(game.live("live"), "1.2");
    game.succeed("promote 1.1 --to beta");
}

#[test]
fn a_push_commits_only_if_it_is_still_entered() {
    let Some(game) = Game::in_a_bucket() else { return };
    let (came, go_on) = hold_a_put(&game, "/objects/");
    let mut stuck = game.start(&game.push_line("1.0", "live"));
    came.recv_timeout(PATIENCE).unwrap();
    assert_eq!(game.json("list")["pushes"][0]["version"], "1.0");
    let retried = game.json("push v1.0 --to live --version 1.0");
    drop(go_on);
    stuck.expect_failure(5, "no longer entered");
    assert_eq!(game.json("list")["channels"]["live"]["live_patch"], retried["patch"]);
}

#[test]
fn a_paused_command_does_not_put_back_an_older_channel_file() {
    let Some(game) = Game::in_a_bucket() else { return };
    game.push("1.0", "live");
    game.push("1.1", "live");
    let (came, go_on) = hold_a_put(&game, "/live.channel");
    let mut paused = game.start("promote 1.0 --to live");
    came.recv_timeout(PATIENCE).unwrap();
    game.push("1.2", "live");
    drop(go_on);
    paused.expect_success();
    game.assert_copy_is_current("live");
    assert_eq!(game.live("live"), "1.2");
}
