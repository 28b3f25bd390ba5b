//! A command obeys and ends, whatever its reader or the manifest's server does.

use std::io::{self, PipeReader, Read, Write};
use std::process::{Child, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_runtime::files;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Launch, MIB, PATIENCE, Process};
use crate::web::scripted;

/// Its standard output and standard error are a pipe that is full from the start.
struct Unread {
    child: Child,
    output: PipeReader,
}

impl Unread {
    fn start(launch: &Launch, line: &str) -> Self {
        let (output, writer) = io::pipe().unwrap();
        rustix::io::ioctl_fionbio(&writer, true).unwrap();
        while (&writer).write(b"\n").is_ok() {}
        rustix::io::ioctl_fionbio(&writer, false).unwrap();
        let mut command = launch.command(&format!("{line} --listen 127.0.0.1:0"));
        command.stdin(Stdio::piped()).stdout(writer.try_clone().unwrap()).stderr(writer);
        Self { child: command.spawn().unwrap(), output }
    }

    fn code(&mut self) -> Option<i32> {
        wait_until(|| self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap().code()
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

fn wait_until(mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "it hangs");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_player_whose_events_are_not_read_stops_in_every_way() {
    let launch = Launch::new(MIB, "--open");
    let ways: [fn(&mut Child); 3] = [
        |child| writeln!(child.stdin.as_ref().unwrap(), r#"{{"command":"stop"}}"#).unwrap(),
        |child| kill_process(Pid::from_child(child), Signal::TERM).unwrap(),
        |child| drop(child.stdin.take()),
    ];
    for (name, stop) in ways.into_iter().enumerate() {
        let line = format!("get pub/patch.manifest --output {name} --json --commands");
        let mut player = Unread::start(&launch, &line);
        wait_until(|| launch.has(&format!("{name}.state/resume.json")));
        stop(&mut player.child);
        assert_eq!(player.code(), Some(9));
    }
}

#[test]
fn a_server_whose_log_is_not_read_stops() {
    let launch = Launch::new(MIB, "--open");
    let mut seeder = Unread::start(&launch, "seed pub/patch.manifest patch --state state");
    wait_until(|| launch.has("state/resume.json"));
    kill_process(Pid::from_child(&seeder.child), Signal::TERM).unwrap();
    assert_eq!(seeder.code(), Some(0));
}

#[test]
fn a_reader_that_is_merely_slow_is_told_of_the_save() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    let mut player = Unread::start(&launch, "get pub/patch.manifest --output out --json");
    wait_until(|| launch.has("out"));
    thread::sleep(Duration::from_secs(4));
    let mut events = String::new();
    player.output.read_to_string(&mut events).unwrap();
    assert!(events.contains(r#""event":"saved""#) && player.code() == Some(0));
}

#[test]
fn the_fetch_of_a_manifest_can_be_stopped() {
    let launch = Launch::new(MIB, "--open");
    let pin = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap().publisher();
    let (asked, was_asked) = mpsc::channel();
    let url = scripted(move |_, caller| {
        write!(caller, "HTTP/1.1 200 OK\r\nContent-Length: 60000000\r\n\r\n").unwrap();
        asked.send(()).ok();
        while caller.write_all(&[0; 4096]).is_ok() {
            thread::sleep(Duration::from_millis(200));
        }
    });
    for verb in ["get --output out", "update --install game"] {
        let line = format!("{verb} {url}/manifest --publisher {pin} --json --commands");
        for by_signal in [false, true] {
            let ((input, mut orders), mut command) = (io::pipe().unwrap(), launch.command(&line));
            command.stdin(input);
            let mut player = Process::spawn(command);
            was_asked.recv_timeout(PATIENCE).unwrap();
            match by_signal {
                true => _ = player.terminate(),
                false => writeln!(orders, r#"{{"command":"stop"}}"#).unwrap(),
            }
            player.expect_failure(9, "being fetched");
        }
    }
}

#[test]
fn a_cancel_before_the_manifest_has_come_deletes_only_what_is_known_to_be_a_download() {
    let (file, folder) = (Launch::new(MIB, "--open"), crate::folders::folder_launch(1, "--open"));
    let (asked, was_asked) = mpsc::channel();
    let url = scripted(move |_, _| {
        asked.send(()).ok();
        thread::sleep(PATIENCE);
    });
    let cancel = |launch: &Launch, state: &str, advice: &str| {
        let pin = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap().publisher();
        let line =
            format!("get {url}/m --output out --state {state} --publisher {pin} --json --commands");
        let ((input, mut orders), mut command) = (io::pipe().unwrap(), launch.command(&line));
        command.stdin(input);
        let mut player = Process::spawn(command);
        was_asked.recv_timeout(PATIENCE).unwrap();
        writeln!(orders, r#"{{"command":"cancel"}}"#).unwrap();
        player.expect_failure(9, advice);
        launch.has("out.partial")
    };
    for launch in [&file, &folder] {
        let mut player = launch.get("out", "");
        player.expect("started");
        player.terminate().end();
        assert!(cancel(launch, "lost", "it is kept"));
    }
    folder.write("out.partial/bin/notes", "mine");
    assert!(cancel(&folder, "out.state", "it is kept"));
    assert!(!folder.has("out.partial/bin/game"));
    std::fs::remove_file(folder.path("out.partial/bin/notes")).unwrap();
    assert!(!cancel(&folder, "out.state", "no unfinished download is left"));
    assert!(!cancel(&file, "out.state", "no unfinished download is left"));
}

#[test]
#[should_panic(expected = "known issue: a download that nothing proves ours is kept")]
fn a_cancel_deletes_a_download_whose_state_folder_was_lost() {
    let launch = Launch::new(MIB, "--open");
    let mut player = launch.get("out", "");
    player.expect("started");
    player.terminate().end();
    let line = "get pub/patch.manifest --output out --state lost --json --commands";
    let ((input, mut orders), mut command) = (io::pipe().unwrap(), launch.command(line));
    command.args(["--listen", "127.0.0.1:0"]).stdin(input);
    let mut player = Process::spawn(command);
    player.expect("started");
    writeln!(orders, r#"{{"command":"cancel"}}"#).unwrap();
    player.end();
    assert!(!launch.has("out.partial"), "known issue: a download that nothing proves ours is kept");
}

#[test]
fn a_cancel_deletes_a_download_whose_state_folder_has_served_another_since() {
    let launch = Launch::new(MIB, "--open");
    for output in ["out", "other"] {
        let mut player = launch.get(output, "--state state");
        player.expect("started");
        player.terminate().end();
    }
    let line = "get pub/patch.manifest --output out --state state --json --commands";
    let ((input, mut orders), mut command) = (io::pipe().unwrap(), launch.command(line));
    command.args(["--listen", "127.0.0.1:0"]).stdin(input);
    let mut player = Process::spawn(command);
    player.expect("started");
    writeln!(orders, r#"{{"command":"cancel"}}"#).unwrap();
    player.end();
    assert!(!launch.has("out.partial") && launch.has("other.partial"));
}

#[test]
fn a_cancel_that_keeps_the_download_says_so() {
    for launch in [Launch::new(MIB, "--open"), crate::folders::folder_launch(1, "--open")] {
        let mut player = launch.get("out", "");
        player.expect("started");
        player.terminate().end();
        let line = "get pub/patch.manifest --output out --state lost --json --commands";
        let ((input, mut orders), mut command) = (io::pipe().unwrap(), launch.command(line));
        command.args(["--listen", "127.0.0.1:0"]).stdin(input);
        let mut player = Process::spawn(command);
        player.expect("started");
        writeln!(orders, r#"{{"command":"cancel"}}"#).unwrap();
        player.expect_failure(9, "it is kept");
        assert!(launch.has("out.partial"));
    }
}
