//! The game of the model: its keys and releases, and the product's own rules applied to them.
//!
//! Ledgers and keepers are numbered as they turn up, and each result is remembered, so that a state is a
//! few small numbers.

use std::collections::HashMap;

use patchswarm_trust::{
    Access, ChangeId, ChannelState, Copies, Draft, Game, GrantedKey, Identity, Imported, Keeper,
    KeptRelease, KeyRole, Ledger, LedgerId, Manifest, Memory, NamedStore, Object, PatchId, PeerId,
    Relation, ReleaseEntry, RosterOrigin, Statement, Terms,
};

pub(crate) const CHANNELS: [&str; 2] = ["live.channel", "beta.channel"];
/// Each command and each forgery has a number, and a release of that number to promote.
pub(crate) const FIRST: u8 = 0;
pub(crate) const FORGED: u8 = 5;
const HEALING: u8 = 6;
/// Only a stopped key withdraws this release.
const JUNK: u8 = 8;
/// A build that is signed again has its release's number plus this.
const AGAIN: u8 = 9;

pub(crate) type LedgerNo = u16;
pub(crate) type KeeperNo = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Command {
    Promote(u8),
    /// Of the first release.
    Withdraw,
    /// The same while the store is down, so that only the origins get it.
    WithdrawAlone,
    /// The same as `Withdraw`, naming the release's id and not its build.
    WithdrawTheId,
    /// Forgets every release that is not live.
    Prune,
    /// A repair that gives the store another address.
    Move,
    /// Of the granted key.
    Revoke,
    /// The first step of revoking a key that every release so far names, such as the admission key.
    RevokeCommonKey,
    /// The second step of either revocation.
    Reissue,
    /// The same, as if the studio had named every release as good.
    ReissueAll,
    HandOver,
    /// The same, believing what the origins hold.
    HandOverAll,
    AddOrigin,
    Repair,
    /// Of the live channel, from a file with this serial.
    Import(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Thief {
    OfTheGrantedKey,
    OfTheFirstOwner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Event {
    SourceGives(Option<LedgerNo>),
    CacheGives(Option<LedgerNo>),
    IsHanded(LedgerNo),
    OwnerHands(LedgerNo),
    OwnerAttests(LedgerNo),
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Signing {
    pub(crate) command: Command,
    pub(crate) number: u8,
    pub(crate) base: Option<LedgerNo>,
    pub(crate) heard: Vec<KeeperNo>,
}

pub(crate) struct Rules {
    game: Game,
    thief: Option<Thief>,
    origins: usize,
    releases: Vec<Manifest>,
    ledgers: Vec<Ledger>,
    ledger_numbers: HashMap<LedgerId, LedgerNo>,
    keepers: Vec<Keeper>,
    keeper_numbers: HashMap<String, KeeperNo>,
    signed: HashMap<Signing, Option<LedgerNo>>,
    taken: HashMap<(KeeperNo, Event), KeeperNo>,
    standing: HashMap<KeeperNo, u16>,
}

fn key(name: u8) -> Identity {
    Identity::from_bytes(&[name; 32])
}

fn owners() -> [Identity; 2] {
    [key(1), key(2)]
}

fn origin(index: usize) -> RosterOrigin {
    RosterOrigin { key: key(10 + index as u8).id(), address: Some(format!("origin{index}:1")) }
}

fn moved_store() -> NamedStore {
    let [address, url] = ["/new", "https://new.example"].map(String::from);
    NamedStore { address, url, direct: None, access: Access::Open, services: Vec::new() }
}

fn admission(is_replaced: bool) -> PeerId {
    key(4 + u8::from(is_replaced)).id()
}

/// The release whose build this one has.
pub(crate) fn build_of(release: u8) -> u8 {
    release % AGAIN
}

impl Thief {
    fn key(self) -> Identity {
        match self {
            Self::OfTheGrantedKey => key(3),
            Self::OfTheFirstOwner => key(1),
        }
    }
}

impl Rules {
    pub(crate) fn new(origins: usize, thief: Option<Thief>) -> Self {
        let game = Game::new(key(1).id(), "game");
        let release = |number: u8| {
            let signer = thief.filter(|_| number == FORGED).map_or(key(1), Thief::key);
            let terms = Terms { game: Some(game.clone()), ..Terms::example(key(10).id()) };
            let terms = Terms { admission: admission(number >= AGAIN), ..terms };
            let index = [build_of(number)];
            Manifest::sign_objects(&[Object::of(b"x")], &index, [0; 16], 64, terms, &signer)
        };
        let releases = (0..=AGAIN + FORGED).map(|number| release(number).unwrap()).collect();
        let (ledgers, ledger_numbers, keepers, keeper_numbers) = Default::default();
        let (signed, taken, standing) = Default::default();
        Self {
            game,
            thief,
            origins,
            releases,
            ledgers,
            ledger_numbers,
            keepers,
            keeper_numbers,
            signed,
            taken,
            standing,
        }
    }

    pub(crate) fn ledger(&self, number: LedgerNo) -> &Ledger {
        &self.ledgers[usize::from(number)]
    }

    pub(crate) fn keeper(&self, number: KeeperNo) -> &Keeper {
        &self.keepers[number as usize]
    }

    pub(crate) fn held_by(&self, keeper: KeeperNo) -> Option<LedgerNo> {
        self.keeper(keeper).memory().ledger().map(|it| self.ledger_numbers[&it.id()])
    }

    fn number_ledger(&mut self, ledger: Ledger) -> LedgerNo {
        *self.ledger_numbers.entry(ledger.id()).or_insert_with(|| {
            self.ledgers.push(ledger);
            (self.ledgers.len() - 1).try_into().unwrap()
        })
    }

    fn number_keeper(&mut self, keeper: Keeper) -> KeeperNo {
        *self.keeper_numbers.entry(format!("{keeper:?}")).or_insert_with(|| {
            self.keepers.push(keeper);
            self.keepers.len() as KeeperNo - 1
        })
    }

    /// The first release is live on both channels.
    pub(crate) fn first_ledger(&mut self) -> LedgerNo {
        let mut draft = self.begin(Draft::new(self.game.clone(), ChangeId([FIRST; 16])));
        CHANNELS.iter().for_each(|channel| self.promote(&mut draft, channel, FIRST));
        self.number_ledger(draft.sign(&key(1), 0).unwrap())
    }

    fn begin(&self, mut draft: Draft) -> Draft {
        let keys = draft.keys_mut();
        keys.origins = (0..self.origins).map(origin).collect();
        keys.origins
            .extend((self.origins == 0).then(|| RosterOrigin { address: None, ..origin(0) }));
        keys.admission = Some(admission(false));
        keys.grants.insert(key(3).id(), GrantedKey { name: "ci".into(), role: KeyRole::Push });
        draft
    }

    fn enter(&self, draft: &mut Draft, release: u8) -> ChannelState {
        let manifest = &self.releases[usize::from(release)];
        let entry = ReleaseEntry::new(release.to_string(), release.into(), manifest.publisher(), 0);
        draft.set_release(manifest.id(), entry);
        ChannelState { live: Some(manifest.id()), ..ChannelState::default() }
    }

    fn promote(&self, draft: &mut Draft, channel: &str, release: u8) {
        let state = self.enter(draft, release);
        draft.set_channel(channel, state);
    }

    fn withdraw(&self, draft: &mut Draft, release: u8, signer: &Identity) {
        let patch = self.releases[usize::from(release)].id();
        draft.withdraw(patch, Statement::withdrawal(patch, signer, "").unwrap());
    }

    fn withdraw_provisionally(
        draft: &mut Draft,
        is_meant: fn(KeptRelease) -> bool,
        signer: &Identity,
    ) {
        for patch in Vec::from_iter(draft.releases().filter(|it| is_meant(it.1)).map(|it| it.0)) {
            draft.withdraw(
                patch,
                Statement::withdrawal(patch, signer, Draft::REISSUE_REASON).unwrap(),
            );
        }
    }

    fn prune(draft: &mut Draft) {
        let is_unnamed = |patch: &PatchId| draft.channels().all(|(_, it)| !it.names(*patch));
        for patch in Vec::from_iter(draft.releases().map(|it| it.0).filter(is_unnamed)) {
            draft.remove_release(patch);
        }
    }

    /// Signs each channel's build again if it may be, or else steps back to the first release if that stands.
    fn reissue(&self, draft: &mut Draft, is_all_good: bool) {
        for channel in CHANNELS {
            let live = draft.channel(channel).and_then(|it| it.live);
            let Some(old) = live.filter(|it| draft.awaits_reissue(*it)) else { continue };
            let number = self.number_of(old);
            if number < AGAIN
                && draft.may_sign_again(
                    old,
                    self.releases[usize::from(number)].publisher(),
                    is_all_good,
                )
            {
                self.promote(draft, channel, number + AGAIN);
                draft.note_reissue(old, self.releases[usize::from(number + AGAIN)].id());
                draft.remove_release(old);
            } else if draft.withdrawal(self.releases[usize::from(FIRST)].id()).is_none() {
                self.promote(draft, channel, FIRST);
            }
        }
    }

    /// What the command writes. `None` if it has no right to.
    pub(crate) fn sign(&mut self, signing: Signing) -> Option<LedgerNo> {
        if let Some(known) = self.signed.get(&signing) {
            return *known;
        }
        let ledger = self.make(&signing).map(|it| self.number_ledger(it));
        self.signed.insert(signing, ledger);
        ledger
    }

    fn make(&self, signing: &Signing) -> Option<Ledger> {
        let Signing { command, number, base, heard } = signing;
        let heard = || heard.iter().map(|it| self.keeper(*it));
        let own = Vec::from_iter(base.map(|it| self.ledger(it).clone()));
        let held = Vec::from_iter(heard().filter_map(|it| it.memory().ledger().cloned()));
        let seen =
            heard().flat_map(|it| it.memory().forks().iter().chain(it.last_reads().flatten()));
        let stored = Vec::from_iter(own.iter().chain(seen).cloned());
        let change = ChangeId([*number; 16]);
        let [first, second] = owners();
        let copies = Copies { game: &self.game, signer: second.id(), stored: &stored, held: &held };
        let mut draft = Draft::merging(copies, change);
        if draft.is_first() {
            draft = self.begin(draft);
        }
        for (patch, withdrawal) in heard().flat_map(|it| it.memory().loose_withdrawals()) {
            draft.take_withdrawal(patch, withdrawal);
        }
        let mut signer = owners().into_iter().find(|it| it.id() == draft.game().owner())?;
        match *command {
            Command::Promote(channel) => {
                self.promote(&mut draft, CHANNELS[usize::from(channel)], *number);
            }
            Command::Withdraw => {
                self.withdraw(&mut draft, FIRST, &signer);
                draft.withdraw_the_build_of(&self.releases[usize::from(FIRST)]);
            }
            Command::WithdrawAlone | Command::WithdrawTheId => {
                self.withdraw(&mut draft, FIRST, &signer)
            }
            Command::Prune => Self::prune(&mut draft),
            Command::Move => draft.keys_mut().store = Some(moved_store()),
            Command::Revoke => {
                draft.revoke(key(3).id());
                Self::withdraw_provisionally(&mut draft, |it| it.signer == key(3).id(), &signer);
            }
            Command::RevokeCommonKey => {
                draft.keys_mut().admission = Some(admission(true));
                Self::withdraw_provisionally(&mut draft, |_| true, &signer);
            }
            Command::Reissue => self.reissue(&mut draft, false),
            Command::ReissueAll => self.reissue(&mut draft, true),
            Command::HandOver | Command::HandOverAll => {
                if *command == Command::HandOver {
                    draft = Draft::for_a_handover(Copies { stored: &own, ..copies }, change);
                }
                draft.hand_over(&first, second.id()).ok()?;
                signer = second;
            }
            Command::AddOrigin => draft.keys_mut().origins.push(origin(self.origins)),
            Command::Repair => {}
            Command::Import(serial) => {
                let imported = Some(Imported { id: [0; 24], serial: serial.into() });
                let state = ChannelState { imported, ..self.enter(&mut draft, *number) };
                draft.import_channel(CHANNELS[0], state);
            }
        }
        Some(draft.sign(&signer, (*number).into()).expect("the owner can always sign"))
    }

    /// The thief makes a release of its own live, if its key still counts in `base`.
    pub(crate) fn forge(&mut self, base: LedgerNo, withdraws: bool) -> Option<LedgerNo> {
        let thief = self.thief?.key();
        let mut draft = Draft::after(self.ledger(base), ChangeId([FORGED; 16]));
        if draft.is_stopped(thief.id()) {
            return None;
        }
        self.promote(&mut draft, CHANNELS[0], FORGED);
        if withdraws {
            self.withdraw(&mut draft, JUNK, &thief);
        }
        Some(self.number_ledger(draft.sign(&thief, 0).unwrap()))
    }

    /// An origin that has just started with this memory.
    pub(crate) fn start(&mut self, memory: Memory, trusts_disk: bool) -> KeeperNo {
        let mut keeper = Keeper::new(memory, 1);
        if trusts_disk {
            keeper.trust_disk();
        }
        self.number_keeper(keeper)
    }

    pub(crate) fn memory_of(&self, ledger: Option<LedgerNo>) -> Memory {
        ledger.map_or(Memory::new(self.game.clone()), |it| Memory::of(self.ledger(it)))
    }

    pub(crate) fn take(&mut self, keeper: KeeperNo, event: Event) -> KeeperNo {
        if let Some(known) = self.taken.get(&(keeper, event)) {
            return *known;
        }
        let mut changed = self.keeper(keeper).clone();
        match event {
            Event::SourceGives(it) => _ = changed.source_read(0, it.map(|it| self.ledger(it))),
            Event::CacheGives(it) => _ = changed.cache_read(0, it.map(|it| self.ledger(it))),
            Event::IsHanded(it) => _ = changed.offered(self.ledger(it)),
            Event::OwnerHands(it) => _ = changed.offered_by_owner(self.ledger(it)),
            Event::OwnerAttests(it) => _ = changed.attested(Some(self.ledger(it))),
        }
        let changed = self.number_keeper(changed);
        self.taken.insert((keeper, event), changed);
        changed
    }

    /// A bit for each release that stands by this keeper's memory.
    pub(crate) fn standing(&mut self, keeper: KeeperNo) -> u16 {
        *self.standing.entry(keeper).or_insert_with(|| {
            let memory = self.keepers[keeper as usize].memory();
            let bits = self.releases.iter().map(|it| it.with_memory(memory).stands());
            bits.rev().fold(0, |all, stands| all << 1 | u16::from(stands))
        })
    }

    fn number_of(&self, patch: PatchId) -> u8 {
        self.releases.iter().position(|it| it.id() == patch).unwrap() as u8
    }

    pub(crate) fn live(&self, ledger: LedgerNo, channel: usize) -> Option<u8> {
        self.ledger(ledger).channel(CHANNELS[channel])?.live.map(|it| self.number_of(it))
    }

    /// The builds of the `releases`, with a bit for each. One that is signed again counts if a ledger of the `past` keeps it.
    pub(crate) fn builds_of(&self, releases: u16, past: &[LedgerNo]) -> u16 {
        let kept = past.iter().flat_map(|it| self.ledger(*it).releases());
        let kept = kept.fold(0, |all, (patch, _)| all | 1 << self.number_of(patch));
        releases & ((1 << AGAIN) - 1) | (releases & kept) >> AGAIN
    }

    /// Whether the ledger has this command's change in its history, and not in its keys.
    pub(crate) fn has_lost_keys(&self, ledger: LedgerNo, command: Command, number: u8) -> bool {
        let (ledger, keys) = (self.ledger(ledger), self.ledger(ledger).keys());
        ledger.has_seen(ChangeId([number; 16]))
            && match command {
                Command::AddOrigin => !keys.origins.contains(&origin(self.origins)),
                Command::RevokeCommonKey => keys.admission != Some(admission(true)),
                Command::Move => keys.store.is_none(),
                _ => false,
            }
    }

    pub(crate) fn has_withdrawn_the_first(&self, keeper: KeeperNo) -> bool {
        self.keeper(keeper).memory().withdrawal(self.releases[usize::from(FIRST)].id()).is_some()
    }

    pub(crate) fn keeps_the_forged_release(&self, ledger: LedgerNo) -> bool {
        self.ledger(ledger).release(self.releases[usize::from(FORGED)].id()).is_some()
    }

    pub(crate) fn has_junk(&self, keeper: KeeperNo) -> bool {
        self.keeper(keeper).memory().withdrawal(self.releases[usize::from(JUNK)].id()).is_some()
    }

    pub(crate) fn listed_origins(&self, ledger: LedgerNo) -> usize {
        self.ledger(ledger).keys().running_origins().count()
    }

    /// Whether two ordinary commands get a new release out once faults have ended, to every origin and to
    /// an install that holds any ledger of the `past`.
    pub(crate) fn heals(
        &mut self,
        mut store: Option<LedgerNo>,
        mut keepers: Vec<KeeperNo>,
        past: &[LedgerNo],
        folds: bool,
    ) -> bool {
        let first = match self.thief {
            Some(Thief::OfTheGrantedKey) => Command::Revoke,
            _ => Command::Repair,
        };
        for (command, number) in [(first, HEALING), (Command::Promote(0), HEALING + 1)] {
            let heard = if folds { keepers.clone() } else { Vec::new() };
            store = self.sign(Signing { command, number, base: store, heard });
            keepers.iter_mut().for_each(|it| *it = self.take(*it, Event::SourceGives(store)));
        }
        let last = self.ledger(store.unwrap()).clone();
        let installs_it = |earlier: &LedgerNo| {
            let mut memory = self.memory_of(Some(*earlier));
            // An install that has seen a handover waits for the studio to make that again.
            memory.take_confirmed(&last) == Relation::Foreign
                && !last.game().continues(memory.game())
                || memory.is_stopped(last.signer())
                || memory.ledger() == Some(&last)
        };
        past.iter().all(installs_it)
            && keepers.into_iter().all(|it| {
                self.standing(it) >> (HEALING + 1) & 1 == 1
                    && self.keeper(it).is_sure()
                    && self.keeper(it).receipt_for(&last).is_ok()
            })
    }
}
