//! The files, requests and threads behind [the protocol's statements](patchswarm_protocol::statements).
//! No rule about them lies here.

mod asker;
mod fetch;
mod lookups;

use std::path::{Path, PathBuf};

use patchswarm_protocol::statements::{Place, Why};
use patchswarm_trust::Channel;

pub use asker::Asker;
pub(crate) use asker::Question;
pub(crate) use fetch::{
    FIRST_TRIES, damage_at, fetch, fetch_channel, read, read_beside, with_suffix,
};
pub use fetch::{
    read_statements, read_with_servers, servers_location, statement_location, withdrawal_location,
};
pub(crate) use lookups::Lookups;

use crate::Report;
use crate::paths::as_url;

/// The place of the manifest that is at this path or URL.
pub(crate) fn place_of(manifest: &Path) -> Place {
    as_url(manifest).map_or_else(|| Place::File(manifest.into()), |url| Place::Site(url.into()))
}

/// Where the manifest lies, and the user's own mirrors.
pub(crate) fn places<'a>(
    manifests: impl Iterator<Item = &'a PathBuf>,
    mirrors: &[String],
) -> Vec<Place> {
    manifests.map(|it| place_of(it)).chain(mirrors.iter().cloned().map(Place::Mirror)).collect()
}

pub(crate) fn superseded(channel: Channel) -> Report {
    Report::Superseded { release: channel.live().patch, channel }
}

/// What the user is told while there is no yes.
pub(crate) fn unconfirmed(reason: Why) -> Report {
    let cause = match reason {
        Why::NoAnswer => "no origin or mirror answers",
        Why::NotCurrent => "no origin answers, and no mirror has the publisher's statement",
        Why::Cached => {
            "no origin answers, and a cache on the way gives only an old copy of the publisher's \
             statement"
        }
        Why::Damaged => "no origin answers, and a copy of the publisher's statement is damaged",
        Why::OriginUnsure => "an origin answers, but cannot tell yet",
        Why::NotServed => "an origin answers that it does not serve this release, or not yet",
        Why::StaleChannel => "an origin has another state of the channel, which has not come yet",
        Why::Expired => "the channel has expired, and no renewal of it has come",
        Why::Superseded => "the channel names another release",
    };
    let message = format!(
        "waiting to hear that this release has not been withdrawn: {cause}; the download is kept, \
         and the game is unchanged and can be played; still asking"
    );
    Report::Unconfirmed { reason, message }
}
