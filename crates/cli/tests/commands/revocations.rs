//! `grant` and `revoke`.

use patchswarm_runtime::files::{read_key, read_manifest};
use patchswarm_trust::{PeerId, Terms};
use serde_json::json;

use crate::channels::{add_release, assert_gives};
use crate::harness::Launch;
use crate::named::Game;
use crate::promotions::{LIVE, follower, ledger, live, promotion, releases};

const AS_CI: &str = "--publisher-key ci.key";

fn key_in(launch: &Launch, file: &str) -> PeerId {
    read_key(&launch.path(file)).unwrap().id()
}

/// The owner has pushed 1.0 to `live`, and `ci.key` is granted.
fn game_with_a_grant() -> Game {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    game.succeed("grant ci --out ci.key");
    game
}

fn push_as_ci(game: &Game, version: &str) {
    game.succeed(&format!("{} {AS_CI}", game.push_line(version, "live")));
}

fn live_patch(game: &Game, channel: &str) -> String {
    game.json("list")["channels"][channel]["live_patch"].as_str().unwrap().into()
}

/// The command line that a message gives between backticks, without the program's name.
fn advised(said: &str) -> &str {
    said.split_once("`patchswarm ").and_then(|it| it.1.split_once('`')).expect(said).0
}

#[test]
fn a_granted_key_pushes_and_promotes_and_does_no_more() {
    let game = game_with_a_grant();
    let _origin = game.origin(&["live"]);
    push_as_ci(&game, "1.1");
    game.assert_gives("live", "1.1");
    game.succeed(&format!("promote 1.1 --to beta {AS_CI}"));
    let (before, sealed) = (game.read("ledger"), game.push_line("1.2", "live") + " --sealed");
    let lines = ["withdraw 1.0", "amend 1.1 --move-origin 0=localhost:1", "unlock 1.1", "repair"];
    let more = ["grant other --out other.key", "revoke ci", "withdraw www/live.channel", &sealed];
    for line in lines.into_iter().chain(more) {
        game.start(&format!("{line} {AS_CI}")).expect_failure(4, "a granted key may only");
    }
    assert!(game.read("ledger") == before && !game.launch.has("other.key"));
}

#[test]
fn a_slip_grants_and_revokes_nothing() {
    let game = game_with_a_grant();
    game.succeed("grant ci --out ci.key");
    let before = game.read("ledger");
    for (line, said) in [
        ("grant ci --out second.key", "another key has the name"),
        ("grant x --out keys/origin-0.key", "another job"),
        ("grant x --out www/x.key", "inside the store"),
        ("grant a/b --out second.key", "cannot be a name"),
        ("revoke cj", "neither"),
        ("revoke ci --keep 1.0", "at least 16 digits"),
        (&format!("revoke ci --keep {:.15}", live_patch(&game, "live")), "at least 16 digits"),
        (&format!("revoke {}", key_in(&game.launch, "keys/publisher.key")), "hand over"),
    ] {
        game.start(line).expect_failure(2, said);
    }
    assert!(game.read("ledger") == before && !game.launch.has("second.key"));
    assert_eq!(game.json("list")["grants"], json!({ "ci": key_in(&game.launch, "ci.key") }));
}

#[test]
fn a_kept_release_is_signed_again_once_the_origin_knows() {
    let game = game_with_a_grant();
    let origin = game.origin(&["live", "beta"]);
    push_as_ci(&game, "1.1");
    push_as_ci(&game, "1.2");
    game.succeed("promote 1.2 --to beta");
    game.assert_gives("live", "1.2");
    drop(origin);

    let patch = |channel: &str| live_patch(&game, channel);
    let old = patch("live");
    let line = format!("revoke ci --keep {old}");
    game.start(&line).expect_failure(7, "run this again");
    assert_eq!(patch("live"), old);
    game.start(&format!("{} {AS_CI}", game.push_line("1.3", "live"))).expect_failure(4, "revoked");
    let _origin = game.origin(&["live", "beta"]);
    assert_eq!(game.json(&line)["reissued"].as_array().unwrap().len(), 2);
    assert!(patch("live") != old && patch("live") == patch("beta"));
    assert_eq!(game.json(&line)["reissued"], json!([]));
    game.assert_gives("live", "1.2");
    game.start("promote 1.1 --to live").expect_failure(11, "replaced a key");
    game.succeed("promote 1.2 --to live");

    game.start("grant ci --out ci.key").expect_failure(2, "revoked");
    game.succeed("grant ci --out next.key");
    game.succeed(&format!("{} --publisher-key next.key", game.push_line("1.3", "live")));
    game.assert_gives("live", "1.3");
}

#[test]
fn a_thiefs_release_is_not_signed_again_and_its_channels_step_back_or_stop() {
    let game = game_with_a_grant();
    let _origin = game.origin(&["live", "beta"]);
    push_as_ci(&game, "1.1");
    push_as_ci(&game, "6.6");
    game.succeed(&format!("promote 6.6 --to beta {AS_CI}"));
    game.assert_gives("live", "6.6");
    let (said, patch) = (game.json("revoke ci"), live_patch(&game, "beta"));
    let left = |channel, back_to| json!({ "channel": channel, "version": "6.6", "patch": patch, "back_to": back_to });
    assert_eq!(
        said["distrusted"],
        json!([left("beta.channel", None), left("live.channel", Some("1.0"))])
    );
    assert_eq!(said["reissued"], json!([]));
    game.assert_gives("live", "1.0");
    game.update("beta").expect_failure(11, "replaced a key");
    game.start("promote 6.6 --to live").expect_failure(11, "replaced a key");
}

#[test]
fn a_good_release_is_kept_as_revoke_advises() {
    let game = game_with_a_grant();
    let _origin = game.origin(&["live"]);
    push_as_ci(&game, "1.1");
    let said = game.succeed("revoke ci");
    game.assert_gives("live", "1.0");
    game.succeed("grant ci --out next.key");
    game.succeed(advised(&said));
    game.succeed("promote 1.1 --to live");
    game.assert_gives("live", "1.1");
    game.succeed(&format!("{} --publisher-key next.key", game.push_line("1.2", "live")));
}

#[test]
fn a_channel_steps_back_from_a_thiefs_release_to_the_kept_one() {
    let game = game_with_a_grant();
    let _origin = game.origin(&["live"]);
    push_as_ci(&game, "1.1");
    let good = live_patch(&game, "live");
    push_as_ci(&game, "6.6");
    game.succeed(&format!("revoke ci --keep {good:.16}"));
    game.assert_gives("live", "1.1");
}

#[test]
fn revoking_another_key_does_not_sign_a_granted_keys_release_unasked() {
    let game = game_with_a_grant();
    let _origin = game.origin(&["live"]);
    push_as_ci(&game, "1.1");
    let line = format!("revoke {}", key_in(&game.launch, "keys/admission.key"));
    let keep = format!("--keep {:.16}", live_patch(&game, "live"));
    game.start(&line).expect_failure(5, &keep);
    game.update("live").expect_failure(11, "replaced a key");
    game.succeed(&format!("{line} {keep}"));
    game.assert_gives("live", "1.1");
}

#[test]
fn an_update_between_the_two_steps_waits_for_the_second() {
    let game = game_with_a_grant();
    let _origin = game.origin(&["live"]);
    push_as_ci(&game, "1.1");
    let line = format!("revoke {}", key_in(&game.launch, "keys/admission.key"));
    let keep = format!("--keep {:.16}", live_patch(&game, "live"));
    game.start(&line).expect_failure(5, &keep);
    let (url, pin) = (&game.url, &game.pin);
    let mut update =
        game.start(&format!("update {url}/live.channel --install game --publisher {pin} --json"));
    update.expect("unconfirmed");
    game.succeed(&format!("{line} {keep}"));
    update.expect_success();
    crate::updates::assert_holds(&game.launch, "game", "v1.1");
}

#[test]
fn a_sealed_release_goes_on_under_a_new_origins_key_and_admission_key() {
    let game = game_with_a_grant();
    let mut origin = game.origin(&["live"]);
    game.succeed(&format!("{} --sealed", game.push_line("2.0", "live")));
    let old = key_in(&game.launch, "keys/origin-0.key");
    game.start(&format!("revoke {old}")).expect_failure(7, "its present key");
    assert_ne!(key_in(&game.launch, "keys/origin-0.key"), old);
    drop(origin);
    origin = game.origin(&["live"]);
    game.succeed(&format!("revoke {old}"));
    game.succeed("unlock 2.0");
    game.assert_gives("live", "2.0");

    let old = key_in(&game.launch, "keys/admission.key");
    assert_eq!(game.json(&format!("revoke {old}"))["secrets"], json!(["keys/admission.key"]));
    std::fs::remove_dir_all(game.launch.path("game")).unwrap();
    game.assert_gives("live", "2.0");
    game.push("2.1", "live");
    game.assert_gives("live", "2.1");
    drop(origin);
}

#[test]
fn a_game_with_no_store_replaces_its_origins_key_and_releases_on() {
    for copy in [" --copy", ""] {
        let launch = releases(1);
        launch.succeed(&promotion(1).replace(" --copy", copy));
        let (first, old) = (live(&launch, LIVE), key_in(&launch, "r1/origin-0.key"));
        let running = follower(&launch, 1);
        assert_gives(&launch, LIVE, "v1");
        let line = format!("revoke {old} {LIVE} --publisher-key r1/publisher.key");
        launch.fail(&line, 7, "its present key");
        drop(running);
        assert!(
            ledger(&launch, LIVE).keys().revoked.contains(&old) && live(&launch, LIVE) != first
        );

        let mut running = crate::following::origin(&launch, LIVE, "");
        running.expect("started");
        launch.succeed(&line);
        std::fs::remove_dir_all(launch.path("game")).unwrap();
        assert_gives(&launch, LIVE, "v1");
        launch.fail(&promotion(1), 11, "replaced a key");
        add_release(&launch, 2, "--open --keys r1 --base r1");
        assert_eq!(key_in(&launch, "r2/origin-0.key"), key_in(&launch, "r1/origin-0.key"));
        launch.succeed(&promotion(2));
        assert_gives(&launch, LIVE, "v2");
    }
}

#[test]
fn a_build_that_is_withdrawn_before_or_after_its_reissue_stays_withdrawn() {
    for is_reissued in [false, true] {
        let game = game_with_a_grant();
        push_as_ci(&game, "1.1");
        let old = live_patch(&game, "live");
        let line = format!("revoke ci --keep {old}");
        game.start(&line).expect_failure(7, "run this again");
        let _origin = game.origin(&["live"]);
        if is_reissued {
            game.succeed(&line);
        }
        let id = &old[..16];
        let key = "--publisher-key keys/publisher.key";
        game.succeed(&format!("withdraw www/releases/{id}/release.manifest --reason faulty {key}"));
        assert_eq!(game.start(&line).end().0, Some(if is_reissued { 0 } else { 11 }));
        assert_eq!(game.json("revoke ci")["reissued"], json!([]));
        game.update("live").expect_failure(11, "faulty");
    }
}

#[test]
fn a_handover_stops_the_origins_keys_that_follow_from_the_old_key() {
    [false, true].into_iter().for_each(hand_over_a_release_from_before_ledgers);
}

fn hand_over_a_release_from_before_ledgers(is_the_origin_off: bool) {
    let launch = releases(1);
    let (path, old) =
        ("r1/public/release.manifest", read_key(&launch.path("r1/publisher.key")).unwrap());
    let made = read_manifest(&launch.path(path)).unwrap();
    let early = made
        .reissued(Terms { game: None, spare_origins: Vec::new(), ..made.terms().clone() }, &old)
        .unwrap();
    launch.write(path, early.to_bytes());
    let derived = early.spare_origin(&old, 1).unwrap().id();
    launch.succeed(&promotion(1));
    launch.succeed("identity --state new");
    let new_key = "--publisher-key new/identity.key";
    let handover = promotion(1).replace("--publisher-key", &format!("{new_key} --previous-key"));
    let origin = (!is_the_origin_off).then(|| follower(&launch, 1));
    let ended = launch.command(&handover).output().unwrap();
    let (code, said) = (ended.status.code(), String::from_utf8_lossy(&ended.stderr));
    assert_eq!(code, Some(if is_the_origin_off { 7 } else { 0 }), "{said}");
    let after = ledger(&launch, LIVE);
    assert!(after.keys().revoked.contains(&derived) && after.withdrawal(early.id()).is_some());

    let _origin = origin.unwrap_or_else(|| follower(&launch, 1));
    if is_the_origin_off {
        launch.succeed(advised(&said));
    }
    assert_eq!(after.keys().origins.len(), 1);
    assert_gives(&launch, LIVE, "v1");
}

#[test]
fn a_rollback_finds_a_release_that_was_signed_again_for_another_channel() {
    let game = game_with_a_grant();
    let _origin = game.origin(&["live", "beta"]);
    push_as_ci(&game, "1.1");
    game.succeed("promote 1.1 --to beta");
    push_as_ci(&game, "1.2");
    let [first, second] = ["beta", "live"].map(|it| live_patch(&game, it));
    game.succeed(&format!("revoke ci --keep {first} --keep {second}"));
    assert_eq!(game.json("rollback live")["channels"], json!({ "live": "1.1" }));
    game.assert_gives("live", "1.1");
}

#[test]
fn a_rollback_that_is_run_again_after_a_revocation_goes_no_further() {
    let game = game_with_a_grant();
    let _origin = game.origin(&["live"]);
    push_as_ci(&game, "1.1");
    push_as_ci(&game, "1.2");
    game.succeed("rollback live");
    game.succeed(&format!("revoke ci --keep {}", live_patch(&game, "live")));
    let said = game.json("rollback live");
    assert_eq!((&said["version"], &said["repeated"]), (&json!("1.2"), &json!(true)));
    game.assert_gives("live", "1.1");
}

#[test]
fn a_revocation_does_not_pass_for_a_rollback() {
    let game = game_with_a_grant();
    let _origin = game.origin(&["live"]);
    game.push("1.1", "live");
    push_as_ci(&game, "1.2");
    game.succeed("promote 1.1 --to live");
    game.succeed("revoke ci");
    assert_eq!(game.json("rollback live")["version"], json!("1.1"));
    game.assert_gives("live", "1.0");
}

#[test]
fn revoking_the_key_of_an_origin_that_is_off_names_the_way_on() {
    let game = game_with_a_grant();
    let line = format!("revoke {}", key_in(&game.launch, "keys/origin-0.key"));
    game.start(&line).expect_failure(7, "add --origins-down");
    game.start(&format!("{line} --origins-down")).expect_failure(7, "its present key");
    let _origin = game.origin(&["live"]);
    game.succeed(&line);
    game.assert_gives("live", "1.0");
}

#[test]
fn a_handover_ends_a_grant_and_leaves_its_live_release_until_that_key_is_revoked() {
    for promotion in ["promote 1.1 --to live", "promote 1.0 --to beta"] {
        let game = game_with_a_grant();
        let _origin = game.origin(&["live", "beta"]);
        push_as_ci(&game, "1.1");
        game.succeed("identity --state new");
        let new_key = "--publisher-key new/identity.key";
        game.succeed(&format!("{promotion} {new_key} --previous-key keys/publisher.key"));
        game.assert_gives("live", "1.1");
        assert_eq!(game.json("list")["grants"], json!({}));
        game.start(&format!("{} {AS_CI}", game.push_line("1.2", "live")))
            .expect_failure(4, "handed");
        game.succeed(&format!("revoke ci {new_key}"));
        game.assert_gives("live", "1.0");
    }
}

#[test]
fn a_revocation_ends_once_the_origin_that_was_off_runs_with_its_new_key() {
    let game = game_with_a_grant();
    drop(game.origin(&["live"]));
    let line = format!("revoke {}", key_in(&game.launch, "keys/origin-0.key"));
    game.start(&line).expect_failure(7, "run this again");
    let _origin = game.start_origin(&["live"]);
    game.wait_for_the_origins_port();
    game.succeed(&line);
    game.assert_gives("live", "1.0");
}

#[test]
fn a_granted_keys_live_release_is_still_given_after_a_handover() {
    let game = game_with_a_grant();
    let _origin = game.origin(&["live", "beta"]);
    push_as_ci(&game, "1.1");
    game.assert_gives("live", "1.1");
    std::fs::remove_dir_all(game.launch.path("game")).unwrap();
    game.succeed("identity --state new");
    let keys = "--publisher-key new/identity.key --previous-key keys/publisher.key";
    game.start(&format!("promote 1.0 --to beta {keys}")).end();
    assert_eq!(game.live("beta"), "1.0");
    game.assert_gives("live", "1.1");
}

#[test]
fn a_revocation_that_is_run_again_spares_a_key_granted_meanwhile() {
    let game = game_with_a_grant();
    game.start("revoke ci").expect_failure(7, "run this again");
    game.succeed("grant other --out other.key");
    game.start("grant ci --out next.key").expect_failure(2, "has not ended");
    let granted = game.json("list")["grants"].clone();
    let _origin = game.origin(&["live"]);
    game.succeed("revoke ci");
    assert_eq!(game.json("list")["grants"], granted);
    game.succeed("grant ci --out next.key");
}

#[test]
fn an_install_on_the_lost_side_of_a_fork_takes_a_granted_keys_release() {
    let game = game_with_a_grant();
    let names = ["ledger", "live.channel", "objects.statement"];
    let backup = names.map(|it| game.read(it));
    game.push("1.1", "live");
    game.assert_gives("live", "1.1");
    names.iter().zip(backup).for_each(|(name, bytes)| game.overwrite(name, &bytes));
    push_as_ci(&game, "1.2");
    // The store confirms the other side, and later an origin does.
    game.launch.copy("game", "before");
    game.assert_gives("live", "1.2");
    std::fs::remove_dir_all(game.launch.path("game")).unwrap();
    game.launch.copy("before", "game");
    let _origin = game.origin(&["live"]);
    game.assert_gives("live", "1.2");
}

#[test]
fn a_revoked_keys_release_that_a_restored_store_has_promoted_is_called_withdrawn() {
    let game = game_with_a_grant();
    let origin = game.origin(&["live"]);
    push_as_ci(&game, "1.1");
    let names = ["ledger", "live.channel", "objects.statement"];
    let backup = names.map(|it| game.read(it));
    game.succeed(&format!("revoke ci --keep {}", live_patch(&game, "live")));
    drop(origin);
    names.iter().zip(backup).for_each(|(name, bytes)| game.overwrite(name, &bytes));
    game.succeed("promote 1.1 --to beta");
    let _origin = game.origin(&["live"]);
    game.succeed("repair");
    game.update("beta").expect_failure(11, "replaced a key");
}

#[test]
fn a_withdrawn_build_that_a_restored_store_has_had_signed_again_is_withdrawn_again() {
    let game = game_with_a_grant();
    let line = format!("revoke {}", key_in(&game.launch, "keys/admission.key"));
    game.start(&line).expect_failure(7, "run this again");
    let restored = Vec::from_iter(
        ["ledger", "live.channel", "objects.statement"].map(|it| (it, game.read(it))),
    );
    let (origin, old) = (game.origin(&["live"]), live_patch(&game, "live"));
    game.succeed("withdraw 1.0 --reason faulty");
    drop(origin);
    restored.iter().for_each(|(name, bytes)| game.overwrite(name, bytes));
    let beside = format!("www/releases/{old:.16}/release.manifest.statement");
    std::fs::remove_file(game.launch.path(&beside)).unwrap();
    game.start(&format!("{line} --origins-down")).expect_failure(7, "run this again");
    assert_ne!(live_patch(&game, "live"), old);
    let _origin = game.origin(&["live"]);
    game.succeed("repair");
    game.update("live").expect_failure(11, "faulty");
}
