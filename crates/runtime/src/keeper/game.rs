//! The keeper of one game, as its peers, its sources' readers and the desk use it.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use patchswarm_trust::{
    Game, Keeper, Ledger, Manifest, Memory, NoReceipt, PatchId, PeerId, Statement,
};
use tokio::sync::watch;

use super::answers::{Lack, Offer, OriginReport};
use super::disk::{self, Disk};
use super::sources::{Source, SourceRead, Watched};
use super::{KeeperSetup, Keepers, lock};
use crate::Bell;

/// A full disk is no reason to stop, and may not stay full.
const RETRY_EVERY: Duration = Duration::from_secs(1);

/// Holds one game's ledger and stops for all the peers of a process that have a clone in
/// [`Options::keeper`](crate::Options::keeper). Unless a method says that it blocks, a change is in force at once, and is
/// saved in the background.
#[derive(Clone, Debug)]
pub struct GameKeeper {
    pub(super) keepers: Keepers,
    pub(super) kept: Arc<Kept>,
}

/// What an operator should know of a keeper.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeeperStatus {
    /// Why the origin is unsure, and so confirms nothing.
    pub doubt: Option<String>,
    /// The sources that give an earlier ledger than they should.
    pub gone_back: Vec<String>,
    /// The sources whose ledgers have forked from the server's.
    pub forked: Vec<String>,
    /// Why the latest change is not on the disk.
    pub unsaved: Option<String>,
}

/// What the game's peers go by.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct KeeperView {
    pub(crate) memory: Memory,
    pub(crate) is_sure: bool,
}

/// A ledger from a caller at the desk.
pub(crate) struct Handed<'a> {
    /// The key that the link has proved.
    pub(crate) caller: PeerId,
    /// The game, as the caller names it.
    pub(crate) game: &'a Game,
    pub(crate) ledger: Option<&'a Ledger>,
}

#[derive(Debug)]
pub(crate) struct Kept {
    is_origin: bool,
    /// The disk had a memory that cannot be read, so nothing can speak for it.
    is_lost: bool,
    state: Mutex<State>,
    view: watch::Sender<KeeperView>,
    /// See [`Keepers::changes`].
    news: Bell,
    /// Held while saving. Taken before `state`.
    disk: Mutex<Disk>,
}

#[derive(Debug)]
struct State {
    rules: Keeper,
    sources: Vec<Watched>,
    channels: Vec<String>,
    served: BTreeSet<PatchId>,
    awaited: BTreeSet<PatchId>,
    /// What the disk and the boot's note have, if all their copies agree.
    saved: Option<KeeperView>,
    save_error: Option<String>,
    is_saving: bool,
}

impl GameKeeper {
    /// All that it holds.
    pub fn memory(&self) -> Memory {
        self.kept.view.borrow().memory.clone()
    }

    /// Whether the origin may confirm releases.
    pub fn is_sure(&self) -> bool {
        self.kept.view.borrow().is_sure
    }

    /// Whether these are clones.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.kept, &other.kept)
    }

    /// Makes the origin sure with no source and no attestation, unless its memory on the disk is damaged.
    pub fn trust_disk(&self) {
        if !self.kept.is_lost {
            self.kept.change(|state| state.rules.trust_disk());
        }
    }

    /// Takes what came with a manifest that the operator has given to the server. That is as good as its own disk.
    pub fn recall(&self, manifest: &Manifest) {
        self.kept.change(|state| {
            if let Some(merged) = manifest.with_memory(state.rules.memory()).memory() {
                state.merge(merged);
            }
        });
    }

    /// Takes what a state folder holds that the server has used under other options. Blocks, and writes nothing there.
    pub fn recall_from(&self, former_state: &Path) -> Result<(), crate::Error> {
        let setup = KeeperSetup { state: former_state.into(), spare: None, origin: None };
        for name in disk::names(&setup) {
            if let Some(memory) = Disk::new(&setup, name).load()? {
                self.kept.change(|state| state.merge(&memory));
            }
        }
        Ok(())
    }

    /// Whether any source has given a ledger in this run.
    pub fn has_read_a_source(&self) -> bool {
        lock(&self.kept.state).sources.iter().any(Watched::has_given_a_ledger)
    }

    /// Whether the origin has read all its sources, and is unsure only since none was past every cache.
    pub fn awaits_attestation(&self) -> bool {
        lock(&self.kept.state).rules.awaits_attestation()
    }

    /// Takes what the store itself has given in this run, though it is not among the sources.
    pub fn store_attests(&self, ledger: &Ledger) {
        self.kept.change(|state| state.rules.attested(Some(ledger)));
    }

    /// Keeps a withdrawal that the caller has checked.
    pub fn keep_withdrawal(&self, patch: PatchId, withdrawal: &Statement) {
        self.kept.change(|state| state.rules.keep_withdrawal(patch, withdrawal));
    }

    /// Keeps the manifest's withdrawal, if it has one.
    pub fn keep_withdrawal_of(&self, manifest: &Manifest) {
        let withdrawal = manifest.withdrawal().and(manifest.statement());
        withdrawal.into_iter().for_each(|it| self.keep_withdrawal(manifest.id(), it));
    }

    /// Takes a later ledger that is not from a source, if the origin is sure. A handover is taken only if the ledger
    /// `is_trusted`, as one from another origin or from the game's own site is.
    pub fn offer(&self, ledger: &Ledger, is_trusted: bool) {
        self.kept.change(|state| {
            if is_trusted || !state.rules.memory().has_new_owner(ledger) {
                state.rules.offered(ledger);
            }
        });
    }

    /// Replaces the sources. The reads of those that stay still count.
    pub fn set_sources(&self, sources: Vec<Source>) {
        self.kept.change(|state| {
            if !state.sources.iter().map(|it| &it.source).eq(&sources) {
                let mut before = std::mem::take(&mut state.sources);
                let mut watch = |source| {
                    let at = before.iter().position(|it| it.source == source);
                    at.map_or_else(
                        || Watched::new(source, state.rules.memory()),
                        |at| before.remove(at),
                    )
                };
                state.sources = sources.into_iter().map(&mut watch).collect();
                state.begin_again(state.rules.memory().clone());
            }
        });
    }

    /// Takes a read that began in this [`round`](Keepers::round). If the place is not among the sources, its ledger
    /// is only [offered](Self::offer).
    pub fn source_read(&self, name: &str, round: u64, read: &SourceRead) {
        self.kept.change(|state| {
            let mut same = state.sources.iter_mut().filter(|it| it.source.name == name).peekable();
            if same.peek().is_none() {
                return read.ledger().into_iter().for_each(|it| _ = state.rules.offered(it));
            }
            same.for_each(|it| it.note(round, read.clone()));
            state.count_reads();
            if !self.kept.is_origin {
                state.cross_to_the_sources();
            }
            let same = state.sources.iter_mut().filter(|it| it.source.name == name);
            same.for_each(|it| it.note_held(state.rules.memory()));
        });
        self.kept.news.ring();
    }

    /// Names the game's channels whose releases the server carries, and those that they name for players.
    pub fn set_channels(&self, names: Vec<String>, named: BTreeSet<PatchId>) {
        let mut state = lock(&self.kept.state);
        (state.channels, state.awaited) = (names, named);
    }

    /// Says whether a peer is serving the whole of this release.
    pub fn set_served(&self, patch: PatchId, is_served: bool) {
        let served = &mut lock(&self.kept.state).served;
        if is_served {
            served.insert(patch)
        } else {
            served.remove(&patch)
        };
    }

    /// Reads the memory's copies on the disk, and has them written again if one is damaged. Blocks.
    pub fn scrub(&self) {
        let disk = lock(&self.kept.disk);
        if lock(&self.kept.state).saved.is_some() && disk.has_rotted() {
            tracing::warn!(
                "a copy of the game's ledger is damaged on the disk, and is written again"
            );
            self.kept.change(|state| state.saved = None);
        }
    }

    /// What an operator should know.
    pub fn status(&self) -> KeeperStatus {
        let state = lock(&self.kept.state);
        let (memory, all) = (state.rules.memory(), &state.sources);
        let names = |holds: fn(&Watched, &Memory) -> bool| {
            all.iter().filter(|it| holds(it, memory)).map(|it| it.source.name.clone()).collect()
        };
        let doubt = || {
            all.iter().find_map(|it| it.doubt(memory, all)).unwrap_or_else(|| {
                "it has no source for the ledger; run `patchswarm vouch`, name a store with \
                 `patchswarm init`, or give --trust-disk"
                    .into()
            })
        };
        KeeperStatus {
            doubt: (!state.rules.is_sure()).then(doubt),
            gone_back: names(|it, _| it.has_gone_back()),
            forked: names(Watched::has_forked),
            unsaved: state.save_error.clone(),
        }
    }
}

/// For the peers and the desk.
impl GameKeeper {
    pub(crate) fn keepers(&self) -> &Keepers {
        &self.keepers
    }

    /// The first look shows a change.
    pub(crate) fn watch(&self) -> watch::Receiver<KeeperView> {
        let mut view = self.kept.view.subscribe();
        view.mark_changed();
        view
    }

    pub(crate) fn awaited(&self) -> BTreeSet<PatchId> {
        lock(&self.kept.state).awaited.clone()
    }

    /// Keeps a stranger's withdrawal if it is valid, and says whether it is.
    pub(crate) fn take_withdrawal(&self, patch: PatchId, withdrawal: &Statement) -> bool {
        self.kept.change(|state| state.rules.take_withdrawal(patch, withdrawal))
    }

    pub(crate) fn take_from_the_studio(&self, handed: &Handed, offer: Offer) {
        let Some(ledger) = handed.ledger else { return };
        self.kept.change(|state| {
            if offer == Offer::OnceUploaded && !state.channels.is_empty() {
                // Its source will have it once it is published.
            } else if handed.is_the_owners(state.rules.memory()) {
                state.rules.offered_by_owner(ledger);
            } else if !state.rules.memory().has_new_owner(ledger) {
                state.rules.offered(ledger);
            }
        });
    }

    pub(crate) fn take_attestation(&self, handed: &Handed) {
        self.kept.change(|state| {
            if handed.is_the_owners(state.rules.memory()) {
                state.rules.attested(handed.ledger);
            }
        });
    }

    /// Tries a failed save again at once, since the operator may just have mended the disk.
    pub(crate) async fn retry_saving(&self) {
        if lock(&self.kept.state).save_error.is_some() {
            let kept = self.kept.clone();
            crate::workers::joined(tokio::task::spawn_blocking(move || kept.save()).await);
        }
    }

    /// Why there is no receipt for this ledger now. With no ledger, only the saving counts.
    pub(crate) fn lack(&self, ledger: Option<&Ledger>) -> Option<Lack> {
        let state = lock(&self.kept.state);
        Some(match ledger.map_or(Ok(()), |it| state.rules.receipt_for(it)) {
            Ok(()) if state.is_saved() => return None,
            Err(NoReceipt::SourceLacksIt) if state.is_saved() => {
                Lack::NotInSource(state.source_names())
            }
            Ok(()) | Err(NoReceipt::SourceLacksIt) => match state.save_error {
                Some(_) => Lack::NotSaved,
                None => Lack::StillSaving,
            },
            Err(NoReceipt::Forked | NoReceipt::OriginAdded) => Lack::Forked,
            Err(NoReceipt::NotHeld) if !state.sources.is_empty() => {
                Lack::NotUploaded(state.source_names())
            }
            Err(NoReceipt::NotHeld) if state.rules.is_sure() => Lack::NotHeld,
            Err(NoReceipt::NotHeld) => Lack::Unsure,
        })
    }

    /// Whether the disk has every withdrawal in this ledger.
    pub(crate) fn has_saved_the_withdrawals_of(&self, ledger: &Ledger) -> bool {
        let saved = lock(&self.kept.state).saved.clone();
        saved.is_some_and(|it| it.memory.has_the_withdrawals_of(ledger))
    }

    /// Whether every source has been read in this round or a later one, and no save is still to be tried.
    pub(crate) fn has_settled(&self, round: u64) -> bool {
        let state = lock(&self.kept.state);
        state.sources.iter().all(|it| it.round >= round)
            && (state.is_saved() || state.save_error.is_some())
    }

    pub(crate) fn report(&self) -> OriginReport {
        let state = lock(&self.kept.state);
        let memory = state.rules.memory();
        let read = state.sources.iter().filter_map(Watched::ledger);
        let mut ledgers = Vec::<Ledger>::new();
        for ledger in memory.ledger().into_iter().chain(memory.forks()).chain(read) {
            // The first is the one that is held, so a read says nothing if there is none.
            if memory.ledger().is_some() && ledgers.iter().all(|it| !it.follows(ledger)) {
                ledgers.push(ledger.clone());
            }
        }
        OriginReport {
            ledgers,
            withdrawals: memory
                .loose_withdrawals()
                .map(|(patch, it)| (patch, it.clone()))
                .collect(),
            is_sure: state.rules.is_sure(),
            sources: state.source_names(),
            channels: state.channels.clone(),
            served: state.served.clone(),
        }
    }
}

impl Handed<'_> {
    /// The caller may show handovers that the origin has yet to see.
    fn is_the_owners(&self, memory: &Memory) -> bool {
        let shown = self.ledger.map_or(self.game, Ledger::game);
        let is_later = shown.continues(memory.game()) && shown.is_valid();
        self.caller == if is_later { shown.owner() } else { memory.game().owner() }
    }
}

impl Kept {
    pub(super) fn new(setup: &KeeperSetup, memory: Memory, disk: Disk, news: Bell) -> Arc<Self> {
        let (is_origin, is_lost) = (setup.origin.is_some(), disk.is_lost());
        let mut rules = Keeper::new(memory.clone(), 0);
        if !is_origin || (disk.was_sure() && !is_lost) {
            rules.trust_disk();
        }
        let view = KeeperView { memory, is_sure: rules.is_sure() };
        let saved = disk.is_whole().then(|| view.clone());
        let (sources, channels, served, awaited, save_error, is_saving) = Default::default();
        let state =
            State { rules, sources, channels, served, awaited, saved, save_error, is_saving };
        let (state, view, disk) = (state.into(), watch::Sender::new(view), disk.into());
        let kept = Arc::new(Self { is_origin, is_lost, state, view, news, disk });
        kept.change(|_| ());
        kept
    }

    pub(super) fn game(&self) -> Game {
        self.view.borrow().memory.game().clone()
    }

    /// The peers are told before anyone else can see the change, so no receipt comes ahead of their stamps.
    fn change<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = lock(&self.state);
        let outcome = change(&mut state);
        let view = state.view();
        if self.view.send_if_modified(|told| std::mem::replace(told, view) != *told) {
            self.news.ring();
        }
        if !state.is_saved() && !state.is_saving {
            let kept = Arc::downgrade(self);
            let saver = std::thread::Builder::new().name("keeper".into());
            match saver.spawn(move || save_until_saved(&kept)) {
                Ok(_) => state.is_saving = true,
                Err(error) => state.save_error = Some(crate::Error::System(error).to_string()),
            }
        }
        outcome
    }

    /// One try.
    pub(super) fn save(&self) {
        let mut disk = lock(&self.disk);
        let state = lock(&self.state);
        if state.is_saved() {
            return;
        }
        let view = state.view();
        let has_the_memory = state.saved.as_ref().is_some_and(|it| it.memory == view.memory);
        drop(state);
        let saved = match has_the_memory {
            true => disk.note_what_is_saved(view.is_sure),
            false => disk.save(&view.memory, view.is_sure),
        };
        let mut state = lock(&self.state);
        if let (Err(error), None) = (&saved, &state.save_error) {
            tracing::warn!(%error, "the game's ledger is not saved yet");
        }
        state.saved = saved.is_ok().then_some(view);
        state.save_error = saved.err().map(|it| it.to_string());
    }
}

fn save_until_saved(kept: &Weak<Kept>) {
    while let Some(kept) = kept.upgrade() {
        kept.save();
        let mut state = lock(&kept.state);
        state.is_saving = !state.is_saved();
        let (is_done, has_failed) = (!state.is_saving, state.save_error.is_some());
        drop(state);
        drop(kept);
        if is_done {
            return;
        } else if has_failed {
            std::thread::sleep(RETRY_EVERY);
        }
    }
}

impl State {
    fn view(&self) -> KeeperView {
        KeeperView { memory: self.rules.memory().clone(), is_sure: self.rules.is_sure() }
    }

    fn is_saved(&self) -> bool {
        let Self { rules, saved, .. } = self;
        saved
            .as_ref()
            .is_some_and(|it| it.memory == *rules.memory() && it.is_sure == rules.is_sure())
    }

    fn source_names(&self) -> Vec<String> {
        self.sources.iter().map(|it| it.source.name.clone()).collect()
    }

    /// Adds what another memory of the server's own has. One of another game adds nothing.
    fn merge(&mut self, other: &Memory) {
        let mut memory = self.rules.memory().clone();
        memory.merge(other);
        self.begin_again(memory);
    }

    /// Goes on with this memory and the present sources. An origin that is sure stays so.
    fn begin_again(&mut self, memory: Memory) {
        let was_sure = self.rules.is_sure();
        self.rules = Keeper::new(memory, self.sources.len());
        if was_sure {
            self.rules.trust_disk();
        }
        self.count_reads();
    }

    /// Gives the rules the last read of each source.
    fn count_reads(&mut self) {
        for (index, watched) in self.sources.iter().enumerate() {
            let (found, is_direct) = match &watched.last {
                Some(SourceRead::Fresh(ledger)) => (Some(ledger), watched.source.is_direct),
                Some(SourceRead::Cached(ledger)) => (Some(ledger), false),
                Some(SourceRead::Absent) if watched.may_be_absent(&self.sources) => {
                    (None, watched.source.is_direct)
                }
                _ => continue,
            };
            match is_direct {
                true => self.rules.source_read(index, found),
                false => self.rules.cache_read(index, found),
            };
        }
    }

    /// No command asks a seeder for its side of a fork, so it would be stuck there for good. It confirms nothing,
    /// and keeps the stops of both sides.
    fn cross_to_the_sources(&mut self) {
        let mut memory = self.rules.memory().clone();
        let read = || self.sources.iter().filter(|it| it.ledger().is_some());
        if read().all(|it| it.has_forked(&memory))
            && let Some(ledger) = read().find_map(Watched::ledger)
        {
            memory.take_confirmed(ledger);
            self.begin_again(memory);
        }
    }
}
