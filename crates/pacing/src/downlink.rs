//! Keeps the downlink full and its queue short, by telling senders how fast they may send.
//!
//! Only the receiver sees all that crosses its downlink. Its [`Governor`] sets a total rate, which is
//! divided among those who are sending: one with less to give stays under its cap, and leaves the rest
//! to the others. A rate needs no scaling by the round trip, so far senders get as much as near ones.
//!
//! Behind a queue that drops packets before it grows long, [`Congestion`] lowers the total.

mod congestion;
mod drops;
mod grants;
mod jitter;
mod leeway;
mod senders;
mod slowness;
mod stretch;
#[cfg(test)]
mod tests;

use congestion::Congestion;
use drops::Round;
use grants::{Grant, Grants};
use senders::Senders;
use slowness::Slowness;
use stretch::{Stretch, Use};

use crate::PACKET;
use crate::governor::{Governor, Reading};

/// Seconds between readings of the queue.
const ROUND: f64 = 0.025;
/// After so many rounds without a packet the queue has run dry, whatever the next packet meets.
const ROUNDS_DRY: f64 = 10.0;
/// The queue to hold, besides a packet's own time. The household's traffic waits in it too.
const QUEUE_TARGET: f64 = 0.008;
/// Many senders keep a slow line full only if the queue holds this many packets for each, up to the
/// second figure in all.
const CUSHION: (f64, f64) = (0.35, 8.0);
/// The speeds to start from: 20 Mbit/s, and 4 in playing mode.
const SPEED_FIRST: f64 = 2.5e6;
const PLAYING_SPEED_FIRST: f64 = 500e3;
/// Fewer links than this have no cap until the downlink has once been full. Their windows double
/// each round trip, which is the only way to fill a long path soon.
const CROWD: usize = 3;
/// In a crowd, part of each wait is in its sender's uplink. So up to this much of a reading is doubted
/// while the speed falls short of the line's best by the second figure: a queue of ours is unlikely then.
const DOUBT: (f64, f64) = (0.012, 0.15);
/// An error in the queue is worked off over this long, and over no less than half of the lag.
const SETTLE_TIME: f64 = 0.1;
/// Senders start and stop as they like, so a prediction may take only this much off the last reading.
const PREDICTED_MAX: f64 = 0.3;
/// A link that uses part of its cap counts as that part, to a power. It sends in bursts that do reach
/// the cap, so with this queue the power is halved, and in playing mode it starts from the second figure.
const PART_POWER: (f64, f64) = (0.05, 0.85);
/// All caps together are at most this many times the total, or many links that start at once would
/// overflow the downlink.
const PROMISED_MAX: f64 = 1.15;
/// The same until the downlink has once been full. The total is then only the best rate so far, and
/// a sender that suddenly has more to give must be able to prove a better one.
const PROMISED_AT_FIRST: f64 = 2.5;
/// This much of that is shared evenly, so that a link can start. The rest goes by each link's rate,
/// up to the second figure times that rate.
const PORTION: (f64, f64) = (0.2, 4.0);
/// On a slow downlink an even share is so small that a new link's first block would take seconds, and
/// be cancelled or come too late for its key.
const PORTION_MIN: f64 = 40.0 * PACKET;
/// A link that sends this much of its cap is held back by it, and so are all at this much of the total.
const CAPPED: (f64, f64) = (0.7, 0.85);
/// A sender may send at once this long a part of the downlink, and of its own cap, and at least two
/// packets. Twenty small senders would otherwise shake the queue as much as twenty large ones.
const BURST_TIME: (f64, f64) = (0.003, 0.025);
/// The first of those while we hold back for a queue that drops. A few longer bursts that meet would overflow it.
const GENTLE_BURST_TIME: f64 = 0.001;
/// The burst of a link under a ceiling of its own, in time at its rate.
const CEILING_BURST: (f64, f64) = (0.05, 2.0 * PACKET);
/// No sender is held to less than this.
const RATE_MIN: f64 = 4.0 * PACKET;
/// Longer round trips are not believed.
const ROUND_TRIP_MAX: f64 = 1.5;

/// What a receiver allows one of its senders.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cap {
    /// Bytes a second.
    pub rate: f64,
    /// Bytes at once.
    pub burst: f64,
}

impl Cap {
    /// The lower of `cap` and a cap at this `rate`.
    pub fn within(cap: Option<Self>, rate: f64) -> Self {
        let (burst_time, least) = CEILING_BURST;
        let rate = rate.clamp(least, u32::MAX.into());
        cap.filter(|cap| cap.rate < rate)
            .unwrap_or(Self { rate, burst: (rate * burst_time).max(least) })
    }
}

/// One receiver's controller.
#[derive(Debug)]
pub struct Downlink {
    governor: Governor,
    senders: Senders,
    grants: Grants,
    slowness: Slowness,
    congestion: Congestion,
    /// Running totals, as in a [`Reading`].
    carried: f64,
    allowed: f64,
    stretch: Stretch,
    division: Option<Division>,
    /// Whether [`Self::advance`] has ever said so.
    was_the_limit: bool,
}

/// How the total is divided.
#[derive(Clone, Copy, Debug)]
struct Division {
    total: f64,
    /// The most for any one link.
    each: f64,
    /// Below that, a link has this much, and this many times its rate.
    even: f64,
    per_rate: f64,
    /// The most that any link may send at once.
    burst: f64,
}

impl Default for Downlink {
    fn default() -> Self {
        Self {
            governor: Governor::new(SPEED_FIRST, QUEUE_TARGET),
            senders: Senders::default(),
            grants: Grants::default(),
            slowness: Slowness::default(),
            congestion: Congestion::default(),
            carried: 0.0,
            allowed: 0.0,
            stretch: Stretch::default(),
            division: None,
            was_the_limit: false,
        }
    }
}

impl Downlink {
    /// A packet of this link has stood in queues for `wait`, not counting its sender's own. If
    /// too much has been taken off, that is negative.
    pub fn waited(&mut self, link: u64, wait: f64, round_trip: f64) {
        self.senders.waited(link, wait, round_trip);
        if self.governor.is_playing() {
            let packet_time = PACKET / self.governor.best_speed().max(self.governor.speed());
            self.senders.observe_jitter(link, wait.max(0.0), packet_time);
        }
    }

    /// So many bytes have come by this link, and so many of its packets have not.
    pub fn received(&mut self, link: u64, bytes: usize, lost_packets: usize) {
        self.senders.received(link, bytes, lost_packets);
        self.slowness.count_lost(lost_packets);
    }

    /// So many of the packets that have come by this link had an ECN mark.
    pub fn marked(&mut self, link: u64, packets: usize) {
        self.senders.marked(link, packets);
    }

    /// Whether senders should let routers mark their blocks' packets with ECN, in place of dropping them.
    pub fn wants_marks(&self) -> bool {
        self.congestion.wants_marks()
    }

    /// Whether to leave half of the downlink idle, for a game.
    pub fn set_playing(&mut self, now: f64, is_playing: bool) {
        self.governor.set_playing(now, is_playing, PLAYING_SPEED_FIRST);
    }

    /// Whether it is told that a game is played.
    pub fn is_playing(&self) -> bool {
        self.governor.is_playing()
    }

    /// Forgets what has been measured, since that was not the line.
    pub fn start_anew(&mut self, now: f64) {
        let is_playing = std::mem::take(self).governor.is_playing();
        self.set_playing(now, is_playing);
    }

    /// The most that is to arrive while a game is played, once the downlink has been measured.
    pub fn ceiling(&self) -> Option<f64> {
        self.governor.ceiling()
    }

    /// The most that the downlink has carried, once it has been full. A quarter of a second shows
    /// that, which senders that take turns seldom keep up for longer.
    pub fn best_speed(&self) -> Option<f64> {
        self.was_the_limit.then(|| self.governor.best_speed())
    }

    /// What the downlink carries, if that is too little to share among many senders.
    pub fn slow_speed(&self, now: f64) -> Option<f64> {
        self.slowness.speed(now)
    }

    /// The links that have lately sent.
    pub fn senders(&self) -> impl Iterator<Item = u64> {
        self.senders.links()
    }

    /// What this link has lately brought.
    pub fn rate_of(&self, link: u64) -> f64 {
        self.senders.rate_of(link)
    }

    /// What this link's sender is to be told.
    pub fn cap(&self, link: u64) -> Option<Cap> {
        let Division { each, even, per_rate, burst, .. } = self.division?;
        let rate = each.min((even + per_rate * self.senders.rate_of(link)).max(PORTION_MIN));
        Some(Cap { rate, burst: burst.min(rate * BURST_TIME.1).max(2.0 * PACKET) })
    }

    /// The queue that stands now, at the least.
    pub fn queue(&self) -> f64 {
        self.governor.standing_queue()
    }

    /// Whether it is time for [`Downlink::advance`].
    pub fn is_due(&self, now: f64) -> bool {
        self.grants.last_at().is_none_or(|at| now - at >= self.round())
    }

    /// Ends a round, and sets the caps for the next. A configured `limit` is a rate, and the queue
    /// that has built up in front of it. Returns whether the downlink is what limits the download.
    pub fn advance(&mut self, now: f64, limit: Option<(f64, f64)>) -> bool {
        let lag = self.end_round(now);
        let limit = limit.map(|(rate, queue)| {
            let settle_time = 2.0 * SETTLE_TIME.max(lag);
            rate * (1.0 + (self.governor.target() - queue) / settle_time).max(0.5)
        });
        let is_known = self.governor.has_been_full() || self.governor.is_playing();
        let found = (is_known || self.senders.links().len() >= CROWD).then(|| self.rate(now, lag));
        let total = found.into_iter().chain(limit).min_by(f64::total_cmp);
        self.division = total.map(|it| self.divide(now, it, is_known || total == limit));
        let speed = self.governor.speed();
        let (total, each) = self.division.map_or((speed, speed), |it| (it.total, it.each));
        self.grants.push(Grant { at: now, total, each });

        // A queue while little arrives is a hiccup, or is somewhere else.
        let is_used = self.senders.rate() > CAPPED.1 * total.min(speed);
        let is_held = self.is_capped() && (is_known || limit == Some(total));
        let is_full = is_used && (self.governor.is_full() || is_held);
        self.was_the_limit |= is_full;
        self.slowness.observe(now, self.carried, is_full);
        is_full || self.slowness.overflows(now)
    }

    /// Returns how long a new cap takes to show.
    fn end_round(&mut self, now: f64) -> f64 {
        let length = self.grants.last_at().map_or(ROUND, |at| now - at);
        let queue = match length < ROUNDS_DRY * self.round() {
            true => self.senders.shared_wait(self.governor.last_queue() - length / 4.0),
            false => 0.0,
        };
        let is_crowd = self.senders.links().len() >= CROWD;
        let doubt = DOUBT.0 * (self.governor.shortfall() / DOUBT.1).min(1.0);
        let queue = (queue - if is_crowd { doubt } else { 0.0 }).max(0.0);
        let was_empty = queue < self.governor.empty() / 2.0;
        let (wait, losses) =
            (self.senders.middle_wait(), self.senders.hear_losses(length, self.carried));
        let bytes = self.senders.end_round(now, length, was_empty, &self.grants);
        self.carried += bytes;
        let lag = self.senders.round_trip() + self.round();
        let granted = self.grants.at(now - lag).total;
        self.allowed += granted * length;
        let Self { carried, allowed, .. } = *self;
        let reading = Reading { counted_at: now, left_at: now, queue, carried, allowed, lag };
        if self.governor.is_playing() {
            self.governor.set_jitter(self.senders.shared_jitter());
        }
        self.governor.observe(now, reading);
        let speed = self.governor.speed();
        if let Some(wait) = wait {
            let (rate, may_test) = (self.senders.rate(), self.governor.has_been_full());
            let round = Round { now, length, lag, wait, rate, may_test };
            self.congestion.observe(round, losses, speed.max(self.governor.best_speed()));
        }
        let wanted = granted.min(speed).min(self.congestion.ceiling().unwrap_or(speed));
        self.follow_use(length, queue, bytes / wanted);
        lag
    }

    /// Takes a round's `length` and `queue`, and the seconds for which its bytes kept the line `in_use`.
    fn follow_use(&mut self, length: f64, queue: f64, in_use: f64) {
        let (speed, empty) = (self.governor.speed(), self.governor.empty());
        let round = Use {
            seconds: length.min(ROUNDS_DRY * ROUND),
            idle: if queue < empty { length - in_use } else { 0.0 },
            queue,
            busy: self.senders.rate() / speed,
            is_capped: self.is_capped(),
            drops: self.congestion.is_blamed(),
        };
        match Stretch::is_chatter_heavy(speed) {
            _ if self.governor.is_playing() => self.stretch = Stretch::default(),
            true if queue < empty / 2.0 => self.stretch.outgrow_chatter(round),
            false if self.governor.has_been_full() => self.stretch.follow_idleness(round),
            _ => self.stretch = Stretch::default(),
        }
    }

    /// Whether some link is held back by its cap.
    fn is_capped(&self) -> bool {
        self.senders.parts().any(|part| part > CAPPED.0)
    }

    /// The total rate, given the queue that there will be when a new cap takes effect.
    fn rate(&self, now: f64, lag: f64) -> f64 {
        let coming = self.senders.parts().sum::<f64>() * self.grants.bytes_each(now - lag, now);
        let queue = self.governor.last_queue();
        let growth = (coming / self.governor.speed() - lag).max(-PREDICTED_MAX * queue);
        let packets = (self.senders.links().len() as f64 * CUSHION.0).min(CUSHION.1);
        let cushion = (packets * PACKET / self.governor.speed() - self.governor.target()).max(0.0);
        // The first search builds the same queue within one lag, and so finds a fast line in half the time.
        let is_searching = !self.governor.has_been_full() && !self.governor.is_playing();
        let settle_time = if is_searching { lag.min(SETTLE_TIME) } else { SETTLE_TIME };
        let rate = self.governor.rate(now, queue + growth - cushion, settle_time.max(lag / 2.0));
        self.stretch.0 * rate.min(self.congestion.held_to(now).unwrap_or(rate))
    }

    /// The `total` is a measured or configured speed if it `is_known`.
    fn divide(&self, now: f64, total: f64, is_known: bool) -> Division {
        // Loss, or a coarse timer, keeps even the busiest link below its cap.
        let busiest = self.senders.parts().fold(f64::MIN_POSITIVE, f64::max);
        let power = if self.governor.is_playing() { PART_POWER.1 } else { 1.0 };
        let power = power / (1.0 + self.queue() / PART_POWER.0);
        let count: f64 = self.senders.parts().map(|part| (part / busiest).powf(power)).sum();

        let times = if is_known { PROMISED_MAX } else { PROMISED_AT_FIRST };
        let (promised, arriving) = (times * total, self.senders.rate());
        let per_rate = ((1.0 - PORTION.0) * promised / arriving).min(PORTION.1);
        let even = (promised - per_rate * arriving) / self.senders.links().len().max(1) as f64;
        let burst = total
            * if self.congestion.held_to(now).is_some() { GENTLE_BURST_TIME } else { BURST_TIME.0 };
        Division { total, each: (total / count.max(1.0)).max(RATE_MIN), even, per_rate, burst }
    }

    fn round(&self) -> f64 {
        ROUND.max(4.0 * PACKET / self.governor.speed())
    }
}
