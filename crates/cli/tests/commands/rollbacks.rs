//! `withdraw CHANNEL` acts on the release that was meant, and succeeds only once it has done all.

use std::fs;

use patchswarm_runtime::load_manifest;

use crate::channels::add_release;
use crate::following::id;
use crate::harness::{Launch, Process};
use crate::promotions::{LIVE, copy_of, follower, promotion, releases};
use crate::uploads::site;

fn withdrawal(keys: &str) -> String {
    format!("withdraw {LIVE} --publisher-key {keys}/publisher.key")
}

/// Three releases, promoted in this order. `vault` has the publisher's key alone.
fn promoted(order: &[u8], options: &str) -> Launch {
    let launch = releases(3);
    for &number in order {
        launch.succeed(&format!("{} {options}", promotion(number)));
    }
    fs::create_dir(launch.path("vault")).unwrap();
    launch.copy("r1/publisher.key", "vault/publisher.key");
    launch
}

fn is_withdrawn(launch: &Launch, number: u8) -> bool {
    load_manifest(&launch.path(&copy_of(launch, number)), None).unwrap().withdrawal().is_some()
}

#[test]
fn the_release_that_has_replaced_the_bad_one_is_not_withdrawn_in_its_stead() {
    for (order, options) in [([1, 2, 1], ""), ([1, 2, 3], "--earlier 0")] {
        let (launch, good) = (promoted(&order, options), order[2]);
        for keys in ["r2", "vault"] {
            launch.fail(&withdrawal(keys), 2, &format!("the live release is v{good}"));
        }
        assert!(!is_withdrawn(&launch, good));
    }
}

#[test]
fn a_release_can_be_named_by_its_version_or_its_id_though_it_is_no_longer_live() {
    let launch = promoted(&[1, 2, 1], "");
    let _origin = follower(&launch, 2);
    let named = |name: &str| format!("{} --release {name}", withdrawal("vault"));
    launch.fail(&named("v3"), 2, "v2 (");
    assert!(launch.succeed(&named("v2")).contains("version    v2"));
    launch.succeed(&named(&id(&launch, 2)[..16]));
    assert!(is_withdrawn(&launch, 2) && !is_withdrawn(&launch, 1));
}

#[test]
fn the_advice_of_an_unfinished_withdrawal_holds_after_the_rollback() {
    let launch = promoted(&[1, 2], "");
    let (code, advice) = Process::spawn(launch.command(&withdrawal("r2"))).end();
    let again = format!("withdraw {}", copy_of(&launch, 2));
    assert!(code == Some(7) && advice.contains(&again), "{advice}");
    launch.succeed(&promotion(1));
    launch.fail(&withdrawal("r2"), 2, "--release");
    let _origin = crate::channels::origin(&launch, "r1/public", "--also r2/public");
    launch.succeed(&format!("{again} --publisher-key r2/publisher.key"));
    assert!(!is_withdrawn(&launch, 1));
}

#[test]
fn a_withdrawal_fails_while_any_of_its_files_cannot_be_written_but_reaches_the_origin() {
    let launch = promoted(&[1], "");
    let (mut origin, copy) = (follower(&launch, 1), copy_of(&launch, 1));
    let second = copy.replace("release.manifest", &format!("withdrawn-{}", &id(&launch, 1)[..16]));
    for place in [&copy, &second, "r1/public/objects"] {
        let draft = launch.path(&format!("{place}.statement.new"));
        fs::create_dir_all(draft.join("in-the-way")).unwrap();
        launch.fail(&withdrawal("r1"), 1, "once it can be written");
        fs::remove_dir_all(draft).unwrap();
    }
    origin.expect("withdrawn");
    launch.succeed(&withdrawal("r1"));
}

#[test]
fn an_amendment_writes_over_nothing_that_may_be_a_withdrawal() {
    let (launch, manifest) = (promoted(&[1], ""), "r1/public/release.manifest");
    let whole = crate::withdrawals::withdrawal_of(&launch, manifest, "r1/publisher.key");
    let (statement, torn) = (format!("{manifest}.statement"), &whole[..whole.len() - 1]);
    launch.write(&statement, torn);
    let amend = format!("amend {manifest} --publisher-key r1/publisher.key --deadline 1h");
    let (code, said) = Process::spawn(launch.command(&amend)).end();
    assert!(launch.read(&statement) == torn && code == Some(3), "{code:?}: {said}");
}

/// The origin is called after the files have been read, and before they are written.
#[test]
fn nor_over_one_that_comes_while_it_runs() {
    let (launch, manifest) = (promoted(&[1], ""), "r1/public/release.manifest");
    let whole = crate::withdrawals::withdrawal_of(&launch, manifest, "r1/publisher.key");
    let (statement, torn) = (format!("{manifest}.statement"), &whole[..whole.len() - 1]);
    let silent = std::net::UdpSocket::bind(("127.0.0.1", launch.port)).unwrap();
    silent.set_read_timeout(Some(crate::harness::PATIENCE)).unwrap();
    let amend = format!("amend {manifest} --publisher-key r1/publisher.key --deadline 1h");
    let mut amend = Process::spawn(launch.command(&format!("{amend} --origins-down")));
    silent.recv(&mut [0; 2000]).unwrap();
    launch.write(&statement, torn);
    let (code, said) = amend.end();
    assert!(launch.read(&statement) == torn && code == Some(3), "{code:?}: {said}");
}

#[test]
fn a_withdrawal_reaches_the_sites_copy_of_a_release_that_is_listed_by_its_url() {
    let launch = promoted(&[1], "");
    let url = format!("{}/{}", site(&launch), copy_of(&launch, 1));
    launch.succeed(&promotion(1).replace("--copy", &format!("--url {url}")));
    let _origin = follower(&launch, 1);
    launch.succeed(&withdrawal("vault"));
    assert!(is_withdrawn(&launch, 1));
}

#[test]
fn and_the_releases_own_folder_though_that_has_no_statement_yet() {
    let launch = promoted(&[1], "");
    for name in ["release.manifest", "objects"] {
        fs::remove_file(launch.path(&format!("r1/public/{name}.statement"))).unwrap();
    }
    let _origin = follower(&launch, 1);
    launch.succeed(&withdrawal("r1"));
    launch.fail(&promotion(1).replace("www", "elsewhere"), 11, "withdrawn");
}

#[test]
fn a_rollback_finds_an_origin_that_was_moved_by_the_channel() {
    let launch = promoted(&[1, 2], "");
    let _origin = crate::channels::origin(&launch, "r1/public", "--also r2/public");
    launch.succeed(&format!(
        "amend {LIVE} --publisher-key r2/publisher.key --move-origin 0=localhost:1"
    ));
    launch.succeed(&promotion(1));
    let live = load_manifest(&launch.path(LIVE), None).unwrap();
    assert_eq!(live.terms().origins[0].address, "localhost:1");
    let (_, said) = Process::spawn(launch.command(&promotion(3))).end();
    assert!(said.contains("--move-origin"), "{said}");
}

#[test]
fn a_mirror_that_holds_another_release_is_told_which_withdrawal_to_upload() {
    let launch = Launch::new(1000, "");
    let options = format!("--open --mirror {}/r2/public/", site(&launch));
    add_release(&launch, 1, &options);
    add_release(&launch, 2, &format!("{options} --keys r1"));
    let _origin = crate::channels::origin(&launch, "r1/public", "");
    let said =
        launch.succeed("withdraw r1/public/release.manifest --publisher-key r1/publisher.key");
    let uploads = Vec::from_iter(said.lines().filter(|it| it.starts_with("to upload")));
    assert!(uploads.iter().any(|it| it.contains("/withdrawn-")), "{said}");
}
