//! Dropped files in a folder that the player has moved elsewhere, and linked.
//!
//! Nothing is changed behind a link, where another install may need it. And if saves lie there too,
//! the link must stay. So the files stay on record, and the player is told to delete them.

use std::collections::BTreeSet;

use super::Job;
use super::changes::Changes;
use super::disk::Disk;
use super::found::{self, Found};
use super::survey::Survey;
use super::times::seen_by_the_game;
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
}

impl Job<'_> {
    pub(super) fn behind_links(
        &self,
        changes: &Changes,
        survey: &Survey,
    ) -> Result<BehindLinks, Error> {
        let (disk, new) = (self.disk, &self.release.index().build);
        let (mut live, mut dead) = (BTreeSet::new(), BTreeSet::new());
        for (path, _) in survey.installed.iter().filter(|(_, it)| matches!(it, Found::Link(_))) {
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
        let mut behind = BehindLinks::default();
        for build in self.known_builds().into_iter().filter(|_| live.len() + dead.len() > 0) {
            let mut kept = Vec::new();
            for entry in build.entries().iter().filter(|it| it.size() > 0) {
                let path = &*entry.path;
                let is_behind = |links: &BTreeSet<&str>| {
                    path.match_indices('/').any(|(at, _)| links.contains(&path[..at]))
                };
                let is_in_reach = is_behind(&live)
                    && seen_by_the_game(disk, path)?.is_some()
                    && found::holds(&disk.listed(path), entry, build.piece_len(), self.pace)?;
                behind.in_reach.extend(is_in_reach.then(|| path.into()));
                kept.extend((is_in_reach || is_behind(&dead)).then_some(path));
            }
            let part = build.part(kept)?.filter(|it| !behind.leftovers.contains(it));
            behind.leftovers.extend(part);
        }
        Ok(behind)
    }
}
