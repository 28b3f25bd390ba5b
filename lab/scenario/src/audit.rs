//! How a harness tests that suspensions have proofs behind them (promise 3b).
//!
//! A player fetches a proof only when the culprit calls it or its owner asks, so a launch in which
//! neither happened would pass a build that cannot fetch proofs at all. Both harnesses therefore
//! challenge each process of each player once in each way.

use std::collections::BTreeSet;

use patchswarm_trust::{PeerId, PeerSet, Register};

use crate::timeline::Bytes32;
use crate::{PeerIndex, Plan, Role};

/// The key intervals for which a run goes on after a peer is asked for a proof that no honest disk
/// has. The suspension must lapse within sixteen.
pub const ORPHAN_INTERVALS: u64 = 17;

/// Players wait different eighths of a key interval, so that few neighbours have the proof yet.
const DELAYS: u64 = 8;

/// A way to make a peer fetch a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Challenge {
    /// Shake hands with it under the culprit's key, and hang up.
    Call,
    /// Ask it for the proof, as its owner would.
    Ask,
}

/// What a harness knows of one honest peer's suspensions, and the challenges that it has yet to make.
#[derive(Clone, Debug)]
pub struct Audit {
    /// What each of its processes is to undergo.
    each_run: Vec<Challenge>,
    pending: Vec<Challenge>,
    delay_us: u64,
    due_us: Option<u64>,
    suspended: PeerSet,
    proved: PeerSet,
    challenged: BTreeSet<Bytes32>,
    /// Those that it was asked about because no honest disk had their proof.
    orphans: BTreeSet<Bytes32>,
}

impl Audit {
    /// For a peer that has not started yet. A launch has one `register`.
    pub fn new(plan: &Plan, peer: PeerIndex, register: &Register) -> Self {
        let each_run = match plan.peers[peer].role {
            Role::Player if peer.is_multiple_of(2) => vec![Challenge::Call, Challenge::Ask],
            Role::Player => vec![Challenge::Ask, Challenge::Call],
            Role::Seeder | Role::Origin | Role::Mirror => Vec::new(),
        };
        let delay_us = plan.key_interval_us * (1 + peer as u64 / 2 % DELAYS) / DELAYS;
        let (pending, due_us, challenged, orphans) = Default::default();
        let (suspended, proved) = (PeerSet::new(register), PeerSet::new(register));
        Self { each_run, pending, delay_us, due_us, suspended, proved, challenged, orphans }
    }

    /// A process of the peer has started.
    pub fn started(&mut self, now_us: u64) {
        self.pending.clone_from(&self.each_run);
        self.due_us = Some(now_us + self.delay_us);
    }

    /// The peer says that it has shut these out on an origin's word.
    pub fn suspended(&mut self, now_us: u64, culprits: impl IntoIterator<Item = Bytes32>) {
        culprits.into_iter().for_each(|culprit| _ = self.suspended.insert(PeerId(culprit.0)));
        if !self.pending.is_empty() {
            self.due_us.get_or_insert(now_us + self.delay_us);
        }
    }

    /// The peer has this culprit's proof on its disk.
    pub fn proved(&mut self, culprit: Bytes32) {
        self.proved.insert(PeerId(culprit.0));
    }

    /// The peer's disk was wiped, or else rolled back, which may leave any of its suspensions.
    pub fn erased(&mut self, wiped: bool) {
        (self.challenged, self.orphans) = Default::default();
        self.proved.clear();
        if wiped {
            self.suspended.clear();
        }
    }

    /// The culprits whose proofs it surely has.
    pub fn proofs(&self) -> &PeerSet {
        &self.proved
    }

    /// Whether it may be shutting this key out with no proof.
    pub fn awaits(&self, culprit: &Bytes32) -> bool {
        let culprit = &PeerId(culprit.0);
        self.suspended.contains(culprit) && !self.proved.contains(culprit)
    }

    /// When to call [`Audit::take`].
    pub fn due_us(&self) -> Option<u64> {
        self.due_us
    }

    /// The challenge to make now, if any. `has_key` says in whose name the harness can call.
    pub fn take(
        &mut self,
        now_us: u64,
        has_key: impl Fn(&Bytes32) -> bool,
    ) -> Option<(Challenge, Bytes32)> {
        self.due_us = None;
        let (place, culprit) =
            self.pending.iter().enumerate().find_map(|(place, &challenge)| {
                let awaited = self.suspended_but(&self.proved);
                let fit = awaited.filter(|culprit| challenge == Challenge::Ask || has_key(culprit));
                Some((place, fit.min_by_key(|culprit| self.challenged.contains(culprit))?))
            })?;
        let challenge = self.pending.remove(place);
        self.challenged.insert(culprit);
        self.due_us = (!self.pending.is_empty()).then_some(now_us + self.delay_us);
        Some((challenge, culprit))
    }

    /// The culprits to ask about before the run may end, given those whose proofs some honest disk has.
    pub fn take_orphans(&mut self, on_disk: &PeerSet) -> Vec<Bytes32> {
        let orphans = self.suspended_but(on_disk);
        orphans.filter(|&culprit| self.orphans.insert(culprit)).collect()
    }

    fn suspended_but(&self, these: &PeerSet) -> impl Iterator<Item = Bytes32> + use<> {
        self.suspended.difference(these).into_iter().map(|culprit| Bytes32(culprit.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::example;

    const X: Bytes32 = Bytes32([1; 32]);
    const Y: Bytes32 = Bytes32([2; 32]);

    fn player() -> Audit {
        let plan = Plan::draw(&example("").parse().unwrap());
        let mut audit = Audit::new(&plan, 2, &Register::default());
        audit.started(0);
        audit
    }

    #[test]
    fn each_process_is_called_and_asked_once_about_culprits_that_it_has_no_proof_against() {
        let mut audit = player();
        assert_eq!((audit.take(1, |_| true), audit.due_us()), (None, None));
        audit.suspended(5, [X, Y]);
        assert!(audit.due_us().is_some());
        let challenges: Vec<_> = std::iter::from_fn(|| audit.take(9, |_| true)).collect();
        assert_eq!(challenges, [(Challenge::Call, X), (Challenge::Ask, Y)]);
        audit.proved(X);
        audit.started(20);
        assert_eq!(audit.take(29, |_| false), Some((Challenge::Ask, Y)));
        assert_eq!(audit.take(39, |_| false), None);
    }

    #[test]
    fn a_peer_is_asked_once_about_each_proof_that_no_disk_has() {
        let mut audit = player();
        audit.suspended(5, [X, Y]);
        let mut on_disk = audit.proofs().clone();
        on_disk.insert(PeerId(X.0));
        assert_eq!(audit.take_orphans(&on_disk), [Y]);
        assert_eq!(audit.take_orphans(&on_disk), []);
    }
}
