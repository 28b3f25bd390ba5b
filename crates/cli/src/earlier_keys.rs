//! The keys that a launch takes over from an earlier one. They must be those that the servers run with.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};

use patchswarm_runtime::{Error, files};
use patchswarm_trust::{Identity, Manifest, Origin, PeerId};
use patchswarm_update::Release;

use crate::failure::Failure;
use crate::standing::{amended_in, is_live};
use crate::studio::{folders_around, if_sound, manifest_in};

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

/// Where the key comes from of an origin that only another release has.
enum Source {
    /// `amend` has derived it.
    Added(Box<Identity>),
    /// It lies in this `--out`.
    Published(PathBuf),
    /// The same, but that release is an earlier one that is still live. It may be a beta, or have been left behind
    /// when the origin was retired.
    InDoubt(PathBuf),
}

impl<'a> EarlierKeys<'a> {
    pub(crate) fn in_folder(folder: &'a Path) -> Result<Self, Error> {
        let manifest = manifest_in(folder)?.map(|it| amended(folder, it)).transpose()?;
        Ok(Self { folder, manifest, relatives: OnceCell::new() })
    }

    /// The key of `--publisher-key`, which may be that of an earlier `--out`.
    pub(crate) fn named_publisher(file: &Path) -> Result<Identity, Failure> {
        let folder = file.with_file_name("");
        match file.ends_with("publisher.key") && files::exists(&folder.join("admission.key"))? {
            true => EarlierKeys::in_folder(&folder)?.publisher(),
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
        let mut indexes = self.indexes_of(addresses)?;
        let (mut origins, mut numbers) = (Vec::new(), Vec::new());
        for (place, address) in addresses.iter().enumerate() {
            let elsewhere = match indexes[place] {
                None => self.elsewhere(address, publisher)?,
                Some(_) => None,
            };
            if indexes[place].is_none() && !matches!(elsewhere, Some((_, Source::Added(_)))) {
                indexes[place] = (0..).find(|&it| !indexes.contains(&Some(it)));
            }
            let number = indexes[place].unwrap_or(place);
            numbers.push(number);
            let own = indexes[place].map_or(Ok(false), |it| self.has_origin(it))?.then_some(number);
            // This folder's origins, then those that run for another release, and the new ones last.
            let rank = (own.unwrap_or(usize::MAX), elsewhere.as_ref().map_or(u8::MAX, |it| it.0));
            let key = match (own, elsewhere) {
                _ if replaced.contains(&number) => None,
                (Some(index), _) => Some(self.origin(index, publisher)?),
                (None, Some((_, Source::Added(key)))) => Some((*key, Some(publisher.id()))),
                (None, Some((index, Source::Published(out)))) => {
                    Some(EarlierKeys::in_folder(&out)?.origin(index.into(), publisher)?)
                }
                (None, Some((_, Source::InDoubt(out)))) => {
                    return Err(Failure::WhichOriginKey { address: address.clone(), out, number });
                }
                (None, None) => None,
            };
            let key = match key {
                None => None,
                Some((key, None)) => Some((key.id(), key.to_checked_text())),
                Some((key, Some(it))) if it == publisher.id() => {
                    Some((key.id(), key.to_text_derived_from(it)))
                }
                Some(_) => return Err(Failure::DerivedOriginKey(number)),
            };
            origins.push((rank, (address, key)));
        }
        if let Some(number) = replaced.iter().find(|it| !numbers.contains(it)) {
            return Err(Failure::NoSuchServer(format!("origin {number}")));
        }
        origins.sort_by_key(|(rank, _)| *rank);
        Ok(origins.into_iter().map(|(_, origin)| origin).collect())
    }

    /// For each address, the origin that is there, or else one that was published there and is at none of the others.
    fn indexes_of(&self, addresses: &[String]) -> Result<Vec<Option<usize>>, Error> {
        let mut indexes = vec![None; addresses.len()];
        let Some(manifest) = self.manifest_of_these_keys()? else { return Ok(indexes) };
        for list in [&manifest.terms().origins[..], manifest.published_origins()] {
            for (place, address) in addresses.iter().enumerate() {
                let index = index_of(list, address);
                indexes[place] = indexes[place].or(index.filter(|_| !indexes.contains(&index)));
            }
        }
        Ok(indexes)
    }

    /// The folder's own, or else the latest beside it whose origins have this folder's keys.
    fn manifest_of_these_keys(&self) -> Result<Option<Manifest>, Error> {
        if self.manifest.is_some() {
            return Ok(self.manifest.clone());
        }
        let mut keys = Vec::new();
        while let Some(key) = id_in(&self.origin_file(keys.len()))? {
            keys.push(key);
        }
        for (out, relative) in self.relatives()? {
            let relative = amended(out, relative.clone())?;
            if relative.terms().origins.iter().map(|it| &it.key).eq(&keys) {
                return Ok(Some(relative));
            }
        }
        Ok(None)
    }

    /// Its file may merely have been moved to its server.
    fn has_origin(&self, index: usize) -> Result<bool, Error> {
        Ok(self.manifest.as_ref().is_none_or(|it| index < it.terms().origins.len())
            || files::exists(&self.origin_file(index))?)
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
        let source = match Identity::derived_from(&text) {
            None if index > 0 => {
                self.relatives()?.iter().map(|(_, it)| it).find(is_spare).map(Manifest::publisher)
            }
            marked => marked,
        };
        Ok((key, source))
    }

    /// The index and the key of an origin that another release has, and this folder's lacks. The
    /// latest release with this address decides. A withdrawal is how a leaked key is retired, so that ends it.
    fn elsewhere(
        &self,
        address: &str,
        publisher: &Identity,
    ) -> Result<Option<(u8, Source)>, Error> {
        let all = self.relatives()?.iter().map(|(out, it)| amended(out, it.clone()));
        let all = all.collect::<Result<Vec<_>, _>>()?;
        let mut lists = all.iter().map(|it| &it.terms().origins);
        let Some(key) = lists.find_map(|it| Some(it[index_of(it, address)?].key)) else {
            return Ok(None);
        };
        let has_it = |it: &&Manifest| it.terms().origins.iter().any(|it| it.key == key);
        // One that this folder's release has too has been moved since.
        if self.manifest.iter().any(|it| has_it(&it)) {
            return Ok(None);
        } else if all.iter().filter(has_it).any(|it| it.withdrawal().is_some()) {
            tracing::warn!(
                "{address} does not get the key that it had in a withdrawn release; start its origin with this release's"
            );
            return Ok(None);
        }
        let added = all.iter().filter(has_it).find_map(|it| {
            let index = it.origin_index(&key)?;
            Some((index, Source::Added(it.spare_origin(publisher, index)?.into())))
        });
        if added.is_some() {
            return Ok(added);
        }
        let own = self.manifest.as_ref().map(Manifest::id);
        let later = all.iter().take_while(|it| Some(it.id()) != own).count();
        for (place, (release, (out, _))) in all.iter().zip(self.relatives()?).enumerate() {
            // One that only an earlier release has was retired, unless a channel may still need it.
            if has_it(&release) && (place < later || is_live(out, release)?) {
                // The key may have moved on to another address.
                let is_there = |index: &u8| {
                    index_of(&release.terms().origins, address) == Some((*index).into())
                        && usize::from(*index) < release.published_origins().len()
                };
                let index = release.origin_index(&key).filter(is_there);
                let source = if place < later { Source::Published } else { Source::InDoubt };
                return Ok(index.map(|it| (it, source(out.clone()))));
            }
        }
        Ok(None)
    }

    /// An earlier program's key has no check, and any may have been replaced. So it is compared with the key that a manifest has `listed`.
    fn read(
        &self,
        name: &str,
        listed: impl Fn(&Manifest) -> Option<PeerId>,
    ) -> Result<Identity, Failure> {
        let path = self.folder.join(name);
        let key = files::read_key(&path)?;
        let listed = match &self.manifest {
            Some(own) => Vec::from_iter(listed(own)),
            None => self.relatives()?.iter().filter_map(|(_, it)| listed(it)).collect(),
        };
        match listed.is_empty() || listed.contains(&key.id()) {
            true => Ok(key),
            false => Err(Failure::KeyHasChanged(path)),
        }
    }

    /// The launches in and beside this folder that have its admission key or its first origin's, with
    /// their folders, the latest first. There may be hundreds, so they are read only when one is needed.
    fn relatives(&self) -> Result<&[(PathBuf, Manifest)], Error> {
        if let Some(known) = self.relatives.get() {
            return Ok(known);
        }
        let (admission, first) =
            (id_in(&self.folder.join("admission.key"))?, id_in(&self.origin_file(0))?);
        let is_related = |it: &Manifest| {
            Some(it.terms().admission) == admission || Some(it.published_origins()[0].key) == first
        };
        let mut found = Vec::new();
        for out in folders_around(self.folder)? {
            found.extend(manifest_in(&out)?.filter(is_related).map(|it| (out, it)));
        }
        found.sort_by_cached_key(|(_, it)| {
            Release::maybe_sealed(it.clone(), None).ok().map(|it| it.index().number)
        });
        found.reverse();
        Ok(self.relatives.get_or_init(|| found))
    }
}

pub(crate) fn origin_name(index: usize) -> String {
    format!("origin-{index}.key")
}

/// A damaged statement is no reason not to release. One that may yet be read is, or an origin that it adds
/// would get another key.
fn amended(out: &Path, manifest: Manifest) -> Result<Manifest, Error> {
    match amended_in(out, &manifest) {
        Err(Error::Statement { .. }) => Ok(manifest),
        amended => amended,
    }
}

/// `None` if the key's file is absent or damaged.
fn id_in(path: &Path) -> Result<Option<PeerId>, Error> {
    Ok(if_sound(files::read_key(path))?.map(|it| it.id()))
}

fn index_of(origins: &[Origin], address: &str) -> Option<usize> {
    origins.iter().position(|it| it.address.eq_ignore_ascii_case(address))
}
