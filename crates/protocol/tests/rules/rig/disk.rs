//! A disk in memory, which can rot.

use std::io;
use std::sync::Mutex;

use patchswarm_protocol::store::Disk;

/// Its bytes, and those that it shows in place, if any.
pub(crate) struct MemoryDisk(Mutex<Vec<u8>>, Mutex<Option<Vec<u8>>>);

impl MemoryDisk {
    pub(crate) fn holding(bytes: &[u8]) -> Self {
        Self(Mutex::new(bytes.to_vec()), Mutex::default())
    }

    pub(crate) fn show_in_place(&self, bytes: Vec<u8>) {
        *self.1.lock().unwrap() = Some(bytes);
    }

    pub(crate) fn rot(&self, at: usize) {
        if let Some(byte) = self.0.lock().unwrap().get_mut(at) {
            *byte ^= 0x10;
        }
    }

    pub(crate) fn starts_with(&self, bytes: &[u8]) -> bool {
        self.0.lock().unwrap().starts_with(bytes)
    }
}

impl Disk for MemoryDisk {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = self.0.lock().unwrap();
        let rest = bytes.get(offset as usize..).unwrap_or_default();
        let len = rest.len().min(buffer.len());
        buffer[..len].copy_from_slice(&rest[..len]);
        buffer[len..].fill(0);
        Ok(())
    }

    fn try_in_place(&self, offset: u64, len: usize, attempt: &mut dyn FnMut(&[u8]) -> bool) {
        if let Some(bytes) = &*self.1.lock().unwrap() {
            attempt(&bytes[offset as usize..][..len]);
        }
    }

    fn write(&self, offset: u64, new: &[u8]) -> io::Result<()> {
        let mut bytes = self.0.lock().unwrap();
        let (start, end) = (offset as usize, offset as usize + new.len());
        if bytes.len() < end {
            bytes.resize(end, 0);
        }
        bytes[start..end].copy_from_slice(new);
        Ok(())
    }
}
