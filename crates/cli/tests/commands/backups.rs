//! Backups of a release's `--out`, beside it and apart from it.

use std::fs;

use crate::channels::{origin, update};
use crate::harness::{Launch, Process};
use crate::only_a_yes::waits;
use crate::promotions::{LIVE, copy_of, follower, promotion, releases};
use crate::studio_changes::is_withdrawn;
use crate::update_faults::{can_run, under};

const FIRST: &str = "r1/public/release.manifest";

/// Runs the command where these `folders` are mounted read-only.
fn with_read_only(launch: &Launch, folders: &str, line: &str) -> Process {
    let mount = "mount --bind $f $f && mount -o remount,bind,ro $f || exit 99";
    let script = format!("for f in {folders}; do {mount}; done; exec \"$0\" \"$@\"");
    under(&["unshare", "-rm", "sh", "-c", &script], &launch.command(line))
}

#[test]
fn a_backups_key_withdraws_from_the_original_and_from_its_sites() {
    for backup in ["backup", "backups/monday/r1"] {
        let launch = releases(1);
        launch.copy("r1", backup);
        launch.succeed(&promotion(1));
        launch.succeed(&promotion(1).replace("www", "asia"));
        let _origin = follower(&launch, 1);
        launch.succeed(&format!("withdraw {LIVE} --publisher-key {backup}/publisher.key"));
        assert!(is_withdrawn(&launch, FIRST));
        assert!(is_withdrawn(&launch, &copy_of(&launch, 1).replace("www", "asia")));
    }
}

#[test]
fn a_rehearsal_in_a_copy_of_the_whole_tree_leaves_the_original_alone() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    ["r1", "www"].iter().for_each(|it| launch.copy(it, &format!("trial/{it}")));
    let line = format!("withdraw trial/{LIVE} --publisher-key trial/r1/publisher.key");
    launch.fail(&line, 7, "no peer");
    assert!(is_withdrawn(&launch, &format!("trial/{FIRST}")));
    assert!(!is_withdrawn(&launch, FIRST) && !is_withdrawn(&launch, &copy_of(&launch, 1)));
}

#[test]
fn a_read_only_backup_fails_no_statement_whichever_key_is_given() {
    if !can_run("unshare -rm true") {
        return;
    }
    for keys in ["r1", "r2", "snapshot"] {
        let launch = releases(2);
        launch.succeed(&promotion(1));
        launch.copy("r1", "snapshot");
        let _origin = follower(&launch, 1);
        let release = format!("{LIVE} --release v1 --publisher-key {keys}/publisher.key");
        for command in ["amend --deadline 48h", "withdraw"] {
            with_read_only(&launch, "snapshot", &format!("{command} {release}")).expect_success();
        }
        assert!(is_withdrawn(&launch, FIRST));
        // With no other folder to take it, one of them is the original.
        with_read_only(&launch, "snapshot r1", &format!("withdraw {release}"))
            .expect_failure(1, "once it can be written");
    }
}

#[test]
fn a_site_that_only_a_backup_still_notes_can_be_given_up() {
    let launch = releases(2);
    launch.succeed(&promotion(1).replace("www", "staging"));
    launch.copy("r1", "backup");
    ["staging", "r1/copies.txt"].iter().for_each(|it| {
        fs::rename(launch.path(it), launch.path(&format!("{it}.gone"))).unwrap();
    });
    let _origin = origin(&launch, "r1/public", "");
    let line = format!("{FIRST} --publisher-key r2/publisher.key");
    if can_run("unshare -rm true") {
        for command in ["vouch", "vouch", "withdraw"] {
            with_read_only(&launch, "backup", &format!("{command} {line}")).expect_success();
            // A backup may leave out what is public.
            fs::remove_dir_all(launch.path("backup/public")).ok();
        }
    }
    launch.fail(&format!("withdraw {line}"), 7, "backup/copies.txt");
    launch.write("backup/copies.txt", "");
    launch.succeed(&format!("withdraw {line}"));
}

#[test]
fn a_backups_note_that_cannot_be_read_keeps_the_withdrawal_from_no_site() {
    let launch = releases(1);
    launch.copy("r1", "backup");
    ["www", "asia"].iter().for_each(|it| _ = launch.succeed(&promotion(1).replace("www", it)));
    let _origin = follower(&launch, 1);
    fs::create_dir(launch.path("backup/copies.txt")).unwrap();
    launch.fail(
        &format!("withdraw {LIVE} --publisher-key r1/publisher.key"),
        1,
        "backup/copies.txt",
    );
    assert!(is_withdrawn(&launch, FIRST));
    assert!(is_withdrawn(&launch, &copy_of(&launch, 1).replace("www", "asia")));
}

#[test]
fn rot_in_a_read_only_backup_holds_up_no_command() {
    if !can_run("unshare -rm true") {
        return;
    }
    let launch = releases(1);
    let _origin = origin(&launch, "r1/public", "");
    launch.copy("r1", "snapshot");
    launch.write("snapshot/public/release.manifest.statement", "rot");
    for line in [format!("vouch {FIRST} --publisher-key r1/publisher.key"), promotion(1)] {
        launch.fail(&line, 3, "snapshot");
        with_read_only(&launch, "snapshot", &line).expect_success();
    }
}

/// A backup that cannot be read may hold a withdrawal, so it only keeps a new origin from saying yes.
fn assert_an_origin_starts_beside(spoil: fn(&Launch)) {
    let launch = releases(1);
    drop(origin(&launch, "r1/public", "--state old"));
    launch.copy("r1", "backup");
    spoil(&launch);
    let old = origin(&launch, "r1/public", "--state old");
    update(&launch, FIRST, "").expect_success();
    drop(old);
    fs::remove_dir_all(launch.path("game")).unwrap();
    let _new = origin(&launch, "r1/public", "--state new");
    assert_eq!(waits(update(&launch, FIRST, "--ask-for 1s")), "origin_unsure");
    fs::remove_dir_all(launch.path("backup")).unwrap();
    launch.succeed(&format!("vouch {FIRST} --publisher-key r1/publisher.key"));
    update(&launch, FIRST, "").expect_success();
}

#[test]
fn a_backup_that_cannot_be_read_keeps_no_origin_from_starting() {
    assert_an_origin_starts_beside(|it| fs::create_dir(it.path("backup/copies.txt")).unwrap());
}

/// A pipe that nobody writes hangs its reader, as a dead share does.
#[test]
fn nor_does_one_that_hangs() {
    assert_an_origin_starts_beside(|it| {
        let made = std::process::Command::new("mkfifo").arg(it.path("backup/copies.txt")).status();
        assert!(made.unwrap().success());
    });
}

#[test]
fn a_backup_of_the_keys_alone_makes_no_backup_of_a_read_only_original() {
    if !can_run("unshare -rm true") {
        return;
    }
    let launch = releases(2);
    launch.succeed(&promotion(1));
    launch.copy("r1", "keys");
    fs::remove_dir_all(launch.path("keys/public")).unwrap();
    let _origin = follower(&launch, 1);
    with_read_only(
        &launch,
        "r1",
        &format!("withdraw {LIVE} --release v1 --publisher-key r2/publisher.key"),
    )
    .expect_failure(1, "once it can be written");
}

#[test]
fn a_later_copy_of_the_key_finds_a_site_that_was_noted_beside_an_earlier_one() {
    let launch = releases(3);
    launch.succeed(&promotion(1));
    let (_origin, copy) = (follower(&launch, 1), copy_of(&launch, 1));
    fs::remove_dir_all(launch.path("r1")).unwrap();
    let asia = LIVE.replace("www", "asia");
    launch.succeed(&format!(
        "promote {LIVE} --copy --channel {asia} --publisher-key r2/publisher.key"
    ));
    launch.succeed(&format!("withdraw {LIVE} --release v1 --publisher-key r3/publisher.key"));
    assert!(is_withdrawn(&launch, &copy.replace("www", "asia")));
}
