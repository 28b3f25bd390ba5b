//! Tells whether the downlink's own queue drops packets, as a managed queue or a short buffer does.
//!
//! Such a queue never grows long, so the governor does not hear of it. And its share of lost packets
//! says nothing: a radio may lose 2% on an empty line, while 0.1% is enough to starve a TCP download.
//! But a queue drops nothing while the line has *slack*, and a radio loses as much as ever. So each
//! loss is evidence, one way or the other. Where the line never has slack, the whole host sends less
//! for a moment, which is a *dip*.

use crate::knob;

/// Seconds over which readings are smoothed, and in which the least of them is forgotten.
const LEVEL_MEMORY: (f64, f64) = (0.06, 10.0);
/// The part of the way by which each loss moves the queue at which losses are expected.
const KNEE_STEP: f64 = 0.125;
/// Seconds over which the share of time with slack is taken.
const SLACK_MEMORY: f64 = 4.0;
/// With slack, a queue is taken to drop this much of what it drops without.
const WITH_SLACK: f64 = 0.1;
/// The evidence is the logarithm of the odds that the queue drops. It is believed from the first
/// figure, and kept within the second either way, so that it can follow a change.
const EVIDENCE: (f64, f64) = (4.0, 8.0);
/// Seconds in which it fades by a factor of e.
const EVIDENCE_MEMORY: f64 = 120.0;
/// A dip leaves this share of the rate, for so many seconds. It shows after the lag and the third figure.
const DIP: (f64, f64, f64) = (0.75, 0.25, 0.08);
/// Dips are at least so many seconds apart, and so many losses. Evidence against the queue multiplies
/// the losses by its odds, so a radio's line is soon left alone.
const DIP_GAP: (f64, f64) = (1.0, 4.0);
/// With fewer losses in a second, a dip would show nothing.
const DIP_LOSSES: f64 = 2.0;
/// Nor is one needed if the line has had slack for this share of the time.
const DIP_SLACK: f64 = 0.2;

#[derive(Debug, Default)]
pub(super) struct Drops {
    /// The queue, the least of late, and what it is when packets are lost. All have one unknown offset.
    level: f64,
    least: f64,
    slow: f64,
    long_at: f64,
    tight_at: f64,
    believed: bool,
    knee: Option<f64>,
    slack: Tally,
    tight: Tally,
    /// When the last dip began, and its rate.
    dip: Option<(f64, f64)>,
    /// Losses a second.
    loss_rate: f64,
}

/// What one round has shown.
#[derive(Clone, Copy, Debug)]
pub(super) struct Round {
    pub(super) now: f64,
    pub(super) length: f64,
    /// How long a new cap takes to show.
    pub(super) lag: f64,
    /// The wait that the links shared, which may be negative.
    pub(super) wait: f64,
    /// Losses, as far as the other links bear them out.
    pub(super) lost: f64,
    pub(super) heard: f64,
    /// Bytes a second that arrive.
    pub(super) rate: f64,
}

impl Drops {
    /// Returns the losses that are put down to the queue, and whether the line has slack.
    pub(super) fn observe(&mut self, round: Round, may_dip: bool) -> (f64, bool) {
        let Round { now, length, lag, wait, lost, rate, heard } = round;
        let weight = |memory: f64| 1.0 - (-length / memory).exp();
        self.level += (wait - self.level) * weight(knob!("LEVEL", LEVEL_MEMORY.0));
        self.least += (self.level - self.least) * weight(knob!("LMEM", 20.0));
        self.slow += (wait - self.slow) * weight(knob!("SLEVEL", 0.2));
        self.least = self.least.min(self.slow);
        if self.level > 0.045 { self.long_at = now; }
        if now - self.long_at < knob!("AFTER", 0.3) { self.tight_at = now; return (0.0, false); }
        let is_in_dip = self.dip.is_some_and(|(at, _)| (DIP.2..self.dip_length()).contains(&(now - lag - at)));
        let knee = self.knee.unwrap_or(self.least);
        let is_in_dip = is_in_dip && wait < self.least + knob!("DIPQ", 0.005);
        let has_slack = is_in_dip || self.loss_rate < knob!("HEAVY", 4.0) && self.level < self.least + knob!("MID", 0.004);
        if !has_slack { self.tight_at = now; }
        let is_settled = is_in_dip || may_dip && now - self.tight_at > knob!("SETTLED", 0.7);
        let packets = heard;
        self.slack.fade(length / knob!("FORGET", 120.0));
        match has_slack {
            true if !is_settled => {}
            true => self.slack.add(packets, lost, length / knob!("SMEM", 40.0) + lost / knob!("SLOST", 8.0)),
            false => self.tight.add(packets, lost, length / knob!("TMEM", 8.0) + lost / knob!("TLOST", 16.0)),
        }
        if lost > 0.0 && !(has_slack && self.is_believed()) {
            self.knee = Some(self.knee.map_or(self.level, |knee| knee + (self.level - knee) * KNEE_STEP * lost.min(1.0)));
        }

        if knob!("COPY", 0.0) > 0.0 && (self.tight.lost + 3.0) * self.slack.packets <= (self.slack.lost + 1.5) * self.tight.packets * knob!("COPY", 0.0) { self.slack = self.tight; }
        self.believed = if self.believed { !(has_slack && is_settled && lost > 0.0) || self.exceeds(0.0) } else { self.exceeds(knob!("DOUBT", 1.5)) && self.slack.packets > 0.0 };
        self.loss_rate += (lost / length - self.loss_rate) * weight(knob!("HMEM", 1.0));
        let is_due = self.dip.is_none_or(|(at, _)| now - at > DIP_GAP.0 + self.dip_length());
        if may_dip && is_due && self.loss_rate > if self.is_believed() { knob!("DIPB", 20.0) } else { knob!("HEAVY", 4.0) } && (self.exceeds(-knob!("HOPE", 0.0)) || self.dip.is_none_or(|(at, _)| now - at > knob!("AGAIN", 30.0))) && wait < self.least + knob!("DIPS", 0.03) {
            self.dip = Some((now, knob!("DIP", 0.65) * rate));
        }
        if knob!("TRACE", 0.0) > 0.0 {
            eprint!("{now:.2} lv {:.1} least {:.1} knee {:.1} slack {} lost {lost:.2} s {:.1}/{:.0} t {:.1}/{:.0} {} rate {:.1} ", self.level * 1e3, self.least * 1e3, knee * 1e3, u8::from(has_slack), self.slack.lost, self.slack.packets, self.tight.lost, self.tight.packets, self.is_believed(), rate / 125e3);
        }
        let is_short = self.level < knob!("SHORT", 0.045);
        (if self.is_believed() && !has_slack && is_short { lost } else { 0.0 }, has_slack)
    }

    pub(super) fn is_believed(&self) -> bool {
        self.believed
    }

    fn dip_length(&self) -> f64 { self.dip.map_or(0.0, |(_, rate)| (300.0 * crate::PACKET / rate).clamp(DIP.1, 1.0)) }

    fn exceeds(&self, doubt: f64) -> bool {
        (self.tight.lost - 1.0) * self.slack.packets >= knob!("RATIO", 2.5) * (self.slack.lost + doubt) * self.tight.packets
    }

    /// The rate of a dip that is under way.
    pub(super) fn dip(&self, now: f64) -> Option<f64> {
        self.dip.filter(|(at, _)| now - at < self.dip_length()).map(|it| it.1)
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally { packets: f64, lost: f64 }
impl Tally {
    fn fade(&mut self, by: f64) { let kept = (-by).exp(); (self.packets, self.lost) = (self.packets * kept, self.lost * kept); }
    fn add(&mut self, packets: f64, lost: f64, fading: f64) { self.fade(fading); self.packets += packets; self.lost += lost; }
}
