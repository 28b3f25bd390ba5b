//! A build on the studio's disk.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_trust::Digest;
use rayon::prelude::*;

use super::Progress;
use crate::format::{Build, Entry, Kind, OWN_FOLDER, Piece, link_objection};
use crate::{Error, platform};

/// A folder that has been listed, but whose files have not been read.
pub(super) struct Unhashed {
    root: PathBuf,
    entries: Vec<Entry>,
}

pub(super) struct Tree {
    root: PathBuf,
    pub(super) build: Build,
    /// Where each entry starts, with the files end to end.
    starts: Vec<u64>,
}

impl Unhashed {
    /// Names everything that cannot be released at once. The updater's own folder is left out, so
    /// that an install can serve as an old build.
    pub(super) fn list(root: &Path) -> Result<Self, Error> {
        let (mut entries, mut refused, mut unread) = (Vec::new(), Vec::new(), vec![String::new()]);
        while let Some(prefix) = unread.pop() {
            let folder = root.join(&prefix);
            for child in fs::read_dir(&folder).to("read", &folder)? {
                let child = child.to("read", &folder)?;
                let path = prefix.clone() + &child.file_name().to_string_lossy();
                match kind_of(&child, &path)? {
                    _ if path == OWN_FOLDER => {}
                    Err(reason) => refused.push(format!("{path} {reason}")),
                    Ok(kind) => {
                        unread.extend((kind == Kind::Folder).then(|| format!("{path}/")));
                        entries.push(Entry { path, kind });
                    }
                }
            }
        }
        if !refused.is_empty() {
            refused.sort();
            return Err(Error::Unreleasable { build: root.into(), reasons: refused });
        }
        entries.sort_by(|a, b| a.path.cmp(&b.path));
        Ok(Self { root: root.into(), entries })
    }

    pub(super) fn size(&self) -> u64 {
        self.entries.iter().map(Entry::size).sum()
    }

    pub(super) fn hash(mut self, piece_len: u32, progress: &Progress) -> Result<Tree, Error> {
        let step = u64::from(piece_len);
        self.entries.par_iter_mut().try_for_each(|Entry { path, kind }| {
            let Kind::File { len, pieces, .. } = kind else { return Ok(()) };
            let hash = |place: u64| {
                let mut bytes = vec![0; step.min(*len - place * step) as usize];
                read_at(&self.root.join(&path), place * step, &mut bytes)?;
                progress.add(bytes.len() as u64);
                Ok(Digest::of(&bytes))
            };
            let hashes: Result<_, Error> =
                (0..len.div_ceil(step)).into_par_iter().map(hash).collect();
            hashes.map(|hashes| *pieces = hashes)
        })?;
        let starts = self.entries.iter().scan(0, |end, entry| {
            *end += entry.size();
            Some(*end - entry.size())
        });
        let starts = starts.collect();
        let build = Build::new(self.entries.into_iter().map(Arc::new).collect(), piece_len);
        let build = build.map_err(|reason| Error::Unreleasable {
            build: self.root.clone(),
            reasons: vec![reason.to_string()],
        })?;
        Ok(Tree { root: self.root, build, starts })
    }
}

impl Tree {
    /// Only what was listed at the start has been read, and some of that only once. So a file that
    /// was still being copied would be released cut short, or with zeros for its end.
    pub(super) fn check_unchanged(&self, progress: &Progress) -> Result<(), Error> {
        let now = Unhashed::list(&self.root)?.hash(self.build.piece_len(), progress)?.build;
        let differs = |one: &Build, other: &Build| {
            let entry = one.entries().iter().find(|it| other.find(&it.path) != Some(it))?;
            Some(self.root.join(&entry.path))
        };
        let changed = differs(&now, &self.build).or_else(|| differs(&self.build, &now));
        changed.map_or(Ok(()), |path| Err(Error::BuildChanged(path)))
    }

    /// Where the file at `path` lies, with the files end to end.
    pub(super) fn range_of(&self, path: &str) -> Option<Range<u64>> {
        let entries = self.build.entries();
        let place = entries.binary_search_by(|entry| entry.path.as_str().cmp(path)).ok()?;
        Some(self.starts[place]..self.starts[place] + entries[place].size())
    }

    /// These ranges of the files, end to end.
    pub(super) fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<u8>, Error> {
        let mut bytes = vec![0; ranges.iter().map(|it| (it.end - it.start) as usize).sum()];
        let mut unfilled = &mut bytes[..];
        for Range { mut start, end } in ranges.iter().cloned() {
            while start < end {
                let place = self.starts.partition_point(|&it| it <= start) - 1;
                let (entry, offset) = (&self.build.entries()[place], start - self.starts[place]);
                let len = (end - start).min(entry.size() - offset);
                let part = unfilled.split_off_mut(..len as usize).expect("sized by the ranges");
                read_at(&self.root.join(&entry.path), offset, part)?;
                start += len;
            }
        }
        Ok(bytes)
    }

    /// These pieces, end to end, if they are still what was hashed.
    pub(super) fn read_pieces(&self, pieces: &[Piece]) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::with_capacity(pieces.iter().map(|piece| piece.len as usize).sum());
        for piece in pieces {
            let (start, entry) = (bytes.len(), &self.build.entries()[piece.entry]);
            let path = self.root.join(&entry.path);
            bytes.resize(start + piece.len as usize, 0);
            read_at(&path, piece.offset, &mut bytes[start..])?;
            if Digest::of(&bytes[start..]) != piece.hash {
                return Err(Error::BuildChanged(path));
            }
        }
        Ok(bytes)
    }
}

/// The inner error ends a sentence about the path.
fn kind_of(child: &fs::DirEntry, path: &str) -> Result<Result<Kind, &'static str>, Error> {
    let metadata = child.metadata().to("read", &child.path())?;
    Ok(if child.file_name().to_str().is_none() {
        Err("has a name that is not Unicode")
    } else if metadata.is_symlink() {
        let target = platform::link_target(&child.path()).to("read", &child.path())?;
        link_objection(path, &target).map_or(Ok(Kind::Link { target }), Err)
    } else if metadata.is_dir() {
        Ok(Kind::Folder)
    } else if metadata.is_file() {
        let executable = files::is_executable(&metadata).unwrap_or(false);
        Ok(Kind::File { len: metadata.len(), executable, pieces: Vec::new() })
    } else {
        Err("is not a file, a folder or a link")
    })
}

fn read_at(path: &Path, offset: u64, bytes: &mut [u8]) -> Result<(), Error> {
    let mut file = File::open(path).to("read", path)?;
    Ok(file.seek(SeekFrom::Start(offset)).and_then(|_| file.read_exact(bytes)).to("read", path)?)
}
