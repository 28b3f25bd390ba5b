//! The note that lets an origin stay sure across a mere restart.
//!
//! A disk can be restored from a backup, so an origin does not believe its own. The note lies in the runtime folder,
//! which a reboot empties and no backup holds, and has the hash of the memory that the origin last saved while it was
//! sure. A disk that still has that memory has lost nothing.
//!
//! Which runtime folder a run has depends on its account and its variables, so it cannot replace another run's note.
//! Each run therefore leaves a mark in the one folder that all share, and a note is void once the others' marks change.

use std::env;
use std::path::{Path, PathBuf};

use patchswarm_trust::{Digest, GameId, PeerId};

use crate::Error;
use crate::files::{self, FileContext, Place};

/// Linux draws this anew at each boot. Other systems have no note.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Every account may list this and add to it, and a reboot empties it.
const SHARED_MEMORY: &str = "/dev/shm";

/// There is one for each origin's key and game, so a run with another state folder replaces it.
#[derive(Debug)]
pub(super) struct BootNote {
    place: Place,
    /// The boot, the other runs' marks and the state folder, which go into each hash.
    context: Vec<u8>,
}

impl BootNote {
    /// `None` if the system has no place for one.
    pub(super) fn find(origin: PeerId, game: GameId, state: &Path) -> Option<Self> {
        let boot = std::fs::read(BOOT_ID).ok()?;
        let name = format!("{origin:.32}-{game:.32}.sure");
        let places = runtime_folders().filter_map(|it| files::create_own_folder(it).ok());
        let place = places.map(|it| it.join(&name)).find(is_writable);
        let others = leave_a_mark(SHARED_MEMORY.as_ref(), &name, place.as_deref()).ok()?;
        Some(Self::at(place?, &[boot, others].concat(), state))
    }

    fn at(place: Place, boot: &[u8], state: &Path) -> Self {
        let state = std::path::absolute(state).unwrap_or_else(|_| state.into());
        Self { place, context: [boot, state.as_os_str().as_encoded_bytes(), b"\0"].concat() }
    }

    /// Whether the origin was sure of a memory with this digest, earlier in this boot.
    pub(super) fn names(&self, memory: Digest) -> bool {
        let note = files::read_own(&self.place).ok().flatten().unwrap_or_default();
        note.as_chunks().0.contains(&self.entry(memory))
    }

    /// While a memory is being saved, the note names both it and the last. If it cannot be written it is deleted,
    /// so that it never names a memory that is older than a receipt.
    pub(super) fn write(&self, memories: &[Digest]) -> Result<(), Error> {
        let note = Vec::from_iter(memories.iter().flat_map(|&it| self.entry(it)));
        files::write_whole(&self.place, &self.place.with_suffix(".new"), &note)
            .or_else(|_| files::remove_if_present(&self.place).to("delete", &self.place))
    }

    fn entry(&self, memory: Digest) -> [u8; 32] {
        Digest::of(&[&self.context[..], &memory.0].concat()).0
    }
}

/// Replaces the mark of the runs whose note of this `name` lies at `place`, and returns the names of all other marks.
fn leave_a_mark(folder: &Path, name: &str, place: Option<&Path>) -> Result<Vec<u8>, Error> {
    let place = Digest::of(place.map_or(&[], |it| it.as_os_str().as_encoded_bytes()));
    let any = format!("patchswarm-{name}-");
    let ours = format!("{any}{place:.16}-");
    let mut marks = files::children(folder)?;
    marks.sort();
    let mark = folder.join(format!("{ours}{:016x}", rand::random::<u64>()));
    std::fs::File::create_new(&mark).to("write", &mark)?;
    let mut others = Vec::new();
    for mark in &marks {
        match mark.file_name().and_then(|it| it.to_str()) {
            // One that stays only makes the others' notes void, as the new one does.
            Some(name) if name.starts_with(&ours) => _ = std::fs::remove_file(mark),
            Some(name) if name.starts_with(&any) => others.extend(name.as_bytes()),
            _ => {}
        }
    }
    Ok(others)
}

/// Root may have made the folder.
fn is_writable(note: &Place) -> bool {
    let trial = note.with_suffix(".trial");
    trial.open(files::Access::WriteOrCreate).is_ok() && trial.remove_file().is_ok()
}

/// A service's own, a logged-in user's, root's, and then one that any user may make.
fn runtime_folders() -> impl Iterator<Item = PathBuf> {
    let of_service = env::var_os("RUNTIME_DIRECTORY").and_then(|it| env::split_paths(&it).next());
    let of_user = env::var_os("XDG_RUNTIME_DIR").map(PathBuf::from);
    let named = of_service.into_iter().chain(of_user).chain(["/run".into()]);
    let named = named
        .filter(|it| it.is_absolute() && files::is_folder(it).unwrap_or(true))
        .map(|it| it.join("patchswarm"));
    named.chain(shared_memory())
}

#[cfg(unix)]
fn shared_memory() -> Option<PathBuf> {
    Some(format!("{SHARED_MEMORY}/patchswarm-{}", rustix::process::geteuid().as_raw()).into())
}

#[cfg(not(unix))]
fn shared_memory() -> Option<PathBuf> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_with_another_runtime_folder_changes_the_marks_and_a_restart_does_not() {
        let folder = tempfile::tempdir().unwrap();
        let start = |name, place: Option<&str>| {
            leave_a_mark(folder.path(), name, place.map(Path::new)).unwrap()
        };
        let mut before = start("ours", Some("/run"));
        for place in [Some("/home"), Some("/home"), None] {
            start("another", Some("/home"));
            assert_eq!(start("ours", Some("/run")), before);
            start("ours", place);
            assert_ne!(std::mem::replace(&mut before, start("ours", Some("/run"))), before);
        }
    }

    #[test]
    fn a_note_holds_for_one_memory_one_boot_and_one_state_folder() {
        let folder = tempfile::tempdir().unwrap();
        let note = |boot: &[u8], state: &str| {
            BootNote::at(folder.path().join("note").into(), boot, state.as_ref())
        };
        let [old, new] = [b"old", b"new"].map(|it| Digest::of(it));
        let ours = note(b"1", "state");
        assert!(!ours.names(old));
        ours.write(&[old, new]).unwrap();
        assert!(ours.names(old) && ours.names(new));
        ours.write(&[new]).unwrap();
        assert!(!ours.names(old) && note(b"1", "state").names(new));
        assert!(!note(b"2", "state").names(new) && !note(b"1", "other").names(new));
    }
}
