//! `release` and `publish`, killed at each step, failed at each write, run twice, and run beside another.

use std::fs;

use patchswarm_runtime::files::{self, Lock};
use patchswarm_runtime::load_manifest;
use patchswarm_update::Release;

use crate::folders::tree;
use crate::harness::{Launch, Process};
use crate::lanes::{in_lanes, side_by_side};
use crate::release_guards::build;
use crate::release_patterns::released;
use crate::update_faults::{can_run, under};

/// Each command's line, and the manifest that it writes.
type Command = (&'static str, &'static str);
const RELEASE: Command = (
    "release v2 --base r1 --sealed --exclude *.pdb --mirror http://localhost:1/ \
     --origin localhost:1 --out out",
    "out/public/release.manifest",
);
const PUBLISH: Command = ("publish v2 --origin localhost:1 --out out", "out/patch.manifest");

fn studio() -> Launch {
    let launch = released(&[], "--sealed");
    build(&launch, "v2", &["game", "game.pdb"]);
    launch
}

/// The exit code, and whether the `nth` of these calls came.
fn run_into(
    launch: &Launch,
    line: &str,
    (call, fault): (&str, &str),
    nth: u32,
) -> (Option<i32>, bool) {
    let strace = format!("strace -f -o trace -e trace={call} -e inject={call}:{fault}:when={nth}");
    let mut command = launch.command(line);
    command.env("RAYON_NUM_THREADS", "1");
    let (code, said) = under(&Vec::from_iter(strace.split(' ')), &command).end();
    assert!(!said.contains("panicked"), "{strace}: {said}");
    let trace = files::text(&launch.read("trace"));
    (code, trace.contains("INJECTED") || trace.contains("SIGKILL"))
}

/// The keys are the manifest's, and a release can be promoted with all its objects.
fn assert_is_whole(launch: &Launch, command @ (_, path): Command) {
    let manifest = load_manifest(&launch.path(path), None).unwrap();
    let key = |name| files::read_key(&launch.path(&format!("out/{name}.key"))).unwrap().id();
    let listed =
        [manifest.publisher(), manifest.terms().admission, manifest.terms().origins[0].key];
    assert_eq!(["publisher", "admission", "origin-0"].map(key), listed);
    if command == RELEASE {
        let unlock = files::read_unlock_key(&launch.path("out/unlock.key")).unwrap();
        assert!(!Release::maybe_sealed(manifest.clone(), Some(unlock)).unwrap().is_sealed());
        assert_eq!(
            files::text(&launch.read("out/excluded.txt")),
            format!("{}\n*.pdb\n", manifest.id())
        );
        assert_eq!(files::children(&launch.path("out/public")).unwrap().len(), 2);
        assert!(!launch.has("out/base.unpacked"));
        launch.succeed(&format!(
            "promote {path} --copy --channel www/live.channel --publisher-key out/publisher.key"
        ));
        fs::remove_dir_all(launch.path("www")).unwrap();
    }
}

/// After any one fault, the folder has a whole launch, or else the same command makes one.
fn sweep(command @ (line, manifest): Command, fault: &str) {
    if !can_run("strace true") {
        return;
    }
    // strace counts each call by itself. Not every processor has those with a `?`.
    let calls = "?mkdir mkdirat write pwrite64 fsync fdatasync syncfs ?rename ?renameat renameat2 ?unlink unlinkat";
    let cut_short = side_by_side(calls.split(' '), |call| {
        in_lanes(4, |lane| {
            let (launch, mut cut_short) = (studio(), 0);
            for nth in lane.steps() {
                let (code, is_met) = run_into(&launch, line, (call, fault), nth);
                if !launch.has(manifest) {
                    assert!(is_met && code != Some(0), "{call} {nth}");
                    launch.succeed(line);
                    cut_short += 1;
                }
                assert_is_whole(&launch, command);
                fs::remove_dir_all(launch.path("out")).unwrap();
                if !is_met {
                    break;
                }
            }
            cut_short
        })
    });
    assert!(cut_short.iter().flatten().sum::<u32>() > 10);
}

#[test]
fn a_release_can_be_run_again_wherever_it_was_killed() {
    sweep(RELEASE, "signal=KILL");
}

#[test]
fn a_release_can_be_run_again_wherever_its_disk_was_full() {
    sweep(RELEASE, "error=ENOSPC");
}

#[test]
fn a_patch_can_be_published_again_after_any_kill_or_error() {
    sweep(PUBLISH, "signal=KILL");
    sweep(PUBLISH, "error=EIO");
}

/// Leaves all as it is just before the last rename.
fn cut_short(launch: &Launch, (line, manifest): Command) {
    let strace = format!(
        "strace -o trace -e trace=renameat2 -e inject=renameat2:signal=KILL:when={}",
        4 + 2 * u8::from(line.contains("--sealed"))
    );
    under(&Vec::from_iter(strace.split(' ')), &launch.command(line)).end();
    assert!(launch.has("out/origin-0.key") && !launch.has(manifest));
}

#[test]
fn a_second_kill_while_the_first_is_cleared_away_does_no_harm() {
    if !can_run("strace true") {
        return;
    }
    side_by_side(["?unlink", "unlinkat"], |call| {
        in_lanes(4, |lane| {
            let launch = studio();
            for nth in lane.steps() {
                cut_short(&launch, RELEASE);
                let (_, is_met) = run_into(&launch, RELEASE.0, (call, "signal=KILL"), nth);
                if !launch.has(RELEASE.1) {
                    launch.succeed(RELEASE.0);
                }
                assert_is_whole(&launch, RELEASE);
                fs::remove_dir_all(launch.path("out")).unwrap();
                if !is_met {
                    break;
                }
            }
        })
    });
}

#[test]
fn only_the_keys_of_the_run_that_was_cut_short_are_cleared_away() {
    if !can_run("strace true") {
        return;
    }
    let launch = studio();
    cut_short(&launch, RELEASE);
    launch.write("out/admission.key", launch.read("r1/origin-0.key"));
    let line = "release v2 --origin localhost:1 --out out --publisher-key out/publisher.key";
    launch.fail(line, 5, "admission.key");
    assert_eq!(launch.read("out/admission.key"), launch.read("r1/origin-0.key"));
    assert!(launch.has("out/publisher.key") && !launch.has("out/unlock.key"));
}

#[test]
fn a_second_run_changes_nothing_even_once_the_manifest_has_moved_to_the_web() {
    for (line, manifest) in [RELEASE, PUBLISH] {
        let launch = studio();
        launch.succeed(line);
        for _ in 0..2 {
            let before = tree(&launch.path("out"));
            launch.fail(line, 5, "already exists");
            assert!(tree(&launch.path("out")) == before);
            fs::remove_file(launch.path(manifest)).ok();
        }
    }
}

#[test]
fn of_several_runs_at_once_one_makes_the_launch() {
    for command @ (line, _) in [RELEASE, PUBLISH] {
        let launch = studio();
        let runs = [(); 6].map(|()| Process::spawn(launch.command(line)));
        let mut codes = runs.map(|mut it| it.end().0);
        codes.sort();
        assert!(
            codes[0] == Some(0) && codes[1..].iter().all(|it| matches!(it, Some(5 | 6))),
            "{codes:?}"
        );
        assert_is_whole(&launch, command);
    }
}

#[test]
fn a_run_that_is_still_writing_is_not_taken_for_one_that_was_cut_short() {
    if !can_run("strace true") {
        return;
    }
    let launch = studio();
    cut_short(&launch, PUBLISH);
    let (_lock, before) =
        (Lock::on_folder(&launch.path("out")).unwrap(), tree(&launch.path("out")));
    launch.fail(PUBLISH.0, 6, "another patchswarm");
    assert!(tree(&launch.path("out")) == before);
}
