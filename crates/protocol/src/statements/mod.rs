//! Every rule about the game's ledger and its withdrawals: who is told, who is asked, and what an answer means.
//!
//! Silence is never taken for "not withdrawn". Whoever is about to save, overwrite or commit asks a
//! [question](Heard::Question), and may act only on the [`Cleared`] that answers it.
//!
//! | file | its job |
//! | --- | --- |
//! | `statements_io::answers` | the table of what each answer means, from each source |
//! | `hearing` | one question: whose say it waits for, and how it ends |
//! | `calls`, `places` | when peers are dialled for it, and when files and URLs are read |
//! | `ledger` | which ledger we hold, and what that forbids |
//! | `spread` | how a ledger gets from one neighbour to the next |
//! | `releases` | one such machine for each release that a node holds |
//! | `says` | what the origins have said since we woke |
//! | `links` | withdrawals and receipts on the open links |
//! | `withdrawn` | all that a node still does once it holds a withdrawal |
//!
//! Every [`Node`](crate::Node) has this machine for each of its releases. One who runs no node drives it alone.
//!
//! A question before a commit counts only a challenge that was drawn after it. One before a save also counts a
//! recent one, so a save in a normal launch waits for nothing. A player starts calling silent origins shortly
//! before its download ends, so that one that is down seldom delays the save.

mod calls;
mod hearing;
mod ledger;
mod links;
mod places;
mod releases;
mod says;
mod spread;
mod withdrawn;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use patchswarm_trust::{Ledger, Manifest, Origin, PeerId, Stamp, Statement, StatementError, Word};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

pub use self::hearing::former_place;
use self::hearing::{Hearing, Purpose};
use self::ledger::{Candidate, Ledgers};
use self::links::Links;
use self::places::Places;
pub(crate) use self::releases::Releases;
use self::says::Says;
use self::withdrawn::Withdrawn;
use crate::statements_io::SLEEP;
pub use crate::statements_io::{
    Act, Answer, Cleared, Exchange, Heard, Meaning, Order, Place, Reading, Superseded, Why,
};
use crate::wire::Contact;
use crate::{ClockPolicy, Event, Input, LinkId, Now, Output, Role, Time};

/// Timeouts are looked at this often while a question is open, and otherwise this often.
const TICKS: (Duration, Duration) = (Duration::from_millis(25), Duration::from_millis(250));

/// How many of the peers that it was started with are called.
const CONTACTS_MAX: usize = 16;

/// One peer's or one caller's knowledge of the statements.
pub struct Statements {
    cx: Shared,
    links: Links,
    places: Places,
    says: Says,
    hearing: Option<Hearing>,
    withdrawn: Option<Withdrawn>,
    exchange: Option<Exchange>,
    goes_on_unconfirmed: bool,
    /// The ledger that the node was started with has yet to be written down.
    is_unkept: bool,
    stepped_at: Time,
}

/// What every part of the machine needs.
struct Shared {
    manifest: Manifest,
    ledgers: Ledgers,
    /// `None` for a caller, which has no node and no disk.
    peer: Option<(Role, PeerId)>,
    /// Of a node's machines, only the lead's trades ledgers. It and the others tell each other of those that they have checked.
    leads: bool,
    checked: Vec<Candidate>,
    /// The node would go on in spite of a withdrawal, so that closes no link.
    goes_on: bool,
    contacts: Vec<Contact>,
    now: Time,
    wall_ms: u64,
    /// A Unix time from an origin's time servers and when it came, while they show its own clock wrong.
    better_time: Option<(u64, Time)>,
    /// When we started, or last woke.
    awake_since: Time,
    /// Bits a second.
    uplink: u64,
    /// Apart from the node's, whose draws do not depend on whether a question is asked.
    rng: ChaCha12Rng,
    wants_stamp: bool,
    clock_policy: ClockPolicy,
    outputs: VecDeque<Output>,
}

/// What becomes of an input that the machine has seen. The last goes before the others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    Passed,
    Taken,
    Forged(LinkId),
}

impl Fate {
    fn applied_to(self, input: Input) -> Option<Input> {
        match self {
            Self::Passed => Some(input),
            Self::Taken => None,
            Self::Forged(link) => Some(Input::Garbage(link)),
        }
    }
}

impl Statements {
    /// For a player that runs no node, and has a [question](Heard::Question). The `seed` must be
    /// secret and new.
    pub fn asker(
        manifest: Manifest,
        places: Vec<Place>,
        contacts: &[Contact],
        seed: [u8; 32],
        now: Now,
    ) -> Self {
        let mut seen = BTreeSet::new();
        let is_worth_a_call = |it: &&Contact| {
            it.address.direct.is_some()
                && manifest.origin_index(&it.peer).is_none()
                && seen.insert(it.peer)
        };
        let cx = Shared {
            contacts: contacts.iter().filter(is_worth_a_call).take(CONTACTS_MAX).copied().collect(),
            ledgers: Ledgers::new(&places),
            manifest,
            peer: None,
            leads: true,
            checked: Vec::new(),
            goes_on: false,
            now: now.monotonic,
            wall_ms: now.wall_ms,
            better_time: None,
            awake_since: now.monotonic,
            uplink: u64::MAX,
            rng: ChaCha12Rng::from_seed(blake3::derive_key("patchswarm 1 questions", &seed)),
            wants_stamp: false,
            clock_policy: ClockPolicy::Strict,
            outputs: VecDeque::new(),
        };
        Self {
            links: Links::default(),
            places: Places::new(&cx, places),
            says: Says::default(),
            hearing: None,
            withdrawn: None,
            exchange: None,
            goes_on_unconfirmed: false,
            is_unkept: false,
            stepped_at: cx.now,
            cx,
        }
    }

    /// For the publisher. It gives each of these peers the manifest's ledger and withdrawal, takes theirs, and
    /// ends with [`Order::Exchanged`].
    pub fn teller(manifest: Manifest, peers: &[Origin], seed: [u8; 32], now: Now) -> Self {
        let mut teller = Self::asker(manifest.clone(), Vec::new(), &[], seed, now);
        let purpose = Purpose::Tell { peers: peers.to_vec(), brought: manifest.clone() };
        teller.exchange = Some(Exchange::new(manifest));
        teller.open(purpose);
        teller
    }

    fn of_peer(
        manifest: Manifest,
        places: Vec<Place>,
        (role, id): (Role, PeerId),
        (mut contacts, seed): (Vec<Contact>, [u8; 32]),
        now: Now,
    ) -> Self {
        // An origin remembers thousands of players, who leave once they know of a withdrawal.
        contacts.sort_by_key(|it| role == Role::Origin && !it.seeder);
        let mut machine = Self::asker(manifest, places, &contacts, seed, now);
        machine.cx.peer = Some((role, id));
        // They may have come from a file or a URL that the next run does not find.
        let manifest = &machine.cx.manifest;
        if manifest.statements().next().is_some() || manifest.withdrawal().is_some() {
            machine.keep();
        } else {
            machine.is_unkept = machine.cx.manifest.ledger().is_some();
        }
        if role != Role::Player {
            machine.cx.pass_over_successor();
        }
        if role == Role::Origin {
            machine.open(Purpose::CatchUp);
        }
        machine
    }

    /// Takes an input, and returns whatever of it is still for a node.
    pub fn take(&mut self, now: Now, input: Input) -> Option<Input> {
        match input {
            Input::Statements(heard) => {
                self.hear(now, heard);
                None
            }
            input => self.see(now, &input).applied_to(input),
        }
    }

    fn hear(&mut self, now: Now, heard: Heard) {
        self.mind_the_clocks(now);
        self.heard(heard);
        self.step();
    }

    fn see(&mut self, now: Now, input: &Input) -> Fate {
        self.mind_the_clocks(now);
        let mut fate = Fate::Passed;
        match *input {
            Input::Linked { link, peer, .. } => self.linked(link, peer),
            Input::Message(link, ref message) => fate = self.received(link, message),
            Input::Closed(link) => self.closed(link),
            Input::DialFailed(peer) => {
                self.says.failed(&self.cx, peer);
                self.hearing.iter_mut().for_each(|it| it.calls.ended(&peer));
                self.withdrawn.iter_mut().for_each(|it| it.note(&self.cx, peer, false));
            }
            Input::UplinkSpeed(speed) => self.cx.uplink = speed,
            Input::ClockPolicy(policy) => self.cx.clock_policy = policy,
            _ => {}
        }
        let is_news =
            matches!(input, Input::Linked { .. } | Input::Closed(_) | Input::DialFailed(_));
        if is_news || self.hearing.is_some() || self.wake_at() <= self.cx.now {
            self.step();
        }
        fate
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output> {
        self.cx.outputs.pop_front()
    }

    /// When the machine wants [`Input::Woke`]. A node that is not withdrawn wakes often enough anyway.
    pub fn wake_at(&self) -> Time {
        self.stepped_at + if self.hearing.is_some() { TICKS.0 } else { TICKS.1 }
    }

    /// Under the latest ledger so far, and any withdrawal.
    pub fn manifest(&self) -> &Manifest {
        &self.cx.manifest
    }

    pub(crate) fn is_withdrawn(&self) -> bool {
        self.withdrawn.is_some()
    }

    /// An origin judges a channel's expiry by this, and by its own clock if it is `None`.
    pub(crate) fn set_better_time(&mut self, time: Option<(u64, Time)>) {
        self.cx.better_time = time;
    }

    /// For an origin's next [stamp](Stamp::word). It speaks for those that it is linked to and of which `holds` says that they hold the release,
    /// since they would have told it. So one stamp is every origin's say while all is well.
    fn word(&self, holds: impl Fn(LinkId) -> bool) -> Word {
        let cx = &self.cx;
        if self.hearing.is_some()
            || self.places.has_trouble(cx)
            || self.links.awaits_an_origins_keys()
        {
            return cx.status(0);
        }
        let origins = self.links.origins_with_no_news(cx, holds).chain(cx.peer.map(|(_, id)| id));
        let indexes = origins.filter_map(|it| cx.manifest.origin_index(&it));
        cx.status(indexes.fold(0, |all, it| all | 1 << it))
    }

    /// The stamp has been verified, for a nonce of ours that was drawn at this time.
    pub(crate) fn stamped(&mut self, stamp: &Stamp, drawn_at: Time) {
        self.says.stamped(&self.cx, stamp, drawn_at);
        self.follow_the_origins();
        if self.hearing.is_some() {
            self.step();
        }
    }

    pub(crate) fn take_wish_for_a_stamp(&mut self) -> bool {
        std::mem::take(&mut self.cx.wants_stamp)
    }

    fn mind_the_clocks(&mut self, now: Now) {
        let cx = &mut self.cx;
        let by_the_wall = Duration::from_millis(now.wall_ms.saturating_sub(cx.wall_ms));
        let has_slept = (now.monotonic - cx.now).max(by_the_wall) > SLEEP;
        (cx.now, cx.wall_ms) = (now.monotonic, now.wall_ms);
        if has_slept {
            (cx.awake_since, self.says) = (cx.now, Says::default());
            let is_origin = cx.role() == Some(Role::Origin);
            let purpose = self.hearing.take().map(Hearing::into_purpose);
            purpose
                .or(is_origin.then_some(Purpose::CatchUp))
                .into_iter()
                .for_each(|it| self.open(it));
        }
    }

    fn heard(&mut self, heard: Heard) {
        match heard {
            Heard::Question(act) => {
                self.cx.tell_of_successor();
                self.open(Purpose::Act(act));
            }
            Heard::GoOnUnconfirmed => self.goes_on_unconfirmed = true,
            Heard::Answer(place, answer) => self.answered(&place, answer),
            Heard::Keeper { memory, is_sure } => self.obey_keeper(&memory, is_sure),
            Heard::Replaced => self.cx.ledgers.is_replaced = true,
            Heard::Used(mirror) => self.places.used(&mut self.cx, mirror),
            Heard::Addresses(callee, found) => {
                self.hearing.iter_mut().for_each(|it| it.calls.found(&self.cx, &callee, &found));
            }
            Heard::Kept(manifest) if self.cx.is_kept_by(&manifest) => self.links.kept(true),
            Heard::Kept(_) => {}
            Heard::NotKept => self.links.kept(false),
        }
    }

    fn answered(&mut self, place: &Place, answer: Answer) {
        let Some(reading) = self.places.answered(&mut self.cx, place, answer) else { return };
        if let Some(ledger) = reading.ledger {
            self.consider(Candidate { ledger, is_trusted: place.is_own_site() });
        }
        for statement in &reading.statements {
            self.adopt(statement).ok();
        }
    }

    /// Does nothing unless the statement outranks ours of its kind.
    fn adopt(&mut self, statement: &Statement) -> Result<(), StatementError> {
        let manifest = self.cx.manifest.amended(statement)?;
        self.change_to(manifest);
        Ok(())
    }

    /// Holds this manifest from now on, and tells everyone what is new in it. That goes on after a
    /// withdrawal, since we must know where the origins are in order to tell them.
    fn change_to(&mut self, manifest: Manifest) {
        if manifest == self.cx.manifest {
            return;
        }
        let cx = &mut self.cx;
        let former = std::mem::replace(&mut cx.manifest, manifest);
        cx.order(Order::Changed(cx.manifest.clone()));
        if former.ledger().map(Ledger::head) != cx.head() {
            cx.outgrow(&former);
            self.links.announce_ledger(cx);
        }
        if former.withdrawal().is_none() && cx.manifest.withdrawal().is_some() {
            self.links.announce_withdrawal(cx);
        }
        cx.tell_of_successor();
        if !cx.is_kept_by(&former) {
            self.keep();
        }
    }

    /// Has what we hold written down, and acts on it.
    fn keep(&mut self) {
        let cx = &mut self.cx;
        if cx.peer.is_none() {
            // The question may just have been cleared, and the caller not have acted yet.
            if cx.manifest.withdrawal().is_some()
                && self.exchange.is_none()
                && self.hearing.is_none()
            {
                cx.order(Order::Withdrawn);
            }
            return;
        }
        self.is_unkept = false;
        self.links.writing();
        cx.order(Order::Keep(cx.manifest.clone()));
        if cx.manifest.withdrawal().is_some() && self.withdrawn.is_none() {
            cx.outputs.push_back(Output::Event(Event::Withdrawn));
            (self.hearing, self.withdrawn) = (None, Some(Withdrawn::new(cx, &self.links)));
        }
    }

    fn step(&mut self) {
        self.stepped_at = self.cx.now;
        if std::mem::take(&mut self.is_unkept) && !self.cx.ledgers.has_keeper() {
            self.keep();
        }
        self.step_links();
        if let Some(withdrawn) = &mut self.withdrawn {
            return withdrawn.step(&mut self.cx, &mut self.links);
        }
        self.step_hearing();
        self.places.keep_looking(&mut self.cx, self.says.last_stamp());
    }
}

impl Shared {
    fn order(&mut self, order: Order) {
        self.outputs.push_back(Output::Statements(order));
    }

    fn role(&self) -> Option<Role> {
        self.peer.map(|(role, _)| role)
    }

    fn interval(&self) -> Duration {
        self.manifest.terms().key_interval
    }

    /// Stamps and statuses come about once an interval. One that is older than this is overdue.
    fn word_lasts(&self) -> Duration {
        self.interval() * 3 / 2 + Duration::from_millis(500)
    }

    /// From when a stamp that came by itself still counts.
    fn recently(&self) -> Time {
        self.awake_since.max(Time::ZERO + self.now.since_start().saturating_sub(self.word_lasts()))
    }

    /// Whether writing down that manifest would keep all that is the node's to keep.
    fn is_kept_by(&self, other: &Manifest) -> bool {
        let ours = &self.manifest;
        ours.statements().eq(other.statements())
            && ours.withdrawal() == other.withdrawal()
            && (self.ledgers.has_keeper() || ours.memory() == other.memory())
    }

    fn is_origin(&self, peer: &PeerId) -> bool {
        self.manifest.origin_index(peer).is_some()
    }

    /// All that are listed, but for ourselves.
    fn other_origins(&self) -> impl Iterator<Item = &Origin> {
        let own = self.peer.map(|(_, id)| id);
        self.manifest.terms().origins.iter().filter(move |it| Some(it.key) != own)
    }
}
