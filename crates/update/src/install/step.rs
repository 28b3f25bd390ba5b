//! One unit of work: read some old bytes, decode a segment if there is one, and write some chunks.
//!
//! Steps read only what no step of the same round writes, except in a file that is rewritten in
//! place. So they may run in any order, and again after a crash.

use std::collections::BTreeSet;
use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_trust::{Digest, Layout};
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::reading::{self, read_at, zeroed};
use crate::Error;
use crate::format::{SegmentKey, segment};

/// Beyond any disk, and so far from overflowing that lengths and offsets can be added.
pub(super) const FILE_LEN_MAX: u64 = 1 << 56;

/// The system does better with shorter writes if it may gather them.
const WRITE_BACK_MIN: usize = 256 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Step {
    /// It may read what steps of lower rounds have staged. All are over before a rewrite begins.
    #[serde(skip)]
    pub(super) round: u8,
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
    /// A rewrite keeps these beside its journal.
    #[serde(skip)]
    pub(super) key: Option<SegmentKey>,
}

/// Part of one of the plan's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Span {
    pub(super) file: u32,
    pub(super) offset: u64,
    pub(super) len: u32,
}

/// One chunk, from this far into what the step makes.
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

/// The memory of one step, which the next uses again.
#[derive(Default)]
pub(super) struct Buffers {
    /// The segment, if the step has one.
    pub(super) body: Vec<u8>,
    reference: Vec<u8>,
    made: Vec<u8>,
}

impl Step {
    /// `None` unless every piece comes out right.
    pub(super) fn make<'b>(
        &self,
        Buffers { body, reference, made }: &'b mut Buffers,
        mut read: impl FnMut(Span, &mut [u8]) -> Result<(), Error>,
    ) -> Result<Option<&'b [u8]>, Error> {
        let mut unfilled = zeroed(reference, self.read_bytes() as usize);
        for &span in &self.reads {
            read(span, unfilled.split_off_mut(..span.len as usize).expect("sized by the spans"))?;
        }
        if self.body.as_ref().and_then(|it| it.key).is_some_and(|key| !key.decrypt(body)) {
            return Ok(None);
        }
        let made: Option<&[u8]> = match self.body.as_ref().map(|it| it.made as usize) {
            Some(len) if len == body.len() => Some(body),
            Some(len) => segment::decode_into(body, reference, len, made).ok().map(|()| &made[..]),
            None => Some(reference),
        };
        let is_right = |made: &&[u8]| {
            self.writes.iter().all(|it| made.get(it.source()).map(Digest::of) == Some(it.hash))
        };
        Ok(made.filter(is_right))
    }

    /// Those that hold its segment.
    pub(super) fn generations(&self, layout: &Layout) -> Range<u32> {
        let (bytes, stride) =
            (self.body.as_ref().map_or(0..0, |it| it.bytes.clone()), layout.stride());
        (bytes.start / stride) as u32..bytes.end.div_ceil(stride) as u32
    }

    fn read_bytes(&self) -> u64 {
        self.reads.iter().map(|span| u64::from(span.len)).sum()
    }

    /// About what its [`Buffers`] take.
    pub(super) fn memory(&self) -> u64 {
        let of_body = |Body { bytes, made, .. }: &Body| bytes.end - bytes.start + u64::from(*made);
        self.read_bytes() + self.body.as_ref().map_or(0, of_body)
    }

    /// Whether it keeps within these many files, and within the memory that a real step may take.
    pub(super) fn is_bounded(&self, files: usize) -> bool {
        let mut spans = self.reads.iter().chain(self.writes.iter().map(|write| &write.to));
        let is_short = |Body { bytes, .. }: &Body| {
            bytes.end.checked_sub(bytes.start).is_some_and(|len| len <= segment::MADE_MAX as u64)
        };
        spans.all(|span| (span.file as usize) < files && span.offset <= FILE_LEN_MAX)
            && self.read_bytes() <= segment::READS_MAX as u64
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

    /// A file that has gone since the scan reads as zeros, like a bad sector, and the step then fails its hash.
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

    /// Runs a step, but for its writes to the files that are rewritten `in_place`. Says whether it came out right.
    /// The disk begins on the writes at once, so that the last sync finds little left to do.
    pub(super) fn apply(
        &mut self,
        step: &Step,
        buffers: &mut Buffers,
        in_place: &BTreeSet<u32>,
    ) -> Result<bool, Error> {
        let Some(made) = step.make(buffers, |span, bytes| self.read(span, bytes).map(drop))? else {
            return Ok(false);
        };
        let writes =
            Vec::from_iter(step.writes.iter().filter(|it| !in_place.contains(&it.to.file)));
        let end = |write: &Write| (write.to.file, write.to.offset + u64::from(write.to.len));
        for run in writes.chunk_by(|last, next| end(last) == (next.to.file, next.to.offset)) {
            run.iter().try_for_each(|write| self.write(write, made))?;
            let len = run.iter().map(|write| write.to.len as usize).sum();
            if let Some((_, file, _)) = self.writing.as_ref().filter(|_| len >= WRITE_BACK_MIN) {
                files::start_write_back(file, run[0].to.offset, len);
            }
        }
        Ok(true)
    }
}
