//! What the next release finds, after an update that never reached the game.

use super::untouched::{kill_after, killed_before_its_first_change, many_paks};
use super::*;
use crate::installed;

fn numbered(number: u64, build: &Tree) -> Made {
    release_as(build, &[], 1, |recipe| recipe.number = number)
}

#[test]
fn empty_files_and_folders_go_with_the_next_update_unless_the_player_has_filled_them() {
    let old = tree([("pak", file(1, PIECE))]);
    let empty = || Node::File(Vec::new());
    let added = tree([("a/b/flag", empty()), ("a/c", Node::Folder), ("log/today", empty())]);
    let new = added.clone().into_iter().chain(tree([("pak", file(2, PIECE))])).collect();
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    player.update(&release(&old, &[])).unwrap();
    player.kill_at("unjudged/pak");
    player.update(&made).unwrap_err();
    player.assert_holds(&[&old, &added]);
    player.refusal(&Made { is_withdrawn: true, ..made });
    assert!(installed(player.root()).unwrap().unwrap().ready);

    let (log, next) = (tree([("log/today", file(4, 9))]), tree([("pak", file(3, PIECE))]));
    lay_out(player.root(), &log);
    player.update(&release(&next, &[&old])).unwrap();
    player.assert_holds(&[&next, &log]);
    assert_eq!(player.record().leftovers, []);
}

#[test]
fn a_players_file_stays_at_a_path_that_only_that_release_lists() {
    for is_run_again in [true, false] {
        let (mut player, withdrawn) = killed_before_its_first_change();
        lay_out(player.root(), &tree([("bonus", file(9, 9))]));
        fs::remove_file(player.path("intro")).unwrap();
        if is_run_again {
            player.refusal(&withdrawn);
        }
        player.update(&release(&tree([("pak", file(3, PIECE))]), &[])).unwrap();
        assert!(read_tree(player.root()).get("bonus") == Some(&file(9, 9)));
    }
}

#[test]
fn the_release_that_a_game_still_holds_is_not_refused_as_older() {
    let (old, new) = paks(100, 0);
    let made = release(&new, &[&old]);
    for has_record in [true, false] {
        let mut player = Player::with(&old);
        (player.wishes.is_pinned, player.wishes.disk_max) = (true, 100 * PIECE as u64);
        if has_record {
            player.update(&numbered(9, &old)).unwrap();
        }
        kill_after(&mut player, "rewrite/journal", &made);
        if has_record {
            assert!(matches!(player.refusal(&numbered(8, &old)), Error::Older { .. }));
        }
        player.is_offline = true;
        player.update(&numbered(9, &old)).unwrap();
        player.assert_holds(&[&old]);
    }
}

#[test]
fn but_it_is_once_the_newer_one_has_changed_the_game() {
    let build = |seed| tree([("a", file(seed, 9)), ("b", file(seed + 10, 9))]);
    let mut player = Player::with(&build(1));
    player.wishes.is_pinned = true;
    player.update(&numbered(9, &build(1))).unwrap();
    player.kill_at("unjudged/b");
    player.update(&numbered(10, &build(2))).unwrap_err();
    assert!(matches!(player.update(&numbered(9, &build(1))), Err(Error::Older { .. })));
    player.assert_holds(&[&build(2)]);
    assert_eq!(player.condition(), Some(Condition::Ready));
}

#[test]
fn empty_files_do_not_pass_for_the_version_that_a_game_with_no_record_holds() {
    let old = tree([("pak", file(1, PIECE))]);
    let added = tree(["a", "b", "profile"].map(|path| (path, Node::File(Vec::new()))));
    let new = added.into_iter().chain(tree([("z", file(2, 9))])).chain(old.clone()).collect();
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    player.kill_at("z");
    player.update(&made).unwrap_err();
    player.refusal(&Made { is_withdrawn: true, ..made });

    let (save, next) = (tree([("profile", file(4, 9))]), tree([("pak", file(3, PIECE))]));
    lay_out(player.root(), &save);
    player.update(&release(&next, &[&old])).unwrap();
    player.assert_holds(&[&next, &save]);
}

/// See journal/bugs/a-rotten-note-lets-a-withdrawn-release-in.md.
#[test]
fn a_withdrawn_release_stays_out_though_the_note_of_what_was_before_has_rotted() {
    let (mut player, withdrawn) = killed_before_its_first_change();
    super::pins::rot(&player, "installed");
    let is_out = player.update(&withdrawn).is_err();
    assert!(is_out);
}

/// Version 2 changes both files and adds one. It is killed when `b` is all that is left to change.
fn killed_halfway(has_record: bool) -> (Player, Tree, Made) {
    let old = tree([("a", file(1, 9)), ("b", file(2, 9))]);
    let new = tree([("a", file(3, 9)), ("added/pak", file(4, 9)), ("b", file(5, 9))]);
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    if has_record {
        player.update(&numbered(9, &old)).unwrap();
    }
    player.kill_at("unjudged/b");
    player.update(&made).unwrap_err();
    assert!(player.path("added/pak").exists());
    (player, old, made)
}

#[test]
fn a_withdrawn_release_is_not_finished_over_a_version_that_the_player_has_put_back() {
    for (has_record, was_resumed) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut player, old, made) = killed_halfway(has_record);
        if was_resumed {
            player.kill_at("unjudged/b");
            player.update(&made).unwrap_err();
        }
        lay_out(player.root(), &old);
        let error = player.update(&Made { is_withdrawn: true, ..made }).unwrap_err();
        assert!(error.to_string().contains("withdrawn"), "{error}");
        player.assert_holds(&[&old]);
        assert_eq!(player.condition(), has_record.then_some(Condition::Ready));
    }
}

#[test]
fn nor_is_it_finished_without_a_yes() {
    for is_put_back in [false, true] {
        let (mut player, old, made) = killed_halfway(true);
        if is_put_back {
            lay_out(player.root(), &old);
        }
        player.while_asking = Some(Box::new(|controls| controls.stop()));
        assert_eq!(player.update(&made).is_err(), is_put_back);
    }
}

#[test]
fn a_version_that_the_player_has_put_back_is_not_refused_as_older() {
    let (mut player, old, _) = killed_halfway(true);
    lay_out(player.root(), &old);
    player.update(&numbered(9, &old)).unwrap();
    player.assert_holds(&[&old]);
}

#[test]
fn a_withdrawn_rewrite_takes_no_more_paks_from_a_game_that_the_player_has_put_back() {
    let (old, new) = many_paks(2);
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    player.update(&numbered(9, &old)).unwrap();
    player.wishes.disk_max = 50 * PIECE as u64;
    let second = Disk::new(player.root()).unwrap().staged("1");
    player.gate = Some(Box::new(move |_, path| match path == second {
        true => Err(io::Error::other("killed")),
        false => Ok(()),
    }));
    player.update(&made).unwrap_err();
    assert!(Disk::new(player.root()).unwrap().staged("0").exists());
    lay_out(player.root(), &old);
    player.refusal(&Made { is_withdrawn: true, ..made });
    assert_eq!(player.condition(), Some(Condition::Ready));
}

#[test]
fn a_withdrawn_release_that_only_adds_files_loses_those_that_it_has_added() {
    let old = tree([("game", file(1, 9))]);
    let new = tree([("game", file(1, 9)), ("x/first", file(2, 9)), ("x/second", file(3, 9))]);
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    player.update(&numbered(9, &old)).unwrap();
    player.kill_at("x/second");
    player.update(&made).unwrap_err();
    assert!(player.path("x/first").exists());
    player.update(&Made { is_withdrawn: true, ..made }).unwrap_err();
    player.assert_holds(&[&old]);
    assert_eq!(player.condition(), Some(Condition::Ready));
}

#[test]
fn so_it_does_beside_a_file_that_the_game_has_rewritten() {
    let old = tree([("game", file(1, 9)), ("settings", file(2, 9))]);
    let added = tree([("x/first", file(3, 9)), ("x/second", file(4, 9))]);
    let made = release(&old.clone().into_iter().chain(added).collect(), &[&old]);
    let mut player = Player::with(&old);
    player.update(&numbered(9, &old)).unwrap();
    for _ in 0..2 {
        player.kill_at("x/second");
        player.update(&made).unwrap_err();
    }
    let played = tree([("game", file(1, 9)), ("settings", file(5, 9))]);
    lay_out(player.root(), &played);
    player.update(&Made { is_withdrawn: true, ..made }).unwrap_err();
    player.assert_holds(&[&played]);
    assert_eq!(player.condition(), Some(Condition::Changed));
}

#[test]
fn a_first_install_that_was_cut_short_is_not_finished_once_it_is_withdrawn() {
    let game = tree([("first", file(1, 9)), ("second", file(2, 9))]);
    let (made, mut player) = (release(&game, &[]), Player::with(&Tree::new()));
    for _ in 0..2 {
        player.kill_at("second");
        player.update(&made).unwrap_err();
    }
    assert!(player.path("first").exists());
    let error = player.refusal(&Made { is_withdrawn: true, ..made.clone() });
    assert!(error.to_string().contains("withdrawn"), "{error}");
    assert_eq!(player.condition(), Some(Condition::HalfUpdated));
    player.update(&made).unwrap();
    player.assert_holds(&[&game]);
}

#[test]
fn one_that_was_to_add_files_and_has_gone_on_to_replace_some_is_finished() {
    let old = tree([("a", file(1, 9)), ("z", file(2, 9))]);
    let new = old.clone().into_iter().chain(tree([("b", file(3, 9)), ("c", file(4, 9))])).collect();
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    player.update(&numbered(9, &old)).unwrap();
    player.kill_at("c");
    player.update(&made).unwrap_err();
    lay_out(player.root(), &tree([("z", file(5, 9))]));
    player.kill_at("c");
    player.update(&made).unwrap_err();
    assert!(!player.path("z").exists());
    player.update(&Made { is_withdrawn: true, ..made }).unwrap();
    player.assert_holds(&[&new]);
}
