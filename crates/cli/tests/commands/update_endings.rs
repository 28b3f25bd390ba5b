//! How an update ends when its web server, its peer or its release goes away under it.

use std::fs::{self, Permissions};
use std::io::Write;
use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use patchswarm_runtime::files;
use patchswarm_update::installed;

use crate::harness::{Launch, Process, free_port};
use crate::update_faults::{can_run, copy, fetch_everything, held_at, under, update};
use crate::updates::{self, MANIFEST, assert_holds, released};
use crate::web::{reply, scripted};

#[test]
fn a_rewrite_ends_though_its_manifest_is_no_longer_on_the_web() {
    assert_a_rewrite_ends_despite(404, |_| b"<html>".into(), (7, "404"));
}

#[test]
fn a_rewrite_ends_though_its_manifests_url_gives_a_web_page() {
    assert_a_rewrite_ends_despite(200, |_| b"<html>".into(), (7, "sign in"));
}

#[test]
fn a_rewrite_that_has_ended_before_its_url_fails_is_a_success() {
    assert_a_rewrite_ends(true, (404, true), |_| b"<html>".into(), (7, "404"));
}

#[test]
fn a_rewrite_ends_though_its_manifests_url_has_gone_back_to_an_older_release() {
    let older = |launch: &Launch| {
        updates::release(launch, "v1", "--out pub1 --open --keys pub2 --number 1 --force");
        launch.read("pub1/public/release.manifest")
    };
    assert_a_rewrite_ends_despite(200, older, (3, "older"));
}

/// Any other update fails with this code and advice, but leaves a whole game too.
fn assert_a_rewrite_ends_despite(
    status: u16,
    body: impl Fn(&Launch) -> Vec<u8>,
    failure: (i32, &str),
) {
    for is_same_url in [true, false] {
        assert_a_rewrite_ends(is_same_url, (status, false), &body, failure);
    }
}

/// If the answer `is_late`, it comes only once the game is whole.
fn assert_a_rewrite_ends(
    is_same_url: bool,
    (status, is_late): (u16, bool),
    body: impl Fn(&Launch) -> Vec<u8>,
    (code, advice): (i32, &str),
) {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let (manifest, is_up) = (launch.read(MANIFEST), Arc::new(AtomicBool::new(true)));
    let (serves, body) = (is_up.clone(), body(&launch));
    let game = launch.path("game");
    let is_whole = move || installed(&game).is_ok_and(|it| it.is_some_and(|it| it.ready));
    let url = scripted(move |path, caller| match serves.load(Ordering::SeqCst) {
        true if path == "/release" => reply(caller, 200, &manifest),
        true => reply(caller, 404, b""),
        false if path.ends_with(".statement") && body != b"<html>" => reply(caller, 404, b""),
        false => {
            while is_late && !is_whole() {
                std::thread::sleep(std::time::Duration::from_millis(100));
            }
            reply(caller, status, &body)
        }
    });
    let pin = files::read_manifest(&launch.path(MANIFEST)).unwrap().publisher();
    let line = |name: &str| {
        format!("update {url}/{name} --install game --publisher {pin} --max-disk 5MiB")
    };
    let origin = updates::origin(&launch, "");
    let fault = "strace -f -o trace -P position.new -e openat -e inject=openat:error=EIO";
    let first = launch.command(&format!("{} --listen 127.0.0.1:0", line("release")));
    assert_eq!(under(&fault.split(' ').collect::<Vec<_>>(), &first).end().0, Some(1));
    assert!(!launch.has("game/data/pak"));

    drop(origin);
    is_up.store(false, Ordering::SeqCst);
    match is_same_url {
        true => launch.start(&line("release")).expect_success(),
        false => launch.start(&line("another")).expect_failure(code, advice),
    }
    assert_holds(&launch, "game", "v2");
    launch.start(&line("release")).expect_failure(code, advice);
}

#[test]
fn a_withdrawal_ends_a_paused_update() {
    let launch = released("--open");
    let _origin = updates::origin(&launch, "");
    let (input, mut orders) = std::io::pipe().unwrap();
    let mut command = update(&launch, "--down-mbit 0.032 --json --commands");
    command.stdin(input);
    let mut player = Process::spawn(command);
    while player.expect("progress")["links"] == 0 {}
    writeln!(orders, r#"{{"command":"pause"}}"#).unwrap();
    player.expect("accepted");
    updates::withdraw_elsewhere(&launch, "");
    player.expect_failure(11, "withdrawn");
    assert_holds(&launch, "game", "v1");
}

/// The record says `v1`, so the delta is fetched ahead. The check then finds that none of it is needed.
fn updated_by_hand() -> Launch {
    let launch = released("--open");
    updates::release(&launch, "v1", "--out pub1 --open --number 1");
    launch
        .start("update pub1/public/release.manifest --install game --unconfirmed")
        .expect_success();
    copy(&launch, "v2/data", "game/data");
    copy(&launch, "v2/added", "game/added");
    launch
}

#[test]
fn a_ready_game_is_a_success_though_a_peer_that_was_not_needed_has_failed() {
    let (launch, taken) = (updated_by_hand(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let _origin = updates::origin(&launch, "");
    let listen = taken.local_addr().unwrap();
    launch.succeed(&format!("update {MANIFEST} --install game --listen {listen}"));
    assert_holds(&launch, "game", "v2");
}

#[test]
fn an_update_lingers_with_a_new_peer_after_one_has_failed() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    fetch_everything(&launch, "");
    let _origin = updates::origin(&launch, "");
    let taken = UdpSocket::bind(("127.0.0.1", free_port())).unwrap();
    let options = format!("--json --linger 1h --listen {}", taken.local_addr().unwrap());
    let mut player =
        Process::spawn(launch.command(&format!("update {MANIFEST} --install game {options}")));
    player.expect("saved");
    // Time for the first peer to fail.
    std::thread::sleep(std::time::Duration::from_millis(300));
    drop(taken);
    player.expect("started");
}

#[test]
fn a_peer_that_is_given_up_counts_too() {
    if !can_run("strace true") {
        return;
    }
    let launch = updated_by_hand();
    let _origin = updates::origin(&launch, "");
    let mut player = held_at(&launch, "statx", &["dropped"], "--json --down-mbit 0.032");
    while player.expect("progress")["totals"]["received_bytes"] == 0 {}
    assert_ne!(player.kill().expect("saved")["swarm_bytes"], 0);
}

#[test]
fn a_mode_that_cannot_be_set_is_found_out_before_a_rewrite() {
    let as_nobody = "setpriv --reuid 65534 --regid 65534 --clear-groups";
    let launch = released("--open");
    let program = update(&launch, "").get_program().display().to_string();
    if !can_run(&format!("{as_nobody} {program} --version")) {
        return;
    }
    launch.write("v1/tool", "a tool");
    launch.write("game/tool", "a tool");
    launch.write("v2/tool", "a tool");
    fs::set_permissions(launch.path("v2/tool"), Permissions::from_mode(0o755)).unwrap();
    fs::remove_dir_all(launch.path("pub2")).unwrap();
    updates::release(&launch, "v2", "--from v1 --out pub2 --open");
    let _origin = updates::origin(&launch, "");
    let script = "chmod a+rx . pub2 && chown -hR 65534 game && chown 0 game/tool";
    let given = Command::new("sh").args(["-c", script]).current_dir(launch.path("")).status();
    assert!(given.unwrap().success());

    let as_nobody: Vec<_> = as_nobody.split(' ').collect();
    under(&as_nobody, &update(&launch, "--max-disk 5MiB")).expect_failure(1, "tool");
    assert_holds(&launch, "game", "v1");
}
