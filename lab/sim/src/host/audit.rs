//! The harness's calls and questions, which make a peer fetch the proofs behind its suspensions.

use patchswarm_protocol::{Event, Input, LinkId, Node};
use patchswarm_scenario::Challenge;
use patchswarm_scenario::timeline::{self, Bytes32};
use patchswarm_trust::{PeerId, PeerSet};

use super::Host;
use super::process::Process;
use crate::time::{MICROSECOND, NEVER, Nanos};

impl Host {
    pub(super) fn audit_at(&self) -> Nanos {
        let is_running = self.process.as_ref().is_some_and(|process| process.halt.is_none());
        self.audit.due_us().filter(|_| is_running).map_or(NEVER, |at_us| at_us * MICROSECOND)
    }

    pub(super) fn follow_record(&mut self, event: &Event) {
        self.deliveries.follow_record(event);
        let now_us = self.now / MICROSECOND;
        match event {
            Event::Up { .. } => self.audit.started(now_us),
            Event::Suspended { culprits } => {
                self.audit.suspended(now_us, culprits.iter().map(|culprit| Bytes32(culprit.0)));
            }
            Event::Expelled { culprit } => self.audit.proved(Bytes32(culprit.0)),
            _ => {}
        }
    }

    /// Notes attackers' blocks, the harness's questions, and each call in a culprit's name.
    pub(super) fn follow_input(&mut self, input: &Input, node: Option<&Node>) {
        if self.peer().honest()
            && let Some(signer) = self.deliveries.follow_input(&self.launch, input, node)
        {
            self.witness(timeline::Event::Delivered { key: Bytes32(signer.0) });
        }
        match *input {
            Input::Linked { peer, dialled: false, .. } if self.audit.awaits(&Bytes32(peer.0)) => {
                self.witness(timeline::Event::Called { key: Bytes32(peer.0), callee: self.index });
            }
            Input::FetchProof(culprit) => {
                self.witness(timeline::Event::AskedForProof { culprit: Bytes32(culprit.0) });
            }
            _ => {}
        }
    }

    /// The call comes from the peer's own machine, as in a real run, so nothing can be in its way.
    pub(super) fn challenge(&mut self) {
        let Some((challenge, culprit)) = self.audit.take(self.now / MICROSECOND, |_| true) else {
            return;
        };
        // The network never gives out a number this high.
        let (peer, link) = (PeerId(culprit.0), LinkId(u64::MAX - self.now));
        self.give(match challenge {
            Challenge::Ask => vec![Input::FetchProof(peer)],
            Challenge::Call => {
                vec![
                    Input::Linked { link, peer, seen_at: None, dialled: false },
                    Input::Closed(link),
                ]
            }
        });
    }

    pub(crate) fn honest_proofs(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.state.proofs.iter().filter(|_| self.peer().honest()).map(|proof| proof.accused())
    }

    /// Asks for each proof that the peer awaits and no honest disk has. Says whether there was one.
    pub(crate) fn ask_for_orphans(&mut self, now: Nanos, on_disk: &PeerSet) -> bool {
        let is_running = |process: &Process| process.halt.is_none();
        if !self.process.as_deref().is_some_and(is_running) {
            return false;
        }
        let orphans = self.audit.take_orphans(on_disk);
        if !orphans.is_empty() {
            self.now = now;
            self.give(orphans.iter().map(|culprit| Input::FetchProof(PeerId(culprit.0))).collect());
        }
        !orphans.is_empty()
    }

    pub(super) fn give(&mut self, inputs: Vec<Input>) {
        let Some(mut process) = self.process.take() else { return };
        process.net.inputs.extend(inputs);
        self.feed(process);
    }
}
