//! Blocks through a relay are slow and cost an origin its uplink, so they are the last resort.

use std::time::Duration;

use super::Download;
use crate::context::Context;
use crate::transfer::supplier::Supplier;
use crate::{LinkId, Role, Time};

/// Direct links are enough if they bring a MiB in this long, which is 1 Mbit/s. Were any block
/// enough, one neighbour could keep us off the relays with a trickle.
const MIB_TIME: Duration = Duration::from_secs(8);

/// How far ahead of that pace, or behind it, direct links can get. It bridges their pauses.
const MEMORY: Duration = Duration::from_secs(3);

/// Whether direct links keep up the pace of [`MIB_TIME`].
pub(super) struct DirectSupply {
    lasts_until: Time,
}

impl DirectSupply {
    pub(super) fn new(now: Time) -> Self {
        Self { lasts_until: now + MEMORY }
    }

    pub(super) fn count(&mut self, now: Time, blocks_in_mib: u32) {
        let forgiven = (now - self.lasts_until).saturating_sub(MEMORY);
        let until = self.lasts_until + forgiven + MIB_TIME / blocks_in_mib;
        self.lasts_until = until.min(now + MEMORY);
    }
}

impl Download {
    pub(crate) fn set_relayed(&mut self, link: LinkId, relayed: bool) {
        self.update(link, |supplier| supplier.relayed = relayed);
    }

    pub(crate) fn needs_relays(&self, cx: &Context) -> bool {
        cx.now > self.direct.lasts_until && !self.has_origin()
    }

    /// Whether an origin serves us directly. A block of its own costs it less than one that it relays.
    fn has_origin(&self) -> bool {
        let serves = |it: &Supplier| it.whole && it.serving && !it.relayed;
        self.suppliers.values().any(|it| it.role == Role::Origin && serves(it))
    }

    pub(super) fn may_ask(&self, cx: &Context, supplier: &Supplier) -> bool {
        supplier.is_ready(cx.now)
            && !(supplier.is_waiting && self.heeds_waits)
            && self.has_use_for(cx, supplier)
            && self.paid.allows(supplier)
    }

    /// Whether we would ask it once it is ready.
    pub(super) fn has_use_for(&self, cx: &Context, supplier: &Supplier) -> bool {
        // An origin has no keys to check blocks with, so it mends itself from origins, as long as
        // they bring a generation in each interval. It cannot tag what it waits for.
        let is_trusted = cx.role != Role::Origin
            || supplier.role == Role::Origin
            || cx.now - self.gained_at > cx.interval
            || !self.has_origin();
        is_trusted && (!supplier.relayed || self.needs_relays(cx))
    }
}
