//! Whose address each peer could know, which decides the paths that can be found (promises 4 and 5e).
//!
//! A hop counts once an end that can call the other knows its address. Running peers that have not
//! turned, the *talkers*, share all that they know at once over every counted hop. So talkers fall
//! into *circles* that have one body of knowledge. Each member knows itself, so every hop that the
//! network allows inside a circle counts, and none between two circles does.

use std::collections::BTreeMap;
use std::rc::Rc;

use patchswarm_scenario::{PeerIndex, Plan};

use super::network::{Network, Peers, nobody};
use crate::spans::Time;

/// Most peers know the same, so they share it until one learns more.
type Known = Rc<Peers>;

pub(super) struct Addresses {
    /// What everyone knows from the manifest.
    origins: Known,
    /// A peer that is not talking is in no circle...
    circles: Vec<Circle>,
    /// ...and keeps its knowledge here.
    resting: Vec<Known>,
    /// What a peer knew when the harness copied its disk.
    copies: BTreeMap<(PeerIndex, Time), Known>,
}

struct Circle {
    members: Peers,
    known: Known,
}

impl Circle {
    fn learn_from(&mut self, other: &Self) {
        if self.known.is_subset(&other.known) {
            self.known = other.known.clone();
        } else if !other.known.is_subset(&self.known) {
            Rc::make_mut(&mut self.known).union_with(&other.known);
        }
    }
}

impl Addresses {
    pub(super) fn new(plan: &Plan) -> Self {
        let mut origins = nobody(plan);
        origins.extend(plan.origins());
        let origins = Rc::new(origins);
        let resting = vec![origins.clone(); plan.peers.len()];
        Self { origins, circles: Vec::new(), resting, copies: BTreeMap::new() }
    }

    pub(super) fn circles(&self) -> impl Iterator<Item = &Peers> {
        self.circles.iter().map(|circle| &circle.members)
    }

    pub(super) fn start_talking(&mut self, peer: PeerIndex) {
        let mut members = Peers::with_capacity(self.origins.len());
        members.insert(peer);
        let known = Rc::new(&*self.resting[peer] | &members);
        self.circles.push(Circle { members, known });
    }

    pub(super) fn stop_talking(&mut self, peer: PeerIndex) {
        self.resting[peer] = self.known(peer).clone();
        self.circles.iter_mut().for_each(|circle| circle.members.remove(peer));
    }

    /// Says whether that was news.
    pub(super) fn learn(&mut self, peer: PeerIndex, of: PeerIndex) -> bool {
        let known = self.known(peer);
        !known.contains(of) && !Rc::make_mut(known).put(of)
    }

    pub(super) fn copy(&mut self, peer: PeerIndex, time: Time) {
        let known = self.known(peer).clone();
        self.copies.insert((peer, time), known);
    }

    /// Goes back to the copy that was taken at `time`. After a wipe there is none.
    pub(super) fn restore(&mut self, peer: PeerIndex, time: Time) {
        self.resting[peer] = self.copies.get(&(peer, time)).unwrap_or(&self.origins).clone();
    }

    /// Parts the circles that the network no longer holds together, and joins those that can meet.
    pub(super) fn share(&mut self, network: &Network) {
        let mut open = Vec::new();
        for Circle { members, known } in std::mem::take(&mut self.circles) {
            let parts = network.split(members).into_iter();
            open.extend(parts.map(|members| Circle { members, known: known.clone() }));
        }
        while let Some(mut circle) = open.pop() {
            let mut called = network.callees(&circle.members);
            called.intersect_with(&circle.known);
            called.difference_with(&circle.members);
            let is_called = |other: &mut Circle| !other.members.is_disjoint(&called);
            let mut met: Vec<_> = open.extract_if(.., is_called).collect();
            met.extend(self.circles.extract_if(.., is_called));
            for other in &met {
                circle.members.union_with(&other.members);
                circle.learn_from(other);
            }
            // One that has grown may now call others.
            if met.is_empty() { &mut self.circles } else { &mut open }.push(circle);
        }
    }

    fn known(&mut self, peer: PeerIndex) -> &mut Known {
        let circle = self.circles.iter_mut().find(|circle| circle.members.contains(peer));
        circle.map_or(&mut self.resting[peer], |circle| &mut circle.known)
    }
}
