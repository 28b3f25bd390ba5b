//! One unit of work: read some old bytes, decode a segment if there is one, and write some pieces.
//!
//! Steps read only what no step of the same plan writes, except in a file that is rewritten in
//! place. So they may run in any order, and again after a crash.

use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;

use patchswarm_runtime::files::FileContext;
use patchswarm_trust::Digest;
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::reading::{self, read_at};
use crate::Error;
use crate::format::segment;

/// Beyond any disk, and so far from overflowing that lengths and offsets can be added.
pub(super) const FILE_LEN_MAX: u64 = 1 << 56;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Step {
    /// Without one, what the step reads is what it makes.
    pub(super) body: Option<Body>,
    pub(super) reads: Vec<Span>,
    pub(super) writes: Vec<Write>,
}

/// A segment in the patch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Body {
    pub(super) bytes: Range<u64>,
    /// The length of what it makes.
    pub(super) made: u32,
}

/// Part of one of the plan's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Span {
    pub(super) file: u32,
    pub(super) offset: u64,
    pub(super) len: u32,
}

/// One piece, from this far into what the step makes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Write {
    pub(super) from: u32,
    pub(super) hash: Digest,
    pub(super) to: Span,
}

/// A file that steps read or write. Only staged files are written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PlanFile {
    pub(super) path: String,
    pub(super) is_staged: bool,
    /// The length that it has while it is written.
    pub(super) len: u64,
}

/// The plan's files, of which the last to be read and the last to be written stay open.
pub(super) struct Files<'a> {
    disk: &'a Disk,
    pub(super) table: &'a [PlanFile],
    reading: Option<(u32, File)>,
    writing: Option<(u32, File, PathBuf)>,
}

impl Step {
    /// `None` unless every piece comes out right. `body` holds the segment, if the step has one.
    pub(super) fn make(
        &self,
        body: &[u8],
        mut read: impl FnMut(Span, &mut [u8]) -> Result<(), Error>,
    ) -> Result<Option<Vec<u8>>, Error> {
        let mut reference = vec![0; self.reads.iter().map(|span| span.len as usize).sum()];
        let mut unfilled = &mut reference[..];
        for &span in &self.reads {
            read(span, unfilled.split_off_mut(..span.len as usize).expect("sized by the spans"))?;
        }
        let made = match &self.body {
            Some(Body { made, .. }) => segment::decode(body, &reference, *made as usize).ok(),
            None => Some(reference),
        };
        let is_right = |made: &Vec<u8>| {
            self.writes.iter().all(|it| made.get(it.source()).map(Digest::of) == Some(it.hash))
        };
        Ok(made.filter(is_right))
    }

    /// Whether it keeps within these many files, and within the memory that a real step may take.
    pub(super) fn is_bounded(&self, files: usize) -> bool {
        let mut spans = self.reads.iter().chain(self.writes.iter().map(|write| &write.to));
        let read: u64 = self.reads.iter().map(|span| u64::from(span.len)).sum();
        let is_short = |Body { bytes, .. }: &Body| {
            bytes.end.checked_sub(bytes.start).is_some_and(|len| len <= segment::MADE_MAX as u64)
        };
        spans.all(|span| (span.file as usize) < files && span.offset <= FILE_LEN_MAX)
            && read <= segment::READS_MAX as u64
            && self.body.iter().all(is_short)
    }

    pub(super) fn written_bytes(&self) -> u64 {
        self.writes.iter().map(|write| u64::from(write.to.len)).sum()
    }
}

impl Write {
    fn source(&self) -> Range<usize> {
        self.from as usize..self.from as usize + self.to.len as usize
    }
}

impl<'a> Files<'a> {
    pub(super) fn new(disk: &'a Disk, table: &'a [PlanFile]) -> Self {
        Self { disk, table, reading: None, writing: None }
    }

    pub(super) fn path(&self, file: u32) -> PathBuf {
        let PlanFile { path, is_staged, .. } = &self.table[file as usize];
        if *is_staged { self.disk.staged(path) } else { self.disk.listed(path) }
    }

    /// A file that has gone since the survey reads as zeros, like a bad sector, and the step then fails its hash.
    /// Returns false for a bad sector.
    pub(super) fn read(&mut self, span: Span, buffer: &mut [u8]) -> Result<bool, Error> {
        if self.reading.as_ref().is_none_or(|(open, _)| *open != span.file) {
            let path = self.path(span.file);
            let opened = reading::open_at(&self.disk.place(&path)).to("read", &path)?;
            self.reading = opened.map(|file| (span.file, file));
        }
        let read = |(_, file): &(u32, File)| read_at(file, span.offset, buffer);
        let read = self.reading.as_ref().map_or(Ok(true), read);
        Ok(read.to("read", &self.path(span.file))?)
    }

    pub(super) fn write(&mut self, write: &Write, made: &[u8]) -> Result<(), Error> {
        let Span { file: number, offset, .. } = write.to;
        let (_, file, path) = match self.writing.take().filter(|(open, ..)| *open == number) {
            Some(open) => self.writing.insert(open),
            None => {
                let path = self.path(number);
                let file = self.disk.open(&path, self.table[number as usize].len)?;
                self.writing.insert((number, file, path))
            }
        };
        self.disk.write((file, path), offset, &made[write.source()])
    }
}
