//! Runs the lab on a scenario, a few at a time, and reads its report.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::{Condvar, Mutex};

use patchswarm_scenario::{RunFolder, Scenario};
use patchswarm_testbed::net::NO_NAMESPACES;
use serde_json::Value;
use tempfile::TempDir;

const LAB: &str = env!("CARGO_BIN_EXE_patchswarm-lab");

/// A launch keeps about one core busy, but its deadlines need cores that are free at once.
const CORES_PER_LAUNCH: usize = 8;

/// With fewer cores than this, a launch runs at half speed.
const CORES_FOR_FULL_SPEED: usize = 4;

pub(crate) struct Outcome {
    pub(crate) scenario: Scenario,
    pub(crate) held: bool,
    pub(crate) report: Value,
    printed: String,
    work: TempDir,
}

pub(crate) fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/faults")
}

/// `None` if the scenario needs namespaces and they cannot be made here.
pub(crate) fn for_real(name: &str) -> Option<Outcome> {
    run_for_real(load(name))
}

#[expect(clippy::explicit_write, reason = "the test harness would hide `eprintln`")]
pub(crate) fn run_for_real(mut scenario: Scenario) -> Option<Outcome> {
    let name = scenario.name.clone();
    if cores() < CORES_FOR_FULL_SPEED {
        slow_down(&mut scenario, 2.0);
    }
    let (work, output) = lab("run", &scenario);
    let complaint = String::from_utf8_lossy(&output.stderr);
    if let Some(why) = complaint
        .lines()
        .find(|line| NO_NAMESPACES.iter().chain(&["needs nginx"]).any(|s| line.contains(s)))
    {
        writeln!(std::io::stderr(), "SKIPPED {name} on real processes: {why}").unwrap();
        return None;
    }
    Some(Outcome::new(scenario, work, &output))
}

pub(crate) fn simulated(name: &str) -> Outcome {
    let scenario = load(name);
    let (work, output) = lab("sim", &scenario);
    Outcome::new(scenario, work, &output)
}

impl Outcome {
    fn new(scenario: Scenario, work: TempDir, output: &Output) -> Self {
        let complaint = String::from_utf8_lossy(&output.stderr);
        let report = fs::read(work.path().join("report.json"))
            .unwrap_or_else(|_| panic!("the lab gave no verdict: {complaint}"));
        Self {
            scenario,
            held: output.status.success(),
            report: serde_json::from_slice(&report).unwrap(),
            printed: String::from_utf8_lossy(&output.stdout).into(),
            work,
        }
    }

    /// A count in the report, by its JSON pointer, or a share rounded up. Counts by kind are left out when zero.
    pub(crate) fn figure(&self, pointer: &str) -> u64 {
        self.report.pointer(pointer).and_then(Value::as_f64).map_or(0, |it| it.ceil() as u64)
    }

    /// Fails the test unless this holds, and then keeps the run.
    pub(crate) fn require(&self, holds: bool, otherwise: &str) {
        if !holds {
            let kept = self.work.path().with_extension("failed");
            fs::rename(self.work.path(), &kept).unwrap();
            panic!("{otherwise}; the run is in {}\n{}", kept.display(), self.printed);
        }
    }

    /// Has a new process, in a folder with nothing but the manifest, verify an honest peer's proof.
    pub(crate) fn verify_a_proof_afresh(&self) {
        let run = RunFolder::new(self.work.path().join("run"));
        let (plan, _) = run.load().unwrap();
        let honest = plan.peers.iter().filter(|peer| peer.attack.is_none());
        let folders = honest.flat_map(|peer| fs::read_dir(run.state(peer).join("evidence")));
        let proof = folders.flatten().next().expect("somebody kept a proof").unwrap();

        let elsewhere = tempfile::tempdir().unwrap();
        fs::copy(run.manifest(), elsewhere.path().join("manifest")).unwrap();
        fs::copy(proof.path(), elsewhere.path().join("proof")).unwrap();
        let verified = Command::new(Path::new(LAB).with_file_name("patchswarm"))
            .args(["evidence", "verify", "manifest", "proof"])
            .current_dir(&elsewhere)
            .env_clear()
            .output()
            .unwrap();
        let name = proof.file_name().into_string().unwrap();
        let (culprit, _) = name.split_once('.').unwrap();
        let names_it = String::from_utf8_lossy(&verified.stdout).contains(culprit);
        self.require(verified.status.success() && names_it, &format!("{name}: {verified:?}"));
    }
}

pub(crate) fn load(name: &str) -> Scenario {
    Scenario::load(&folder().join(name.replace('_', "-")).with_extension("toml")).unwrap()
}

fn lab(command: &str, scenario: &Scenario) -> (TempDir, Output) {
    static RUNNING: Mutex<usize> = Mutex::new(0);
    static ENDED: Condvar = Condvar::new();

    let work = TempDir::with_prefix(format!("{}-{command}-", scenario.name)).unwrap();
    fs::write(work.path().join("scenario.toml"), toml::to_string(scenario).unwrap()).unwrap();
    let at_once = (cores() / CORES_PER_LAUNCH).max(1);
    *ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running >= at_once).unwrap() += 1;
    let output = Command::new(LAB)
        .args([command, "scenario.toml", "--report", "report.json", "--keep", "run"])
        .current_dir(&work)
        .output();
    *RUNNING.lock().unwrap() -= 1;
    ENDED.notify_one();
    (work, output.unwrap())
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The same launch in slow motion: every time is longer and every rate lower, by one factor.
fn slow_down(scenario: &mut Scenario, factor: f64) {
    let Scenario {
        key_interval_s, max_skew_s, deadline_s, groups, links, faults, hotfixes, ..
    } = scenario;
    let (mut times, mut rates) = (vec![key_interval_s, max_skew_s, deadline_s], Vec::new());
    for group in groups {
        times.extend(group.arrive_s.iter_mut().chain([&mut group.clock_offset_s]));
        times.extend(group.linger_s.iter_mut().chain(&mut group.attack_from_s));
        rates.extend([&mut group.up_mbit, &mut group.down_mbit]);
        rates.extend(&mut group.attack_per_s);
    }
    times.extend(links.iter_mut().map(|link| &mut link.rtt_ms));
    for fault in faults {
        times.push(&mut fault.at_s);
        times.extend([&mut fault.for_s, &mut fault.every_s, &mut fault.by_s].into_iter().flatten());
    }
    for hotfix in hotfixes {
        times.push(&mut hotfix.at_s);
        times.extend(hotfix.complete_s.iter_mut().chain(&mut hotfix.rollback_s));
    }
    times.into_iter().for_each(|time| *time *= factor);
    rates.into_iter().for_each(|rate| *rate /= factor);
}
