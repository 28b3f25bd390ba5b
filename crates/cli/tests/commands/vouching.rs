//! An origin that has only a copy of `public/` confirms nothing after a boot, until the studio has vouched.

use std::fs;
use std::process::Command;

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
fn the_publishers_vouch_outlasts_a_restart_but_no_reboot() {
    let launch = imaged("");
    let mut origin = on_machine(&launch, "first", 0, launch.port);
    launch.fail(&format!("vouch {MANIFEST} --publisher-key first.key"), 4, "did not sign");
    launch.succeed(&format!("vouch {AS_PUBLISHER}"));
    origin.kill().end();
    launch.fail(&format!("vouch {AS_PUBLISHER}"), 7, &format!(":{}", launch.port));
    let origin = on_machine(&launch, "first", 0, launch.port);
    update(&launch, "game", "").expect_success();
    drop(origin);
    launch.reboot();
    let _origin = on_machine(&launch, "first", 0, launch.port);
    assert_eq!(waits(update(&launch, "other", "--ask-for 1s")), "origin_unsure");
}

#[test]
fn a_sure_origin_makes_no_other_sure() {
    let port = free_port();
    let launch = imaged(&format!("--origin localhost:{port}"));
    let first = on_machine(&launch, "first", 0, launch.port);
    let second = on_machine(&launch, "second", 1, port);
    assert_eq!(waits(update(&launch, "game", "--ask-for 1s")), "origin_unsure");
    launch.succeed(&format!("vouch {AS_PUBLISHER}"));
    drop(second);
    let _third = on_machine(&launch, "third", 1, port);
    update(&launch, "game", "").expect_success();
    drop(first);
    assert_eq!(waits(update(&launch, "other", "--ask-for 1s")), "origin_unsure");
}

#[test]
fn an_origin_that_trusts_its_disk_needs_no_vouch_and_keeps_a_withdrawal() {
    let launch = imaged("");
    launch.copy("pub2/origin-0.key", "first.key");
    let origin = start(&launch, "first", "first.key --trust-disk", launch.port);
    update(&launch, "game", "").expect_success();
    launch.succeed(&format!("withdraw {AS_PUBLISHER} --reason crashes"));
    drop(origin);
    launch.reboot();
    let _origin = start(&launch, "first", "first.key --trust-disk", launch.port);
    update(&launch, "other", "").expect_failure(11, "crashes");
}

#[test]
#[cfg(target_os = "linux")]
fn a_user_with_no_runtime_folder_stays_sure_across_a_restart_too() {
    use std::os::unix::process::CommandExt;

    const NOBODY: u32 = 65534;
    if !rustix::process::geteuid().is_root() {
        return crate::skip("only root can become another user");
    }
    let launch = imaged("");
    launch.copy("image", "home/public");
    launch.copy("pub2/origin-0.key", "home/key");
    fs::copy(crate::harness::BINARY, launch.path("home/patchswarm")).unwrap();
    let given =
        Command::new("chown").args(["-R", &NOBODY.to_string()]).arg(launch.path("home")).status();
    fs::set_permissions(launch.path(""), std::os::unix::fs::PermissionsExt::from_mode(0o755))
        .unwrap();
    assert!(given.unwrap().success());
    let start = || {
        let mut command = Command::new(launch.path("home/patchswarm"));
        command.current_dir(launch.path("home")).env_clear().uid(NOBODY).gid(NOBODY);
        command.args(
            "origin public/release.manifest public --key key --no-http --json --listen".split(' '),
        );
        command.arg(format!("127.0.0.1:{}", launch.port));
        let mut origin = Process::spawn(command);
        origin.expect("started");
        origin
    };
    let origin = start();
    launch.succeed(&format!("vouch {AS_PUBLISHER}"));
    drop(origin);
    let _origin = start();
    update(&launch, "game", "").expect_success();
    fs::remove_dir_all(format!("/dev/shm/patchswarm-{NOBODY}")).unwrap();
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

/// Checks that the origin waits once `restore` has put back its `backup` from before a withdrawal, on that `machine`.
fn assert_waits_after_a_restore(machine: &str, restore: impl Fn(&Launch)) {
    let launch = imaged("");
    let origin = on_machine(&launch, "first", 0, launch.port);
    launch.succeed(&format!("vouch {AS_PUBLISHER}"));
    drop(origin);
    copy(&launch, "first", "backup");
    let origin = on_machine(&launch, "first", 0, launch.port);
    launch.succeed(&format!("withdraw {AS_PUBLISHER}"));
    drop(origin);
    restore(&launch);
    let _origin = on_machine(&launch, machine, 0, launch.port);
    assert_eq!(waits(update(&launch, "game", "--ask-for 1s")), "origin_unsure");
}

fn put_the_backup_in_place(launch: &Launch) {
    fs::remove_dir_all(launch.path("first")).unwrap();
    fs::rename(launch.path("backup"), launch.path("first")).unwrap();
}

#[test]
fn a_lone_origin_that_is_restored_from_a_backup_says_no_yes() {
    assert_waits_after_a_restore("backup", |_| ());
}

#[test]
fn nor_does_one_that_is_restored_in_place() {
    assert_waits_after_a_restore("first", put_the_backup_in_place);
}

#[test]
fn a_lone_origin_that_is_restored_from_a_snapshot_says_no_yes() {
    assert_waits_after_a_restore("first", |launch| {
        put_the_backup_in_place(launch);
        launch.reboot();
    });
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
