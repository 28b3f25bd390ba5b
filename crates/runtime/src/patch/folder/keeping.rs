//! Looks over what a folder holds, and keeps what is not ours from being lost.

use std::fs::{File, Metadata};
use std::io;
use std::path::{Path, PathBuf};

use patchswarm_trust::{Entry, EntryKind};

use super::bytes::Piece;
use super::{PatchFolder, shape};
use crate::files::{self, FileContext};
use crate::patch::aside::{Aside, Span};
use crate::patch::storage::unrepairable;
use crate::{Error, platform};

impl PatchFolder {
    /// Shows `visit` each entry's place and what is there. Nothing is found through a link.
    pub(super) fn each_entry(
        &self,
        root: &Path,
        mut visit: impl FnMut(usize, &Path, Option<&Metadata>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut is_folder = vec![false; self.ends.len()];
        for (index, entry) in self.listing.entries().iter().enumerate() {
            let path = path_of(root, entry);
            let found = match self.parent(index).is_none_or(|parent| is_folder[parent]) {
                true => self.volume.open(|| path.symlink_metadata()).to("read", &path)?,
                false => None,
            };
            // A server goes on without its copy. A download would take that for an edit.
            if found.is_none() && self.lock.is_some() && self.volume.has_stayed_away() {
                return Err(Error::Moved(root.into()));
            }
            is_folder[index] = found.as_ref().is_some_and(Metadata::is_dir);
            visit(index, &path, found.as_ref())?;
        }
        Ok(())
    }

    /// The same for the listed files that are there.
    pub(super) fn each_file(
        &self,
        root: &Path,
        mut visit: impl FnMut(usize, &Path, &Metadata) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.each_entry(root, |index, path, found| {
            let is_listed_as_file = self.listing.entries()[index].kind != EntryKind::Folder;
            let file = found.filter(|found| is_listed_as_file && found.is_file());
            file.map_or(Ok(()), |file| visit(index, path, file))
        })
    }

    /// Fails if a repair could not open what is listed, or could not make, replace or set aside something in a folder.
    pub(super) fn check_folders(
        &self,
        root: &Path,
        is_written: impl Fn(usize, &Metadata) -> bool,
    ) -> Result<(), Error> {
        let check = |path: &Path, asked: io::Result<()>| asked.or_else(|it| unrepairable(path, it));
        let mut is_folder = vec![false; self.ends.len()];
        self.each_entry(root, |index, path, found| {
            let fits = found.is_some_and(|it| shape::is_a(it, self.listing.entries()[index].kind));
            let gets_a_new_name = match found {
                None => self.parent(index).is_none_or(|parent| is_folder[parent]),
                Some(file) if fits && file.is_file() && is_written(index, file) => {
                    platform::marks_at(path, file).to("read", path)?.names > 1
                }
                Some(_) => !fits,
            };
            if gets_a_new_name {
                let folder = files::folder_of(path);
                check(folder, platform::check_changeable(folder, found))?;
            }
            is_folder[index] = fits && found.is_some_and(Metadata::is_dir);
            match found.is_some_and(Metadata::is_dir) {
                // Nothing has opened an empty file yet.
                _ if fits => check(path, platform::check_readable(path)),
                // A folder that is moved to another is written to.
                true => check(path, platform::check_changeable(path, None)),
                false => Ok(()),
            }
        })
    }

    /// Takes away whatever the listing does not name, such as what an earlier patch left.
    pub(in crate::patch) fn set_strays_aside(&self) -> Result<(), Error> {
        let (root, mut unread) = (self.root(), vec![(PathBuf::new(), String::new())]);
        while let Some((folder, prefix)) = unread.pop() {
            let place = root.join(&folder);
            for (name, kind) in shape::children(&place).to("read", &place)? {
                let (path, name) = (format!("{prefix}{}", name.display()), folder.join(name));
                match self.listing.find(&path).map(|index| self.listing.entries()[index].kind) {
                    Some(EntryKind::Folder) if kind.is_dir() => unread.push((name, path + "/")),
                    Some(EntryKind::File { .. }) if kind.is_file() => {}
                    _ => self.aside.take(&root.join(&name), &name)?,
                }
            }
        }
        Ok(())
    }

    pub(super) fn copy_pieces(
        &self,
        offset: u64,
        bytes: &[u8],
        aside: &Aside,
    ) -> Result<(), Error> {
        for Piece { index, offset_in_file, in_range } in self.pieces(offset, bytes.len()) {
            let end = self.ends[index];
            let file = Span { disk: self, range: end - self.listing.entries()[index].size()..end };
            aside.keep(&self.name_of(index), file, offset_in_file, &bytes[in_range])?;
        }
        Ok(())
    }

    /// Copies each file that is longer than it should be, whole: it is no version of ours.
    pub(super) fn copy_long_files(&self, aside: &Aside) -> Result<(), Error> {
        self.each_file(&self.root(), |index, path, found| {
            if found.len() <= self.listing.entries()[index].size() {
                return Ok(());
            }
            let file = files::open_plain(path, File::options().read(true)).to("read", path)?;
            aside.copy(&self.name_of(index), 0, file).map(drop)
        })
    }

    pub(super) fn name_of(&self, index: usize) -> PathBuf {
        path_of(Path::new(""), &self.listing.entries()[index])
    }
}

/// For looking only. Name by name, since Windows' long paths do not take `/`.
fn path_of(root: &Path, entry: &Entry) -> PathBuf {
    let mut path = root.to_owned();
    path.extend(entry.path.split('/'));
    path
}

#[cfg(all(test, unix))]
mod tests {
    use std::sync::Arc;
    use std::{fs, thread};

    use patchswarm_trust::Listing;

    use super::*;
    use crate::files::{Lock, Place};
    use crate::patch::sectors::OUTAGE_PAUSE;

    /// Which entries a walk finds, if the volume goes away after the first.
    fn walk(comes_back: bool) -> Result<Vec<bool>, Error> {
        let top = tempfile::tempdir().unwrap();
        let [volume, away, out] = ["volume", "away", "volume/out"].map(|it| top.path().join(it));
        let entries = ["a", "b"].map(|name| {
            fs::create_dir_all(out.join(name)).unwrap();
            Entry { path: name.into(), kind: EntryKind::Folder }
        });
        let (root, listing) = (Place::root(&out).unwrap(), Listing::new(entries.into()).unwrap());
        let aside = Arc::new(Aside::beside(&root, None));
        let folder = PatchFolder::read_only(root, &listing.into(), Lock::on_folder(&out)?, &aside)?;
        let mut seen = Vec::new();
        thread::scope(|scope| {
            folder.each_entry(&out, |index, _, found| {
                seen.push(found.is_some());
                if index == 0 {
                    fs::rename(&volume, &away).unwrap();
                    scope.spawn(|| {
                        thread::sleep(OUTAGE_PAUSE);
                        comes_back.then(|| fs::rename(&away, &volume).unwrap())
                    });
                }
                Ok(())
            })
        })?;
        Ok(seen)
    }

    #[test]
    fn an_unmount_during_a_walk_makes_no_entry_seem_missing() {
        assert_eq!(walk(true).unwrap(), [true, true]);
        assert!(matches!(walk(false), Err(Error::Moved(_))));
    }
}
