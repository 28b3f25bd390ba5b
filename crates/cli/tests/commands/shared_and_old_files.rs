//! A copy of the patch that another server, or a program of version 1, has written to.

use serde_json::Value;

use crate::harness::{Launch, MIB};

#[test]
fn two_servers_on_one_copy_both_outlive_its_rot() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    launch.write("copy", &launch.bytes);
    let mut first = launch.seed("copy", "--state first");
    first.expect("started");
    first.terminate().end();
    let mut second = launch.seed("copy", "--state second");
    second.expect("started");
    second.terminate().end();

    launch.rot("copy");
    let mut first = launch.seed("copy", "--state first");
    first.expect("matched");
    first.terminate().end();
    launch.rot("copy");
    let started = launch.seed("copy", "--state second").wait_until(|it| it["event"] == "started");
    assert!(started.is_some(), "another server's repair passes for an edit");
}

/// See journal/bugs/an-upgrade-sets-an-unfinished-download-aside.md.
#[test]
#[should_panic(expected = "known issue: an older program's download is set aside")]
fn a_download_that_a_program_of_version_1_began_needs_no_more_room() {
    let launch = Launch::new(MIB, "--open");
    let mut first = launch.get("out", "");
    first.expect("started");
    first.terminate().end();
    let mut record: Value = serde_json::from_slice(&launch.read("out.state/file.json")).unwrap();
    record["ownership"] = "writing".into();
    launch.write("out.state/file.json", record.to_string());
    launch.edit("out.partial");

    let _origin = launch.origin();
    launch.get("out", "").expect_success();
    assert!(!launch.has("out.set-aside"), "known issue: an older program's download is set aside");
}

#[test]
fn a_users_file_in_the_state_folder_is_not_taken_for_reserved_room() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    std::fs::create_dir(launch.path("state")).unwrap();
    launch.write("state/room", "mine");
    launch.get("out", "--state state").expect_success();
    assert_eq!(launch.read("state/room"), b"mine");
}
