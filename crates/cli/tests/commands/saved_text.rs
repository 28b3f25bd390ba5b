//! Keys, tickets and commands, as editors and Windows PowerShell write them.

use std::io::Write;
use std::process::Stdio;

use patchswarm_runtime::files;

use crate::harness::Launch;

/// With CRLF and a byte order mark, in UTF-8 and in both orders of UTF-16.
pub(crate) fn as_saved_on_windows(text: &[u8]) -> [Vec<u8>; 3] {
    let text = format!("\u{feff}{}\r\n", str::from_utf8(text).unwrap().trim());
    let utf16 = |order: fn(u16) -> [u8; 2]| text.encode_utf16().flat_map(order).collect();
    [text.clone().into(), utf16(u16::to_le_bytes), utf16(u16::to_be_bytes)]
}

#[test]
fn a_key_or_a_ticket_is_read_however_it_was_saved() {
    let launch = Launch::new(0, "");
    let options = launch.admit("me");
    let peer = launch.succeed("identity --state me.state");
    let ticket = files::text(&launch.read("me.ticket"));
    let [keys, identities, tickets] = ["pub/admission.key", "me.state/identity.key", "me.ticket"]
        .map(|name| as_saved_on_windows(&launch.read(name)));
    for form in 0..3 {
        launch.write("key", &keys[form]);
        assert_eq!(launch.succeed(&format!("ticket pub/patch.manifest {peer} --key key")), ticket);
        std::fs::remove_file(launch.path("me.state/identity-spare.key")).ok();
        launch.write("me.state/identity.key", &identities[form]);
        launch.write("me.ticket", &tickets[form]);
        launch.get("out", &options).expect_success();
    }
}

#[test]
fn a_peers_key_may_end_in_the_carriage_return_of_the_file_it_came_from() {
    let launch = Launch::new(0, "");
    launch.admit("me");
    let peer = launch.succeed("identity --state me.state");
    let mut command = launch.command("ticket pub/patch.manifest --key pub/admission.key");
    let printed = command.arg(peer + "\r").output().unwrap().stdout;
    assert_eq!(printed.trim_ascii(), launch.read("me.ticket"));
}

#[test]
fn a_secret_key_is_not_published_however_it_was_saved() {
    let launch = Launch::new(0, "");
    std::fs::create_dir(launch.path("build")).unwrap();
    for key in as_saved_on_windows(&launch.read("pub/publisher.key")) {
        launch.write("build/notes.txt", key);
        for what in ["publish build", "publish build/notes.txt", "release build"] {
            launch.fail(&format!("{what} --origin localhost:1 --out new"), 2, "is a secret key");
        }
    }
}

#[test]
fn commands_are_obeyed_in_each_encoding_while_the_input_stays_open() {
    let launch = Launch::new(1000, "--open");
    for line in as_saved_on_windows(br#"{"command":"stop"}"#) {
        let get = "get pub/patch.manifest --output out --json --commands --listen 127.0.0.1:0";
        let (reader, mut writer) = std::io::pipe().unwrap();
        let mut command = launch.command(get);
        command.stdin(Stdio::from(reader));
        let mut player = crate::harness::Process::spawn(command);
        writer.write_all(&line).unwrap();
        let answer = player.wait_until(|it| it["event"] == "accepted" || it["event"] == "rejected");
        assert_eq!(answer.unwrap()["command"], "stop");
    }
}
