//! The files, requests and threads behind [the protocol's statements](patchswarm_protocol::statements).
//! No rule about them lies here.

mod asker;
mod fetch;
mod lookups;

use std::path::PathBuf;

use patchswarm_protocol::statements::{Place, Superseded, Why};

pub use asker::Asker;
pub(crate) use asker::Question;
pub use fetch::{
    NOTE, read_statements, read_with_servers, statement_location, withdrawal_location,
};
pub(crate) use fetch::{
    damage_at, damage_to, fetch, fetch_ledger, place_of, read_beside, read_file, with_suffix,
};
pub(crate) use lookups::Lookups;

use crate::Report;

/// Where the manifest lies, and the user's own mirrors.
pub(crate) fn places<'a>(
    manifests: impl Iterator<Item = &'a PathBuf>,
    mirrors: &[String],
) -> Vec<Place> {
    manifests.map(|it| place_of(it)).chain(mirrors.iter().cloned().map(Place::Mirror)).collect()
}

pub(crate) fn superseded(Superseded { release, channel, manifest }: Superseded) -> Report {
    Report::Superseded { release, channel, manifest: manifest.into() }
}

/// What the user is told while there is no confirmation.
pub(crate) fn unconfirmed(
    reason: Why,
    manifest: &patchswarm_trust::Manifest,
    has_met_another_version: bool,
) -> Report {
    let has_no_origins = manifest.terms().origins.is_empty();
    let cause = match reason {
        Why::NoAnswer if has_no_origins => "the game's store does not answer, or only a cache does",
        Why::Damaged if has_no_origins => "a copy of the publisher's statement is damaged",
        Why::NoAnswer | Why::Damaged if has_met_another_version => {
            "an origin speaks another version of the protocol, so this program or the publisher's \
             servers must be upgraded"
        }
        Why::NoAnswer => "no origin answers, nor any other server that may confirm it",
        Why::Damaged => "no origin answers, and a copy of the publisher's statement is damaged",
        Why::OriginUnsure => {
            "an origin answers, but cannot tell yet, as before it has read its store or the studio \
             has run `patchswarm vouch`"
        }
        Why::NotServed => "an origin answers that it does not serve this release, or not yet",
        Why::StaleChannel => {
            "the game's ledger may have changed, and its newest state cannot be had"
        }
        Why::Expired => "the channel has expired, and no renewal of it has come",
        Why::Superseded => "the channel names another release",
        Why::NoRelease => "the channel names no release until the studio's next promotion",
        Why::Revoked => "the studio has revoked a key that this release names",
    };
    let message = format!(
        "waiting to hear that this release has not been withdrawn: {cause}; the download is kept, \
         and the game is unchanged and can be played; still asking"
    );
    Report::Unconfirmed { reason, message }
}
