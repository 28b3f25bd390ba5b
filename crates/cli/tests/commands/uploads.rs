//! The statement's file, which the operator must put wherever players look for it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::harness::Launch;
use crate::statements::{AS_PUBLISHER, STATEMENT};
use crate::web::{reply, scripted};

/// Serves the launch's folder.
pub(crate) fn site(launch: &Launch) -> String {
    let root = launch.path("");
    scripted(move |path, caller| match fs::read(root.join(&path[1..])) {
        Ok(bytes) => reply(caller, 200, &bytes),
        Err(_) => reply(caller, 404, b""),
    })
}

/// Runs a command that no peer hears, and returns the file that is to be uploaded.
fn written_by(launch: &Launch, line: &str) -> String {
    let line = format!("{line} --publisher-key pub/publisher.key");
    let upload = crate::harness::Process::spawn(launch.command(&line)).expect_line("to upload");
    upload.split_once(" as ").unwrap().0.into()
}

#[test]
fn a_mirror_that_was_removed_is_named_for_each_upload() {
    let launch = Launch::new(1, "--open --mirror http://localhost:1/a");
    let _origin = launch.origin();
    for (old, new) in [("a", "b"), ("b", "c")] {
        let change = format!(
            "--remove-mirror http://localhost:1/{old} --add-mirror http://localhost:1/{new}"
        );
        let said = launch.succeed(&format!("amend {AS_PUBLISHER} {change}"));
        assert!([old, new].iter().all(|it| said.contains(&format!("/{it}.statement"))), "{said}");
    }
    let said = launch.succeed(&format!("withdraw {AS_PUBLISHER}"));
    assert!(["a", "b", "c"].iter().all(|it| said.contains(&format!("/{it}.statement"))), "{said}");
}

/// Not even root can read a folder as a file.
#[test]
fn an_earlier_statement_that_cannot_be_read_stops_no_withdrawal() {
    let launch = Launch::new(1, "--open");
    let mut origin = launch.origin();
    fs::create_dir(launch.path(STATEMENT)).unwrap();
    launch.fail(&format!("withdraw {AS_PUBLISHER}"), 1, STATEMENT);
    origin.expect("withdrawn");
}

#[test]
fn two_patches_on_the_web_do_not_share_a_statements_file() {
    let launch = Launch::new(1, "--open");
    launch.publish("patch", "next", "--open --publisher-key pub/publisher.key");
    let site = site(&launch);
    let withdraw = |it| written_by(&launch, &format!("withdraw {site}/{it}/patch.manifest"));
    assert_ne!(withdraw("pub"), withdraw("next"));
}

#[test]
fn an_amendment_of_a_patch_on_the_web_builds_on_one_that_was_not_uploaded_yet() {
    let launch = Launch::new(1, "--open");
    fs::copy(launch.path("pub/patch.manifest"), launch.path("hosted")).unwrap();
    let amend = format!("amend {}/hosted --origins-down", site(&launch));
    for port in [1, 2] {
        written_by(&launch, &format!("{amend} --add-origin localhost:{port}"));
    }
    assert!(launch.has("pub/origin-2.key"));
}

#[test]
fn a_web_server_can_read_a_statement_whatever_the_umask() {
    let launch = Launch::new(1, "--open");
    let _origin = launch.origin();
    let script = format!("umask 077; exec \"$0\" withdraw {AS_PUBLISHER}");
    let mut shell = Command::new("sh");
    shell.current_dir(launch.path("")).args(["-c", &script, env!("CARGO_BIN_EXE_patchswarm")]);
    assert!(shell.output().unwrap().status.success());
    assert_eq!(fs::metadata(launch.path(STATEMENT)).unwrap().permissions().mode() & 0o777, 0o644);
}

#[test]
fn an_origin_does_not_serve_beside_a_withdrawal_with_a_flipped_bit() {
    let launch = Launch::new(1000, "--open");
    launch.fail(&format!("withdraw {AS_PUBLISHER} --reason crashes"), 7, "no peer");
    let whole = launch.read(STATEMENT);
    let origin = "origin pub/patch.manifest patch --key pub/origin-0.key --no-http";
    for place in 0..whole.len() {
        let mut statement = whole.clone();
        statement[place] ^= 1;
        launch.write(STATEMENT, statement);
        let mut origin = launch.start(origin);
        assert!(origin.wait_until(|event| event["event"] == "started").is_none(), "byte {place}");
        origin.expect_failure(3, "not a whole patchswarm statement");
    }
}
