//! What a key's thief can still do, and what an install cannot know without a pin.

use crate::channels::{add_release, origin, pin};
use crate::harness::Process;
use crate::promotions::{follower, promotion, releases};

#[test]
#[should_panic(expected = "known issue: a first install with no pin")]
fn a_first_install_refuses_a_strangers_manifest_though_it_pins_no_key() {
    let launch = releases(1);
    launch.succeed("identity --state stranger");
    add_release(&launch, 2, "--open --keys r1 --publisher-key stranger/identity.key");
    let _origin = origin(&launch, "r2/public", "");
    let (code, _) = launch.start("update r2/public/release.manifest --install game").end();
    assert_ne!(code, Some(0), "known issue: a first install with no pin takes any publisher");
}

#[test]
#[should_panic(expected = "known issue: an origin's key cannot be revoked")]
fn an_origins_key_that_has_been_replaced_confirms_no_earlier_release() {
    let launch = releases(1);
    launch.copy("r1/public", "stolen");
    launch.copy("r1", "far/before");
    let true_origin = origin(&launch, "r1/public", "");
    add_release(&launch, 2, "--open --keys r1 --new-origin-key 0");
    launch.succeed("withdraw r1/public/release.manifest --publisher-key r1/publisher.key");
    drop(true_origin);

    // The thief has the key, and the release as it was published.
    std::fs::remove_dir_all(launch.path("r1")).unwrap();
    launch.copy("far/before", "r1");
    let _thief = origin(&launch, "r1/public", "--state thief");
    let line =
        format!("update stolen/release.manifest --install game --ask-for 60s {}", pin(&launch));
    assert_ne!(
        launch.start(&line).end().0,
        Some(0),
        "known issue: an origin's key cannot be revoked"
    );
}

#[test]
#[should_panic(expected = "known issue: the old key still speaks")]
fn a_key_that_has_been_handed_over_moves_no_origin_of_its_release() {
    let launch = releases(1);
    launch.copy("r1", "thief");
    launch.succeed("identity --state new");
    let new_key = "--publisher-key new/identity.key";
    launch.succeed(&promotion(1).replace("--publisher-key", &format!("{new_key} --previous-key")));
    let _origin = follower(&launch, 1);
    let line = "amend thief/public/release.manifest --publisher-key thief/publisher.key";
    let (code, _) =
        Process::spawn(launch.command(&format!("{line} --move-origin 0=localhost:1"))).end();
    assert_ne!(code, Some(0), "known issue: the old key still speaks for its releases");
}
