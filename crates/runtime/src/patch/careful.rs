//! Writes a verified generation, and first copies aside whatever that overwrites.
//!
//! Lengths and times suggest that damage is rot, but do not prove it: a modding tool may put the
//! time back, and anybody may edit a file while its repair is under way.

use std::sync::{Arc, Mutex, PoisonError};

use patchswarm_trust::{Digest, Generation, Layout};

use super::aside::Aside;
use super::storage::Storage;
use crate::Error;
use crate::files::FileContext;

/// Bytes that change during so many copies in a row are in somebody's use.
const COPIES_MAX: usize = 4;

pub(super) struct Careful {
    file: Arc<dyn Storage>,
    /// `None` if the user has asked for whatever is there to be overwritten. Held during a copy,
    /// since two generations may lie in one file.
    aside: Option<Mutex<Arc<Aside>>>,
    layout: Layout,
}

impl Careful {
    pub(super) fn new(file: Arc<dyn Storage>, aside: Option<Arc<Aside>>, layout: &Layout) -> Self {
        Self { file, aside: aside.map(Mutex::new), layout: layout.clone() }
    }

    /// To be called before the patch is given its shape, which cuts off whatever is too long.
    pub(super) fn keep_tails(&self) -> Result<(), Error> {
        let Some(aside) = &self.aside else { return Ok(()) };
        let aside = aside.lock().unwrap_or_else(PoisonError::into_inner);
        self.file.copy_tails(self.layout.size(), &aside)
    }

    /// `announce` is called shortly before each step that may change the patch.
    pub(super) fn write(&self, generation: &Generation, announce: &dyn Fn()) -> Result<(), Error> {
        let (offset, bytes) = (self.layout.offset(generation.index()), generation.bytes());
        let write = || self.file.write(offset, bytes).to("write", self.file.name());
        let Some(aside) = &self.aside else { return write() };
        let aside = aside.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut old, mut copied) = (vec![0; bytes.len()], None);
        // A copy waits for the disk, so the bytes are read again after it.
        for copies in 0..=COPIES_MAX {
            announce();
            self.file.prepare_write(offset, old.len()).to("write", self.file.name())?;
            self.file.read(offset, &mut old).to("read", self.file.name())?;
            let found = Some(Digest::of(&old));
            if old == bytes && self.layout.has_objects() {
                return Ok(());
            } else if found == copied || old == bytes {
                announce();
                return write();
            }
            if copies < COPIES_MAX {
                self.file.copy_range(self.layout.size(), offset, &old, &aside)?;
                copied = found;
            }
        }
        Err(Error::Moved(self.file.name().into()))
    }
}
