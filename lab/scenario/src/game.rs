//! The game that a launch of an update ships, and its older versions, computed from the seed.

use std::collections::BTreeMap;

use crate::{Patch, Plan, Release};

/// Not a power of two, so that one asset more or less shifts every later piece of its file.
const ASSET_LEN: u64 = 50_000;

/// A quarter of the assets lie in this many small files, and the rest in one pak.
const MAPS: u64 = 8;

/// Files' hashes, by their paths.
pub type Hashes = BTreeMap<String, [u8; 32]>;

/// What a player has in the game's folder besides the game, and must never lose.
pub const SAVE: (&str, &[u8]) = ("save", b"the player's own");

impl Plan {
    /// Whether the launch is of a release, which players fetch with `update`.
    pub fn is_update(&self) -> bool {
        self.peers.iter().any(|peer| peer.changed_percent.is_some())
    }

    /// Whether real players run `update`, and so install a game and not one file.
    pub fn has_installs(&self) -> bool {
        self.channel || self.is_update()
    }

    /// Each older version that some player has, as the share of the game that has changed since.
    pub fn older_versions(&self) -> Vec<f64> {
        let mut versions: Vec<f64> =
            self.peers.iter().filter_map(|it| it.changed_percent).collect();
        versions.sort_by(f64::total_cmp);
        versions.dedup();
        versions
    }

    /// The version since which this much has changed, so 0 is the new one. Half of the changed
    /// assets were different in it, and it lacks the other half.
    ///
    /// It comes as bytes to append to each path in turn. A harness that held it all would pass its
    /// own peak of memory on to every process that it starts.
    pub fn build(&self, changed_percent: f64) -> impl Iterator<Item = (String, Vec<u8>)> {
        let (new, old) = (self.patch(), Patch::new(!self.seed, self.patch_bytes));
        let assets = self.patch_bytes.div_ceil(ASSET_LEN);
        let asset = move |number: u64| {
            let lot = blake3::hash(&[self.seed.to_le_bytes(), number.to_le_bytes()].concat());
            let [high, low, is_added, ..] = *lot.as_bytes();
            let percentile = f64::from(u16::from_be_bytes([high, low])) / 655.36;
            let source = match (percentile < changed_percent, is_added % 2 == 0) {
                (false, _) => &new,
                (true, false) => &old,
                (true, true) => return None,
            };
            let path = match number * 4 * MAPS / assets {
                map @ ..MAPS => format!("map-{map}"),
                _ => "data.pak".into(),
            };
            let mut bytes = vec![0; ASSET_LEN.min(self.patch_bytes - number * ASSET_LEN) as usize];
            source.fill(number * ASSET_LEN, &mut bytes);
            Some((path, bytes))
        };
        let dropped = ("dropped".into(), b"only older versions have this".into());
        (0..assets).filter_map(asset).chain((changed_percent > 0.0).then_some(dropped))
    }

    /// The files of a release, likewise. Half of a hotfix's bytes replace a stretch of its base's
    /// assets, and the rest are a new file.
    pub fn build_of(&self, release: Release) -> Box<dyn Iterator<Item = (String, Vec<u8>)> + '_> {
        let Some(base) = self.base_of(release) else { return Box::new(self.build(0.0)) };
        let len = self.hotfix_bytes(release);
        let seed = self.seed.wrapping_add(release as u64);
        let own = move |asset: u64, len: u64| {
            let mut bytes = vec![0; len as usize];
            Patch::new(!seed, u64::MAX).fill(asset * ASSET_LEN, &mut bytes);
            bytes
        };
        let (replaced, first) = (len / 2 / ASSET_LEN, self.patch_bytes / 2 / ASSET_LEN);
        let replace = move |(number, (path, bytes)): (u64, (String, Vec<u8>))| match number
            .checked_sub(first)
            .filter(|&it| it < replaced)
        {
            Some(asset) => (path, own(asset, bytes.len() as u64)),
            None => (path, bytes),
        };
        let add = move |asset: u64| {
            (format!("hotfix-{release}.pak"), own(asset, ASSET_LEN.min(len - asset * ASSET_LEN)))
        };
        let added = (replaced..len.div_ceil(ASSET_LEN)).map(add);
        Box::new((0..).zip(self.build_of(base)).map(replace).chain(added))
    }

    /// The [`hash_of_folder`] of an install that has this release, and still has its save.
    pub fn hash_of_install(&self, release: Release) -> [u8; 32] {
        let mut files = hashes(self.build_of(release));
        files.insert(SAVE.0.into(), blake3::hash(SAVE.1).into());
        hash_of_folder(&files)
    }
}

/// The hash of each of a build's files.
pub fn hashes(build: impl Iterator<Item = (String, Vec<u8>)>) -> Hashes {
    let mut hashers = BTreeMap::<String, blake3::Hasher>::new();
    for (path, bytes) in build {
        hashers.entry(path).or_default().update(&bytes);
    }
    hashers.into_iter().map(|(path, hasher)| (path, hasher.finalize().into())).collect()
}

/// One hash for all of a folder's files.
pub fn hash_of_folder(files: &Hashes) -> [u8; 32] {
    blake3::hash(format!("{files:?}").as_bytes()).into()
}
