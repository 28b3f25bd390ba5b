//! `scripts/vendor`, which keeps vendor/ equal to the releases plus our patches.

use std::fs;
use std::io::{Write, stderr};
use std::path::Path;
use std::process::{Command, Output};

use crate::ROOT;

/// The script's status if it cannot download a release.
const NO_RELEASE: i32 = 3;

fn script(vendor: &Path, arguments: &[&str]) -> Output {
    let mut command = Command::new(format!("{ROOT}/scripts/vendor"));
    command.env("VENDOR", vendor).args(arguments).output().unwrap()
}

fn assert_succeeded(output: &Output) {
    let [out, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{out}{errors}");
}

#[test]
fn the_libraries_are_their_releases_plus_the_series_and_an_edit_shows_until_it_is_recorded() {
    let ours = Path::new(ROOT).join("vendor");
    let checked = script(&ours, &["check"]);
    if checked.status.code() == Some(NO_RELEASE) {
        // The test harness would hide `eprintln`.
        return stderr().write_all(b"SKIPPED: cargo cannot download the releases\n").unwrap();
    }
    assert_succeeded(&checked);

    let folder = tempfile::tempdir().unwrap();
    assert!(Command::new("cp").arg("-r").arg(ours).arg(folder.path()).status().unwrap().success());
    let copy = folder.path().join("vendor");
    let file = copy.join("noq/src/lib.rs");
    let edited = fs::read_to_string(&file).unwrap() + "// An edit.\n";
    fs::write(&file, &edited).unwrap();
    assert_eq!(script(&copy, &["check"]).status.code(), Some(1));

    assert_succeeded(&script(&copy, &["refresh", "contain-panics"]));
    fs::remove_file(&file).unwrap();
    assert_succeeded(&script(&copy, &["rebuild"]));
    assert_eq!(fs::read_to_string(&file).unwrap(), edited);
}
