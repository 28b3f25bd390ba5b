//! The profile of an install that an earlier program has left. The archives are those of the command's tests.

use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

use patchswarm_runtime::Error::StoppedKey;
use patchswarm_trust::{ChangeId, Draft, EarlierChannel, Followed};

use super::*;
use crate::install::profile::Pin;
use crate::install::{Profile, fetched};
use crate::{Options, Parts};

/// Each program, and an install in its archive.
const INSTALLS: [(&str, &str); 5] = [
    ("1607d67b", "game"),
    ("f24b8f31", "following"),
    ("fea3be8c", "studio/game"),
    ("7b128498", "running/by-channel"),
    ("7b128498", "running/unlocked"),
];

fn unpacked(program: &str) -> TempDir {
    let (folder, here) = (scratch(), env!("CARGO_MANIFEST_DIR"));
    let archive = format!("{here}/../cli/tests/stored/{program}.tar.gz");
    let tar = Command::new("tar").args(["-xzf", &archive]).current_dir(&folder).status();
    assert!(tar.unwrap().success());
    folder
}

fn profile_of(install: &Path) -> Profile {
    Profile::read(&Disk::new(install).unwrap()).unwrap()
}

/// What an update makes of this earlier channel's live release, once the studio has imported just that file.
fn vet(install: &Path, channel: &Path, manifest: &Path, owner: &Path) -> Result<Manifest, Error> {
    let file = EarlierChannel::from_bytes(&fs::read(channel).unwrap()).unwrap();
    let manifest = Manifest::from_bytes(&fs::read(manifest).unwrap()).unwrap();
    assert_eq!(manifest.id(), file.live());
    let mut draft = Draft::new(file.game().clone(), ChangeId([1; 16]));
    draft.import_channel(file.name(), file.state());
    let ledger = draft.sign(&patchswarm_runtime::files::read_key(owner).unwrap(), 0).unwrap();
    let (name, location) = (file.name().into(), channel.into());
    let followed =
        Followed { name, location, hints: Vec::new(), manifest_at: Vec::new(), cohort: None };
    let manifest = manifest.of_product(file.game().product()).with_ledger(&ledger).0;
    let options = Options::new(manifest.following(followed), install.into());
    profile_of(install).vet(Some(&Disk::new(install).unwrap()), options.request())
}

#[test]
fn the_pin_the_handover_the_channel_the_parts_and_the_pre_load_carry_over() {
    let folder = unpacked("7b128498");
    let install = folder.path().join("running/by-channel");
    let (profile, release) = (profile_of(&install), crate::installed(&install).unwrap().unwrap());
    let [(_, new_key)] = profile.handovers[..] else { panic!("{:?}", profile.handovers) };
    assert!(profile.pin == Pin::Held(new_key));
    assert_eq!(profile.last.as_ref().unwrap().release, release.release);
    let arrival = profile.arrival_of(release.release).unwrap();
    assert_eq!(arrival.channel.as_deref(), Some("live.channel"));
    assert_eq!(profile.choice.parts, Parts::from("base"));
    let [preload] = &profile.fetched.all[..] else { panic!("one pre-load was fetched") };
    let home = Some("next.channel".to_owned());
    assert!(matches!(&preload.known, fetched::Known::Sealed { channel, .. } if *channel == home));
}

#[test]
fn a_retired_key_stays_retired() {
    let folder = unpacked("7b128498");
    let at = |name: &str| folder.path().join("running").join(name);
    let (stale, manifest) = (at("stale-www/live.channel"), at("r2/public/release.manifest"));
    let refusal = vet(&at("by-channel"), &stale, &manifest, &at("r1/publisher.key"));
    assert!(matches!(refusal, Err(Error::Runtime(StoppedKey(_)))), "{refusal:?}");
}

#[test]
fn an_import_of_an_older_channel_than_the_install_has_seen_is_refused() {
    for folder in ["f24b8f31", "fea3be8c", "7b128498"].map(unpacked) {
        let at = |name: &str| folder.path().join(name);
        let offer = |channel, out| {
            let manifest = at(&format!("{out}/public/release.manifest"));
            vet(&at("following"), &at(channel), &manifest, &at("r1/publisher.key"))
        };
        let older = offer("older-channel", "r1");
        assert!(matches!(older, Err(Error::OlderChannel { .. })), "{older:?}");
        offer("live.channel", "r2").unwrap();
    }
}

#[test]
fn a_migration_that_is_killed_at_any_change_loses_nothing_and_the_next_leaves_no_earlier_note() {
    for (program, name) in INSTALLS {
        for changes in 0.. {
            let folder = unpacked(program);
            let install = folder.path().join(name);
            let (mut disk, count) = (Disk::new(&install).unwrap(), AtomicUsize::new(0));
            let before = profile_of(&install);
            assert!(before != Profile::default());
            disk.gate = Some(Box::new(move |_, _| match count.fetch_add(1, Ordering::SeqCst) {
                made if made < changes => Ok(()),
                _ => Err(io::Error::other("killed")),
            }));
            let has_ended = before.clone().replace(&before, &disk).is_ok();
            let found = profile_of(&install);
            assert!(found == before, "{name} at {changes}");

            found.clone().replace(&found, &Disk::new(&install).unwrap()).unwrap();
            assert!(profile_of(&install) == before);
            let earlier = ["pin", "channels", "came-out", "choice", "fetched", "preload"];
            let notes = read_tree(&install.join(".patchswarm")).into_keys();
            let mut stems = notes.map(|note| note.trim_end_matches(".copy").to_owned());
            assert!(!stems.any(|it| earlier.contains(&&*it)));
            if has_ended {
                break;
            }
        }
    }
}
