//! What `promote` has last signed into each channel's file, noted beside the publisher's key.
//!
//! A signature does not tell the studio's latest word from an old copy, or from a thief's. This does.

use std::path::{Path, PathBuf};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, Readers};
use patchswarm_trust::{Channel, Digest, Listed};

use crate::studio::{folders_around, real_path};

/// What the studio's own folders know of one channel's file.
pub(super) struct Record {
    /// The serial and the releases in the latest note.
    latest: Option<(u64, Vec<String>)>,
}

impl Record {
    /// Looks around each of these `keys`, but not in the site, to which others may be able to write.
    pub(super) fn of((path, channel): (&Path, &Channel), keys: &[&Path]) -> Result<Self, Error> {
        let (file, mut folders, mut latest) = (real(path)?, Vec::new(), None);
        for key in keys {
            for (at, folder) in folders_around(&key.with_file_name(""))?.into_iter().enumerate() {
                if at == 0 || !file.starts_with(real(&folder)?) {
                    folders.push(folder);
                }
            }
        }
        for path in folders.iter().map(|it| it.join(name(&file, channel))) {
            if files::is_file(&path)? {
                let text = files::text(&files::read_small(&path)?);
                let mut lines = text.lines().map(String::from);
                let keys = lines.next().unwrap_or_default();
                // A new key counts afresh, so what only an earlier one has signed says nothing of its channel.
                let has_its_key = keys.contains(&channel.publisher().to_string());
                let serial = lines.next().filter(|_| has_its_key).and_then(|it| it.parse().ok());
                latest = latest.max(serial.map(|it| (it, Vec::from_iter(lines))));
            }
        }
        Ok(Self { latest })
    }

    /// The `channel` has been written at `path`. Without the note, later commands ask for more.
    pub(super) fn note(path: &Path, channel: &Channel, key: &Path) {
        let note = real(path).map(|it| key.with_file_name(name(&it, channel)));
        let keys = Vec::from_iter(channel.lineage().keys().map(|it| it.to_string())).join(" ");
        let text =
            format!("{keys}\n{}\n{}\n", channel.grant().serial, releases(channel).join("\n"));
        if let Err(error) =
            note.and_then(|it| files::write_durably(it, text.as_bytes(), Readers::Anyone))
        {
            tracing::info!(%error, "the promotion is not noted beside the key");
        }
    }

    pub(super) fn is_the_latest(&self, channel: &Channel) -> bool {
        self.latest == Some((channel.grant().serial, releases(channel)))
    }

    pub(super) fn has_a_later_than(&self, channel: &Channel) -> bool {
        self.latest.as_ref().is_some_and(|(serial, _)| *serial > channel.grant().serial)
    }

    pub(super) fn has_replaced_the_release_of(&self, channel: &Channel) -> bool {
        let live = self.latest.as_ref().and_then(|(_, noted)| noted.first());
        self.has_a_later_than(channel)
            && live.is_some_and(|it| !it.starts_with(&channel.live().patch.to_string()))
    }

    /// Whether the studio itself has chosen what this channel lists. Without a note, even its own release may
    /// be a thief's choice.
    pub(super) fn is_the_studios(&self, channel: &Channel) -> bool {
        self.latest.as_ref().is_some_and(|(_, noted)| *noted == releases(channel))
    }
}

pub(super) fn real(path: &Path) -> Result<PathBuf, Error> {
    Ok(real_path(path)?.unwrap_or_else(|| path.into()))
}

/// It goes by the file's [`real`] place, since a copy has the same id, and a thief can draw another.
/// A job may stage several games at one place.
fn name(file: &Path, channel: &Channel) -> String {
    let parts = [file.as_os_str().as_encoded_bytes(), channel.grant().product.as_bytes()];
    format!("{:.16}.promoted", Digest::of(&parts.join(&0)))
}

fn releases(channel: &Channel) -> Vec<String> {
    let line = |it: &Listed| format!("{} {} {}", it.patch, it.is_served, it.place);
    channel.grant().releases.iter().map(line).collect()
}
