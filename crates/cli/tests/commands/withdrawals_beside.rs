//! A withdrawal that lies beside a manifest is found, however that manifest was reached.

use std::fs;
use std::io::Write;
use std::os::unix::fs::symlink;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use patchswarm_runtime::files;
use patchswarm_trust::{Change, Statement};

use crate::harness::{Launch, MIB};
use crate::statements::{AS_PUBLISHER, STATEMENT};
use crate::update_faults::{can_run, under};
use crate::updates::{self, MANIFEST, assert_holds};
use crate::web::{reply, scripted};
use crate::withdrawals::{withdrawal, withdrawal_of};

#[test]
fn a_running_origin_finds_one_though_the_link_to_its_folder_leads_elsewhere_by_now() {
    let launch = Launch::new(MIB, "--open");
    symlink("pub", launch.path("current")).unwrap();
    let line = "origin current/patch.manifest patch --key pub/origin-0.key --no-http";
    let mut origin = launch.start(line);
    origin.expect("started");
    fs::remove_file(launch.path("current")).unwrap();
    launch.write(STATEMENT, withdrawal(&launch));
    origin.expect("withdrawn");
}

#[test]
fn a_running_origin_does_not_go_on_beside_one_with_a_flipped_bit() {
    let launch = Launch::new(MIB, "--open");
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    let publisher = files::read_key(&launch.path("pub/publisher.key")).unwrap();
    let change = Change::withdrawal(manifest.id(), "crashes");
    let mut file = Statement::to_file([&Statement::issue(&manifest, &publisher, change)]);
    *file.iter_mut().nth_back(2).unwrap() ^= 1;
    let mut origin = launch.origin();
    launch.write(STATEMENT, file);
    origin.expect_failure(3, "not a whole patchswarm statement");
}

/// The shortest has the label, and the one byte that tells a withdrawal from an amendment.
#[test]
fn a_running_origin_does_not_go_on_beside_one_that_was_cut_short() {
    for len in [24, 60, 90] {
        let launch = Launch::new(MIB, "--open");
        let mut origin = launch.origin();
        launch.write(STATEMENT, &withdrawal(&launch)[..len]);
        origin.expect_failure(3, "not a whole patchswarm statement");
    }
}

/// A running server judges by the same rule, but gives no sign once it has let a file pass.
#[test]
fn an_amendment_is_not_taken_for_a_cut_withdrawal_because_of_one_flipped_bit() {
    let launch = Launch::new(1, "--open");
    let mut amendment = crate::amendments::moved_to(&launch, "localhost:1");
    amendment[23] ^= 1;
    launch.write("ours", launch.read("pub/patch.manifest"));
    launch.write("patch.manifest.statement", amendment);
    launch.start("seed ours patch").expect("started");
}

#[test]
fn a_damaged_statement_that_cannot_be_moved_away_stops_no_withdrawal() {
    let launch = Launch::new(MIB, "--open");
    let mut origin = launch.origin();
    launch.write(STATEMENT, "");
    fs::create_dir_all(launch.path(&format!("{STATEMENT}.damaged/in-the-way"))).unwrap();
    launch.succeed(&format!("withdraw {AS_PUBLISHER} --reason crashes"));
    origin.expect("withdrawn");
}

/// The first run says "begun", and is killed before its first change to the game.
#[test]
fn an_update_that_goes_on_from_a_kept_manifest_looks_where_that_was_found() {
    goes_on_after_a_redirect_to(|_| "/2".into());
}

#[test]
fn it_does_so_with_the_redirects_own_password_which_is_not_written_down() {
    goes_on_after_a_redirect_to(|host| format!("http://user:SECRET@{host}/2"));
}

#[test]
fn nor_is_the_redirects_token_written_down() {
    goes_on_after_a_redirect_to(|_| "/2?token=SECRET".into());
}

fn goes_on_after_a_redirect_to(place: fn(std::net::SocketAddr) -> String) {
    if !can_run("strace true") {
        return;
    }
    let launch = updates::released("--open");
    let (manifest, is_gone) = (launch.read(MANIFEST), Arc::new(AtomicBool::new(false)));
    let (gone, file) = (is_gone.clone(), withdrawal_of(&launch, MANIFEST, "pub2/publisher.key"));
    let url = scripted(move |path, caller| {
        let to = place(caller.local_addr().unwrap());
        let query = to.find('?').map_or("", |at| &to[at..]);
        match (path, path.strip_suffix(query), gone.load(Ordering::SeqCst)) {
            ("/latest", _, false) => {
                write!(caller, "HTTP/1.1 302 \r\nLocation: {to}\r\nConnection: close\r\n\r\n").ok();
            }
            (_, Some("/2"), _) => reply(caller, 200, &manifest),
            (_, Some("/2.statement"), true) => reply(caller, 200, &file),
            _ => reply(caller, 404, b""),
        }
    });
    let pin = files::read_manifest(&launch.path(MANIFEST)).unwrap().publisher();
    let line = format!("update {url}/latest --install game --publisher {pin}");
    let origin = updates::origin(&launch, "--no-http");
    let kill = "strace -f -o trace -e renameat2 -e inject=renameat2:signal=KILL:when=1 -P dropped -P added -P pak";
    let first = launch.command(&format!("{line} --listen 127.0.0.1:0"));
    under(&kill.split(' ').collect::<Vec<_>>(), &first).end();
    assert_holds(&launch, "game", "v1");
    let mut grep = std::process::Command::new("grep");
    let found = grep.args(["-rl", "SECRET"]).arg(launch.path("game/.patchswarm")).output().unwrap();
    assert_eq!(found.status.code(), Some(1), "{found:?}");

    drop(origin);
    is_gone.store(true, Ordering::SeqCst);
    launch.start(&line).expect_failure(11, "crashes");
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_neighbour_that_left_before_the_mirror_was_used_does_not_excuse_a_cut_upload() {
    let launch = Launch::new(1000, "--open");
    let (patch, upload) = (launch.bytes.clone(), withdrawal(&launch));
    let has_left = Arc::new(AtomicBool::new(false));
    let serves = has_left.clone();
    let url = scripted(move |path, caller| match path {
        "/patch" if serves.load(Ordering::SeqCst) => reply(caller, 200, &patch),
        "/patch" => reply(caller, 503, b""),
        "/patch.statement" => reply(caller, 200, &upload[..60]),
        _ => reply(caller, 404, b""),
    });
    let mut neighbour = launch.get("early", "");
    let mut player = launch.get("out", &format!("--mirror {url}/patch {}", neighbour.contact()));
    while player.expect("progress")["links"] != 1 {}
    neighbour.terminate().end();
    while player.expect("progress")["links"] != 0 {}
    has_left.store(true, Ordering::SeqCst);
    player.expect_failure(3, "not a whole patchswarm statement");
}

#[test]
fn a_server_finds_one_under_each_name_that_withdraw_gives_it() {
    let launch = Launch::new(MIB, "--open");
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    for name in [&format!("{:.16}", manifest.id()), "patch.manifest", "release.manifest"] {
        let folder = format!("beside-{name}");
        fs::create_dir(launch.path(&folder)).unwrap();
        launch.write(&format!("{folder}/ours"), launch.read("pub/patch.manifest"));
        launch.write(&format!("{folder}/{name}.statement"), withdrawal(&launch));
        let line = format!("{folder}/ours patch --state {folder}/state --no-http");
        let mut origin = launch.start(&format!("origin {line} --key pub/origin-0.key"));
        origin.expect("withdrawn");
    }
}

#[test]
fn it_does_not_start_beside_one_that_is_cut_short_under_such_a_name() {
    let launch = Launch::new(MIB, "--open");
    launch.write("ours", launch.read("pub/patch.manifest"));
    launch.write("patch.manifest.statement", &withdrawal(&launch)[..40]);
    let mut seeder = launch.start("seed ours patch");
    assert!(seeder.wait_until(|event| event["event"] == "started").is_none());
    seeder.expect_failure(3, "not a whole patchswarm statement");

    launch.write("patch.manifest", "another patch's, whose statement that is");
    launch.start("seed ours patch").expect("started");
}
