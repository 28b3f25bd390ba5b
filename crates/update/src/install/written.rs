//! Files that a game writes itself.
//!
//! A release may stop shipping its default settings, since the game writes the very same bytes. Nothing in such a
//! file tells it from an old one that a backup has put back, so its path must.

use std::cell::OnceCell;

use super::found::Found;
use crate::Release;
use crate::patterns::Patterns;

/// Of settings, logs and saves.
const EXTENSIONS: [&str; 8] = ["cfg", "conf", "config", "ini", "log", "prefs", "sav", "save"];

/// These count only bare or with one of [`TEXTS`], since `options.pak` is the game's data.
const STEMS: [&str; 5] = ["config", "options", "preferences", "prefs", "settings"];
const TEXTS: [&str; 7] = ["", "json", "toml", "txt", "xml", "yaml", "yml"];

pub(super) struct WrittenByTheGame<'a> {
    keep: &'a [String],
    patterns: OnceCell<Option<Patterns>>,
}

impl<'a> WrittenByTheGame<'a> {
    pub(super) fn of(release: &'a Release) -> Self {
        Self { keep: &release.whole().wishes.keep, patterns: OnceCell::new() }
    }

    /// Whether it is empty, has a usual name, or is covered by the release's `--keep`.
    pub(super) fn may_be(&self, path: &str, found: &Found) -> bool {
        let name = path.rsplit('/').next().unwrap_or(path).to_lowercase();
        let (stem, extension) = name.rsplit_once('.').unwrap_or((&name, ""));
        let kept = || self.patterns.get_or_init(|| Patterns::new(self.keep).ok()).as_ref();
        found.as_file().is_none_or(|it| it.len == 0)
            || EXTENSIONS.contains(&extension)
            || STEMS.contains(&stem) && TEXTS.contains(&extension)
            || kept().is_some_and(|it| it.cover(path))
    }
}
