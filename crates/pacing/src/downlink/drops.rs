//! Tells whether the downlink's own queue drops packets, as a managed queue or a short buffer does.
//!
//! Such a queue never grows long, so the governor does not hear of it. Nor does the share of lost
//! packets tell: a radio may lose 2% on an empty line, while 0.1% starves a TCP download. But a queue
//! drops nothing while the line has *slack*, and a radio loses as much as ever. So losses are tallied
//! apart with slack and without. If the line has none, the whole host sends less for a moment: a *dip*.

use crate::PACKET;

/// Seconds over which waits are smoothed into the queue's level.
const LEVEL_MEMORY: f64 = 0.06;
/// The level of an empty queue is the least of the waits smoothed over the first figure, so that noise
/// does not set it. It is forgotten over the second.
const EMPTY_MEMORY: (f64, f64) = (0.2, 20.0);
/// The line has slack within this much of that level. In a dip, a single round's wait is enough.
const SLACK: (f64, f64) = (0.004, 0.005);
/// Slack is tallied only once it has lasted so many seconds, since a loss shows with its link's next packet.
const SETTLED: f64 = 1.5;
/// The governor answers to a queue of this length. Its losses count neither way, until so many seconds after.
const LONG_QUEUE: (f64, f64) = (0.045, 0.3);
/// With so many losses in a second, only a dip counts as slack: PIE then drops from the shortest of queues.
/// With fewer, a dip would show nothing.
const HEAVY: f64 = 4.0;
/// The queue is blamed if losses are this many times as frequent without slack, even had the second
/// figure's more come with it.
const BLAME: (f64, f64) = (2.5, 2.0);
/// So many losses with slack are no accident.
const OTHER_LOSSES: f64 = 2.5;
/// A tally remembers about so many seconds of its own, and so many losses.
const SLACK_MEMORY: (f64, f64) = (40.0, 12.0);
/// The same while the queue is blamed, so that loss of another kind soon outweighs a long clean past.
const BLAMING_MEMORY: (f64, f64) = (40.0, 6.0);
const TIGHT_MEMORY: (f64, f64) = (8.0, 16.0);
/// A dip leaves this share of the rate.
const DIP_SHARE: f64 = 0.65;
/// It lasts for so many packets, or fewer if those would hold the second figure's losses.
const DIP_PACKETS: (f64, f64) = (300.0, 5.0);
/// And between so many seconds.
const DIP_LENGTH: (f64, f64) = (0.25, 1.0);
/// It begins only behind a queue under the first figure, which it empties in the second.
const DIP_DRAIN: (f64, f64) = (0.03, 0.08);
/// Seconds between dips: while the queue is suspected, and to check a finding that it is innocent.
const DIP_GAP: (f64, f64) = (1.0, 60.0);

/// What one round has shown.
#[derive(Clone, Copy, Debug)]
pub(super) struct Round {
    pub(super) now: f64,
    pub(super) length: f64,
    /// How long a new cap takes to show.
    pub(super) lag: f64,
    /// The wait that the links shared. It is off by some steady amount, and so may be negative.
    pub(super) wait: f64,
    /// Bytes a second that arrive.
    pub(super) rate: f64,
    /// Whether a dip may begin, and other slack may count. Not until the line has once been full.
    pub(super) may_test: bool,
}

/// Packets, and the losses or the marks among them.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Tally {
    pub(super) packets: f64,
    pub(super) lost: f64,
}

/// What a round's losses mean.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Finding {
    /// Those that are put down to the queue.
    pub(super) dropped: f64,
    /// Whether the queue is about empty.
    pub(super) is_low: bool,
    pub(super) is_blamed: bool,
}

#[derive(Debug, Default)]
pub(super) struct Drops {
    level: f64,
    slow_level: f64,
    empty_level: f64,
    /// When the queue was last long, and when it was last not about empty.
    long_at: f64,
    tight_at: f64,
    with_slack: Tally,
    without: Tally,
    losses_per_s: f64,
    is_blamed: bool,
    /// The latest.
    dip: Option<Dip>,
}

#[derive(Clone, Copy, Debug)]
struct Dip {
    from: f64,
    until: f64,
    rate: f64,
}

impl Tally {
    /// The past fades with time, and with so many losses' worth of `news`.
    fn add(&mut self, seconds: f64, more: Self, news: f64, memory: (f64, f64)) {
        let kept = (-seconds / memory.0 - news / memory.1).exp();
        self.packets = self.packets * kept + more.packets;
        self.lost = self.lost * kept + more.lost;
    }
}

impl Drops {
    /// Blames the queue until that is disproved.
    pub(super) fn blamed() -> Self {
        Self { is_blamed: true, ..Self::default() }
    }

    pub(super) fn observe(&mut self, round: Round, losses: Tally) -> Finding {
        let (Round { now, length, lag, wait, .. }, lost) = (round, losses.lost);
        let follow = |mean: &mut f64, value: f64, memory: f64| {
            *mean += (value - *mean) * (1.0 - (-length / memory).exp());
        };
        follow(&mut self.level, wait, LEVEL_MEMORY);
        follow(&mut self.slow_level, wait, EMPTY_MEMORY.0);
        follow(&mut self.empty_level, self.level, EMPTY_MEMORY.1);
        self.empty_level = self.empty_level.min(self.slow_level);
        if self.level > LONG_QUEUE.0 {
            self.long_at = now;
        }
        if now - self.long_at < LONG_QUEUE.1 {
            self.tight_at = now;
            return Finding { is_blamed: self.is_blamed, ..Finding::default() };
        }

        let shows = |dip: Dip| (dip.from + DIP_DRAIN.1..dip.until).contains(&(now - lag));
        let is_in_dip = self.dip.is_some_and(shows) && wait < self.empty_level + SLACK.1;
        let is_low = self.level < self.empty_level + SLACK.0;
        if !is_low {
            self.tight_at = now;
        }
        let has_slack = is_in_dip || is_low && self.losses_per_s < HEAVY;
        let is_settled =
            has_slack && (is_in_dip || round.may_test && now - self.tight_at > SETTLED);
        if !has_slack {
            self.without.add(length, losses, lost, TIGHT_MEMORY);
        } else if is_settled {
            // Losses that fail to come are news too, since the tally may hold a few that were the queue's.
            let expected = losses.packets * self.with_slack.lost / self.with_slack.packets.max(1.0);
            self.with_slack.add(
                length,
                losses,
                lost + expected,
                if self.is_blamed { BLAMING_MEMORY } else { SLACK_MEMORY },
            );
        }
        // Only losses of another kind clear the queue. That it has stopped dropping may be our own doing.
        let has_other_loss = is_settled && lost > 0.0 || self.with_slack.lost >= OTHER_LOSSES;
        self.is_blamed &= !has_other_loss || self.is_suspected(0.0);
        self.is_blamed |= self.with_slack.packets > 0.0 && self.is_suspected(BLAME.1);
        follow(&mut self.losses_per_s, lost / length, 1.0);
        self.dip_if_due(round);
        let dropped = if self.is_blamed && !has_slack { lost } else { 0.0 };
        Finding { dropped, is_low, is_blamed: self.is_blamed }
    }

    /// The rate of a dip that is under way.
    pub(super) fn dip(&self, now: f64) -> Option<f64> {
        self.dip.filter(|dip| now < dip.until).map(|dip| dip.rate)
    }

    /// Whether the tallies point to the queue, even had so many `more` been lost with slack.
    fn is_suspected(&self, more: f64) -> bool {
        let Self { with_slack, without, .. } = self;
        (without.lost - 1.0) * with_slack.packets
            >= BLAME.0 * (with_slack.lost + more) * without.packets
    }

    fn dip_if_due(&mut self, Round { now, wait, rate, may_test, .. }: Round) {
        let gap = if self.is_blamed || self.is_suspected(0.0) { DIP_GAP.0 } else { DIP_GAP.1 };
        let is_due = self.dip.is_none_or(|last| now - last.until > gap);
        let is_heavy = self.losses_per_s > HEAVY;
        if may_test && is_due && is_heavy && wait < self.empty_level + DIP_DRAIN.0 {
            let (rate, Tally { packets, lost }) = (DIP_SHARE * rate, self.without);
            let packets = DIP_PACKETS.0.min(DIP_PACKETS.1 * packets / lost.max(1.0));
            let until = now + (packets * PACKET / rate).clamp(DIP_LENGTH.0, DIP_LENGTH.1);
            self.dip = Some(Dip { from: now, until, rate });
        }
    }
}
