//! `update` while somebody swaps its folders for links.

use std::fs;

use crate::harness::{Launch, Process};
use crate::update_faults::{can_run, held_at, under, update};
use crate::updates::{self, assert_holds, released};

fn swap_for_a_link(launch: &Launch, folder: &str, target: &str) {
    fs::rename(launch.path(folder), launch.path("away")).unwrap();
    std::os::unix::fs::symlink(launch.path(target), launch.path(folder)).unwrap();
}

#[test]
fn a_folder_that_is_swapped_for_a_link_just_after_its_check_redirects_no_rename() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let _origin = updates::origin(&launch, "");
    let mut updater = held_at(&launch, "renameat2", &["data", "data/pak"], "");
    swap_for_a_link(&launch, "game/data", "v2/data");
    updater.kill().end();
    assert!(launch.has("v2/data/pak"));
}

#[test]
fn our_own_folder_that_is_swapped_for_a_link_just_after_its_check_redirects_nothing() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let _origin = updates::origin(&launch, "");
    fs::create_dir(launch.path("outside")).unwrap();
    let mut updater = held_at(&launch, "openat", &[".patchswarm/installed.new"], "");
    swap_for_a_link(&launch, "game/.patchswarm", "outside");
    updater.kill().end();
    assert!(!launch.has("outside/installed.new"));
}

/// `updater` has been started with no origin in reach. Its folder is swapped before there is one.
pub(crate) fn assert_a_swap_redirects_nothing(launch: &Launch, mut updater: Process) {
    updater.expect("started");
    let folders = ["download", "stage", "state"].map(|it| launch.path(&format!("outside/{it}")));
    folders.iter().for_each(|folder| fs::create_dir_all(folder).unwrap());
    swap_for_a_link(launch, "game/.patchswarm", "outside");
    let _origin = updates::origin(launch, "");
    updater.end();
    for folder in folders {
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0, "{folder:?}");
    }
    assert_eq!(fs::read_dir(launch.path("outside")).unwrap().count(), 3);
}

#[test]
fn our_own_folder_that_is_swapped_for_a_link_during_the_download_redirects_nothing() {
    let launch = released("--open");
    assert_a_swap_redirects_nothing(&launch, Process::spawn(update(&launch, "--json")));
}

/// No instant is left at which a link could redirect a change, if none is made by a path.
#[test]
fn every_change_is_to_one_name_in_a_folder_that_is_open() {
    if !can_run("strace true") {
        return;
    }
    for options in ["", "--max-disk 5MiB"] {
        let launch = released("--open");
        launch.write("game/added", "a mod");
        let _origin = updates::origin(&launch, "");
        let strace = ["strace", "-f", "-s", "999", "-o", "trace", "-e", "%file"];
        under(&strace, &update(&launch, options)).expect_success();
        assert_holds(&launch, "game", "v2");

        let signs = "O_CREAT O_WRONLY O_RDWR mkdir rmdir rename unlink symlink chmod truncate";
        let trace = String::from_utf8_lossy(&launch.read("trace")).into_owned();
        // Not within quotes, where the names of other programs' open files come by.
        let is_change = |line: &&str| {
            line.split('"').step_by(2).any(|part| signs.split(' ').any(|sign| part.contains(sign)))
        };
        let changes: Vec<_> = trace.lines().filter(is_change).collect();
        assert!(changes.len() > 20);
        for line in changes.into_iter().filter(|line| !line.contains("resumed>")) {
            // What a new link says is no path of ours.
            let mut names =
                line.split('"').skip(1).step_by(2).skip(line.contains("symlink").into());
            let is_safe = !line.contains("AT_FDCWD") && names.all(|name| !name.contains('/'));
            assert!(is_safe, "{line}");
        }
    }
}
