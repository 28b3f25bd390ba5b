//! Who can call whom at one moment, as cuts, NATs and the origins' relays allow.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use patchswarm_scenario::{Cut, Nat, PeerIndex, Plan, Role};

use crate::spans::{DAWN, NEVER, Span, Time};

/// A set of the plan's peers.
pub(super) type Peers = FixedBitSet;

/// What decides whom a peer can exchange packets with.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub(super) nat: Nat,
    pub(super) has_ipv6: bool,
    pub(super) udp_blocked: bool,
    pub(super) is_origin: bool,
    /// Origins and seeders listen on TCP as well.
    pub(super) takes_tcp: bool,
    /// Its sides of each cut, as `Cut::sides_of` gives them.
    pub(super) sides: Vec<(bool, bool)>,
}

/// The network between two changes of a cut or an origin. Pairs of peers would be too many, so it
/// keeps one node for all peers that have the same position.
pub(super) struct Network(Vec<Node>);

struct Node {
    members: Peers,
    /// Whom a member can call, if it knows the address.
    callees: Peers,
    /// Whom a member can call or be called by.
    neighbours: Peers,
}

impl Position {
    pub(super) fn of<'a>(
        plan: &Plan,
        peer: PeerIndex,
        cuts: impl Iterator<Item = &'a Cut>,
    ) -> Self {
        let planned = &plan.peers[peer];
        Self {
            // With a forwarded port it meets anyone, but is still found only through an origin.
            nat: if planned.port_mapping.is_some() { Nat::Cone } else { planned.nat },
            has_ipv6: planned.ipv6,
            udp_blocked: planned.udp_blocked,
            is_origin: planned.role == Role::Origin,
            takes_tcp: planned.role != Role::Player,
            sides: cuts.map(|cut| cut.sides_of(peer)).collect(),
        }
    }

    /// A peer behind a NAT can be called only through the relay of one of the running `origins`.
    pub(super) fn can_call(&self, callee: &Self, origins: &[&Self]) -> bool {
        let relayed = || origins.iter().any(|origin| self.meets(origin) && callee.meets(origin));
        if self.udp_blocked || callee.udp_blocked {
            return self.meets(callee) && callee.takes_tcp && callee.nat == Nat::None;
        }
        self.meets(callee) && (callee.nat == Nat::None || relayed())
    }

    fn meets(&self, other: &Self) -> bool {
        let cut = |(a, b): (&(bool, bool), &(bool, bool))| (a.0 && b.1) || (a.1 && b.0);
        let are_symmetric = (self.nat, other.nat) == (Nat::Symmetric, Nat::Symmetric);
        !((are_symmetric && !(self.has_ipv6 && other.has_ipv6))
            || self.sides.iter().zip(&other.sides).any(cut))
    }
}

impl Network {
    pub(super) fn at(plan: &Plan, time: Time, running: &Peers) -> Self {
        let in_force: Vec<_> =
            plan.cuts.iter().filter(|cut| cut_span(cut).contains(time)).collect();
        let mut members = BTreeMap::new();
        for peer in 0..plan.peers.len() {
            let position = Position::of(plan, peer, in_force.iter().copied());
            members.entry(position).or_insert_with(|| nobody(plan)).insert(peer);
        }
        let origins =
            members.iter().filter(|(at, peers)| at.is_origin && !peers.is_disjoint(running));
        let origins: Vec<_> = origins.map(|(position, _)| position).collect();
        let node = |(position, peers): (&Position, &Peers)| {
            let (mut callees, mut neighbours) = (nobody(plan), nobody(plan));
            for (other, theirs) in &members {
                if position.can_call(other, &origins) {
                    callees.union_with(theirs);
                } else if other.can_call(position, &origins) {
                    neighbours.union_with(theirs);
                }
            }
            neighbours.union_with(&callees);
            Node { members: peers.clone(), callees, neighbours }
        };
        Self(members.iter().map(node).collect())
    }

    /// Everyone that one of `callers` can call.
    pub(super) fn callees(&self, callers: &Peers) -> Peers {
        self.gather(callers, |node| &node.callees)
    }

    /// Divides `peers` into the parts that are joined by paths through `peers` alone.
    pub(super) fn split(&self, mut peers: Peers) -> Vec<Peers> {
        let mut parts = Vec::new();
        while let Some(first) = peers.minimum() {
            let mut found = Peers::with_capacity(peers.len());
            found.insert(first);
            let mut part = found.clone();
            while !found.is_clear() {
                part.union_with(&found);
                peers.difference_with(&found);
                found = self.gather(&found, |node| &node.neighbours);
                found.intersect_with(&peers);
            }
            parts.push(part);
        }
        parts
    }

    fn gather(&self, peers: &Peers, of: impl Fn(&Node) -> &Peers) -> Peers {
        let mut all = Peers::with_capacity(peers.len());
        for node in self.0.iter().filter(|node| !node.members.is_disjoint(peers)) {
            all.union_with(of(node));
        }
        all
    }
}

/// The rate in Mbit/s of the widest path from any of `senders` to `receiver`, through `present` peers.
pub(super) fn widest_path(
    plan: &Plan,
    time: Time,
    present: &Peers,
    senders: &Peers,
    receiver: PeerIndex,
) -> Option<f64> {
    let network = Network::at(plan, time, present);
    let mut rates: Vec<_> = plan.peers.iter().flat_map(|it| [it.up_mbit, it.down_mbit]).collect();
    rates.retain(|&rate| rate <= plan.peers[receiver].down_mbit);
    rates.sort_by(|a, b| b.total_cmp(a));
    rates.dedup();
    rates.into_iter().find(|&rate| {
        let mut wide = nobody(plan);
        wide.extend(present.ones().filter(|&peer| {
            let line = &plan.peers[peer];
            line.up_mbit >= rate && (line.down_mbit >= rate || senders.contains(peer))
        }));
        wide.insert(receiver);
        let mut parts = network.split(wide).into_iter();
        parts.any(|part| part.contains(receiver) && !part.is_disjoint(senders))
    })
}

/// Whether one of these two can call the other with no help from anybody.
pub(super) fn meet_directly(plan: &Plan, time: Time, peers: [PeerIndex; 2]) -> bool {
    let in_force = || plan.cuts.iter().filter(|cut| cut_span(cut).contains(time));
    let [a, b] = peers.map(|peer| Position::of(plan, peer, in_force()));
    a.can_call(&b, &[]) || b.can_call(&a, &[])
}

pub(super) fn nobody(plan: &Plan) -> Peers {
    Peers::with_capacity(plan.peers.len())
}

/// A cut from the very start is in place for peers that start before release.
pub(super) fn cut_span(cut: &Cut) -> Span {
    let from = if cut.from_us == 0 { DAWN } else { cut.from_us as Time };
    Span::new(from, cut.until_us.map_or(NEVER, |until| until as Time))
}
