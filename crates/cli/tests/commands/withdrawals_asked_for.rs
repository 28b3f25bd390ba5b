//! A player that has the whole download asks whether it is withdrawn, and gives each origin its time.

use std::thread;
use std::time::Duration;

use crate::harness::{Launch, MIB, Process, SLOWLY};
use crate::statements::{AS_PUBLISHER, STATEMENT, announce};
use crate::updates::{self, MANIFEST};
use crate::web::{reply, scripted};
use crate::withdrawals::{withdrawal, withdrawal_of};

/// A name server that takes longer than a dial does.
const SLOW_LOOKUPS: &str = r#"
#include <dlfcn.h>
int getaddrinfo(const char *name, const char *service, const void *hints, void *found) {
    int (*real)(const char *, const char *, const void *, void *) = dlsym((void *)-1, "getaddrinfo");
    sleep(4);
    return real(name, service, hints, found);
}"#;

/// As a `get` leaves it that is stopped during its last hash.
fn leave_a_whole_download(launch: &Launch) {
    let _origin = launch.origin();
    let mut player = launch.get("out", SLOWLY);
    player.expect_verified(MIB / 2);
    player.terminate().end();
    launch.write("out.partial", &launch.bytes);
    assert!(!launch.has("out"));
}

#[test]
fn a_resumed_download_that_is_whole_asks_the_mirrors_before_it_is_saved() {
    let launch = Launch::new(16 * MIB, "--open");
    leave_a_whole_download(&launch);
    let statement = withdrawal(&launch);
    let url = scripted(move |_, caller| {
        thread::sleep(Duration::from_secs(4));
        reply(caller, 200, &statement);
    });
    launch.get("out", &format!("--mirror {url}/patch")).expect_failure(11, "crashes");
    assert!(!launch.has("out"));
}

#[test]
fn a_resumed_download_that_is_whole_waits_a_moment_for_an_origin() {
    let launch = Launch::new(16 * MIB, "--open");
    leave_a_whole_download(&launch);
    let mut origin = launch.origin();
    announce(&launch, "withdraw", "--reason crashes");

    origin.signal(rustix::process::Signal::STOP);
    let mut player = launch.get("out", "");
    player.expect("started");
    thread::sleep(Duration::from_millis(500));
    origin.signal(rustix::process::Signal::CONT);
    player.expect_failure(11, "crashes");
    assert!(!launch.has("out"));
}

#[test]
fn a_resumed_download_that_is_whole_is_saved_though_nobody_answers() {
    let launch = Launch::new(16 * MIB, "--open");
    leave_a_whole_download(&launch);
    launch.get("out", "").expect_success();
    launch.assert_is_the_patch("out");
}

/// The dead address sorts first, and a dial to it takes longer than the update waits.
#[test]
fn a_last_look_reaches_an_origin_whose_name_has_a_dead_address_too() {
    let launch = updates::released("--open");
    let moved = format!("--origins-down --move-origin 0=two.test:{}", launch.port);
    let publisher = format!("{MANIFEST} --publisher-key pub2/publisher.key");
    launch.fail(&format!("amend {publisher} {moved}"), 7, "has not heard yet");
    let (file, live) = (format!("{MANIFEST}.statement"), format!("127.0.0.200:{}", launch.port));
    let amendment = launch.read(&file);
    launch.write(&file, withdrawal_of(&launch, MANIFEST, "pub2/publisher.key"));
    let line = format!("origin {MANIFEST} pub2/public --key pub2/origin-0.key --no-http --json");
    let mut origin = Process::spawn(launch.command(&format!("{line} --listen {live}")));
    origin.expect("withdrawn");
    launch.write(&file, amendment);

    let hosts = "127.0.0.200 two.test\n127.0.0.1 two.test\n";
    match launch.start_with_hosts(hosts, &format!("update {MANIFEST} --install v2")) {
        Some(mut update) => update.expect_failure(11, "crashes"),
        None => crate::skip("this test needs a mount namespace"),
    }
}

#[test]
fn a_resumed_download_that_is_whole_tries_every_address_of_an_origin() {
    let launch = Launch::new(16 * MIB, "--open");
    leave_a_whole_download(&launch);
    let moved = format!("--origins-down --move-origin 0=many.test:{}", launch.port);
    launch.fail(&format!("amend {AS_PUBLISHER} {moved}"), 7, "has not heard yet");
    let amendment = launch.read(STATEMENT);
    launch.write(STATEMENT, withdrawal(&launch));
    let line = "origin pub/patch.manifest patch --key pub/origin-0.key --no-http --json";
    let mut origin =
        Process::spawn(launch.command(&format!("{line} --listen 127.0.0.200:{}", launch.port)));
    origin.expect("withdrawn");
    launch.write(STATEMENT, amendment);

    let hosts: String =
        (1..20).chain([200]).map(|it| format!("127.0.0.{it} many.test\n")).collect();
    match launch.start_with_hosts(&hosts, "get pub/patch.manifest --output out") {
        Some(mut player) => player.expect_failure(11, "crashes"),
        None => crate::skip("this test needs a mount namespace"),
    }
}

#[test]
fn a_last_look_waits_for_a_slow_name_server() {
    let launch = updates::released("--open");
    let file = format!("{MANIFEST}.statement");
    launch.write(&file, withdrawal_of(&launch, MANIFEST, "pub2/publisher.key"));
    let line = format!("origin {MANIFEST} pub2/public --key pub2/origin-0.key --no-http --json");
    let mut origin =
        Process::spawn(launch.command(&format!("{line} --listen 127.0.0.1:{}", launch.port)));
    origin.expect("withdrawn");
    std::fs::remove_file(launch.path(&file)).unwrap();

    let mut update =
        launch.command(&format!("update {MANIFEST} --install v2 --listen 127.0.0.1:0"));
    launch.preload(&mut update, SLOW_LOOKUPS);
    Process::spawn(update).expect_failure(11, "crashes");
}

#[test]
fn a_last_look_follows_an_origin_that_a_mirror_says_has_moved() {
    let (launch, port) = (updates::released("--open"), crate::harness::free_port());
    let moved = format!("--origins-down --move-origin 0=localhost:{port}");
    let file = format!("{MANIFEST}.statement");
    launch.fail(
        &format!("amend {MANIFEST} --publisher-key pub2/publisher.key {moved}"),
        7,
        "has not heard yet",
    );
    let amendment = launch.read(&file);
    launch.write(&file, withdrawal_of(&launch, MANIFEST, "pub2/publisher.key"));
    let line = format!("origin {MANIFEST} pub2/public --key pub2/origin-0.key --no-http --json");
    let mut origin = Process::spawn(launch.command(&format!("{line} --listen 127.0.0.1:{port}")));
    origin.expect("withdrawn");
    std::fs::remove_file(launch.path(&file)).unwrap();

    let url = scripted(move |_, caller| reply(caller, 200, &amendment));
    let line = format!("update {MANIFEST} --install v2 --mirror {url}");
    launch.start(&line).expect_failure(11, "crashes");
}

/// The name has too many dead addresses for the peer's own dials to get there in time.
#[test]
fn a_resumed_download_that_is_whole_follows_an_origin_that_a_mirror_says_has_moved() {
    let launch = Launch::new(16 * MIB, "--open");
    leave_a_whole_download(&launch);
    let moved = format!("--origins-down --move-origin 0=many.test:{}", launch.port);
    launch.fail(&format!("amend {AS_PUBLISHER} {moved}"), 7, "has not heard yet");
    let amendment = launch.read(STATEMENT);
    launch.write(STATEMENT, withdrawal(&launch));
    let line = "origin pub/patch.manifest patch --key pub/origin-0.key --no-http --json";
    let mut origin =
        Process::spawn(launch.command(&format!("{line} --listen 127.0.0.200:{}", launch.port)));
    origin.expect("withdrawn");
    std::fs::remove_file(launch.path(STATEMENT)).unwrap();

    let url = scripted(move |_, caller| reply(caller, 200, &amendment));
    let hosts: String =
        (1..20).chain([200]).map(|it| format!("127.0.0.{it} many.test\n")).collect();
    let line = format!("get pub/patch.manifest --output out --mirror {url}/patch");
    match launch.start_with_hosts(&hosts, &line) {
        Some(mut player) => player.expect_failure(11, "crashes"),
        None => crate::skip("this test needs a mount namespace"),
    }
}

#[test]
fn a_repair_towards_a_withdrawn_patch_leaves_the_output_as_it_is() {
    let (launch, old) = (Launch::new(MIB, "--open"), vec![7; 2 * MIB]);
    let _origin = launch.origin();
    launch.succeed(&format!("withdraw {AS_PUBLISHER} --reason crashes"));
    std::fs::remove_file(launch.path(STATEMENT)).unwrap();
    launch.write("out", &old);
    launch.get("out", "--repair").expect_failure(11, "crashes");
    assert!(launch.has("out") && launch.read("out") == old);
}
