//! How much to ask of a mirror at once, and how long to wait for it, from how its requests have fared.

use std::time::Duration;

use crate::{FetchError, Miss};

/// Below the least, the round trips would cost more than any path gains. The most is a whole generation.
const LEN: (u64, u64) = (64 << 10, 8 << 20);

/// A request that is given up has still cost a scanning proxy the whole download, so the least is
/// long. Meanwhile the swarm or another mirror may overtake it.
const WAIT: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(15 * 60));

/// A cache or a scanner that takes a whole file first is expected to get it at least so fast.
const WHOLE_FILE_BYTES_PER_S: u64 = 1 << 20;

/// So many in a row show nothing about a mirror that fails now and then.
const CHANCE_FAILURES_MAX: u32 = 2;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Fit {
    pub(crate) len: u64,
    /// For an answer to begin.
    pub(crate) wait: Duration,
    /// A range of one file has taken more than one request, so others may.
    pub(crate) splits_pieces: bool,
    /// The last file was stored compressed, so a range of the next may be of no use either.
    pub(crate) was_encoded: bool,
    has_answered: bool,
    failures_in_a_row: u32,
}

impl Default for Fit {
    fn default() -> Self {
        Self {
            len: LEN.1,
            wait: WAIT.0,
            splits_pieces: false,
            was_encoded: false,
            has_answered: false,
            failures_in_a_row: 0,
        }
    }
}

impl Fit {
    /// For an answer that may begin only once the whole file has got to a cache or a proxy.
    pub(crate) fn wait_for_file(&self, file_len: u64) -> Duration {
        WAIT.1.min(self.wait + Duration::from_secs(file_len / WHOLE_FILE_BYTES_PER_S))
    }

    /// Whether its last failures may well be chance.
    pub(crate) fn seems_sound(&self) -> bool {
        self.has_answered && self.failures_in_a_row <= CHANCE_FAILURES_MAX
    }

    pub(crate) fn has_just_failed(&self) -> bool {
        self.failures_in_a_row > 0
    }

    /// The answer to a request for `len` bytes began after this long. The length grows slowly, so that
    /// few requests are lost in finding a path's limit again.
    pub(crate) fn answered(&mut self, len: u64, took: Duration) {
        (self.has_answered, self.failures_in_a_row) = (true, 0);
        self.wait = (self.wait * 7 / 8).max(took * 2).clamp(WAIT.0, WAIT.1);
        if len >= self.len {
            self.len = LEN.1.min(self.len + self.len / 8);
        }
    }

    /// A request for `len` bytes brought none after this long. Proxies refuse a large answer in many
    /// ways, so any failure that repeats may be due to the length.
    pub(crate) fn failed(&mut self, len: u64, took: Duration, error: &FetchError) {
        match error {
            FetchError::Busy { .. } => return,
            _ if error.miss() == Miss::Absent => return,
            FetchError::Stalled => self.wait = (took * 2).clamp(self.wait, WAIT.1),
            _ => {}
        }
        self.failures_in_a_row += 1;
        // A failure that takes long is too dear to wait for more.
        if len > LEN.0
            && (self.failures_in_a_row > CHANCE_FAILURES_MAX || took > crate::body::STALL)
        {
            self.len = (len / 2).clamp(LEN.0, self.len);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_time_limit_it_asks_for_less_and_waits_longer_and_then_recovers() {
        let mut fit = Fit::default();
        // Requests that fail together count as one.
        (0..8).for_each(|_| fit.failed(LEN.1, WAIT.0, &FetchError::Stalled));
        assert_eq!((fit.len, fit.wait), (LEN.1 / 2, WAIT.0 * 2));
        (0..10).for_each(|_| fit.answered(fit.len, Duration::ZERO));
        assert_eq!((fit.len, fit.wait), (LEN.1, WAIT.0));
    }

    #[test]
    fn a_proxy_that_holds_every_answer_is_waited_for_and_is_not_asked_for_less() {
        let mut fit = Fit::default();
        fit.answered(LEN.1, Duration::from_secs(25));
        assert_eq!((fit.len, fit.wait), (LEN.1, Duration::from_secs(50)));
    }
}
