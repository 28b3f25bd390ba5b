//! What comes between an update's download and its first change to the game.

use std::fs;
use std::io::Write;
use std::net::UdpSocket;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use patchswarm_runtime::files;
use serde_json::json;

use crate::harness::{Launch, PATIENCE, Process};
use crate::only_a_yes::origin_apart;
use crate::update_faults::{can_run, fetch_everything, held_at, meddled, update};
use crate::updates::{self, MANIFEST, assert_holds, released, withdraw_elsewhere};
use crate::web::{reply, scripted};
use crate::withdrawals::withdrawal_of;

fn withdraw(launch: &Launch) {
    launch.succeed(&format!("withdraw {MANIFEST} --publisher-key pub2/publisher.key"));
}

/// An update that has its download and has hashed the game. It goes on once it is killed.
fn held_before_the_commit(launch: &Launch, options: &str) -> Process {
    held_at(launch, "statx", &[".patchswarm/stage/trial"], options)
}

/// Pauses an update just before it changes the game, and resumes it after `meanwhile`, whose result
/// is kept until the end. It must then end with `code`, and leave the game as it was.
fn assert_a_pause_ends_with<T>(code: i32, meanwhile: impl Fn(&Launch) -> T) {
    if !can_run("strace true") {
        return;
    }
    for options in ["", "--max-disk 5MiB"] {
        let launch = released("--open");
        fetch_everything(&launch, options);
        let (input, mut orders) = std::io::pipe().unwrap();
        // That is when the update asks its mirror about a withdrawal.
        let pausing = Mutex::new(orders.try_clone().ok());
        let statement = launch.path("publishers.statement");
        let url = scripted(move |_, caller| {
            let Some(mut orders) = pausing.lock().unwrap().take() else {
                return reply(caller, 200, &fs::read(&statement).unwrap_or_default());
            };
            writeln!(orders, r#"{{"command":"pause"}}"#).unwrap();
            std::thread::sleep(Duration::from_secs(3));
            reply(caller, 404, b"");
        });
        let mut command =
            update(&launch, &format!("{options} --mirror {url} --json --commands --unconfirmed"));
        command.stdin(input);
        let mut player = Process::spawn(command);
        player.expect("accepted");
        std::thread::sleep(Duration::from_secs(5));

        let _kept = meanwhile(&launch);
        // A paused player may have heard of a withdrawal, and ended already.
        writeln!(orders, r#"{{"command":"resume"}}"#).ok();
        assert_eq!(player.end().0, Some(code), "{options}");
        assert_holds(&launch, "game", "v1");
    }
}

#[test]
fn a_game_that_is_started_during_a_pause_is_left_whole() {
    assert_a_pause_ends_with(6, |launch| fs::File::open(launch.path("game/dropped")).unwrap());
}

#[test]
fn a_release_that_is_withdrawn_during_a_pause_is_not_installed() {
    assert_a_pause_ends_with(11, |launch| {
        let origin = updates::origin(launch, "--no-http");
        withdraw_elsewhere(launch, "");
        origin
    });
}

#[test]
fn a_release_that_is_withdrawn_after_its_download_is_not_installed() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let _origin = updates::origin(&launch, "--no-http");
    let mut player = held_before_the_commit(&launch, "");
    withdraw_elsewhere(&launch, "");
    assert!(player.kill().end().1.contains("withdrawn"));
    assert_holds(&launch, "game", "v1");
}

/// It is held as it looks for open files, with its yes in hand, and has no peer that could be told.
#[test]
fn nor_is_one_that_is_withdrawn_during_a_sleep_after_the_yes() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    fetch_everything(&launch, "");
    let _origin = updates::origin(&launch, "--no-http");
    let (path, delay) =
        (["-P", "/proc", "-e", "openat"], "inject=openat:delay_enter=600000000:when=1");
    let strace = [&["strace", "-f", "-o", "trace", "-e", delay][..], &path].concat();
    let mut player = crate::update_faults::under(&strace, &update(&launch, "--json"));
    player.wait_until(|it| it["phase"] == "committing");
    std::thread::sleep(Duration::from_secs(4));
    withdraw_elsewhere(&launch, "");
    assert_eq!(player.kill().expect("error")["code"], 11);
    assert_holds(&launch, "game", "v1");
}

#[test]
fn one_that_is_withdrawn_in_the_middle_of_its_commit_is_finished_with_no_error() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let _origin = updates::origin(&launch, "--no-http");
    let mut player = held_at(&launch, "renameat2", &["data"], "--json");
    withdraw_elsewhere(&launch, "");
    player.expect("withdrawn");
    player.kill().end();
    assert_eq!((player.count("saved"), player.count("error")), (1, 0));
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_withdrawal_that_the_peer_cannot_store_is_heeded_all_the_same() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let id = files::read_manifest(&launch.path(MANIFEST)).unwrap().id();
    let draft = format!("game/.patchswarm/state/{id}.statement.new/in-the-way");
    fs::create_dir_all(launch.path(&draft)).unwrap();
    let origin = updates::origin(&launch, "--no-http");
    let mut player = held_before_the_commit(&launch, "--linger 1h --json");
    // The peer may have left the origin by now, having nothing more to ask of it.
    let contact = player.contact();
    withdraw_elsewhere(&launch, &contact);
    player.expect("withdrawn");
    drop(origin);
    assert!(player.kill().end().1.contains("withdrawn"));
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_mirror_that_fails_at_first_to_tell_an_update_is_asked_again() {
    let launch = released("--open");
    let (origin, file) = (updates::origin(&launch, "--no-http"), format!("{MANIFEST}.statement"));
    withdraw(&launch);
    drop(origin);
    let (statement, asked) = (launch.read(&file), AtomicU32::new(0));
    fs::remove_file(launch.path(&file)).unwrap();
    let url = scripted(move |_, caller| match asked.fetch_add(1, Ordering::SeqCst) {
        0 => reply(caller, 503, b""),
        _ => reply(caller, 200, &statement),
    });
    let line = format!("update {MANIFEST} --install v2 --mirror {url}");
    launch.start(&line).expect_failure(11, "withdrawn");
}

/// With an origin that never answers. Had the stop waited for it, the player would be told so.
#[test]
fn the_asking_comes_from_the_address_given_and_ends_at_a_stop() {
    let launch = released("--open");
    let origin = UdpSocket::bind(("127.0.0.1", launch.port)).unwrap();
    origin.set_read_timeout(Some(PATIENCE)).unwrap();
    let line = format!("update {MANIFEST} --install v2 --listen 127.0.0.2:0 --json");
    let mut player = Process::spawn(launch.command(&line));
    let (_, caller) = origin.recv_from(&mut [0; 2048]).unwrap();
    player.terminate().expect_failure(9, "resume");
    assert_eq!(caller.ip().to_string(), "127.0.0.2");
    assert_eq!(player.count("unconfirmed"), 0);
}

/// The file is not signed, so any mirror could make it up.
#[test]
fn a_damaged_file_on_a_mirror_stops_no_update_that_an_origin_says_yes_to() {
    let launch = released("--open");
    let _origin = updates::origin(&launch, "--no-http");
    Process::spawn(update(&launch, &format!("--mirror {}", damaged_mirror()))).expect_success();
    assert_holds(&launch, "game", "v2");
}

fn damaged_mirror() -> String {
    scripted(|path, caller| match path {
        "/objects.statement" => reply(caller, 200, b""),
        _ => reply(caller, 404, b""),
    })
}

#[test]
fn a_withdrawal_that_is_cut_short_stops_an_update_that_had_its_download_before() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let file = launch.path("upload");
    let url = scripted(move |path, caller| match fs::read(&file) {
        Ok(upload) if path == "/objects.statement" => reply(caller, 200, &upload),
        _ => reply(caller, 404, b""),
    });
    let origin = updates::origin(&launch, "--no-http");
    let mut player =
        held_before_the_commit(&launch, &format!("--mirror {url} --ask-for 1s --json"));
    drop(origin);
    launch.write("upload", &withdrawal_of(&launch, MANIFEST, "pub2/publisher.key")[..60]);
    assert_eq!(player.kill().expect("error")["code"], 13);
    assert_holds(&launch, "game", "v1");
}

/// Its NAT may let strangers in, as through a mapped port.
#[test]
fn a_last_look_calls_a_remembered_neighbour_though_that_is_behind_a_nat() {
    let launch = released("--open");
    let neighbour = UdpSocket::bind("127.0.0.1:0").unwrap();
    neighbour.set_read_timeout(Some(PATIENCE)).unwrap();
    let address = json!({
        "direct": neighbour.local_addr().unwrap(),
        "home": { "origin": 0, "symmetric": false, "ipv6": false },
    });
    let peer = files::read_key(&launch.path("pub2/admission.key")).unwrap().id();
    let resume = json!({
        "patch": files::read_manifest(&launch.path(MANIFEST)).unwrap().id(),
        "contacts": [{ "peer": peer, "address": address, "seeder": false }],
        "waited_ms": 0,
        "wall_ms": 0,
    });
    fs::create_dir_all(launch.path("v2/.patchswarm/state")).unwrap();
    launch.write("v2/.patchswarm/state/resume.json", resume.to_string());
    let _player = launch.start(&format!("update {MANIFEST} --install v2"));
    neighbour.recv_from(&mut [0; 2048]).expect("it was not called");
}

#[test]
fn a_damaged_file_on_a_mirror_only_makes_a_later_run_wait_for_an_origin() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    fetch_everything(&launch, "");
    let mut player =
        Process::spawn(update(&launch, &format!("--mirror {} --json", damaged_mirror())));
    assert_eq!(player.expect("unconfirmed")["reason"], "damaged");
    let _origin = updates::origin(&launch, "--no-http");
    player.expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_last_look_waits_for_a_slow_mirror() {
    let launch = released("--open");
    let statement = withdrawal_of(&launch, MANIFEST, "pub2/publisher.key");
    let url = scripted(move |_, caller| {
        std::thread::sleep(Duration::from_secs(4));
        reply(caller, 200, &statement);
    });
    let line = format!("update {MANIFEST} --install v2 --mirror {url}");
    launch.start(&line).expect_failure(11, "crashes");
}

#[test]
fn a_withdrawal_that_is_put_beside_the_manifests_file_meanwhile_is_heeded() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let file = withdrawal_of(&launch, MANIFEST, "pub2/publisher.key");
    fetch_everything(&launch, "");
    let mut player = held_before_the_commit(&launch, "--json");
    launch.write(&format!("{MANIFEST}.statement"), file);
    assert_eq!(player.kill().expect("error")["code"], 11);
    assert_holds(&launch, "game", "v1");
}

#[test]
fn an_update_that_has_no_peer_repeats_its_phase_while_it_waits() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    fetch_everything(&launch, "");
    let mut player = Process::spawn(update(&launch, "--json"));
    player.expect("unconfirmed");
    (0..2).for_each(|_| assert_eq!(player.expect("phase")["phase"], "committing"));
}

/// Or nobody would fetch the proofs that it owes, or hear of new culprits.
#[test]
fn the_peer_of_an_update_stays_until_the_commit_though_its_budget_is_spent() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let _origin = updates::origin(&launch, "");
    let mut player = held_before_the_commit(&launch, "--json --upload-budget 0 --linger 1h");
    for _ in 0..4 {
        let is_linked_and_done = |it: &serde_json::Value| {
            it["links"].as_u64() > Some(0) && it["verified_bytes"] == it["total_bytes"]
        };
        player.wait_until(is_linked_and_done).unwrap();
    }
    player.kill().expect("saved");
    player.end();
    assert_holds(&launch, "game", "v2");
}

/// See journal/bugs/no-progress-between-an-updates-downloads.md.
#[test]
#[should_panic(expected = "known issue: no progress while an update has no peer")]
fn an_update_reports_progress_while_it_has_no_peer() {
    assert!(can_run("strace true"), "known issue: no progress while an update has no peer");
    let launch = released("--open");
    fetch_everything(&launch, "");
    let _origin = updates::origin(&launch, "");
    let slow = ("openat", &[".patchswarm/installed.new"][..], "delay_enter=4000000");
    let mut player = meddled(&launch, slow, "--json");
    let told = player.wait_until(|it| it["event"] == "progress");
    player.expect_success();
    assert_holds(&launch, "game", "v2");
    assert!(told.is_some(), "known issue: no progress while an update has no peer");
}

#[test]
fn a_manifests_folder_that_hangs_does_not_hold_up_the_last_look_for_ever() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    fetch_everything(&launch, "");
    let mut player = held_before_the_commit(&launch, "--json");
    // As it starts, the origin reads that folder too.
    let _origin = origin_apart(&launch, 0, launch.port);
    let pipe = launch.path(&format!("{MANIFEST}.statement"));
    assert!(std::process::Command::new("mkfifo").arg(pipe).status().unwrap().success());
    player.kill().expect("saved");
}
