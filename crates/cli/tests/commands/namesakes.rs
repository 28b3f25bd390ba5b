//! Channels that share a name, a product and a key.

use std::fs;

use patchswarm_runtime::files::read_key;
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{Channel, ChannelGrant};

use crate::channels::{assert_gives, pin, promotion, replace, studio, update};
use crate::following::{expect, origin};
use crate::harness::{Launch, Process, free_port};
use crate::only_a_yes::waits;

const FIRST: &str = "first/live.channel";
const SECOND: &str = "second/live.channel";

#[test]
fn an_origin_keeps_two_channels_of_one_name_apart() {
    let launch = studio("--open");
    launch.succeed(&promotion(1, FIRST));
    launch.succeed(&promotion(2, SECOND));
    let mut origin = origin(&launch, &format!("{FIRST} {SECOND}"), "");
    (1..=2).for_each(|number| expect(&mut origin, "started", &launch, number));
    assert_gives(&launch, FIRST, "v1");
    fs::remove_dir_all(launch.path("game")).unwrap();
    assert_gives(&launch, SECOND, "v2");
}

#[test]
fn a_second_site_does_not_make_an_old_copy_of_the_first() {
    let launch = studio("--open");
    launch.succeed(&promotion(1, FIRST));
    launch.succeed(&promotion(1, SECOND));
    let mut origin = origin(&launch, SECOND, "");
    expect(&mut origin, "started", &launch, 1);
    (0..2).for_each(|_| assert_gives(&launch, FIRST, "v1"));
    launch.succeed(&format!("renew {FIRST} --key r1/renewal.key"));
}

fn following(launch: &Launch, channels: &str) -> Process {
    let mut origin = origin(launch, channels, "");
    (1..=2).for_each(|number| expect(&mut origin, "started", launch, number));
    origin
}

/// As the programs before version 2 of the file did.
pub(crate) fn promote_with_no_id(launch: &Launch, number: u8, path: &str) {
    launch.succeed(&promotion(number, path));
    let new = Channel::from_bytes(&launch.read(path)).unwrap();
    let grant = ChannelGrant { id: None, ..new.grant().clone() };
    let key = read_key(&launch.path("r1/publisher.key")).unwrap();
    let old = Channel::sign(new.lineage().clone(), grant, &key, unix_ms()).unwrap();
    replace(launch, path, &old.to_bytes());
}

#[test]
fn a_copy_from_before_a_rollback_is_stale_whatever_has_become_of_the_id() {
    let begin_anew = |launch: &Launch, number, path: &str| {
        fs::remove_file(launch.path(path)).ok();
        [2, number].iter().for_each(|&it| _ = launch.succeed(&promotion(it, path)));
    };
    for promote in [promote_with_no_id, begin_anew] {
        let launch = studio("--open");
        promote(&launch, 2, FIRST);
        launch.copy("first", "second");
        promote(&launch, 1, FIRST);
        let first = following(&launch, FIRST);
        assert_eq!(waits(update(&launch, SECOND, "--ask-for 1s")), "stale_channel");
        launch.fail(&format!("renew {SECOND} --key r1/publisher.key"), 5, "old copy");
        drop(first);
        let mut moved = following(&launch, SECOND);
        assert_eq!(waits(update(&launch, SECOND, "--ask-for 1s")), "stale_channel");
        moved.terminate().expect_success();
        assert_eq!(moved.count("channel_failed"), 1);
    }
}

#[test]
fn two_channels_with_no_ids_stay_apart() {
    let launch = studio("--open");
    promote_with_no_id(&launch, 1, FIRST);
    promote_with_no_id(&launch, 2, SECOND);
    let _origin = following(&launch, &format!("{FIRST} {SECOND}"));
    assert_gives(&launch, FIRST, "v1");
    launch.succeed(&format!("renew {FIRST} --key r1/renewal.key"));
}

#[test]
fn an_origin_gives_nobody_a_channel_on_which_its_places_disagree() {
    let launch = studio("--open");
    launch.succeed(&promotion(1, SECOND));
    launch.copy("second", "first");
    launch.succeed(&promotion(2, SECOND));
    let mut origin = origin(&launch, &format!("{FIRST} {SECOND}"), "");
    origin.expect("channel_failed");
    (1..=2).for_each(|number| expect(&mut origin, "progress", &launch, number));
    assert_eq!(waits(update(&launch, FIRST, "--ask-for 1s")), "stale_channel");
    fs::remove_dir_all(launch.path("game")).unwrap();
    assert_gives(&launch, SECOND, "v2");
}

#[test]
fn an_install_keeps_two_channels_of_one_name_apart() {
    let launch = studio("--open");
    launch.succeed(&promotion(1, FIRST));
    launch.succeed(&promotion(2, SECOND));
    let both = following(&launch, &format!("{FIRST} {SECOND}"));
    update(&launch, SECOND, "--fetch-only").expect_success();
    assert_gives(&launch, FIRST, "v1");
    update(&launch, SECOND, "--allow-older").expect_success();
    update(&launch, FIRST, "").expect_failure(3, "--allow-older");
    launch.succeed(&promotion(3, FIRST));
    update(&launch, FIRST, "").expect_failure(3, "--allow-older");
    update(&launch, FIRST, "--allow-older").expect_success();
    drop(both);
    update(&launch, SECOND, "--unconfirmed").expect_failure(3, "a cache may be behind");
}

#[test]
fn each_of_two_origins_may_follow_a_namesake_of_its_own() {
    let port = free_port();
    let launch = studio(&format!("--open --origin localhost:{port}"));
    launch.succeed(&promotion(1, FIRST));
    [1, 2].iter().for_each(|&it| _ = launch.succeed(&promotion(it, SECOND)));
    let _ahead = following(&launch, SECOND);
    let line = format!("origin --follow {FIRST} --store other --key r1/origin-1.key --no-http");
    let options = format!("--json --listen 127.0.0.1:{port} {}", pin(&launch));
    let mut own = Process::spawn(launch.command(&format!("{line} {options}")));
    expect(&mut own, "progress", &launch, 1);
    (0..3).for_each(|_| assert_gives(&launch, FIRST, "v1"));
}

#[test]
fn no_other_release_is_promoted_on_a_copy_until_the_studio_has_said_what_that_is() {
    let launch = studio("--open");
    (1..=2).for_each(|it| _ = launch.succeed(&promotion(it, FIRST)));
    launch.copy("first", "second");
    launch.succeed(&promotion(2, SECOND));
    launch.fail(&promotion(1, SECOND), 2, "are one channel");
    launch.fail(&promotion(3, SECOND).replace("r1/", "r3/"), 2, "--same-channel");
    fs::remove_file(launch.path(SECOND)).unwrap();
    launch.succeed(&promotion(3, SECOND));
    let _origin = following(&launch, &format!("{FIRST} {SECOND}"));
    assert_gives(&launch, FIRST, "v2");

    launch.copy("first", "checkout");
    launch.succeed(&format!("{} --same-channel", promotion(1, "checkout/live.channel")));
    launch.succeed(&promotion(3, "checkout/live.channel"));
    launch.succeed(&promotion(3, FIRST));
}

/// See journal/bugs/an-origin-mixes-up-two-channels-of-one-name.md.
#[test]
#[should_panic(expected = "known issue: a copy keeps its id")]
fn a_promotion_on_another_machines_copy_begins_a_channel_of_its_own() {
    let (launch, other) = (studio("--open"), Launch::new(1, ""));
    launch.succeed(&promotion(1, FIRST));
    launch.copy("r2", other.path("r2").to_str().unwrap());
    launch.copy("first", other.path("second").to_str().unwrap());
    other.succeed(&promotion(2, SECOND).replace("r1/", "r2/"));
    other.copy("second", launch.path("second").to_str().unwrap());
    let _origin = following(&launch, SECOND);
    update(&launch, FIRST, "--ask-for 1s").end();
    let is_mixed_up = launch.has("game/version") && launch.read("game/version") == [2];
    assert!(!is_mixed_up, "known issue: a copy keeps its id");
}
