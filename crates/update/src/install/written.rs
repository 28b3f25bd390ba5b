//! Files that a game writes itself.
//!
//! A release may stop shipping a file, such as its default settings, since the game writes the very same bytes. Once
//! the record is past a dropped path, a file there is therefore the player's. The exception is an old pak that a
//! backup has put back, which the game might load. See journal/bugs/a-file-that-the-game-writes-is-set-aside-for-ever.md.

use std::cell::OnceCell;

use super::found::Found;
use crate::Release;
use crate::patterns::Patterns;

/// Of settings, logs and saves.
const EXTENSIONS: [&str; 8] = ["cfg", "conf", "config", "ini", "log", "prefs", "sav", "save"];

/// What a game writes the same for every player is small. A longer copy of a released file is taken for its data.
const DATA_LEN_MIN: u64 = 32 << 10;

pub(super) struct WrittenByTheGame<'a> {
    keep: &'a [String],
    patterns: OnceCell<Option<Patterns>>,
}

impl<'a> WrittenByTheGame<'a> {
    pub(super) fn of(release: &'a Release) -> Self {
        Self { keep: &release.whole().wishes.keep, patterns: OnceCell::new() }
    }

    /// Whether the file is small, is named as settings are, or is covered by the release's `--keep`.
    pub(super) fn may_be(&self, path: &str, found: &Found) -> bool {
        let extension = path.rsplit_once('.').map(|(_, it)| it.to_lowercase()).unwrap_or_default();
        let kept = || self.patterns.get_or_init(|| Patterns::new(self.keep).ok()).as_ref();
        found.as_file().is_none_or(|it| it.len < DATA_LEN_MIN)
            || EXTENSIONS.contains(&&*extension)
            || kept().is_some_and(|it| it.cover(path))
    }
}
