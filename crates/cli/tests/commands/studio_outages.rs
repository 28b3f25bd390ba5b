//! The studio's commands beside a share that comes and goes, a pruned site, and slow or dead web servers.

use std::fs;
use std::net::UdpSocket;
use std::time::Duration;

use crate::channels::{add_release, origin};
use crate::following::id;
use crate::harness::{Launch, PATIENCE, Process};
use crate::promotions::{LIVE, copy_of, follower, promotion, releases};
use crate::web::{reply, scripted};

const FIRST: &str = "r1/public/release.manifest --publisher-key r1/publisher.key";

/// The site is away until the command has called this `silent` peer.
fn expect_to_miss_the_site(launch: &Launch, line: &str, silent: &UdpSocket) {
    fs::rename(launch.path("www"), launch.path("away")).unwrap();
    let mut command = Process::spawn(launch.command(line));
    silent.set_read_timeout(Some(PATIENCE)).unwrap();
    silent.recv(&mut [0; 2000]).unwrap();
    fs::rename(launch.path("away"), launch.path("www")).unwrap();
    command.expect_failure(7, "copies.txt");
}

#[test]
fn vouch_fails_for_a_site_that_came_back_too_late_to_be_read() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    let silent = UdpSocket::bind(("127.0.0.1", launch.port)).unwrap();
    expect_to_miss_the_site(&launch, &format!("vouch {FIRST}"), &silent);
}

#[test]
fn withdraw_fails_for_a_site_that_came_back_too_late_to_be_written() {
    let (launch, silent) = (releases(1), UdpSocket::bind("127.0.0.1:0").unwrap());
    launch.succeed(&promotion(1));
    let _origin = origin(&launch, "r1/public", "");
    let (key, address) = (launch.succeed("identity --state peer"), silent.local_addr().unwrap());
    let line = format!("withdraw {FIRST} --peer {}@{address}", key.trim());
    expect_to_miss_the_site(&launch, &line, &silent);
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
    launch.fail(&format!("{line} v1"), 2, "give an id");
    launch.succeed(&format!("{line} v3"));
    fs::remove_dir_all(launch.path("r1/public")).unwrap();
    launch.fail(&format!("{line} v1"), 2, "give an id");
    launch.succeed(&format!("{line} {}", id(&launch, 2)));
}

#[test]
fn withdraw_waits_for_a_slow_mirror_that_answers() {
    let launch = Launch::new(1000, "");
    let root = launch.path("r1/public");
    let url = scripted(move |path, caller| {
        std::thread::sleep(Duration::from_secs(8));
        match fs::read(root.join(path[1..].split('?').next().unwrap())) {
            Ok(bytes) => reply(caller, 200, &bytes),
            Err(_) => reply(caller, 404, b""),
        }
    });
    add_release(&launch, 1, &format!("--open --web-confirms --mirror {url}/"));
    let _origin = origin(&launch, "r1/public", "");
    launch.succeed(&format!("withdraw {FIRST}"));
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
    launch.fail(&format!("amend {FIRST} --add-origin localhost:2"), 5, "beta.channel");
    launch.succeed(&format!("amend {FIRST} --add-origin localhost:3"));
}

#[test]
fn a_lost_site_is_not_made_again_with_a_release_that_an_origin_knows_to_be_withdrawn() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    launch.copy("r1/public", "far/away/public");
    launch.copy("r1/publisher.key", "far/away/key");
    let _origin = origin(&launch, "far/away/public", "--state far/state");
    launch.succeed(&format!("withdraw {LIVE} --publisher-key far/away/key --reason crashes"));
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
    let launch = withdrawn_from_afar();
    fs::remove_dir_all(launch.path("www")).unwrap();
    launch.fail(&promotion(1), 7, "--origins-down");
    assert!(!launch.has(LIVE));
}

/// See journal/bugs/withdraw-with-the-new-key-misses-copies.md.
#[test]
#[should_panic(expected = "known issue: a second site lacks the withdrawal")]
fn a_machine_with_only_the_key_withdraws_from_every_site() {
    let launch = withdrawn_from_afar();
    let copy = copy_of(&launch, 1).replace("www", "asia");
    let is_withdrawn = crate::studio_changes::is_withdrawn(&launch, &copy);
    assert!(is_withdrawn, "known issue: a second site lacks the withdrawal");
}

/// The release is on two sites, and a machine that has only the key has withdrawn it by the first.
fn withdrawn_from_afar() -> Launch {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    launch.succeed(&promotion(1).replace("www", "asia"));
    launch.copy("r1/public", "far/away/public");
    launch.copy("r1/publisher.key", "far/away/key");
    let _origin = origin(&launch, "far/away/public", "--state far/state");
    launch.succeed(&format!("withdraw {LIVE} --publisher-key far/away/key"));
    launch
}

#[test]
fn the_address_of_a_beta_that_cannot_be_read_is_not_added() {
    let (launch, _origin) = beside_a_beta_whose_web_server_is_down();
    fs::remove_dir_all(launch.path("r2")).unwrap();
    let line = format!("amend {FIRST} --add-origin localhost:2");
    launch.fail(&line, 7, "--address-is-free");
    assert!(!launch.has("r1/origin-1.key"));
    launch.succeed(&format!("amend {FIRST} --add-origin localhost:3 --address-is-free"));
}
