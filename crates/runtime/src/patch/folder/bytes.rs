//! Reads and writes that span a folder's files, through a bounded number of descriptors.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, PoisonError};

use patchswarm_protocol::store::Disk;

use super::PatchFolder;
use crate::files::{self, Access, Place};
use crate::patch::file::{self, read_or_zeros};
use crate::platform;

/// The part of a range that lies in one file.
pub(super) struct Piece {
    pub(super) index: usize,
    pub(super) offset_in_file: u64,
    pub(super) in_range: Range<usize>,
}

impl PatchFolder {
    pub(super) fn pieces(&self, offset: u64, len: usize) -> impl Iterator<Item = Piece> {
        let (first, stop) = (self.ends.partition_point(|&end| end <= offset), offset + len as u64);
        let span = |index: usize| {
            (index, self.ends[index] - self.listing.entries()[index].size(), self.ends[index])
        };
        let spans = (first..self.ends.len()).map(span).take_while(move |span| span.1 < stop);
        spans.filter(|(_, start, end)| start < end).map(move |(index, start, end)| {
            let (from, to) = (start.max(offset), end.min(stop));
            let in_range = (from - offset) as usize..(to - offset) as usize;
            Piece { index, offset_in_file: from - start, in_range }
        })
    }

    /// How much of a range lies within the patch, and where in the overhang the rest starts.
    fn split(&self, offset: u64, len: usize) -> (usize, usize) {
        let size = self.listing.size();
        (size.saturating_sub(offset).min(len as u64) as usize, offset.saturating_sub(size) as usize)
    }

    pub(super) fn file(&self, root: &Place, index: usize, writable: bool) -> io::Result<Arc<File>> {
        if let Some(file) = self.open_files().get(index, writable) {
            return Ok(file);
        }
        // Other threads do not wait while one file is opened and another closed.
        let file = Arc::new(self.open_file(root, index, writable)?);
        let _displaced = self.open_files().insert(index, file.clone(), writable);
        Ok(file)
    }

    /// The entry's folders must be right already. Its file is made if need be.
    pub(super) fn open_to_write(&self, root: &Place, index: usize) -> io::Result<File> {
        files::open_own(root.join(&self.listing.entries()[index].path))
    }

    /// A few calls to the system, and more only if the entry is not what it should be.
    fn open_file(&self, root: &Place, index: usize, writable: bool) -> io::Result<File> {
        let entry = &self.listing.entries()[index];
        let place = root.join(&entry.path);
        if !writable {
            return self.open_to_read(&place);
        }
        if self.shaped.load(Ordering::SeqCst) {
            match place.open(Access::Write) {
                Ok(file) if platform::marks_of(&file, &file.metadata()?)?.names <= 1 => {
                    return Ok(file);
                }
                Err(error) if platform::may_be_held_open(&error) => return Err(error),
                _ => {}
            }
        }
        // From the root down, so that a link put in a folder's place is replaced.
        let folders = entry.path.match_indices('/').map(|(end, _)| &entry.path[..end]);
        for step in folders.filter_map(|folder| self.listing.find(folder)) {
            self.mend(root, step, false)?;
        }
        // One that is too long is cut only by a save, which first copies it aside.
        let found = self.volume.open(|| place.symlink_metadata())?;
        if !found.is_some_and(|found| found.is_file() && found.len() > entry.size()) {
            self.mend(root, index, false)?;
        }
        let _alone = self.mending.lock().unwrap_or_else(PoisonError::into_inner);
        // It may be replaced by a copy, which changes its folder.
        self.parent(index).into_iter().for_each(|parent| self.written(parent));
        self.open_to_write(root, index)
    }

    /// By its path, which is quicker. What is read is hashed before it counts.
    fn open_to_read(&self, path: &Path) -> io::Result<File> {
        let mut options = File::options();
        platform::follow_no_link(options.read(true));
        if let Ok(file) = options.open(path)
            && file.metadata()?.is_file()
        {
            return Ok(file);
        }
        if !path.symlink_metadata()?.is_file() {
            return Err(io::ErrorKind::NotFound.into());
        }
        match self.handed_over.load(Ordering::SeqCst) {
            // Nobody waits for the game to let go of its own files.
            true => options.open(path),
            false => files::patiently(|| options.open(path)),
        }
    }
}

impl Disk for PatchFolder {
    /// A missing file reads as zeros, and so is repaired like any other damage.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let root = self.root();
        let probe = |at| {
            let piece = self.pieces(at, 1).next()?;
            match files::if_present(self.file(&root, piece.index, false)) {
                Ok(file) => file::probe(&*file?, piece.offset_in_file),
                Err(_) => Some(false),
            }
        };
        for Piece { index, offset_in_file, in_range } in self.pieces(offset, buffer.len()) {
            match self.volume.open(|| self.file(&root, index, false))? {
                Some(file) => {
                    let start = offset + in_range.start as u64 - offset_in_file;
                    let read = |offset, buffer: &mut [u8]| read_or_zeros(&file, offset, buffer);
                    self.bad_sectors.read(
                        start,
                        offset_in_file,
                        &mut buffer[in_range],
                        read,
                        probe,
                    )?;
                }
                None => buffer[in_range].fill(0),
            }
        }
        let (within, from) = self.split(offset, buffer.len());
        if within < buffer.len() {
            let overhang = self.overhang.lock().unwrap_or_else(PoisonError::into_inner);
            for (at, byte) in buffer[within..].iter_mut().enumerate() {
                *byte = overhang.get(from + at).copied().unwrap_or(0);
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.ensure_writable()?;
        let root = self.root();
        for Piece { index, offset_in_file, in_range } in self.pieces(offset, bytes.len()) {
            let file = self.file(&root, index, true)?;
            platform::write_all_at(&file, &bytes[in_range], offset_in_file)?;
            self.written(index);
        }
        self.bad_sectors.written(offset, bytes.len());
        let (within, from) = self.split(offset, bytes.len());
        if within < bytes.len() {
            let mut overhang = self.overhang.lock().unwrap_or_else(PoisonError::into_inner);
            let to = from + bytes.len() - within;
            let len = overhang.len().max(to);
            overhang.resize(len, 0);
            overhang[from..to].copy_from_slice(&bytes[within..]);
        }
        Ok(())
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        let root = self.root();
        let fetch = |Piece { index, offset_in_file, in_range }| {
            let file = self.file(&root, index, false).ok()?;
            Some(platform::start_reading(&file, offset_in_file, in_range.len()))
        };
        self.pieces(offset, len).filter_map(fetch).sum()
    }

    /// Only for files that are still open. Small ones are better written back together.
    fn settle(&self, offset: u64, len: usize) {
        let _root = self.root();
        for Piece { index, offset_in_file, in_range } in self.pieces(offset, len) {
            let file = self.open_files().get(index, true);
            if let Some(file) = file {
                platform::start_write_back(&file, offset_in_file, in_range.len());
            }
        }
    }
}
