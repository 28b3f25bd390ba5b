//! A peer's copy of the patch, and its labels, in memory.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use patchswarm_protocol::store::Disk;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The bytes that one rot damages.
const ROTTEN_BYTES: usize = 8;

const PAGE_LEN: usize = 512;
const ZEROS: [u8; PAGE_LEN] = [0; PAGE_LEN];

/// By their numbers.
type Pages = BTreeMap<usize, Box<[u8; PAGE_LEN]>>;

/// A peer's one copy of the patch. It keeps only the pages that are neither zeros nor the patch's.
pub(crate) struct File(Mutex<Contents>);

struct Contents {
    patch: Arc<[u8]>,
    len: usize,
    /// For each whole page of the patch, whether this file has the same there.
    is_right: Vec<bool>,
    others: Pages,
    /// Bytes read and written, from which a job's duration is worked out.
    traffic: usize,
}

impl Contents {
    fn read(&self, offset: u64, buffer: &mut [u8]) {
        for (number, in_page, in_buffer) in pages(offset, buffer.len()) {
            let page = match self.is_right.get(number) {
                Some(true) => &self.patch.as_chunks().0[number],
                _ => self.others.get(&number).map_or(&ZEROS, |page| page),
            };
            buffer[in_buffer].copy_from_slice(&page[in_page]);
        }
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) {
        self.len = self.len.max(offset as usize + bytes.len());
        for (number, in_page, in_bytes) in pages(offset, bytes.len()) {
            let right = self.patch.as_chunks().0.get(number);
            let was = right.filter(|_| std::mem::take(&mut self.is_right[number]));
            let page =
                self.others.entry(number).or_insert_with(|| Box::new(*was.unwrap_or(&ZEROS)));
            page[in_page].copy_from_slice(&bytes[in_bytes]);
            if right == Some(page) {
                self.others.remove(&number);
                self.is_right[number] = true;
            }
        }
    }

    fn replace(&mut self, bytes: &[u8]) {
        (self.len, self.others) = Default::default();
        self.is_right = vec![false; self.patch.len() / PAGE_LEN];
        self.write(0, bytes);
    }
}

impl File {
    pub(crate) fn new(patch: &Arc<[u8]>, bytes: &[u8]) -> Self {
        let (len, is_right, others, traffic) = Default::default();
        let mut contents = Contents { patch: patch.clone(), len, is_right, others, traffic };
        contents.replace(bytes);
        Self(Mutex::new(contents))
    }

    pub(crate) fn to_vec(&self) -> Vec<u8> {
        let contents = self.contents();
        let mut bytes = vec![0; contents.len];
        contents.read(0, &mut bytes);
        bytes
    }

    pub(crate) fn hash(&self) -> [u8; 32] {
        blake3::hash(&self.to_vec()).into()
    }

    pub(crate) fn set_len(&self, len: u64) {
        let mut bytes = self.to_vec();
        bytes.resize(len as usize, 0);
        self.contents().replace(&bytes);
    }

    /// The bytes read and written since the last call.
    pub(crate) fn take_traffic(&self) -> usize {
        std::mem::take(&mut self.contents().traffic)
    }

    /// Changes bytes, where something has been written. Says whether there was such a place.
    pub(crate) fn rot(&self, seed: u64) -> bool {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut bytes = self.to_vec();
        let written: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at] != 0).collect();
        for _ in 0..ROTTEN_BYTES.min(written.len()) {
            // A flipped bit could be flipped back, and that would look like the peer's own repair.
            let byte = &mut bytes[written[rng.random_range(0..written.len())]];
            *byte = *byte % u8::MAX + 1;
        }
        self.contents().replace(&bytes);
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
        contents.read(offset, buffer);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut contents = self.contents();
        contents.traffic += bytes.len();
        contents.write(offset, bytes);
        Ok(())
    }
}

/// A file that is nearly all zeros, and keeps only the other pages.
#[derive(Default)]
pub(crate) struct SparseFile {
    pages: Mutex<Pages>,
    /// Writes that begin before this place are dropped.
    forgets: u64,
}

impl SparseFile {
    /// For one whose first `len` bytes nobody will read.
    pub(crate) fn forgetting(len: u64) -> Self {
        Self { forgets: len, ..Self::default() }
    }
}

/// Each page that `len` bytes at `offset` touch: its number, their place in it, and its place in them.
fn pages(offset: u64, len: usize) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset as usize + done;
        let start = at % PAGE_LEN;
        let part = (PAGE_LEN - start).min(len - done);
        done += part;
        (part > 0).then(|| (at / PAGE_LEN, start..start + part, done - part..done))
    })
}

impl Disk for SparseFile {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let kept = self.pages.lock().expect("a panic ends the simulation");
        for (number, in_page, in_buffer) in pages(offset, buffer.len()) {
            let page = kept.get(&number).map_or(&ZEROS, |page| page);
            buffer[in_buffer].copy_from_slice(&page[in_page]);
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if offset < self.forgets {
            return Ok(());
        }
        let mut kept = self.pages.lock().expect("a panic ends the simulation");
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
    fn both_files_read_as_a_plain_one_and_keep_only_unusual_pages() {
        let patch: Arc<[u8]> = vec![1; 4000].into();
        let (sparse, copy) = (SparseFile::default(), File::new(&patch, &[]));
        let (mut plain, mut rng) = (vec![0; 8000], ChaCha8Rng::seed_from_u64(0));
        for byte in (0..4).cycle().take(400) {
            let (offset, len) = (rng.random_range(0..4000), rng.random_range(0..1500));
            plain[offset..][..len].fill(byte);
            for file in [&sparse as &dyn Disk, &copy] {
                let mut all = vec![9; 6000];
                file.write(offset as u64, &vec![byte; len]).unwrap();
                file.read(offset as u64 / 2, &mut all).unwrap();
                assert_eq!(all, plain[offset / 2..][..6000]);
            }
        }
        sparse.write(0, &[0; 6000]).unwrap();
        assert!(sparse.pages.lock().unwrap().is_empty());
        copy.set_len(4000);
        copy.write(0, &patch).unwrap();
        assert_eq!(copy.to_vec(), *patch);
        assert_eq!(copy.contents().others.len(), 1, "only the last page, which is not whole");
    }
}
