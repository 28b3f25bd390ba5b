//! What belongs to an update or to a release, and so outlasts one peer or one fetch.

use std::fs;
use std::io::{Read, Write};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};

use patchswarm_trust::PeerId;

use crate::channels::{LIVE, assert_gives, origin, promote, studio, update};
use crate::harness::Launch;
use crate::mirrors::start_with;
use crate::orders::Steered;
use crate::updates::assert_holds;
use crate::web::{reply, scripted};

fn ticket_for(launch: &Launch, key: &str) -> String {
    launch
        .succeed(&format!("ticket {LIVE} {key} --key r1/admission.key --this-release"))
        .trim()
        .into()
}

/// The first release is live, and the file `ticket` is for that. Returns the player's key too.
fn admitted() -> (Launch, String) {
    let launch = studio("");
    let key = launch.succeed("identity --state game/.patchswarm/state");
    promote(&launch, 1, "");
    launch.write("ticket", ticket_for(&launch, &key));
    (launch, key)
}

#[test]
fn the_same_command_resumes_with_the_ticket_that_was_sent() {
    let (launch, key) = admitted();
    let options = "--install game --ticket ticket --listen 127.0.0.1:0 --json --commands";
    let mut player = Steered::run(&launch, &format!("update {LIVE} {options}"));
    promote(&launch, 2, "");
    player.process.expect("needs_ticket");
    let ticket = format!(r#","ticket":"{}""#, ticket_for(&launch, &key));
    player.order("set_ticket", &ticket).expect("started");
    player.order("stop", "").expect_failure(9, "the same command");
    let _origin = origin(&launch, "r2/public", "");
    update(&launch, LIVE, "--ticket ticket").expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn an_update_repeats_its_phase_while_it_waits_for_a_ticket() {
    let (launch, _) = admitted();
    let mut player = update(&launch, LIVE, "--ticket ticket --ask-for 60s");
    player.expect("started");
    promote(&launch, 2, "");
    player.expect("needs_ticket");
    (0..2).for_each(|_| drop(player.expect("phase")));
}

#[test]
fn a_game_that_is_moved_again_and_again_keeps_its_first_ticket() {
    let (launch, key) = admitted();
    let mut player = update(&launch, LIVE, "--ticket ticket");
    player.expect("started");
    player.terminate().end();
    for [from, to] in [["game", "second"], ["second", "third"], ["third", "game"]] {
        fs::rename(launch.path(from), launch.path(to)).unwrap();
        assert_ne!(launch.succeed(&format!("identity --state {to}/.patchswarm/state")), key);
    }
    let _origin = origin(&launch, "r1/public", "");
    update(&launch, LIVE, "--ticket ticket").expect_success();
}

#[test]
fn a_moved_game_keeps_its_ticket_though_its_key_was_asked_for() {
    let (launch, key) = admitted();
    let mut player = update(&launch, LIVE, "--ticket ticket");
    player.expect("started");
    player.terminate().end();
    fs::rename(launch.path("game"), launch.path("moved")).unwrap();
    let ask = || launch.succeed("identity --state moved/.patchswarm/state");
    assert_ne!(ask(), key);
    let _origin = origin(&launch, "r1/public", "");
    launch.start(&format!("update {LIVE} --install moved --ticket ticket")).expect_success();
    assert_eq!(ask(), key);
}

#[test]
fn a_channel_may_redirect_to_a_link_that_is_signed_for_one_file_or_for_a_folder() {
    for is_for_one_file in [true, false] {
        let launch = studio("--open");
        promote(&launch, 1, "");
        let signed =
            move |path: &str| format!("for={}", if is_for_one_file { path } else { "all" });
        let root = launch.path("");
        let bucket = scripted(move |asked, caller| {
            let (path, query) = asked.split_once('?').unwrap_or((asked, ""));
            match fs::read(root.join(&path[1..])) {
                _ if query != signed(path) => reply(caller, 403, b""),
                Ok(bytes) => reply(caller, 200, &bytes),
                Err(_) => reply(caller, 404, b""),
            }
        });
        let signer = scripted(move |path, caller| {
            if !is_for_one_file && !path.ends_with(LIVE) {
                return reply(caller, 404, b"");
            }
            let link = format!("{bucket}{path}?{}", signed(path));
            write!(caller, "HTTP/1.0 302 \r\nLocation: {link}\r\n\r\n").ok();
        });
        let _origin = origin(&launch, "r1/public", "");
        assert_gives(&launch, &format!("{signer}/{LIVE}"), "v1");
    }
}

#[test]
fn retry_after_binds_every_later_fetch_of_the_process() {
    let requests = Arc::new(AtomicUsize::new(0));
    let counted = requests.clone();
    let site = scripted(move |_, caller| {
        counted.fetch_add(1, Relaxed);
        write!(caller, "HTTP/1.0 503 \r\nRetry-After: 300\r\n\r\n").ok();
    });
    for _ in 0..3 {
        let url = format!("{site}/{LIVE}");
        patchswarm_runtime::load_manifest(url.as_ref(), Some(PeerId([1; 32]))).unwrap_err();
    }
    assert_eq!(requests.load(Relaxed), 1);
}

/// The proxy leads nowhere.
#[test]
fn https_to_an_ipv6_address_goes_through_a_proxy() {
    let launch = Launch::new(1, "--open");
    let begins_tls = |host: &str| {
        let (sender, hellos) = mpsc::channel();
        let proxy = scripted(move |_, caller| {
            write!(caller, "HTTP/1.1 200 \r\n\r\n").ok();
            caller.read_exact(&mut [0]).map(|()| sender.send(())).ok();
        });
        let line = format!("get https://{host}:1/patch.manifest --output out --trust-source");
        let variables = [("https_proxy", &*proxy), ("no_proxy", "nothing")];
        start_with(&launch, &line, &variables).expect_failure(7, "");
        hellos.try_recv().is_ok()
    };
    assert!(begins_tls("127.0.0.1"));
    assert!(begins_tls("[::1]"));
}

/// Under the first limit, of 4 Mbit/s, a request asks for 200,000 bytes.
#[test]
fn playing_mode_finds_out_whether_a_mirror_can_send_more() {
    let launch = Launch::new(32 * crate::harness::MIB, "--open");
    let (patch, longest) = (launch.bytes.clone(), Arc::new(AtomicUsize::new(0)));
    let noted = longest.clone();
    let site = crate::web::scripted_by_head(move |path, head, caller| {
        let range = head.iter().find_map(|it| it.strip_prefix("range: bytes=")?.split_once('-'));
        let Some((first, last)) = range.filter(|_| path == "/patch") else {
            return reply(caller, 404, b"");
        };
        let part = &patch[first.parse().unwrap()..=last.parse().unwrap()];
        noted.fetch_max(part.len(), Relaxed);
        reply(caller, 206, part);
    });
    let mut player = launch.get("out", &format!("--playing --mirror {site}/patch"));
    assert!(player.wait_until(|_| longest.load(Relaxed) > 400_000).is_some());
}
