//! What each link brings, and how long it has waited.

use super::ROUND_TRIP_MAX;
use super::drops::Tally;
use super::grants::Grants;
use super::jitter::Jitter;
use crate::{FlatMap, Loss, PACKET};

/// Seconds over which each link's rate is averaged.
const RATE_MEMORY: f64 = 0.25;
/// A link that opens behind a queue takes part of it for the path's own delay. Its word counts for
/// less until it has met an empty queue, or for so many seconds.
const YOUTH: f64 = 3.0;
/// The shared wait is at most this many times that of the lowest quarter of the links.
const BORNE_OUT: f64 = 2.0;
/// A short buffer overflows before its delay shows, so heavy loss counts as this long a wait.
const OVERFLOW_WAIT: f64 = 0.025;
/// A nap and a sender's own queue may take this much too much off a wait. One that is lower has been
/// excused for a pause or a tunnel, and would pass for the level of an empty queue.
const EXCUSED_MAX: f64 = 0.012;
/// Any sender can skip numbers, so a link's losses count only as far as it has a *say*. Each loss that
/// counts earns so much more say, and so does each second, which the links share by their bytes. So liars
/// who bring a third of those can only add a little to what the others have lost.
const SAY_EARNED: (f64, f64) = (1.5, 0.25);
/// So do a download's first packets, up to the first figure: one for so many of them.
const SAY_AT_FIRST: (f64, f64) = (16.0, 500.0);
/// A link can save up this much.
const SAY_MAX: f64 = 2.0;

/// The links that have lately sent.
#[derive(Debug, Default)]
pub(super) struct Senders(FlatMap<u64, Sender>);

#[derive(Debug, Default)]
struct Sender {
    /// In this round: its shortest wait, the bytes that it has brought, and the packets that it lost.
    wait: Option<f64>,
    bytes: f64,
    lost: f64,
    /// The sum of its waits in this round, and their number.
    waits: (f64, f64),
    /// The packets that have come marked in this round.
    marked: f64,
    /// On losses, and on marks. See [`SAY_EARNED`].
    say: [f64; 2],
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
        if wait > -EXCUSED_MAX {
            sender.waits = (sender.waits.0 + wait, sender.waits.1 + 1.0);
        }
        let wait = wait.max(if sender.loss.overflow() > 0.0 { OVERFLOW_WAIT } else { 0.0 });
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

    pub(super) fn marked(&mut self, link: u64, packets: usize) {
        self.0.entry(link).and_modify(|sender| sender.marked += packets as f64);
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

    /// The median, by bytes, of each link's mean wait in this round. It has less noise than the shared
    /// wait, and is not cut off at zero, so it shows a queue of a few milliseconds come and go.
    pub(super) fn middle_wait(&self) -> Option<f64> {
        let heard = self.0.values().filter(|it| it.waits.1 > 0.0);
        let mut waits: Vec<_> = heard.map(|it| (it.waits.0 / it.waits.1, it.rate)).collect();
        waits.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let mut above = waits.iter().map(|(_, rate)| rate).sum::<f64>() / 2.0;
        let middle = waits.into_iter().find(|(_, rate)| {
            above -= rate;
            above <= 0.0
        });
        middle.map(|(wait, _)| wait)
    }

    /// This round's losses and its marks, as far as their links have a say. So many bytes were `carried` before.
    pub(super) fn hear_losses(&mut self, length: f64, carried: f64) -> [Tally; 2] {
        let (rate, first_bytes) = (self.rate().max(1.0), SAY_AT_FIRST.1 * PACKET);
        let at_first =
            if carried < SAY_AT_FIRST.0 * first_bytes { rate / first_bytes } else { 0.0 };
        [0, 1].map(|kind| {
            let mut heard = Tally::default();
            for Sender { lost, marked, bytes, say, .. } in self.0.values_mut() {
                // Losses that come together often have one cause.
                let lost = [*lost, *marked][kind].sqrt().min(say[kind]);
                heard.packets += *bytes / PACKET * say[kind].min(1.0);
                heard.lost += lost;
                say[kind] -= lost;
            }
            let earned = SAY_EARNED.0 * heard.lost + (SAY_EARNED.1 + at_first) * length;
            for sender in self.0.values_mut() {
                sender.say[kind] = SAY_MAX.min(sender.say[kind] + earned * sender.rate / rate);
            }
            heard
        })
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
            (total, sender.waits, sender.marked) = (total + bytes, (0.0, 0.0), 0.0);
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
