//! What each link brings, and how long it has waited.

use std::collections::BTreeMap;

use super::ROUND_TRIP_MAX;
use super::grants::Grants;
use super::jitter::Jitter;
use crate::{Loss, PACKET};

/// Seconds over which each link's rate is averaged.
const RATE_MEMORY: f64 = 0.25;
/// A link that opens behind a queue takes part of it for the path's own delay. Its word counts for
/// less until it has met an empty queue, or for so many seconds.
const YOUTH: f64 = 3.0;
/// The shared wait is at most this many times that of the lowest quarter of the links.
const BORNE_OUT: f64 = 2.0;
/// A short buffer overflows before its delay shows, so heavy loss counts as this long a wait.
const OVERFLOW_WAIT: f64 = 0.025;

/// The links that have lately sent.
#[derive(Debug, Default)]
pub(super) struct Senders(BTreeMap<u64, Sender>);

#[derive(Debug, Default)]
struct Sender {
    /// In this round: its shortest wait, the bytes that it has brought, and the packets that it lost.
    wait: Option<f64>,
    bytes: f64,
    lost: f64,
    loss: Loss,
    jitter: Jitter,
    /// Averages of its rate, and of the most that any sender was allowed when that was sent.
    rate: f64,
    allowed: f64,
    round_trip: f64,
    age: f64,
}

impl Senders {
    pub(super) fn waited(&mut self, link: u64, wait: f64, round_trip: f64) {
        let sender = self.0.entry(link).or_default();
        let wait = if sender.loss.overflow() > 0.0 { wait.max(OVERFLOW_WAIT) } else { wait };
        sender.wait = Some(sender.wait.map_or(wait, |least| least.min(wait)));
        sender.round_trip = round_trip.min(ROUND_TRIP_MAX);
    }

    pub(super) fn observe_jitter(&mut self, link: u64, wait: f64, packet_time: f64) {
        self.0.entry(link).or_default().jitter.observe(wait, packet_time);
    }

    /// The median among the links that have shown theirs.
    pub(super) fn shared_jitter(&self) -> f64 {
        let mut all: Vec<_> = self.0.values().filter_map(|it| it.jitter.reach()).collect();
        all.sort_unstable_by(f64::total_cmp);
        all.get(all.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
    }

    pub(super) fn received(&mut self, link: u64, bytes: usize, lost_packets: usize) {
        let sender = self.0.entry(link).or_default();
        sender.bytes += bytes as f64;
        sender.lost += lost_packets as f64;
    }

    pub(super) fn links(&self) -> impl ExactSizeIterator<Item = u64> {
        self.0.keys().copied()
    }

    /// The wait that the links have shared in this round. The rest of each one's is somewhere on its
    /// own path. If only young links were heard, it is taken to be `least` at the least.
    pub(super) fn shared_wait(&self, least: f64) -> f64 {
        self.wait_among(YOUTH).unwrap_or_else(|| self.wait_among(0.0).unwrap_or(0.0).max(least))
    }

    /// Any one wait may be far too long, from a queue at its sender or from a lie, or too short.
    /// So the median counts, but only as far as the lowest quarter bears it out.
    fn wait_among(&self, age: f64) -> Option<f64> {
        let heard = self.0.values().filter(|sender| sender.age >= age);
        let mut waits: Vec<_> = heard.filter_map(|it| Some((it.wait?, it.bytes))).collect();
        waits.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let last = waits.len().checked_sub(1)?;
        // Links cost a liar nothing, and bytes do, so most of those must have waited as long.
        let mut above = waits.iter().map(|(_, bytes)| bytes).sum::<f64>() / 2.0;
        let by_bytes = waits[..last / 2].iter().position(|(_, bytes)| {
            above -= bytes;
            above < 0.0
        });
        let median = waits[by_bytes.unwrap_or(last / 2)].0;
        Some(median.min(BORNE_OUT * waits[last / 4].0))
    }

    /// Returns the bytes that the round has brought.
    pub(super) fn end_round(
        &mut self,
        now: f64,
        length: f64,
        was_empty: bool,
        grants: &Grants,
    ) -> f64 {
        let (weight, mut total) = (1.0 - (-length / RATE_MEMORY).exp(), 0.0);
        let all_lost = self.0.values().map(|it| it.lost).sum();
        self.0.retain(|_, sender| {
            let (bytes, lost) =
                (std::mem::take(&mut sender.bytes), std::mem::take(&mut sender.lost));
            total += bytes;
            sender.jitter.age(length, all_lost);
            sender.loss.record(now, bytes / PACKET + lost, lost);
            sender.rate += (bytes / length - sender.rate) * weight;
            let allowed = grants.at(now - sender.round_trip - length).each;
            sender.allowed += (allowed - sender.allowed) * weight;
            let was_heard = sender.wait.take().is_some();
            sender.age += if was_empty && was_heard { YOUTH } else { length };
            was_heard || sender.rate > PACKET
        });
        total
    }

    pub(super) fn rate_of(&self, link: u64) -> f64 {
        self.0.get(&link).map_or(0.0, |sender| sender.rate)
    }

    pub(super) fn rate(&self) -> f64 {
        self.0.values().map(|sender| sender.rate).sum()
    }

    /// The mean over all bytes.
    pub(super) fn round_trip(&self) -> f64 {
        self.0.values().map(|it| it.rate * it.round_trip).sum::<f64>() / self.rate().max(1.0)
    }

    /// For each link, the part that it has used of what any one was allowed.
    pub(super) fn parts(&self) -> impl Iterator<Item = f64> {
        self.0.values().map(|sender| (sender.rate / sender.allowed).min(1.0))
    }
}
