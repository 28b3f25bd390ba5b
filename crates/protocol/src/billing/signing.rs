//! A player's side: counting the blocks that the studio pays for, and vouching for them when asked.
//!
//! It signs only for blocks that it asked for and received, so its vouchers add up to no more than its
//! download, whatever its givers do.

use std::num::NonZeroUsize;

use lru::LruCache;
use patchswarm_trust::{Giver, PeerId, Voucher};

use crate::context::Context;
use crate::mesh::Neighbour;
use crate::wire::Message;
use crate::{Event, Fault, LinkId, Role};

/// Givers that are remembered. One that is forgotten hands our last voucher back.
const GIVERS_MAX: NonZeroUsize = NonZeroUsize::new(256).unwrap();

pub(crate) struct Signing {
    counts: LruCache<PeerId, Count>,
    is_slowed: bool,
}

#[derive(Default)]
struct Count {
    /// The giver's, in which all this is counted.
    period: u64,
    /// In our last voucher.
    vouched: u32,
    /// Those that have come since.
    new: u32,
    /// It has asked for a voucher, and its blocks were still on their way.
    is_asked: bool,
}

impl Default for Signing {
    fn default() -> Self {
        Self { counts: LruCache::sparse(GIVERS_MAX), is_slowed: false }
    }
}

impl Signing {
    /// A block that we asked for has come from a source, or through a relay.
    pub(crate) fn received(&mut self, cx: &mut Context, link: LinkId, from: Neighbour) {
        let count = self.counts.get_or_insert_mut(from.peer, Count::default);
        count.new = count.new.saturating_add(1);
        count.answer(cx, link, from);
    }

    /// A neighbour says that we have had our allowance. Only a source is believed, and the user is told once.
    pub(crate) fn slowed(&mut self, cx: &mut Context, by: Neighbour) {
        if by.role != Role::Player && !std::mem::replace(&mut self.is_slowed, true) {
            cx.report(Event::Slowed);
        }
    }

    /// The count goes on from the `last` voucher that the giver has, which may be from before a restart or a wipe.
    pub(crate) fn asked(
        &mut self,
        cx: &mut Context,
        (link, by): (LinkId, Neighbour),
        (period, last): (u64, Option<Voucher>),
    ) {
        if by.role == Role::Player && !by.relayed {
            return;
        }
        let count = self.counts.get_or_insert_mut(by.peer, Count::default);
        if std::mem::replace(&mut count.period, period) != period {
            (count.vouched, self.is_slowed) = (0, false);
        }
        if let Some(last) = last.filter(|it| it.blocks > count.vouched) {
            if (last.giver, last.period) != (giver_of(by), period)
                || last.verify(&cx.manifest, &cx.id).is_err()
            {
                return cx.blame(link, Fault::Forgery);
            }
            count.vouched = last.blocks;
        }
        count.is_asked = true;
        count.answer(cx, link, by);
    }
}

impl Count {
    fn answer(&mut self, cx: &mut Context, link: LinkId, to: Neighbour) {
        if self.is_asked && self.new > 0 {
            *self = Self {
                period: self.period,
                vouched: self.vouched.saturating_add(self.new),
                ..Self::default()
            };
            let voucher =
                Voucher::sign(&cx.manifest, &cx.identity, giver_of(to), self.vouched, self.period);
            cx.send(link, Message::Voucher(voucher));
        }
    }
}

pub(super) fn giver_of(neighbour: Neighbour) -> Giver {
    Giver::new(&neighbour.peer, neighbour.role != Role::Player)
}
