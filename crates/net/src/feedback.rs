//! One link's part in measuring delay: when to ask for an echo, and when to give one.

use std::time::{Duration, Instant};

use crate::{delay::OneWay, rate::Loss, wire::Header};

/// An echo may cost the neighbour a packet on its scarce uplink, so we ask only after both this
/// long and `ASK_BYTES`.
const ASK_INTERVAL: Duration = Duration::from_millis(40);
const ASK_BYTES: usize = 8_000;
/// While a configured limit sets the rate, echoes only have to show when it no longer does.
const ASK_INTERVAL_AT_LIMIT: Duration = Duration::from_millis(100);
const ASK_BYTES_AT_LIMIT: usize = 40_000;
/// We answer no more often than this, however often we are asked.
const ANSWER_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub(crate) struct Feedback {
    pub(crate) incoming: OneWay,
    asked_at: Option<Instant>,
    sent_since_asking: usize,
    /// Echoes asked for and not yet received. Some never come, so only a few are remembered.
    awaited: u8,
    /// Makes the next header ask.
    summoned: bool,
    answered_at: Option<Instant>,
    /// Whether a header must go out even if no frame does.
    owes_header: bool,
    /// Packets sent and lost, when `loss` was last brought up to date.
    counted: (u64, u64),
    loss: Loss,
}

impl Feedback {
    /// The header of the next chunk, sent at `now`, which is `sent` on the wire.
    pub(crate) fn header(&mut self, sent: u32, at_limit: bool, now: Instant) -> Header {
        let (interval, bytes) = match at_limit {
            true => (ASK_INTERVAL_AT_LIMIT, ASK_BYTES_AT_LIMIT),
            false => (ASK_INTERVAL, ASK_BYTES),
        };
        let is_due =
            self.asked_at.is_none_or(|at| now - at >= interval && self.sent_since_asking >= bytes);
        let wants_echo = std::mem::take(&mut self.summoned) || is_due;
        if wants_echo {
            self.asked_at = Some(now);
            self.sent_since_asking = 0;
            self.awaited = (self.awaited + 1).min(8);
        }
        self.owes_header = false;
        Header { sent, wants_echo, echo: self.incoming.take_echo(now), ..Header::default() }
    }

    pub(crate) fn on_sent(&mut self, bytes: usize) {
        self.sent_since_asking += bytes;
    }

    /// The neighbour wants an echo. Returns whether it gets one at once.
    pub(crate) fn on_asked(&mut self, now: Instant) -> bool {
        let answers = self.answered_at.is_none_or(|at| now - at >= ANSWER_INTERVAL);
        if answers {
            self.answered_at = Some(now);
            self.owes_header = true;
        }
        answers
    }

    /// An echo came. Returns whether we had asked for one.
    pub(crate) fn on_echo(&mut self) -> bool {
        let asked = self.awaited > 0;
        self.awaited = self.awaited.saturating_sub(1);
        asked
    }

    /// Owes the neighbour a header with the time, and perhaps a request for its echo.
    pub(crate) fn probe(&mut self, wants_echo: bool) {
        self.owes_header = true;
        self.summoned |= wants_echo;
    }

    pub(crate) fn owes_header(&self) -> bool {
        self.owes_header
    }

    /// Takes the link's running counts of packets, and says whether it is overflowing somewhere.
    pub(crate) fn is_lossy(&mut self, seconds: f64, sent: u64, lost: u64) -> bool {
        let new = (sent.saturating_sub(self.counted.0), lost.saturating_sub(self.counted.1));
        self.counted = (sent, lost);
        self.loss.record(seconds, new.0 as f64, new.1 as f64);
        self.loss.overflow() > 0.0
    }
}
