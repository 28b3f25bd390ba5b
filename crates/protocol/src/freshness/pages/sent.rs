//! Pages that have lately gone on each link.
//!
//! A child asks again for a page that is late, and on a full line the first copy is then still
//! in our queue. Sending another makes the rest later, until no page comes while its key is of use.

use std::collections::BTreeMap;

use patchswarm_trust::{ChainId, PageId};

use crate::context::Context;
use crate::{LinkId, Time};

/// A child may have lost the page from its cache, so it can have another after so many intervals.
const MEMORY: u32 = 2;

/// For each link and key: when its first page went, and a bit for each generation.
#[derive(Default)]
pub(super) struct Sent(BTreeMap<(LinkId, ChainId, u32), (Time, Vec<u64>)>);

impl Sent {
    /// Notes that this page goes, and says whether it is the first copy.
    pub(super) fn is_first(&mut self, cx: &Context, link: LinkId, page: PageId) -> bool {
        let (_, bits) =
            self.0.entry((link, page.chain, page.index)).or_insert((cx.now, Vec::new()));
        bits.resize(cx.generations().div_ceil(u64::BITS) as usize, 0);
        let word = &mut bits[(page.generation / u64::BITS) as usize];
        let with_page = *word | 1 << (page.generation % u64::BITS);
        std::mem::replace(word, with_page) != with_page
    }

    pub(super) fn tick(&mut self, cx: &Context) {
        self.0.retain(|_, (since, _)| cx.now - *since < cx.interval * MEMORY);
    }
}
