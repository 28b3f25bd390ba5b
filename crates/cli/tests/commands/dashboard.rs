//! The origin's dashboard.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::evidence::convict;
use crate::harness::{Launch, MIB, Process, free_port};
use crate::http::Site;
use crate::mutation::mutate;
use crate::statements::announce;

/// An origin that has expelled one peer, and has counted a player that has finished.
fn small_launch() -> (Launch, String, Site, [Process; 2]) {
    let launch = Launch::new(MIB, "");
    let (culprit, _) = convict(&launch);
    let mut origin = launch.origin();
    let site = Site::of(&mut origin);
    let player = launch.get("out", &format!("--linger 1h {}", launch.admit("player")));
    site.wait_until(|site| site.json("/api/launch")["swarm"]["finished"]["value"] == 1);
    (launch, culprit, site, [origin, player])
}

#[test]
fn it_counts_players_as_they_come_and_go() {
    let (_launch, _, site, [_origin, player]) = small_launch();
    assert!(site.json("/api/launch")["status"]["totals"]["sent_bytes"].as_u64().unwrap() > 1 << 20);
    drop(player);
    site.wait_until(|site| site.metric("swarm_players") == Some(0.0));
    let history = site.json("/api/launch")["history"].take();
    assert!(history.as_array().unwrap().iter().any(|point| point["players"] == 1));
}

#[test]
fn it_hands_out_proofs_and_no_other_file() {
    let (launch, culprit, site, _peers) = small_launch();
    let listed = site.json(&format!("/api/expulsions?key={}", &culprit[..6]));
    let path = format!("/{}", listed["expulsions"][0]["proof"].as_str().unwrap());
    launch.write("proof", site.request("GET", &path).1);
    assert!(launch.succeed("evidence verify pub/patch.manifest proof").contains(&culprit));

    assert_eq!(site.json("/api/expulsions?key=x")["total"], 0);
    for path in ["/proofs/../../origin-0.key", "/proofs/.proof", "/../pub/origin-0.key"] {
        assert_eq!(site.code(path), 404, "{path}");
    }
    assert_eq!(site.request("DELETE", &path).0, 405);
}

#[test]
fn a_proof_that_rots_is_never_handed_out() {
    let (launch, culprit, site, _peers) = small_launch();
    let path = format!("/proofs/{culprit}.proof");
    let sound = site.request("GET", &path).1;
    let folder = std::fs::read_dir(launch.path("pub/origin-0.key.state/evidence")).unwrap();
    let file = folder.map(|it| it.unwrap().path()).next().unwrap();
    let mut rotten = sound.clone();
    rotten[sound.len() / 2] ^= 1;
    std::fs::write(file, rotten).unwrap();
    let (code, bytes) = site.request("GET", &path);
    assert!(code == 404 || bytes == sound);
}

#[test]
fn a_pipe_in_a_proofs_place_hangs_nothing() {
    let (launch, culprit, site, _peers) = small_launch();
    let path = format!("/proofs/{culprit}.proof");
    let sound = site.request("GET", &path).1;
    let folder = std::fs::read_dir(launch.path("pub/origin-0.key.state/evidence")).unwrap();
    let mut files = folder.map(|it| it.unwrap().path());
    let file = files.find(|it| it.extension() == Some("proof".as_ref())).unwrap();
    let made = std::process::Command::new("mkfifo").arg(launch.path("pipe")).status();
    assert!(made.unwrap().success());
    std::fs::rename(launch.path("pipe"), file).unwrap();
    let (code, bytes) = site.request("GET", &path);
    assert!(code == 404 || bytes == sound);
}

#[test]
fn no_mutated_request_ends_an_origin() {
    let (_launch, culprit, site, [mut origin, _player]) = small_launch();
    let proof = format!("/proofs/{culprit}.proof");
    let paths = ["/", "/health", "/metrics", "/api/launch", "/api/expulsions?page=0&key=a", &proof];
    let endings = [
        "\r\n",
        "Content-Length: 1\r\nExpect: 100-continue\r\n\r\na",
        "Transfer-Encoding: chunked\r\n\r\n1;a\r\na\r\n0\r\nA: b\r\n\r\n",
    ];
    let requests = paths.map(|path| {
        endings.map(|ending| format!("GET {path} HTTP/1.1\r\nHost: [::1]:80\r\n{ending}"))
    });
    let mut rng = StdRng::seed_from_u64(1);
    for request in requests.as_flattened().iter().cycle().take(1_000) {
        let mut stream = TcpStream::connect(&site.address).unwrap();
        stream.write_all(&mutate(&mut rng, request.as_bytes())).ok();
        // The server drops a whole request whose caller hangs up, so it is given a moment first.
        stream.set_read_timeout(Some(Duration::from_millis(10))).unwrap();
        stream.read_to_end(&mut Vec::new()).ok();
    }
    assert_eq!(site.code("/metrics"), 200);
    origin.terminate().expect_success();
}

#[test]
fn a_busy_port_stops_an_origin_only_if_it_was_asked_for() {
    // If this fails, the port is busy anyway.
    let _in_the_way = TcpListener::bind("127.0.0.1:7480");
    let launch = Launch::new(MIB, "");
    let mut origin = launch.origin();
    let site = Site::of(&mut origin);
    assert!(site.address.starts_with("127.0.0.1:"));
    assert_eq!(site.code("/"), 200);

    let second = "origin pub/patch.manifest patch --key pub/origin-0.key --state second";
    launch.fail(&format!("{second} --http {}", site.address), 7, "another address with --http");
}

/// Checks that the page has all these once its scripts have run.
pub(crate) fn assert_a_browser_shows(launch: &Launch, site: &Site, path: &str, all: &[&str]) {
    if Command::new("chromium").arg("--version").output().is_err() {
        return crate::skip("chromium is not installed");
    }
    let output = Command::new("chromium")
        .args(["--headless", "--no-sandbox", "--disable-background-networking", "--dump-dom"])
        .args(["--virtual-time-budget=2000", "--enable-logging=stderr"])
        .arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
        // With nothing but loopback, the browser's own pages would complain of a slow network.
        .arg("--force-effective-connection-type=4G")
        .arg(format!("--user-data-dir={}", launch.path("browser").display()))
        .arg(format!("http://{}{path}", site.address))
        .output()
        .unwrap();
    let (page, log) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    for wanted in all {
        assert!(page.contains(wanted), "no {wanted} in:\n{page}\n{log}");
    }
    assert!(!log.contains(":CONSOLE"), "the browser complained:\n{log}");
}

#[test]
fn a_browser_shows_it() {
    let (launch, culprit, site, _peers) = small_launch();
    let proof = format!("href=\"proofs/{culprit}.proof\"");
    assert_a_browser_shows(&launch, &site, "/", &[&proof, "<polyline", "Each ticket answers"]);
}

#[test]
fn it_counts_an_origin_that_was_added_also_after_a_restart() {
    let launch = Launch::new(MIB, "--open");
    let mut origin = launch.origin();
    let site = Site::of(&mut origin);
    announce(&launch, "amend", &format!("--add-origin localhost:{}", free_port()));
    site.wait_until(|site| site.json("/api/launch")["origins"] == 2);

    drop(origin);
    let mut origin = launch.origin();
    Site::of(&mut origin).wait_until(|site| site.json("/api/launch")["origins"] == 2);
}
