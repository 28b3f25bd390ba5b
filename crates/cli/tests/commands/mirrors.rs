//! Web mirrors, and manifests from the web, against real nginx.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;

use serde_json::Value;

use crate::folders::{assert_is_the_tree, folder_launch};
use crate::harness::{GENERATION, Launch, MIB, PATIENCE, Process, SLOWLY};
use crate::web::{self, Nginx, reply, scripted};

/// Publishes the patch again, with these mirrors.
fn republish(launch: &Launch, urls: &[String], options: &str) {
    fs::remove_dir_all(launch.path("pub")).unwrap();
    let mirrors: String = urls.iter().map(|url| format!(" --mirror {url}")).collect();
    launch.publish("patch", "pub", &format!("{options}{mirrors}"));
}

/// An open launch whose manifest names nginx.
fn mirrored(size: usize) -> Option<(Launch, Nginx)> {
    let launch = Launch::new(size, "");
    let nginx = Nginx::start(&launch)?;
    republish(&launch, &[nginx.http("patch")], "--open");
    Some((launch, nginx))
}

pub(crate) fn start_with(launch: &Launch, line: &str, variables: &[(&str, &str)]) -> Process {
    let mut command = launch.command(&format!("{line} --json --listen 127.0.0.1:0"));
    command.envs(variables.iter().copied());
    Process::spawn(command)
}

/// Waits for the save, and returns the bytes that came from the swarm and from mirrors.
fn saved(launch: &Launch, player: &mut Process, output: &str) -> (usize, usize) {
    let saved = player.expect("saved");
    launch.assert_is_the_patch(output);
    let bytes = |name: &str| saved[name].as_u64().unwrap() as usize;
    (bytes("swarm_bytes"), bytes("mirror_bytes"))
}

pub(crate) fn wait_for_reason(player: &mut Process, reason: &str) {
    while player.expect("mirror_used")["reason"] != reason {}
}

#[test]
fn with_no_origin_a_player_takes_all_from_the_mirror_and_then_serves_it() {
    let launch = Launch::new(5 * MIB + 1, "");
    let Some(nginx) = Nginx::start(&launch) else { return };
    republish(&launch, &[nginx.http("patch")], "");
    let mut first = launch.get("first", &format!("{} --linger 1h", launch.admit("first")));
    assert_eq!(first.expect("mirror_used")["reason"], "no_link");
    assert_eq!(saved(&launch, &mut first, "first"), (0, 5 * MIB + 1));

    drop(nginx);
    let mut second =
        launch.get("second", &format!("{} {}", launch.admit("second"), first.contact()));
    assert_eq!(saved(&launch, &mut second, "second").1, 0);
}

#[test]
fn the_swarm_comes_first() {
    let Some((launch, _nginx)) = mirrored(8 * MIB) else { return };
    let _origin = launch.origin();
    // A busy machine may be slow to link, but after that the mirror must be left alone.
    let mut player = launch.get("out", SLOWLY);
    let from_mirror = |progress: &Value| progress["totals"]["mirror_bytes"].as_u64().unwrap();
    while player.expect("progress")["totals"]["blocks_passed"] == 0 {}
    let early = from_mirror(&player.expect("progress")) as usize;
    assert!(saved(&launch, &mut player, "out").1 <= early + GENERATION);
}

#[test]
fn a_refused_player_finishes_from_the_mirror() {
    let Some((launch, _nginx)) = mirrored(4 * MIB) else { return };
    let _origin = launch.origin();
    launch.write("shift", [30_000_000_i64, 0].map(i64::to_le_bytes).concat());
    let mut player = launch.get("out", &format!("--clock-shift shift --strict-clock {SLOWLY}"));
    wait_for_reason(&mut player, "refused");
    assert!(saved(&launch, &mut player, "out").1 > 0);
    assert_eq!((player.count("refused"), player.count("admitted")), (1, 0));
}

#[test]
fn a_mirror_makes_up_what_a_slow_swarm_lacks_of_a_deadline_or_a_least_rate() {
    let Some((launch, _nginx)) = mirrored(8 * MIB) else { return };
    // At this rate the patch would take longer than the test's patience.
    let line = "origin pub/patch.manifest patch --key pub/origin-0.key --json --up-mbit 0.5";
    let mut origin =
        Process::spawn(launch.command(&format!("{line} --listen 127.0.0.1:{}", launch.port)));
    origin.expect("started");
    for (name, goal) in [("a", "--deadline 8s"), ("b", "--min-mbit 20")] {
        let mut player = launch.get(name, goal);
        wait_for_reason(&mut player, "behind");
        let (swarm, mirror) = saved(&launch, &mut player, name);
        assert!(swarm > 0 && mirror > 0);
    }
}

#[test]
fn a_killed_download_takes_from_the_mirror_only_what_it_lacks() {
    let Some((launch, _nginx)) = mirrored(8 * MIB) else { return };
    let had = launch.get("out", SLOWLY).expect_verified(2 * MIB);
    assert!(had < 8 * MIB, "the rate limit does not hold for mirrors");
    assert!(saved(&launch, &mut launch.get("out", ""), "out").1 <= 8 * MIB - had);
}

/// Promises a range, sends a few bytes of it, and hangs up.
fn hanging_up_server() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/patch", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().map_while(Result::ok) {
            _ = stream.read(&mut [0; 4096]);
            let head = format!("HTTP/1.1 206 Partial Content\r\nContent-Length: {GENERATION}");
            _ = stream.write_all(format!("{head}\r\n\r\nhalf").as_bytes());
        }
    });
    url
}

/// Each mirror, and what a player must say of it.
fn bad_mirrors(launch: &Launch, nginx: &Nginx) -> [(String, &'static str); 5] {
    launch.write("lies", &launch.bytes);
    launch.edit("lies");
    launch.write("short", &launch.bytes[..100]);
    [
        (nginx.http("lies"), "do not match the manifest"),
        (nginx.http("trickling/patch"), "stopped sending"),
        (nginx.http("short"), "has a file of 100 bytes"),
        (nginx.http("missing"), "404"),
        (hanging_up_server(), "sent less"),
    ]
}

#[test]
fn bad_mirrors_are_named_and_cost_only_time() {
    let Some((launch, nginx)) = mirrored(4 * MIB) else { return };
    let bad = bad_mirrors(&launch, &nginx);
    republish(&launch, &bad.clone().map(|(url, _)| url), "--open");
    let mut player = launch.get("out", "");
    let mut unnamed = bad.to_vec();
    while !unnamed.is_empty() {
        let failure = player.expect("mirror_failed");
        let (_, complaint) = bad.iter().find(|(url, _)| failure["url"] == *url).unwrap();
        assert!(failure["message"].as_str().unwrap().contains(complaint), "{failure}");
        unnamed.retain(|(url, _)| failure["url"] != *url);
    }
    assert!(!launch.has("out"));
    let _origin = launch.origin();
    saved(&launch, &mut player, "out");
}

#[test]
fn one_good_mirror_among_bad_ones_is_enough() {
    let Some((launch, nginx)) = mirrored(4 * MIB) else { return };
    republish(&launch, &bad_mirrors(&launch, &nginx).map(|(url, _)| url), "--open");
    let [whole, good] = ["no-ranges/patch", "patch?a,b"].map(|path| nginx.http(path));
    let mut player = launch.get("out", &format!("--mirror {whole} --mirror {good}"));
    saved(&launch, &mut player, "out");
}

#[test]
fn an_nginx_that_ignores_ranges_is_named_and_is_read_through_once() {
    let Some((launch, nginx)) = mirrored(8 * MIB) else { return };
    republish(&launch, &[nginx.http("no-ranges/patch")], "--open");
    let mut player = launch.get("out", "");
    let failure = player.expect("mirror_failed");
    assert!(failure["message"].as_str().unwrap().contains("ignores requests for a range"));
    assert!(saved(&launch, &mut player, "out").1 <= 8 * MIB + GENERATION);
}

#[test]
fn a_folder_is_fetched_file_by_file() {
    let launch = folder_launch(MIB + 1, "");
    let Some(nginx) = Nginx::start(&launch) else { return };
    launch.write("patch/data/100% sure #1", "a name that a URL must escape");
    for (name, path) in [("a", "patch"), ("b", "patch/")] {
        republish(&launch, &[nginx.http(path)], "--open");
        launch.get(name, "").expect_success();
        assert_is_the_tree(&launch, name);
    }
}

/// Amazon S3 reads a plus as a space.
#[test]
fn a_plus_in_a_file_name_is_escaped() {
    let launch = Launch::new(1, "");
    fs::remove_file(launch.path("patch")).unwrap();
    fs::create_dir(launch.path("patch")).unwrap();
    launch.write("patch/c++", "x");
    let (asked, requests) = std::sync::mpsc::channel();
    let url = scripted(move |request, caller| {
        if !request.ends_with(".statement") {
            asked.send(request.to_owned()).ok();
        }
        reply(caller, 404, b"");
    });
    republish(&launch, &[format!("{url}/a+b")], "--open");
    let _player = launch.get("out", "");
    let request = requests.recv_timeout(PATIENCE).unwrap();
    assert!(request.contains("/a+b/c%2B%2B"), "{request}");
}

#[test]
fn a_lone_origin_mends_its_rot_from_the_mirror() {
    let Some((launch, nginx)) = mirrored(MIB) else { return };
    launch.write("hosted", &launch.bytes);
    republish(&launch, &[nginx.http("hosted")], "--open");
    drop(launch.origin());
    launch.rot("patch");
    launch.origin().expect("matched");
    launch.assert_is_the_patch("patch");
}

#[test]
fn https_is_checked_and_both_schemes_go_through_a_proxy() {
    let Some((launch, nginx)) = mirrored(MIB) else { return };
    let Some((_proxy, proxy_url)) = web::proxy(&launch) else { return };
    let get = |output: &str| format!("get pub/patch.manifest --output {output}");
    let log = || String::from_utf8(launch.read("proxy.log")).unwrap();
    saved(&launch, &mut start_with(&launch, &get("a"), &[("HTTP_PROXY", &proxy_url)]), "a");
    assert!(log().contains("GET http://127.0.0.1"), "{}", log());

    republish(&launch, &[nginx.https("patch")], "--open");
    let failure = launch.get("b", "").expect("mirror_failed");
    assert!(failure["message"].as_str().unwrap().contains("certificate"), "{failure}");
    let variables = [("HTTPS_PROXY", proxy_url.as_str()), ("SSL_CERT_FILE", "ca.pem")];
    saved(&launch, &mut start_with(&launch, &get("b"), &variables), "b");
    assert!(log().contains("CONNECT localhost"), "{}", log());
}

#[test]
fn a_manifest_comes_from_the_web_only_with_its_publisher_pinned_or_its_source_trusted() {
    let Some((launch, nginx)) = mirrored(MIB) else { return };
    let key = patchswarm_runtime::files::read_key(&launch.path("pub/publisher.key")).unwrap();
    let pinned = format!("--publisher {}", key.id());
    launch.write("malware", "not the game");
    launch.publish("malware", "forged", &format!("--open --mirror {}", nginx.http("malware")));
    let get = |url: String, options: &str| {
        let line = format!("get {url} --output out {options}");
        start_with(&launch, &line, &[("SSL_CERT_FILE", "ca.pem")])
    };

    get(nginx.http("forged/patch.manifest"), "").expect_failure(3, "--publisher");
    get(nginx.http("forged/patch.manifest"), &pinned).expect_failure(3, "pinned publisher");
    get(nginx.https("forged/patch.manifest"), "").expect_failure(3, "--publisher");
    get(nginx.https("to-http/forged/patch.manifest"), "--trust-source").expect_failure(7, "scheme");
    get(nginx.https("missing"), "--trust-source").expect_failure(7, "404");
    let untrusted =
        format!("get {} --output out --trust-source", nginx.https("forged/patch.manifest"));
    launch.start(&untrusted).expect_failure(7, "certificate");
    assert!(!launch.has("out") && !launch.has("out.partial"));

    saved(&launch, &mut get(nginx.http("pub/patch.manifest"), &pinned), "out");
    fs::remove_file(launch.path("out")).unwrap();
    saved(
        &launch,
        &mut get(nginx.https("pub/patch.manifest"), "--state other --trust-source"),
        "out",
    );
}

/// With its packets' headers a request has over 160 bytes, so at the limit a hundred take 4 s.
#[test]
fn requests_to_a_mirror_keep_to_the_limit_on_what_is_sent() {
    let launch = Launch::new(0, "--open");
    std::fs::create_dir(launch.path("small")).unwrap();
    (0..110).for_each(|name| launch.write(&format!("small/{name}"), "x"));
    launch.publish("small", "many", "--open");
    let (asked, times) = std::sync::mpsc::channel();
    let url = scripted(move |path, caller| {
        if !path.ends_with(".statement") {
            asked.send(std::time::Instant::now()).ok();
        }
        reply(caller, 200, b"x");
    });
    let line = format!("get many/patch.manifest --output out --mirror {url}/small --up-mbit 0.032");
    let _player = launch.start(&line);
    let times = Vec::from_iter((0..110).map(|_| times.recv_timeout(PATIENCE).unwrap()));
    // The quickest hundred, so that a busy machine is not taken for the limit.
    let least = times.windows(100).map(|span| span[99] - span[0]).min().unwrap();
    assert!(least.as_secs() >= 4, "what is sent to a mirror is not counted");
}
