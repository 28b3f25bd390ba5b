//! A withdrawal reaches the origins, and stays there, whatever has become of the store.

use std::fs;

use crate::harness::{BINARY, Launch, Process, free_port};
use crate::named::Game;
use crate::only_a_yes::waits;

/// 1.0 has been live, 1.1 is, and the origin runs.
pub(crate) fn launched() -> (Game, Process) {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let origin = game.origin(&["live"]);
    game.push("1.1", "live");
    (game, origin)
}

pub(crate) fn rename(launch: &Launch, from: &str, to: &str) {
    fs::rename(launch.path(from), launch.path(to)).unwrap();
}

pub(crate) fn restore(launch: &Launch, backup: &str) {
    fs::remove_dir_all(launch.path("www")).unwrap();
    launch.copy(backup, "www");
}

/// The origin must have taken the withdrawal, since the store comes back without it.
#[track_caller]
fn assert_withdraws_without_the_store(game: &Game, options: &str, leaves_a_folder: bool) {
    rename(&game.launch, "www", "away");
    if leaves_a_folder {
        fs::create_dir(game.launch.path("www")).unwrap();
    }
    let (code, said) = game.start(&format!("withdraw 1.1 --reason crashes {options}")).end();
    assert!(code != Some(0) && said.contains("1 origin(s) have taken it"), "{said}");
    rename(&game.launch, "away", "www");
    game.update("live").expect_failure(11, "crashes");
}

#[test]
fn an_empty_mount_point_keeps_no_withdrawal_from_the_origins() {
    let (game, _origin) = launched();
    assert_withdraws_without_the_store(&game, "", true);
}

#[test]
fn an_origin_that_has_moved_since_init_is_told_while_the_store_is_down() {
    let (mut game, origin) = launched();
    game.launch.port = free_port();
    game.succeed(&format!("amend 1.1 --move-origin 0=localhost:{}", game.launch.port));
    drop(origin);
    let _origin = game.origin(&["live"]);
    assert_withdraws_without_the_store(&game, "", false);
}

#[test]
fn a_new_owners_key_finds_the_origins_while_the_store_is_down() {
    let (game, _origin) = launched();
    game.succeed("identity --state new");
    let key = "--publisher-key new/identity.key";
    game.succeed(&format!("promote 1.1 --to live {key} --previous-key keys/publisher.key"));
    assert_withdraws_without_the_store(&game, key, false);
}

#[test]
fn a_bare_key_finds_the_origins_on_the_web() {
    let (game, _origin) = launched();
    let settings = String::from_utf8(game.launch.read("patchswarm.toml")).unwrap();
    fs::create_dir(game.launch.path("laptop")).unwrap();
    game.launch.write("laptop/patchswarm.toml", settings);
    game.launch.copy("keys/publisher.key", "laptop/key");
    let line = "withdraw 1.1 --reason crashes --config laptop/patchswarm.toml";
    let (_, said) = game.start(&format!("{line} --publisher-key laptop/key")).end();
    assert!(said.contains("1 origin(s) have taken it"), "{said}");
    game.update("live").expect_failure(11, "crashes");
}

#[test]
fn an_origin_that_has_rebooted_in_the_outage_keeps_the_withdrawal() {
    let (game, origin) = launched();
    drop(origin);
    game.launch.reboot();
    rename(&game.launch, "www", "away");
    let _origin = game.origin(&["live"]);
    let (_, said) = game.start("withdraw 1.1 --reason crashes").end();
    assert!(said.contains("1 origin(s) have taken it"), "{said}");
    rename(&game.launch, "away", "www");
    game.update("live").expect_failure(11, "crashes");
}

#[test]
fn a_granted_key_withdraws_nothing_while_the_store_is_down() {
    let (game, _origin) = launched();
    game.succeed("grant ci --out keys/ci.key");
    rename(&game.launch, "www", "away");
    game.start("withdraw 1.1 --publisher-key keys/ci.key").expect_failure(4, "granted key");
    rename(&game.launch, "away", "www");
    game.assert_gives("live", "1.1");
}

#[test]
fn a_release_that_a_restored_store_has_never_had_is_withdrawn_by_its_name() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let _origin = game.origin(&["live"]);
    game.launch.copy("www", "backup");
    game.push("1.1", "live");
    game.launch.copy("www", "cache");
    restore(&game.launch, "backup");
    game.succeed("withdraw 1.1 --reason crashes");
    game.launch.start("update cache/live.channel --install game").expect_failure(11, "crashes");
}

#[test]
fn a_pruned_release_is_withdrawn_by_its_whole_id() {
    let game = Game::in_a_folder();
    let patch = game.push("1.0", "live")["patch"].as_str().unwrap().to_owned();
    let _origin = game.origin(&["live"]);
    game.launch.copy("www", "cache");
    game.succeed(&format!("{} --earlier 0", game.push_line("1.1", "live")));
    game.succeed("prune --keep 1 --grace 0s");
    game.start(&format!("withdraw {}", game.pin)).expect_failure(2, "no release is called");
    game.succeed(&format!("withdraw {patch} --reason crashes"));
    let manifest = format!("cache/releases/{patch:.16}/release.manifest");
    game.launch.start(&format!("update {manifest} --install game")).expect_failure(11, "crashes");
}

#[test]
fn repair_calls_an_origin_that_the_backup_does_not_know() {
    let mut game = Game::before_init(None);
    let (url, port) = (game.url.clone(), game.launch.port);
    let said = game.json(&format!("init --store www --product sky --url {url} --direct {url}"));
    game.pin = said["game"].as_str().unwrap().into();
    game.push("1.0", "live");
    game.launch.copy("www", "backup");
    game.succeed(&format!("amend 1.0 --add-origin localhost:{port}"));
    let _origin = game.origin(&["live"]);
    // Another machine withdraws, so only the origin can give that back.
    game.launch.copy("keys", "laptop");
    game.succeed("withdraw 1.0 --reason crashes --publisher-key laptop/publisher.key");
    restore(&game.launch, "backup");
    game.succeed("repair");
    assert_eq!(game.json("list")["releases"][0]["withdrawn"], "crashes");
}

/// A game on a CDN alone.
pub(crate) fn without_origins() -> Game {
    let mut game = Game::before_init(None);
    let url = game.url.clone();
    let said = game.json(&format!("init --store www --product sky --url {url} --direct {url}"));
    game.pin = said["game"].as_str().unwrap().into();
    game
}

#[test]
fn after_a_repair_a_player_that_has_seen_the_lost_ledger_updates() {
    let game = without_origins();
    game.push("1.0", "live");
    game.launch.copy("www", "backup");
    game.launch.copy("keys", "laptop");
    game.push("1.1", "live");
    game.assert_gives("live", "1.1");
    restore(&game.launch, "backup");
    game.succeed("repair --publisher-key laptop/publisher.key");
    let (url, pin) = (&game.url, &game.pin);
    let line = format!("update {url}/live.channel --install game --publisher {pin} --allow-older");
    game.launch.start(&line).expect_success();
    assert_eq!(game.launch.read("game/version"), b"1.0");
}

#[test]
fn a_repair_gives_the_live_release_a_corrected_url() {
    let mut game = Game::before_init(None);
    let url = game.url.clone();
    let said = game.json(&format!("init --store www --product sky --url {url}/x --direct {url}"));
    game.pin = said["game"].as_str().unwrap().into();
    game.push("1.0", "live");
    let settings = String::from_utf8(game.launch.read("patchswarm.toml")).unwrap();
    game.launch.write("patchswarm.toml", settings.replace("/www/x", "/www"));
    game.succeed("repair");
    game.assert_gives("live", "1.0");
}

#[test]
fn a_withdrawal_stops_a_build_that_was_signed_again_on_a_lost_fork() {
    let game = without_origins();
    game.push("1.0", "live");
    game.succeed("grant ci --out ci.key");
    let pushed = game.json(&format!("{} --publisher-key ci.key", game.push_line("1.1", "live")));
    game.launch.copy("www", "backup");
    game.launch.copy("keys", "laptop");
    let revoked = game.json(&format!("revoke ci --keep {}", pushed["patch"].as_str().unwrap()));
    game.launch.copy("backup", "www");
    game.succeed("withdraw 1.1 --publisher-key laptop/publisher.key");
    let again = revoked["reissued"][0]["patch"].as_str().unwrap();
    let manifest = format!("{}/releases/{again:.16}/release.manifest", game.url);
    let line = format!("update {manifest} --install game --publisher {} --ask-for 1s", game.pin);
    assert_eq!(waits(game.launch.start(&line)), "revoked");
}

#[test]
fn a_repair_that_cannot_write_the_ledger_fails() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let _origin = game.origin(&["live"]);
    game.launch.write("www/ledger", "rot");
    let mut repair = std::process::Command::new("sh");
    repair.current_dir(game.launch.path("")).args([
        "-c",
        "trap '' XFSZ; ulimit -f 0; exec \"$0\" repair",
        BINARY,
    ]);
    let (code, said) = Process::spawn(repair).end();
    assert!(code.is_some_and(|it| it != 0) && said.contains("ledger"), "{code:?}: {said}");
    assert_eq!(game.read("ledger"), b"rot");
}

#[test]
fn a_plain_patchs_origin_on_a_new_machine_confirms_nothing_until_it_is_vouched_for() {
    let launch = Launch::new(1000, "--open");
    fs::create_dir(launch.path("server")).unwrap();
    launch.copy("pub/patch.manifest", "server/manifest");
    launch.copy("pub/origin-0.key", "server/key");
    let line = "origin server/manifest patch --key server/key --no-http --json --listen 127.0.0.1";
    let mut origin = Process::spawn(launch.command(&format!("{line}:{}", launch.port)));
    origin.expect("started");
    let mut plain = launch.get("plain", "");
    assert_eq!(plain.expect("saved")["confirmed"], false);
    let mut waiting = launch.get("late", "--confirmed");
    assert_eq!(waiting.expect("unconfirmed")["reason"], "origin_unsure");
    launch.succeed("vouch pub/patch.manifest --publisher-key pub/publisher.key");
    waiting.expect_success();
}
