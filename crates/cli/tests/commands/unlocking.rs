//! Where `unlock` puts the key, and when it keeps it.

use std::fs;

use patchswarm_runtime::load_manifest;

use crate::channels::add_release;
use crate::harness::{Launch, Process};
use crate::promotions::{LIVE, copy_of, follower, promotion};

const MANIFEST: &str = "r1/public/release.manifest";

/// A sealed release that is live. `vault` has the publisher's key alone.
fn sealed(options: &str) -> Launch {
    let launch = Launch::new(300_000, "");
    add_release(&launch, 1, &format!("--open --sealed {options}"));
    launch.succeed(&promotion(1));
    fs::create_dir(launch.path("vault")).unwrap();
    launch.copy("r1/publisher.key", "vault/publisher.key");
    launch
}

fn unlock(given: &str) -> String {
    format!("unlock {given} --key r1/unlock.key --publisher-key vault/publisher.key")
}

fn has_the_key(launch: &Launch, manifest: &str) -> bool {
    load_manifest(&launch.path(manifest), None).unwrap().unlocking().is_some()
}

#[test]
fn a_withdrawal_beside_the_unlock_key_keeps_it_secret() {
    let launch = sealed("");
    crate::channels::withdraw(&launch, 1);
    launch.fail(&unlock(LIVE), 11, "withdrawn");
    assert!(!has_the_key(&launch, LIVE));
}

#[test]
fn no_file_gets_the_key_while_an_origin_is_silent() {
    let launch = sealed("");
    launch.copy("r1/public", "trial");
    let (code, said) = Process::spawn(launch.command(&unlock("trial/release.manifest"))).end();
    assert!(!["trial/release.manifest", MANIFEST, LIVE].iter().any(|it| has_the_key(&launch, it)));
    assert!(code == Some(7) && said.contains("--origins-down"), "{said}");
}

#[test]
fn every_file_that_gets_the_key_is_named_and_promote_says_that_it_is_out() {
    let launch = sealed("");
    launch.copy("r1/public", "trial");
    let _origin = follower(&launch, 1);
    let said = launch.succeed(&unlock("trial/release.manifest"));
    for place in ["trial/objects", "r1/public/objects", MANIFEST, &copy_of(&launch, 1)] {
        assert!(said.contains(&format!("{place}.statement")), "{said}");
    }
    assert!(launch.succeed(&promotion(1)).contains("\nunlocked "));
}

#[test]
fn the_channels_copy_gets_the_key_though_the_original_was_named() {
    let launch = sealed("");
    let _origin = follower(&launch, 1);
    launch.succeed(&unlock(MANIFEST));
    assert!(has_the_key(&launch, LIVE));
}

#[test]
fn an_early_unlock_ends_the_deadline_but_not_one_that_is_set_afterwards() {
    let launch = sealed("--deadline 48h");
    let _origin = follower(&launch, 1);
    let deadline = || load_manifest(&launch.path(LIVE), None).unwrap().terms().deadline;
    launch.succeed(&unlock(LIVE));
    assert_eq!(deadline(), None);
    launch.succeed(&format!("amend {LIVE} --publisher-key r1/publisher.key --deadline 2h"));
    launch.succeed(&unlock(LIVE));
    assert!(deadline().is_some());
}

#[test]
fn unlock_fails_while_the_channels_copy_cannot_be_written() {
    let launch = sealed("");
    let _origin = follower(&launch, 1);
    let draft = launch.path(&format!("{}.statement.new", copy_of(&launch, 1)));
    fs::create_dir_all(draft.join("in-the-way")).unwrap();
    launch.fail(&unlock(LIVE), 1, "once it can be written");
    fs::remove_dir_all(draft).unwrap();
    launch.succeed(&unlock(LIVE));
    assert!(has_the_key(&launch, LIVE));
}
