//! `origin --follow` and `seed --follow`.

use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::Command;

use patchswarm_runtime::files::{read_key, read_manifest, with_suffix};
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{ChangeId, ChannelFile, ChannelState, Draft, Hint};

use crate::channels::{
    LIVE, add_release, assert_gives, let_eight_days_pass, pin, promote, replace, studio, update,
    withdraw,
};
use crate::harness::{Launch, MIB, Process, free_port};
use crate::http::Site;
use crate::only_a_yes::waits;
use crate::update_faults::copy;
use crate::updates::assert_holds;
use crate::uploads::site;

pub(crate) fn origin(launch: &Launch, channels: &str, options: &str) -> Process {
    let line = format!(
        "origin --follow {channels} --store store --key r1/origin-0.key --json {}",
        pin(launch)
    );
    let listen = format!("--listen 127.0.0.1:{} --http 127.0.0.1:0", launch.port);
    Process::spawn(launch.command(&format!("{line} {listen} {options}")))
}

/// An origin that follows a URL confirms nothing until this.
pub(crate) fn vouch_for(origin: &mut Process, launch: &Launch, channel: &str) {
    origin.contact();
    launch.succeed(&format!("vouch {channel} --publisher-key r1/publisher.key"));
}

/// A test may have moved the manifest aside.
pub(crate) fn id(launch: &Launch, number: u8) -> String {
    let read = |kind| read_manifest(&launch.path(&format!("r{number}/public/release.{kind}")));
    read("manifest").or_else(|_| read("manifest.aside")).unwrap().id().to_string()
}

/// Waits until the server has had this event for this release.
pub(crate) fn expect(server: &mut Process, event: &str, launch: &Launch, number: u8) {
    let id = id(launch, number);
    let is_it = |it: &serde_json::Value| it["event"] == event && it["patch"] == id;
    assert!(
        server.seen.iter().any(is_it) || server.wait_until(is_it).is_some(),
        "{:?}",
        server.end()
    );
}

/// Signs a change to the live channel that `promote` would not make, at this Unix time.
pub(crate) fn rewrite_channel(
    launch: &Launch,
    now_ms: u64,
    change: impl FnOnce(&mut ChannelState, &mut Vec<Hint>),
) {
    let ChannelFile { ledger, mut hints } = ChannelFile::from_bytes(&launch.read(LIVE)).unwrap();
    let mut state = ledger.channel(LIVE).unwrap().clone();
    change(&mut state, &mut hints);
    let mut draft = Draft::after(&ledger, ChangeId::random(&mut rand::rng()));
    draft.set_channel(LIVE, state);
    if now_ms < ledger.renewed_ms() {
        crate::channels::let_it_be_backdated(&mut draft);
    }
    let ledger = draft.sign(&read_key(&launch.path("r1/publisher.key")).unwrap(), now_ms).unwrap();
    replace(launch, LIVE, &ChannelFile { ledger, hints }.to_bytes().unwrap());
}

/// Gives the game to `new/identity.key`, with the live release as it is.
pub(crate) fn hand_over(launch: &Launch) {
    launch.succeed("identity --state new");
    let keys = "--publisher-key new/identity.key --previous-key r1/publisher.key";
    launch.succeed(&format!("promote {LIVE} --channel {LIVE} {keys}"));
}

/// Those that hold a release's bytes.
fn large_files(folder: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&folder) {
        Ok(entries) => entries.flat_map(|it| large_files(it.unwrap().path())).collect(),
        Err(_) => Vec::from_iter(
            Some(folder).filter(|it| it.metadata().is_ok_and(|it| it.len() > 100_000)),
        ),
    }
}

#[test]
fn an_origin_and_a_seeder_live_through_releases_a_rollback_and_a_new_key_with_no_restart() {
    let launch = studio("");
    let url = format!("{}/{LIVE}", site(&launch));
    let admit = |state: &str, options: &str| {
        let key = launch.succeed(&format!("identity --state {state}"));
        let ticket =
            launch.succeed(&format!("ticket {LIVE} {key} --key r1/admission.key {options}"));
        launch.write(&format!("{state}.ticket"), ticket);
        format!("--state {state} --ticket {state}.ticket")
    };
    let mut origin = origin(&launch, &url, "");
    origin.expect("channel_failed");
    promote(&launch, 1, "");
    let ticket = admit("seeder", "--seeder --all-releases");
    let mut seeder =
        launch.start(&format!("seed --follow {url} --store seeders {} {ticket}", pin(&launch)));
    let assert_gives = |build| {
        update(&launch, &url, &admit("player", "")).expect_success();
        assert_holds(&launch, "game", build);
    };
    expect(&mut seeder, "matched", &launch, 1);
    vouch_for(&mut origin, &launch, LIVE);
    assert_gives("v1");

    hand_over(&launch);
    add_release(&launch, 4, "--keys r1 --publisher-key new/identity.key --block-size 64KiB");
    let by_new_key = |number: u8, options: &str| {
        let manifest = format!("r{number}/public/release.manifest");
        launch.succeed(&format!(
            "promote {manifest} --channel {LIVE} --publisher-key new/identity.key {options}"
        ));
    };
    by_new_key(4, "");
    expect(&mut seeder, "matched", &launch, 4);
    assert_gives("v4");
    by_new_key(1, "--earlier 0");
    assert_gives("v1");
    for (server, store) in [(&mut origin, "store"), (&mut seeder, "seeders")] {
        expect(server, "dropped", &launch, 4);
        assert_eq!(fs::read_dir(launch.path(&format!("{store}/releases"))).unwrap().count(), 1);
        server.terminate().expect_success();
        assert_eq!(server.count("ended"), 0);
    }
}

#[test]
fn a_later_release_may_have_larger_blocks_and_its_files_go_once_it_is_dropped() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let mut origin = origin(&launch, LIVE, "--state state");
    expect(&mut origin, "started", &launch, 1);
    let (before, mut pak) = (large_files(launch.path("store")), vec![0; 3 << 20]);
    rand::fill(&mut pak[..]);
    launch.write("v3/more", pak);
    crate::updates::release(&launch, "v3", "--keys r1 --open --out r4 --block-size 256KiB");
    promote(&launch, 4, "");
    expect(&mut origin, "started", &launch, 4);
    assert_gives(&launch, LIVE, "v3");
    promote(&launch, 1, "--earlier 0");
    expect(&mut origin, "dropped", &launch, 4);
    assert_eq!(large_files(launch.path("store")).len(), before.len());
}

#[test]
fn a_release_that_fails_stops_no_other_and_is_served_once_it_is_mended() {
    let launch = studio("--open");
    add_release(&launch, 4, "--open --publisher-key r1/publisher.key");
    [1, 2].into_iter().for_each(|number| drop(promote(&launch, number, "")));
    // As an earlier program left it, which went on serving a release with other keys.
    rewrite_channel(&launch, unix_ms(), |state, hints| {
        let patch = id(&launch, 4).parse().unwrap();
        state.earlier.insert(0, patch);
        hints.push(Hint { patch, location: "r4/public/release.manifest".into() });
    });
    let lost = large_files(launch.path("r2"));
    let manifest = launch.path("r2/public/release.manifest");
    let aside = |path: &PathBuf| with_suffix(path, ".aside");
    lost.iter().chain([&manifest]).for_each(|it| fs::rename(it, aside(it)).unwrap());

    let mut origin = origin(&launch, LIVE, "");
    [2, 4].into_iter().for_each(|number| expect(&mut origin, "ended", &launch, number));
    expect(&mut origin, "started", &launch, 1);
    assert_gives(&launch, "r1/public/release.manifest", "v1");
    fs::rename(aside(&manifest), &manifest).unwrap();
    expect(&mut origin, "started", &launch, 2);
    lost.iter().for_each(|it| fs::rename(aside(it), it).unwrap());
    assert_gives(&launch, LIVE, "v2");
}

#[test]
fn a_restarted_origin_takes_no_older_channel_and_mends_its_store() {
    let launch = studio("--open");
    let older = promote(&launch, 1, "");
    promote(&launch, 2, "--earlier 0");
    expect(&mut origin(&launch, LIVE, "--state state"), "started", &launch, 2);
    replace(&launch, LIVE, &older);
    large_files(launch.path("store")).iter().for_each(|it| fs::write(it, "rot").unwrap());

    let mut origin = origin(&launch, LIVE, "--state state");
    assert!(origin.expect("channel_failed")["message"].as_str().unwrap().contains("older"));
    assert_gives(&launch, "r2/public/release.manifest", "v2");
    launch.start("seed --follow live.channel --store store").expect_failure(6, "another --store");
}

#[test]
fn what_is_no_object_stays_in_a_store_and_keeps_no_old_object_there() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let mut origin = origin(&launch, LIVE, "");
    expect(&mut origin, "started", &launch, 1);
    for folder in ["mine", "store/objects/lost+found", "store/objects/00"] {
        fs::create_dir_all(launch.path(folder)).unwrap();
    }
    std::os::unix::fs::symlink(launch.path("mine"), launch.path("store/objects/link")).unwrap();
    let old = format!("00/{}", "0".repeat(64));
    let names = [&*old, ".DS_Store", "link/notes", "lost+found/12", "00/notes"];
    let paths = names.map(|it| format!("store/objects/{it}"));
    paths.iter().for_each(|it| launch.write(it, "mine"));
    promote(&launch, 2, "--earlier 0");
    expect(&mut origin, "dropped", &launch, 1);
    assert_eq!(paths.map(|it| launch.has(&it)), [false, true, true, true, true]);
}

#[test]
fn a_seeder_that_starts_on_a_release_with_other_keys_follows_the_rollback() {
    let launch = studio("--open");
    add_release(&launch, 4, "--open --publisher-key r1/publisher.key");
    promote(&launch, 4, "");
    let line = format!("seed --follow {LIVE} --store store --no-http --json --listen 127.0.0.1");
    let mut seeder = Process::spawn(launch.command(&format!("{line}:{}", free_port())));
    expect(&mut seeder, "started", &launch, 4);
    promote(&launch, 1, "--earlier 0");
    expect(&mut seeder, "started", &launch, 1);
}

#[test]
fn an_origin_ends_only_if_no_releases_port_is_free() {
    let (launch, taken) = (studio("--open"), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = taken.local_addr().unwrap();
    launch.succeed(&format!("release v3 --keys r1 --open --out r4 --origin {address}"));
    let line =
        format!("origin --follow {LIVE} --store store --key r1/origin-0.key --no-http --json");
    promote(&launch, 4, "");
    Process::spawn(launch.command(&line)).expect_failure(7, "cannot listen");
    [1, 4].into_iter().for_each(|number| drop(promote(&launch, number, "")));
    expect(&mut Process::spawn(launch.command(&line)), "started", &launch, 1);
}

#[test]
fn a_beta_that_goes_live_brings_its_bases_along() {
    let launch = Launch::new(MIB, "");
    add_release(&launch, 1, "--open");
    add_release(&launch, 2, "--open --keys r1 --base r1/public");
    let (first, second) = ("r1/public/release.manifest", "r2/public/release.manifest");
    let beta = "betas/beta.channel";
    for (from, to) in [(first, beta), (second, beta), (beta, LIVE)] {
        launch.succeed(&format!("promote {from} --channel {to} --publisher-key r1/publisher.key"));
    }
    let _origin = origin(&launch, LIVE, "");
    assert_gives(&launch, LIVE, "v2");
}

#[test]
fn a_release_that_begins_again_after_a_stall_is_counted_from_nothing_at_the_same_address() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    fs::remove_dir_all(launch.path("r1/public/objects")).unwrap();
    let mut origin = origin(&launch, LIVE, "");
    let site = Site::of(&mut origin);
    let last = std::cell::Cell::new(0.0);
    site.wait_until(|it| it.metric("uptime_seconds").is_some_and(|now| now < last.replace(now)));
    for _ in 0..2 {
        origin.expect("started");
        origin.expect("progress");
    }
    origin.terminate().expect_success();
    assert_eq!(origin.count("http"), 1);
}

/// As on a disk that the old ones have filled.
#[test]
fn old_releases_go_though_the_new_ones_manifest_cannot_be_written() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    expect(&mut origin(&launch, LIVE, ""), "started", &launch, 1);
    fs::remove_dir_all(launch.path("store/channels")).unwrap();
    let obstacle = format!("store/releases/{}/release.manifest/inside", id(&launch, 2));
    fs::create_dir_all(launch.path(&obstacle)).unwrap();
    promote(&launch, 2, "");
    let mut origin = origin(&launch, LIVE, "");
    expect(&mut origin, "ended", &launch, 2);
    expect(&mut origin, "started", &launch, 1);
    promote(&launch, 2, "--earlier 0");
    expect(&mut origin, "dropped", &launch, 1);
}

#[test]
fn a_folder_with_somebody_elses_releases_is_no_store() {
    let launch = studio("--open");
    fs::create_dir_all(launch.path("www/objects")).unwrap();
    launch.start("seed --follow live.channel --store www").expect_failure(5, "a new folder");
    launch.start("seed --follow live.channel").expect_failure(2, "need each other");
    launch
        .start("seed --follow http://localhost:1/live.channel --store new")
        .expect_failure(3, "--publisher");
}

/// It reaches only a cache that has kept the channel and the release from before the withdrawal. The
/// player has a manifest and no channel.
#[test]
fn a_lone_origin_with_an_empty_disk_says_no_yes_once_its_channel_has_expired() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    fs::create_dir(launch.path("cache")).unwrap();
    [LIVE, "r1"].iter().for_each(|it| copy(&launch, it, &format!("cache/{it}")));
    launch.write("copy", launch.read("r1/public/release.manifest"));
    withdraw(&launch, 1);
    launch.write("shift", [0; 16]);
    let_eight_days_pass(&launch);
    let mut origin = origin(&launch, &format!("cache/{LIVE}"), "--clock-shift shift");
    expect(&mut origin, "started", &launch, 1);
    assert_eq!(waits(update(&launch, "copy", "--clock-shift shift --ask-for 1s")), "origin_unsure");
    assert!(!launch.has("game/pak"));
}

#[test]
fn an_origin_tells_of_a_withdrawal_after_the_rollback_and_after_a_restart() {
    let launch = studio("--open");
    promote(&launch, 2, "");
    fs::create_dir(launch.path("cache")).unwrap();
    [LIVE, "r2"].iter().for_each(|it| copy(&launch, it, &format!("cache/{it}")));
    let cache = format!("{}/cache", site(&launch));
    let assert_is_kept_out = || {
        update(&launch, &format!("{cache}/{LIVE}"), &format!("--mirror {cache}/r2/public/"))
            .expect_failure(11, "withdrawn");
        fs::remove_dir_all(launch.path("game")).unwrap();
    };
    let mut first = origin(&launch, LIVE, "");
    expect(&mut first, "started", &launch, 2);
    withdraw(&launch, 2);
    expect(&mut first, "withdrawn", &launch, 2);
    promote(&launch, 1, "");
    expect(&mut first, "dropped", &launch, 2);
    assert_is_kept_out();

    drop(first);
    let mut second = origin(&launch, LIVE, "");
    expect(&mut second, "started", &launch, 1);
    assert_is_kept_out();
    assert_gives(&launch, LIVE, "v1");
}

#[test]
fn a_hotfix_keeps_a_players_download_and_its_withdrawn_base_still_fills_a_new_origin() {
    let launch = Launch::new(12 * MIB, "");
    add_release(&launch, 1, "--open");
    add_release(&launch, 2, "--open --keys r1 --base r1/public");
    add_release(&launch, 3, "--open --keys r2 --base r2/public");
    let url = format!("{}/{LIVE}", site(&launch));
    promote(&launch, 1, "");
    let mut first = origin(&launch, &url, "");
    vouch_for(&mut first, &launch, LIVE);
    let (input, mut orders) = std::io::pipe().unwrap();
    let options = format!("{} --down-mbit 3 --commands --json --listen 127.0.0.1:0", pin(&launch));
    let mut command = launch.command(&format!("update {url} --install game {options}"));
    command.stdin(input);
    let mut player = Process::spawn(command);
    let had = player.expect_verified(MIB);
    writeln!(orders, r#"{{"command":"pause"}}"#).unwrap();
    player.expect("accepted");
    promote(&launch, 2, "");
    player.expect("superseded");
    let status = launch.succeed(&format!("status {url} --install game --json"));
    let left =
        serde_json::from_str::<serde_json::Value>(&status).unwrap()["download_bytes"].as_u64();
    assert!(left.unwrap() as usize <= 12 * MIB - had * 95 / 100, "{status} after {had}");
    writeln!(orders, "{{\"command\":\"set_limits\"}}\n{{\"command\":\"resume\"}}").unwrap();
    assert_eq!(player.expect("saved")["version"], "v2");
    player.expect_success();
    assert_holds(&launch, "game", "v2");

    drop(first);
    fs::remove_dir_all(launch.path("store")).unwrap();
    withdraw(&launch, 1);
    promote(&launch, 3, "--earlier 0");
    let mut second = origin(&launch, &url, "");
    vouch_for(&mut second, &launch, LIVE);
    fs::remove_dir_all(launch.path("game")).unwrap();
    assert_gives(&launch, &url, "v3");
}

/// As docs/guide/without-a-store.md lays it out: one folder of objects, and a folder for each manifest.
#[test]
fn a_site_with_one_folder_of_objects_serves_a_hotfix_and_its_rollback() {
    let launch = Launch::new(MIB, "");
    let www = format!("{}/www/", site(&launch));
    let (url, key) = (format!("{www}{LIVE}"), "--publisher-key r1/publisher.key");
    let upload = |number: u8, folder: u8| {
        let from = format!("r{number}/public");
        let line = format!(
            "mkdir -p www/{folder} && cp -r {from}/objects www/ && cp {from}/release.manifest* www/{folder}/"
        );
        assert!(
            Command::new("sh")
                .args(["-c", &line])
                .current_dir(launch.path(""))
                .status()
                .unwrap()
                .success()
        );
    };
    let promote = |folder: u8| {
        launch.succeed(&format!("promote www/{folder}/release.manifest --channel www/{LIVE} {key}"))
    };
    add_release(&launch, 1, &format!("--open --mirror {www}"));
    add_release(&launch, 2, &format!("--open --mirror {www} --keys r1 --base r1/public"));
    add_release(&launch, 3, &format!("--open --mirror {www} --keys r2 --base r2/public"));
    let mut origin = origin(&launch, &url, "");
    for number in [1, 2] {
        upload(number, number);
        promote(number);
        expect(&mut origin, "started", &launch, number);
        vouch_for(&mut origin, &launch, &format!("www/{LIVE}"));
        assert_gives(&launch, &url, &format!("v{number}"));
    }
    launch.succeed(&format!("withdraw www/2/release.manifest {key}"));
    promote(1);
    assert_gives(&launch, &url, "v1");
    expect(&mut origin, "dropped", &launch, 2);

    upload(3, 1);
    assert!(!promote(1).contains("earlier"));
    assert_gives(&launch, &url, "v3");
}
