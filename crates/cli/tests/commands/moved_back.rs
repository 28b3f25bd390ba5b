//! An origin answers where it was published, though the latest statement that we know has moved it.

use crate::harness::{Launch, MIB, Process};
use crate::statements::{AS_PUBLISHER, STATEMENT};
use crate::updates::{self, MANIFEST};
use crate::web::{reply, scripted};
use crate::withdrawals::withdrawal_of;

const TO_NOWHERE: &str = "--origins-down --move-origin 0=127.0.0.1:1";

fn moved_to_nowhere() -> (Launch, Process) {
    let launch = Launch::new(MIB, "--open");
    launch.fail(&format!("amend {AS_PUBLISHER} {TO_NOWHERE}"), 7, "has not heard yet");
    assert!(launch.has(STATEMENT));
    let origin = launch.origin();
    (launch, origin)
}

#[test]
fn a_player_finds_it_there() {
    let (launch, _origin) = moved_to_nowhere();
    launch.get("out", "").expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
fn so_does_a_withdrawal() {
    let (launch, mut origin) = moved_to_nowhere();
    launch.fail(&format!("withdraw {AS_PUBLISHER}"), 7, "from which it has been moved");
    origin.expect("withdrawn");
}

#[test]
fn so_does_a_last_look() {
    let (launch, file) = (updates::released("--open"), format!("{MANIFEST}.statement"));
    let publisher = format!("{MANIFEST} --publisher-key pub2/publisher.key");
    launch.fail(&format!("amend {publisher} {TO_NOWHERE}"), 7, "has not heard yet");
    let amendment = launch.read(&file);
    launch.write(&file, withdrawal_of(&launch, MANIFEST, "pub2/publisher.key"));
    let line = format!("origin {MANIFEST} pub2/public --key pub2/origin-0.key --no-http --json");
    let mut origin =
        Process::spawn(launch.command(&format!("{line} --listen 127.0.0.1:{}", launch.port)));
    origin.expect("withdrawn");
    launch.write(&file, amendment);
    launch.start(&format!("update {MANIFEST} --install v2")).expect_failure(11, "crashes");
}

#[test]
fn a_last_look_also_asks_a_published_mirror_that_has_been_dropped() {
    let served = std::sync::Arc::new(std::sync::OnceLock::<Vec<u8>>::new());
    let statement = served.clone();
    let url = scripted(move |_, caller| match statement.get() {
        Some(statement) => reply(caller, 200, statement),
        None => reply(caller, 404, &[]),
    });
    let launch = updates::released(&format!("--open --mirror {url}/patch"));
    let publisher = format!("{MANIFEST} --publisher-key pub2/publisher.key");
    let line = format!("amend {publisher} --origins-down --remove-mirror {url}/patch");
    launch.fail(&line, 7, "has not heard yet");
    served.get_or_init(|| withdrawal_of(&launch, MANIFEST, "pub2/publisher.key"));
    launch.start(&format!("update {MANIFEST} --install v2")).expect_failure(11, "crashes");
}

#[test]
fn a_machine_that_was_left_running_there_keeps_no_last_look_from_the_mirrors() {
    let launch = updates::released("--open");
    let publisher = format!("{MANIFEST} --publisher-key pub2/publisher.key");
    let _left_running = updates::origin(&launch, "--no-http");
    launch.succeed(&format!("amend {publisher} {TO_NOWHERE}"));
    let withdrawal = withdrawal_of(&launch, MANIFEST, "pub2/publisher.key");
    let url = scripted(move |_, caller| reply(caller, 200, &withdrawal));
    let line = format!("update {MANIFEST} --install v2 --mirror {url}");
    launch.start(&line).expect_failure(11, "crashes");
}
