//! The specification's worked examples are what the code makes. `UPDATE_VECTORS=1` rewrites them.

use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use patchswarm_coding::{Coefficients, encode};
use patchswarm_net::Lane;
use patchswarm_net::wire::{Ack, Part, Piece};
use patchswarm_protocol::wire::{Hello, Message, Request, StampReply};
use patchswarm_trust::{
    Block, Chain, Digest, Identity, Layout, Manifest, NonceBatch, Origin, Proof, Stamp, TagPage,
    Terms, Ticket,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::root;

const PREAMBLE: &str = "\
Test vectors. Each line of hexadecimal follows its description.

The patch has 4,096 bytes, and byte i is i mod 251. Its blocks have 64 bytes, so it has two generations.
One identity is the publisher, the admission key and origin 0, and its Ed25519 seed is 32 bytes of 7.
The player's seed is 32 bytes of 8. Every block is of generation 1, and is signed by the player.
";

type Vectors = Vec<(&'static str, Vec<u8>)>;

struct Launch {
    patch: Vec<u8>,
    manifest: Manifest,
    studio: Identity,
    player: Identity,
}

impl Launch {
    fn new() -> Self {
        let patch: Vec<u8> = (0..4096).map(|at| (at % 251) as u8).collect();
        let [studio, player] = [7, 8].map(|seed| Identity::from_bytes(&[seed; 32]));
        let terms = Terms {
            origins: vec![Origin { key: studio.id(), address: "host:1".into() }],
            mirrors: Vec::new(),
            admission: studio.id(),
            open: false,
            key_interval: Duration::from_secs(5),
            max_skew: Duration::from_millis(500),
            deadline: None,
            game: None,
            spare_origins: Vec::new(),
        };
        let layout = Layout::new(4096, 64).unwrap();
        let manifest = Manifest::publish(&patch[..], layout, terms, &studio).unwrap();
        Self { patch, manifest, studio, player }
    }

    /// The good payload whose coefficients are all `weight`.
    fn mix(&self, weight: u8) -> (Coefficients, Vec<u8>) {
        let (coefficients, mut payload) = (Coefficients([weight; 32]), vec![0; 64]);
        encode(&self.patch[2048..], &[coefficients], &mut [&mut payload]);
        (coefficients, payload)
    }

    fn blocks(&self) -> Vectors {
        let Self { manifest, studio, player, .. } = self;
        let ticket = Ticket::issue(manifest, &player.id(), studio);
        let hello = Hello { ticket: Some(ticket.clone()), ..Hello::default() };
        let mixes = [3, 4].map(|weight| self.mix(weight)).map(|(row, bytes)| (row, bytes.into()));
        let (good, _) = Block::sign_all(manifest, (player, None), 1, mixes).remove(0);
        let (coefficients, mut payload) = self.mix(3);
        payload[40] ^= 1;
        let (bad, header) = Block::sign(manifest, player, 1, coefficients, payload.into());
        let header = header.with_ticket(Arc::new(ticket));
        let proof = Proof::build(manifest, &header, &bad.payload, &self.patch[2048..]).unwrap();
        vec![
            ("The manifest", manifest.to_bytes()),
            ("The patch id", manifest.id().0.into()),
            ("The player's Hello", frame(Message::Hello(hello))),
            (
                "A good Block whose coefficients are all 3, signed with one whose are all 4",
                frame(Message::Block(good)),
            ),
            (
                "That Block with one bit of byte 40 flipped, signed alone",
                frame(Message::Block(bad)),
            ),
            ("The Proof against it", frame(Message::Proof(Box::new(proof.proof().clone())))),
        ]
    }

    fn checks(&self) -> Vectors {
        let Self { manifest, studio, .. } = self;
        let chain = Chain::new(manifest, 0, 2, &mut ChaCha8Rng::seed_from_u64(0));
        let mac = chain.key(2).expand(manifest);
        let page = TagPage::issue(manifest, studio, &mac, 1, &self.patch[2048..]);
        let seals = [1, 2, 3].map(|byte| Digest([byte; 32]));
        let tree = NonceBatch::new(&seals);
        let stamp = Stamp::issue(manifest, studio, chain.id(), 2, tree.root(), 1000, 1000);
        let reply = StampReply { seal: seals[1], path: tree.path(1), stamp };
        vec![
            ("A Key message with key 2 of a chain", frame(Message::Key(chain.key(2).release()))),
            ("The MAC of the good block's payload under it", mac.tag(&self.mix(3).1).0.into()),
            (
                "Pages, for that key and generation 1",
                frame(Message::Pages(vec![page.signed().clone()])),
            ),
            (
                "A Stamp message for a challenge of 32 bytes of 2",
                frame(Message::Stamp(Box::new(reply))),
            ),
        ]
    }
}

fn frame(message: Message) -> Vec<u8> {
    message.encode().into()
}

fn acknowledgement() -> Vec<u8> {
    Part::Ack(Ack { delay: Duration::ZERO, ranges: vec![7..10, 0..5] }).to_vec()
}

fn parts() -> Vectors {
    let bytes = &frame(Message::Request(Request { generation: 300, blocks: 4, gaps: vec![] }));
    let piece = Piece { lane: Lane::Control, frame: 7, frame_len: 5, offset: 0, bytes };
    vec![
        ("A frame with all of control message 7, which is a Request", Part::Piece(piece).to_vec()),
        ("A frame that acknowledges packets 7 to 9 and 0 to 4", acknowledgement()),
    ]
}

#[test]
fn the_vectors_are_the_codes() {
    let (launch, path) = (Launch::new(), root().join("docs/spec/vectors.txt"));
    let vectors = [launch.blocks(), launch.checks(), parts()].concat().into_iter();
    let text = vectors.fold(PREAMBLE.to_owned(), |text, (name, bytes)| {
        format!("{text}\n{name}:\n{}\n", hex::encode(bytes))
    });
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(&path, &text).unwrap();
    }
    assert_eq!(fs::read_to_string(path).unwrap(), text, "a format has changed");
}

#[test]
fn the_example_of_an_acknowledgement_is_a_real_frame() {
    let page = fs::read_to_string(root().join("docs/spec/transport.md")).unwrap();
    assert!(page.replace(' ', "").contains(&hex::encode(acknowledgement())));
}
