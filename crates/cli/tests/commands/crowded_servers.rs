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

/// Releases from the fourth on, which share nothing and have so many MiB. `None` where no disk can be mounted.
fn large_releases(sizes: [usize; 2]) -> Option<Launch> {
    let launch = crate::update_faults::can_run("unshare -rm true").then(|| studio("--open"))?;
    for (number, size) in (4..).zip(sizes) {
        let mut pak = vec![0; size * MIB];
        rand::fill(&mut pak[..]);
        fs::create_dir(launch.path(&format!("v{number}"))).unwrap();
        launch.write(&format!("v{number}/pak"), pak);
        release(
            &launch,
            &format!("v{number}"),
            &format!("--open --keys r1 --out r{number} --force"),
        );
    }
    Some(launch)
}

fn origin_with_4_mib(launch: &Launch) -> Process {
    let line =
        format!("origin --follow {LIVE} --store store --key r1/origin-0.key --no-http --json");
    let script =
        format!("mkdir store && mount -t tmpfs -o size=4m none store && exec \"$0\" {line}");
    let mut command = Command::new("unshare");
    command.current_dir(launch.path("")).args(["-rm", "sh", "-c", &script, BINARY]);
    Process::spawn(command)
}

#[test]
fn a_release_that_does_not_fit_leaves_room_for_a_hotfix() {
    let Some(launch) = large_releases([11, 1]) else { return };
    promote(&launch, 4, "");
    let mut server = origin_with_4_mib(&launch);
    expect(&mut server, "ended", &launch, 4);
    promote(&launch, 5, "");
    assert_is_served(&mut server, &launch, 5);
}

#[test]
fn a_release_whose_objects_are_missing_leaves_room_for_a_hotfix() {
    let Some(launch) = large_releases([3, 2]) else { return };
    promote(&launch, 4, "");
    fs::rename(launch.path("r4/public/objects"), launch.path("lost")).unwrap();
    let mut server = origin_with_4_mib(&launch);
    expect(&mut server, "started", &launch, 4);
    promote(&launch, 5, "");
    assert_is_served(&mut server, &launch, 5);
}

#[test]
fn a_release_waits_for_the_room_of_the_one_that_it_drops() {
    let Some(launch) = large_releases([3, 2]) else { return };
    promote(&launch, 4, "");
    let mut server = origin_with_4_mib(&launch);
    expect(&mut server, "started", &launch, 4);
    promote(&launch, 5, "--earlier 0");
    assert_is_served(&mut server, &launch, 5);
}

#[test]
fn a_second_follower_on_one_state_folder_exits() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let start =
        |store| launch.start(&format!("seed --follow {LIVE} --store {store} --state state"));
    let mut first = start("one");
    first.expect("started");
    let mut second = start("two");
    assert_eq!(second.wait_until(|it| it["event"] == "ended"), None);
    assert_eq!(second.end().0, Some(6));
}

/// Each of glibc's further heaps begins at a multiple of 64 MiB, and keeps what it once needed.
#[test]
fn releases_that_come_and_go_leave_no_heaps_behind() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let mut server = origin(&launch, LIVE, "");
    for number in 1..=3 {
        promote(&launch, number, "--earlier 0");
        expect(&mut server, "progress", &launch, number);
    }
    let maps = fs::read_to_string(format!("/proc/{}/maps", server.id())).unwrap();
    let unnamed = maps.lines().filter(|it| it.trim_end().ends_with("rw-p 00000000 00:00 0"));
    let starts = unnamed.flat_map(|it| u64::from_str_radix(it.split('-').next().unwrap(), 16));
    let heaps = starts.filter(|it| it % (64 << 20) == 0).count();
    assert!(heaps <= 6, "{heaps} heaps");
}
