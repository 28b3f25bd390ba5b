//! A small published patch, and everything that its parties can sign.

use std::sync::Arc;
use std::time::Duration;

use patchswarm_coding::{Coefficients, Span, encode};
use patchswarm_protocol::wire::{Message, Suspect};
use patchswarm_trust::{
    Block, Chain, Disclosed, Excerpt, Grounds, Identity, Layout, MacKey, Manifest, Origin, PeerId,
    Proof, SignedHeader, Sketch, TagPage, Terms, Ticket,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A party. Its key follows from its name, and every name has a ticket.
pub(crate) type Name = u16;

/// The origin that the script speaks for.
pub(crate) const ORIGIN: Name = 0;
/// The node's name if it is an origin, and if it is not.
pub(crate) const OWN_ORIGIN: Name = 1;
pub(crate) const OWN_PEER: Name = Name::MAX;
pub(crate) const PUBLISHER: Name = Name::MAX - 1;
pub(crate) const ADMISSION: Name = Name::MAX - 2;

pub(crate) const INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const BLOCK_LEN: usize = 64;
pub(crate) const GENERATION_LEN: usize = 32 * BLOCK_LEN;

pub(crate) fn identity(name: Name) -> Identity {
    let mut secret = [7; 32];
    secret[..2].copy_from_slice(&name.to_le_bytes());
    Identity::from_bytes(&secret)
}

pub(crate) fn id(name: Name) -> PeerId {
    identity(name).id()
}

pub(crate) fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

/// What is added to a block's true payload.
#[derive(Clone, Copy)]
pub(crate) enum Flaw {
    None,
    /// One bit of this byte, counted round the payload.
    Bit(usize),
    /// An error in the first 32 bytes.
    Error(Coefficients),
}

impl Flaw {
    /// Only the second KiB of the generation depends on this byte.
    pub(crate) const SECOND_COLUMN: Self = Self::Bit(32);

    /// An error that none of up to three keys can see: each is eight equations in 32 unknowns.
    pub(crate) fn unseen_by(keys: &[MacKey]) -> Self {
        Self::unseen_in(keys.iter().map(|key| |payload: &[u8]| key.tag(payload).0))
    }

    /// An error that leaves each of these tags as it was.
    pub(crate) fn unseen_in<const N: usize>(
        macs: impl IntoIterator<Item = impl Fn(&[u8]) -> [u8; N]>,
    ) -> Self {
        let mut equations = Span::default();
        for mac in macs {
            let tag_of_byte = |at| {
                let mut payload = [0; BLOCK_LEN];
                payload[at] = 1;
                mac(&payload)
            };
            let tags: [_; 32] = std::array::from_fn(tag_of_byte);
            for row in 0..N {
                equations.insert(&Coefficients(tags.map(|tag| tag[row])));
            }
        }
        Self::Error(equations.orthogonal(1, &mut rng(0))[0])
    }
}

#[derive(Clone)]
pub(crate) struct Launch {
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) bytes: Arc<[u8]>,
}

impl Launch {
    /// The last generation is short, so that its second KiB is all padding.
    pub(crate) fn of_generations(count: usize) -> Self {
        Self::new(count * GENERATION_LEN - 1100, BLOCK_LEN, false)
    }

    pub(crate) fn new(size: usize, block_len: usize, open: bool) -> Self {
        let mut bytes = vec![0; size];
        rng(1).fill_bytes(&mut bytes);
        let origin = |name| Origin { key: id(name), address: "127.0.0.1:9".into() };
        let terms = Terms {
            origins: vec![origin(ORIGIN), origin(OWN_ORIGIN)],
            mirrors: Vec::new(),
            admission: id(ADMISSION),
            open,
            key_interval: INTERVAL,
            max_skew: INTERVAL / 2,
            deadline: None,
            game: None,
            spare_origins: Vec::new(),
        };
        let layout = Layout::new(size as u64, block_len).unwrap();
        let manifest = Manifest::publish(&bytes[..], layout, terms, &identity(PUBLISHER)).unwrap();
        Self { manifest: Arc::new(manifest), bytes: bytes.into() }
    }

    pub(crate) fn under(self, terms: Terms) -> Self {
        let (layout, key) = (self.manifest.layout().clone(), identity(PUBLISHER));
        let manifest = Manifest::publish(&self.bytes[..], layout, terms, &key).unwrap();
        Self { manifest: Arc::new(manifest), ..self }
    }

    pub(crate) fn generations(&self) -> u32 {
        self.manifest.layout().generations()
    }

    /// A seeder's, so that its holder may say that it is a seeder or a player.
    pub(crate) fn ticket(&self, name: Name) -> Ticket {
        Ticket::issue_as(&self.manifest, &id(name), &identity(ADMISSION), true)
    }

    pub(crate) fn player_ticket(&self, name: Name) -> Ticket {
        Ticket::issue(&self.manifest, &id(name), &identity(ADMISSION))
    }

    /// With its padding.
    pub(crate) fn generation(&self, generation: u32) -> Vec<u8> {
        let layout = self.manifest.layout();
        let start = layout.offset(generation) as usize;
        let mut bytes = self.bytes[start..][..layout.file_len(generation)].to_vec();
        bytes.resize(layout.padded_len(generation), 0);
        bytes
    }

    pub(crate) fn payload(&self, generation: u32, coefficients: Coefficients) -> Vec<u8> {
        let mut payload = vec![0; self.manifest.layout().block_len_of(generation)];
        encode(&self.generation(generation), &[coefficients], &mut [&mut payload]);
        payload
    }

    pub(crate) fn block(
        &self,
        signer: Name,
        generation: u32,
        coefficients: Coefficients,
        flaw: Flaw,
    ) -> Block {
        let mut payload = self.payload(generation, coefficients);
        let len = payload.len();
        match flaw {
            Flaw::None => {}
            Flaw::Bit(at) => payload[at % len] ^= 1,
            Flaw::Error(error) => payload.iter_mut().zip(error.0).for_each(|(byte, e)| *byte ^= e),
        }
        Block::sign(&self.manifest, &identity(signer), generation, coefficients, payload.into()).0
    }

    /// Opens one column of a block, whether it is wrong there or not.
    pub(crate) fn proof(&self, signer: Name, block: &Block, column: u32) -> Option<Proof> {
        let header = self.header(signer, block)?;
        let generation = self.generation(block.generation);
        Proof::at_column(&self.manifest, &header, &block.payload, &generation, column)
    }

    /// Asks a holder which chunk of this block is wrong.
    pub(crate) fn inquiry(&self, signer: Name, block: &Block) -> Message {
        let sketch = Sketch::new(&self.header(signer, block).unwrap(), &block.payload, [0; 8]);
        Message::Inquiry { signer: id(signer), sketch: Box::new(sketch), hops_left: 4 }
    }

    pub(crate) fn excerpt(&self, signer: Name, block: &Block, chunk: u32) -> Message {
        let excerpt = Excerpt::new(&self.header(signer, block).unwrap(), &block.payload, chunk);
        Message::Excerpt(Box::new(excerpt.unwrap()))
    }

    fn header(&self, signer: Name, block: &Block) -> Option<SignedHeader> {
        let header = block.verify(&self.manifest, &id(signer)).ok()?;
        Some(header.with_ticket(Arc::new(self.ticket(signer))))
    }

    /// An accusation under a key of an earlier chain. If the tags are of `rotten` data, even a good
    /// block fails them, and only a holder can tell.
    pub(crate) fn suspect(&self, signer: Name, block: Block, rotten: bool) -> Suspect {
        let key = Chain::new(&self.manifest, 0, 1, &mut rng(4)).key(1);
        let mut bytes = self.generation(block.generation);
        bytes[0] ^= u8::from(rotten);
        let page = self.page(&key.expand(&self.manifest), block.generation, &bytes);
        let grounds = Grounds { page, secret: Disclosed::Key(key.release().secret) };
        Suspect { signer: id(signer), ticket: self.ticket(signer), block, grounds, hops_left: 4 }
    }

    /// The scripted origin's tags for these bytes, be they the true ones or not.
    pub(crate) fn page(&self, key: &MacKey, generation: u32, bytes: &[u8]) -> TagPage {
        TagPage::issue(&self.manifest, &identity(ORIGIN), key, generation, bytes).signed().clone()
    }
}
