//! What the next release finds, after an update that never reached the game.

use super::untouched::{kill_after, killed_before_its_first_change};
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
    assert!(!player.path(".patchswarm/strays").exists());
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
    assert!(matches!(player.refusal(&numbered(9, &build(1))), Error::Older { .. }));
    assert!(!installed(player.root()).unwrap().unwrap().ready);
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
    super::pins::rot(&player, "before");
    let is_out = player.update(&withdrawn).is_err();
    assert!(is_out);
}
