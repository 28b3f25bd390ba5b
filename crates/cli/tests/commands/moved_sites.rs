//! One channel whose file lies in several folders: a fresh checkout, a cache or a staging site.

use std::fs;

use patchswarm_runtime::files::read_key;
use patchswarm_trust::{ChangeId, ChannelFile, Draft};

use crate::channels::{assert_gives, pin, studio, update};
use crate::following::{expect, origin};
use crate::harness::{Launch, Process, free_port};
use crate::promotions::{channel_file, ledger, live};
use crate::updates::assert_holds;

const WWW: &str = "www/live.channel";
const COPY: &str = "copy/live.channel";

fn promotion(number: u8, channel: &str) -> String {
    format!("{} --same-channel", crate::channels::promotion(number, channel))
}

/// Promotes in one folder, while the other is a cache or a checkout that the command cannot write. So are the
/// releases' own folders, to which that one leads.
fn promote_past(launch: &Launch, line: &str, stale: &str) {
    let statements = (1..=3).map(|it| format!("r{it}/public/release.manifest.statement"));
    let files = statements.chain([stale.into()]).map(|it| launch.path(&it));
    let before = Vec::from_iter(files.map(|path| (fs::read(&path).ok(), path)));
    launch.succeed(line);
    for (bytes, path) in before {
        match bytes {
            Some(bytes) => fs::write(path, bytes).unwrap(),
            None => _ = fs::remove_file(path),
        }
    }
}

/// The first release is live on both, and then the second on the copy alone.
fn promote_on_a_copy(launch: &Launch) {
    launch.succeed(&promotion(1, WWW));
    launch.copy("www", "copy");
    promote_past(launch, &format!("{} --copy", promotion(2, COPY)), WWW);
}

fn serving_both(launch: &Launch, channels: &str) -> Process {
    let mut origin = origin(launch, channels, "");
    (1..=2).for_each(|number| expect(&mut origin, "progress", launch, number));
    origin
}

#[test]
fn a_promotion_in_a_fresh_checkout_reaches_a_player_whose_copy_is_stale() {
    let launch = studio("--open");
    promote_on_a_copy(&launch);
    launch.copy("copy/releases", "www/releases");
    let _origin = serving_both(&launch, COPY);
    update(&launch, WWW, "--ask-for 20s").expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn renew_refuses_a_copy_from_before_the_folder_moved() {
    let launch = studio("--open");
    promote_on_a_copy(&launch);
    let _origin = serving_both(&launch, COPY);
    launch.fail(&format!("renew {WWW} --key r1/renewal.key"), 5, "old copy");

    // After a rollback the old copy names the right release, and gets the latest ledger.
    promote_past(&launch, &promotion(1, COPY), WWW);
    let latest = ledger(&launch, COPY);
    launch.succeed(&format!("renew {WWW} --key r1/renewal.key"));
    assert!(ledger(&launch, WWW).follows(&latest));
}

#[test]
fn a_moved_site_takes_a_game_forward_that_it_no_longer_lists() {
    let launch = studio("--open");
    launch.succeed(&format!("{} --copy", promotion(2, WWW)));
    let first = origin(&launch, WWW, "");
    assert_gives(&launch, WWW, "v2");
    drop(first);
    fs::rename(launch.path("www"), launch.path("copy")).unwrap();
    for number in [1, 3] {
        launch.succeed(&format!("{} --copy --earlier 0", promotion(number, COPY)));
    }
    let _origin = origin(&launch, COPY, "");
    assert_gives(&launch, COPY, "v3");
}

#[test]
fn an_origin_behind_a_stale_cache_passes_on_a_rollback_that_it_had_from_another() {
    // The rollback is made in the usual folder, and then in another.
    for (fresh, stale) in [(WWW, COPY), (COPY, WWW)] {
        let port = free_port();
        let launch = studio(&format!("--open --origin localhost:{port}"));
        (1..=2).for_each(|it| _ = launch.succeed(&promotion(it, WWW)));
        launch.copy("www", "copy");
        promote_past(&launch, &promotion(1, fresh), stale);
        let ahead = serving_both(&launch, fresh);
        let line = format!("origin --follow {stale} --store other --key r1/origin-1.key --no-http");
        let options = format!("--json --listen 127.0.0.1:{port} {}", pin(&launch));
        let mut behind = Process::spawn(launch.command(&format!("{line} {options}")));
        expect(&mut behind, "superseded", &launch, 2);
        drop(ahead);
        update(&launch, stale, "--ask-for 20s").expect("superseded");
    }
}

#[test]
fn a_release_that_is_only_staged_leaves_the_live_one_to_its_players() {
    const STAGING: &str = "copy/staging.channel";
    let launch = studio("--open");
    launch.succeed(&promotion(1, WWW));
    launch.copy("www", "copy");
    launch.fail(&crate::channels::promotion(2, COPY), 2, "--same-channel");
    launch.succeed(&crate::channels::promotion(2, STAGING));
    assert_eq!(live(&launch, WWW), crate::following::id(&launch, 1));

    let mut both = serving_both(&launch, &format!("{WWW} {STAGING}"));
    assert_gives(&launch, WWW, "v1");
    both.terminate().expect_success();
    let _origin = origin(&launch, WWW, "");
    assert_gives(&launch, WWW, "v1");
}

#[test]
fn a_hotfix_on_a_copy_leaves_the_staged_release_to_nobody() {
    let launch = studio("--open");
    launch.succeed(&promotion(1, WWW));
    ["copy", "cache"].iter().for_each(|it| launch.copy("www", it));
    promote_past(&launch, &format!("{} --copy", promotion(3, WWW)), COPY);
    promote_past(&launch, &format!("{} --copy", promotion(2, COPY)), WWW);
    // The player can find both manifests, so only the ledger keeps the staged release from it.
    ["www", "copy"].iter().for_each(|it| launch.copy(&format!("{it}/releases"), "cache/releases"));
    let _origin = serving_both(&launch, &format!("{COPY} {WWW}"));
    update(&launch, "cache/live.channel", "--ask-for 1s").end();
    assert!(!launch.has("game/version") || launch.read("game/version") == [2]);
}

/// Whether a game that has taken a rollback by the copy keeps it, once only the first place and its origin answer.
fn keeps_a_rollback(is_begun_anew: bool) -> bool {
    let launch = studio("--open");
    (1..=2).for_each(|it| _ = launch.succeed(&promotion(it, WWW)));
    (!is_begun_anew).then(|| launch.copy("www", "copy"));
    promote_past(&launch, &promotion(1, COPY), WWW);
    let mut fresh = origin(&launch, COPY, "");
    assert_gives(&launch, COPY, "v1");
    fresh.terminate().expect_success();
    fs::remove_dir_all(launch.path("store")).unwrap();
    launch.reboot();
    let _stale = serving_both(&launch, WWW);
    update(&launch, WWW, "--ask-for 20s").end();
    launch.read("game/version") == [1]
}

#[test]
fn a_game_keeps_a_rollback_that_was_made_in_a_fresh_checkout() {
    assert!(keeps_a_rollback(false));
}

#[test]
fn a_game_keeps_a_rollback_that_began_its_channel_anew() {
    assert!(keeps_a_rollback(true));
}

/// How an update by this release's own manifest ends, while the second is live on a channel of the same name.
fn update_beside_a_channel_named_as_a_manifest(number: u8) -> Option<i32> {
    let launch = studio("--open");
    (1..=2).for_each(|it| _ = launch.succeed(&promotion(it, WWW)));
    let made = channel_file(&launch, WWW);
    let mut draft = Draft::after(&made.ledger, ChangeId([1; 16]));
    draft.set_channel("release.manifest", made.ledger.channel("live.channel").unwrap().clone());
    let key = read_key(&launch.path("r1/publisher.key")).unwrap();
    let ledger = draft.sign(&key, made.ledger.signed_ms()).unwrap();
    launch.write("www/release.manifest", ChannelFile { ledger, ..made }.to_bytes().unwrap());
    let _origin = serving_both(&launch, "www/release.manifest");
    update(&launch, &format!("r{number}/public/release.manifest"), "").end().0
}

#[test]
fn a_channel_that_is_named_as_a_manifest_lets_its_live_releases_pass() {
    assert_eq!(update_beside_a_channel_named_as_a_manifest(2), Some(0));
}

/// See journal/bugs/a-channel-called-release-manifest-bans-every-manifest.md.
#[test]
#[should_panic(expected = "known issue: the name bars other releases")]
fn a_channel_that_is_named_as_a_manifest_lets_another_releases_pass() {
    let code = update_beside_a_channel_named_as_a_manifest(1);
    assert_eq!(code, Some(0), "known issue: the name bars other releases");
}
