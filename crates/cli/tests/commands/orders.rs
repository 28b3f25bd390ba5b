//! What a launcher in another language has: `get --json --commands`, and `--publisher`.

use std::io::{PipeWriter, Write};

use crate::harness::{Launch, MIB, Process};

pub(crate) struct Steered {
    pub(crate) process: Process,
    input: PipeWriter,
}

impl Steered {
    pub(crate) fn start(launch: &Launch, options: &str) -> Self {
        let line = "get pub/patch.manifest --output out --listen 127.0.0.1:0 --json --commands";
        Self::run(launch, &format!("{line} {options}"))
    }

    pub(crate) fn run(launch: &Launch, line: &str) -> Self {
        let mut run = Self::spawn(launch, line);
        run.process.expect("started");
        run
    }

    /// Does not wait for a peer to start.
    pub(crate) fn spawn(launch: &Launch, line: &str) -> Self {
        let (mut command, (reader, input)) = (launch.command(line), std::io::pipe().unwrap());
        command.stdin(reader);
        Self { process: Process::spawn(command), input }
    }

    pub(crate) fn order(&mut self, command: &str, fields: &str) -> &mut Process {
        writeln!(self.input, r#"{{"command":"{command}"{fields}}}"#).unwrap();
        assert_eq!(self.process.expect("accepted")["command"], command);
        &mut self.process
    }
}

fn expect_links_but_no_bytes(process: &mut Process) {
    while process.expect("progress")["links"] == 0 {}
    for _ in 0..3 {
        assert_eq!(process.expect("progress")["done_bytes"], 0);
    }
}

#[test]
fn a_download_is_paused_resumed_and_let_off_its_limit() {
    // At the first rate this patch would take longer than the test waits.
    let launch = Launch::new(16 * MIB, "--open");
    let mut player = Steered::start(&launch, "--down-mbit 0.5");
    player.order("pause", "");
    let _origin = launch.origin();
    expect_links_but_no_bytes(&mut player.process);
    let process = player.order("resume", "");
    while process.expect("progress")["done_bytes"] == 0 {}
    player.order("set_limits", r#","up_mbit":2.5"#).expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
fn a_player_that_stops_uploading_serves_nothing_until_it_starts_again() {
    let launch = Launch::new(MIB, "");
    launch.write("out", &launch.bytes);
    let mut first = Steered::start(&launch, &format!("{} --linger 1h", launch.admit("out")));
    let contact = first.order("set_uploading", r#","uploading":false"#).contact();
    let mut second = launch.get("second", &format!("{} {contact}", launch.admit("second")));
    expect_links_but_no_bytes(&mut second);
    first.order("set_uploading", r#","uploading":true"#);
    second.expect_success();
    first.order("stop", "").expect_success();
}

#[test]
fn a_budget_ends_uploads_outlasts_a_restart_and_can_be_raised() {
    let launch = Launch::new(16 * MIB, "");
    let options = format!("{} --upload-budget 2MiB", launch.admit("out"));
    launch.get("out", &options).expect("started");
    // All but the end, so that it has something to serve and a reason to stay.
    launch.write("out.partial", &launch.bytes[..15 * MIB]);
    let mut first = Steered::start(&launch, &options);
    let second = format!("{} --down-mbit 16", launch.admit("second"));
    let _taker = launch.get("second", &format!("{second} {}", first.process.contact()));
    first.process.expect("budget_spent");
    let sent = (0..4).map(|_| first.process.expect("progress")["totals"]["sent_bytes"].as_u64());
    assert!(sent.last().unwrap() < Some(3 * MIB as u64));
    first.order("stop", "").end();

    let mut first = Steered::start(&launch, &options);
    assert!(first.process.expect("budget_spent")["sent_bytes"].as_u64() >= Some(2 * MIB as u64));
    let third = format!("{} {}", launch.admit("third"), first.process.contact());
    let mut third = launch.get("third", &third);
    while third.expect("progress")["links"] == 0 {}
    first.order("set_upload_budget", r#","bytes":null"#);
    while first.process.expect("progress")["totals"]["sent_bytes"].as_u64() < Some(4 * MIB as u64) {
    }
}

#[test]
fn playing_mode_starts_gently_and_can_be_left() {
    let launch = Launch::new(64 * MIB, "--open");
    let _origin = launch.origin();
    let mut player = Steered::start(&launch, "--playing");
    while player.process.expect("progress")["done_bytes"] == 0 {}
    assert!(player.process.expect("progress")["done_bytes"].as_u64() < Some(32 * MIB as u64));
    player.order("set_playing", r#","playing":false"#).expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
fn a_player_whose_budget_is_spent_finishes_but_does_not_linger() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    launch.get("out", "--upload-budget 0 --linger 1h").expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
fn a_launcher_that_goes_away_stops_the_download_and_only_cancel_deletes_it() {
    let launch = Launch::new(MIB, "--open");
    let Steered { mut process, mut input } = Steered::start(&launch, "");
    let bad_rate = br#"{"command":"set_limits","up_mbit":0}"#;
    let bad_field = br#"{"command":"set_limits","up":5}"#;
    for line in [&b"cancel"[..], b"\xff", b"[]", br#"{"command":"fly"}"#, bad_rate, bad_field] {
        input.write_all(&[line, b"\n"].concat()).unwrap();
        process.expect("rejected");
    }
    drop(input);
    process.expect_failure(9, "stopped");
    assert!(launch.has("out.partial"));

    let (code, message) = Steered::start(&launch, "").order("cancel", "").end();
    assert!(code == Some(9) && message.contains("stopped") && !message.contains("resume"));
    assert!(!launch.has("out.partial"));
}

#[test]
fn a_pinned_key_admits_its_publishers_next_patch_and_nobody_elses() {
    let launch = Launch::new(0, "--open");
    let printed = launch.succeed("publish patch --origin a:1 --open --out first");
    let key = printed.lines().find_map(|line| line.strip_prefix("publisher")).unwrap();
    launch.publish("patch", "next", "--open --publisher-key first/publisher.key");

    launch.get("out", &format!("--publisher {key}")).expect_failure(3, "not by the pinned");
    assert!(!launch.has("out") && !launch.has("out.state"));
    for patch in ["first", "next"] {
        let line = format!("get {patch}/patch.manifest --output {patch}.out --publisher {key}");
        launch.start(&line).expect_success();
    }
}
