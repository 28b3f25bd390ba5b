//! The release in a named store that `withdraw`, `amend` or `unlock` is given by its version's name.

use std::collections::BTreeSet;

use patchswarm_runtime::{files, is_url};
use patchswarm_store::Settings;
use patchswarm_trust::{Draft, Hint, Identity, Ledger, Manifest, Origin, PatchId};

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
    /// `None` unless the selection [is in a store](Selection::is_in_a_store).
    pub(crate) fn open(selection: &Selection) -> Result<Option<Self>, Error> {
        if !selection.is_in_a_store()? {
            return Ok(None);
        }
        let key = selection.read_key()?;
        let mut store = selection.open_store()?;
        let ledger = store.ledger()?;
        let manifest = selection.manifest_in(&store, &ledger)?;
        Self::new(selection, (store, ledger), manifest, key).map(Some)
    }

    pub(crate) fn new(
        selection: &Selection,
        (mut store, ledger): (NamedStore, Ledger),
        manifest: Manifest,
        key: Identity,
    ) -> Result<Self, Error> {
        ensure_not_granted(&ledger, &key)?;
        store.concerning(manifest.id());
        Ok(Self { store, ledger, manifest, key, peers: selection.peers.clone() })
    }

    /// The change, and the home in which to make it.
    pub(crate) fn act(&mut self) -> (Act<'_>, &mut NamedStore) {
        let act =
            Act { manifest: &self.manifest, signer: &self.key, peers: &self.peers, live_on: None };
        (act, &mut self.store)
    }

    /// Reads the other releases that servers carry by a draft, or that were withdrawn after being live.
    pub(crate) fn others(&self) -> impl Fn(&Draft) -> Result<Vec<Manifest>, Error> + use<> {
        let (store, ledger, own) = (self.store.reopened(), self.ledger.clone(), self.manifest.id());
        move |draft| {
            let channels = || draft.channels().map(|(_, state)| state);
            let withdrawn =
                channels().flat_map(|it| it.former()).filter(|it| draft.withdrawal(*it).is_some());
            let mut patches =
                BTreeSet::from_iter(channels().flat_map(|it| it.served()).chain(withdrawn));
            patches.remove(&own);
            let read = patches.into_iter().map(|patch| store.manifest(&ledger, patch));
            read.filter(|it| !matches!(it, Err(Error::Named(NamedError::LostManifest(_)))))
                .collect()
        }
    }

    pub(crate) fn report(self, announcement: Announcement) -> Report {
        self.store.report(self.manifest.id(), label(&self.manifest), announcement)
    }
}

impl NamedStore {
    pub(crate) fn report(
        &self,
        patch: PatchId,
        label: String,
        announcement: Announcement,
    ) -> Report {
        let location = self.url_of(&Hint::default_location(patch));
        let location = patchswarm_runtime::without_password(&location).into();
        Report {
            release: Some(Chosen { location, label }),
            written: Written { store: Some(self.address()), ..Written::default() },
            secrets: Vec::new(),
            has_ended_the_deadline: false,
            uploads: Vec::new(),
            announcement,
        }
    }
}

impl Selection {
    /// False if it names a file or a URL, or there are no settings.
    pub(crate) fn is_in_a_store(&self) -> Result<bool, Error> {
        // A build's folder often has its version's name.
        let is_a_file =
            is_url(&self.manifest) || self.manifest.metadata().is_ok_and(|it| !it.is_dir());
        Ok(!is_a_file && (self.config.is_some() || files::exists(Settings::FILE.as_ref())?))
    }

    pub(crate) fn read_key(&self) -> Result<Identity, Error> {
        ensure_local(&self.publisher_key)?;
        Ok(files::read_key(&self.publisher_key)?)
    }

    pub(crate) fn open_store(&self) -> Result<NamedStore, Error> {
        Ok(NamedStore::open(self.config.as_deref())?.signed_with([&*self.publisher_key]))
    }

    pub(crate) fn manifest_in(
        &self,
        store: &NamedStore,
        ledger: &Ledger,
    ) -> Result<Manifest, Error> {
        let known = Draft::after(ledger, ledger.change());
        store.manifest(ledger, self.find_in(&known, |name| find_release(known.releases(), name))?)
    }

    /// The release that it means, where `find` gives the one with a name.
    pub(super) fn find_in(
        &self,
        known: &Draft,
        find: impl Fn(&str) -> Result<PatchId, NamedError>,
    ) -> Result<PatchId, NamedError> {
        let given = self.manifest.to_string_lossy();
        let patch = find(self.release.as_deref().unwrap_or(&given))?;
        let is_a_channel = channel_file(&given).is_ok_and(|it| known.channel(&it).is_some());
        match is_a_channel || find(&given)? == patch {
            true => Ok(patch),
            false => Err(NamedError::NoSuchRelease(given.into())),
        }
    }
}
