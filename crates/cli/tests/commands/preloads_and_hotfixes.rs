//! A pre-load comes after the old game's hotfixes, and before its own fixes. All have higher numbers.

use crate::channels::{LIVE, assert_gives, origin, promotion, update};
use crate::following;
use crate::harness::{Launch, Process};
use crate::release_guards::build;
use crate::release_patterns::released;
use crate::updates::{assert_holds, release};

const NEXT: &str = "next.channel";
const SEALED: &str = "r2/public/release.manifest";
const OTHER: &str = "r3/public/release.manifest";
const CHANGED: [&str; 3] = ["game", "data/a.pak", "data/b.pak"];

/// `r2` is sealed. `r3` is the old game with these files of `r2`, and with these files changed.
fn studio(taken: &[&str], changed: &[&str]) -> Launch {
    let launch = released(&["data/c.pak"], "--open");
    launch.copy("v1", "v3");
    build(&launch, "v2", &CHANGED);
    release(&launch, "v2", "--open --sealed --keys r1 --from v1 --out r2");
    taken.iter().for_each(|it| launch.copy(&format!("v2/{it}"), &format!("v3/{it}")));
    build(&launch, "v3", changed);
    launch
}

fn release_the_other(launch: &Launch) {
    release(launch, "v3", "--open --keys r1 --from v1 --out r3");
}

fn unlock(launch: &Launch) {
    launch
        .succeed(&format!("unlock {SEALED} --key r2/unlock.key --publisher-key r2/publisher.key"));
}

fn preloaded(launch: &Launch) -> Process {
    let origin = origin(launch, "r1/public", "--also r2/public");
    assert_gives(launch, "r1/public/release.manifest", "v1");
    update(launch, SEALED, "--fetch-only").expect_success();
    origin
}

fn updated_to_the_other(launch: &Launch) -> Process {
    let origin = origin(launch, "r1/public", "--also r2/public --also r3/public");
    assert_gives(launch, OTHER, "v3");
    origin
}

#[test]
fn a_preload_is_installed_after_any_hotfix_that_came_before_the_unlock_and_stays() {
    for (taken, changed) in [(&["game"][..], &[][..]), (&[], &CHANGED)] {
        let launch = studio(taken, changed);
        drop(preloaded(&launch));
        release_the_other(&launch);
        let _origin = updated_to_the_other(&launch);
        unlock(&launch);
        assert_gives(&launch, OTHER, "v3");
        assert_gives(&launch, SEALED, "v2");
        update(&launch, OTHER, "").expect_failure(3, "--allow-older");
    }
}

#[test]
fn a_stale_manifest_does_not_undo_the_fix_of_a_preload() {
    for (taken, is_made_ahead) in [(&["game"][..], true), (&["game"], false), (&[], false)] {
        let launch = studio(taken, &[]);
        is_made_ahead.then(|| release_the_other(&launch));
        let first = preloaded(&launch);
        unlock(&launch);
        drop(first);
        (!is_made_ahead).then(|| release_the_other(&launch));
        let _origin = updated_to_the_other(&launch);
        unlock(&launch);
        update(&launch, SEALED, "").expect_failure(3, "--allow-older");
        assert_holds(&launch, "game", "v3");
    }
}

#[test]
fn a_hotfix_of_the_live_game_does_not_keep_the_preloads_channel_from_installing() {
    for is_waiting in [true, false] {
        let launch = studio(&[], &["game"]);
        launch.succeed(&promotion(1, LIVE));
        launch.succeed(&promotion(2, NEXT));
        let _origin = following::origin(&launch, &format!("{LIVE} {NEXT}"), "");
        assert_gives(&launch, LIVE, "v1");
        update(&launch, NEXT, "--fetch-only").expect_success();
        release_the_other(&launch);
        launch.succeed(&promotion(3, LIVE));
        assert_gives(&launch, LIVE, "v3");
        let mut waiting = is_waiting.then(|| update(&launch, NEXT, ""));
        waiting.iter_mut().for_each(|it| _ = it.expect("sealed"));
        unlock(&launch);
        waiting.iter_mut().for_each(Process::expect_success);
        launch.succeed(&format!("status {NEXT} --install game"));
        assert_gives(&launch, NEXT, "v2");
        update(&launch, LIVE, "").expect_failure(3, "--allow-older");
    }
}

#[test]
fn a_game_that_has_a_small_hotfix_can_begin_a_preload_by_its_manifest() {
    let launch = studio(&[], &[]);
    launch.write("v3/note", "mended");
    release_the_other(&launch);
    let _origin = updated_to_the_other(&launch);
    update(&launch, SEALED, "--fetch-only").expect_success();
    unlock(&launch);
    assert_gives(&launch, SEALED, "v2");
}

#[test]
fn a_preload_does_not_replace_its_sealed_fix_whichever_is_unlocked_first() {
    for (base, order) in [("r2", [2, 3]), ("r2", [3, 2]), ("r1", [3, 2])] {
        let launch = studio(&["data/a.pak", "data/b.pak"], &["game"]);
        release(&launch, "v3", &format!("--open --sealed --keys r2 --base {base} --out r3"));
        for (number, channel) in [(1, LIVE), (2, NEXT), (3, LIVE)] {
            launch.succeed(&format!("{} --copy", promotion(number, channel)));
        }
        let mut origin = following::origin(&launch, &format!("{LIVE} {NEXT}"), "");
        for number in order {
            following::expect(&mut origin, "progress", &launch, number);
            launch.succeed(&format!("unlock r{number}/public/release.manifest --key r{number}/unlock.key --publisher-key r1/publisher.key"));
        }
        assert_gives(&launch, LIVE, "v3");
        update(&launch, NEXT, "--fetch-only").expect_success();
        update(&launch, NEXT, "").expect_failure(3, "--allow-older");
    }
}

#[test]
fn a_fetch_does_not_let_the_preloads_channel_undo_a_rollback() {
    for has_had_it in [true, false] {
        let launch = studio(&[], &["game"]);
        release_the_other(&launch);
        launch.succeed(&promotion(2, NEXT));
        launch.succeed(&promotion(3, LIVE));
        let mut origin = following::origin(&launch, &format!("{LIVE} {NEXT}"), "");
        following::expect(&mut origin, "progress", &launch, 2);
        assert_gives(&launch, LIVE, "v3");
        launch.succeed(&promotion(2, LIVE));
        unlock(&launch);
        has_had_it.then(|| assert_gives(&launch, LIVE, "v2"));
        launch.succeed(&promotion(3, LIVE));
        assert_gives(&launch, LIVE, "v3");
        update(&launch, NEXT, "--fetch-only").expect_success();
        update(&launch, NEXT, "").expect_failure(3, "--allow-older");
    }
}

#[test]
fn a_game_with_a_hotfix_takes_a_sealed_release_that_it_has_not_fetched() {
    let launch = studio(&[], &["game"]);
    release_the_other(&launch);
    let _origin = updated_to_the_other(&launch);
    unlock(&launch);
    assert_gives(&launch, SEALED, "v2");
}
