//! A server of several patches has a state folder for each, and the operator may change which is whose.

use std::fs;
use std::path::Path;

use patchswarm_trust::{Manifest, PatchId};
use serde::de::IgnoredAny;

use super::{Labelled, lock, parking};
use crate::files::{self, FileContext, Place};
use crate::{Error, platform};

/// Moves whatever the state folder `from` holds about this patch to `to`: its statements, its labels, its
/// culprits and their proofs. After a crash, the same call moves the rest.
pub fn move_records(from: &Path, to: &Path, manifest: &Manifest) -> Result<(), Error> {
    if !from.try_exists().to("read", from)? {
        return Ok(());
    }
    let ((_lock, from), (_other_lock, to)) = (lock(from.into())?, lock(to.into())?);
    let parked =
        parking::name_labels(&from, manifest.id()).and(parking::park_others(&to, manifest.id()));
    if let Err(error) = parked {
        tracing::warn!(%error, "the blocks of an unfinished repair will be fetched again");
    }
    move_files(&from, &to, manifest.id())?;
    move_files(&from.join("evidence"), &to.join("evidence"), manifest.id())
}

/// Keeps a second server from the state folder of one whose releases come and go, each with a folder of its own
/// in it. Fails if any peer uses the folder itself.
pub fn claim_state(top: &Path) -> Result<files::Lock, Error> {
    let (_lock, folder) = lock(top.into())?;
    files::Lock::take(folder.join("following"))?.ok_or_else(|| Error::StateInUse(top.into()))
}

/// For the state folder of a release that is no longer served. The release may come back, so its
/// statements, culprits and proofs stay. The folder goes if it has none.
pub fn retire_state(state: &Path) -> Result<(), Error> {
    /// The first words of the names of what a peer makes again, and of its journals.
    const PASSING: [&str; 8] =
        ["repair", "labels", "resume", "file", "paths", "identity", "ticket", "patchswarm"];
    const JOURNALS: [&str; 2] = ["culprits", "proofs"];
    let held = lock(state.into())?;
    for path in &files::children(state)? {
        if !files::is_file(path)? {
            continue;
        }
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let word = name.split(['.', '-']).next().unwrap_or_default();
        let is_blank = || files::read_small(path).is_ok_and(|it| it.iter().all(|&byte| byte == 0));
        if PASSING.contains(&word) || (JOURNALS.contains(&word) && is_blank()) {
            fs::remove_file(path).to("delete", path)?;
        }
    }
    drop(held);
    fs::remove_dir(state.join("evidence")).ok();
    if let [lock] = &files::children(state)?[..] {
        fs::remove_file(lock).and_then(|()| fs::remove_dir(state)).to("delete", state)?;
    }
    Ok(())
}

fn move_files(from: &Place, to: &Place, patch: PatchId) -> Result<(), Error> {
    if !from.try_exists().to("read", from)? {
        return Ok(());
    }
    let mut last = None;
    for entry in fs::read_dir(&**from).to("list", from)? {
        let name = entry.to("list", from)?.file_name();
        let (old, new) = (from.join(&name), to.join(&name));
        // A file that is about the same patch in both is left in both.
        if is_about(&old, patch)? && !is_about(&new, patch)? {
            files::create_folder(to)?;
            old.replace(&new).to("move", &old)?;
            last = Some((old, new));
        }
    }
    last.map_or(Ok(()), |(old, new)| files::sync_folder_of(&new).and(files::sync_folder_of(&old)))
}

/// A file names its patch either in its name, or in its JSON.
fn is_about(path: &Path, patch: PatchId) -> Result<bool, Error> {
    if !path.try_exists().to("read", path)? {
        return Ok(false);
    }
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if !name.ends_with(".json") {
        let id = format!("{patch:.16}");
        return Ok(name.split('.').any(|part| part.starts_with(&id)));
    }
    // These are only hints, so one on a bad sector is as good as a damaged one.
    let json = match files::read_small(path).or_else(|_| files::read_small(path)) {
        Err(Error::File { reason, .. }) if platform::is_unreadable(&reason) => return Ok(false),
        json => json?,
    };
    let label = serde_json::from_slice::<Labelled<IgnoredAny>>(&json);
    Ok(label.is_ok_and(|label| label.patch == patch))
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::{Identity, Layout, Terms};

    use super::super::{Resume, State};
    use super::*;

    #[test]
    fn two_releases_that_change_places_keep_their_labels_and_notes() {
        let (key, folder) = (Identity::from_bytes(&[1; 32]), tempfile::tempdir().unwrap());
        let manifest = |release: u8| {
            let (layout, terms) = (Layout::new(1, 64).unwrap(), Terms::example(key.id()));
            Manifest::publish(&[release][..], layout, terms, &key).unwrap()
        };
        let [top, first, second] = ["top", "1", "2"].map(|it| folder.path().join(it));
        let mut moves = [(2, &second, &top), (1, &top, &first)];
        for (release, from, _) in moves {
            let (state, mut resume) =
                (State::open(&**from, &manifest(release)).unwrap(), Resume::default());
            resume.sent_bytes = release.into();
            state.keep_resume(&resume).unwrap();
            fs::write(&*state.labels(), [release]).unwrap();
        }
        for _ in 0..3 {
            for (release, from, to) in moves {
                move_records(from, to, &manifest(release)).unwrap();
            }
            for (release, _, to) in moves {
                let state = State::open(&**to, &manifest(release)).unwrap();
                assert_eq!(fs::read(&*state.labels()).unwrap(), [release]);
                assert_eq!(state.resume().sent_bytes, u64::from(release));
                state.keep_resume(&state.resume()).unwrap();
            }
            moves = moves.map(|(release, from, to)| (release, to, from));
        }
    }
}
