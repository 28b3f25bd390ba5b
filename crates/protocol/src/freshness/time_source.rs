//! Where an origin's stamps get their time: from time servers that it asked after the challenge came.
//!
//! The reading then lies between the challenge and the stamp, so no freeze, step or drift of the origin's
//! own clocks can make it false. An origin that has no such reading abstains. One that has no servers
//! states its own clock, unless it has [reason to doubt that](super::own_clock).

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_trust::Digest;
use rand::RngExt;

use super::own_clock::{DRIFT_DIVISOR, OwnClock};
use crate::context::Context;
use crate::wire::{Message, StampReply};
use crate::{Event, LinkId, Output, Time, TimeAnswer};

/// How far from the true time an honest server is taken to be, in milliseconds.
pub const TIME_SERVER_ERROR_MS: u64 = 10;

/// Answers agree if they are no further apart than this and the time that the query has taken.
const AGREEMENT_MS: u64 = 100;

/// The most queries in an interval, while challenges wait.
const QUERIES_MAX: u32 = 50;

/// The fewest, which keep an abstention's lower bound and the check of our own clock recent.
const QUERIES_MIN: u32 = 2;

/// A query waits for its turn, and then for an interval divided by this, or for [`PATIENCE_MIN`].
const PATIENCE_DIVISOR: u32 = 25;
const PATIENCE_MIN: Duration = Duration::from_millis(100);

/// The pause between queries doubles so many times while they fail.
const BACKOFFS_MAX: u32 = 3;

/// The Unix times, in milliseconds, that a stamp states as its earliest and its latest.
pub(crate) type StatedTime = [u64; 2];

#[derive(Default)]
pub(crate) struct TimeSource {
    /// With none, the machine's own clock is the time server.
    servers: usize,
    own: OwnClock,
    /// The number of the last query, and when it left.
    last_query: Option<(u64, Time)>,
    /// When the next is due, if no challenge comes.
    idle_until: Time,
    /// The open query's answers, by server.
    answers: Option<BTreeMap<usize, u64>>,
    /// What most servers last agreed on, or else the first answer that our wall clock seconded, and when.
    agreed: Option<(StatedTime, Time)>,
    /// Our last challenge to the other origins, and when it left.
    challenge: Option<(Digest, Time)>,
    /// Queries in a row that have told no time.
    failures: u32,
    /// A Unix time that has passed.
    passed_ms: u64,
    /// When the first of those queries failed.
    failing_since: Option<Time>,
    /// What the user was last told.
    is_abstaining: bool,
    is_doubted: bool,
    /// While the own clock is doubted: the servers' last Unix time, and when they gave it.
    pub(crate) better_time: Option<(u64, Time)>,
}

impl TimeSource {
    pub(crate) fn set_servers(&mut self, cx: &Context, count: usize) {
        self.servers = count;
        self.own.set_checked(cx, count == 0);
    }

    pub(crate) fn set_synchronised(&mut self, cx: &Context, is_synchronised: bool) {
        self.own.set_checked(cx, is_synchronised);
    }

    /// Must come before each stamp, so that none is signed on a step that has not been noticed.
    pub(crate) fn judge_own_clock(&mut self, cx: &mut Context) {
        self.own.judge(cx);
        if self.servers == 0 {
            self.report_abstention(cx, self.own.doubted_since);
        }
    }

    /// Whether challenges should wait for a query. They do not while the servers are down.
    pub(crate) fn is_worth_waiting_for(&self) -> bool {
        self.servers > 0 && self.failures == 0
    }

    /// What a stamp states that cannot wait for a query.
    pub(crate) fn without_asking(&self, cx: &Context) -> StatedTime {
        let is_own_clock = self.servers == 0 && self.own.doubted_since.is_none();
        if is_own_clock { [cx.wall_ms; 2] } else { [self.passed_ms, u64::MAX] }
    }

    /// When the open query runs out of time, or else the next one is due.
    pub(crate) fn due_at(&self, cx: &Context, has_challenges: bool) -> Option<Time> {
        let Some((_, sent_at)) = self.last_query else {
            return (self.servers > 0).then_some(cx.now);
        };
        let wait = if self.answers.is_some() {
            patience(cx)
        } else if has_challenges || self.failures > 0 {
            pause(cx) * (1 << self.failures.min(BACKOFFS_MAX))
        } else {
            self.idle_until - sent_at
        };
        Some(sent_at + wait)
    }

    /// Sends a query if one is due, and says whether it did. Its result covers the challenges in hand.
    pub(crate) fn ask(&mut self, cx: &mut Context, has_challenges: bool) -> bool {
        let is_due = self.answers.is_none()
            && self.due_at(cx, has_challenges).is_some_and(|at| at <= cx.now);
        if is_due {
            let query = self.last_query.map_or(0, |(last, _)| last + 1);
            (self.last_query, self.answers) = (Some((query, cx.now)), Some(BTreeMap::new()));
            // By the wall clock, so that all the idle releases of one server ask together.
            let period_ms = ((cx.interval / QUERIES_MIN).as_millis() as u64).max(1);
            self.idle_until = cx.now + Duration::from_millis(period_ms - cx.wall_ms % period_ms);
            let (pause, patience) = (pause(cx), patience(cx));
            cx.outputs.push_back(Output::AskTime { query, pause, patience });
        }
        is_due
    }

    pub(crate) fn answered(&mut self, answer: TimeAnswer) {
        if let Some(answers) = &mut self.answers
            && self.last_query.is_some_and(|(query, _)| query == answer.query)
        {
            answers.insert(answer.server, answer.unix_ms);
        }
    }

    /// Ends the open query once most servers agree, or it has run out of time.
    pub(crate) fn conclude(&mut self, cx: &mut Context) -> Option<StatedTime> {
        let (answers, (_, sent_at)) = self.answers.as_ref().zip(self.last_query)?;
        let took_ms = (cx.now - sent_at).as_millis() as u64;
        let agreed = majority(answers, self.servers, took_ms + AGREEMENT_MS);
        if agreed.is_none() && cx.now - sent_at < patience(cx) {
            return None;
        }
        let told = agreed.or_else(|| self.seconded(cx, answers, took_ms));
        self.answers = None;
        match told {
            Some([earliest_ms, latest_ms]) => {
                (self.failures, self.failing_since, self.passed_ms) = (0, None, earliest_ms);
                let latest_ms = latest_ms.saturating_add(took_ms);
                // A lone server must not walk the time away.
                if agreed.is_some() || self.agreed.is_none() {
                    self.agreed = Some(([earliest_ms, latest_ms], cx.now));
                }
                self.check_own_clock(cx, [earliest_ms, latest_ms]);
                self.better_time = self.is_doubted.then_some((latest_ms, cx.now));
            }
            None => {
                self.failures = self.failures.saturating_add(1);
                self.failing_since.get_or_insert(cx.now);
            }
        }
        self.report_abstention(cx, self.failing_since);
        Some(told.unwrap_or(self.without_asking(cx)))
    }

    /// One lost packet is no news, nor is one late reading of a clock.
    fn report_abstention(&mut self, cx: &mut Context, since: Option<Time>) {
        let is_abstaining = since.is_some_and(|at| cx.now - at >= cx.interval);
        if std::mem::replace(&mut self.is_abstaining, is_abstaining) != is_abstaining {
            cx.report(Event::Abstaining { is_abstaining });
        }
    }

    /// With no majority, one answer will do if our own clocks second it: the monotonic one since the last
    /// majority, or else the wall clock. The span holds both, so it is true unless both are false alike.
    ///
    /// Drift widens only what the answer may be, and only so far that the span can still correct a clock.
    fn seconded(
        &self,
        cx: &Context,
        answers: &BTreeMap<usize, u64>,
        took_ms: u64,
    ) -> Option<StatedTime> {
        let (span, at) = self.agreed.unwrap_or(([cx.wall_ms; 2], cx.now));
        let passed_ms = (cx.now - at).as_millis() as u64;
        let [low, high] = span.map(|ms| ms.saturating_add(passed_ms));
        let slack_ms = AGREEMENT_MS + (passed_ms / DRIFT_DIVISOR).min(cx.skew_ms() as u64 / 2);
        let fitting = low.saturating_sub(took_ms + slack_ms)..=high.saturating_add(slack_ms);
        let fits = || answers.values().copied().filter(|it| fitting.contains(it));
        let [earliest_ms, latest_ms] = with_error([fits().min()?, fits().max()?]);
        Some([earliest_ms.min(low), latest_ms.max(high.saturating_sub(took_ms))])
    }

    /// While our servers fail, these other `origins` may still show our own clock wrong. We never quote them.
    pub(crate) fn ask_origins(&mut self, cx: &mut Context, origins: Vec<LinkId>) {
        let is_open = self.challenge.is_some_and(|(_, at)| cx.now - at < cx.interval / QUERIES_MIN);
        if self.failures > 0 && !is_open && !origins.is_empty() {
            let seal = Digest(cx.rng.freshness.random());
            self.challenge = Some((seal, cx.now));
            origins.into_iter().for_each(|link| cx.send(link, Message::Seal(seal)));
        }
    }

    /// An origin has answered on its own link.
    pub(crate) fn heard_origin(
        &mut self,
        cx: &mut Context,
        StampReply { seal, stamp, .. }: &StampReply,
    ) {
        let is_awaited = |(ours, _): &(Digest, Time)| ours == seal && self.failures > 0;
        if let Some((_, sent_at)) = self.challenge.filter(is_awaited).filter(|_| !stamp.abstains())
        {
            let took_ms = (cx.now - sent_at).as_millis() as u64;
            let latest_ms = stamp.latest_ms.max(stamp.earliest_ms).saturating_add(took_ms);
            self.check_own_clock(cx, [stamp.earliest_ms, latest_ms]);
        }
    }

    /// No stamp rests on the origin's own clock, but its operator should know that it is wrong.
    fn check_own_clock(&mut self, cx: &mut Context, [earliest_ms, latest_ms]: StatedTime) {
        let error_ms = cx.wall_ms.wrapping_sub(cx.wall_ms.clamp(earliest_ms, latest_ms)) as i64;
        let is_doubted = error_ms.saturating_abs() > cx.skew_ms();
        self.own.set_checked(cx, !is_doubted);
        if std::mem::replace(&mut self.is_doubted, is_doubted) != is_doubted {
            cx.report(if is_doubted { Event::Doubted { error_ms } } else { Event::Admitted });
        }
    }
}

fn pause(cx: &Context) -> Duration {
    cx.interval / QUERIES_MAX
}

fn patience(cx: &Context) -> Duration {
    pause(cx) + (cx.interval / PATIENCE_DIVISOR).max(PATIENCE_MIN)
}

/// The narrowest span that holds the answers of more than half of the servers. One of those is honest
/// unless most lie, so a false server can widen the span by `width_max_ms` but never move it off the truth.
fn majority(
    answers: &BTreeMap<usize, u64>,
    servers: usize,
    width_max_ms: u64,
) -> Option<StatedTime> {
    let mut times = Vec::from_iter(answers.values().copied());
    times.sort_unstable();
    let spans = times.windows(servers / 2 + 1).map(|most| [most[0], most[most.len() - 1]]);
    let [first, last] = spans.min_by_key(|[first, last]| last - first)?;
    (last - first <= width_max_ms).then(|| with_error([first, last]))
}

fn with_error([first, last]: StatedTime) -> StatedTime {
    [first.saturating_sub(TIME_SERVER_ERROR_MS), last.saturating_add(TIME_SERVER_ERROR_MS)]
}
