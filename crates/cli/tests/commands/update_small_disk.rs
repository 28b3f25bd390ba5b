//! A first install with little more disk than the game takes.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use patchswarm_runtime::files::read_manifest;

use crate::harness::{Launch, MIB, Process};
use crate::update_faults::{can_run, meddled, under, update};
use crate::updates::{self, assert_holds};

/// 1.1 times the game.
const ROOM: &str = "22MiB";

fn released() -> Launch {
    let launch = Launch::new(20 * MIB, "");
    fs::create_dir(launch.path("v2")).unwrap();
    fs::create_dir(launch.path("game")).unwrap();
    for (number, pak) in launch.bytes.chunks(5 * MIB).enumerate() {
        launch.write(&format!("v2/{number}.pak"), pak);
    }
    updates::release(&launch, "v2", "--out pub2 --open --block-size 8KiB");
    launch
}

fn bytes_in(folder: &Path) -> u64 {
    let size = |child: fs::DirEntry| match child.metadata().unwrap() {
        found if found.is_dir() => bytes_in(&child.path()),
        found => found.blocks() * 512,
    };
    fs::read_dir(folder).unwrap().flatten().map(size).sum()
}

#[test]
fn a_game_is_installed_on_a_disk_that_is_a_tenth_larger() {
    let launch = released();
    let _origin = updates::origin(&launch, "");
    Process::spawn(update(&launch, "--max-disk 20MiB")).expect_failure(8, "needs 22 MiB");
    assert_fits_after(&launch, "true");
}

#[test]
fn status_gives_the_plan_of_an_update_with_the_same_limit() {
    let launch = released();
    let status = |options| {
        let line = format!("status {} --install game --json {options}", updates::MANIFEST);
        serde_json::from_str::<serde_json::Value>(&launch.succeed(&line)).unwrap()
    };
    let (free, limited) = (status(""), status("--max-disk 23MiB"));
    let mut update = Process::spawn(update(&launch, "--max-disk 23MiB --json"));
    let planned = update.expect("planned");
    assert_ne!(free["disk_bytes"], planned["disk_bytes"]);
    assert_eq!(limited["disk_bytes"], planned["disk_bytes"]);
}

/// `first` is a shell's command that is run once the small disk is mounted.
fn assert_fits_after(launch: &Launch, first: &str) {
    if can_run("unshare --map-root-user --mount mount -t tmpfs none /tmp") {
        let mount = "mount -t tmpfs -o size=22m,mode=755 none game";
        let script = format!("{mount} && {first} && \"$@\" && cp -a game copy");
        let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", &script, "-"];
        under(&unshare, &update(launch, "")).expect_success();
        assert_holds(launch, "copy", "v2");
    }
}

#[test]
fn the_unfinished_objects_of_killed_runs_are_not_in_its_way() {
    let launch = released();
    let _origin = updates::origin(&launch, "");
    for object in read_manifest(&launch.path(updates::MANIFEST)).unwrap().objects().step_by(4) {
        let name = format!("left/.patchswarm/download/objects/{}.partial", object.path());
        fs::create_dir_all(launch.path(&name).parent().unwrap()).unwrap();
        launch.write(&name, vec![1; object.len as usize]);
    }
    assert_fits_after(&launch, "cp -r left/. game");
}

#[test]
fn what_was_applied_and_deleted_is_not_fetched_again() {
    if !can_run("strace true") {
        return;
    }
    let launch = released();
    let _origin = updates::origin(&launch, "");
    let fault = ("openat", &[".patchswarm/installed.copy.new"][..], "error=EIO");
    assert_eq!(meddled(&launch, fault, &format!("--max-disk {ROOM}")).end().0, Some(1));
    assert!(bytes_in(&launch.path("game/.patchswarm/download")) < 4 * MIB as u64);

    let mut staged = fs::read_dir(launch.path("game/.patchswarm/stage")).unwrap();
    fs::remove_file(staged.next().unwrap().unwrap().path()).unwrap();
    let mut second = Process::spawn(update(&launch, "--json"));
    assert!(second.expect("saved")["swarm_bytes"].as_u64().unwrap() < 12 * MIB as u64);
    second.expect_success();
    assert_holds(&launch, "game", "v2");
}
