//! Stories of a live game: parts, kept saves, pre-loads, rollbacks, lost records, a change of release in
//! mid-commit, and disks that are only just large enough.

use std::process::Command;

use super::*;
use crate::install::state::{Commit, Start};
use crate::install::tests::bases::adjusted_on;
use crate::install::tests::sealed::seal;

const CHOICES: [&str; 4] = ["main", "main,fr", "main,de", "main,fr,de"];

/// Every disk within so many pieces of the least is tried.
const NEAR: usize = 4;

struct Story {
    dice: Dice,
    /// The last is sealed.
    versions: Vec<(Tree, Made)>,
    player: Player,
    /// What the game has saved, by its name in the profile's folder.
    saves: BTreeMap<&'static str, Node>,
    mods: Vec<Node>,
    /// The latest fetches, which an update is likely to be for.
    fetched: BTreeMap<usize, &'static str>,
    /// All versions and parts that were reported as fetched for the game as it is.
    enough: BTreeMap<usize, &'static str>,
    /// No manifest knows a later release's files, so a game with no record is not taken below this version.
    floor: usize,
    history: Vec<String>,
}

/// The two languages have most of their bytes in common.
fn next_build(dice: &mut Dice, paks: &mut [Vec<u8>; 3]) -> Tree {
    for pak in paks.iter_mut() {
        let at = dice.random_range(0..pak.len());
        match dice.random_range(0..3) {
            0 => pak.rotate_left(at),
            1 => _ = pak.splice(at..at, noise(dice.random(), dice.random_range(1..9 * PIECE))),
            _ => {}
        }
    }
    let [data, pak, movie] = paks.clone();
    let dubbed = |seed| Node::File([movie.clone(), noise(seed, 2 * PIECE)].concat());
    let extra = ["main/event", "fr/event", "de/event", "event"].choose(dice).unwrap();
    tree([
        ("data", Node::File(data)),
        ("main/pak", Node::File(pak)),
        ("main/game", file(dice.random(), 300)),
        ("fr/movie", dubbed(1)),
        ("de/movie", dubbed(2)),
        (extra, file(dice.random(), PIECE)),
        (
            ["Profile/slot.sav", "profile/slot.sav"].choose(dice).unwrap(),
            file(dice.random_range(3..5), 40),
        ),
    ])
}

fn with_parts(build: &Tree, parts: &str) -> Tree {
    let is_left_out =
        |path: &str| ["fr", "de"].iter().any(|it| is_within(path, it) && !parts.contains(it));
    without_profile(build).into_iter().filter(|(path, _)| !is_left_out(path)).collect()
}

/// Only its files.
fn without_profile(tree: &Tree) -> Tree {
    let is_the_games = |(path, node): &(String, Node)| {
        *node != Node::Folder && !is_within(&path.to_lowercase(), "profile")
    };
    tree.clone().into_iter().filter(is_the_games).collect()
}

impl Story {
    fn new(seed: u64) -> Self {
        let (mut dice, mut versions) = (Dice::seed_from_u64(seed), Vec::<(Tree, Made)>::new());
        let mut paks = [5, 70, 30].map(|pieces| noise(dice.random(), pieces * PIECE));
        for number in 0..4 {
            let build = next_build(&mut dice, &mut paks);
            let adjust = |recipe: &mut Recipe| {
                recipe.keep = vec!["*.sav".into()];
                recipe.parts = ["main", "fr", "de"].map(|it| (it.into(), it.into())).into();
                (number == 3).then(|| seal(recipe));
            };
            let made = match versions.last() {
                Some((_, base)) => adjusted_on(base, &build, |_| true, adjust),
                None => release_as(&build, &[], 1, adjust),
            };
            versions.push((build, made));
        }
        let (mut player, (saves, mods, fetched, enough, floor, history)) =
            (Player::with(&Tree::new()), Default::default());
        player.wishes.allow_older = true;
        Self { dice, versions, player, saves, mods, fetched, enough, floor, history }
    }

    fn tell(&mut self) -> Result<(), String> {
        for _ in 0..12 {
            let any =
                (self.dice.random_range(self.floor..4), *CHOICES.choose(&mut self.dice).unwrap());
            let fetched = self.fetched.clone().into_iter().choose(&mut self.dice);
            match self.dice.random_range(0..12) {
                0 | 1 => self.play(),
                2 => self.lose_the_record(),
                3 | 4 => self.fetch(any)?,
                5 => self.update(self.held().unwrap_or(any), false)?,
                6 | 7 => self.update(fetched.unwrap_or(any), false)?,
                8 if self.dice.random() => self.try_small_disks(fetched.unwrap_or(any))?,
                8 | 9 => self.update(any, false)?,
                _ => self.update(any, true)?,
            }
            self.check(&self.player)?;
        }
        Ok(())
    }

    /// The version and the parts of which the folder has just the files.
    fn held_by(&self, player: &Player) -> Option<(usize, &'static str)> {
        let found = without_profile(&read_tree(player.root()));
        let mut all = (0..4).flat_map(|version| CHOICES.map(|parts| (version, parts)));
        all.find(|&(version, parts)| with_parts(&self.versions[version].0, parts) == found)
    }

    fn held(&self) -> Option<(usize, &'static str)> {
        self.held_by(&self.player).filter(|_| self.player.condition() == Some(Condition::Ready))
    }

    fn profile(&self, version: usize) -> &String {
        self.versions[version].0.keys().find(|it| it.eq_ignore_ascii_case("profile")).unwrap()
    }

    fn play(&mut self) {
        let Some((version, _)) = self.held() else { return };
        let (name, bytes) = (
            *["slot.sav", "own", "mod"].choose(&mut self.dice).unwrap(),
            noise(self.dice.random(), 40),
        );
        self.history.push(format!("the player writes {name}"));
        if name == "mod" {
            fs::write(self.player.path("data"), &bytes).unwrap();
            self.mods.push(Node::File(bytes));
            self.fetched.clear();
            self.enough.clear();
        } else {
            fs::write(self.player.path(self.profile(version)).join(name), &bytes).unwrap();
            self.saves.insert(name, Node::File(bytes));
        }
    }

    fn lose_the_record(&mut self) {
        let Some((version, _)) = self.held() else { return };
        self.history.push("the record is lost".into());
        for note in ["installed", "installed.copy"] {
            fs::remove_file(self.player.path(".patchswarm").join(note)).unwrap();
        }
        self.floor = version;
        self.fetched.retain(|&it, _| it >= version);
        self.enough.retain(|&it, _| it >= version);
    }

    fn fetch(&mut self, (version, parts): (usize, &'static str)) -> Result<(), String> {
        let result = self.player.fetch(Some(parts), &self.versions[version].1.locked());
        self.history
            .push(format!("fetch {version} {parts}: {:?}", result.as_ref().map(|it| it.bytes)));
        match result {
            Err(Error::HalfUpdated(_) | Error::SealedMidway { .. }) => return Ok(()),
            Err(error) => return Err(format!("a fetch failed: {error}")),
            Ok(_) => self.fetched.retain(|&it, _| it > version),
        }
        self.enough.remove(&version);
        // A sealed release cannot be compared with a mod.
        if version < 3 || self.held().is_some() {
            self.fetched.insert(version, parts);
            self.enough.insert(version, parts);
        }
        Ok(())
    }

    fn update(
        &mut self,
        (version, parts): (usize, &'static str),
        is_killed: bool,
    ) -> Result<(), String> {
        let (is_a_check, count) = (self.held() == Some((version, parts)), AtomicUsize::new(0));
        let (at, own) = (self.dice.random_range(0..40), self.player.path(".patchswarm"));
        let begins = [own.join("set-aside"), own.join("rewrite"), own.join("installed.copy")];
        // The count starts with the commit or the rewrite.
        self.player.gate = Some(Box::new(move |_, path| {
            let has_begun =
                count.load(Ordering::SeqCst) > 0 || begins.iter().any(|it| path.starts_with(it));
            match is_killed && has_begun && count.fetch_add(1, Ordering::SeqCst) >= at {
                true => Err(io::Error::other("injected")),
                false => Ok(()),
            }
        }));
        self.player.wishes.quick = self.dice.random();
        let is_limited = self.dice.random_bool(0.3);
        self.player.wishes.disk_max = if is_limited { 100 * PIECE as u64 } else { u64::MAX };
        let before = read_tree(self.player.root());
        let result = self.run(None, (version, parts));
        (self.player.wishes.quick, self.player.wishes.disk_max) = (false, u64::MAX);
        self.history.push(format!(
            "to {version} {parts}, limited {is_limited}: {:?}",
            result.as_ref().map(|it| it.bytes).map_err(Error::to_string)
        ));
        let was_fetched = self.enough.get(&version) == Some(&parts);
        self.fetched.retain(|&it, _| is_a_check && it > version);
        let is_unchanged = read_tree(self.player.root()) == before;
        self.enough.retain(|&it, _| is_unchanged && it > version);
        match result {
            Ok(run) => {
                require!(!was_fetched || run.bytes == 0, "fetched again: {} bytes", run.bytes);
                require!(self.held() == Some((version, parts)), "done, but not that tree: ");
                self.floor = 0;
            }
            Err(Error::NoSpace { .. }) => require!(is_limited, "no room on an empty disk: "),
            Err(error) => require!(error.to_string().contains("injected"), "failed: {error}"),
        }
        self.check_a_mix_ends_offline()
    }

    fn run(
        &mut self,
        other: Option<&mut Player>,
        (version, parts): (usize, &str),
    ) -> Result<Run, Error> {
        let player = other.unwrap_or(&mut self.player);
        let parts = crate::Parts::Only(parts.split(',').map(String::from).collect());
        (player.wishes.parts, player.wishes.replace) = (Some(parts), true);
        player.update(&self.versions[version].1)
    }

    fn copy(&self) -> Player {
        let copy = Player { wishes: self.player.wishes.clone(), ..Player::with(&Tree::new()) };
        let copied =
            Command::new("cp").arg("-a").arg(self.player.path(".")).arg(copy.root()).status();
        assert!(copied.unwrap().success());
        copy
    }

    /// Whichever release is offered next, and even if that is withdrawn.
    fn check_a_mix_ends_offline(&mut self) -> Result<(), String> {
        // A first install that is cut short has no whole game to go back to.
        let is_first = |it: &Commit| matches!(&it.from, Start::Like(builds) if builds.is_empty());
        if self.player.condition() != Some(Condition::HalfUpdated)
            || self.player.record().state.commit().is_some_and(is_first)
        {
            return Ok(());
        }
        let (mut copy, version) = (self.copy(), self.dice.random_range(0..4));
        copy.is_offline = true;
        _ = copy.update(&Made { is_withdrawn: true, ..self.versions[version].1.clone() });
        require!(
            copy.condition() != Some(Condition::HalfUpdated),
            "a mix stays: beside version {version}"
        );
        self.check(&copy)
    }

    /// Finds the least room that does, to a piece, and then tries every disk near that, and a few larger ones.
    fn try_small_disks(&mut self, wanted: (usize, &'static str)) -> Result<(), String> {
        if self.player.condition() == Some(Condition::HalfUpdated) {
            return Ok(());
        }
        self.history.push(format!("small disks for {wanted:?}"));
        let (mut short, mut enough) = (0, 2048);
        while enough - short > 1 {
            let middle = usize::midpoint(short, enough);
            *(if self.fits(wanted, middle)? { &mut enough } else { &mut short }) = middle;
        }
        // The search has tried the two nearest. The limit moves by a few bytes with the times in the notes.
        for pieces in (enough.saturating_sub(NEAR).max(1)..short).chain(enough + 1..=enough + NEAR)
        {
            let fits = self.fits(wanted, pieces)?;
            require!(fits == (pieces >= enough), "more room fails: {pieces} against {enough}");
        }
        for most in [3, 10, 30, 100, 300] {
            let pieces = enough + self.dice.random_range(1..most);
            require!(self.fits(wanted, pieces)?, "more room fails: {pieces} against {enough}");
        }
        Ok(())
    }

    fn fits(&mut self, wanted: (usize, &'static str), pieces: usize) -> Result<bool, String> {
        let mut copy = self.copy();
        let (size, most) = (copy.leave_free(pieces * PIECE), copy.watch_the_disk());
        match self.run(Some(&mut copy), wanted) {
            Ok(run) => {
                require!(
                    run.plans().is_empty() || most.load(Ordering::SeqCst) <= size,
                    "the disk ran full: {pieces}"
                );
                let was_fetched = self.enough.get(&wanted.0) == Some(&wanted.1);
                require!(!was_fetched || run.bytes == 0, "fetched again on a small disk: {pieces}");
                require!(self.held_by(&copy) == Some(wanted), "done, but not that tree: {pieces}");
                self.check(&copy).map(|()| true)
            }
            Err(Error::NoSpace { .. }) => {
                require!(
                    read_tree(copy.root()) == read_tree(self.player.root()),
                    "no room, but changed: {pieces}"
                );
                Ok(false)
            }
            Err(error) => Err(format!("failed on a small disk: {error}")),
        }
    }

    fn check(&self, player: &Player) -> Result<(), String> {
        let (found, aside) =
            (read_tree(player.root()), read_tree(&player.path(".patchswarm/set-aside")));
        for own in self.saves.values().chain(&self.mods) {
            require!(found.values().chain(aside.values()).any(|it| it == own), "own file lost: ");
        }
        let may_start =
            |it: &Installed| matches!(it.condition, Condition::Ready | Condition::Playable);
        let Some(installed) = crate::installed(player.root()).unwrap().filter(may_start) else {
            return Ok(());
        };
        let version = self
            .versions
            .iter()
            .position(|it| it.1.release.manifest().id() == installed.release)
            .unwrap();
        for (path, node) in without_profile(&found) {
            require!(
                self.versions[version].0.get(&path) == Some(&node),
                "ready, but wrong: {path}"
            );
        }
        require!(!installed.ready || self.held_by(player).is_some(), "ready, but not whole: ");
        for (name, save) in &self.saves {
            require!(
                found.get(&format!("{}/{name}", self.profile(version))) == Some(save),
                "save moved: {name}"
            );
        }
        Ok(())
    }
}

#[test]
fn a_live_game_loses_nothing_is_never_stranded_and_is_ready_only_if_right() {
    let tell = |seed| {
        let mut story = Story::new(seed);
        Some((story.tell().err()?, seed, story.history))
    };
    assert_none(&seeds().into_par_iter().filter_map(tell).collect::<Vec<_>>());
}

#[test]
fn stories_that_once_failed_hold() {
    [1036, 1128, 1223, 1335, 1742, 20_068, 21_283, 22_014, 23_121, 24_459]
        .into_iter()
        .for_each(|seed| Story::new(seed).tell().unwrap());
}
