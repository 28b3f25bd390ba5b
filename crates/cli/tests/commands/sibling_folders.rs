//! What the studio's commands take from the `--out` folders beside the one that they are given.

use std::fs;

use crate::channels::{add_release, origin};
use crate::harness::Launch;
use crate::promotions::{LIVE, RENEW, promotion, releases};
use crate::release_keys::{key, origin_keys, studio};
use crate::uploads::site;

/// Makes `rNUMBER` with the keys of the one before, and an origin at each of these ports.
fn release(launch: &Launch, number: u8, ports: &[u8]) {
    let origins = String::from_iter(ports.iter().map(|it| format!(" localhost:{it}")));
    launch.succeed(&format!("release v1 --keys r{} --out r{number} --origin{origins}", number - 1));
}

fn amend(launch: &Launch, out: &str, change: &str) {
    let line = format!("amend {out}/public/release.manifest --publisher-key {out}/publisher.key");
    launch.fail(&format!("{line} --origins-down {change}"), 7, "no peer");
}

#[test]
fn the_key_of_a_withdrawn_releases_added_origin_does_not_come_back() {
    let launch = studio("localhost:1");
    amend(&launch, "r1", "--add-origin localhost:2");
    let line = "withdraw r1/public/release.manifest --publisher-key r1/publisher.key";
    launch.fail(line, 7, "no peer");
    release(&launch, 2, &[1]);
    release(&launch, 3, &[1, 2]);
    assert_ne!(origin_keys(&launch, "r3")[1], key(&launch, "r1/origin-1.key"));
}

#[test]
fn an_added_origin_keeps_its_latest_key_and_comes_before_a_new_one() {
    let launch = studio("localhost:1");
    (2..=3).for_each(|it| release(&launch, it, &[1]));
    ["r1", "r2"].iter().for_each(|it| amend(&launch, it, "--add-origin localhost:2"));
    release(&launch, 4, &[1, 2, 3]);
    assert_eq!(origin_keys(&launch, "r4")[1], key(&launch, "r2/origin-1.key"));
}

#[test]
fn a_moved_origin_keeps_its_key_though_its_former_address_is_used_again() {
    let launch = studio("localhost:1");
    amend(&launch, "r1", "--move-origin 0=localhost:2");
    release(&launch, 2, &[1, 2]);
    let manifest = launch.path("r2/public/release.manifest");
    let first =
        patchswarm_runtime::files::read_manifest(&manifest).unwrap().terms().origins[0].clone();
    assert_eq!((&*first.address, first.key), ("localhost:2", key(&launch, "r1/origin-0.key")));
}

#[test]
fn a_job_with_only_the_keys_keeps_each_at_its_address() {
    let launch = studio("localhost:1 localhost:2");
    launch.copy("r1", "job");
    fs::remove_dir_all(launch.path("job/public")).unwrap();
    launch.succeed("release v1 --keys job --base r1 --out r2 --origin localhost:2 localhost:1");
    let [old, new] = ["r1", "r2"].map(|out| {
        let manifest = launch.path(out).join("public/release.manifest");
        patchswarm_runtime::files::read_manifest(&manifest).unwrap().terms().origins.clone()
    });
    assert_eq!(old, new);
}

#[test]
fn vouch_knows_of_a_withdrawal_by_another_copy_of_the_key() {
    for is_by_url in [true, false] {
        let launch = releases(2);
        launch.succeed(&promotion(1));
        launch.copy("r1/public", "far/away/public");
        let server = origin(&launch, "far/away/public", "--state far/state");
        let folder = if is_by_url { site(&launch) } else { ".".into() };
        launch.succeed(&format!(
            "withdraw {folder}/{LIVE} --release v1 --publisher-key r2/publisher.key"
        ));
        drop(server);
        fs::remove_dir_all(launch.path("www")).unwrap();
        launch.fail(
            "vouch r1/public/release.manifest --publisher-key r1/publisher.key",
            11,
            "withdrawn",
        );
    }
}

#[test]
fn an_old_copy_is_not_renewed_on_the_word_of_an_origin_that_follows_nothing() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    let old = launch.read(LIVE);
    launch.succeed(&promotion(2));
    let _origin = origin(&launch, "r1/public", "");
    launch.write(LIVE, old);
    launch.fail(RENEW, 5, "old copy");
}

#[test]
fn two_games_that_are_staged_at_one_path_have_a_note_each() {
    for other in ["", "--keys r1 --product other"] {
        let launch = releases(1);
        add_release(&launch, 2, &format!("--open {other}"));
        launch.succeed(&promotion(1));
        let first = launch.read(LIVE);
        fs::remove_file(launch.path(LIVE)).unwrap();
        launch.succeed(&promotion(2).replace("r1/", "r2/"));
        launch.write(LIVE, first);
        launch.succeed(RENEW);
    }
}

#[test]
fn a_new_key_that_lies_apart_finds_the_old_ones_folders() {
    let (launch, new) = (releases(1), "--publisher-key safe/new/identity.key");
    for name in ["live", "beta"] {
        launch.succeed(&promotion(1).replace("live", name));
    }
    launch.succeed("identity --state safe/new");
    let _origin = origin(&launch, "r1/public", "");
    let line = format!("promote {LIVE} --channel {LIVE} {new}");
    launch.succeed(&format!("{line} --previous-key r1/publisher.key"));
    launch.succeed(&format!("{} --handovers-from {LIVE}", line.replace("live", "beta")));
    add_release(&launch, 2, &format!("--open --keys r1 {new}"));
    launch.succeed("vouch r1/public/release.manifest --publisher-key r2/publisher.key");
}

#[test]
fn a_hotfix_takes_the_key_of_an_origin_that_a_beta_has_added() {
    let launch = studio("localhost:1");
    release(&launch, 2, &[1, 2, 3]);
    let hotfix = "release v1 --keys r1 --origin localhost:3 localhost:2 localhost:1 --out";
    launch.succeed(&format!("{hotfix} r3"));
    assert_eq!(origin_keys(&launch, "r3"), origin_keys(&launch, "r2"));
    ["r2", "r3"]
        .iter()
        .for_each(|it| fs::remove_file(launch.path(it).join("origin-1.key")).unwrap());
    let hotfix = "release v1 --keys r1 --origin localhost:1 localhost:2 --out r4";
    launch.fail(hotfix, 4, "origin-1.key");
    launch.succeed(&format!("{hotfix} --new-origin-key 1"));
}

#[test]
fn promote_names_a_channel_whose_origins_have_other_keys() {
    let launch = releases(1);
    let more = "--open --keys r1 --origin localhost:2 --new-origin-key 1";
    (2..=3).for_each(|it| add_release(&launch, it, more));
    launch.succeed(&promotion(2).replace("live", "beta"));
    assert!(launch.succeed(&promotion(3)).contains("to promote it on beta.channel"));
}

#[test]
fn the_key_of_an_origin_that_was_left_out_does_not_come_back() {
    let launch = studio("localhost:1 localhost:2");
    release(&launch, 2, &[1]);
    release(&launch, 3, &[1, 2]);
    assert_ne!(origin_keys(&launch, "r3")[1], key(&launch, "r1/origin-1.key"));
}

#[test]
fn a_second_hotfix_takes_the_key_of_an_origin_that_a_live_beta_has_added() {
    let launch = studio("localhost:1");
    release(&launch, 2, &[1, 2]);
    launch.succeed(&promotion(2).replace("live", "beta"));
    launch.succeed("release v1 --keys r1 --origin localhost:1 --out r3");
    let line = "release v1 --origin localhost:1 localhost:2 --out";
    launch.succeed(&format!("{line} r6 --keys r3"));
    assert_eq!(origin_keys(&launch, "r6"), origin_keys(&launch, "r2"));
    launch.succeed(&format!("{line} r4 --keys r3 --new-origin-key 1"));
    assert_ne!(origin_keys(&launch, "r4")[1], key(&launch, "r2/origin-1.key"));
    launch.succeed(&format!("{line} r5 --keys r2"));
    assert_eq!(origin_keys(&launch, "r5"), origin_keys(&launch, "r2"));
}

#[test]
fn a_second_hotfix_takes_the_key_of_an_origin_that_a_beta_has_added() {
    let launch = studio("localhost:1");
    release(&launch, 2, &[1, 2]);
    launch.succeed("release v1 --keys r1 --origin localhost:1 --out r3");
    launch.succeed("release v1 --keys r3 --origin localhost:1 localhost:2 --out r4");
    assert_eq!(origin_keys(&launch, "r4"), origin_keys(&launch, "r2"));
}
