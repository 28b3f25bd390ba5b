//! `repair`: the one routine with no change, which mends a restored store or a fork, and imports earlier files.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files;
use patchswarm_trust::{Identity, Origin};

use crate::change::{Changed, Delivery, OriginOutcome, Outcome, Request, change};
use crate::folders::{FolderList, Folders, LOCK_WAIT, Wanted, Written};
use crate::given::Given;
use crate::named::{self, NamedError, NamedStore};
use crate::paths::ensure_local;
use crate::subject::{ensure_may_sign, ensure_not_granted};
use crate::{Error, roster};

/// What [`repair`] takes.
#[derive(Clone, Debug, Default)]
pub struct RepairOptions {
    /// A channel or a manifest of the game. With none, the game is that of the settings.
    pub given: Option<PathBuf>,
    /// The game's settings, unless they are `./patchswarm.toml`.
    pub config: Option<PathBuf>,
    /// The file of the game's present key.
    pub publisher_key: PathBuf,
    /// Origins at addresses that no ledger has.
    pub peers: Vec<Origin>,
}

/// What [`repair`] has done.
#[derive(Debug)]
pub struct Repaired {
    /// Where the ledger has been written.
    pub written: Written,
    /// The origins that have given no receipt.
    pub pending: Vec<OriginOutcome>,
    /// The channels that name no release, since two branches had each changed them.
    pub disputed: Vec<String>,
    /// Why the command has failed all the same.
    pub failure: Option<Error>,
}

/// Folds every copy of a game's ledger with those that its origins hold, and writes the result everywhere.
///
/// An origin that does not answer may hold what a named store has lost, so that is a failure. Folders are also
/// repaired in order to import them, which must succeed before any origin runs.
pub fn repair(options: &RepairOptions) -> Result<Repaired, Error> {
    ensure_local(&options.publisher_key)?;
    let key = files::read_key(&options.publisher_key)?;
    let mut lost = None;
    let (changed, written) = match &options.given {
        Some(given) => repair_folders(given, options, &key)?,
        None => {
            let mut store =
                NamedStore::open(options.config.as_deref())?.signed_with([&*options.publisher_key]);
            if let Ok(ledger) = store.ledger() {
                ensure_not_granted(&ledger, &key)?;
            }
            let changed = named::repair(&mut store, &key, &options.peers)?;
            lost = store.ensure_live_releases(&changed.ledger).err();
            (changed, Written { store: Some(store.address()), ..Written::default() })
        }
    };
    let lacks = |it: &&OriginOutcome| {
        it.outcome != Outcome::Receipt && changed.unconfirmed().any(|origin| *origin == it.origin)
    };
    let pending = Vec::from_iter(changed.receipts.iter().filter(lacks).cloned());
    let reasons =
        Vec::from_iter(pending.iter().map(|it| format!("{} {}", it.origin.address, it.outcome)));
    let is_unconfirmed = written.store.is_some() && !changed.is_confirmed();
    let unconfirmed = is_unconfirmed.then(|| NamedError::Unconfirmed(reasons.join(", ")).into());
    let disputed = changed.ledger.channels().filter(|(_, it)| it.is_disputed());
    let disputed = disputed.map(|(file, _)| named::channel_name(file).into()).collect();
    Ok(Repaired {
        written,
        pending,
        disputed,
        failure: changed.unpublished.or(unconfirmed).or(lost),
    })
}

fn repair_folders(
    location: &Path,
    options: &RepairOptions,
    key: &Identity,
) -> Result<(Changed<()>, Written), Error> {
    let mut list = FolderList::find(&[&options.publisher_key], &[location])?;
    list.lock(LOCK_WAIT).map_or(Ok(()), |it| Err(Error::FolderInUse(it)))?;
    let given = Given::read(location)?;
    let mut folders = Folders::open(list, Wanted::new(key.id(), &given))?;
    folders.set_config(options.config.clone());
    if !folders.game().is_related_to(given.game()) {
        return Err(Error::NotThePublisher(options.publisher_key.clone()));
    }
    ensure_may_sign(&folders.draft()?, key, &options.publisher_key)?;
    folders.latest().map_or(Ok(()), |it| ensure_not_granted(it, key))?;
    // A channel that a fork has left with no release is repaired all the same.
    let live = given.live().ok().map(|it| it.manifest);
    let origins = live.as_ref().map_or(&[][..], |it| &it.terms().origins);
    let request = Request { origins, peers: &options.peers, ..Request::new(key, Delivery::AtOnce) };
    let changed = change(&mut folders, &request, |draft, _| {
        live.iter().for_each(|it| roster::begin(draft, it));
        Ok(())
    })?;
    Ok((changed, folders.into_written()))
}
