//! One link's notes: when to send the time, when to ask for an echo, and when to give one.

use std::time::{Duration, Instant};

use patchswarm_pacing::{Baseline, Bucket, Cap, Loss};

use crate::wire::{Echo, Note};

/// Chunks that follow each other more closely than this share a note.
const NOTE_GAP: Duration = Duration::from_millis(8);
/// An echo may cost the neighbour a packet on its scarce uplink, so we ask only after both this
/// long and this many bytes. After the longer time, half of the bytes will do.
const ASK_AFTER: (Duration, usize) = (Duration::from_millis(40), 16_000);
const ASK_AFTER_LONG: Duration = Duration::from_millis(500);
/// While a configured limit sets the rate, echoes only have to show when it no longer does.
const ASK_AFTER_AT_LIMIT: Duration = Duration::from_millis(100);
/// All links together ask so many times in this long: once for each reading of the uplink's queue.
const ASKS: (u32, Duration) = (3, Duration::from_millis(75));
/// A cap that has changed by this factor is worth a packet of its own, if the sender uses this share of it.
const CAP_NEWS: (f64, f64) = (1.25, 0.5);
/// We answer no more often than this, however often we are asked.
const ANSWER_INTERVAL: Duration = Duration::from_millis(10);
/// An echo tells of the fastest note of about this span, since noise only ever adds delay.
const ECHO_SPAN: Duration = Duration::from_millis(20);
/// An older echo is not worth its bytes.
const ECHO_AGE_MAX: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(crate) struct Feedback {
    /// The first note's transit time. It takes out the offset between the two wrapping clocks.
    first_transit: Option<u32>,
    /// For our own downlink, and for the echoes.
    baseline: Baseline,
    echo_baseline: Baseline,
    echo: Option<(Echo, Instant)>,
    noted_at: Option<Instant>,
    asked_at: Option<Instant>,
    sent_since_asking: usize,
    /// Echoes asked for and not yet received. Some never come, so only a few are remembered.
    awaited: u8,
    /// Makes the next note ask.
    summoned: bool,
    answered_at: Option<Instant>,
    /// Whether a note must go out even if no frame does.
    owes_note: bool,
    /// The rate of the cap in our last note.
    told_rate: Option<f64>,
    /// Packets sent and lost, when `loss` was last brought up to date.
    counted: (u64, u64),
    loss: Loss,
}

impl Feedback {
    /// The link's part of the note that goes with the next chunk, if one does. All links share the `asks`.
    pub(crate) fn note(
        &mut self,
        cap: Option<Cap>,
        (at_limit, asks): (bool, &mut Bucket<Instant>),
        now: Instant,
    ) -> Option<Note> {
        if !std::mem::take(&mut self.owes_note)
            && self.noted_at.is_some_and(|at| now - at < NOTE_GAP)
        {
            return None;
        }
        (self.noted_at, self.told_rate) = (Some(now), cap.map(|cap| cap.rate));
        let interval = if at_limit { ASK_AFTER_AT_LIMIT } else { ASK_AFTER.0 };
        let is_due = self.asked_at.is_none_or(|at| {
            let bytes = ASK_AFTER.1 / if now - at < ASK_AFTER_LONG { 1 } else { 2 };
            now - at >= interval
                && self.sent_since_asking >= bytes
                && asks.take(now, ASKS.0, ASKS.1)
        });
        let wants_echo = std::mem::take(&mut self.summoned) || is_due;
        if wants_echo {
            self.asked_at = Some(now);
            self.sent_since_asking = 0;
            self.awaited = (self.awaited + 1).min(32);
        }
        let echo = self.echo.take().filter(|&(_, at)| now - at < ECHO_AGE_MAX);
        Some(Note { cap, wants_echo, echo: echo.map(|(echo, _)| echo), ..Note::default() })
    }

    /// Whether a neighbour that sends at `rate` should hear of this cap before our next acknowledgement.
    pub(crate) fn is_news(&self, cap: Cap, rate: f64) -> bool {
        let told = self.told_rate.unwrap_or(f64::INFINITY);
        let (lower, higher) = (told.min(cap.rate), told.max(cap.rate));
        higher > CAP_NEWS.0 * lower && rate > CAP_NEWS.1 * lower
    }

    pub(crate) fn on_sent(&mut self, bytes: usize) {
        self.sent_since_asking += bytes;
    }

    /// Takes a note's times on the sender's clock and on ours, the latter also in `seconds`. Returns
    /// its seconds in queues, less what may be this thread's `own_delay` in reading it, even if that is more.
    /// `known_queue` is what both ends believe to stand in its way.
    pub(crate) fn on_note(
        &mut self,
        (sent, arrived): (u32, u32),
        (known_queue, own_delay): (f64, Duration),
        seconds: f64,
        now: Instant,
    ) -> Option<f64> {
        let transit = arrived.wrapping_sub(sent);
        let Some(first_transit) = self.first_transit else {
            self.first_transit = Some(transit);
            self.baseline = Baseline::behind(known_queue, seconds, 0.0);
            self.echo_baseline = self.baseline.allowing_for_filling();
            return None;
        };
        let delay = transit.wrapping_sub(first_transit) as i32;
        let [wait, excess] = [&mut self.baseline, &mut self.echo_baseline].map(|baseline| {
            baseline
                .excess_with_drains(seconds, f64::from(delay) / 1e6)
                .map(Duration::from_secs_f64)
        });
        let wait = wait?.as_secs_f64() - own_delay.as_secs_f64();
        // The sender believes the lowest of many echoes, so only half is excused in each.
        let excess = excess?.saturating_sub(own_delay / 2).as_micros() as u32;
        if self.echo.is_none_or(|(best, at)| excess <= best.excess || now - at > ECHO_SPAN) {
            self.echo = Some((Echo { sent, excess }, now));
        }
        Some(wait)
    }

    /// The neighbour wants an echo.
    pub(crate) fn on_asked(&mut self, now: Instant) {
        if self.answered_at.is_none_or(|at| now - at >= ANSWER_INTERVAL) {
            self.answered_at = Some(now);
            self.owes_note = true;
        }
    }

    /// An echo came. Returns whether we had asked for one.
    pub(crate) fn on_echo(&mut self) -> bool {
        let asked = self.awaited > 0;
        self.awaited = self.awaited.saturating_sub(1);
        asked
    }

    /// Owes the neighbour a note with the time, and perhaps a request for its echo.
    pub(crate) fn probe(&mut self, wants_echo: bool) {
        self.owes_note = true;
        self.summoned |= wants_echo;
    }

    pub(crate) fn owes_note(&self) -> bool {
        self.owes_note
    }

    /// Takes the link's running counts of packets, and says whether it is overflowing somewhere.
    pub(crate) fn is_lossy(&mut self, seconds: f64, sent: u64, lost: u64) -> bool {
        let new = (sent.saturating_sub(self.counted.0), lost.saturating_sub(self.counted.1));
        self.counted = (sent, lost);
        self.loss.record(seconds, new.0 as f64, new.1 as f64);
        self.loss.overflow() > 0.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fastest_note_is_echoed_once_although_the_clocks_wrap() {
        let (mut feedback, now) = (Feedback::default(), Instant::now());
        let arrive = |feedback: &mut Feedback, sent: u32, transit: u32| {
            let offset = u32::MAX - 500;
            feedback.on_note(
                (sent, (sent + transit).wrapping_add(offset)),
                (0.0, Duration::ZERO),
                0.0,
                now,
            );
        };
        let echo = |feedback: &mut Feedback| {
            feedback.probe(false);
            feedback.note(None, (false, &mut Bucket::new(now)), now).unwrap().echo
        };
        arrive(&mut feedback, 0, 100);
        assert_eq!(echo(&mut feedback), None);
        for (sent, transit) in [(1, 900), (2, 300), (3, 700)] {
            arrive(&mut feedback, sent, transit);
        }
        assert_eq!(echo(&mut feedback), Some(Echo { sent: 2, excess: 200 }));
        assert_eq!(echo(&mut feedback), None);
    }

    #[test]
    fn many_busy_links_ask_for_no_more_echoes_than_two() {
        let asked_in_ten_seconds = |links: usize| {
            let (mut now, mut asked) = (Instant::now(), 0);
            let (mut all, mut asks) =
                (Vec::from_iter((0..links).map(|_| Feedback::default())), Bucket::new(now));
            for _ in 0..400 {
                now += Duration::from_millis(25);
                for feedback in &mut all {
                    asked += usize::from(
                        feedback.note(None, (false, &mut asks), now).unwrap().wants_echo,
                    );
                    feedback.on_sent(20_000);
                }
            }
            asked - links
        };
        assert!([2, 50].map(asked_in_ten_seconds).iter().all(|it| (390..410).contains(it)));
    }

    #[test]
    fn a_cap_is_news_if_it_has_changed_much_and_holds_the_sender_back() {
        let (mut feedback, now) = (Feedback::default(), Instant::now());
        let cap = |rate| Cap { rate, burst: 3_000.0 };
        assert!(feedback.is_news(cap(100.0), 90.0));
        feedback.note(Some(cap(100.0)), (false, &mut Bucket::new(now)), now);
        let cases = [(110.0, 90.0), (130.0, 90.0), (70.0, 90.0), (130.0, 10.0)];
        assert_eq!(
            cases.map(|(new, rate)| feedback.is_news(cap(new), rate)),
            [false, true, true, false]
        );
    }

    /// A sender starts at 2 Mbit/s, and on a line of 0.5 each of its links has a turn five times a second.
    #[test]
    fn a_queue_that_fills_between_two_notes_is_echoed_and_a_frozen_clock_is_not() {
        for (gap_s, delay_us, echoed_ms) in
            [(0.2, 350_000, 350), (0.008, 285_000, 0), (3.0, 3_000_000, 0)]
        {
            let (mut feedback, now) = (Feedback::default(), Instant::now());
            feedback.on_note((0, 0), (0.0, Duration::ZERO), 0.0, now);
            feedback.on_note((1, 1 + delay_us), (0.0, Duration::ZERO), gap_s, now);
            let echo =
                feedback.note(None, (false, &mut Bucket::new(now)), now).unwrap().echo.unwrap();
            assert_eq!((echo.excess + 500) / 1000, echoed_ms);
        }
    }
}
