//! What a sealed release shows before its key is out: enough to fetch the right objects, and nothing
//! of its files.

use std::collections::BTreeSet;

use patchswarm_trust::{Digest, Layout, Salt, UnlockKey};
use serde::{Deserialize, Serialize};

use super::cipher::Seal;
use super::limits::at_most;
use super::packed::{decode, decompress};
use super::{Build, DELTAS_MAX, FormatError, UNPACKED_MAX, ensure};

/// Takes the place of an index's first byte.
const SEALED: u8 = 3;

/// The same, if [`NewParts`] follow.
const SEALED_WITH_NEW_PARTS: u8 = 4;

/// Each [`Preload::new_parts`].
#[derive(Deserialize)]
struct NewParts(
    #[serde(deserialize_with = "at_most::<{ DELTAS_MAX + 1 }, _, _>")] Vec<BTreeSet<u8>>,
);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub(crate) product: String,
    pub(crate) version: String,
    pub(crate) number: u64,
    pub(crate) piece_len: u32,
    pub(crate) salt: Salt,
    /// The [hash](Self::hash_of_part) of each part's name.
    #[serde(deserialize_with = "at_most::<{ u8::MAX as usize }, _, _>")]
    pub(crate) parts: Vec<Digest>,
    /// One for each payload.
    #[serde(deserialize_with = "at_most::<{ DELTAS_MAX + 1 }, _, _>")]
    pub(crate) preloads: Vec<Preload>,
}

/// What the players of one old build fetch.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Preload {
    /// Any one of these names that build: its release's id, or one of its [`Prints`].
    pub(crate) from: Vec<Digest>,
    /// For the files in no part, and then for each part.
    #[serde(deserialize_with = "at_most::<{ u8::MAX as usize + 1 }, _, _>")]
    pub(crate) needs: Vec<Need>,
    /// The parts that have none of that build's paths, and so are none of its parts under another name. They are
    /// given only if the release lacks one of the last one's names.
    #[serde(skip)]
    pub(crate) new_parts: BTreeSet<u8>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Need {
    pub(crate) generations: BTreeSet<u32>,
    /// The size of the files that change. It is rounded up, or it would tell which those are.
    pub(crate) changed_mib: u32,
}

/// What a player has.
#[derive(Default)]
pub(crate) struct Holding {
    /// What [`Preload::from`] may call its build, the best first.
    pub(crate) names: Vec<Digest>,
    /// The parts of that build that it lacks.
    pub(crate) absent: BTreeSet<u8>,
}

/// Names a build without listing it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Prints {
    pub(crate) piece_len: u32,
    /// Of its files' paths and hashes.
    pub(crate) contents: Digest,
    /// Of their paths and lengths, for whoever has hashed them in pieces of another length.
    pub(crate) shape: Digest,
}

/// What a sealed release's manifest has in place of an index.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub(crate) outline: Outline,
    seal: Seal,
    index: Vec<u8>,
}

impl Sealed {
    pub(crate) fn to_bytes(outline: Outline, mut index: Vec<u8>, key: &UnlockKey) -> Vec<u8> {
        let seal = Seal::close(&key.0, &mut index);
        let new_parts = Vec::from_iter(outline.preloads.iter().map(|it| it.new_parts.clone()));
        let sealed = Self { outline, seal, index };
        let bytes = match new_parts.iter().all(BTreeSet::is_empty) {
            true => postcard::to_stdvec(&(SEALED, sealed)),
            false => postcard::to_stdvec(&(SEALED_WITH_NEW_PARTS, sealed, new_parts)),
        };
        zstd::bulk::compress(&bytes.expect("it is plain data"), 3).expect("it is all in memory")
    }

    /// `None` for an index that is not sealed.
    pub(crate) fn from_bytes(bytes: &[u8], layout: &Layout) -> Result<Option<Self>, FormatError> {
        let sealed = match decompress(bytes, 1)?[..] {
            [SEALED] => decode::<(u8, Self)>(&decompress(bytes, UNPACKED_MAX)?)?.1,
            [SEALED_WITH_NEW_PARTS] => {
                let (_, mut sealed, NewParts(all)): (u8, Self, _) =
                    decode(&decompress(bytes, UNPACKED_MAX)?)?;
                sealed
                    .outline
                    .preloads
                    .iter_mut()
                    .zip(all)
                    .for_each(|(it, new)| it.new_parts = new);
                sealed
            }
            _ => return Ok(None),
        };
        let Outline { parts, preloads, .. } = &sealed.outline;
        let is_inside = |it: &Need| it.generations.last() < Some(&layout.generations());
        let fits =
            |it: &Preload| it.needs.len() == parts.len() + 1 && it.needs.iter().all(is_inside);
        let is_sound = layout.has_objects() && !preloads.is_empty() && preloads.iter().all(fits);
        ensure(is_sound, "its pre-loads do not fit its objects").map(|()| Some(sealed))
    }

    /// The index's bytes, if this is the key.
    pub(crate) fn open(&self, key: &UnlockKey) -> Option<Vec<u8>> {
        let mut index = self.index.clone();
        self.seal.open(&key.0, &mut index).then_some(index)
    }
}

impl Outline {
    pub(crate) fn hash_of_part(salt: &Salt, name: &str) -> Digest {
        Digest::of(&[salt, name.as_bytes()].concat())
    }

    /// Those of the payloads for that player's build. One that is not listed needs the whole release.
    fn places_for(&self, Holding { names, .. }: &Holding) -> Vec<usize> {
        let named = |name| {
            Vec::from_iter(
                (1..self.preloads.len()).filter(|&it| self.preloads[it].from.contains(name)),
            )
        };
        names.iter().map(named).find(|it| !it.is_empty()).unwrap_or(vec![0])
    }

    /// See [`Preload::new_parts`].
    pub(crate) fn parts_new_to(&self, holding: &Holding) -> BTreeSet<u8> {
        self.preloads[self.places_for(holding)[0]].new_parts.clone()
    }

    /// The payload's place, and all that these parts need.
    pub(crate) fn need(&self, holding: &Holding, parts: &BTreeSet<u8>) -> (usize, Need) {
        let (places, absent) = (self.places_for(holding), &holding.absent);
        let mut all = Need::default();
        for part in [0].iter().chain(parts).map(|&part| usize::from(part)) {
            let whole = absent.contains(&(part as u8)).then_some(&0);
            let needs =
                || places.iter().chain(whole).map(|&place| &self.preloads[place].needs[part]);
            all.generations.extend(needs().flat_map(|it| &it.generations));
            let changed = needs().map(|it| it.changed_mib).max();
            all.changed_mib = all.changed_mib.saturating_add(changed.unwrap_or(0));
        }
        (places[0], all)
    }
}

impl Prints {
    pub(crate) fn of(build: &Build) -> Self {
        let files = || build.entries().iter().filter(|it| it.size() > 0);
        let contents = hash_of_list(files().map(|it| (&it.path, it.hashes())));
        let shape = Self::shape(files().map(|it| (&it.path, it.size())));
        Self { piece_len: build.piece_len(), contents, shape }
    }

    /// Of the files that are not empty, in the order of their paths.
    pub(crate) fn shape<'a>(files: impl Iterator<Item = (&'a String, u64)>) -> Digest {
        hash_of_list(files)
    }
}

fn hash_of_list(items: impl Iterator<Item: Serialize>) -> Digest {
    Digest::of(&postcard::to_stdvec(&Vec::from_iter(items)).expect("it is plain data"))
}
