//! Keeps the downlink full and its queue short, by telling senders how fast they may send.
//!
//! Only the receiver sees all that crosses its downlink. While a queue stands there, bytes arrive at
//! exactly the link's capacity, so the receiver measures that and divides it among those who are
//! sending. One cap serves for all: a sender with less to give stays under it, and leaves the rest
//! to the others. A rate needs no scaling by the round trip, so far senders get as much as near ones.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use crate::PACKET;
use crate::restraint::Restraint;

/// Seconds between readings of the queue.
const ROUND: f64 = 0.05;
/// A burst makes a queue that is gone a moment later. One that stands is seen in this many rounds.
const STANDING_ROUNDS: usize = 3;
/// The queue to hold, besides a packet's own time. The household's traffic waits in it too.
const QUEUE_TARGET: f64 = 0.008;
/// An error in the queue is worked off over this long, and never faster than in two round trips.
const SETTLE_TIME: f64 = 0.2;
/// Seconds over which each link's rate is averaged.
const RATE_MEMORY: f64 = 0.25;
/// Headroom is left only if the queue averages more than this. At the target itself, players who
/// need their whole downlink waited 5 to 10% longer.
const QUEUE_MEAN_MAX: f64 = 0.025;
/// The most of the capacity that is left as headroom.
const HEADROOM_MAX: f64 = 0.4;
/// The headroom follows the queue this many times as slowly as the cap does.
const HEADROOM_SLOWNESS: f64 = 1.5;
/// While there is no queue, at least this much of the capacity is given back each second.
const HEADROOM_RELEASE: f64 = 0.03;
/// All of it is given back after this many seconds with no queue at all.
const QUIET: f64 = 1.0;
/// The capacity is never put below this part of the best rate seen, whose weight halves in so many
/// seconds. A queue at a lone sender looks like ours, and we would then measure our own falling cap.
const PROVEN: (f64, f64) = (0.25, 8.0);
/// A link that sends this much of its cap is held back by it.
const CAPPED: f64 = 0.7;
/// The first step up after the queue vanishes, and the largest. Each step doubles.
const GROWTH: (f64, f64) = (0.02, 1.0);
/// A queue that outlasts our backing off by this long, and three round trips, is not ours.
const FOREIGN_AFTER: f64 = 1.5;
/// While there is such a queue, senders go at half speed this often, and for this long. If the queue
/// was ours after all, it then shrinks.
const DRAIN: (f64, f64) = (5.0, 0.2);
/// A sender may send this long a part of the downlink at once, and at least two packets.
const BURST_TIME: f64 = 0.006;
/// The same in playing mode, where a game's packet may wait behind every sender's burst.
const PLAYING_BURST_TIME: f64 = 0.002;
/// No sender is held to less than this.
const RATE_MIN: f64 = 4.0 * PACKET;
/// 4 Mbit/s: where playing mode starts on a downlink of unknown speed.
const PLAYING_RATE_FIRST: f64 = 500e3;
/// Longer round trips are not believed.
const ROUND_TRIP_MAX: f64 = 1.5;

/// What a receiver allows each of its senders.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cap {
    /// Bytes a second.
    pub rate: f64,
    /// Bytes at once.
    pub burst: f64,
}

/// One receiver's controller.
#[derive(Debug, Default)]
pub struct Downlink {
    links: BTreeMap<u64, Link>,
    /// The latest rounds, oldest first.
    rounds: VecDeque<Round>,
    /// Unknown until the link has once been full.
    capacity: Option<f64>,
    /// The least that it can be, by [`PROVEN`].
    floor: f64,
    /// When the queue rose above its target, if it is there still.
    standing_since: Option<f64>,
    /// The part of the queue that is another program's, or an error in every link's baseline.
    foreign: f64,
    /// The share of the capacity that is not given out. Senders start and stop at random, so the
    /// queue is short on average only if they are allowed a little less than all.
    headroom: f64,
    /// The last step up, and when it was taken or the queue last seen.
    growth: f64,
    grown_at: f64,
    restraint: Restraint,
    cap: Option<Cap>,
}

#[derive(Debug, Default)]
struct Link {
    /// Its shortest wait in this round, and the bytes that it has brought.
    wait: Option<f64>,
    bytes: f64,
    rate: f64,
    round_trip: f64,
}

#[derive(Clone, Copy, Debug)]
struct Round {
    at: f64,
    length: f64,
    bytes: f64,
    queue: f64,
    /// As it was measured then, if it was.
    capacity: f64,
    /// The rate that senders were allowed from then on.
    cap: f64,
}

impl Downlink {
    /// A packet of this link has stood in queues for `wait`, not counting its sender's own.
    pub fn waited(&mut self, link: u64, wait: f64, round_trip: f64) {
        let link = self.links.entry(link).or_default();
        link.wait = Some(link.wait.map_or(wait, |least| least.min(wait)));
        link.round_trip = round_trip.min(ROUND_TRIP_MAX);
    }

    /// So many bytes have come by this link.
    pub fn received(&mut self, link: u64, bytes: usize) {
        self.links.entry(link).or_default().bytes += bytes as f64;
    }

    /// Whether to leave half of the downlink idle, for a game.
    pub fn set_playing(&mut self, now: f64, is_playing: bool) {
        let arriving: f64 = self.links.values().map(|link| link.rate).sum();
        self.restraint.switch(now, is_playing, PLAYING_RATE_FIRST.max(arriving / 2.0));
    }

    /// The most that is to arrive while a game is played, once the downlink has been measured.
    pub fn ceiling(&self, now: f64) -> Option<f64> {
        self.capacity.and(self.restraint.ceiling(now))
    }

    /// The links that have lately sent.
    pub fn senders(&self) -> impl Iterator<Item = u64> {
        self.links.keys().copied()
    }

    /// What senders are to be told. There is no cap until the downlink has once been full.
    pub fn cap(&self) -> Option<Cap> {
        self.cap
    }

    /// Whether it is time for [`Downlink::advance`].
    pub fn is_due(&self, now: f64) -> bool {
        self.rounds.back().is_none_or(|last| now - last.at >= ROUND.max(4.0 * self.packet_time()))
    }

    /// Ends a round, and sets the cap for the next. A configured `limit` is a rate, and the queue
    /// that has built up in front of it. Returns whether the downlink is what limits the download.
    pub fn advance(&mut self, now: f64, limit: Option<(f64, f64)>) -> bool {
        self.end_round(now);
        let total: f64 = self.links.values().map(|link| link.rate).sum();
        let fastest = self.links.values().map(|link| link.rate).fold(1.0, f64::max);
        // A new cap has had its effect once the farthest of the fast senders has answered to it.
        let fast = self.links.values().filter(|link| link.rate >= fastest / 2.0);
        let round_trip = fast.map(|link| link.round_trip).fold(0.0, f64::max);
        // What arrives now was sent under the cap of a round trip ago.
        let then = self.rounds.iter().rfind(|round| now - round.at > round_trip + ROUND);
        let old_cap = then.map_or(f64::MAX, |round| round.cap);
        let is_capped = fastest >= CAPPED * old_cap;

        let Round { queue: latest, length, bytes, .. } = self.rounds[self.rounds.len() - 1];
        self.floor = (self.floor * (-length / PROVEN.1).exp2()).max(total * PROVEN.0).max(RATE_MIN);
        let mut recent = self.rounds.iter().rev().take_while(|round| now - round.at <= QUIET);
        if recent.all(|round| round.queue < self.target() / 2.0) {
            self.headroom = 0.0;
        }
        let queue = self.standing_queue();
        if queue > self.target() {
            self.measure(now, round_trip);
            self.find_foreign(now, round_trip);
        } else {
            self.standing_since = None;
        }
        if queue > self.target() / 2.0 || self.headroom > 0.0 {
            (self.growth, self.grown_at) = (0.0, now);
        } else if is_capped && now - self.grown_at > round_trip + ROUND * STANDING_ROUNDS as f64 {
            (self.growth, self.grown_at) = ((self.growth * 2.0).clamp(GROWTH.0, GROWTH.1), now);
            // Behind a foreign queue an overflow would not show, so only what has arrived counts.
            let proven = total * if self.foreign > self.target() { 1.0 } else { 2.0 };
            self.capacity = self
                .capacity
                .map(|capacity| capacity.min(proven.max(self.floor)) * (1.0 + self.growth));
        }

        let settle_time = SETTLE_TIME.max(2.0 * round_trip);
        // Once the capacity is known, even a queue that has not stood yet is worth acting on.
        let queue = latest - self.foreign;
        if self.capacity.is_none() && self.rounds.len() > 1 && queue > length {
            // Senders double their rate each round trip until they have a cap, so the first cannot
            // wait. A queue longer than the round shows that the link was busy all through it.
            self.capacity = Some((bytes / length).max(self.floor));
        } else if self.capacity.is_some() {
            let error = (queue - QUEUE_MEAN_MAX.max(self.target())) / settle_time;
            let headroom = self.headroom + error * length / (settle_time * HEADROOM_SLOWNESS);
            let released =
                if queue < self.target() / 2.0 { HEADROOM_RELEASE * length } else { 0.0 };
            self.headroom = (headroom - released).clamp(0.0, HEADROOM_MAX);
        }
        let wanted = |(rate, queue): (f64, f64)| {
            rate * (1.0 + (self.target() - queue) / settle_time).max(0.5)
        };
        let ceiling = self.restraint.ceiling(now);
        let bottlenecks = [
            self.capacity.map(|capacity| (capacity * (1.0 - self.headroom), queue)),
            limit,
            ceiling.map(|rate| (rate, self.target())),
        ];
        let mut wanted = bottlenecks.into_iter().flatten().map(wanted).min_by(f64::total_cmp);
        if self.foreign > self.target() && now % DRAIN.0 < DRAIN.1 {
            wanted = wanted.map(|wanted| wanted.min(total) / 2.0);
        }
        // A link at the cap counts as one sender, and a slower one as part of one.
        // That part is rounded up a little, since it sends in bursts that do reach the cap.
        let full = fastest.min(old_cap);
        let weight = |part: f64| part * (1.0 + part * (1.0 - part));
        let senders: f64 =
            self.links.values().map(|link| weight((link.rate / full).min(1.0))).sum();
        let burst_time = if ceiling.is_some() { PLAYING_BURST_TIME } else { BURST_TIME };
        self.cap = wanted.map(|wanted| {
            let rate = (wanted / senders.max(1.0)).max(RATE_MIN);
            // Senders refuse a burst that takes over a second to earn, as one of hundreds would.
            Cap { rate, burst: (wanted * burst_time).clamp(2.0 * PACKET, rate) }
        });
        if let Some((round, cap)) = self.rounds.back_mut().zip(self.cap) {
            round.cap = cap.rate;
        }
        self.standing_since.is_some()
            || wanted.is_some_and(|wanted| is_capped && total > 0.9 * wanted)
    }

    fn end_round(&mut self, now: f64) {
        let length = self.rounds.back().map_or(ROUND, |last| now - last.at);
        let bytes = self.links.values().map(|link| link.bytes).sum();
        // After a pause the queue has run dry, whatever the first packet since has met.
        let is_continuous = length < ROUND + 16.0 * self.packet_time().max(ROUND / 4.0);
        let queue = if is_continuous { self.shared_wait() } else { 0.0 };
        let weight = 1.0 - (-length / RATE_MEMORY).exp();
        self.links.retain(|_, link| {
            link.rate += (std::mem::take(&mut link.bytes) / length - link.rate) * weight;
            link.wait.take().is_some() || link.rate > PACKET
        });
        self.rounds.push_back(Round {
            at: now,
            length,
            bytes,
            queue,
            capacity: 0.0,
            cap: f64::MAX,
        });
        let kept = FOREIGN_AFTER + 3.0 * ROUND_TRIP_MAX;
        while self.rounds.front().is_some_and(|first| now - first.at > kept) {
            self.rounds.pop_front();
        }
        self.foreign = self.foreign.min(queue);
    }

    /// The wait that the links share. The rest of each one's is somewhere on its own path.
    fn shared_wait(&self) -> f64 {
        let heard = self.links.values().filter_map(|link| Some((link.wait?, link.bytes)));
        let mut waits: Vec<_> = heard.collect();
        waits.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        // The lowest quarter is passed over: a new link knows no baseline yet, and a liar can show
        // any wait that it likes.
        let by_links = waits.len() / 4;
        // But links cost a liar nothing, and bytes do. Most of those must have waited as long.
        let bytes_of = |count| waits[..count].iter().map(|(_, bytes)| bytes).sum::<f64>();
        let all = bytes_of(waits.len());
        let by_bytes = (0..by_links).find(|at| bytes_of(at + 1) * 2.0 > all);
        waits.get(by_bytes.unwrap_or(by_links)).map_or(0.0, |&(wait, _)| wait)
    }

    fn standing_queue(&self) -> f64 {
        let latest = self.rounds.iter().rev().take(STANDING_ROUNDS);
        let least = latest.map(|round| round.queue).fold(f64::MAX, f64::min);
        if self.rounds.len() < STANDING_ROUNDS { 0.0 } else { least - self.foreign }
    }

    /// The queue stands, so the link has been busy, and has carried all that it can.
    fn measure(&mut self, now: f64, round_trip: f64) {
        let since = self.standing_since.unwrap_or(now);
        let span = (now - since).min(SETTLE_TIME.max(round_trip));
        let busy = self.rounds.iter().rev().enumerate();
        let busy =
            busy.take_while(|(age, round)| age + 1 < STANDING_ROUNDS || now - round.at < span);
        let (bytes, length) =
            busy.fold((0.0, 0.0), |sum, (_, round)| (sum.0 + round.bytes, sum.1 + round.length));
        let capacity = (bytes / length).max(self.floor);
        self.capacity = Some(capacity);
        self.restraint.measured(now, capacity);
        self.standing_since = Some(since);
        if let Some(round) = self.rounds.back_mut() {
            round.capacity = capacity;
        }
    }

    /// Without this, a flow that ignores delay would starve us for as long as it lasts.
    fn find_foreign(&mut self, now: f64, round_trip: f64) {
        let span = FOREIGN_AFTER + 3.0 * round_trip;
        let rounds = || self.rounds.iter().filter(|round| now - round.at <= span);
        let lowest = rounds().map(|round| round.queue).fold(f64::MAX, f64::min);
        let has_lasted = self.standing_since.is_some_and(|since| now - since > span);
        if has_lasted && lowest - self.foreign > 2.0 * self.target() {
            let before = rounds().map(|round| round.capacity).fold(0.0, f64::max);
            self.capacity = self.capacity.map(|capacity| capacity.max(before / 2.0));
            (self.foreign, self.standing_since, self.headroom) = (lowest, None, 0.0);
        }
    }

    fn packet_time(&self) -> f64 {
        self.capacity.map_or(0.0, |capacity| PACKET / capacity)
    }

    fn target(&self) -> f64 {
        QUEUE_TARGET + self.packet_time().min(QUEUE_TARGET)
    }
}
