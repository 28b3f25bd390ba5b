//! What a key's thief can still do, and what an install cannot know without a pin.

use crate::channels::{add_release, origin, pin};
use crate::promotions::{follower, promotion, releases};
use crate::uploads::site;

#[test]
fn a_first_install_refuses_a_strangers_manifest_though_it_pins_no_key() {
    let launch = releases(1);
    add_release(&launch, 2, "--open");
    let mut stranger =
        launch.start("origin r2/public/release.manifest r2/public --key r2/origin-0.key --no-http");
    stranger.expect("started");
    let line = format!("update {}/r2/public/release.manifest --install game", site(&launch));
    launch.start(&line).expect_failure(3, "--publisher");
    assert!(!launch.has("game/version"));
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
fn a_key_that_has_been_handed_over_moves_no_origin_of_its_release() {
    let launch = releases(1);
    launch.copy("r1", "thief");
    launch.succeed("identity --state new");
    let new_key = "--publisher-key new/identity.key";
    launch.succeed(&promotion(1).replace("--publisher-key", &format!("{new_key} --previous-key")));
    let _origin = follower(&launch, 1);
    let line = "amend thief/public/release.manifest --publisher-key thief/publisher.key";
    launch.fail(&format!("{line} --move-origin 0=localhost:1"), 4, "handed");
    crate::channels::assert_gives(&launch, crate::promotions::LIVE, "v1");
}
