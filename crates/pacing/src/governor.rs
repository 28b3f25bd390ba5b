//! Finds the speed of one direction of a line, and sets the rate that fills it with a short queue.
//!
//! The speed is never guessed: it is a rate that the line has carried. From it, and from what has
//! been sent since the last reading, the caller predicts the present queue, and the rate steers that
//! to an aim. On a line that is no faster than we know, the queue is therefore no longer than the aim,
//! however late the readings are. On a faster line, the bytes that would have queued go through, and
//! prove a higher speed.

mod history;
mod restraint;
mod rivalry;

pub(crate) use history::Reading;
use history::{Flow, History};
use restraint::Restraint;
use rivalry::Rivalry;
pub(crate) use rivalry::SHARE as RIVAL_SHARE;

use crate::PACKET;

/// 128 kbit/s keeps readings coming whatever else fills the line.
const SPEED_MIN: f64 = 16e3;
/// A reading may be off by this much, and a packet's own time.
const NOISE: f64 = 0.010;
/// Rates are taken over about this long, so that noise counts for little, and over longer on a line
/// that carries fewer packets in that time.
const SPAN: (f64, f64) = (0.1, 12.0 * PACKET);
/// Seconds over which the speed follows what is carried: behind a long queue, and behind a short one.
const MEMORY: (f64, f64) = (0.15, 0.4);
/// The aim while a higher speed is sought. The speed then grows by about this share of the lag in
/// each lag, so on a long path the aim is at least the second figure's share of the lag.
const SEEKING_AIM: (f64, f64) = (0.033, 0.2);
/// The same in playing mode.
const PLAYING_AIM: (f64, f64) = (0.008, 0.05);
/// The same share for a server, until its line has once been full. No household waits in its queue.
const SERVER_AIM: f64 = 2.0;
/// Seconds for which the queue must be empty before a higher speed is sought: while one is likely,
/// and when the line is at the best speed that it has shown.
const PATIENCE: (f64, f64) = (0.2, 1.5);
/// Rates within this factor of each other count as the same.
const NEAR: f64 = 0.8;
/// The least and the most of the speed that steering asks for.
const GAIN: (f64, f64) = (0.4, 2.5);

/// The controller of one direction of a line.
#[derive(Debug)]
pub(crate) struct Governor {
    speed: f64,
    target: f64,
    history: History,
    /// Seconds for which the queue has been empty although the speed was in use.
    empty_for: f64,
    is_full: bool,
    has_been_full: bool,
    is_server: bool,
    rivalry: Rivalry,
    /// Present in playing mode.
    restraint: Option<Restraint>,
    jitter: f64,
}

impl Governor {
    /// Starts from a `speed` that few lines lack, and will hold the queue at `target`.
    pub(crate) fn new(speed: f64, target: f64) -> Self {
        Self {
            speed,
            target,
            history: History::default(),
            empty_for: 2.0 * PATIENCE.0,
            is_full: false,
            has_been_full: false,
            is_server: false,
            rivalry: Rivalry::default(),
            restraint: None,
            jitter: 0.0,
        }
    }

    pub(crate) fn speed(&self) -> f64 {
        self.speed
    }

    /// Brings the speed between these two.
    pub(crate) fn confine(&mut self, least: f64, most: f64) {
        self.speed = self.speed.max(least).min(most);
    }

    pub(crate) fn set_server(&mut self) {
        self.is_server = true;
    }

    /// Whether a queue stands.
    pub(crate) fn is_full(&self) -> bool {
        self.is_full
    }

    /// Whether a rival's line is being measured, which a gap in sending would spoil.
    pub(crate) fn is_racing(&self) -> bool {
        self.rivalry.is_racing()
    }

    pub(crate) fn has_been_full(&self) -> bool {
        self.has_been_full
    }

    /// On a line that has never been full, playing mode starts from the `first` speed.
    pub(crate) fn set_playing(&mut self, now: f64, is_playing: bool, first: f64) {
        if is_playing && !self.is_playing() && !self.has_been_full {
            self.speed = self.speed.min(first.max(self.rivalry.line()));
        }
        let fresh = Restraint::new(now, self.has_been_full.then_some(self.speed));
        self.restraint = is_playing.then(|| self.restraint.unwrap_or(fresh));
    }

    pub(crate) fn set_jitter(&mut self, jitter: f64) {
        self.jitter = jitter;
    }

    /// The part of a reading that is no queue of ours. Playing mode takes the shortest of queues for
    /// a full line, so there it includes the line's jitter.
    fn offset(&self) -> f64 {
        self.rivalry.offset() + if self.is_playing() { self.jitter } else { 0.0 }
    }

    pub(crate) fn is_playing(&self) -> bool {
        self.restraint.is_some()
    }

    /// The most to use while a game is played, once the line has been measured.
    pub(crate) fn ceiling(&self) -> Option<f64> {
        (self.is_playing() && self.has_been_full).then_some(restraint::SHARE * self.speed)
    }

    /// The share by which the speed is below the most that the line has carried.
    pub(crate) fn shortfall(&self) -> f64 {
        (1.0 - self.speed / self.rivalry.line()).max(0.0)
    }

    /// The most that the line has carried.
    pub(crate) fn best_speed(&self) -> f64 {
        self.rivalry.line()
    }

    /// The queue of the last reading.
    pub(crate) fn last_queue(&self) -> f64 {
        self.history.last().map_or(0.0, |last| last.queue)
    }

    /// The least queue of the last few readings.
    pub(crate) fn standing_queue(&self) -> f64 {
        self.flow(0.5).map_or(0.0, |flow| flow.least_queue - self.offset()).max(0.0)
    }

    pub(crate) fn observe(&mut self, now: f64, reading: Reading) {
        let before = self.history.last().map_or(reading.counted_at, |last| last.counted_at);
        let step = (reading.counted_at - before).min(reading.lag.max(SPAN.0));
        self.history.push(reading, 3.0 * self.span());
        let (Some(brief), Some(flow)) = (self.flow(0.5), self.flow(1.0)) else { return };
        let long = self.flow(2.5).unwrap_or(flow);
        self.rivalry.observe(now, reading, long, self.calm(), !self.is_playing());

        let is_long = brief.least_queue > self.calm();
        let busy = [long, flow].into_iter().find(|it| it.least_queue > self.empty());
        // A game would rather have a survey end too soon.
        let is_felt =
            self.is_surveying(now) && flow.least_queue > self.empty() - self.noise() / 4.0;
        self.is_full = is_long || is_felt || busy.is_some();
        if self.is_full && !self.rivalry.is_racing() {
            self.measure(now, busy.unwrap_or(brief), step, is_long);
        } else {
            self.prove([brief, flow, long]);
            self.wait_for_queue(reading.queue, flow, step);
        }
        self.speed = self.speed.max(self.rivalry.floor()).max(SPEED_MIN);
    }

    /// A queue stands, so the line has been carrying all that it can.
    fn measure(&mut self, now: f64, flow: Flow, step: f64, is_long: bool) {
        // A short queue runs dry in any gap: a late wake-up, or a moment without data.
        if is_long || flow.carried > (1.0 + NEAR) / 2.0 * flow.allowed {
            let memory = if is_long { MEMORY.0 } else { MEMORY.1 };
            self.speed += (flow.carried - self.speed) * (step / memory).min(0.5);
        }
        // Noise must not end the first search.
        if is_long || self.has_been_full || self.is_playing() || flow.least_queue > self.target() {
            (self.has_been_full, self.empty_for) = (true, 0.0);
            if let Some(restraint) = &mut self.restraint {
                restraint.measured(now, self.speed);
            }
        }
    }

    /// No queue stands, so the line may be faster than we know.
    fn prove(&mut self, [brief, flow, long]: [Flow; 3]) {
        let proven = match self.is_playing() {
            // So small an aim adds less than the doubt would take away.
            true if long.most_queue < self.empty() => long.carried,
            // The extra bytes go in a spurt, which a long flow would water down.
            false if self.eagerness() > 0.0 => brief.proven.max(flow.proven),
            _ => 0.0,
        };
        self.speed = self.speed.max(proven).max(long.proven);
    }

    fn wait_for_queue(&mut self, queue: f64, flow: Flow, step: f64) {
        if queue > self.calm() {
            self.empty_for = 0.0;
        } else if queue < self.empty() && flow.carried > NEAR * self.speed {
            self.empty_for = (self.empty_for + step).min(2.0 * self.patience());
        } else if self.has_been_full {
            self.empty_for = (self.empty_for - step).max(0.0);
        }
    }

    /// The rate that brings the present `queue` to the aim within about `settle_time`.
    pub(crate) fn rate(&self, now: f64, queue: f64, settle_time: f64) -> f64 {
        let aim = self.history.last().map_or(0.0, |last| self.aim(last.lag));
        let error = aim - (queue - self.offset()).max(0.0);
        let gain = 1.0 + error / settle_time.max(6.0 * PACKET / self.speed);
        let rate = self.rivalry.rate(now, self.speed * gain.clamp(GAIN.0, GAIN.1));
        self.ceiling().filter(|_| !self.is_surveying(now)).map_or(rate, |ceiling| rate.min(ceiling))
    }

    fn is_surveying(&self, now: f64) -> bool {
        self.restraint.is_some_and(|it| it.is_surveying(now))
    }

    fn aim(&self, lag: f64) -> f64 {
        if self.is_playing() {
            return PLAYING_AIM.0.max(PLAYING_AIM.1 * lag).max(PACKET / self.speed);
        }
        let share = if self.is_server && !self.has_been_full { SERVER_AIM } else { SEEKING_AIM.1 };
        let seeking = SEEKING_AIM.0.max(share * lag);
        self.target() + (seeking - self.target()).max(0.0) * self.eagerness()
    }

    /// Whether the queue has been empty for so long that the line is probably faster than we know.
    pub(crate) fn is_seeking(&self) -> bool {
        self.eagerness() == 1.0 && !self.is_playing()
    }

    /// How far the aim has moved from the target towards seeking, from 0 to 1.
    fn eagerness(&self) -> f64 {
        (self.empty_for / self.patience() - 0.5).clamp(0.0, 1.0)
    }

    fn patience(&self) -> f64 {
        let is_at_best = self.has_been_full && self.speed > NEAR * self.rivalry.line();
        if is_at_best { PATIENCE.1 } else { PATIENCE.0 }
    }

    fn flow(&self, spans: f64) -> Option<Flow> {
        self.history.flow(spans * self.span(), self.noise(), self.offset())
    }

    fn span(&self) -> f64 {
        (SPAN.1 / self.speed).clamp(SPAN.0, 5.0 * SPAN.0)
    }

    pub(crate) fn noise(&self) -> f64 {
        NOISE + PACKET / self.speed
    }

    /// On a slow line, the queue must hold a whole packet besides.
    pub(crate) fn target(&self) -> f64 {
        self.target.max(self.target.min(NOISE) + PACKET / self.speed)
    }

    /// A reading under this shows no queue.
    pub(crate) fn empty(&self) -> f64 {
        self.offset() + self.noise() / 2.0
    }

    /// A reading under this is no reason to slow down.
    pub(crate) fn calm(&self) -> f64 {
        self.empty() + self.target()
    }
}
