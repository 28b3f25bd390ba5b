//! Compares refusals with the clocks' true errors: promises 5e to 5g.
//!
//! The clock that is judged is the protocol's, with any correction. Origins are never refused, but one
//! that has time servers must report a wrong clock of its own as promptly, and no other.

use std::collections::BTreeMap;

use patchswarm_protocol::TIME_SERVER_ERROR_MS;
use patchswarm_scenario::{PeerIndex, Role, TIME_SERVER_ROUND_TRIP_US, TIME_SERVERS};

use super::Swarm;
use super::reach::Class;
use crate::Promise;
use crate::figures::{Clocks, Unrefused};
use crate::spans::{DAWN, NEVER, Span, Spans, Time, seconds};
use crate::summary::PeerSummary;
use crate::violation::Breaches;

/// A peer allows for its clock's drift by the time that passes, divided by this.
const DRIFT_DIVISOR: Time = 1000;

pub(crate) fn judge(swarm: &Swarm, out: &mut Breaches) -> Clocks {
    let (plan, skew) = (swarm.plan, swarm.plan.max_skew_us as Time);
    let knows: BTreeMap<_, _> = plan.origins().map(|it| (it, knows_the_time(swarm, it))).collect();
    let true_origins = swarm.findable.company(knows.clone().into_iter());
    let ways = Vec::from_iter((0..swarm.reach.classes()).map(|it| Ways::of(swarm, it, &knows)));
    let source_error = source_error(swarm);

    let mut clocks = Clocks::default();
    for (index, peer) in swarm.honest() {
        let errors = protocol_errors(peer);
        let wrong = when(&errors, |error| error.abs() > skew);
        if wrong.start() == NEVER && peer.conduct.refused_at.is_empty() {
            continue;
        }
        let case = Case {
            swarm,
            index,
            peer,
            errors,
            wrong,
            tolerance: skew + source_error,
            findable: true_origins.linked(index),
            ways: ways[swarm.reach.class(index)].or_own(knows.get(&index)),
        };
        case.judge_wrong_clock(&case.shown(&knows), &mut clocks, out);
        case.judge_refusals(&mut clocks, out);
    }
    clocks
}

/// For each round trip, when the network allowed a path that quick to an origin that knew the time.
#[derive(Clone)]
struct Ways(BTreeMap<Time, Spans>);

impl Ways {
    fn of(swarm: &Swarm, class: Class, knows: &BTreeMap<PeerIndex, Spans>) -> Self {
        let mut ways = BTreeMap::<Time, Vec<Span>>::new();
        for (&origin, knows) in knows {
            for (span, round_trip) in swarm.reach.paths(class, swarm.reach.class(origin)) {
                ways.entry(round_trip).or_default().extend(knows.within(span));
            }
        }
        Self(ways.into_iter().map(|(trip, spans)| (trip, Spans::from_iter(spans))).collect())
    }

    /// An origin needs no path while it `knows` the time itself.
    fn or_own(&self, knows: Option<&Spans>) -> Self {
        let mut ways = self.clone();
        ways.0.extend(knows.map(|it| (0, it.or(self.0.get(&0).unwrap_or(it)))));
        ways
    }

    fn ever(&self) -> Spans {
        self.0.values().flat_map(Spans::iter).collect()
    }

    /// The longest that the quickest path was during `span`, if there was any.
    fn round_trip(&self, span: Span) -> Option<Time> {
        let (mut left, mut longest) = (Spans::from(span), None);
        for (&round_trip, spans) in &self.0 {
            if left.and(spans).start() != NEVER {
                (left, longest) = (left.minus(spans), Some(round_trip));
            }
        }
        longest
    }
}

/// When an origin ran, and one of its time servers told it the truth or, with none, its clock was right.
fn knows_the_time(swarm: &Swarm, origin: PeerIndex) -> Spans {
    let (plan, Some(peer)) = (swarm.plan, swarm.peers.get(&origin)) else {
        return Spans::default();
    };
    if !plan.time_service {
        return peer.life.running.minus(&peer.life.clock_beyond(plan.max_skew_us as Time));
    }
    let spans = plan.time_faults.iter().map(|fault| fault.span_us());
    let mut edges = Vec::from_iter(spans.flat_map(|(from, until)| [Some(from), until]).flatten());
    edges.extend([0, NEVER as u64]);
    edges.sort_unstable();
    let fails = |pair: &&[u64]| {
        (0..TIME_SERVERS).all(|server| plan.time_server_error(origin, server, pair[0]) != Some(0))
    };
    let failing = edges.windows(2).filter(fails).map(|it| Span::new(it[0] as Time, it[1] as Time));
    peer.life.running.minus(&failing.collect())
}

/// How far from the true time a time source may be that counts as true.
fn source_error(swarm: &Swarm) -> Time {
    if swarm.plan.time_service {
        return TIME_SERVER_ERROR_MS as Time * 1000;
    }
    let origins = swarm.plan.origins().filter_map(|origin| swarm.peers.get(&origin));
    origins
        .map(|it| it.life.largest_error_within(swarm.plan.max_skew_us as Time))
        .max()
        .unwrap_or(0)
}

/// Each error that the peer's clock had with its corrections, and when.
fn protocol_errors(peer: &PeerSummary) -> Vec<(Span, i64)> {
    let corrections = Vec::from_iter([(DAWN, 0)].iter().chain(&peer.conduct.corrections).copied());
    let ends = corrections.iter().skip(1).map(|&(time, _)| time).chain([NEVER]);
    let mut errors = Vec::new();
    for (&(from, by_us), until) in corrections.iter().zip(ends) {
        for (span, error_us) in peer.life.clock_errors() {
            let both = Span::new(span.from.max(from), span.until.min(until));
            errors.extend((both.len() > 0).then_some((both, error_us.saturating_add(by_us))));
        }
    }
    errors
}

fn when(errors: &[(Span, i64)], holds: impl Fn(i64) -> bool) -> Spans {
    errors.iter().filter(|&&(_, error)| holds(error)).map(|&(span, _)| span).collect()
}

struct Case<'a> {
    swarm: &'a Swarm<'a>,
    index: PeerIndex,
    peer: &'a PeerSummary,
    errors: Vec<(Span, i64)>,
    wrong: Spans,
    /// The allowed skew, and the time source's error.
    tolerance: Time,
    /// When it was unrefused, and had a findable path to an origin that knew the time.
    findable: Spans,
    ways: Ways,
}

impl Case<'_> {
    /// To the true time and back, during `span`. With no path then, it is that of the earlier stamps.
    fn round_trip(&self, span: Span) -> Time {
        let earlier =
            || self.ways.round_trip(Span::new(self.peer.life.running.start(), span.until));
        let to_servers =
            Time::from(self.swarm.plan.time_service) * TIME_SERVER_ROUND_TRIP_US as Time;
        self.ways.round_trip(span).or_else(earlier).unwrap_or(0) + to_servers
    }

    /// How long the peer may take to notice a change.
    fn grace(&self, span: Span) -> Time {
        self.swarm.key_interval() + self.round_trip(span)
    }

    /// No measurement over the network could tell a smaller error from one that must be served.
    fn measurable(&self, span: Span) -> Time {
        self.tolerance + self.round_trip(span)
    }

    fn judge_wrong_clock(&self, shown: &Spans, clocks: &mut Clocks, out: &mut Breaches) {
        clocks.peers_wrong += u64::from(self.wrong.iter().next().is_some());
        let unrefused = self.wrong.and(&self.peer.life.running).minus(&self.peer.conduct.refusals);
        let knowable = self.findable.or(shown);
        for stretch in unrefused.iter() {
            let (grace, measurable) = (self.grace(stretch), self.measurable(stretch));
            let surely_wrong = when(&self.errors, |error| error.abs() > measurable);
            let due = surely_wrong.and(&knowable);
            let longest = |spans: &Spans| spans.within(stretch).map(Span::len).max().unwrap_or(0);
            clocks.refusal_delay_max_s = clocks.refusal_delay_max_s.max(seconds(longest(&due)));
            for span in due.within(stretch).filter(|span| span.len() > grace) {
                let did = if self.is_origin() { "undoubted" } else { "unrefused" };
                let what = format!("went {did} with a wrong clock {}", lasted(span, grace));
                out.add(Promise::WrongClockIsRefused, self.index, span.from + grace, what);
            }
            if stretch.len() > grace && longest(&due) <= grace {
                let cases = match longest(&surely_wrong) > grace {
                    true => &mut clocks.no_true_time,
                    false => &mut clocks.too_close,
                };
                let peer = self.swarm.plan.peers[self.index].name.clone();
                let (from_s, for_s) = (seconds(stretch.from), seconds(stretch.len()));
                cases.push(Unrefused { peer, from_s, for_s });
            }
        }
    }

    fn judge_refusals(&self, clocks: &mut Clocks, out: &mut Breaches) {
        let needless = self.ways.ever().and(&self.peer.life.running).minus(&self.wrong);
        let did = if self.is_origin() { "doubted" } else { "refused" };
        for &from in &self.peer.conduct.refused_at {
            clocks.refusals += u64::from(!self.is_origin());
            if !self.was_wrong_by(from) {
                let what = format!("was {did} though its clock was within the allowed skew");
                out.add(Promise::RightClockIsServed, self.index, from, what);
            }
        }
        for refusal in self.peer.conduct.refusals.iter() {
            let grace = self.grace(refusal);
            for span in needless.within(refusal).filter(|span| span.len() > grace) {
                let what = format!("stayed {did} with a right clock {}", lasted(span, grace));
                out.add(Promise::RefusalEnds, self.index, span.from + grace, what);
            }
        }
    }

    /// Whether the clock was wrong within the grace before a refusal. The correction that follows the
    /// refusal, perhaps in the same instant, is no reason for it.
    fn was_wrong_by(&self, refused_at: Time) -> bool {
        let is_before =
            |&&(time, by_us): &&(Time, i64)| time < refused_at || (time, by_us) == (refused_at, 0);
        let by_us = self.peer.conduct.corrections.iter().rfind(is_before).map_or(0, |it| it.1);
        let is_wrong_then = |(span, error_us): (Span, i64)| {
            span.contains(refused_at)
                && !self.swarm.plan.clock_in_bounds(error_us.saturating_add(by_us))
        };
        let grace = self.grace(Span::new(refused_at - self.swarm.key_interval(), refused_at));
        self.wrong.total_within(Span::new(refused_at - grace, refused_at)) > 0
            || self.peer.life.clock_errors().any(is_wrong_then)
    }

    /// When the stamps and keys that the peer had received showed its error, path or no path.
    ///
    /// A process that accepts a key has a stamp, and had the true time if it had been linked to it for the
    /// grace. That shows a clock to be behind until the next freeze, and ahead until the next step too.
    /// Across a freeze, the count of later keys of that chain shows the time that was lost.
    fn shown(&self, knows: &BTreeMap<PeerIndex, Spans>) -> Spans {
        let (life, interval) = (&self.peer.life, self.swarm.key_interval());
        let (mut shown, mut anchors) = (Vec::new(), BTreeMap::new());
        for &(time, (chain, index)) in &self.peer.conduct.keys_accepted {
            let Some(process) = life.process_at(time) else { continue };
            let Some(&(steady, error)) = self.errors.iter().find(|it| it.0.contains(time)) else {
                continue;
            };
            let so_far = Span::new(process.span.from, time);
            let (grace, measurable) = (self.grace(so_far), self.measurable(so_far));
            let end = process.span.until.min(self.swarm.end);
            let unchanged = Span::new(time, steady.until.min(end));
            if let Some(&(then, earlier)) = anchors.get(&(process.span.from, chain)) {
                let counted = (Time::from(index) - Time::from(earlier) - 1) * interval;
                let least_passed = counted - counted / DRIFT_DIVISOR - grace;
                let drift = unchanged.len() / DRIFT_DIVISOR;
                if least_passed - (time - then) - error > measurable + drift {
                    shown.push(unchanged);
                }
            }
            let origin = knows.values().nth(chain.origin.into());
            let held = |spans: &Spans| spans.lasts_from(time - grace) > time;
            if !held(&self.findable) || !origin.is_some_and(held) {
                continue;
            }
            anchors.insert((process.span.from, chain), (time, index));
            let frozen_at = life.frozen.within(Span::new(time, end)).next().map(|it| it.from);
            let unfrozen = Span::new(time, frozen_at.unwrap_or(end));
            let limit = measurable + unfrozen.len() / DRIFT_DIVISOR;
            shown.extend(when(&self.errors, |error| error < -limit).within(unfrozen));
            shown.extend((error > limit && steady.from <= time - grace).then_some(unchanged));
        }
        shown.into_iter().collect()
    }

    fn is_origin(&self) -> bool {
        self.swarm.plan.peers[self.index].role == Role::Origin
    }
}

fn lasted(span: Span, grace: Time) -> String {
    format!("for {} s; {} s are allowed", seconds(span.len()), seconds(grace))
}
