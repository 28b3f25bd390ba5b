//! Dropped files in a folder that the player has moved elsewhere, and linked.
//!
//! Nothing is changed behind a link, where another install may need it. And if saves lie there too,
//! the link must stay. So the files stay on record, and the player is told to delete them.

use std::collections::BTreeSet;

use super::changes::Changes;
use super::context::Install;
use super::disk::{Disk, folders_above};
use super::found::{self, Found, seen_by_the_game};
use super::scan::Scan;
use crate::Error;
use crate::format::{Build, Kind};

#[derive(Default)]
pub(super) struct BehindLinks {
    /// Those that the game can see.
    pub(super) in_reach: BTreeSet<String>,
    /// Those, and all that may be behind a link whose disk is away.
    pub(super) leftovers: Vec<Build>,
}

impl BehindLinks {
    /// The game would load them, so it is not the release until they are gone.
    pub(super) fn refuse_any(&self, disk: &Disk) -> Result<(), Error> {
        self.in_reach.first().map_or(Ok(()), |first| {
            Err(Error::BehindLink { first: disk.listed(first), files: self.in_reach.len() })
        })
    }

    pub(super) fn find(install: &Install, changes: &Changes, scan: &Scan) -> Result<Self, Error> {
        let (disk, new) = (install.disk, install.build());
        let (mut live, mut dead) = (BTreeSet::new(), BTreeSet::new());
        for (path, _) in scan.installed.iter().filter(|(_, it)| matches!(it, Found::Link(_))) {
            let is_players = new.find(path).is_none_or(|entry| entry.kind == Kind::Folder);
            if is_players && !changes.cleared.contains_key(&**path) {
                match disk.listed(path).canonicalize() {
                    // What lies in the game's own folder is judged under its own name.
                    Ok(target) if target.starts_with(disk.root()) => {}
                    Ok(_) => _ = live.insert(&**path),
                    Err(_) => _ = dead.insert(&**path),
                }
            }
        }
        let mut behind = Self::default();
        for build in install.known_builds().into_iter().filter(|_| live.len() + dead.len() > 0) {
            let mut kept = Vec::new();
            for entry in build.entries().iter().filter(|it| it.size() > 0) {
                let path = &*entry.path;
                let is_behind =
                    |links: &BTreeSet<&str>| folders_above(path).any(|it| links.contains(it));
                let is_in_reach = is_behind(&live)
                    && seen_by_the_game(disk, path)?.is_some()
                    && found::holds(&disk.listed(path), entry, build.piece_len(), install.pace)?;
                behind.in_reach.extend(is_in_reach.then(|| path.into()));
                kept.extend((is_in_reach || is_behind(&dead)).then_some(path));
            }
            let part = build.part(kept)?.filter(|it| !behind.leftovers.contains(it));
            behind.leftovers.extend(part);
        }
        Ok(behind)
    }
}
