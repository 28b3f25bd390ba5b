//! `folders.txt`, the note beside a key that lists the folders with copies of a game's ledger, if no store is named.
//!
//! A line has the path from the note's folder, a tab, and the whole path. The first keeps a copy of the studio's
//! whole tree within itself, and the second still holds once only the note's folder has moved. A site's line
//! begins with `site` and a tab.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files;

/// A folder that the note lists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Noted {
    /// Its real path or, if it is out of reach, its whole path as the note has it.
    pub folder: PathBuf,
    /// Whether a release has been promoted there. A command may have written a withdrawal only there.
    pub is_site: bool,
}

impl Noted {
    /// The name of the note's file.
    pub const FILE: &str = "folders.txt";

    const SITE: &str = "site";

    /// The folders in the note that lies in `folder`. The note in a copy of the studio's tree, as for a rehearsal,
    /// never leads out of that copy.
    pub fn parse(folder: &Path, note: &[u8]) -> Vec<Self> {
        let text = files::text(note);
        let lines = text.lines().filter(|it| !it.trim().is_empty());
        let lines = Vec::from_iter(lines.map(|line| {
            let (is_site, relative, whole) = match Vec::from_iter(line.splitn(3, '\t'))[..] {
                [mark, relative, whole] => (mark == Self::SITE, relative, whole),
                [relative, whole] => (false, relative, whole),
                _ => (false, line, line),
            };
            (is_site, folder.join(relative).canonicalize().ok(), folder.join(whole))
        }));
        let is_a_copy = lines.iter().any(|(_, near, whole)| {
            near.as_ref().is_some_and(|near| whole.canonicalize().is_ok_and(|it| it != *near))
        });
        let noted = |(is_site, near, whole): (_, Option<PathBuf>, _)| {
            Some(Self { folder: near.or((!is_a_copy).then_some(whole))?, is_site })
        };
        lines.into_iter().filter_map(noted).collect()
    }

    /// This folder's line, given the path to it from the note's. `None` if a line cannot hold its name.
    pub fn line(&self, relative: Option<&str>) -> Option<String> {
        let whole = self.folder.to_str().filter(|it| !it.contains(char::is_control))?;
        let mark = if self.is_site { format!("{}\t", Self::SITE) } else { String::new() };
        Some(format!("{mark}{}\t{whole}\n", relative.unwrap_or(whole)))
    }

    /// Whether this is a site that is absent, unreadable, or empty as a mount point is. It may hold a withdrawal
    /// all the same, so whoever would otherwise approve a release waits for it.
    pub fn is_a_missing_site(&self) -> bool {
        self.is_site && !self.folder.read_dir().is_ok_and(|mut it| it.next().is_some())
    }
}
