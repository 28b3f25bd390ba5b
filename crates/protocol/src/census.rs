//! Counts the swarm by asking a random sample of it, at a cost that does not grow with its size.
//!
//! An origin's survey goes down the routes, as keys do. The peers that it picks answer, and the
//! answers go back the way that it came. Only the dashboard reads the result. A survey also brings
//! every peer the studio's least speed.
//!
//! An origin that restarts with an earlier clock numbers its surveys too low. Peers then send the
//! later one that they hold back up the routes, and the origin goes on from there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use patchswarm_trust::{Answer, PeerId, Signature, Standing, Survey, Ticket};
use serde::Serialize;

use crate::context::Context;
use crate::failures::Failures;
use crate::freshness::Routes;
use crate::wire::{Failure, Message, SEEDERS_ANSWERS_MAX};
use crate::{Fault, LinkId, Role, Settings, Time};

/// An origin aims for this many answers, which count the swarm to within a tenth, 19 times in 20.
const ANSWERS_WANTED: u32 = 400;

/// Answers go back by two ways, so that one hostile or dead forwarder loses none.
const ASKERS_MAX: usize = 2;

/// A survey is not repeated faster than this, however short the key interval.
const ROUND_MIN: Duration = Duration::from_secs(2);

/// A download is stalled once nothing has come for so many rounds.
const STALL_ROUNDS: u32 = 3;

/// What one survey found.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Census {
    /// When it was sent, by the origin's clock, or just after the last if that clock has gone back.
    pub at_ms: u64,
    /// How many peers each answer stands for.
    pub one_in: u32,
    /// More answered than there was room for, so the swarm is larger than this says.
    pub overflowed: bool,
    /// Each peer's own word, but only one for each ticket.
    pub answers: Vec<Standing>,
}

/// What an origin knows of the launch without asking.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Surroundings {
    /// The other origins that it hears from, by their places in the manifest.
    pub origins: BTreeSet<u8>,
    /// How many players have [lately](crate::FAILURE_LIFE) failed with each exit code, and not called since.
    pub failures: BTreeMap<u8, u32>,
    /// Whether its stamps confirm no release.
    pub withholds_yes: bool,
    /// Whether players are sent to an address that does not seem to lead here. Only a driver can tell.
    pub is_unreached: bool,
}

/// The bytes that a peer has ever received.
#[derive(Clone, Copy, Default)]
pub(crate) struct Intake {
    all: u64,
    from_servers: u64,
    from_mirrors: u64,
    latest_at: Time,
}

#[derive(Default)]
pub(crate) struct Surveys {
    /// The latest from each origin.
    rounds: BTreeMap<u8, Round>,
    /// The size of all the generations that we want.
    pub(crate) wanted_bytes: u64,
    pub(crate) intake: Intake,
    pub(crate) failures: Failures,
    /// Whether we are an origin that has been told to survey.
    pub(crate) asking: bool,
    /// The least speed that our surveys state, in kbit/s.
    pub(crate) least_kbit: u32,
    /// When it first had anyone to ask.
    company_since: Option<Time>,
    /// The latest number that the swarm has from us, in this run or an earlier one.
    issued_ms: u64,
    pub(crate) census: Option<Census>,
}

struct Round {
    survey: Survey,
    heard_at: Time,
    intake: Intake,
    /// Those who brought us the survey.
    askers: Vec<LinkId>,
    answers: BTreeMap<PeerId, Answer>,
    /// A neighbour has shown us a later survey, so some peers take this one for a replay.
    is_outdated: bool,
}

impl Surveys {
    pub(crate) fn new(settings: &Settings) -> Self {
        let layout = settings.manifest.layout();
        let wanted_bytes = settings.selection.as_ref().map_or(layout.size(), |selection| {
            selection.generations.iter().map(|&it| layout.file_len(it) as u64).sum()
        });
        Self { wanted_bytes, ..Self::default() }
    }

    /// At an origin, counts the answers halfway through a round, and asks again at its end.
    pub(crate) fn tick(
        &mut self,
        cx: &mut Context,
        routes: &Routes,
        shut_out: impl Fn(&PeerId) -> bool,
    ) {
        let Some(origin) = self.asking.then(|| cx.manifest.origin_index(&cx.id)).flatten() else {
            return;
        };
        self.failures.expire(cx.now);
        if let Some(round) = self.rounds.get(&origin) {
            let age = cx.now - round.heard_at;
            let counted = self.census.as_ref().is_some_and(|it| it.at_ms == round.survey.at_ms);
            if age >= round_time(cx) / 2 && !counted && !round.is_outdated {
                self.census = Some(round.count(shut_out));
            }
            if age < round_time(cx) {
                return;
            }
        } else if !self.may_begin(cx, routes) {
            return;
        }
        // An origin that has just started would otherwise ask everyone in a launch at its height.
        let others = self.rounds.values().filter(|round| !round.is_stale(cx));
        let floor = others.filter(|round| round.survey.origin != origin);
        let floor = floor.map(|round| round.survey.one_in / 2).max().unwrap_or(0);
        let one_in = self.census.as_ref().map_or(1, Census::next_one_in).max(floor);
        // Peers take a survey that is no later than the last for a replay.
        self.issued_ms = cx.wall_ms.max(self.issued_ms + 1);
        let (at_ms, least_kbit, signature) = (self.issued_ms, self.least_kbit, Signature([0; 64]));
        let survey = Survey { origin, at_ms, one_in, least_kbit, signature };
        self.begin(cx, routes, survey.signed(&cx.manifest, &cx.identity), routes.origins());
    }

    /// The highest least speed that an origin has lately stated, in bytes a second.
    pub(crate) fn least_speed(&self, cx: &Context) -> f64 {
        let recent = self.rounds.values().filter(|round| !round.is_stale(cx));
        f64::from(recent.map(|round| round.survey.least_kbit).max().unwrap_or(0)) * 125.0
    }

    /// Passes a new survey on. If it picks us, returns the part of our answer that is about traffic.
    pub(crate) fn asked(
        &mut self,
        cx: &mut Context,
        routes: &Routes,
        link: LinkId,
        survey: Survey,
    ) -> Option<Standing> {
        // Otherwise any neighbour that was quick could have our answers sent to it, and drop them.
        let from_above = routes.is_origin(link) || routes.suppliers(cx, None).contains(&link);
        if !from_above || cx.manifest.origin_index(&cx.id) == Some(survey.origin) {
            self.reminded(cx, link, survey);
            return None;
        }
        let mut since = (Time::ZERO, Intake::default());
        if let Some(round) = self.rounds.get_mut(&survey.origin) {
            if round.survey == survey {
                round.asked_by(cx, link);
                return None;
            }
            // Old surveys verify too, so replaying them must not keep the swarm answering.
            let newer = survey.at_ms > round.survey.at_ms || round.is_stale(cx);
            if !newer && survey.at_ms < round.survey.at_ms {
                cx.send(link, Message::Survey(round.survey.clone()));
            }
            if !newer || cx.now - round.heard_at < round_time(cx) / 2 {
                return None;
            }
            since = (round.heard_at, round.intake);
        }
        if survey.verify(&cx.manifest).is_err() {
            cx.blame(link, Fault::Forgery);
            return None;
        }
        let picked = survey.picks(&cx.id);
        self.begin(cx, routes, survey, Vec::new()).asked_by(cx, link);
        picked.then(|| self.intake.since(cx, since))
    }

    /// Only an origin can vouch that it has had this from the player itself.
    pub(crate) fn failed(&mut self, cx: &Context, voucher: Role, failure: &Failure) {
        if self.asking && voucher == Role::Origin {
            self.failures.add(cx.now, failure.peer, failure.code);
        }
    }

    /// Answers the latest survey from `origin`.
    pub(crate) fn answer(&mut self, cx: &mut Context, origin: u8, ticket: Ticket, own: Standing) {
        if let Some(round) = self.rounds.get_mut(&origin) {
            round.add(cx, round.survey.answer(&cx.manifest, &cx.identity, ticket, own));
        }
    }

    /// Every hop checks an answer, so a false one travels one link and takes nobody's room.
    pub(crate) fn answered(&mut self, cx: &mut Context, link: LinkId, answer: Answer) {
        let Some(round) = self.rounds.get_mut(&answer.origin) else { return };
        let wanted = round.survey.at_ms == answer.at_ms
            && round.answers.len() < answers_max(cx.role)
            && !round.answers.contains_key(&answer.peer);
        if wanted && round.survey.accepts(&cx.manifest, &answer) {
            round.add(cx, answer);
        } else if wanted {
            cx.blame(link, Fault::Forgery);
        }
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.rounds.values_mut().for_each(|round| round.askers.retain(|&asker| asker != link));
    }

    /// Takes a later survey than ours towards its origin. Only one in a round is passed on, or a
    /// child could have us spend our budget at our parents.
    fn reminded(&mut self, cx: &mut Context, link: LinkId, survey: Survey) {
        let is_own = cx.manifest.origin_index(&cx.id) == Some(survey.origin);
        let round = self.rounds.get_mut(&survey.origin);
        let is_news = match &round {
            _ if is_own => survey.at_ms > self.issued_ms,
            Some(round) => survey.at_ms > round.survey.at_ms && !round.is_outdated,
            None => false,
        };
        if !is_news {
            return;
        }
        if survey.verify(&cx.manifest).is_err() {
            return cx.blame(link, Fault::Forgery);
        }
        if is_own {
            self.issued_ms = survey.at_ms;
        }
        if let Some(round) = round {
            round.is_outdated = true;
            round.askers.iter().for_each(|&asker| cx.send(asker, Message::Survey(survey.clone())));
        }
    }

    /// Having nobody to ask yet is not the same as finding nobody. And other origins may know how
    /// large the swarm is, so they get the time to show it in a survey of their own.
    fn may_begin(&mut self, cx: &Context, routes: &Routes) -> bool {
        if routes.children(cx, None).is_empty() && routes.origins().is_empty() {
            return false;
        }
        let waited = cx.now - *self.company_since.get_or_insert(cx.now);
        cx.manifest.terms().origins.len() == 1
            || !self.rounds.is_empty()
            || waited > round_time(cx) * 3 / 2
    }

    fn begin(
        &mut self,
        cx: &mut Context,
        routes: &Routes,
        survey: Survey,
        also_to: Vec<LinkId>,
    ) -> &mut Round {
        for link in [routes.children(cx, None), also_to].concat() {
            cx.send(link, Message::Survey(survey.clone()));
        }
        self.rounds.remove(&survey.origin);
        self.rounds.entry(survey.origin).or_insert(Round {
            survey,
            heard_at: cx.now,
            intake: self.intake,
            askers: Vec::new(),
            answers: BTreeMap::new(),
            is_outdated: false,
        })
    }
}

impl Intake {
    pub(crate) fn count_block(&mut self, cx: &Context, generation: u32, is_from_a_server: bool) {
        let bytes = cx.manifest.layout().block_len_of(generation) as u64;
        self.all += bytes;
        self.from_servers += if is_from_a_server { bytes } else { 0 };
        self.latest_at = cx.now;
    }

    pub(crate) fn count_import(&mut self, cx: &Context, generation: u32) {
        let bytes = cx.manifest.layout().file_len(generation) as u64;
        self.all += bytes;
        self.from_mirrors += bytes;
        self.latest_at = cx.now;
    }

    fn since(&self, cx: &Context, (then, before): (Time, Self)) -> Standing {
        let bytes = self.all - before.all;
        let percent = |part: u64| ((part * 100 + bytes / 2) / bytes.max(1)) as u8;
        Standing {
            bytes_per_s: (bytes as f64 / (cx.now - then).max(round_time(cx)).as_secs_f64()) as u32,
            from_servers: percent(self.from_servers - before.from_servers),
            from_mirrors: percent(self.from_mirrors - before.from_mirrors),
            stalled: cx.now - self.latest_at > round_time(cx) * STALL_ROUNDS,
            ..Standing::default()
        }
    }
}

impl Round {
    fn count(&self, shut_out: impl Fn(&PeerId) -> bool) -> Census {
        let counted = self.answers.values().filter(|answer| !shut_out(&answer.peer));
        Census {
            at_ms: self.survey.at_ms,
            one_in: self.survey.one_in,
            overflowed: self.answers.len() >= answers_max(Role::Origin),
            answers: counted.map(|answer| answer.standing).collect(),
        }
    }

    fn is_stale(&self, cx: &Context) -> bool {
        cx.now - self.heard_at > round_time(cx) * 3
    }

    fn asked_by(&mut self, cx: &mut Context, link: LinkId) {
        if self.askers.len() < ASKERS_MAX && !self.askers.contains(&link) {
            self.askers.push(link);
            self.answers.values().for_each(|answer| send(cx, link, answer));
        }
    }

    fn add(&mut self, cx: &mut Context, answer: Answer) {
        self.askers.iter().for_each(|&link| send(cx, link, &answer));
        self.answers.insert(answer.peer, answer);
    }
}

impl Census {
    /// Falls slowly, since a survey that found few may only have been cut off.
    fn next_one_in(&self) -> u32 {
        let peers = (self.answers.len() as u32).saturating_mul(self.one_in);
        match self.overflowed {
            true => self.one_in.saturating_mul(16),
            false => peers.div_ceil(ANSWERS_WANTED).max(self.one_in / 4).max(1),
        }
    }
}

fn send(cx: &mut Context, link: LinkId, answer: &Answer) {
    cx.send(link, Message::Answer(Box::new(answer.clone())));
}

fn round_time(cx: &Context) -> Duration {
    (cx.interval * 2).max(ROUND_MIN)
}

/// For one survey. A player's 16, sent twice, hold up the slowest uplink for a tenth of a second.
/// A seeder has room for more than are wanted, so that the origin notices when it asks too many.
fn answers_max(role: Role) -> usize {
    match role {
        Role::Player => 16,
        Role::Seeder => SEEDERS_ANSWERS_MAX,
        Role::Origin => 1024,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_finds_its_size_from_either_side() {
        for (peers, mut one_in, rounds) in [(250_000, 1, 3), (20, 625, 5), (0, u32::MAX, 16)] {
            for _ in 0..rounds {
                let answers = ((peers / one_in) as usize).min(answers_max(Role::Origin));
                let overflowed = answers == answers_max(Role::Origin);
                let answers = vec![Standing::default(); answers];
                one_in = Census { at_ms: 0, one_in, overflowed, answers }.next_one_in();
            }
            assert_eq!(one_in, (peers / ANSWERS_WANTED).max(1));
        }
    }
}
