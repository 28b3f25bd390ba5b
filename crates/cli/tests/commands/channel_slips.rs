//! Commands that meet an ended or disputed channel, a withdrawal, a rollout or a hotfix, and must undo nothing.

use patchswarm_trust::{ChangeId, ChannelState, Draft, Ledger, Past};
use serde_json::json;

use crate::channel_order::{NO_ROOM, held_push, on_a_cdn, release_the_push, state};
use crate::promotion_guards::push;

#[test]
fn a_push_to_an_ended_channel_keeps_the_players_settings() {
    let game = on_a_cdn();
    push(&game, ("1.0", "live"), &["settings.ini"], "--keep settings.ini");
    game.update("live").expect_success();
    game.launch.write("game/settings.ini", "mine");
    game.succeed("end-channel live");
    game.launch.copy("v1.0", "v2.0");
    game.launch.write("v2.0/settings.ini", "new defaults");
    game.push("2.0", "live");
    game.update("live").expect_success();
    assert_eq!(game.launch.read("game/version"), b"2.0");
    assert_eq!(game.launch.read("game/settings.ini"), b"mine");
}

#[test]
fn a_push_to_an_ended_channel_whose_release_is_pruned_needs_a_base_or_force() {
    let game = on_a_cdn();
    game.push("1.0", "live");
    ["1.1", "1.2"].into_iter().zip(["old", "beta"]).for_each(|it| _ = game.push(it.0, it.1));
    ["old", "live"].into_iter().for_each(|it| _ = game.succeed(&format!("end-channel {it}")));
    game.succeed("prune --keep 1 --grace 0s");
    game.start(&game.push_line("2.0", "live")).expect_failure(2, "--force");
    game.succeed(&(game.push_line("2.0", "live") + " --force"));
    assert_eq!(game.push("2.1", "old")["state"], "live");
}

#[test]
fn a_promotion_to_an_ended_or_disputed_channel_takes_no_file() {
    for has_ended in [true, false] {
        let game = on_a_cdn();
        game.push("1.0", "live");
        game.push("2.0", "beta");
        push(&game, ("1.1", "live"), &["french"], "");
        if has_ended {
            game.succeed("end-channel live");
        } else {
            let ledger = Ledger::from_bytes(&game.read("ledger")).unwrap();
            let (mut draft, was) = (Draft::after(&ledger, ChangeId([1; 16])), state(&game, "live"));
            let past = Past::of_ids(was.live.into_iter().chain(was.former()));
            draft.set_channel("live.channel", ChannelState { live: None, past, ..was });
            let key = patchswarm_runtime::files::read_key(&game.launch.path("keys/publisher.key"));
            game.overwrite("ledger", &draft.sign(&key.unwrap(), 0).unwrap().to_bytes());
        }
        game.start("promote 2.0 --to live").expect_failure(2, "would lose french");
        game.succeed("promote 2.0 --to live --drop french");
    }
}

#[test]
fn players_are_told_that_their_channel_has_ended() {
    let game = on_a_cdn();
    game.push("1.0", "live");
    game.succeed("end-channel live");
    game.update("live").expect_failure(13, "has ended this channel");
}

#[test]
fn a_failed_push_that_was_overtaken_keeps_its_base_and_patterns() {
    for is_pruned in [false, true] {
        let (game, files) = (on_a_cdn(), ["settings.ini"]);
        push(&game, ("1.0", "live"), &files, "--keep settings.ini");
        game.launch.copy("v1.0", "v2.0");
        let mut first = held_push(&game, "2.0", "live", NO_ROOM);
        release_the_push(&game);
        assert_ne!(first.end().0, Some(0));
        push(&game, ("1.1", "live"), &files, "--earlier 0");
        if is_pruned {
            assert_eq!(game.json("prune --keep 1 --grace 0s")["dropped"], json!(["1.0"]));
        }
        let again = game.push("2.0", "live");
        assert_eq!(again["state"], "superseded");
        assert!(again["base_bytes"].as_u64().unwrap() > 0, "{again}");
        game.succeed("promote 2.0 --to live");
    }
}

#[test]
fn the_next_beta_is_pushed_to_live_once() {
    let game = on_a_cdn();
    game.push("1.0", "live");
    ["1.1", "1.2"].into_iter().for_each(|it| _ = game.push(it, "beta"));
    game.succeed("promote 1.1 --to live");
    assert_eq!(game.push("1.2", "live")["state"], "live");
    game.succeed("promote 1.1 --to live");
    game.start(&game.push_line("1.2", "live")).expect_failure(5, "gone on to 1.1");
}

#[test]
fn a_beta_takes_no_file_that_a_hotfix_has_brought_back() {
    let game = on_a_cdn();
    push(&game, ("1.0", "live"), &["voices"], "");
    push(&game, ("1.1", "live"), &[], "--drop voices");
    game.push("2.0", "beta");
    for hotfix in ["1.2", "1.3"] {
        push(&game, (hotfix, "live"), &["voices"], "");
        game.start("promote 2.0 --to live").expect_failure(2, "would lose voices");
    }
    // This drop is newer than the file.
    push(&game, ("3.0", "next"), &[], "--drop voices");
    push(&game, ("1.4", "live"), &["voices"], "");
    game.succeed("promote 3.0 --to live");
}

#[test]
fn an_old_job_takes_no_channel_back_from_a_withdrawn_release() {
    let game = on_a_cdn();
    ["1.0", "1.1", "1.2"].into_iter().for_each(|it| _ = game.push(it, "live"));
    game.succeed("withdraw 1.2");
    game.start(&game.push_line("1.0", "live")).expect_failure(5, "gone on to 1.2");
    game.succeed("rollback live --release 1.2");
    game.assert_gives("live", "1.1");
}

#[test]
fn a_promotion_that_changes_nothing_supersedes_no_hotfix() {
    let game = on_a_cdn();
    game.push("1.0", "live");
    push(&game, ("1.1", "live"), &[], "--percent 5");
    let mut hotfix = held_push(&game, "1.2", "live", 0);
    game.succeed("promote 1.1 --to live --percent 5");
    release_the_push(&game);
    assert_eq!(hotfix.expect("pushed")["state"], "live");
    game.assert_gives("live", "1.2");
}

#[test]
fn a_handover_leaves_a_rollout_running() {
    let game = on_a_cdn();
    game.push("1.0", "live");
    push(&game, ("1.1", "live"), &[], "--percent 99");
    game.succeed("identity --state new");
    let line = "promote 1.0 --to live --publisher-key new/identity.key";
    game.succeed(&format!("{line} --previous-key keys/publisher.key"));
    let live = game.json("list")["channels"]["live"].take();
    assert_eq!([&live["next"], &live["percent"]], [&json!("1.1"), &json!(99)]);
    game.succeed(line);
    assert_eq!(state(&game, "live").next, None);
}

#[test]
fn a_granted_key_pushes_no_token_of_an_earlier_init() {
    let (game, bare) = (on_a_cdn(), "5a".repeat(32));
    game.succeed("grant ci --out ci.key");
    game.launch.write("keys/operator.token", &bare);
    let line = game.push_line("1.0", "live") + " --publisher-key ci.key";
    game.launch.write("v1.0/env", format!("TOKEN={bare}"));
    game.start(&line).expect_failure(2, "every player would get");
}
