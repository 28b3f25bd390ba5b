//! With no named store only an origin confirms, and a withdrawal counts wherever it lies.

use std::fs;

use patchswarm_runtime::files::read_key;
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{ChangeId, ChannelFile, ChannelState, Draft, Hint};

use crate::channels::{self, LIVE, assert_gives, promote, studio, update};
use crate::following::{self, id};
use crate::harness::{Launch, Process};
use crate::only_a_yes::waits;
use crate::updates::assert_holds;
use crate::uploads::site;
use crate::withdrawals::withdrawal_of;

const FIRST: &str = "r1/public/release.manifest";

/// Copies the launch's releases and its channel as they are now, and returns that channel's URL.
fn cached(launch: &Launch) -> String {
    for name in ["r1/public", "r2/public", LIVE] {
        launch.copy(name, &format!("cache/{name}"));
    }
    format!("{}/cache/{LIVE}", site(launch))
}

/// Promotes this release, and lets it through to the cache, which goes on giving its old channel.
fn promote_behind_the_cache(launch: &Launch, number: u8) {
    promote(launch, number, "--copy");
    for name in ["releases", "objects"] {
        launch.copy(name, &format!("cache/{name}"));
    }
}

/// Gives the game to a new key. Returns a copy of the channel in which the old key has then promoted the
/// second release, as its thief would.
fn hand_over(launch: &Launch) -> Vec<u8> {
    let before = ChannelFile::from_bytes(&launch.read(LIVE)).unwrap();
    launch.succeed("identity --state next");
    let keys = "--publisher-key next/identity.key --previous-key r1/publisher.key";
    launch.succeed(&format!("promote {FIRST} --channel {LIVE} {keys}"));
    let (patch, mut draft) =
        (id(launch, 2).parse().unwrap(), Draft::after(&before.ledger, ChangeId([7; 16])));
    draft.set_channel(LIVE, ChannelState { live: Some(patch), ..ChannelState::default() });
    let ledger =
        draft.sign(&read_key(&launch.path("r1/publisher.key")).unwrap(), unix_ms()).unwrap();
    let hints = vec![Hint { patch, location: "r2/public/release.manifest".into() }];
    ChannelFile { ledger, hints }.to_bytes().unwrap()
}

/// Returns once it serves this release.
fn follower(launch: &Launch, number: u8) -> Process {
    let (mut origin, patch) = (following::origin(launch, LIVE, ""), id(launch, number));
    origin.wait_until(|it| it["event"] == "started" && it["patch"] == patch).unwrap();
    origin
}

/// The first release's withdrawal under its own name, in this folder.
fn write_second_copy(launch: &Launch, folder: &str) -> String {
    let name = format!("{folder}/withdrawn-{:.16}.statement", id(launch, 1));
    launch.write(&name, withdrawal_of(launch, FIRST, "r1/publisher.key"));
    name
}

#[test]
fn a_new_player_with_a_stale_channel_gets_the_release_that_was_rolled_back_to() {
    let launch = studio("--open");
    promote(&launch, 2, "");
    let stale = cached(&launch);
    promote_behind_the_cache(&launch, 1);
    let _origin = follower(&launch, 2);
    assert_gives(&launch, &stale, "v1");
}

#[test]
fn a_rollback_is_followed_though_the_channel_cannot_be_read_at_the_commit() {
    let launch = studio("--open");
    promote(&launch, 2, "");
    let mut player = update(&launch, &cached(&launch), "");
    player.expect("started");
    fs::remove_file(launch.path(&format!("cache/{LIVE}"))).unwrap();
    promote_behind_the_cache(&launch, 1);
    let _origin = follower(&launch, 2);
    player.expect_success();
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_game_that_seems_up_to_date_asks_an_origin_and_needs_none() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let (stale, origin) = (cached(&launch), follower(&launch, 1));
    assert_gives(&launch, &stale, "v1");
    drop(origin);
    promote_behind_the_cache(&launch, 2);
    assert_gives(&launch, &stale, "v1");
    let _origin = follower(&launch, 1);
    assert_gives(&launch, &stale, "v2");
}

#[test]
fn a_game_behind_a_stale_cache_goes_from_its_withdrawn_release_to_the_replacement() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let (stale, _origin) = (cached(&launch), follower(&launch, 1));
    assert_gives(&launch, &stale, "v1");
    promote_behind_the_cache(&launch, 2);
    launch.succeed(&format!("withdraw {FIRST} --publisher-key r1/publisher.key"));
    assert_gives(&launch, &stale, "v2");
}

/// Without `--copy`, only the channel's own file says where a release lies.
#[test]
fn a_game_is_not_called_up_to_date_because_its_successor_cannot_be_found() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let (stale, origin) = (cached(&launch), follower(&launch, 1));
    assert_gives(&launch, &stale, "v1");
    drop(origin);
    promote(&launch, 2, "");
    let _origin = follower(&launch, 1);
    update(&launch, &stale, "").expect_failure(3, "a cache may be behind");
}

#[test]
fn a_withdrawal_that_only_the_web_has_beats_an_origins_yes() {
    let launch = studio("--open");
    launch.copy("r1/public", "mirror");
    launch.write("mirror/objects.statement", withdrawal_of(&launch, FIRST, "r1/publisher.key"));
    let mut origin = channels::origin(&launch, "r1/public", "");
    origin.expect("progress");
    let line = format!("update {FIRST} --install v1 --mirror {}/mirror", site(&launch));
    launch.start(&line).expect_failure(11, "withdrawn");
}

#[test]
fn neither_the_folder_that_release_wrote_nor_an_upload_of_it_says_yes() {
    let launch = studio("--open");
    let line = format!("update {FIRST} --install game --mirror {}/r1/public", site(&launch));
    assert_eq!(waits(launch.start(&format!("{line} --ask-for 1s"))), "no_answer");
    assert!(!launch.has("game/pak"));

    let mut player = launch.start(&format!("update {FIRST} --install game --unconfirmed"));
    player.expect_success();
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_withdrawals_second_copy_counts_on_a_disk_and_on_the_web_whatever_the_first_file_is() {
    let launch = studio("--open");
    let firsts = [
        ("ledger", Some(channels::ledger_in(&promote(&launch, 1, "")).to_bytes())),
        ("other", Some(withdrawal_of(&launch, "r2/public/release.manifest", "r1/publisher.key"))),
        ("absent", None),
    ];
    for (folder, first) in firsts {
        fs::create_dir(launch.path(folder)).unwrap();
        launch.copy(FIRST, &format!("{folder}/manifest"));
        first.inspect(|it| launch.write(&format!("{folder}/manifest.statement"), it));
        write_second_copy(&launch, folder);
        for root in [".".into(), site(&launch)] {
            let line = format!("update {root}/{folder}/manifest --install v1 --unconfirmed");
            launch.fail(&format!("{line} {}", channels::pin(&launch)), 11, "withdrawn");
            fs::remove_dir_all(launch.path("v1/.patchswarm")).unwrap();
        }
    }
}

#[test]
fn a_second_copy_that_is_damaged_is_named() {
    let launch = studio("--open");
    let name = write_second_copy(&launch, "r1/public");
    launch.write(&name, &launch.read(&name)[..40]);
    launch.fail(&format!("update {FIRST} --install v1 --unconfirmed"), 3, &name);
}

#[test]
fn a_handover_that_comes_during_an_update_is_remembered() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let mut player = update(&launch, LIVE, "");
    player.expect("started");
    let thiefs = hand_over(&launch);
    let _origin = channels::origin(&launch, "r1/public", "");
    player.expect_success();
    launch.write(LIVE, thiefs);
    update(&launch, LIVE, "--unconfirmed").expect_failure(3, "handed over");
    assert_holds(&launch, "game", "v1");
}

/// See journal/bugs/a-lone-origin-with-an-empty-disk-says-yes.md.
#[test]
fn a_lone_follower_with_a_new_disk_and_a_stale_channel_says_no_yes() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let (stale, first) = (cached(&launch), follower(&launch, 1));
    launch.succeed(&format!("withdraw {FIRST} --publisher-key r1/publisher.key"));
    drop(first);
    fs::remove_dir_all(launch.path("store")).unwrap();
    let mut second = following::origin(&launch, &stale, "");
    second.expect("progress");
    assert_eq!(crate::only_a_yes::waits(update(&launch, &stale, "--ask-for 2s")), "origin_unsure");
}

#[test]
fn status_asks_for_an_update_until_the_install_has_noted_a_handover() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let _origin = channels::origin(&launch, "r1/public", "");
    update(&launch, LIVE, "").expect_success();
    let thiefs = hand_over(&launch);
    for is_up_to_date in [false, true] {
        let said = launch.succeed(&format!("status {LIVE} --install game --json"));
        assert!(said.contains(&format!("\"up_to_date\":{is_up_to_date}")), "{said}");
        update(&launch, LIVE, "").expect_success();
    }
    launch.write(LIVE, thiefs);
    update(&launch, LIVE, "--unconfirmed").expect_failure(3, "handed over");
    assert_holds(&launch, "game", "v1");
}
