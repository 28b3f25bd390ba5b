//! One peer's copies of the logs.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{LOG_PAGE_LEN, LogId, LogPart};
use crate::register::SignedPage;
use crate::{PeerId, Register};

/// The pages that somebody has of any log. It verifies nothing.
#[derive(Clone)]
pub struct LogPages {
    register: Register,
    pages: BTreeMap<(LogId, u32), Arc<SignedPage>>,
}

impl LogPages {
    /// No pages yet. All who have the `register` share their equal pages.
    pub fn new(register: &Register) -> Self {
        Self { register: register.clone(), pages: BTreeMap::new() }
    }

    /// Makes `part` the end of its page, unless the entries before it are missing.
    pub fn insert(&mut self, part: &LogPart) {
        let Some(earlier) = self.entries(part.log, part.page()).get(..part.offset()) else {
            return;
        };
        let culprits = [earlier, &part.culprits].concat().into();
        let page = self.register.share_page(SignedPage { culprits, signature: part.signature });
        if let Some(shorter) = self.pages.insert((part.log, part.page()), page) {
            self.register.release_page(shorter);
        }
    }

    /// All that there is of a page.
    pub fn entries(&self, log: LogId, page: u32) -> &[PeerId] {
        self.pages.get(&(log, page)).map_or(&[], |page| &page.culprits)
    }

    /// The same from this position on, with its signature.
    pub fn part(&self, log: LogId, from: u32) -> Option<LogPart> {
        let page = self.pages.get(&(log, from / LOG_PAGE_LEN))?;
        let culprits = page.culprits.get((from % LOG_PAGE_LEN) as usize..)?.to_vec();
        Some(LogPart { log, from, culprits, signature: page.signature })
    }

    /// Every page, in order.
    pub fn parts(&self) -> impl Iterator<Item = LogPart> {
        self.pages.keys().filter_map(|&(log, page)| self.part(log, page * LOG_PAGE_LEN))
    }
}
