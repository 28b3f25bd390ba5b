//! The file in which an origin keeps the tag pages that it has made far ahead. It is trusted as little as the patch.

use std::sync::Arc;

use patchswarm_trust::{Page, PageId, TagPage};

use super::{Disk, Store};

/// A slot is one page of the disk, so a write never has to read first.
const SLOT_LEN: usize = 4096;

/// The tag pages that fit in a slot.
pub(crate) const SLOT_PAGES: usize = 7;

impl Store {
    /// Gives an origin a scratch file for tag pages. Without one, or while it takes no writes, they stay in memory.
    pub fn set_page_file(&self, file: Arc<dyn Disk>) {
        self.page_file.get_or_init(|| file);
    }

    /// Returns each slot with the pages that could not be written to it.
    pub(super) fn write_pages(&self, mut slots: Vec<(u32, Vec<Page>)>) -> Vec<(u32, Vec<Page>)> {
        for (slot, pages) in &mut slots {
            let (signed, mut bytes) =
                (Vec::from_iter(pages.iter().map(Page::signed)), [0; SLOT_LEN]);
            postcard::to_slice(&signed, &mut bytes).expect("so many pages fit in a slot");
            if self.page_file.get().is_some_and(|it| it.write(offset(*slot), &bytes).is_ok()) {
                pages.clear();
            }
        }
        slots
    }

    /// Returns each slot with its pages. It has none unless all are as we signed them, and begin with the given one:
    /// a lost write leaves earlier pages, whose signatures are good.
    pub(super) fn read_pages(&self, slots: Vec<(u32, PageId)>) -> Vec<(u32, Vec<Page>)> {
        let read = |slot, first| -> Option<Vec<Page>> {
            let mut bytes = [0; SLOT_LEN];
            self.page_file.get()?.read(offset(slot), &mut bytes).ok()?;
            let pages: Vec<TagPage> = postcard::from_bytes(&bytes).ok()?;
            (pages.first()?.id == first).then_some(())?;
            pages.into_iter().map(|it| it.verify(&self.manifest).ok()).collect()
        };
        slots
            .into_iter()
            .map(|(slot, first)| (slot, read(slot, first).unwrap_or_default()))
            .collect()
    }
}

fn offset(slot: u32) -> u64 {
    u64::from(slot) * SLOT_LEN as u64
}
