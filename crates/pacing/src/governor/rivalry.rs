//! Keeps a share of the line beside a rival: a program that fills the queue, as a TCP download does.
//!
//! A sender that backs off from every queue leaves a rival the whole line. So we back off only to a
//! floor, which is a share of the most that the line has carried. Two trials keep that floor right:
//!
//! - A **pause** lasts as long as would empty the queue, were it ours. If it empties, the line has
//!   shrunk. What is left of it is a rival's, or a longer route, and is an offset in later readings.
//! - A **race** finds the speed of a line on which the rival came first. We ignore the queue, and
//!   speed up in steps until the line carries no more.

use super::{Flow, NEAR, Reading, SPEED_MIN};

/// However long the queue, we keep this share of the line, less what the pauses cost.
pub(crate) const SHARE: f64 = 0.47;
/// But we send at most this many times what gets through.
const PUSH: f64 = 1.3;
/// Seconds that a change needs, beyond the lag, to show in a whole [`Flow`].
const SHOWING: f64 = 0.3;
/// The shortest and the longest pause.
const PAUSE: (f64, f64) = (0.05, 1.5);
/// A pause leaves this share of the rate, which keeps readings coming.
const TRICKLE: f64 = 0.25;
/// At the floor, the next pause comes after this many seconds, and this many lengths of the last.
const PAUSE_GAP: (f64, f64) = (2.0, 8.0);
/// Above the floor, it comes after so many seconds without an empty reading.
const NEVER_EMPTY: f64 = 5.0;
/// A queue counts as emptied when this share of it is left.
const EMPTIED: f64 = 0.25;
/// Even the shortest pause empties a shorter queue than this, whoever made it.
const TELLING_QUEUE: f64 = 0.04;
/// A queue that is this long after a pause is no noise.
const RIVAL_QUEUE: f64 = 0.01;
/// Each step of a race sends this many times what was carried, and must gain the second factor.
const RACE_STEP: (f64, f64) = (1.6, 1.15);
/// A rival keeps a little even at the end of a race, so we then had only this share.
const RACE_SHARE: f64 = 0.85;
/// Seconds between races, which are rude: after one that found a faster line and may have been cut
/// short, and after one that did not.
const RACE_GAP: (f64, f64) = (10.0, 60.0);
/// After so many seconds of calm at its best speed, we have probably had the line to ourselves. A
/// rival must then last for the second figure before we doubt that.
const ALONE: (f64, f64) = (2.0, 30.0);

#[derive(Debug, Default)]
pub(super) struct Rivalry {
    /// The most that the line has carried, and what it has carried of late.
    line: f64,
    carried: f64,
    /// The part of every reading that the last pause did not take away.
    offset: f64,
    /// When a reading last showed no queue at all, or a pause last showed the offset.
    empty_at: f64,
    /// When we were last not held at the floor, or last changed the rate for a trial.
    changed_at: f64,
    /// When the line was last not calm at its best speed.
    crowded_at: f64,
    pause_after: f64,
    race_after: f64,
    /// Whether the last pause emptied a queue that had held us at the floor.
    was_ours: bool,
    trial: Option<Trial>,
}

#[derive(Clone, Copy, Debug)]
enum Trial {
    Pause(Pause),
    /// With the line as it was known before the race, and what was carried before this step.
    Race {
        line: f64,
        before: f64,
    },
}

#[derive(Clone, Copy, Debug)]
struct Pause {
    since: f64,
    /// What was carried before it, and whether we were held at the floor.
    carried: f64,
    was_held: bool,
    /// The longest queue, which may still have been growing as the pause began, and the least since.
    most: f64,
    least: f64,
}

impl Pause {
    fn observe(&mut self, now: f64, queue: f64, carried: f64) {
        // A packet that has waited this long entered the queue before the pause could act.
        if queue > self.most && now - queue < self.since + SHOWING / 2.0 {
            (self.most, self.least, self.carried) = (queue, queue, self.carried.min(carried));
        }
        self.least = self.least.min(queue);
    }

    fn length(&self) -> f64 {
        (self.most / (1.0 - TRICKLE)).clamp(PAUSE.0, PAUSE.1)
    }

    fn has_emptied(&self) -> bool {
        self.least < EMPTIED * self.most
    }
}

impl Rivalry {
    /// `flow` ends with the `reading`. A queue under `calm` is no reason to slow down.
    pub(super) fn observe(
        &mut self,
        now: f64,
        reading: Reading,
        flow: Flow,
        calm: f64,
        may_race: bool,
    ) {
        let Reading { queue, lag, .. } = reading;
        self.line = self.line.max(flow.proven);
        self.offset = self.offset.min(queue);
        if queue < calm / 3.0 && self.offset < calm / 3.0 {
            self.empty_at = now;
        }
        let has_shown = now - self.changed_at > lag + SHOWING;
        match self.trial {
            None => self.watch(now, flow, calm, has_shown),
            Some(Trial::Pause(mut pause)) => {
                pause.observe(now, queue, flow.carried);
                self.trial = Some(Trial::Pause(pause));
                // The lag is an average, and has not yet caught up with a queue that grew fast.
                if now > pause.since + pause.length() + lag.max(pause.most) + SHOWING / 2.0 {
                    self.end_pause(now, pause, may_race);
                }
            }
            Some(Trial::Race { .. }) if !has_shown => {}
            Some(Trial::Race { line, before }) if flow.carried > RACE_STEP.1 * before => {
                (self.trial, self.changed_at) =
                    (Some(Trial::Race { line, before: flow.carried }), now);
            }
            Some(Trial::Race { line, before }) => {
                (self.trial, self.changed_at) = (None, now);
                self.line = self.line.max(before.max(flow.carried) / RACE_SHARE);
                self.race_after =
                    now + if line < NEAR * self.line { RACE_GAP.0 } else { RACE_GAP.1 };
            }
        }
    }

    fn watch(&mut self, now: f64, flow: Flow, calm: f64, has_shown: bool) {
        // The gap that a pause leaves in the next flows must not lower the rate.
        self.carried = flow.carried.max(0.9 * self.carried);
        let is_standing = flow.least_queue > calm;
        if is_standing || self.offset > calm / 3.0 || flow.carried < NEAR * self.line {
            self.crowded_at = now;
        } else if now - self.crowded_at > ALONE.0 {
            self.race_after = self.race_after.max(now + ALONE.1);
        }
        let is_overloaded = flow.least_queue > calm + TELLING_QUEUE && self.is_short(flow.carried);
        let is_held = is_overloaded || is_standing && NEAR * flow.allowed < self.floor();
        if !is_held {
            self.changed_at = now;
            self.was_ours &= now < self.pause_after + NEVER_EMPTY;
        }
        let is_due = is_held && (has_shown || is_overloaded) && now > self.pause_after;
        if is_due || now - self.empty_at > NEVER_EMPTY {
            let Flow { carried, most_queue: most, .. } = flow;
            let pause = Pause { since: now, carried, was_held: is_held, most, least: most };
            self.trial = Some(Trial::Pause(pause));
        }
    }

    fn end_pause(&mut self, now: f64, pause: Pause, may_race: bool) {
        (self.trial, self.changed_at, self.empty_at) = (None, now, now);
        let is_ours = pause.was_held && pause.has_emptied() && pause.most > TELLING_QUEUE;
        // One pause may have met a rival's own backing off.
        let is_sure =
            std::mem::replace(&mut self.was_ours, is_ours) || self.is_short(pause.carried);
        if is_ours && is_sure {
            (self.line, self.offset) = (self.line.min(pause.carried), 0.0);
            return;
        }
        self.offset = pause.least;
        self.pause_after = pause.since + PAUSE_GAP.0.max(PAUSE_GAP.1 * pause.length());
        let has_rival = !pause.has_emptied() && (pause.was_held || pause.least > RIVAL_QUEUE);
        if has_rival && pause.carried < NEAR * self.line && may_race && now > self.race_after {
            self.trial = Some(Trial::Race { line: self.line, before: pause.carried });
        }
    }

    /// Whether the line has not even carried our floor.
    fn is_short(&self, carried: f64) -> bool {
        carried < NEAR * self.floor()
    }

    /// What becomes of the `rate` that the queue asks for.
    pub(super) fn rate(&self, now: f64, rate: f64) -> f64 {
        let trial = match self.trial {
            Some(Trial::Race { before, .. }) => RACE_STEP.0 * before,
            Some(Trial::Pause(pause)) if now < pause.since + pause.length() => {
                TRICKLE * pause.carried
            }
            // Until the verdict, a line that may have shrunk is not filled again.
            Some(Trial::Pause(pause)) if pause.was_held => pause.carried,
            _ => return rate.max(self.floor().min(PUSH * self.carried)),
        };
        trial.max(SPEED_MIN)
    }

    pub(super) fn floor(&self) -> f64 {
        SHARE * self.line
    }

    pub(super) fn line(&self) -> f64 {
        self.line
    }

    pub(super) fn offset(&self) -> f64 {
        self.offset
    }

    pub(super) fn is_racing(&self) -> bool {
        matches!(self.trial, Some(Trial::Race { .. }))
    }
}
