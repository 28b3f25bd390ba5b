//! A game's handovers, noted beside the publisher's key, so that they outlast the site.
//!
//! A note is a copy of a channel that has them, and so is signed. There is one for each of its keys.

use std::path::Path;

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, Readers};
use patchswarm_trust::{Channel, Digest, PeerId};

use crate::studio::folders_around;

/// The noted channels of this game that the key in `file` has signed, or has handed over.
pub(crate) fn noted(product: &str, (key, file): (PeerId, &Path)) -> Result<Vec<Channel>, Error> {
    let (mut channels, mut damage) = (Vec::new(), None);
    for folder in folders_around(&file.with_file_name(""))? {
        match read(&folder.join(name(product, key))) {
            Err(error @ Error::Channel { .. }) => damage = Some(error),
            read => channels.extend(read?),
        }
    }
    channels.retain(|it| it.grant().product == product && it.has_key(key));
    damage.filter(|_| channels.is_empty()).map_or(Ok(channels), Err)
}

/// The key that signs this game now, if the notes say that the one in `file` has been handed over.
pub(crate) fn successor(
    product: &str,
    (key, file): (PeerId, &Path),
) -> Result<Option<PeerId>, Error> {
    let latest = noted(product, (key, file))?.into_iter().max_by_key(|it| it.handovers().count());
    Ok(latest.map(|it| it.publisher()).filter(|it| *it != key))
}

/// Notes those of this `channel` beside a key's `file`.
pub(crate) fn note(channel: &Channel, file: &Path) -> Result<(), Error> {
    for key in channel.lineage().keys().filter(|_| channel.handovers().next().is_some()) {
        let path = file.with_file_name(name(&channel.grant().product, key));
        let has_them = |it: Channel| {
            it.has_key(channel.publisher()) && it.handovers().count() >= channel.handovers().count()
        };
        if !read(&path).ok().flatten().is_some_and(has_them) {
            files::write_durably(path, &channel.to_bytes(), Readers::Anyone)?;
        }
    }
    Ok(())
}

fn read(path: &Path) -> Result<Option<Channel>, Error> {
    let bytes = files::is_file(path)?.then(|| files::read_small(path)).transpose()?;
    let channel = bytes.map(|it| Channel::from_bytes(&it)).transpose();
    channel.map_err(|reason| Error::Channel { path: path.into(), reason })
}

fn name(product: &str, key: PeerId) -> String {
    format!("{:.16}.handovers", Digest::of(format!("{key} {product}").as_bytes()))
}
