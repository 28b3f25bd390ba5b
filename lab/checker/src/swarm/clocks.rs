//! Compares refusals with the clocks' true errors: promises 5e to 5g.
//!
//! Origins are never refused. They are judged by when they doubt their clocks, and by what their
//! clocks do to others.

use std::collections::BTreeMap;

use patchswarm_scenario::{PeerIndex, Role};

use super::Swarm;
use super::doubts::{self, Doubts};
use crate::Promise;
use crate::figures::Clocks;
use crate::spans::{Span, Spans, Time, seconds};
use crate::summary::PeerSummary;
use crate::violation::Breaches;

/// For how many key intervals a clock's word may count after it was last given.
const ECHO_INTERVALS: Time = 2;

pub(crate) fn judge(swarm: &Swarm, out: &mut Breaches) -> Clocks {
    let (plan, skew) = (swarm.plan, swarm.plan.max_skew_us as Time);
    let origins = || plan.origins().filter_map(|origin| swarm.peers.get(&origin));
    let origin_error = origins().map(|o| o.life.largest_error_within(skew)).max().unwrap_or(0);
    let origin_classes: Vec<_> = plan.origins().map(|origin| swarm.reach.class(origin)).collect();
    // The slowest path in the plan, with a full queue each way.
    let rtt_ms = plan.links.iter().map(|link| link.rtt_ms).fold(0.0, f64::max);
    let hop = (rtt_ms * 1e3) as Time + 2 * plan.buffer_us as Time;
    let echo = ECHO_INTERVALS * swarm.key_interval();

    let near_true_time = swarm.near_origin(|origin| running_within(swarm, origin, skew));
    let near_exact_time = swarm.near_origin(|origin| running_within(swarm, origin, 0));
    let doubts: BTreeMap<_, _> =
        plan.origins().map(|o| (o, doubts::judge(swarm, o, (hop, echo), out))).collect();
    // A doubt lets clocks pass only on the side of those who raised it.
    let [firm_on_fast, firm_on_slow] = [0, 1].map(|side| {
        swarm.near_origin(|o| running_within(swarm, o, skew).minus(&doubts[&o].warranted[side]))
    });
    let near_shown_wrong = swarm.near_origin(|origin| doubts[&origin].shown_wrong.clone());
    let misleading = |limit| misleading(swarm, &doubts, limit, echo);
    let (origin_wrong, origin_inexact) = (misleading(skew), misleading(0));
    let overdue = doubts.values().fold(Spans::default(), |all, origin| all.or(&origin.overdue));

    let right_origins = plan.origins().map(|origin| (origin, running_within(swarm, origin, skew)));
    let right_origins = swarm.findable.company(right_origins);

    let excused_origin_unaware = doubts.values().map(|origin| origin.unaware).sum();
    let excused_sent_in_doubt = origins().map(|origin| origin.conduct.sent_in_doubt).sum();
    let mut clocks = Clocks { excused_origin_unaware, excused_sent_in_doubt, ..Clocks::default() };
    for (index, peer) in swarm.honest().filter(|&(i, _)| plan.peers[i].role != Role::Origin) {
        let wrong = peer.life.clock_beyond(skew);
        if wrong.iter().chain(peer.conduct.refusals.iter()).next().is_none() {
            continue;
        }
        let class = swarm.reach.class(index);
        let round_trip = hop * Time::from(swarm.reach.most_hops(class, &origin_classes));
        let both_inexact = origin_inexact.and(&peer.life.clock_beyond(0));
        let misled = origin_wrong.or(&both_inexact);
        let fast = peer.life.clock_errors().filter(|&(_, error)| error > 0).map(|(span, _)| span);
        let fast: Spans = fast.collect();
        let told_firmly = firm_on_fast[class].and(&fast).or(&firm_on_slow[class].minus(&fast));
        let case = Case {
            index,
            peer,
            surely_wrong: peer.life.clock_beyond(skew + round_trip + origin_error),
            wrong,
            told: near_true_time[class].and(&peer.life.running),
            told_firmly: told_firmly.and(&peer.life.running),
            told_exactly: near_exact_time[class].and(&peer.life.running),
            findable: right_origins.linked(index),
            near_shown_wrong: near_shown_wrong[class].and(&peer.life.running),
            inexcusable: overdue.minus(&misled),
            misled,
            grace: swarm.key_interval() + round_trip,
            echo,
        };
        case.judge_wrong_clock(&mut clocks, out);
        case.judge_refusals(&mut clocks, out);
    }
    clocks
}

/// When an origin whose error exceeds `limit` could get a right clock refused without fault.
fn misleading(
    swarm: &Swarm,
    doubts: &BTreeMap<PeerIndex, Doubts>,
    limit: Time,
    echo: Time,
) -> Spans {
    let of_origins = doubts.iter().filter_map(|(origin, doubts)| {
        let life = &swarm.peers.get(origin)?.life;
        let unaware = life.clock_beyond(limit).and(&life.running).minus(&doubts.shown_wrong);
        Some(unaware.prolonged(echo).minus(&doubts.overdue))
    });
    of_origins.fold(Spans::default(), |all, spans| all.or(&spans))
}

struct Case<'a> {
    index: PeerIndex,
    peer: &'a PeerSummary,
    wrong: Spans,
    /// Wrong by more than any measurement over the network could be.
    surely_wrong: Spans,
    /// When it was running, and word of the true time could reach it...
    told: Spans,
    /// ...from an origin that was not outvoted from its side...
    told_firmly: Spans,
    /// ...or from one with no error at all.
    told_exactly: Spans,
    /// When a path to a right origin could be found. This only explains a breach, and excuses none.
    findable: Spans,
    /// When it could hear an origin that had to know that its own clock was wrong.
    near_shown_wrong: Spans,
    /// When an origin's error could make its right clock look wrong.
    misled: Spans,
    /// When only an origin that should have doubted itself could.
    inexcusable: Spans,
    /// How long it may take to notice a change.
    grace: Time,
    echo: Time,
}

impl Case<'_> {
    fn judge_wrong_clock(&self, clocks: &mut Clocks, out: &mut Breaches) {
        let refusals = &self.peer.conduct.refusals;
        clocks.peers_wrong += u64::from(self.wrong.iter().next().is_some());
        let overdue = |spans: Spans| spans.iter().filter(|s| s.len() > self.grace).count() as u64;
        let unrefused = self.wrong.and(&self.peer.life.running).minus(refusals);
        clocks.excused_too_close += overdue(unrefused.minus(&self.surely_wrong));
        clocks.excused_no_true_time += overdue(unrefused.minus(&self.told));
        clocks.excused_origin_outvoted +=
            overdue(unrefused.and(&self.told).minus(&self.told_firmly));

        for span in self.surely_wrong.and(&self.told_firmly).minus(refusals).iter() {
            clocks.refusal_delay_max_s = clocks.refusal_delay_max_s.max(seconds(span.len()));
            if span.len() > self.grace {
                let is_findable = self.findable.within(span).any(|part| part.len() > self.grace);
                let allowed = Span::new(span.from, span.from + self.grace);
                let why = match (is_findable, self.findable.total_within(allowed)) {
                    (_, 0) => ", and no path could be found in that time",
                    (false, _) => ", and no path could be found for that long",
                    (true, _) => "",
                };
                let what =
                    format!("went unrefused with a wrong clock {}{why}", lasted(span, self.grace));
                out.add(Promise::WrongClockIsRefused, self.index, span.from + self.grace, what);
            }
        }
    }

    fn judge_refusals(&self, clocks: &mut Clocks, out: &mut Breaches) {
        let no_cause = |spans: &Spans| spans.minus(&self.misled).minus(&self.wrong);
        let limits = [
            (no_cause(&self.told), self.grace, Promise::RefusalEnds),
            (self.told_exactly.minus(&self.wrong), self.grace + self.echo, Promise::RefusalEnds),
            (no_cause(&self.near_shown_wrong), self.grace, Promise::RightClockIsServed),
        ];
        for refusal in self.peer.conduct.refusals.iter() {
            clocks.refusals += 1;
            let before = Span::new(refusal.from - self.grace, refusal.from + 1);
            if self.wrong.total_within(before) == 0 {
                let inexcusable = self.inexcusable.lasts_from(refusal.from) > refusal.from;
                if inexcusable || self.misled.total_within(before) == 0 {
                    let what = "was refused though its clock was within the allowed skew";
                    out.add(Promise::RightClockIsServed, self.index, refusal.from, what.into());
                    continue;
                }
                clocks.excused_misled += 1;
            }
            for (needless, limit, promise) in &limits {
                for span in needless.within(refusal).filter(|span| span.len() > *limit) {
                    let what =
                        format!("stayed refused with a right clock {}", lasted(span, *limit));
                    out.add(*promise, self.index, span.from + limit, what);
                }
            }
        }
    }
}

fn lasted(span: Span, limit: Time) -> String {
    format!("for {} s; {} s are allowed", seconds(span.len()), seconds(limit))
}

fn running_within(swarm: &Swarm, peer: PeerIndex, error_us: Time) -> Spans {
    let life = swarm.peers.get(&peer).map(|peer| &peer.life);
    life.map(|life| life.running.minus(&life.clock_beyond(error_us))).unwrap_or_default()
}
