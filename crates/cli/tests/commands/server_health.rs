//! A server says when it is not well, whichever of its releases is the cause.

use std::fs;
use std::process::Command;

use patchswarm_trust::ChannelFile;
use serde_json::json;

use crate::channels::{LIVE, add_release, promote, replace, studio};
use crate::following::{expect, id, origin, rewrite_channel};
use crate::harness::{Launch, Process, ROOT, free_port};
use crate::http::Site;

fn has_problem(site: &Site, kind: &str) -> bool {
    site.json("/api/overview")["problems"].as_array().unwrap().iter().any(|it| it["kind"] == kind)
}

/// Whether any alert of a server's own fires, if its metrics stay as they are.
pub(crate) fn alerts(launch: &Launch, site: &Site) -> bool {
    let metrics = String::from_utf8(site.request("GET", "/metrics").1).unwrap();
    let samples =
        metrics.lines().filter(|it| !it.starts_with('#')).filter_map(|it| it.rsplit_once(' '));
    let series =
        samples.map(|(name, value)| json!({ "series": name, "values": format!("{value}x40") }));
    let firing = r#"ALERTS{alertstate="firing",alertname!="NoOriginDisclosesKeys"}"#;
    let test = json!({
        "interval": "15s",
        "input_series": Vec::from_iter(series),
        "promql_expr_test": [{ "expr": firing, "eval_time": "5m", "exp_samples": [] }],
    });
    let tests = json!({ "rule_files": [format!("{ROOT}/deploy/alerts.yml")], "tests": [test] });
    launch.write("alerts.json", tests.to_string());
    let mut promtool = Command::new("promtool");
    let output = promtool.args(["test", "rules"]).arg(launch.path("alerts.json")).output().unwrap();
    let has_fired =
        String::from_utf8_lossy(&[&*output.stdout, &output.stderr].concat()).contains("got:");
    assert_ne!(output.status.success(), has_fired, "{output:?}");
    has_fired
}

pub(crate) fn has_promtool() -> bool {
    let found = Command::new("promtool").arg("--version").output();
    found.inspect_err(|_| crate::skip("promtool is not installed")).is_ok()
}

#[track_caller]
fn assert_alerts(launch: &Launch, site: &Site) {
    assert!(!has_promtool() || alerts(launch, site));
}

#[test]
fn a_seeder_that_cannot_serve_the_live_release_fails_its_check() {
    let launch = studio("");
    promote(&launch, 1, "");
    let key = launch.succeed("identity --state store/state");
    launch.write(
        "ticket",
        launch.succeed(&format!(
            "ticket {LIVE} {key} --key r1/admission.key --seeder --this-release"
        )),
    );
    let mut seeder = launch
        .start(&format!("seed --follow {LIVE} --store store --ticket ticket --http 127.0.0.1:0"));
    let site = Site::of(&mut seeder);
    site.wait_until(|it| it.code("/health") == 200);
    promote(&launch, 2, "");
    expect(&mut seeder, "ended", &launch, 2);
    assert_eq!(site.json("/health")["failures"], json!(["live_release_ended"]));
    assert_eq!(site.metric(r#"health_troubles{name="release_ended"}"#), Some(1.0));
    assert_alerts(&launch, &site);
}

#[test]
fn an_origin_that_withholds_its_yes_says_so_until_that_ends() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let line = "origin r1/public/release.manifest r1/public --key r1/origin-0.key";
    let options = format!("--json --http 127.0.0.1:0 --listen 127.0.0.1:{}", launch.port);
    let mut server = Process::spawn(launch.command(&format!("{line} {options}")));
    let (site, statement) = (Site::of(&mut server), "r1/public/release.manifest.statement");
    let sound = launch.read(statement);
    site.wait_until(|it| it.json("/api/overview")["verdict"] == "fine");
    launch.write(statement, "");
    site.wait_until(|it| has_problem(it, "no_yes"));
    assert_alerts(&launch, &site);
    replace(&launch, statement, &sound);
    site.wait_until(|it| it.json("/api/overview")["verdict"] == "fine");
}

#[test]
fn an_origin_on_another_port_than_the_live_releases_says_so() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let start = || {
        let line = format!("origin --follow {LIVE} --store store --key r1/origin-0.key");
        let mut server =
            Process::spawn(launch.command(&format!("{line} --json --http 127.0.0.1:0")));
        (Site::of(&mut server), server)
    };
    let (site, mut first) = start();
    expect(&mut first, "started", &launch, 1);
    launch.succeed(&format!(
        "release v3 --keys r1 --open --out r4 --origin localhost:{}",
        free_port()
    ));
    promote(&launch, 4, "");
    site.wait_until(|it| has_problem(it, "wrong_port"));
    assert_alerts(&launch, &site);
    drop(first);
    start().0.wait_until(|it| it.json("/api/overview")["verdict"] == "fine");
}

#[test]
fn an_origin_that_cannot_get_the_live_release_sets_off_an_alert() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    fs::remove_dir_all(launch.path("r1/public/objects")).unwrap();
    let mut server = origin(&launch, LIVE, "");
    let site = Site::of(&mut server);
    site.wait_until(|it| has_problem(it, "live_not_served"));
    assert_alerts(&launch, &site);
}

#[test]
fn it_is_a_problem_if_every_channels_release_is_sealed() {
    let launch = studio("--open");
    add_release(&launch, 4, "--open --keys r1 --sealed");
    launch.succeed("promote r4/public/release.manifest --channel next.channel --publisher-key r1/publisher.key");
    let mut server = origin(&launch, &format!("{LIVE} next.channel"), "");
    let site = Site::of(&mut server);
    site.wait_until(|it| has_problem(it, "live_is_sealed"));
    promote(&launch, 1, "");
    site.wait_until(|it| it.json("/api/overview")["verdict"] == "fine");
}

#[test]
fn an_open_beta_does_not_make_up_for_a_sealed_live_release() {
    let launch = studio("--open");
    add_release(&launch, 4, "--open --keys r1 --sealed");
    promote(&launch, 4, "");
    launch.succeed(&crate::channels::promotion(1, "beta.channel"));
    let mut server = origin(&launch, &format!("{LIVE} beta.channel"), "");
    let site = Site::of(&mut server);
    [1, 4].into_iter().for_each(|number| expect(&mut server, "progress", &launch, number));
    assert!(has_problem(&site, "live_is_sealed"));
}

#[test]
fn a_sealed_pre_load_is_not_taken_for_a_live_channel_that_is_unread() {
    let launch = studio("--open");
    add_release(&launch, 4, "--open --keys r1 --sealed");
    launch.succeed(&crate::channels::promotion(4, "next.channel"));
    launch.write(LIVE, "half uploaded");
    let mut server = origin(&launch, &format!("{LIVE} next.channel"), "");
    let site = Site::of(&mut server);
    expect(&mut server, "progress", &launch, 4);
    site.wait_until(|it| has_problem(it, "channel_failed"));
    assert!(!has_problem(&site, "live_is_sealed"));
}

#[test]
fn an_origin_that_lacks_the_live_release_is_not_said_to_serve_another_patch() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let mut server = origin(&launch, LIVE, "");
    expect(&mut server, "progress", &launch, 1);
    // A file in the place of its folder keeps it out of the store.
    launch.write(&format!("store/releases/{}", id(&launch, 2)), "");
    promote(&launch, 2, "");
    expect(&mut server, "ended", &launch, 2);
    let players =
        [2, 3].map(|it| launch.start(&format!("get r{it}/public/release.manifest --output {it}")));
    let reasons = players.map(|mut it| it.expect("stalled")["reason"].take());
    assert_eq!(reasons.map(|it| it == "other_patch"), [false, true]);
}

#[test]
fn an_expired_copy_of_the_channel_is_reported_though_a_renewal_was_seen() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    rewrite_channel(&launch, 0, |_, _| ());
    let expired = launch.read(LIVE);
    let ChannelFile { ledger, hints } = ChannelFile::from_bytes(&expired).unwrap();
    let key = patchswarm_runtime::files::read_key(&launch.path("r1/publisher.key")).unwrap();
    let ledger = ledger.renewed(&key, patchswarm_runtime::unix_ms()).unwrap();
    replace(&launch, LIVE, &ChannelFile { ledger, hints }.to_bytes().unwrap());
    let mut server = origin(&launch, LIVE, "");
    expect(&mut server, "started", &launch, 1);
    replace(&launch, LIVE, &expired);
    assert_eq!(server.expect("channel_failed")["message"], "it has expired");
}

#[test]
fn a_promotion_fails_no_health_check_and_lowers_no_counter() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let mut server = origin(&launch, LIVE, "");
    let site = Site::of(&mut server);
    site.wait_until(|it| it.metric("keys_disclosed_total") > Some(5.0));
    for (number, options) in [(2, ""), (3, "--earlier 0")] {
        let keys = std::cell::Cell::new(site.metric("keys_disclosed_total"));
        promote(&launch, number, options);
        site.wait_until(|it| {
            assert_eq!(it.json("/health")["failures"], json!([]));
            assert!(keys.replace(it.metric("keys_disclosed_total")) <= keys.get());
            let (code, shown) = it.request("GET", "/metrics");
            let shown = String::from_utf8(shown).unwrap();
            code == 200 && shown.contains(&id(&launch, number)) && shown.contains("verified_bytes")
        });
    }
}

#[test]
fn rot_is_reported_until_a_restart_though_its_release_has_gone() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    expect(&mut origin(&launch, LIVE, ""), "started", &launch, 1);
    let manifest =
        patchswarm_runtime::files::read_manifest(&launch.path("r1/public/release.manifest"));
    let object = format!("store/objects/{}", manifest.unwrap().object(0).unwrap().path());
    let time = launch.path(&object).metadata().unwrap().modified().unwrap();
    launch.write(&object, vec![7; launch.read(&object).len()]);
    fs::File::open(launch.path(&object)).unwrap().set_modified(time).unwrap();
    let mut server = origin(&launch, LIVE, "");
    let site = Site::of(&mut server);
    expect(&mut server, "damaged", &launch, 1);
    site.wait_until(|it| it.metric("generations_damaged_total") == Some(1.0));
    launch.copy("r1/public/objects", "store/objects");
    promote(&launch, 2, "--earlier 0");
    expect(&mut server, "dropped", &launch, 1);
    assert_eq!(site.metric("generations_damaged_total"), Some(1.0));
    assert_alerts(&launch, &site);
}

#[test]
fn a_mirror_that_was_down_during_a_promotion_is_seen_to_be_back() {
    let launch = Launch::new(300_000, "");
    let mirror = format!("--open --mirror {}/rNUMBER/public", crate::uploads::site(&launch));
    add_release(&launch, 1, &mirror);
    add_release(&launch, 2, &format!("{mirror} --keys r1"));
    promote(&launch, 1, "");
    let mut server = origin(&launch, LIVE, "");
    let site = Site::of(&mut server);
    expect(&mut server, "started", &launch, 1);
    fs::rename(launch.path("r1/public/objects"), launch.path("away")).unwrap();
    site.wait_until(|it| has_problem(it, "mirror_down"));
    promote(&launch, 2, "");
    expect(&mut server, "progress", &launch, 2);
    fs::rename(launch.path("away"), launch.path("r1/public/objects")).unwrap();
    site.wait_until(|it| !has_problem(it, "mirror_down"));
}

#[test]
fn a_beta_that_was_made_for_other_keys_is_only_a_warning() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let mut server = origin(&launch, &format!("{LIVE} beta.channel"), "");
    let site = Site::of(&mut server);
    site.wait_until(|it| it.code("/health") == 200);
    add_release(&launch, 4, "--open --publisher-key r1/publisher.key");
    launch.succeed("promote r4/public/release.manifest --channel beta.channel --publisher-key r1/publisher.key");
    expect(&mut server, "ended", &launch, 4);
    assert_eq!(site.json("/health")["failures"], json!([]));
    assert_eq!(site.metric(r#"health_troubles{name="release_ended"}"#), Some(1.0));
}

#[test]
fn a_slow_repair_of_an_earlier_release_fails_no_health_check() {
    let launch = studio("--open");
    // The live release shares no object with the earlier, so it cannot be the one to mend that.
    launch.write("v3/pak", &launch.bytes[1..9000]);
    crate::updates::release(&launch, "v3", "--open --keys r1 --out r4 --force");
    [1, 4].into_iter().for_each(|number| drop(promote(&launch, number, "")));
    let url = format!("{}/{LIVE}", crate::uploads::site(&launch));
    expect(&mut origin(&launch, &url, ""), "started", &launch, 1);
    let manifest =
        patchswarm_runtime::files::read_manifest(&launch.path("r1/public/release.manifest"))
            .unwrap();
    let object =
        format!("store/objects/{}", manifest.objects().max_by_key(|it| it.len).unwrap().path());
    let time = launch.path(&object).metadata().unwrap().modified().unwrap();
    launch.write(&object, vec![7; launch.read(&object).len()]);
    fs::File::open(launch.path(&object)).unwrap().set_modified(time).unwrap();
    let mut server = origin(&launch, &url, "--down-mbit 0.2");
    let site = Site::of(&mut server);
    expect(&mut server, "damaged", &launch, 1);
    site.wait_until(|it| it.code("/health") == 200);
    site.wait_until(|it| {
        let failures = it.json("/health")["failures"].clone();
        let is_mended =
            fs::read(launch.path(&object)).is_ok_and(|it| it.iter().any(|&byte| byte != 7));
        assert!(is_mended || failures == json!([]), "{failures}");
        is_mended
    });
}

#[test]
fn an_origin_with_a_new_key_reports_no_end_of_what_its_kept_channel_calls_live() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    expect(&mut origin(&launch, LIVE, ""), "progress", &launch, 1);
    add_release(&launch, 4, "--open --keys r1 --new-origin-key 0");
    promote(&launch, 4, "");
    launch.copy("r4/origin-0.key", "r1/origin-0.key");
    fs::rename(launch.path(LIVE), launch.path("later")).unwrap();
    let mut server = origin(&launch, LIVE, "");
    server.expect("channel_failed");
    fs::rename(launch.path("later"), launch.path(LIVE)).unwrap();
    expect(&mut server, "progress", &launch, 4);
    assert_eq!(server.count("ended"), 0);
}
