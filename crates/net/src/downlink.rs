//! What all incoming links share: the configured limit, and the queue in front of us.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use crate::{
    Lane,
    bucket::{Bucket, LIMIT_DEPTH, bytes_per_second},
    wire,
};

/// A packet that holds only an acknowledgement, with its headers.
const ACK_SIZE: usize = 80;
/// How often the queue is reported.
const REPORT_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(crate) struct Downlink {
    limit: Option<Bucket>,
    /// Each link's shortest wait since `since`, and the bytes that it has brought.
    waits: BTreeMap<u64, (Duration, usize)>,
    since: Option<Instant>,
}

impl Downlink {
    pub(crate) fn set_limit(&mut self, limit: Option<u64>, now: Instant) {
        self.limit = limit.map(|limit| Bucket::new(bytes_per_second(limit), now));
    }

    /// Queues a chunk behind all earlier ones, as a real link would. Returns how long until its
    /// first byte, and its last, would have passed.
    pub(crate) fn admit(
        &mut self,
        stream_bytes: usize,
        acks: usize,
        now: Instant,
    ) -> [Duration; 2] {
        let Some(bucket) = &mut self.limit else { return [Duration::ZERO; 2] };
        bucket.take(acks * ACK_SIZE);
        bucket.fill(now, LIMIT_DEPTH);
        let first = bucket.debt();
        bucket.take(wire::size_on_link(stream_bytes));
        [first, bucket.debt()]
    }

    /// Takes the time that a chunk stood in queues, and its size. Now and then, if it is bulk
    /// data, returns the part that all links share: the rest is the senders' own uplinks.
    pub(crate) fn observe(
        &mut self,
        link: u64,
        lane: Lane,
        (wait, bytes): (Duration, usize),
        now: Instant,
    ) -> Option<Duration> {
        if self.since.is_none_or(|since| now - since > 4 * REPORT_INTERVAL) {
            self.waits.clear();
            self.since = Some(now);
        }
        let (least, brought) = self.waits.entry(link).or_insert((wait, 0));
        (*least, *brought) = (wait.min(*least), *brought + bytes);
        if lane != Lane::Bulk || self.since.is_some_and(|since| now - since < REPORT_INTERVAL) {
            return None;
        }
        self.since = Some(now);
        let mut waits: Vec<_> = std::mem::take(&mut self.waits).into_values().collect();
        waits.sort_unstable();
        // The lowest quarter is passed over: a new link knows no base yet, and a liar can show
        // any wait that it likes.
        let by_links = waits.len() / 4;
        // But links cost a liar nothing, and bytes do. Most of those must have waited as long.
        let bytes_of = |count| waits[..count].iter().map(|(_, bytes)| bytes).sum::<usize>();
        let all = bytes_of(waits.len());
        let by_bytes = (0..by_links).find(|at| bytes_of(at + 1) * 2 > all);
        waits.get(by_bytes.unwrap_or(by_links)).map(|&(wait, _)| wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first report, when links deliver in turn after waits of these many milliseconds.
    fn report(waits: &[u64]) -> Option<u128> {
        report_by_size(waits, |_| 1400)
    }

    fn report_by_size(waits: &[u64], bytes: fn(u64) -> usize) -> Option<u128> {
        let (mut downlink, start) = (Downlink::default(), Instant::now());
        let arrivals = (0..100).zip((0..).zip(waits).cycle());
        arrivals
            .into_iter()
            .find_map(|(time, (link, &wait))| {
                let now = start + Duration::from_millis(time);
                downlink.observe(link, Lane::Bulk, (Duration::from_millis(wait), bytes(link)), now)
            })
            .map(|queue| queue.as_millis())
    }

    #[test]
    fn only_the_delay_that_links_share_is_reported() {
        assert_eq!(report(&[90, 2, 300]), Some(2));
        assert_eq!(report(&[90, 41, 300]), Some(41));
    }

    #[test]
    fn many_links_that_bring_little_cannot_invent_a_queue() {
        let mut waits = [350; 12];
        waits[0] = 2;
        assert_eq!(report_by_size(&waits, |link| if link == 0 { 1400 } else { 64 }), Some(2));
    }

    #[test]
    fn one_link_among_several_cannot_hide_the_queue() {
        assert_eq!(report(&[45, 0, 41, 60, 52]), Some(41));
    }
}
