//! An update dies after it has said that it has begun, and something else happens before the next.

use std::sync::atomic::{AtomicBool, Ordering};

use super::*;
use crate::install::disk::Change;
use crate::installed;

/// The next update dies at its first change, once the file of its own with this name is there.
pub(super) fn kill_after(player: &mut Player, name: &str, made: &Made) {
    let path = player.path(".patchswarm").join(name);
    player.gate = Some(Box::new(move |_, _| match path.exists() {
        true => Err(io::Error::other("killed")),
        false => Ok(()),
    }));
    player.refusal(made);
    assert_eq!(player.condition(), Some(Condition::HalfUpdated));
}

#[test]
fn the_next_release_does_not_carry_out_a_rewrite_that_had_not_begun() {
    let (old, new) = paks(100, 0);
    let mut player = Player::with(&old);
    player.wishes.disk_max = 100 * PIECE as u64;
    kill_after(&mut player, "rewrite/journal", &release(&new, &[&old]));

    let mut newer = old.clone();
    newer.insert("bonus".into(), file(60, 100));
    let next = release(&newer, &[&old]);
    player.is_offline = true;
    assert!(matches!(player.refusal(&next), Error::Stopped));
    player.is_offline = false;
    player.update(&next).unwrap();
    player.assert_holds(&[&newer]);
}

#[test]
fn a_players_edit_does_not_let_a_withdrawn_release_into_an_untouched_game() {
    let build = |pak, settings| tree([("pak", file(pak, PIECE)), ("settings", file(settings, 9))]);
    for new in [build(2, 3), build(2, 4)] {
        let old = build(1, 3);
        let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
        kill_after(&mut player, "installed", &made);
        lay_out(player.root(), &tree([("settings", file(5, 20))]));
        let error = player.refusal(&Made { is_withdrawn: true, ..made });
        assert!(error.to_string().contains("withdrawn"), "{error}");
        assert_eq!(installed(player.root()).unwrap(), None);
    }
}

#[test]
fn a_new_file_that_was_placed_and_then_damaged_still_counts_as_a_change() {
    let build = |pak| tree([("pak", Node::File(pak))]);
    let (old, new) = (build(noise(1, 3 * PIECE)), build(noise(2, 3 * PIECE)));
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    kill_after(&mut player, "installed", &made);
    let mut damaged = noise(2, 3 * PIECE);
    damaged[0] ^= 1;
    lay_out(player.root(), &build(damaged));
    player.update(&Made { is_withdrawn: true, ..made }).unwrap();
    player.assert_holds(&[&new]);
}

/// A game with a record, of which the next release changes `pak`, adds `bonus` and drops `intro`.
/// The player has edited `settings` and lost `music`, which both releases have alike.
pub(super) fn killed_before_its_first_change() -> (Player, Made) {
    let same = || [("music", file(6, 9)), ("readme", file(7, 9)), ("settings", file(8, 9))];
    let (mut old, mut new) = (tree(same()), tree(same()));
    old.extend(tree([("empty", Node::Folder), ("intro", file(3, 9)), ("pak", file(1, PIECE))]));
    new.extend(tree([("bonus", file(4, 9)), ("pak", file(2, PIECE))]));
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    player.update(&release(&old, &[])).unwrap();
    lay_out(player.root(), &tree([("settings", file(5, 20))]));
    fs::remove_file(player.path("music")).unwrap();
    let root = player.root().to_owned();
    player.gate = Some(Box::new(move |_, _| match installed(&root).unwrap().unwrap().condition {
        Condition::HalfUpdated => Err(io::Error::other("killed")),
        _ => Ok(()),
    }));
    player.refusal(&made);
    (player, Made { is_withdrawn: true, ..made })
}

#[track_caller]
fn assert_is_taken_back(player: &Player, made: &Made) {
    assert_ne!(player.called_whole().unwrap().release, made.release.manifest().id());
}

#[test]
fn a_file_that_the_player_deletes_does_not_let_a_withdrawn_release_in() {
    for path in ["readme", "settings", "intro", "pak"] {
        let (mut player, withdrawn) = killed_before_its_first_change();
        fs::remove_file(player.path(path)).unwrap();
        for _ in 0..2 {
            assert!(player.update(&withdrawn).unwrap_err().to_string().contains("withdrawn"));
            assert!(!player.path("bonus").exists());
            let record = installed(player.root()).unwrap().unwrap();
            assert_ne!(record.release, withdrawn.release.manifest().id());
            assert_eq!(record.condition, Condition::Changed, "{path}");
        }
    }
}

#[test]
fn nor_does_one_that_is_added_or_reset_or_given_another_mode() {
    let meddlings = [
        ("bonus", file(9, 9)),
        ("music", file(6, 9)),
        ("settings", file(8, 9)),
        ("readme", Node::Program(noise(7, 9))),
        ("pak", Node::Program(noise(1, PIECE))),
    ];
    for meddling in meddlings {
        let (mut player, withdrawn) = killed_before_its_first_change();
        lay_out(player.root(), &tree([meddling]));
        assert!(player.refusal(&withdrawn).to_string().contains("withdrawn"));
        assert_is_taken_back(&player, &withdrawn);
    }
}

#[test]
fn nor_does_a_folder_of_saves_that_the_release_lists_too() {
    let old = tree([("pak", file(1, PIECE))]);
    let new = tree([("pak", file(2, PIECE)), ("saves", Node::Folder)]);
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    kill_after(&mut player, "installed", &made);
    fs::create_dir(player.path("saves")).unwrap();
    assert!(player.refusal(&Made { is_withdrawn: true, ..made }).to_string().contains("withdrawn"));
}

#[test]
fn an_empty_file_that_a_killed_update_placed_is_removed_by_the_next() {
    let old = tree([("pak", file(1, PIECE))]);
    let flag = || ("flag", Node::File(Vec::new()));
    let (made, mut player) =
        (release(&tree([flag(), ("pak", file(2, PIECE))]), &[&old]), Player::with(&old));
    kill_after(&mut player, "installed", &made);
    lay_out(player.root(), &tree([flag()]));
    player.refusal(&Made { is_withdrawn: true, ..made });
    player.update(&release(&tree([("pak", file(3, PIECE))]), &[&old])).unwrap();
    assert!(!player.path("flag").exists());
}

#[test]
fn a_pin_does_not_remember_a_release_that_was_taken_back() {
    let [old, new] = [1, 2].map(|seed| tree([("pak", file(seed, PIECE))]));
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    player.wishes.is_pinned = true;
    kill_after(&mut player, "installed", &made);
    player.refusal(&Made { is_withdrawn: true, ..made });
    player.update(&release_as(&old, &[], 1, |recipe| recipe.number = 9)).unwrap();
}

#[test]
fn a_folder_that_was_made_again_is_still_dropped_by_the_update() {
    let (mut player, withdrawn) = killed_before_its_first_change();
    fs::remove_dir(player.path("empty")).unwrap();
    player.update(&Made { is_withdrawn: false, ..withdrawn }).unwrap();
    assert!(!player.path("empty").exists());
}

/// Nothing shows whether the update has removed it.
#[test]
fn an_empty_folder_that_is_missing_is_made_again() {
    let (mut player, withdrawn) = killed_before_its_first_change();
    let before = read_tree(player.root());
    fs::remove_dir(player.path("empty")).unwrap();
    assert!(player.update(&withdrawn).unwrap_err().to_string().contains("withdrawn"));
    player.assert_holds(&[&before]);
    assert_is_taken_back(&player, &withdrawn);
}

#[test]
fn a_backup_that_is_put_over_a_half_rewritten_game_stays_whole_while_it_is_called_ready() {
    let (old, new) = many_paks(2);
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    player.update(&release(&old, &[])).unwrap();
    let record = fs::read(player.path(".patchswarm/installed")).unwrap();
    player.wishes.disk_max = 50 * PIECE as u64;
    player.kill_at("rewrite/position.new");
    player.update(&made).unwrap_err();
    assert!(!player.path("0").exists());
    lay_out(player.root(), &old);
    fs::write(player.path(".patchswarm/installed"), record).unwrap();
    fs::remove_file(Disk::new(player.root()).unwrap().staged("1")).unwrap();

    let root = player.root().to_owned();
    player.gate = Some(Box::new(move |_, _| {
        let is_whole = installed(&root).unwrap().unwrap().condition != Condition::HalfUpdated;
        assert!(!is_whole || ["0", "1"].iter().all(|pak| root.join(pak).exists()));
        Ok(())
    }));
    player.update(&made).unwrap();
    player.assert_holds(&[&new]);
}

/// Each begins with another piece in the new build.
pub(super) fn many_paks(count: u64) -> (Tree, Tree) {
    let build = |start| {
        let pak =
            |number| Node::File([noise(start, PIECE), noise(10 + number, 60 * PIECE)].concat());
        (0..count).map(|number| (number.to_string(), pak(number))).collect()
    };
    (build(1), build(2))
}

#[test]
fn a_pak_that_cannot_grow_is_put_back_and_the_game_stays_ready() {
    let (old, mut new) = many_paks(2);
    for node in new.values_mut() {
        if let Node::File(bytes) = node {
            bytes.extend(noise(3, PIECE));
        }
    }
    let mut player = Player::with(&old);
    player.update(&release(&old, &[])).unwrap();
    player.wishes.disk_max = 50 * PIECE as u64;
    let (pak, is_refused) = (Disk::new(player.root()).unwrap().staged("1"), AtomicBool::new(false));
    player.gate = Some(Box::new(move |change, path| {
        match change == Change::Write && path == pak && !is_refused.swap(true, Ordering::SeqCst) {
            true => Err(io::ErrorKind::FileTooLarge.into()),
            false => Ok(()),
        }
    }));
    assert_eq!(player.refusal(&release(&new, &[&old])).code(), patchswarm_runtime::Code::NoSpace);
    assert!(installed(player.root()).unwrap().unwrap().ready);
}

#[test]
fn so_are_paks_whose_stash_cannot_be_made() {
    let (old, new) = paks(100, 0);
    let mut player = Player::with(&old);
    player.update(&release(&old, &[])).unwrap();
    player.wishes.disk_max = 100 * PIECE as u64;
    player.gate = Some(Box::new(|_, path| match path.ends_with("rewrite/stash") {
        true => Err(io::ErrorKind::FileTooLarge.into()),
        false => Ok(()),
    }));
    assert_eq!(player.refusal(&release(&new, &[&old])).code(), patchswarm_runtime::Code::NoSpace);
    assert!(installed(player.root()).unwrap().unwrap().ready);
}

#[test]
fn many_paks_are_taken_together() {
    let (old, new) = many_paks(40);
    let (mut player, syncs) = (Player::with(&old), Arc::new(Mutex::new(0)));
    player.wishes.disk_max = 55 * PIECE as u64;
    let (root, seen) = (player.root().canonicalize().unwrap(), syncs.clone());
    player.gate = Some(Box::new(move |change, path| {
        let is_taking = root.join(".patchswarm/rewrite/journal").exists()
            && !root.join(".patchswarm/rewrite/stash").exists();
        *seen.lock().unwrap() += usize::from(is_taking && change == Change::Sync && path == root);
        Ok(())
    }));
    assert_eq!(player.update(&release(&new, &[&old])).unwrap().plan().1.len(), 40);
    assert!(*syncs.lock().unwrap() < 10);
}

#[test]
fn an_older_release_does_not_have_an_untouched_games_update_finished() {
    let (mut player, newer) = killed_before_its_first_change();
    let older = release_as(&tree([("pak", file(9, 9))]), &[], 1, |recipe| recipe.number = 1);
    assert!(matches!(player.refusal(&older), Error::Older { .. }));
    // So its manifest is no longer kept either.
    assert_is_taken_back(&player, &newer);
}
