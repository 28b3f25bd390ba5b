//! `release`, `update` and `verify`, over a real swarm.

use std::fs;
use std::io::Write;
use std::os::unix::fs::symlink;
use std::process::{Command, Stdio};

use crate::harness::{GENERATION, Launch, MIB, Process, SLOWLY};
use crate::web::Nginx;

pub(crate) const MANIFEST: &str = "pub2/public/release.manifest";

/// Two builds, `v1` and `v2`, of which `v2` is released into `pub2`. `game` is an install of `v1`.
pub(crate) fn released(options: &str) -> Launch {
    let launch = Launch::new(6 * MIB, "");
    let (pak, asset) = launch.bytes.split_at(5 * MIB);
    let grown = [&pak[..MIB], &asset[..100_000], &pak[MIB..]].concat();
    for (build, pak, extra) in
        [("v1", pak, "dropped"), ("game", pak, "dropped"), ("v2", &grown, "added")]
    {
        fs::create_dir_all(launch.path(&format!("{build}/data"))).unwrap();
        launch.write(&format!("{build}/data/pak"), pak);
        launch.write(&format!("{build}/{extra}"), extra);
        symlink("data/pak", launch.path(&format!("{build}/link"))).unwrap();
    }
    launch.write("game/save", "mine");
    release(&launch, "v2", &format!("--from v1 --out pub2 {options}"));
    launch
}

pub(crate) fn release(launch: &Launch, build: &str, options: &str) -> String {
    let origin = format!("--origin localhost:{} --key-interval 500ms", launch.port);
    launch.succeed(&format!("release {build} {origin} {options}"))
}

/// Makes the release of `v2` anew, after one of `v1` that shows the dropped files to be the game's.
pub(crate) fn release_both(launch: &Launch) {
    fs::remove_dir_all(launch.path("pub2")).unwrap();
    release(launch, "v1", "--out pub1 --open");
    release(launch, "v2", "--from v1 --keys pub1 --out pub2 --open --force");
}

fn publisher(printed: &str) -> String {
    printed.lines().find_map(|line| line.strip_prefix("publisher")).unwrap().trim().into()
}

pub(crate) fn origin(launch: &Launch, options: &str) -> Process {
    let line = format!("origin {MANIFEST} pub2/public --key pub2/origin-0.key --json {options}");
    let listen = format!("--listen 127.0.0.1:{}", launch.port);
    let mut origin = Process::spawn(launch.command(&format!("{line} {listen}")));
    origin.expect("started");
    origin
}

fn update(launch: &Launch, install: &str, options: &str) -> Process {
    launch.start(&format!("update {MANIFEST} --install {install} {options}"))
}

/// Runs an update to its end, and returns how many bytes it received.
fn received(mut update: Process) -> usize {
    let saved = update.expect("saved");
    update.expect_success();
    saved["swarm_bytes"].as_u64().unwrap() as usize
}

#[track_caller]
pub(crate) fn assert_holds(launch: &Launch, install: &str, build: &str) {
    let mut diff = Command::new("diff");
    diff.args(["-r", "--no-dereference", "-x", ".patchswarm", "-x", "save"]);
    assert!(diff.args([launch.path(install), launch.path(build)]).status().unwrap().success());
}

#[test]
fn an_install_is_updated_verified_and_repaired_with_only_what_is_wrong() {
    let launch = released("--open");
    let _origin = origin(&launch, "");
    let verify = format!("verify {MANIFEST} --install game");
    let output = launch.command(&verify).output().unwrap();
    assert_eq!(output.status.code(), Some(5));
    assert_eq!(output.stdout, b"missing  added\nwrong    data/pak\ndropped  dropped\n");
    assert!(!launch.has("game/.patchswarm"));

    assert!(received(update(&launch, "game", "")) < 200_000);
    assert_holds(&launch, "game", "v2");
    assert_eq!(launch.read("game/save"), b"mine");
    launch.succeed(&verify);

    let mut pak = launch.read("game/data/pak");
    pak[3 * MIB] ^= 1;
    launch.write("game/data/pak", pak);
    let mut repair = update(&launch, "game", "");
    assert!(repair.expect("planned")["download_bytes"].as_u64().unwrap() <= 2 * GENERATION as u64);
    assert!(received(repair) < 5 * GENERATION / 2);
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_killed_install_resumes_and_a_second_updater_is_refused() {
    let launch = released("--open");
    let _origin = origin(&launch, "");
    let mut first = update(&launch, "fresh", SLOWLY);
    first.expect_verified(2 * MIB);
    update(&launch, "fresh", "--state other").expect_failure(6, "another patchswarm is updating");
    first.kill().end();
    assert!(received(update(&launch, "fresh", "")) < 4 * MIB);
    assert_holds(&launch, "fresh", "v2");
    assert!(!launch.has("fresh/.patchswarm/download") && !launch.has("fresh/.patchswarm/stage"));
}

#[test]
fn a_player_serves_its_delta_while_the_game_is_in_use_and_no_origin_runs() {
    let launch = released("");
    let admit = |install: &str| {
        let key = launch.succeed(&format!("identity --state {install}/.patchswarm/state"));
        let ticket = launch.succeed(&format!("ticket {MANIFEST} {key} --key pub2/admission.key"));
        launch.write(&format!("{install}.ticket"), ticket);
        format!("--ticket {install}.ticket")
    };
    let origin = origin(&launch, "");
    let mut first = update(&launch, "game", &format!("--linger 10m {}", admit("game")));
    first.expect("saved");
    drop(origin);
    launch.write("game/data/pak", "the game may do as it likes with its files");
    received(update(&launch, "v1", &format!("{} {} --unconfirmed", admit("v1"), first.contact())));
    assert_holds(&launch, "v1", "v2");
    first.terminate().expect_success();
}

#[test]
fn one_origin_and_one_seeder_serve_two_releases_on_one_port_each() {
    let launch = released("--open");
    release(&launch, "v1", "--out pub1 --open --keys pub2 --drop added");
    let mut origin = origin(&launch, "--also pub1/public");
    origin.expect("started");
    let mut seeder = launch.start(&format!("seed {MANIFEST} pub2/public --also pub1/public"));
    let started = [seeder.expect("started"), seeder.expect("started")];
    assert_eq!(
        (&started[0]["peer"], &started[0]["listen"]),
        (&started[1]["peer"], &started[1]["listen"])
    );
    assert_ne!(started[0]["patch"], started[1]["patch"]);

    let older = launch.start("update pub1/public/release.manifest --install one");
    received(update(&launch, "two", ""));
    received(older);
    assert_holds(&launch, "one", "v1");
    assert_holds(&launch, "two", "v2");
    origin.terminate().expect_success();
    seeder.terminate().expect_success();

    release(&launch, "v1", "--out strange --open");
    let line =
        format!("origin {MANIFEST} pub2/public --key pub2/origin-0.key --also strange/public");
    launch.fail(&line, 2, "--keys");
}

#[test]
fn a_pinned_install_refuses_an_older_or_resigned_release() {
    let launch = released("--open --number 2");
    let key =
        publisher(&release(&launch, "v1", "--out pub1 --open --keys pub2 --number 1 --force"));
    release(&launch, "v1", "--out forged --open --number 3");
    let _origin = origin(&launch, "");
    received(update(&launch, "v2", &format!("--publisher {key}")));
    launch.fail("update pub1/public/release.manifest --install v2", 3, "--allow-older");
    launch.fail("update forged/public/release.manifest --install v2", 3, "pinned to the publisher");
    launch.fail("update pub/patch.manifest --install v1", 3, "patchswarm get");
}

#[test]
fn a_first_pin_is_remembered_though_its_run_gets_no_manifest_or_refuses_it() {
    let launch = released("--open");
    let key = publisher(&release(&launch, "v1", "--out pub1 --open --keys pub2 --drop added"));
    let other = publisher(&release(&launch, "v2", "--out forged --open"));
    let _origin = origin(&launch, "--also pub1/public");
    let (honest, forged) = ("pub1/public/release.manifest", "forged/public/release.manifest");
    for (install, first) in [("v2", "missing.manifest"), ("v1", forged)] {
        let line = format!("update {first} --install {install} --publisher {key}");
        assert_ne!(launch.start(&line).end().0, Some(0));
        launch.fail(&format!("update {forged} --install {install}"), 3, "pinned to the publisher");
    }
    // A refused run replaces no pin, and `verify` makes none.
    launch.fail(&format!("update {honest} --install v1 --publisher {other}"), 3, "signed");
    launch.succeed(&format!("update {honest} --install v1"));
    launch.succeed(&format!("verify {honest} --install game --publisher {key}"));
    assert!(!launch.has("game/.patchswarm"));

    // A mistyped first pin gives way to the right one.
    launch.fail(&format!("update {honest} --install game --publisher {other}"), 3, "signed");
    launch.succeed(&format!("update {honest} --install game --publisher {key}"));
    launch.succeed(&format!("update {honest} --install game"));
}

#[test]
fn too_little_disk_is_named_at_the_start_and_a_pak_is_rewritten_in_place_to_fit() {
    let launch = released("--open --block-size 1KiB");
    update(&launch, "fresh", "--max-disk 1MiB").expect_failure(8, "needs 6 MiB");
    let _origin = origin(&launch, "");
    let mut update = update(&launch, "game", "--max-disk 3MiB");
    assert_eq!(update.expect("planned")["in_place"][0], "data/pak");
    received(update);
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_launcher_sees_each_phase_and_can_cancel() {
    let launch = released("--open");
    let _origin = origin(&launch, "");
    let mut whole = update(&launch, "game", "");
    whole.expect("saved");
    let mut phases: Vec<_> = whole.seen.iter().filter_map(|it| it["phase"].as_str()).collect();
    phases.dedup();
    assert_eq!(phases, ["checking", "downloading", "applying", "checking", "committing"]);

    let line = format!("update {MANIFEST} --install fresh --json --commands --listen 127.0.0.1:0");
    let (orders, mut say) = std::io::pipe().unwrap();
    let mut command = launch.command(&format!("{line} {SLOWLY}"));
    command.stdin(Stdio::from(orders));
    let mut cancelled = Process::spawn(command);
    cancelled.expect_verified(MIB);
    say.write_all(b"{\"command\":\"cancel\"}\n").unwrap();
    cancelled.expect_failure(9, "deleted the unfinished download");
    assert!(!launch.has("fresh/.patchswarm/download") && !launch.has("fresh/.patchswarm/stage"));
}

#[test]
fn every_link_that_leads_out_of_a_build_is_named_at_once() {
    let launch = released("");
    symlink("/etc", launch.path("v2/absolute")).unwrap();
    symlink("../../v1", launch.path("v2/data/climbing")).unwrap();
    let advice = "absolute is a link that could lead out of the build\n  data/climbing is a link";
    launch.fail("release v2 --origin localhost:1 --out refused", 2, advice);
}

/// Beside a copy of the manifest, so that players can only hear of it from a peer.
pub(crate) fn withdraw_elsewhere(launch: &Launch, options: &str) {
    launch.write("publishers", launch.read(MANIFEST));
    launch.write("publishers.key", launch.read("pub2/publisher.key"));
    let line = format!("withdraw publishers --publisher-key publishers.key {options}");
    // An origin in the studio's own folder takes the withdrawal, but gives no receipt while that folder lacks it.
    let (code, said) = Process::spawn(launch.command(&line)).end();
    assert!(
        code == Some(0) || (code == Some(7) && said.contains("does not find the change")),
        "{said}"
    );
    // It would lie beside the players' copies of the manifest too.
    let id = patchswarm_runtime::files::read_manifest(&launch.path(MANIFEST)).unwrap().id();
    fs::remove_file(launch.path(&format!("withdrawn-{id:.16}.statement"))).unwrap();
}

#[test]
fn a_withdrawn_release_is_not_installed_nor_called_ready_and_an_install_of_it_is_left_alone() {
    let launch = released("--open");
    let _origin = origin(&launch, "");
    received(update(&launch, "early", ""));
    let mut late = update(&launch, "game", "--down-mbit 0.032");
    while late.expect("progress")["links"] == 0 {}
    withdraw_elsewhere(&launch, "");
    late.expect_failure(11, "withdrawn");
    launch.write(&format!("{MANIFEST}.statement"), launch.read("publishers.statement"));
    assert_holds(&launch, "game", "v1");
    update(&launch, "early", "").expect_failure(11, "withdrawn");
    assert_holds(&launch, "early", "v2");
}

#[test]
fn a_static_web_server_alone_brings_the_manifest_and_only_the_delta() {
    let launch = released("--open");
    let Some(nginx) = Nginx::start(&launch) else { return };
    let options = format!("--from v1 --out web --open --mirror {}", nginx.http("web/public"));
    let key = publisher(&release(&launch, "v2", &options));
    let line = format!("update {} --install game", nginx.http("web/public/release.manifest"));
    launch.fail(&line, 3, "--publisher");
    let mut update = launch.start(&format!("{line} --publisher {key} --unconfirmed"));
    assert!((1..200_000).contains(&update.expect("saved")["mirror_bytes"].as_u64().unwrap()));
    update.expect_success();
    assert_holds(&launch, "game", "v2");
    // The install remembers the pin.
    launch.succeed(&line.replace("update", "verify"));
}

#[test]
fn a_cancel_while_the_manifest_is_being_fetched_deletes_what_earlier_runs_left() {
    let launch = released("--open");
    let left = ["download", "stage"].map(|name| format!("game/.patchswarm/{name}"));
    for folder in &left {
        fs::create_dir_all(launch.path(folder)).unwrap();
        launch.write(&format!("{folder}/part"), "fetched");
    }
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("https://{}/release.manifest", mute.local_addr().unwrap());
    for install in ["game", "absent"] {
        let (input, mut orders) = std::io::pipe().unwrap();
        let mut command = launch
            .command(&format!("update {url} --install {install} --trust-source --json --commands"));
        command.stdin(input);
        let mut player = Process::spawn(command);
        writeln!(orders, r#"{{"command":"cancel"}}"#).unwrap();
        player.expect_failure(9, "deleted");
    }
    assert!(!left.iter().any(|folder| launch.has(folder)) && !launch.has("absent"));
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_copy_of_a_game_is_another_peer_and_the_game_itself_stays_the_same() {
    let launch = released("--open");
    let _origin = origin(&launch, "--no-http");
    let key = |install| launch.succeed(&format!("identity --state {install}/.patchswarm/state"));
    let fetch = |install| {
        launch.write(&format!("{install}/data/pak"), "damaged");
        let mut player = update(&launch, install, "");
        let peer = player.expect("started")["peer"].as_str().unwrap().to_owned();
        player.expect_success();
        peer
    };
    let first = fetch("game");
    for copy in ["copy", "old", "asked"] {
        let mut command = std::process::Command::new("cp");
        command.args(["-a", "game", copy]).current_dir(launch.path(""));
        assert!(command.status().unwrap().success());
    }
    assert_ne!(fetch("copy"), first);
    // As an older program leaves it.
    fs::remove_file(launch.path("old/.patchswarm/state/home")).unwrap();
    assert_ne!(fetch("old"), first);
    let asked = key("asked");
    assert!(asked != first && fetch("asked") == asked);
    assert!(key("game") == first && fetch("game") == first);
}

#[test]
fn installed_tells_a_ready_game_from_a_changed_one_and_from_none() {
    let launch = released("--open");
    let ask = |code| {
        let mut asked = Process::spawn(launch.command("installed --install game --json"));
        let answer = asked.expect("installed");
        assert_eq!(asked.end().0, Some(code));
        (answer["version"].as_str().map(String::from), answer["condition"].clone())
    };
    assert_eq!(ask(5), (None, "absent".into()));
    let _origin = origin(&launch, "");
    launch.start(&format!("update {MANIFEST} --install game")).expect_success();
    assert_eq!(ask(0), (Some("v2".into()), "ready".into()));
    launch.write("game/added", "a mod");
    assert_eq!(ask(5), (Some("v2".into()), "changed".into()));
    launch.fail("installed --install game", 5, "changed");
}

#[test]
fn another_game_takes_an_installed_ones_place_only_on_request() {
    let launch = released("--open");
    let first = origin(&launch, "");
    launch.start(&format!("update {MANIFEST} --install game")).expect_success();
    drop(first);
    fs::create_dir(launch.path("other")).unwrap();
    launch.write("other/addon.pak", "more levels");
    fs::remove_dir_all(launch.path("pub2")).unwrap();
    release(&launch, "other", "--out pub2 --open");
    let (_origin, line) = (origin(&launch, ""), format!("update {MANIFEST} --install game"));
    launch.start(&line).expect_failure(3, "--replace");
    assert_holds(&launch, "game", "v2");
    launch.start(&format!("{line} --replace")).expect_success();
    assert!(launch.has("game/addon.pak") && launch.has("game/save") && !launch.has("game/data"));
}

#[test]
fn a_release_is_fetched_into_a_folder_that_holds_its_state() {
    let launch = released("--open");
    let _origin = origin(&launch, "");
    for _ in 0..2 {
        launch.start(&format!("get {MANIFEST} --output data --state data/state")).expect_success();
    }
}
