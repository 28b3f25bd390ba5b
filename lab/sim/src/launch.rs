//! What all hosts of one launch share: the plan, the patch, the keys and the map.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use patchswarm_attack::MemoryCoven;
use patchswarm_protocol::wire::{Address, Contact};
use patchswarm_scenario::{Nat, Patch, PeerIndex, Plan, Role};
use patchswarm_trust::{
    Deadline, Game, Identity, Layout, ListedSeeder, Manifest, Origin, Register, SeederList, Terms,
};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::file::File;
use crate::net::Map;
use crate::proofs::AllProofs;
use crate::publisher::Publisher;
use crate::record::Record;
use crate::releases::{Contents, Releases};
use crate::scale::Scale;
use crate::spill::Spill;
use crate::time::RELEASE_MS;
use crate::{Options, keys};

/// First contacts from each group, for a peer that cannot always ask an origin.
const CONTACTS_PER_GROUP: usize = 2;

/// With so many bytes to deliver, attackers run side by side however few the peers are.
const LONG_FROM_BYTES: u64 = 10 << 40;

pub(crate) struct Launch {
    pub(crate) plan: Arc<Plan>,
    pub(crate) options: Options,
    pub(crate) scale: Scale,
    pub(crate) map: Arc<Map>,
    /// The small patch that stands for the plan's.
    pub(crate) patch: Arc<[u8]>,
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) releases: Releases,
    pub(crate) admission: Identity,
    pub(crate) publisher: Publisher,
    /// Each peer's first identity.
    pub(crate) identities: Vec<Identity>,
    /// The patch as a file, for colluders.
    pub(crate) whole_file: Arc<File>,
    /// What colluders have told each other.
    pub(crate) coven: Arc<MemoryCoven>,
    /// Every neighbour's name in a record.
    pub(crate) names: Register,
    /// Those that are shut out. They are few, which keeps each set of them small.
    pub(crate) culprits: Register,
    pub(crate) proofs: AllProofs,
    pub(crate) spill: Option<Arc<Spill>>,
    /// Whether there is a cut, or a moment at which no origin runs.
    may_lose_origins: bool,
}

impl Launch {
    pub(crate) fn new(plan: Plan, options: Options) -> Result<Self> {
        let plan = Arc::new(plan);
        ensure_simulable(&plan)?;
        let contents = plan.channel.then(|| Contents::draw(&plan)).transpose()?;
        let scale = match &contents {
            Some(it) => Scale::of_objects(plan.patch_bytes, &it.lens, options.block_len)?,
            None => Scale::new(plan.patch_bytes, options.block_len)?,
        };
        let patch = small_patch(plan.seed, &scale.small);
        // An open game admits anyone to its beta.
        let open = options.open && !plan.hotfixes.iter().any(|it| it.beta);
        let options = Options { open, ..options };

        let mut rng = rng(plan.seed, "keys");
        let mut key = || keys::generate(&options, &mut rng);
        let (publisher, admission) = (key(), key());
        let identities: Vec<_> = plan.peers.iter().map(|_| key()).collect();
        let map = Arc::new(Map::new(plan.clone()));
        let terms = terms((&plan, &map), &identities, [&publisher, &admission], open);
        let listed = |host: PeerIndex| ListedSeeder {
            key: identities[host].id(),
            address: map.address(host),
        };
        let list = SeederList::sign(plan.listed_seeders(listed), &publisher)?;
        let (manifest, releases) = match contents {
            Some(contents) => {
                let releases =
                    contents.publish((&patch, &scale.small), (terms, list), &publisher)?;
                (Arc::new(releases.manifests[0].clone()), releases)
            }
            None => {
                let manifest =
                    Manifest::publish(&patch[..], scale.small.clone(), terms, &publisher)?;
                (Arc::new(manifest.with_seeders(list)?), Releases::default())
            }
        };
        let ledgers_rng = self::rng(plan.seed, "ledgers");
        let publisher = Publisher::new(&plan, (&manifest, &releases), &publisher, ledgers_rng);

        for (host, identity) in identities.iter().enumerate() {
            map.register(identity.id(), host);
        }
        let first = (0..plan.peers.len()).min_by_key(|&host| plan.peers[host].arrive_us);
        let may_lose_origins =
            !plan.cuts.is_empty() || first.is_some_and(|host| plan.loses_all_origins(host));
        Ok(Self {
            whole_file: Arc::new(File::new(&patch, &patch)),
            publisher,
            coven: Arc::default(),
            names: Register::default(),
            culprits: Register::default(),
            proofs: AllProofs::default(),
            spill: options.spill.as_deref().map(Spill::new).transpose()?.map(Arc::new),
            may_lose_origins,
            plan,
            options,
            scale,
            map,
            patch,
            manifest,
            releases,
            admission,
            identities,
        })
    }

    /// The true bytes of a generation, or of an object by the launch's number.
    pub(crate) fn object(&self, number: u32) -> &[u8] {
        let layout = &self.scale.small;
        &self.patch[layout.offset(number) as usize..][..layout.file_len(number)]
    }

    /// The store lies with the first honest mirror, so the same cuts hide it. With none, nothing does,
    /// and it has no direct URL.
    pub(crate) fn stores_host(&self) -> Option<PeerIndex> {
        self.plan.mirrors.iter().position(|it| it.honest()).map(|it| self.plan.peers.len() + it)
    }

    pub(crate) fn attackers_take_turns(&self) -> bool {
        let peers = self.plan.peers.len();
        peers < self.options.large_from && peers as u64 * self.plan.patch_bytes < LONG_FROM_BYTES
    }

    pub(crate) fn new_record(&self) -> Record {
        Record::new(&self.names, &self.culprits, self.spill.clone())
    }

    /// As the plan says, which takes it a pass through all steps.
    pub(crate) fn loses_all_origins(&self, host: PeerIndex) -> bool {
        self.may_lose_origins && self.plan.loses_all_origins(host)
    }

    /// What a launcher would give a peer besides the manifest.
    pub(crate) fn first_contacts(&self, host: PeerIndex, rng: &mut ChaCha8Rng) -> Vec<Contact> {
        let peers = &self.plan.peers;
        if !self.loses_all_origins(host) {
            return Vec::new();
        }
        let can_be_dialled = |&other: &PeerIndex| {
            other != host && peers[other].role != Role::Origin && peers[other].nat == Nat::None
        };
        let contact = |&other: &PeerIndex| Contact {
            peer: self.identities[other].id(),
            address: Address { direct: Some(self.map.address(other)), home: None },
            seeder: peers[other].role == Role::Seeder,
        };
        let others: Vec<_> = (0..peers.len()).filter(can_be_dialled).collect();
        let groups = others.chunk_by(|&a, &b| peers[a].group == peers[b].group);
        groups.flat_map(|group| group.sample(rng, CONTACTS_PER_GROUP)).map(contact).collect()
    }
}

fn terms(
    (plan, map): (&Plan, &Map),
    identities: &[Identity],
    [publisher, admission]: [&Identity; 2],
    open: bool,
) -> Terms {
    let origin = |host: PeerIndex| Origin {
        key: identities[host].id(),
        address: map.address(host).to_string(),
    };
    Terms {
        origins: plan.origins().map(origin).collect(),
        mirrors: plan.mirrors.iter().map(|mirror| format!("http://{}/", mirror.name)).collect(),
        admission: admission.id(),
        open,
        key_interval: Duration::from_micros(plan.key_interval_us),
        max_skew: Duration::from_micros(plan.max_skew_us),
        deadline: plan.due_us.map(|us| Deadline {
            set_ms: RELEASE_MS as u64,
            due_ms: RELEASE_MS as u64 + us / 1000,
        }),
        game: plan.channel.then(|| Game::new(publisher.id(), "game")),
        spare_origins: Vec::new(),
    }
}

/// Each generation lies at its offset, with zeros after any that is short.
fn small_patch(seed: u64, layout: &Layout) -> Arc<[u8]> {
    let (bytes, mut patch) = (Patch::new(seed, u64::MAX), Vec::new());
    for generation in 0..layout.generations() {
        let offset = layout.offset(generation) as usize;
        patch.resize(offset + layout.file_len(generation), 0);
        bytes.fill(offset as u64, &mut patch[offset..]);
    }
    patch.into()
}

fn ensure_simulable(plan: &Plan) -> Result<()> {
    let demand: f64 =
        plan.peers.iter().filter(|it| it.role == Role::Player).map(|it| it.down_mbit).sum();
    anyhow::ensure!(
        plan.mirrors.iter().all(|mirror| mirror.up_mbit >= demand),
        "the simulator cannot share out a mirror's uplink; raise its up_mbit to {demand}, or use `run`"
    );
    anyhow::ensure!(
        !plan.is_update(),
        "the simulator has no installs for changed_percent; use `run`"
    );
    anyhow::ensure!(
        !plan.channel || plan.peers.iter().all(|it| it.disk_mb_s.is_none()),
        "the simulator has no disk_mb_s for a launch on a channel; leave one of them out"
    );
    Ok(())
}

/// A random stream of its own for each purpose, so that a change to one leaves the others alone.
pub(crate) fn rng(seed: u64, purpose: &str) -> ChaCha8Rng {
    let material = [&seed.to_le_bytes(), purpose.as_bytes()].concat();
    ChaCha8Rng::from_seed(blake3::derive_key("patchswarm lab simulator", &material))
}
