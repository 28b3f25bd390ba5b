//! `amend`: changing a release's origins, mirrors or deadline.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, Readers};
use patchswarm_runtime::without_password;
use patchswarm_trust::{Deadline, Draft, Manifest, Origin, Servers, StatementError, TermsError};
use patchswarm_update::Release;

use crate::change::{Heard, Home};
use crate::named::{NamedError, Selected};
use crate::origin_keys::{OriginSecret, origin_name};
use crate::paths::folder_of;
use crate::subject::{Report, Selection, Subject};
use crate::telling::{Act, Announcement, ensure_all_answered};
use crate::{Error, derived, placing, roster};

/// What [`amend`] changes.
#[derive(Clone, Debug, Default)]
pub struct Amendment {
    /// The `HOST:PORT` of each origin to add.
    pub add_origins: Vec<String>,
    /// The origins to move.
    pub move_origins: Vec<OriginMove>,
    /// The URLs of mirrors to add. A release's may be that of its public folder.
    pub add_mirrors: Vec<String>,
    /// The URLs of mirrors to remove.
    pub remove_mirrors: Vec<String>,
    /// Replaces the deadline, and nothing else. `Some(None)` ends it.
    pub deadline: Option<Option<Deadline>>,
    /// Goes on though an origin does not answer. It may hold a later list, or go on confirming by an earlier one.
    pub origins_down: bool,
    /// Adds an origin at an address that the ledger has bound to another key.
    pub address_is_free: bool,
    /// Adds an origin though a release that one of a store's channels names cannot list its key.
    pub force: bool,
}

/// A new address for one origin.
#[derive(Clone, Debug)]
pub struct OriginMove {
    /// The N of its `origin-N.key`.
    pub index: usize,
    /// `HOST:PORT`.
    pub address: String,
}

/// Where an amendment finds and leaves things, besides the ledger.
pub(crate) struct Surroundings<'a> {
    /// The other releases for which an origin is added or moved too. Each draft may have more, from a push.
    pub(crate) others: &'a dyn Fn(&Draft) -> Result<Vec<Manifest>, Error>,
    /// The folders that may hold spare origins' keys. An added origin's is written to the first.
    pub(crate) key_folders: &'a [PathBuf],
}

/// Adds or moves origins and mirrors, or changes the deadline.
///
/// Given a channel and no release, an origin is moved for every release that the channel lists.
pub fn amend(selection: &Selection, amendment: &Amendment) -> Result<Report, Error> {
    if let Some(mut selected) = Selected::open(selection)? {
        let keeps_the_origins =
            amendment.move_origins.is_empty() && amendment.add_origins.is_empty();
        let read = selected.others();
        let others = |draft: &Draft| if keeps_the_origins { Ok(Vec::new()) } else { read(draft) };
        let key_folders = &[folder_of(&selection.publisher_key)];
        let (act, home) = selected.act();
        let (secrets, announcement) =
            amend_in(home, &act, amendment, &Surroundings { others: &others, key_folders })?;
        return Ok(Report { secrets, ..selected.report(announcement) });
    }
    let mut subject = Subject::open(selection, &[], false)?;
    if amendment.origins_down {
        subject.folders.read_the_mirrors(&subject.manifest)?;
    }
    let mut others = Vec::new();
    let moves_all = selection.release.is_none() && !amendment.move_origins.is_empty();
    if let Some(channel) = subject.channel.as_ref().filter(|_| moves_all) {
        let state = channel.state()?;
        // A withdrawal that is run again must find the origin too.
        let withdrawn = state.former().filter(|it| subject.known.withdrawal(*it).is_some());
        others.extend(withdrawn.filter_map(|it| channel.release(it).ok()));
        for patch in state.served().filter(|it| *it != subject.manifest.id()) {
            match channel.release_if_there(patch)? {
                Some(release) => others.push(release),
                None => tracing::warn!(
                    "the earlier release {patch:.16} is not where the channel says, and keeps the old address"
                ),
            }
        }
        subject.folders.add_releases(&others)?;
    }
    let others = Vec::from_iter(others.into_iter().map(|it| it.manifest));
    let key_folders =
        [vec![folder_of(&selection.publisher_key)], subject.folders.list().paths()].concat();
    let (act, home) = subject.act();
    let surroundings = Surroundings { others: &|_| Ok(others.clone()), key_folders: &key_folders };
    let (secrets, announcement) = amend_in(home, &act, amendment, &surroundings)?;
    Ok(Report { secrets, ..subject.report((!moves_all).then_some("amend"), announcement) })
}

/// Also returns the files of the added origins' keys.
pub(crate) fn amend_in(
    home: &mut dyn Home,
    act: &Act,
    amendment: &Amendment,
    surroundings: &Surroundings,
) -> Result<(Vec<PathBuf>, Announcement), Error> {
    let mut built_on = Vec::new();
    let changed = act.change(home, |draft, heard| {
        placing::ensure_stands(draft, act.manifest.id())?;
        if let Some(deadline) = amendment.deadline {
            draft.set_deadline(act.manifest.id(), deadline);
            return Ok(Vec::new());
        }
        let others = (surroundings.others)(draft)?;
        let patches = [act.manifest].into_iter().chain(&others).map(Manifest::id);
        built_on = Vec::from_iter(patches.map(|it| (it, draft.servers(it).cloned())));
        amendment.change_servers(draft, heard, act.manifest, &others)?;
        let added = amendment.added(draft, act.manifest).into_iter();
        added.map(|it| AddedOrigin::find(it, act, surroundings.key_folders)).collect()
    })?;
    // A fold keeps only one of two lists that were changed at once.
    let has_crossed = changed.crossed.iter().any(|other| {
        built_on
            .iter()
            .any(|(patch, ours)| other.servers(*patch).is_some_and(|it| Some(it) != ours.as_ref()))
    });
    let (added, mut announcement) = act.announce(changed)?;
    if has_crossed {
        announcement.fail(Some(Error::AmendmentsCrossed));
        return Ok((Vec::new(), announcement));
    }
    // An origin that this amendment moves may still run where it was.
    for told in &mut announcement.told {
        let index = act.manifest.origin_index(&told.origin.key).map(usize::from);
        told.has_moved &= amendment.move_origins.iter().all(|it| Some(it.index) != index);
    }
    let mut earlier = roster::origins_of(act.manifest, &announcement.ledger);
    earlier.retain(|it| added.iter().all(|new| new.secret.key.id() != it.key));
    // An origin that has missed the addition would give a later withdrawal the only receipt that seems needed.
    if !added.is_empty() && !amendment.origins_down {
        announcement.fail(announcement.lack_of_receipts(&earlier));
        if announcement.failure.is_some() {
            return Ok((Vec::new(), announcement));
        }
    }
    announcement.fail(announcement.lack_of_a_holder(&earlier));
    let secrets = added.into_iter().map(AddedOrigin::write).collect::<Result<_, _>>()?;
    Ok((secrets, announcement))
}

impl Amendment {
    /// The ledger has whole lists, so a change must build on the latest, wherever that was made.
    fn change_servers(
        &self,
        draft: &mut Draft,
        heard: &Heard,
        manifest: &Manifest,
        others: &[Manifest],
    ) -> Result<(), Error> {
        let before = roster::terms_of(draft, manifest);
        let mut servers = servers_of(draft, manifest);
        for OriginMove { index, address } in &self.move_origins {
            let origin = before
                .origins
                .get(*index)
                .ok_or_else(|| Error::NoSuchServer(format!("origin {index}")))?;
            move_origin(&mut servers, *index, address);
            roster::bind(draft, &Origin { key: origin.key, address: address.clone() });
            for other in others {
                let mut theirs = servers_of(draft, other);
                let index = other.origin_index(&origin.key).map(usize::from);
                if let Some(index) = index.filter(|it| *it < theirs.origins.len()) {
                    move_origin(&mut theirs, index, address);
                    set_servers(draft, other, theirs)?;
                }
            }
        }
        for address in &self.add_origins {
            self.add_origin(draft, manifest, &mut servers, address)?;
            others.iter().for_each(|other| roster::apply_to(draft, other));
        }
        self.change_mirrors(&mut servers, manifest)?;
        set_servers(draft, manifest, servers)?;
        if !self.add_origins.is_empty() {
            derived::enter(draft, std::slice::from_ref(manifest));
            self.ensure_none_is_left_out(draft, manifest, others)?;
        }
        // A command that is run again changes nothing, and the origin that it added starts only once it succeeds.
        match self.origins_down || roster::terms_of(draft, manifest) == before {
            true => Ok(()),
            false => ensure_all_answered(heard, &before.origins, Error::NotAsked),
        }
    }

    /// A release from before ledgers shares its spare keys with no other.
    fn ensure_none_is_left_out(
        &self,
        draft: &Draft,
        manifest: &Manifest,
        others: &[Manifest],
    ) -> Result<(), Error> {
        let mut added = roster::terms_of(draft, manifest).origins;
        added.retain(|it| self.add_origins.contains(&it.address));
        let is_left_out = |other: &&Manifest| {
            draft.channels().any(|(_, it)| it.share_of(other.id()).is_some())
                && draft.withdrawal(other.id()).is_none()
                && added.iter().any(|it| other.origin_index(&it.key).is_none())
        };
        match others.iter().find(is_left_out) {
            Some(other) if draft.keys().store.is_some() && !self.force => {
                Err(NamedError::OriginLeftOut(placing::version_of(draft, other.id())).into())
            }
            _ => Ok(()),
        }
    }

    /// Releases share their spare keys, so the next one may be running already, for another release.
    fn add_origin(
        &self,
        draft: &mut Draft,
        manifest: &Manifest,
        servers: &mut Servers,
        address: &String,
    ) -> Result<(), Error> {
        let running = Vec::from_iter(draft.keys().running_origins());
        while !servers.origins.contains(address) {
            let count = servers.origins.len();
            let key = manifest.origin_keys().nth(count);
            let key = key.ok_or(StatementError::Terms(TermsError::OriginCount(count + 1)))?;
            if let Some(known) = running.iter().find(|it| it.key == key) {
                servers.origins.push(known.address.clone());
            } else if !self.address_is_free && running.iter().any(|it| it.address == *address) {
                return Err(Error::AddressTaken(address.clone()));
            } else {
                servers.origins.push(address.clone());
                roster::bind(draft, &Origin { key, address: address.clone() });
            }
        }
        Ok(())
    }

    /// The origins that `add_origins` names, by their indexes. Those that the manifest lists have their keys already.
    fn added(&self, draft: &Draft, manifest: &Manifest) -> Vec<usize> {
        let origins = roster::terms_of(draft, manifest).origins;
        let spare = manifest.published_origins().len()..origins.len();
        spare.filter(|it| self.add_origins.contains(&origins[*it].address)).collect()
    }

    fn change_mirrors(&self, servers: &mut Servers, manifest: &Manifest) -> Result<(), Error> {
        let in_full = |url: &String| match manifest.index() {
            Some(_) => Release::patch_url(Release::patch_name(manifest), url),
            None => url.clone(),
        };
        for url in self.remove_mirrors.iter().map(in_full) {
            let removed = Vec::from_iter(servers.mirrors.extract_if(.., |it| in_full(it) == url));
            servers.former_mirrors.retain(|it| !removed.contains(it));
            servers.former_mirrors.extend(removed);
            if servers
                .former_mirrors
                .iter()
                .chain(manifest.published_mirrors())
                .all(|it| in_full(it) != url)
            {
                return Err(Error::NoSuchServer(format!("mirror {}", without_password(&url))));
            }
        }
        for url in self.add_mirrors.iter().map(in_full) {
            if !servers.mirrors.contains(&url) {
                servers.mirrors.push(url);
            }
        }
        Ok(())
    }
}

fn servers_of(draft: &Draft, manifest: &Manifest) -> Servers {
    let terms = roster::terms_of(draft, manifest);
    let origins = terms.origins.into_iter().map(|it| it.address).collect();
    let listed = draft.servers(manifest.id()).cloned().unwrap_or_default();
    Servers { origins, mirrors: terms.mirrors, imported: None, ..listed }
}

fn move_origin(servers: &mut Servers, index: usize, address: &str) {
    let former = (index as u8, std::mem::replace(&mut servers.origins[index], address.into()));
    servers
        .former_origins
        .retain(|it| *it != former && (usize::from(it.0), it.1.as_str()) != (index, address));
    if former.1 != address {
        servers.former_origins.push(former);
    }
}

fn set_servers(draft: &mut Draft, manifest: &Manifest, mut servers: Servers) -> Result<(), Error> {
    let terms =
        manifest.terms_with(&servers.origins, &servers.mirrors).map_err(StatementError::from)?;
    // A peer speaks to all origins from one socket.
    let first = manifest.published_origins().first().or(terms.origins.first());
    if let Some(other) =
        terms.origins.iter().find(|it| Some(it.is_ipv6()) != first.map(Origin::is_ipv6))
    {
        return Err(StatementError::from(TermsError::OtherFamily(other.address.clone())).into());
    }
    let excess = |len: usize| len.saturating_sub(patchswarm_trust::LISTED_MAX);
    servers.former_origins.drain(..excess(servers.former_origins.len()));
    servers.former_mirrors.drain(..excess(servers.former_mirrors.len()));
    if draft.servers(manifest.id()) != Some(&servers) {
        draft.set_servers(manifest.id(), servers);
    }
    Ok(())
}

/// An added origin's key, and the file that it is to have.
struct AddedOrigin {
    secret: OriginSecret,
    path: PathBuf,
}

impl AddedOrigin {
    fn find(index: usize, act: &Act, key_folders: &[PathBuf]) -> Result<Self, Error> {
        let key =
            act.manifest.origin_keys().nth(index).expect("the list of servers has been checked");
        let secret = match OriginSecret::derived(act.manifest, key, act.signer) {
            Some(secret) => secret,
            None => OriginSecret::find(key, key_folders)?.ok_or(Error::NoSpareKey)?,
        };
        let path = key_folders[0].join(origin_name(index));
        let path = path.strip_prefix(".").map_or(path.clone(), Path::to_owned);
        if files::is_taken(&path)? && !files::read_key(&path).is_ok_and(|it| it.id() == key) {
            return Err(Error::OriginKeyTaken(path));
        }
        Ok(Self { secret, path })
    }

    fn write(self) -> Result<PathBuf, Error> {
        files::write_durably(&self.path, self.secret.to_text().as_bytes(), Readers::OwnerOnly)?;
        Ok(self.path)
    }
}
