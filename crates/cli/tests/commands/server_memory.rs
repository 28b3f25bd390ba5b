//! What a server still knows of withdrawals and culprits after restarts, other options and old disks.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::channels::{self, LIVE, add_release, promote, studio};
use crate::evidence::convict_in_release;
use crate::following::{expect, hand_over, id, origin};
use crate::harness::{Launch, Process};
use crate::only_a_yes::waits;
use crate::web::{reply, scripted};

/// Copies that release's manifest alone, so that no statement is found beside it.
fn bare_manifest(launch: &Launch, number: u8, folder: &str) -> String {
    fs::create_dir_all(launch.path(folder)).unwrap();
    let path = format!("{folder}/{number}.manifest");
    launch.copy(&format!("r{number}/public/release.manifest"), &path);
    path
}

/// Only the origins hear of it, and not their sources. The command then fails, and the withdrawal holds all the same.
fn withdraw(launch: &Launch, number: u8, key: &str) {
    let manifest = bare_manifest(launch, number, "far/office");
    launch.copy(key, "far/office/key");
    let line = format!("withdraw {manifest} --publisher-key far/office/key");
    launch.fail(&line, 7, "does not find the change");
}

fn update(launch: &Launch, number: u8, options: &str) -> Process {
    fs::remove_dir_all(launch.path("player")).ok();
    let manifest = bare_manifest(launch, number, "player");
    launch.start(&format!("update {manifest} --install player/game {options}"))
}

#[track_caller]
fn assert_is_told(launch: &Launch, number: u8) {
    update(launch, number, "").expect_failure(11, "withdrawn");
}

fn following(launch: &Launch, live: u8, options: &str) -> Process {
    let mut origin = origin(launch, LIVE, options);
    expect(&mut origin, "started", launch, live);
    origin
}

#[test]
fn an_origin_that_begins_to_follow_keeps_its_withdrawals() {
    for state in ["--state state", ""] {
        let launch = studio("--open");
        promote(&launch, 1, "");
        launch.copy("r1/public", "server/public");
        let first = channels::origin(&launch, "server/public", state);
        withdraw(&launch, 1, "r1/publisher.key");
        drop(first);
        let _second = following(&launch, 1, state);
        assert_is_told(&launch, 1);
    }
}

/// Only the game's memory has the withdrawal of a release that the origin does not serve. After a kill just behind
/// the receipt, that is so for the served release too.
#[test]
fn an_origin_that_begins_to_follow_keeps_its_memory_of_the_game() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    launch.copy("r1/public", "server/public");
    let first = channels::origin(&launch, "server/public", "");
    withdraw(&launch, 2, "r1/publisher.key");
    drop(first);
    let mut second = following(&launch, 1, "");
    assert_is_told(&launch, 2);
    second.terminate().expect_success();
    fs::remove_dir_all(launch.path("r1/origin-0.key.state")).unwrap();
    let _third = following(&launch, 1, "");
    assert_is_told(&launch, 2);
}

#[test]
fn a_culprit_outlasts_the_change_to_following_and_the_dropping_of_its_release() {
    let launch = studio("");
    convict_in_release(&launch, "r1", "state");
    promote(&launch, 1, "");
    let mut origin = following(&launch, 1, "--state state");
    assert_eq!(origin.expect("progress")["expelled"], 1);
    promote(&launch, 2, "--earlier 0");
    expect(&mut origin, "dropped", &launch, 1);
    promote(&launch, 1, "--earlier 0");
    expect(&mut origin, "dropped", &launch, 2);
    assert_eq!(origin.expect("progress")["expelled"], 1);
    assert_eq!(fs::read_dir(launch.path("state/also")).unwrap().count(), 1);
}

#[test]
fn either_the_state_folder_or_the_store_is_enough_to_know_of_a_withdrawal() {
    for lost in ["state", "store"] {
        let launch = studio("--open");
        promote(&launch, 1, "");
        let mut first = following(&launch, 1, "--state state");
        withdraw(&launch, 1, "r1/publisher.key");
        first.terminate().expect_success();
        fs::remove_dir_all(launch.path(lost)).unwrap();
        let _second = following(&launch, 1, "--state state");
        assert_is_told(&launch, 1);
    }
}

#[test]
fn a_new_keys_withdrawal_is_told_after_a_restart_under_the_first_keys_pin() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    hand_over(&launch);
    add_release(&launch, 4, "--open --keys r1 --publisher-key new/identity.key");
    let by_new_key = |number: u8, options: &str| {
        let line = format!("promote r{number}/public/release.manifest --channel {LIVE}");
        launch.succeed(&format!("{line} --publisher-key new/identity.key {options}"));
    };
    by_new_key(4, "");
    let mut first = following(&launch, 4, "");
    withdraw(&launch, 4, "new/identity.key");
    by_new_key(1, "--earlier 0");
    expect(&mut first, "dropped", &launch, 4);
    drop(first);
    let _second = following(&launch, 1, "");
    assert_is_told(&launch, 4);
}

#[test]
fn an_origin_takes_the_withdrawal_of_a_release_that_it_has_dropped_or_never_had() {
    let launch = studio("--open");
    promote(&launch, 2, "");
    let mut first = following(&launch, 2, "");
    promote(&launch, 1, "--earlier 0");
    expect(&mut first, "dropped", &launch, 2);
    [2, 3].into_iter().for_each(|number| withdraw(&launch, number, "r1/publisher.key"));
    drop(first);
    let _second = channels::origin(&launch, "r1/public", "--state store/state");
    [2, 3].into_iter().for_each(|number| assert_is_told(&launch, number));
}

/// As after a kill between the receipt and the copy.
#[test]
fn a_withdrawal_that_only_a_releases_own_state_has_outlasts_the_release() {
    let launch = studio("--open");
    promote(&launch, 2, "");
    let mut first = following(&launch, 2, "");
    withdraw(&launch, 2, "r1/publisher.key");
    expect(&mut first, "withdrawn", &launch, 2);
    drop(first);
    for copy in ["store/games", "store/state/games"] {
        fs::remove_dir_all(launch.path(copy)).unwrap();
    }
    promote(&launch, 1, "--earlier 0");
    fs::remove_dir_all(launch.path("store/channels")).unwrap();
    let _second = following(&launch, 1, "");
    assert_is_told(&launch, 2);
}

#[test]
fn a_restarted_origin_tells_of_withdrawals_while_it_copies_its_only_release() {
    let launch = studio("--open");
    let (root, hangs) = (launch.path(""), Arc::new(AtomicBool::new(false)));
    let is_hanging = hangs.clone();
    let site = scripted(move |path, caller| match fs::read(root.join(&path[1..])) {
        Ok(_) if path.contains("objects") && is_hanging.load(Ordering::SeqCst) => {
            std::io::copy(caller, &mut std::io::sink()).ok();
        }
        Ok(bytes) => reply(caller, 200, &bytes),
        Err(_) => reply(caller, 404, b""),
    });
    promote(&launch, 1, "");
    let mut first = origin(&launch, &format!("{site}/{LIVE}"), "");
    expect(&mut first, "started", &launch, 1);
    withdraw(&launch, 3, "r1/publisher.key");
    drop(first);
    fs::remove_dir_all(launch.path("store/objects")).unwrap();
    hangs.store(true, Ordering::SeqCst);
    let mut second = origin(&launch, &format!("{site}/{LIVE}"), "");
    assert_is_told(&launch, 3);
    second.terminate().expect_success();
}

#[test]
fn an_origin_says_no_yes_while_its_note_of_a_withdrawal_cannot_be_read() {
    let launch = studio("--open");
    let mut first = channels::origin(&launch, "r1/public", "--state first");
    withdraw(&launch, 1, "r1/publisher.key");
    first.expect("withdrawn");
    first.terminate().expect_success();
    let notes = ["r1", "r1/public"].map(|it| format!("{it}/{:.16}.withdrawn", id(&launch, 1)));
    let sound = launch.read(&notes[0]);
    // Not even root can read a folder as a file.
    for note in &notes {
        fs::remove_file(launch.path(note))
            .and_then(|()| fs::create_dir(launch.path(note)))
            .unwrap();
    }
    let mut second = channels::origin(&launch, "r1/public", "--state second");
    assert_eq!(waits(update(&launch, 1, "--ask-for 1s")), "origin_unsure");
    fs::remove_dir(launch.path(&notes[0])).unwrap();
    channels::replace(&launch, &notes[0], &sound);
    second.expect("withdrawn");
}

#[test]
fn an_origin_with_an_empty_disk_says_that_it_does_not_serve_a_release_that_was_rolled_back() {
    let launch = studio("--open");
    promote(&launch, 2, "");
    promote(&launch, 1, "--earlier 0");
    let _origin = following(&launch, 1, "");
    let mirror = format!("--mirror {}/r2/public/", crate::uploads::site(&launch));
    assert_eq!(waits(update(&launch, 2, &format!("{mirror} --ask-for 1s"))), "not_served");
}

#[test]
fn an_origin_without_a_store_keeps_another_releases_withdrawal() {
    let launch = studio("--open");
    let first = channels::origin(&launch, "r2/public", "");
    withdraw(&launch, 1, "r1/publisher.key");
    assert_is_told(&launch, 1);
    drop(first);
    let _second = channels::origin(&launch, "r3/public", "");
    assert_is_told(&launch, 1);
}

/// As an earlier program kept it, or this one before a crash.
fn leave_only_the_releases_own_state(launch: &Launch, number: u8) {
    promote(launch, number, "");
    let mut first = following(launch, number, "--state state");
    withdraw(launch, number, "r1/publisher.key");
    expect(&mut first, "withdrawn", launch, number);
    drop(first);
    fs::remove_dir_all(launch.path("store")).unwrap();
    fs::remove_dir_all(launch.path("state/games")).unwrap();
}

#[test]
fn such_a_withdrawal_outlasts_the_store_too() {
    let launch = studio("--open");
    leave_only_the_releases_own_state(&launch, 2);
    promote(&launch, 1, "--earlier 0");
    let _second = following(&launch, 1, "--state state");
    update(&launch, 2, "--ask-for 1s").expect_failure(11, "withdrawn");
}

#[test]
fn an_origin_that_can_write_nothing_tells_of_the_live_releases_withdrawal() {
    let launch = studio("--open");
    leave_only_the_releases_own_state(&launch, 1);
    let mut command = std::process::Command::new("sh");
    let line = format!("origin --follow {LIVE} --store store --state state --key r1/origin-0.key");
    let options = format!("--no-http --json --log-level off --listen 127.0.0.1:{}", launch.port);
    let script = format!("ulimit -f 0; exec \"$0\" {line} {options}");
    command.current_dir(launch.path("")).args(["-c", &script, crate::harness::BINARY]);
    let mut second = Process::spawn(command);
    second.expect("ended");
    let mirror = format!("--mirror {}/r1/public/", crate::uploads::site(&launch));
    update(&launch, 1, &format!("{mirror} --unconfirmed")).expect_failure(11, "withdrawn");
}

/// Leaves a withdrawal where a program from before ledgers kept it, and nowhere else.
fn archive_as_an_earlier_program(launch: &Launch, top: &str, number: u8) {
    let manifest = format!("r{number}/public/release.manifest");
    let folder = format!("{top}/withdrawn/{}", channels::pin(launch).replace("--publisher ", ""));
    fs::create_dir_all(launch.path(&folder)).unwrap();
    let withdrawal = crate::withdrawals::withdrawal_of(launch, &manifest, "r1/publisher.key");
    launch.write(&format!("{folder}/{}.statement", id(launch, number)), withdrawal);
}

#[test]
fn an_earlier_programs_withdrawals_are_taken_up_for_good() {
    for top in ["store", "store/state", "r1/origin-0.key.state"] {
        let launch = studio("--open");
        promote(&launch, 1, "");
        drop(following(&launch, 1, ""));
        archive_as_an_earlier_program(&launch, top, 2);
        let mut server = following(&launch, 1, "");
        assert_is_told(&launch, 2);
        server.terminate().expect_success();
        fs::remove_dir_all(launch.path(&format!("{top}/withdrawn"))).unwrap();
        let _server = following(&launch, 1, "");
        assert_is_told(&launch, 2);
    }
}

#[test]
fn withdrawals_that_could_not_be_read_at_the_start_are_told_once_they_can() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    drop(following(&launch, 1, ""));
    archive_as_an_earlier_program(&launch, "store", 2);
    let folder = launch.path("store/withdrawn");
    fs::rename(&folder, folder.with_extension("away")).unwrap();
    std::os::unix::fs::symlink(&folder, &folder).unwrap();
    let mut server = origin(&launch, LIVE, "");
    assert!(server.expect("channel_failed")["message"].as_str().unwrap().contains("withdrawn"));
    assert_eq!(server.count("started"), 0);
    fs::remove_file(&folder)
        .and_then(|()| fs::rename(folder.with_extension("away"), &folder))
        .unwrap();
    expect(&mut server, "started", &launch, 1);
    assert_is_told(&launch, 2);
}
