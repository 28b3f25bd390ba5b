//! The configured limit on what all links bring in. Senders are asked to keep to it. What comes
//! faster all the same is handed on late, or dropped, as a real link would do.

use std::time::{Duration, Instant};

use patchswarm_pacing::{Bucket, Lane};

use crate::{allowance::LIMIT_DEPTH, budget::bytes_per_second};

/// With this much queue, packets of Evidence and Bulk are dropped.
const QUEUE_MAX: Duration = Duration::from_millis(500);
/// Control passes the queue, unless this much is owed: then it is a flood.
const CONTROL_OVERDRAFT: Duration = Duration::from_secs(1);

/// The limit in bytes a second, and its bucket.
#[derive(Debug, Default)]
pub(crate) struct Throttle(Option<(f64, Bucket<Instant>)>);

impl Throttle {
    pub(crate) fn set_limit(&mut self, limit: Option<u64>, now: Instant) {
        self.0 = limit.map(|limit| (bytes_per_second(limit), Bucket::new(now)));
    }

    /// The least urgent lane whose packets get in, if any do.
    pub(crate) fn lowest_lane(&self, now: Instant) -> Option<Lane> {
        match self.0.map_or(Duration::ZERO, |(_, bucket)| bucket.debt(now)) {
            debt if debt < QUEUE_MAX => Some(Lane::Bulk),
            debt => (debt < CONTROL_OVERDRAFT).then_some(Lane::Control),
        }
    }

    /// Queues bytes, headers included, behind all earlier ones. Returns how long they wait.
    pub(crate) fn admit(&mut self, bytes: usize, now: Instant) -> Duration {
        let Some((rate, bucket)) = &mut self.0 else { return Duration::ZERO };
        bucket.charge(now - LIMIT_DEPTH, Duration::from_secs_f64(bytes as f64 / *rate));
        bucket.debt(now)
    }

    /// The limit in bytes a second, and the seconds of queue in front of it.
    pub(crate) fn state(&self, now: Instant) -> Option<(f64, f64)> {
        self.0.map(|(rate, bucket)| (rate, bucket.debt(now).as_secs_f64()))
    }
}
