//! Which earlier releases a channel goes on listing.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use patchswarm_runtime::{Controls, Error, LoadedChannel};
use patchswarm_trust::{Listed, Manifest, Object, PatchId};
use patchswarm_update::Release;

use crate::screen::print;
use crate::standing::amended_in;
use crate::studio::channels_in;

/// How many releases stay listed whose manifests cannot be read.
const UNREAD_MAX: usize = 64;

/// How many stay listed that are withdrawn. A fix is usually made on the release that it mends.
const WITHDRAWN_MAX: usize = 8;

/// A channel's releases but for the one that is to be live, the latest first.
#[derive(Default)]
pub(super) struct Past(Vec<Entry>);

struct Entry {
    listed: Listed,
    /// `None` if it cannot be read from here.
    release: Option<Release>,
    is_withdrawn: bool,
}

impl Past {
    /// A withdrawal may so far lie only in the folder of the `keys`.
    pub(super) fn read(old: &LoadedChannel, live: PatchId, keys: &Path) -> Self {
        let entry = |listed: &Listed| {
            let release = match old.load(listed, &Controls::default()) {
                Err(error @ Error::Channel { .. }) => {
                    tracing::warn!(%error, "an earlier release has been overwritten, and is no longer listed");
                    return None;
                }
                loaded => loaded.ok().and_then(|it| Release::maybe_sealed(it, None).ok()),
            };
            let is_withdrawn = release.as_ref().map(Release::manifest).is_some_and(|it| {
                amended_in(keys, it).as_ref().unwrap_or(it).withdrawal().is_some()
            });
            Some(Entry { listed: listed.clone(), release, is_withdrawn })
        };
        let earlier = old.channel.grant().releases.iter().filter(|it| it.patch != live);
        Self(earlier.filter_map(entry).collect())
    }

    /// The last few that are not withdrawn, to be served, and their bases and those of the `live` one.
    /// Also the last few that are withdrawn, and the last of all, by which `withdraw` sees that another
    /// has been live.
    pub(super) fn still_listed(
        &self,
        live: &Release,
        served_max: usize,
        is_beside: &dyn Fn(&Object) -> bool,
    ) -> Vec<Listed> {
        let standing = self.0.iter().filter(|it| it.listed.is_served && !it.is_withdrawn);
        let fits = |it: &&Entry| {
            it.release.as_ref().is_none_or(|it| !has_other_origins(live.manifest(), it.manifest()))
        };
        let served = Vec::from_iter(standing.filter(fits).take(served_max));
        let users = Vec::from_iter(served.iter().flat_map(|it| &it.release));
        let mut kept = self.bases(live, &users, is_beside);
        let withdrawn = self.0.iter().filter(|it| it.is_withdrawn).take(WITHDRAWN_MAX);
        kept.extend(withdrawn.chain(self.0.first()).map(|it| it.listed.patch));
        let marked = self.0.iter().map(|Entry { listed, .. }| Listed {
            is_served: served.iter().any(|it| it.listed.patch == listed.patch),
            ..listed.clone()
        });
        marked.filter(|it| it.is_served || kept.contains(&it.patch)).collect()
    }

    /// Only those that the `live` release needs for their objects.
    pub(super) fn bases_of(
        &self,
        live: &Release,
        is_beside: &dyn Fn(&Object) -> bool,
    ) -> Vec<Listed> {
        let bases = self.bases(live, &[], is_beside);
        let listed = self.0.iter().map(|it| &it.listed).filter(|it| bases.contains(&it.patch));
        listed.map(|it| Listed { is_served: false, ..it.clone() }).collect()
    }

    /// Warns if an origin has been added, moved or given a new key by the last release, or by an amendment of it, and the `live` one,
    /// which has this `number`, lacks that.
    pub(super) fn warn_of_moved_origins(&self, live: &Manifest, number: u64) {
        let Some(last) = self.0.first().and_then(|it| it.release.as_ref()) else { return };
        let (is_a_step_back, last) = (number < last.index().number, last.manifest());
        for added in
            last.terms().origins.iter().skip(live.terms().origins.len()).filter(|_| is_a_step_back)
        {
            tracing::warn!(
                "this release lacks the origin at {}, so one of its own must be running",
                added.address
            );
        }
        for (index, ours) in live.terms().origins.iter().enumerate() {
            if last
                .terms()
                .origins
                .iter()
                .any(|it| it.address == ours.address && it.key != ours.key)
            {
                let instead = match is_a_step_back {
                    true => {
                        ". If that key was replaced for a leak, release this build again with the later --keys instead"
                    }
                    false => "",
                };
                tracing::warn!(
                    "the origin at {} has another key than in the last release, and cannot serve this one unless it runs with this release's origin-{index}.key{instead}",
                    ours.address
                );
            }
            if let Some(theirs) =
                last.terms().origins.iter().find(|it| it.key == ours.key && *it != ours)
                && (is_a_step_back || last.published_origins().contains(ours))
            {
                tracing::warn!(
                    "origin {index} was moved from {} to {}; unless it is back, give this release that --move-origin too",
                    ours.address,
                    theirs.address
                );
            }
        }
    }

    /// Says what is left to do if the `live` release has replaced or retired an origin.
    pub(super) fn print_what_new_keys_need(&self, live: &Release, channel: &Path) {
        let (number, live) = (live.index().number, live.manifest());
        let served = self.0.iter().filter(|it| it.listed.is_served);
        // After a step back, it is the later release that has the new keys.
        let earlier =
            served.filter(|it| it.release.as_ref().is_some_and(|it| it.index().number <= number));
        let read =
            earlier.filter_map(|it| Some((it.release.as_ref()?.manifest(), it.is_withdrawn)));
        let dropped = Vec::from_iter(read.filter(|(it, _)| has_other_origins(live, it)));
        for (earlier, _) in dropped.iter().filter(|(_, is_withdrawn)| !is_withdrawn) {
            if earlier.terms().origins.iter().any(|it| live.origin_index(&it.key).is_none()) {
                print(format_args!(
                    "to withdraw {:.16} if the origin's key that is no longer used has leaked",
                    earlier.id()
                ));
            }
        }
        let others = channels_in(&channel.with_file_name("")).into_iter().flatten();
        for other in others.filter(|it| it.channel.live().patch != live.id()) {
            if other
                .load(other.channel.live(), &Controls::default())
                .is_ok_and(|it| has_other_origins(live, &it) && is_for_the_same_servers(live, &it))
            {
                let name = &other.channel.grant().name;
                print(format_args!(
                    "to promote it on {name} too, since no server can serve both sets of origins"
                ));
            }
        }
    }

    /// The manifest of this one, if it is here and could be read.
    pub(super) fn manifest(&self, patch: PatchId) -> Option<&Manifest> {
        self.0.iter().find(|it| it.listed.patch == patch)?.release.as_ref().map(Release::manifest)
    }

    /// The first release to have had each object that is in use, since its folder may hold the only copy.
    /// An object that `is_beside` the channel needs none.
    fn bases(
        &self,
        live: &Release,
        served: &[&Release],
        is_beside: &dyn Fn(&Object) -> bool,
    ) -> BTreeSet<PatchId> {
        let mut first_in = BTreeMap::new();
        for release in self.0.iter().flat_map(|it| &it.release).chain([live]) {
            let own = (release.index().number, release.manifest().id());
            for object in release.manifest().objects() {
                first_in.entry(object.hash).and_modify(|it| *it = own.min(*it)).or_insert(own);
            }
        }
        let used = served.iter().chain([&live]).flat_map(|it| it.manifest().objects());
        let bases =
            used.filter(|it| !is_beside(it)).filter_map(|it| Some(first_in.get(&it.hash)?.1));
        // One that cannot be read from here may be a base all the same.
        let unread = self.0.iter().filter(|it| it.release.is_none()).take(UNREAD_MAX);
        bases.chain(unread.map(|it| it.listed.patch)).collect()
    }
}

/// Whether the `live` release has another key than the `earlier` one at some place in its list of origins.
/// No server can serve both, so the earlier would keep it out.
fn has_other_origins(live: &Manifest, earlier: &Manifest) -> bool {
    let mut pairs = live.published_origins().iter().zip(earlier.published_origins());
    pairs.any(|(ours, theirs)| ours.key != theirs.key)
}

/// Another channel in the same folder may have servers of its own.
fn is_for_the_same_servers(live: &Manifest, other: &Manifest) -> bool {
    let (ours, theirs) = (live.terms(), other.terms());
    ours.admission == theirs.admission
        || ours.origins.iter().any(|it| theirs.origins.iter().any(|at| at.address == it.address))
}
