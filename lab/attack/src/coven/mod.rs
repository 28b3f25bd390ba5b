//! What colluders tell one another, outside the swarm and at no cost.

mod folder;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Mutex, RwLock, RwLockReadGuard};

use patchswarm_protocol::wire::Contact;
use patchswarm_trust::{
    Block, ChainId, Key, KeyRelease, LogPart, Manifest, PeerId, Proof, TagPage, Ticket,
    TripwireRelease,
};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::null_space::NullSpace;
pub use folder::FolderCoven;

/// Blocks and proofs are only raw material for forgeries, so a few of each will do.
const SAMPLES_MAX: usize = 16;

/// The colluders' shared knowledge.
pub trait Coven: Send + Sync {
    /// Tells everyone.
    fn share(&self, note: Note);

    /// All that has been told so far.
    fn lore(&self) -> RwLockReadGuard<'_, Lore>;
}

/// One thing worth telling.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// This key is one of ours.
    Member(PeerId),
    /// How to reach a peer, ours or not.
    Contact(Contact),
    /// The ticket that this peer shows.
    Ticket(PeerId, Ticket),
    /// A key that an honest peer disclosed or forwarded.
    Key(KeyRelease),
    /// The same for a tripwire.
    Tripwire(Box<TripwireRelease>),
    /// A block that this honest peer signed.
    Block(PeerId, Block),
    /// An origin's tags.
    Page(Box<TagPage>),
    /// A true proof against one of ours.
    Proof(Box<Proof>),
    /// An origin's true list of culprits.
    Log(LogPart),
}

/// The sum of the [`Note`]s.
#[derive(Default)]
pub struct Lore {
    pub(crate) members: BTreeSet<PeerId>,
    /// Of those members whose addresses are known, in the members' order.
    pub(crate) member_contacts: Vec<Contact>,
    /// In the order in which they became known.
    pub(crate) contacts: Vec<Contact>,
    places: BTreeMap<PeerId, usize>,
    pub(crate) tickets: BTreeMap<PeerId, Ticket>,
    pub(crate) blocks: Vec<(PeerId, Block)>,
    /// One for each generation of `blocks`, once it has been seen.
    pub(crate) pages: BTreeMap<u32, TagPage>,
    pub(crate) proofs: Vec<Proof>,
    pub(crate) log: Option<LogPart>,
    /// Each key that was the newest of its chain when it came, oldest first.
    pub(crate) keys: Vec<KeyRelease>,
    newest: BTreeMap<ChainId, u32>,
    /// The same for tripwires, each with the number of keys that came before it.
    pub(crate) tripwires: Vec<(usize, TripwireRelease)>,
    /// Only forgers need this, so it is brought up to date when they ask.
    forge: Mutex<Option<Forge>>,
}

struct Forge {
    space: NullSpace,
    /// How many of the lore's keys are in the space.
    taken: usize,
    tripwires_taken: usize,
    newest: BTreeMap<ChainId, Key>,
}

impl Lore {
    /// Whether the note says anything new.
    pub fn lacks(&self, note: &Note) -> bool {
        match note {
            Note::Member(peer) => !self.members.contains(peer),
            // Only a first or a better address: peers may be told of differently for ever.
            Note::Contact(new) => self
                .contact(&new.peer)
                .is_none_or(|known| known.address.direct.is_none() && new.address.direct.is_some()),
            Note::Ticket(peer, _) => !self.tickets.contains_key(peer),
            Note::Key(key) => self.newest.get(&key.chain).is_none_or(|&index| index < key.index),
            Note::Tripwire(new) => {
                let newest = self.tripwires.iter().rfind(|(_, it)| it.chain == new.chain);
                newest.is_none_or(|(_, it)| it.place() < new.place())
            }
            Note::Block(..) => self.blocks.len() < SAMPLES_MAX,
            Note::Page(page) => {
                !self.pages.contains_key(&page.id.generation)
                    && self.blocks.iter().any(|(_, block)| block.generation == page.id.generation)
            }
            Note::Proof(proof) => self.proofs.len() < SAMPLES_MAX && !self.proofs.contains(proof),
            Note::Log(_) => self.log.is_none(),
        }
    }

    fn learn(&mut self, note: Note) {
        if !self.lacks(&note) {
            return;
        }
        match note {
            Note::Member(peer) => {
                self.members.insert(peer);
                self.list_if_member(&peer);
            }
            Note::Contact(contact) => {
                match self.places.get(&contact.peer) {
                    Some(&place) => self.contacts[place] = contact,
                    None => {
                        self.places.insert(contact.peer, self.contacts.len());
                        self.contacts.push(contact);
                    }
                }
                self.list_if_member(&contact.peer);
            }
            Note::Ticket(peer, ticket) => _ = self.tickets.insert(peer, ticket),
            Note::Key(key) => {
                self.newest.insert(key.chain, key.index);
                self.keys.push(key);
            }
            Note::Tripwire(it) => self.tripwires.push((self.keys.len(), *it)),
            Note::Block(signer, block) => self.blocks.push((signer, block)),
            Note::Page(page) => _ = self.pages.insert(page.id.generation, *page),
            Note::Proof(proof) => self.proofs.push(*proof),
            Note::Log(part) => self.log = Some(part),
        }
    }

    fn list_if_member(&mut self, peer: &PeerId) {
        let Some(contact) = self.members.get(peer).and_then(|it| self.contact(it)) else { return };
        match self.member_contacts.binary_search_by_key(peer, |it| it.peer) {
            Ok(place) => self.member_contacts[place] = contact,
            Err(place) => self.member_contacts.insert(place, contact),
        }
    }

    pub(crate) fn contact(&self, peer: &PeerId) -> Option<Contact> {
        self.places.get(peer).map(|&place| self.contacts[place])
    }

    /// An error that passes under every disclosed key and tripwire, or as many of the newest as fit.
    pub(crate) fn unseen_error(
        &self,
        manifest: &Manifest,
        block_len: usize,
        rng: &mut impl Rng,
    ) -> Vec<u8> {
        let mut forge = self.forge.lock().expect("no forger has panicked");
        let forge = forge.get_or_insert_with(|| Forge {
            space: NullSpace::new(manifest.layout().block_len()),
            taken: 0,
            tripwires_taken: 0,
            newest: BTreeMap::new(),
        });
        let mut fresh = VecDeque::new();
        for (at, release) in self.keys.iter().enumerate().skip(forge.taken) {
            let known = forge.newest.get(&release.chain);
            let Ok(key) = release.verify(manifest, known) else { continue };
            // A key gives away all before it, also those that none of us saw.
            let first = known.map_or(1, |known| known.index() + 1);
            fresh.extend((first..=key.index()).filter_map(|index| Some((at, key.earlier(index)?))));
            fresh.drain(..fresh.len().saturating_sub(forge.space.capacity()));
            forge.newest.insert(release.chain, key);
        }
        forge.taken = self.keys.len();
        let fitting = self.tripwires.len().saturating_sub(4 * forge.space.capacity());
        let first =
            std::mem::replace(&mut forge.tripwires_taken, self.tripwires.len()).max(fitting);
        // In the order in which they came, since the oldest give way.
        for tripwire in self.tripwires[first..].iter().map(Some).chain([None]) {
            let keys_before = tripwire.map_or(usize::MAX, |it| it.0);
            for (_, key) in fresh.drain(..fresh.partition_point(|(at, _)| *at < keys_before)) {
                let key = key.expand(manifest);
                forge.space.add(|block| key.tag(block).0);
            }
            if let Some(Ok(tripwire)) = tripwire.map(|it| it.1.verify(manifest)) {
                forge.space.add(|block| tripwire.tag(block));
            }
        }
        forge.space.error(block_len, rng)
    }
}

/// A coven whose members are in one process.
#[derive(Default)]
pub struct MemoryCoven(RwLock<Lore>);

impl Coven for MemoryCoven {
    fn share(&self, note: Note) {
        self.0.write().expect("no colluder has panicked").learn(note);
    }

    fn lore(&self) -> RwLockReadGuard<'_, Lore> {
        self.0.read().expect("no colluder has panicked")
    }
}
