//! Long messages that come to nothing. They are cheap to ignore, but they fill a slow downlink, so a
//! neighbour that keeps sending them is cut.

use std::collections::BTreeMap;

use crate::allowance::Allowance;
use crate::context::Context;
use crate::{Fault, LinkId};

/// Full lists, of 4 or 5 KB each. An honest neighbour sends a stray one when messages cross.
const LISTS_PER_INTERVAL: u32 = 16;

#[derive(Default)]
pub(super) struct Noise(BTreeMap<LinkId, Allowance>);

impl Noise {
    pub(super) fn heard(&mut self, cx: &mut Context, link: LinkId) {
        if !self.0.entry(link).or_default().take(cx.now, LISTS_PER_INTERVAL, cx.interval) {
            cx.blame(link, Fault::Flood);
        }
    }

    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.0.remove(&link);
    }
}
