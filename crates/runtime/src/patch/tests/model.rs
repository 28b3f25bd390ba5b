//! Random histories of a game's folder: downloads and repairs of three versions in any order, with
//! kills, cancels, rot, lost state folders, and a player who edits, saves, links and replaces, also
//! in the middle of a run. `MODEL_SEEDS=0..5000` runs others than the usual.

use std::collections::BTreeSet;
use std::os::unix::fs::symlink;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::*;

/// Each piece of the player's work is one of these, and lies at a multiple of its length in a patch
/// whose files do too. So no generation's end cuts one in two.
type Token = [u8; 16];

/// Both what versions list and what players make, so that they get in each other's way.
const PATHS: [&str; 6] = ["a", "b", "data/c", "data/d", "mods/e", "saves/slot"];

const STEPS: usize = 24;

struct World {
    home: Home,
    /// What the player has replaced lies here, so that no later file gets its number.
    attic: Home,
    rng: StdRng,
    is_source: bool,
    is_folder: bool,
    /// Whether the game has ever been whole. Until then it is nobody's to edit.
    is_delivered: bool,
    work: BTreeSet<Token>,
    story: Vec<String>,
}

#[test]
fn no_history_of_a_downloaded_file_loses_work_or_ends_wrongly() {
    explore(false, false);
}

#[test]
fn no_history_of_a_downloaded_folder_loses_work_or_ends_wrongly() {
    explore(false, true);
}

#[test]
fn no_history_of_a_sources_file_loses_work_or_ends_wrongly() {
    explore(true, false);
}

#[test]
fn no_history_of_a_sources_folder_loses_work_or_ends_wrongly() {
    explore(true, true);
}

fn explore(is_source: bool, is_folder: bool) {
    let seeds = std::env::var("MODEL_SEEDS").unwrap_or("0..100".into());
    let (from, to) = seeds.split_once("..").unwrap();
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        let (home, attic, rng) = (Home::new(), Home::new(), StdRng::seed_from_u64(seed));
        let (work, story) = (BTreeSet::new(), vec![format!("seed {seed}")]);
        World { home, attic, rng, is_source, is_folder, is_delivered: false, work, story }.live();
    }
}

impl World {
    fn live(mut self) {
        let versions = [(); 3].map(|()| self.version());
        let mut current = 0;
        for step in 0..STEPS {
            match self.rng.random_range(0..10) {
                _ if step == 0 => _ = self.run(&versions[0], self.is_source),
                0..4 => self.meddle(),
                4 => self.lose_state(),
                5 => current = self.rng.random_range(0..versions.len()),
                _ => {
                    let repair = self.rng.random_ratio(1, 4);
                    self.story.push(format!("version {current}"));
                    self.run(&versions[current], repair);
                }
            }
        }
        // Whatever has happened, asking for a repair gets the patch.
        let is_done = (0..100).any(|_| self.run(&versions[current], true));
        assert!(is_done, "it never ends: {:#?}", self.story);
    }

    fn version(&mut self) -> Published {
        if !self.is_folder {
            let len = *[4096, 5008, 5008, 7200].choose(&mut self.rng).unwrap();
            return Published::file(self.bytes(len));
        }
        let mut files = vec![("z", self.bytes(3008))];
        for path in PATHS {
            let len = *[0, 32, 32, 2560].choose(&mut self.rng).unwrap();
            files.extend(self.rng.random_bool(0.5).then(|| (path, self.bytes(len))));
        }
        Published::folder(&files)
    }

    fn bytes(&mut self, len: usize) -> Vec<u8> {
        (0..len).map(|_| self.rng.random()).collect()
    }

    /// Says whether it ended with the patch whole.
    fn run(&mut self, patch: &Published, repair: bool) -> bool {
        let killed = self.rng.random_bool(0.5).then(|| self.rng.random_range(0..14));
        let meddled = self.rng.random_ratio(1, 3).then(|| self.rng.random_range(0..8));
        self.story.push(format!("run: repair {repair}, killed {killed:?}, meddled {meddled:?}"));
        if repair {
            self.give_up_listed_files(patch);
        }
        let before = self.game_files();
        let (home, mut steps, mut has_meddled) = (self.home.clone(), 0.., false);
        let run = if self.is_source { Home::seed } else { Home::get };
        let ended = run(&home, patch, repair, &mut || {
            let step = steps.next();
            // What comes after the last hash is the player's own business.
            if step == meddled
                && !repair
                && self.root().is_some_and(|it| self.is_source || it != GAME)
            {
                has_meddled = true;
                self.meddle();
            }
            step == killed
        });
        self.story.push(format!("ended {ended:?}"));
        match &ended {
            Ok(Ended::Whole) => assert!(self.home.holds(patch), "not whole: {:#?}", self.story),
            Ok(Ended::Killed) if !self.is_source && self.rng.random_ratio(1, 4) => {
                self.story.push("cancel".into());
                home.open(patch, false).and_then(|(download, _)| download.discard()).ok();
            }
            Ok(Ended::Killed) => {}
            Err(_) if has_meddled => {}
            Err(_) => assert!(self.game_files() == before, "changed: {:#?}", self.story),
        }
        self.is_delivered |= self.home.path(GAME).exists();
        let found = self.tokens_in(|_| true);
        assert!(self.work.is_subset(&found), "work is lost: {:#?}", self.story);
        matches!(ended, Ok(Ended::Whole))
    }

    /// `--repair` may overwrite the files that the patch lists, and nothing else.
    fn give_up_listed_files(&mut self, patch: &Published) {
        let is_listed = |path: &Path| {
            let in_partial = path.strip_prefix("game.partial").map(|it| Path::new(GAME).join(it));
            patch.files.contains_key(in_partial.as_deref().unwrap_or(path))
        };
        self.work = &self.work - &self.tokens_in(is_listed);
    }

    fn lose_state(&mut self) {
        fs::remove_dir_all(self.home.path("state")).ok();
        // Or everything beside the game that looks like a leftover.
        let with_mark = self.rng.random_bool(0.3);
        if with_mark {
            fs::remove_file(self.home.path("game.repairing")).ok();
        }
        self.story.push(format!("the state is lost, with the mark: {with_mark}"));
    }

    /// Where the player finds the game.
    fn root(&self) -> Option<&'static str> {
        let roots = [GAME, "game.partial"].into_iter().filter(|_| self.is_delivered);
        roots.into_iter().find(|root| self.home.path(root).exists())
    }

    fn meddle(&mut self) {
        let Some(root) = self.root() else { return };
        let token: Token = self.rng.random();
        let files = self.home.files().into_iter().filter(|(path, _)| path.starts_with(root));
        let Some((file, old)) = files.choose(&mut self.rng) else { return };
        let offset = self.rng.random_range(0..(old.len() / 16).max(1)) as u64 * 16;
        let kind = self.rng.random_range(0..if self.is_folder { 9 } else { 6 });
        let path = Path::new(root).join(PATHS.choose(&mut self.rng).unwrap());
        self.story.push(format!("the player does {kind} to {file:?} at {offset}, or to {path:?}"));
        match kind {
            0..3 => self.home.edit(&file, offset, &token, true),
            3 => self.home.edit(&file, offset, &token, false),
            4 => self.home.edit(&file, old.len() as u64, &token, false),
            5 => self.put(&file, &token.repeat((old.len() / 16).max(1))),
            6 => self.put(&path, &token),
            7 => self.put(&path.join("inside"), &token),
            _ => {
                self.put(Path::new("cloud"), &token);
                self.put(&path, &[]);
                self.retire(&path);
                symlink(self.home.path("cloud"), self.home.path(path)).unwrap();
            }
        }
        // What the player has overwritten themselves is not ours to keep.
        self.work.insert(token);
        self.work = &self.work & &self.tokens_in(|_| true);
    }

    fn put(&mut self, path: &Path, bytes: &[u8]) {
        let folders: Vec<_> = path.ancestors().skip(1).collect();
        for folder in folders.into_iter().rev().skip(1) {
            if !self.home.path(folder).symlink_metadata().is_ok_and(|found| found.is_dir()) {
                self.retire(folder);
                fs::create_dir(self.home.path(folder)).unwrap();
            }
        }
        self.retire(path);
        fs::write(self.home.path(path), bytes).unwrap();
    }

    fn retire(&mut self, path: &Path) {
        fs::rename(self.home.path(path), self.attic.path(self.rng.random::<u64>().to_string()))
            .ok();
    }

    fn game_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        self.home.files().into_iter().filter(|(path, _)| path.starts_with(GAME)).collect()
    }

    fn tokens_in(&self, counts: impl Fn(&Path) -> bool) -> BTreeSet<Token> {
        let files = self.home.files().into_iter().filter(|(path, _)| counts(path));
        let tokens = files.flat_map(|(_, bytes)| bytes.as_chunks().0.to_vec());
        tokens.filter(|token| self.work.contains(token)).collect()
    }
}
