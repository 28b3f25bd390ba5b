//! `withdraw` and `amend`, during a launch.

use std::fs;

use patchswarm_net::{Address, Config, Event, Lane, Network};
use patchswarm_protocol::wire::{self, Message};
use patchswarm_runtime::files;
use patchswarm_trust::{Change, Statement};
use rustix::process::Signal;

use crate::harness::{Launch, MIB, PATIENCE, Process, free_port};
use crate::web::{Nginx, reply, scripted};

pub(crate) const AS_PUBLISHER: &str = "pub/patch.manifest --publisher-key pub/publisher.key";
pub(crate) const STATEMENT: &str = "pub/patch.manifest.statement";

/// What `withdraw` says if some peer has confirmed, and an origin has not.
pub(crate) const NOT_ALL_TOLD: &str = "not every origin has confirmed";

/// At this rate the patch takes longer than a test waits.
const CRAWLING: &str = "--down-mbit 1";

/// Works beside a copy of the manifest, so that peers can only hear of it from each other. A statement
/// that lies beside theirs is taken along.
pub(crate) fn announce(launch: &Launch, command: &str, options: &str) -> Vec<u8> {
    from_elsewhere(launch, |publisher| {
        _ = launch.succeed(&format!("{command} {publisher} {options}"))
    })
}

/// The same for a withdrawal that only this peer confirms, while an origin is down.
pub(crate) fn withdraw_through(launch: &Launch, contact: &str) {
    from_elsewhere(launch, |publisher| {
        launch.fail(&format!("withdraw {publisher} --reason crashes {contact}"), 7, NOT_ALL_TOLD);
    });
}

fn from_elsewhere(launch: &Launch, run: impl FnOnce(&str)) -> Vec<u8> {
    launch.write("publishers", launch.read("pub/patch.manifest"));
    if launch.has(STATEMENT) {
        fs::rename(launch.path(STATEMENT), launch.path("publishers.statement")).unwrap();
    }
    run("publishers --publisher-key pub/publisher.key");
    let statement = launch.read("publishers.statement");
    fs::remove_file(launch.path("publishers.statement")).unwrap();
    statement
}

fn expect_blocks(player: &mut Process) {
    while player.expect("progress")["done_bytes"] == 0 {}
}

fn expect_withdrawn(player: &mut Process) {
    assert_eq!(player.expect("withdrawn")["reason"], "crashes");
    player.expect_failure(11, "withdrawn this patch (crashes)");
}

pub(crate) fn origin_at(launch: &Launch, index: u8, port: u16) -> Process {
    let line = format!("origin pub/patch.manifest patch --key pub/origin-{index}.key --no-http");
    let mut origin =
        Process::spawn(launch.command(&format!("{line} --json --listen 127.0.0.1:{port}")));
    origin.expect("started");
    origin
}

#[test]
fn a_withdrawal_stops_everyone_deletes_nothing_and_outlasts_restarts_and_wipes() {
    let launch = Launch::new(24 * MIB, "--open");
    let mut origin = launch.origin();
    launch.write("saved", &launch.bytes);
    let mut players = [("saved", "--linger 1h"), ("a", CRAWLING), ("b", CRAWLING)]
        .map(|(output, options)| launch.get(output, options));
    while players[0].expect("progress")["links"] == 0 {}
    players[1..].iter_mut().for_each(expect_blocks);

    announce(&launch, "withdraw", "--reason crashes");
    players.iter_mut().for_each(expect_withdrawn);
    launch.assert_is_the_patch("saved");
    assert!(launch.has("a.partial") && !launch.has("a"));

    origin.expect("withdrawn");
    origin.terminate().expect_success();
    for output in ["saved", "a"] {
        launch.get(output, "").expect_failure(11, "crashes");
    }
    launch.assert_is_the_patch("saved");

    let _origin = launch.origin();
    fs::remove_dir_all(launch.path("b.state")).unwrap();
    fs::remove_file(launch.path("b.partial")).unwrap();
    expect_withdrawn(&mut launch.get("b", ""));
    launch.fail(&format!("amend {AS_PUBLISHER} --add-origin a:1"), 11, "withdrawn");
}

#[test]
fn with_every_origin_dead_it_goes_from_a_seeder_along_a_chain_of_players() {
    let launch = Launch::new(24 * MIB, "");
    let mut seeder = launch.seed("patch", &launch.admit("seeder"));
    let mut contact = seeder.contact();
    let mut players = ["a", "b", "c"].map(|name| {
        let mut player = launch.get(name, &format!("{} {contact} {CRAWLING}", launch.admit(name)));
        while player.expect("progress")["links"] == 0 {}
        contact = player.contact();
        player
    });
    withdraw_through(&launch, &seeder.contact());
    players.iter_mut().for_each(expect_withdrawn);
}

#[test]
fn a_withdrawal_that_nobody_heard_is_spread_by_a_seeder_that_starts_with_its_file() {
    let launch = Launch::new(24 * MIB, "--open");
    launch.fail(&format!("withdraw {AS_PUBLISHER} --reason crashes"), 7, "no peer answered");
    fs::rename(launch.path(STATEMENT), launch.path("kept")).unwrap();
    let (_origin, mut player) = (launch.origin(), launch.get("out", CRAWLING));
    expect_blocks(&mut player);
    // Beside a copy of the manifest, where the origin does not look.
    fs::copy(launch.path("pub/patch.manifest"), launch.path("copy")).unwrap();
    fs::rename(launch.path("kept"), launch.path("copy.statement")).unwrap();
    let _seeder = launch.start("seed copy patch");
    expect_withdrawn(&mut player);
}

#[test]
fn a_player_that_reaches_only_a_mirror_hears_of_it_there() {
    let launch = Launch::new(24 * MIB, "--open");
    let Some(nginx) = Nginx::start(&launch) else { return };
    let origin = launch.origin();
    let statement = announce(&launch, "withdraw", "--reason crashes");
    drop(origin);
    let mut player = launch.get("out", &format!("--mirror {} {CRAWLING}", nginx.http("patch")));
    player.expect("mirror_used");
    launch.write("patch.statement", statement);
    expect_withdrawn(&mut player);
}

#[test]
fn a_player_that_slept_through_a_withdrawal_stops_when_it_wakes() {
    let launch = Launch::new(24 * MIB, "--open");
    let (mut origin, mut player) = (launch.origin(), launch.get("out", CRAWLING));
    expect_blocks(&mut player);
    player.signal(Signal::STOP);
    announce(&launch, "withdraw", "--reason crashes");
    // So that nothing that was sent to it can still arrive, but for what its socket holds.
    origin.terminate().expect_success();
    let _origin = launch.origin();
    expect_withdrawn(player.signal(Signal::CONT));
}

pub(crate) fn stranger(alpn: Vec<u8>) -> Config {
    Config {
        secret: rand::random(),
        alpn,
        listen: ([127, 0, 0, 1], 0).into(),
        up_limit: None,
        down_limit: None,
        frame_max: [MIB; 3],
        links_max: 8,
        fills_wide_links: false,
        relays: Vec::new(),
        serve_relay: None,
        public_address: None,
        seeders: Default::default(),
    }
}

/// Says this to the origin as a stranger, and waits until it hangs up.
fn say_to_origin(launch: &Launch, messages: &[Message]) {
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    let config = stranger(wire::alpn(&manifest));
    let origin = manifest.terms().origins[0].key.0;
    let address = Address { direct: Some(([127, 0, 0, 1], launch.port).into()), home: None };
    let call = async {
        let (network, mut events) = Network::bind(config).await.unwrap();
        network.dial(origin, address);
        loop {
            match events.recv().await.unwrap() {
                Event::Linked { link, .. } => {
                    messages.iter().for_each(|it| network.send(link, Lane::Control, it.encode()));
                }
                Event::DialFailed { .. } => network.dial(origin, address),
                Event::Closed { .. } => return,
                _ => {}
            }
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(PATIENCE, call).await }).unwrap();
}

/// It would take a receipt for garbage, and cut the link.
#[test]
fn a_peer_of_the_first_version_does_not_link() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    let config = stranger([b"patchswarm/1/".as_slice(), &manifest.id().0].concat());
    let address = Address { direct: Some(([127, 0, 0, 1], launch.port).into()), home: None };
    let call = async {
        let (network, mut events) = Network::bind(config).await.unwrap();
        network.dial(manifest.terms().origins[0].key.0, address);
        loop {
            match events.recv().await.unwrap() {
                Event::Linked { .. } => panic!("it linked"),
                Event::DialFailed { .. } => return,
                _ => {}
            }
        }
    };
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(call);
}

#[test]
fn a_forged_withdrawal_costs_its_sender_the_link_and_stops_nobody_even_from_a_mirror() {
    let launch = Launch::new(4 * MIB, "--open");
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    let forger = files::read_key(&launch.path("pub/origin-0.key")).unwrap();
    let forged = Statement::issue(&manifest, &forger, Change::Withdrawal { reason: "no".into() });
    launch.write("patch.statement", Statement::to_file([&forged]));

    let mut origin = launch.origin();
    say_to_origin(&launch, &[Message::Statement(Box::new(forged))]);
    while origin.expect("progress")["totals"]["links_cut"] == 0 {}
    launch.get("out", "").expect_success();
    drop(origin);

    let Some(nginx) = Nginx::start(&launch) else { return };
    launch
        .get("second", &format!("--mirror {} --down-mbit 8", nginx.http("patch")))
        .expect_success();
}

/// Or each handshake would buy a stranger hundreds of checks. A true one shows whether it was looked at.
#[test]
fn after_a_forged_statement_no_more_from_that_link_are_checked() {
    let launch = Launch::new(MIB, "--open");
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    let forged_and_true = ["pub/origin-0.key", "pub/publisher.key"].map(|path| {
        let (key, reason) = (files::read_key(&launch.path(path)).unwrap(), "no".into());
        Message::Statement(Box::new(Statement::issue(
            &manifest,
            &key,
            Change::Withdrawal { reason },
        )))
    });
    let _origin = launch.origin();
    say_to_origin(&launch, &forged_and_true);
    launch.get("out", "").expect_success();
}

#[test]
fn only_the_publishers_key_withdraws() {
    let launch = Launch::new(MIB, "--open");
    launch.fail("withdraw pub/patch.manifest --publisher-key pub/origin-0.key", 4, "did not sign");
    launch.publish("patch", "next", "--open --publisher-key pub/publisher.key");
    launch.fail("withdraw next/patch.manifest --publisher-key pub/publisher.key", 7, "no peer");
    fs::copy(launch.path("next/patch.manifest.statement"), launch.path(STATEMENT)).unwrap();
    let _origin = launch.origin();
    launch.get("out", "").expect_success();
}

#[test]
fn a_patch_is_withdrawn_by_its_url_though_an_earlier_upload_was_cut_short() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    let amendment = announce(&launch, "amend", "--add-mirror http://127.0.0.1:1/patch");
    let manifest = launch.read("pub/patch.manifest");
    let url = scripted(move |path, caller| match path {
        "/m" => reply(caller, 200, &manifest),
        "/m.statement" => reply(caller, 200, &amendment[..amendment.len() - 9]),
        _ => reply(caller, 404, b""),
    });
    launch.succeed(&format!("withdraw {url}/m --publisher-key pub/publisher.key --reason crashes"));
    expect_withdrawn(&mut launch.get("out", ""));
}

#[test]
fn no_origin_is_given_port_zero() {
    let launch = Launch::new(1, "--open");
    launch.fail("publish patch --origin a.example:0 --out next", 2, "port 0");
    launch.fail(&format!("amend {AS_PUBLISHER} --add-origin a.example:0"), 2, "port 0");
}

#[test]
fn an_origin_that_is_added_takes_over_from_one_that_dies() {
    let (launch, port) = (Launch::new(24 * MIB, "--open"), free_port());
    let (first, mut player) =
        (launch.origin(), launch.get("out", "--down-mbit 16 --record record"));
    expect_blocks(&mut player);
    announce(&launch, "amend", &format!("--add-origin localhost:{port}"));
    assert_eq!(player.expect("amended")["origins"][1], format!("localhost:{port}"));
    drop(first);
    let _second = origin_at(&launch, 1, port);
    player.expect_success();
    let record = String::from_utf8(launch.read("record")).unwrap();
    assert!(record.contains(r#""event":"accept_key","chain":{"origin":1,"#));
    launch.assert_is_the_patch("out");
}

#[test]
fn an_origin_moves_twice_and_the_older_statement_does_not_move_it_back() {
    let (launch, ports) = (Launch::new(24 * MIB, "--open"), [free_port(), free_port()]);
    let (origin, mut player) = (launch.origin(), launch.get("out", CRAWLING));
    expect_blocks(&mut player);
    let older = announce(&launch, "amend", &format!("--move-origin 0=localhost:{}", ports[0]));
    player.expect("amended");
    drop(origin);
    let origin = origin_at(&launch, 0, ports[0]);
    launch.write(STATEMENT, &older);
    announce(&launch, "amend", &format!("--move-origin 0=localhost:{}", ports[1]));
    player.expect("amended");
    drop(origin);
    player.terminate().expect_failure(9, "stopped");

    launch.write(STATEMENT, older);
    let _origin = origin_at(&launch, 0, ports[1]);
    launch.get("out", "").expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
fn a_mirror_that_is_added_finishes_a_download() {
    let launch = Launch::new(24 * MIB, "--open");
    let Some(nginx) = Nginx::start(&launch) else { return };
    let (origin, mut player) = (launch.origin(), launch.get("out", "--down-mbit 16"));
    expect_blocks(&mut player);
    announce(&launch, "amend", &format!("--add-mirror {}", nginx.http("patch")));
    player.expect("amended");
    drop(origin);
    assert!(player.expect("saved")["mirror_bytes"].as_u64() > Some(0));
    launch.assert_is_the_patch("out");
}
