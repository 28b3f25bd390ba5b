//! Tickets for a game's channels, from `ticket` and from the example service, in a real swarm.

use std::fs;

use crate::accounts::{ask, service_for};
use crate::harness::{Launch, MIB, Process, SLOWLY};
use crate::updates::{assert_holds, release};

const LIVE: &str = "www/live.channel";
const BETA: &str = "www/beta.channel";

/// Releases a build with new bytes, and makes it live on this channel.
fn ship(launch: &Launch, number: u8, channel: &str) {
    fs::create_dir(launch.path(&format!("v{number}"))).unwrap();
    launch.write(
        &format!("v{number}/pak"),
        Vec::from_iter(launch.bytes.iter().map(|it| it ^ number)),
    );
    let keys = if number == 1 { "" } else { "--keys r1" };
    release(launch, &format!("v{number}"), &format!("--product sky --out r{number} {keys}"));
    promote(launch, &format!("r{number}/public/release.manifest --copy"), channel);
}

fn promote(launch: &Launch, source: &str, channel: &str) {
    launch
        .succeed(&format!("promote {source} --channel {channel} --publisher-key r1/publisher.key"));
}

/// The first release is live, and the second is a private beta.
fn studio(size: usize) -> (Launch, Process) {
    let launch = Launch::new(size, "");
    ship(&launch, 1, LIVE);
    ship(&launch, 2, BETA);
    let owner = patchswarm_runtime::files::read_key(&launch.path("r1/publisher.key")).unwrap().id();
    let line = format!("origin --follow {LIVE} {BETA} --store store --key r1/origin-0.key --json");
    let options = format!("--publisher {owner} --no-http --listen 127.0.0.1:{}", launch.port);
    let mut origin = Process::spawn(launch.command(&format!("{line} {options}")));
    (0..2).for_each(|_| _ = origin.expect("started"));
    (launch, origin)
}

fn key_of(launch: &Launch, player: &str) -> String {
    launch.succeed(&format!("identity --state {player}.state"))
}

fn issuing(launch: &Launch, source: &str, player: &str, options: &str) -> String {
    format!("ticket {source} {} --key r1/admission.key {options}", key_of(launch, player))
}

fn admit(launch: &Launch, source: &str, player: &str, options: &str) {
    let ticket = launch.succeed(&issuing(launch, source, player, options));
    launch.write(&format!("{player}.ticket"), ticket);
}

fn update(launch: &Launch, source: &str, player: &str, options: &str) -> Process {
    let own = format!("--install {player} --state {player}.state --ticket {player}.ticket");
    launch.start(&format!("update {source} {own} {options}"))
}

#[test]
fn one_ticket_serves_every_release_of_its_channel_also_in_mid_download() {
    let (launch, _origin) = studio(6 * MIB);
    admit(&launch, LIVE, "game", "--account 4711");
    let mut player = update(&launch, LIVE, "game", "--down-mbit 2");
    player.expect_verified(1);
    promote(&launch, BETA, LIVE);
    player.expect("superseded");
    player.expect("started");
    player.expect_verified(1);
    player.terminate().end();
    assert_eq!(player.count("needs_ticket"), 0);

    ship(&launch, 3, LIVE);
    update(&launch, LIVE, "game", "").expect_success();
    assert_holds(&launch, "game", "v3");
}

#[test]
fn a_private_beta_is_shut_to_the_live_channels_ticket_by_channel_and_by_manifest() {
    let (launch, _origin) = studio(MIB);
    admit(&launch, LIVE, "game", "");
    update(&launch, BETA, "game", "").expect_failure(4, "none of the ticket's channels");
    // With no ledger at hand, the player cannot tell, and the origin must.
    launch.copy("r2/public/release.manifest", "leaked.manifest");
    let mut intruder = update(&launch, "leaked.manifest", "game", "");
    assert_eq!(intruder.expect("turned_away")["expelled"], false);
    assert_eq!(intruder.expect("progress")["done_bytes"], 0);
    intruder.terminate().end();

    for (player, source, options) in
        [("tester", BETA, "--also-channel beta"), ("staff", "leaked.manifest", "--all-channels")]
    {
        admit(&launch, LIVE, player, options);
        update(&launch, source, player, "").expect_success();
        assert_holds(&launch, player, "v2");
    }
}

#[test]
fn an_expired_ticket_finishes_its_release_and_gets_no_later_one() {
    let (launch, _origin) = studio(2 * MIB);
    admit(&launch, LIVE, "game", "--expires 1s");
    admit(&launch, LIVE, "narrow", "--this-release");
    std::thread::sleep(std::time::Duration::from_secs(1));
    for player in ["game", "narrow"] {
        update(&launch, LIVE, player, SLOWLY).expect_success();
    }
    ship(&launch, 3, LIVE);
    update(&launch, LIVE, "game", "").expect_failure(4, "had expired");
    update(&launch, LIVE, "narrow", "").expect_failure(4, "another patch");
    assert_holds(&launch, "game", "v1");

    admit(&launch, LIVE, "game", "--expires never");
    update(&launch, LIVE, "game", "").expect_success();
    assert_holds(&launch, "game", "v3");
}

#[test]
fn the_account_service_outlasts_a_promotion_and_lets_only_testers_into_the_beta() {
    let (launch, _origin) = studio(MIB);
    let service = service_for(&launch, LIVE, "r1/admission.key");
    ship(&launch, 3, LIVE);
    for (player, token) in [("alice", "open-sesame"), ("mallory", "hunter2")] {
        let ticket = ask(service, token, &key_of(&launch, player)).unwrap();
        launch.write(&format!("{player}.ticket"), ticket);
    }
    update(&launch, BETA, "alice", "").expect_success();
    update(&launch, BETA, "mallory", "").expect_failure(4, "none of the ticket's channels");
    update(&launch, LIVE, "mallory", "").expect_success();
    assert_holds(&launch, "mallory", "v3");

    let restarted = service_for(&launch, LIVE, "r1/admission.key");
    assert_eq!(ask(restarted, "hunter2", &key_of(&launch, "disguise")), Err(409));
}

#[test]
fn options_that_no_ticket_can_hold_are_refused() {
    let launch = Launch::new(1_000, "");
    ship(&launch, 1, LIVE);
    let many = String::from_iter((0..8).map(|it| format!(" --also-channel c{it}")));
    for (source, options, advice) in [
        ("r1/public/release.manifest", "--expires 1d", "give a channel"),
        (LIVE, &many, "at most 8 channels"),
        (LIVE, &format!("--account {}", "a".repeat(33)), "at most 32 bytes"),
        (LIVE, "--expires 2001-01-01T00:00:00Z", "has passed"),
        (LIVE, "--this-release --all-channels", "cannot be used with"),
    ] {
        launch.fail(&issuing(&launch, source, "game", options), 2, advice);
    }
    let line = issuing(&launch, LIVE, "game", "").replace("admission", "publisher");
    launch.fail(&line, 4, "cannot issue tickets");
}
