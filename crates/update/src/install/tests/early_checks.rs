//! What is hashed while the download ends need not be read again, unless anybody has touched it.

use std::process::Command;
use std::time::{Duration, SystemTime};

use super::outcomes::flip;
use super::*;
use crate::Phase;
use crate::install::context::Install;
use crate::install::disk::Change;
use crate::install::early_check::EarlyCheck;
use crate::install::planner::Goal;
use crate::install::scan::{Earlier, Presume};

const LEN: usize = 3 * PIECE + 5;

/// The bytes that the next scan reads, and whether it finds the game's one file right. That was hashed early, in
/// its place or in the stage, and then `meddle` had its path.
fn after(is_staged: bool, meddle: impl FnOnce(&Path, &Pace)) -> (u64, bool) {
    patchswarm_runtime::watch_downloads();
    let (made, player) = (release(&tree([("pak", file(1, LEN))]), &[]), Player::with(&Tree::new()));
    let mut disk = Disk::new(player.root()).unwrap();
    disk.early_check_min = 0;
    let path = if is_staged { disk.staged("pak") } else { disk.listed("pak") };
    fs::create_dir_all(disk.stage()).unwrap();
    fs::write(&path, noise(1, LEN)).unwrap();
    File::open(&path).unwrap().set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
    let read = Arc::new(Mutex::new(0));
    let told = read.clone();
    let tell = move |report| {
        if let Report::Phase { phase: Phase::Checking, total_bytes, .. } = report {
            *told.lock().unwrap() = total_bytes;
        }
    };
    let (pace, build) =
        (Pace::new(Controls::default(), Arc::new(tell)), &made.release.index().build);
    let install =
        Install::open(&disk, &pace, &made.release, &player.wishes, Goal::INSTALL).unwrap();
    let first = install.scan_for(build).unwrap();
    let check = EarlyCheck::new(&disk, build, &first, false).unwrap();
    check.reads.with(|hashes, now| {
        hashes.finish(0, now);
        hashes.note_progress(now, 1);
    });
    check.read_due(&|| false);
    meddle(&path, &pace);
    let checked = check.finish(&first).unwrap();
    let scan =
        install.scan(Presume::Nothing, Earlier { last: None, early: Some(&checked) }).unwrap();
    let entry = &build.entries()[0];
    (*read.lock().unwrap(), scan.has(entry) || scan.has_staged([entry]))
}

fn as_another_program(script: &str, path: &Path) {
    assert!(Command::new("sh").args(["-c", script, "sh"]).arg(path).status().unwrap().success());
}

#[test]
fn what_was_checked_early_is_not_read_again() {
    assert_eq!(after(false, |_, _| ()), (0, true));
    let is_watched = patchswarm_runtime::files::Watch::new().is_some();
    assert_eq!(after(true, |_, _| ()), (if is_watched { 0 } else { LEN as u64 }, true));
}

#[test]
fn a_write_after_an_early_check_is_found_though_the_time_is_put_back() {
    let script = r#"cp -p "$1" "$1.old"; printf rot | dd of="$1" conv=notrunc 2>/dev/null; touch -r "$1.old" "$1"; rm "$1.old""#;
    for is_staged in [false, true] {
        assert_eq!(
            after(is_staged, |path, _| as_another_program(script, path)),
            (LEN as u64, false)
        );
    }
    assert_eq!(after(false, |path, _| flip(path, PIECE)), (LEN as u64, false));
}

#[test]
fn an_update_that_checks_early_ends_with_the_right_game() {
    patchswarm_runtime::watch_downloads();
    let ((old, new), slow) = (versions(), Duration::from_millis(150));
    let (made, mut player) = (release(&new, &[&old]), Player::with(&Tree::new()));
    player.update(&release(&old, &[])).unwrap();
    player.early_check_min = 0;
    player.gate = Some(Box::new(move |change, _| {
        std::thread::sleep(if change == Change::Write { slow } else { Duration::ZERO });
        Ok(())
    }));
    player.update(&made).unwrap();
    player.assert_holds(&[&new]);
}
