//! A site or a note that cannot be read may hold what a studio's command must know.

use std::fs;
use std::os::unix::fs::symlink;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::channels::{add_release, origin, update};
use crate::following::id;
use crate::harness::{Launch, Process};
use crate::only_a_yes::waits;
use crate::promotions::{LIVE, copy_of, follower, promotion, promotion_on, releases};
use crate::uploads::site;
use crate::web::scripted;

const FIRST: &str = "r1/public/release.manifest";
const SHARE: &str = "mnt/staging";

/// A link to itself fails every read, as a dead mount or a failing disk does.
fn spoil(launch: &Launch, path: &str) {
    unmount(launch, path);
    symlink(launch.path(path), launch.path(path)).unwrap();
}

fn unmount(launch: &Launch, path: &str) {
    fs::rename(launch.path(path), launch.path(&format!("{path}.away"))).unwrap();
}

/// The share is the site itself, and leaves its mount point.
fn empty(launch: &Launch, path: &str) {
    unmount(launch, path);
    fs::create_dir(launch.path(path)).unwrap();
}

const LOSSES: [fn(&Launch, &str); 3] = [spoil, unmount, empty];

fn mend(launch: &Launch, path: &str) {
    fs::remove_file(launch.path(path)).ok();
    fs::rename(launch.path(&format!("{path}.away")), launch.path(path)).unwrap();
}

fn staged() -> Launch {
    let launch = releases(2);
    launch.succeed(&promotion(1).replace("www", SHARE));
    launch
}

/// An origin with no source, on a machine of its own.
fn far_origin(launch: &Launch) -> Process {
    if !launch.has("far/away") {
        launch.copy("r1/public", "far/away/public");
        launch.copy("r1/origin-0.key", "far/away/key");
    }
    let line = "origin far/away/public/release.manifest far/away/public --key far/away/key --no-http --json";
    let mut origin =
        Process::spawn(launch.command(&format!("{line} --listen 127.0.0.1:{}", launch.port)));
    origin.expect("started");
    origin
}

/// The origin that is told runs on a machine of its own, which is then lost.
fn withdraw_apart(launch: &Launch, line: &str) {
    let _origin = far_origin(launch);
    launch.succeed(&format!("withdraw {line} --reason crashes"));
}

fn withdrawn_on_the_share() -> Launch {
    let launch = staged();
    fs::create_dir_all(launch.path("safe/keys")).unwrap();
    launch.copy("r1/publisher.key", "safe/keys/key");
    withdraw_apart(&launch, &format!("{SHARE}/live.channel --publisher-key safe/keys/key"));
    launch
}

#[test]
fn a_release_is_not_promoted_past_a_share_that_may_hold_its_withdrawal() {
    for lose in LOSSES {
        let launch = withdrawn_on_the_share();
        lose(&launch, SHARE);
        launch.fail(&promotion_on("www", 1), 7, "folders.txt");
        let _told = far_origin(&launch);
        launch.fail(&promotion_on("www", 1), 11, "crashes");
        assert!(!launch.has(LIVE) && !launch.has("www/objects"));
    }
}

#[test]
fn an_origin_in_the_studios_folder_gives_no_receipt_for_a_withdrawal_that_lies_only_on_a_share() {
    let launch = staged();
    fs::create_dir_all(launch.path("safe/keys")).unwrap();
    launch.copy("r1/publisher.key", "safe/keys/key");
    let told = origin(&launch, "r1/public", "");
    let line =
        format!("withdraw {SHARE}/live.channel --publisher-key safe/keys/key --reason crashes");
    launch.fail(&line, 7, "r1/public/release.manifest.statement");
    drop(told);
    let _new = origin(&launch, "r1/public", "--state new");
    launch.fail(&format!("vouch {FIRST} --publisher-key r1/publisher.key"), 11, "crashes");
    update(&launch, FIRST, "").expect_failure(11, "crashes");
}

#[test]
fn a_new_origin_in_the_studios_folder_confirms_no_release_that_a_dead_share_has_withdrawn() {
    for lose in LOSSES {
        let launch = withdrawn_on_the_share();
        lose(&launch, SHARE);
        let _origin = origin(&launch, "r1/public", "");
        assert_eq!(waits(update(&launch, FIRST, "--ask-for 1s")), "origin_unsure");
        let vouch = format!("vouch {FIRST} --publisher-key r1/publisher.key");
        launch.fail(&vouch, 7, "folders.txt");
        mend(&launch, SHARE);
        update(&launch, FIRST, "").expect_failure(11, "crashes");
        launch.fail(&vouch, 11, "crashes");
    }
}

#[test]
fn a_site_that_is_gone_holds_nobody_up_once_its_line_is_deleted() {
    let launch = staged();
    fs::remove_dir_all(launch.path(SHARE)).unwrap();
    let _origin = origin(&launch, "r1/public", "");
    assert_eq!(waits(update(&launch, FIRST, "--ask-for 1s")), "origin_unsure");
    let note = String::from_utf8(launch.read("r1/folders.txt")).unwrap();
    let kept = note.split_inclusive('\n').filter(|it| !it.contains(SHARE));
    launch.write("r1/folders.txt", String::from_iter(kept));
    update(&launch, FIRST, "").expect_success();
}

#[test]
fn neither_a_deleted_release_nor_a_site_that_never_had_this_one_holds_anybody_up() {
    let launch = staged();
    fs::remove_dir_all(launch.path("r2")).unwrap();
    let first = origin(&launch, "r1/public", "");
    update(&launch, FIRST, "").expect_success();
    drop(first);
    launch.succeed(&promotion_on("other", 1));

    unmount(&launch, SHARE);
    add_release(&launch, 3, "--open --keys r1");
    let _origin = origin(&launch, "r3/public", "--state third");
    update(&launch, "r3/public/release.manifest", "").expect_success();
}

#[test]
fn a_new_origin_in_the_studios_folder_stops_a_release_that_a_sound_share_has_withdrawn() {
    let launch = withdrawn_on_the_share();
    let _origin = origin(&launch, "r1/public", "");
    update(&launch, FIRST, "").expect_failure(11, "crashes");
}

#[test]
fn vouch_says_what_to_do_about_a_dead_share() {
    let launch = withdrawn_on_the_share();
    spoil(&launch, SHARE);
    let vouch = format!("vouch {FIRST} --publisher-key r1/publisher.key");
    launch.fail(&vouch, 7, "folders.txt");
    let _told = far_origin(&launch);
    launch.fail(&vouch, 11, "crashes");
}

#[test]
fn an_origin_that_has_read_the_share_stands_in_for_it_after_a_restart() {
    let launch = staged();
    origin(&launch, "r1/public", "").terminate().expect_success();
    unmount(&launch, SHARE);
    let _origin = origin(&launch, "r1/public", "");
    update(&launch, FIRST, "").expect_success();
    launch.succeed(&promotion_on("www", 1));
}

#[test]
fn a_site_that_was_lost_is_made_again_with_no_origin() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    fs::remove_dir_all(launch.path("www")).unwrap();
    let line = promotion(1).replace("r1/publisher", "r2/publisher");
    launch.fail(&line, 7, "--origins-down");
    launch.succeed(&format!("{line} --origins-down"));
    let _origin = follower(&launch, 1);
    launch.succeed(crate::promotions::RENEW);
}

#[test]
fn a_share_that_missed_a_withdrawal_is_no_source_for_a_promotion() {
    let launch = staged();
    unmount(&launch, SHARE);
    let told = far_origin(&launch);
    let line = format!("withdraw {FIRST} --publisher-key r1/publisher.key --reason crashes");
    launch.fail(&line, 7, "folders.txt");
    drop(told);
    mend(&launch, SHARE);
    let line = format!("promote {SHARE}/live.channel --copy --channel {LIVE} --same-channel");
    launch.fail(&format!("{line} --publisher-key r2/publisher.key"), 11, "crashes");
}

#[test]
fn a_withdrawal_by_url_reaches_another_copy_of_the_key_through_the_origin() {
    let launch = releases(1);
    fs::create_dir(launch.path("keys")).unwrap();
    launch.copy("r1/publisher.key", "keys/key");
    withdraw_apart(&launch, &format!("{}/{FIRST} --publisher-key keys/key", site(&launch)));
    let told = far_origin(&launch);
    launch.fail(&promotion(1), 11, "crashes");
    launch.fail(&format!("vouch {FIRST} --publisher-key r1/publisher.key"), 11, "crashes");
    drop(told);
    let _origin = origin(&launch, "r1/public", "");
    update(&launch, FIRST, "").expect_failure(11, "crashes");
}

#[test]
fn a_name_singles_out_no_release_while_another_cannot_be_read() {
    let launch = releases(1);
    add_release(&launch, 2, "--open --keys r1 --name v1");
    (1..=2).for_each(|it| _ = launch.succeed(&promotion(it)));
    let _origin = follower(&launch, 1);
    spoil(&launch, &copy_of(&launch, 1));
    let line = format!("withdraw {LIVE} --publisher-key r1/publisher.key --release");
    launch.fail(&format!("{line} v1"), 2, "does not single out");
    update(&launch, LIVE, "").expect_success();
    launch.succeed(&format!("{line} {}", id(&launch, 2)));
}

#[test]
fn a_move_fails_while_an_earlier_release_cannot_be_read() {
    let launch = releases(2);
    (1..=2).for_each(|it| _ = launch.succeed(&promotion(it)));
    let _origin = follower(&launch, 1);
    spoil(&launch, &copy_of(&launch, 1));
    let port = launch.port;
    let line =
        format!("amend {LIVE} --publisher-key r1/publisher.key --move-origin 0=127.0.0.1:{port}");
    launch.fail(&line, 1, &copy_of(&launch, 1));
    mend(&launch, &copy_of(&launch, 1));
    let said = launch.succeed(&line);
    let ledger = crate::channels::ledger_in(&launch.read(LIVE));
    let servers = ledger.servers(id(&launch, 1).parse().unwrap());
    assert!(servers.is_some_and(|it| it.origins == [format!("127.0.0.1:{port}")]), "{said}");
}

#[test]
fn a_retired_key_that_cannot_be_read_is_named() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    launch.succeed("identity --state new");
    let new = "--publisher-key new/identity.key";
    launch.succeed(&format!(
        "promote {FIRST} --copy --channel {LIVE} {new} --previous-key r1/publisher.key"
    ));
    spoil(&launch, "r1/publisher.key");
    launch.fail(&format!("withdraw {FIRST} {new}"), 1, "r1/publisher.key");
}

#[test]
fn a_release_is_not_made_past_a_file_of_its_base_that_cannot_be_read() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    spoil(&launch, "r1/public/release.manifest.statement");
    launch.fail(
        "release v1 --base r1 --out r2 --origin localhost:1",
        1,
        "release.manifest.statement",
    );
}

#[test]
fn an_object_that_cannot_be_looked_at_is_not_promoted() {
    let launch = releases(1);
    spoil(&launch, "r1/public/objects");
    launch.fail(&promotion(1).replace("--copy", ""), 1, "objects");
}

#[test]
fn withdraw_does_not_wait_out_a_mirror_that_hangs() {
    let calls = Arc::new(AtomicUsize::new(0));
    let count = calls.clone();
    let url = scripted(move |_, caller| {
        count.fetch_add(1, Ordering::Relaxed);
        std::io::copy(caller, &mut std::io::sink()).ok();
    });
    let launch = Launch::new(1000, "");
    add_release(&launch, 1, &format!("--open --mirror {url}"));
    launch.fail(&format!("withdraw {FIRST} --publisher-key r1/publisher.key"), 7, "no peer");
    // One for the objects' statement and one for the manifest's, and neither is tried again.
    assert!(calls.load(Ordering::Relaxed) <= 2, "{calls:?}");
}
