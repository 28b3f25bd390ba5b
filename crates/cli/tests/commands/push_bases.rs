//! The release on which a push builds unasked, and those to which it makes a delta back.

use std::fs;

use rand::{RngExt, SeedableRng};
use serde_json::Value;

use crate::channel_order::on_a_cdn;
use crate::named::Game;

const PAK_LEN: usize = 200_000;

/// Writes a build with a pak for each letter, and returns the command that pushes it.
fn line(game: &Game, (version, channel): (&str, &str), paks: &str) -> String {
    fs::create_dir_all(game.launch.path(&format!("v{version}"))).unwrap();
    for (place, letter) in (0..).zip(paks.bytes()) {
        let mut pak = vec![0_u8; PAK_LEN];
        rand::rngs::StdRng::seed_from_u64(place << 8 | u64::from(letter)).fill(&mut pak[..]);
        game.launch.write(&format!("v{version}/{place}.pak"), pak);
    }
    game.launch.write(&format!("v{version}/version"), version);
    format!("push v{version} --to {channel} --version {version} --level 1")
}

fn push(game: &Game, to: (&str, &str), paks: &str, options: &str) -> Value {
    game.json(&format!("{} {options}", line(game, to, paks)))
}

fn base_of(pushed: &Value) -> &Value {
    &pushed["deltas"][0]["from"]
}

#[test]
fn a_new_channel_builds_on_the_players_release_beside_a_beta_and_a_pre_load() {
    let game = on_a_cdn();
    game.succeed("grant ci --out ci.key");
    push(&game, ("1.0", "live"), "aa", "");
    push(&game, ("2.0", "beta"), "as", "");
    push(&game, ("3.0", "next"), "at", "--sealed");
    push(&game, ("1.1", "live"), "aa", "");
    assert_eq!(base_of(&push(&game, ("demo", "demo"), "aa", "--publisher-key ci.key")), "1.1");
}

#[test]
fn a_pre_load_builds_on_the_players_release_unless_it_mends_another() {
    let game = on_a_cdn();
    push(&game, ("0.9", "live"), "aa", "");
    push(&game, ("1.0", "next"), "ab", "--sealed");
    assert_eq!(base_of(&push(&game, ("1.0-fix", "next"), "ab", "--sealed")), "1.0");
    game.succeed("promote 1.0-fix --to live");
    game.succeed("unlock 1.0-fix");
    push(&game, ("1.1", "live"), "cb", "");
    assert_eq!(base_of(&push(&game, ("2.0", "next"), "cd", "--sealed")), "1.1");
}

#[test]
fn with_no_channel_called_live_a_new_one_builds_only_on_what_all_have() {
    let game = on_a_cdn();
    push(&game, ("1.0", "stable"), "aa", "");
    assert_eq!(base_of(&push(&game, ("2.0", "beta"), "as", "")), "1.0");
    let demo = line(&game, ("demo", "demo"), "aa");
    game.start(&demo).expect_failure(2, "2.0 on beta, 1.0 on stable); give --base");
    assert_eq!(base_of(&game.json(&format!("{demo} --base 1.0"))), "1.0");
}

#[test]
fn the_players_first_release_lists_no_object_of_a_beta_and_has_its_patterns() {
    let game = on_a_cdn();
    push(&game, ("0.9", "beta"), "as", "--executable 0.pak");
    assert_eq!(base_of(&push(&game, ("1.0", "live"), "aa", "")), &Value::Null);
    game.update("live").expect_success();
    let metadata = game.launch.path("game/0.pak").metadata().unwrap();
    assert_eq!(patchswarm_runtime::files::is_executable(&metadata), Some(true));
}

#[test]
fn a_hotfix_on_either_side_of_an_old_channel_moves_little() {
    let (game, old, new) = (on_a_cdn(), "a".repeat(40), "b".repeat(40));
    push(&game, ("1.0", "live"), &old, "");
    game.succeed("promote 1.0 --to classic");
    push(&game, ("2.0", "live"), &new, "");
    for (to, paks) in
        [(("2.1", "live"), &new), (("1.1", "classic"), &old), (("1.2", "classic"), &old)]
    {
        let pushed = push(&game, to, paks, "");
        let moved =
            pushed["read_bytes"].as_u64().unwrap() + pushed["written_bytes"].as_u64().unwrap();
        assert!(moved < 40 * PAK_LEN as u64 / 8, "{pushed}");
    }
}

#[test]
fn nothing_is_inherited_from_a_revoked_keys_release() {
    let game = on_a_cdn();
    game.succeed("grant ci --out ci.key");
    push(&game, ("1.0", "live"), "aa", "");
    push(&game, ("bad", "live"), "ax", "--keep 1.pak --publisher-key ci.key");
    game.update("live").expect_success();
    game.succeed("withdraw bad");
    game.succeed("revoke ci");
    assert_eq!(base_of(&push(&game, ("1.1", "live"), "ab", "")), "1.0");
    game.update("live").expect_success();
    assert!(game.launch.read("game/1.pak") == game.launch.read("v1.1/1.pak"));
}
