//! What a new release costs, and what it takes away.

use std::collections::{BTreeMap, HashSet};

use patchswarm_trust::{Game, PatchId, PeerId};
use patchswarm_update::format::{Index, Kind};
use patchswarm_update::{Recipe, Release};
use serde::Serialize;

use super::sizing::culprits_at_once;

/// The figures of a new release. In JSON this is the event `released`.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "event", rename = "released")]
pub struct Summary {
    /// The release's id.
    pub patch: PatchId,
    /// The game's pin, which launchers and servers give as `--publisher`.
    pub publisher: PeerId,
    /// The key that has signed the release.
    pub key: PeerId,
    /// The manifest's path or URL.
    pub manifest: String,
    /// Which game this is.
    pub product: String,
    /// What players are told that the release is called.
    pub version: String,
    /// The order of releases.
    pub number: u64,
    /// The game's size, once it is installed.
    pub build_bytes: u64,
    /// What a new player fetches.
    pub whole_bytes: u64,
    /// The objects that the base lacks.
    pub new_bytes: u64,
    /// The objects that servers must have from the base.
    pub base_bytes: u64,
    /// What the players of each older build fetch.
    pub deltas: Vec<Delta>,
    /// The files that players of the last release and of the old builds will lose, largest first.
    pub drops: Vec<Dropped>,
    /// How many culprits at once, behind one line of 2 Mbit/s, the key interval leaves time to expel.
    pub culprits_at_once: u32,
}

/// The way from one older build.
#[derive(Clone, Debug, Serialize)]
pub struct Delta {
    /// That build's name.
    pub from: String,
    /// What its players fetch.
    pub bytes: u64,
}

/// A file that a release no longer has.
#[derive(Clone, Debug, Serialize)]
pub struct Dropped {
    /// Its path in the game.
    pub path: String,
    /// Its size.
    pub bytes: u64,
}

impl Summary {
    pub(crate) fn of(release: &Release, recipe: &Recipe, location: String) -> Self {
        let (manifest, index) = (release.manifest(), release.index());
        let of_base: HashSet<_> =
            recipe.base.iter().flat_map(|it| it.release.manifest().objects()).collect();
        let base_bytes =
            manifest.objects().filter(|it| of_base.contains(it)).map(|it| u64::from(it.len)).sum();
        let delta = |place: usize| Delta {
            from: index.payloads[place].name.clone(),
            bytes: release.chain_size(place),
        };
        Self {
            patch: manifest.id(),
            publisher: manifest.game().map_or(manifest.publisher(), Game::pin),
            key: manifest.publisher(),
            manifest: location,
            product: index.product.clone(),
            version: index.version.clone(),
            number: index.number,
            build_bytes: index.build.size(),
            whole_bytes: release.chain_size(0),
            new_bytes: manifest.layout().size() - base_bytes,
            base_bytes,
            deltas: (1..index.payloads.len()).map(delta).collect(),
            drops: drops(index, recipe),
            culprits_at_once: culprits_at_once(manifest.terms().key_interval),
        }
    }
}

fn drops(index: &Index, recipe: &Recipe) -> Vec<Dropped> {
    let builds =
        index.direct_deltas().map(|it| &it.from).chain(recipe.predecessors().map(|it| &it.build));
    let is_file = |kind: &Kind| *kind != Kind::Folder;
    let stays = |path| index.build.find(path).is_some_and(|it| is_file(&it.kind));
    let lost =
        builds.flat_map(|it| it.entries()).filter(|it| is_file(&it.kind) && !stays(&it.path));
    let lost = BTreeMap::from_iter(lost.map(|it| (&*it.path, it.size())));
    let mut lost =
        Vec::from_iter(lost.into_iter().map(|(path, bytes)| Dropped { path: path.into(), bytes }));
    lost.sort_by_key(|it| std::cmp::Reverse(it.bytes));
    lost
}
