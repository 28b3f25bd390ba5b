//! Promise 8: silence is never taken for "not withdrawn", nor an old ledger for the latest.
//!
//! All of it rests on what the harness saw go into a process and come out, and none on a peer's word
//! for what it had heard. A host is *in reach* while it runs and no cut lies between.

use patchswarm_scenario::timeline::{Act, Ending, Seen};
use patchswarm_scenario::{Effect, PeerIndex, Role, micros};

use super::Swarm;
use crate::Promise;
use crate::figures::Withdrawal;
use crate::life::Life;
use crate::spans::{DAWN, NEVER, SECOND, Span, Spans, Time, seconds};
use crate::summary::PeerSummary;
use crate::violation::Breaches;

/// A confirmation is fresh for as long as it can take to hear out three dead origins on the slowest line.
pub(super) const FRESH: Time = 20 * SECOND;

/// A host that comes into reach may be taken for absent for this long, by dials that have just failed.
/// So many key intervals, and so much more.
const RETURN: (Time, Time) = (2, 8 * SECOND);

/// How long a confirmation may stand for a save, and one origin's word for what another knew.
const ECHO: (Time, Time) = (2, SECOND);

/// An origin that was running already has this long to learn what a host in its reach knows.
const CATCHING_UP: (Time, Time) = (4, 10 * SECOND);

/// An origin has this long to sync what it has read from its source.
const TAKING: Time = SECOND;

/// A neighbour whose link lasts for the first of these must have heard by the second.
const PASSING_ON: (Time, Time) = (SECOND, 5 * SECOND);

/// A player must have ended this long after it heard.
const LEAVING: Time = 10 * SECOND;

/// A server that has known for the first of these, with nothing happening to any origin, makes no more
/// than one call to each in the second.
const QUIET: (Time, Time) = (60 * SECOND, 5 * SECOND);

/// A commit may wait this long, with an origin in reach.
const PATIENCE: Time = 60 * SECOND;

pub(crate) fn judge(swarm: &Swarm, out: &mut Breaches) -> Withdrawal {
    let mut figures = Withdrawal::default();
    let origins: Vec<_> = (swarm.plan.origins())
        .filter_map(|origin| Some((origin, &swarm.peers.get(&origin)?.life)))
        .collect();
    let mut later = (1..).zip(swarm.plan.later_ledgers());
    let end = later
        .find(|(_, it)| matches!(it.effect, Effect::Replaces | Effect::Withdraws))
        .map(|(number, _)| number);
    let replacements = swarm.plan.changes.iter().filter(|it| it.replaces);
    let replacements =
        replacements.map(|it| it.at_s).chain(swarm.plan.hotfixes.iter().map(|it| it.at_s));
    let replaced_at = replacements.map(|at_s| micros(at_s) as Time).min().unwrap_or(NEVER);
    let release = Release { first_ledger_against: end.unwrap_or(u32::MAX), replaced_at };
    for (index, peer) in swarm.honest().filter(|(_, peer)| !peer.life.seen.is_empty()) {
        let life = &peer.life;
        figures.peers_heard += u64::from(life.times_of(Seen::Heard).next().is_some());
        figures.origins_confirmed += u64::from(life.times_of(Seen::Synced).next().is_some());
        let mut case =
            Case { swarm, origins: &origins, release, index, life, figures: &mut figures, out };
        case.judge_questions();
        for heard in life.times_of(Seen::Heard) {
            case.judge_passing_on(peer, heard);
            case.judge_quiet(heard);
        }
    }
    figures
}

/// What the ledgers do to the launch's release.
#[derive(Clone, Copy)]
struct Release {
    /// From this number on, each ledger withdraws or replaces it.
    first_ledger_against: u32,
    replaced_at: Time,
}

/// One honest peer.
struct Case<'a> {
    swarm: &'a Swarm<'a>,
    origins: &'a [(PeerIndex, &'a Life)],
    release: Release,
    index: PeerIndex,
    life: &'a Life,
    figures: &'a mut Withdrawal,
    out: &'a mut Breaches,
}

/// A confirmation that a process was handed.
#[derive(Clone, Copy)]
struct Confirmation {
    /// `None` for the store.
    origin: Option<PeerIndex>,
    ledger: Option<u32>,
    asked: Time,
}

impl Case<'_> {
    fn judge_questions(&mut self) {
        let (mut question, mut confirmations) = (None, Vec::new());
        for (place, &(time, seen)) in self.life.seen.iter().enumerate() {
            match seen {
                Seen::Question(act) => {
                    question = Some((act, time));
                    self.figures.commits_asked += u64::from(act == Act::Commit);
                    if act == Act::Commit {
                        self.judge_waiting(time);
                    }
                }
                Seen::Confirmation { origin, ledger, age_us } => {
                    let asked = time - age_us as Time;
                    confirmations.push(Confirmation { origin, ledger, asked });
                    if let Some(origin) = origin {
                        self.judge_confirmation(origin, ledger, Span::new(asked, time));
                    }
                }
                Seen::Receipt(_) => self.figures.receipts += 1,
                Seen::Did(act) => {
                    let since = started(self.life, time);
                    let asked = question.take().filter(|&(it, at)| it == act && at >= since);
                    let hearing = Span::new(asked.map_or(time, |it| it.1), time);
                    self.judge_act(act, place, hearing, &confirmations);
                }
                Seen::Spoke => {
                    let what = "went on talking after it had heard of the withdrawal";
                    self.out.add(Promise::FallsQuiet, self.index, time, what.into());
                }
                Seen::Heard | Seen::Synced | Seen::Dialled => {}
                Seen::ReadSource(_) | Seen::Holds(_) => {}
            }
        }
    }

    /// 8a, 8c and 8d. The `hearing` lasts from the question to the act, which has this `place` in the record.
    fn judge_act(&mut self, act: Act, place: usize, hearing: Span, confirmations: &[Confirmation]) {
        let (life, time) = (self.life, hearing.until);
        let did = if act == Act::Save { "saved" } else { "changed its game" };
        if self.swarm.plan.true_withdrawals().any(|it| micros(it.at_s) as Time <= time) {
            let Withdrawal { saves_unaware, commits_unaware, .. } = self.figures;
            *(if act == Act::Save { saves_unaware } else { commits_unaware }) += 1;
        }
        if life.knew_at(place) {
            let what = format!("{did} after it had heard of the withdrawal");
            return self.out.add(Promise::HeedsAWithdrawal, self.index, time, what);
        }
        if act == Act::Commit {
            let held = match place.checked_sub(1).map(|it| life.seen[it].1) {
                Some(Seen::Holds(ledger)) => Some(ledger),
                _ => None,
            };
            self.judge_commit(hearing, held, confirmations);
        }
        let echo = self.time(ECHO);
        let oldest_nonce = hearing.from - if act == Act::Save { echo } else { 0 };
        let is_confirmed =
            confirmations.iter().any(|it| it.origin.is_some() && it.asked >= oldest_nonce);
        let in_reach = self.with_return(hearing);
        // Neither clock tells a process that it was frozen.
        if life.frozen.total_within(Span::new(in_reach.from.min(oldest_nonce - echo), time)) > 0 {
            return;
        }
        let known_since = if is_confirmed { oldest_nonce - echo } else { hearing.from };
        let forbids = |seen| {
            act == Act::Commit
                && matches!(seen, Seen::Holds(it) if it >= self.release.first_ledger_against)
        };
        let knew = |&&(origin, theirs): &&(PeerIndex, &Life)| {
            covers(&self.reach(self.index, origin, theirs), in_reach)
                && covers(&theirs.knows.or(&theirs.since(forbids)), Span::new(known_since, time))
        };
        let origin = self.origins.iter().find(knew).map(|&(it, _)| &self.swarm.plan.peers[it].name);
        let mirror = || self.mirror_that_knew(self.index, hearing).filter(|_| !is_confirmed);
        if let Some(name) = origin.or_else(mirror) {
            let what = format!("{did}, though {name} was in reach and knew better");
            self.out.add(Promise::HearsOut, self.index, time, what);
        }
    }

    /// 8a, for a commit under the ledger that is `held`. The store's confirmation is only for a player
    /// that reaches no origin.
    fn judge_commit(&mut self, hearing: Span, held: Option<u32>, confirmations: &[Confirmation]) {
        let time = hearing.until;
        let age = |asked| time - asked - self.life.frozen.total_within(Span::new(asked, time));
        let fresh =
            || confirmations.iter().filter(|it| it.asked >= hearing.from && age(it.asked) <= FRESH);
        let matching = || fresh().filter(|it| held.is_some() && it.ledger == held);
        self.figures.commits += 1;
        self.figures.commits_under_a_change += u64::from(held > Some(0));
        let reaches = |&(origin, theirs): &(PeerIndex, &Life)| {
            covers(&self.reach(self.index, origin, theirs), self.with_return(hearing))
        };
        let what = match () {
            () if fresh().next().is_none() => {
                "with no fresh confirmation that came after the question"
            }
            () if matching().next().is_none() => "on a confirmation of another ledger than its own",
            () if held >= Some(self.release.first_ledger_against) => {
                "to a release that its ledger had withdrawn or replaced"
            }
            () if matching().any(|it| it.origin.is_some()) => return,
            () if self.origins.iter().any(reaches) => {
                "on the store's confirmation, though an origin was in reach"
            }
            () => return self.figures.commits_by_store += 1,
        };
        let what = format!("changed its game {what}");
        self.out.add(Promise::CommitsOnlyIfConfirmed, self.index, time, what);
    }

    /// 8b. The origin signed at some moment of `exchange`, which lasts from our seal to its stamp.
    fn judge_confirmation(&mut self, origin: PeerIndex, ledger: Option<u32>, exchange: Span) {
        let breach =
            self.outdated(origin, ledger, exchange).or_else(|| self.withdrawn(origin, exchange));
        if let Some(what) = breach {
            self.out.add(Promise::ConfirmationIsTrue, origin, exchange.until, what);
        }
    }

    /// How the origin could not be sure of this `ledger`, if that is so.
    fn outdated(&self, origin: PeerIndex, ledger: Option<u32>, exchange: Span) -> Option<String> {
        let life = &self.swarm.peers[&origin].life;
        let has_read = life.since(|it| matches!(it, Seen::ReadSource(_)));
        let has_read_later =
            life.since(|it| matches!(it, Seen::ReadSource(read) if Some(read) > ledger));
        let had_given_receipt = life.seen.iter().any(|&(time, seen)| {
            time <= exchange.from && matches!(seen, Seen::Receipt(it) if Some(it) > ledger)
        });
        let since = |lead: Time| Span::new(exchange.from - lead, exchange.until);
        let (started, asking) = self.asking(life, exchange);
        let held_later = |&&(other, theirs): &&(PeerIndex, &Life)| {
            let holds = theirs.since(|it| matches!(it, Seen::Holds(held) if Some(held) > ledger));
            covers(&self.reach(origin, other, theirs).and(&holds), asking)
        };
        let could_ask = started <= exchange.from && covers(&life.awake, asking);
        let what = if has_read.total_within(Span::new(exchange.from, exchange.until + 1)) == 0 {
            "before it had read its source".into()
        } else if had_given_receipt {
            "after it had given a receipt for a later one".into()
        } else if covers(&has_read_later.and(&life.awake), since(TAKING)) {
            "after it had read a later one from its source".into()
        } else {
            let &(other, _) = self.origins.iter().find(held_later).filter(|_| could_ask)?;
            format!(
                "though {} was in reach and held a later one",
                self.swarm.plan.peers[other].name
            )
        };
        Some(format!("confirmed a ledger {what}"))
    }

    /// When the origin's process started, and the time for which it must have been asking others.
    fn asking(&self, life: &Life, exchange: Span) -> (Time, Span) {
        let started = started(life, exchange.until);
        (started, Span::new(started.max(exchange.from - self.time(CATCHING_UP)), exchange.until))
    }

    /// How the origin knew of the withdrawal, or could have, if that is so.
    fn withdrawn(&mut self, origin: PeerIndex, exchange: Span) -> Option<String> {
        let life = &self.swarm.peers[&origin].life;
        let (started, asking) = self.asking(life, exchange);
        let knew = |&&(other, theirs): &&(PeerIndex, &Life)| {
            covers(&self.reach(origin, other, theirs).and(&theirs.knows), asking)
        };
        let knower = || {
            let other =
                self.origins.iter().find(knew).map(|&(it, _)| &self.swarm.plan.peers[it].name);
            other.or_else(|| self.mirror_that_knew(origin, asking))
        };
        if covers(&life.knows, exchange) {
            Some("confirmed the release, though it had heard of the withdrawal".into())
        } else if let Some(name) =
            knower().filter(|_| started <= exchange.from && covers(&life.awake, asking))
        {
            Some(format!(
                "confirmed the release, though {name} was in reach and knew of the withdrawal"
            ))
        } else {
            let had_synced = life.times_of(Seen::Synced).any(|it| it <= exchange.from);
            self.figures.excused_nobody_to_ask += u64::from(had_synced);
            None
        }
    }

    /// 8g. No confirmation is owed once anybody has heard of a withdrawal, or another release has been
    /// promoted. Nor is one by an origin that has yet to reach its source.
    fn judge_waiting(&mut self, asked: Time) {
        let answered = self.life.times_of(Seen::Did(Act::Commit)).find(|&time| time >= asked);
        let ended = self.life.process_at(asked).map_or(asked, |it| it.span.until);
        let until = answered.unwrap_or(NEVER).min(ended).min(self.swarm.first_heard);
        let until = until.min(self.release.replaced_at);
        let waiting = self.life.awake.and(&Span::new(asked, until).into());
        for &(origin, theirs) in self.origins {
            let is_sure = theirs.since(|it| matches!(it, Seen::ReadSource(_)));
            let wait = self.reach(self.index, origin, theirs).and(&is_sure).and(&waiting).longest();
            if wait.len() > PATIENCE {
                let (name, took) = (&self.swarm.plan.peers[origin].name, seconds(wait.len()));
                let what = format!("waited {took} s for a confirmation, with {name} in reach");
                self.out.add(Promise::GetsItsConfirmation, self.index, wait.from + PATIENCE, what);
            }
        }
    }

    /// 8d, for those who reach no origin: a peer tells its neighbours.
    fn judge_passing_on(&mut self, peer: &PeerSummary, heard: Time) {
        let swarm = self.swarm;
        let (brief, due) = (Span::new(heard, heard + PASSING_ON.0), heard + PASSING_ON.1);
        let process = self.life.process_at(heard);
        let has_left = process.is_some_and(|it| {
            it.ending == Ending::WITHDRAWN && it.span.until <= self.life.awake.lasts_from(heard)
        });
        if !has_left && !covers(&self.life.awake, brief) {
            return;
        }
        let linked = peer
            .conduct
            .links
            .iter()
            .filter(|(_, links)| links.iter().any(|it| it.contains(heard)));
        for neighbour in linked.filter_map(|(&name, _)| swarm.honest_owner(name)) {
            let PeerSummary { life, conduct } = swarm.peers[&neighbour];
            let links = conduct.links.get(&self.life.names[0]).into_iter().flatten();
            let listening = life.running.minus(&swarm.cuts_between(self.index, neighbour));
            if covers(&links.copied().collect(), brief) && covers(&listening, Span::new(heard, due))
            {
                let name = &swarm.plan.peers[neighbour].name;
                let what = format!("did not tell its neighbour {name} of the withdrawal");
                self.out.add(Promise::HearsOut, self.index, due, what);
            }
        }
    }

    /// 8f. A server may call the origins, in case one has lost its disk, but ever less often.
    fn judge_quiet(&mut self, heard: Time) {
        let (life, plan) = (self.life, self.swarm.plan);
        let ended = life.process_at(heard).map_or(heard, |it| it.span.until);
        let stay = life.awake.and(&Span::new(heard, ended).into());
        if plan.peers[self.index].role == Role::Player {
            if let Some(span) = stay.iter().find(|span| span.len() > LEAVING) {
                let what = format!("stayed for {} s after the withdrawal", seconds(span.len()));
                self.out.add(Promise::FallsQuiet, self.index, span.from + LEAVING, what);
            }
            return;
        }
        let last_step = plan.steps.last().map_or(DAWN, |step| step.at_us as Time);
        let news = self.origins.iter().flat_map(|(_, theirs)| theirs.times_of(Seen::Heard));
        let calm = news.fold(last_step.max(heard), Time::max) + QUIET.0;
        let late = Span::new(calm, ended.min(self.swarm.end).max(calm));
        let calls = life.times_of(Seen::Dialled).filter(|&time| late.contains(time)).count();
        if calls > self.origins.len() * (1 + late.len() / QUIET.1) as usize {
            let what = format!(
                "made {calls} calls in {} s, long after the withdrawal",
                seconds(late.len())
            );
            self.out.add(Promise::FallsQuiet, self.index, late.from, what);
        }
    }

    /// When `caller` had this other peer in reach.
    fn reach(&self, caller: PeerIndex, other: PeerIndex, its_life: &Life) -> Spans {
        its_life.awake.minus(&self.swarm.cuts_between(caller, other))
    }

    /// An honest one that had the withdrawal, and that `caller` had in reach, all through `window`.
    fn mirror_that_knew(&self, caller: PeerIndex, window: Span) -> Option<&String> {
        let plan = self.swarm.plan;
        plan.upload_us().filter(|&uploaded| uploaded as Time <= window.from)?;
        let mut mirrors = (plan.peers.len()..).zip(&plan.mirrors).filter(|(_, it)| it.honest());
        let is_in_reach = |host| {
            self.swarm
                .cuts_between(caller, host)
                .total_within(Span::new(window.from, window.until + 1))
                == 0
        };
        mirrors.find(|&(host, _)| is_in_reach(host)).map(|(_, mirror)| &mirror.name)
    }

    /// The hearing, and as much of our process's life before it as a host needs to count as being back.
    fn with_return(&self, hearing: Span) -> Span {
        let from = (hearing.from - self.time(RETURN)).max(started(self.life, hearing.until));
        Span::new(from, hearing.until)
    }

    fn time(&self, (intervals, more): (Time, Time)) -> Time {
        intervals * self.swarm.key_interval() + more
    }
}

fn started(life: &Life, time: Time) -> Time {
    life.process_at(time).map_or(time, |process| process.span.from)
}

/// Both of its ends included.
fn covers(spans: &Spans, window: Span) -> bool {
    spans.lasts_from(window.from) > window.until
}
