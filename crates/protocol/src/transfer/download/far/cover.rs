//! Whether our own region covers all that we need, so that nobody far is asked at all.
//!
//! It does while a source there keeps us at our pace, or our downlink full. Both are measured in blocks
//! that have come, so it makes no difference whether near sources fail by being full, slow or hostile.

use std::time::Duration;

use crate::Time;
use crate::transfer::pace::Debt;

/// A downlink's capacity is its best moment. So while the transport calls it full, this part of that is enough.
const LINE_PART: f64 = 0.8;

/// The download may fall behind that by so many blocks, so many seconds, and this part of the time that it has taken.
const LINE_SLACK: (f64, f64, f64) = (8.0, 0.1, 0.005);

/// After the region has failed us, far neighbours are asked for at least this long. That doubles with each
/// failure, so many times, since finding out costs a little each time.
const RESPITE: (Duration, u32) = (Duration::from_secs(1), 6);

/// A region that has covered us for so many of those times has its failures forgotten.
const RESPITES_TO_FORGET: u32 = 4;

/// A near neighbour can make a downlink seem full at a trickle. So far ones may show what it carries
/// after this long, and again each time that the download has taken so many times as long.
const TRIALS: (Duration, u32) = (Duration::from_secs(10), 4);

/// Where the download stands, in blocks.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub(super) missing: f64,
    /// What the downlink carries in a second, if it has lately been full.
    pub(super) capacity: Option<f64>,
    pub(super) is_full: bool,
    /// Sources have taken on all that we want of them.
    pub(super) keeps_pace: bool,
}

#[derive(Default)]
pub(super) struct Cover {
    began_at: Option<Time>,
    /// Since when the region has covered us.
    since: Option<Time>,
    /// It is not relied on before then.
    next_at: Time,
    failures: u32,
    /// How long the download had taken at the last trial.
    tried_after: Duration,
    behind_the_line: Debt,
}

impl Cover {
    pub(super) fn holds(&mut self, now: Time, standing: Standing) -> bool {
        let Standing { missing, capacity, is_full, keeps_pace } = standing;
        let waited = now - *self.began_at.get_or_insert(now);
        if keeps_pace || self.since.is_none() {
            self.behind_the_line = Debt::default();
        }
        let keeps_line = capacity.map_or(is_full, |rate| {
            let slack = LINE_SLACK.0 + rate * (LINE_SLACK.1 + waited.as_secs_f64() * LINE_SLACK.2);
            let due = if is_full { rate * LINE_PART } else { rate };
            self.behind_the_line.advance(now, missing, due, slack) < slack
        });
        let respite = RESPITE.0 * (1 << self.failures);
        match self.since {
            None if now >= self.next_at && (keeps_pace || (keeps_line && is_full)) => {
                self.since = Some(now);
            }
            Some(_) if keeps_pace => {}
            Some(since) if !keeps_line => {
                let is_first = now - since >= respite * RESPITES_TO_FORGET;
                self.failures = if is_first { 0 } else { RESPITE.1.min(self.failures + 1) };
                (self.since, self.next_at) = (None, now + RESPITE.0 * (1 << self.failures));
            }
            Some(_) if waited >= TRIALS.0.max(self.tried_after * TRIALS.1) => {
                self.tried_after = waited;
                (self.since, self.next_at) = (None, now + RESPITE.0);
            }
            _ => {}
        }
        self.since.is_some()
    }
}
