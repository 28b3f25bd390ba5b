//! A withdrawal still finds the servers that amendments have named.

use patchswarm_runtime::files;

use crate::amendments::{distant_origin, moved_to};
use crate::harness::{Launch, Process, free_port};
use crate::statements::{AS_PUBLISHER, NOT_ALL_TOLD, STATEMENT};
use crate::uploads::site;

/// Returns what it printed, whoever has heard.
fn run(launch: &Launch, line: &str) -> String {
    String::from_utf8(launch.command(line).output().unwrap().stdout).unwrap()
}

/// The origin was moved to `port`, and was down for a withdrawal by URL, whose uploads were made.
/// Returns the manifest's URL.
fn withdrawn_on_the_web(launch: &Launch, port: u16) -> String {
    let site = site(launch);
    launch.write("hosted", launch.read("pub/patch.manifest"));
    launch.write("hosted.statement", moved_to(launch, &format!("localhost:{port}")));
    let said = run(launch, &format!("withdraw {site}/hosted --publisher-key pub/publisher.key"));
    for upload in said.lines().filter_map(|line| line.strip_prefix("to upload  ")) {
        let (file, name) = upload.split_once(&format!(" as {site}/")).unwrap();
        launch.write(name, launch.read(file));
    }
    format!("{site}/hosted")
}

#[test]
fn a_second_withdrawal_by_url_finds_a_moved_origin_with_another_copy_of_the_key() {
    let (launch, port) = (Launch::new(1, "--open"), free_port());
    let url = withdrawn_on_the_web(&launch, port);
    let mut origin = distant_origin(&launch, 0, port);
    launch.write("publisher.key", launch.read("pub/publisher.key"));
    launch.succeed(&format!("withdraw {url} --publisher-key publisher.key"));
    origin.expect("withdrawn");
}

#[test]
fn an_added_origin_starts_after_a_withdrawal_with_its_manifest_on_the_web() {
    let (launch, port) = (Launch::new(1, "--open"), free_port());
    let _origin = launch.origin();
    launch.succeed(&format!("amend {AS_PUBLISHER} --add-origin localhost:{port}"));
    launch.fail(&format!("withdraw {AS_PUBLISHER}"), 7, NOT_ALL_TOLD);
    let pin = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap().publisher();
    launch.write("copy", &launch.bytes);
    let manifest = format!("{}/pub/patch.manifest --publisher {pin}", site(&launch));
    let line = format!("origin {manifest} copy --key pub/origin-1.key --no-http --json");
    // Without `--listen`, only the list gives it its port.
    Process::spawn(launch.command(&line)).expect("started");
}

#[test]
fn a_server_with_the_withdrawals_file_tells_a_moved_origin() {
    let (launch, port) = (Launch::new(1, "--open"), free_port());
    launch.write(STATEMENT, moved_to(&launch, &format!("localhost:{port}")));
    launch.fail(&format!("withdraw {AS_PUBLISHER}"), 7, "the files that this command has written");
    let mut origin = distant_origin(&launch, 0, port);
    let _seeder = launch.seed("patch", "");
    origin.expect("withdrawn");
}

#[test]
fn an_origin_is_told_where_it_still_is_after_a_mistyped_move_was_corrected() {
    let (launch, port) = (Launch::new(1, "--open"), free_port());
    launch.write(STATEMENT, moved_to(&launch, &format!("localhost:{port}")));
    let mut origin = distant_origin(&launch, 0, port);
    for address in ["localhost:1", "localhost:2"] {
        run(&launch, &format!("amend {AS_PUBLISHER} --origins-down --move-origin 0={address}"));
    }
    let said = run(&launch, &format!("withdraw {AS_PUBLISHER}"));
    assert!(said.contains(&format!("told       localhost:{port}")), "{said}");
    origin.expect("withdrawn");
}
