//! A launch in shares, with two loopback addresses standing in for machines.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant, SystemTime};

use patchswarm_scenario::Plan;
use patchswarm_scenario::timeline::Bytes32;
use serde_json::Value;

/// Machine 0 gets the origin and `home-1`, and machine 1 gets `home-0` and `home-2`.
const LAUNCH: &str = "
    name = 'fleet'
    seed = 1
    patch_mib = 1
    key_interval_s = 2
    max_skew_s = 0.5
    deadline_s = 120
    group = [
        { name = 'origin', role = 'origin', count = 1, up_mbit = 50, down_mbit = 50 },
        { name = 'home', role = 'player', count = 3, up_mbit = 8, down_mbit = 8 },
    ]
";

/// Machine 0 gets both origins and the CDN. Machine 1 gets a seeder, `home-0` and `home-2`.
const STUDIO: &str = "
    name = 'studio'
    seed = 1
    patch_mib = 1
    key_interval_s = 5
    max_skew_s = 0.5
    deadline_s = 120
    service = true
    group = [
        { name = 'origin', role = 'origin', count = 2, up_mbit = 50, down_mbit = 50 },
        { name = 'cdn', role = 'mirror', count = 1, up_mbit = 100, down_mbit = 100 },
        { name = 'seeder', role = 'seeder', count = 2, up_mbit = 50, down_mbit = 50 },
        { name = 'home', role = 'player', count = 3, up_mbit = 8, down_mbit = 8, arrive_s = [3, 4] },
    ]
    hotfix = [{ at_s = 6, percent = 10 }]
";

/// A share, which is killed if the test fails.
struct Machine(Child);

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn lab(here: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_patchswarm-lab"));
    command.current_dir(here);
    command
}

fn share(here: &Path, machine: usize, begin: &str) -> Command {
    let mut command = lab(here);
    command.args(["run", "scenario.toml", "--fleet", "fleet.toml", begin]);
    command.args(["machine=", "keep=kept-", "disks=disks-"].map(|o| format!("--{o}{machine}")));
    command
}

/// The addresses are this process's own, so that tests never meet.
fn prepare(here: &Path, scenario: &str, first_port: u16) {
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let hosts = [200, 201].map(|net| format!("127.{net}.{high}.{low}"));
    let fleet = format!("hosts = {hosts:?}\nfirst_port = {first_port}");
    fs::write(here.join("fleet.toml"), fleet).unwrap();
    fs::write(here.join("scenario.toml"), scenario).unwrap();
}

/// A share refuses a start that has passed while it was setting up.
fn start_option() -> String {
    format!("--start={}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 20)
}

fn await_lines(here: &Path, machine: usize, text: &str, count: usize) {
    let (journal, start) = (here.join(format!("kept-{machine}/journal.jsonl")), Instant::now());
    while fs::read_to_string(&journal).unwrap_or_default().matches(text).count() < count {
        assert!(start.elapsed() < Duration::from_secs(90), "machine {machine} has no {text}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Kills machine 1 once its players have saved, does `meanwhile`, and resumes it.
fn launch_with_an_outage(here: &Path, first_port: u16, meanwhile: impl FnOnce()) -> Value {
    const SAVED: &str = r#""moment":"saved""#;
    prepare(here, LAUNCH, first_port);
    let start = start_option();
    let spawn = |machine, begin| Machine(share(here, machine, begin).spawn().unwrap());
    let (first, second) = (spawn(0, &start), spawn(1, &start));
    await_lines(here, 0, SAVED, 1);
    await_lines(here, 1, SAVED, 2);
    drop(second);
    // Its peers die a moment after it does, and a real outage leaves none running.
    for peer in fs::read_dir(here.join("disks-1/peers")).unwrap() {
        fs::File::open(peer.unwrap().path().join("state/lock")).unwrap().lock().unwrap();
    }
    meanwhile();
    let second = spawn(1, "--resume");
    await_lines(here, 1, SAVED, 4);
    stop_and_merge(here, [first, second])
}

fn stop_and_merge(here: &Path, machines: [Machine; 2]) -> Value {
    for mut machine in machines {
        assert!(Command::new("kill").arg(machine.0.id().to_string()).status().unwrap().success());
        machine.0.wait().unwrap();
    }
    let summaries = [0, 1].map(|machine| format!("kept-{machine}/machine-{machine}.summary"));
    let partial = lab(here).arg("check").arg(&summaries[0]).output().unwrap();
    assert_refused(&partial, "machine 1 is missing");
    lab(here).args(["check", "--report", "report.json"]).args(summaries).status().unwrap();
    serde_json::from_slice(&fs::read(here.join("report.json")).unwrap()).unwrap()
}

fn assert_refused(output: &Output, reason: &str) {
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains(reason), "{output:?}");
}

#[test]
fn a_share_resumes_and_the_summaries_merge() {
    let here = tempfile::tempdir().unwrap();
    let report = launch_with_an_outage(here.path(), 7400, || {});
    assert_eq!(report["violations"], Value::Array(Vec::new()));
    assert_eq!(report["players_saved"], 3);
    assert_eq!(report["machines"][1]["outages"][0]["saves_before"], 2);
    assert!(report["origins"][0]["control_sent_bytes"].as_u64() > Some(0));
}

#[test]
fn a_save_that_an_outage_took_is_found_though_the_peer_fetches_it_again() {
    let here = tempfile::tempdir().unwrap();
    let lose = || fs::remove_file(here.path().join("disks-1/peers/home-2/output")).unwrap();
    let violation = &launch_with_an_outage(here.path(), 7500, lose)["violations"][0];
    assert_eq!((&violation["promise"], &violation["peer"]), (&"1c".into(), &"home-2".into()));
}

#[test]
fn seeders_enrol_and_players_log_in_and_get_a_hotfix_from_another_machine() {
    let temporary = tempfile::tempdir().unwrap();
    let (here, start) = (temporary.path(), start_option());
    prepare(here, STUDIO, 7700);
    let machines = [0, 1].map(|machine| Machine(share(here, machine, &start).spawn().unwrap()));
    let hotfix = Bytes32(Plan::draw(&STUDIO.parse().unwrap()).hash_of_install(1));
    let saved = format!(r#""moment":"saved","hash":{}"#, serde_json::json!(hotfix));
    await_lines(here, 0, &saved, 1);
    await_lines(here, 1, &saved, 2);
    await_lines(here, 0, r#""receipt":1"#, 2);
    let report = stop_and_merge(here, machines);

    assert_eq!(report["violations"], Value::Array(Vec::new()));
    assert_eq!(report["channel"]["turns"].as_array().unwrap().len(), 1);
    assert_eq!(report["time_spent"]["phases"][1]["name"], "ticket");
    assert!(report["mirror_bytes"].as_u64() > Some(0));
    assert!(report["processor"]["seeders_s"].as_f64() > Some(0.0));
    for peer in ["home-0", "seeder-0"] {
        assert!(
            !here.join(format!("kept-1/peers/{peer}/ticket")).exists(),
            "the lab let {peer} in"
        );
    }
    assert!(here.join("disks-1/peers/seeder-0/service/enrolment").exists());
}

#[test]
fn what_a_fleet_cannot_impose_is_refused_by_name() {
    let here = tempfile::tempdir().unwrap();
    let cut = format!("{LAUNCH}fault = [{{ group = 'home', at_s = 1, kind = 'partition' }}]");
    prepare(here.path(), &cut, 7600);
    let refused = share(here.path(), 0, "--start=0").output().unwrap();
    assert_refused(&refused, "cannot impose partition");
}
