//! The player's files stay where the game finds them, and no file of another version is called right.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::bases::{adjusted_on, on};
use super::outcomes::flip;
use super::parts::{game, in_parts, only};
use super::*;
use crate::verify;

fn installed(made: &Made) -> Player {
    let mut player = Player::with(&Tree::new());
    player.update(made).unwrap();
    player
}

fn keep_saves(recipe: &mut Recipe) {
    recipe.keep = vec!["*.sav".into()];
}

#[test]
fn a_kept_save_takes_its_new_spelling_wherever_the_update_is_killed() {
    let with = |path, seed| tree([("game", file(seed, 9)), (path, file(1, 9))]);
    let first = release_as(&with("User/Slot.sav", 2), &[], 1, keep_saves);
    for path in ["user/Slot.sav", "User/slot.sav", "user/slot.sav"] {
        let second = adjusted_on(&first, &with(path, 3), |_| true, keep_saves);
        for changes in 0.. {
            let (mut player, count) = (installed(&first), AtomicUsize::new(0));
            fs::write(player.path("User/Slot.sav"), noise(4, 20)).unwrap();
            player.gate = Some(Box::new(move |_, _| match count.fetch_add(1, Ordering::SeqCst) {
                so_far if so_far < changes => Ok(()),
                _ => Err(io::Error::other("killed")),
            }));
            let is_done = player.update(&second).is_ok();
            player.update(&second).unwrap();
            player.assert_holds(&[&with(path, 3), &tree([(path, file(4, 20))])]);
            if is_done {
                break;
            }
        }
    }
}

#[test]
fn saves_join_a_folder_that_has_the_new_spelling_already_and_replace_nothing() {
    let [old, new] = ["User/defaults", "user/defaults"].map(|it| tree([(it, file(1, 9))]));
    let first = release(&old, &[]);
    let mut player = installed(&first);
    let staying =
        tree([("User/both", file(2, 9)), ("user/both", file(3, 9)), ("user/slots/2", file(4, 9))]);
    lay_out(player.root(), &staying);
    lay_out(player.root(), &tree([("User/slots/1", file(5, 9))]));
    let reports = player.update(&on(&first, &new)).unwrap().reports;
    player.assert_holds(&[&new, &staying, &tree([("user/slots/1", file(5, 9))])]);
    assert!(reports.contains(&Report::Left { path: "User/both".into() }));
}

#[test]
fn a_mod_does_not_make_a_save_pass_for_an_old_versions_file() {
    let with = |seed| tree([("game", file(seed, 9)), ("pak", file(1, 9))]);
    let first = release(&tree([("game", file(2, 9)), ("profile", file(3, 9))]), &[]);
    let third = on(&on(&first, &with(4)), &with(5));
    let (mut player, save) = (Player::with(&with(4)), tree([("profile", file(6, 20))]));
    lay_out(player.root(), &save);
    fs::write(player.path("pak"), "a mod").unwrap();
    player.update(&third).unwrap();
    player.assert_holds(&[&with(5), &save]);
}

#[test]
fn a_dropped_pak_that_is_copied_back_is_a_fault_and_is_set_aside() {
    let (pak, new) = (tree([("old.pak", file(1, 50_000))]), tree([("game", file(2, 9))]));
    let second = on(&release(&pak, &[]), &new);
    let mut player = installed(&second);
    lay_out(player.root(), &pak);
    assert_eq!(verify(&second.release, player.root()).unwrap().len(), 1);
    assert_eq!(player.condition(), Some(Condition::Changed));
    player.update(&second).unwrap();
    player.assert_holds(&[&new]);
    assert!(player.set_aside() == pak);
}

#[test]
fn a_copy_with_no_record_loses_the_parts_that_are_not_chosen() {
    let (game, mut player) = (game(0, 1), Player::with(&game(0, 1)));
    player.choose("linux", &release_as(&game, &[], 1, in_parts)).unwrap();
    player.assert_holds(&[&only(&game, "linux")]);
    assert!(player.set_aside().is_empty());
}

#[test]
fn a_quick_update_reads_a_file_that_was_kept_until_now() {
    let game = tree([("game", file(1, 9)), ("rules.sav", file(2, 9))]);
    let marked = release_as(&game, &[], 1, keep_saves);
    let mut player = installed(&marked);
    fs::write(player.path("rules.sav"), noise(3, 9)).unwrap();
    super::super::found::settle(&File::open(player.path("rules.sav")).unwrap()).unwrap();
    player.update(&marked).unwrap();
    player.wishes.quick = true;
    player.update(&release(&game, &[])).unwrap();
    player.assert_holds(&[&game]);
    assert!(player.set_aside() == tree([("rules.sav", file(3, 9))]));
}

#[test]
fn rot_that_verify_has_found_is_not_ready_and_a_quick_update_mends_it() {
    let [game, next] = [1, 2].map(|seed| tree([("pak", file(seed, 9))]));
    let made = release(&game, &[]);
    let mut player = installed(&made);
    assert_eq!(verify(&on(&made, &next).release, player.root()).unwrap().len(), 1);
    assert_eq!(player.condition(), Some(Condition::Ready));
    flip(&player.path("pak"), 0);
    assert_eq!(verify(&made.release, player.root()).unwrap().len(), 1);
    assert_eq!(player.condition(), Some(Condition::Changed));
    player.wishes.quick = true;
    player.update(&made).unwrap();
    player.assert_holds(&[&game]);
    assert_eq!(player.condition(), Some(Condition::Ready));
}

#[test]
fn a_rollback_passes_over_the_only_chosen_part_and_the_fix_brings_it_back() {
    let game = game(0, 1);
    let good = release_as(&only(&game, "windows"), &[], 1, |recipe| {
        in_parts(recipe);
        recipe.parts.truncate(1);
    });
    let (bad, mut player) =
        (adjusted_on(&good, &game, |_| true, in_parts), Player::with(&Tree::new()));
    player.choose("linux", &bad).unwrap();
    (player.wishes.allow_older, player.wishes.replace) = (true, true);
    for _ in 0..2 {
        player.update(&good).unwrap();
        player.assert_holds(&[&only(&game, "")]);
    }
    player.update(&on(&bad, &game)).unwrap();
    player.assert_holds(&[&only(&game, "linux")]);
}

#[test]
fn a_game_that_keeps_moving_its_save_away_does_not_stop_its_later_parts() {
    let mut game = game(0, 1);
    game.insert("slot.sav".into(), file(9, 9));
    let made = release_as(&game, &[], 1, |recipe| {
        in_parts(recipe);
        keep_saves(recipe);
    });
    let mut player = Player::with(&Tree::new());
    let [save, backup, later] = ["slot.sav", "slot.bak", "linux"].map(|it| player.path(it));
    player.gate = Some(Box::new(move |_, _| match later.exists() && save.exists() {
        true if backup.exists() => panic!("the blank save has taken the player's place"),
        true => fs::rename(&save, &backup),
        false => Ok(()),
    }));
    player.update(&made).unwrap();
    fs::rename(player.path("slot.bak"), player.path("slot.sav")).unwrap();
    player.assert_holds(&[&game]);
    assert_eq!(player.condition(), Some(Condition::Ready));
}
