//! A peer's copy of the patch, in memory.

use std::io;
use std::sync::{Mutex, MutexGuard};

use patchswarm_protocol::store::Disk;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The bytes that one rot damages.
const ROTTEN_BYTES: usize = 8;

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
