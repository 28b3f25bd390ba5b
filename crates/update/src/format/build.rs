//! One version of a game: its files, folders and links.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use patchswarm_trust::{self as trust, Digest, EntryKind, Listing, ListingError, folded};
use serde::{Deserialize, Serialize};

use super::{FormatError, ensure};

/// The folder inside an install where the updater keeps its own files.
pub(crate) const OWN_FOLDER: &str = ".patchswarm";

/// Links may form a loop.
const LINKS_IN_A_ROW_MAX: usize = 40;

/// Entries that stay inside the install, and name different things on any system.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "(u32, Vec<Arc<Entry>>)")]
pub struct Build {
    /// Shared, since the builds of a release have most of their entries in common.
    entries: Vec<Arc<Entry>>,
    piece_len: u32,
}

/// One file, folder or link.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// From the root, with `/` between names.
    pub path: String,
    /// What is there.
    pub kind: Kind,
}

/// What a path holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// Listed before what it holds.
    Folder,
    /// A plain file.
    File {
        /// Its bytes.
        len: u64,
        /// Whether it may be run.
        executable: bool,
        /// The hash of each piece. Only the last may be short.
        pieces: Vec<Digest>,
    },
    /// A symbolic link to something else in the build.
    Link {
        /// Relative to the link's folder.
        target: String,
    },
}

/// A piece or a chunk, in its place in a build.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    /// Of its bytes.
    pub hash: Digest,
    /// How many there are.
    pub len: u32,
    /// The file's place among the entries.
    pub entry: usize,
    /// Where it starts in the file.
    pub offset: u64,
}

impl Build {
    /// Checks entries that are in the order of their paths.
    pub fn new(entries: Vec<Arc<Entry>>, piece_len: u32) -> Result<Self, FormatError> {
        ensure(piece_len > 0, "pieces have no length")?;
        for entry in &entries {
            let objection = match &entry.kind {
                _ if is_own_folder(&entry.path) => Some("is the updater's own"),
                Kind::File { len, pieces, .. } => {
                    let has_all = len.div_ceil(piece_len.into()) == pieces.len() as u64;
                    (!has_all).then_some("has the wrong number of hashes")
                }
                Kind::Link { target } => link_objection(&entry.path, target),
                Kind::Folder => None,
            };
            if let Some(reason) = objection {
                return Err(ListingError::Path { path: entry.path.clone(), reason }.into());
            }
        }
        let paths = entries.iter().map(|it| (&*it.path, it.kind == Kind::Folder));
        Listing::objections_to(paths).next().map_or(Ok(()), Err)?;
        Ok(Self { entries, piece_len })
    }

    /// The build that has those of these entries which it `shares`, and the `others`.
    ///
    /// A shared file has been checked, and can only have lost its folder or clash with a name beside it. So the files
    /// of folders that nothing else has changed are not checked again.
    pub(super) fn varied(
        &self,
        shares: &[bool],
        others: Vec<Arc<Entry>>,
    ) -> Result<Self, FormatError> {
        let (mut entries, mut changed) = (Vec::new(), HashSet::new());
        for (place, entry) in self.entries.iter().enumerate() {
            match shares.get(place) {
                Some(true) => entries.push(entry.clone()),
                _ => _ = changed.insert(&*entry.path),
            }
        }
        changed.extend(others.iter().map(|it| it.folder()));
        entries.extend(others.iter().cloned());
        entries.sort_by(|a, b| a.path.cmp(&b.path));
        Listing::check_len(entries.iter().map(|it| &*it.path))?;
        let in_doubt =
            entries.iter().filter(|it| it.kind == Kind::Folder || changed.contains(it.folder()));
        Self::new(in_doubt.cloned().collect(), self.piece_len)?;
        Ok(Self { entries, piece_len: self.piece_len })
    }

    /// Each folder comes before what it holds.
    pub fn entries(&self) -> &[Arc<Entry>] {
        &self.entries
    }

    /// The length of every piece that does not end a file.
    pub fn piece_len(&self) -> u32 {
        self.piece_len
    }

    /// The sum of the files' lengths.
    pub fn size(&self) -> u64 {
        self.entries.iter().map(|entry| entry.size()).sum()
    }

    /// What the build has at `path`.
    pub fn find(&self, path: &str) -> Option<&Entry> {
        let place = self.entries.binary_search_by(|entry| entry.path.as_str().cmp(path));
        place.ok().map(|place| &*self.entries[place])
    }

    /// Gives the place of each path that it is asked for, if those rise. That is one walk for all of them.
    pub(crate) fn finder(&self) -> impl FnMut(&str) -> Option<usize> {
        let mut place = 0;
        move |path| {
            place += self.entries[place..].iter().take_while(|it| *it.path < *path).count();
            self.entries.get(place).filter(|it| it.path == path).map(|_| place)
        }
    }

    pub(crate) fn paths_not_in<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a str> {
        let mut find = other.finder();
        self.entries.iter().map(|it| &*it.path).filter(move |path| find(path).is_none())
    }

    /// All that it lists beneath this folder.
    pub(crate) fn inside(&self, folder: &str) -> &[Arc<Entry>] {
        let start = format!("{folder}/");
        let after = &self.entries[self.entries.partition_point(|it| it.path < start)..];
        &after[..after.partition_point(|it| it.path.starts_with(&start))]
    }

    /// Its files and links.
    pub(crate) fn leaves(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().map(|it| &**it).filter(|it| it.kind != Kind::Folder)
    }

    /// Whether it has a file or a link at `path`.
    pub(crate) fn has_leaf(&self, path: &str) -> bool {
        self.find(path).is_some_and(|entry| entry.kind != Kind::Folder)
    }

    /// The entries at these paths, and the folders that lead to them. `None` if there are none.
    pub(crate) fn part<'p>(
        &self,
        paths: impl IntoIterator<Item = &'p str>,
    ) -> Result<Option<Self>, FormatError> {
        let way = |path: &'p str| path.match_indices('/').map(|(at, _)| &path[..at]).chain([path]);
        let paths: BTreeSet<_> = paths.into_iter().flat_map(way).collect();
        let entries = self.entries.iter().filter(|entry| paths.contains(&*entry.path));
        let part = Self::new(entries.cloned().collect(), self.piece_len)?;
        Ok(Some(part).filter(|part| !part.entries.is_empty()))
    }

    /// What a link of this build leads to, through any further links, if that is listed.
    pub fn follow<'a>(&'a self, mut entry: &'a Entry) -> Option<&'a Entry> {
        for _ in 0..LINKS_IN_A_ROW_MAX {
            let Kind::Link { target } = &entry.kind else { return Some(entry) };
            let mut names: Vec<&str> = entry.path.split('/').collect();
            for name in [".."].into_iter().chain(target.split('/')) {
                match name {
                    ".." => _ = names.pop(),
                    "." => {}
                    _ => names.push(name),
                }
            }
            entry = self.find(&names.join("/"))?;
        }
        None
    }

    /// Every file's pieces, in order.
    pub fn pieces(&self) -> impl Iterator<Item = Piece> {
        (0..self.entries.len()).flat_map(|entry| self.pieces_of(entry))
    }

    /// The pieces of the entry at this place.
    pub(crate) fn pieces_of(&self, entry: usize) -> impl Iterator<Item = Piece> {
        let (size, step) = (self.entries[entry].size(), u64::from(self.piece_len));
        self.entries[entry].hashes().iter().zip(0_u64..).map(move |(&hash, place)| {
            let offset = place * step;
            Piece { hash, len: (size - offset).min(step) as u32, entry, offset }
        })
    }
}

impl Serialize for Build {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.piece_len, &self.entries).serialize(serializer)
    }
}

impl TryFrom<(u32, Vec<Arc<Entry>>)> for Build {
    type Error = FormatError;

    fn try_from((piece_len, entries): (u32, Vec<Arc<Entry>>)) -> Result<Self, FormatError> {
        Self::new(entries, piece_len)
    }
}

impl Entry {
    /// The path of the folder that holds it, which is empty for the root.
    fn folder(&self) -> &str {
        self.path.rsplit_once('/').map_or("", |it| it.0)
    }

    /// A file's length, or 0.
    pub fn size(&self) -> u64 {
        match self.kind {
            Kind::File { len, .. } => len,
            Kind::Folder | Kind::Link { .. } => 0,
        }
    }

    /// A file's hashes, or none.
    pub fn hashes(&self) -> &[Digest] {
        match &self.kind {
            Kind::File { pieces, .. } => pieces,
            Kind::Folder | Kind::Link { .. } => &[],
        }
    }

    /// Whether the two are the same but for their paths and modes.
    pub(crate) fn has_contents_of(&self, other: &Self) -> bool {
        match (&self.kind, &other.kind) {
            (Kind::File { .. }, Kind::File { .. }) => self.hashes() == other.hashes(),
            (ours, theirs) => ours == theirs,
        }
    }

    /// The least that it takes of an index, whether or not it has been hashed yet.
    pub(crate) fn packed_len(&self, piece_len: u32) -> usize {
        let rest = match &self.kind {
            Kind::Folder => 0,
            Kind::File { len, .. } => {
                3 + size_of::<Digest>() * len.div_ceil(piece_len.into()) as usize
            }
            Kind::Link { target } => 1 + target.len(),
        };
        2 + self.path.len() + rest
    }

    /// A link counts as a file, so that nothing can be listed beneath it.
    pub(crate) fn as_plain(&self) -> trust::Entry {
        let kind = match self.kind {
            Kind::Folder => EntryKind::Folder,
            _ => EntryKind::File { len: self.size(), executable: false },
        };
        trust::Entry { path: self.path.clone(), kind }
    }
}

/// Why a link may not be listed, as the end of a sentence about it.
///
/// A target may climb only at its start, where it passes through the link's own folders, which are
/// real. After a name, `..` would climb from wherever another link had led.
pub(crate) fn link_objection(path: &str, target: &str) -> Option<&'static str> {
    let names = || target.split('/').filter(|name| *name != ".");
    let climbs = names().take_while(|name| *name == "..").count();
    let is_plain = |name: &str| !is_own_folder(name) && is_name(name);
    let stays_inside = climbs <= path.matches('/').count() && names().skip(climbs).all(is_plain);
    (!stays_inside || target.len() > 1024).then_some("is a link that could lead out of the build")
}

/// Whether some build could list this path.
pub(crate) fn is_listable(path: &str) -> bool {
    path.split('/').all(is_name) && !path.split('/').take(1).any(is_own_folder)
}

fn is_name(name: &str) -> bool {
    Listing::new(vec![trust::Entry { path: name.into(), kind: EntryKind::Folder }]).is_ok()
}

/// To some disk, that is.
fn is_own_folder(name: &str) -> bool {
    name.starts_with('.') && folded(name) == folded(OWN_FOLDER)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_may_lead_anywhere_inside_and_nowhere_else() {
        for target in ["b", "./b", "../b/c", "..", "."] {
            assert_eq!(link_objection("lib/a", target), None, "{target}");
        }
        let outside = ["", "/etc", "../..", "b/../../..", "b/..", "C:\\x", "../.patchswarm/state"];
        for target in outside {
            assert!(link_objection("lib/a", target).is_some(), "{target}");
        }
    }

    #[test]
    fn a_varied_build_is_refused_just_when_the_same_entries_are() {
        let entry = |path: &str| {
            let kind =
                if path.ends_with('/') { Kind::Folder } else { Kind::Link { target: "x".into() } };
            Arc::new(Entry { path: path.trim_end_matches('/').into(), kind })
        };
        let new = Build::new(["a/", "a/b/", "a/b/c", "a/d", "e"].map(entry).into(), 1).unwrap();
        let spare =
            ["A/", "A/d", "a/", "a", "a/B", "a/b/C", "a/d", "a/d/f", "a/nul", "E", "g"].map(entry);
        let mut taken = 0;
        for choice in 0..1 << 16 {
            let is_chosen = |place: usize| choice >> place & 1 == 1;
            let chosen = |from, all: &[Arc<Entry>]| {
                Vec::from_iter(
                    (from..).zip(all).filter(|it| is_chosen(it.0)).map(|it| it.1.clone()),
                )
            };
            let mut all = [chosen(0, new.entries()), chosen(5, &spare)].concat();
            all.sort_by(|a, b| a.path.cmp(&b.path));
            let varied = new.varied(&[0, 1, 2, 3, 4].map(is_chosen), chosen(5, &spare)).ok();
            assert_eq!(varied, Build::new(all, 1).ok());
            taken += usize::from(varied.is_some());
        }
        assert!(taken > 100);
    }

    #[test]
    fn nothing_is_listed_beneath_a_link_or_in_the_updaters_folder() {
        let entry = |path: &str, kind| Arc::new(Entry { path: path.into(), kind });
        let link = entry("a", Kind::Link { target: "b".into() });
        assert!(Build::new(vec![link.clone()], 1).is_ok());
        assert!(Build::new(vec![link, entry("a/x", Kind::Folder)], 1).is_err());
        for name in [".PatchSwarm", ".patch\u{17f}warm"] {
            assert!(Build::new(vec![entry(name, Kind::Folder)], 1).is_err());
        }
    }
}
