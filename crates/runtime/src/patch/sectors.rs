//! Makes a sector that cannot be read look like any other damage, since writing to it mends it.
//!
//! A volume that has dropped out gives the same error, though its bytes are sound and must not be overwritten.
//! So a sector counts as bad only if it fails while others can be read, and the first must do so for a while.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use patchswarm_trust::Digest;

use crate::{files, platform};

const SECTOR_LEN: u64 = 4096;

/// A sector that still fails after so many writes is not being mended by them.
const WRITES_MAX: u8 = 4;

/// A disk with more than 64 MiB of them is dying, and its owner had better hear of it.
const BAD_MAX: usize = 16_384;

/// How far from a sector that fails others are tried, before it and after.
const PROBE_DISTANCES: [u64; 5] = [64 << 10, 1 << 20, 4 << 20, 16 << 20, 64 << 20];

/// A volume may be gone for so long, and is tried so often meanwhile. Then its error is ours.
pub(super) const OUTAGE_MAX: Duration = Duration::from_secs(if cfg!(test) { 1 } else { 10 });
pub(super) const OUTAGE_PAUSE: Duration = Duration::from_millis(100);

/// It gets at least so many tries. A process that was paused between two has not seen the volume stay away.
const OUTAGE_TRIES_MIN: u32 = 10;

/// Those that have failed, by their offset in the patch, and how often each was written since.
#[derive(Default)]
pub(super) struct BadSectors(Mutex<BTreeMap<u64, u8>>);

impl BadSectors {
    /// Reads part of one file, which begins at `start` in the patch. `probe` says whether the disk itself
    /// gives the byte at an offset in the patch, or `None` if there is no such byte.
    pub(super) fn read(
        &self,
        start: u64,
        offset: u64,
        buffer: &mut [u8],
        read: impl Fn(u64, &mut [u8]) -> io::Result<()>,
        probe: impl Fn(u64) -> Option<bool>,
    ) -> io::Result<()> {
        match read(offset, buffer) {
            Err(error) if platform::is_unreadable(&error) => {}
            result => return result,
        }
        let (mut offset, mut rest) = (offset, buffer);
        while !rest.is_empty() {
            let within = offset % SECTOR_LEN;
            let (piece, after) = rest.split_at_mut(rest.len().min((SECTOR_LEN - within) as usize));
            let sector = start + offset - within;
            if self.is_bad(sector, || read(offset, piece), &probe)? {
                // Not zeros, which may be just what belongs there.
                let noise = Digest::of(&sector.to_le_bytes()).0;
                piece
                    .iter_mut()
                    .zip(within..)
                    .for_each(|(byte, at)| *byte = noise[at as usize % 32]);
            }
            (offset, rest) = (offset + piece.len() as u64, after);
        }
        Ok(())
    }

    pub(super) fn written(&self, offset: u64, len: usize) {
        let mut bad = self.bad();
        bad.range_mut(offset..offset + len as u64).for_each(|(_, it)| *it = it.saturating_add(1));
    }

    /// False if the sector could be read after all.
    fn is_bad(
        &self,
        sector: u64,
        mut read: impl FnMut() -> io::Result<()>,
        probe: impl Fn(u64) -> Option<bool>,
    ) -> io::Result<bool> {
        let (since, mut tries) = (Instant::now(), 0);
        let mut is_volume_there = self.bad().contains_key(&sector);
        loop {
            let error = match files::persistently(&mut read) {
                Ok(()) => return Ok(false),
                Err(error) if platform::is_unreadable(&error) => error,
                Err(error) => return Err(error),
            };
            if is_volume_there {
                return if self.may_mend(sector) { Ok(true) } else { Err(error) };
            }
            let others = PROBE_DISTANCES.map(|it| [sector.checked_add(it), sector.checked_sub(it)]);
            let mut answers = others.into_iter().flatten().flatten().filter_map(&probe).peekable();
            tries += 1;
            let is_late = tries >= OUTAGE_TRIES_MIN && since.elapsed() > OUTAGE_MAX;
            let has_others = answers.peek().is_some();
            // A hole can be read with no volume, and a small patch has no others, so time must tell too.
            let has_waited = is_late || (has_others && !self.bad().is_empty());
            is_volume_there = has_waited && (!has_others || answers.any(|it| it));
            match (is_volume_there, is_late) {
                (true, _) => {}
                (false, true) => return Err(error),
                (false, false) => std::thread::sleep(OUTAGE_PAUSE),
            }
        }
    }

    fn may_mend(&self, sector: u64) -> bool {
        let mut bad = self.bad();
        bad.len() < BAD_MAX && *bad.entry(sector).or_default() < WRITES_MAX
    }

    fn bad(&self) -> MutexGuard<'_, BTreeMap<u64, u8>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(all(test, unix))]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// A file of zeros, whose second sector fails so many times.
    fn read_with(sectors: &BadSectors, failures: usize) -> io::Result<Vec<u8>> {
        let (left, mut buffer) = (Cell::new(failures), vec![9; 10_000]);
        let read = |offset: u64, piece: &mut [u8]| {
            if (offset..offset + piece.len() as u64).contains(&5000) && left.get() > 0 {
                left.set(left.get() - 1);
                return Err(io::Error::from_raw_os_error(libc::EIO));
            }
            piece.fill(0);
            Ok(())
        };
        sectors.read(0, 100, &mut buffer, read, |_| Some(true)).map(|()| buffer)
    }

    #[test]
    fn a_long_stretch_of_bad_sectors_is_no_outage() {
        let (bad, patch) = (8 << 20..11 << 20, 0..20 << 20);
        let read = |_, _: &mut [u8]| Err(io::Error::from_raw_os_error(libc::EIO));
        let probe = |at| patch.contains(&at).then(|| !bad.contains(&at));
        BadSectors::default().read(0, 19 << 19, &mut [0; 9], read, probe).unwrap();
    }

    #[test]
    fn an_outage_is_waited_for_though_a_hole_can_be_read() {
        assert_eq!(read_with(&BadSectors::default(), 7).unwrap(), [0; 10_000]);
    }

    /// The same file, of which nothing can be read for so many tries.
    fn read_in_an_outage(failures: usize) -> io::Result<Vec<u8>> {
        let (left, mut buffer) = (Cell::new(failures), vec![9; 10_000]);
        let is_back = || left.replace(left.get().saturating_sub(1)) == 0;
        let read = |_, piece: &mut [u8]| {
            is_back().then(|| piece.fill(0)).ok_or(io::Error::from_raw_os_error(libc::EIO))
        };
        BadSectors::default().read(0, 100, &mut buffer, read, |_| Some(is_back())).map(|()| buffer)
    }

    #[test]
    fn a_volume_that_drops_out_is_waited_for_and_never_taken_for_damage() {
        for failures in 0..=8 {
            assert_eq!(read_in_an_outage(failures).unwrap(), [0; 10_000]);
        }
        assert!(read_in_an_outage(usize::MAX).is_err());
    }

    #[test]
    fn an_error_that_passes_changes_nothing() {
        assert_eq!(read_with(&BadSectors::default(), 2).unwrap(), [0; 10_000]);
    }

    #[test]
    fn a_bad_sector_is_damage_until_writes_have_failed_to_mend_it() {
        let sectors = BadSectors::default();
        for _ in 0..WRITES_MAX {
            let bytes = read_with(&sectors, usize::MAX).unwrap();
            let is_zeros = |bytes: &[u8]| bytes.iter().all(|&byte| byte == 0);
            assert!(is_zeros(&bytes[..3996]) && is_zeros(&bytes[8092..]) && !is_zeros(&bytes));
            sectors.written(0, 8192);
        }
        assert!(read_with(&sectors, usize::MAX).is_err());
    }

    #[test]
    fn a_pause_of_ours_does_not_make_a_short_outage_a_long_one() {
        let failures = Cell::new(0);
        let read = |_, _: &mut [u8]| {
            if failures.replace(failures.get() + 1) == 1 {
                std::thread::sleep(OUTAGE_MAX + OUTAGE_PAUSE);
            }
            match failures.get() {
                ..=12 => Err(io::Error::from_raw_os_error(libc::EIO)),
                _ => Ok(()),
            }
        };
        BadSectors::default().read(0, 0, &mut [0], read, |_| Some(false)).unwrap();
    }
}
