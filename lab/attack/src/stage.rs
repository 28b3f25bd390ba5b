//! What every attack has at hand.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use patchswarm_coding::Coefficients;
use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Input, LinkId, Now, Output, Settings, Time};
use patchswarm_trust::{Block, Identity, LogId, Manifest, PeerId, SignedHeader, Ticket};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::link::{Link, Maker};
use crate::patch::Patch;
use crate::{Coven, Note, Plot};

/// Names a kind of misdeed in reports.
pub(crate) type Deed = &'static str;

pub(crate) struct Stage {
    pub(crate) now: Now,
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) identity: Identity,
    pub(crate) patch: Patch,
    pub(crate) coven: Arc<dyn Coven>,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) links: BTreeMap<LinkId, Link>,
    /// Whether an honest peer has shown or told us that we are expelled.
    pub(crate) convicted: bool,
    /// The last page of each log that it has told its victims of.
    pub(crate) touted: BTreeMap<LogId, u32>,
    /// Until then the attacker neither makes nor takes connections.
    pub(crate) hidden_until: Time,
    /// When the uplink last showed that it has room for blocks.
    pub(crate) drained_at: Time,
    pub(crate) outputs: VecDeque<Output>,
    /// Waiting to go into the honest node.
    pub(crate) inputs: VecDeque<Input>,
    pub(crate) deeds: BTreeMap<Deed, u64>,
}

impl Stage {
    pub(crate) fn new(settings: &Settings, now: Now, plot: &Plot) -> Self {
        // Each identity draws differently, even if a harness gives all of them one seed.
        let mut seed = settings.identity.id().0;
        seed[..8].copy_from_slice(&plot.seed.to_le_bytes());
        if let Some(ticket) = settings.ticket.clone() {
            plot.coven.share(Note::Ticket(settings.identity.id(), ticket));
        }
        Self {
            now,
            manifest: settings.manifest.clone(),
            identity: settings.identity.clone(),
            patch: Patch::new(plot.patch.clone(), settings.manifest.layout()),
            coven: plot.coven.clone(),
            rng: ChaCha8Rng::from_seed(seed),
            links: BTreeMap::new(),
            convicted: false,
            touted: BTreeMap::new(),
            hidden_until: Time::ZERO,
            drained_at: now.monotonic,
            outputs: VecDeque::new(),
            inputs: VecDeque::new(),
            deeds: BTreeMap::new(),
        }
    }

    pub(crate) fn time(&self) -> Time {
        self.now.monotonic
    }

    pub(crate) fn interval(&self) -> Duration {
        self.manifest.terms().key_interval
    }

    pub(crate) fn is_hidden(&self) -> bool {
        self.time() < self.hidden_until
    }

    pub(crate) fn is_colluder(&self, peer: &PeerId) -> bool {
        self.coven.lore().members.contains(peer)
    }

    /// Blocks on their way out, over all links.
    pub(crate) fn leaving(&self) -> usize {
        // The honest node may have left a whole batch on a link that it dropped as dead.
        let counts = |link: &Link, maker: &Maker| !link.adopted || *maker == Maker::Attacker;
        self.links.values().flat_map(|it| it.leaving.iter().filter(move |m| counts(it, m))).count()
    }

    pub(crate) fn count(&mut self, deed: Deed) {
        *self.deeds.entry(deed).or_default() += 1;
    }

    /// Sends a message of the attacker's own making.
    pub(crate) fn send(&mut self, id: LinkId, message: Message) {
        if let (Message::Block(block), Some(link)) = (&message, self.links.get_mut(&id)) {
            link.leaving.push_back(Maker::Attacker);
            link.last_block = Some((block.generation, block.coefficients));
        }
        self.outputs.push_back(Output::Send(id, message));
    }

    /// Sends and counts.
    pub(crate) fn commit(&mut self, id: LinkId, (deed, message): (Deed, Message)) {
        self.count(deed);
        self.send(id, message);
    }

    /// Drops a link without a word.
    pub(crate) fn close(&mut self, id: LinkId) {
        self.outputs.push_back(Output::Close(id));
        if self.links.remove(&id).is_some_and(|link| !link.adopted) {
            self.inputs.push_back(Input::Closed(id));
        }
    }

    /// A random link to an honest peer, among those that suit.
    pub(crate) fn target(&mut self, suits: impl Fn(&Link) -> bool) -> Option<LinkId> {
        let links = self.links.iter().filter(|(_, link)| link.is_target() && suits(link));
        links.map(|(&id, _)| id).choose(&mut self.rng)
    }

    /// The variant that this link gets.
    pub(crate) fn variant<T: Copy>(&self, id: LinkId, variants: &[T]) -> T {
        variants[self.links[&id].whim as usize % variants.len()]
    }

    /// `None` for an empty patch.
    pub(crate) fn any_generation(&mut self) -> Option<u32> {
        let generations = self.manifest.layout().generations();
        (generations > 0).then(|| self.rng.random_range(0..generations))
    }

    /// A random vector, and its true payload.
    pub(crate) fn any_mix(&mut self, generation: u32) -> (Coefficients, Vec<u8>) {
        let coefficients = Coefficients::random(&mut self.rng);
        (coefficients, self.patch.mix(generation, &coefficients))
    }

    pub(crate) fn sign(&self, generation: u32, vector: Coefficients, payload: Vec<u8>) -> Block {
        Block::sign(&self.manifest, &self.identity, generation, vector, payload.into()).0
    }

    /// The signer's real ticket if the coven has seen it, and else one of our own making.
    pub(crate) fn ticket_of(&self, signer: &PeerId) -> Ticket {
        let real = self.coven.lore().tickets.get(signer).cloned();
        real.unwrap_or_else(|| Ticket::issue(&self.manifest, signer, &self.identity))
    }

    /// All that a proof needs of a signed block.
    pub(crate) fn header(&self, signer: &PeerId, block: &Block) -> Option<SignedHeader> {
        let header = block.verify(&self.manifest, signer).ok()?;
        Some(header.with_ticket(Arc::new(self.ticket_of(signer))))
    }

    pub(crate) fn good_block(&mut self, generation: u32) -> Block {
        let (coefficients, payload) = self.any_mix(generation);
        self.sign(generation, coefficients, payload)
    }

    pub(crate) fn flip_a_bit(&mut self, bytes: &mut [u8]) {
        if !bytes.is_empty() {
            bytes[self.rng.random_range(0..bytes.len())] ^= 1 << self.rng.random_range(0..8);
        }
    }
}
