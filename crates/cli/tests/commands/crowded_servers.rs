//! One release must not keep another from a following server's port or disk.

use std::fs;
use std::process::Command;

use crate::channels::{LIVE, add_release, promote, studio};
use crate::following::{expect, id, origin};
use crate::harness::{BINARY, Launch, MIB, Process, free_port};
use crate::updates::release;

#[track_caller]
fn assert_is_served(server: &mut Process, launch: &Launch, number: u8) {
    let patch = id(launch, number);
    let is_an_outcome = |it: &serde_json::Value| it["event"] == "started" || it["event"] == "ended";
    let first = server.wait_until(|it| it["patch"] == patch && is_an_outcome(it)).unwrap();
    assert_eq!(first["event"], "started", "{first}");
}

#[test]
fn a_release_that_has_been_dropped_does_not_decide_who_fits_the_port() {
    let launch = studio("--open");
    let added = format!("--open --origin localhost:{}", free_port());
    add_release(&launch, 4, &format!("{added} --keys r1"));
    add_release(&launch, 5, &format!("{added} --keys r4 --new-origin-key 1"));
    promote(&launch, 4, "");
    let mut server = origin(&launch, LIVE, "");
    expect(&mut server, "started", &launch, 4);
    promote(&launch, 1, "--earlier 0");
    expect(&mut server, "dropped", &launch, 4);
    expect(&mut server, "started", &launch, 1);
    promote(&launch, 5, "");
    assert_is_served(&mut server, &launch, 5);
}

#[test]
fn a_release_that_does_not_fit_leaves_room_for_a_hotfix() {
    if !crate::update_faults::can_run("unshare -rm true") {
        return;
    }
    let launch = studio("--open");
    let mut large = vec![0; 12 * MIB];
    rand::fill(&mut large[..]);
    for (number, pak) in [(4, &large[MIB..]), (5, &large[..MIB])] {
        fs::create_dir(launch.path(&format!("v{number}"))).unwrap();
        launch.write(&format!("v{number}/pak"), pak);
        release(
            &launch,
            &format!("v{number}"),
            &format!("--open --keys r1 --out r{number} --force"),
        );
    }
    promote(&launch, 4, "");
    let line =
        format!("origin --follow {LIVE} --store store --key r1/origin-0.key --no-http --json");
    let script =
        format!("mkdir store && mount -t tmpfs -o size=4m none store && exec \"$0\" {line}");
    let mut command = Command::new("unshare");
    command.current_dir(launch.path("")).args(["-rm", "sh", "-c", &script, BINARY]);
    let mut server = Process::spawn(command);
    expect(&mut server, "ended", &launch, 4);
    promote(&launch, 5, "");
    assert_is_served(&mut server, &launch, 5);
}
