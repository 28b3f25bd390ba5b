//! A bookkeeper's side: the latest voucher that each key has signed for each of its givers.

use lru::LruCache;
use patchswarm_trust::{PeerId, Voucher};

use super::allowance::{is_overdrawn, sharers};
use crate::context::Context;
use crate::wire::{Filing, VOUCHERS_MAX};

/// Vouchers of all keys, in under 100 MB: twice what a million players leave with one bookkeeper. The stalest key
/// is forgotten first, and starts again from what its givers file next.
const ENTRIES_MAX: usize = 1 << 19;

pub(super) struct Books {
    /// In the order of their givers. A hash map, but nothing loops over it.
    vouchers: LruCache<PeerId, Vec<Voucher>>,
    entries: usize,
}

impl Default for Books {
    fn default() -> Self {
        Self { vouchers: LruCache::unbounded(), entries: 0 }
    }
}

impl Books {
    /// Returns the evidence of a finding, if the giver should have one.
    pub(super) fn enter(&mut self, cx: &Context, filing: &Filing) -> Option<Vec<Voucher>> {
        let &Filing { taker, voucher, wants_clearing, .. } = filing;
        (voucher.period == cx.manifest.billing_period()).then_some(())?;
        voucher.verify(&cx.manifest, &taker).ok()?;
        while self.entries >= ENTRIES_MAX {
            self.entries -= self.vouchers.pop_lru()?.1.len();
        }
        let vouchers = self.vouchers.get_or_insert_mut(taker, Vec::new);
        self.entries -= vouchers.len();
        insert(vouchers, voucher);
        self.entries += vouchers.len();

        let is_overdrawn = is_overdrawn(cx, vouchers);
        let is_due = match wants_clearing {
            // Silence costs nothing, however many seeders the key has called.
            true => usize::from(sharers(vouchers, true)) < VOUCHERS_MAX,
            // Evidence is long, so it is sent again only if it would slow the key by half as much again.
            false => {
                let sharers = sharers(vouchers, voucher.giver.is_source);
                is_overdrawn && u32::from(sharers) * 2 >= u32::from(filing.sharers) * 3
            }
        };
        is_due.then(|| if is_overdrawn { vouchers.clone() } else { Vec::new() })
    }
}

/// If there are too many, those of players go first, and then the smallest.
fn insert(vouchers: &mut Vec<Voucher>, new: Voucher) {
    match vouchers.binary_search_by_key(&new.giver, |it| it.giver) {
        Ok(at) if vouchers[at].blocks < new.blocks => vouchers[at] = new,
        Ok(_) => {}
        Err(at) => vouchers.insert(at, new),
    }
    let worth = |&at: &usize| (vouchers[at].giver.is_source, vouchers[at].blocks);
    if vouchers.len() > VOUCHERS_MAX
        && let Some(least) = (0..vouchers.len()).min_by_key(worth)
    {
        vouchers.remove(least);
    }
}
