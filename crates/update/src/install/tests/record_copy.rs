//! The record's second copy, and what is left when both are lost.

use super::pins::rot;
use super::*;
use crate::{Fault, Problem, installed, verify};

const RECORD: &str = ".patchswarm/installed";
const COPY: &str = ".patchswarm/installed.copy";

fn game(seed: u64) -> Made {
    release(&tree([(&*format!("pak-{seed}"), file(seed, 9))]), &[])
}

fn player() -> Player {
    let mut player = Player::with(&Tree::new());
    player.update(&game(1)).unwrap();
    player
}

#[test]
fn the_copy_stands_in_for_a_record_with_a_wrong_hash_or_only_zeros_or_nothing() {
    let damages: [fn(&mut Vec<u8>); 3] = [|it| it[0] ^= 1, |it| it.fill(0), Vec::clear];
    for damage in damages {
        let player = player();
        let mut bytes = fs::read(player.path(RECORD)).unwrap();
        damage(&mut bytes);
        fs::write(player.path(RECORD), bytes).unwrap();
        assert!(installed(player.root()).unwrap().unwrap().ready);
    }
}

#[test]
fn a_stale_copy_does_not_call_its_version_ready_whoever_signed_the_next() {
    for (signer, path) in [(1, "pak-2"), (2, "pak-2"), (2, "pak-1")] {
        let mut player = player();
        let stale = fs::read(player.path(COPY)).unwrap();
        // The same path and length, too. A file's time moves in steps of some milliseconds.
        std::thread::sleep(std::time::Duration::from_millis(20));
        player.update(&release_as(&tree([(path, file(2, 9))]), &[], signer, |_| ())).unwrap();
        fs::write(player.path(COPY), stale).unwrap();
        rot(&player, "installed");
        assert_eq!(player.condition(), Some(Condition::Changed));
    }
}

#[test]
fn a_check_does_not_take_the_last_room_for_a_copy() {
    let (made, mut player) = (game(1), Player::with(&Tree::new()));
    player.update(&made).unwrap();
    fs::remove_file(player.path(COPY)).unwrap();
    player.room = |_| Ok(4096);
    player.update(&made).unwrap();
    assert!(!player.path(COPY).exists());
}

#[test]
fn an_update_with_no_room_for_the_copy_ends_without_one() {
    let mut player = player();
    player.gate = Some(Box::new(|_, path| match path.ends_with("installed.copy.new") {
        true => Err(io::ErrorKind::StorageFull.into()),
        false => Ok(()),
    }));
    player.update(&game(2)).unwrap();
    assert!(installed(player.root()).unwrap().unwrap().ready && !player.path(COPY).exists());
}

#[test]
fn the_old_versions_files_go_though_the_record_is_lost() {
    let mut player = player();
    fs::remove_file(player.path(RECORD)).unwrap();
    player.update(&game(2)).unwrap();
    assert!(!player.path("pak-1").exists());
}

#[test]
fn with_both_lost_they_go_by_the_releases_list_and_the_players_own_stay() {
    let new = tree([("game", file(1, 9))]);
    let dropped = tree([("dlc/maps/pak", file(2, PIECE + 9)), ("saves/slot", file(3, 9))]);
    let mut made = release(&new, &[]);
    let earlier = release_as(&dropped, &[], 1, |recipe| recipe.block_len = Some(128));
    made.reindex(|index| index.dropped = vec![earlier.release.index().build.clone()]);
    let (save, mut player) = (tree([("saves/slot", file(4, 9))]), Player::with(&dropped));
    lay_out(player.root(), &new);
    lay_out(player.root(), &save);
    let fault = Fault { path: "dlc/maps/pak".into(), problem: Problem::Dropped };
    assert_eq!(verify(&made.release, player.root()).unwrap(), [fault]);
    player.update(&made).unwrap();
    player.assert_holds(&[&new, &save]);
    assert!(player.set_aside().is_empty());
}

#[test]
fn a_record_of_a_later_format_is_not_taken_for_none() {
    let mut player = player();
    let note = (*b"the state of a patchswarm folder", 3_u8);
    Disk::new(player.root()).unwrap().keep("installed", &note).unwrap();
    assert!(matches!(player.refusal(&game(2)), Error::NewerInstall(_)));
}

#[test]
fn the_copy_stands_in_for_a_record_whose_first_sector_is_overwritten() {
    let player = player();
    let mut bytes = fs::read(player.path(RECORD)).unwrap();
    bytes.iter_mut().take(512).for_each(|byte| *byte = 0xff);
    fs::write(player.path(RECORD), bytes).unwrap();
    assert!(installed(player.root()).unwrap().unwrap().ready);
}
