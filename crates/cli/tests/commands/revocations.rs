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
        (&format!("revoke {}", key_in(&game.launch, "keys/publisher.key")), "hand over"),
    ] {
        game.start(line).expect_failure(2, said);
    }
    assert!(game.read("ledger") == before && !game.launch.has("second.key"));
    assert_eq!(game.json("list")["grants"], json!({ "ci": key_in(&game.launch, "ci.key") }));
}

#[test]
fn a_revoked_keys_live_release_is_signed_again_once_the_origin_knows() {
    let game = game_with_a_grant();
    let origin = game.origin(&["live", "beta"]);
    push_as_ci(&game, "1.1");
    push_as_ci(&game, "1.2");
    game.succeed("promote 1.2 --to beta");
    game.assert_gives("live", "1.2");
    drop(origin);

    let patch = |channel: &str| game.json("list")["channels"][channel]["live_patch"].clone();
    let old = patch("live");
    game.start("revoke ci").expect_failure(7, "run this again");
    assert_eq!(patch("live"), old);
    game.start(&format!("{} {AS_CI}", game.push_line("1.3", "live"))).expect_failure(4, "revoked");
    let _origin = game.origin(&["live", "beta"]);
    assert_eq!(game.json("revoke ci")["reissued"].as_array().unwrap().len(), 2);
    assert!(patch("live") != old && patch("live") == patch("beta"));
    assert_eq!(game.json("revoke ci")["reissued"], json!([]));
    game.assert_gives("live", "1.2");
    game.start("promote 1.1 --to live").expect_failure(11, "replaced a key");
    game.succeed("promote 1.2 --to live");

    game.start("grant ci --out ci.key").expect_failure(2, "revoked");
    game.succeed("grant ci --out next.key");
    game.succeed(&format!("{} --publisher-key next.key", game.push_line("1.3", "live")));
    game.assert_gives("live", "1.3");
}

#[test]
fn a_thiefs_release_is_not_signed_again_with_stop_only() {
    let game = game_with_a_grant();
    let _origin = game.origin(&["live"]);
    push_as_ci(&game, "6.6");
    let said = game.json("revoke ci --stop-only");
    assert_eq!((&said["withdrawn"], &said["reissued"]), (&json!(["6.6"]), &json!([])));
    assert_eq!(game.json("revoke ci")["reissued"], json!([]));
    game.update("live").expect_failure(11, "revoked a key");
    game.succeed("promote 1.0 --to live");
    game.assert_gives("live", "1.0");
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
        let old = game.json("list")["channels"]["live"]["live_patch"].clone();
        game.start("revoke ci").expect_failure(7, "run this again");
        let _origin = game.origin(&["live"]);
        if is_reissued {
            game.succeed("revoke ci");
        }
        let id = &old.as_str().unwrap()[..16];
        let key = "--publisher-key keys/publisher.key";
        game.succeed(&format!("withdraw www/releases/{id}/release.manifest --reason faulty {key}"));
        assert_eq!(game.json("revoke ci")["reissued"], json!([]));
        game.update("live").expect_failure(11, "faulty");
    }
}

#[test]
fn revoking_a_retired_owner_stops_the_origins_keys_that_follow_from_it() {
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
    let advice = format!("revoke {}", old.id());
    let ended = launch.command(&handover).output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(ended.status.success() && said.contains(&advice), "{said}");

    let _origin = follower(&launch, 1);
    launch.succeed(&format!("{advice} {LIVE} {new_key}"));
    let after = ledger(&launch, LIVE);
    assert!(after.keys().revoked.contains(&derived) && after.withdrawal(early.id()).is_some());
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
    game.succeed("revoke ci");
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
    game.succeed("revoke ci");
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
fn a_handover_says_how_to_sign_a_granted_keys_live_release_again() {
    for promotion in ["promote 1.1 --to live", "promote 1.0 --to beta"] {
        let game = game_with_a_grant();
        let _origin = game.origin(&["live", "beta"]);
        push_as_ci(&game, "1.1");
        game.succeed("identity --state new");
        let new_key = "--publisher-key new/identity.key";
        let handover = format!("{promotion} {new_key} --previous-key keys/publisher.key");
        let advice = format!("revoke {}", key_in(&game.launch, "ci.key"));
        game.start(&handover).expect_failure(5, &advice);
        game.succeed(&format!("{advice} {new_key}"));
        game.succeed(&handover);
        game.assert_gives("live", "1.1");
    }
}

#[test]
#[should_panic(expected = "known issue: an origin with no release opens no port")]
fn a_revocation_ends_once_the_origin_that_was_off_runs_with_its_new_key() {
    let game = game_with_a_grant();
    drop(game.origin(&["live"]));
    let line = format!("revoke {}", key_in(&game.launch, "keys/origin-0.key"));
    game.start(&line).expect_failure(7, "run this again");
    let mut origin = game.start_origin(&["live"]);
    let codes = [(); 3].map(|()| game.start(&line).end().0);
    let (code, errors) = origin.kill().end();
    assert_eq!(code, None, "the origin ended by itself: {errors}");
    assert!(codes.iter().all(|it| matches!(it, Some(0 | 7))), "{codes:?}");
    assert!(codes.contains(&Some(0)), "known issue: an origin with no release opens no port");
}

#[test]
#[should_panic(expected = "known issue: a handover stops a granted key's live release")]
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
    let (code, errors) = game.update("live").end();
    assert_ne!(
        code,
        Some(3),
        "known issue: a handover stops a granted key's live release: {errors}"
    );
    assert_eq!(code, Some(0), "{errors}");
}

#[test]
#[should_panic(expected = "known issue: a rerun of revoke takes the name's new key")]
fn a_revocation_that_is_run_again_spares_a_key_granted_meanwhile() {
    let game = game_with_a_grant();
    game.start("revoke ci").expect_failure(7, "run this again");
    // Refusing this grant would mend the bug too.
    game.start("grant ci --out next.key").end();
    let granted = game.json("list")["grants"].clone();
    let _origin = game.origin(&["live"]);
    game.succeed("revoke ci");
    let left = &game.json("list")["grants"];
    assert_eq!(left, &granted, "known issue: a rerun of revoke takes the name's new key");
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
