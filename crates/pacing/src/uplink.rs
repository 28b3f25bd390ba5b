//! Finds the uplink's speed from one-way delay: neighbours say how long our packets stood in queues,
//! and a [`Governor`] sets the rate by that.

mod delivered;
mod ledger;
mod loss;
mod spurt;
#[cfg(test)]
mod tests;
mod witnesses;

use delivered::Delivered;
use ledger::{Ledger, Totals};
pub use loss::Loss;
use spurt::Spurt;
pub use witnesses::Sample;
use witnesses::Witnesses;

use crate::PACKET;
use crate::governor::{Governor, Reading};

/// 2 Mbit/s: the slowest uplinks lose a few packets, and the fastest need a few more round trips.
const SPEED_FIRST: f64 = 250e3;
/// 40 Gbit/s.
const SPEED_MAX: f64 = 5e9;
/// The queue to hold. It keeps the link busy through a nap and a late wake-up after it.
pub const QUEUE_TARGET: f64 = 0.014;
/// Readings are of the troughs between bursts, so they are held at less.
const READING_TARGET: f64 = 0.010;
/// The least time between readings of the queue.
const ROUND: f64 = 0.025;
/// The estimate never falls below this share of what neighbours have lately acknowledged.
const DELIVERED_SHARE: f64 = 0.92;
/// What is proven is always a little less than what was sent, so this much of a limit counts as all.
const AT_LIMIT: f64 = 0.9;
/// An error in the queue is worked off over this long.
const SETTLE_TIME: f64 = 0.05;
/// New links are believed when no older one has been heard for so many seconds.
const OLD_LINK_WAIT: f64 = 0.3;
/// A full downlink or a liar lengthens a drain to this at most.
const REPORTED_MAX: f64 = 0.04;
/// How often the queue is let run dry, so that neighbours see the delay without it.
const DRAIN_PERIOD: f64 = 2.0;
/// Added to the pause, so that a queue which hides in the neighbours' bases shrinks each time.
const DRAIN_MARGIN: f64 = 0.003;
/// Caps the cost of draining at 5%, when the queue is another program's and will not drain.
const DRAIN_MAX: f64 = 0.1;

/// One sender's estimate of its uplink.
#[derive(Debug)]
pub struct Uplink {
    governor: Governor,
    limit: f64,
    ledger: Ledger,
    loss: Loss,
    delivered: Delivered,
    witnesses: Witnesses,
    spurt: Spurt,
    /// What had been sent before the chunk of the last reading, and how much of it went through.
    read: Totals,
    carried: f64,
    /// The last reading, brought up to date with what has been sent since.
    queue: f64,
    /// The mean of all reports. Where the lowest is too low, this still says how long to drain.
    reported: f64,
    drained_at: f64,
    old_link_heard_at: f64,
}

impl Default for Uplink {
    fn default() -> Self {
        Self {
            governor: Governor::new(SPEED_FIRST, READING_TARGET),
            limit: SPEED_MAX,
            ledger: Ledger::default(),
            loss: Loss::default(),
            delivered: Delivered::default(),
            witnesses: Witnesses::default(),
            spurt: Spurt::EndedAt(0.0),
            read: Totals::default(),
            carried: 0.0,
            queue: 0.0,
            reported: 0.0,
            drained_at: 0.0,
            old_link_heard_at: 0.0,
        }
    }
}

impl Uplink {
    /// Sets a rate never to exceed. It is also the best guess until the queue says otherwise.
    pub fn set_limit(&mut self, limit: Option<f64>) {
        self.limit = limit.unwrap_or(SPEED_MAX).min(SPEED_MAX);
        if limit.is_some() {
            self.governor.confine(self.limit, self.limit);
        }
    }

    /// Whether to leave half of the uplink idle, for a game.
    pub fn set_playing(&mut self, now: f64, is_playing: bool) {
        self.governor.set_playing(now, is_playing, SPEED_FIRST / 2.0);
    }

    /// Raises the first guess of a server, which then also seeks its speed faster than a home may.
    pub fn assume(&mut self, speed: f64) {
        self.governor.confine(speed, self.limit);
        self.governor.set_server();
    }

    /// The estimate of the uplink's speed. The [rate](Self::rate) swings around it.
    pub fn speed(&self) -> f64 {
        self.governor.speed()
    }

    /// Whether the configured limit sets the rate, and not a guess.
    pub fn is_at_limit(&self) -> bool {
        self.speed() >= AT_LIMIT * self.limit
    }

    /// Records the bytes sent and found lost since the last call, and the rate that was allowed.
    pub fn on_sent(&mut self, now: f64, bytes: usize, lost: usize, rate: f64) {
        self.loss.record(now, bytes as f64 / PACKET, lost as f64 / PACKET);
        let before = self.ledger.latest();
        self.ledger.record(now, bytes as f64, rate);
        self.queue = self.queue_after(self.queue, self.ledger.latest() - before);
        self.spurt.on_sent(now, self.queue);
    }

    /// Records the bytes acknowledged since the last call.
    pub fn on_acknowledged(&mut self, now: f64, bytes: usize) {
        self.delivered.record(now, bytes as f64);
    }

    /// Takes a neighbour's word on one chunk. `links` is how many neighbours there are.
    pub fn on_sample(&mut self, now: f64, mut sample: Sample, links: usize) {
        if links == 1 {
            // One link cannot show whose queue it met. Its receiver answers to that queue in any
            // case, and two controllers would undo each other's trials.
            sample.queue = 0.0;
        } else if sample.lossy {
            // A short buffer overflows before its delay shows.
            sample.queue = sample.queue.max(2.5 * self.governor.noise());
        }
        if self.ledger.at(sample.sent).is_none() || !self.believes(now, sample) {
            return;
        }
        self.reported += (sample.queue.min(REPORTED_MAX) - self.reported) / 8.0;
        self.witnesses.hear(now, sample);
        let verdict = self.witnesses.verdict(now, self.round(), self.governor.calm(), links);
        if let Some(verdict) = verdict
            && let Some(totals) = self.ledger.at(verdict.sent)
            && totals.time > self.read.time
        {
            self.on_reading(now, verdict.queue, totals);
        }
    }

    /// A link that has opened since the last drain may take part of the queue for the path's own
    /// delay. As the lowest witness, each such link would lengthen the queue by that part.
    fn believes(&mut self, now: f64, sample: Sample) -> bool {
        if sample.link_age > now - self.drained_at {
            self.old_link_heard_at = now;
            return true;
        }
        let is_needed = now - self.old_link_heard_at > OLD_LINK_WAIT && self.loss.overflow() == 0.0;
        is_needed || sample.queue >= self.governor.calm()
    }

    /// Whether a long queue has been reported by too few links to be believed. Says so once.
    pub fn wants_witnesses(&mut self) -> bool {
        self.witnesses.take_summons()
    }

    /// The queue that we believe our uplink to have, with so many bytes sent and not yet recorded.
    /// Receivers take it off what they see.
    pub fn own_queue(&self, unrecorded: usize) -> f64 {
        let (read, noise) = (self.governor.last_queue(), self.governor.noise());
        // While the speed is too low, the prediction is of a queue that is not there.
        let burst = (unrecorded as f64 / self.speed()).min(2.0 * read);
        self.queue.min(read + noise / 2.0) + burst
    }

    /// The rate to send at.
    pub fn rate(&self) -> f64 {
        // A limit's bursts would be taken for a queue, although the link behind it is faster.
        let queue = if self.is_at_limit() { self.governor.last_queue() } else { self.queue };
        let rate = self.governor.rate(self.ledger.latest().time, queue, SETTLE_TIME);
        let is_spurting = self.spurt == Spurt::Running && self.governor.is_seeking();
        (if is_spurting { spurt::GAIN * self.speed() } else { rate }).min(self.limit)
    }

    /// Every so often, how long bulk data should pause for the queue to run dry.
    pub fn drain(&mut self, now: f64) -> Option<f64> {
        if now - self.drained_at < DRAIN_PERIOD || self.governor.is_racing() {
            return None;
        }
        self.drained_at = now;
        let has_queue = self.reported > self.governor.noise() / 4.0;
        let pause = (self.queue.max(self.reported) + DRAIN_MARGIN).min(DRAIN_MAX);
        Some(if has_queue { pause } else { 0.0 })
    }

    fn on_reading(&mut self, now: f64, queue: f64, totals: Totals) {
        // One neighbour can fake losses, so they count only with a queue that others confirm.
        let lost = if queue > 2.0 * self.governor.noise() { self.loss.overflow() } else { 0.0 };
        self.carried += (totals - self.read).sent * (1.0 - lost);
        self.read = totals;
        let reading = Reading {
            counted_at: totals.time,
            left_at: totals.time + queue,
            queue,
            carried: self.carried,
            allowed: totals.allowed,
            lag: now - totals.time + self.round() / 2.0,
        };
        let floor = DELIVERED_SHARE * self.delivered.best_since(totals.time);
        let floor = floor.min(self.speed());
        self.governor.observe(now, reading);
        let is_seeking = self.governor.is_seeking();
        let proven = if is_seeking { self.proven_by(totals, queue) } else { 0.0 };
        self.governor.confine(floor.max(proven), self.limit);
        self.spurt.on_reading(now, totals.time, is_seeking && queue < self.governor.empty());
        self.queue =
            self.ledger.since(totals).fold(queue, |queue, step| self.queue_after(queue, step));
    }

    /// All that was sent before a chunk had left when that chunk's wait in the `queue` ended.
    fn proven_by(&self, totals: Totals, queue: f64) -> f64 {
        let earlier = spurt::SPANS.iter().filter_map(|span| self.ledger.at(totals.time - span));
        let rate = |it: Totals| it.sent / (it.time + queue + self.governor.noise());
        earlier.map(|earlier| rate(totals - earlier)).fold(0.0, f64::max)
    }

    /// What becomes of a `queue` in one more `step` of sending.
    fn queue_after(&self, queue: f64, step: Totals) -> f64 {
        (queue + step.sent / self.speed() - step.time).max(0.0)
    }

    fn round(&self) -> f64 {
        ROUND.max(3.0 * PACKET / self.speed())
    }
}
