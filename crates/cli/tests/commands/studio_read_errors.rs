//! The studio's commands, with each look at a file failed in turn. None may take that file for absent.

use std::fs;
use std::os::unix::fs::symlink;

use patchswarm_runtime::files::read_key;

use crate::channels::{add_release, origin};
use crate::harness::Launch;
use crate::lanes::{Lane, in_lanes};
use crate::promotions::{LIVE, promotion, releases, renewers};
use crate::update_faults::{can_run, under};
use crate::withdrawals::withdrawal_of;

/// Runs the command once for each fault, after deleting what it has `made`. `is_right` is told whether it succeeded.
fn sweep(launch: &Launch, lane: Lane, line: &str, made: &[&str], is_right: impl Fn(bool) -> bool) {
    if !can_run("strace true") {
        return;
    }
    let run = |options: &str| {
        for path in made.iter().map(|it| launch.path(it)).filter(|it| it.exists()) {
            fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path)).unwrap();
        }
        let strace = format!("strace -y -o trace {options}");
        let (code, said) = under(&Vec::from_iter(strace.split(' ')), &launch.command(line)).end();
        assert!(is_right(code == Some(0)), "{strace}: {code:?} {said}");
        String::from_utf8_lossy(&launch.read("trace")).lines().count()
    };
    for call in ["statx", "openat", "getdents64"] {
        let end = run(&format!("-e {call}"));
        for nth in lane.steps().take_while(|&nth| (nth as usize) < end) {
            run(&format!("-e {call} -e inject={call}:error=EIO:when={nth}"));
        }
    }
}

#[test]
fn a_sealed_releases_private_base_is_never_copied() {
    in_lanes(12, |lane| {
        let launch = releases(1);
        add_release(&launch, 2, "--open --keys r1 --base r1 --sealed");
        sweep(&launch, lane, &promotion(2), &["www"], |is_done| {
            !is_done && !launch.has("www/objects")
        });
    });
}

#[test]
fn a_new_channel_never_gets_another_renewal_key() {
    in_lanes(4, |lane| {
        let (launch, beta) = (releases(2), "www/beta.channel");
        launch.succeed(&promotion(1));
        // Each run would wait for it otherwise.
        let _origin = origin(&launch, "r1/public", "");
        let line = promotion(1).replace(LIVE, beta).replace("r1/publisher", "r2/publisher");
        let renewer = |path| renewers(&launch, path);
        launch.succeed(&line);
        sweep(&launch, lane, &line, &[beta], |is_done| !is_done || renewer(beta) == renewer(LIVE));
    });
}

#[test]
fn a_release_is_never_promoted_past_its_withdrawal() {
    let launch = releases(1);
    launch.copy("r1/public", "build/of/today");
    let withdrawal = withdrawal_of(&launch, "r1/public/release.manifest", "r1/publisher.key");
    launch.write("r1/public/release.manifest.statement", withdrawal);
    let line = promotion(1).replace("r1/public", "build/of/today");
    launch.fail(&line, 11, "withdr");
    sweep(&launch, Lane::ONLY, &line, &["www"], |_| {
        !launch.has(LIVE) && !launch.has("www/objects")
    });
}

#[test]
fn a_release_never_swaps_its_origins_keys_or_loses_the_publishers() {
    let launch = Launch::new(1000, "");
    add_release(&launch, 1, "--origin localhost:9");
    let line = format!(
        "release v1 --out r2 --keys r1 --origin localhost:9 --origin localhost:{}",
        launch.port
    );
    let key = |path: String| read_key(&launch.path(&path)).ok().map(|it| it.id());
    let origins = |out: &str| {
        let path = launch.path(out).join("public/release.manifest");
        patchswarm_runtime::files::read_manifest(&path).unwrap().terms().origins.clone()
    };
    let keys = |out| (origins(out), key(format!("{out}/publisher.key")));
    launch.succeed(&line);
    sweep(&launch, Lane::ONLY, &line, &["r2"], |is_done| !is_done || keys("r2") == keys("r1"));
}

#[test]
fn a_strangers_loop_of_links_beside_the_keys_stops_nothing() {
    let launch = releases(1);
    symlink("loop", launch.path("loop")).unwrap();
    add_release(&launch, 2, "--open --keys r1 --origin localhost:9");
    assert!(launch.has("r2/origin-1.key"));
}
