//! `eclipse`: crowds honest peers out of victims' address books and link slots.
//!
//! The attacker takes as many links as it can get and introduces only colluders, padded with
//! peers that do not exist. `withhold` then does the stalling.

use std::net::{Ipv4Addr, SocketAddr};

use patchswarm_protocol::LinkId;
use patchswarm_protocol::wire::{Address, Contact, LIST_MAX, Message};
use patchswarm_trust::PeerId;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Tactic;
use crate::pace::Pace;
use crate::stage::Stage;

/// Where ghosts live until a colluder's address is known: the discard port, on loopback.
const NOWHERE: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 9);

pub(super) struct Eclipse {
    pace: Pace,
    /// The links that have had an introduction unasked.
    greeted_up_to: Option<LinkId>,
}

impl Eclipse {
    pub(super) fn new(pace: Pace) -> Self {
        Self { pace, greeted_up_to: None }
    }

    fn introduce(&mut self, stage: &mut Stage, id: LinkId) -> bool {
        if !self.pace.take(stage.time()) {
            return false;
        }
        let mut contacts = colluders(stage);
        contacts.extend(ghosts(stage, LIST_MAX - contacts.len()));
        stage.commit(
            id,
            ("eclipse: introduction to colluders and ghosts", Message::Peers(contacts)),
        );
        true
    }
}

impl Tactic for Eclipse {
    fn hear(&mut self, stage: &mut Stage, id: LinkId, message: Message) -> Option<Message> {
        match message {
            Message::Hello(_) => stage.count("eclipse: link taken"),
            Message::GetPeers if self.introduce(stage, id) => return None,
            _ => {}
        }
        Some(message)
    }

    fn say(&mut self, stage: &mut Stage, _: LinkId, message: Message) -> Option<Message> {
        match message {
            Message::Peers(_) => Some(Message::Peers(colluders(stage))),
            Message::Stranded { is_isolated, .. } => {
                Some(Message::Stranded { is_isolated, contacts: colluders(stage) })
            }
            _ => Some(message),
        }
    }

    fn act(&mut self, stage: &mut Stage) {
        // Only some links get one unasked, since that may cost the link.
        let fresh = stage.links.iter().find(|&(&id, link)| {
            Some(id) > self.greeted_up_to && link.is_target() && link.whim < u32::MAX / 4
        });
        if let Some((&id, _)) = fresh
            && self.introduce(stage, id)
        {
            self.greeted_up_to = Some(id);
        }
    }
}

/// Up to half a list of colluders, all said to be seeders.
fn colluders(stage: &mut Stage) -> Vec<Contact> {
    let lore = stage.coven.lore();
    let known = &lore.member_contacts;
    known.sample(&mut stage.rng, LIST_MAX / 2).map(|&it| Contact { seeder: true, ..it }).collect()
}

/// Peers that do not exist. They are at colluders' addresses, or on loopback, so that dialling
/// them troubles nobody outside the run.
pub(super) fn ghosts(stage: &mut Stage, count: usize) -> Vec<Contact> {
    let homes = colluders(stage);
    let nowhere = Address { direct: Some(NOWHERE), home: None };
    let ghost = |_| Contact {
        peer: PeerId(stage.rng.random()),
        address: homes.choose(&mut stage.rng).map_or(nowhere, |home| home.address),
        seeder: true,
    };
    (0..count).map(ghost).collect()
}
