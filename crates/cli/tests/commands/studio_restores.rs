//! The studio's commands after a restore from a backup, a leak, or a run that has failed.

use std::fs;

use crate::channels::{add_release, origin};
use crate::following::{self, id};
use crate::harness::Launch;
use crate::promotions::{LIVE, channel, copy_of, follower, promotion, releases};
use crate::studio_changes::is_withdrawn;

const BETA: &str = "www/beta.channel";

fn restore(launch: &Launch, folders: &[&str]) {
    for folder in folders {
        fs::remove_dir_all(launch.path(folder)).unwrap();
        launch.copy(&format!("night/ly/{folder}"), folder);
    }
}

fn back_up(launch: &Launch, folders: &[&str]) {
    folders.iter().for_each(|it| launch.copy(it, &format!("night/ly/{it}")));
}

#[test]
fn a_restored_studio_promotes_no_release_that_an_origin_knows_to_be_withdrawn() {
    let launch = releases(1);
    launch.succeed(&promotion(1).replace(LIVE, BETA));
    back_up(&launch, &["r1", "www"]);
    launch.copy("r1/public", "far/away/public");
    let _origin = origin(&launch, "far/away/public", "--state far/state");
    launch.succeed(&format!("withdraw {BETA} --publisher-key r1/publisher.key --reason crashes"));
    restore(&launch, &["r1", "www"]);
    launch.fail(&promotion(1), 11, "crashes");
    launch.fail(&promotion(1).replace("r1/public/release.manifest", BETA), 11, "crashes");
    assert!(!launch.has(LIVE));
}

#[test]
fn an_old_copy_of_the_beta_chooses_no_release_for_another_channel() {
    let launch = releases(2);
    let line = format!("promote {BETA} --channel {LIVE} --publisher-key r1/publisher.key");
    launch.succeed(&promotion(1).replace(LIVE, BETA));
    let first = launch.read(BETA);
    launch.succeed(&promotion(2).replace(LIVE, BETA));
    let second = launch.read(BETA);
    // It has no origin yet, so only the note beside the key can tell.
    launch.write(BETA, &first);
    launch.fail(&line, 5, "old copy");

    // A machine that has only the key learns it from the origin.
    launch.write(BETA, &second);
    launch.succeed(&promotion(2).replace(LIVE, BETA));
    launch.copy("www", "far/www");
    let mut origin = following::origin(&launch, &format!("far/{BETA}"), "");
    following::expect(&mut origin, "progress", &launch, 1);
    fs::create_dir_all(launch.path("other/machine")).unwrap();
    launch.copy("r1/publisher.key", "other/machine/key");
    launch.write(BETA, &first);
    launch.fail(&line.replace("r1/publisher.key", "other/machine/key"), 5, "old copy");
    assert!(!launch.has(LIVE));

    // This one is old too, but names the same release as the latest.
    launch.write(BETA, &second);
    launch.succeed(&line);
}

#[test]
fn a_release_with_all_new_keys_ends_the_serving_of_the_old_keys_releases() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    launch.succeed(&promotion(1).replace(LIVE, BETA));
    add_release(&launch, 2, "--open --base r1 --publisher-key r1/publisher.key");
    let said = launch.succeed(&promotion(2));
    assert!(said.contains(&format!("to withdraw {}", &id(&launch, 1)[..16])), "{said}");
    assert!(said.contains("to promote it on beta.channel"), "{said}");
    assert!(channel(&launch, LIVE).earlier.is_empty());
}

#[test]
fn one_new_key_finds_the_old_key_of_each_game() {
    let launch = releases(1);
    add_release(&launch, 2, "--open --product other");
    launch.succeed("identity --state safe/new");
    let new = "--publisher-key safe/new/identity.key";
    for (out, site) in [("r1", "www"), ("r2", "other")] {
        let line =
            format!("promote {out}/public/release.manifest --copy --channel {site}/live.channel");
        launch.succeed(&format!("{line} {new} --previous-key {out}/publisher.key"));
    }
    for manifest in ["r1/public/release.manifest", "r2/public/release.manifest"] {
        launch.fail(&format!("withdraw {manifest} {new}"), 7, "no peer");
        assert!(is_withdrawn(&launch, manifest));
    }
}

#[test]
fn an_origin_is_added_by_a_second_run_after_a_first_that_could_not_write_the_site() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    let _origin = follower(&launch, 1);
    let draft = launch.path(&format!("{}.statement.new", copy_of(&launch, 1)));
    fs::create_dir_all(draft.join("in the way")).unwrap();
    let line = "amend r1/public/release.manifest --publisher-key r1/publisher.key --add-origin localhost:2";
    launch.fail(line, 1, "once it can be written");
    fs::remove_dir_all(draft).unwrap();
    assert!(launch.succeed(line).contains("r1/origin-1.key"));
    let on_the_site = patchswarm_runtime::load_manifest(&launch.path(LIVE), None).unwrap();
    assert_eq!(on_the_site.terms().origins.len(), 2);
    // Any other change builds on a list, and the added origin may hold a later one.
    launch.fail(&format!("{line} --add-mirror http://localhost:1/"), 7, "--origins-down");
}
