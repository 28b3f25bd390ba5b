//! What cannot be read says nothing of how far a killed update had come.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use patchswarm_runtime::files;

use crate::harness::{Launch, Process};
use crate::update_faults::{TIGHT, can_run, in_place_release, meddled, under, update};
use crate::updates::{self, MANIFEST, assert_holds};
use crate::web::{reply, scripted};
use crate::withdrawals::withdrawal_of;

/// An update from a URL is killed as it comes to this file, and its release is withdrawn. One run
/// then cannot read the game, and the URL goes down. Returns the first command.
fn killed_and_then_unreadable(at: &str) -> (Launch, String) {
    let launch = Launch::new(1, "");
    for (folder, version) in [("v1", "old"), ("v2", "new"), ("game", "old")] {
        fs::create_dir(launch.path(folder)).unwrap();
        for name in ["first", "second"] {
            launch.write(&format!("{folder}/{name}"), name.to_string() + version);
        }
    }
    launch.write("v2/third", "only in v2");
    updates::release(&launch, "v1", "--out pub1 --open");
    updates::release(&launch, "v2", "--out pub2 --open --keys pub1");
    let _origin = updates::origin(&launch, "--no-http --also pub1/public");
    launch.start("update pub1/public/release.manifest --install game").expect_success();

    let (manifest, is_up) = (launch.read(MANIFEST), Arc::new(AtomicBool::new(true)));
    let serves = is_up.clone();
    let url = scripted(move |path, caller| match serves.load(Ordering::SeqCst) {
        true if path == "/latest" => reply(caller, 200, &manifest),
        _ => reply(caller, 404, b""),
    });
    let pin = files::read_manifest(&launch.path(MANIFEST)).unwrap().publisher();
    let line = format!("update {url}/latest --install game --publisher {pin}");
    let kill = format!("strace -f -o trace -e renameat2 -e inject=renameat2:signal=KILL -P {at}");
    let first = launch.command(&format!("{line} --listen 127.0.0.1:0"));
    under(&kill.split(' ').collect::<Vec<_>>(), &first).end();

    launch.succeed(&format!("withdraw {MANIFEST} --publisher-key pub1/publisher.key"));
    let unreadable = meddled(&launch, ("read,pread64", &["first"], "error=EIO"), "").end();
    assert_eq!(unreadable.0, Some(11));
    is_up.store(false, Ordering::SeqCst);
    (launch, line)
}

#[test]
fn a_half_updated_game_is_finished_once_it_can_be_read_again() {
    if can_run("strace true") {
        let (launch, line) = killed_and_then_unreadable("second");
        launch.start(&line).expect_success();
        assert_holds(&launch, "game", "v2");
    }
}

#[test]
fn an_untouched_one_is_then_ready_again_and_keeps_the_withdrawn_release_out() {
    if can_run("strace true") {
        let (launch, line) = killed_and_then_unreadable("first");
        launch.start(&line).expect_failure(11, "withdrawn");
        assert_holds(&launch, "game", "v1");
        assert!(patchswarm_update::installed(&launch.path("game")).unwrap().unwrap().ready);
    }
}

#[test]
fn nor_does_a_run_for_another_release_put_its_staged_files_there_meanwhile() {
    if can_run("strace true") {
        let (launch, _) = killed_and_then_unreadable("first");
        let first = launch.path("game/first").canonicalize().unwrap();
        let strace = "strace -f -o trace -e read -e inject=read:error=EIO -P";
        let strace: Vec<_> = strace.split(' ').chain(first.to_str()).collect();
        // So that this run ends before it plans.
        let old = "pub1/public/release.manifest";
        launch
            .write(&format!("{old}.statement"), withdrawal_of(&launch, old, "pub1/publisher.key"));
        let back = format!("update {old} --install game --allow-older");
        assert_eq!(under(&strace, &launch.command(&back)).end().0, Some(11));
        assert_holds(&launch, "game", "v1");
    }
}

#[test]
fn a_note_that_cannot_be_read_is_not_taken_for_none() {
    if !can_run("strace true") {
        return;
    }
    let launch = in_place_release();
    let origin = updates::origin(&launch, "");
    meddled(&launch, ("unlinkat", &[".patchswarm/rewrite/journal"], "signal=KILL"), TIGHT).end();
    drop(origin);
    for notes in [&["installed", "installed.copy"][..], &["rewrite/journal"], &["rewrite/position"]]
    {
        let notes: Vec<_> = notes.iter().map(|note| format!(".patchswarm/{note}")).collect();
        let notes: Vec<_> = notes.iter().map(String::as_str).collect();
        meddled(&launch, ("read", &notes, "error=EIO"), TIGHT).expect_failure(1, "cannot read");
    }
    Process::spawn(update(&launch, TIGHT)).expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_rewrite_waits_out_a_passing_read_error() {
    if !can_run("strace true") {
        return;
    }
    let launch = in_place_release();
    let origin = updates::origin(&launch, "");
    meddled(&launch, ("openat", &[".patchswarm/rewrite/position.new"], "signal=KILL"), TIGHT).end();
    drop(origin);
    let object = crate::update_faults::first_object(&launch);
    let call = ("read", &[&*object][..], "error=EIO:when=1..4");
    let mut second = meddled(&launch, call, &format!("{TIGHT} --json"));
    while second.expect("phase")["phase"] != "committing" {}
    second.expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_kept_file_that_may_not_be_read_stops_nothing() {
    assert_a_closed_kept_file_passes("update --listen 127.0.0.1:0");
}

#[test]
fn nor_does_it_stop_a_rewrite() {
    assert_a_closed_kept_file_passes("update --listen 127.0.0.1:0 --max-disk 5MiB");
}

fn assert_a_closed_kept_file_passes(update: &str) {
    if !crate::update_faults::can_run("unshare --user true") {
        return;
    }
    let launch = crate::updates::released("--open --keep added");
    let _origin = crate::updates::origin(&launch, "");
    launch.write("game/added", "my settings");
    let closed = std::os::unix::fs::PermissionsExt::from_mode(0o000);
    std::fs::set_permissions(launch.path("game/added"), closed).unwrap();
    for command in ["status", update, "verify"] {
        let line =
            launch.command(&format!("{command} {} --install game", crate::updates::MANIFEST));
        let unprivileged = ["unshare", "--map-user=1000", "--map-group=1000"];
        crate::update_faults::under(&unprivileged, &line).expect_success();
    }
}

/// Updates as an ordinary user, once this script of root's has run in the game. Gives the exit code, and what
/// `installed` then says.
fn update_after(script: &str) -> Option<(Option<i32>, String)> {
    let player = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"];
    crate::update_faults::can_run(&format!("{} true", player.join(" "))).then_some(())?;
    let launch = crate::updates::released("--open");
    for folder in ["v1/saves", "v2/saves", "v1/event/empty"] {
        std::fs::create_dir_all(launch.path(folder)).unwrap();
    }
    crate::updates::release_both(&launch);
    let _origin = crate::updates::origin(&launch, "--also pub1/public");
    // The program may lie where that user cannot reach it.
    std::fs::copy(launch.command("").get_program(), launch.path("patchswarm")).unwrap();
    let shell = |line: &str| {
        let mut command = std::process::Command::new("sh");
        assert!(
            command.args(["-c", line]).current_dir(launch.path("")).status().unwrap().success()
        );
    };
    let run = |line: &str| {
        let mut command = std::process::Command::new(player[0]);
        command.args(&player[1..]).arg("./patchswarm").args(line.split(' '));
        command.current_dir(launch.path("")).output().unwrap()
    };
    let update = |from| run(&format!("update {from} --install new --listen 127.0.0.1:0")).status;
    shell("chmod 777 . && chmod -R a+rX pub1 pub2");
    assert!(update("pub1/public/release.manifest").success());
    shell(&format!("cd new && {script}"));
    let code = update(crate::updates::MANIFEST).code();
    let said = run("installed --install new --json").stdout;
    let said: serde_json::Value =
        serde_json::from_slice(said.split(|&it| it == b'\n').next()?).unwrap();
    Some((code, format!("{} {}", said["version"], said["condition"]).replace('"', "")))
}

#[test]
fn what_belongs_to_another_account_leaves_no_game_half_updated() {
    for (script, code, game) in [
        ("chown root saves && chmod 700 saves", 0, "v2 ready"),
        ("chown -R root event && chmod 1777 event", 0, "v2 ready"),
        ("chown -R root data && chmod 1777 data", 5, "v1 ready"),
        ("chown root dropped && chmod 600 dropped && ln dropped ../backup", 1, "v1 ready"),
    ] {
        let Some(ended) = update_after(script) else { return };
        assert_eq!(ended, (Some(code), game.into()), "after {script}");
    }
}
