//! A game whose ledger lives in a named store: a folder or a bucket that `patchswarm.toml` names.
//!
//! | file in the store | what it is |
//! | --- | --- |
//! | `ledger` | the authority, changed only by compare-and-swap |
//! | `NAME.channel`, `objects.statement` | copies of the ledger, for players and servers |
//! | `releases/ID/release.manifest` | a release, with a copy beside it once it is amended or withdrawn |
//! | `objects/PUSH/HH/HASH` | the objects that one push has brought |

mod bases;
mod end;
mod init;
mod list;
mod objects;
mod outage;
mod promote;
mod prune;
mod push;
mod rollback;
mod room;
mod sealed;
mod selected;
mod turns;
mod ways_back;

use patchswarm_trust::{ChannelFile, KeptRelease, PatchId};

pub use self::bases::BaseChoice;
pub use self::end::end_channel;
pub(crate) use self::init::repair;
pub use self::init::{Init, Initialised, init};
pub use self::list::{ListedChannel, ListedPush, ListedRelease, Listing};
pub(crate) use self::outage::{withdraw_at_the_origins, withdraw_by_name};
pub use self::promote::{Destination, Promoted, PromotionState, promote};
pub(crate) use self::promote::{Promoting, hand_over};
pub use self::prune::{Prune, Pruned, prune};
pub use self::push::{Push, Pushed, push};
pub use self::rollback::{Rollback, RolledBack, rollback};
pub(crate) use self::sealed::unlock_key;
pub(crate) use self::selected::Selected;
pub use crate::error::NamedError;
pub use crate::guard::Losses;
pub use crate::store::NamedStore;
use crate::store::in_lanes;

/// The shortest start of a release's id that names it.
const ID_PREFIX_MIN: usize = 8;

/// The name of a channel's file, and so of its entry in the ledger. `live` and `live.channel` both give the latter.
pub fn channel_file(channel: &str) -> Result<String, NamedError> {
    let name = channel_name(channel);
    let file = format!("{name}{}", ChannelFile::SUFFIX);
    let is_valid =
        !name.is_empty() && !name.starts_with('.') && ChannelFile::check_name(&file).is_ok();
    is_valid
        .then_some(file)
        .ok_or_else(|| NamedError::ChannelName(channel.chars().take(200).collect()))
}

/// What people call the channel that has this file.
pub fn channel_name(file: &str) -> &str {
    file.strip_suffix(ChannelFile::SUFFIX).unwrap_or(file)
}

/// Whether a text can be a product's or a version's name.
fn is_a_name(text: &str) -> bool {
    text.len() <= 255 && text.trim() == text && !text.contains(char::is_control)
}

/// The one release with this version's name, or else whose id begins so.
fn find_release<'a>(
    releases: impl Iterator<Item = (PatchId, KeptRelease<'a>)>,
    name: &str,
) -> Result<PatchId, NamedError> {
    let may_be_an_id = name.len() >= ID_PREFIX_MIN && name.bytes().all(|it| it.is_ascii_hexdigit());
    let (mut named, mut by_id) = (Vec::new(), Vec::new());
    for (patch, entry) in releases {
        if entry.version == name {
            named.push(patch);
        } else if may_be_an_id && patch.to_string().starts_with(name) {
            by_id.push(patch);
        }
    }
    match &(if named.is_empty() { by_id } else { named })[..] {
        [] => Err(NamedError::NoSuchRelease(name.into())),
        [patch] => Ok(*patch),
        several => {
            let ids = Vec::from_iter(several.iter().take(5).map(|it| format!("{it:.16}")));
            Err(NamedError::SeveralReleases { name: name.into(), ids: ids.join(", ") })
        }
    }
}
