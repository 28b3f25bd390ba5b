//! What lies beside the publisher's key, and what later commands make of it.

use std::fs;

use patchswarm_runtime::load_manifest;
use patchswarm_trust::Manifest;

use crate::channels::add_release;
use crate::harness::Launch;
use crate::promotions::{LIVE, RENEW, copy_of, promotion, releases, renewers};
use crate::uploads::site;

const NEW_KEY: &str = "--publisher-key new/identity.key";

fn handover() -> String {
    format!("promote {LIVE} --channel {LIVE} {NEW_KEY} --previous-key r1/publisher.key")
}

/// Leaves the keys and the release in this `--out`, and nothing that later commands have written there.
pub(crate) fn lose_the_ledger(launch: &Launch, out: &str) {
    let folders = [launch.path(out), launch.path(out).join("public")];
    let paths = folders.iter().flat_map(|it| it.read_dir().unwrap()).map(|it| it.unwrap().path());
    let copies =
        paths.filter(|it| it.extension().is_some_and(|it| it == "ledger" || it == "statement"));
    copies.for_each(|it| fs::remove_file(it).unwrap());
}

fn on_the_site(launch: &Launch, number: u8) -> Manifest {
    load_manifest(&launch.path(&copy_of(launch, number)), None).unwrap()
}

#[test]
fn an_old_copy_of_a_channel_is_not_renewed_while_the_origins_are_down() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    launch.copy("www", "job");
    launch.succeed(&promotion(2));
    let (line, old) = (RENEW.replace("www", "job"), launch.read("job/live.channel"));
    launch.fail(&line, 5, "old copy");
    assert_eq!(launch.read("job/live.channel"), old);
    launch.succeed(RENEW);
    launch.write(LIVE, old);
    launch.fail(&format!("{RENEW} --origins-down"), 5, "old copy");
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
    assert_eq!(on_the_site(&launch, 1).terms().origins[0].address, format!("127.0.0.1:{port}"));
}

#[test]
fn a_new_channel_takes_no_renewal_key_that_has_been_replaced() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    launch.succeed(&format!("{} --renewal-key second.key", promotion(1)));
    launch.succeed(&promotion(1).replace("live", "beta"));
    assert_eq!(
        renewers(&launch, "www/beta.channel"),
        [crate::release_keys::key(&launch, "second.key")]
    );
}

#[test]
fn a_change_of_keys_names_what_is_left_to_do() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    launch.succeed(&promotion(1).replace("live", "beta"));
    let said = launch.succeed(&format!("{} --renewal-key second.key", promotion(1)));
    assert!(said.contains("the new renewal key"), "{said}");
    launch.fail(&RENEW.replace("live", "beta"), 4, "cannot renew");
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

#[test]
fn a_note_that_a_windows_editor_has_saved_still_leads_to_the_site() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    let note = String::from_utf8(launch.read("r1/folders.txt")).unwrap();
    launch.write("r1/folders.txt", format!("\u{feff}{}\r\n", note.replace('\n', "\r\n")));
    launch.fail(
        "withdraw r1/public/release.manifest --publisher-key r1/publisher.key",
        7,
        "no peer",
    );
    assert!(on_the_site(&launch, 1).withdrawal().is_some());
}

#[test]
fn a_damaged_copy_beside_the_key_stops_only_vouch_and_the_next_change_mends_it() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    let name = format!("r1/{:.16}.ledger", crate::promotions::ledger(&launch, LIVE).game().id());
    launch.write(&name, "rot");
    let _origin = crate::promotions::follower(&launch, 1);
    let vouch = format!("vouch {LIVE} --publisher-key r1/publisher.key");
    launch.fail(&vouch, 3, &name);
    launch.succeed(&promotion(1));
    launch.succeed(&vouch);
}
