//! Tools to write a launch by hand. Times are seconds from release.

use std::collections::BTreeSet;
use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_checker::{Record, Report, Run, check};
use patchswarm_coding::{Coefficients, encode};
use patchswarm_protocol::{BlockId, Event, Line};
use patchswarm_scenario::timeline::{self, Bytes32, Ending, Moment};
use patchswarm_scenario::{Bound, Cut, PeerIndex, Plan, Role, Timeline, micros};
use patchswarm_trust::{
    Block, Chain, Identity, Layout, Manifest, Origin, PeerId, Proof, Terms, Ticket,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub(crate) const ORIGIN: PeerIndex = 0;
pub(crate) const SEEDER: PeerIndex = 1;
pub(crate) const ANN: PeerIndex = 2;
pub(crate) const BOB: PeerIndex = 3;
pub(crate) const EVE: PeerIndex = 4;

pub(crate) const HONEST: [PeerIndex; 4] = [ORIGIN, SEEDER, ANN, BOB];

/// Not zero, so that mixing up the plan's time and the machine's fails.
const RELEASE_US: u64 = 77_000_000;

const BLOCK_LEN: usize = 64;

const SCENARIO: &str = "
    name = 'by-hand'
    seed = 1
    patch_mib = 0.0038
    key_interval_s = 1
    max_skew_s = 0.5
    deadline_s = 10
    group = [
        { name = 'origin', role = 'origin', count = 1, up_mbit = 1, down_mbit = 1 },
        { name = 'seeder', role = 'seeder', count = 1, up_mbit = 1, down_mbit = 1 },
        { name = 'ann', role = 'player', count = 1, up_mbit = 1, down_mbit = 1 },
        { name = 'bob', role = 'player', count = 1, up_mbit = 1, down_mbit = 1 },
        { name = 'eve', role = 'player', count = 1, up_mbit = 1, down_mbit = 1, attack = 'corrupt' },
    ]";

pub(crate) struct Launch {
    pub(crate) plan: Plan,
    pub(crate) timeline: Timeline,
    pub(crate) manifest: Manifest,
    pub(crate) hotfixes: Vec<Manifest>,
    pub(crate) patch: Vec<u8>,
    pub(crate) records: Vec<Record>,
    pub(crate) chain: Chain,
    pub(crate) byte_scale: f64,
}

pub(crate) fn at(time: f64) -> u64 {
    RELEASE_US + micros(time)
}

fn identity(peer: PeerIndex) -> Identity {
    Identity::from_bytes(&[peer as u8; 32])
}

pub(crate) fn id(peer: PeerIndex) -> PeerId {
    identity(peer).id()
}

impl Launch {
    /// Ten seconds in which nothing has happened yet.
    pub(crate) fn empty() -> Self {
        let plan = Plan::draw(&SCENARIO.parse().unwrap());
        let mut patch = Vec::new();
        plan.patch().reader().read_to_end(&mut patch).unwrap();
        let terms = Terms {
            origins: vec![Origin { key: id(ORIGIN), address: "localhost:1".into() }],
            mirrors: Vec::new(),
            admission: id(100),
            open: false,
            key_interval: Duration::from_secs(1),
            max_skew: Duration::from_millis(500),
            deadline: None,
            game: None,
            spare_origins: Vec::new(),
        };
        let layout = Layout::new(plan.patch_bytes, BLOCK_LEN).unwrap();
        let manifest = Manifest::publish(&patch[..], layout, terms, &identity(101)).unwrap();
        Self {
            timeline: Timeline { end_us: at(10.0), ..Timeline::new(RELEASE_US) },
            records: vec![Record::default(); plan.peers.len()],
            chain: Chain::new(&manifest, 0, 20, &mut ChaCha8Rng::seed_from_u64(1)),
            byte_scale: 1.0,
            plan,
            manifest,
            hotfixes: Vec::new(),
            patch,
        }
    }

    pub(crate) fn bound(&self) -> Bound {
        let peers_s = self.plan.peers.iter().map(|peer| peer.scored.then_some(4.0)).collect();
        Bound { common_s: 4.0, peers_s, ..Bound::default() }
    }

    pub(crate) fn report(&self) -> Report {
        let Self { plan, timeline, manifest, hotfixes, .. } = self;
        let (bound, byte_scale) = (&self.bound(), self.byte_scale);
        let run = Run { plan, bound, timeline, manifest, hotfixes, byte_scale };
        check(&run, &self.patch, &self.records).unwrap()
    }

    /// Asserts that exactly these promises are broken, and returns the report.
    #[track_caller]
    pub(crate) fn breaks(&self, promises: &[&str]) -> Report {
        let report = self.report();
        let broken: BTreeSet<_> = report.violations.iter().map(|v| v.promise.to_string()).collect();
        assert_eq!(Vec::from_iter(broken), promises, "{report}");
        report
    }

    /// Adds a line to a peer's record.
    pub(crate) fn say(&mut self, peer: PeerIndex, time: f64, event: Event) {
        let (lines, t_us) = (&mut self.records[peer].lines, at(time));
        lines.insert(lines.partition_point(|line| line.t_us <= t_us), Line { t_us, event });
    }

    /// Takes lines out of a peer's record.
    pub(crate) fn unsay(&mut self, peer: PeerIndex, which: impl Fn(&Event) -> bool) {
        self.records[peer].lines.retain(|line| !which(&line.event));
    }

    /// Adds to the timeline.
    pub(crate) fn see(&mut self, peer: PeerIndex, time: f64, event: timeline::Event) {
        self.timeline.push(at(time), peer, event);
    }

    pub(crate) fn start(&mut self, peer: PeerIndex, time: f64) {
        self.see(peer, time, timeline::Event::Up { identity: Bytes32(id(peer).0) });
        let role = match self.plan.peers[peer].role {
            Role::Origin => patchswarm_protocol::Role::Origin,
            Role::Seeder | Role::Mirror => patchswarm_protocol::Role::Seeder,
            Role::Player => patchswarm_protocol::Role::Player,
        };
        self.say(peer, time, Event::Up { peer: id(peer), role });
    }

    pub(crate) fn kill(&mut self, peer: PeerIndex, time: f64) {
        self.see(peer, time, timeline::Event::Down { how: Ending::Killed });
    }

    pub(crate) fn cut(&mut self, side: &[PeerIndex], from: Option<&[PeerIndex]>, span: [f64; 2]) {
        self.plan.cuts.push(Cut {
            from_us: micros(span[0]),
            until_us: Some(micros(span[1])),
            side: side.iter().copied().collect(),
            other_side: from.map(|peers| peers.iter().copied().collect()),
        });
    }

    pub(crate) fn look(&mut self, peer: PeerIndex, time: f64, moment: Moment, file: Option<bool>) {
        let hash = |right| Bytes32(if right { self.manifest.file_hash().0 } else { [0; 32] });
        self.see(peer, time, timeline::Event::Output { moment, hash: file.map(hash) });
    }

    /// A true block of the first generation, whose vector starts with `weights`.
    pub(crate) fn good(&self, weights: &[u8]) -> BlockId {
        self.signed(ORIGIN, weights, 0).0
    }

    /// The same with one bit flipped, and the proof that `signer` vouched for it.
    pub(crate) fn bad(&self, signer: PeerIndex, weights: &[u8]) -> (BlockId, Proof) {
        let (block, proof) = self.signed(signer, weights, 1);
        (block, proof.unwrap())
    }

    fn signed(&self, signer: PeerIndex, weights: &[u8], error: u8) -> (BlockId, Option<Proof>) {
        let mut vector = Coefficients::default();
        vector.0[..weights.len()].copy_from_slice(weights);
        let (generation, mut payload) = (&self.patch[..32 * BLOCK_LEN], vec![0; BLOCK_LEN]);
        encode(generation, &[vector], &mut [&mut payload]);
        payload[40] ^= error;
        let (block, header) =
            Block::sign(&self.manifest, &identity(signer), 0, vector, payload.into());
        let ticket = Ticket::issue(&self.manifest, &header.signer(), &identity(100));
        let header = header.with_ticket(Arc::new(ticket));
        let conviction = Proof::build(&self.manifest, &header, &block.payload, generation);
        ((&header).into(), conviction.map(|conviction| conviction.proof().clone()))
    }
}
