//! The harness does what the plan says, and cleans up after itself.
//!
//! These tests run the `patchswarm` beside the lab, which `cargo test --workspace` builds.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use patchswarm_scenario::RunFolder;
use patchswarm_scenario::timeline::{Bytes32, Ending, Event, Moment};
use patchswarm_testbed::net::NO_NAMESPACES;

/// The player needs four seconds at least, so every fault finds it downloading.
const LAUNCH: &str = "
    name = 'harness'
    seed = 1
    patch_mib = 4
    key_interval_s = 0.5
    max_skew_s = 0.5
    deadline_s = 90
    group = [
        { name = 'origin', role = 'origin', count = 1, up_mbit = 50, down_mbit = 50 },
        { name = 'home', role = 'player', count = 1, up_mbit = 8, down_mbit = 8 },
    ]
";

const FAULTS: &str = "fault = [
    { group = 'home', at_s = 0.5, kind = 'freeze', for_s = 0.1 },
    { group = 'home', at_s = 1.0, kind = 'clock_step', by_s = 0.2, for_s = 0.2 },
    { group = 'home', at_s = 1.5, kind = 'wipe', for_s = 0.001 },
    { group = 'home', at_s = 4.0, kind = 'rollback', for_s = 0.1 },
    { group = 'home', at_s = 6.0, kind = 'leave', for_s = 0.1 },
]";

fn lab() -> Command {
    Command::new(env!("CARGO_BIN_EXE_patchswarm-lab"))
}

fn run(folder: &Path, scenario: &str) -> Command {
    fs::write(folder.join("scenario.toml"), scenario).unwrap();
    let mut command = lab();
    command.current_dir(folder).args(["run", "scenario.toml"]);
    command
}

fn eventually(what: &str, holds: impl Fn() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < Duration::from_secs(60), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn processes_mentioning(folder: &Path) -> usize {
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let commands =
        entries.filter_map(|entry| fs::read_to_string(entry.path().join("cmdline")).ok());
    commands.filter(|command| command.contains(folder.to_str().unwrap())).count()
}

#[test]
fn faults_reach_the_timeline_and_a_kept_run_is_judged_alike() {
    let temporary = tempfile::tempdir().unwrap();
    let here = temporary.path();
    let mut command = run(here, &format!("{LAUNCH}{FAULTS}"));
    assert!(command.args(["--keep", "kept", "--report", "run.json"]).status().unwrap().success());

    let (plan, timeline) = RunFolder::new(here.join("kept")).load().unwrap();
    let told = |event| match event {
        Event::Up { .. } => Some("up"),
        Event::Paused { frozen: true } => Some("frozen"),
        Event::Resumed => Some("resumed"),
        Event::Clock { error_us: ..0 } => Some("behind"),
        Event::Clock { .. } => Some("stepped"),
        Event::Down { how: Ending::Killed } => Some("killed"),
        Event::Down { how: Ending::Left } => Some("left"),
        Event::Output { moment: Moment::Killed, hash: None } => Some("nothing"),
        Event::Wiped => Some("wiped"),
        Event::RolledBack { .. } => Some("rolled-back"),
        Event::Output { hash, .. } if hash == Some(Bytes32(plan.patch().hash())) => Some("patch"),
        _ => None,
    };
    let players = timeline.entries.iter().filter(|entry| entry.peer == 1);
    let story = players.filter_map(|entry| told(entry.event)).collect::<Vec<_>>().join(" ");
    // How far the step leaves the clock depends on how long the freeze really took.
    assert!(story.starts_with("up frozen behind resumed "), "{story}");
    let rest =
        "behind killed nothing wiped up killed nothing rolled-back up left nothing up patch patch";
    assert!(story.ends_with(rest), "{story}");

    let check = lab().current_dir(here).args(["check", "kept", "--report", "check.json"]).status();
    assert!(check.unwrap().success());
    assert_eq!(
        fs::read(here.join("run.json")).unwrap(),
        fs::read(here.join("check.json")).unwrap()
    );
    let page = fs::read_to_string(here.join("run.html")).unwrap();
    assert_eq!(page, fs::read_to_string(here.join("check.html")).unwrap());
    for shown in ["Every promise held", "disk is wiped (1)", "disk is rolled back (1)"] {
        assert!(page.contains(shown), "{shown}");
    }
}

/// The first player has long saved when it is restarted, and is paused before it can say so again.
#[test]
fn rot_waits_until_a_running_player_has_reported_its_output() {
    let scenario = "
        name = 'rot'
        seed = 1
        patch_mib = 0.5
        key_interval_s = 0.5
        max_skew_s = 0.5
        deadline_s = 90
        group = [
            { name = 'origin', role = 'origin', count = 1, up_mbit = 50, down_mbit = 50 },
            { name = 'home', role = 'player', count = 1, up_mbit = 8, down_mbit = 8 },
            { name = 'late', role = 'player', count = 1, up_mbit = 8, down_mbit = 8, arrive_s = [8, 8] },
        ]
        fault = [
            { group = 'home', at_s = 5, kind = 'crash', for_s = 0.5 },
            { group = 'home', at_s = 5.5, kind = 'pause', for_s = 0.5 },
            { group = 'home', at_s = 5.5, kind = 'rot' },
        ]";
    let temporary = tempfile::tempdir().unwrap();
    let here = temporary.path();
    assert!(run(here, scenario).args(["--keep", "kept"]).status().unwrap().success());

    let (_, timeline) = RunFolder::new(here.join("kept")).load().unwrap();
    let told = |event| match event {
        Event::Up { .. } => Some("up"),
        Event::Output { moment: Moment::Killed, hash: Some(_) } => Some("found"),
        Event::Output { moment: Moment::Saved, .. } => Some("saved"),
        Event::Rot { .. } => Some("rot"),
        _ => None,
    };
    let entries = timeline.entries.iter().filter(|entry| entry.peer == 1);
    let story = entries.filter_map(|entry| told(entry.event)).collect::<Vec<_>>().join(" ");
    // A starved machine may not have saved by the crash.
    assert!(!story.contains("found") || story.ends_with("found up saved rot"), "{story}");
}

/// A peer, a shaper or a record that kept real time would beat the bound, or break a promise.
#[test]
fn a_slower_launch_keeps_its_times_and_says_that_it_was_slower() {
    let temporary = tempfile::tempdir().unwrap();
    let here = temporary.path();
    for net in ["loopback", "kernel"] {
        let mut command = run(here, &LAUNCH.replace("patch_mib = 4", "patch_mib = 2"));
        let began = Instant::now();
        let output =
            command.args(["--slower=3", "--report=run.json", "--net", net]).output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        if NO_NAMESPACES.iter().any(|lack| complaint.contains(lack)) {
            return writeln!(std::io::stderr(), "SKIPPED a slower {net}: {complaint}").unwrap();
        }
        assert!(output.status.success(), "{output:?}");
        let report: serde_json::Value =
            serde_json::from_slice(&fs::read(here.join("run.json")).unwrap()).unwrap();
        assert_eq!(report["machines"][0]["slower"], 3);
        assert!(report["score_p99"].as_f64() > Some(0.9), "{report}");
        assert!(Some(began.elapsed().as_secs_f64() / 3.0) > report["end_s"].as_f64());
        let page = fs::read(here.join("run.html")).unwrap();
        for text in [output.stdout, page] {
            assert!(String::from_utf8_lossy(&text).contains("3 times slower"));
        }
    }
}

#[test]
fn a_killed_lab_leaves_no_process_and_no_file() {
    let temporary = tempfile::tempdir().unwrap();
    let work = temporary.path().join("work");
    fs::create_dir(&work).unwrap();
    let stuck = format!("{LAUNCH}fault = [{{ group = 'origin', at_s = 0, kind = 'pause' }}]");
    let mut command = run(temporary.path(), &stuck);
    let mut lab = command.env("TMPDIR", &work).stderr(Stdio::null()).spawn().unwrap();
    eventually("both peers and the janitor run", || processes_mentioning(&work) == 3);

    lab.kill().unwrap();
    lab.wait().unwrap();
    eventually("all have ended", || processes_mentioning(&work) == 0);
    assert_eq!(fs::read_dir(&work).unwrap().count(), 0);
}

#[test]
fn a_broken_promise_and_a_refusal_have_their_own_exit_codes() {
    let temporary = tempfile::tempdir().unwrap();
    let hopeless = LAUNCH.replace("deadline_s = 90", "deadline_s = 1");
    assert_eq!(run(temporary.path(), &hopeless).output().unwrap().status.code(), Some(1));

    let cut = format!("{LAUNCH}fault = [{{ group = 'home', at_s = 1, kind = 'partition' }}]");
    let refused = run(temporary.path(), &cut).args(["--net", "loopback"]).output().unwrap();
    assert_eq!(refused.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("cannot impose partition"));
}
