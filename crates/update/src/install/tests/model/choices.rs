//! Stories of a player who chooses parts for two releases, while runs are stopped, killed, cancelled and withdrawn.

use super::*;
use crate::install::clear_cancelled;
use crate::install::tests::bases::on;
use crate::install::tests::parts::{game, in_parts, only};

const CHOICES: [&str; 3] = ["linux", "linux,hd", "windows,linux"];

/// What the manual says of the choices.
struct Story {
    player: Player,
    /// The old release, and the one for which the player makes choices.
    releases: [Made; 2],
    installed: &'static str,
    /// Each with whether a fetch made it. The last one counts.
    pending: Vec<(&'static str, bool)>,
    history: Vec<String>,
}

impl Story {
    fn tell(&mut self, dice: &mut Dice) -> Result<(), String> {
        self.player.choose(self.installed, &self.releases[0]).unwrap();
        self.player.wishes.allow_older = true;
        for _ in 0..12 {
            let named = CHOICES.choose(dice).copied().filter(|_| dice.random());
            match dice.random_range(0..9) {
                0 | 1 => self.begin(named, true),
                2 | 3 => self.begin(named, false),
                4 => self.cancel(dice.random()),
                5 => self.meet_a_withdrawal(named),
                6 => self.commit(named, dice.random())?,
                _ => self.check(0)?,
            }
        }
        Ok(())
    }

    /// A fetch, or else an update that is stopped.
    fn begin(&mut self, named: Option<&'static str>, only_fetches: bool) {
        self.history.push(format!("begin {named:?}, only to fetch {only_fetches}"));
        self.player.while_asking = Some(Box::new(Controls::stop));
        self.player.only_fetches = only_fetches;
        assert_eq!(self.run(named, false).is_ok(), only_fetches);
        self.player.only_fetches = false;
        // A fetch takes the place of the last one, whose parts it no longer has if an update has chosen since.
        if only_fetches && (named.is_some() || self.pending.last().is_some_and(|it| !it.1)) {
            self.pending.retain(|it| !it.1);
        }
        self.pending.extend(named.map(|it| (it, only_fetches)));
    }

    fn cancel(&mut self, only_fetches: bool) {
        self.history.push(format!("cancel, only a fetch {only_fetches}"));
        let (disk, next) = (Disk::new(self.player.root()).unwrap(), &self.releases[1].release);
        clear_cancelled(&disk, Some(next.manifest()), only_fetches).unwrap();
        self.pending.retain(|it| only_fetches && !it.1);
    }

    fn meet_a_withdrawal(&mut self, named: Option<&'static str>) {
        self.history.push(format!("withdrawn {named:?}"));
        self.run(named, true).unwrap_err();
        self.pending.extend(named.map(|it| (it, false)));
        let mut since = self.pending.drain(..).skip_while(|it| !it.1);
        let fetched = since.next().filter(|fetched| since.all(|it| it.0 == fetched.0));
        drop(since);
        self.pending.extend(fetched);
    }

    /// And then a rollback.
    fn commit(&mut self, named: Option<&'static str>, is_killed: bool) -> Result<(), String> {
        self.history.push(format!("commit {named:?}, killed {is_killed}"));
        is_killed.then(|| self.player.kill_at("linux/game"));
        assert_eq!(self.run(named, false).is_err(), is_killed);
        let chosen = named.or(self.pending.drain(..).next_back().map(|it| it.0));
        self.installed = chosen.unwrap_or(self.installed);
        (!is_killed).then(|| self.check(1)).transpose()?;
        self.check(0)
    }

    fn run(&mut self, named: Option<&str>, is_withdrawn: bool) -> Result<Run, Error> {
        let next = Made { is_withdrawn, ..self.releases[1].clone() };
        match named {
            Some(parts) => self.player.choose(parts, &next),
            None => self.player.update(&next),
        }
    }

    fn check(&mut self, version: usize) -> Result<(), String> {
        self.history.push(format!("plain update to {version}"));
        self.player.update(&self.releases[version]).map_err(|it| format!("failed: {it}"))?;
        let is_right = read_tree(self.player.root()) == only(&game(version, 1), self.installed);
        require!(is_right, "other parts: than {}", self.installed);
        require!(self.player.condition() == Some(Condition::Ready), "not ready: ");
        Ok(())
    }
}

#[test]
fn a_choice_is_the_games_only_once_its_release_has_committed() {
    let first = release_as(&game(0, 1), &[], 1, in_parts);
    let releases = [first.clone(), on(&first, &game(1, 1))];
    let tell = |seed| {
        let mut story = Story {
            player: Player::with(&Tree::new()),
            releases: releases.clone(),
            installed: CHOICES[1],
            pending: Vec::new(),
            history: Vec::new(),
        };
        Some((story.tell(&mut Dice::seed_from_u64(seed)).err()?, seed, story.history))
    };
    assert_none(&seeds().into_par_iter().filter_map(tell).collect::<Vec<_>>());
}
