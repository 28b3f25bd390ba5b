//! Anybody who can write in a folder can put a link in its place at any instant. So every call that
//! changes something must name an open folder and one name in it, and follow no link.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};

use crate::folders::{assert_is_the_tree, folder_launch};
use crate::harness::{Launch, MIB, Process};
use crate::update_faults::{can_run, under};

/// What the user names, and so may be reached by its path.
const NAMED: [&str; 2] = ["\"state\"", "\"out\""];

fn traced(launch: &Launch, line: &str) -> Process {
    let line = format!("{line} --state state --json --listen 127.0.0.1:0");
    under(&["strace", "-D", "-f", "-o", "trace", "-e", "%file"], &launch.command(&line))
}

/// Returns the kinds of change that were made.
fn assert_no_change_could_be_redirected(launch: &Launch) -> BTreeSet<String> {
    let (trace, mut kinds) = (String::from_utf8(launch.read("trace")).unwrap(), BTreeSet::new());
    for line in trace.lines() {
        let Some((start, rest)) = line.split_once('(') else { continue };
        let call = start.rsplit(' ').next().unwrap();
        let kind = ["creat", "mkdir", "rename", "unlink", "rmdir", "chmod", "truncate", "symlink"]
            .into_iter()
            .find(|kind| call.contains(kind))
            .or(rest.contains("O_CREAT").then_some("creat"));
        let Some(kind) = kind else { continue };
        let names: Vec<_> = rest.split('"').skip(1).step_by(2).collect();
        let is_safe = call.trim_end_matches('2').ends_with("at")
            && !call.contains("chmod")
            && !rest.contains("AT_FDCWD")
            && names.iter().all(|name| !name.contains('/'))
            && (kind != "creat" || rest.contains("O_NOFOLLOW"));
        assert!(is_safe || (kind == "mkdir" && NAMED.iter().any(|it| rest.contains(it))), "{line}");
        kinds.insert(kind.to_owned());
    }
    kinds
}

/// Leaves something to make, to cut, to copy, to set aside and to mark as a program.
fn spoil(launch: &Launch) {
    fs::remove_dir_all(launch.path("out/data/maps")).unwrap();
    symlink("../../patch/data/maps", launch.path("out/data/maps")).unwrap();
    launch.write("out/data/empty", "too long");
    launch.rot("out/data/world");
    fs::hard_link(launch.path("out/data/world"), launch.path("another name")).unwrap();
    fs::set_permissions(launch.path("out/bin/game"), Permissions::from_mode(0o644)).unwrap();
}

#[test]
fn a_download_and_the_repairs_of_a_folder_change_nothing_by_its_path() {
    if !can_run("strace true") {
        return;
    }
    let launch = folder_launch(MIB, "--open");
    let _origin = launch.origin();
    fs::create_dir_all(launch.path("out.partial/strays/within")).unwrap();
    traced(&launch, "get pub/patch.manifest --output out").expect_success();
    let kinds = assert_no_change_could_be_redirected(&launch);
    assert_eq!(Vec::from_iter(kinds), ["creat", "mkdir", "rename", "unlink"]);

    let repairs = [
        ("get pub/patch.manifest --output out", "saved"),
        ("seed pub/patch.manifest out", "matched"),
    ];
    for (line, end) in repairs {
        spoil(&launch);
        let mut peer = traced(&launch, &format!("{line} --repair"));
        peer.expect(end);
        peer.terminate().end();
        assert_no_change_could_be_redirected(&launch);
        assert_is_the_tree(&launch, "out");
        fs::remove_file(launch.path("another name")).unwrap();
    }
}

#[test]
fn a_mode_that_is_mended_stays_as_it_was_under_the_files_other_names() {
    let launch = folder_launch(MIB, "--open");
    let _origin = launch.origin();
    fs::create_dir_all(launch.path("out.partial/bin")).unwrap();
    launch.write("papers", "ten bytes!");
    fs::hard_link(launch.path("papers"), launch.path("out.partial/bin/game")).unwrap();
    launch.get("out", "").expect_success();
    assert_is_the_tree(&launch, "out");
    assert_eq!(launch.path("papers").metadata().unwrap().permissions().mode() & 0o111, 0);
}
