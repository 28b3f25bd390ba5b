//! `renew`: putting off the expiry of a game's channels.

use std::path::PathBuf;

use patchswarm_runtime::{files, unix_ms};
use patchswarm_store::Store;
use patchswarm_trust::{Identity, Ledger, LedgerError};

use crate::Error;
use crate::change::{self, Delivery, Request};
use crate::folders::{FolderList, Folders, LOCK_WAIT, Wanted, Written};
use crate::given::{Channel, Given};
use crate::named::{NamedError, NamedStore};
use crate::paths::ensure_local;

/// By so much the clocks of the machines that promote and renew may differ.
const CLOCK_SLACK_MS: u64 = 5 * 60_000;

/// What [`renew`] takes.
#[derive(Clone, Debug, Default)]
pub struct RenewOptions {
    /// The channel's file.
    pub channel: PathBuf,
    /// The renewal key, or the owner's.
    pub key: PathBuf,
    /// Another copy of the channel to compare with, such as its URL.
    pub live_at: Option<PathBuf>,
    /// Renews though no origin is sure of the ledger. The file may then be an old copy.
    pub origins_down: bool,
    /// The settings of a game in a store, unless they are `./patchswarm.toml`.
    pub config: Option<PathBuf>,
}

/// What [`renew`] has done.
#[derive(Debug)]
pub struct Renewal {
    /// The ledger that the channel's file now holds.
    pub ledger: Ledger,
    /// The channel's name in it.
    pub channel: String,
    /// Whether an origin was sure of that ledger.
    pub is_checked: bool,
    /// What was written. `None` if the renewal was left for a later run, since no origin was sure.
    pub written: Option<Written>,
    /// Why some copy could not be written.
    pub failure: Option<Error>,
}

/// Signs a later expiry for all the channels of a game, once an origin has shown which ledger is the latest.
///
/// With no such origin nothing is signed, and that is an error once half of the channel's validity has passed.
pub fn renew(options: &RenewOptions) -> Result<Renewal, Error> {
    [&options.channel, &options.key].into_iter().try_for_each(|it| ensure_local(it))?;
    let key = files::read_key(&options.key)?;
    let mut list = FolderList::find(&[&options.key], &[&options.channel])?;
    list.lock(LOCK_WAIT).map_or(Ok(()), |it| Err(Error::FolderInUse(it)))?;
    let channel = Channel::read(&options.channel)?;
    let refusal = |path: &PathBuf, reason| Error::Channel { path: path.clone(), reason };
    let own = channel.ledger().ok_or_else(|| refusal(&options.channel, LedgerError::Earlier))?;
    own.renewed(&key, 0).map_err(|it| refusal(&options.key, it))?;
    let live = channel.live()?;
    let mut wanted = Wanted::new(own.game().owner(), &Given::Channel(channel.clone()));
    // The release's manifest has the origins too, and loose statements beside it.
    wanted.releases.extend(
        channel.release(live).ok().filter(|it| files::is_file(&it.location).unwrap_or(true)),
    );
    if let Some(other) = &options.live_at {
        match Given::read(other)? {
            Given::Channel(other) => wanted.channels.push(other),
            Given::Manifest(release) => wanted.releases.push(release),
        }
    }
    let mut folders = Folders::open(list, wanted)?;
    folders.set_config(options.config.clone());
    if folders.draft()?.withdrawal(live).is_some() {
        return Err(Error::LiveIsWithdrawn(options.channel.clone()));
    }
    let mut is_checked = false;
    let renewed = change::renew(
        &mut folders,
        &Request::new(&key, Delivery::OnceUploaded),
        |latest, heard| {
            is_checked = heard.has_sure_origin();
            if latest.channel(&channel.name).is_none_or(|it| it.live != Some(live)) {
                Err(Error::OldCopy(options.channel.clone()))
            } else if latest.withdrawal(live).is_some() {
                Err(Error::LiveIsWithdrawn(options.channel.clone()))
            } else if latest.renewed_ms().saturating_sub(unix_ms()) > CLOCK_SLACK_MS {
                Err(Error::ClockBehind(options.channel.clone()))
            } else if is_checked || options.origins_down || latest.keys().store.is_some() {
                Ok(())
            } else {
                Err(Error::NotRenewed(options.channel.clone()))
            }
        },
    );
    let (ledger, written, failure) = match renewed {
        Ok(changed) => (changed.ledger, Some(folders.into_written()), changed.unpublished),
        Err(Error::NotRenewed(_)) if can_wait(own, &channel.name) => (own.clone(), None, None),
        Err(error) => return Err(error),
    };
    Ok(Renewal { ledger, channel: channel.name, is_checked, written, failure })
}

/// Whether more than half of the channel's validity is left.
fn can_wait(ledger: &Ledger, channel: &str) -> bool {
    let valid_ms = ledger.channel(channel).and_then(|it| it.valid_ms);
    valid_ms.is_none_or(|it| unix_ms() < ledger.renewed_ms().saturating_add(it / 2))
}

/// Signs a later expiry for all the channels of a game in a store. The store's swap shows that the ledger is the
/// latest, so no origin is needed.
pub fn renew_in_store(store: &mut NamedStore, key: &Identity) -> Result<Ledger, Error> {
    let renewed = change::renew(store, &Request::new(key, Delivery::AtOnce), |latest, _| {
        match latest.renewed_ms().saturating_sub(unix_ms()) > CLOCK_SLACK_MS {
            true => Err(Error::ClockBehind(Store::LEDGER.into())),
            false => Ok(()),
        }
    })?;
    renewed
        .unpublished
        .map_or(Ok(renewed.ledger), |it| Err(NamedError::Unpublished(it.into()).into()))
}
