//! When an origin may doubt its own clock, and when it must: its part in promises 5e and 5f.
//!
//! The protocol's vote is held again, over the links that the origin recorded and the clocks that
//! the harness set. No record has the votes themselves, so each neighbour gets every vote that it
//! can have cast. A doubt is *warranted* if some choice of them gives one, and *due* if all do.

use patchswarm_scenario::PeerIndex;

use super::Swarm;
use crate::Promise;
use crate::life::Life;
use crate::spans::{NEVER, Span, Spans, Tally, Time, seconds};
use crate::summary::Name;
use crate::violation::Breaches;

/// An origin's own clock counts as this many neighbours'.
const OWN_VOTES: i32 = 2;

/// A vote compares two clocks that are each cut to whole milliseconds.
const ROUNDING: Time = 2000;

/// An origin asks its system this often whether its clock is synchronised. No vote counts once it is.
const TIME_SERVICE_LAG: Time = 1_000_000;

/// What one origin's neighbours should have made of its clock.
#[derive(Default)]
pub(super) struct Doubts {
    /// When it doubted its clock, and had reason to think the true time later, or earlier.
    pub(super) warranted: [Spans; 2],
    /// When its clock was wrong, and a doubt had been due for longer than the grace.
    pub(super) shown_wrong: Spans,
    /// The part of that in which it did not doubt.
    pub(super) overdue: Spans,
    /// The stretches, longer than the grace, in which its clock was wrong and no doubt came or was due.
    pub(super) unaware: u64,
}

/// `hop` is a round trip to a neighbour, and `echo` the time in which each says its word again.
pub(super) fn judge(
    swarm: &Swarm,
    origin: PeerIndex,
    (hop, echo): (Time, Time),
    out: &mut Breaches,
) -> Doubts {
    let Some(peer) = swarm.peers.get(&origin) else { return Doubts::default() };
    let (life, grace) = (&peer.life, swarm.key_interval() + hop);
    let poll = Poll { swarm, origin, life, hop, echo: echo + hop };
    let voters: Vec<_> = (peer.conduct.links.iter())
        .map(|(&name, links)| poll.voter(name, links.iter().copied().collect()))
        .collect();
    let doubted = peer.conduct.refusals.and(&life.running);
    let wrong = life.clock_beyond(swarm.plan.max_skew_us as Time).and(&life.running);
    let kept = match swarm.plan.time_service {
        true => life.running.minus(&life.clock_beyond(0).prolonged(TIME_SERVICE_LAG)),
        false => Spans::default(),
    };
    // It can see a step in its own clock, so it needs no votes to doubt one that is wrong.
    let warranted =
        may_doubt(&voters).map(|outvoted| doubted.and(&outvoted.minus(&kept).or(&wrong)));
    let due = wrong.and(&must_doubt(&voters));

    let mut forbid = |spans: Spans, promise, did: &str| {
        for span in spans.iter().filter(|span| span.len() > grace) {
            let (took, allowed) = (seconds(span.len()), seconds(grace));
            let what = format!("{did} for {took} s; {allowed} s are allowed");
            out.add(promise, origin, span.from + grace, what);
        }
    };
    let needless = doubted.minus(&warranted[0]).minus(&warranted[1]);
    forbid(needless, Promise::RightClockIsServed, "doubted its clock without being outvoted");
    let undoubted = due.minus(&doubted);
    let overdue = undoubted.after(grace);
    forbid(undoubted, Promise::WrongClockIsRefused, "trusted its wrong clock though outvoted");
    let unaware = wrong.minus(&due).minus(&doubted).after(grace).iter().count() as u64;
    Doubts { warranted, shown_wrong: due.after(grace), overdue, unaware }
}

/// When each vote may have been the one that the origin held for a neighbour.
struct Voter {
    linked: Spans,
    ahead: Spans,
    behind: Spans,
    agrees: Spans,
    /// None at all.
    silent: Spans,
    /// One that is more than the allowed skew from true time.
    wrong: Spans,
}

/// Those on one side are at least as many as the origin's own votes and those that agree with it.
fn may_doubt(voters: &[Voter]) -> [Spans; 2] {
    let outvoted = |side: fn(&Voter) -> &Spans| {
        let agrees = |v: &Voter| v.surely_voted().minus(&v.ahead).minus(&v.behind);
        Tally::of(voters.iter().map(|v| (side(v).clone(), agrees(v)))).lead_over(OWN_VOTES - 1)
    };
    [outvoted(|voter| &voter.ahead), outvoted(|voter| &voter.behind)]
}

/// Right clocks all lie to one side of a wrong one, and hold its median if they match all other votes.
fn must_doubt(voters: &[Voter]) -> Spans {
    let dissents = |voter: &Voter| voter.surely_voted().minus(&voter.agrees);
    let votes = voters.iter().map(|voter| {
        let right = dissents(voter).minus(&voter.wrong);
        let other = voter.linked.minus(&right);
        (right, other)
    });
    Tally::of(votes).lead_over(OWN_VOTES - 1)
}

impl Voter {
    fn surely_voted(&self) -> Spans {
        self.linked.minus(&self.silent)
    }

    /// One that may say anything, or nothing, at these times.
    fn unknown(linked: Spans, when: &Spans) -> Self {
        let any = || linked.and(when);
        let (ahead, behind, agrees, silent, wrong) = (any(), any(), any(), any(), any());
        Self { linked, ahead, behind, agrees, silent, wrong }
    }
}

struct Poll<'a> {
    swarm: &'a Swarm<'a>,
    origin: PeerIndex,
    life: &'a Life,
    hop: Time,
    echo: Time,
}

impl Poll<'_> {
    fn voter(&self, name: Name, linked: Spans) -> Voter {
        let Some(&index) = self.swarm.owners.get(&name) else {
            return Voter::unknown(linked.clone(), &linked);
        };
        let (planned, life) = (&self.swarm.plan.peers[index], &self.swarm.peers[&index].life);
        let audible = life
            .running
            .and(&self.life.running)
            .minus(&self.swarm.cuts_between(self.origin, index));
        // The time by which a word that is newer than `from` has surely come.
        let heard = |from: Time, wait: Time| {
            let long_enough = audible.within(Span::new(from, NEVER)).find(|s| s.len() >= wait);
            long_enough.map_or(NEVER, |span| span.from + wait)
        };

        // An attacker may say anything, and a word that sat out a pause or a cut may be of any age.
        let lying = planned.attack.map(|attack| Span::new(attack.from_us as Time, NEVER));
        let held_up = linked.iter().flat_map(|link| {
            let returns = audible.within(link).filter(move |span| span.from > link.from);
            returns
                .map(move |span| Span::new(span.from, heard(span.from, self.echo).min(link.until)))
        });
        let unknown = held_up.chain(lying).collect();
        let mut voter = Voter::unknown(linked, &unknown);
        let greeting =
            |link: Span| Span::new(link.from, heard(link.from, self.hop).min(link.until));
        voter.silent = voter.silent.or(&voter.linked.iter().map(greeting).collect());

        let skew = self.swarm.plan.max_skew_us as Time;
        for (set, error) in life.clock_errors() {
            let counts = Span::new(set.from, heard(set.until, self.echo));
            for (own_set, own_error) in self.life.clock_errors() {
                let both =
                    Span::new(counts.from.max(own_set.from), counts.until.min(own_set.until));
                let both: Spans = voter.linked.within(both).collect();
                // A vote ages on its way, so it can only make the neighbour look behind.
                let lead = error - own_error;
                let (least, most) = (lead - self.hop / 2 - ROUNDING, lead + ROUNDING);
                for (possible, spans) in [
                    (most > skew, &mut voter.ahead),
                    (least < -skew, &mut voter.behind),
                    (least <= skew && most >= -skew, &mut voter.agrees),
                    (error.abs() > skew, &mut voter.wrong),
                ] {
                    if possible {
                        *spans = spans.or(&both);
                    }
                }
            }
        }
        voter
    }
}
