//! An origin's scratch file for tag pages. It has no name, so it goes when the process does, as the pages' keys do.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::{Once, OnceLock};

use patchswarm_protocol::store::Disk;

use super::file::read_or_zeros;
use crate::platform;

pub(crate) struct PageFile {
    folder: PathBuf,
    /// Made at the first write, which a small patch never has.
    file: OnceLock<File>,
    warning: Once,
}

impl PageFile {
    pub(crate) fn new(folder: PathBuf) -> Self {
        Self { folder, file: OnceLock::new(), warning: Once::new() }
    }

    fn file(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let path = self.folder.join(format!("pages-{:016x}", rand::random::<u64>()));
        let file = File::create_new(&path)?;
        fs::remove_file(path)?;
        Ok(self.file.get_or_init(|| file))
    }
}

impl Disk for PageFile {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        read_or_zeros(self.file()?, offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let written = self.file().and_then(|file| platform::write_all_at(file, bytes, offset));
        written.inspect_err(|error| {
            let folder = self.folder.display();
            self.warning.call_once(|| {
                tracing::warn!(%error, %folder, "tag pages stay in memory until the state folder has room");
            });
        })
    }
}
