//! Releases with parts: what each player fetches, and in which order the parts come.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use rayon::prelude::*;

use super::bases::{adjusted_on, on, relinked};
use super::power::Image;
use super::*;
use crate::{Mistake, verify};

/// Both systems have one library, and their programs are alike. Every file changes with the `version`.
pub(super) fn game(version: usize, pieces: usize) -> Tree {
    let bytes = |seed| (0..version).fold(noise(seed, pieces * PIECE), |it, n| relinked(&it, n));
    let of = |seed| Node::File(bytes(seed));
    tree([
        ("data", of(1)),
        ("hd/textures", of(2)),
        ("linux/engine", of(3)),
        ("linux/game", Node::File(relinked(&bytes(4), 2))),
        ("windows/engine", of(3)),
        ("windows/game", of(4)),
    ])
}

pub(super) fn in_parts(recipe: &mut Recipe) {
    recipe.parts = ["windows", "linux", "hd"].map(|it| (it.into(), format!("{it}/**"))).into();
}

pub(super) fn only(tree: &Tree, parts: &str) -> Tree {
    let is_wanted = |path: &str| {
        path == "data" || parts.split(',').any(|it| path.split('/').next() == Some(it))
    };
    tree.clone().into_iter().filter(|(path, _)| is_wanted(path)).collect()
}

impl Player {
    /// Later updates name no parts.
    pub(super) fn choose(&mut self, parts: &str, made: &Made) -> Result<Run, Error> {
        let parts = if parts.is_empty() { "," } else { parts };
        (self.wishes.parts, self.wishes.replace) = (Some(parts.into()), false);
        let run = self.update(made);
        self.wishes.parts = None;
        run
    }
}

impl Run {
    fn playable(&self) -> (usize, &[String]) {
        let found = self.reports.iter().enumerate().find_map(|(place, report)| match report {
            Report::Playable { parts, .. } => Some((place, &parts[..])),
            _ => None,
        });
        found.expect("it was never playable")
    }
}

#[test]
fn a_player_fetches_only_its_parts_and_their_deltas_and_keeps_its_choice() {
    let [old, new] = [0, 1].map(|version| game(version, 20));
    let first = release_as(&old, &[], 1, in_parts);
    let second = on(&first, &new);
    for (parts, files) in [("", 1), ("linux", 3), ("windows", 3), ("windows,hd", 4)] {
        let mut player = Player::with(&Tree::new());
        assert_eq!(player.choose(parts, &first).unwrap().bytes / PIECE, files * 20);
        player.assert_holds(&[&only(&old, parts)]);
        let run = player.update(&second).unwrap();
        assert!(run.bytes < files * 2 * PIECE, "{parts}: {}", run.bytes);
        assert_eq!(run.playable().1.join(","), parts);
        player.assert_holds(&[&only(&new, parts)]);
        assert_eq!(verify(&second.release, player.root()).unwrap(), []);
        assert_eq!(player.condition(), Some(Condition::Ready));
    }
}

#[test]
fn a_base_with_no_parts_leaves_no_object_that_mixes_them() {
    let small = tree([("data", file(1, 90)), ("hd/a", file(2, 90)), ("linux/a", file(3, 90))]);
    let made = adjusted_on(&release(&small, &[]), &small, |_| true, in_parts);
    assert_eq!(Player::with(&Tree::new()).choose("linux", &made).unwrap().bytes, 180);
}

#[test]
fn the_game_is_playable_before_its_second_part_is_planned_and_ready_after_the_last() {
    let (game, mut player) = (game(0, 2), Player::with(&Tree::new()));
    let made = release_as(&game, &[], 1, in_parts);
    let mut questions = 0;
    player.while_asking = Some(Box::new(move |controls| {
        questions += 1;
        if questions == 2 {
            controls.stop();
        }
    }));
    assert!(matches!(player.choose("hd,linux", &made), Err(Error::Stopped)));
    player.assert_holds(&[&only(&game, "linux")]);
    assert_eq!(player.condition(), Some(Condition::Playable));
    assert_eq!(verify(&made.release, player.root()).unwrap().len(), 2);
    player.update(&made).unwrap();
    player.assert_holds(&[&only(&game, "linux,hd")]);
    assert_eq!(player.condition(), Some(Condition::Ready));

    let run = Player::with(&Tree::new()).update(&made).unwrap();
    let (place, parts) = run.playable();
    let plans = |reports: &[Report]| {
        reports.iter().filter(|it| matches!(it, Report::Planned { .. })).count()
    };
    assert_eq!(parts, ["windows"]);
    assert_eq!((plans(&run.reports[..place]), plans(&run.reports[place..])), (1, 2));
}

#[test]
fn adding_and_dropping_a_part_loses_none_of_the_players_files() {
    let (game, mine) =
        (game(0, 4), tree([("hd/textures", file(8, 9)), ("windows/save", file(9, 9))]));
    let (made, mut player) = (release_as(&game, &[], 1, in_parts), Player::with(&mine));
    player.choose("windows", &made).unwrap();
    player.assert_holds(&[&only(&game, "windows"), &mine]);
    assert_eq!(player.choose("windows,hd", &made).unwrap().bytes, 4 * PIECE);

    fs::write(player.path("windows/game"), noise(10, 9)).unwrap();
    assert_eq!(player.choose("", &made).unwrap().bytes, 0);
    player.assert_holds(&[&only(&game, ""), &only(&mine, "windows")]);
    let aside = player.set_aside();
    assert!(aside.into_values().eq([file(8, 9), file(10, 9)]));
    player.choose("all", &made).unwrap();
    player.assert_holds(&[&mine, &game]);
}

#[test]
fn a_misspelt_part_is_refused_and_a_chosen_one_may_be_missing_after_a_rollback() {
    let (game, mut player) = (game(0, 2), Player::with(&Tree::new()));
    let made = release_as(&game, &[], 1, in_parts);
    player.choose("linux,hd", &made).unwrap();
    assert!(matches!(player.choose("linux,hq", &made), Err(Error::NoSuchPart { .. })));
    let with = |parts: &'static str| {
        release_as(&only(&game, parts), &[], 1, |recipe| {
            in_parts(recipe);
            recipe.parts.retain(|(name, _)| parts.contains(name));
        })
    };
    player.wishes.replace = true;
    assert!(matches!(player.refusal(&with("windows")), Error::NoSuchPart { .. }));
    player.update(&with("windows,linux")).unwrap();
    player.update(&made).unwrap();
    player.assert_holds(&[&only(&game, "linux,hd")]);
}

#[test]
fn a_renamed_part_stays_after_a_preload_under_its_new_name_and_after_a_rollback() {
    let (game, mut player) = (game(0, 2), Player::with(&Tree::new()));
    let old = release_as(&game, &[], 1, in_parts);
    let new = release_as(&game, &[], 1, |recipe| {
        in_parts(recipe);
        recipe.parts[0].0 = "win64".into();
        super::sealed::seal(recipe);
    });
    player.choose("windows,hd", &old).unwrap();
    player.choose("win64,hd", &new.locked()).unwrap();
    for made in [&old, &new, &old] {
        player.update(made).unwrap();
        player.assert_holds(&[&only(&game, "windows,hd")]);
        assert_eq!(verify(&made.release, player.root()).unwrap(), []);
    }
    player.choose("win64,linux", &old).unwrap();
    player.assert_holds(&[&only(&game, "windows,linux")]);
}

#[test]
fn the_limit_on_disk_holds_for_all_parts_together() {
    let (game, size) = (game(0, 100), 400 * PIECE as u64);
    let made = release_as(&game, &[], 1, in_parts);
    for (disk_max, fits) in [(size * 9 / 10, false), (size * 11 / 10, true)] {
        let mut player = Player::with(&Tree::new());
        player.wishes.disk_max = disk_max;
        assert_eq!(player.choose("windows,hd", &made).is_ok(), fits, "{disk_max}");
    }
}

#[test]
fn parts_that_overlap_are_empty_or_are_forgotten_are_refused() {
    let (work, game) = (scratch(), game(0, 1));
    fs::create_dir(work.path().join("build")).unwrap();
    lay_out(&work.path().join("build"), &game);
    let refusal = |parts: &[(&str, &str)], earlier| {
        let parts = parts.iter().map(|&(name, glob)| (name.into(), glob.into())).collect();
        let recipe = Recipe {
            parts,
            earlier,
            product: "game".into(),
            ..Recipe::new(work.path().join("build"))
        };
        let terms = Terms::example(identity(0).id());
        recipe.make(&work.path().join("objects"), terms, &identity(1), &|_, _, _| ()).unwrap_err()
    };
    let overlap = refusal(&[("a", "linux"), ("b", "engine")], None).to_string();
    assert!(overlap.contains("linux/engine is in the parts a and b"), "{overlap}");
    for name in ["", "all", "a,b"] {
        assert!(matches!(refusal(&[(name, "hd")], None), Error::Pattern { .. }));
    }
    let earlier = release_as(&game, &[], 1, in_parts).release;
    let error = refusal(&[("windows", "windows"), ("hd", "hq")], Some(earlier));
    let Error::Mistakes(mistakes) = error else { panic!("{error}") };
    assert!(matches!(mistakes[..], [Mistake::EmptyPart(_), Mistake::PartLeftOut(_)]));
}

/// Promises 1f and 1g, for a first install, an update that adds a part, and a change of parts. After each
/// kind of crash the player changes its mind once more.
#[test]
fn no_crash_leaves_a_mixed_game_called_playable_or_a_partial_one_called_ready() {
    let (versions, save) = ([0, 1].map(|it| game(it, 1)), tree([("hd/save", file(9, 9))]));
    let first = release_as(&versions[0], &[], 1, in_parts);
    let second = on(&first, &versions[1]);
    for (had, made, parts) in [
        (None, &first, "linux,hd"),
        (Some("linux"), &second, "linux,hd"),
        (Some("windows,hd"), &first, "linux"),
    ] {
        let crash = |changes: usize| {
            let mut player = Player::with(&save);
            had.inspect(|had| _ = player.choose(had, &first).unwrap());
            let (image, made_so_far) =
                (Arc::new(Mutex::new(Image::default())), AtomicUsize::new(0));
            image.lock().unwrap().sync_all(player.root());
            let (synced, download) = (image.clone(), player.path(".patchswarm/download"));
            player.gate = Some(Box::new(move |change, path| {
                if made_so_far.fetch_add(1, Ordering::SeqCst) >= changes {
                    return Err(io::Error::other("killed"));
                }
                synced.lock().unwrap().follow_with_download(change, path, &download);
                Ok(())
            }));
            let error = player.choose(parts, made).err()?;
            assert!(error.to_string().contains("killed"), "{error}");
            Some(image.lock().unwrap().cuts(player.root()))
        };
        let mut seen = std::collections::HashSet::new();
        let disks =
            (0..).map_while(crash).flatten().filter(|it| seen.insert(crashes::timeless(it)));
        let disks = Vec::from_iter(disks);
        assert!(disks.len() > 50);
        disks.par_iter().for_each(|disk| {
            let mut player = Player::with(disk);
            if let Some(whole) = player.called_whole() {
                let version =
                    &versions[usize::from(whole.release == second.release.manifest().id())];
                let super::super::state::State::Holds(held) = player.record().state else {
                    unreachable!()
                };
                let folders = BTreeSet::from_iter(held.build.entries().iter().map(|it| &*it.path));
                player.assert_holds(&[&only(version, &Vec::from_iter(folders).join(",")), &save]);
                let choice =
                    super::super::Choice::read(&Disk::new(player.root()).unwrap()).unwrap();
                let is_done = whole.release == made.release.manifest().id()
                    && !choice.has_parts_to_come(&held);
                let faults = verify(&made.release, player.root()).unwrap();
                assert!(!is_done || faults.iter().all(|it| it.problem == crate::Problem::Dropped));
            }
            player.choose("windows", &second).unwrap();
            player.assert_holds(&[&only(&versions[1], "windows"), &save]);
        });
    }
}

/// Whether an update leaves the old game alone if a link has the place of a new part's folder.
fn is_refused_at_once_for_a_later_part(has_a_record: bool) -> bool {
    let (old, elsewhere) = (only(&game(0, 20), "linux"), scratch());
    let (first, mut player) = (release_as(&game(0, 20), &[], 1, in_parts), Player::with(&old));
    has_a_record.then(|| player.choose("linux", &first).unwrap());
    symlink(elsewhere.path(), player.path("hd")).unwrap();
    let before = read_tree(player.root());
    let ended = player.choose("linux,hd", &super::bases::on(&first, &game(1, 20)));
    assert!(matches!(ended, Err(Error::InTheWay(_))));
    read_tree(player.root()) == before
}

#[test]
fn an_obstacle_in_a_later_part_is_met_before_anything_changes() {
    assert!(is_refused_at_once_for_a_later_part(true));
}

/// See journal/bugs/a-later-parts-obstacle-is-met-after-the-change.md.
#[test]
#[should_panic(expected = "known issue: the first parts are updated")]
fn so_it_is_in_a_game_with_no_record() {
    assert!(is_refused_at_once_for_a_later_part(false), "known issue: the first parts are updated");
}
