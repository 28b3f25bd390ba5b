//! What a studio's commands still know after a new key, a move of its folders, or the loss of its site.

use std::fs;

use patchswarm_runtime::load_manifest;

use crate::channels::{add_release, assert_gives, origin};
use crate::harness::{Launch, Process, free_port};
use crate::promotions::{LIVE, copy_of, follower, ledger, promotion, releases};

const NEW_KEY: &str = "--publisher-key new/identity.key";

fn hand_over(launch: &Launch, folder: &str) {
    launch.succeed(&format!("identity --state {folder}"));
    let keys = format!("--publisher-key {folder}/identity.key --previous-key r1/publisher.key");
    launch.succeed(&format!("promote {LIVE} --channel {LIVE} {keys}"));
}

pub(crate) fn is_withdrawn(launch: &Launch, manifest: &str) -> bool {
    load_manifest(&launch.path(manifest), None).unwrap().withdrawal().is_some()
}

#[test]
fn a_key_in_a_folder_of_its_own_withdraws_from_every_site() {
    for folder in ["new", "safe/new"] {
        let (launch, key) = (releases(1), format!("--publisher-key {folder}/identity.key"));
        launch.succeed(&promotion(1));
        let first = follower(&launch, 1);
        hand_over(&launch, folder);
        drop(first);
        add_release(&launch, 2, &format!("--open --keys r1 {key}"));
        let line = promotion(2).replace("r1/", "r2/");
        launch.succeed(&line);
        launch.succeed(&format!(
            "{} --handovers-from {LIVE} --same-channel",
            line.replace("www", "asia")
        ));
        let mut origin = crate::following::origin(&launch, LIVE, "");
        for number in [1, 2] {
            crate::following::expect(&mut origin, "progress", &launch, number);
            launch.succeed(&format!("withdraw {LIVE} {key} --release v{number}"));
            assert!(is_withdrawn(&launch, &format!("r{number}/public/release.manifest")));
        }
        assert!(is_withdrawn(&launch, &copy_of(&launch, 2).replace("www", "asia")));
    }
}

#[test]
fn a_studio_that_has_moved_finds_its_site_and_its_old_key() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    let _origin = follower(&launch, 1);
    hand_over(&launch, "new");
    let copy = copy_of(&launch, 1);
    fs::create_dir_all(launch.path("games/sky")).unwrap();
    for folder in ["r1", "new"] {
        fs::rename(launch.path(folder), launch.path("games/sky").join(folder)).unwrap();
    }
    let mut command = launch.command(&format!("withdraw r1/public/release.manifest {NEW_KEY}"));
    command.current_dir(launch.path("games/sky"));
    Process::spawn(command).expect_success();
    assert!(is_withdrawn(&launch, &copy));
}

#[test]
fn a_site_that_is_made_again_keeps_the_handover() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    let first = follower(&launch, 1);
    hand_over(&launch, "safe/new");
    drop(first);
    add_release(&launch, 2, "--open --keys r1 --publisher-key safe/new/identity.key");
    fs::remove_dir_all(launch.path("www")).unwrap();
    launch.succeed(&promotion(2).replace("r1/", "r2/"));
    assert_eq!(ledger(&launch, LIVE).game().owners().count(), 2);
    let _origin = follower(&launch, 2);
    assert_gives(&launch, LIVE, "v2");
    let by_the_old_key = launch.command(&promotion(1).replace("www", "other"));
    let (_, said) = Process::spawn(by_the_old_key).end();
    assert!(said.contains("has been handed over"), "{said}");
}

#[test]
fn an_origin_is_moved_on_two_channels_that_share_a_release() {
    let (launch, port) = (releases(2), free_port());
    launch.succeed(&promotion(1));
    (1..=2).for_each(|it| _ = launch.succeed(&promotion(it).replace("live", "beta")));
    let mut origin = origin(&launch, "r1/public", "--also r2/public");
    crate::following::expect(&mut origin, "progress", &launch, 2);
    for name in ["live", "beta"] {
        let line = format!("amend www/{name}.channel --publisher-key r1/publisher.key");
        launch.succeed(&format!("{line} --move-origin 0=127.0.0.1:{port}"));
    }
    for number in 1..=2 {
        let manifest = load_manifest(&launch.path(&copy_of(&launch, number)), None).unwrap();
        assert_eq!(manifest.terms().origins[0].address, format!("127.0.0.1:{port}"));
    }
}

#[test]
fn a_release_is_not_signed_by_a_key_that_has_been_handed_over() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    let _origin = follower(&launch, 1);
    hand_over(&launch, "new");
    let release = |more: &str| format!("release v1 --open --origin localhost:1 {more}");
    for keys in ["r1", "r2"] {
        launch.fail(&release(&format!("--keys {keys} --out r3")), 4, "has been handed over");
        assert!(!launch.has("r3"));
    }
    launch.succeed(&release(&format!("--keys r2 --out r3 {NEW_KEY}")));
    launch.succeed(&release("--keys r3 --out r4"));
    // A handover holds for one game.
    launch.succeed(&release("--keys r1 --out other --product other"));
    launch.succeed(&release("--keys r1 --out old --publisher-key r1/publisher.key"));
}
