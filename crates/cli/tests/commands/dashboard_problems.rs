//! The dashboard answers "is something wrong?".

use std::fs;

use serde_json::{Value, json};

use crate::channels::{LIVE, promote, studio};
use crate::dashboard::assert_a_browser_shows;
use crate::following::{id, origin};
use crate::harness::{Launch, MIB, Process, free_port};
use crate::http::Site;
use crate::uploads::site;

fn kinds(site: &Site) -> Value {
    let overview = site.json("/api/overview");
    overview["problems"].as_array().unwrap().iter().map(|it| it["kind"].clone()).collect()
}

/// A report is not waited for long, so on a busy machine the player may have to fail again.
fn fail_until_counted(site: &Site, (cause, count): (&str, u32), fail: impl Fn()) {
    site.wait_until(|site| {
        fail();
        site.metric(&format!("swarm_failed_players{{cause=\"{cause}\"}}")) == Some(count.into())
    });
}

#[test]
fn it_names_a_dead_origin_a_dead_mirror_and_failing_players_until_each_is_mended() {
    let (launch, second_port) = (Launch::new(2 * MIB, ""), free_port());
    fs::create_dir(launch.path("build")).unwrap();
    launch.write("build/pak", &launch.bytes);
    let (mirror, markup) = (site(&launch), "<img/src=x/onerror=console.log(1)>");
    let servers = format!("--origin localhost:{second_port} --mirror {mirror}/cdn");
    crate::updates::release(&launch, "build", &format!("{servers} --out r1 --name {markup}"));
    promote(&launch, 1, "");
    let mut first = origin(&launch, LIVE, "");
    let dashboard = Site::of(&mut first);
    let update = |player: u32, options: &str| {
        let key = launch.succeed(&format!("identity --state {player}/.patchswarm/state"));
        let ticket = launch.succeed(&format!("ticket {LIVE} {key} --key r1/admission.key"));
        launch.write("ticket", ticket);
        launch.start(&format!("update {LIVE} --install {player} --ticket ticket {options}"))
    };
    for player in 1..=3 {
        let fail = || update(player, "--max-disk 1KB").expect_failure(8, "--max-disk");
        fail_until_counted(&dashboard, ("no_space", player), fail);
    }
    dashboard
        .wait_until(|it| kinds(it) == json!(["players_failing", "origin_down", "mirror_down"]));
    assert_eq!(dashboard.metric("launch_problems{kind=\"origin_down\"}"), Some(1.0));
    let shown = [
        "class=\"pill bad\"",
        "Version &lt;img/src=x/onerror=console.log(1)&gt;: 3 of 3 players have failed",
        "<td>not enough disk</td><td>8</td><td>3</td>",
        &format!("<td>localhost:{second_port}</td><td class=\"bad\">down</td>"),
        &format!("<td>{mirror}/cdn/objects</td><td class=\"bad\">"),
    ];
    assert_a_browser_shows(&launch, &dashboard, "/", &shown);

    let line = format!("origin --follow {LIVE} --store second --key r1/origin-1.key --no-http");
    let _second =
        Process::spawn(launch.command(&format!("{line} --listen 127.0.0.1:{second_port}")));
    update(1, "").expect_success();
    launch.copy("r1/public", "cdn");
    dashboard.wait_until(|it| it.json("/api/overview")["verdict"] == "fine");
}

#[test]
fn one_page_has_every_release_and_tells_of_a_channel_or_a_release_that_fails() {
    let launch = studio("--open");
    let mut origin = origin(&launch, &format!("{LIVE} beta.channel"), "");
    let dashboard = Site::of(&mut origin);
    dashboard.wait_until(|it| kinds(it) == json!(["channel_failed", "channel_failed"]));
    assert_eq!(dashboard.code("/health"), 503);
    assert_a_browser_shows(&launch, &dashboard, "/", &["Cannot follow beta.channel"]);

    // Once it has a channel, the origin clears its store of what none lists. The obstacle must come after that.
    let unlisted = launch.path(&format!("store/releases/{}", id(&launch, 3)));
    fs::create_dir_all(&unlisted).unwrap();
    [1, 2].into_iter().for_each(|number| drop(promote(&launch, number, "")));
    dashboard.wait_until(|_| !unlisted.exists());
    fs::create_dir_all(unlisted.join("release.manifest/inside")).unwrap();
    launch.succeed(
        "promote r3/public/release.manifest --channel beta.channel --publisher-key r1/publisher.key",
    );
    let row = |it: &Value| json!([it["version"], it["live_on"], it["state"]]);
    let rows =
        json!([[null, ["beta.channel"], "failed"], ["v2", [LIVE], "served"], ["v1", [], "served"]]);
    dashboard.wait_until(|it| {
        let releases = it.json("/api/overview")["releases"].take();
        Value::from_iter(releases.as_array().unwrap().iter().map(row)) == rows
            && kinds(it) == json!(["release_ended"])
    });
    let earlier = format!("?release={}", id(&launch, 1));
    let link = format!("<a href=\"{earlier}\">v1</a>");
    assert_a_browser_shows(
        &launch,
        &dashboard,
        "/",
        &[">Version v2</h1>", &link, "is not served here"],
    );
    assert_a_browser_shows(&launch, &dashboard, &format!("/{earlier}"), &[">Version v1</h1>"]);

    promote(&launch, 2, "--earlier 0");
    dashboard.wait_until(|it| it.code(&format!("/api/launch{earlier}")) == 404);
}

#[test]
fn it_shows_the_time_left_and_that_a_lone_players_bytes_are_the_studios() {
    let launch = Launch::new(32 * MIB, "--open");
    let mut origin = launch.origin();
    let dashboard = Site::of(&mut origin);
    let _player = launch.get("out", "--down-mbit 1");
    dashboard.wait_until(|it| it.metric("swarm_time_left_seconds").is_some_and(|it| it > 0.0));
    assert_eq!(dashboard.metric("swarm_studio_share"), Some(1.0));
}

#[test]
fn a_get_that_fails_is_counted_too() {
    let launch = Launch::new(MIB, "");
    let (mut origin, admitted) = (launch.origin(), launch.admit("player"));
    launch.write("out", "the player's own");
    let fail = || launch.get("out", &admitted).expect_failure(5, "already exists");
    fail_until_counted(&Site::of(&mut origin), ("conflict", 1), fail);
}

#[test]
fn a_live_manifest_that_has_gone_from_the_web_is_a_problem_until_it_is_back() {
    let (launch, manifest) = (studio("--open"), "r1/public/release.manifest");
    promote(&launch, 1, "");
    let mut origin = origin(&launch, &format!("{}/{LIVE}", site(&launch)), "");
    let (dashboard, bytes) = (Site::of(&mut origin), launch.read(manifest));
    crate::following::vouch_for(&mut origin, &launch, LIVE);
    dashboard.wait_until(|it| it.json("/api/overview")["verdict"] == "fine");
    fs::remove_file(launch.path(manifest)).unwrap();
    dashboard.wait_until(|it| kinds(it) == json!(["channel_failed"]));
    launch.write(manifest, bytes);
    dashboard.wait_until(|it| it.json("/api/overview")["verdict"] == "fine");
}

/// An origin counts failures by their keys.
#[test]
fn a_player_that_fails_before_its_first_download_keeps_its_key_for_the_next_try() {
    let launch = studio("--open");
    let [first, second] = [(); 2].map(|()| {
        let line = "update r1/public/release.manifest --install game --max-disk 1KB";
        launch.start(line).expect_failure(8, "--max-disk");
        launch.read("game/.patchswarm/state/identity.key")
    });
    assert_eq!(first, second);
}
