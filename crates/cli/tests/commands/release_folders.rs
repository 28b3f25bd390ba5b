//! A studio's `--out` folders when a command is cut short, and after a move.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use patchswarm_runtime::files;

use crate::harness::Launch;
use crate::release_guards::{build, index_in, refused};
use crate::release_patterns::{released, warnings};
use crate::updates::release;

/// Runs the command with this `fault` in the `nth` of each of these calls. Returns whether it met the fault.
fn run_into(launch: &Launch, line: &str, (calls, fault): (&str, &str), nth: u32) -> bool {
    let strace = format!("strace -o trace -e trace={calls} -e inject={calls}:{fault}:when={nth}");
    crate::update_faults::under(&Vec::from_iter(strace.split(' ')), &launch.command(line)).end();
    let trace = files::text(&launch.read("trace"));
    trace.contains("INJECTED") || trace.contains("SIGKILL")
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

#[test]
fn bases_are_found_after_the_folder_around_them_has_moved() {
    for [first, second, third] in [["r1", "r2", "r3"], ["1/out", "2/out", "3/out"]] {
        let launch = Launch::new(0, "");
        let next = |pak, last: String, out: String| {
            build(&launch, "v", &[pak]);
            release(&launch, "v", &format!("--out {out} --base {last} --keys {last}"));
        };
        build(&launch, "v", &["game", "a.pak"]);
        release(&launch, "v", &format!("--out job/{first}"));
        next("b.pak", format!("job/{first}"), format!("job/{second}"));
        fs::create_dir(launch.path("far")).unwrap();
        fs::rename(launch.path("job"), launch.path("far/away")).unwrap();
        next("c.pak", format!("far/away/{second}"), format!("far/away/{third}"));
        fs::rename(launch.path("far/away"), launch.path("back")).unwrap();
        for (site, out) in [second, third].into_iter().enumerate() {
            launch.succeed(&format!(
                "promote back/{out}/public/release.manifest --copy --channel www{site}/{site}.channel \
                 --publisher-key back/{out}/publisher.key"
            ));
        }
    }
}

#[test]
fn a_channel_may_be_the_base() {
    for (channel, copy) in [("www/live.channel", "--copy"), ("live.channel", "")] {
        let launch = released(&["a.pdb"], "--keep video.ini --exclude *.pdb");
        let promote = |out: &str, to: &str| {
            let key = "--publisher-key r1/publisher.key";
            launch.succeed(&format!("promote {out}/public/release.manifest {key} --channel {to}"));
        };
        promote("r1", &format!("{channel} {copy}"));
        release(&launch, "v2", "--out beta --keys r1 --exclude *.pdb");
        build(&launch, "v2", &["game"]);
        let next = format!("v2 --base {channel} --keys beta");
        let said = refused(&launch, &next, "a.pdb");
        assert!(!said.contains("not at hand") && !said.contains("missing"), "{said}");
        release(&launch, &next, "--out r2 --exclude *.pdb");
        let (base, index) = (index_in(&launch, "r1"), index_in(&launch, "r2"));
        assert_eq!((&index.payloads[1].from, index.kept), (&base.build, base.kept));
        promote("r2", "new-site/next.channel --copy");
    }
}

#[test]
fn forgotten_keys_a_forgotten_mirror_and_a_link_for_windows_are_named() {
    let mirror = "--mirror http://localhost:1/";
    let launch = released(&["game.exe"], mirror);
    let next = "v2 --base r1 --origin localhost:1";
    let sound = warnings(&launch, &format!("{next} --keys r1 {mirror} --out r2"));
    std::os::unix::fs::symlink("game.exe", launch.path("v2/start")).unwrap();
    let said = warnings(&launch, &format!("{next} --out r3"));
    for warning in ["give --keys", "has a --mirror", "start is a link"] {
        assert!(said.contains(warning) && !sound.contains(warning), "{warning}: {said}");
    }
}
