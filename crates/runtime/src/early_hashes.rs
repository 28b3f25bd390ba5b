//! When to read a download back, so that its last hashing ends with its last byte and does not begin there.
//!
//! A hash that is taken early stands for the save only if it is hardly older than the first of an unbroken
//! pass would be. Whether anybody has written to its bytes since is the caller's question.
//! `journal/after-the-last-byte.md` has the argument and the figures.
//!
//! This module owns no file and no clock, so the simulator runs it too. Times count from any fixed moment.

use std::collections::VecDeque;
use std::time::Duration;

/// What a disk is taken to read until it has been timed.
const ASSUMED_BYTES_PER_S: f64 = 1e9;

/// A pass that takes less than this is left to the save, which has more threads.
const PASS_MIN_S: f64 = 1.0;

/// Each of these is a multiple of the time that the reading takes, and seconds for the gaps between forecasts.
/// Reading begins this long before the expected end.
const LEAD: Margin = Margin(1.1, 1.5);
/// A part is read again if its hash would be older than this at the expected end.
const AGE_PLANNED: Margin = Margin(1.15, 2.5);
/// No hash is older than this when the save has read the rest.
const AGE_MAX: Margin = Margin(1.25, 4.0);

/// The generations that are open at the end are all written and read after it, and uploads slow a pass more than
/// they do one read. So a deadline leaves this part of a pass for what is not done in time, up to so many seconds.
const LEFT_OVER: (f64, f64) = (0.5, 20.0);

/// A download that always seems about to end is read only so many times over.
const PASSES_MAX: u64 = 3;

/// Until the pass begins, one part is read now and then to time the disk. The pause is so many times as long
/// as that took, and at least the second figure.
const PROBE_PAUSE: (u32, Duration) = (100, Duration::from_secs(2));

/// The disk's speed is that of the pass so far, and of at least so many reads.
const TIMINGS_MIN: usize = 8;

/// The download's rate is that of the last half pass, and of at least so many seconds.
const RATE_MEMORY_MIN_S: f64 = 5.0;

#[derive(Clone, Copy)]
struct Margin(f64, f64);

impl Margin {
    fn around(self, seconds: f64) -> f64 {
        seconds * self.0 + self.1
    }
}

/// The parts of one download, of which one at a time is being read.
pub struct EarlyHashes {
    parts: Vec<Part>,
    /// Otherwise reads only time the disk.
    can_stand: bool,
    reading: Option<Reading>,
    /// The bytes and the time of the latest reads.
    timings: VecDeque<(u64, Duration)>,
    forecast: Forecast,
    /// When the next probe may begin, and how much was missing at the last.
    probed: (Duration, u64),
    /// The bytes that passes have read.
    spent: u64,
}

#[derive(Clone, Copy)]
struct Part {
    len: u64,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Its bytes may yet change.
    Unfinished,
    /// It has had its final bytes since then.
    Finished(Duration),
    /// A read that began then has hashed it.
    Hashed(Duration),
}

#[derive(Clone, Copy)]
struct Reading {
    part: usize,
    since: Duration,
    is_probe: bool,
    is_void: bool,
}

/// When the download will end, at its recent rate.
#[derive(Default)]
struct Forecast {
    /// When it was last told how many bytes were missing.
    last: Option<(Duration, u64)>,
    /// Bytes and seconds, both fading.
    gained: (f64, f64),
}

impl EarlyHashes {
    /// Less than this is hashed within moments even from a slow disk, and is not worth any early read.
    pub const SIZE_MIN: u64 = 256 << 20;

    /// For parts of these lengths, which are all unfinished.
    pub fn new(lens: impl IntoIterator<Item = u64>) -> Self {
        Self {
            parts: lens.into_iter().map(|len| Part { len, state: State::Unfinished }).collect(),
            can_stand: true,
            reading: None,
            timings: VecDeque::new(),
            forecast: Forecast::default(),
            probed: (Duration::ZERO, u64::MAX),
            spent: 0,
        }
    }

    /// The part has its final bytes.
    pub fn finish(&mut self, part: usize, now: Duration) {
        if let Some(Part { state: state @ State::Unfinished, .. }) = self.parts.get_mut(part) {
            *state = State::Finished(now);
        }
    }

    /// The part is written to, so no hash of it stands, nor one that is being taken.
    pub fn unfinish(&mut self, part: usize) {
        self.parts.get_mut(part).into_iter().for_each(|it| it.state = State::Unfinished);
        self.reading.iter_mut().for_each(|it| it.is_void |= it.part == part);
    }

    /// The save has no need of this part.
    pub fn leave_out(&mut self, part: usize) {
        self.parts.get_mut(part).into_iter().for_each(|it| it.len = 0);
    }

    /// Somebody else may have written to any part.
    pub fn forget(&mut self) {
        for part in &mut self.parts {
            if let State::Hashed(at) = part.state {
                part.state = State::Finished(at);
            }
        }
        self.reading.iter_mut().for_each(|it| it.is_void = true);
    }

    /// Others' writes cannot be seen, so the save has to read everything.
    pub fn only_time_the_disk(&mut self) {
        self.forget();
        self.can_stand = false;
    }

    pub(crate) fn can_stand(&self) -> bool {
        self.can_stand
    }

    /// So many bytes are still to come. To be called about once a second.
    pub fn note_progress(&mut self, now: Duration, missing: u64) {
        let memory_s = (self.pass_s() / 2.0).max(RATE_MEMORY_MIN_S);
        let Forecast { last, gained } = &mut self.forecast;
        if let Some((then, missing_then)) = last.replace((now, missing)) {
            let seconds = now.saturating_sub(then).as_secs_f64();
            let (bytes, kept) = (missing_then as f64 - missing as f64, (-seconds / memory_s).exp());
            *gained = (gained.0 * kept + bytes, gained.1 * kept + seconds);
        }
    }

    /// The part to read now, if any. The caller must then [say](Self::end_read) how that went.
    pub fn begin_read(&mut self, now: Duration) -> Option<usize> {
        let (left_s, pass_s) = (self.forecast.left_s(now), self.pass_s());
        let is_owed = |part: &&Part| !part.is_young(now, AGE_PLANNED.around(pass_s) - left_s);
        let owed_s = self.seconds_for(self.parts.iter().filter(is_owed).map(|it| it.len).sum());
        let is_due = self.can_stand
            && pass_s >= PASS_MIN_S
            && left_s <= LEAD.around(owed_s)
            && self.spent < PASSES_MAX * self.size();
        let missing = self.forecast.last?.1;
        let may_probe = now >= self.probed.0 && missing < self.probed.1;
        if self.reading.is_some() || !(is_due || may_probe) {
            return None;
        }
        // What has lain longest is the least likely to be cached, and so shows the disk's own speed.
        let owed = self.parts.iter().enumerate().filter(|(_, it)| it.len > 0 && is_owed(it));
        let (_, part) = owed.filter_map(|(part, it)| Some((it.touched_at()?, part))).min()?;
        self.reading = Some(Reading { part, since: now, is_probe: !is_due, is_void: false });
        self.probed.1 = missing;
        Some(part)
    }

    /// A part that was not `right` is left to the save.
    pub fn end_read(&mut self, now: Duration, is_right: bool) {
        let Some(Reading { part, since, is_probe, is_void }) = self.reading.take() else { return };
        let (len, took) = (self.parts[part].len, now.saturating_sub(since));
        self.timings.push_front((len, took));
        self.timings.truncate(if is_probe { TIMINGS_MIN } else { self.parts.len() });
        self.spent += if is_probe { 0 } else { len };
        self.probed.0 = now + (took * PROBE_PAUSE.0).max(PROBE_PAUSE.1);
        match (is_void, is_right) {
            (true, _) => {}
            (false, false) => self.parts[part].state = State::Unfinished,
            (false, true) if self.can_stand => self.parts[part].state = State::Hashed(since),
            (false, true) => self.parts[part].state = State::Finished(since),
        }
    }

    /// When each part's hash lapses. [`take_standing`](Self::take_standing) only forecasts how long the save will read,
    /// and a save that is still reading at that time must read the part again.
    pub(crate) fn lapses(&self) -> Vec<Option<Duration>> {
        let age_max = Duration::from_secs_f64(AGE_MAX.around(self.pass_s()));
        let lapse = |part: &Part| {
            if let State::Hashed(at) = part.state { Some(at + age_max) } else { None }
        };
        self.parts.iter().map(lapse).collect()
    }

    /// The parts that a save which begins `now` need not read, in order. No later save gets the same hashes.
    pub fn take_standing(&mut self, now: Duration) -> Vec<usize> {
        let hashed = self.parts.iter().enumerate().filter_map(|(part, it)| match it.state {
            State::Hashed(at) => Some((at, part)),
            _ => None,
        });
        let mut hashed = Vec::from_iter(hashed);
        hashed.sort_unstable();
        let mut unread = self.size() - hashed.iter().map(|it| self.parts[it.1].len).sum::<u64>();
        let (age_max_s, byte_s) = (AGE_MAX.around(self.pass_s()), self.seconds_for(1));
        // The rest grow older while those that are too old are read again.
        let is_too_old = |&(_, part): &(Duration, usize)| {
            let is_young = self.parts[part].is_young(now, age_max_s - unread as f64 * byte_s);
            unread += self.parts[part].len;
            !is_young
        };
        let mut standing = Vec::from_iter(hashed.into_iter().skip_while(is_too_old).map(|it| it.1));
        standing.sort_unstable();
        self.forget();
        standing
    }

    /// How long the hashing will go on after the last byte.
    pub fn time_after_the_end(&self, now: Duration) -> Duration {
        let pass_s = self.pass_s();
        let is_early = self.can_stand && pass_s >= PASS_MIN_S && self.is_timed();
        let owed = self.parts.iter().filter(|it| !it.is_young(now, AGE_PLANNED.around(pass_s)));
        let owed_s = self.seconds_for(owed.map(|it| it.len).sum());
        let left_over_s = (pass_s * LEFT_OVER.0).min(LEFT_OVER.1);
        let seconds =
            if is_early { (owed_s - self.forecast.left_s(now)).max(left_over_s) } else { pass_s };
        Duration::from_secs_f64(seconds)
    }

    /// How long the disk takes to read so many bytes.
    pub fn seconds_for(&self, bytes: u64) -> f64 {
        let (timed, took) =
            self.timings.iter().fold((0, Duration::ZERO), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        bytes as f64
            * if timed > 0 {
                took.as_secs_f64() / timed as f64
            } else {
                ASSUMED_BYTES_PER_S.recip()
            }
    }

    /// Whether any read has ended.
    pub fn is_timed(&self) -> bool {
        !self.timings.is_empty()
    }

    fn pass_s(&self) -> f64 {
        self.seconds_for(self.size())
    }

    fn size(&self) -> u64 {
        self.parts.iter().map(|it| it.len).sum()
    }
}

impl Part {
    /// Whether it has a hash that is at most so old.
    fn is_young(&self, now: Duration, age_max_s: f64) -> bool {
        matches!(self.state, State::Hashed(at) if now.saturating_sub(at).as_secs_f64() <= age_max_s)
    }

    fn touched_at(&self) -> Option<Duration> {
        match self.state {
            State::Unfinished => None,
            State::Finished(at) | State::Hashed(at) => Some(at),
        }
    }
}

impl Forecast {
    /// Infinite while nothing comes.
    fn left_s(&self, now: Duration) -> f64 {
        let (bytes, seconds) = self.gained;
        let Some((then, missing)) = self.last.filter(|_| bytes > 0.0) else { return f64::INFINITY };
        (missing as f64 * seconds / bytes - now.saturating_sub(then).as_secs_f64()).max(0.0)
    }
}

#[cfg(test)]
mod tests;
