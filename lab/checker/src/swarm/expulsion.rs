//! How long each honest peer took to expel each injector: promises 4a and 4c.
//!
//! A *witness* is an honest peer that received a bad block and that keys can reach, or one that
//! has expelled its sender. A peer's clock runs while it is linked to one and the same witness,
//! the injector has a process, and the peer has not shut it out. No such stretch may be longer
//! than two key intervals. That one rule gives 4a, 4c and the restarts of 4f.

use std::collections::BTreeMap;

use patchswarm_scenario::timeline::Ending;
use patchswarm_scenario::{PeerIndex, Role};

use super::Swarm;
use super::reach::Class;
use crate::Promise;
use crate::report::{Excuses, Injector};
use crate::spans::{DAWN, NEVER, Span, Spans, Time, outermost, seconds};
use crate::summary::{Expulsion, Name};
use crate::violation::Breaches;

/// Judges every key from which an honest peer received a bad block. The slowest come first.
pub(crate) fn judge(swarm: &Swarm, out: &mut Breaches) -> (Vec<Injector>, Excuses) {
    let mut judge = Judge {
        swarm,
        limit: 2 * swarm.key_interval(),
        keyed: swarm.near_origin(|origin| swarm.present[origin].clone()),
        joined: BTreeMap::new(),
        excuses: Excuses::default(),
    };
    judge.excuses.strangers_ms = swarm.strangers_until as u64 / 1000;
    judge.excuses.dropped_unchecked =
        swarm.honest().map(|(_, p)| p.conduct.blocks.dropped_bad).sum();
    let mut injectors: Vec<_> =
        gather(swarm).iter().map(|(&name, case)| judge.injector(name, case, out)).collect();
    injectors.sort_by(|a, b| b.worst_intervals.total_cmp(&a.worst_intervals));
    (injectors, judge.excuses)
}

/// What honest peers saw of one injector.
#[derive(Default)]
struct Case<'a> {
    bad_blocks: Vec<Time>,
    failed_checks: Vec<Time>,
    /// Its bad blocks that 4e does not excuse, and who received them, in order.
    injections: Vec<(Time, PeerIndex)>,
    expulsions: BTreeMap<PeerIndex, &'a Expulsion>,
}

fn gather<'a>(swarm: &Swarm<'a>) -> BTreeMap<Name, Case<'a>> {
    let mut cases = BTreeMap::<Name, Case>::new();
    for (_, peer) in swarm.honest() {
        for (&name, dealings) in &peer.conduct.neighbours {
            // An honest sender of a bad block has broken 2b, and must still not be expelled.
            if let Some(time) = dealings.first_bad.filter(|_| swarm.honest_owner(name).is_none()) {
                let case = cases.entry(name).or_default();
                case.bad_blocks.push(time);
                case.failed_checks.extend(dealings.first_failed_check);
            }
        }
    }
    for (index, peer) in swarm.honest() {
        for injection in &peer.conduct.injections {
            cases.entry(injection.from).and_modify(|c| c.injections.push((injection.time, index)));
        }
        for (&name, expulsion) in &peer.conduct.expulsions {
            cases.entry(name).and_modify(|case| _ = case.expulsions.insert(index, expulsion));
        }
    }
    cases.values_mut().for_each(|case| case.injections.sort_unstable());
    cases
}

struct Judge<'a> {
    swarm: &'a Swarm<'a>,
    limit: Time,
    /// For each class, when keys could reach it.
    keyed: Vec<Spans>,
    /// For each class that has had a witness, when each class was joined to it.
    joined: BTreeMap<Class, Vec<Spans>>,
    excuses: Excuses,
}

impl Judge<'_> {
    fn injector(&mut self, name: Name, case: &Case, out: &mut Breaches) -> Injector {
        let swarm = self.swarm;
        // Taking a new key is not disconnecting, so all its machine's processes count.
        let connected = match swarm.owners.get(&name) {
            Some(owner) => swarm.peers[owner].life.alive(),
            None => Spans::from_iter([Span::new(DAWN, NEVER)]),
        };
        let with_proof = || case.expulsions.values().filter_map(|e| Some(e.held.first()?.from));
        let first_proof = with_proof().min();
        self.count_excuses(case, &connected, first_proof.unwrap_or(NEVER));
        let mut injector = Injector {
            injector: swarm.label(name),
            attack: swarm.attack_of(name).map(|attack| attack.kind),
            injected_s: seconds(case.bad_blocks.iter().copied().min().unwrap_or(0)),
            first_failed_check_s: case.failed_checks.iter().copied().min().map(seconds),
            first_proof_s: first_proof.map(seconds),
            last_peer_s: case.expulsions.values().map(|e| e.first()).max().map(seconds),
            peers_expelled: with_proof().count(),
            ..Injector::default()
        };
        let witnessed = self.witnessed(case, &connected);
        for (peer, _) in swarm.honest() {
            self.time_peer(case, peer, &witnessed[swarm.reach.class(peer)], &mut injector, out);
        }
        injector
    }

    /// Judges one peer by the longest stretch of `windows` in which it left the injector in.
    fn time_peer(
        &self,
        case: &Case,
        peer: PeerIndex,
        windows: &[Span],
        injector: &mut Injector,
        out: &mut Breaches,
    ) {
        let never = Expulsion::default();
        let expulsion = case.expulsions.get(&peer).copied().unwrap_or(&never);
        if let Some(lapsed) = expulsion.lapsed.first() {
            let what = format!("let its suspension of {} lapse", injector.injector);
            out.add(Promise::StaysExpelled, peer, lapsed.until, what);
        }
        let longest_outside = |done: Spans| {
            let waiting = self.swarm.present[peer].minus(&done);
            let stretches = windows.iter().flat_map(|&window| waiting.within(window));
            stretches.max_by_key(|span| span.len()).unwrap_or(Span::new(0, 0))
        };
        let in_intervals = |span: Span| span.len() as f64 / self.swarm.key_interval() as f64;
        let wait = longest_outside(expulsion.shut_out());
        let wait_for_proof = longest_outside(expulsion.with_proof());

        injector.proof_intervals = injector.proof_intervals.max(in_intervals(wait_for_proof));
        if in_intervals(wait) > injector.worst_intervals {
            injector.worst_intervals = in_intervals(wait);
            injector.worst_peer = Some(self.swarm.plan.peers[peer].name.clone());
            injector.worst_from_s = Some(seconds(wait.from));
        }
        if wait.len() <= self.limit {
            injector.peers_in_time_by_suspension += usize::from(wait_for_proof.len() > self.limit);
            return;
        }
        injector.peers_late += 1;
        let promise = match case.injections.iter().any(|&(time, _)| time == wait.from) {
            true => Promise::ExpelledInTime,
            false => Promise::CatchesUpInTime,
        };
        let (who, from, took) = (&injector.injector, seconds(wait.from), seconds(wait.len()));
        let what = format!("had not expelled {who} for {took} s from {from} s");
        out.add(promise, peer, wait.from + self.limit, what);
    }

    /// For each class, the stretches in which a present member is linked to a single witness.
    fn witnessed(&mut self, case: &Case, connected: &Spans) -> Vec<Vec<Span>> {
        let (swarm, reach) = (self.swarm, &self.swarm.reach);
        let mut witnesses = BTreeMap::<Class, Vec<Span>>::new();
        for &(time, peer) in &case.injections {
            let able = self.able_to_check(peer).and(connected);
            let holds_block = Span::new(time, self.process_end(peer, time).0);
            witnesses.entry(reach.class(peer)).or_default().extend(able.within(holds_block));
        }
        for (&peer, expulsion) in &case.expulsions {
            let able = expulsion.with_proof().and(&swarm.present[peer]).and(connected);
            witnesses.entry(reach.class(peer)).or_default().extend(able.iter());
        }

        let mut windows = vec![Vec::<Span>::new(); reach.classes()];
        for (to, spans) in witnesses {
            let spans = outermost(spans);
            let of_all = || (0..reach.classes()).map(|from| reach.joined(from, to)).collect();
            let joined = self.joined.entry(to).or_insert_with(of_all);
            for (windows, joined) in windows.iter_mut().zip(joined.iter()) {
                for new in spans.iter().flat_map(|&span| joined.within(span)) {
                    if !windows.iter().any(|known| known.covers(new)) {
                        windows.retain(|&known| !new.covers(known));
                        windows.push(new);
                    }
                }
            }
        }
        windows
    }

    /// Counts each injection whose clock stopped early and with no proof made, until one ran.
    fn count_excuses(&mut self, case: &Case, connected: &Spans, first_proof: Time) {
        for &(time, witness) in &case.injections {
            let present = self.swarm.present[witness].lasts_from(time);
            let stays = connected.lasts_from(time);
            let stopped = self.able_to_check(witness).lasts_from(time).min(stays);
            if stopped >= time + self.limit || first_proof <= stopped {
                return;
            }
            let (process_end, ending) = self.process_end(witness, time);
            let excuse = match ending {
                _ if stopped >= self.swarm.end => &mut self.excuses.run_ended,
                Ending::Exited(0) if stopped >= process_end => &mut self.excuses.witness_finished,
                _ if stopped >= process_end => &mut self.excuses.witness_died,
                _ if stopped == present => &mut self.excuses.witness_halted,
                _ if stopped == stays => &mut self.excuses.injector_left,
                _ => &mut self.excuses.no_key,
            };
            *excuse += 1;
        }
    }

    fn able_to_check(&self, peer: PeerIndex) -> Spans {
        let present = &self.swarm.present[peer];
        match self.swarm.plan.peers[peer].role {
            Role::Origin => present.clone(),
            Role::Seeder | Role::Player => present.and(&self.keyed[self.swarm.reach.class(peer)]),
        }
    }

    fn process_end(&self, peer: PeerIndex, time: Time) -> (Time, Ending) {
        let process = self.swarm.peers[&peer].life.process_at(time);
        process.map_or((time, Ending::Killed), |process| (process.span.until, process.ending))
    }
}
