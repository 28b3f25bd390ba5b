//! The release in a named store that `withdraw`, `amend` or `unlock` is given by its version's name.

use std::collections::BTreeSet;

use patchswarm_runtime::{files, is_url};
use patchswarm_store::Settings;
use patchswarm_trust::{Hint, Identity, Ledger, Manifest, Origin};

use super::{NamedError, NamedStore, channel_file, find_release};
use crate::Error;
use crate::folders::Written;
use crate::paths::ensure_local;
use crate::subject::{Chosen, Report, Selection, ensure_not_granted, label};
use crate::telling::{Act, Announcement};

pub(crate) struct Selected {
    store: NamedStore,
    ledger: Ledger,
    manifest: Manifest,
    key: Identity,
    peers: Vec<Origin>,
}

impl Selected {
    /// `None` if the selection names a file or a URL, or there are no settings.
    pub(crate) fn open(selection: &Selection) -> Result<Option<Self>, Error> {
        let given = &selection.manifest;
        // A build's folder often has its version's name.
        let is_a_file = is_url(given) || given.metadata().is_ok_and(|it| !it.is_dir());
        if is_a_file || (selection.config.is_none() && !files::exists(Settings::FILE.as_ref())?) {
            return Ok(None);
        }
        ensure_local(&selection.publisher_key)?;
        let key = files::read_key(&selection.publisher_key)?;
        let mut store = NamedStore::open(selection.config.as_deref())?;
        let (ledger, given) = (store.ledger()?, given.to_string_lossy());
        let patch =
            find_release(ledger.releases(), selection.release.as_deref().unwrap_or(&given))?;
        let is_a_channel = channel_file(&given).is_ok_and(|it| ledger.channel(&it).is_some());
        if !is_a_channel && find_release(ledger.releases(), &given)? != patch {
            return Err(NamedError::NoSuchRelease(given.into()).into());
        }
        ensure_not_granted(&ledger, &key)?;
        store.concerning(patch);
        let manifest = store.manifest(&ledger, patch)?;
        Ok(Some(Self { store, ledger, manifest, key, peers: selection.peers.clone() }))
    }

    /// The change, and the home in which to make it.
    pub(crate) fn act(&mut self) -> (Act<'_>, &mut NamedStore) {
        let act =
            Act { manifest: &self.manifest, signer: &self.key, peers: &self.peers, live_on: None };
        (act, &mut self.store)
    }

    /// The other releases that servers carry, or that were withdrawn after being live.
    pub(crate) fn others(&self) -> Result<Vec<Manifest>, Error> {
        let channels = || self.ledger.channels().map(|(_, state)| state);
        let former = channels().flat_map(|it| it.former.iter().copied());
        let withdrawn = former.filter(|it| self.ledger.withdrawal(*it).is_some());
        let mut patches =
            BTreeSet::from_iter(channels().flat_map(|it| it.served()).chain(withdrawn));
        patches.remove(&self.manifest.id());
        let read = patches.into_iter().map(|patch| self.store.manifest(&self.ledger, patch));
        read.filter(|it| !matches!(it, Err(Error::Named(NamedError::LostManifest(_))))).collect()
    }

    pub(crate) fn report(self, announcement: Announcement) -> Report {
        let location = self.store.url_of(&Hint::default_location(self.manifest.id()));
        let location = patchswarm_runtime::without_password(&location).into();
        Report {
            release: Some(Chosen { location, label: label(&self.manifest) }),
            written: Written { store: Some(self.store.address()), ..Written::default() },
            secrets: Vec::new(),
            has_ended_the_deadline: false,
            uploads: Vec::new(),
            announcement,
        }
    }
}
