//! Looks for the release's chunks where the hashes of pieces do not show them: in a file of an unknown
//! version, whose bytes may have moved, and between the holes of a file that is half staged.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::path::Path;

use patchswarm_runtime::files::FileContext;
use patchswarm_trust::Digest;

use super::found::{self, Found, FoundFile};
use super::pace::{Meter, Phase};
use super::reading;
use super::scan::Scan;
use crate::Error;
use crate::format::{Chunk, Cutter, Entry, Index, Piece, with_starts};

/// A chunk's place in a staged file that starts with this many zeros is taken for a hole.
const HOLE_LEN: usize = 64 << 10;

/// Copying this many chunks on the disk costs about as much as fetching one again.
const COPIED_PER_SAVED: usize = 50;

/// The chunks that one file was found to hold.
#[derive(Clone)]
pub(super) struct Find {
    /// As in a [`PlanFile`](super::step::PlanFile).
    pub(super) path: String,
    pub(super) is_staged: bool,
    pub(super) len: u64,
    /// Each after its offset.
    pub(super) chunks: Vec<(u64, Chunk)>,
}

/// Stands for a path in the stage, and is none that a build would list.
pub(super) fn own_path(purpose: &str) -> String {
    Digest::of(purpose.as_bytes()).to_string()
}

/// Of what was staged for this path in an earlier release, and is now only read.
pub(super) fn spare_path(path: &str) -> String {
    own_path(&format!("spare {path}"))
}

impl Find {
    /// A staged file cannot be read while it is written. So if an earlier release has left chunks in it
    /// that this one wants elsewhere, it had better become a spare, under the path that this returns.
    pub(super) fn as_a_spare(&self, index: &Index) -> Option<String> {
        let wanted = index.cuts.get(index.build.find(&self.path).filter(|_| self.is_staged)?)?;
        let anywhere: HashSet<_> = wanted.iter().collect();
        let placed: HashSet<_> = with_starts(wanted.iter().copied()).collect();
        let moved =
            self.chunks.iter().filter(|it| anywhere.contains(&it.1) && !placed.contains(it));
        (moved.count() > self.chunks.len() / COPIED_PER_SAVED).then(|| spare_path(&self.path))
    }
}

/// Changes nothing.
pub(super) fn search(index: &Index, scan: &Scan) -> Result<Vec<Find>, Error> {
    let mut finds = Vec::new();
    let unfinished = index.build.entries().iter().filter(|it| !scan.has(it));
    let unfinished = Vec::from_iter(unfinished.filter(|it| index.cuts.get(it).is_some()));
    for entry in &unfinished {
        if let Some(file) = scan.staged_file(&entry.path) {
            finds.push(probe(index, scan, entry, entry.path.clone(), file)?);
        }
        let spare = spare_path(&entry.path);
        if let Some(Found::File(file)) = found::look(&scan.disk.staged(&spare))? {
            finds.push(probe(index, scan, entry, spare, &file)?);
        }
    }
    if !unfinished.is_empty() {
        finds.extend(cut_unknown(index, scan)?);
    }
    Ok(finds)
}

/// Tries the places of the chunks of the new version, and of any other that has the file's length.
fn probe(
    index: &Index,
    scan: &Scan,
    new: &Entry,
    path: String,
    file: &FoundFile,
) -> Result<Find, Error> {
    let on_disk = scan.disk.place(&scan.disk.staged(&path));
    let versions = index.builds().filter_map(|build| build.find(&new.path));
    let (mut tried, mut chunks, mut bytes) = (HashSet::new(), Vec::new(), Vec::new());
    let mut holds = |offset, chunk: Chunk| {
        bytes.resize(HOLE_LEN.min(chunk.len as usize), 0);
        reading::read_from(&on_disk, offset, &mut bytes)?;
        if bytes.iter().all(|&byte| byte == 0) {
            return Ok(false);
        }
        bytes.resize(chunk.len as usize, 0);
        reading::read_from(&on_disk, offset, &mut bytes).map(|_| Digest::of(&bytes) == chunk.hash)
    };
    for version in versions.filter(|it| *it == new || it.size() == file.len) {
        let own = with_starts(index.cuts.get(version).into_iter().flatten().copied());
        for (offset, chunk @ Chunk { hash, len }) in own.filter(|it| tried.insert(*it)) {
            scan.pace.go_on()?;
            let places = Piece { hash, len, entry: 0, offset }.places(index.build.piece_len());
            let is_known = file.pieces.get(places.clone()) == Some(&version.hashes()[places]);
            let is_inside = offset + u64::from(len) <= file.len;
            if is_known || is_inside && holds(offset, chunk).to("read", &on_disk)? {
                chunks.push((offset, chunk));
            }
        }
    }
    Ok(Find { path, is_staged: true, len: file.len, chunks })
}

/// Cuts the stretches of the game's files whose pieces no build lists.
fn cut_unknown(index: &Index, scan: &Scan) -> Result<Vec<Find>, Error> {
    let files = index.builds().flat_map(|build| build.entries());
    let listed: HashSet<_> = files.flat_map(|file| file.hashes()).collect();
    let unknown = Vec::from_iter(scan.installed.iter().filter_map(|(path, found)| {
        let file = found.as_file().filter(|_| !scan.kept.contains(path))?;
        let stretches = stretches(file, &listed, index.build.piece_len().into());
        (!stretches.is_empty()).then_some((path, file.len, stretches))
    }));
    if unknown.is_empty() {
        return Ok(Vec::new());
    }
    let total = unknown.iter().flat_map(|it| &it.2).map(|it| it.end - it.start).sum();
    let (meter, mut finds) = (scan.pace.start(Phase::Checking, total), Vec::new());
    for (path, len, stretches) in unknown {
        let mut chunks = Vec::new();
        for stretch in stretches {
            chunks.extend(cut(scan, &scan.disk.listed(path), stretch, &meter)?);
        }
        finds.push(Find { path: path.clone(), is_staged: false, len, chunks });
    }
    Ok(finds)
}

/// Leaves out the chunks that touch a piece with a bad sector.
fn cut(
    scan: &Scan,
    path: &Path,
    range: Range<u64>,
    meter: &Meter,
) -> Result<Vec<(u64, Chunk)>, Error> {
    let (piece_len, place) = (scan.piece_len, scan.disk.place(path));
    let (mut cutter, mut bytes, mut bad) = (Cutter::new(piece_len), Vec::new(), BTreeSet::new());
    for offset in range.clone().step_by(piece_len as usize) {
        bytes.resize((range.end - offset).min(piece_len.into()) as usize, 0);
        if !reading::read_from(&place, offset, &mut bytes).to("read", path)? {
            bad.insert((offset / u64::from(piece_len)) as usize);
        }
        cutter.add(&bytes);
        meter.add(bytes.len() as u64)?;
    }
    let is_sound = |&(offset, Chunk { hash, len }): &(u64, Chunk)| {
        bad.range(Piece { hash, len, entry: 0, offset }.places(piece_len)).next().is_none()
    };
    let chunks = with_starts(cutter.finish()).map(|(start, chunk)| (range.start + start, chunk));
    Ok(chunks.filter(is_sound).collect())
}

/// Each reaches two pieces further back, within which its cuts fall into step with the release's, and one
/// further on.
fn stretches(file: &FoundFile, listed: &HashSet<&Digest>, step: u64) -> Vec<Range<u64>> {
    let mut stretches: Vec<Range<u64>> = Vec::new();
    for (place, _) in (0_u64..).zip(&file.pieces).filter(|(_, hash)| !listed.contains(hash)) {
        let (start, end) = (place.saturating_sub(2) * step, file.len.min((place + 2) * step));
        match stretches.last_mut().filter(|last| last.end >= start) {
            Some(last) => last.end = end,
            None => stretches.push(start..end),
        }
    }
    stretches
}
