//! The calls and questions that oblige a peer to fetch a proof, and the harness's duty to make some.

use std::collections::BTreeMap;

use patchswarm_scenario::{PeerIndex, Role};

use super::Swarm;
use crate::Promise;
use crate::figures::Proofs;
use crate::spans::{Spans, Time};
use crate::summary::Name;
use crate::violation::Breaches;

/// A player that has run for this many key intervals with a suspension could have been challenged.
const DUTY_INTERVALS: Time = 3;

/// For each honest peer and culprit, when the culprit called or the peer was asked for the proof.
pub(super) struct Challenges(BTreeMap<(PeerIndex, Name), Vec<Time>>);

impl Challenges {
    /// Counts those that found a suspension, and fails a run that could have had some and did not.
    pub(super) fn gather(swarm: &Swarm, report: &mut Proofs, out: &mut Breaches) -> Self {
        let mut times = BTreeMap::<_, Vec<_>>::new();
        let (mut any_call, mut any_question) = (false, false);
        for (&index, peer) in &swarm.peers {
            for challenge in &peer.life.challenges {
                let (time, target) = (challenge.time, challenge.callee.unwrap_or(index));
                let conduct = swarm.conduct(target);
                let Some(expulsion) = conduct.and_then(|it| it.expulsions.get(challenge.culprit))
                else {
                    continue;
                };
                times.entry((target, challenge.culprit)).or_default().push(time);
                let (any, count) = match challenge.callee {
                    Some(_) => (&mut any_call, &mut report.calls),
                    None => (&mut any_question, &mut report.questions),
                };
                *any |= expulsion.first() <= time;
                *count += u64::from(expulsion.suspended.contains(time));
            }
        }
        times.values_mut().for_each(|times| times.sort_unstable());

        // The harness has only the key that an attacker arrived with.
        let has_key = |name| {
            let owner = swarm.owners.get(&name).map(|owner| &swarm.peers[owner].life);
            owner.is_some_and(|life| life.names[0] == name)
        };
        for (done, never, possible) in [
            (any_call, "had a culprit call a player", &has_key as &dyn Fn(Name) -> bool),
            (any_question, "asked a player for a proof", &|_| true),
        ] {
            if !done && let Some((peer, time)) = first_chance(swarm, possible) {
                out.add(Promise::Record, peer, time, format!("the harness never {never}"));
            }
        }
        Self(times)
    }

    pub(super) fn of(&self, peer: PeerIndex, culprit: Name) -> &[Time] {
        self.0.get(&(peer, culprit)).map_or(&[], Vec::as_slice)
    }
}

fn first_chance(swarm: &Swarm, possible: &dyn Fn(Name) -> bool) -> Option<(PeerIndex, Time)> {
    let mut players = swarm.honest().filter(|&(it, _)| swarm.plan.peers[it].role == Role::Player);
    players.find_map(|(index, peer)| {
        let expulsions = peer.conduct.expulsions.iter().filter(|&(name, _)| possible(name));
        let chances: Spans = (expulsions.map(|(_, it)| it.suspended.and(&peer.life.running)))
            .flat_map(|spans| {
                Vec::from_iter(spans.after(DUTY_INTERVALS * swarm.key_interval()).iter())
            })
            .collect();
        chances.iter().next().map(|span| (index, span.from))
    })
}
