//! What a promotion leaves for the studio to do.

use std::fmt;
use std::path::Path;

use patchswarm_trust::{Manifest, PatchId};
use patchswarm_update::Release;

use super::hints::{Past, has_other_origins};
use crate::given::Channel;

/// A step that only the studio can take.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Advice {
    /// The game has its first renewal key.
    GiveRenewalKey,
    /// The game's earlier renewal keys no longer work.
    ReplaceRenewalKey,
    /// The channel's list of seeders has a retired key's signature.
    SignSeedersAgain,
    /// This earlier release names an origin's key that the live one has replaced.
    WithdrawIfLeaked(PatchId),
    /// The live release of this other channel has other origins' keys.
    PromoteThereToo(String),
}

impl fmt::Display for Advice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::GiveRenewalKey => {
                f.write_str("to give    that renewal key to the job that runs `renew`; no other renews this game")
            }
            Self::ReplaceRenewalKey => f.write_str(
                "to give    the new renewal key to the job that runs `renew`; the old one no longer works",
            ),
            Self::SignSeedersAgain => {
                f.write_str("to sign    the list of seeders again, with `list-seeders` and the new key")
            }
            Self::WithdrawIfLeaked(patch) => {
                write!(f, "to withdraw {patch:.16} if the origin's key that is no longer used has leaked")
            }
            Self::PromoteThereToo(name) => {
                write!(f, "to promote it on {name} too, since no server can serve both sets of origins")
            }
        }
    }
}

/// Compares the origins of the `live` release of the channel with this `name` with those of the releases before it,
/// and with those of the game's other `channels`.
pub(super) fn about_origins(
    live: &Release,
    past: &Past,
    channels: &[Channel],
    name: &str,
) -> Vec<Advice> {
    warn_of_moved_origins(live, past);
    let (number, manifest) = (live.index().number, live.manifest());
    let mut advice = Vec::new();
    let standing = past.0.iter().filter(|it| it.was_served && !it.is_withdrawn);
    // After a step back, it is the later release that has the new keys.
    for earlier in standing.flat_map(|it| &it.release).filter(|it| it.index().number <= number) {
        let mut origins = earlier.manifest().terms().origins.iter();
        if has_other_origins(manifest, earlier.manifest())
            && origins.any(|it| manifest.origin_index(&it.key).is_none())
        {
            advice.push(Advice::WithdrawIfLeaked(earlier.manifest().id()));
        }
    }
    for other in channels.iter().filter(|it| it.name != name) {
        let theirs = other
            .live()
            .ok()
            .filter(|it| *it != manifest.id())
            .and_then(|it| other.release(it).ok());
        let clashes = |it: &Manifest| {
            has_other_origins(manifest, it) && is_for_the_same_servers(manifest, it)
        };
        let again = Advice::PromoteThereToo(other.name.clone());
        if theirs.is_some_and(|it| clashes(&it.manifest)) && !advice.contains(&again) {
            advice.push(again);
        }
    }
    advice
}

/// Warns if the last release, or an amendment of it, has added an origin, moved one or given one a new key, and the
/// `live` release lacks that.
fn warn_of_moved_origins(live: &Release, past: &Past) {
    let Some((last, theirs)) =
        past.0.first().and_then(|it| it.release.as_ref().zip(it.terms.as_ref()))
    else {
        return;
    };
    let (is_a_step_back, ours) =
        (live.index().number < last.index().number, &live.manifest().terms().origins);
    for added in theirs.origins.iter().skip(ours.len()).filter(|_| is_a_step_back) {
        tracing::warn!(
            "this release lacks the origin at {}, so one of its own must be running",
            added.address
        );
    }
    for (index, origin) in ours.iter().enumerate() {
        if theirs.origins.iter().any(|it| it.address == origin.address && it.key != origin.key) {
            let instead = match is_a_step_back {
                true => {
                    ". If that key was replaced for a leak, release this build again with the later --keys instead"
                }
                false => "",
            };
            tracing::warn!(
                "the origin at {} has another key than in the last release, and cannot serve this one unless it \
                 runs with this release's origin-{index}.key{instead}",
                origin.address
            );
        }
        if let Some(moved) = theirs.origins.iter().find(|it| it.key == origin.key && *it != origin)
            && (is_a_step_back || last.manifest().published_origins().contains(origin))
        {
            tracing::warn!(
                "origin {index} was moved from {} to {}; unless it is back, give this release that --move-origin too",
                origin.address,
                moved.address
            );
        }
    }
}

/// Another channel may have servers of its own.
fn is_for_the_same_servers(live: &Manifest, other: &Manifest) -> bool {
    let (ours, theirs) = (live.terms(), other.terms());
    ours.admission == theirs.admission
        || ours.origins.iter().any(|it| theirs.origins.iter().any(|at| at.address == it.address))
}

/// Only the studio knows whether it uploads the channel's whole folder.
pub(super) fn warn_of_a_key_on_the_site(key: &Path, site: &Path) {
    if let (Ok(site), Ok(real)) = (site.canonicalize(), key.canonicalize())
        && real.starts_with(site)
    {
        tracing::warn!(
            "{} lies inside the channel's folder, so uploading or serving all of that would give it away; keep \
             each --out outside the site",
            key.display()
        );
    }
}
