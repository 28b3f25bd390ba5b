//! The [`Home`] of a game that has no named store: the studio's own folders, under a lock.
//!
//! A command reads and writes the files on its command line, the game's other channels and manifests in those
//! folders, the copy beside the key, and the folders in [the note](note) beside the key.

mod copies;
mod list;
pub(crate) mod note;
mod writing;

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use patchswarm_runtime::files;
use patchswarm_trust::{ChangeId, Draft, Game, Hint, KeyRole, Ledger, Manifest, PatchId, PeerId};

pub(crate) use self::copies::{Kind, LedgerCopy, is_a_release};
pub(crate) use self::list::FolderList;
pub use self::writing::Written;
use self::{copies::Fault, list::Role};
use crate::change::{Copies, Home, KeyCopies, Swap};
use crate::given::{Channel, Given, Located};
use crate::import::{self, Import, Mention};
use crate::paths::{folder_of, key_copy_in, public_manifest};
use crate::store::NamedStore;
use crate::{Error, OutOfReach, derived};

/// Another command holds the folders for as long as it copies a release.
pub(crate) const LOCK_WAIT: Duration = Duration::from_secs(120);

pub(crate) struct Folders {
    list: FolderList,
    wanted: Wanted,
    game: Game,
    /// This game's copies. Those that the command line names come first.
    copies: Vec<Found>,
    /// See [`Self::read_the_mirrors`].
    mirrored: Vec<LedgerCopy>,
    /// Why some copies in noted folders could not be read.
    unread: Vec<Error>,
    /// Whether `copies` are still as [`Home::read`] must give them.
    is_fresh: bool,
    /// Takes the place of every copy, once a handover has been signed from those that can be trusted.
    handed_over: Option<Ledger>,
    target: Option<Target>,
    /// Once the ledger names a store, that has the authority, and the folders' files are only copies.
    store: Option<NamedStore>,
    /// The settings that the command line names.
    config: Option<PathBuf>,
    written: Written,
}

/// What a command wants of the folders.
#[derive(Clone)]
pub(crate) struct Wanted {
    /// The command's key, which tells the game. A handover gives the new key and then the old.
    pub(crate) keys: Vec<PeerId>,
    pub(crate) product: String,
    /// The channels that the command line names.
    pub(crate) channels: Vec<Channel>,
    /// The releases that the command is about.
    pub(crate) releases: Vec<Located>,
    /// Whether damaged files are moved aside and unreadable ones passed over, since nothing may hold up the command.
    pub(crate) at_any_cost: bool,
}

/// The channel that a promotion writes, which may be new.
#[derive(Clone)]
pub(crate) struct Target {
    pub(crate) path: PathBuf,
    /// The promotion's edit sets these.
    pub(crate) hints: Rc<RefCell<Vec<Hint>>>,
}

struct Found {
    copy: LedgerCopy,
    role: Role,
    is_on_the_command_line: bool,
    /// Set for a file from before ledgers that has not been imported, and so must not be overwritten.
    is_left_alone: bool,
}

impl Wanted {
    pub(crate) fn new(key: PeerId, given: &Given) -> Self {
        let (channels, releases) = match given {
            Given::Manifest(release) => (Vec::new(), vec![release.clone()]),
            Given::Channel(channel) => (vec![channel.clone()], Vec::new()),
        };
        let product = given.game().product().into();
        Self { keys: vec![key], product, channels, releases, at_any_cost: false }
    }
}

impl Folders {
    /// Reads the copies in the listed folders, which a command that changes the ledger must have locked.
    pub(crate) fn open(list: FolderList, wanted: Wanted) -> Result<Self, Error> {
        let first = *wanted.keys.last().expect("a command has a key");
        let mut folders = Self {
            game: Game::new(first, &wanted.product),
            list,
            wanted,
            copies: Vec::new(),
            mirrored: Vec::new(),
            unread: Vec::new(),
            is_fresh: false,
            handed_over: None,
            target: None,
            store: None,
            config: None,
            written: Written::default(),
        };
        folders.scan().map(|()| folders)
    }

    /// Makes these releases subjects of the command too.
    pub(crate) fn add_releases(&mut self, releases: &[Located]) -> Result<(), Error> {
        self.wanted.releases.extend_from_slice(releases);
        self.scan()
    }

    /// Adds the copies on a release's mirrors, for a command that may hear no origin. Another machine's withdrawal
    /// or amendment may lie only there.
    pub(crate) fn read_the_mirrors(&mut self, release: &Manifest) -> Result<(), Error> {
        self.mirrored = std::thread::scope(|scope| {
            let read = |url| scope.spawn(move || LedgerCopy::on_a_mirror(release, url));
            let reads =
                Vec::from_iter(release.terms().mirrors.iter().map(String::as_str).map(read));
            reads.into_iter().filter_map(|it| it.join().expect("a read does not panic")).collect()
        });
        self.scan()
    }

    pub(crate) fn set_target(&mut self, target: Target) {
        self.target = Some(target);
    }

    pub(crate) fn set_config(&mut self, config: Option<PathBuf>) {
        self.config = config;
    }

    /// Opens the store that the latest ledger in the folders names, if it names one.
    pub(crate) fn named_store(&self) -> Result<Option<NamedStore>, Error> {
        let Some(latest) = self.latest() else { return Ok(None) };
        let mut store = NamedStore::for_ledger(latest, self.config.as_deref())?;
        if let Some(store) = &mut store {
            let keys = self.list.folders.iter().filter(|it| it.role == Role::Keys);
            store.key_copies = KeyCopies::in_folders(keys.map(|it| it.path.clone()));
        }
        Ok(store)
    }

    /// Reads every copy again.
    pub(crate) fn scan(&mut self) -> Result<(), Error> {
        let (mut found, mut unread) = (self.read_named()?, Vec::new());
        let subjects = Vec::from_iter(self.wanted.releases.iter().map(|it| it.manifest.id()));
        for folder in &self.list.folders {
            for read in self.read_folder(&folder.path, &subjects) {
                match read {
                    Ok(copy) if found.iter().any(|it| is_one_file(&it.copy.path, &copy.path)) => {}
                    Ok(copy) => found.push(Found::new(copy, folder.role)),
                    Err(fault)
                        if fault.blocks(folder.role, &subjects) && !self.wanted.at_any_cost =>
                    {
                        return Err(*fault.error);
                    }
                    Err(fault) => unread.push(*fault.error),
                }
            }
        }
        self.game = self.choose_game(&found);
        found.extend(self.mirrored.iter().map(|it| Found::new(it.clone(), Role::Noted)));
        found.retain(|it| it.copy.is_of(&self.game));
        (self.copies, self.unread, self.is_fresh) = (found, unread, true);
        Ok(())
    }

    fn read_named(&mut self) -> Result<Vec<Found>, Error> {
        let mut copies = Vec::new();
        for channel in &self.wanted.channels {
            copies.push(LedgerCopy::of_channel(channel)?);
        }
        for release in &self.wanted.releases {
            copies.push(loop {
                match LedgerCopy::beside(release.clone()) {
                    Ok(copy) => break copy,
                    Err(fault) if !self.wanted.at_any_cost => return Err(*fault.error),
                    Err(fault) if fault.set_aside() => {}
                    Err(fault) => {
                        tracing::warn!("going on without it: {}", fault.error);
                        break LedgerCopy::unread_beside(release.clone());
                    }
                }
            });
        }
        let named = |copy| Found { is_on_the_command_line: true, ..Found::new(copy, Role::Named) };
        Ok(copies.into_iter().map(named).collect())
    }

    fn read_folder(&self, folder: &Path, subjects: &[PatchId]) -> Vec<Result<LedgerCopy, Fault>> {
        loop {
            let read = copies::in_folder(folder, subjects);
            let mut faults = read.iter().filter_map(|it| it.as_ref().err());
            let is_in_the_way = |it: &Fault| it.release.is_some_and(|it| subjects.contains(&it));
            if !(self.wanted.at_any_cost && faults.any(|it| is_in_the_way(it) && it.set_aside())) {
                return read;
            }
        }
    }

    /// The game of the command's key, with all the handovers that any copy shows.
    fn choose_game(&self, found: &[Found]) -> Game {
        let (signer, first) = (self.wanted.keys[0], self.wanted.keys[self.wanted.keys.len() - 1]);
        let shown = found.iter().flat_map(|it| it.copy.games()).filter(|it| it.has_owner(first));
        let has_granted = |it: &&Ledger| {
            [KeyRole::Push, KeyRole::Renew, KeyRole::ListSeeders]
                .iter()
                .any(|role| it.allows(first, *role))
                || it.keys().revoked.contains(&first)
        };
        let granted = found.iter().filter_map(|it| it.copy.ledger()).filter(has_granted);
        let games = shown.chain(granted.map(Ledger::game));
        let games = Vec::from_iter(games.filter(|it| it.product() == self.wanted.product));
        // Of two handovers that contradict each other, the one to our own key counts.
        let best = games.iter().max_by_key(|it| (it.has_owner(signer), it.owners().count()));
        best.map_or_else(|| Game::new(first, &self.wanted.product), |it| (*it).clone())
    }

    pub(crate) fn game(&self) -> &Game {
        &self.game
    }

    pub(crate) fn list(&self) -> &FolderList {
        &self.list
    }

    pub(crate) fn copies(&self) -> impl Iterator<Item = &LedgerCopy> {
        self.copies.iter().map(|it| &it.copy)
    }

    /// The copies in the folders of the command's keys, where no uploader can have put them.
    pub(crate) fn copies_beside_the_keys(&self) -> impl Iterator<Item = &LedgerCopy> {
        let keys = Vec::from_iter(self.list.folders.iter().filter(|it| it.role == Role::Keys));
        self.copies().filter(move |copy| {
            let is_in = |folder: &Path| match &copy.kind {
                Kind::BesideKey(ledger) => {
                    is_one_file(&copy.path, &key_copy_in(folder, ledger.game()))
                }
                Kind::Statement { release, .. } => {
                    is_one_file(&release.location, &public_manifest(folder))
                }
                Kind::Channel(_) => false,
            };
            keys.iter().any(|it| is_in(&it.path))
        })
    }

    /// The ledger that has seen the most changes.
    pub(crate) fn latest(&self) -> Option<&Ledger> {
        let ledgers = self.copies().filter_map(LedgerCopy::ledger);
        let valid = ledgers.filter(|it| self.game.continues(it.game()));
        valid.max_by_key(|it| (it.game().owners().count(), it.change_count(), it.renewed_ms()))
    }

    /// A release under the statements that lie beside its copies, and under the latest ledger.
    pub(crate) fn amended(&self, manifest: &Manifest) -> Manifest {
        let copies = self.copies().filter_map(LedgerCopy::release).map(|it| &it.manifest);
        let statements =
            copies.filter(|it| it.id() == manifest.id()).flat_map(Manifest::statements);
        let stated = manifest.amended_by_any(statements);
        self.latest().map_or_else(|| stated.clone(), |ledger| stated.with_ledger(ledger).0)
    }

    /// All that the folders say, folded and imported, before any origin is heard.
    pub(crate) fn draft(&mut self) -> Result<Draft, Error> {
        let stored = self.ledgers();
        let signer = self.wanted.keys[0];
        let copies =
            patchswarm_trust::Copies { game: &self.game, signer, stored: &stored, held: &[] };
        let mut draft = Draft::merging(copies, ChangeId::random(&mut rand::rng()));
        self.begin(&mut draft).map(|()| draft)
    }

    /// The ledgers in the folders as they are now.
    pub(crate) fn read_afresh(&mut self) -> Result<Vec<Ledger>, Error> {
        self.scan().map(|()| self.ledgers())
    }

    /// Whether a file holds a withdrawal or an amendment that the latest ledger may lack.
    pub(crate) fn has_loose_statements(&self) -> bool {
        let is_listed = |patch| self.latest().is_some_and(|it| it.withdrawal(patch).is_some());
        let mut manifests = self.copies().filter_map(LedgerCopy::release).map(|it| &it.manifest);
        manifests.any(|it| it.statements().next().is_some() && !is_listed(it.id()))
            || self.copies().filter_map(LedgerCopy::channel).any(|it| it.ledger().is_none())
    }

    /// Has the command start from this ledger alone.
    pub(crate) fn hand_over(&mut self, ledger: Ledger) {
        self.game = ledger.game().clone();
        self.handed_over = Some(ledger);
    }

    /// Fails unless every noted folder and every copy could be read.
    pub(crate) fn ensure_all_read(&mut self) -> Result<(), Error> {
        match self.list.out_of_reach.first().or(self.list.missing_sites.first()) {
            Some(folder) => Err(Error::CopyOutOfReach(folder.clone())),
            None => self.unread.pop().map_or(Ok(()), Err),
        }
    }

    /// A site that is not there, and that may hold this release. No site has one that has never been promoted.
    pub(crate) fn missing_site_of(&self, release: &Manifest) -> Option<OutOfReach> {
        let latest = self.latest();
        let is_listed = latest.is_some_and(|it| it.release(release.id()).is_some());
        let is_from_before_ledgers = derived::is_from_before_ledgers(release);
        let has_a_store = latest.is_some_and(|it| it.keys().store.is_some());
        let site = self.list.missing_sites.first();
        site.filter(|_| (is_listed || is_from_before_ledgers) && !has_a_store).cloned()
    }

    /// Whether a channel in the folder of the promotion's own serves this release already.
    pub(crate) fn target_site_serves(&self, patch: PatchId) -> bool {
        let mut channels = self.copies().filter_map(LedgerCopy::channel);
        channels.any(|it| {
            self.is_beside_the_target(&it.location) && it.state().is_ok_and(|it| it.serves(patch))
        })
    }

    fn is_beside_the_target(&self, file: &Path) -> bool {
        let name = |it: &Target| it.path.file_name().unwrap_or_default().to_owned();
        self.target.as_ref().is_some_and(|it| is_one_file(&it.path, &file.with_file_name(name(it))))
    }

    /// What has been written so far.
    pub(crate) fn into_written(self) -> Written {
        self.unread.iter().for_each(|error| tracing::warn!("a copy was passed over: {error}"));
        Written { out_of_reach: self.list.out_of_reach.clone(), ..self.written }
    }

    /// What cannot be imported yet is not overwritten: a channel, and the statements of its releases.
    fn import_channels(&mut self, draft: &mut Draft) -> Result<(), Error> {
        let mut import = Import::new(self.list.paths(), self.wanted.at_any_cost);
        let mut waiting = Vec::new();
        for found in &mut self.copies {
            if let Some(channel) = found.copy.channel().filter(|it| it.ledger().is_none()) {
                let mention = match &self.target {
                    Some(it) if is_one_file(&it.path, &channel.location) => Mention::Target,
                    _ if found.is_on_the_command_line => Mention::Named,
                    _ => Mention::None,
                };
                found.is_left_alone =
                    found.role == Role::Noted || !import.channel(draft, channel, mention)?;
                waiting.extend(
                    channel.hints.iter().map(|it| it.patch).filter(|_| found.is_left_alone),
                );
            }
        }
        let mut others = Vec::new();
        for found in &mut self.copies {
            if let Some(Located { manifest, .. }) = found.copy.release() {
                found.is_left_alone =
                    waiting.contains(&manifest.id()) && import::lacks_a_statement(draft, manifest);
                others.push(manifest.clone());
            }
        }
        import.finish(draft, others)
    }

    fn ledgers(&self) -> Vec<Ledger> {
        match &self.handed_over {
            Some(ledger) => vec![ledger.clone()],
            None => self.copies().filter_map(LedgerCopy::ledger).cloned().collect(),
        }
    }
}

impl Home for Folders {
    fn read(&mut self) -> Result<Copies, Error> {
        if !self.is_fresh {
            self.scan()?;
        }
        self.is_fresh = false;
        let game = self.handed_over.as_ref().map_or(&self.game, Ledger::game).clone();
        let mut ledgers = self.ledgers();
        if self.store.is_none() {
            self.store = self.named_store()?;
        }
        if let Some(store) = &mut self.store {
            self.wanted.releases.iter().for_each(|it| store.concerning(it.manifest.id()));
            ledgers.extend(store.read()?.ledgers);
        }
        // A game's first ledger has no roster to tell whom to call.
        let releases = self.copies.iter().filter(|it| it.role != Role::Noted && ledgers.is_empty());
        let releases = releases.filter_map(|it| it.copy.release());
        let origins = releases.flat_map(|it| it.manifest.terms().origins.clone()).collect();
        Ok(Copies { game, ledgers, withdrawals: Vec::new(), origins })
    }

    fn begin(&mut self, draft: &mut Draft) -> Result<(), Error> {
        // A first ledger takes what retired keys signed in their day. After that their word is void, but
        // for what lies in the release's own `--out`, where no thief can have put it.
        let is_first = draft.is_first();
        for release in self.copies.iter().filter_map(|it| it.copy.release()) {
            let out = release
                .location
                .ancestors()
                .nth(2)
                .filter(|it| release.location == public_manifest(it));
            let is_ours = || out.map_or(Ok(false), list::is_private);
            let has_statements = release.manifest.statements().next().is_some();
            if has_statements
                && (is_first || !draft.is_stopped(release.manifest.publisher()) || is_ours()?)
            {
                draft.import_statements(&release.manifest);
            }
        }
        self.import_channels(draft)
    }

    fn swap(&mut self, next: &Ledger) -> Result<Swap, Error> {
        self.write_note();
        if let Some(store) = &mut self.store {
            self.written = Written { store: Some(store.address()), ..Written::default() };
            return store.swap(next);
        }
        self.write_first(next)
    }

    fn publish(&mut self, ledger: &Ledger) -> Result<(), Error> {
        let stored = self.store.as_mut().map_or(Ok(()), |it| it.publish(ledger));
        stored.and(self.write_the_rest(ledger))
    }
}

impl Found {
    fn new(copy: LedgerCopy, role: Role) -> Self {
        Self { copy, role, is_on_the_command_line: false, is_left_alone: false }
    }
}

impl Fault {
    /// A command stops at what it cannot read in its own folders, and at what may have been its release's withdrawal.
    /// A dead staging share, or damage beside another release, must not hold up a rollback.
    fn blocks(&self, role: Role, subjects: &[PatchId]) -> bool {
        match &*self.error {
            Error::Runtime(patchswarm_runtime::Error::Statement { .. }) => {
                self.release.is_some_and(|it| subjects.contains(&it))
            }
            Error::DamagedCopy { .. } => false,
            _ => role != Role::Noted,
        }
    }

    /// Moves a damaged statement out of the way. Returns whether that was done.
    fn set_aside(&self) -> bool {
        let Error::Runtime(patchswarm_runtime::Error::Statement { path, .. }) = &*self.error else {
            return false;
        };
        let aside = files::with_suffix(path, ".damaged");
        let is_moved = !patchswarm_runtime::is_url(path) && std::fs::rename(path, &aside).is_ok();
        if is_moved {
            tracing::warn!("a damaged statement has been moved to {}", aside.display());
        }
        is_moved
    }
}

/// Whether two paths name the same entry of the same folder. The file need not exist.
fn is_one_file(a: &Path, b: &Path) -> bool {
    let folder = |it: &Path| folder_of(it).canonicalize().ok();
    a == b || (a.file_name() == b.file_name() && folder(a).is_some_and(|it| Some(it) == folder(b)))
}
