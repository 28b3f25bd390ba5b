//! What an install has noted gives way to what the player, the game or the studio does afterwards.

use super::bases::{adjusted_on, on};
use super::outcomes::flip;
use super::parts::{game, in_parts, only};
use super::sealed::seal;
use super::*;
use crate::verify;

fn new_player() -> (Player, Made) {
    (Player::with(&Tree::new()), release_as(&game(0, 20), &[], 1, in_parts))
}

#[test]
fn choosing_the_installed_parts_again_outranks_a_fetch_of_fewer() {
    let (mut player, first) = new_player();
    let next = adjusted_on(&first, &game(1, 20), |_| true, seal);
    player.choose("linux,hd", &first).unwrap();
    player.fetch(Some("linux"), &next.locked()).unwrap();
    player.choose("linux,hd", &first).unwrap();
    player.update(&next).unwrap();
    player.assert_holds(&[&only(&game(1, 20), "linux,hd")]);
}

#[test]
fn a_new_players_parts_outlast_a_rollback() {
    let (mut player, first) = new_player();
    player.fetch(Some("linux"), &on(&first, &game(1, 20))).unwrap();
    player.update(&first).unwrap();
    player.assert_holds(&[&only(&game(0, 20), "linux")]);
}

#[test]
fn a_sealed_release_takes_the_parts_of_the_preload_that_it_replaces() {
    let build = |seed| tree([("fr", file(seed, PIECE)), ("de", file(seed + 10, PIECE))]);
    let [replaced, next] = [1, 2].map(|seed| {
        release_as(&build(seed), &[], 1, |recipe| {
            recipe.parts = ["fr", "de"].map(|it| (it.into(), it.into())).into();
            seal(recipe);
        })
    });
    for own in [Tree::new(), saves()] {
        let mut player = Player::with(&own);
        player.fetch(Some("fr"), &replaced.locked()).unwrap();
        player.fetch(None, &next.locked()).unwrap();
        player.update(&next).unwrap();
        player.assert_holds(&[&own, &tree([("fr", file(2, PIECE))])]);
    }
}

#[test]
fn a_game_is_ready_again_once_verify_finds_it_restored() {
    let mut player = Player::with(&Tree::new());
    let made = release(&tree([("pak", file(1, 9))]), &[]);
    player.update(&made).unwrap();
    for (faults, condition) in [(1, Condition::Changed), (0, Condition::Ready)] {
        flip(&player.path("pak"), 0);
        assert_eq!(verify(&made.release, player.root()).unwrap().len(), faults);
        assert_eq!(player.condition(), Some(condition));
    }
}

/// Whether a download is still enough, if a short disk has turned it into staged files and the live game is then updated.
fn is_enough_after(is_hotfix: bool) -> bool {
    let (first, mut player) =
        (release(&tree([("game", file(1, 9))]), &[]), Player::with(&Tree::new()));
    let beta = on(&first, &tree([("game", file(2, 9)), ("pak", file(3, 900 * PIECE))]));
    player.update(&first).unwrap();
    player.fetch(None, &beta).unwrap();
    player.leave_free(700 * PIECE);
    player.while_asking = Some(Box::new(Controls::stop));
    assert!(matches!(player.update(&beta), Err(Error::Stopped)));
    let live = if is_hotfix { on(&first, &tree([("game", file(4, 9))])) } else { first };
    player.update(&live).unwrap();
    let (wishes, pace) = ((&[].into(), &player.wishes), Pace::unwatched());
    let (told, _) = crate::install::cost(&beta.release, wishes, player.root(), &pace).unwrap();
    told < 9 * PIECE as u64 && player.update(&beta).is_ok_and(|it| it.bytes < 9 * PIECE)
}

#[test]
fn a_check_of_the_live_game_keeps_a_download_that_has_become_staged_files() {
    assert!(is_enough_after(false));
}

#[test]
fn a_hotfix_keeps_a_download_that_has_become_staged_files() {
    assert!(is_enough_after(true), "the download is fetched again");
}

/// Whether a file stays that the second release has dropped, and that then comes back with the same bytes.
fn stays_if_written_again(path: &str, len: usize, keep: &[&str]) -> bool {
    let (defaults, new) = (tree([(path, file(1, len))]), tree([("game", file(2, 9))]));
    let keep = |it: &mut Recipe| it.keep = keep.iter().map(|&it| it.into()).collect();
    let (first, mut player) = (release_as(&defaults, &[], 1, keep), Player::with(&Tree::new()));
    let second = on(&first, &new);
    player.update(&first).unwrap();
    player.update(&second).unwrap();
    lay_out(player.root(), &defaults);
    let is_sound = verify(&second.release, player.root()).unwrap().is_empty();
    player.update(&second).unwrap();
    assert_eq!(is_sound, player.path(path).exists());
    is_sound
}

#[test]
fn a_large_dropped_file_stays_if_it_is_settings_or_kept() {
    assert!(stays_if_written_again("bin/Video.INI", 32 << 10, &[]));
    assert!(stays_if_written_again("keys.bin", 32 << 10, &["*.bin"]));
    assert!(!stays_if_written_again("config/options.pak", 32 << 10, &[]));
}

/// See journal/bugs/a-file-that-the-game-writes-is-set-aside-for-ever.md.
#[test]
fn a_dropped_file_of_any_name_stays_if_the_game_writes_it_again() {
    for path in ["keys.bin", "settings", "bin/Video.INI", "options.json"] {
        assert!(stays_if_written_again(path, 9, &[]), "{path}");
    }
    assert!(stays_if_written_again("keys.bin", (32 << 10) - 1, &[]));
}

#[test]
fn a_dropped_script_or_library_that_is_put_back_goes_however_small() {
    for path in ["patch.lua", "bin/Hook.DLL"] {
        assert!(!stays_if_written_again(path, 9, &[]), "{path}");
    }
}

#[test]
fn a_withdrawn_preload_makes_way_only_on_a_short_disk() {
    for (only_fetches, is_short) in [(false, true), (true, true), (false, false)] {
        let with = |seed, pieces| tree([("game", file(1, 9)), ("pak", file(seed, pieces * PIECE))]);
        let (first, mut player) = (release(&with(2, 1), &[]), Player::with(&Tree::new()));
        let sealed = adjusted_on(&first, &with(3, 1100), |_| true, seal);
        player.update(&first).unwrap();
        player.fetch(None, &sealed.locked()).unwrap();
        let disk = Disk::new(player.root()).unwrap();
        crate::install::unreserve(&disk, sealed.release.manifest()).unwrap();
        player.leave_free(if is_short { 100 * PIECE } else { 1 << 30 });
        player.only_fetches = only_fetches;
        player.update(&on(&first, &with(4, 90))).unwrap();
        player.leave_free(1 << 30);
        assert_eq!(player.fetch(None, &sealed.locked()).unwrap().bytes > 9 * PIECE, is_short);
    }
}

#[test]
fn rot_that_was_found_counts_while_a_later_part_is_cut_short() {
    for is_verified in [true, false] {
        let (mut player, made) = new_player();
        player.kill_at("linux/game");
        player.update(&made).unwrap_err();
        flip(&player.path("windows/game"), 0);
        assert_eq!(player.condition(), Some(Condition::Playable));
        match is_verified {
            true => _ = verify(&made.release, player.root()).unwrap(),
            false => {
                player.is_offline = true;
                player.while_asking = Some(Box::new(Controls::stop));
                player.update(&made).unwrap_err();
            }
        }
        assert_ne!(player.condition(), Some(Condition::Playable), "{is_verified}");
    }
}

#[test]
fn a_linked_pak_that_verify_calls_wrong_is_not_ready() {
    let (mut player, elsewhere) = (Player::with(&Tree::new()), scratch());
    let made = release(&tree([("pak", file(1, 9))]), &[]);
    player.update(&made).unwrap();
    fs::rename(player.path("pak"), elsewhere.path().join("pak")).unwrap();
    symlink(elsewhere.path().join("pak"), player.path("pak")).unwrap();
    assert_eq!(verify(&made.release, player.root()).unwrap().len(), 1);
    assert_eq!(player.condition(), Some(Condition::Changed));
}

#[test]
fn rot_that_was_found_counts_though_its_note_cannot_be_written() {
    let (mut player, made) =
        (Player::with(&Tree::new()), release(&tree([("pak", file(1, 9))]), &[]));
    player.update(&made).unwrap();
    flip(&player.path("pak"), 0);
    fs::create_dir_all(player.path(".patchswarm/faults.new/in-the-way")).unwrap();
    assert_eq!(verify(&made.release, player.root()).unwrap().len(), 1);
    assert_eq!(player.condition(), Some(Condition::Changed));
    player.update(&made).unwrap();
    assert_eq!(player.condition(), Some(Condition::Ready));
}
