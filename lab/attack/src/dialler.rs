//! Finding new victims, before and after conviction.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_protocol::wire::{Contact, Message};
use patchswarm_protocol::{Output, Time};
use patchswarm_trust::PeerId;
use rand::seq::IndexedRandom;

use crate::stage::Stage;

/// Handshakes cost the attacker as much as the victim.
const PENDING_MAX: usize = 8;

/// Contacts drawn at each tick, in the hope of one that is worth dialling.
const DRAWS: usize = 8;

/// Key intervals before the same peer is dialled again.
const REDIAL_INTERVALS: u32 = 3;

#[derive(Default)]
pub(crate) struct Dialler {
    pending: BTreeSet<PeerId>,
    redial_at: BTreeMap<PeerId, Time>,
    ask_at: Time,
}

impl Dialler {
    /// Whether the dial that has just ended was ours, and so is none of the honest node's business.
    pub(crate) fn settle(&mut self, peer: &PeerId) -> bool {
        self.pending.remove(peer)
    }

    pub(crate) fn tick(&mut self, stage: &mut Stage, links_max: usize) {
        if stage.time() >= self.ask_at
            && let Some(id) = stage.target(|_| true)
        {
            self.ask_at = stage.time() + stage.interval();
            stage.send(id, Message::GetPeers);
        }
        let has_room =
            self.pending.len() < PENDING_MAX && stage.links.len() + self.pending.len() < links_max;
        if has_room
            && !stage.is_hidden()
            && let Some(Contact { peer, address, .. }) = self.draw(stage)
        {
            self.pending.insert(peer);
            self.redial_at.insert(peer, stage.time() + stage.interval() * REDIAL_INTERVALS);
            stage.outputs.push_back(Output::Dial(peer, address));
        }
    }

    /// Players make better victims than seeders, who need nothing and can judge a block at once.
    fn draw(&self, stage: &mut Stage) -> Option<Contact> {
        let (lore, now) = (stage.coven.lore(), stage.now.monotonic);
        (0..DRAWS)
            .filter_map(|_| lore.contacts.choose(&mut stage.rng).copied())
            .filter(|Contact { peer, .. }| {
                !lore.members.contains(peer)
                    && !self.pending.contains(peer)
                    && self.redial_at.get(peer).is_none_or(|&at| now >= at)
                    && stage.links.values().all(|link| link.peer != *peer)
            })
            .min_by_key(|contact| contact.seeder)
    }
}
