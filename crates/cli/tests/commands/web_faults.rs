//! Web servers and proxies that fail now and then, redirect, or want a login.

use std::fs;
use std::io::Write;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use crate::harness::{Launch, PATIENCE};
use crate::mirrors::start_with;
use crate::web::{Nginx, reply, scripted, scripted_by_head};

/// Publishes so many files, each of the one byte `x`, into `many`.
fn small_files(launch: &Launch, count: u32) {
    fs::create_dir(launch.path("small")).unwrap();
    (0..count).for_each(|number| launch.write(&format!("small/{number}"), "x"));
    launch.publish("small", "many", "--open");
}

fn pin(launch: &Launch, folder: &str) -> String {
    let key = patchswarm_runtime::files::read_key(&launch.path(&format!("{folder}/publisher.key")));
    format!("--publisher {}", key.unwrap().id())
}

#[test]
fn small_files_come_from_a_mirror_that_fails_one_request_in_twenty_and_it_is_named() {
    let (launch, requests) = (Launch::new(1, "--open"), AtomicU32::new(0));
    small_files(&launch, 200);
    let url = scripted(move |_, caller| {
        reply(caller, if requests.fetch_add(1, Relaxed) % 20 == 19 { 503 } else { 200 }, b"x");
    });
    let mut player = launch.start(&format!("get many/patch.manifest --output out --mirror {url}"));
    player.expect("mirror_failed");
    player.expect_success();
}

#[test]
fn a_small_file_does_not_wait_for_the_one_before_it() {
    let (launch, asked, changed) = (Launch::new(1, "--open"), Mutex::new(false), Condvar::new());
    small_files(&launch, 2);
    let url = scripted(move |path, caller| {
        *asked.lock().unwrap() |= path == "/1";
        changed.notify_all();
        if path == "/0" {
            drop(changed.wait_timeout_while(asked.lock().unwrap(), PATIENCE, |asked| !*asked));
        }
        reply(caller, 200, b"x");
    });
    launch.start(&format!("get many/patch.manifest --output out --mirror {url}")).expect_success();
}

#[test]
fn a_proxy_is_logged_in_to_after_a_redirect_too() {
    let launch = Launch::new(100, "--open");
    let root = launch.path("");
    let proxy = scripted_by_head(move |url, head, caller| {
        let is_login =
            |line: &String| line.eq_ignore_ascii_case("proxy-authorization: basic bWU6cHc=");
        if !head.iter().any(is_login) {
            reply(caller, 407, b"");
        } else if let Some(path) = url.strip_prefix("http://cdn.invalid/") {
            let file = fs::read(root.join(path));
            reply(caller, if file.is_ok() { 200 } else { 404 }, &file.unwrap_or_default());
        } else {
            let to = url.replace("front", "cdn");
            write!(caller, "HTTP/1.1 302 \r\nLocation: {to}\r\nConnection: close\r\n\r\n").ok();
        }
    });
    let (site, pin) = ("http://front.invalid", pin(&launch, "pub"));
    let line = format!("get {site}/pub/patch.manifest {pin} --output out --mirror {site}/patch");
    start_with(&launch, &line, &[("HTTP_PROXY", &proxy.replace("//", "//me:pw@"))])
        .expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
fn a_proxy_that_wants_a_login_has_not_said_that_there_is_no_statement() {
    let launch = Launch::new(0, "--open");
    let manifest = launch.read("pub/patch.manifest");
    let url = scripted(move |path, caller| {
        reply(caller, if path.ends_with(".statement") { 407 } else { 200 }, &manifest);
    });
    let line = format!("get {url}/manifest {} --output out", pin(&launch, "pub"));
    launch.start(&line).expect_failure(7, "407");
}

#[test]
fn no_redirect_leads_from_https_to_http_even_with_a_pinned_publisher() {
    let launch = Launch::new(100, "--open");
    let Some(nginx) = Nginx::start(&launch) else { return };
    let get = |what: String| {
        let line = format!("get {what} {} --output out", pin(&launch, "pub"));
        start_with(&launch, &line, &[("SSL_CERT_FILE", "ca.pem")])
    };
    let mut player = get(format!("pub/patch.manifest --mirror {}", nginx.https("to-http/patch")));
    let failure = player.expect("mirror_failed");
    assert!(failure["message"].as_str().unwrap().contains("scheme"), "{failure}");
    drop(player);
    get(nginx.https("to-http/pub/patch.manifest")).expect_failure(7, "scheme");
}

#[test]
fn a_manifest_from_the_web_keeps_to_the_limit() {
    let launch = Launch::new(1, "--open");
    small_files(&launch, 3000);
    let manifest = launch.read("many/patch.manifest");
    let at_the_limit = Duration::from_secs_f64(manifest.len() as f64 * 8.0 / 32_000.0);
    let url = scripted(move |path, caller| match path {
        "/manifest" => reply(caller, 200, &manifest),
        _ => reply(caller, 404, b""),
    });
    let line =
        format!("get {url}/manifest {} --output out --down-mbit 0.032", pin(&launch, "many"));
    let began = Instant::now();
    launch.start(&line).expect("started");
    assert!(began.elapsed() >= at_the_limit * 9 / 10 && at_the_limit.as_secs() >= 2);
}

#[test]
fn small_files_come_from_a_mirror_that_allows_one_connection() {
    let (launch, connection) = (Launch::new(1, "--open"), Mutex::new(()));
    small_files(&launch, 20);
    let url = scripted(move |_, caller| {
        let held =
            connection.try_lock().map(|_held| std::thread::sleep(Duration::from_millis(200)));
        reply(caller, if held.is_ok() { 200 } else { 503 }, b"x");
    });
    launch.start(&format!("get many/patch.manifest --output out --mirror {url}")).expect_success();
}

#[test]
fn the_heads_of_a_mirrors_answers_keep_to_the_limit() {
    let launch = Launch::new(1, "--open");
    small_files(&launch, 100);
    let (url, began) = (scripted(|_, caller| reply(caller, 200, b"x")), Instant::now());
    let line = format!("get many/patch.manifest --output out --mirror {url} --down-mbit 0.032");
    launch.start(&line).expect_success();
    assert!(began.elapsed() >= Duration::from_secs(5));
}
