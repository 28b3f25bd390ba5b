//! A build on the studio's disk.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use patchswarm_runtime::files::FileContext;
use patchswarm_runtime::listing;
use patchswarm_trust::Digest;
use rayon::prelude::*;

use super::listing::{Lister, Unhashed};
use super::{Progress, name_of};
use crate::Error;
use crate::format::{Build, Cuts, Cutter, Entry, Kind, Piece};

pub(super) struct Tree {
    /// For people.
    pub(super) name: String,
    /// Empty for a release's build, which is read only by its `extents`.
    root: PathBuf,
    pub(super) build: Build,
    /// What it was given, if its record or the last release tells. `build` is the part of that which
    /// is still intact.
    pub(super) recorded: Option<Build>,
    /// Where each entry starts, with the files end to end.
    starts: Vec<u64>,
    extents: Vec<Extent>,
}

/// Where the bytes of a build lie, from `start` to that of the next extent.
pub(super) struct Extent {
    /// With the build's files end to end.
    pub(super) start: u64,
    /// A file and an offset in it, unless the bytes are not to be had.
    pub(super) place: Option<(Arc<Path>, u64)>,
}

impl Unhashed {
    /// A folder with no record that holds every file of the `last` release is a copy of that, and
    /// whatever else it holds is a tester's.
    pub(super) fn hash_old(
        self,
        last: Option<&Build>,
        piece_len: u32,
        progress: &Progress,
    ) -> Result<Tree, Error> {
        let tree = self.hash(piece_len, progress)?;
        let Some(last) = last.filter(|it| tree.recorded.is_none() && it.size() > 0) else {
            return Ok(tree);
        };
        let leaves = |build: &Build| {
            Vec::from_iter(build.entries().iter().filter(|it| it.kind != Kind::Folder).cloned())
        };
        let (mut strays, released) = (leaves(&tree.build), leaves(last));
        strays.retain(|entry| last.find(&entry.path).is_none());
        let fits = |it: &Arc<Entry>| tree.build.find(&it.path).map(Entry::size) == Some(it.size());
        if strays.is_empty() || !released.iter().all(fits) {
            return Ok(tree);
        }
        let entries = tree.build.entries().iter().map(|entry| Entry::clone(entry)).collect();
        let copy = Self { root: tree.root.clone(), entries, ..Self::default() };
        let copy = copy.hash_as(Some(last.clone()), piece_len, &Progress::silent())?;
        if leaves(&copy.build).len() < released.len() {
            return Ok(tree);
        }
        tracing::warn!(
            "{} is a copy of the last release with {} other file(s), such as {}; they are left out",
            tree.root.display(),
            strays.len(),
            strays[0].path
        );
        Ok(copy)
    }

    pub(super) fn hash(mut self, piece_len: u32, progress: &Progress) -> Result<Tree, Error> {
        let recorded = self.record.take().map(|(_, build)| build);
        self.hash_as(recorded, piece_len, progress)
    }

    fn hash_as(
        mut self,
        recorded: Option<Build>,
        piece_len: u32,
        progress: &Progress,
    ) -> Result<Tree, Error> {
        if let Some(recorded) = &recorded {
            self.hash_files(recorded.piece_len(), progress)?;
            self.keep_only_what_matches(recorded);
        }
        match &recorded {
            None => self.hash_files(piece_len, progress)?,
            Some(recorded) if recorded.piece_len() == piece_len => {}
            Some(_) => self.hash_files(piece_len, &Progress::silent())?,
        }
        let build = Build::new(self.entries.into_iter().map(Arc::new).collect(), piece_len);
        let build = build.map_err(|reason| Error::Unreleasable {
            build: self.root.clone(),
            reasons: vec![reason.to_string()],
        })?;
        Ok(Tree { recorded, ..Tree::in_folder(self.root, build) })
    }

    fn hash_files(&mut self, piece_len: u32, progress: &Progress) -> Result<(), Error> {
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
        })
    }

    /// No player has what the game or a tester has rewritten here, so a delta must not read it.
    fn keep_only_what_matches(&mut self, recorded: &Build) {
        let as_recorded = |found: &Entry| {
            let entry = recorded.find(&found.path)?;
            let is_same = match (&found.kind, &entry.kind) {
                (Kind::File { .. }, Kind::File { .. }) => found.hashes() == entry.hashes(),
                (found, recorded) => found == recorded,
            };
            is_same.then(|| entry.clone())
        };
        self.entries = self.entries.iter().filter_map(as_recorded).collect();
    }
}

impl Tree {
    /// The folder `root`, which has been found to hold this build.
    pub(super) fn in_folder(root: PathBuf, build: Build) -> Self {
        let starts = starts(&build);
        let extent = |(entry, &start): (&Arc<Entry>, &u64)| Extent {
            start,
            place: Some((root.join(&entry.path).into(), 0)),
        };
        let extents = build.entries().iter().zip(&starts).map(extent).collect();
        Self { name: name_of(&root), root, build, recorded: None, starts, extents }
    }

    pub(super) fn of_release(name: &str, build: &Build, extents: Vec<Extent>) -> Self {
        let (starts, recorded) = (starts(build), Some(build.clone()));
        Self {
            name: name.into(),
            root: PathBuf::new(),
            build: build.clone(),
            recorded,
            starts,
            extents,
        }
    }

    /// A line for each file that holds a secret key, or one of the `tokens`.
    pub(super) fn keys_inside(
        &self,
        tokens: &[String],
        progress: &Progress,
    ) -> Result<Vec<String>, Error> {
        let search = |file: &Arc<Entry>| {
            let found = listing::key_inside(&self.root.join(&file.path), &file.path, tokens);
            progress.add(file.size());
            found.transpose()
        };
        let files = self.build.entries().par_iter().filter(|it| it.size() > 0);
        Ok(files.filter_map(search).collect::<Result<_, _>>()?)
    }

    /// Adds the chunks of the files that `cuts` does not know.
    pub(super) fn cut(&self, cuts: &mut Cuts, progress: &Progress) -> Result<(), Error> {
        let cut = |(place, file): (usize, &Arc<Entry>)| {
            if file.hashes().len() <= 1 || cuts.get(file).is_some() {
                progress.add(file.size());
                return Ok(None);
            }
            let mut cutter = Cutter::new(self.build.piece_len());
            for piece in self.build.pieces_of(place) {
                cutter.add(&self.read_pieces(&[piece])?);
                progress.add(piece.len.into());
            }
            Ok(Some((place, cutter.finish())))
        };
        let files = self.build.entries().par_iter().enumerate().with_max_len(1);
        for (place, chunks) in
            files.map(cut).collect::<Result<Vec<_>, Error>>()?.into_iter().flatten()
        {
            cuts.insert(&self.build.entries()[place], chunks);
        }
        Ok(())
    }

    pub(super) fn file(&self, piece: &Piece) -> Arc<Path> {
        self.root.join(&self.build.entries()[piece.entry].path).into()
    }

    pub(super) fn written_at(&self, path: &str) -> Option<SystemTime> {
        self.root.join(path).symlink_metadata().and_then(|it| it.modified()).ok()
    }

    /// What the players of this build were given.
    pub(super) fn released(&self) -> &Build {
        self.recorded.as_ref().unwrap_or(&self.build)
    }

    /// Only what was listed at the start has been read, and some of that only once. So a file that
    /// was still being copied would be released cut short, or with zeros for its end.
    pub(super) fn check_unchanged(
        &self,
        lister: &Lister,
        progress: &Progress,
    ) -> Result<(), Error> {
        let now = lister.list_new(&self.root)?;
        super::refuse(&now.root, now.objections.clone())?;
        let now = Unhashed { record: None, ..now }.hash(self.build.piece_len(), progress)?.build;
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

    /// Whether all of this range of the files can be read.
    pub(super) fn has(&self, range: Range<u64>) -> bool {
        let first = self.extents.partition_point(|it| it.start <= range.start) - 1;
        self.extents[first..]
            .iter()
            .take_while(|it| it.start < range.end)
            .all(|it| it.place.is_some())
    }

    /// These ranges of the files, end to end, with zeros for what it does not [have](Self::has).
    pub(super) fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<u8>, Error> {
        let mut bytes = vec![0; ranges.iter().map(|it| (it.end - it.start) as usize).sum()];
        self.read_into(ranges.iter().cloned(), &mut bytes).map(|()| bytes)
    }

    fn read_into(
        &self,
        ranges: impl Iterator<Item = Range<u64>>,
        mut unfilled: &mut [u8],
    ) -> Result<(), Error> {
        for Range { mut start, end } in ranges {
            while start < end {
                let next = self.extents.partition_point(|it| it.start <= start);
                let extent = &self.extents[next - 1];
                let len = self.extents.get(next).map_or(end, |it| it.start.min(end)) - start;
                let part = unfilled.split_off_mut(..len as usize).expect("sized by the ranges");
                if let Some((path, offset)) = &extent.place {
                    read_at(path, offset + start - extent.start, part)?;
                }
                start += len;
            }
        }
        Ok(())
    }

    /// These pieces, end to end, if they are still what was hashed.
    pub(super) fn read_pieces(&self, pieces: &[Piece]) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::with_capacity(pieces.iter().map(|piece| piece.len as usize).sum());
        for piece in pieces {
            let (start, offset) = (bytes.len(), self.starts[piece.entry] + piece.offset);
            bytes.resize(start + piece.len as usize, 0);
            self.read_into(
                std::iter::once(offset..offset + u64::from(piece.len)),
                &mut bytes[start..],
            )?;
            if Digest::of(&bytes[start..]) != piece.hash {
                return Err(Error::BuildChanged(self.file(piece).to_path_buf()));
            }
        }
        Ok(bytes)
    }
}

fn starts(build: &Build) -> Vec<u64> {
    let start =
        |end: &mut u64, entry: &Arc<Entry>| Some(std::mem::replace(end, *end + entry.size()));
    build.entries().iter().scan(0, start).collect()
}

fn read_at(path: &Path, offset: u64, bytes: &mut [u8]) -> Result<(), Error> {
    let mut file = File::open(path).to("read", path)?;
    Ok(file.seek(SeekFrom::Start(offset)).and_then(|_| file.read_exact(bytes)).to("read", path)?)
}
