//! A manifest together with its index.

use std::collections::BTreeSet;
use std::sync::Arc;

use patchswarm_runtime::{Controls, Loader, Trust};
use patchswarm_trust::{Game, Manifest, Memory, PatchId, UnlockKey};

use crate::format::{Build, Index, Outline, Payload, Sealed, ensure};
use crate::{Error, Parts};

/// A release whose signature and index have been checked. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Release {
    manifest: Manifest,
    index: Arc<Index>,
    /// With every part, whichever of them `index` has.
    whole: Arc<Index>,
    /// Only while it is sealed. The index is then a stand-in with no files.
    outline: Option<Arc<Outline>>,
    /// What has opened it, if it was sealed.
    key: Option<UnlockKey>,
    /// The Unix time of its unlock, in milliseconds.
    pub(crate) unlocked_ms: Option<u64>,
}

impl Release {
    /// The name of the manifest in a release's public folder.
    pub const MANIFEST: &str = "release.manifest";
    /// The name of the folder beside it that holds the objects. To the swarm, this is the patch.
    pub const OBJECTS: &str = "objects";
    /// The one file that a release of an earlier patchswarm has instead.
    pub const PAYLOADS: &str = "release.payloads";

    /// Reads the manifest's index. Fails if that is sealed, and neither its ledger nor a statement has the key.
    pub fn new(manifest: Manifest) -> Result<Self, Error> {
        let release = Self::maybe_sealed(manifest, None)?;
        release.ensure_open().map(|()| release)
    }

    /// The same, but it also tries this key, and gives a release that [stays sealed](Self::is_sealed) too.
    pub fn maybe_sealed(manifest: Manifest, key: Option<UnlockKey>) -> Result<Self, Error> {
        let (bytes, layout) = (manifest.index().ok_or(Error::NotARelease)?, manifest.layout());
        let mut keys = key.into_iter().chain(manifest.unlocking().map(|it| it.key));
        let (index, outline, key) = match Sealed::from_bytes(bytes, layout)? {
            None => (Index::from_bytes(bytes, layout)?, None, None),
            Some(sealed) => match keys.find_map(|key| Some((sealed.open(&key)?, key))) {
                Some((bytes, key)) => (Index::from_bytes(&bytes, layout)?, None, Some(key)),
                None => (stand_in(&sealed.outline)?, Some(Arc::new(sealed.outline)), None),
            },
        };
        // Otherwise a key that was handed one game could sign for the publisher's others.
        let manifest = manifest.of_product(&index.product);
        let is_its_game = manifest.game().is_some_and(|game| game.product() == index.product);
        ensure(
            is_its_game,
            "it names one game in its manifest or its ledger, and another in its index",
        )?;
        let (index, unlocked_ms) = (Arc::new(index), manifest.unlocking().map(|it| it.at_ms));
        Ok(Self { manifest, whole: index.clone(), index, outline, key, unlocked_ms })
    }

    /// Whether it waits for its key. Its index then has no files, and no names but the product and the version.
    pub fn is_sealed(&self) -> bool {
        self.outline.is_some()
    }

    /// Whether an install of either has the same files, and treats them alike.
    pub fn installs_the_same_as(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.whole, &other.whole);
        (&ours.build, &ours.kept, &ours.parts, &ours.part_of)
            == (&theirs.build, &theirs.kept, &theirs.parts, &theirs.part_of)
    }

    /// Fails if a product is `meant`, and this release is of another.
    pub fn ensure_product(&self, meant: Option<&str>) -> Result<(), Error> {
        ensure_product(&self.index.product, meant)
    }

    pub(crate) fn ensure_open(&self) -> Result<(), Error> {
        if self.is_sealed() { Err(Error::Sealed(self.index.version.clone())) } else { Ok(()) }
    }

    /// Whether players cannot read it yet, even if we can.
    pub fn is_secret(&self) -> bool {
        self.is_sealed()
            || self.key.is_some_and(|key| self.manifest.unlocking().map(|it| it.key) != Some(key))
    }

    /// The manifest of another of the game's releases, from the site of this one's channel.
    pub(crate) fn other(&self, patch: PatchId, controls: &Controls) -> Result<Manifest, Error> {
        let followed = self.manifest.followed().ok_or(Error::NotARelease)?;
        let loader = loader_for(&self.manifest, controls);
        Ok(loader.release(&loader.channel(&followed.location)?, patch)?)
    }

    /// Whether another of the game's releases is known to be withdrawn.
    pub(crate) fn knows_as_withdrawn(&self, other: PatchId) -> bool {
        self.manifest.memory().is_some_and(|memory| memory.withdrawal(other).is_some())
    }

    pub(crate) fn outline(&self) -> Option<&Outline> {
        self.outline.as_deref()
    }

    pub(crate) fn key(&self) -> Option<UnlockKey> {
        self.key
    }

    pub(crate) fn whole(&self) -> &Index {
        &self.whole
    }

    /// Whether its index leaves out some of the parts.
    pub(crate) fn lacks_parts(&self) -> bool {
        !Arc::ptr_eq(&self.index, &self.whole)
    }

    /// The numbers of those of the chosen parts that it has, counted from 1.
    pub(crate) fn numbers(&self, chosen: &Parts) -> BTreeSet<u8> {
        let count = self.outline().map_or(self.whole.parts.len(), |it| it.parts.len());
        match chosen {
            Parts::All => (1..=count as u8).collect(),
            Parts::Only(names) => names.iter().filter_map(|name| self.number(name)).collect(),
        }
    }

    pub(crate) fn number(&self, part: &str) -> Option<u8> {
        let place = match self.outline() {
            Some(Outline { parts, salt, .. }) => {
                parts.iter().position(|it| *it == Outline::hash_of_part(salt, part))
            }
            None => self.whole.parts.iter().position(|it| it == part),
        };
        place.map(|place| place as u8 + 1)
    }

    /// The release as an install of only these parts sees it.
    pub(crate) fn with_parts(&self, parts: &BTreeSet<u8>) -> Self {
        let index = match parts.len() < self.whole.parts.len() {
            true => Arc::new(self.whole.with_parts(parts)),
            false => self.whole.clone(),
        };
        Self { index, ..self.clone() }
    }

    /// [`OBJECTS`](Self::OBJECTS) or [`PAYLOADS`](Self::PAYLOADS).
    pub fn patch_name(manifest: &Manifest) -> &'static str {
        if manifest.layout().has_objects() { Self::OBJECTS } else { Self::PAYLOADS }
    }

    /// The patch's URL on each of these mirrors. For a release, one may be given as the URL of the public folder.
    pub fn mirror_urls(manifest: &Manifest, urls: &[String]) -> Vec<String> {
        let in_full = |url: &String| match manifest.index() {
            Some(_) => Self::patch_url(Self::patch_name(manifest), url),
            None => url.clone(),
        };
        urls.iter().map(in_full).collect()
    }

    /// The URL on a mirror of the patch of this [name](Self::patch_name), which may be given as that of
    /// the public folder. One that cannot be parsed is left as it is, for whoever uses it to refuse.
    pub fn patch_url(name: &str, mirror: &str) -> String {
        match patchswarm_trust::WebUrl::parse(mirror) {
            Ok(url) if url.file_name() == name => mirror.into(),
            Ok(url) if url.file_name() == Self::PAYLOADS => {
                mirror.replacen(Self::PAYLOADS, name, 1)
            }
            Ok(url) => url.inside(name).to_string(),
            Err(_) => mirror.into(),
        }
    }

    /// The bytes that the swarm carries for the payload at this place, and for the deltas that lead on
    /// from it to the new build.
    pub fn chain_size(&self, place: usize) -> u64 {
        self.chain(place).into_iter().map(|it| self.manifest.layout().file_len(it) as u64).sum()
    }

    /// The generations that hold those bytes.
    pub(crate) fn chain(&self, place: usize) -> BTreeSet<u32> {
        let layout = self.manifest.layout();
        let generations = self.index.chain(place).flat_map(|it| it.generations(layout));
        let needs = self
            .outline()
            .and_then(|it| it.preloads.get(place))
            .into_iter()
            .flat_map(|it| &it.needs);
        generations.chain(needs.flat_map(|it| &it.generations).copied()).collect()
    }

    /// What the swarm knows of it.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Its build and its payloads.
    pub fn index(&self) -> &Index {
        &self.index
    }
}

/// For further files of the game of a manifest that has been checked.
pub(crate) fn loader_for<'a>(manifest: &'a Manifest, controls: &'a Controls) -> Loader<'a> {
    let owner = manifest.game().map_or(manifest.publisher(), Game::owner);
    loader(owner.into(), manifest.memory(), controls).choosing_for(manifest.cohort())
}

pub(crate) fn loader<'a>(
    trust: Trust,
    memory: Option<&'a Memory>,
    controls: &'a Controls,
) -> Loader<'a> {
    Loader::new(trust, controls).remembering(memory).reading_products(product_of)
}

/// The product that a release's index names, whether that is sealed or not. It is for
/// [`Loader::reading_products`](patchswarm_runtime::Loader::reading_products).
pub fn product_of(manifest: &Manifest) -> Option<String> {
    let (bytes, layout) = (manifest.index()?, manifest.layout());
    match Sealed::from_bytes(bytes, layout).ok()? {
        Some(sealed) => Some(sealed.outline.product),
        None => Index::from_bytes(bytes, layout).ok().map(|index| index.product),
    }
}

pub(crate) fn ensure_product(offered: &str, meant: Option<&str>) -> Result<(), Error> {
    match meant.filter(|meant| *meant != offered) {
        Some(meant) => Err(Error::WrongProduct { meant: meant.into(), offered: offered.into() }),
        None => Ok(()),
    }
}

/// A release from before ledgers does not name its game.
pub(crate) fn with_its_game(manifest: &Manifest) -> Manifest {
    let product = manifest.game().is_none().then(|| product_of(manifest)).flatten();
    product.map_or_else(|| manifest.clone(), |product| manifest.of_product(&product))
}

fn stand_in(
    Outline { product, version, number, piece_len, preloads, .. }: &Outline,
) -> Result<Index, Error> {
    let are_names = Index::is_name(product) && Index::is_name(version);
    ensure(are_names, "a name is too long, or has a control character")?;
    let (product, version, number) = (product.clone(), version.clone(), *number);
    let mut index =
        Index { product, version, number, ..Index::of(Build::new(Vec::new(), *piece_len)?) };
    for place in 1..preloads.len() {
        index.payloads.push(Payload::new(format!("old version {place}"), index.build.clone()));
    }
    Ok(index)
}
