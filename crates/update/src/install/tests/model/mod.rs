//! Random versions of a game, a player who changes things at random, and random crashes and errors.
//!
//! `MODEL_SEEDS=FIRST..END` chooses other seeds. Each failure prints its seed and its history.

macro_rules! require {
    ($holds:expr, $($text:tt)*) => {
        if !$holds {
            return Err(format!($($text)*));
        }
    };
}

mod checks;
mod choices;
mod live_game;
mod turned_back;
mod versions;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rayon::prelude::*;

use super::power::Image;
use super::*;
use crate::install::disk::Change;
use versions::{bytes_of, is_within, next_version, random_path};

type Dice = ChaCha8Rng;

/// Few, so that versions and the player often meet at one path. No version uses the last.
const NAMES: [&str; 5] = ["a", "b", "B", "a.b", "own"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    None,
    /// Every change from this one on fails.
    Kill(usize),
    /// The same, and then one of the disks that a power cut may leave.
    Cut(usize, usize),
    /// This change alone fails.
    Error(usize),
    /// The player writes to a path just before the first sync or rename from this change on.
    Meddling(usize),
}

/// What a story may include.
#[derive(Clone, Copy)]
struct Scope {
    links: bool,
    /// Whether the game is mostly paks, which change a little in each version.
    paks: bool,
    /// Whether what a killed run left unsynced may be lost in a later run's power cut.
    late_losses: bool,
}

/// The contents of the player's files, no two alike.
#[derive(Default)]
struct Own {
    /// Those that the player has neither edited nor deleted since, and where each was written.
    kept: BTreeMap<Vec<u8>, String>,
    ever: BTreeSet<Vec<u8>>,
}

struct Story {
    dice: Dice,
    scope: Scope,
    versions: Vec<(Tree, Made)>,
    player: Player,
    image: Arc<Mutex<Image>>,
    own: Arc<Mutex<Own>>,
    is_touched: bool,
    history: Vec<String>,
}

/// Writes or edits a file, unless something other than a folder is on the way to it.
fn write_own(root: &Path, own: &Mutex<Own>, path: &str, seed: u64) {
    for folder in path.match_indices('/').map(|(at, _)| root.join(&path[..at])) {
        _ = fs::create_dir(&folder);
        if !folder.symlink_metadata().is_ok_and(|found| found.is_dir()) {
            return;
        }
    }
    if root.join(path).symlink_metadata().is_ok_and(|found| !found.is_file()) {
        return;
    }
    let (mut bytes, mut own) = (fs::read(root.join(path)).unwrap_or_default(), own.lock().unwrap());
    own.kept.remove(&bytes);
    bytes.resize(bytes.len().max(16), 0);
    bytes[..16].copy_from_slice(&noise(seed, 16));
    fs::write(root.join(path), &bytes).unwrap();
    own.ever.insert(bytes.clone());
    own.kept.insert(bytes, path.into());
}

impl Story {
    fn new(seed: u64, scope: Scope) -> Self {
        let mut dice = Dice::seed_from_u64(seed);
        let mut pak = |pieces| file(dice.random(), pieces * PIECE + dice.random_range(0..2));
        let paks = tree([("a/a", pak(150)), ("a.b", pak(90))]);
        let first = if scope.paks { paks } else { Tree::new() };
        let mut trees = vec![next_version(&mut dice, first, scope)];
        for _ in 0..3 {
            trees.push(next_version(&mut dice, trees[trees.len() - 1].clone(), scope));
        }
        // The first version may have been installed by other means, and every release then knows it.
        let is_preloaded = dice.random_bool(0.3);
        let mut make = |(number, tree): (usize, &Tree)| {
            let known =
                (0..trees.len()).filter(|&it| dice.random_bool(0.7) || (is_preloaded && it == 0));
            let from: Vec<&Tree> = known.map(|it| &trees[it]).collect();
            let block_len = Some(*[64, 64, 64, 128].choose(&mut dice).unwrap());
            let adjust = |it: &mut Recipe| (it.block_len, it.number) = (block_len, number as u64);
            (tree.clone(), release_as(tree, &from, 1, adjust).proven())
        };
        let versions: Vec<_> = trees.iter().enumerate().map(&mut make).collect();
        let (image, own, history) = Default::default();
        let mut player = Player::with(&if is_preloaded { trees[0].clone() } else { Tree::new() });
        player.wishes.allow_older = true;
        player.sight = [Sight::All, Sight::AllButMappings][seed as usize % 2];
        Self { dice, scope, versions, player, image, own, is_touched: false, history }
    }

    fn tell(&mut self) -> Result<(), String> {
        let plays = self.dice.random_bool(0.6);
        if self.scope.paks {
            self.update(0, Trouble::None)?;
        }
        for _ in 0..8 {
            if plays && self.dice.random() {
                self.play();
            }
            let (at, kind) = (self.dice.random_range(0..1000_usize).pow(3) / 3_000_000, 0..4);
            let at = if self.scope.paks { self.dice.random_range(0..250) } else { at / 3 };
            let trouble = match self.dice.random_range(0..8) {
                0 | 1 => Trouble::Kill(at),
                2 | 3 => Trouble::Cut(at, self.dice.random_range(kind)),
                4 => Trouble::Error(at),
                5 if plays => Trouble::Meddling(at / 4),
                _ => Trouble::None,
            };
            let version = self.dice.random_range(0..self.versions.len());
            let disk_max = [u64::MAX, 40, 60, 80, 120].choose(&mut self.dice).unwrap();
            self.player.wishes.disk_max = disk_max.saturating_mul(PIECE as u64);
            self.update(version, trouble)?;
            // A rewrite that has begun needs no network, however often it is cut short.
            while !self.is_touched && self.player.path(".patchswarm/rewrite/journal").exists() {
                let (at, kind) = (self.dice.random_range(0..300), self.dice.random_range(0..4));
                let trouble = [Trouble::Kill(at), Trouble::Cut(at, kind)];
                let trouble = *trouble.choose(&mut self.dice).unwrap();
                if self.dice.random_bool(0.2) {
                    self.is_touched = true;
                    break;
                }
                self.player.is_offline = true;
                self.update(version, trouble)?;
                self.player.is_offline = false;
            }
        }
        self.player.wishes.disk_max = u64::MAX;
        self.update(3, Trouble::None)
    }

    fn play(&mut self) {
        let found = read_tree(self.player.root());
        let existing = found.keys().choose(&mut self.dice).filter(|_| self.dice.random()).cloned();
        let path = existing.unwrap_or_else(|| random_path(&mut self.dice, &NAMES));
        self.history.push(format!("the player changes {path}"));
        self.is_touched = true;
        if self.dice.random_bool(0.3) && found.contains_key(&path) {
            let gone = found.iter().filter(|(other, _)| is_within(other, &path));
            let mut own = self.own.lock().unwrap();
            gone.filter_map(|(_, node)| bytes_of(node))
                .for_each(|bytes| _ = own.kept.remove(bytes));
            let place = self.player.path(&path);
            fs::remove_file(&place).or_else(|_| fs::remove_dir_all(&place)).unwrap();
        }
        if self.dice.random_bool(0.8) {
            write_own(self.player.root(), &self.own, &path, self.dice.random());
        }
        self.image.lock().unwrap().sync_all(self.player.root());
    }

    fn update(&mut self, version: usize, trouble: Trouble) -> Result<(), String> {
        let (tree, made) = self.versions[version].clone();
        let root = self.player.root().to_path_buf();
        if !self.scope.late_losses || self.history.is_empty() {
            self.image.lock().unwrap().sync_all(&root);
        }
        let target = tree.keys().choose(&mut self.dice).cloned();
        let meddling = Mutex::new(target.map(|path| (path, self.dice.random())));
        let (image, own, count) = (self.image.clone(), self.own.clone(), AtomicUsize::new(0));
        self.player.gate = Some(Box::new(move |change, path| {
            let (now, mut image) = (count.fetch_add(1, Ordering::SeqCst), image.lock().unwrap());
            match trouble {
                Trouble::Kill(at) | Trouble::Cut(at, _) if now >= at => {
                    return Err(io::Error::other("injected"));
                }
                Trouble::Error(at) if now == at => return Err(io::Error::other("injected")),
                Trouble::Meddling(at) if now >= at && change != Change::Write => {
                    if let Some((path, seed)) = meddling.lock().unwrap().take() {
                        write_own(&root, &own, &path, seed);
                        image.sync_all(&root);
                    }
                }
                _ => {}
            }
            image.follow_with_download(change, path, &root.join(".patchswarm/download"));
            Ok(())
        }));
        let result = self.player.update(&made);
        let outcome = result.as_ref().map(Run::plans).map_err(Error::to_string);
        let Player { is_offline, sight, .. } = self.player;
        let wishes = self.player.wishes.clone();
        let disk_max = wishes.disk_max;
        self.history.push(format!("to {version}, {disk_max} B, {trouble:?}: {outcome:?}"));
        let is_undisturbed = result.is_ok() && !matches!(trouble, Trouble::Meddling(_));
        if is_undisturbed && self.player.condition() != Some(Condition::Ready) {
            return Err("done, but its files are called changed: ".into());
        }
        if let Trouble::Cut(_, kind) = trouble {
            let left = self.image.lock().unwrap().cuts(self.player.root()).swap_remove(kind);
            self.player = Player { wishes, is_offline, sight, ..Player::with(&left) };
            self.image = Arc::default();
            self.image.lock().unwrap().sync_all(self.player.root());
        }
        let meddled = matches!(trouble, Trouble::Meddling(_));
        self.is_touched |= meddled;

        self.check_nothing_is_lost()?;
        self.check_outcome(&made, result, meddled)
    }
}

impl Run {
    /// For each plan, the files that it rewrites in place.
    fn plans(&self) -> Vec<Vec<String>> {
        let in_place = |report: &Report| match report {
            Report::Planned { in_place, .. } => Some(in_place.clone()),
            _ => None,
        };
        self.reports.iter().filter_map(in_place).collect()
    }
}

fn seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("MODEL_SEEDS").unwrap_or("0..60".into());
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

/// Each has what went wrong, its seed and its history.
fn assert_none(failures: &[(String, u64, Vec<String>)]) {
    let mut kinds: BTreeMap<&str, Vec<_>> = BTreeMap::new();
    for failure in failures {
        kinds.entry(failure.0.split(':').next().unwrap()).or_default().push(failure);
    }
    for (kind, failures) in &kinds {
        let seeds: Vec<_> = failures.iter().map(|it| it.1).take(12).collect();
        let (what, seed, history) = failures.iter().min_by_key(|it| it.2.len()).unwrap();
        println!("{kind}: {} seeds, {seeds:?}\n  seed {seed}: {what}", failures.len());
        history.iter().for_each(|line| println!("    {line}"));
    }
    assert!(failures.is_empty(), "{} seeds failed", failures.len());
}

fn explore(scope: Scope) {
    let (rewrites, runs) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let tell = |seed: u64| {
        let mut story = Story::new(seed, scope);
        let told = story.tell();
        let in_place = story.history.iter().filter(|line| line.contains("Ok([[\"")).count();
        rewrites.fetch_add(in_place, Ordering::Relaxed);
        runs.fetch_add(story.history.len(), Ordering::Relaxed);
        Some((told.err()?, seed, story.history))
    };
    let failures: Vec<_> = seeds().into_par_iter().filter_map(tell).collect();
    println!("{runs:?} steps, with {rewrites:?} whole rewrites in place");
    assert_none(&failures);
}

#[test]
fn a_file_that_a_killed_run_set_aside_outlasts_a_power_cut_in_the_next() {
    for (seed, paks) in [(101_763, false), (104_661, false), (104_641, true)] {
        Story::new(seed, Scope { links: false, paks, late_losses: true }).tell().unwrap();
    }
}

#[test]
fn a_journal_that_a_killed_run_deleted_does_not_come_back_after_a_later_power_cut() {
    Story::new(401_394, Scope { links: false, paks: true, late_losses: true }).tell().unwrap();
}

#[test]
fn a_pak_outlasts_a_power_cut_while_the_next_is_tried_for_a_mapping() {
    Story::new(910_111, Scope { links: false, paks: true, late_losses: false }).tell().unwrap();
}

#[test]
fn another_release_does_not_call_a_game_ready_with_a_killed_updates_empty_files() {
    Story::new(911_337, Scope { links: true, paks: false, late_losses: false }).tell().unwrap();
}

/// See journal/bugs/a-short-disk-plans-twice-after-a-power-cut.md.
#[test]
fn a_short_disk_needs_one_plan_after_a_power_cut_in_a_change_of_release() {
    let scope = Scope { links: false, paks: true, late_losses: false };
    Story::new(7_110_118, scope).tell().unwrap();
}

#[test]
fn random_updates_lose_nothing_and_end_in_the_right_tree() {
    explore(Scope { links: false, paks: false, late_losses: false });
}

#[test]
fn random_updates_of_builds_with_links_lose_nothing() {
    explore(Scope { links: true, paks: false, late_losses: false });
}

#[test]
fn a_power_cut_may_also_lose_what_an_earlier_killed_run_left_unsynced() {
    explore(Scope { links: false, paks: false, late_losses: true });
}

#[test]
fn random_rewrites_in_place_end_without_the_network() {
    explore(Scope { links: false, paks: true, late_losses: false });
}

#[test]
fn random_rewrites_in_place_end_though_a_power_cut_follows_a_kill() {
    explore(Scope { links: false, paks: true, late_losses: true });
}
