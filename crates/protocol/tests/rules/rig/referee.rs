//! What must hold whatever the script does. The referee knows the true patch, and panics.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Arrival, Event, Verdict};
use patchswarm_trust::{Block, Digest, PeerId};

use super::{INTERVAL, Launch};

#[derive(Default)]
pub(crate) struct Referee {
    /// All who have signed a bad block.
    pub(crate) guilty: BTreeSet<PeerId>,
    bad_arrivals: BTreeMap<Arrival, bool>,
}

impl Referee {
    pub(super) fn sees_message(&self, launch: &Launch, message: &Message) {
        let frame = message.encode();
        assert!(frame.len() <= message.lane().frame_max(&launch.manifest), "a frame is too long");
        assert!(Message::decode(message.lane(), &frame).is_ok(), "{message:?} is not valid");
        if let Message::Block(Block { generation, coefficients, payload, .. }) = message {
            assert!(*payload == launch.payload(*generation, *coefficients), "a bad block was sent");
        }
    }

    pub(super) fn sees_event(&mut self, launch: &Launch, event: &Event) {
        match event {
            Event::Up { .. } => self.bad_arrivals.clear(),
            Event::Recv { arrival, block, .. } => {
                let hash = Digest::of(&launch.payload(block.generation, block.coefficients));
                self.bad_arrivals.insert(*arrival, hash != block.hash);
            }
            Event::Check { arrivals, verdict: Verdict::Pass | Verdict::Redundant, .. } => {
                let bad = arrivals.iter().any(|arrival| self.bad_arrivals[arrival]);
                assert!(!bad, "a bad block passed");
            }
            Event::Verified { culprit } | Event::Expelled { culprit } => {
                assert!(self.guilty.contains(culprit), "an honest peer was expelled");
            }
            Event::Suspended { culprits } | Event::Listed { culprits } => {
                let guilty = culprits.iter().all(|culprit| self.guilty.contains(culprit));
                assert!(guilty, "an honest peer was suspended");
            }
            Event::Unlinked { banned_ms, .. } => {
                assert!(u128::from(*banned_ms) <= 16 * INTERVAL.as_millis(), "a ban is too long");
            }
            _ => {}
        }
    }
}
