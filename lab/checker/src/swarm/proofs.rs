//! A suspension rests on an origin's word, so the proof must come when it is needed: the edge of
//! promise 3b, and the lapses that 4b allows.

use std::collections::BTreeSet;

use patchswarm_scenario::{PeerIndex, Role};

use super::challenges::Challenges;
use super::islands::Company;
use super::network::{meet_directly, nobody, widest_path};
use super::{CULPRITS_PER_TASK, Swarm, judge_each};
use crate::figures::Proofs;
use crate::life::Life;
use crate::spans::{NEVER, Span, Spans, Time, seconds};
use crate::summary::{Expulsion, Name};
use crate::violation::Breaches;
use crate::{Promise, parallel};

/// The key intervals in which a challenged player must fetch a proof that is in reach.
const FETCH_INTERVALS: Time = 2;

/// Those in which an origin or a seeder must, unchallenged, and after which a suspension that was
/// challenged must lapse. No timer is exact, so it may lapse in the last of them.
const PATIENCE_INTERVALS: Time = 16;

/// About the size of a real proof. The simulator's are smaller, but it charges for real ones.
pub(super) const PROOF_BITS: f64 = 8.0 * 3072.0;

/// Peers whose culprits one thread lists. They are nearly the same for all.
const PEERS_PER_TASK: usize = 1024;

/// What honest peers did about one culprit.
struct Culprit<'a> {
    holders: Company<'a>,
    /// When any honest disk had the proof.
    on_disk: Spans,
    first_vouched: Time,
    first_suspended: Time,
}

/// One honest peer, and one culprit that somebody suspended.
struct Pair<'a> {
    peer: PeerIndex,
    life: &'a Life,
    name: Name,
    culprit: &'a Culprit<'a>,
    expulsion: &'a Expulsion,
}

/// When a peer verified a proof that it owed, against whom, and what that adds to its deadlines.
type Extension = (Time, Name, Time);

/// Judges one peer.
struct Judge<'a> {
    swarm: &'a Swarm<'a>,
    challenges: &'a Challenges,
    /// The honest peers, those with the fastest uplinks first.
    by_uplink: &'a [PeerIndex],
    time_error: Time,
    /// Once it has needed any.
    extensions: Option<Vec<Extension>>,
    report: Proofs,
    out: &'a mut Breaches,
}

pub(crate) fn judge(swarm: &Swarm, time_error: Time, out: &mut Breaches) -> Proofs {
    let (culprits, mut report) = (suspended(swarm), Proofs::default());
    let challenges = &Challenges::gather(swarm, &mut report, out);
    let mut by_uplink = Vec::from_iter(swarm.honest().map(|(peer, _)| peer));
    by_uplink.sort_by(|&a, &b| swarm.plan.peers[b].up_mbit.total_cmp(&swarm.plan.peers[a].up_mbit));
    let by_uplink = &by_uplink;
    let reports = judge_each(&swarm.honest, out, |&(peer, summary), out| {
        let (report, never) = (Proofs::default(), Expulsion::default());
        let mut judge =
            Judge { swarm, challenges, by_uplink, time_error, extensions: None, report, out };
        for &(name, ref culprit) in &culprits {
            let expulsion = summary.conduct.expulsions.get(name).unwrap_or(&never);
            let pair = Pair { peer, life: &summary.life, name, culprit, expulsion };
            judge.grounds(&pair);
            judge.fetching(&pair);
            judge.lapses(&pair);
        }
        judge.report
    });
    reports.iter().for_each(|more| report.add(more));
    report
}

/// The culprits that somebody suspended, in order.
fn suspended<'a>(swarm: &'a Swarm<'a>) -> Vec<(Name, Culprit<'a>)> {
    let names = parallel::map(&Vec::from_iter(swarm.honest.chunks(PEERS_PER_TASK)), |peers| {
        let all = peers.iter().flat_map(|(_, peer)| peer.conduct.expulsions.iter());
        let mut names = BTreeSet::new();
        names.extend(all.filter(|(_, it)| it.suspended.start() != NEVER).map(|(name, _)| name));
        names
    });
    let names = Vec::from_iter(BTreeSet::from_iter(names.into_iter().flatten()));
    let culprit = |(&name, expulsions): (&Name, Vec<(PeerIndex, &Expulsion)>)| {
        let each = || expulsions.iter();
        let by_origins = each().filter(|&&(peer, _)| swarm.plan.peers[peer].role == Role::Origin);
        let culprit = Culprit {
            holders: swarm.allowed.company(each().map(|&(peer, it)| (peer, it.held.clone()))),
            on_disk: each().flat_map(|(_, it)| it.held.iter()).collect(),
            first_vouched: by_origins.filter_map(|(_, it)| it.vouched).min().unwrap_or(NEVER),
            first_suspended: each().map(|(_, it)| it.suspended.start()).min().unwrap_or(NEVER),
        };
        (name, culprit)
    };
    let culprits = parallel::map(Vec::from_iter(names.chunks(CULPRITS_PER_TASK)), |names| {
        Vec::from_iter(names.iter().zip(swarm.expulsions_of(names)).map(culprit))
    });
    culprits.into_iter().flatten().collect()
}

impl Judge<'_> {
    /// An origin had the proof before the suspension began, and somebody has it at the end.
    fn grounds(&mut self, pair: &Pair) {
        let (suspended, culprit) = (&pair.expulsion.suspended, pair.culprit);
        if suspended.start() + self.time_error < culprit.first_vouched && suspended.start() != NEVER
        {
            self.breach(pair, suspended.start(), "before any origin had vouched for a proof");
        }
        let orphaned = suspended.minus(&culprit.on_disk).and(&pair.life.running);
        self.report.last_copy_erased +=
            u64::from(orphaned.iter().any(|it| it.len() > self.time_error));
        if orphaned.contains(self.swarm.end - 1) {
            self.breach(pair, self.swarm.end, "to the end, when no honest disk had the proof");
        }
    }

    fn fetching(&mut self, pair: &Pair) {
        let is_player = self.swarm.plan.peers[pair.peer].role == Role::Player;
        let (owed, intervals) = match is_player {
            true => (self.challenged(pair), FETCH_INTERVALS),
            false => (Span::new(pair.culprit.first_suspended, NEVER).into(), PATIENCE_INTERVALS),
        };
        for wait in self.waits(pair, &owed).iter() {
            let longest = match is_player {
                true => &mut self.report.player_wait_max_intervals,
                false => &mut self.report.source_wait_max_intervals,
            };
            *longest = longest.max(self.swarm.in_intervals(wait.len()));
            let deadline = self.deadline(pair, owed.start(), wait, intervals);
            if wait.until > deadline {
                let (who, took) = (self.swarm.label(pair.name), seconds(wait.len()));
                let what = format!("left the proof against {who} unfetched for {took} s, in reach");
                self.out.add(Promise::ExpulsionHasProof, pair.peer, deadline, what);
            }
        }
    }

    /// A challenged suspension must lapse in time, and no other may.
    fn lapses(&mut self, pair: &Pair) {
        let (life, interval) = (pair.life, self.swarm.key_interval());
        // A peer that was stopped can tell for how long only by its wall clock.
        let steps = |span: Span| match life.running.lasts_from(span.from) < span.until {
            true => life.clock_steps(span),
            false => (0, 0),
        };
        for challenge in self.sure_challenges(pair) {
            let lasting = pair.expulsion.suspended.and(&life.keeps(challenge));
            let Some(last) = lasting.and(&life.running.after(interval / 2)).iter().last() else {
                continue;
            };
            let whole = Span::new(challenge, last.until);
            let by_its_clock = Span::new(challenge + steps(whole).0, last.until);
            let deadline = self.deadline(pair, challenge, by_its_clock, PATIENCE_INTERVALS);
            if last.until > deadline {
                self.breach(pair, deadline, "for too long after a challenge, with no proof");
            }
        }
        for &reprieve in &pair.expulsion.reprieves {
            self.report.lapses += 1;
            // The peer may have known of the suspension a little before its record did.
            let suspended = pair.expulsion.suspended.start() - interval;
            let is_ripe = |&challenge: &Time| {
                let waited = Span::new(challenge, reprieve);
                (challenge >= suspended && life.keeps(challenge).contains(reprieve))
                    && waited.len() + steps(waited).1 >= (PATIENCE_INTERVALS - 1) * interval
            };
            let owed = self.challenged(pair).and(&Span::new(suspended, reprieve).into());
            let why = if !self.challenges.of(pair.peer, pair.name).iter().any(is_ripe) {
                "early, or unchallenged"
            } else if (self.waits(pair, &owed).iter())
                .any(|wait| wait.until > self.deadline(pair, owed.start(), wait, FETCH_INTERVALS))
            {
                "though a proof had been in reach"
            } else {
                continue;
            };
            let what = format!("let its suspension of {} lapse {why}", self.swarm.label(pair.name));
            self.out.add(Promise::StaysExpelled, pair.peer, reprieve, what);
        }
    }

    /// The challenges that found a suspension, and that the peer had the time to hear and write
    /// down. One that comes while an earlier one stands adds nothing.
    fn sure_challenges(&self, pair: &Pair) -> Vec<Time> {
        let mut sure: Vec<Time> = Vec::new();
        for &time in self.challenges.of(pair.peer, pair.name) {
            let heard = time + self.swarm.key_interval() / 2;
            if pair.expulsion.suspended.lasts_from(time - self.time_error) > time
                && pair.life.running.lasts_from(time) >= heard.min(self.swarm.end)
                && !sure.iter().any(|&earlier| pair.life.keeps(earlier).contains(time))
            {
                sure.push(time);
            }
        }
        sure
    }

    /// When the peer's disk knew of a challenge.
    fn challenged(&self, pair: &Pair) -> Spans {
        let each = self.sure_challenges(pair).into_iter().map(|time| pair.life.keeps(time));
        each.fold(Spans::default(), |all, kept| all.or(&kept))
    }

    /// When the peer owed the proof, lacked it, and was linked to a holder.
    fn waits(&self, pair: &Pair, owed: &Spans) -> Spans {
        match owed.minus(&pair.expulsion.with_proof()) {
            lacking if lacking.start() == NEVER => lacking,
            lacking => lacking.and(&pair.culprit.holders.linked(pair.peer)),
        }
    }

    /// So many key intervals into `wait`, and later for each other owed proof that the peer has
    /// verified `since` it began to await this one. Only as much is added as `wait` needs.
    fn deadline(&mut self, pair: &Pair, since: Time, wait: Span, intervals: Time) -> Time {
        let plain = wait.from + intervals * self.swarm.key_interval();
        if wait.until <= plain {
            return plain;
        }
        if self.extensions.is_none() {
            self.extensions = Some(self.extensions_of(pair.peer));
        }
        let mut deadline = plain;
        for &(verified, name, extension) in self.extensions.iter().flatten() {
            if name != pair.name && (since..deadline).contains(&verified) {
                deadline += extension;
            }
        }
        let used = self.swarm.in_intervals(deadline.min(wait.until) - plain);
        self.report.extension_max_intervals = self.report.extension_max_intervals.max(used);
        self.report.extensions += u64::from(deadline > plain);
        deadline
    }

    fn extensions_of(&self, peer: PeerIndex) -> Vec<Extension> {
        let (swarm, plan) = (self.swarm, self.swarm.plan);
        let mut all = Vec::new();
        for (name, expulsion) in swarm.peers[&peer].conduct.expulsions.iter() {
            for time in expulsion.with_proof().iter().map(|span| span.from) {
                let is_owed = plan.peers[peer].role != Role::Player
                    || self.challenges.of(peer, name).first().is_some_and(|&first| first <= time);
                if !is_owed {
                    continue;
                }
                let mbit = self.widest_path_to_holder(peer, name, time);
                all.extend(mbit.map(|mbit| (time, name, (2.0 * PROOF_BITS / mbit) as Time)));
            }
        }
        all.sort_unstable();
        all
    }

    /// In Mbit/s. No path is wider than a direct one from the holder with the fastest uplink.
    fn widest_path_to_holder(&self, peer: PeerIndex, name: Name, time: Time) -> Option<f64> {
        let (swarm, plan) = (self.swarm, self.swarm.plan);
        let is_present = |&it: &PeerIndex| swarm.present[it].contains(time);
        let holders = self.by_uplink.iter().copied().filter(is_present).filter(|&other| {
            let expulsion = swarm.peers[&other].conduct.expulsions.get(name);
            other != peer && expulsion.is_some_and(|it| it.held.contains(time))
        });
        let search = || {
            let (mut present, mut senders) = (nobody(plan), nobody(plan));
            present.extend((0..plan.peers.len()).filter(is_present));
            senders.extend(holders.clone());
            widest_path(plan, time, &present, &senders, peer)
        };
        let fastest = holders.clone().next()?;
        if !meet_directly(plan, time, [fastest, peer]) {
            return search();
        }
        let mbit = Some(plan.peers[fastest].up_mbit.min(plan.peers[peer].down_mbit));
        debug_assert_eq!(mbit, search());
        mbit
    }

    fn breach(&mut self, pair: &Pair, time: Time, how: &str) {
        let what = format!("suspended {} {how}", self.swarm.label(pair.name));
        self.out.add(Promise::ExpulsionHasProof, pair.peer, time, what);
    }
}
