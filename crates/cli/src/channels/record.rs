//! What `promote` has last signed into each channel's file, noted beside the publisher's key.
//!
//! A signature does not tell the studio's latest word from an old copy, or from a thief's. This does.

use std::path::{Path, PathBuf};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, Readers};
use patchswarm_trust::{Channel, ChannelGrant, Digest, Listed, PeerId};

use crate::studio::{folders_around, note_in, real_path};

/// What the studio's own folders know of one channel's file.
pub(super) struct Record {
    latest: Option<Note>,
}

/// Its first line has the publisher's keys, and then the fields that have a name. The serial and the releases follow.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Note {
    serial: u64,
    releases: Vec<String>,
    keys: Vec<PeerId>,
    /// Earlier programs noted neither of these.
    id: Option<String>,
    renewer: Option<PeerId>,
}

impl Note {
    fn parse(text: &str) -> Option<Self> {
        let mut lines = text.lines();
        let words = Vec::from_iter(lines.next()?.split(' '));
        let field = |name| words.iter().find_map(|it| it.strip_prefix(name));
        Some(Self {
            serial: lines.next()?.parse().ok()?,
            releases: lines.map(String::from).collect(),
            keys: words.iter().filter_map(|it| it.parse().ok()).collect(),
            id: field("id=").map(String::from),
            renewer: field("renewer=").and_then(|it| it.parse().ok()),
        })
    }

    /// A job may stage several channels at one place.
    fn is_of_another_than(&self, channel: &Channel) -> bool {
        self.id.as_ref().is_some_and(|it| *it != id(channel))
    }
}

impl Record {
    /// For the file at `path`, as long as this `signer` or a later key has signed it. Looks around each of these
    /// `keys`, but not in the site, to which others may be able to write.
    pub(super) fn of(
        (path, product, signer): (&Path, &str, PeerId),
        keys: &[&Path],
    ) -> Result<Self, Error> {
        let (file, mut folders, mut latest) = (real(path)?, Vec::new(), None);
        for key in keys {
            for (at, folder) in folders_around(&key.with_file_name(""))?.into_iter().enumerate() {
                if at == 0 || !file.starts_with(real(&folder)?) {
                    folders.push(folder);
                }
            }
        }
        for path in folders.iter().map(|it| it.join(name(&file, product))) {
            // A new key counts afresh, so what only an earlier one has signed says nothing of its channel.
            latest =
                latest.max(Note::parse(&note_in(&path)?).filter(|it| it.keys.contains(&signer)));
        }
        Ok(Self { latest })
    }

    /// The `channel` has been written at `path`. Without the note, later commands ask for more.
    pub(super) fn note(path: &Path, channel: &Channel, key: &Path) {
        let ChannelGrant { product, serial, renewer, .. } = channel.grant();
        let note = real(path).map(|it| key.with_file_name(name(&it, product)));
        let keys = Vec::from_iter(channel.lineage().keys().map(|it| it.to_string())).join(" ");
        let (id, releases) = (id(channel), releases(channel).join("\n"));
        let text = format!("{keys} id={id} renewer={renewer}\n{serial}\n{releases}\n");
        if let Err(error) =
            note.and_then(|it| files::write_durably(it, text.as_bytes(), Readers::Anyone))
        {
            tracing::info!(%error, "the promotion is not noted beside the key");
        }
    }

    pub(super) fn is_the_latest(&self, channel: &Channel) -> bool {
        self.latest.as_ref().is_some_and(|it| it.serial == channel.grant().serial)
            && self.is_the_studios(channel)
    }

    pub(super) fn has_a_later_than(&self, channel: &Channel) -> bool {
        self.latest.as_ref().is_some_and(|it| it.serial > channel.grant().serial)
    }

    /// That one may have taken this one's place, or be another site's.
    pub(super) fn has_another_than(&self, channel: &Channel) -> bool {
        self.latest.as_ref().is_some_and(|it| it.is_of_another_than(channel))
    }

    pub(super) fn has_replaced_the_release_of(&self, channel: &Channel) -> bool {
        let live = self.latest.as_ref().and_then(|it| it.releases.first());
        self.has_a_later_than(channel)
            && !self.has_another_than(channel)
            && live.is_some_and(|it| !it.starts_with(&channel.live().patch.to_string()))
    }

    /// Whether the studio itself has chosen what this channel lists. Without a note, even its own release may
    /// be a thief's choice.
    pub(super) fn is_the_studios(&self, channel: &Channel) -> bool {
        self.latest.as_ref().is_some_and(|it| it.releases == releases(channel))
    }

    /// The lowest serial that follows what this `signer` has signed there, though that file may be lost.
    pub(super) fn next_serial(&self, signer: PeerId) -> u64 {
        let own = self.latest.as_ref().filter(|it| it.keys.last() == Some(&signer));
        own.map_or(0, |it| it.serial.saturating_add(1))
    }

    /// The publisher's key and the renewal key that the file last had, if it is lost or this `old` one is stale.
    pub(super) fn keys_since(&self, old: Option<&Channel>) -> Option<(PeerId, Option<PeerId>)> {
        let is_news = old.is_none_or(|it| self.has_a_later_than(it) && !self.has_another_than(it));
        let note = self.latest.as_ref().filter(|_| is_news)?;
        Some((*note.keys.last()?, note.renewer))
    }
}

/// A file that is not there yet has the place that it will have.
pub(super) fn real(path: &Path) -> Result<PathBuf, Error> {
    let real = match (real_path(path)?, path.file_name()) {
        (None, Some(name)) => real_path(&path.with_file_name("."))?.map(|it| it.join(name)),
        (real, _) => real,
    };
    Ok(real.unwrap_or_else(|| path.into()))
}

/// It goes by the file's [`real`] place, since a copy has the same id, and a thief can draw another.
/// A job may stage several games at one place.
fn name(file: &Path, product: &str) -> String {
    let parts = [file.as_os_str().as_encoded_bytes(), product.as_bytes()];
    format!("{:.16}.promoted", Digest::of(&parts.join(&0)))
}

fn id(channel: &Channel) -> String {
    format!("{:.16}", Digest::of(&channel.id()))
}

fn releases(channel: &Channel) -> Vec<String> {
    let line = |it: &Listed| format!("{} {} {}", it.patch, it.is_served, it.place);
    channel.grant().releases.iter().map(line).collect()
}
