//! The record and the folder disagree, or the record is damaged.

use std::sync::atomic::{AtomicBool, Ordering};

use super::pins::rot;
use super::*;
use crate::installed;

fn is_ready(player: &Player) -> bool {
    installed(player.root()).unwrap().unwrap().ready
}

fn installed_as(build: &Tree) -> (Player, Made) {
    let (made, mut player) = (release(build, &[]), Player::with(&Tree::new()));
    player.update(&made).unwrap();
    (player, made)
}

#[test]
fn a_rotten_record_does_not_leave_the_old_versions_files_in_the_game() {
    let (old, new) = (tree([("event", file(1, 9))]), tree([("pak", file(2, 9))]));
    let (mut player, made) = installed_as(&old);
    player.room = |_| Ok(1 << 30);
    // Each run mends the one that is damaged.
    for note in ["installed", "installed.copy"] {
        if player.path(".patchswarm").join(note).exists() {
            rot(&player, note);
        }
        player.update(&made).unwrap();
    }
    rot(&player, "installed");
    player.update(&release(&new, &[])).unwrap();
    player.assert_holds(&[&new]);
}

#[test]
fn a_repair_that_changes_the_game_asks_about_a_withdrawal_and_a_check_does_not() {
    let [old, new] = [1, 2].map(|seed| tree([("game", file(seed, 9))]));
    let (mut player, made) = installed_as(&new);
    for is_restored in [false, true] {
        if is_restored {
            lay_out(player.root(), &old);
        }
        let has_asked = Arc::new(AtomicBool::new(false));
        let flag = has_asked.clone();
        player.while_asking = Some(Box::new(move |_| flag.store(true, Ordering::SeqCst)));
        player.update(&made).unwrap();
        assert_eq!(has_asked.load(Ordering::SeqCst), is_restored);
    }
}

#[test]
fn a_game_in_which_a_repair_has_found_a_file_missing_is_not_ready_until_it_is_back() {
    let game = tree([("game", file(1, 9)), ("pak", file(2, 9))]);
    let (mut player, made) = installed_as(&game);
    for is_put_back in [true, false] {
        fs::remove_file(player.path("game")).unwrap();
        player.is_offline = true;
        player.refusal(&made);
        assert!(!is_ready(&player));
        // It is not half updated, so a withdrawal still counts.
        let withdrawn = Made { is_withdrawn: true, ..made.clone() };
        assert!(player.refusal(&withdrawn).to_string().contains("withdrawn"));
        if is_put_back {
            lay_out(player.root(), &game);
            assert!(is_ready(&player));
        }
        player.is_offline = is_put_back;
        player.update(&made).unwrap();
        assert!(is_ready(&player));
    }
}

#[test]
fn an_update_to_another_release_says_so_only_of_a_game_that_is_gone() {
    let (mut player, _) = installed_as(&tree([("game", file(1, 9)), ("intro", file(2, 9))]));
    let next = release(&tree([("game", file(3, 9))]), &[]);
    player.is_offline = true;
    for (path, is_playable) in [("intro", true), ("game", false)] {
        fs::remove_file(player.path(path)).unwrap();
        player.refusal(&next);
        assert_eq!(is_ready(&player), is_playable);
    }
}

/// The player has moved these paths of the game to another disk, and linked them.
fn linked(build: &Tree, paths: &[&str]) -> (Player, TempDir) {
    let ((player, _), away) = (installed_as(build), scratch());
    for path in paths {
        fs::rename(player.path(path), away.path().join(path)).unwrap();
        symlink(away.path().join(path), player.path(path)).unwrap();
    }
    (player, away)
}

#[test]
fn a_folder_that_is_only_linked_is_not_missing() {
    let game = tree([("paks/pak", file(1, 9))]);
    let (mut player, _away) = linked(&game, &["paks"]);
    let made = installed_as(&game).1;
    assert!(matches!(player.refusal(&made), Error::InTheWay(_)));
    assert!(is_ready(&player));
}

#[test]
fn the_link_to_a_dropped_file_or_folder_is_set_aside() {
    let dropped = tree([("dlc/maps/pak", file(1, 9)), ("pak", file(2, 9))]);
    let (new, (mut player, away)) =
        (tree([("game", file(3, 9))]), linked(&dropped, &["dlc", "pak"]));
    player.update(&release(&new, &[])).unwrap();
    player.assert_holds(&[&new]);
    assert_eq!(Vec::from_iter(player.set_aside().keys()), ["dlc", "pak"]);
    assert!(read_tree(away.path()) == dropped);
}

/// See journal/bugs/a-dropped-pak-stayed-behind-a-link.md.
#[test]
#[should_panic(expected = "known issue: a dropped file is still in reach")]
fn a_dropped_file_leaves_a_linked_folder_that_holds_saves_too() {
    let (mut player, away) = linked(&tree([("dlc/pak", file(1, 9))]), &["dlc"]);
    fs::write(away.path().join("dlc/save"), "mine").unwrap();
    player.update(&release(&tree([("game", file(3, 9))]), &[])).unwrap();
    assert!(player.path("dlc/save").exists());
    assert!(!player.path("dlc/pak").exists(), "known issue: a dropped file is still in reach");
}

/// See journal/bugs/a-withdrawn-release-undid-a-restored-backup.md.
#[test]
#[should_panic(expected = "known issue: the record names a version that is not there")]
fn a_version_that_is_put_back_by_hand_does_not_pass_for_the_one_on_record() {
    let [old, new] = [1, 2].map(|seed| tree([("game", file(seed, 9))]));
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    player.update(&made).unwrap();
    lay_out(player.root(), &old);
    player.is_offline = true;
    player.refusal(&made);
    assert!(!is_ready(&player), "known issue: the record names a version that is not there");
}

#[test]
fn nor_is_the_player_kept_from_it_because_it_has_fewer_files() {
    let old = tree([("game", file(1, 9))]);
    let new = tree([("game", file(2, 9)), ("more", file(3, 9))]);
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    player.update(&made).unwrap();
    lay_out(player.root(), &old);
    fs::remove_file(player.path("more")).unwrap();
    player.is_offline = true;
    player.refusal(&made);
    assert!(is_ready(&player));
}
