//! A studio with several sites, or one that has been lost or restored.

use std::fs;

use crate::channels::{add_release, origin};
use crate::harness::{Launch, Process, free_port};
use crate::promotions::{
    LIVE, copy_of, follower, ledger, promotion, promotion_on, releases, renewers,
};
use crate::release_keys::key;
use crate::studio_changes::is_withdrawn;

const FIRST: &str = "r1/public/release.manifest";

fn restore_the_site(launch: &Launch) {
    fs::remove_dir_all(launch.path("www")).unwrap();
    launch.copy("night/www", "www");
}

fn expect_a_withdrawal_in_production(launch: &Launch, keys: &str, withdrawal: &str) {
    launch.succeed(&format!(
        "promote {LIVE} --copy --channel prod/live.channel {keys} --same-channel"
    ));
    launch.succeed(&format!("withdraw {withdrawal}"));
    assert!(is_withdrawn(launch, &copy_of(launch, 1).replace("www", "prod")));
}

#[test]
fn a_new_key_that_lies_apart_withdraws_from_a_site_that_it_has_filled_from_another() {
    let (launch, new) = (releases(1), "--publisher-key safe/new/identity.key");
    launch.succeed(&promotion(1));
    let _origin = origin(&launch, "r1/public", "");
    launch.succeed("identity --state safe/new");
    launch
        .succeed(&format!("promote {LIVE} --channel {LIVE} {new} --previous-key r1/publisher.key"));
    let withdrawal = format!("{FIRST} {new}");
    expect_a_withdrawal_in_production(&launch, new, &withdrawal);
}

#[test]
fn a_key_that_finds_no_such_folder_notes_them_beside_itself() {
    let (launch, apart) = (releases(1), "--publisher-key safe/keys/key");
    launch.succeed(&promotion(1));
    let _origin = follower(&launch, 1);
    fs::create_dir_all(launch.path("safe/keys")).unwrap();
    launch.copy("r1/publisher.key", "safe/keys/key");
    expect_a_withdrawal_in_production(&launch, apart, &format!("{LIVE} {apart}"));
}

#[test]
fn a_renewal_key_that_has_been_replaced_does_not_come_back() {
    let launch = releases(3);
    launch.succeed(&promotion(1));
    launch.copy("www", "night/www");
    launch.succeed(&format!("{} --renewal-key second.key", promotion(1)));
    restore_the_site(&launch);
    launch.succeed(&promotion(2));
    assert_eq!(renewers(&launch, LIVE), [key(&launch, "second.key")]);
    fs::remove_dir_all(launch.path("www")).unwrap();
    launch.succeed(&promotion(3));
    assert_eq!(renewers(&launch, LIVE), [key(&launch, "second.key")]);
    let elsewhere = promotion_on("asia", 3);
    launch.fail(&format!("{elsewhere} --renewal-key r1/renewal.key"), 2, "has been replaced");
    launch.succeed(&elsewhere);
    assert_eq!(renewers(&launch, "asia/live.channel"), [key(&launch, "second.key")]);
}

#[test]
fn nor_does_a_publishers_key_that_has_been_handed_over() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    launch.copy("www", "night/www");
    launch.succeed("identity --state new");
    let new = "--publisher-key new/identity.key --previous-key";
    launch.succeed(&promotion(1).replace("--publisher-key", new));
    restore_the_site(&launch);
    launch.fail(&promotion(2), 4, "has been handed over");
    launch.succeed(&promotion(2).replace("--publisher-key", new));
}

#[test]
fn a_copy_that_was_cut_short_keeps_no_sealed_release_from_leaving_its_site() {
    let launch = releases(1);
    add_release(&launch, 2, "--open --keys r1 --base r1 --sealed");
    launch.succeed(&promotion(1).replace(LIVE, "prod/old.channel"));
    (1..=2).for_each(|it| _ = launch.succeed(&promotion(it)));
    fs::create_dir(launch.path("www/releases/0123456789abcdef")).unwrap();
    launch.succeed(&format!(
        "promote {LIVE} --copy --channel prod/next.channel --publisher-key r1/publisher.key"
    ));
}

#[test]
fn withdraw_says_how_to_tell_an_origin_that_has_moved_since() {
    let (launch, port) = (releases(1), free_port());
    launch.copy("r1/public", "far/away/public");
    let line = format!("withdraw {FIRST} --publisher-key r1/publisher.key");
    let peer = format!("--peer {}@", key(&launch, "r1/origin-0.key"));
    launch.fail(&line, 7, &peer);
    let serve = "origin far/away/public/release.manifest far/away/public --key r1/origin-0.key --no-http --json";
    let mut moved = Process::spawn(launch.command(&format!("{serve} --listen 127.0.0.1:{port}")));
    moved.expect("started");
    let said = launch.succeed(&format!("{line} {peer}127.0.0.1:{port}"));
    assert!(said.contains(&format!("told       127.0.0.1:{port}")), "{said}");
}

#[test]
fn a_move_reaches_an_earlier_release_that_lists_a_retired_origin() {
    let launch = Launch::new(1000, "");
    add_release(&launch, 1, "--open --origin localhost:2");
    add_release(&launch, 2, "--open --keys r1");
    (1..=2).for_each(|it| _ = launch.succeed(&promotion(it)));
    let mut origin = crate::following::origin(&launch, LIVE, "");
    origin.expect("started");
    origin.expect("started");
    let address = format!("127.0.0.1:{}", launch.port);
    let line = format!("amend {LIVE} --publisher-key r1/publisher.key --move-origin 0={address}");
    launch.succeed(&line);
    let first = patchswarm_runtime::load_manifest(&launch.path(FIRST), None).unwrap();
    assert_eq!(first.terms().origins[0].address, address);
}

#[test]
fn by_a_channel_it_follows_that_move_itself() {
    let (launch, port) = (releases(2), free_port());
    (1..=2).for_each(|it| _ = launch.succeed(&promotion(it)));
    let line = format!("withdraw {LIVE} --release v2 --publisher-key r1/publisher.key");
    launch.fail(&line, 7, "no peer");
    launch.succeed(&promotion(1));
    let amend = format!("amend {LIVE} --publisher-key r1/publisher.key --origins-down");
    launch.fail(&format!("{amend} --move-origin 0=127.0.0.1:{port}"), 7, "no peer");
    let serve =
        format!("origin --follow {LIVE} --store store --key r1/origin-0.key --no-http --json");
    let mut moved = Process::spawn(launch.command(&format!("{serve} --listen 127.0.0.1:{port}")));
    moved.expect("started");
    let said = launch.succeed(&line);
    assert!(said.contains(&format!(":{}, if an origin was left running", launch.port)), "{said}");
    let _left = origin(&launch, "r2/public", "");
    let said = launch.succeed(&line);
    assert!(said.contains(&format!(":{}, from which that origin", launch.port)), "{said}");
    drop(moved);
    launch.fail(&line, 7, &format!("127.0.0.1:{port}"));
}

#[test]
fn a_beta_that_is_begun_again_takes_no_renewal_key_that_has_been_replaced_since() {
    let (launch, beta) = (releases(2), "www/beta.channel");
    launch.succeed(&promotion(1));
    launch.succeed(&promotion(1).replace(LIVE, beta));
    fs::remove_file(launch.path(beta)).unwrap();
    launch.succeed(&format!("{} --renewal-key second.key", promotion(1)));
    launch.succeed(&promotion(2).replace(LIVE, beta));
    assert_eq!(renewers(&launch, beta), [key(&launch, "second.key")]);
}

#[test]
fn a_site_that_is_made_again_follows_the_last_and_keeps_the_renewal_key_that_replaced_the_first() {
    let launch = releases(3);
    launch.succeed(&promotion(1));
    fs::rename(launch.path("www"), launch.path("first")).unwrap();
    launch.succeed(&format!("{} --renewal-key second.key", promotion(2)));
    fs::rename(launch.path("www"), launch.path("second")).unwrap();
    launch.succeed(&promotion(3));
    assert_eq!(renewers(&launch, LIVE), [key(&launch, "second.key")]);
    assert!(ledger(&launch, LIVE).follows(&ledger(&launch, "second/live.channel")));
}

#[test]
fn a_key_from_a_pipe_copies_a_release_from_site_to_site() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    let _origin = origin(&launch, "r1/public", "");
    let line = format!("promote {LIVE} --copy --channel prod/live.channel --same-channel");
    let script = "exec \"$0\" \"$@\" --publisher-key <(cat r1/publisher.key)";
    crate::update_faults::under(&["bash", "-c", script], &launch.command(&line)).expect_success();
    assert!(launch.has("prod/live.channel"));
}

#[test]
fn only_a_withdrawal_waits_for_the_earlier_checkout_of_a_job_with_only_the_key() {
    let launch = releases(1);
    launch.copy("r1/public", "job/artifact");
    fs::create_dir_all(launch.path("vault/keys")).unwrap();
    launch.copy("r1/publisher.key", "vault/keys/key");
    let line =
        "promote job/artifact/release.manifest --copy --publisher-key vault/keys/key --channel";
    launch.succeed(&format!("{line} first/live.channel"));
    fs::rename(launch.path("first"), launch.path("www")).unwrap();
    launch.succeed(&format!("{line} www/beta.channel"));
    let _origin = follower(&launch, 1);
    // That may as well be a share that is not mounted.
    let line = format!("withdraw {LIVE} --publisher-key vault/keys/key");
    launch.fail(&line, 7, "vault/keys/folders.txt");
    fs::create_dir_all(launch.path("first/releases")).unwrap();
    launch.succeed(&line);
}
