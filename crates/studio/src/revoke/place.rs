//! Where a revocation finds a game's releases, and puts the ones that it has signed again.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, Readers};
use patchswarm_runtime::{is_url, unix_ms};
use patchswarm_trust::{Draft, Hint, Identity, Ledger, Manifest, PatchId, Terms};
use patchswarm_update::Release;

use super::{Reissued, RevokeOptions, Revoked, awaiting};
use crate::KeyError;
use crate::change::{Delivery, Home, Request, change};
use crate::error::{Error, NamedError};
use crate::folders::{FolderList, Folders, LOCK_WAIT, Wanted, Written};
use crate::given::{Channel, Given, Located};
use crate::paths::{folder_of, reissued_beside};
use crate::placing::{self, Placing};
use crate::store::{NamedStore, in_lanes};
use crate::{PromoteOptions, promote, roster, site};

pub(super) enum Place {
    Store(Box<NamedStore>),
    Folders(Box<Folders>),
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
            None => NamedStore::open(options.config.as_deref())?,
            Some(location) => {
                let mut folders = open_folders(location, options, owner)?;
                let Some(store) = folders.named_store()? else {
                    let known = folders.draft()?;
                    return Ok((Self::Folders(folders.into()), known));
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
            Self::Folders(folders) => &mut **folders,
        }
    }

    pub(super) fn manifests(&mut self, known: &Draft) -> Result<Manifests, Error> {
        let mut manifests = Manifests { store: None, read: BTreeMap::new(), first: None };
        match self {
            Self::Store(store) => manifests.store = Some((store.reopened(), store.ledger()?)),
            Self::Folders(folders) => {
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

    pub(super) fn into_written(self) -> Written {
        match self {
            Self::Store(store) => Written { store: Some(store.address()), ..Written::default() },
            Self::Folders(folders) => folders.into_written(),
        }
    }

    /// Signs again and promotes each live release that the `ledger` has withdrawn for a revocation.
    pub(super) fn reissue(
        mut self,
        ledger: &Ledger,
        options: &RevokeOptions,
        request: &Request,
        revoked: &mut Revoked,
    ) -> Result<(), Error> {
        let promotions = match &mut self {
            Self::Store(store) => {
                in_a_store(store, ledger, request, revoked).map(|()| Vec::new())?
            }
            Self::Folders(folders) => in_folders(folders, ledger, request, revoked)?,
        };
        // Each promotion takes the lock on the folders itself.
        revoked.written = self.into_written();
        for promotion in promotions {
            let publisher_key = options.publisher_key.clone();
            let done = promote(&PromoteOptions { publisher_key, ..promotion })?;
            let (patch, index) = (done.release.manifest().id(), done.release.index());
            let version = index.version.clone();
            revoked.reissued.push(Reissued { channel: done.channel, version, patch });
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

fn in_a_store(
    store: &mut NamedStore,
    ledger: &Ledger,
    request: &Request,
    revoked: &mut Revoked,
) -> Result<(), Error> {
    let reader = store.reopened();
    let mut changed = change(store, request, |draft, _| {
        let (mut reissued, mut lost) = (Vec::new(), None);
        let is_still_live = |(file, old): &(String, PatchId)| {
            draft.channel(file).is_some_and(|it| it.live == Some(*old))
                && draft.awaits_reissue(*old)
        };
        let channels = Vec::from_iter(awaiting(ledger).into_iter().filter(is_still_live));
        for (channel, old) in &channels {
            let old = match reader.manifest(ledger, *old) {
                Err(Error::Named(NamedError::LostManifest(_))) => {
                    lost = Some(Error::Key(KeyError::NotReissued(channel.clone())));
                    continue;
                }
                read => read?,
            };
            let release = sign_again(draft, &old, request.signer, channel)?;
            let (patch, state) = (release.manifest().id(), draft.channel(channel));
            reader.store.put(&Hint::default_location(patch), release.manifest().to_bytes())?;
            let placing = Placing {
                earlier: state.map_or(0, |it| it.earlier.len()),
                valid: reader.settings.valid,
                site: None,
                can_serve_too: &|_| true,
            };
            placing::put(draft, channel, patch, &placing, unix_ms())?;
            let version = release.index().version.clone();
            reissued.push((old.id(), Reissued { channel: channel.clone(), version, patch }));
        }
        // A version's name stands for one release.
        for (old, new) in &reissued {
            draft.remove_release(*old);
            remember_successor(draft, *old, new.patch);
        }
        Ok((reissued, lost))
    })?;
    let failure = changed.unpublished.take().or_else(|| changed.lack_of_receipts());
    let (reissued, lost) = changed.value;
    revoked.reissued.extend(reissued.into_iter().map(|(_, it)| it));
    revoked.failure = lost.or(failure);
    Ok(())
}

/// Lets each channel that once had `old` roll back to `new`. The old id stays, since installs go by it.
fn remember_successor(draft: &mut Draft, old: PatchId, new: PatchId) {
    let lacking = draft.channels().filter(|(_, it)| !it.names(new) && !it.former.contains(&new));
    for (name, mut state) in Vec::from_iter(lacking.map(|(name, it)| (name.to_owned(), it.clone())))
    {
        if let Some(place) = state.former.iter().position(|it| *it == old) {
            state.former.insert(place, new);
            state.former.truncate(patchswarm_trust::LISTED_MAX);
            draft.set_channel(&name, state);
        }
    }
}

/// Writes the new manifests beside the old ones, enters them, and returns the promotions that are left to make.
fn in_folders(
    folders: &mut Folders,
    ledger: &Ledger,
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
            if !draft.awaits_reissue(old.manifest.id()) {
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

/// Enters the same objects and index under the game's present keys, with the old release's amendments.
fn sign_again(
    draft: &mut Draft,
    old: &Manifest,
    owner: &Identity,
    channel: &str,
) -> Result<Release, Error> {
    let (keys, amended) = (draft.keys(), roster::terms_of(draft, old));
    let terms = Terms {
        origins: keys.running_origins().collect(),
        spare_origins: keys.spare_origins().collect(),
        admission: keys.admission.unwrap_or(amended.admission),
        deadline: draft.deadline(old.id()).unwrap_or(amended.deadline),
        game: Some(draft.game().clone()),
        ..amended
    };
    let new = old
        .reissued(terms, owner)
        .map_err(|_| Error::Key(KeyError::NotReissued(channel.into())))?;
    let release = Release::maybe_sealed(new, None)?;
    // A game ticket must reach the same releases as before.
    let added_ms = draft.release(old.id()).map_or(u64::MAX, |it| it.added_ms).min(unix_ms());
    placing::enter(draft, &release, added_ms);
    if let Some(unlocking) = draft.unlock(old.id()) {
        draft.set_unlock(release.manifest().id(), unlocking);
    }
    Ok(release)
}
