//! No game goes back unless the publisher or the launcher has said so. Few tests here have an origin, so the
//! install's own memory of the ledger must tell it that a copy is stale.

use std::fs;

use crate::channels::{
    LIVE, add_release, assert_gives, mirrored_studio, origin, promote, promotion, studio, update,
    withdraw,
};
use crate::following;
use crate::harness::Launch;
use crate::updates::assert_holds;

const BETA: &str = "beta.channel";

fn install_the_beta(launch: &Launch, number: u8) {
    update(launch, BETA, "--allow-older").expect_success();
    assert_holds(launch, "game", &format!("v{number}"));
}

#[track_caller]
fn assert_live_is_refused(launch: &Launch, installed: &str) {
    update(launch, LIVE, "").expect_failure(3, "--allow-older");
    assert_holds(launch, "game", installed);
}

/// The install has seen a later ledger than the file's, in which the channel names the installed release.
#[track_caller]
fn assert_live_is_not_taken(launch: &Launch, installed: &str) {
    ["", "--allow-older"].iter().for_each(|it| update(launch, LIVE, it).expect_success());
    assert_holds(launch, "game", installed);
}

#[test]
fn neither_a_renewal_nor_lost_notes_let_another_channel_take_a_game_back() {
    let (launch, _) = mirrored_studio();
    promote(&launch, 1, "");
    assert_gives(&launch, LIVE, "v1");
    launch.succeed(&promotion(2, BETA));
    install_the_beta(&launch, 2);
    let origin = origin(&launch, "r1/public", "");
    launch.succeed("renew live.channel --key r1/renewal.key");
    drop(origin);
    assert_live_is_refused(&launch, "v2");
    for note in ["installed", "installed.copy", "profile"] {
        fs::remove_file(launch.path("game/.patchswarm").join(note)).unwrap();
        assert_live_is_refused(&launch, "v2");
    }
}

#[test]
fn another_channels_release_is_taken_only_if_it_ranks_higher() {
    let (launch, _) = mirrored_studio();
    launch.succeed(&promotion(2, BETA));
    promote(&launch, 1, "");
    install_the_beta(&launch, 2);
    assert_live_is_refused(&launch, "v2");
    promote(&launch, 3, "");
    assert_gives(&launch, LIVE, "v3");
    update(&launch, BETA, "").expect_failure(3, "--allow-older");
}

#[test]
fn a_copy_from_between_a_rollback_and_a_second_promotion_is_not_taken() {
    let (launch, _) = mirrored_studio();
    launch.succeed(&promotion(2, BETA));
    let [_, rollback, _] = [2, 1, 2].map(|it| promote(&launch, it, ""));
    install_the_beta(&launch, 2);
    launch.write(LIVE, rollback);
    assert_live_is_not_taken(&launch, "v2");
}

#[test]
fn another_channel_leads_away_from_a_withdrawn_release_whichever_step_came_first() {
    for is_withdrawn_first in [true, false] {
        let (launch, _) = mirrored_studio();
        launch.succeed(&promotion(2, BETA));
        promote(&launch, 2, "");
        install_the_beta(&launch, 2);
        is_withdrawn_first.then(|| withdraw(&launch, 2));
        promote(&launch, 1, "");
        withdraw(&launch, 2);
        assert_gives(&launch, LIVE, "v1");
    }
}

#[test]
fn a_download_by_one_channel_lets_no_other_take_back_what_a_manifest_installed() {
    let (launch, _) = mirrored_studio();
    promote(&launch, 1, "");
    assert_gives(&launch, "r2/public/release.manifest", "v2");
    launch.succeed(&promotion(3, BETA));
    update(&launch, BETA, "--fetch-only").expect_success();
    assert_live_is_refused(&launch, "v2");
}

#[test]
fn a_rollback_that_was_fetched_ahead_is_installed_though_it_no_longer_lists_the_game() {
    let (launch, _) = mirrored_studio();
    promote(&launch, 2, "");
    assert_gives(&launch, LIVE, "v2");
    promote(&launch, 3, "--earlier 0");
    promote(&launch, 1, "--earlier 0");
    update(&launch, LIVE, "--fetch-only").expect_success();
    assert_gives(&launch, LIVE, "v1");
}

#[test]
fn status_refuses_the_step_back_that_update_would() {
    let (launch, _) = mirrored_studio();
    promote(&launch, 1, "");
    launch.succeed(&promotion(2, BETA));
    install_the_beta(&launch, 2);
    for offered in [LIVE, "r1/public/release.manifest"] {
        launch.fail(&format!("status {offered} --install game"), 3, "--allow-older");
        launch.succeed(&format!("status {offered} --install game --allow-older"));
    }
}

#[test]
fn a_replaced_manifest_does_not_take_back_a_game_that_has_no_record() {
    let launch = studio("--open");
    add_release(&launch, 4, "--open --keys r1");
    let _origin = origin(&launch, "r4/public", "--also r1/public");
    launch.copy("v2", "game");
    let stale = "r1/public/release.manifest";
    update(&launch, stale, "").expect_failure(3, "may be a later one");
    assert_holds(&launch, "game", "v2");
    update(&launch, stale, "--allow-older").expect_success();
    assert_holds(&launch, "game", "v1");

    fs::remove_dir_all(launch.path("game/.patchswarm")).unwrap();
    assert_gives(&launch, "r4/public/release.manifest", "v4");
}

#[test]
fn a_copy_from_between_two_promotions_leaves_a_game_that_came_another_way() {
    for (way, options) in [("r2/public/release.manifest", ""), (BETA, "--earlier 0")] {
        let (launch, _) = mirrored_studio();
        launch.succeed(&promotion(2, BETA));
        let [_, rollback, _] = [2, 1, 2].map(|it| promote(&launch, it, options));
        assert_gives(&launch, way, "v2");
        launch.write(LIVE, rollback);
        assert_live_is_not_taken(&launch, "v2");
    }
}

#[test]
fn a_rollback_that_an_origin_confirms_reaches_a_game_that_came_another_way() {
    for way in ["r2/public/release.manifest", BETA] {
        let launch = studio("--open");
        launch.succeed(&promotion(2, BETA));
        [1, 2].into_iter().for_each(|it| drop(promote(&launch, it, "")));
        let mut origin = following::origin(&launch, LIVE, "");
        following::expect(&mut origin, "started", &launch, 1);
        assert_gives(&launch, way, "v2");
        promote(&launch, 1, "");
        launch.succeed(&format!("status {LIVE} --install game"));
        assert_gives(&launch, LIVE, "v1");
    }
}

#[test]
fn an_origin_that_knows_of_a_second_promotion_leaves_that_game_up_to_date() {
    let launch = studio("--open");
    [2, 1].iter().for_each(|&it| _ = launch.succeed(&promotion(it, "www/live.channel")));
    launch.copy("www", "cache");
    launch.succeed(&promotion(2, "www/live.channel"));
    let _origin = following::origin(&launch, "www/live.channel", "");
    assert_gives(&launch, "r2/public/release.manifest", "v2");
    let said = launch.succeed("status cache/live.channel --install game");
    assert!(said.contains("no update"), "{said}");
    assert_gives(&launch, "cache/live.channel", "v2");
}

#[test]
fn a_stale_copy_that_names_a_later_hotfix_leaves_a_game_that_came_by_a_manifest() {
    let (launch, _) = mirrored_studio();
    let [hotfix, _] = [3, 2].map(|it| promote(&launch, it, ""));
    assert_gives(&launch, "r2/public/release.manifest", "v2");
    launch.write(LIVE, hotfix);
    update(&launch, LIVE, "--ask-for 0s").expect_failure(3, "a cache may be behind");
    assert_holds(&launch, "game", "v2");
}

/// How an update to a release with these options ends, for a game that has the second by a copy of its manifest.
fn beside_an_origin_that_follows_nothing(options: &str, is_stale: bool) -> Option<i32> {
    let launch = studio("--open");
    add_release(&launch, 4, &format!("--open {options}"));
    launch.copy("r2/public/release.manifest", "copy.manifest");
    let _origin = origin(&launch, "r2/public", "--also r4/public --also r1/public");
    assert_gives(&launch, "copy.manifest", "v2");
    is_stale.then(|| promote(&launch, 2, ""));
    let copy = promote(&launch, 4, "");
    is_stale.then(|| promote(&launch, 2, ""));
    launch.write(LIVE, copy);
    let code = update(&launch, LIVE, "").end().0;
    assert_holds(&launch, "game", if is_stale { "v2" } else { "v4" });
    code
}

#[test]
fn a_stale_copy_leaves_a_game_that_came_by_a_manifest_beside_an_origin_that_follows_nothing() {
    for hotfix in ["--keys r1 --base r1", "--keys r2 --from v1", "--keys r1"] {
        assert_eq!(beside_an_origin_that_follows_nothing(hotfix, true), Some(0));
    }
}

#[test]
fn a_studios_first_channel_updates_a_game_that_came_by_a_manifest() {
    for next in
        ["--keys r1", "--keys r3 --from v3", "--keys r2 --base r2", "--keys r3 --from v1 --from v2"]
    {
        assert_eq!(beside_an_origin_that_follows_nothing(next, false), Some(0), "{next}");
    }
}

/// The game came by a manifest, and no origin runs when its update begins.
#[test]
fn a_rollback_that_needs_an_origins_word_waits_for_one() {
    let launch = &studio("--open");
    promote(launch, 2, "");
    let mut first = following::origin(launch, LIVE, "");
    following::expect(&mut first, "progress", launch, 2);
    assert_gives(launch, "r2/public/release.manifest", "v2");
    first.terminate().expect_success();
    promote(launch, 1, "");
    let mirror = format!("--mirror {}/r1/public/", crate::uploads::site(launch));
    let mut player = update(launch, LIVE, &mirror);
    player.expect("unconfirmed");
    let _origin = following::origin(launch, LIVE, "");
    player.expect_success();
    assert_holds(launch, "game", "v1");
}

#[test]
fn a_first_channels_release_is_weighed_and_fetched_while_no_origin_answers() {
    let launch = studio("--open");
    let first = origin(&launch, "r1/public", "");
    assert_gives(&launch, "r1/public/release.manifest", "v1");
    drop(first);
    promote(&launch, 2, "");
    launch.succeed(&format!("status {LIVE} --install game"));
    let mirror = format!("--mirror {}/r2/public/", crate::uploads::site(&launch));
    update(&launch, LIVE, &format!("{mirror} --ask-for 0s")).expect_failure(13, "is kept");
    update(&launch, LIVE, "--unconfirmed").expect_success();
}
