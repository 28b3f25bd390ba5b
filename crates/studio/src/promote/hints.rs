//! A channel's hints: where its releases lie, and the earlier ones whose folders hold their objects.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use patchswarm_runtime::is_url;
use patchswarm_trust::{ChannelState, Draft, Hint, Manifest, Object, PatchId, Terms, WebUrl};
use patchswarm_update::Release;

use crate::given::Channel;
use crate::paths::{folder_of, path_from};
use crate::{Error, roster, site};

/// How many releases keep their hints though their manifests cannot be read. Any of them may be a base.
const UNREAD_MAX: usize = 64;

/// How many of the releases that were live before keep theirs, for `--release`. A fix is usually made on one.
const FORMER_MAX: usize = 8;

/// A channel's releases but for the one that is to be live, the latest first.
#[derive(Default)]
pub(super) struct Past(pub(super) Vec<Entry>);

pub(super) struct Entry {
    hint: Hint,
    /// `None` if the manifest cannot be read from here.
    pub(super) release: Option<Release>,
    /// The release's terms under its amendments.
    pub(super) terms: Option<Terms>,
    pub(super) was_served: bool,
    pub(super) is_withdrawn: bool,
}

impl Past {
    pub(super) fn read(
        file: Option<&Channel>,
        state: Option<&ChannelState>,
        draft: &Draft,
        live: PatchId,
    ) -> Self {
        let Some(file) = file else { return Self::default() };
        let served = Vec::from_iter(state.iter().flat_map(|it| it.served()));
        let mut seen = BTreeSet::from([live]);
        let listed = served.iter().copied().chain(file.hints.iter().map(|it| it.patch));
        let entry = |patch: PatchId| {
            let release = match file.release(patch) {
                Err(error @ Error::Runtime(patchswarm_runtime::Error::OtherRelease(_))) => {
                    tracing::warn!(%error, "an earlier release has been overwritten, and is no longer listed");
                    return None;
                }
                read => read.ok().and_then(|it| Release::maybe_sealed(it.manifest, None).ok()),
            };
            Some(Entry {
                hint: Hint { patch, location: Hint::locate(&file.hints, patch) },
                terms: release.as_ref().map(|it| roster::terms_of(draft, it.manifest())),
                release,
                was_served: served.contains(&patch),
                is_withdrawn: draft.withdrawal(patch).is_some(),
            })
        };
        Self(listed.filter(|it| seen.insert(*it)).filter_map(entry).collect())
    }

    /// Whether an earlier release still has a place, and has the origins' keys of the `live` one.
    pub(super) fn can_be_served_with(&self, earlier: PatchId, live: &Manifest) -> bool {
        let entry = self.0.iter().find(|it| it.hint.patch == earlier);
        entry.is_some_and(|it| {
            it.release.as_ref().is_none_or(|it| !has_other_origins(live, it.manifest()))
        })
    }

    /// The hints that the `channel` still needs in its new `state`, the served releases' first.
    pub(super) fn still_listed(
        &self,
        live: &Release,
        state: &ChannelState,
        channel: &Path,
    ) -> Vec<Hint> {
        let (served, rest): (Vec<_>, Vec<_>) =
            self.0.iter().partition(|it| state.serves(it.hint.patch));
        let users = Vec::from_iter(served.iter().flat_map(|it| &it.release));
        let bases = self.bases(live, &users, channel);
        let is_needed = |it: &&Entry| {
            let is_recent = state.former().take(FORMER_MAX).any(|patch| patch == it.hint.patch);
            let is_elsewhere = it.hint.location != Hint::default_location(it.hint.patch);
            bases.contains(&it.hint.patch) || (is_recent && is_elsewhere)
        };
        served
            .into_iter()
            .chain(rest.into_iter().filter(is_needed))
            .map(|it| it.hint.clone())
            .collect()
    }

    /// Adds to the `hints` of `channel` the bases of the `live` release that this past, which is `source`'s, has.
    pub(super) fn add_bases(
        &self,
        hints: &mut Vec<Hint>,
        live: &Release,
        source: &Channel,
        channel: &Path,
    ) -> Result<(), Error> {
        let bases = self.bases(live, &[], channel);
        for patch in self.0.iter().map(|it| it.hint.patch).filter(|it| bases.contains(it)) {
            let location = source.location_of(patch);
            if hints.iter().any(|it| it.patch == patch)
                || !(is_url(&location) || patchswarm_runtime::files::exists(&location)?)
            {
                continue;
            }
            match hint_for(&location, channel, None) {
                Err(Error::SecretInLocation) => tracing::warn!(
                    "the base {patch:.16} is not listed, since its URL has a login or a query; promote it first, with --url"
                ),
                location => hints.push(Hint { patch, location: location? }),
            }
        }
        Ok(())
    }

    /// A release's manifest, if it is in this past and could be read.
    pub(super) fn manifest(&self, patch: PatchId) -> Option<&Manifest> {
        self.0.iter().find(|it| it.hint.patch == patch)?.release.as_ref().map(Release::manifest)
    }

    /// The first release to have had each object that is in use, since its folder may hold the only copy. An object
    /// that lies beside the `channel` needs none.
    fn bases(&self, live: &Release, served: &[&Release], channel: &Path) -> BTreeSet<PatchId> {
        let mut first_in = BTreeMap::new();
        for release in self.0.iter().flat_map(|it| &it.release).chain([live]) {
            let own = (release.index().number, release.manifest().id());
            for object in release.manifest().objects() {
                first_in.entry(object.hash).and_modify(|it| *it = own.min(*it)).or_insert(own);
            }
        }
        let beside = channel.with_file_name(Release::OBJECTS);
        let used = served.iter().chain([&live]).flat_map(|it| it.manifest().objects());
        let elsewhere = used.filter(|it: &Object| !site::has(&beside, it));
        let unread = self.0.iter().filter(|it| it.release.is_none()).take(UNREAD_MAX);
        let bases = elsewhere.filter_map(|it| Some(first_in.get(&it.hash)?.1));
        bases.chain(unread.map(|it| it.hint.patch)).collect()
    }
}

/// The hint by which `channel` leads to a manifest. Everyone can read a channel, so a URL that may hold a secret gets
/// into it only by `--url`, or if the `old` file has it already.
pub(super) fn hint_for(
    manifest: &Path,
    channel: &Path,
    old: Option<&Channel>,
) -> Result<String, Error> {
    let hint = match is_url(manifest) {
        true => manifest.to_str().map(String::from),
        false => path_from(&folder_of(channel), manifest)?,
    };
    let hint = hint.ok_or_else(|| Error::NoPathFromChannel(manifest.into()))?;
    if may_hold_a_secret(&hint) && old.iter().flat_map(|it| &it.hints).all(|it| it.location != hint)
    {
        return Err(Error::SecretInLocation);
    } else if hint.starts_with("../") {
        tracing::warn!(
            "the release lies outside the channel's folder; lay them out in the same way on the web server, or \
             give --url"
        );
    }
    Ok(hint)
}

pub(super) fn may_hold_a_secret(location: &str) -> bool {
    WebUrl::parse(location).is_ok_and(|it| it.has_login_or_query())
}

/// Whether two releases have different keys at some place in their lists of origins. No server can serve both.
pub(crate) fn has_other_origins(live: &Manifest, earlier: &Manifest) -> bool {
    let mut pairs = live.published_origins().iter().zip(earlier.published_origins());
    pairs.any(|(ours, theirs)| ours.key != theirs.key)
}
