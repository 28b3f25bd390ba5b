//! `release --base`, over a real swarm.

use std::fs;

use serde_json::Value;

use crate::harness::{Launch, MIB, Process};
use crate::release_guards::refused;
use crate::updates::{assert_holds, release};

const MANIFEST: &str = "served/release.manifest";

/// `r1` is a release of one pak, and `served` a copy of its public folder.
fn released() -> Launch {
    let launch = Launch::new(8 * MIB, "");
    fs::create_dir(launch.path("build")).unwrap();
    launch.write("build/pak", &launch.bytes);
    release(&launch, "build", "--open --name 1 --out r1");
    launch.copy("r1/public", "served");
    launch
}

/// Puts a line into the build's pak, so that no old build is left, and returns what `release` says.
fn hotfix(launch: &Launch, number: usize) -> Value {
    let (pak, last) = (launch.read("build/pak"), number - 1);
    launch.write("build/pak", [&pak[..number * MIB], b"a line", &pak[number * MIB..]].concat());
    let options = format!(
        "--open --json --base r{last}/public --keys r{last} --name {number} --out r{number}"
    );
    serde_json::from_str(&release(launch, "build", &options)).unwrap()
}

fn origin(launch: &Launch, public: &str) -> Process {
    let line = format!("origin {public}/release.manifest {public} --key r1/origin-0.key --json");
    Process::spawn(launch.command(&format!("{line} --no-http --listen 127.0.0.1:{}", launch.port)))
}

/// Returns the bytes that it planned to fetch.
fn update(launch: &Launch, install: &str) -> u64 {
    let mut origin = origin(launch, "served");
    origin.expect("started");
    launch.succeed("vouch served/release.manifest --publisher-key r1/publisher.key");
    let mut update = launch.start(&format!("update {MANIFEST} --install {install}"));
    let planned = update.expect("planned");
    update.expect_success();
    assert_holds(launch, install, "build");
    planned["download_bytes"].as_u64().unwrap()
}

#[test]
fn two_hotfixes_are_copied_over_their_base_and_cost_a_player_two_lines() {
    let launch = released();
    update(&launch, "game");
    for number in [2, 3] {
        let told = hotfix(&launch, number);
        assert_eq!(
            (&told["event"], &told["deltas"][number - 2]["from"]),
            (&"released".into(), &"1".into())
        );
        assert!(
            told["new_bytes"].as_u64() < told["base_bytes"].as_u64().map(|it| it / 3),
            "{told}"
        );
        launch.copy(&format!("r{number}/public"), "served");
    }
    assert!(update(&launch, "game") < 1000);
    launch.succeed(&format!("verify {MANIFEST} --install game"));
}

#[test]
fn settings_that_the_base_keeps_outlast_a_hotfix() {
    let launch = released();
    launch.write("build/settings.ini", "loud");
    release(&launch, "build", "--open --base r1/public --keys r1 --keep *.ini --out r2");
    refused(&launch, "build --keys r2 --keep *.cfg", "would be reset: settings.ini");
    launch.copy("r2/public", "served");
    update(&launch, "game");
    hotfix(&launch, 3);
    launch.copy("r3/public", "served");
    ["game", "build"].iter().for_each(|it| launch.write(&format!("{it}/settings.ini"), "quiet"));
    update(&launch, "game");
}

#[test]
fn an_origin_of_a_hotfix_and_its_base_needs_nothing_copied() {
    let launch = released();
    hotfix(&launch, 2);
    let line = "origin r2/public/release.manifest r2/public --also r1/public --key r1/origin-0.key";
    let line = format!("{line} --json --no-http --listen 127.0.0.1:{}", launch.port);
    let mut both = Process::spawn(launch.command(&line));
    both.expect("started");
    launch.start("update r2/public/release.manifest --install game").expect_success();
    assert_holds(&launch, "game", "build");
}

#[test]
fn a_withdrawn_releases_objects_serve_its_fix() {
    let launch = released();
    let mut first = origin(&launch, "served");
    first.expect("started");
    launch.succeed("withdraw r1/public/release.manifest --publisher-key r1/publisher.key");
    first.expect("withdrawn");
    drop(first);
    hotfix(&launch, 2);
    launch.copy("r2/public", "served");
    update(&launch, "game");
}

#[test]
fn a_server_without_the_base_and_a_base_that_cannot_be_shared_are_explained() {
    let launch = released();
    hotfix(&launch, 2);
    let (code, said) = origin(&launch, "r2/public").end();
    assert!(code != Some(0) && said.contains("needs its base's objects"), "{said}");
    refused(&launch, "build --base r2/public --block-size 64", "another --block-size");
    launch.write("old.manifest", include_bytes!("format-3/release.manifest"));
    refused(&launch, "build --base old.manifest", "an earlier patchswarm made it");
}
