//! The files at which the studio has said that one channel lies, noted beside the publisher's key.
//!
//! A copy of a channel's file may be a fresh checkout of it, or be meant as a second channel. The bytes are the
//! same, and either guess gives some players the wrong release. So `promote` asks.

use std::path::{Path, PathBuf};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, Readers};
use patchswarm_trust::{Channel, Digest};

use super::record::real;
use crate::studio::{folders_around, note_in, unless_barred};

/// Another file that is still this channel, if the one at `path` has never been noted as such.
pub(super) fn twin_of(
    path: &Path,
    channel: &Channel,
    key: &Path,
) -> Result<Option<PathBuf>, Error> {
    let noted = places(channel, key)?;
    if noted.contains(&real(path)?) {
        return Ok(None);
    }
    for other in noted {
        if copy_at(&other, channel)?.is_some() {
            return Ok(Some(other));
        }
    }
    Ok(None)
}

/// What this channel's files hold now, by the notes around these `keys`.
pub(super) fn copies(channel: &Channel, keys: &[PathBuf]) -> Result<Vec<Channel>, Error> {
    let mut copies = Vec::new();
    for key in keys {
        for place in places(channel, key)? {
            copies.extend(copy_at(&place, channel)?);
        }
    }
    Ok(copies)
}

fn places(channel: &Channel, key: &Path) -> Result<Vec<PathBuf>, Error> {
    let mut noted = Vec::new();
    for folder in folders_around(&key.with_file_name(""))? {
        noted.extend(note_in(&folder.join(name(channel)))?.lines().map(PathBuf::from));
    }
    // A link may since have taken the place of a folder that was moved.
    noted.iter().map(|it| real(it)).collect()
}

fn copy_at(path: &Path, channel: &Channel) -> Result<Option<Channel>, Error> {
    let bytes =
        unless_barred(files::is_file(path))?.then(|| files::read_small(path)).transpose()?;
    Ok(bytes.and_then(|it| Channel::from_bytes(&it).ok()).filter(|it| it.is_same_as(channel)))
}

/// A job may have a new folder for each run.
const FILES_MAX: usize = 64;

pub(super) fn note(path: &Path, channel: &Channel, key: &Path) -> Result<(), Error> {
    let (note, own) = (key.with_file_name(name(channel)), real(path)?.display().to_string());
    let before = note_in(&note)?;
    let lines = [&*own].into_iter().chain(before.lines().filter(|it| *it != own));
    let text = String::from_iter(lines.take(FILES_MAX).flat_map(|it| [it, "\n"]));
    if text == before {
        Ok(())
    } else {
        files::write_durably(note, text.as_bytes(), Readers::Anyone)
    }
}

fn name(channel: &Channel) -> String {
    format!("{:.16}.places", Digest::of(&channel.id()))
}
