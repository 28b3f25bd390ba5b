//! What the publisher's commands and a new origin overlook. Each has an open page in journal/bugs.

use crate::channels::{LIVE, origin, promote, studio};
use crate::harness::Launch;
use crate::updates::released;
use crate::uploads::site;
use crate::vouching::{imaged, on_machine, update};

fn code(launch: &Launch, line: &str) -> Option<i32> {
    launch.command(line).output().unwrap().status.code()
}

#[test]
#[should_panic(expected = "known issue: the good release is withdrawn")]
fn the_first_folders_key_withdraws_nothing_after_a_rollback() {
    let launch = studio("--open");
    [1, 2, 1].into_iter().for_each(|number| drop(promote(&launch, number, "")));
    let _origin = origin(&launch, "r1/public", "");
    let code = code(&launch, &format!("withdraw {LIVE} --publisher-key r1/publisher.key"));
    assert_eq!(code, Some(2), "known issue: the good release is withdrawn");
}

#[test]
#[should_panic(expected = "known issue: an admission key stands for a vouch")]
fn a_new_origin_beside_an_admission_key_awaits_a_vouch() {
    let launch = imaged("");
    launch.copy("pub2/admission.key", "admission.key");
    let _origin = on_machine(&launch, "first", 0, launch.port);
    let (code, _) = update(&launch, "game", "--ask-for 20s").end();
    assert_eq!(code, Some(13), "known issue: an admission key stands for a vouch");
}

#[test]
#[should_panic(expected = "known issue: vouch reads no copies")]
fn vouch_finds_a_withdrawal_in_the_sites_copy() {
    let launch = imaged("");
    launch.copy("pub2/publisher.key", "vault.key");
    let release = "pub2/public/release.manifest --publisher-key vault.key";
    launch.succeed(&format!("promote {release} --copy --channel www/{LIVE}"));
    let first = on_machine(&launch, "first", 0, launch.port);
    launch.succeed(&format!("withdraw www/{LIVE} --publisher-key vault.key"));
    drop(first);
    let _second = on_machine(&launch, "second", 0, launch.port);
    let code = code(&launch, &format!("vouch {release}"));
    assert_eq!(code, Some(11), "known issue: vouch reads no copies");
}

#[test]
#[should_panic(expected = "known issue: any answer will do")]
fn unlock_waits_for_an_origin_that_can_tell() {
    let launch = imaged("--sealed");
    launch.copy("pub2", "other");
    let by = |it| format!("{it}/public/release.manifest --publisher-key {it}/publisher.key");
    let first = on_machine(&launch, "first", 0, launch.port);
    launch.succeed(&format!("withdraw {}", by("other")));
    drop(first);
    let _second = on_machine(&launch, "second", 0, launch.port);
    let code = code(&launch, &format!("unlock {} --key pub2/unlock.key", by("pub2")));
    assert_ne!(code, Some(0), "known issue: any answer will do");
}

#[test]
#[should_panic(expected = "known issue: the uploaded copy is not read back")]
fn withdraw_fails_while_the_uploaded_site_says_yes() {
    let web = Launch::new(1, "");
    let launch = released(&format!("--open --web-confirms --mirror {}/www/", site(&web)));
    let key = "--publisher-key pub2/publisher.key";
    launch.succeed(&format!(
        "promote pub2/public/release.manifest --copy --channel site/{LIVE} {key}"
    ));
    launch.copy("site", web.path("www").to_str().unwrap());
    let _origin = crate::updates::origin(&launch, "");
    let code = code(&launch, &format!("withdraw site/{LIVE} {key}"));
    assert_ne!(code, Some(0), "known issue: the uploaded copy is not read back");
}

#[test]
#[should_panic(expected = "known issue: only the live release is amended")]
fn a_dead_origin_is_moved_for_the_earlier_releases_too() {
    let launch = studio("--open");
    (1..=2).for_each(|number| drop(promote(&launch, number, "")));
    let (key, address) = ("--publisher-key r1/publisher.key", format!("127.0.0.2:{}", launch.port));
    launch.fail(
        &format!("amend {LIVE} {key} --move-origin 0={address} --origins-down"),
        7,
        "no peer",
    );
    let statement = launch.read("r1/public/release.manifest.statement");
    let is_moved = String::from_utf8_lossy(&statement).contains(&address);
    assert!(is_moved, "known issue: only the live release is amended");
}
