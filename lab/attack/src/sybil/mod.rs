//! One attacker that holds thousands of tickets.
//!
//! What it can do depends on how many tickets it has, and not on their share of the swarm. It runs
//! no honest node and downloads nothing, so a ticket costs it only the links that it opens.

mod calls;
mod schemes;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_protocol::wire::{Address, Contact, Hello, Message, Status, Tally};
use patchswarm_protocol::{Input, LinkId, Now, Output, Time};
use patchswarm_scenario::AttackKind;
use patchswarm_trust::{Identity, Manifest, PeerId, Ticket};
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use self::calls::Calls;
use crate::stage::Deed;
use crate::vouching::Takings;
use crate::{Coven, Note};

const TICK: Duration = Duration::from_millis(20);

/// Keys that `reflect` names, and that nobody holds.
const GHOSTS: usize = 4096;

/// What a [`Sybil`] is to do, and with what.
pub struct SybilPlot {
    /// One for which [`AttackKind::has_many_tickets`] holds.
    pub kind: AttackKind,
    /// It calls nobody, and sends no bad block, until then.
    pub from: Time,
    /// Calls a second, over all its keys.
    pub per_s: Option<f64>,
    /// How many keys it has, each with a ticket.
    pub tickets: usize,
    /// The patch.
    pub manifest: Arc<Manifest>,
    /// Its first key. The others follow from it, so they are the same after a restart.
    pub identity: Identity,
    /// Signs the tickets.
    pub admission: Identity,
    /// Where `reflect` aims its victims. The driver counts what arrives there.
    pub third_party: SocketAddr,
    /// Its colluders, whom it leaves alone.
    pub coven: Arc<dyn Coven>,
}

/// A hostile process with many keys. Its driver makes each connection under the key that it names.
pub struct Sybil {
    plot: SybilPlot,
    keys: BTreeMap<PeerId, Identity>,
    ghosts: Vec<PeerId>,
    calls: Calls,
    links: BTreeMap<LinkId, Link>,
    rng: ChaCha8Rng,
    now: Now,
    tick_at: Time,
    /// When it next shows life on all its links, and asks one of them for addresses.
    speak_at: Time,
    outputs: VecDeque<(PeerId, Output)>,
    deeds: BTreeMap<Deed, u64>,
}

struct Link {
    own: PeerId,
    peer: PeerId,
    hang_up_at: Option<Time>,
    /// When it last took a block.
    fed_at: Time,
    /// When it will take up the offer that stands, and for which generation.
    sip: Option<(Time, u32)>,
    /// The blocks that a leech has asked for and not had.
    owed: u8,
    takings: Takings,
}

impl Sybil {
    /// Makes the keys. Nothing is sent before the first input.
    pub fn new(plot: SybilPlot, now: Now) -> Self {
        let mut rng = ChaCha8Rng::from_seed(plot.identity.to_bytes());
        let mut keys = vec![plot.identity.clone()];
        keys.resize_with(plot.tickets.max(1), || Identity::generate(&mut rng));
        keys.iter().for_each(|key| plot.coven.share(Note::Member(key.id())));
        let ghosts = if plot.kind == AttackKind::Reflect { GHOSTS } else { 0 };
        Self {
            ghosts: (0..ghosts).map(|_| Identity::generate(&mut rng).id()).collect(),
            calls: Calls::new(&plot, keys.iter().map(Identity::id).collect()),
            keys: keys.into_iter().map(|key| (key.id(), key)).collect(),
            links: BTreeMap::new(),
            rng,
            now,
            tick_at: plot.from,
            speak_at: plot.from,
            outputs: VecDeque::new(),
            deeds: BTreeMap::new(),
            plot,
        }
    }

    /// All its keys.
    pub fn keys(&self) -> &BTreeMap<PeerId, Identity> {
        &self.keys
    }

    /// The keys that it says are at [`SybilPlot::third_party`].
    pub fn ghosts(&self) -> &[PeerId] {
        &self.ghosts
    }

    /// How often it has done each kind of thing to honest peers.
    pub fn deeds(&self) -> BTreeMap<String, u64> {
        self.deeds.iter().map(|(&deed, &count)| (deed.into(), count)).collect()
    }

    /// Takes one input. For [`Input::Linked`], `own` is the key at our end of the link.
    pub fn handle(&mut self, now: Now, own: PeerId, input: Input) {
        self.now = now;
        match input {
            Input::Linked { link, peer, dialled, .. } => self.greet(link, own, peer, dialled),
            Input::Closed(link) => self.forget(link),
            Input::Message(link, Message::Goodbye(_)) => self.hang_up(link),
            Input::Message(_, Message::Peers(contacts)) => {
                let lore = self.plot.coven.lore();
                let others = contacts.into_iter().filter(|it| !lore.members.contains(&it.peer));
                others.for_each(|contact| self.calls.learn(now.monotonic, contact));
            }
            Input::Message(link, message) if self.links.contains_key(&link) => {
                self.hear(link, &message)
            }
            _ => {}
        }
        if now.monotonic >= self.tick_at {
            self.tick_at = now.monotonic + TICK;
            self.tick();
        }
    }

    /// The next thing to do, and the key to do it under.
    pub fn poll(&mut self) -> Option<(PeerId, Output)> {
        self.outputs.pop_front()
    }

    /// When it wants [`Input::Woke`].
    pub fn wake_at(&self) -> Time {
        self.tick_at
    }

    fn interval(&self) -> Duration {
        self.plot.manifest.terms().key_interval
    }

    fn greet(&mut self, id: LinkId, own: PeerId, peer: PeerId, dialled: bool) {
        let now = self.now.monotonic;
        let (hang_up_at, sip, owed, takings) = Default::default();
        self.links.insert(id, Link { own, peer, hang_up_at, fed_at: now, sip, owed, takings });
        self.calls.linked(now, own, peer);
        let ticket = Some(Ticket::issue(&self.plot.manifest, &own, &self.plot.admission));
        let isolated = self.says_it_is_remote(&own);
        let manifest = &self.plot.manifest;
        let releases = crate::names::listing(manifest, [(manifest.id().tag(), 0)].into_iter());
        self.send(
            id,
            Message::Hello(Hello { ticket, seeder: false, isolated, releases, ..Hello::default() }),
        );
        self.send(id, self.status());
        if !dialled {
            self.answered(id);
        }
    }

    fn tick(&mut self) {
        let now = self.now.monotonic;
        while let Some((own, Contact { peer, address, .. })) = self.calls.next(now, &mut self.rng) {
            let origin = self.plot.manifest.origin_index(&peer);
            let dial = origin.map_or(Output::Dial(peer, address), Output::DialOrigin);
            self.outputs.push_back((own, dial));
        }
        self.take_sips();
        let done =
            self.links.iter().filter(|(_, link)| link.hang_up_at.is_some_and(|at| at <= now));
        for id in done.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.hang_up(id);
        }
        if now >= self.speak_at {
            self.speak_at = now + self.interval();
            for id in self.links.keys().copied().collect::<Vec<_>>() {
                self.send(id, self.status());
            }
            for id in self.links.keys().copied().sample(&mut self.rng, 8) {
                self.send(id, Message::GetPeers);
            }
        }
    }

    /// That of a newcomer, whom senders serve first.
    fn status(&self) -> Message {
        Message::Status(Status {
            uptime_ms: 0,
            your_uptime_ms: None,
            wall_ms: self.now.wall_ms,
            distance: None,
            key: None,
            convicted: Tally::default(),
            expected_wait_ms: 0,
            takers: 0,
            serving: false,
            home: None,
        })
    }

    fn send(&mut self, id: LinkId, message: Message) {
        self.outputs.extend(self.links.get(&id).map(|link| (link.own, Output::Send(id, message))));
    }

    fn count(&mut self, deed: Deed) {
        *self.deeds.entry(deed).or_default() += 1;
    }

    fn hang_up(&mut self, id: LinkId) {
        self.outputs.extend(self.links.get(&id).map(|link| (link.own, Output::Close(id))));
        self.forget(id);
    }

    fn forget(&mut self, id: LinkId) {
        if let Some(Link { own, peer, .. }) = self.links.remove(&id) {
            self.calls.unlinked(self.now.monotonic, own, peer, &mut self.rng);
        }
    }
}

/// The origins, as contacts. They are dialled by their index, so they need no address.
fn origins(manifest: &Manifest) -> impl Iterator<Item = Contact> {
    let address = Address { direct: None, home: None };
    manifest.terms().origins.iter().map(move |it| Contact { peer: it.key, address, seeder: true })
}
