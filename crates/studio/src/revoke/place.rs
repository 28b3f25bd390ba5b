//! Where a revocation finds a game's releases, and puts the ones that it has signed again.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, Readers};
use patchswarm_runtime::is_url;
use patchswarm_trust::{Draft, Hint, Identity, Ledger, Manifest, PatchId};

use super::reissue::{Kept, in_a_store, sign_again};
use super::{Reissued, RevokeOptions, Revoked, awaiting};
use crate::KeyError;
use crate::change::{Delivery, Home, Request, change};
use crate::error::{Error, NamedError};
use crate::folders::{FolderList, Folders, LOCK_WAIT, Wanted, Written};
use crate::given::{Channel, Given, Located};
use crate::paths::{folder_of, reissued_beside};
use crate::store::{NamedStore, in_lanes};
use crate::{PromoteOptions, promote, site};

pub(super) enum Place {
    Store(Box<NamedStore>),
    /// With the promotions that are left to make.
    Folders(Box<Folders>, Vec<PromoteOptions>),
}

/// The manifests that could be read, to see which keys they name.
pub(super) struct Manifests {
    /// The command's own handle, since the routine holds the other.
    store: Option<(NamedStore, Ledger)>,
    read: BTreeMap<PatchId, Option<Manifest>>,
    /// The one that the command line names.
    first: Option<PatchId>,
}

impl Place {
    /// Also returns what it says before any origin is heard.
    pub(super) fn open(options: &RevokeOptions, owner: &Identity) -> Result<(Self, Draft), Error> {
        let mut store = match &options.given {
            None => {
                NamedStore::open(options.config.as_deref())?.signed_with([&*options.publisher_key])
            }
            Some(location) => {
                let mut folders = open_folders(location, options, owner)?;
                let Some(store) = folders.named_store()? else {
                    let known = folders.draft()?;
                    return Ok((Self::Folders(folders.into(), Vec::new()), known));
                };
                store
            }
        };
        let ledger = store.ledger()?;
        Ok((Self::Store(store.into()), Draft::after(&ledger, ledger.change())))
    }

    pub(super) fn home(&mut self) -> &mut dyn Home {
        match self {
            Self::Store(store) => &mut **store,
            Self::Folders(folders, _) => &mut **folders,
        }
    }

    pub(super) fn manifests(&mut self, known: &Draft) -> Result<Manifests, Error> {
        let mut manifests = Manifests { store: None, read: BTreeMap::new(), first: None };
        match self {
            Self::Store(store) => manifests.store = Some((store.reopened(), store.ledger()?)),
            Self::Folders(folders, _) => {
                let channels = || folders.copies().filter_map(|it| it.channel());
                let listed = channels()
                    .flat_map(|it| it.hints.iter().filter_map(|hint| it.release(hint.patch).ok()));
                let loose = folders.copies().filter_map(|it| it.release()).cloned();
                for Located { manifest, .. } in listed.chain(loose) {
                    manifests.first.get_or_insert(manifest.id());
                    manifests.read.insert(manifest.id(), Some(manifest));
                }
            }
        }
        manifests.complete(known).map(|()| manifests)
    }

    /// Gives a release to each channel whose live one the `ledger` has withdrawn for a revocation.
    pub(super) fn reissue(
        &mut self,
        ledger: &Ledger,
        kept: &Kept,
        request: &Request,
        revoked: &mut Revoked,
    ) -> Result<(), Error> {
        match self {
            Self::Store(store) => in_a_store(store, ledger, kept, request, revoked),
            Self::Folders(folders, promotions) => {
                in_folders(folders, ledger, kept, request, revoked).map(|it| *promotions = it)
            }
        }
    }

    /// Makes the promotions that are left, each of which takes the lock on the folders itself.
    pub(super) fn finish(
        self,
        options: &RevokeOptions,
        revoked: &mut Revoked,
    ) -> Result<(), Error> {
        let promotions;
        (revoked.written, promotions) = match self {
            Self::Store(store) => {
                (Written { store: Some(store.address()), ..Written::default() }, Vec::new())
            }
            Self::Folders(folders, promotions) => (folders.into_written(), promotions),
        };
        for promotion in promotions {
            let publisher_key = options.publisher_key.clone();
            let done = promote(&PromoteOptions { publisher_key, ..promotion })?;
            let (patch, index) = (done.release.manifest().id(), done.release.index());
            let version = index.version.clone();
            revoked.reissued.push(Reissued { channel: Some(done.channel), version, patch });
            revoked.failure = revoked.failure.take().or(done.failure);
            for file in done.written.files {
                if !revoked.written.files.contains(&file) {
                    revoked.written.files.push(file);
                }
            }
        }
        Ok(())
    }
}

impl Manifests {
    /// Reads those of the draft's releases that a store has, and that have not been looked for.
    pub(super) fn complete(&mut self, draft: &Draft) -> Result<(), Error> {
        let Some((store, ledger)) = &self.store else { return Ok(()) };
        let patches = draft.releases().map(|(patch, _)| patch);
        let unread = Vec::from_iter(patches.filter(|it| !self.read.contains_key(it)));
        self.read.extend(in_lanes(&unread, |&patch| match store.manifest(ledger, patch) {
            Err(Error::Named(NamedError::LostManifest(_))) => Ok((patch, None)),
            read => Ok((patch, Some(read?))),
        })?);
        Ok(())
    }

    /// The releases whose manifests the store lacks.
    pub(super) fn lost(&self) -> impl Iterator<Item = PatchId> {
        self.read.iter().filter(|(_, manifest)| manifest.is_none()).map(|(patch, _)| *patch)
    }

    pub(super) fn all(&self) -> Vec<Manifest> {
        let mut all = Vec::from_iter(self.read.values().flatten().cloned());
        all.sort_by_key(|it| Some(it.id()) != self.first);
        all
    }
}

fn open_folders(
    location: &Path,
    options: &RevokeOptions,
    owner: &Identity,
) -> Result<Folders, Error> {
    let mut list = FolderList::find(&[&options.publisher_key], &[location])?;
    list.lock(LOCK_WAIT).map_or(Ok(()), |it| Err(Error::FolderInUse(it)))?;
    let given = Given::read(location)?;
    let mut folders = Folders::open(list, Wanted::new(owner.id(), &given))?;
    folders.set_config(options.config.clone());
    match folders.game().is_related_to(given.game()) {
        true => Ok(folders),
        false => Err(Error::NotThePublisher(options.publisher_key.clone())),
    }
}

/// Writes the new manifests beside the old ones, enters them, and returns the promotions that are left to make.
fn in_folders(
    folders: &mut Folders,
    ledger: &Ledger,
    kept: &Kept,
    request: &Request,
    revoked: &mut Revoked,
) -> Result<Vec<PromoteOptions>, Error> {
    let files = Vec::from_iter(folders.copies().filter_map(|it| it.channel().cloned()));
    let loose = Vec::from_iter(folders.copies().filter_map(|it| it.release().cloned()));
    let mut jobs = Vec::new();
    for (name, old) in awaiting(ledger) {
        let named = files.iter().filter(|it| it.name == name && !is_url(&it.location));
        let found = named.filter_map(|it| Some((it, it.release(old).ok()?)));
        let found = Vec::from_iter(found.filter(|(_, it)| !is_url(&it.location)));
        if found.is_empty() {
            revoked.failure = Some(Error::Key(KeyError::NotReissued(name)));
        }
        jobs.extend(found);
    }
    let request = Request { delivery: Delivery::Skip, ..*request };
    let changed = change(folders, &request, |draft, _| {
        let mut promotions = Vec::new();
        for (channel, old) in &jobs {
            if !kept.may_sign_again(draft, &old.manifest) {
                continue;
            }
            let release = sign_again(draft, &old.manifest, request.signer, &channel.name)?;
            let (new, bytes) = (release.manifest().id(), release.manifest().to_bytes());
            // `release --keys` goes by the one in the old release's `--out`.
            let copies = loose.iter().filter(|it| it.manifest.id() == old.manifest.id());
            let outs = copies
                .filter(|it| it.location.ends_with(crate::paths::public_manifest("".as_ref())));
            let manifest = place_for(channel, old, new);
            site::create(&folder_of(&manifest))?;
            for path in outs
                .map(|it| reissued_beside(&it.location, old.manifest.id()))
                .chain([manifest.clone()])
            {
                files::write_durably(path, &bytes, Readers::Anyone)?;
            }
            let earlier = draft.channel(&channel.name).map_or(0, |it| it.earlier.len());
            let channel = channel.location.clone();
            promotions.push(PromoteOptions {
                manifest,
                channel,
                earlier,
                same_channel: true,
                ..PromoteOptions::default()
            });
        }
        Ok(promotions)
    })?;
    Ok(changed.value)
}

/// From there the new manifest finds the objects that the old one has found.
fn place_for(channel: &Channel, old: &Located, new: PatchId) -> PathBuf {
    let site = folder_of(&channel.location);
    match Hint::locate(&channel.hints, old.manifest.id())
        == Hint::default_location(old.manifest.id())
    {
        true => site::manifest_in(&site, new),
        false => reissued_beside(&old.location, old.manifest.id()),
    }
}
