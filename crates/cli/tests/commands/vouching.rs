//! An origin on a new machine says no yes until somebody who would know of a withdrawal has vouched.

use std::fs;
use std::path::PathBuf;

use crate::harness::{Launch, Process, free_port};
use crate::only_a_yes::waits;
use crate::update_faults::copy;
use crate::updates::{MANIFEST, release, released};

const AS_PUBLISHER: &str = "pub2/public/release.manifest --publisher-key pub2/publisher.key";

/// A release whose public folder has been copied to `image`, from which machines are set up.
pub(crate) fn imaged(options: &str) -> Launch {
    let launch = released(&format!("--open {options}"));
    launch.copy("pub2/public", "image");
    launch
}

fn start(launch: &Launch, machine: &str, key: &str, port: u16) -> Process {
    launch.copy("image", &format!("{machine}/public"));
    let line = format!("origin {machine}/public/release.manifest {machine}/public --key {key}");
    let options = format!("--state {machine}/state --no-http --json --listen 127.0.0.1:{port}");
    let mut origin = Process::spawn(launch.command(&format!("{line} {options}")));
    origin.expect("started");
    origin
}

/// It has its own key, and no other.
pub(crate) fn on_machine(launch: &Launch, machine: &str, index: u8, port: u16) -> Process {
    launch.copy(&format!("pub2/origin-{index}.key"), &format!("{machine}.key"));
    start(launch, machine, &format!("{machine}.key"), port)
}

pub(crate) fn update(launch: &Launch, install: &str, options: &str) -> Process {
    launch.start(&format!("update image/release.manifest --install {install} {options}"))
}

#[test]
fn a_lone_origin_on_a_new_machine_says_no_yes_to_what_the_last_one_was_told_is_withdrawn() {
    let launch = imaged("");
    let first = on_machine(&launch, "first", 0, launch.port);
    launch.succeed(&format!("withdraw {AS_PUBLISHER} --reason crashes"));
    drop(first);
    let _second = on_machine(&launch, "second", 0, launch.port);
    assert_eq!(waits(update(&launch, "game", "--ask-for 1s")), "origin_unsure");
    launch.fail(&format!("vouch {AS_PUBLISHER}"), 11, "crashes");
    update(&launch, "game", "").expect_failure(11, "crashes");
}

#[test]
fn the_publishers_vouch_outlasts_a_restart() {
    let launch = imaged("");
    let mut origin = on_machine(&launch, "first", 0, launch.port);
    launch.fail(&format!("vouch {MANIFEST} --publisher-key first.key"), 4, "did not sign");
    launch.succeed(&format!("vouch {AS_PUBLISHER}"));
    origin.kill().end();
    launch.fail(&format!("vouch {AS_PUBLISHER}"), 7, &format!(":{}", launch.port));
    let _origin = on_machine(&launch, "first", 0, launch.port);
    update(&launch, "game", "").expect_success();
}

#[test]
fn an_origin_vouches_for_another_only_if_it_says_yes_itself() {
    let port = free_port();
    let launch = imaged(&format!("--origin localhost:{port}"));
    let first = on_machine(&launch, "first", 0, launch.port);
    let second = on_machine(&launch, "second", 1, port);
    assert_eq!(waits(update(&launch, "game", "--ask-for 1s")), "origin_unsure");
    launch.succeed(&format!("vouch {AS_PUBLISHER}"));
    drop(second);
    let mut third = on_machine(&launch, "third", 1, port);
    third.wait_until(|_| vouch_note(&launch, "third").exists());
    drop(first);
    update(&launch, "game", "").expect_success();
}

#[test]
fn an_origin_whose_key_lies_in_the_studios_folder_finds_a_withdrawal_there() {
    let launch = imaged("");
    let first = start(&launch, "first", "pub2/origin-0.key", launch.port);
    launch.succeed(&format!("withdraw {AS_PUBLISHER} --reason crashes"));
    drop(first);
    let _second = start(&launch, "second", "pub2/origin-0.key", launch.port);
    update(&launch, "game", "").expect_failure(11, "crashes");
}

#[test]
fn no_folder_stands_for_a_vouch_but_the_one_that_release_wrote_for_that_release() {
    let launch = imaged("");
    fs::create_dir(launch.path("accounts")).unwrap();
    for key in ["admission.key", "origin-0.key"] {
        launch.copy(&format!("pub2/{key}"), &format!("accounts/{key}"));
    }
    release(&launch, "v1", "--open --keys pub2 --out other --force");
    for (machine, key) in [("accounts", "accounts/origin-0.key"), ("new", "other/origin-0.key")] {
        let _origin = start(&launch, machine, key, launch.port);
        assert_eq!(waits(update(&launch, "game", "--ask-for 1s")), "origin_unsure");
    }
}

/// Returns the exit code of an update, once the origin runs from what `back_up` made before a withdrawal.
fn after_a_restore(back_up: impl Fn(&Launch)) -> Option<i32> {
    let launch = imaged("");
    let origin = on_machine(&launch, "first", 0, launch.port);
    launch.succeed(&format!("vouch {AS_PUBLISHER}"));
    drop(origin);
    back_up(&launch);
    let origin = on_machine(&launch, "first", 0, launch.port);
    launch.succeed(&format!("withdraw {AS_PUBLISHER}"));
    drop(origin);
    let _origin = on_machine(&launch, "backup", 0, launch.port);
    update(&launch, "game", "--ask-for 1s").end().0
}

fn vouch_note(launch: &Launch, machine: &str) -> PathBuf {
    let id = patchswarm_runtime::files::read_manifest(&launch.path(MANIFEST)).unwrap().id();
    launch.path(&format!("{machine}/state/{id}.vouched"))
}

#[test]
fn a_lone_origin_that_is_restored_from_a_backup_says_no_yes() {
    assert_eq!(after_a_restore(|it| copy(it, "first", "backup")), Some(13));
}

/// As `rsync --delete` does, which leaves alone a file that is as it was.
#[test]
fn nor_does_one_that_is_restored_in_place() {
    let launch = imaged("");
    let origin = on_machine(&launch, "first", 0, launch.port);
    launch.succeed(&format!("vouch {AS_PUBLISHER}"));
    drop(origin);
    copy(&launch, "first", "backup");
    let origin = on_machine(&launch, "first", 0, launch.port);
    launch.succeed(&format!("withdraw {AS_PUBLISHER}"));
    drop(origin);
    fs::rename(vouch_note(&launch, "first"), vouch_note(&launch, "backup")).ok();
    let _origin = on_machine(&launch, "backup", 0, launch.port);
    assert_eq!(waits(update(&launch, "game", "--ask-for 1s")), "origin_unsure");
}

#[test]
fn nor_does_one_that_goes_back_to_the_state_folder_that_it_had_before_it_followed() {
    let launch = imaged("");
    launch.copy("image", "server/public");
    launch.copy("pub2/origin-0.key", "server/key");
    let start = |line: &str| {
        let line = format!(
            "origin {line} --key server/key --no-http --json --listen 127.0.0.1:{}",
            launch.port
        );
        let mut origin = Process::spawn(launch.command(&line));
        origin.expect("started");
        origin
    };
    let plain = "server/public/release.manifest server/public";
    let origin = start(plain);
    launch.succeed(&format!("vouch {AS_PUBLISHER}"));
    drop(origin);
    launch.succeed(&format!("promote {AS_PUBLISHER} --channel live.channel"));
    let origin = start("--follow live.channel --store server/store");
    launch.succeed(&format!("withdraw {AS_PUBLISHER}"));
    drop(origin);
    let _origin = start(plain);
    assert_eq!(waits(update(&launch, "game", "--ask-for 1s")), "origin_unsure");
}

/// A crash leaves one, and a copy of it would be as good as the original.
#[test]
fn an_empty_note_of_a_vouch_counts_for_nothing() {
    let launch = imaged("");
    drop(on_machine(&launch, "first", 0, launch.port));
    fs::write(vouch_note(&launch, "first"), []).unwrap();
    let origin = on_machine(&launch, "first", 0, launch.port);
    assert_eq!(waits(update(&launch, "game", "--ask-for 1s")), "origin_unsure");
    launch.succeed(&format!("vouch {AS_PUBLISHER}"));
    drop(origin);
    let _origin = on_machine(&launch, "first", 0, launch.port);
    update(&launch, "game", "").expect_success();
}

/// See journal/bugs/a-lone-origin-with-an-empty-disk-says-yes.md.
#[test]
#[should_panic(expected = "known issue: an old disk looks like a restart")]
fn a_lone_origin_that_is_restored_from_a_snapshot_says_no_yes() {
    let code = after_a_restore(|launch| {
        copy(launch, "first", "backup");
        // In a snapshot of a disk, it is the very same file.
        let [own, copied] = ["first", "backup"].map(|it| vouch_note(launch, it));
        fs::remove_file(&copied).and_then(|()| fs::hard_link(own, &copied)).unwrap();
    });
    assert_ne!(code, Some(0), "known issue: an old disk looks like a restart");
}
