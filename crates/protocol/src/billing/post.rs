//! How many filings and findings a link carries.
//!
//! A source near a bookkeeper passes on those of thousands, far beyond its budget for noise. So they have a budget of
//! their own, which an honest sender keeps to by dropping the excess. The next filing makes up for a lost one.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::LinkId;
use crate::context::Context;
use crate::time::Allowance;
use crate::wire::Message;

/// A link carries a voucher in each such time, and so long's worth at once. Its receiver allows twice that.
const VOUCHER_TIME: (Duration, Duration) = (Duration::from_millis(1), Duration::from_secs(2));

/// A player may file so many in so long, since each can earn a long finding.
const PLAYERS_FILINGS: (u32, Duration) = (8, Duration::from_secs(32));

#[derive(Default)]
pub(super) struct Post {
    sent: BTreeMap<LinkId, Allowance>,
    received: BTreeMap<LinkId, Allowance>,
}

impl Post {
    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.sent.remove(&link);
        self.received.remove(&link);
    }

    /// Sends a message with so many `vouchers`, if the link has room.
    pub(super) fn send(&mut self, cx: &mut Context, link: LinkId, vouchers: usize, it: Message) {
        if self.sent.entry(link).or_default().spend(cx.now, cost(vouchers), VOUCHER_TIME.1) {
            cx.send(link, it);
        }
    }

    /// The message in hand is a source's. Within its budget, it does not count as noise.
    pub(super) fn received(&mut self, cx: &mut Context, link: LinkId, vouchers: usize) {
        let budget = self.received.entry(link).or_default();
        if budget.spend(cx.now, cost(vouchers) / 2, VOUCHER_TIME.1 * 2) {
            cx.message_cost = 0;
        }
    }

    pub(super) fn takes_from_a_player(&mut self, cx: &Context, link: LinkId) -> bool {
        self.received.entry(link).or_default().take(cx.now, PLAYERS_FILINGS.0, PLAYERS_FILINGS.1)
    }

    pub(super) fn has_received_from(&self, link: LinkId) -> bool {
        self.received.contains_key(&link)
    }
}

fn cost(vouchers: usize) -> Duration {
    VOUCHER_TIME.0 * vouchers.max(1) as u32
}
