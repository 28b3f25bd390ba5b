//! A studio's `--out` folders when a command is cut short, and after a move.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use patchswarm_runtime::files;

use crate::harness::{Launch, Process};
use crate::release_guards::build;
use crate::release_patterns::released;
use crate::updates::release;

const RENAMES: &str = "rename,renameat,renameat2";

/// Runs the command with this `fault` in the `nth` of each of these calls. Returns whether it met the fault.
fn run_into(launch: &Launch, line: &str, (calls, fault): (&str, &str), nth: u32) -> bool {
    let strace = format!("strace -o trace -e trace={calls} -e inject={calls}:{fault}:when={nth}");
    crate::update_faults::under(&Vec::from_iter(strace.split(' ')), &launch.command(line)).end();
    let trace = files::text(&launch.read("trace"));
    trace.contains("INJECTED") || trace.contains("SIGKILL")
}

fn succeeds(launch: &Launch, line: &str) -> bool {
    Process::spawn(launch.command(line)).end().0 == Some(0)
}

#[test]
fn what_a_killed_release_has_unpacked_of_its_base_is_private() {
    let launch = released(&[], "--sealed");
    build(&launch, "v2", &["game"]);
    let line = "release v2 --base r1 --sealed --origin localhost:1 --out r2";
    let scratch = launch.path("r2/base.unpacked");
    let mut kills =
        (1..).take_while(|&nth| run_into(&launch, line, ("unlink,unlinkat", "signal=KILL"), nth));
    assert!(kills.any(|_| scratch.metadata().is_ok_and(|it| it.len() > 0)));
    assert_eq!(scratch.metadata().unwrap().permissions().mode() & 0o077, 0);
    launch.succeed(line);
    assert!(!scratch.exists());
}

/// See journal/bugs/a-release-that-was-cut-short-cannot-be-run-again.md.
#[test]
#[should_panic(expected = "known issue: it is refused")]
fn a_release_can_be_run_again_wherever_it_was_killed() {
    let launch = released(&[], "");
    let line = "release v2 --origin localhost:1 --out r2";
    for _ in (1..).take_while(|&nth| run_into(&launch, line, (RENAMES, "signal=KILL"), nth)) {
        assert!(succeeds(&launch, line), "known issue: it is refused");
        fs::remove_dir_all(launch.path("r2")).unwrap();
    }
}

/// See journal/bugs/a-moved-studio-folder-loses-its-bases.md.
#[test]
#[should_panic(expected = "known issue: an object is not found")]
fn bases_are_found_after_the_folder_around_them_has_moved() {
    let launch = Launch::new(0, "");
    build(&launch, "v", &["game", "a.pak"]);
    release(&launch, "v", "--out job/r1");
    build(&launch, "v", &["b.pak"]);
    release(&launch, "v", "--out job/r2 --base job/r1 --keys job/r1");
    fs::rename(launch.path("job"), launch.path("moved")).unwrap();
    let promote = "promote moved/r2/public/release.manifest --copy --channel www/live.channel";
    let line = format!("{promote} --publisher-key moved/r2/publisher.key");
    assert!(succeeds(&launch, &line), "known issue: an object is not found");
}

/// See journal/bugs/a-channel-cannot-be-a-base.md.
#[test]
#[should_panic(expected = "known issue: the channel is refused")]
fn a_channel_may_be_the_base() {
    let launch = released(&[], "");
    let promote = "promote r1/public/release.manifest --copy --channel www/live.channel";
    launch.succeed(&format!("{promote} --publisher-key r1/publisher.key"));
    let line = "release v2 --base www/live.channel --keys r1 --origin localhost:1 --out r2";
    assert!(succeeds(&launch, line), "known issue: the channel is refused");
}
