//! One real node on a disk in memory. A script plays all its neighbours, its clock and its workers.
//!
//! The fuzz targets in `fuzz/` drive this rig too.

mod disk;
mod launch;
mod neighbours;
mod origin;
mod referee;
mod uplink;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_pacing::Scheduler;
use patchswarm_protocol::statements::Order;
use patchswarm_protocol::store::{Job, Scratch, Store};
use patchswarm_protocol::wire::{Contact, Message};
use patchswarm_protocol::{
    Event, Input, LinkId, Machine, Memo, Node, Now, Output, Role, Settings, Stored, Time,
};
use patchswarm_trust::{Chain, PeerId, Proof};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

pub(crate) use disk::MemoryDisk;
pub(crate) use launch::*;
pub(crate) use origin::LOG;
use referee::Referee;

/// More rounds of work than this without any input is a loop.
const ROUNDS_MAX: usize = 10_000;

const START: Now = Now { monotonic: Time::ZERO, wall_ms: 1_800_000_000_000, record_us: 0 };

pub(crate) struct Rig {
    pub(crate) launch: Launch,
    pub(crate) node: Node,
    pub(crate) disk: Arc<MemoryDisk>,
    pub(crate) now: Now,
    /// What the node has sent and the script has not taken.
    pub(crate) sent: Vec<(Name, Message)>,
    pub(crate) events: Vec<Event>,
    pub(crate) orders: Vec<Order>,
    pub(crate) favoured: Vec<Name>,
    /// Every query that it has sent to its time servers.
    pub(crate) time_queries: Vec<u64>,
    /// How often it has dialled each peer.
    pub(crate) dials: BTreeMap<PeerId, u32>,
    /// The direct address of each of those dials that had one.
    pub(crate) dialled_addresses: Vec<std::net::SocketAddr>,
    pub(crate) proofs: BTreeMap<PeerId, Proof>,
    pub(crate) memos: Vec<Memo>,
    /// Proofs are synced at once, unless that is left to the script.
    pub(crate) holds_syncs: bool,
    /// Jobs finish at once, unless they are held.
    pub(crate) holds_jobs: bool,
    pub(crate) jobs: Vec<Job>,
    /// What a neighbour vouches for when it is asked, of the blocks that have left for it.
    pub(crate) admits: fn(u32) -> u32,
    pub(crate) blocks_left: BTreeMap<Name, u32>,
    /// Whether the node has asked for a save, and not taken that back.
    pub(crate) saving: bool,
    pub(crate) referee: Referee,
    /// The scripted origin's chain, and its first key that is still secret.
    pub(crate) chain: Chain,
    pub(crate) next_key: u32,
    /// What the next [`Rig::restart`] starts from.
    pub(crate) settings: Settings,
    /// The entries of the scripted origin's log.
    log: Vec<PeerId>,
    pub(crate) labels: Arc<MemoryDisk>,
    pub(crate) store: Store,
    scratch: Scratch,
    links: BTreeMap<LinkId, Name>,
    links_made: u64,
    /// What each neighbour last said of its route.
    distances: BTreeMap<LinkId, Option<u8>>,
    scheduler: Scheduler,
    rng: ChaCha8Rng,
}

impl Rig {
    pub(crate) fn new(launch: &Launch, role: Role) -> Self {
        Self::with_block_cost(launch, role, launch.manifest.layout().block_len())
    }

    /// The node budgets its memory as if blocks were of this size.
    pub(crate) fn with_block_cost(launch: &Launch, role: Role, block_cost: usize) -> Self {
        let mut rng = rng(2);
        let name = if role == Role::Origin { OWN_ORIGIN } else { OWN_PEER };
        let settings = Settings {
            manifest: launch.manifest.clone(),
            identity: identity(name),
            role,
            ticket: (role != Role::Origin).then(|| launch.ticket(name)),
            stored: if role == Role::Player { Stored::Nothing } else { Stored::Everything },
            convicted: Vec::new(),
            convicted_late: Vec::new(),
            memos: Vec::new(),
            contacts: Vec::new(),
            unproven_contacts: 0,
            register: Default::default(),
            places: Vec::new(),
            waited: Duration::ZERO,
            linger: Duration::MAX,
            block_cost,
            selection: None,
            chain_len: 8,
            seed: rng.random(),
        };
        let bytes = if role == Role::Player { &[][..] } else { &launch.bytes };
        let disk = Arc::new(MemoryDisk::holding(bytes));
        let labels = Arc::new(MemoryDisk::holding(&[]));
        let mut rig = Self {
            launch: launch.clone(),
            node: Node::new(settings.clone(), START),
            store: Store::new(launch.manifest.clone(), identity(name), disk.clone(), &mut rng)
                .with_labels(labels.clone()),
            disk,
            labels,
            now: START,
            sent: Vec::new(),
            events: Vec::new(),
            orders: Vec::new(),
            favoured: Vec::new(),
            time_queries: Vec::new(),
            dials: BTreeMap::new(),
            dialled_addresses: Vec::new(),
            proofs: BTreeMap::new(),
            memos: Vec::new(),
            holds_syncs: false,
            log: Vec::new(),
            holds_jobs: false,
            jobs: Vec::new(),
            admits: |blocks| blocks,
            blocks_left: BTreeMap::new(),
            saving: false,
            referee: Referee::default(),
            chain: Chain::new(&launch.manifest, 0, 64, &mut rng),
            next_key: 1,
            settings,
            scratch: Scratch::default(),
            links: BTreeMap::new(),
            links_made: 0,
            distances: BTreeMap::new(),
            scheduler: Scheduler::default(),
            rng,
        };
        rig.give(Input::Woke);
        rig
    }

    /// Kills the node and starts it again on the same disk.
    pub(crate) fn restart(&mut self) {
        self.restart_with(&[]);
    }

    /// The launcher names these peers.
    pub(crate) fn restart_with(&mut self, hints: &[Contact]) {
        let Self { settings, disk, labels, rng, .. } = self;
        if settings.role == Role::Player && settings.stored != Stored::OnlyLabels {
            settings.stored = Stored::Unknown;
        }
        settings.seed = rng.random();
        let is_for_good = |it: &PeerId| !settings.convicted_late.contains(it);
        settings.convicted = self.proofs.keys().copied().filter(is_for_good).collect();
        let (kept, unproven) = self.node.contacts_to_keep();
        (settings.contacts, settings.unproven_contacts) = ([hints, &kept].concat(), unproven);
        settings.memos = self.memos.clone();
        let (manifest, identity) = (settings.manifest.clone(), settings.identity.clone());
        self.store = Store::new(manifest, identity, disk.clone(), rng).with_labels(labels.clone());
        self.node = Node::new(settings.clone(), self.now);
        (self.links, self.jobs, self.saving) = Default::default();
        self.sent.clear();
        self.give(Input::Woke);
    }

    pub(crate) fn give(&mut self, input: Input) {
        self.handle(input);
        if !self.holds_jobs {
            self.finish_jobs();
        }
    }

    pub(crate) fn finish_job(&mut self, place: usize) {
        let outcome = self.store.run(self.jobs.remove(place), &mut self.scratch).unwrap();
        self.handle(Input::Done(outcome));
    }

    pub(crate) fn finish_jobs(&mut self) {
        for _ in 0..ROUNDS_MAX {
            if self.jobs.is_empty() {
                return;
            }
            self.finish_job(0);
        }
        panic!("jobs lead to jobs without end");
    }

    /// Checks the disk as a driver does before it makes the output appear.
    pub(crate) fn end_save(&mut self) {
        let mut intact = |generation| self.store.is_intact(generation, &mut self.scratch).unwrap();
        let damaged: Vec<u32> = (0..self.launch.generations()).filter(|&g| !intact(g)).collect();
        assert_eq!(damaged.is_empty(), self.disk.starts_with(&self.launch.bytes));
        self.give(Input::SaveEnded { damaged });
    }

    /// Lets time pass with no word from anyone, and wakes the node whenever it asks.
    pub(crate) fn idle(&mut self, span: Duration) {
        let end = self.now.monotonic + span;
        for _ in 0..ROUNDS_MAX {
            let wake_at = self.node.wake_at();
            self.pause(wake_at.min(end) - self.now.monotonic);
            if wake_at > end {
                return;
            }
            self.give(Input::Woke);
        }
        panic!("the node asks to be woken without end");
    }

    /// Lets time pass without the node's noticing.
    pub(crate) fn pause(&mut self, span: Duration) {
        let millis = |time: Time| time.since_start().as_millis() as u64;
        let then = self.now.monotonic + span;
        self.now.wall_ms += millis(then) - millis(self.now.monotonic);
        self.now.monotonic = then;
    }

    fn handle(&mut self, input: Input) {
        let (mut unsynced, mut vouchers) = (Vec::new(), Vec::new());
        self.count_leaving(&input);
        self.node.handle(self.now, input);
        while let Some(output) = self.node.poll() {
            match output {
                Output::Send(link, Message::GetVoucher { .. }) => vouchers.extend(self.vouch(link)),
                Output::Send(link, message) => self.post(link, message),
                Output::SendProof(link, culprit) => {
                    self.post(link, Message::Proof(Box::new(self.proofs[&culprit].clone())));
                }
                Output::SendUrgentProof(link, culprit) => {
                    self.post(link, Message::UrgentProof(Box::new(self.proofs[&culprit].clone())));
                }
                Output::Favour(link, true) => self.favoured.extend(self.links.get(&link)),
                Output::Favour(link, false) => {
                    self.favoured.retain(|it| Some(it) != self.links.get(&link))
                }
                Output::Share(link, share) => self.scheduler.set_share(link.0, share),
                Output::Recall(link) => {
                    let is_block = |it: &Message| matches!(it, Message::Block(_)).then_some(());
                    let blocks = self.take(self.links[&link], is_block).len();
                    self.node.handle(self.now, Input::Recalled(link, blocks));
                }
                Output::Close(link) => _ = self.links.remove(&link),
                Output::Work(job) => self.jobs.push(job),
                Output::KeepProof(conviction) => {
                    self.proofs.insert(conviction.culprit(), conviction.proof().clone());
                    unsynced.extend((!self.holds_syncs).then_some(conviction.culprit()));
                }
                Output::KeepLateProof(conviction) => {
                    self.proofs.insert(conviction.culprit(), conviction.proof().clone());
                    self.settings.convicted_late.push(conviction.culprit());
                    unsynced.extend((!self.holds_syncs).then_some(conviction.culprit()));
                }
                Output::DropLateProof(culprit) => {
                    self.proofs.remove(&culprit);
                    self.settings.convicted_late.retain(|&it| it != culprit);
                }
                Output::Remember(memo) => self.memos.push(memo),
                Output::Statements(order) | Output::StatementsOf(_, order) => {
                    self.orders.push(order)
                }
                Output::Save => self.saving = true,
                Output::Unsave => self.saving = false,
                Output::Free(it) => {
                    self.disk.rot(self.launch.manifest.layout().offset(it) as usize)
                }
                Output::Event(event) => {
                    self.referee.sees_event(&self.launch, &event);
                    self.events.push(event);
                }
                Output::Dial(peer, address) => {
                    *self.dials.entry(peer).or_default() += 1;
                    self.dialled_addresses.extend(address.direct);
                }
                Output::DialOrigin(index) => *self.dials.entry(id(index.into())).or_default() += 1,
                Output::AskTime { query, .. } => self.time_queries.push(query),
                Output::Shun(_) | Output::KeepTicket(_) | Output::ReviewProofs(_) => {}
            }
        }
        unsynced.into_iter().for_each(|culprit| self.handle(Input::ProofSynced(culprit)));
        vouchers.into_iter().for_each(|voucher| self.handle(voucher));
    }

    fn post(&mut self, link: LinkId, message: Message) {
        self.referee.sees_message(&self.launch, &message);
        self.sent.extend(self.links.get(&link).map(|&name| (name, message)));
    }
}
