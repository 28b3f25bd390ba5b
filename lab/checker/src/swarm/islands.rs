//! Who is linked to whom, throughout a launch.
//!
//! At each moment the running, honest, unrefused peers fall into *islands*, and two peers are
//! linked while they are on the same one. There are two readings. Any path that the network allows
//! counts for promise 3, and only one that can be found counts for promises 4 and 5e.

use std::collections::BTreeMap;

use patchswarm_scenario::{PeerIndex, Plan, Role};

use super::Swarm;
use super::addresses::Addresses;
use super::network::{Network, Peers, cut_span, nobody};
use crate::spans::{DAWN, NEVER, Span, Spans, Time};

/// An island has the number of its first peer.
type Island = PeerIndex;

/// For each peer, where it was and when.
#[derive(Default, PartialEq)]
pub(super) struct Islands(Vec<Vec<(Span, Island)>>);

/// For each island, when it had some peer of interest, such as a witness or an origin.
pub(super) struct Company<'a> {
    islands: &'a Islands,
    times: BTreeMap<Island, Spans>,
}

/// What may change the islands. Changes of the same instant are made in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Cut,
    StopsTalking(PeerIndex),
    Leaves(PeerIndex),
    DiskCopied(PeerIndex),
    /// To the copy of that time.
    DiskRestored(PeerIndex, Time),
    Learns(PeerIndex, PeerIndex),
    StartsTalking(PeerIndex),
    Comes(PeerIndex),
}

/// Writes down one reading as time goes by.
struct Chronicle {
    past: Islands,
    now: BTreeMap<Island, Peers>,
}

impl Islands {
    /// The islands by the paths that the network allows, and by those that can be found. `presence` says
    /// when each peer can be part of a path.
    pub(super) fn of(swarm: &Swarm, presence: &[Spans]) -> (Self, Self) {
        let plan = swarm.plan;
        let (mut allowed, mut findable) = (Chronicle::new(plan), Chronicle::new(plan));
        let (mut present, mut addresses) = (nobody(plan), Addresses::new(plan));
        let mut network = Network::at(plan, DAWN, &present);
        for instant in changes(swarm, presence).chunk_by(|a, b| a.0 == b.0) {
            let (time, mut matters, mut rewired) = (instant[0].0, false, false);
            for &(_, change) in instant {
                matters |= change.apply(time, &mut present, &mut addresses);
                rewired |= change.rewires(plan);
            }
            if rewired {
                network = Network::at(plan, time, &present);
            }
            if matters {
                addresses.share(&network);
                allowed.note(time, network.split(present.clone()));
                let circles = addresses.circles();
                findable.note(time, circles.flat_map(|circle| network.split(circle & &present)));
            }
        }
        (allowed.past, findable.past)
    }

    /// Where these peers were, each at the times that come with it.
    pub(super) fn company(&self, peers: impl Iterator<Item = (PeerIndex, Spans)>) -> Company<'_> {
        let mut times = BTreeMap::<Island, Vec<Span>>::new();
        for (peer, counts) in peers {
            for &(stay, island) in &self.0[peer] {
                times.entry(island).or_default().extend(counts.within(stay));
            }
        }
        let times = times.into_iter().map(|(island, spans)| (island, Spans::from_iter(spans)));
        Company { islands: self, times: times.collect() }
    }
}

impl Company<'_> {
    /// When `peer` was linked to one of them, or was one of them.
    pub(super) fn linked(&self, peer: PeerIndex) -> Spans {
        let stays = self.islands.0[peer].iter();
        let shared =
            stays.filter_map(|&(stay, island)| Some(self.times.get(&island)?.within(stay)));
        shared.flatten().collect()
    }
}

impl Change {
    /// Says whether the islands must be worked out again.
    fn apply(self, time: Time, present: &mut Peers, addresses: &mut Addresses) -> bool {
        match self {
            Self::Cut => {}
            Self::StopsTalking(peer) => addresses.stop_talking(peer),
            Self::Leaves(peer) => present.remove(peer),
            Self::DiskCopied(peer) => addresses.copy(peer, time),
            Self::DiskRestored(peer, copied) => addresses.restore(peer, copied),
            Self::Learns(peer, of) => return addresses.learn(peer, of),
            Self::StartsTalking(peer) => addresses.start_talking(peer),
            Self::Comes(peer) => present.insert(peer),
        }
        true
    }

    fn rewires(self, plan: &Plan) -> bool {
        match self {
            Self::Leaves(peer) | Self::Comes(peer) => plan.peers[peer].role == Role::Origin,
            change => change == Self::Cut,
        }
    }
}

impl Chronicle {
    fn new(plan: &Plan) -> Self {
        Self { past: Islands(vec![Vec::new(); plan.peers.len()]), now: BTreeMap::new() }
    }

    fn note(&mut self, time: Time, islands: impl IntoIterator<Item = Peers>) {
        let numbered = islands.into_iter().filter_map(|peers| Some((peers.minimum()?, peers)));
        let before = std::mem::replace(&mut self.now, numbered.collect());
        let only_in = |these: &Peers, those: Option<&Peers>| {
            let mut only = these.clone();
            those.into_iter().for_each(|those| only.difference_with(those));
            only
        };
        for (island, peers) in &before {
            for peer in only_in(peers, self.now.get(island)).ones() {
                self.past.0[peer].last_mut().expect("it came before it left").0.until = time;
            }
        }
        for (&island, peers) in &self.now {
            for peer in only_in(peers, before.get(&island)).ones() {
                self.past.0[peer].push((Span::new(time, NEVER), island));
            }
        }
    }
}

fn changes(swarm: &Swarm, presence: &[Spans]) -> Vec<(Time, Change)> {
    let edges = |span: Span, from, until| [(span.from, from), (span.until, until)];
    let cuts = swarm.plan.cuts.iter().map(cut_span);
    let mut changes: Vec<_> = cuts.flat_map(|span| edges(span, Change::Cut, Change::Cut)).collect();
    for (&peer, summary) in &swarm.peers {
        let life = &summary.life;
        let turns = swarm.plan.peers[peer].attack.map(|attack| attack.from_us as Time);
        let turns = turns.map_or(NEVER, |time| if time == 0 { DAWN } else { time });
        for span in life.running.within(Span::new(DAWN, turns)) {
            changes.extend(edges(span, Change::StartsTalking(peer), Change::StopsTalking(peer)));
        }
        for span in presence[peer].iter() {
            changes.extend(edges(span, Change::Comes(peer), Change::Leaves(peer)));
        }
        for &span in &life.erasures {
            let restored = Change::DiskRestored(peer, span.from);
            changes.extend(edges(span, Change::DiskCopied(peer), restored));
        }
        changes.extend(life.contacts.iter().map(|&(time, of)| (time, Change::Learns(peer, of))));
        for (name, dealings) in &summary.conduct.neighbours {
            let Some(&other) = swarm.owners.get(name) else { continue };
            let both = [Change::Learns(peer, other), Change::Learns(other, peer)];
            changes.extend(dealings.links.iter().flat_map(|&time| both.map(|it| (time, it))));
        }
    }
    changes.retain(|&(time, _)| time != NEVER);
    changes.sort_unstable();
    changes
}
