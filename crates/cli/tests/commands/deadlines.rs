//! A deadline covers the whole run. Each test leaves the swarm time enough for the download alone,
//! and has a mirror with nothing on it, so that the reason for asking it is all that matters.

use std::thread::sleep;
use std::time::Duration;

use crate::harness::{Launch, MIB, SLOWLY};
use crate::mirrors::wait_for_reason;
use crate::web::{reply, scripted};

fn empty_mirror() -> String {
    scripted(|_, caller| reply(caller, 404, b""))
}

#[test]
fn a_deadline_counts_the_time_that_the_manifest_took() {
    let launch = Launch::new(2 * MIB, "--open");
    let _origin = launch.origin();
    let key = patchswarm_runtime::files::read_key(&launch.path("pub/publisher.key")).unwrap().id();
    let manifest = launch.read("pub/patch.manifest");
    let site = scripted(move |path, caller| {
        sleep(Duration::from_secs(7));
        reply(caller, if path == "/manifest" { 200 } else { 404 }, &manifest);
    });
    let options = format!("--mirror {}/patch --deadline 14s {SLOWLY}", empty_mirror());
    let line = format!("get {site}/manifest --publisher {key} --output out {options}");
    wait_for_reason(&mut launch.start(&line), "behind");
}

#[cfg(target_os = "linux")]
#[test]
fn an_update_leaves_as_long_for_its_second_check_as_the_first_took() {
    use crate::update_faults::{can_run, meddled};
    use crate::updates::{origin, released};

    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let _origin = origin(&launch, "--no-http");
    let slow_disk = ("fadvise64", &["dropped"][..], "delay_enter=10s:when=1");
    // The download takes 2 s. Unlimited, it may end before the player first weighs the mirror.
    let options = format!("--json --mirror {} --deadline 22s --down-mbit 0.4", empty_mirror());
    let mut player = meddled(&launch, slow_disk, &options);
    wait_for_reason(&mut player, "behind");
    player.expect_success();
}
