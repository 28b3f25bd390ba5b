//! A downlink with a low limit takes only a few senders at once.
//!
//! They share it evenly, so with many no block would be finished before its link is given up.

use std::time::Duration;

use super::Download;
use crate::Time;
use crate::context::Context;

/// Bits a second of the limit for each sender. That is over twice the least at which the transport waits for a block.
const SENDER_SPEED: u64 = 100_000;

/// Those few may be slow, so while the downlink has room another is let in this often.
const SENDER_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Narrows {
    /// See [`crate::Input::DownlinkLimit`].
    pub(crate) limit: Option<u64>,
    /// When we last asked a neighbour that owed nothing.
    pub(super) joined_at: Time,
}

impl Download {
    /// Whether a neighbour that owes nothing may be asked.
    pub(super) fn takes_another_sender(&self, cx: &Context) -> bool {
        self.narrows.limit.is_none_or(|limit| {
            self.senders() < (limit / SENDER_SPEED).max(1)
                || (!self.is_full(cx) && cx.now - self.narrows.joined_at >= SENDER_PAUSE)
        })
    }

    /// Whether no block has come for longer than the limit explains.
    pub(crate) fn is_starved(&self, cx: &Context) -> bool {
        let bits = cx.block_cost as u64 * 8 * self.senders();
        let limit = self.narrows.limit.filter(|_| self.is_full(cx));
        let on_the_line = limit.map_or(0, |limit| bits / limit.max(1));
        cx.now - self.fed_at > cx.interval * 2 + Duration::from_secs(on_the_line)
    }

    fn senders(&self) -> u64 {
        self.suppliers.values().filter(|it| it.owed() > 0 && !it.is_cancelled()).count() as u64
    }
}
