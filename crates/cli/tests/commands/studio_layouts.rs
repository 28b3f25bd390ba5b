//! A studio whose keys, folders and uploads do not lie as the manual's examples have them.

use std::fs;
use std::os::unix::fs::symlink;

use patchswarm_runtime::load_manifest;

use crate::channels::{add_release, origin};
use crate::harness::{Launch, Process};
use crate::promotions::{LIVE, RENEW, copy_of, promotion, promotion_on, releases};
use crate::studio_changes::is_withdrawn;
use crate::uploads::site;

fn warnings(launch: &Launch, line: &str) -> String {
    let (code, said) = Process::spawn(launch.command(line)).end();
    assert_eq!(code, Some(0), "{said}");
    said
}

#[test]
fn a_link_to_the_key_withdraws_from_every_site() {
    let launch = releases(1);
    ["www", "asia"].iter().for_each(|it| _ = launch.succeed(&promotion_on(it, 1)));
    fs::create_dir_all(launch.path("etc/game")).unwrap();
    symlink(launch.path("r1/publisher.key"), launch.path("etc/game/key")).unwrap();
    launch.fail(&format!("withdraw {LIVE} --publisher-key etc/game/key"), 7, "no peer");
    assert!(is_withdrawn(&launch, &copy_of(&launch, 1).replace("www", "asia")));
}

#[test]
fn any_releases_key_leads_to_folders_that_are_not_side_by_side() {
    let launch = releases(1);
    for (out, keys) in [("a", "r1"), ("b", "a/out"), ("c", "b/out")] {
        launch.succeed(&format!("release v1 --out {out}/out --keys {keys} --origin localhost:1"));
    }
    for (out, keys) in [("c/out", "r1"), ("a/out", "c/out")] {
        let (manifest, channel) =
            (format!("{out}/public/release.manifest"), format!("sites/{out}/live.channel"));
        launch.succeed(&format!(
            "promote {manifest} --copy --channel {channel} --publisher-key {out}/publisher.key --same-channel"
        ));
        let id = load_manifest(&launch.path(&manifest), None).unwrap().id();
        launch.fail(
            &format!("withdraw {channel} --release {id} --publisher-key {keys}/publisher.key"),
            7,
            "no peer",
        );
        assert!(is_withdrawn(&launch, &manifest));
    }
}

#[test]
fn a_sealed_release_that_was_copied_over_its_private_base_still_does_not_show_it() {
    let launch = releases(1);
    add_release(&launch, 2, "--open --keys r1 --base r1 --sealed");
    launch.copy("r2/public", "r1/public");
    for out in ["r1/", "r2/"] {
        launch.fail(&promotion(2).replace("r2/", out), 2, "would show them");
        assert!(!launch.has("www/objects"));
    }
}

#[test]
fn an_old_copy_is_not_signed_again_if_another_checkout_has_a_later_one() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    let old = launch.read(LIVE);
    launch.copy("www", "checkout");
    launch.succeed(&promotion_on("checkout", 2));
    launch.write(LIVE, old);
    let line =
        format!("promote {LIVE} --channel {LIVE} --publisher-key r1/publisher.key --same-channel");
    launch.fail(&line, 5, "old copy");
    fs::rename(launch.path("checkout"), launch.path("cdn")).unwrap();
    launch.fail(&line, 5, "old copy");
}

#[test]
fn the_latest_file_is_renewed_though_its_upload_has_failed() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    launch.copy("www", "cdn");
    launch.succeed(&promotion(2));
    launch.succeed(&format!("{RENEW} --live-at {}/cdn/live.channel", site(&launch)));
}

#[test]
fn a_copy_from_a_restored_site_gets_the_move_that_its_source_has_lost() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    launch.copy("www", "night/www");
    let _origin = origin(&launch, "r1/public", "");
    let address = format!("127.0.0.1:{}", launch.port);
    launch.succeed(&format!(
        "amend {LIVE} --publisher-key r1/publisher.key --move-origin 0={address}"
    ));
    launch.copy("night/www", "www");
    launch.succeed(&format!(
        "promote {LIVE} --copy --channel prod/live.channel --publisher-key r1/publisher.key --same-channel"
    ));
    let copy = load_manifest(&launch.path("prod/live.channel"), None).unwrap();
    assert_eq!(copy.terms().origins[0].address, address);
}

#[test]
fn promote_names_an_origin_that_needs_another_key() {
    let launch = releases(1);
    add_release(&launch, 2, "--open --keys r1 --new-origin-key 0");
    launch.succeed(&promotion(1));
    assert!(warnings(&launch, &promotion(2)).contains("this release's origin-0.key"));
    let output = launch.command(&promotion(1)).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("replaced for a leak"));
    assert!(!String::from_utf8_lossy(&output.stdout).contains("to withdraw"));
}

#[test]
fn a_private_base_that_was_taken_off_staging_does_not_leave_it_with_its_sealed_release() {
    let launch = releases(1);
    add_release(&launch, 2, "--open --keys r1 --base r1 --sealed");
    (1..=2).for_each(|it| _ = launch.succeed(&promotion(it)));
    fs::remove_dir_all(launch.path(&copy_of(&launch, 1)).parent().unwrap()).unwrap();
    fs::create_dir_all(launch.path("other/machine")).unwrap();
    launch.copy("r1/publisher.key", "other/machine/key");
    let line = format!("promote {LIVE} --copy --channel prod/next.channel");
    launch.fail(&format!("{line} --publisher-key other/machine/key"), 2, "would show them");
    assert!(!launch.has("prod/objects"));
}

#[test]
fn a_folder_that_has_lost_its_manifest_still_leads_to_the_releases_sites() {
    for (keys, is_deleted) in [("r1", true), ("r2", false)] {
        let launch = releases(2);
        ["www", "asia"].iter().for_each(|it| _ = launch.succeed(&promotion_on(it, 1)));
        let copy = copy_of(&launch, 1).replace("www", "asia");
        match is_deleted {
            true => fs::remove_dir_all(launch.path("r1/public")).unwrap(),
            false => launch.write("r1/public/release.manifest", "rot"),
        }
        let line = format!("withdraw {LIVE} --release v1 --publisher-key {keys}/publisher.key");
        launch.fail(&line, 7, "no peer");
        assert!(is_withdrawn(&launch, &copy));
    }
}

#[test]
fn an_address_gets_no_second_key_though_the_beta_lies_on_another_site() {
    let launch = releases(1);
    add_release(&launch, 2, "--open --keys r1 --origin localhost:2");
    launch.succeed(&promotion(1));
    launch.succeed(&promotion(2).replace(LIVE, "staging/beta.channel"));
    let _origin = origin(&launch, "r1/public", "");
    let line = format!("amend {LIVE} --publisher-key r1/publisher.key --add-origin localhost:2");
    launch.fail(&line, 5, "under another key");
    launch.succeed(&format!("{line} --address-is-free"));
}
