//! The keys that a launch takes over from an earlier one. They must be those that the servers run with.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files;
use patchswarm_trust::{Identity, Manifest, PeerId};

use crate::failure::Failure;
use crate::statement_files::amended_in;
use crate::studio::{folders_around, manifest_in};

/// The folder of `--keys`.
pub(crate) struct EarlierKeys<'a> {
    folder: &'a Path,
    /// Under its amendments. A job may have been given the keys alone.
    manifest: Option<Manifest>,
    /// See [`Self::relatives`].
    relatives: OnceCell<Vec<(PathBuf, Manifest)>>,
}

/// An origin's key, and the text of its file.
pub(crate) type OriginKey = (PeerId, String);

impl<'a> EarlierKeys<'a> {
    pub(crate) fn in_folder(folder: &'a Path) -> Self {
        let manifest = manifest_in(folder).map(|it| amended(folder, it));
        Self { folder, manifest, relatives: OnceCell::new() }
    }

    /// The key of `--publisher-key`, which may be that of an earlier `--out`.
    pub(crate) fn named_publisher(file: &Path) -> Result<Identity, Failure> {
        let folder = file.with_file_name("");
        match file.ends_with("publisher.key") && folder.join("admission.key").exists() {
            true => EarlierKeys::in_folder(&folder).publisher(),
            false => Ok(files::read_key(file)?),
        }
    }

    pub(crate) fn publisher(&self) -> Result<Identity, Failure> {
        self.read("publisher.key", |it| Some(it.publisher()))
    }

    pub(crate) fn admission(&self) -> Result<Identity, Failure> {
        self.read("admission.key", |it| Some(it.terms().admission))
    }

    /// These origins in the manifest's order, each with its key unless it is new or its number is `replaced`.
    ///
    /// An address keeps its key and its rank, so that a server can serve both launches. A new one is
    /// taken for a move of the first origin that is no longer listed.
    pub(crate) fn origins<'b>(
        &self,
        addresses: &'b [String],
        replaced: &[usize],
        publisher: &Identity,
    ) -> Result<Vec<(&'b String, Option<OriginKey>)>, Failure> {
        let mut indexes = Vec::new();
        for address in addresses {
            let index = self.manifest.as_ref().and_then(|it| index_of(it, address));
            indexes.push(index.filter(|_| !indexes.contains(&index)));
        }
        let (mut origins, mut numbers) = (Vec::new(), Vec::new());
        for (place, address) in addresses.iter().enumerate() {
            let added =
                indexes[place].map_or_else(|| self.added_elsewhere(address, publisher), |_| None);
            if indexes[place].is_none() && added.is_none() {
                indexes[place] = (0..).find(|&it| !indexes.contains(&Some(it)));
            }
            let number = indexes[place].unwrap_or(place);
            numbers.push(number);
            let key = match indexes[place].filter(|&it| self.has_origin(it)) {
                _ if replaced.contains(&number) => None,
                Some(index) => Some(self.origin(index, publisher)?),
                None => added.map(|key| (key, Some(publisher.id()))),
            };
            let key = match key {
                None => None,
                Some((key, None)) => Some((key.id(), key.to_text())),
                Some((key, Some(it))) if it == publisher.id() => {
                    Some((key.id(), key.to_text_derived_from(it)))
                }
                Some(_) => return Err(Failure::DerivedOriginKey(number)),
            };
            origins.push((indexes[place].unwrap_or(usize::MAX), (address, key)));
        }
        if let Some(number) = replaced.iter().find(|it| !numbers.contains(it)) {
            return Err(Failure::NoSuchServer(format!("origin {number}")));
        }
        origins.sort_by_key(|(index, _)| *index);
        Ok(origins.into_iter().map(|(_, origin)| origin).collect())
    }

    /// Its file may merely have been moved to its server.
    fn has_origin(&self, index: usize) -> bool {
        self.manifest.as_ref().is_none_or(|it| index < it.terms().origins.len())
            || self.origin_file(index).exists()
    }

    fn origin_file(&self, index: usize) -> PathBuf {
        self.folder.join(origin_name(index))
    }

    /// Also returns the publisher whose key gives this one away, as it does for an origin that `amend` added.
    fn origin(
        &self,
        index: usize,
        publisher: &Identity,
    ) -> Result<(Identity, Option<PeerId>), Failure> {
        // `amend` has written it beside the publisher's key, wherever that lay.
        if let Some(key) =
            self.manifest.as_ref().and_then(|it| it.spare_origin(publisher, index as u8))
        {
            return Ok((key, Some(publisher.id())));
        }
        let key = self.read(&origin_name(index), |it| Some(it.terms().origins.get(index)?.key))?;
        let text = files::text(&files::read_small(&self.origin_file(index))?);
        // Earlier programs wrote no mark, so only the manifest to which the origin was added tells.
        let is_spare = |it: &&Manifest| {
            it.origin_index(&key.id())
                .is_some_and(|at| usize::from(at) >= it.published_origins().len())
        };
        let unmarked = || {
            let relatives = if index == 0 { &[] } else { self.relatives() };
            relatives.iter().map(|(_, it)| it).find(is_spare).map(Manifest::publisher)
        };
        let source = Identity::derived_from(&text).or_else(unmarked);
        Ok((key, source))
    }

    /// The key of an origin that `amend` has added to another release than this folder's.
    fn added_elsewhere(&self, address: &str, publisher: &Identity) -> Option<Identity> {
        let spare = |(out, it): &(PathBuf, Manifest)| {
            it.spare_origin(publisher, index_of(&amended(out, it.clone()), address)? as u8)
        };
        // One that this folder's release has too has been moved since.
        let listed = || self.manifest.iter().flat_map(|it| &it.terms().origins);
        self.relatives().iter().filter_map(spare).find(|key| listed().all(|it| it.key != key.id()))
    }

    /// A key's file has no checksum, so it is compared with the key that a manifest has `listed`.
    fn read(
        &self,
        name: &str,
        listed: impl Fn(&Manifest) -> Option<PeerId>,
    ) -> Result<Identity, Failure> {
        let path = self.folder.join(name);
        let key = files::read_key(&path)?;
        let listed = match &self.manifest {
            Some(own) => Vec::from_iter(listed(own)),
            None => self.relatives().iter().filter_map(|(_, it)| listed(it)).collect(),
        };
        match listed.is_empty() || listed.contains(&key.id()) {
            true => Ok(key),
            false => Err(Failure::KeyHasChanged(path)),
        }
    }

    /// The launches in and beside this folder that have its admission key or its first origin's, with
    /// their folders. There may be hundreds, so they are read only when one is needed.
    fn relatives(&self) -> &[(PathBuf, Manifest)] {
        self.relatives.get_or_init(|| {
            let id = |path: PathBuf| files::read_key(&path).ok().map(|it| it.id());
            let (admission, first) =
                (id(self.folder.join("admission.key")), id(self.origin_file(0)));
            let is_related = |it: &Manifest| {
                Some(it.terms().admission) == admission
                    || Some(it.published_origins()[0].key) == first
            };
            let related = |out: &PathBuf| Some((out.clone(), manifest_in(out).filter(is_related)?));
            folders_around(self.folder).iter().filter_map(related).collect()
        })
    }
}

pub(crate) fn origin_name(index: usize) -> String {
    format!("origin-{index}.key")
}

/// A damaged statement is no reason not to release.
fn amended(out: &Path, manifest: Manifest) -> Manifest {
    amended_in(out, &manifest).unwrap_or(manifest)
}

/// That of the origin which is at this address, or else was published there.
fn index_of(manifest: &Manifest, address: &str) -> Option<usize> {
    let lists = [&manifest.terms().origins[..], manifest.published_origins()];
    lists
        .iter()
        .find_map(|list| list.iter().position(|it| it.address.eq_ignore_ascii_case(address)))
}
