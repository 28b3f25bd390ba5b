//! `get --repair` of a folder whose executable bits it cannot, or must not, mend.

use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::{PermissionsExt, chown, symlink};

use crate::folders::{folder_launch, tree};
use crate::harness::{Launch, MIB, Process};
use crate::update_faults::{can_run, under};

/// The folder `out` is saved, and then a plain file in it is made executable.
fn with_a_wrong_bit() -> (Launch, Process) {
    let launch = folder_launch(MIB, "--open");
    let origin = launch.origin();
    launch.get("out", "").expect_success();
    fs::set_permissions(launch.path("out/data/world"), Permissions::from_mode(0o755)).unwrap();
    (launch, origin)
}

fn is_still_wrong(launch: &Launch) -> bool {
    fs::metadata(launch.path("out/data/world")).unwrap().permissions().mode() & 0o777 == 0o755
}

/// Every change of a mode meets the `fault`, or else only those of the file `only`.
fn repair_with(launch: &Launch, fault: &str, only: Option<&str>) -> Process {
    let get = launch.command("get pub/patch.manifest --output out --repair --listen 127.0.0.1:0");
    let inject = format!("inject=fchmod:{fault}");
    let only = only.map(|name| launch.path("").canonicalize().unwrap().join(name));
    let mut tracer = vec!["strace", "-fy", "-o", "trace", "-e", "trace=fchmod", "-e", &inject];
    tracer.extend(only.iter().flat_map(|path| ["-P", path.to_str().unwrap()]));
    under(&tracer, &get)
}

#[test]
fn a_repair_that_cannot_mend_a_mode_says_so() {
    if !can_run("strace true") {
        return;
    }
    let (launch, _origin) = with_a_wrong_bit();
    for _ in ["sound", "damaged"] {
        repair_with(&launch, "error=EPERM", Some("out/data/world")).expect_failure(5, "world");
        repair_with(&launch, "error=EIO", Some("out/data/world")).expect_failure(1, "world");
        assert!(is_still_wrong(&launch));
        launch.rot("out/data/world");
    }
}

#[test]
fn so_does_one_that_was_interrupted() {
    if !can_run("strace true") {
        return;
    }
    let (launch, _origin) = with_a_wrong_bit();
    fs::rename(launch.path("out"), launch.path("out.partial")).unwrap();
    launch.write("out.repairing", "");
    repair_with(&launch, "error=EPERM", Some("out.partial/data/world")).expect_failure(5, "world");
    launch.get("out", "--repair").expect_success();
    assert!(tree(&launch.path("out")) == tree(&launch.path("patch")));
}

/// One kind refuses every change, and another ignores it.
#[test]
fn on_a_disk_without_modes_a_repair_succeeds_and_touches_no_file() {
    if !can_run("strace true") {
        return;
    }
    let (launch, _origin) = with_a_wrong_bit();
    let before = tree(&launch.path("out"));
    for fault in ["error=EPERM", "error=ENOSYS", "retval=0"] {
        repair_with(&launch, fault, None).expect_success();
        assert!(!String::from_utf8(launch.read("trace")).unwrap().contains("world"), "{fault}");
        assert!(tree(&launch.path("out")) == before);
    }
}

#[test]
fn a_wrong_mode_behind_a_link_is_left_and_is_an_error() {
    let (launch, _origin) = with_a_wrong_bit();
    symlink("out", launch.path("link")).unwrap();
    launch.get("link", "--repair").expect_failure(5, "is a link");
    assert!(is_still_wrong(&launch));
    launch.get("out", "--repair").expect_success();
    launch.get("link", "--repair").expect_success();
}

#[test]
fn so_is_one_in_another_users_folder() {
    let (launch, _origin) = with_a_wrong_bit();
    if chown(launch.path("out"), Some(54321), None).is_err() {
        return writeln!(std::io::stderr(), "SKIPPED: only root can give a folder away").unwrap();
    }
    launch.get("out", "--repair").expect_failure(5, "another user");
    assert!(is_still_wrong(&launch));
}

#[test]
fn a_bit_that_is_set_on_an_output_that_was_there_is_synced_before_it_is_called_saved() {
    if !can_run("strace true") {
        return;
    }
    let (launch, _origin) = with_a_wrong_bit();
    fs::set_permissions(launch.path("out/bin/game"), Permissions::from_mode(0o644)).unwrap();
    let get = launch.command("get pub/patch.manifest --output out --listen 127.0.0.1:0");
    under(&["strace", "-fy", "-o", "trace", "-e", "fchmod,fsync"], &get).expect_success();
    let trace = String::from_utf8(launch.read("trace")).unwrap();
    let calls = Vec::from_iter(trace.lines().filter(|it| it.contains("/out/bin/game>")));
    assert!(calls.iter().any(|it| it.contains("fchmod(")), "{calls:?}");
    assert!(calls.last().unwrap().contains("fsync("), "{calls:?}");
}

#[test]
fn a_program_that_is_read_only_gets_its_bit_too() {
    let (launch, _origin) = with_a_wrong_bit();
    let game = launch.path("out/bin/game");
    fs::set_permissions(&game, Permissions::from_mode(0o444)).unwrap();
    let get = launch.command("get pub/patch.manifest --output out --listen 127.0.0.1:0");
    // Root would write to it all the same.
    let is_root = fs::File::options().write(true).open(&game).is_ok();
    match is_root && can_run("setpriv --bounding-set=-dac_override true") {
        true => under(&["setpriv", "--bounding-set=-dac_override"], &get).expect_success(),
        false => Process::spawn(get).expect_success(),
    }
    assert_eq!(fs::metadata(&game).unwrap().permissions().mode() & 0o777, 0o555);
}

#[test]
fn a_repair_that_cannot_give_a_program_its_bit_back_says_so() {
    if !can_run("strace true") {
        return;
    }
    let (launch, _origin) = with_a_wrong_bit();
    fs::set_permissions(launch.path("out/bin/game"), Permissions::from_mode(0o644)).unwrap();
    repair_with(&launch, "error=EPERM", Some("out/bin/game")).expect_failure(5, "game");
}
