//! A peer's copy of the patch, and its labels, in memory.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use patchswarm_protocol::store::Disk;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The bytes that one rot damages.
const ROTTEN_BYTES: usize = 8;

const PAGE_LEN: usize = 512;
const ZEROS: [u8; PAGE_LEN] = [0; PAGE_LEN];

/// A peer's one copy of the patch.
pub(crate) struct File(Mutex<Contents>);

struct Contents {
    bytes: Vec<u8>,
    /// Bytes read and written, from which a job's duration is worked out.
    traffic: usize,
}

impl File {
    pub(crate) fn new(bytes: Vec<u8>) -> Self {
        Self(Mutex::new(Contents { bytes, traffic: 0 }))
    }

    pub(crate) fn to_vec(&self) -> Vec<u8> {
        self.contents().bytes.clone()
    }

    pub(crate) fn hash(&self) -> [u8; 32] {
        blake3::hash(&self.contents().bytes).into()
    }

    pub(crate) fn set_len(&self, len: u64) {
        self.contents().bytes.resize(len as usize, 0);
    }

    /// The bytes read and written since the last call.
    pub(crate) fn take_traffic(&self) -> usize {
        std::mem::take(&mut self.contents().traffic)
    }

    /// Changes bytes, where something has been written. Says whether there was such a place.
    pub(crate) fn rot(&self, seed: u64) -> bool {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let bytes = &mut self.contents().bytes;
        let written: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at] != 0).collect();
        for _ in 0..ROTTEN_BYTES.min(written.len()) {
            // A flipped bit could be flipped back, and that would look like the peer's own repair.
            let byte = &mut bytes[written[rng.random_range(0..written.len())]];
            *byte = *byte % u8::MAX + 1;
        }
        !written.is_empty()
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("a panic ends the simulation")
    }
}

impl Disk for File {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut contents = self.contents();
        contents.traffic += buffer.len();
        let stored = contents.bytes.get(offset as usize..).unwrap_or_default();
        let (within, past_end) = buffer.split_at_mut(stored.len().min(buffer.len()));
        within.copy_from_slice(&stored[..within.len()]);
        past_end.fill(0);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut contents = self.contents();
        contents.traffic += bytes.len();
        let range = offset as usize..offset as usize + bytes.len();
        if contents.bytes.len() < range.end {
            contents.bytes.resize(range.end, 0);
        }
        contents.bytes[range].copy_from_slice(bytes);
        Ok(())
    }
}

/// A file that is nearly all zeros, and keeps only the other pages.
#[derive(Default)]
pub(crate) struct SparseFile(Mutex<BTreeMap<u64, Box<[u8; PAGE_LEN]>>>);

/// Each page that `len` bytes at `offset` touch: its number, their place in it, and its place in them.
fn pages(offset: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset + done as u64;
        let start = (at % PAGE_LEN as u64) as usize;
        let part = (PAGE_LEN - start).min(len - done);
        done += part;
        (part > 0).then(|| (at / PAGE_LEN as u64, start..start + part, done - part..done))
    })
}

impl Disk for SparseFile {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let kept = self.0.lock().expect("a panic ends the simulation");
        for (number, in_page, in_buffer) in pages(offset, buffer.len()) {
            let page = kept.get(&number).map_or(&ZEROS, |page| page);
            buffer[in_buffer].copy_from_slice(&page[in_page]);
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut kept = self.0.lock().expect("a panic ends the simulation");
        for (number, in_page, in_bytes) in pages(offset, bytes.len()) {
            let page = kept.entry(number).or_insert_with(|| Box::new(ZEROS));
            page[in_page].copy_from_slice(&bytes[in_bytes]);
            if **page == ZEROS {
                kept.remove(&number);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sparse_file_reads_as_a_plain_one_and_keeps_no_zeros() {
        let (sparse, plain) = (SparseFile::default(), File::new(Vec::new()));
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        for byte in (0..4).cycle().take(400) {
            let (offset, len) = (rng.random_range(0..4000), rng.random_range(0..1500));
            let seen = [&sparse as &dyn Disk, &plain].map(|file| {
                let mut all = vec![9; 6000];
                file.write(offset, &vec![byte; len]).unwrap();
                file.read(offset / 2, &mut all).unwrap();
                all
            });
            assert_eq!(seen[0], seen[1]);
        }
        sparse.write(0, &[0; 6000]).unwrap();
        assert!(sparse.0.lock().unwrap().is_empty());
    }
}
