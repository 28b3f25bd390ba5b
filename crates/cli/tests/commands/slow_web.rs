//! Web servers that are slow, odd, or quicker than a player's limit.

use std::io::Write;
use std::sync::{Arc, Barrier, mpsc};
use std::time::{Duration, Instant};

use crate::harness::{Launch, MIB, PATIENCE, Process};
use crate::web::{Nginx, reply, scripted, scripted_by_head};

#[test]
fn a_site_that_redirects_missing_files_to_plain_http_has_no_statement() {
    let launch = Launch::new(100, "--open");
    let Some(nginx) = Nginx::start(&launch) else { return };
    let get = |site: &str| {
        let url = nginx.https(&format!("{site}/pub/patch.manifest"));
        let mut get = launch.command(&format!("get {url} --output patch --trust-source"));
        get.env("SSL_CERT_FILE", "ca.pem");
        Process::spawn(get)
    };
    get("lost").expect_success();
    // This one may well have a statement.
    get("moved").expect_failure(7, "not secure");
}

#[test]
fn events_come_while_a_slow_server_sends_the_manifest() {
    let launch = Launch::new(100, "--open");
    let manifest = launch.read("pub/patch.manifest");
    let pin = patchswarm_trust::Manifest::from_bytes(&manifest).unwrap().publisher();
    let has_heard = Arc::new(Barrier::new(2));
    let may_answer = has_heard.clone();
    let url = scripted(move |path, caller| match path {
        "/manifest" => {
            may_answer.wait();
            reply(caller, 200, &manifest);
        }
        _ => reply(caller, 404, b""),
    });
    let mut player = launch.start(&format!("get {url}/manifest --publisher {pin} --output out"));
    assert_eq!(player.expect("fetching")["done_bytes"], 0);
    has_heard.wait();
    player.expect("started");
}

/// What the server could write, less what its own socket still holds, has reached the player.
#[test]
fn a_mirror_keeps_to_the_limit_from_its_first_byte() {
    let (launch, (sender, written)) = (Launch::new(MIB, "--open"), mpsc::channel());
    let patch = launch.bytes.clone();
    let url = scripted_by_head(move |path, head, caller| {
        if path != "/patch" {
            return reply(caller, 404, b"");
        }
        let range = head.iter().find_map(|it| it.strip_prefix("range: bytes=")?.split_once('-'));
        let (first, last) = range.unwrap();
        let patch = &patch[first.parse().unwrap()..=last.parse().unwrap()];
        if patch.len() == 1 {
            return reply(caller, 206, patch);
        }
        rustix::net::sockopt::set_socket_send_buffer_size(&*caller, 4096).unwrap();
        write!(caller, "HTTP/1.1 206 \r\nContent-Length: {}\r\n\r\n", patch.len()).unwrap();
        caller.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
        let began = Instant::now();
        let is_early = |_: &&[u8]| began.elapsed() < Duration::from_secs(2);
        let chunks = patch.chunks(1024).take_while(is_early);
        sender.send(chunks.take_while(|it| caller.write_all(it).is_ok()).count() * 1024).ok();
    });
    let _player = launch.get("out", &format!("--mirror {url}/patch --down-mbit 0.032"));
    let arrived = written.recv_timeout(PATIENCE).unwrap().saturating_sub(8192);
    assert!(arrived <= 5 * 4000, "{arrived} bytes came at once");
}

/// With no origin in reach, a player would look at each of them in every key interval.
#[test]
fn looks_for_statements_at_many_mirrors_keep_to_the_least_limit() {
    let (asked, looks) = mpsc::channel();
    let url = scripted(move |path, caller| {
        if path.contains(".statement") {
            asked.send(Instant::now()).ok();
        }
        reply(caller, 404, b"");
    });
    let mirrors = String::from_iter((0..8).map(|it| format!(" --mirror {url}/{it}")));
    let (launch, start) = (Launch::new(MIB, &format!("--open{mirrors}")), Instant::now());
    let _player = launch.get("out", "--down-mbit 0.032");
    let last = (0..16).map(|_| looks.recv_timeout(PATIENCE).unwrap()).max().unwrap();
    assert!(last - start > Duration::from_secs(12), "{:?}", last - start);
}
