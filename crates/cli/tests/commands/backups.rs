//! Backups of a release's `--out`, beside it and apart from it.

use std::fs;

use crate::channels::{origin, update};
use crate::harness::{Launch, Process};
use crate::promotions::{LIVE, copy_of, follower, promotion, promotion_on, releases};
use crate::studio_changes::is_withdrawn;
use crate::update_faults::{can_run, under};

const FIRST: &str = "r1/public/release.manifest";

/// Runs the command where these `folders` are mounted read-only.
fn with_read_only(launch: &Launch, folders: &str, line: &str) -> Process {
    let mount = "mount --bind $f $f && mount -o remount,bind,ro $f || exit 99";
    let script = format!("for f in {folders}; do {mount}; done; exec \"$0\" \"$@\"");
    under(&["unshare", "-rm", "sh", "-c", &script], &launch.command(line))
}

#[test]
fn a_backups_key_withdraws_from_every_site_and_the_original_then_promotes_nothing() {
    for backup in ["backup", "backups/monday/r1"] {
        let launch = releases(1);
        launch.succeed(&promotion(1));
        launch.succeed(&promotion_on("asia", 1));
        launch.copy("r1", backup);
        let _origin = follower(&launch, 1);
        launch.succeed(&format!("withdraw {LIVE} --publisher-key {backup}/publisher.key"));
        launch.fail(&promotion(1).replace("live", "beta"), 11, "withdrawn");
        assert!(is_withdrawn(&launch, &copy_of(&launch, 1).replace("www", "asia")));
    }
}

#[test]
fn a_rehearsal_in_a_copy_of_the_whole_tree_leaves_the_original_alone() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    ["r1", "www"].iter().for_each(|it| launch.copy(it, &format!("trial/{it}")));
    let line = format!("withdraw trial/{LIVE} --publisher-key trial/r1/publisher.key");
    launch.fail(&line, 7, "no peer");
    assert!(is_withdrawn(&launch, &format!("trial/{FIRST}")));
    assert!(!is_withdrawn(&launch, FIRST) && !is_withdrawn(&launch, &copy_of(&launch, 1)));
}

#[test]
fn a_read_only_backup_fails_no_statement_whichever_key_is_given() {
    if !can_run("unshare -rm true") {
        return;
    }
    for keys in ["r1", "r2", "snapshot"] {
        let launch = releases(2);
        launch.succeed(&promotion(1));
        launch.copy("r1", "snapshot");
        let _origin = follower(&launch, 1);
        let release = format!("{LIVE} --release v1 --publisher-key {keys}/publisher.key");
        for command in ["amend --deadline 48h", "withdraw"] {
            with_read_only(&launch, "snapshot", &format!("{command} {release}")).expect_success();
        }
        assert!(is_withdrawn(&launch, FIRST));
        with_read_only(&launch, "snapshot www", &format!("withdraw {release}"))
            .expect_failure(1, "once it can be written");
    }
}

#[test]
fn rot_in_a_read_only_backup_holds_up_no_command() {
    if !can_run("unshare -rm true") {
        return;
    }
    let launch = releases(1);
    let _origin = origin(&launch, "r1/public", "");
    launch.copy("r1", "snapshot");
    launch.write("snapshot/public/release.manifest.statement", "rot");
    for line in [format!("vouch {FIRST} --publisher-key r1/publisher.key"), promotion(1)] {
        with_read_only(&launch, "snapshot", &line).expect_success();
    }
}

#[test]
fn a_later_copy_of_the_key_finds_a_site_that_was_noted_beside_an_earlier_one() {
    let launch = releases(3);
    launch.succeed(&promotion(1));
    let (_origin, copy) = (follower(&launch, 1), copy_of(&launch, 1));
    fs::remove_dir_all(launch.path("r1")).unwrap();
    let asia = LIVE.replace("www", "asia");
    launch.succeed(&format!(
        "promote {LIVE} --copy --channel {asia} --publisher-key r2/publisher.key --same-channel"
    ));
    launch.succeed(&format!("withdraw {LIVE} --release v1 --publisher-key r3/publisher.key"));
    assert!(is_withdrawn(&launch, &copy.replace("www", "asia")));
}

#[test]
fn the_key_in_a_backup_from_before_the_first_promotion_still_stops_the_release_on_every_site() {
    let launch = releases(1);
    launch.copy("r1", "backups/monday/r1");
    launch.succeed(&promotion(1));
    launch.succeed(&promotion_on("asia", 1));
    let _origin = follower(&launch, 1);
    launch.succeed(&format!(
        "withdraw {LIVE} --publisher-key backups/monday/r1/publisher.key --reason crashes"
    ));
    update(&launch, "asia/live.channel", "").expect_failure(11, "crashes");
    launch.fail(&format!("vouch {FIRST} --publisher-key r1/publisher.key"), 11, "crashes");
}
