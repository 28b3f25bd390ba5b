//! The newest pages, sorted by key first, since a request names many under one key.

use std::collections::{BTreeMap, VecDeque};

use patchswarm_trust::{ChainId, Page, PageId};

/// By generation. Boxed, so that a search touches only the numbers.
type UnderKey = BTreeMap<u32, Box<Page>>;

pub(super) struct Cache {
    keys: BTreeMap<(ChainId, u32), UnderKey>,
    /// Oldest first.
    order: VecDeque<PageId>,
    capacity: usize,
}

impl Cache {
    pub(super) fn new(capacity: usize) -> Self {
        Self { keys: BTreeMap::new(), order: VecDeque::new(), capacity }
    }

    pub(super) fn under(&self, chain: ChainId, index: u32) -> Option<&UnderKey> {
        self.keys.get(&(chain, index))
    }

    pub(super) fn get(&self, id: &PageId) -> Option<&Page> {
        self.under(id.chain, id.index)?.get(&id.generation).map(Box::as_ref)
    }

    pub(super) fn insert(&mut self, page: Page) {
        let id = page.id();
        let pages = self.keys.entry((id.chain, id.index)).or_default();
        if pages.insert(id.generation, Box::new(page)).is_none() {
            self.order.push_back(id);
        }
        if self.order.len() > self.capacity
            && let Some(PageId { chain, index, generation }) = self.order.pop_front()
            && let Some(pages) = self.keys.get_mut(&(chain, index))
        {
            pages.remove(&generation);
            if pages.is_empty() {
                self.keys.remove(&(chain, index));
            }
        }
    }
}
