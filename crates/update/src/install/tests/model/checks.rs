//! What must hold after each update of a story, however it ended.

use super::Story;
use super::versions::bytes_of;
use crate::install::tests::{Made, Node, Run, read_tree};
use crate::{Error, verify};

impl Story {
    /// Promise 1f, and the first half of 1g.
    pub(super) fn check_nothing_is_lost(&self) -> Result<(), String> {
        let (found, own) = (read_tree(self.player.root()), self.own.lock().unwrap());
        let aside = read_tree(&self.player.path(".patchswarm/set-aside"));
        for (bytes, path) in &own.kept {
            let is_it = |node: &Node| bytes_of(node) == Some(bytes);
            require!(found.values().chain(aside.values()).any(is_it), "own file lost: {path}");
            // It follows a folder that a version only spells differently.
            let is_its_path = |other: &String| other.eq_ignore_ascii_case(path);
            let is_in_place = found.iter().any(|(at, node)| is_its_path(at) && is_it(node));
            require!(is_in_place || !path.contains("own"), "own file moved: {path}");
        }
        let is_the_games = |path: &str, bytes| {
            self.versions.iter().any(|(tree, _)| tree.get(path).and_then(bytes_of) == Some(bytes))
        };
        for (path, bytes) in found.iter().filter_map(|(path, it)| Some((path, bytes_of(it)?))) {
            require!(
                own.kept.contains_key(bytes) || is_the_games(path, bytes),
                "torn file: {path}"
            );
        }
        // While a pak is tried for a mapping, its last byte is in a note.
        let is_shortened = |path: &str, bytes: &[u8]| {
            let mut paks = self.versions.iter().filter_map(|(tree, _)| bytes_of(tree.get(path)?));
            self.player.path(".patchswarm/rewrite/last-byte").exists()
                && paks.any(|pak| {
                    pak.split_last()
                        .is_some_and(|(_, rest)| bytes == rest || bytes == [rest, &[0]].concat())
                })
        };
        // A cut may leave a file under two names, and the player then edit or delete one. So what
        // is set aside need not be theirs still, but it must have been theirs once.
        for (path, bytes) in aside.iter().filter_map(|(path, it)| Some((path, bytes_of(it)?))) {
            let (subfolder, old_path) = path.split_once('/').unwrap();
            let is_waiting = subfolder == "unjudged"
                && (is_the_games(old_path, bytes) || is_shortened(old_path, bytes));
            require!(own.ever.contains(bytes) || is_waiting, "set aside, but not theirs: {path}");
        }
        Ok(())
    }

    pub(super) fn check_outcome(
        &self,
        made: &Made,
        result: Result<Run, Error>,
        meddled: bool,
    ) -> Result<(), String> {
        let (found, own) = (read_tree(self.player.root()), self.own.lock().unwrap());
        let record = self.player.called_whole();
        let ready = record.and_then(|record| {
            self.versions.iter().find(|(_, it)| it.release.manifest().id() == record.release)
        });
        if let Some((tree, _)) = ready.filter(|_| !meddled && (!self.is_touched || result.is_ok()))
        {
            for (path, node) in tree {
                require!(found.get(path) == Some(node), "ready, but wrong: {path}");
            }
            for (path, node) in found.iter().filter(|(path, _)| !tree.contains_key(*path)) {
                let is_own = bytes_of(node).is_some_and(|bytes| own.kept.contains_key(bytes));
                let may_stay = is_own || (self.is_touched && *node == Node::Folder);
                require!(may_stay, "ready, but left over: {path}");
            }
        }
        match result {
            Ok(run) => {
                let id = ready.map(|(_, it)| it.release.manifest().id());
                require!(id == Some(made.release.manifest().id()), "done, but not ready: ");
                let faults = verify(&made.release, self.player.root()).unwrap();
                require!(meddled || faults.is_empty(), "done, but verify objects: {faults:?}");
                require!(meddled || run.plans().len() <= 1, "planned again for no reason: ");
                let is_judged = !self.player.path(".patchswarm/set-aside/unjudged").exists();
                require!(is_judged, "done, but something is unjudged: ");
            }
            Err(Error::InTheWay(path)) => {
                require!(self.is_touched, "the game is in its own way: {path:?}");
            }
            Err(Error::NoSpace { .. }) => {
                require!(!self.player.is_offline, "a rewrite needs more room: ");
                require!(self.player.wishes.disk_max < u64::MAX, "no room on an empty disk: ");
            }
            Err(Error::Stopped) => require!(false, "a rewrite needs the network: "),
            Err(error) => require!(error.to_string().contains("injected"), "failed: {error}"),
        }
        Ok(())
    }
}
