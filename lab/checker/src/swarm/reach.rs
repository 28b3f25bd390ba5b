//! How far each peer is from the origins, even while it is refused itself: for promise 5's clocks.
//!
//! Pairs would be too many. Peers of one site that every cut treats alike, and whose NATs are alike, form a
//! *class*, and paths between classes change only when a cut does or a side of one empties or
//! fills.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_scenario::{PeerIndex, Plan};

use super::network::{Position, cut_span};
use crate::spans::{DAWN, NEVER, Span, Spans, Time};

/// A number for peers that can reach the same others.
pub(super) type Class = usize;

/// A position, and the first peer of its site.
type Place = (Position, PeerIndex);

/// The paths of a whole launch.
pub(super) struct Reach {
    class_of: Vec<Class>,
    classes: usize,
    eras: Vec<Era>,
}

/// A stretch of time in which no path changes.
struct Era {
    span: Span,
    /// Classes that differ only in cuts that are not in force share a node.
    node_of: Vec<usize>,
    /// The round trip of the quickest path from a member of one node to another member of a second,
    /// if there is one. The first need not be present, so this also says where it would be.
    round_trips: Vec<Vec<Option<Time>>>,
}

impl Reach {
    /// `present` says when each peer can be part of a path.
    pub(super) fn new(plan: &Plan, present: &[Spans]) -> Self {
        let mut residents = BTreeMap::new();
        let place = |peer: PeerIndex| {
            let resident = *residents.entry(&plan.peers[peer].site).or_insert(peer);
            (Position::of(plan, peer, plan.cuts.iter()), resident)
        };
        let (class_of, places) = number((0..plan.peers.len()).map(place));
        let filled = unite(&class_of, present, places.len());

        let cuts: Vec<_> = plan.cuts.iter().map(cut_span).collect();
        let phases = stretches(Span::new(DAWN, NEVER), cuts.iter().copied());
        let eras = phases.into_iter().flat_map(|phase| eras(plan, phase, &places, &cuts, &filled));
        Self { class_of, classes: places.len(), eras: eras.collect() }
    }

    pub(super) fn classes(&self) -> usize {
        self.classes
    }

    pub(super) fn class(&self, peer: PeerIndex) -> Class {
        self.class_of[peer]
    }

    /// When a member of `from` has a path to each member of `to` that is present, and its round trip.
    pub(super) fn paths(&self, from: Class, to: Class) -> impl Iterator<Item = (Span, Time)> {
        let eras = self.eras.iter();
        eras.filter_map(move |it| {
            Some((it.span, it.round_trips[it.node_of[from]][it.node_of[to]]?))
        })
    }
}

/// Divides a phase, in which no cut changes, wherever a node empties or fills.
fn eras(plan: &Plan, phase: Span, places: &[Place], cuts: &[Span], filled: &[Spans]) -> Vec<Era> {
    let in_force = |(position, resident): &Place| {
        let sides = position.sides.iter().zip(cuts);
        let sides = sides.filter_map(|(&sides, cut)| cut.contains(phase.from).then_some(sides));
        (Position { sides: sides.collect(), ..*position }, *resident)
    };
    let (node_of, nodes) = number(places.iter().map(in_force));
    let filled = unite(&node_of, filled, nodes.len());
    let era = |span: Span| {
        let occupied: Vec<_> = filled.iter().map(|f| f.lasts_from(span.from) > span.from).collect();
        let from = |start| round_trips_from(plan, start, &nodes, &occupied);
        Era { span, node_of: node_of.clone(), round_trips: (0..nodes.len()).map(from).collect() }
    };
    stretches(phase, filled.iter().flat_map(Spans::iter)).into_iter().map(era).collect()
}

/// Cuts `whole` wherever one of `spans` begins or ends.
fn stretches(whole: Span, spans: impl Iterator<Item = Span>) -> Vec<Span> {
    let edges = spans.flat_map(|span| [span.from, span.until]).filter(|&time| whole.contains(time));
    let times = Vec::from_iter(BTreeSet::from_iter(edges.chain([whole.from, whole.until])));
    times.windows(2).map(|pair| Span::new(pair[0], pair[1])).collect()
}

/// For each group, the union of its members' spans.
fn unite(group_of: &[usize], members: &[Spans], groups: usize) -> Vec<Spans> {
    let mut spans = vec![Vec::new(); groups];
    group_of.iter().zip(members).for_each(|(&group, member)| spans[group].extend(member.iter()));
    spans.into_iter().map(Spans::from_iter).collect()
}

/// Dijkstra's search. A hop takes its sites' round trip, and a full queue each way. The start is not
/// reached for free, since the members of some nodes cannot reach each other directly.
fn round_trips_from(
    plan: &Plan,
    start: usize,
    nodes: &[Place],
    occupied: &[bool],
) -> Vec<Option<Time>> {
    let present = || nodes.iter().enumerate().filter(|&(node, _)| occupied[node]);
    let origins = Vec::from_iter(present().map(|(_, it)| &it.0).filter(|it| it.is_origin));
    let hop = |(a, here): &Place, (b, there): &Place| {
        (a.can_call(b, &origins) || b.can_call(a, &origins)).then(|| {
            let rtt_ms = plan.link(*here, *there).map_or(0.0, |link| link.rtt_ms);
            (rtt_ms * 1e3) as Time + 2 * plan.buffer_us as Time
        })
    };
    let mut round_trips = vec![None; nodes.len()];
    let mut queue = BTreeSet::from([(0, start)]);
    while let Some((so_far, node)) = queue.pop_first() {
        for (next, place) in present() {
            if let Some(total) = hop(&nodes[node], place).map(|it| so_far + it)
                && round_trips[next].is_none_or(|old| total < old)
            {
                round_trips[next] = Some(total);
                queue.insert((total, next));
            }
        }
    }
    round_trips
}

/// Gives equal places the same number. Returns each one's number, and each number's place.
fn number(places: impl Iterator<Item = Place>) -> (Vec<usize>, Vec<Place>) {
    let (mut known, mut distinct) = (BTreeMap::new(), Vec::new());
    let number = |place| {
        *known.entry(place).or_insert_with_key(|place: &Place| {
            distinct.push(place.clone());
            distinct.len() - 1
        })
    };
    (places.map(number).collect(), distinct)
}

#[cfg(test)]
mod tests {
    use patchswarm_scenario::Scenario;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const SECOND: Time = 1_000_000;

    fn tangled_plan(seed: u64) -> Plan {
        let group = |name: &str, role: &str, count: usize, nat: &str| {
            format!(
                "{{ name = '{name}', role = '{role}', count = {count}, nat = '{nat}', \
                 up_mbit = 1, down_mbit = 1 }}"
            )
        };
        let text = format!(
            "name = 'tangle'\nseed = {seed}\npatch_mib = 1\nkey_interval_s = 1\nmax_skew_s = 1
            deadline_s = 20\ngroup = [{}, {}, {}]\nfault = [
            {{ kind = 'partition', group = 'a', count = 2, at_s = 1, for_s = 4, every_s = 5 }},
            {{ kind = 'unlink', group = 'b', count = 2, from = 'a', at_s = 2, for_s = 9 }},
            {{ kind = 'unlink', group = 'a', count = 3, from = 'o', at_s = 4, for_s = 12 }}]",
            group("o", "origin", 1, "none"),
            group("a", "player", 4, "none"),
            group("b", "player", 4, "symmetric"),
        );
        Plan::draw(&text.parse::<Scenario>().unwrap())
    }

    #[test]
    fn classes_agree_with_a_search_over_single_peers() {
        for seed in 0..40 {
            let (plan, mut rng) = (tangled_plan(seed), ChaCha8Rng::seed_from_u64(seed));
            let mut span = || Span::new(rng.random_range(0..12), rng.random_range(8..20));
            let stays: Vec<_> = plan.peers.iter().map(|_| span()).collect();
            let in_micros = |stay: &Span| Span::new(stay.from * SECOND, stay.until * SECOND);
            let present: Vec<Spans> =
                stays.iter().map(|s| Spans::from_iter([in_micros(s)])).collect();
            let reach = Reach::new(&plan, &present);

            for second in 0..20 {
                let time = second * SECOND;
                let here: Vec<_> =
                    (0..stays.len()).filter(|&p| stays[p].contains(second)).collect();
                for &from in &here {
                    let mut found = vec![from];
                    while let Some(&next) = here.iter().find(|&&next| {
                        !found.contains(&next)
                            && found.iter().any(|&peer| plan.reachable(peer, next, time as u64))
                    }) {
                        found.push(next);
                    }
                    for &to in here.iter().filter(|&&to| to != from) {
                        let mut paths = reach.paths(reach.class(from), reach.class(to));
                        let case = (seed, second, from, to);
                        assert_eq!(
                            paths.any(|it| it.0.contains(time)),
                            found.contains(&to),
                            "{case:?}"
                        );
                    }
                }
            }
        }
    }
}
