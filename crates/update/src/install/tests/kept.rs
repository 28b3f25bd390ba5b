//! Files that the game changes, and that a release therefore writes only if they are absent.

use super::bases::{adjusted_on, on, relinked};
use super::*;
use crate::verify;

fn game(seed: u64) -> Tree {
    tree([("game", file(seed, 3 * PIECE)), ("config/video.ini", file(seed + 1, 40))])
}

fn keeping(new: &Tree, from: &[&Tree]) -> Made {
    release_as(new, from, 1, |recipe| recipe.keep = vec!["config".into()])
}

#[test]
fn the_players_settings_outlast_updates_and_repairs_and_leave_the_game_ready() {
    let (first, second) = (keeping(&game(1), &[]), keeping(&game(5), &[&game(1)]));
    let forms =
        [file(9, 40), file(9, 0), Node::Program(noise(9, 7)), Node::Link("/elsewhere".into())];
    for (settings, has_record) in forms.iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut player, own) =
            (Player::with(&game(1)), tree([("config/video.ini", settings.clone())]));
        if has_record {
            player.update(&first).unwrap();
        }
        fs::remove_file(player.path("config/video.ini")).unwrap();
        lay_out(player.root(), &own);
        assert_eq!(player.condition(), has_record.then_some(Condition::Ready));
        for _ in 0..2 {
            player.update(&second).unwrap();
            player.assert_holds(&[&game(5), &own]);
            assert_eq!(player.condition(), Some(Condition::Ready));
            assert!(player.set_aside().is_empty());
            assert_eq!(verify(&second.release, player.root()).unwrap(), []);
            fs::remove_file(player.path("game")).unwrap();
        }
    }
}

#[test]
fn settings_that_are_absent_are_written() {
    let (made, mut player) = (keeping(&game(1), &[]), Player::with(&Tree::new()));
    for _ in 0..2 {
        player.update(&made).unwrap();
        player.assert_holds(&[&game(1)]);
        fs::remove_file(player.path("config/video.ini")).unwrap();
        assert_eq!(player.condition(), Some(Condition::Changed));
    }
}

#[test]
fn settings_that_a_release_drops_are_set_aside() {
    let (mut player, own) = (Player::with(&Tree::new()), file(9, 40));
    player.update(&keeping(&game(1), &[])).unwrap();
    lay_out(player.root(), &tree([("config/video.ini", own.clone())]));
    player.update(&keeping(&tree([("game", file(5, 9))]), &[&game(1)])).unwrap();
    assert!(player.set_aside()["config/video.ini"] == own);
}

#[test]
fn a_release_that_names_none_keeps_those_of_the_last() {
    let last = keeping(&game(1), &[]).release;
    for (keep, kept) in [(vec![], "config/video.ini"), (vec!["game".into()], "game")] {
        let next =
            release_as(&game(5), &[], 1, |it| (it.earlier, it.keep) = (Some(last.clone()), keep));
        assert_eq!(Vec::from_iter(&next.release.index().kept), [kept]);
    }
}

#[test]
fn a_mark_outlasts_a_new_spelling() {
    let next = on(&keeping(&game(1), &[]), &tree([("Config/Video.ini", file(2, 40))]));
    assert_eq!(Vec::from_iter(&next.release.index().kept), ["Config/Video.ini"]);
}

#[test]
fn changed_settings_spoil_no_part_of_a_preload() {
    let (pak, settings) = (noise(1, 9 * PIECE), noise(2, PIECE / 2));
    let with = |pak, it| tree([("a.pak", Node::File(pak)), ("config/video.ini", Node::File(it))]);
    let new = with(relinked(&pak, 1), [&settings, &b"vsync"[..]].concat());
    let (first, mut player) = (keeping(&with(pak, settings), &[]), Player::with(&Tree::new()));
    let sealed = adjusted_on(&first, &new, |_| true, super::sealed::seal);
    player.update(&first).unwrap();
    fs::write(player.path("config/video.ini"), "mine").unwrap();
    player.update(&sealed.locked()).unwrap();
    assert_eq!(player.update(&sealed).unwrap().bytes, 0);
}

#[test]
fn a_quick_update_sets_aside_an_edit_with_the_same_length_and_time_once_its_mark_is_gone() {
    for settings in [file(2, 40), file(7, 40)] {
        let (mut player, mut new) = (Player::with(&Tree::new()), game(5));
        new.insert("config/video.ini".into(), settings);
        player.update(&keeping(&game(1), &[])).unwrap();
        super::outcomes::flip(&player.path("config/video.ini"), 0);
        let edit = Node::File(fs::read(player.path("config/video.ini")).unwrap());
        player.wishes.quick = true;
        player.update(&release(&new, &[&game(1)])).unwrap();
        player.assert_holds(&[&new]);
        assert!(player.set_aside().into_values().eq([edit]));
    }
}
