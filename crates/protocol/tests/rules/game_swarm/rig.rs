//! A few real nodes of one game's swarm, on links that the script makes. It panics if a bad block passes, or if
//! anyone bans or expels an honest peer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::num::NonZero;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use patchswarm_coding::encode;
use patchswarm_protocol::statements::{Heard, Order};
use patchswarm_protocol::store::{Disk, Home, Job, Scratch, Store};
use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{
    Arrival, Event, Holding, Input, LinkId, Machine, Memo, Node, Now, Output, Role, Selection,
    Settings, Stored, Time, Verdict,
};
use patchswarm_trust::{
    Block, ChangeId, ChannelState, Digest, Draft, Game, GameGrant, Ledger, Manifest, Object,
    PatchId, PeerId, Proof, Statement, Terms, Ticket,
};
use rand::{Rng, RngExt};
use rand_chacha::ChaCha8Rng;

use crate::rig::{
    ADMISSION, BLOCK_LEN, GENERATION_LEN, INTERVAL, Launch, MemoryDisk, Name, ORIGIN, PUBLISHER,
    id, identity, rng,
};

pub(super) const LIVE: &str = "live.channel";
pub(super) const START_MS: u64 = 1_800_000_000_000;

/// A message takes this long, and a link carries one block in that time.
const STEP: Duration = Duration::from_millis(10);

/// Stands for an object's bytes.
pub(super) type Content = u8;

type Objects = Arc<Mutex<BTreeMap<Digest, Vec<u8>>>>;

pub(super) type Lie = Box<dyn FnMut(Message) -> Vec<Message>>;

pub(super) struct Swarm {
    pub(super) peers: BTreeMap<Name, Peer>,
    pub(super) ledger: Ledger,
    /// Those who spoil every block that they send, and all who ever have.
    pub(super) polluters: BTreeSet<Name>,
    pub(super) guilty: BTreeSet<PeerId>,
    /// Whose messages are replaced, and how.
    pub(super) liar: Option<(Name, Lie)>,
    pub(super) rng: ChaCha8Rng,
    now: Now,
    /// Each end of each link, and what it has yet to be given.
    ends: BTreeMap<(Name, LinkId), (Name, VecDeque<Message>)>,
    links_made: u64,
}

pub(super) struct Peer {
    pub(super) node: Node,
    pub(super) events: Vec<Event>,
    pub(super) orders: Vec<(PatchId, Order)>,
    /// All that it has been sent, with its own numbers for the names.
    pub(super) heard: Vec<Message>,
    pub(super) proofs: BTreeMap<PeerId, Proof>,
    pub(super) saves: u32,
    /// Of its uplink.
    pub(super) shares: BTreeMap<LinkId, f64>,
    pub(super) objects: Objects,
    settings: Settings,
    homes: Vec<Home>,
    labels: BTreeMap<PatchId, Arc<MemoryDisk>>,
    store: Arc<Store>,
    jobs: Vec<(Arc<Store>, Job)>,
    is_bad: BTreeMap<Arrival, bool>,
}

/// One release's view of a peer's objects.
struct Folder(Manifest, Objects);

pub(super) fn bytes_of(content: Content) -> Vec<u8> {
    let mut bytes = vec![0; GENERATION_LEN - usize::from(content % 3) * 500];
    rng(content.into()).fill_bytes(&mut bytes);
    bytes
}

pub(super) fn object_of(content: Content) -> Object {
    Object::of(&bytes_of(content))
}

fn game() -> Game {
    Game::new(id(PUBLISHER), "kestrel")
}

pub(super) fn release(contents: impl IntoIterator<Item = Content>) -> Manifest {
    let mut terms =
        Terms { game: Some(game()), ..Launch::of_generations(1).manifest.terms().clone() };
    terms.origins.truncate(1);
    let objects = Vec::from_iter(contents.into_iter().map(object_of));
    Manifest::sign_objects(&objects, b"", [0; 16], BLOCK_LEN, terms, &identity(PUBLISHER)).unwrap()
}

pub(super) fn ticket(name: Name, role: Role, channels: &[&str]) -> Ticket {
    let channels = channels.iter().map(|it| GameGrant::channel_hash(it)).collect();
    let is_seeder = role == Role::Seeder;
    let grant =
        GameGrant { game: game().id(), is_seeder, channels, account: vec![], expires_ms: None };
    Ticket::for_game(grant, &id(name), &identity(ADMISSION))
}

pub(super) fn all_of(release: &Manifest) -> Selection {
    let generations = (0..release.layout().generations()).collect();
    Selection { payload: NonZero::<u8>::MIN, generations, held_max: None, kept: [].into() }
}

impl Swarm {
    /// An origin serves this release, which is live.
    pub(super) fn new(first: &Manifest, seed: u64) -> Self {
        let mut draft = Draft::new(game(), ChangeId([0; 16]));
        draft.set_channel(LIVE, ChannelState { live: Some(first.id()), ..Default::default() });
        let (peers, polluters, guilty, liar, ends, links_made) = Default::default();
        let ledger = draft.sign(&identity(PUBLISHER), START_MS).unwrap();
        let now = Now { monotonic: Time::ZERO, wall_ms: START_MS, record_us: 0 };
        let mut swarm =
            Self { peers, ledger, polluters, guilty, liar, rng: rng(seed), now, ends, links_made };
        swarm.start(ORIGIN, Role::Origin, first, |_| {});
        swarm
    }

    pub(super) fn start(
        &mut self,
        name: Name,
        role: Role,
        first: &Manifest,
        edit: impl FnOnce(&mut Settings),
    ) {
        let is_player = role == Role::Player;
        let mut settings = Settings {
            manifest: first.with_ledger(&self.ledger).0.into(),
            identity: identity(name),
            role,
            ticket: (role != Role::Origin).then(|| ticket(name, role, &[])),
            selection: is_player.then(|| all_of(first)),
            stored: if is_player { Stored::Nothing } else { Stored::Everything },
            convicted: Vec::new(),
            convicted_late: Vec::new(),
            memos: Vec::new(),
            register: Default::default(),
            contacts: Vec::new(),
            unproven_contacts: 0,
            places: Vec::new(),
            waited: Duration::ZERO,
            linger: Duration::MAX,
            block_cost: BLOCK_LEN,
            chain_len: 64,
            seed: self.rng.random(),
        };
        let earlier = self.stop(name);
        if let Some(earlier) = &earlier {
            (settings.stored, settings.memos) = (Stored::Unknown, earlier.settings.memos.clone());
        }
        let (objects, mut labels, mut proofs) =
            earlier.map(|it| (it.objects, it.labels, it.proofs)).unwrap_or_default();
        proofs.retain(|_, it| it.clone().verify(&settings.manifest).is_ok());
        settings.convicted = proofs.keys().copied().collect();
        edit(&mut settings);
        let home = home(first, &objects, &mut labels, settings.stored);
        let store =
            Store::new(settings.manifest.clone(), identity(name), home.disk.clone(), &mut self.rng);
        let store = Arc::new(store.with_labels(labels[&first.id()].clone()));
        let (events, orders, heard, saves, shares, jobs, is_bad) = Default::default();
        let (node, homes) = (Node::new(settings.clone(), self.now), vec![home]);
        let peer = Peer {
            node,
            events,
            orders,
            heard,
            proofs,
            saves,
            shares,
            objects,
            settings,
            homes,
            labels,
            store,
            jobs,
            is_bad,
        };
        self.peers.insert(name, peer);
        self.give(name, Input::Woke);
    }

    pub(super) fn stop(&mut self, name: Name) -> Option<Peer> {
        let peer = self.peers.remove(&name);
        for (_, link) in Vec::from_iter(self.ends.keys().copied().filter(|it| it.0 == name)) {
            self.hang_up(name, link);
        }
        peer
    }

    pub(super) fn player(&mut self, name: Name, release: &Manifest, neighbours: &[Name]) {
        self.start(name, Role::Player, release, |_| {});
        neighbours.iter().for_each(|&it| self.link(name, it));
    }

    pub(super) fn link(&mut self, caller: Name, callee: Name) {
        self.links_made += 1;
        let link = LinkId(self.links_made);
        self.ends
            .extend([((caller, link), (callee, [].into())), ((callee, link), (caller, [].into()))]);
        for (name, other) in [(caller, callee), (callee, caller)] {
            let seen_at = Some(([127, 0, 0, 1], other).into());
            self.give(
                name,
                Input::Linked { link, peer: id(other), seen_at, dialled: name == caller },
            );
        }
    }

    pub(super) fn link_between(&self, one: Name, other: Name) -> Option<LinkId> {
        self.ends.iter().find(|(end, (to, _))| (end.0, *to) == (one, other)).map(|(end, _)| end.1)
    }

    /// Signs the next ledger, so many milliseconds later. Peers hear of it with the next release that one of them holds.
    pub(super) fn amend(&mut self, later_ms: u64, edit: impl FnOnce(&mut Draft)) {
        let mut draft = Draft::after(&self.ledger, ChangeId(self.rng.random()));
        edit(&mut draft);
        self.ledger = draft.sign(&identity(PUBLISHER), self.ledger.signed_ms() + later_ms).unwrap();
    }

    pub(super) fn promote(&mut self, channel: &str, release: &Manifest) {
        let former = self.ledger.channel(channel).cloned().unwrap_or_default();
        let earlier = former.served().filter(|it| *it != release.id()).collect();
        let promoted_ms = self.ledger.signed_ms() + 1;
        let state = ChannelState { live: Some(release.id()), earlier, promoted_ms, ..former };
        self.amend(1, |it| it.set_channel(channel, state));
    }

    /// The origin hears of it first.
    pub(super) fn withdraw(&mut self, release: &Manifest, reason: &str) {
        let withdrawal = Statement::withdrawal(release.id(), &identity(PUBLISHER), reason).unwrap();
        self.amend(1, |it| it.withdraw(release.id(), withdrawal));
        self.publish();
    }

    /// Gives the origin the ledger.
    pub(super) fn publish(&mut self) {
        let lead = self.peers[&ORIGIN].node.lead();
        let memory = patchswarm_trust::Memory::of(&self.ledger);
        self.give(ORIGIN, Input::StatementsOf(lead, Heard::Keeper { memory, is_sure: true }));
    }

    /// It leads from now on. The origin has all of it, and others fetch that.
    pub(super) fn hold(&mut self, name: Name, release: &Manifest) {
        self.hold_as(name, release, |_| {});
    }

    pub(super) fn hold_as(
        &mut self,
        name: Name,
        release: &Manifest,
        edit: impl FnOnce(&mut Holding),
    ) {
        let peer = self.peers.get_mut(&name).unwrap();
        let mut holding = Holding {
            manifest: release.with_ledger(&self.ledger).0.into(),
            leads: true,
            ticket: None,
            selection: (peer.settings.role == Role::Player).then(|| all_of(release)),
            stored: if name == ORIGIN { Stored::Everything } else { Stored::Unknown },
            places: Vec::new(),
        };
        edit(&mut holding);
        peer.homes.retain(|it| it.release != release.id());
        let at = if holding.leads { 0 } else { peer.homes.len() };
        peer.homes.insert(at, home(release, &peer.objects, &mut peer.labels, holding.stored));
        peer.node.handle(self.now, Input::Hold(holding.into()));
        peer.store = peer.store.holding(peer.node.catalogue(), &peer.homes).into();
        self.carry_out(name);
    }

    pub(super) fn give(&mut self, name: Name, input: Input) {
        if let Some(peer) = self.peers.get_mut(&name) {
            peer.node.handle(self.now, input);
            self.carry_out(name);
        }
    }

    pub(super) fn run(&mut self, intervals: u32) {
        self.run_until(intervals, |_| false);
    }

    /// Says whether `is_done` came to hold within so many intervals.
    pub(super) fn run_until(&mut self, intervals: u32, is_done: impl Fn(&Self) -> bool) -> bool {
        (0..(INTERVAL * intervals).as_millis() / STEP.as_millis()).any(|_| {
            self.step();
            is_done(self)
        })
    }

    /// Whether the peer has saved, and has each of these.
    pub(super) fn has_saved(&self, name: Name, release: &Manifest) -> bool {
        let peer = &self.peers[&name];
        let since_held = peer
            .events
            .iter()
            .rev()
            .take_while(|it| !matches!(it, Event::Hold { leads: true, .. }));
        peer.node.lead() == release.id()
            && since_held.into_iter().any(|it| matches!(it, Event::Saved { .. }))
            && release.objects().all(|it| peer.has(it))
    }

    fn step(&mut self) {
        self.now.monotonic = self.now.monotonic + STEP;
        self.now.wall_ms += STEP.as_millis() as u64;
        let mut arrivals = Vec::new();
        for (&(name, link), (from, queue)) in &mut self.ends {
            let mut blocks = 0;
            let (now, later) = queue.drain(..).partition(|it| {
                blocks += u32::from(matches!(it, Message::Block(_)));
                blocks <= 1 || !matches!(it, Message::Block(_))
            });
            *queue = later;
            arrivals.extend(now.into_iter().map(|it: Message| (name, link, *from, it)));
        }
        for (name, link, from, message) in arrivals {
            let is_block = matches!(message, Message::Block(_));
            if let Some(peer) =
                self.peers.get_mut(&name).filter(|_| self.ends.contains_key(&(name, link)))
            {
                let mut own = message.clone();
                own.rename(|it| peer.node.number_of(it));
                peer.heard.push(own);
                self.give(name, Input::Message(link, message));
            }
            if is_block {
                self.give(from, Input::BlockLeft(link));
            }
        }
        for name in Vec::from_iter(self.peers.keys().copied()) {
            self.work(name);
            if self.peers[&name].node.wake_at() <= self.now.monotonic {
                self.give(name, Input::Woke);
            }
        }
    }

    /// Jobs end in any order, and some only at a later step.
    fn work(&mut self, name: Name) {
        while let Some(peer) = self.peers.get_mut(&name).filter(|it| !it.jobs.is_empty())
            && self.rng.random_ratio(15, 16)
        {
            let (store, job) = peer.jobs.remove(self.rng.random_range(0..peer.jobs.len()));
            self.give(name, Input::Done(store.run(job, &mut Scratch::default()).unwrap()));
        }
    }

    fn hang_up(&mut self, name: Name, link: LinkId) {
        if let Some((other, _)) = self.ends.remove(&(name, link)) {
            self.ends.remove(&(other, link));
            self.give(other, Input::Closed(link));
        }
    }

    fn carry_out(&mut self, name: Name) {
        let (mut answers, mut closed) = (Vec::new(), Vec::new());
        while let Some(peer) = self.peers.get_mut(&name)
            && let Some(output) = peer.node.poll()
        {
            match output {
                Output::Send(link, message) => self.post(name, link, message),
                Output::SendProof(link, culprit) | Output::SendUrgentProof(link, culprit) => {
                    let proof = peer.proofs.get(&culprit).cloned();
                    proof
                        .into_iter()
                        .for_each(|it| self.post(name, link, Message::UrgentProof(it.into())));
                }
                Output::Close(link) => closed.push(link),
                Output::Event(_) if self.liar.as_ref().is_some_and(|it| it.0 == name) => {}
                Output::Event(event) => peer.note(event, &self.guilty),
                other => answers.extend(peer.answer(other)),
            }
        }
        closed.into_iter().for_each(|link| self.hang_up(name, link));
        answers.into_iter().for_each(|input| self.give(name, input));
    }

    fn post(&mut self, from: Name, link: LinkId, mut message: Message) {
        let node = &self.peers[&from].node;
        if let Message::Block(block) = &mut message
            && self.polluters.contains(&from)
        {
            let (name, mut payload) = (block.generation, block.payload.to_vec());
            payload[0] ^= 1;
            let number = node.number_sent(link, name).unwrap();
            *block = Block::sign(
                node.manifest(),
                &identity(from),
                number,
                block.coefficients,
                payload.into(),
            )
            .0;
            block.generation = name;
            self.guilty.insert(id(from));
        }
        let message = Message::decode(message.lane(), &message.encode()).unwrap();
        if let Some(&(to, _)) = self.ends.get(&(from, link)) {
            let queue = &mut self.ends.get_mut(&(to, link)).unwrap().1;
            match self.liar.as_mut().filter(|it| it.0 == from) {
                Some((_, lie)) => queue.extend(lie(message)),
                None => queue.push_back(message),
            }
        }
    }
}

impl Peer {
    pub(super) fn has(&self, object: Object) -> bool {
        let objects = self.objects.lock().unwrap();
        objects
            .get(&object.hash)
            .is_some_and(|it| it.get(..object.len as usize).map(Object::of) == Some(object))
    }

    /// The object of each block that it has received.
    pub(super) fn received(&self) -> Vec<Object> {
        let object = |event: &Event| match event {
            Event::Recv { block, kept, .. } if *kept != patchswarm_protocol::Kept::Leftover => {
                self.node.manifest().object(block.generation)
            }
            _ => None,
        };
        self.events.iter().filter_map(object).collect()
    }

    pub(super) fn count(&self, is_it: impl Fn(&Event) -> bool) -> usize {
        self.events.iter().filter(|it| is_it(it)).count()
    }

    fn answer(&mut self, output: Output) -> Option<Input> {
        let first = self.settings.manifest.id();
        match output {
            Output::Work(job) => self.jobs.push((self.store.clone(), job)),
            Output::Share(link, share) => _ = self.shares.insert(link, share),
            Output::Remember(memo) => self.settings.memos.push(memo),
            Output::Dial(peer, _) => return Some(Input::DialFailed(peer)),
            Output::Recall(link) => return Some(Input::Recalled(link, 0)),
            Output::KeepProof(it) => {
                self.proofs.insert(it.culprit(), it.proof().clone());
                return Some(Input::ProofSynced(it.culprit()));
            }
            Output::ReviewProofs(manifest) => {
                self.settings.memos.retain(|it: &Memo| !it.is_void(&manifest));
                let void = self.proofs.extract_if(.., |_, it| it.is_void(&manifest));
                return Some(Input::ProofsVoided(void.map(|it| it.0).collect()));
            }
            Output::Save => {
                self.saves += 1;
                self.events.push(Event::Saved { received_bytes: 0 });
                return Some(Input::SaveEnded { damaged: Vec::new() });
            }
            Output::Statements(order) => return self.answer(Output::StatementsOf(first, order)),
            Output::StatementsOf(release, Order::Keep(it)) => {
                return Some(Input::StatementsOf(release, Heard::Kept(it)));
            }
            Output::StatementsOf(release, order) => self.orders.push((release, order)),
            _ => {}
        }
        None
    }

    fn note(&mut self, event: Event, guilty: &BTreeSet<PeerId>) {
        match &event {
            Event::Recv { arrival, block, .. } => {
                let (manifest, generation) = (self.node.manifest(), block.generation);
                let mut bytes = bytes_of(content_of(manifest.object(generation).unwrap()));
                bytes.resize(manifest.layout().padded_len(generation), 0);
                let mut payload = vec![0; manifest.layout().block_len_of(generation)];
                encode(&bytes, &[block.coefficients], &mut [&mut payload]);
                self.is_bad.insert(*arrival, Digest::of(&payload) != block.hash);
            }
            Event::Check { arrivals, verdict: Verdict::Pass | Verdict::Redundant, .. } => {
                assert!(arrivals.iter().all(|it| !self.is_bad[it]), "a bad block passed");
            }
            Event::Verified { culprit: peer } | Event::Unlinked { peer, fault: Some(_), .. } => {
                assert!(guilty.contains(peer), "an honest peer was punished: {event:?}");
            }
            _ => {}
        }
        self.events.push(event);
    }
}

fn content_of(object: Object) -> Content {
    static ALL: std::sync::LazyLock<Vec<Object>> =
        std::sync::LazyLock::new(|| (0..=Content::MAX).map(object_of).collect());
    ALL.iter().position(|it| *it == object).unwrap() as Content
}

fn home(
    release: &Manifest,
    objects: &Objects,
    labels: &mut BTreeMap<PatchId, Arc<MemoryDisk>>,
    stored: Stored,
) -> Home {
    let given = release.objects().filter(|_| stored == Stored::Everything);
    objects.lock().unwrap().extend(given.map(|it| (it.hash, bytes_of(content_of(it)))));
    let labels =
        labels.entry(release.id()).or_insert_with(|| MemoryDisk::holding(&[]).into()).clone();
    Home {
        release: release.id(),
        disk: Arc::new(Folder(release.clone(), objects.clone())),
        labels: Some(labels),
    }
}

impl Folder {
    fn with<T>(&self, offset: u64, len: usize, access: impl FnOnce(&mut [u8]) -> T) -> T {
        let generation = self.0.layout().generation_at(offset);
        let (mut objects, at) = (self.1.lock().unwrap(), offset as usize % GENERATION_LEN);
        let bytes = objects.entry(self.0.object(generation).unwrap().hash).or_default();
        bytes.resize(GENERATION_LEN, 0);
        access(&mut bytes[at..at + len])
    }
}

impl Disk for Folder {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.with(offset, buffer.len(), |it| buffer.copy_from_slice(it));
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.with(offset, bytes.len(), |it| it.copy_from_slice(bytes));
        Ok(())
    }
}
