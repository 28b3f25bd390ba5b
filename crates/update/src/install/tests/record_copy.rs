//! The record's second copy, which earlier programs do not keep.

use super::pins::rot;
use super::*;
use crate::installed;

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
fn a_copy_that_an_earlier_program_has_left_behind_is_not_believed() {
    let mut player = player();
    let stale = fs::read(player.path(COPY)).unwrap();
    player.update(&game(2)).unwrap();
    fs::write(player.path(COPY), stale).unwrap();
    rot(&player, "installed");
    assert_eq!(installed(player.root()).unwrap(), None);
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

/// See journal/bugs/an-unread-record-left-a-mixed-game.md.
#[test]
#[should_panic(expected = "known issue: a lost record left an old file")]
fn the_old_versions_files_go_though_the_record_is_lost() {
    let mut player = player();
    fs::remove_file(player.path(RECORD)).unwrap();
    player.update(&game(2)).unwrap();
    assert!(!player.path("pak-1").exists(), "known issue: a lost record left an old file");
}

#[test]
fn the_copy_stands_in_for_a_record_whose_first_sector_is_overwritten() {
    let player = player();
    let mut bytes = fs::read(player.path(RECORD)).unwrap();
    bytes.iter_mut().take(512).for_each(|byte| *byte = 0xff);
    fs::write(player.path(RECORD), bytes).unwrap();
    assert!(installed(player.root()).unwrap().unwrap().ready);
}

#[test]
#[should_panic(expected = "known issue: a stale copy with another signer was believed")]
fn a_stale_copy_is_not_believed_though_the_signer_has_changed_since() {
    let mut player = player();
    let stale = fs::read(player.path(COPY)).unwrap();
    player.update(&release_as(&tree([("pak-2", file(2, 9))]), &[], 2, |_| ())).unwrap();
    fs::write(player.path(COPY), stale).unwrap();
    rot(&player, "installed");
    let is_believed = installed(player.root()).unwrap().is_some();
    assert!(!is_believed, "known issue: a stale copy with another signer was believed");
}
