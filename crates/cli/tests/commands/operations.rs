//! What an operator relies on: metrics, health, logs, the environment and private secrets.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::{BINARY, Launch, MIB, Process};
use crate::http::Site;

const HTTP: &str = "--http 127.0.0.1:0";

#[test]
fn every_role_serves_metrics_and_health() {
    let launch = Launch::new(MIB, "--open");
    let mut origin = launch.origin();
    let mut player = launch.get("out", &format!("--linger 1h {HTTP}"));
    let player_site = Site::of(&mut player);
    player_site.wait_until(|site| site.metric("saved") == Some(1.0));
    player_site.wait_until(|site| site.metric("blocks_passed_total") == Some(64.0));
    let mut seeder = launch.seed("patch", HTTP);

    let seeder_site = Site::of(&mut seeder);
    assert_eq!(seeder_site.code("/api/launch"), 404);
    for site in [Site::of(&mut origin), seeder_site, player_site] {
        site.wait_until(|site| site.code("/health") == 200);
        assert_eq!(site.metric("patch_bytes"), Some(MIB as f64));
        launch.write("metrics", site.request("GET", "/metrics").1);
        let metrics = std::fs::File::open(launch.path("metrics")).unwrap();
        match Command::new("promtool").args(["check", "metrics"]).stdin(metrics).status() {
            Ok(status) => assert!(status.success()),
            Err(_) => crate::skip("promtool is not installed"),
        }
    }
}

#[test]
fn a_wrong_clock_fails_the_health_check_until_it_is_right() {
    let launch = Launch::new(MIB, "--open");
    let mut origin = launch.origin();
    launch.write("shift", [60_000_000i64.to_le_bytes(), [0; 8]].concat());
    let mut player =
        launch.get("out", &format!("--linger 1h --clock-shift shift --strict-clock {HTTP}"));
    let site = Site::of(&mut player);
    site.wait_until(|site| site.json("/health")["failures"][0] == "clock_refused");
    assert_eq!(site.code("/health"), 503);
    Site::of(&mut origin).wait_until(|site| site.metric("swarm_refused_peers") == Some(1.0));

    let shift = std::fs::File::options().write(true).open(launch.path("shift"));
    std::io::Write::write_all(&mut shift.unwrap(), &[0; 16]).unwrap();
    site.wait_until(|site| site.code("/health") == 200);
}

#[test]
fn idle_callers_keep_neither_a_scraper_out_nor_a_peer_from_stopping() {
    let launch = Launch::new(MIB, "");
    let mut origin = launch.origin();
    let site = Site::of(&mut origin);
    let _idle = Vec::from_iter((0..100).map(|_| TcpStream::connect(&site.address).unwrap()));
    assert_eq!(site.code("/metrics"), 200);
    origin.terminate().expect_success();
}

#[test]
fn an_idle_caller_gives_up_its_place_to_the_next() {
    let launch = Launch::new(MIB, "");
    let mut origin = launch.origin();
    let site = Site::of(&mut origin);
    let _idle = Vec::from_iter((0..190).map(|_| TcpStream::connect(&site.address).unwrap()));
    let asked_at = Instant::now();
    site.code("/health");
    // Waiting for their places to lapse would take 10 s.
    assert!(asked_at.elapsed() < Duration::from_secs(7));
}

#[test]
fn a_web_page_cannot_read_the_dashboard_under_a_name_of_its_own() {
    let launch = Launch::new(MIB, "");
    let mut origin = launch.origin();
    let site = Site::of(&mut origin);
    for (host, code) in [("evil.example:7480", 421), ("localhost:7480", 200), ("[::1]:7480", 200)] {
        let (mut caller, mut answer) = (TcpStream::connect(&site.address).unwrap(), String::new());
        write!(caller, "GET /api/launch HTTP/1.1\r\nHost: {host}\r\n\r\n").unwrap();
        caller.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with(&format!("HTTP/1.1 {code}")), "{host}: {answer}");
    }
}

#[test]
fn the_check_before_a_release_shows_a_seeder_that_is_empty_or_has_a_players_ticket() {
    let launch = Launch::new(MIB, "");
    let mut empty = launch.seed("absent", &format!("--repair {HTTP} {}", launch.admit("seeder")));
    let is_incomplete =
        |site: &Site| site.json("/health")["warnings"].to_string().contains("incomplete");
    let seeder_site = Site::of(&mut empty);
    seeder_site.wait_until(is_incomplete);

    let mut origin = launch.origin();
    seeder_site.wait_until(|site| !is_incomplete(site));
    let site = Site::of(&mut origin);
    site.wait_until(|site| site.metric("survey_answers") == Some(1.0));
    assert_eq!(site.metric("swarm_seeders"), Some(0.0));
}

#[test]
fn a_peer_runs_from_the_environment_and_logs_json() {
    let launch = Launch::new(MIB, "--open");
    let mut command = launch.command("seed --state from-flag");
    command.envs([
        ("PATCHSWARM_MANIFEST", "pub/patch.manifest"),
        ("PATCHSWARM_PATH", "patch"),
        ("PATCHSWARM_LISTEN", "127.0.0.1:0"),
        ("PATCHSWARM_STATE", "from-variable"),
        ("PATCHSWARM_JSON", "1"),
        ("PATCHSWARM_LOG_FORMAT", "json"),
    ]);
    let mut seeder = Process::spawn(command);
    let peer = seeder.expect("started")["peer"].take();
    let (code, log) = seeder.terminate().end();

    let lines =
        Vec::from_iter(log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    // A warning may come first, as when another test has the TCP port of the same number.
    let started = lines.iter().find(|line| line["message"] == "started").unwrap();
    assert_eq!((code, &started["peer"]), (Some(0), &peer));
    assert_eq!(lines.last().unwrap()["message"], "stopped");
    assert!(lines.iter().all(|line| line["level"] != "DEBUG" && line["timestamp"].is_string()));
    assert!(launch.has("from-flag") && !launch.has("from-variable"));
}

#[test]
fn secrets_are_private_whatever_the_umask() {
    let launch = Launch::new(1, "");
    let script =
        "umask 0; \"$0\" publish patch --origin a:1 b:1 --out lax; \"$0\" identity --state lax";
    let mut shell = Command::new("sh");
    shell.current_dir(launch.path("")).args(["-ec", script, BINARY]).output().unwrap();
    for name in ["publisher", "admission", "origin-0", "origin-1", "identity"] {
        let mode = launch.path(&format!("lax/{name}.key")).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{name}");
    }
}

#[test]
fn bash_completes_an_option() {
    let script = "source <(\"$0\" completions bash); COMP_WORDS=(patchswarm seed --up); COMP_CWORD=2; \
                  _patchswarm patchswarm --up seed; echo \"${COMPREPLY[@]}\"";
    let output = Command::new("bash").args(["-c", script, BINARY]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout).trim(), "--up-mbit --upload-budget");
}

#[test]
fn the_alert_for_rot_fires_though_the_counter_was_never_seen_at_zero() {
    let launch = Launch::new(1, "");
    let case = |damaged: u32| {
        let series = "patchswarm_generations_damaged_total";
        let alerts = r#"count(ALERTS{alertname="DiskRots"}) or vector(0)"#;
        let expected = [serde_json::json!({ "labels": "{}", "value": damaged })];
        serde_json::json!({
            "interval": "15s",
            "input_series": [{ "series": series, "values": format!("{damaged}x20") }],
            "promql_expr_test": [{ "expr": alerts, "eval_time": "3m", "exp_samples": expected }],
        })
    };
    let rules = format!("{}/deploy/alerts.yml", crate::harness::ROOT);
    let tests = serde_json::json!({ "rule_files": [rules], "tests": [case(0), case(1)] });
    launch.write("tests.json", tests.to_string());
    match Command::new("promtool").args(["test", "rules"]).arg(launch.path("tests.json")).output() {
        Ok(output) => assert!(output.status.success(), "{output:?}"),
        Err(_) => crate::skip("promtool is not installed"),
    }
}
