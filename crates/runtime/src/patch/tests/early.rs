//! A generation that is hashed before the save need not be read again, unless anybody may have written to it.

use std::io::Write;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

use patchswarm_protocol::store::Store;

use super::*;
use crate::patch::early::Voiding;

/// The file in which the first generation lies, and the patch: three generations in a file, and in a folder.
fn patches() -> [(&'static str, Published); 2] {
    let bytes = Vec::from_iter((0..5000).map(|at| (at % 251 + 1) as u8));
    let folder = Published::folder(&[("a", bytes[..3000].into()), ("b", bytes[3000..].into())]);
    [("game.partial", Published::file(bytes)), ("game.partial/a", folder)]
}

/// All has come, and the first generation has been hashed.
fn hashed_early(patch: &Published) -> (Home, Download) {
    crate::watch_downloads();
    let home = Home::new();
    let (download, _) = home.open(patch, false).unwrap();
    download.lent.write(0, &patch.bytes).unwrap();
    download.patch.early.with(|hashes, now| hashes.finish(0, now));
    download.patch.expect_the_end(1);
    download.patch.hash_early(NEVER);
    (home, download)
}

fn as_another_program(script: &str, path: &Path) {
    assert!(Command::new("sh").args(["-c", script, "sh"]).arg(path).status().unwrap().success());
}

const ROT: &str = r#"printf rot | dd of="$1" conv=notrunc 2>/dev/null"#;

#[track_caller]
fn assert_found_damaged(home: &Home, attempt: Result<Attempt, Error>) {
    assert!(matches!(&attempt, Ok(Attempt::Damaged(it)) if it.contains(&0)), "{attempt:?}");
    assert!(!home.path(GAME).exists());
}

#[test]
fn the_save_reads_only_what_has_no_early_hash() {
    crate::watch_downloads();
    if crate::files::Watch::new().is_none() {
        return std::io::stderr().write_all(b"SKIPPED: this system has no fanotify\n").unwrap();
    }
    for (_, patch) in patches() {
        let (home, mut download) = hashed_early(&patch);
        let reads = Arc::new(AtomicUsize::new(0));
        let counting = Counting(download.patch.file.clone(), reads.clone());
        let store = Store::new(
            patch.manifest.clone().into(),
            identity(),
            Arc::new(counting),
            &mut rand::rng(),
        );
        download.patch.store = Arc::new(store);
        assert!(matches!(download.save(NEVER, CLEAR), Ok(Attempt::Saved(_))));
        assert_eq!(reads.load(Ordering::SeqCst), 5000 - 2048);
        assert!(home.holds(&patch));
    }
}

struct Counting(Arc<dyn Disk>, Arc<AtomicUsize>);

impl Disk for Counting {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
        self.1.fetch_add(buffer.len(), Ordering::SeqCst);
        self.0.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        self.0.write(offset, bytes)
    }
}

#[test]
fn rot_at_any_step_after_an_early_hash_never_reaches_the_output() {
    for (name, patch) in patches() {
        for step in 0.. {
            let ((home, download), steps) = (hashed_early(&patch), AtomicUsize::new(0));
            let strike = || {
                if steps.fetch_add(1, Ordering::SeqCst) == step {
                    as_another_program(ROT, &home.path(name));
                }
                false
            };
            let attempt = download.save(&strike, CLEAR);
            if steps.into_inner() <= step {
                assert!(step > 4 && matches!(attempt, Ok(Attempt::Saved(_))));
                break;
            }
            assert_found_damaged(&home, attempt);
        }
    }
}

#[test]
fn our_own_later_writes_hide_nothing_that_another_program_has_done() {
    let cut_and_regrown = r#"truncate -s 0 "$1"; truncate -s 3000 "$1""#;
    let replaced = r#"head -c 3000 /dev/zero >"$1.new"; mv "$1.new" "$1""#;
    for (name, patch) in patches() {
        for script in [ROT, cut_and_regrown, replaced] {
            let (home, download) = hashed_early(&patch);
            as_another_program(script, &home.path(name));
            download.lent.write(2048, &patch.bytes[2048..]).unwrap();
            match download.save(NEVER, CLEAR) {
                Err(Error::Moved(_)) if script == replaced => {}
                attempt => assert_found_damaged(&home, attempt),
            }
        }
    }
}

/// The watch takes this process's writes for ours, so this one has no event, like one through a mapping.
#[test]
fn a_writer_that_is_still_there_has_everything_hashed_again() {
    for (name, patch) in patches() {
        let (home, download) = hashed_early(&patch);
        let writer = File::options().write(true).open(home.path(name)).unwrap();
        writer.write_all_at(b"rot", 0).unwrap();
        assert_found_damaged(&home, download.save(NEVER, CLEAR));
    }
}

#[test]
fn our_own_write_voids_the_hash_of_its_generation() {
    for (_, patch) in patches() {
        let (home, download) = hashed_early(&patch);
        let Patch { early, layout, .. } = download.patch.clone();
        Voiding { disk: download.lent.clone(), early, layout }.write(64, b"a coded block").unwrap();
        assert_found_damaged(&home, download.save(NEVER, CLEAR));
    }
}
