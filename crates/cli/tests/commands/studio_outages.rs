//! The studio's commands beside a share that comes and goes, a pruned site, and slow or dead web servers.

use std::fs;
use std::net::UdpSocket;

use crate::channels::add_release;
use crate::following::id;
use crate::harness::{Launch, PATIENCE, Process};
use crate::promotions::{LIVE, copy_of, follower, promotion, promotion_on, releases};
use crate::uploads::site;
use crate::web::{reply, scripted};

const FIRST: &str = "r1/public/release.manifest --publisher-key r1/publisher.key";

/// The site is away until the command has called this `silent` peer.
fn expect_to_miss_the_site(launch: &Launch, line: &str, silent: &UdpSocket, advice: &str) {
    fs::rename(launch.path("www"), launch.path("away")).unwrap();
    let mut command = Process::spawn(launch.command(line));
    silent.set_read_timeout(Some(PATIENCE)).unwrap();
    silent.recv(&mut [0; 2000]).unwrap();
    fs::rename(launch.path("away"), launch.path("www")).unwrap();
    command.expect_failure(7, advice);
}

#[test]
fn vouch_fails_for_a_site_that_came_back_too_late_to_be_read() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    let silent = UdpSocket::bind(("127.0.0.1", launch.port)).unwrap();
    expect_to_miss_the_site(&launch, &format!("vouch {FIRST}"), &silent, "folders.txt");
}

#[test]
fn withdraw_fails_for_an_origins_site_that_came_back_too_late_to_be_written() {
    let (launch, silent) = (releases(1), UdpSocket::bind("127.0.0.1:0").unwrap());
    launch.succeed(&promotion(1));
    let _origin = follower(&launch, 1);
    let (key, address) = (launch.succeed("identity --state peer"), silent.local_addr().unwrap());
    let line = format!("withdraw {FIRST} --peer {}@{address}", key.trim());
    expect_to_miss_the_site(&launch, &line, &silent, LIVE);
}

#[test]
fn a_name_does_not_withdraw_the_namesake_of_a_release_that_is_gone() {
    let launch = releases(1);
    add_release(&launch, 2, "--open --keys r1 --name v1");
    add_release(&launch, 3, "--open --keys r1");
    (1..=3).for_each(|it| _ = launch.succeed(&promotion(it)));
    let mut origin = follower(&launch, 3);
    (2..=3).for_each(|it| crate::following::expect(&mut origin, "progress", &launch, it));
    fs::remove_file(launch.path(&copy_of(&launch, 1))).unwrap();
    let line = format!("withdraw {LIVE} --publisher-key r1/publisher.key --release");
    launch.fail(&format!("{line} v1"), 2, "does not single out");
    launch.succeed(&format!("{line} v3"));
    fs::remove_dir_all(launch.path("r1/public")).unwrap();
    launch.fail(&format!("{line} v1"), 2, "does not single out");
    launch.succeed(&format!("{line} {}", id(&launch, 2)));
}

fn beside_a_beta_whose_web_server_is_down() -> (Launch, Process) {
    let (launch, dead) = (releases(1), scripted(|_, caller| reply(caller, 503, b"")));
    add_release(&launch, 2, "--open --keys r1 --origin localhost:2");
    launch.succeed(&promotion(1));
    launch.succeed(
        &promotion(2).replace("live", "beta").replace("--copy", &format!("--url {dead}/")),
    );
    let origin = follower(&launch, 1);
    (launch, origin)
}

#[test]
fn an_origin_is_added_while_the_betas_web_server_is_down() {
    let (launch, _origin) = beside_a_beta_whose_web_server_is_down();
    launch.fail(&format!("amend {FIRST} --add-origin localhost:2"), 5, "under another key");
    launch.succeed(&format!("amend {FIRST} --add-origin localhost:3"));
}

#[test]
fn a_lost_site_is_not_made_again_with_a_release_that_an_origin_knows_to_be_withdrawn() {
    let (launch, _origin) = withdrawn_from_afar();
    fs::remove_dir_all(launch.path("www")).unwrap();
    launch.fail(&promotion(1), 11, "crashes");
}

#[test]
fn a_backup_of_a_releases_folder_does_not_keep_the_withdrawal_from_it() {
    let launch = releases(2);
    launch.copy("r1", "backup");
    launch.succeed(&promotion(1));
    let _origin = follower(&launch, 1);
    launch.succeed(&format!("withdraw {LIVE} --release v1 --publisher-key r2/publisher.key"));
    assert!(crate::studio_changes::is_withdrawn(&launch, "r1/public/release.manifest"));
}

#[test]
fn a_lost_site_is_not_made_again_with_a_withdrawn_release_while_the_origins_are_down() {
    let (launch, origin) = withdrawn_from_afar();
    drop(origin);
    fs::remove_dir_all(launch.path("www")).unwrap();
    launch.fail(&promotion(1), 7, "--origins-down");
    assert!(!launch.has(LIVE));
}

#[test]
fn a_site_that_a_machine_with_only_the_key_has_missed_offers_the_release_to_nobody() {
    let (launch, _origin) = withdrawn_from_afar();
    let pin = crate::channels::pin(&launch);
    let said = launch.succeed(&format!("status asia/live.channel --install game {pin} --json"));
    assert!(said.contains(r#""withdrawn":"crashes""#), "{said}");
    crate::channels::update(&launch, "asia/live.channel", "").expect_failure(11, "crashes");
}

/// The release is on two sites, and a machine that has only the key has withdrawn it by the first.
fn withdrawn_from_afar() -> (Launch, Process) {
    let launch = releases(1);
    launch.succeed(&promotion_on("asia", 1));
    launch.succeed(&promotion_on("www", 1));
    fs::create_dir_all(launch.path("far/away")).unwrap();
    launch.copy("r1/publisher.key", "far/away/key");
    let origin = follower(&launch, 1);
    launch.succeed(&format!("withdraw {LIVE} --publisher-key far/away/key --reason crashes"));
    (launch, origin)
}

#[test]
fn the_address_of_a_beta_that_cannot_be_read_is_not_added() {
    let (launch, _origin) = beside_a_beta_whose_web_server_is_down();
    fs::remove_dir_all(launch.path("r2")).unwrap();
    let line = format!("amend {FIRST} --add-origin localhost:2");
    launch.fail(&line, 5, "--address-is-free");
    assert!(!launch.has("r1/origin-1.key"));
    launch.succeed(&format!("amend {FIRST} --add-origin localhost:3 --address-is-free"));
}

/// A sealed release whose mirror is written from another machine, and whose origin is down.
fn changed_only_on_the_mirror(line: &str) -> Launch {
    let launch = Launch::new(1000, "");
    let mirrors =
        format!("--mirror http://localhost:1/dead --mirror {}/far/r1/public", site(&launch));
    add_release(&launch, 1, &format!("--open --sealed {mirrors}"));
    launch.copy("r1", "far/r1");
    launch.fail(&format!("{line} {}", FIRST.replace("r1/", "far/r1/")), 7, "no peer");
    launch
}

#[test]
fn with_the_origins_down_a_withdrawal_on_a_mirror_stops_an_amendment_and_an_unlock() {
    let launch = changed_only_on_the_mirror("withdraw --reason crashes");
    for line in ["amend --add-mirror http://localhost:2", "unlock --key r1/unlock.key"] {
        launch.fail(&format!("{line} {FIRST} --origins-down"), 11, "crashes");
    }
}

#[test]
fn with_the_origins_down_an_amendment_builds_on_the_mirrors() {
    let launch = changed_only_on_the_mirror("amend --origins-down --add-mirror http://localhost:2");
    launch.fail(
        &format!("amend {FIRST} --origins-down --add-mirror http://localhost:3"),
        7,
        "no peer",
    );
    let ledger = crate::promotions::ledger(&launch, "r1/public/release.manifest.statement");
    let mirrors = &ledger.servers(id(&launch, 1).parse().unwrap()).unwrap().mirrors;
    assert_eq!(mirrors[2..], [2, 3].map(|it| format!("http://localhost:{it}/objects")));
}
