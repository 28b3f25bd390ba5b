use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};

use patchswarm_trust::{Layout, Terms};
use tempfile::TempDir;

use super::*;
use crate::patch::tests::CLEAR;

/// Three generations of 2 KiB, the last one partly filled.
const SIZE: usize = 5000;

const NEVER: GiveUp = &|| false;

struct Bench {
    folder: TempDir,
    bytes: Vec<u8>,
    manifest: Manifest,
    identity: Identity,
}

impl Bench {
    fn new() -> Self {
        let bytes: Vec<u8> = (0..SIZE).map(|_| rand::random()).collect();
        let identity = Identity::from_bytes(&[1; 32]);
        let terms = Terms { open: true, ..Terms::example(identity.id()) };
        let layout = Layout::new(SIZE as u64, 64).unwrap();
        let manifest = Manifest::publish(&bytes[..], layout, terms, &identity).unwrap();
        Self { folder: TempDir::new().unwrap(), bytes, manifest, identity }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn open(&self, state: &str) -> Result<(Download, Found), Error> {
        let state = Arc::new(State::open(self.path(state), &self.manifest)?);
        Download::open(self.path("out"), false, &self.manifest, &self.identity, &state, NEVER)
            .map(Option::unwrap)
    }

    fn downloaded(&self) -> Download {
        let (download, _) = self.open("state").unwrap();
        download.patch.file.write(0, &self.bytes).unwrap();
        download
    }

    fn rot(&self, name: &str, offset: usize) {
        let mut file = File::options().write(true).open(self.path(name)).unwrap();
        file.seek(SeekFrom::Start(offset as u64)).unwrap();
        file.write_all(&[!self.bytes[offset]]).unwrap();
    }
}

#[test]
fn a_save_trims_the_file_and_renames_it() {
    let bench = Bench::new();
    let download = bench.downloaded();
    download.patch.file.write(SIZE as u64, b"slots reach past the end").unwrap();
    assert!(matches!(download.save(NEVER, CLEAR), Ok(Attempt::Saved(_))));
    assert_eq!(fs::read(bench.path("out")).unwrap(), bench.bytes);
    assert!(!bench.path("out.partial").exists());
}

/// The save asks whether to give up before each of its steps, which lets us strike between them.
#[test]
fn rot_at_any_step_of_a_save_never_reaches_the_output() {
    for step in 0.. {
        let (bench, steps) = (Bench::new(), AtomicUsize::new(0));
        let download = bench.downloaded();
        let attempt = download.save(
            &|| {
                if steps.fetch_add(1, Ordering::SeqCst) == step {
                    bench.rot("out.partial", 0);
                }
                false
            },
            CLEAR,
        );
        if steps.into_inner() <= step {
            return assert!(step > 4 && matches!(attempt, Ok(Attempt::Saved(_))));
        }
        assert!(matches!(attempt, Ok(Attempt::Damaged(damaged)) if damaged == [0]), "step {step}");
        assert!(!bench.path("out").exists());
    }
}

#[test]
fn a_save_that_is_called_off_at_any_step_leaves_no_output() {
    for step in 0.. {
        let (bench, steps) = (Bench::new(), AtomicUsize::new(0));
        let attempt =
            bench.downloaded().save(&|| steps.fetch_add(1, Ordering::SeqCst) >= step, CLEAR);
        if steps.into_inner() <= step {
            return assert!(step > 4 && matches!(attempt, Ok(Attempt::Saved(_))));
        }
        assert!(matches!(attempt, Ok(Attempt::Abandoned)), "step {step}");
        assert!(!bench.path("out").exists());
    }
}

#[test]
fn rot_just_after_the_rename_is_noticed_before_the_announcement() {
    let bench = Bench::new();
    let download = bench.downloaded();
    let Ok(Attempt::Saved(verified)) = download.save(NEVER, CLEAR) else { panic!("not saved") };
    bench.rot("out", 3000);
    assert!(!download.hand_over(verified).unwrap());
    download.unsave().unwrap();
    assert!(!bench.path("out").exists());
    assert!(matches!(download.save(NEVER, CLEAR), Ok(Attempt::Damaged(damaged)) if damaged == [1]));
}

#[test]
fn a_file_put_in_the_partials_place_is_not_renamed() {
    let bench = Bench::new();
    let download = bench.downloaded();
    fs::write(bench.path("other"), b"something else").unwrap();
    fs::rename(bench.path("other"), bench.path("out.partial")).unwrap();
    assert!(matches!(download.save(NEVER, CLEAR), Err(Error::Moved(_))));
    assert!(!bench.path("out").exists());
}

#[test]
fn a_rotten_output_is_taken_back_only_by_the_state_that_saved_it() {
    let bench = Bench::new();
    let download = bench.downloaded();
    let Ok(Attempt::Saved(verified)) = download.save(NEVER, CLEAR) else { panic!("not saved") };
    assert!(download.hand_over(verified).unwrap());
    assert!(matches!(download.unsave(), Err(Error::OutputChanged(_))));
    drop(download);
    assert!(matches!(bench.open("state"), Ok((_, Found::Output(_)))));
    let output = File::options().write(true).open(bench.path("out")).unwrap();
    let saved_at = output.metadata().unwrap().modified().unwrap();
    bench.rot("out", SIZE - 1);
    assert!(matches!(bench.open("state"), Err(Error::OutputChanged(_))));
    output.set_modified(saved_at).unwrap();
    assert!(matches!(bench.open("stranger"), Err(Error::OutputTaken(_))));
    assert!(bench.path("out").exists());
    assert!(matches!(bench.open("state"), Ok((_, Found::Leftovers))));
    assert!(!bench.path("out").exists());
}
