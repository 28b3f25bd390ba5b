//! How long each honest peer took to expel each injector: promises 4a and 4c.
//!
//! A *witness* is an honest peer that has shut the injector out, or that received a bad block and has a way
//! to judge it. A peer's clock runs while it is linked to any witness by a path that can be found,
//! the injector has a process, and the peer has not shut it out. No such stretch may be longer than
//! two key intervals. That one rule gives 4a, 4c and the restarts of 4f. The additions
//! to 4a and 4c are then tried on each stretch that is longer.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use patchswarm_scenario::timeline::Ending;
use patchswarm_scenario::{PeerIndex, Role};

use super::additions::Additions;
use super::islands::{Company, Islands};
use super::{CULPRITS_PER_TASK, Swarm, judge_each};
use crate::Promise;
use crate::figures::{Excuses, Injector, LatePair};
use crate::spans::{DAWN, NEVER, Span, Spans, Time, seconds};
use crate::summary::{Deed, Expulsion, Injection, Name, PeerSummary};
use crate::violation::Breaches;

/// Enough to reach an origin, as a rule.
const SHUT_OUTS_SHOWN: usize = 12;

/// Judges every key from which an honest peer received a bad block. The slowest come first.
pub(crate) fn judge(swarm: &Swarm, out: &mut Breaches) -> (Vec<Injector>, Excuses) {
    let judge = Judge::new(swarm, &swarm.findable, Rot::SpoilsAll);
    let but_for_rot = LazyLock::new(|| Judge::new(swarm, &swarm.findable, Rot::SpoilsNothing));
    let stricter = (swarm.allowed != swarm.findable)
        .then(|| Judge::new(swarm, &swarm.allowed, Rot::SpoilsAll));
    let mut excuses = Excuses::default();
    for (_, peer) in swarm.honest() {
        excuses.dropped_unchecked += peer.conduct.blocks.dropped_bad;
        excuses.not_served += peer.conduct.blocks.unserved_bad;
        excuses.block_rotted += peer.conduct.blocks.rotted_bad;
    }
    let cases = Vec::from_iter(gather(swarm));
    let additions = LazyLock::new(|| {
        let is_shut_out =
            |name| swarm.honest().any(|(_, it)| it.conduct.expulsions.get(name).is_some());
        let culprits = cases.iter().filter(|&&(name, _)| is_shut_out(name));
        Additions::new(swarm, culprits.map(|(name, case)| (case.first_bad(), *name)).collect())
    });
    let judge_one = |name: Name, case: &Case, out: &mut Breaches| {
        let mut excuses = Excuses::default();
        let waits = judge.waits(case);
        judge.count_excuses(case, || &but_for_rot, &mut excuses);
        judge.desertions(name, case, out);
        let mut injector = judge.injector(name, case, &waits);
        if waits.iter().any(|wait| wait.to_shut_out.len() > judge.limit) {
            injector.peers_late = judge.lateness(name, case, &waits, &additions, &mut excuses, out);
        }
        let by_any_path = stricter.iter().flat_map(|stricter| stricter.waits(case));
        for (strict, wait) in by_any_path.zip(&waits) {
            if strict.to_shut_out.len() > judge.limit && wait.to_shut_out.len() <= judge.limit {
                let pair = judge.late_pair(name, wait.peer, strict.to_shut_out, 0);
                excuses.no_findable_path.push(pair);
            }
        }
        (injector, excuses)
    };
    let judged = judge_each(&Vec::from_iter(cases.chunks(CULPRITS_PER_TASK)), out, |cases, out| {
        let expulsions = swarm.expulsions_of(&Vec::from_iter(cases.iter().map(|&(name, _)| name)));
        Vec::from_iter(cases.iter().zip(expulsions).map(|((name, seen), expulsions)| {
            judge_one(*name, &Case { expulsions, ..seen.clone() }, out)
        }))
    });
    let (mut injectors, excused): (Vec<_>, Vec<_>) = judged.into_iter().flatten().unzip();
    excused.into_iter().for_each(|more| excuses.add(more));
    injectors.sort_by(|a, b| b.worst_intervals.total_cmp(&a.worst_intervals));
    (injectors, excuses)
}

/// What honest peers saw of one injector.
#[derive(Clone, Default)]
struct Case<'a> {
    /// When it had a process.
    connected: Spans,
    bad_blocks: Vec<Deed>,
    failed_checks: Vec<Deed>,
    /// Its bad blocks that 4e does not excuse, and who received them, in order.
    injections: Vec<(&'a Injection, PeerIndex)>,
    /// In the peers' order.
    expulsions: Vec<(PeerIndex, &'a Expulsion)>,
}

/// All but the expulsions.
fn gather<'a>(swarm: &Swarm<'a>) -> BTreeMap<Name, Case<'a>> {
    let mut cases = BTreeMap::<Name, Case>::new();
    for (index, peer) in swarm.honest() {
        for (&name, dealings) in &peer.conduct.neighbours {
            // An honest sender of a bad block has broken 2b, and must still not be expelled.
            if let Some(time) = dealings.first_bad.filter(|_| swarm.honest_owner(name).is_none()) {
                let case = cases.entry(name).or_default();
                case.bad_blocks.push((time, index));
                case.failed_checks.extend(dealings.first_failed_check.map(|it| (it, index)));
            }
        }
    }
    for (index, peer) in swarm.honest() {
        for injection in &peer.conduct.injections {
            cases.entry(injection.from).and_modify(|c| c.injections.push((injection, index)));
        }
    }
    for (name, case) in &mut cases {
        case.injections.sort_unstable_by_key(|&(injection, peer)| (injection.time, peer));
        // Taking a new key is not disconnecting, so all its machine's processes count.
        case.connected = match swarm.owners.get(name) {
            Some(owner) => swarm.peers[owner].life.alive(),
            None => Span::new(DAWN, NEVER).into(),
        };
    }
    cases
}

impl Case<'_> {
    fn first_bad(&self) -> Time {
        self.bad_blocks.iter().min().map_or(0, |it| it.0)
    }

    /// When each peer that expelled it first did.
    fn proofs(&self) -> impl Iterator<Item = Time> {
        self.expulsions.iter().map(|(_, it)| it.held.start()).filter(|&time| time != NEVER)
    }

    fn expulsion_by(&self, peer: PeerIndex) -> Option<&Expulsion> {
        let at = self.expulsions.binary_search_by_key(&peer, |&(peer, _)| peer).ok()?;
        Some(self.expulsions[at].1)
    }
}

/// When a peer had the whole generation: from each time that it matched the manifest until one of `rots`.
fn holding(peer: &PeerSummary, generation: u32, rots: &[Time]) -> Spans {
    let times = peer.conduct.generations.get(&generation).into_iter().flatten();
    let rot = |since| rots.iter().copied().find(|&rot| rot >= since).unwrap_or(NEVER);
    let until = |since| Some(peer.life.process_at(since)?.span.until.min(rot(since)));
    times.filter_map(|&since| Some(Span::new(since, until(since)?))).collect()
}

/// The harness does not know which bytes it has rotted.
#[derive(Clone, Copy)]
enum Rot {
    SpoilsAll,
    SpoilsNothing,
}

impl Rot {
    fn times(self, peer: &PeerSummary) -> &[Time] {
        match self {
            Self::SpoilsAll => &peer.life.rots,
            Self::SpoilsNothing => &[],
        }
    }
}

/// The longest stretch for which one peer's clock ran.
struct Wait {
    peer: PeerIndex,
    to_shut_out: Span,
}

/// Times expulsions under one reading of "linked".
struct Judge<'a> {
    swarm: &'a Swarm<'a>,
    islands: &'a Islands,
    origins: Company<'a>,
    /// Those whose copies have not rotted.
    seeders: Company<'a>,
    /// The others that had each generation of which a bad block came, likewise.
    holders: BTreeMap<u32, Company<'a>>,
    limit: Time,
}

impl<'a> Judge<'a> {
    fn new(swarm: &'a Swarm<'a>, islands: &'a Islands, rot: Rot) -> Self {
        let sound = |role| {
            let peers =
                swarm.honest().filter(move |&(peer, _)| swarm.plan.peers[peer].role == role);
            islands.company(peers.map(move |(peer, summary)| {
                // An origin's keys do not rot.
                let rot = rot.times(summary).first().filter(|_| role != Role::Origin);
                (peer, Span::new(DAWN, rot.copied().unwrap_or(NEVER)).into())
            }))
        };
        let (origins, seeders) = (sound(Role::Origin), sound(Role::Seeder));
        let injections = swarm.honest().flat_map(|(_, peer)| &peer.conduct.injections);
        let spoiled: BTreeSet<_> = injections.flat_map(|it| it.generations.keys()).collect();
        let holders = spoiled.into_iter().map(|&generation| {
            let held = swarm
                .honest()
                .map(|(index, peer)| (index, holding(peer, generation, rot.times(peer))));
            (generation, islands.company(held))
        });
        let holders = holders.collect();
        Self { swarm, islands, origins, seeders, holders, limit: 2 * swarm.key_interval() }
    }

    /// When `peer` held a bad block and could have it judged: by a key, by a seeder, by a
    /// player that had the generation, or by its own copy of it.
    fn witnessing(&self, injection: &Injection, peer: PeerIndex) -> Spans {
        let end = self.process_end(peer, injection.time).0;
        let (keyed, seeded) = (self.origins.linked(peer), self.seeders.linked(peer));
        let by_key = keyed.within(Span::new(injection.time, end));
        let by_seeder = seeded.within(Span::new(injection.time, end));
        let by_itself = self.swarm.present[peer].within(Span::new(injection.could_compare, end));
        let by_player = injection.generations.iter().flat_map(|(generation, &arrived)| {
            let linked = self.holders[generation].linked(peer);
            linked.within(Span::new(arrived, end)).collect::<Vec<_>>()
        });
        by_key.chain(by_seeder).chain(by_player).chain(by_itself).collect()
    }

    /// Each witness, and when it was one: by a bad block, or by the part of its expulsion that `counts`.
    fn witnesses(
        &self,
        case: &Case,
        counts: fn(&Expulsion) -> Spans,
    ) -> impl Iterator<Item = (PeerIndex, Spans)> {
        let with_block =
            case.injections.iter().map(|&(it, peer)| (peer, self.witnessing(it, peer)));
        with_block.chain(case.expulsions.iter().map(move |&(peer, it)| (peer, counts(it))))
    }

    /// One for each honest peer.
    fn waits(&self, case: &Case) -> Vec<Wait> {
        let witnesses = self.islands.company(self.witnesses(case, Expulsion::shut_out));
        let never = Expulsion::default();
        let wait = |(peer, _)| {
            let expulsion = case.expulsion_by(peer).unwrap_or(&never);
            let due = witnesses.linked(peer).and(&case.connected);
            Wait { peer, to_shut_out: due.minus(&expulsion.shut_out()).longest() }
        };
        self.swarm.honest().map(wait).collect()
    }

    fn injector(&self, name: Name, case: &Case, waits: &[Wait]) -> Injector {
        let swarm = self.swarm;
        let who = |deed: Option<Deed>| deed.map(|(_, peer)| swarm.plan.peers[peer].name.clone());
        let failed = case.failed_checks.iter().copied().min();
        let mut shut_outs =
            Vec::from_iter(case.expulsions.iter().map(|&(peer, it)| (it.first(), peer)));
        shut_outs.sort_unstable();
        let shut_outs = shut_outs
            .into_iter()
            .take(SHUT_OUTS_SHOWN)
            .map(|(time, peer)| (seconds(time), swarm.plan.peers[peer].name.clone()));
        let mut injector = Injector {
            injector: swarm.label(name),
            attack: swarm.attack_of(name).map(|attack| attack.kind),
            injected_s: seconds(case.first_bad()),
            injected_into: who(case.bad_blocks.iter().copied().min()),
            first_failed_check_s: failed.map(|it| seconds(it.0)),
            first_failed_check_by: who(failed),
            first_shut_outs: shut_outs.collect(),
            first_listed_s: case.expulsions.iter().filter_map(|it| it.1.vouched).min().map(seconds),
            first_proof_s: case.proofs().min().map(seconds),
            last_peer_s: case.expulsions.iter().map(|(_, it)| it.first()).max().map(seconds),
            peers_expelled: case.proofs().count(),
            ..Injector::default()
        };
        for &Wait { peer, to_shut_out: wait } in waits {
            if swarm.in_intervals(wait.len()) > injector.worst_intervals {
                injector.worst_intervals = swarm.in_intervals(wait.len());
                injector.worst_peer = Some(swarm.plan.peers[peer].name.clone());
                injector.worst_from_s = Some(seconds(wait.from));
            }
        }
        injector
    }

    /// Tries the additions on every peer that took too long. Returns how many are late even so.
    fn lateness(
        &self,
        name: Name,
        case: &Case,
        waits: &[Wait],
        additions: &Additions,
        excuses: &mut Excuses,
        out: &mut Breaches,
    ) -> usize {
        let witnesses = Vec::from_iter(self.witnesses(case, Expulsion::shut_out));
        let all = self.islands.company(witnesses.iter().cloned());
        let firm =
            LazyCell::new(|| self.islands.company(self.witnesses(case, Expulsion::with_proof)));
        let unflooded =
            additions.unflooded.as_ref().map(|it| it.company(witnesses.iter().cloned()));
        let (never, mut late) = (Expulsion::default(), 0);
        for wait in waits.iter().filter(|wait| wait.to_shut_out.len() > self.limit) {
            let (peer, expulsion) = (wait.peer, case.expulsion_by(wait.peer).unwrap_or(&never));
            let mut due = all.linked(peer).and(&case.connected).minus(&expulsion.shut_out());
            if !expulsion.reprieves.is_empty() {
                let lapsed = additions.after_lapses(peer, expulsion, &case.expulsions);
                due = due.minus(&lapsed.minus(&firm.linked(peer)));
                let stays_late = due.within(wait.to_shut_out).any(|it| it.len() > self.limit);
                let pair = || self.late_pair(name, peer, wait.to_shut_out, 0);
                excuses.after_a_lapse.extend((!stays_late).then(pair));
            }
            let clear = unflooded.as_ref().map_or_else(|| due.clone(), |it| it.linked(peer));
            let mut breaches = Vec::new();
            for stretch in due.iter().filter(|stretch| stretch.len() > self.limit) {
                let plain_end = stretch.from + self.limit;
                let senders = witnesses.iter().filter(|(_, spans)| spans.start() < plain_end);
                let senders = Vec::from_iter(senders.map(|&(witness, _)| witness));
                let for_names = additions.for_names(peer, stretch.from, &senders);
                let clear = clear.and(&stretch.into());
                let for_floods = stretch.len() - clear.total_within(stretch);
                if stretch.len() > self.limit + for_names + for_floods {
                    breaches.push((stretch, clear.when_total_is(self.limit + for_names)));
                    continue;
                }
                let pair = |by: Time| (by > 0).then(|| self.late_pair(name, peer, stretch, by));
                excuses.many_culprits.extend(pair(for_names));
                excuses.flooded.extend(pair(for_floods));
            }
            if let Some((stretch, deadline)) = breaches.into_iter().max_by_key(|it| it.0.len()) {
                late += 1;
                let (promise, what) = self.breach(name, case, peer, stretch);
                out.add(promise, peer, deadline, what);
            }
        }
        late
    }

    fn breach(&self, name: Name, case: &Case, peer: PeerIndex, wait: Span) -> (Promise, String) {
        let promise = match case.injections.iter().any(|(injection, _)| injection.time == wait.from)
        {
            true => Promise::ExpelledInTime,
            false => Promise::CatchesUpInTime,
        };
        let (who, from, took) = (self.swarm.label(name), seconds(wait.from), seconds(wait.len()));
        let lapsed = case
            .expulsion_by(peer)
            .is_some_and(|it| it.reprieves.iter().any(|&at| at <= wait.from));
        let why = if lapsed { ", since its suspension had lapsed" } else { "" };
        (promise, format!("had not expelled {who} for {took} s from {from} s{why}"))
    }

    fn late_pair(&self, name: Name, peer: PeerIndex, wait: Span, extension: Time) -> LatePair {
        LatePair {
            injector: self.swarm.label(name),
            peer: self.swarm.plan.peers[peer].name.clone(),
            from_s: seconds(wait.from),
            intervals: self.swarm.in_intervals(wait.len()),
            extension_intervals: self.swarm.in_intervals(extension),
        }
    }

    /// A witness that leaves of its own accord stops the clock, so it must first hand its evidence
    /// on, if a peer that stays is there to take it. Each such peer has its own clock, as in `waits`.
    fn desertions(&self, name: Name, case: &Case, out: &mut Breaches) {
        for &(injection, witness) in &case.injections {
            let (left, Ending::Exited(0)) = self.process_end(witness, injection.time) else {
                continue;
            };
            let Some(last) = self.witnessing(injection, witness).iter().last() else { continue };
            let is_known_by = |deadline| {
                case.expulsions.iter().any(|&(peer, it)| peer != witness && it.first() <= deadline)
            };
            // No peer's deadline is earlier than this.
            if is_known_by(last.from + self.limit) {
                continue;
            }
            let company = self.islands.company([(witness, last.into())].into_iter());
            let was_deserted = |peer: PeerIndex| {
                let due = company.linked(peer).and(&case.connected);
                let Some(due) = due.iter().last().filter(|due| due.until == left) else {
                    return false;
                };
                let deadline = due.from + self.limit;
                left <= deadline
                    && case.connected.lasts_from(due.from) >= deadline
                    && self.swarm.present[peer].lasts_from(due.from) > deadline
                    && !is_known_by(deadline)
            };
            if self.swarm.honest().any(|(peer, _)| was_deserted(peer)) {
                let what =
                    format!("left without handing on its evidence of {}", self.swarm.label(name));
                out.add(Promise::ExpelledInTime, witness, left, what);
            }
        }
    }

    /// Counts each injection whose clock stopped early and with no proof made, until one ran.
    fn count_excuses(
        &self,
        case: &Case,
        but_for_rot: impl Fn() -> &'a Self,
        excuses: &mut Excuses,
    ) {
        let first_proof = case.proofs().min().unwrap_or(NEVER);
        for &(injection, witness) in &case.injections {
            let time = injection.time;
            let present = self.swarm.present[witness].lasts_from(time);
            let stays = case.connected.lasts_from(time);
            let stopped = self.witnessing(injection, witness).lasts_from(time).min(stays);
            if stopped >= time + self.limit || first_proof <= stopped {
                return;
            }
            let (process_end, ending) = self.process_end(witness, time);
            let excuse = match ending {
                _ if stopped >= self.swarm.end => &mut excuses.run_ended,
                Ending::Exited(0) if stopped >= process_end => &mut excuses.witness_finished,
                _ if stopped >= process_end => &mut excuses.witness_died,
                _ if stopped == present => &mut excuses.witness_halted,
                _ if stopped == stays => &mut excuses.injector_left,
                _ if but_for_rot().witnessing(injection, witness).lasts_from(time) > stopped => {
                    &mut excuses.holder_rotted
                }
                _ => &mut excuses.no_key,
            };
            *excuse += 1;
        }
    }

    fn process_end(&self, peer: PeerIndex, time: Time) -> (Time, Ending) {
        let process = self.swarm.peers[&peer].life.process_at(time);
        process.map_or((time, Ending::Killed), |process| (process.span.until, process.ending))
    }
}
