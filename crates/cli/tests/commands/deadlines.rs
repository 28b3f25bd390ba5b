//! A deadline covers the whole run. The tests of that leave the swarm time enough for the download
//! alone, and have a mirror with nothing on it, so that the reason for asking it is all that matters.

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

#[test]
fn a_signed_deadline_holds_a_player_to_a_slow_neighbour_only_until_it_is_amended() {
    let launch = Launch::new(8 * MIB, "--open --deadline 48h");
    let hours = || {
        let manifest = patchswarm_runtime::load_manifest(&launch.path("pub/patch.manifest"), None);
        manifest.unwrap().terms().deadline.map(|it| (it.due_ms - it.set_ms) / 3_600_000)
    };
    assert_eq!(hours(), Some(48));
    let _origin = launch.origin();
    // Alone, a player has nobody to wait for. At this rate it would outlast the test's patience.
    let mut first = launch.get("first", "--linger 10m --up-mbit 0.3");
    first.expect("saved");
    let mut second = launch.get("second", "");
    second.expect("started");

    let amend = "amend pub/patch.manifest --publisher-key pub/publisher.key --deadline";
    launch.fail(&format!("{amend} 2020-01-01T00:00:00Z"), 2, "has passed");
    launch.succeed(&format!("{amend} 24h"));
    assert_eq!(hours(), Some(24));
    launch.succeed(&format!("{amend} none"));
    assert_eq!(hours(), None);
    second.expect_success();
    launch.assert_is_the_patch("second");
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
