//! What `promote` notes beside the publisher's key, and what later commands make of it.

use std::fs;

use patchswarm_runtime::load_manifest;
use patchswarm_trust::Manifest;

use crate::channels::add_release;
use crate::harness::Launch;
use crate::promotions::{LIVE, RENEW, channel, copy_of, follower, promotion, releases};
use crate::uploads::site;

const NEW_KEY: &str = "--publisher-key new/identity.key";

fn handover() -> String {
    format!("promote {LIVE} --channel {LIVE} {NEW_KEY} --previous-key r1/publisher.key")
}

/// As after an earlier program.
fn delete_notes(launch: &Launch, folder: &str) {
    let paths = launch.path(folder).read_dir().unwrap().map(|it| it.unwrap().path());
    let notes =
        paths.filter(|it| it.extension().is_some_and(|it| it == "promoted" || it == "previous"));
    notes.for_each(|it| fs::remove_file(it).unwrap());
}

/// The thief has the old key, the public files, and a build `r9` of its own. It can write to the site.
fn thief_promotes(launch: &Launch, number: u8) {
    let thief = Launch::new(1000, "");
    ["r1", "www"].iter().for_each(|it| launch.copy(it, thief.path(it).to_str().unwrap()));
    add_release(&thief, 9, "--open --keys r1 --force");
    thief.succeed(&format!("{} --same-channel", promotion(number)));
    thief.copy("www", launch.path("www").to_str().unwrap());
    // Whatever would bear it out in one of the studio's folders.
    ["r1", "r9"].iter().for_each(|it| thief.copy(it, launch.path("www").to_str().unwrap()));
}

fn on_the_site(launch: &Launch, number: u8) -> Manifest {
    load_manifest(&launch.path(&copy_of(launch, number)), None).unwrap()
}

#[test]
fn a_handover_does_not_sign_the_release_that_a_thief_has_made_live() {
    for (thiefs, has_notes) in [(9, true), (1, true), (9, false)] {
        let launch = releases(2);
        launch.succeed(&promotion(1));
        launch.succeed(&promotion(2).replace("r1/", "r2/"));
        launch.succeed("identity --state new");
        ["r1", "r2"].iter().filter(|_| !has_notes).for_each(|it| delete_notes(&launch, it));
        let own = launch.read(LIVE);
        thief_promotes(&launch, thiefs);
        launch.fail(&handover(), 4, "give your own manifest");
        launch.write(LIVE, own);
        let source = if has_notes { LIVE } else { "r2/public/release.manifest --copy" };
        launch.succeed(&handover().replacen(LIVE, source, 1));
    }
}

#[test]
fn a_handover_notices_a_thiefs_rollback_though_no_promotion_was_noted() {
    let launch = releases(2);
    (1..=2).for_each(|number| drop(launch.succeed(&promotion(number))));
    launch.succeed("identity --state new");
    delete_notes(&launch, "r1");
    thief_promotes(&launch, 1);
    launch.fail(&handover(), 4, "give your own manifest");
}

#[test]
fn an_old_copy_of_a_channel_is_not_renewed_while_the_origins_are_down() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    launch.copy("www", "job");
    launch.succeed(&promotion(2));
    let (line, old) = (RENEW.replace("www", "job"), launch.read("job/live.channel"));
    launch.fail(&line, 7, "--live-at");
    assert_eq!(launch.read("job/live.channel"), old);
    launch.succeed(RENEW);
    launch.write(LIVE, old);
    launch.fail(&format!("{RENEW} --origins-down"), 5, "old copy");
}

#[test]
fn a_mirror_that_has_the_channel_tells_the_job_whether_its_copy_is_the_latest() {
    let launch = Launch::new(1000, "");
    let options = format!("--open --mirror {}/www/", site(&launch));
    add_release(&launch, 1, &options);
    add_release(&launch, 2, &format!("{options} --keys r1"));
    launch.succeed(&promotion(1));
    launch.copy("www", "job");
    launch.succeed(&RENEW.replace("www", "job"));
    launch.succeed(&promotion(2));
    launch.fail(&RENEW.replace("www", "job"), 5, "old copy");
}

#[test]
fn the_new_key_finds_the_old_to_withdraw_its_release() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    launch.succeed("identity --state new");
    launch.succeed(&handover());
    let mut origin = follower(&launch, 1);
    launch.fail(&format!("withdraw {LIVE} {NEW_KEY}"), 2, "--release");
    launch.succeed(&format!("withdraw {LIVE} {NEW_KEY} --release v1"));
    origin.expect("withdrawn");
    launch.succeed(&format!("withdraw {} {NEW_KEY}", copy_of(&launch, 1)));
}

#[test]
fn an_origin_is_moved_for_the_releases_from_before_a_handover() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    launch.succeed("identity --state new");
    launch.succeed(&handover());
    add_release(&launch, 2, &format!("--open --keys r1 {NEW_KEY}"));
    launch.succeed(&promotion(2).replace("r1/", "r2/"));
    let _origin = crate::channels::origin(&launch, "r1/public", "--also r2/public");
    let line = format!("amend {LIVE} --publisher-key r2/publisher.key --move-origin 0=localhost:");
    let port = launch.port;
    launch.succeed(&format!("{line}{port}").replace("localhost", "127.0.0.1"));
    assert_eq!(on_the_site(&launch, 1).terms().origins, on_the_site(&launch, 2).terms().origins);
    ["new", "r1"].iter().for_each(|it| delete_notes(&launch, it));
    launch.fail(&format!("{line}{port}"), 4, "not moved for v1");
}

#[test]
fn a_new_channel_takes_no_renewal_key_that_has_been_replaced() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    launch.succeed(&format!("{} --renewal-key second.key", promotion(1)));
    launch.succeed(&promotion(1).replace("live", "beta"));
    let [live, beta] = [LIVE, "www/beta.channel"].map(|it| channel(&launch, it).grant().renewer);
    assert_eq!(beta, live);
}

#[test]
fn a_change_of_keys_names_what_is_left_to_do() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    launch.succeed(&promotion(1).replace("live", "beta"));
    let said = launch.succeed(&format!("{} --renewal-key second.key", promotion(1)));
    assert!(said.contains("beta.channel that --renewal-key"), "{said}");
    let peer = launch.succeed("identity --state new");
    launch.write("seeders.txt", format!("here {}@127.0.0.1:1", peer.trim()));
    launch.succeed(&format!("list-seeders {LIVE} seeders.txt --key r1/publisher.key"));
    assert!(launch.succeed(&handover()).contains("`list-seeders`"));
}

#[test]
fn a_removed_mirror_is_named_whichever_copy_of_the_key_removed_it() {
    let launch = releases(2);
    let _origin = crate::channels::origin(&launch, "r1/public", "");
    let (release, mirror) = ("r1/public/release.manifest --publisher-key", site(&launch));
    for change in ["add", "remove"] {
        launch.succeed(&format!("amend {release} r1/publisher.key --{change}-mirror {mirror}/"));
    }
    let said = launch.succeed(&format!("withdraw {release} r2/publisher.key"));
    assert!(said.contains(&mirror), "{said}");
}

/// The harness gives a command less time than a promotion waits for its turn.
#[test]
fn a_renewal_does_not_wait_out_a_mirror_that_never_answers() {
    let (launch, mirror) =
        (Launch::new(1000, ""), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    add_release(&launch, 1, &format!("--open --mirror http://{}/", mirror.local_addr().unwrap()));
    launch.succeed(&promotion(1));
    crate::harness::Process::spawn(launch.command(RENEW)).expect_success();
}
