//! Lists that come to nothing. They are cheap to ignore, but they fill a slow downlink, so a
//! neighbour that keeps sending them is cut.

use std::collections::BTreeMap;

use crate::allowance::Allowance;
use crate::context::Context;
use crate::wire::LIST_MAX;
use crate::{Fault, LinkId};

/// Sixteen full lists, of 4 or 5 KB each. An honest neighbour sends a stray one when messages cross.
const NAMES_PER_INTERVAL: usize = 16 * LIST_MAX;

/// Times that an honest neighbour may name each culprit to us: in a notice or two, as news, and in
/// its list.
const REPEATS: usize = 4;

#[derive(Default)]
pub(super) struct Noise(BTreeMap<LinkId, Account>);

#[derive(Default)]
struct Account {
    names: Allowance,
    repeated: usize,
}

impl Noise {
    /// A list of so many `names` was of no use.
    pub(super) fn heard(&mut self, cx: &mut Context, link: LinkId, names: usize) {
        let span = cx.interval.mul_f64(names as f64 / NAMES_PER_INTERVAL as f64);
        if !self.0.entry(link).or_default().names.spend(cx.now, span, cx.interval) {
            cx.blame(link, Fault::Flood);
        }
    }

    /// It named so many culprits that we knew of, out of the `known`.
    pub(super) fn repeated(&mut self, cx: &mut Context, link: LinkId, names: usize, known: usize) {
        let account = self.0.entry(link).or_default();
        account.repeated += names;
        if account.repeated > known * REPEATS {
            self.heard(cx, link, names);
        }
    }

    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.0.remove(&link);
    }
}
