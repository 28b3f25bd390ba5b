//! The signed blocks that attackers deliver, as the harness sees them arrive.
//!
//! An honest sender's record vouches for its blocks, but an attacker's is never read. Without this,
//! a peer could escape promise 4 by leaving a bad block out of its record.

use std::collections::BTreeMap;

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Event, Input, LinkId, Node};
use patchswarm_trust::{Block, Date, PeerId};

use crate::launch::Launch;
use crate::time::RELEASE_MS;

const DAY_MS: u64 = 86_400_000;

/// One process's links to attackers.
#[derive(Default)]
pub(super) struct Deliveries {
    keys: BTreeMap<LinkId, PeerId>,
    /// The link on which each was let in. A block on any other may be ignored.
    admitted: BTreeMap<PeerId, LinkId>,
    /// The link of the message that the peer is handling.
    speaking: Option<LinkId>,
}

impl Deliveries {
    /// Returns the signer, if this is a block that the peer must record.
    pub(super) fn follow_input(
        &mut self,
        launch: &Launch,
        input: &Input,
        node: Option<&Node>,
    ) -> Option<PeerId> {
        let is_honest =
            |key| launch.map.host_of(key).is_some_and(|it| launch.plan.peers[it].honest());
        self.speaking = None;
        match input {
            Input::Linked { link, peer, .. } if !is_honest(peer) => {
                self.keys.insert(*link, *peer);
            }
            Input::Closed(link) => _ = self.keys.remove(link),
            Input::Message(link, Message::Block(block)) => {
                let signer =
                    self.keys.get(link).filter(|key| self.admitted.get(key) == Some(link))?;
                let (node, date) = (node?, block.signature.date);
                let block =
                    Block { generation: node.number_of(block.generation)?, ..block.clone() };
                let is_owed =
                    block.verify(node.manifest(), signer).is_ok() && date.is_none_or(is_near);
                return is_owed.then_some(*signer);
            }
            Input::Message(link, _) => self.speaking = Some(*link),
            _ => {}
        }
        None
    }

    pub(super) fn follow_record(&mut self, event: &Event) {
        match event {
            Event::Up { .. } => *self = Self::default(),
            Event::Linked { peer } => {
                let link = self.speaking.filter(|link| self.keys.get(link) == Some(peer));
                self.admitted.extend(link.map(|link| (*peer, link)));
            }
            Event::Unlinked { peer, .. } => _ = self.admitted.remove(peer),
            _ => {}
        }
    }
}

/// Whether every peer of the launch must take a block with this date.
fn is_near(Date(ms): Date) -> bool {
    (RELEASE_MS as u64 - 29 * DAY_MS..RELEASE_MS as u64 + DAY_MS).contains(&ms)
}
