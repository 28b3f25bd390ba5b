//! What `promote` has last signed into each channel's file, noted beside the publisher's key.
//!
//! A signature does not tell the studio's latest word from an old copy, or from a thief's. This does.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, Readers};
use patchswarm_trust::{Channel, Digest, Listed};

use crate::studio::{folders_around, manifest_in};

/// What the studio's own folders know of one channel's file.
pub(super) struct Record {
    folders: Vec<PathBuf>,
    /// The serial and the releases in the latest note.
    latest: Option<(u64, Vec<String>)>,
}

impl Record {
    /// Looks around each of these `keys`, but not in the site, to which others may be able to write.
    pub(super) fn of(channel: &Path, keys: &[&Path]) -> Self {
        let site = channel.canonicalize().unwrap_or_default();
        let around = |key: &&Path| {
            let all = folders_around(&key.with_file_name("")).into_iter().enumerate();
            let holds_the_site = |it: &Path| it.canonicalize().is_ok_and(|it| site.starts_with(it));
            all.filter(move |(at, it)| *at == 0 || !holds_the_site(it)).map(|(_, it)| it)
        };
        let folders = Vec::from_iter(keys.iter().flat_map(around));
        let name = name(channel);
        let read = |folder: &PathBuf| {
            let text = files::text(&files::read_small(&folder.join(&name)).ok()?);
            let mut lines = text.lines().map(String::from);
            Some((lines.next()?.parse().ok()?, Vec::from_iter(lines)))
        };
        Self { latest: folders.iter().filter_map(read).max(), folders }
    }

    /// The `channel` has been written at `path`. Without the note, later commands ask for more.
    pub(super) fn note(path: &Path, channel: &Channel, key: &Path) {
        let note = key.with_file_name(name(path));
        let text = format!("{}\n{}\n", channel.grant().serial, releases(channel).join("\n"));
        if let Err(error) = files::write_durably(note, text.as_bytes(), Readers::Anyone) {
            tracing::info!(%error, "the promotion is not noted beside the key");
        }
    }

    pub(super) fn is_the_latest(&self, channel: &Channel) -> bool {
        self.latest == Some((channel.grant().serial, releases(channel)))
    }

    pub(super) fn has_a_later_than(&self, channel: &Channel) -> bool {
        self.latest.as_ref().is_some_and(|(serial, _)| *serial > channel.grant().serial)
    }

    /// Whether the studio itself has chosen what this channel serves. Earlier programs left no note, and
    /// then each of those releases must lie in one of its folders.
    pub(super) fn is_the_studios(&self, channel: &Channel) -> bool {
        if let Some((_, noted)) = &self.latest {
            return *noted == releases(channel);
        }
        let own = Vec::from_iter(self.folders.iter().filter_map(|it| Some(manifest_in(it)?.id())));
        channel.grant().releases.iter().all(|it| !it.is_served || own.contains(&it.patch))
    }
}

/// It goes by the file's place, since a copy has the same id, and a thief can draw another.
fn name(channel: &Path) -> String {
    let path = channel.canonicalize().unwrap_or_else(|_| channel.into());
    format!("{:.16}.promoted", Digest::of(path.as_os_str().as_encoded_bytes()))
}

fn releases(channel: &Channel) -> Vec<String> {
    let line = |it: &Listed| format!("{} {} {}", it.patch, it.is_served, it.place);
    channel.grant().releases.iter().map(line).collect()
}
