//! `update` under Wine, beside other programs. `scripts/test-emulated` runs these.

use std::fs::{self, File};
use std::io::{Write, stderr};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::UNIX_EPOCH;

use crate::harness::{Launch, Process, ROOT};
use crate::update_faults::{TIGHT, can_run, copy, in_place_release, under};
use crate::update_links::assert_a_swap_redirects_nothing;
use crate::update_mishaps::update_beside_status;
use crate::updates::{self, MANIFEST, assert_holds};
use crate::windows::{BUILT, hold_open, released_without_links, start};

fn update(launch: &Launch, options: &str) -> Process {
    start(launch, &format!("update {MANIFEST} --install game {options}"))
}

fn command(launch: &Launch, verb: &str) -> Command {
    let mut wine = Command::new(format!("{ROOT}/scripts/wine"));
    wine.current_dir(launch.path("")).env("NO_PROXY", "*");
    wine.arg(format!("{ROOT}/{BUILT}/patchswarm.exe"));
    wine.args([verb, MANIFEST, "--install", "game"]);
    wine
}

/// Runs an update, and returns a line for each flush, with its path.
fn flushes(launch: &Launch) -> String {
    let mut wine = command(launch, "update");
    wine.args(["--listen", "127.0.0.1:0"]);
    under(&["strace", "-f", "-y", "-o", "trace", "-e", "fsync"], &wine).expect_success();
    String::from_utf8(launch.read("trace")).unwrap()
}

/// A release of `v2`, and `game` as an install of `v1`. Each file holds its version's name.
fn release_of(old: &[&str], new: &[&str]) -> Launch {
    let launch = Launch::new(1, "");
    for (build, paths, bytes) in [("v1", old, "v1"), ("game", old, "v1"), ("v2", new, "v2")] {
        for path in paths.iter().map(|path| format!("{build}/{path}")) {
            fs::create_dir_all(launch.path(&path).parent().unwrap()).unwrap();
            launch.write(&path, if path.ends_with("same") { "same" } else { bytes });
        }
    }
    // Some of these builds drop most of their few bytes.
    updates::release(&launch, "v2", "--from v1 --out pub2 --open --force");
    launch
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_pak_with_a_hard_linked_backup_is_not_rewritten_in_place() {
    let launch = in_place_release();
    let _origin = updates::origin(&launch, "");
    fs::hard_link(launch.path("game/pak"), launch.path("backup")).unwrap();
    update(&launch, TIGHT).expect_failure(8, "--max-disk allows only");
    assert!(launch.read("backup") == launch.bytes);
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_pak_is_rewritten_in_place_only_once_the_game_has_unmapped_it() {
    let launch = in_place_release();
    let _origin = updates::origin(&launch, "");
    let game = hold_open(&launch, "game/pak map");
    update(&launch, TIGHT).expect_failure(6, "is in use");
    assert_holds(&launch, "game", "v1");

    drop(game);
    let mut again = update(&launch, TIGHT);
    assert_eq!(again.expect("planned")["in_place"][0], "pak");
    again.expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn mods_that_are_applied_during_the_download_and_keep_the_time_are_set_aside() {
    let launch = release_of(&["changes", "same"], &["changes", "same"]);
    let backdate = |path: &str| {
        let file = File::open(launch.path(&format!("game/{path}"))).unwrap();
        file.set_modified(UNIX_EPOCH + std::time::Duration::from_secs(1 << 30)).unwrap();
    };
    ["changes", "same"].into_iter().for_each(backdate);
    let mut updater = update(&launch, "");
    updater.expect("planned");
    for (path, modded) in [("changes", "m1"), ("same", "mod2")] {
        launch.write(&format!("game/{path}"), modded);
        backdate(path);
    }
    let _origin = updates::origin(&launch, "");
    updater.expect_success();
    assert_holds(&launch, "game", "v2");
    assert_eq!(launch.read("game/.patchswarm/set-aside/1/changes"), b"m1");
    assert_eq!(launch.read("game/.patchswarm/set-aside/1/same"), b"mod2");
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_read_only_file_is_seen_to_be_in_use_and_is_replaced_once_it_is_not() {
    let launch = release_of(&["a.exe", "m.ini"], &["a.exe", "m.ini"]);
    let _origin = updates::origin(&launch, "");
    fs::set_permissions(launch.path("game/m.ini"), fs::Permissions::from_mode(0o444)).unwrap();
    let game = hold_open(&launch, "game/m.ini");
    update(&launch, "").expect_failure(6, "is in use");
    assert_holds(&launch, "game", "v1");

    drop(game);
    update(&launch, "").expect_success();
    assert_holds(&launch, "game", "v2");
    assert!(!launch.has("game/.patchswarm/set-aside"));
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_shell_in_a_folder_that_must_go_leaves_the_game_one_version_or_the_other() {
    let launch = release_of(&["a.exe", "dropped/a", "kind/a"], &["a.exe", "kind"]);
    let _origin = updates::origin(&launch, "");
    let shell = hold_open(&launch, "game/kind enter");
    update(&launch, "").expect_failure(6, "is in use");
    assert_holds(&launch, "game", "v1");

    drop(shell);
    let _shell = hold_open(&launch, "game/dropped enter");
    update(&launch, "").expect_success();
    fs::remove_dir(launch.path("game/dropped")).unwrap();
    assert_holds(&launch, "game", "v2");
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_file_that_is_held_unshared_is_waited_for_and_then_named_as_in_use() {
    let launch = release_of(&["a.exe", "same"], &["a.exe", "same"]);
    let _game = hold_open(&launch, "game/same alone");
    update(&launch, "").expect_failure(6, "same is in use");
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn the_flush_of_our_own_file_is_never_skipped_for_a_scanner() {
    let launch = released_without_links();
    let _origin = updates::origin(&launch, "");
    update(&launch, "").expect_success();
    let _scanner = hold_open(&launch, "game/.patchswarm/installed");
    update(&launch, "").expect_failure(6, "installed is in use");
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn folders_and_unchanged_files_are_flushed() {
    if !can_run("strace true") {
        return;
    }
    let launch = release_of(&["data/pak", "same"], &["data/pak", "same"]);
    let _origin = updates::origin(&launch, "");
    fs::set_permissions(launch.path("game/same"), fs::Permissions::from_mode(0o444)).unwrap();
    let flushes = flushes(&launch);
    for path in ["/game>", "/game/data>", "/game/same>", "/game/.patchswarm>"] {
        assert!(flushes.contains(path), "{path} is not in {flushes}");
    }
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn an_unchanged_file_that_the_game_has_open_and_that_we_have_never_flushed_is_in_use() {
    for options in ["", TIGHT] {
        let launch = in_place_release();
        for build in ["v1", "v2", "game"] {
            launch.write(&format!("{build}/same"), "same");
        }
        fs::remove_dir_all(launch.path("pub2")).unwrap();
        updates::release(&launch, "v2", "--from v1 --out pub2 --open");
        let _origin = updates::origin(&launch, "");
        let game = hold_open(&launch, "game/same");
        update(&launch, options).expect_failure(6, "same is in use");
        assert_holds(&launch, "game", "v1");

        drop(game);
        assert!(!can_run("strace true") || flushes(&launch).contains("/game/same>"));
    }
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_game_that_we_have_flushed_may_run_during_an_update_but_a_copy_of_it_may_not() {
    let launch = release_of(&["a.exe", "same"], &["a.exe", "same"]);
    let _origin = updates::origin(&launch, "");
    update(&launch, "").expect_success();
    for path in ["game/a.exe", "game/same"] {
        let _game = hold_open(&launch, path);
        update(&launch, "").expect_success();
    }

    fs::rename(launch.path("game"), launch.path("first")).unwrap();
    copy(&launch, "first", "game");
    let _game = hold_open(&launch, "game/same");
    update(&launch, "").expect_failure(6, "same is in use");
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn our_own_folder_that_is_swapped_during_the_download_redirects_nothing() {
    let launch = released_without_links();
    assert_a_swap_redirects_nothing(&launch, update(&launch, ""));
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_folder_of_another_user_is_refused() {
    for folder in ["game", "game/.patchswarm"] {
        let launch = release_of(&["a.exe"], &["a.exe"]);
        fs::create_dir_all(launch.path(folder)).unwrap();
        if std::os::unix::fs::chown(launch.path(folder), Some(54321), None).is_err() {
            return writeln!(stderr(), "SKIPPED: only root can give a folder away").unwrap();
        }
        update(&launch, "").expect_failure(5, "another user");
        assert!(!launch.has("game/.patchswarm/lock"));
    }
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_name_that_changes_only_its_case_is_one_name() {
    let old = ["Data/dropped", "Data/same", "Docs/a", "Level.pak"];
    let launch = release_of(&old, &["data/same", "docs", "level.pak"]);
    updates::release_both(&launch);
    let _origin = updates::origin(&launch, "");
    launch.write("game/Data/save", "mine");
    update(&launch, "").expect_success();
    assert!(!launch.has("game/.patchswarm/set-aside"));
    // The folder keeps its old spelling, which is all one to this disk.
    assert_eq!(launch.read("game/Data/save"), b"mine");
    fs::rename(launch.path("game/Data"), launch.path("game/data")).unwrap();
    assert_holds(&launch, "game", "v2");
}

/// How an update ends that meets a `status`, in a game that this program may have run on before.
fn beside_status(has_run: bool) -> (bool, Option<i32>) {
    let launch = released_without_links();
    let _origin = updates::origin(&launch, "");
    has_run.then(|| update(&launch, "--fetch-only").expect_success());
    // Both outlast the 10 s for which an update waits for any program. One that gives up ends the hold.
    let held_for = std::time::Duration::from_secs(if has_run { 15 } else { 60 });
    update_beside_status(&launch, &command(&launch, "status"), held_for, || update(&launch, ""))
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn status_is_not_taken_for_the_running_game() {
    assert!(!can_run("strace true") || beside_status(true) == (true, Some(0)));
}

/// See journal/bugs/status-beside-an-update-makes-it-fail.md.
#[test]
#[ignore = "needs scripts/test-emulated"]
#[should_panic(expected = "known issue: the first reader has no file to lock")]
fn nor_is_one_that_began_before_the_games_first_update() {
    assert_eq!(
        beside_status(false).1,
        Some(0),
        "known issue: the first reader has no file to lock"
    );
}
