//! One file for all peers' records, so that memory does not grow with the length of a launch.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};

/// It has no name, so it goes when the process ends, however that happens.
pub(crate) struct Spill {
    file: File,
    len: AtomicU64,
}

/// Where something lies in the file.
pub(crate) struct Spilled {
    offset: u64,
    len: usize,
}

impl Spill {
    pub(crate) fn new(folder: &Path) -> Result<Self> {
        let file = tempfile::tempfile_in(folder).with_context(|| {
            format!("cannot write in {}; give --spill a folder that exists", folder.display())
        })?;
        Ok(Self { file, len: AtomicU64::new(0) })
    }

    /// `None` if the disk does not take them.
    pub(crate) fn write(&self, bytes: &[u8]) -> Option<Spilled> {
        let offset = self.len.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.file.write_all_at(bytes, offset).ok().map(|()| Spilled { offset, len: bytes.len() })
    }

    pub(crate) fn read(&self, place: &Spilled) -> Vec<u8> {
        let mut bytes = vec![0; place.len];
        self.file.read_exact_at(&mut bytes, place.offset).expect("the spilled records can be read");
        bytes
    }
}
