//! A download that stands still says why, keeps trying, and finishes once the cause has gone.

use std::io::{Read, Write};
use std::net::{TcpListener, UdpSocket};

use crate::channels::add_release;
use crate::harness::{Launch, MIB, Process};
use crate::uploads::site;

/// Progress is reported once a second by the peer's own clock, however slow the machine is.
fn expect_stall(player: &mut Process, reason: &str, advice: &str) {
    let before = player.count("progress");
    let stalled = player.expect("stalled");
    assert!(player.count("progress") - before < 10);
    assert_eq!(stalled["reason"], reason, "{stalled}");
    assert!(stalled["message"].as_str().unwrap().contains(advice), "{stalled}");
    assert_eq!(player.expect("progress")["stalled"], reason);
}

#[test]
fn an_origin_that_is_down_is_named_and_waited_for() {
    let launch = Launch::new(MIB, "--open");
    let mut player = launch.get("out", "--linger 1h");
    expect_stall(&mut player, "origin_down", &format!("localhost:{}", launch.port));
    let _origin = launch.origin();
    player.expect("saved");
    assert!(player.expect("progress")["stalled"].is_null());
}

#[test]
fn a_person_is_told_too() {
    let launch = Launch::new(MIB, "--open");
    let mut command = launch.command("get pub/patch.manifest --output out --listen 127.0.0.1:0");
    let mut player = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let lines = std::io::BufRead::lines(std::io::BufReader::new(player.stderr.take().unwrap()));
    let told = lines.take(8).filter(|line| line.as_ref().unwrap().contains("no origin answers"));
    // Once in full, and then in each line of progress.
    assert_eq!(told.take(2).count(), 2);
    player.kill().unwrap();
    player.wait().unwrap();
}

/// A label of 64 letters is no name, so no question leaves the machine.
#[test]
fn a_name_that_is_unknown() {
    let launch = Launch::new(MIB, "--open");
    launch.succeed(&format!("publish patch --open --out other --origin {}:1", "x".repeat(64)));
    let mut player = launch.start("get other/patch.manifest --output out");
    expect_stall(&mut player, "name_unknown", "DNS");
}

#[test]
fn another_patchs_origin_on_the_port() {
    let launch = Launch::new(MIB, "--open");
    launch.publish("patch", "other", "--open");
    let _origin = launch.origin();
    let mut player = launch.start("get other/patch.manifest --output out");
    expect_stall(&mut player, "other_patch", "get it again");
}

/// It answers each call as RFC 8999 has it.
pub(crate) fn start_an_origin_of_another_version(launch: &Launch) {
    let origin = UdpSocket::bind(("127.0.0.1", launch.port)).unwrap();
    std::thread::spawn(move || {
        let mut call = [0; 1500];
        while let Ok((_, caller)) = origin.recv_from(&mut call) {
            origin.send_to(&[b"\x80\0\0\0\0\0", &call[5..14], b"ps\0\x63"].concat(), caller).ok();
        }
    });
}

#[test]
fn an_origin_of_another_version_is_named_as_such_to_a_player_and_to_the_publisher() {
    let launch = Launch::new(MIB, "--open");
    start_an_origin_of_another_version(&launch);
    expect_stall(&mut launch.get("out", ""), "other_patch", "another version of the protocol");
    for command in ["amend --add-mirror http://localhost/patch", "withdraw"] {
        let line = format!("{command} pub/patch.manifest --publisher-key pub/publisher.key");
        launch.fail(&line, 7, "another version of the protocol");
    }
}

/// The second run has its download, and so asks with no peer.
#[test]
fn and_to_an_update_that_a_mirror_has_spared_any_stall() {
    let launch = Launch::new(1_000, "");
    add_release(&launch, 1, &format!("--open --mirror {}/r1/public", site(&launch)));
    start_an_origin_of_another_version(&launch);
    for _ in 0..2 {
        let mut player = launch.start("update r1/public/release.manifest --install game");
        let said = player.expect("unconfirmed")["message"].to_string();
        assert!(said.contains("another version of the protocol"), "{said}");
    }
}

/// As behind a proxy that lets through web pages, but neither UDP nor the relay's connection.
#[test]
fn an_origin_that_answers_only_by_tcp() {
    let launch = Launch::new(MIB, "--open");
    let listener = TcpListener::bind(("127.0.0.1", launch.port)).unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            if stream.read(&mut [0; 4096]).is_ok() {
                stream.write_all(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n").ok();
            }
        }
    });
    expect_stall(&mut launch.get("out", ""), "udp_blocked", "allow UDP");
}

#[test]
fn a_refused_clock_names_its_remedy() {
    let launch = Launch::new(4 * MIB, "--open");
    let _origin = launch.origin();
    launch.write("shift", [3_000_000, 0].map(i64::to_le_bytes).as_flattened());
    let mut player = launch.get("out", "--clock-shift shift --strict-clock");
    player.expect("refused");
    expect_stall(&mut player, "clock_refused", "set it right");
}

#[test]
fn neighbours_that_send_nothing() {
    let launch = Launch::new(MIB, "--open");
    let line = "origin pub/patch.manifest patch --key pub/origin-0.key --json --commands --no-http";
    let mut command = launch.command(&format!("{line} --listen 127.0.0.1:{}", launch.port));
    let (reader, mut orders) = std::io::pipe().unwrap();
    command.stdin(reader);
    let mut origin = Process::spawn(command);
    writeln!(orders, r#"{{"command":"set_uploading","uploading":false}}"#).unwrap();
    origin.expect("accepted");
    origin.expect("progress");
    expect_stall(&mut launch.get("out", ""), "no_blocks", "still trying");
}

#[test]
fn a_newcomer_to_an_open_patch_finishes_from_a_seeder_while_no_origin_is_in_reach() {
    let launch = Launch::new(MIB, "--open");
    let mut seeder = launch.seed("patch", &launch.admit("seeder"));
    let mut newcomer = launch.get("out", &format!("--linger 1h {}", seeder.contact()));
    while newcomer.count("saved") + newcomer.count("stalled") == 0 {
        newcomer.expect("progress");
    }
    assert!(launch.has("out"), "the newcomer got nothing from the seeder");
}

#[test]
fn a_key_that_is_far_off_holds_up_no_save() {
    let launch = Launch::new(MIB, "--open");
    let origin = format!("--origin localhost:{}", launch.port);
    launch.succeed(&format!("publish patch --open --out slow {origin} --key-interval 1h"));
    let line = "origin slow/patch.manifest patch --key slow/origin-0.key --no-http --json";
    let line = format!("{line} --listen 127.0.0.1:{}", launch.port);
    let mut origin = Process::spawn(launch.command(&line));
    origin.expect("progress");
    let mut player = launch.start("get slow/patch.manifest --output out");
    player.expect("saved");
}

#[test]
fn a_dead_address_under_an_origins_name_stalls_nobody() {
    let launch = Launch::new(MIB, "--open");
    let origin = format!("--origin two.test:{} --key-interval 500ms", launch.port);
    launch.succeed(&format!("publish patch --open --out two {origin}"));
    let line = "origin two/patch.manifest patch --key two/origin-0.key --no-http --json";
    let line = format!("{line} --listen 127.0.0.200:{}", launch.port);
    let _origin = Process::spawn(launch.command(&line));
    let hosts = "127.0.0.1 two.test\n127.0.0.200 two.test\n";
    match launch.start_with_hosts(hosts, "get two/patch.manifest --output out") {
        Some(mut player) => _ = player.expect("saved"),
        None => crate::skip("this test needs a mount namespace"),
    }
}

#[test]
fn an_origins_ipv6_address_gets_a_turn_beside_a_dead_ipv4_one() {
    let launch = Launch::new(MIB, "--open");
    launch.succeed("publish patch --open --out two --origin two.test:7400 --key-interval 500ms");
    let origin = "origin two/patch.manifest patch --key two/origin-0.key --no-http";
    let origin = format!("{origin} --listen '[::1]:7400'");
    let hosts = "127.0.0.1 two.test\n::1 two.test\n";
    match launch.start_apart(hosts, &origin, "get two/patch.manifest --output out") {
        Some(mut player) => _ = player.expect("saved"),
        None => crate::skip("this test needs namespaces, and IPv6"),
    }
}
