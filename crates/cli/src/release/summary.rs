//! What `release` tells the studio, in lines or as JSON.

use std::collections::{BTreeMap, HashSet};

use indicatif::HumanBytes;
use patchswarm_trust::{PatchId, PeerId};
use patchswarm_update::format::{Index, Kind};
use patchswarm_update::{Recipe, Release};
use serde::Serialize;

use crate::failure::Failure;
use crate::publish::Launch;
use crate::screen::answer;

/// How many of the files that a release drops are named to a person.
const DROPS_SHOWN: usize = 20;

#[derive(Serialize)]
#[serde(tag = "event", rename = "released")]
pub(super) struct Summary<'a> {
    patch: PatchId,
    publisher: PeerId,
    manifest: String,
    product: &'a str,
    version: &'a str,
    number: u64,
    /// Once it is installed.
    build_bytes: u64,
    /// What a new player fetches.
    whole_bytes: u64,
    /// The objects in the public folder, which the base lacks.
    new_bytes: u64,
    /// The objects that servers must have from the base.
    base_bytes: u64,
    deltas: Vec<Delta<'a>>,
    /// The files that players of the last release and of the old builds will lose, largest first.
    drops: Vec<Dropped<'a>>,
}

#[derive(Serialize)]
struct Delta<'a> {
    from: &'a str,
    bytes: u64,
}

#[derive(Serialize)]
struct Dropped<'a> {
    path: &'a str,
    bytes: u64,
}

impl<'a> Summary<'a> {
    pub(super) fn of(release: &'a Release, recipe: &'a Recipe, launch: &Launch) -> Self {
        let (manifest, index) = (release.manifest(), release.index());
        let of_base: HashSet<_> =
            recipe.base.iter().flat_map(|it| it.release.manifest().objects()).collect();
        let base_bytes =
            manifest.objects().filter(|it| of_base.contains(it)).map(|it| u64::from(it.len)).sum();
        let delta = |place: usize| Delta {
            from: &index.payloads[place].name,
            bytes: release.chain_size(place),
        };
        Self {
            patch: manifest.id(),
            publisher: manifest.publisher(),
            manifest: launch.manifest_path.display().to_string(),
            product: &index.product,
            version: &index.version,
            number: index.number,
            build_bytes: index.build.size(),
            whole_bytes: release.chain_size(0),
            new_bytes: manifest.layout().size() - base_bytes,
            base_bytes,
            deltas: (1..index.payloads.len()).map(delta).collect(),
            drops: drops(index, recipe),
        }
    }

    pub(super) fn print_json(&self) -> Result<(), Failure> {
        answer(format_args!("{}", serde_json::json!(self)))
    }

    pub(super) fn print(&self) -> Result<(), Failure> {
        let Self { patch, version, .. } = self;
        answer(format_args!("release    {patch} ({version}, {})", HumanBytes(self.build_bytes)))?;
        answer(format_args!("whole      {}", HumanBytes(self.whole_bytes)))?;
        for Delta { from, bytes } in &self.deltas {
            answer(format_args!("delta      {} from {from}", HumanBytes(*bytes)))?;
        }
        if self.base_bytes > 0 {
            answer(format_args!("new        {}", HumanBytes(self.new_bytes)))?;
            answer(format_args!(
                "base       {} more are in the base, so copy this public folder over the base's, or \
                 use `promote --copy`",
                HumanBytes(self.base_bytes)
            ))?;
        }
        let (named, rest) = self.drops.split_at(self.drops.len().min(DROPS_SHOWN));
        for Dropped { path, bytes } in named {
            answer(format_args!("drops      {path} ({})", HumanBytes(*bytes)))?;
        }
        match (rest.len(), HumanBytes(rest.iter().map(|it| it.bytes).sum())) {
            (0, _) => Ok(()),
            (count, size) => answer(format_args!("drops      and {count} more ({size})")),
        }
    }
}

fn drops<'a>(index: &'a Index, recipe: &'a Recipe) -> Vec<Dropped<'a>> {
    let builds =
        index.direct_deltas().map(|it| &it.from).chain(recipe.predecessors().map(|it| &it.build));
    let is_file = |kind: &Kind| *kind != Kind::Folder;
    let stays = |path| index.build.find(path).is_some_and(|it| is_file(&it.kind));
    let lost =
        builds.flat_map(|it| it.entries()).filter(|it| is_file(&it.kind) && !stays(&it.path));
    let lost = BTreeMap::from_iter(lost.map(|it| (&*it.path, it.size())));
    let mut lost = Vec::from_iter(lost.into_iter().map(|(path, bytes)| Dropped { path, bytes }));
    lost.sort_by_key(|it| std::cmp::Reverse(it.bytes));
    lost
}
