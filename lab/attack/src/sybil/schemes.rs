//! What each key does once it is linked.

use std::time::Duration;

use patchswarm_coding::Coefficients;
use patchswarm_protocol::LinkId;
use patchswarm_protocol::wire::{Address, Contact, Message, Request};
use patchswarm_scenario::AttackKind::{Burn, Hoard, HoardAll, Inquire, Leech, Redial, Reflect};
use patchswarm_trust::{Block, PeerId, Sketch};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Sybil;

/// As many as a holder reads from one key.
const INQUIRIES: usize = 8;

/// As many as a peer takes from one introduction.
const INTRODUCED: usize = 24;

/// A hoarder that sips takes one block in this many intervals.
const SIP_EVERY: u32 = 3;

/// A leech asks for so many blocks whenever it is owed no more than that.
const GULP: u8 = 8;

/// Time for the last message to arrive before a brief call ends.
const VISIT: Duration = Duration::from_millis(500);

impl Sybil {
    /// One hoarder in four also asks for the places that are kept for peers without an origin.
    pub(super) fn says_it_is_remote(&self, own: &PeerId) -> bool {
        matches!(self.plot.kind, Hoard | HoardAll) && own.0[0].is_multiple_of(4)
    }

    /// A peer that has dialled us expects an introduction. A leech has no use for players.
    pub(super) fn answered(&mut self, id: LinkId) {
        if self.plot.kind == Reflect {
            self.name_ghosts(id);
        } else if self.plot.kind == Leech {
            self.leave_after(id, Duration::ZERO);
        }
    }

    pub(super) fn hear(&mut self, id: LinkId, message: &Message) {
        // It may be called before its time, while the checker still counts it as honest.
        let has_turned = self.now.monotonic >= self.plot.from;
        if self.plot.kind == Leech {
            self.vouch(id, message);
        }
        match (self.plot.kind, message) {
            (Hoard | HoardAll, Message::Hello(_)) => self.count("hoard: place asked for"),
            (Hoard | HoardAll, Message::Status(_)) => self.sip(id),
            (Leech, Message::Status(_)) => self.leech(id, 0),
            (Leech, Message::Shortfall { blocks, .. }) => {
                self.links.entry(id).and_modify(|it| it.owed = it.owed.saturating_sub(*blocks));
            }
            (Leech, Message::Block(_)) => {
                if self.plot.manifest.origin_index(&self.links[&id].peer).is_none() {
                    self.count("leech: block from a seeder");
                }
                self.leech(id, 1);
            }
            (Reflect, Message::GetPeers) => self.name_ghosts(id),
            (Inquire, Message::Hello(_)) => {
                (0..INQUIRIES).for_each(|_| self.inquire(id));
                self.leave_after(id, VISIT);
            }
            (Redial, Message::Hello(_)) => {
                self.count("redial: call to an origin");
                self.leave_after(id, Duration::ZERO);
            }
            // The victim's status shows that it has read our hello, which a block could overtake.
            (Burn, Message::Status(_)) if has_turned && self.links[&id].hang_up_at.is_none() => {
                self.burn(id);
                self.leave_after(id, self.interval() * 4);
            }
            _ => {}
        }
    }

    fn leech(&mut self, id: LinkId, received: u8) {
        let generation = self.any_generation();
        let Some(link) = self.links.get_mut(&id) else { return };
        link.owed = link.owed.saturating_sub(received);
        if link.owed <= GULP {
            link.owed += GULP;
            self.send(id, Message::Request(Request { generation, blocks: GULP, gaps: Vec::new() }));
        }
    }

    fn vouch(&mut self, id: LinkId, message: &Message) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let own = (&*self.plot.manifest, &self.keys[&link.own]);
        if let Some(voucher) = link.takings.hear(own, &link.peer, message) {
            self.send(id, voucher);
        }
    }

    /// Every other hoarder takes a block now and then, so that it cannot be called idle.
    fn sip(&mut self, id: LinkId) {
        let (gap, generation) = (self.interval() * SIP_EVERY, self.any_generation());
        let Some(link) = self.links.get_mut(&id) else { return };
        if link.own.0[1].is_multiple_of(2) {
            link.sip = Some((link.fed_at + gap, generation));
        }
    }

    /// Makes the requests that are due.
    pub(super) fn take_sips(&mut self) {
        let now = self.now.monotonic;
        let mut due = Vec::new();
        for (&id, link) in &mut self.links {
            if let Some((_, generation)) = link.sip.take_if(|(at, _)| *at <= now) {
                link.fed_at = now;
                due.push((id, Request { generation, blocks: 1, gaps: Vec::new() }));
            }
        }
        for (id, request) in due {
            self.count("hoard: one block taken");
            self.send(id, Message::Request(request));
        }
    }

    /// An empty sketch costs us a hundred bytes, and the holder a whole generation's read.
    fn inquire(&mut self, id: LinkId) {
        let sketch = Box::new(Sketch {
            generation: self.any_generation(),
            coefficients: Coefficients::random(&mut self.rng),
            salt: self.rng.random(),
            prints: Vec::new(),
        });
        let signer = PeerId(self.rng.random());
        self.count("inquire: empty sketch");
        self.send(id, Message::Inquiry { signer, sketch, hops_left: u8::MAX });
    }

    fn burn(&mut self, id: LinkId) {
        let generation = self.any_generation();
        let manifest = &self.plot.manifest;
        let payload = vec![0xa5; manifest.layout().block_len_of(generation)];
        let (key, vector) = (&self.keys[&self.links[&id].own], Coefficients::random(&mut self.rng));
        let (block, _) = Block::sign(manifest, key, generation, vector, payload.into());
        self.count("burn: bad block");
        self.send(id, Message::Block(block));
    }

    fn name_ghosts(&mut self, id: LinkId) {
        let address = Address { direct: Some(self.plot.third_party), home: None };
        let ghosts = self.ghosts.sample(&mut self.rng, INTRODUCED).enumerate();
        let contacts = ghosts.map(|(at, &peer)| Contact { peer, address, seeder: at % 3 == 0 });
        let message = Message::Peers(contacts.collect());
        self.count("reflect: introduction to a third party");
        self.send(id, message);
    }

    fn leave_after(&mut self, id: LinkId, span: Duration) {
        let at = self.now.monotonic + span;
        self.links.entry(id).and_modify(|link| link.hang_up_at = Some(at));
    }

    fn any_generation(&mut self) -> u32 {
        self.rng.random_range(0..self.plot.manifest.layout().generations().max(1))
    }
}
