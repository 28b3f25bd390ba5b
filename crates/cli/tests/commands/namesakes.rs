//! A name is one channel in a game, however many sites have a copy of it.

use crate::channels::{assert_gives, mirrored_studio, promotion, studio, update};
use crate::following::{expect, origin};
use crate::harness::Launch;
use crate::updates::assert_holds;

const FIRST: &str = "first/live.channel";
const SECOND: &str = "second/live.channel";

#[test]
fn a_second_site_of_one_name_takes_no_other_release_until_the_studio_has_said_what_it_is() {
    for is_a_copy in [false, true] {
        let launch = studio("--open");
        (1..=2).for_each(|it| _ = launch.succeed(&promotion(it, FIRST)));
        is_a_copy.then(|| launch.copy("first", "second"));
        launch.fail(&promotion(1, SECOND), 2, "--same-channel");
        launch.fail(&promotion(3, SECOND).replace("r1/", "r3/"), 2, "--same-channel");
        let first = origin(&launch, FIRST, "");
        assert_gives(&launch, FIRST, "v2");
        drop(first);

        launch.succeed(&format!("{} --same-channel", promotion(1, SECOND)));
        launch.succeed(&promotion(3, SECOND));
        let _origin = origin(&launch, SECOND, "");
        assert_gives(&launch, SECOND, "v3");
    }
}

#[test]
fn a_promotion_on_another_machines_copy_does_not_reach_the_first_sites_players() {
    let (launch, other) = (studio("--open"), Launch::new(1, ""));
    launch.succeed(&format!("{} --copy", promotion(1, FIRST)));
    launch.copy("r2", other.path("r2").to_str().unwrap());
    launch.copy("first", other.path("second").to_str().unwrap());
    other.fail(&promotion(2, SECOND).replace("r1/", "r2/"), 2, "--same-channel");
    other.copy("second", launch.path("second").to_str().unwrap());
    let _origin = origin(&launch, SECOND, "");
    assert_gives(&launch, FIRST, "v1");
}

#[test]
fn a_copy_from_before_a_rollback_installs_the_rollback_though_its_file_was_begun_anew() {
    let launch = studio("--open");
    [1, 2].iter().for_each(|&it| _ = launch.succeed(&promotion(it, FIRST)));
    launch.copy("first", "second");
    std::fs::remove_file(launch.path(FIRST)).unwrap();
    // The site is now as empty as a mount point.
    launch.fail(&promotion(1, FIRST), 7, "--origins-down");
    launch.succeed(&format!("{} --origins-down", promotion(1, FIRST)));
    let mut origin = origin(&launch, FIRST, "");
    expect(&mut origin, "progress", &launch, 1);
    assert_gives(&launch, SECOND, "v1");
}

#[test]
fn an_origin_that_follows_a_stale_site_too_confirms_the_later_release_on_both() {
    let launch = studio("--open");
    launch.succeed(&format!("{} --copy", promotion(1, SECOND)));
    launch.copy("second", "stale");
    launch.succeed(&format!("{} --copy", promotion(2, SECOND)));
    launch.copy("stale", "first");
    launch.copy("second/releases", "first/releases");
    let mut origin = origin(&launch, &format!("{FIRST} {SECOND}"), "");
    (1..=2).for_each(|number| expect(&mut origin, "progress", &launch, number));
    for channel in [FIRST, SECOND] {
        assert_gives(&launch, channel, "v2");
        std::fs::remove_dir_all(launch.path("game")).unwrap();
    }
}

#[test]
fn an_install_follows_its_channel_to_another_site_and_not_back_to_an_earlier_ledger() {
    let (launch, _) = mirrored_studio();
    [1, 3, 2].iter().for_each(|&it| _ = launch.succeed(&promotion(it, FIRST)));
    let stale = launch.read(FIRST);
    assert_gives(&launch, FIRST, "v2");
    launch.succeed(&format!("{} --same-channel", promotion(1, SECOND)));
    assert_gives(&launch, SECOND, "v1");
    launch.write(FIRST, stale);
    update(&launch, FIRST, "--allow-older").expect_success();
    assert_holds(&launch, "game", "v1");
}
