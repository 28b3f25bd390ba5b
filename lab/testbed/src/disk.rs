//! Faults of a peer's disk: wipes, rollbacks and rot.

mod rot;

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use patchswarm_scenario::RunFolder;

pub(crate) use rot::Target;

/// The one file of a state folder that every fault spares.
pub(crate) const IDENTITY_FILE: &str = "identity.key";

/// The files of one peer that faults can reach. Its record is not among them.
pub(crate) struct Disk {
    /// Where the harness keeps its own files about the peer.
    pub(crate) home: PathBuf,
    pub(crate) state: PathBuf,
    pub(crate) output: PathBuf,
    /// What an origin or seeder serves. It was not downloaded, so only rot touches it.
    pub(crate) source: Option<PathBuf>,
}

impl Disk {
    /// Deletes all but the identity.
    pub(crate) fn wipe(&self) -> io::Result<()> {
        // The checker must still be able to verify the expulsions so far.
        copy_tree(&self.state.join("evidence"), &self.home.join(RunFolder::ERASED_EVIDENCE))?;
        let state = fs::read_dir(&self.state)?.map(|entry| entry.map(|entry| entry.path()));
        for path in state.chain([Ok(self.partial()), Ok(self.output.clone())]) {
            let path = path?;
            if path.is_dir() {
                fs::remove_dir_all(path)?;
            } else if !path.ends_with(IDENTITY_FILE) {
                unless_missing(fs::remove_file(path))?;
            }
        }
        Ok(())
    }

    /// Copies the disk while the peer runs, as a backup program would.
    pub(crate) fn snapshot(&self, number: usize) -> io::Result<()> {
        let folder = self.snapshot_folder(number);
        fs::create_dir(&folder)?;
        let [state, partial, output] = self.parts(&folder);
        copy_tree(&state.0, &state.1)?;
        // If the download is renamed meanwhile, the copy holds one of the two, never both.
        if unless_missing(fs::copy(partial.0, partial.1))?.is_none() {
            unless_missing(snapshot_output(&output.0, &output.1))?;
        }
        Ok(())
    }

    /// Puts a snapshot in the disk's place. A saved output is written over, so nobody may be
    /// hashing it.
    pub(crate) fn roll_back(&self, number: usize) -> io::Result<()> {
        let folder = self.snapshot_folder(number);
        self.wipe()?;
        fs::remove_dir_all(&self.state)?;
        unless_missing(restore_output(&folder.join("output")))?;
        for (live, copy) in self.parts(&folder) {
            unless_missing(fs::rename(copy, live))?;
        }
        fs::remove_dir(folder)
    }

    /// The stored patch, if there is one yet. The download is tried first, so a renaming hides nothing.
    pub(crate) fn target(&self) -> io::Result<Option<Target>> {
        let places = self.source.clone().into_iter().chain([self.partial(), self.output.clone()]);
        let open = |path: PathBuf| unless_missing(Target::open(&path, &self.output));
        places.map(open).find_map(Result::transpose).transpose()
    }

    fn partial(&self) -> PathBuf {
        self.output.with_added_extension("partial")
    }

    fn snapshot_folder(&self, number: usize) -> PathBuf {
        self.output.with_file_name(format!("snapshot-{number}"))
    }

    /// Each live path, and its place in a snapshot.
    fn parts(&self, snapshot: &Path) -> [(PathBuf, PathBuf); 3] {
        [
            (self.state.clone(), "state"),
            (self.partial(), "partial"),
            (self.output.clone(), "output"),
        ]
        .map(|(live, name)| (live, snapshot.join(name)))
    }
}

/// A running peer makes and removes files as it likes.
pub(crate) fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// A disk that rolls back gives a file its old number and time with its old bytes, so a link keeps
/// the file itself beside the copy.
fn snapshot_output(live: &Path, copy: &Path) -> io::Result<()> {
    let modified = fs::metadata(live)?.modified()?;
    fs::hard_link(live, copy.with_added_extension("link"))?;
    fs::copy(copy.with_added_extension("link"), copy)?;
    File::open(copy)?.set_modified(modified)
}

fn restore_output(copy: &Path) -> io::Result<()> {
    let (link, modified) = (copy.with_added_extension("link"), fs::metadata(copy)?.modified()?);
    fs::copy(copy, &link)?;
    File::open(&link)?.set_modified(modified)?;
    fs::rename(link, copy)
}

fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return unless_missing(fs::copy(from, to)).map(drop);
    }
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        copy_tree(&entry.path(), &to.join(entry.file_name()))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn downloading(home: &Path) -> Disk {
        let (state, output) = (home.join("state"), home.join("output"));
        let disk = Disk { home: home.into(), state, output, source: None };
        fs::create_dir_all(disk.state.join("evidence")).unwrap();
        fs::write(disk.state.join(IDENTITY_FILE), "key").unwrap();
        fs::write(disk.state.join("evidence/early"), "proof").unwrap();
        fs::write(disk.partial(), "half").unwrap();
        disk
    }

    #[test]
    fn a_wipe_leaves_only_the_identity() {
        let home = tempfile::tempdir().unwrap();
        let disk = downloading(home.path());
        disk.wipe().unwrap();
        assert_eq!(fs::read_dir(&disk.state).unwrap().count(), 1);
        assert!(disk.state.join(IDENTITY_FILE).exists() && !disk.partial().exists());
        assert!(disk.home.join(RunFolder::ERASED_EVIDENCE).join("early").exists());
    }

    #[test]
    fn a_rollback_undoes_a_save() {
        let home = tempfile::tempdir().unwrap();
        let disk = downloading(home.path());
        disk.snapshot(3).unwrap();
        fs::write(disk.state.join("evidence/late"), "proof").unwrap();
        fs::write(disk.partial(), "whole").unwrap();
        fs::rename(disk.partial(), &disk.output).unwrap();
        disk.roll_back(3).unwrap();
        assert_eq!(fs::read(disk.partial()).unwrap(), b"half");
        assert!(disk.state.join("evidence/early").exists());
        assert!(!disk.state.join("evidence/late").exists() && !disk.output.exists());
    }

    #[test]
    fn rot_is_aimed_at_the_download_and_then_at_the_output() {
        let home = tempfile::tempdir().unwrap();
        let disk = downloading(home.path());
        let aim = || disk.target().unwrap().map(|target| target.was_output);
        assert_eq!(aim(), Some(false));
        fs::rename(disk.partial(), &disk.output).unwrap();
        assert_eq!(aim(), Some(true));
        disk.wipe().unwrap();
        assert_eq!(aim(), None);
    }
}
