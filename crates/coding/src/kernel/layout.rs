//! Where the bytes of a matrix's rows lie in memory.
//!
//! Nothing here reads or writes a row. The pointers are good while the buffer that a layout was
//! made from stays borrowed, and can be written only if it was borrowed mutably.

use crate::{COLUMN_LEN, GENERATION_BLOCKS, STRIPE_LEN};

/// How far along a row to prefetch: two of the widest tiles.
const PREFETCH_AHEAD: usize = 256;

/// The processor follows a stream only within a page, and one stream gets two thirds of what a core
/// can read from memory. So a generation is fetched this many pages side by side.
const STREAMS: usize = 8;
const PAGE: usize = 4096;

/// Rows of `len` bytes that the MAC sums before it moves along them. A band of a generation is then
/// 32 KiB, so that all of it is read while it is near. A band of a block is a page.
#[inline(always)]
pub(super) const fn band_rows(len: usize) -> usize {
    if len > PAGE / 16 { 16 } else { PAGE / len }
}

/// Where to prefetch for the `part`th `width` bytes from `start`, of bytes that are read in order.
/// While one group of pages is read, this goes round the pages of the next.
#[inline(always)]
fn across_pages(start: usize, part: usize, width: usize) -> usize {
    let (group, within) = (start / (STREAMS * PAGE), start % (STREAMS * PAGE));
    let page = (group + 1) * STREAMS + part % STREAMS;
    page * PAGE + within / STREAMS + part / STREAMS * width
}

pub(super) trait Layout {
    /// From one stripe of a row to its next.
    const GAP: usize = STRIPE_LEN;
    /// Whether rows can lie a multiple of 4 KiB apart. They then share one set of the L1 cache,
    /// which holds 8 or 12 lines, and reading a strip of 32 rows evicts it.
    const ROWS_MAY_COLLIDE: bool = false;
    /// How far beyond each write to prefetch, if the rows are unlikely to be in any cache.
    const WRITE_AHEAD: Option<usize> = None;

    /// The address of a row's byte `offset`, which is a multiple of the stripe length.
    fn at(&self, row: usize, offset: usize) -> *mut u8;

    /// Where to prefetch `width` bytes while working on that many at `offset` of `row`. Over all
    /// rows, these cover a later tile. The address may be out of bounds.
    fn upcoming(&self, row: usize, offset: usize, width: usize) -> Option<*const u8>;
}

/// Up to 32 rows, each in a buffer of its own.
pub(super) struct Separate([*mut u8; GENERATION_BLOCKS]);

impl Separate {
    /// Panics unless there are at most 32 rows, each `len` bytes long.
    #[inline]
    pub(super) fn new(rows: impl ExactSizeIterator<Item = *mut [u8]>, len: usize) -> Self {
        assert!(rows.len() <= GENERATION_BLOCKS, "at most 32 blocks go in or come out at once");
        let mut starts = [std::ptr::null_mut(); GENERATION_BLOCKS];
        for (start, row) in starts.iter_mut().zip(rows) {
            assert_eq!(row.len(), len, "all blocks of a generation have one length");
            *start = row.cast();
        }
        Self(starts)
    }
}

impl Layout for &Separate {
    const ROWS_MAY_COLLIDE: bool = true;
    const WRITE_AHEAD: Option<usize> = Some(2 * PREFETCH_AHEAD);

    #[inline(always)]
    fn at(&self, row: usize, offset: usize) -> *mut u8 {
        self.0[row].wrapping_add(offset)
    }

    #[inline(always)]
    fn upcoming(&self, row: usize, offset: usize, _width: usize) -> Option<*const u8> {
        Some(self.at(row, offset + PREFETCH_AHEAD))
    }
}

/// The 32 source blocks of a generation in file order.
pub(super) struct Interleaved(pub(super) *mut u8);

impl Layout for Interleaved {
    const GAP: usize = COLUMN_LEN;

    #[inline(always)]
    fn at(&self, row: usize, offset: usize) -> *mut u8 {
        self.0.wrapping_add(offset * GENERATION_BLOCKS + row * STRIPE_LEN)
    }

    #[inline(always)]
    fn upcoming(&self, row: usize, offset: usize, width: usize) -> Option<*const u8> {
        Some(self.0.wrapping_add(across_pages(offset * GENERATION_BLOCKS, row, width)))
    }
}

/// Rows of `LEN` bytes, end to end.
pub(super) struct Packed<const LEN: usize>(pub(super) *mut u8);

impl<const LEN: usize> Layout for Packed<LEN> {
    #[inline(always)]
    fn at(&self, row: usize, offset: usize) -> *mut u8 {
        self.0.wrapping_add(row * LEN + offset)
    }

    /// The same place in the next band.
    #[inline(always)]
    fn upcoming(&self, row: usize, offset: usize, _width: usize) -> Option<*const u8> {
        Some(self.at(row + band_rows(LEN), offset))
    }
}

/// One strip of each row, a `Strip` apiece, copied side by side so that they stay in the L1 cache.
pub(super) struct Copied<Strip>(pub(super) *mut Strip);

impl<Strip> Layout for Copied<Strip> {
    /// Only the copied strip's offset can be asked for.
    #[inline(always)]
    fn at(&self, row: usize, _offset: usize) -> *mut u8 {
        self.0.wrapping_add(row).cast()
    }

    #[inline(always)]
    fn upcoming(&self, _row: usize, _offset: usize, _width: usize) -> Option<*const u8> {
        None
    }
}
