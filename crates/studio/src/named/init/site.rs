//! The site that a folder or a bucket holds before `init` names it as a store.

use std::path::PathBuf;

use patchswarm_runtime::{Controls, copy_patch, resolve_hint};
use patchswarm_store::{Address, Store};
use patchswarm_trust::{ChannelFile, Draft, Game, Hint, PatchId, PeerId, WebUrl};
use patchswarm_update::Release;

use super::{Init, NamedError, NamedStore};
use crate::Error;
use crate::change::{Copies, Home};
use crate::folders::{FolderList, Folders, Wanted};
use crate::given::{Channel, Located};
use crate::named::objects::Scratch;
use crate::site::RELEASES;

pub(super) struct Site {
    folders: Folders,
    channels: Vec<Channel>,
}

impl Site {
    /// `None` if the store has no channel. Fails if one is not of this key's game.
    pub(super) fn find(store: &Store, init: &Init, key: PeerId) -> Result<Option<Self>, Error> {
        let mut channels = Vec::new();
        for name in store.children("")?.iter().filter(|it| it.ends_with(ChannelFile::SUFFIX)) {
            let location = location_of(init, name);
            channels.push(Channel::parse(&store.read(name)?.unwrap_or_default(), &location)?);
        }
        if channels.is_empty() {
            return Ok(None);
        }
        let taken = || NamedError::StoreTaken(init.store.to_string()).into();
        if channels.iter().all(|it| !it.game().has_owner(key)) {
            return Err(taken());
        }
        let locations = Vec::from_iter(channels.iter().map(|it| it.location.as_path()));
        let list = FolderList::find(&[&init.publisher_key], &locations)?;
        let (keys, product) = (vec![key], init.product.clone());
        let wanted = Wanted {
            keys,
            product,
            channels: channels.clone(),
            releases: releases_in_a_bucket(store, init)?,
            at_any_cost: false,
        };
        let folders = Folders::open(list, wanted)?;
        match channels.iter().all(|it| folders.game().continues(it.game())) {
            true => Ok(Some(Self { folders, channels })),
            false => Err(taken()),
        }
    }

    pub(super) fn game(&self) -> &Game {
        self.folders.game()
    }

    /// Whether every live release admits players who have no ticket.
    pub(super) fn is_open(&self) -> bool {
        let mut live = self.channels.iter().map(|it| it.release(it.live()?));
        live.all(|it| it.is_ok_and(|it| it.manifest.terms().open))
    }

    pub(super) fn read(&mut self) -> Result<Copies, Error> {
        self.folders.read()
    }

    /// Enters the site's earlier files, and copies each release that its channels list to where a store has it.
    pub(super) fn import(&mut self, draft: &mut Draft, store: &NamedStore) -> Result<(), Error> {
        self.folders.begin(draft)?;
        for channel in &self.channels {
            let Some(state) = draft.channel(&channel.name) else { continue };
            for patch in state.served().chain(state.former()) {
                match self.copy_in(channel, patch, store) {
                    Err(error) if state.names(patch) => return Err(error),
                    Err(error) if state.serves(patch) => {
                        tracing::warn!(
                            "the store lacks an earlier release of {}: {error}",
                            channel.name
                        );
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn copy_in(&self, channel: &Channel, patch: PatchId, store: &NamedStore) -> Result<(), Error> {
        let usual = Hint::default_location(patch);
        let is_in_place = store.store.len_of(&usual)?.is_some();
        let manifest = channel.release(patch)?.manifest;
        let missing = store.missing_objects(&manifest, |_| true)?;
        if is_in_place && missing.is_empty() {
            return Ok(());
        } else if !manifest.layout().has_objects() {
            return Err(NamedError::UnfitRelease(format!("{patch:.16}")).into());
        }
        // A release's objects may lie with those of its bases.
        let hinted = self
            .channels
            .iter()
            .flat_map(|it| it.hints.iter().map(|hint| it.location_of(hint.patch)));
        let beside = hinted.map(|manifest| resolve_hint(&manifest, Release::OBJECTS));
        let sources =
            Vec::from_iter(beside.chain(manifest.terms().mirrors.iter().map(PathBuf::from)));
        let (scratch, is_there) = (Scratch::new()?, |it| missing.binary_search(&it).is_err());
        copy_patch(&manifest, (&sources, &scratch.objects()), &is_there, &Controls::default())?;
        store.upload(&manifest, &missing, &scratch, &|_, _, _| ())
    }
}

/// A bucket's manifests and statements are read on the web, as players read them.
fn location_of(init: &Init, name: &str) -> PathBuf {
    match &init.store {
        Address::Folder(folder) => folder.join(name),
        Address::Bucket { .. } => {
            let url = WebUrl::parse(init.direct.as_ref().unwrap_or(&init.url));
            url.map_or_else(|_| name.into(), |it| it.inside(name).to_string().into())
        }
    }
}

/// The web lists no folders, and a release that no channel lists any more may have been withdrawn.
fn releases_in_a_bucket(store: &Store, init: &Init) -> Result<Vec<Located>, Error> {
    let mut releases = Vec::new();
    if let Address::Bucket { .. } = init.store {
        for folder in store.children(RELEASES)? {
            let name = format!("{RELEASES}/{folder}/{}", Release::MANIFEST);
            let location = location_of(init, &name);
            releases.extend(store.read(&name)?.and_then(|it| Located::parse(&it, &location).ok()));
        }
    }
    Ok(releases)
}
