//! A hostile publisher's index and segments, and an update that is given such an index.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use patchswarm_trust::{Manifest, PatchKind};
use patchswarm_update::format::Index;
use patchswarm_update::format::segment::{self, Cover};
use patchswarm_update::{Error, Options, Recipe, Release, Updater, verify};

use crate::rig::{BLOCK_LEN, Launch, PUBLISHER, identity};
use crate::tagged;

static LAUNCH: LazyLock<Launch> = LazyLock::new(|| Launch::new(20_000, BLOCK_LEN, true));

/// No index of a few KiB can guess it, so no release lists it.
const SAVE: &str = "data/5e0c1b7f93a2-save";

pub fn run(input: &[u8]) {
    match input {
        [0, unpacked @ ..] => index(unpacked),
        [1, high, low, body @ ..] => {
            let len = usize::from(u16::from_be_bytes([*high, *low]));
            if let Ok(made) = segment::decode(body, &LAUNCH.bytes, len) {
                assert_eq!(made.len(), len);
            }
        }
        [2, old, new, made @ ..] => round_trip(made, usize::from(*old), usize::from(*new)),
        _ => {}
    }
}

fn index(unpacked: &[u8]) {
    let (packed, layout) = (zstd::bulk::compress(unpacked, 1).unwrap(), LAUNCH.manifest.layout());
    let Ok(index) = Index::from_bytes(&packed, layout) else { return };
    assert!(Index::from_bytes(&index.to_bytes(), layout).unwrap() == index);
    let (terms, publisher) = (LAUNCH.manifest.terms().clone(), identity(PUBLISHER));
    let kind = PatchKind::Release(&packed);
    let manifest =
        Manifest::sign(&LAUNCH.bytes[..], kind, [0; 16], layout.clone(), terms, &publisher);
    update(manifest.unwrap());
}

/// With no disk to use, it plans and then stops, unless it needs only folders, links and deletions.
fn update(manifest: Manifest) {
    let outer = tempfile::tempdir().unwrap();
    let install = outer.path().join("game");
    write_build(&install, 0);
    fs::write(install.join(SAVE), "mine").unwrap();
    let options = Options::new(manifest.clone(), install.clone());
    // No origin runs, and a refusal would leave the rest untried.
    let options = Options { disk_max: Some(0), unconfirmed: true, replace: true, ..options };
    match Updater::start(options).and_then(Updater::wait) {
        Ok(()) => assert_eq!(verify(&Release::new(manifest).unwrap(), &install).unwrap(), []),
        Err(Error::NoSpace { .. } | Error::InTheWay(_)) => {}
        Err(error) => panic!("{error}"),
    }
    assert_eq!(fs::read(install.join(SAVE)).unwrap(), b"mine");
    assert_eq!(fs::read_dir(outer.path()).unwrap().count(), 1, "it wrote outside the install");
    for entry in fs::read_dir(&install).unwrap().chain(fs::read_dir(install.join("data")).unwrap())
    {
        let target = entry.unwrap().path().canonicalize().unwrap_or_else(|_| install.clone());
        assert!(target.starts_with(&install), "a link leads to {target:?}");
    }
}

fn round_trip(made: &[u8], old: usize, new: usize) {
    let covers = [Cover { new: new.min(made.len()), old, len: made.len().saturating_sub(2 * new) }];
    let body = segment::encode(made, &LAUNCH.bytes, &covers, 1);
    assert!(segment::decode(&body, &LAUNCH.bytes, made.len()).unwrap() == made);
}

fn write_build(root: &Path, shift: usize) {
    fs::create_dir_all(root.join("data")).unwrap();
    fs::write(root.join("data/pak"), &LAUNCH.bytes[shift..][..5000]).unwrap();
    fs::write(root.join(format!("only-{shift}")), "").unwrap();
    std::os::unix::fs::symlink(format!("../only-{shift}"), root.join("data/link")).unwrap();
}

pub fn seeds() -> Vec<Vec<u8>> {
    let work = tempfile::tempdir().unwrap();
    let path = |name: &str| work.path().join(name);
    write_build(&path("old"), 0);
    write_build(&path("new"), 100);
    write_build(&path("relinked"), 0);
    std::os::unix::fs::symlink("data/pak", path("relinked/another")).unwrap();
    let index_of = |build: &str| {
        let recipe = Recipe {
            from: vec![path("old")],
            version: build.into(),
            number: 1,
            level: 1,
            block_len: Some(BLOCK_LEN),
            ..Recipe::new(path(build))
        };
        let (terms, publisher) = (LAUNCH.manifest.terms().clone(), identity(PUBLISHER));
        let release = recipe.make(&path("payloads"), terms, &publisher, &|_, _, _| ()).unwrap();
        let index = release.manifest().index().unwrap();
        Index::from_bytes(index, LAUNCH.manifest.layout()).expect("a seed must reach the update");
        tagged(0, zstd::decode_all(index).unwrap())
    };
    let mut made = LAUNCH.bytes[50..][..1024].to_vec();
    made.iter_mut().step_by(9).for_each(|byte| *byte ^= 1);
    let body = segment::encode(&made, &LAUNCH.bytes, &[Cover { new: 4, old: 54, len: 1000 }], 19);
    let segments =
        [tagged(1, [&[4, 0], &body[..]].concat()), tagged(2, [&[50, 0], &made[..]].concat())];
    ["new", "relinked"].map(index_of).into_iter().chain(segments).collect()
}
