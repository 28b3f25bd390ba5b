//! What a launcher writes to a player and reads from it, in odd conditions.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::Duration;
use std::{fs, thread};

use crate::harness::{Launch, PATIENCE, Process};
use crate::updates::{self, MANIFEST, released};

const GET: &str = "get pub/patch.manifest --output out --listen 127.0.0.1:0 --json --commands";
const PAUSE: &[u8] = b"{\"command\":\"pause\"}\n";

/// Our end, and one for the player that does not block.
fn unblocked_pair() -> (UnixStream, OwnedFd) {
    let (ours, theirs) = UnixStream::pair().unwrap();
    theirs.set_nonblocking(true).unwrap();
    (ours, theirs.into())
}

#[test]
fn an_input_that_does_not_block_has_not_ended() {
    let (launch, (mut orders, input)) = (Launch::new(1, "--open"), unblocked_pair());
    let mut command = launch.command(GET);
    command.stdin(input);
    let mut player = Process::spawn(command);
    for part in [&PAUSE[..5], &PAUSE[5..]] {
        player.expect("progress");
        orders.write_all(part).unwrap();
    }
    player.expect("accepted");
}

#[test]
fn an_output_that_does_not_block_loses_no_line_when_it_is_full() {
    const ORDERS: usize = 10_000;
    let (launch, (events, output)) = (Launch::new(1, "--open"), unblocked_pair());
    let (input, mut orders) = std::io::pipe().unwrap();
    let mut player =
        launch.command(GET).stdin(input).stdout(output).stderr(Stdio::null()).spawn().unwrap();
    orders.write_all(&PAUSE.repeat(ORDERS)).unwrap();
    thread::sleep(Duration::from_secs(1));
    drop(orders);
    events.set_read_timeout(Some(PATIENCE)).unwrap();
    let lines = BufReader::new(events).lines().map(Result::unwrap);
    let answers = lines.filter(|line| line.contains("accepted")).count();
    player.wait().unwrap();
    assert_eq!(answers, ORDERS);
}

#[test]
fn no_answer_to_a_late_order_follows_the_error() {
    let launch = Launch::new(1, "--open");
    for _ in 0..20 {
        let ((input, mut orders), mut command) = (std::io::pipe().unwrap(), launch.command(GET));
        command.stdin(input);
        let mut player = Process::spawn(command);
        player.expect("started");
        writeln!(orders, r#"{{"command":"stop"}}"#).unwrap();
        let mut goes_on = |_: &u32| {
            thread::sleep(Duration::from_micros(100));
            orders.write_all(PAUSE).is_ok()
        };
        (0..5000).take_while(&mut goes_on).for_each(drop);
        assert_eq!(player.end().0, Some(9));
        assert_eq!(player.seen.last().unwrap()["event"], "error");
    }
}

#[test]
fn what_is_set_aside_is_reported_though_its_path_is_not_unicode() {
    let launch = released("--open");
    launch.write("game/data/pak", "a mod");
    let game = launch.path("").join(OsStr::from_bytes(b"sp\xe9l"));
    fs::rename(launch.path("game"), &game).unwrap();
    let _origin = updates::origin(&launch, "--no-http");
    let mut command = launch.command(&format!("update {MANIFEST} --json --listen 127.0.0.1:0"));
    command.arg("--install").arg(game);
    assert_eq!(Process::spawn(command).expect("set_aside")["path"], "data/pak");
}
