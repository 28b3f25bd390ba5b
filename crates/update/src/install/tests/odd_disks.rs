//! Disks without links or modes, and systems that cannot tell who has a file open.

use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::io::Errno;

use super::*;
use crate::install::disk::Change;
use crate::verify;

/// The disk refuses this kind of change to the trial file, after so many of them.
fn refuse_trial(player: &mut Player, refused: Change, allowed: usize) {
    let count = AtomicUsize::new(0);
    player.gate = Some(Box::new(move |change, path| {
        let is_it = change == refused && path.ends_with("stage/trial");
        match is_it && count.fetch_add(1, Ordering::SeqCst) >= allowed {
            true => Err(Errno::PERM.into()),
            false => Ok(()),
        }
    }));
}

#[test]
fn a_release_with_a_link_is_refused_whole_where_none_can_be_made() {
    let (old, new) = versions();
    let mut player = Player::with(&old);
    refuse_trial(&mut player, Change::Name, 0);
    player.is_offline = true;
    assert!(matches!(player.refusal(&release(&new, &[&old])), Error::NoLinks(_)));
}

#[test]
fn modes_are_not_compared_for_as_long_as_the_disk_has_none() {
    let new = tree([("tool", Node::Program(noise(1, 9)))]);
    let made = release(&new, &[]);
    let mut player = Player::with(&tree([("tool", file(1, 9))]));
    assert_eq!(verify(&made.release, player.root()).unwrap().len(), 1);
    refuse_trial(&mut player, Change::Write, 1);
    player.update(&made).unwrap();
    assert_eq!(verify(&made.release, player.root()).unwrap(), []);

    player.update(&made).unwrap();
    player.assert_holds(&[&new]);
    assert!(!player.path(".patchswarm/modeless").exists());
}

#[test]
fn nothing_is_rewritten_in_place_where_a_running_game_might_not_be_seen() {
    let (old, new) = paks(100, 0);
    let mut player = Player::with(&old);
    (player.sight, player.wishes.disk_max) = (Sight::Some, 100 * PIECE as u64);
    assert!(matches!(player.refusal(&release(&new, &[&old])), Error::NoSpace { .. }));
}

#[test]
#[cfg(target_os = "linux")]
fn a_pak_that_the_game_opens_at_the_last_moment_is_put_back_and_stays_playable() {
    let (old, new) = paks(100, 0);
    let (mut player, game) = (Player::with(&old), Arc::new(Mutex::new(None)));
    player.update(&release(&old, &[])).unwrap();
    (player.looks_for_users, player.wishes.disk_max) = (true, 100 * PIECE as u64);
    let (opened, pak) = (game.clone(), player.path("data/pak"));
    player.gate = Some(Box::new(move |_, path| {
        if path.ends_with("rewrite/journal") {
            opened.lock().unwrap().get_or_insert_with(|| File::open(&pak).unwrap());
        }
        Ok(())
    }));
    assert!(matches!(player.refusal(&release(&new, &[&old])), Error::FileInUse { .. }));
    assert!(crate::installed(player.root()).unwrap().unwrap().ready);
}

#[test]
#[cfg(target_os = "linux")]
fn the_pin_then_forgets_that_release_though_the_game_has_no_record() {
    let (old, new) = paks(100, 0);
    let (mut player, game) = (Player::with(&old), Arc::new(Mutex::new(None)));
    (player.looks_for_users, player.wishes.disk_max) = (true, 100 * PIECE as u64);
    player.wishes.is_pinned = true;
    let (opened, pak) = (game.clone(), player.path("data/pak"));
    player.gate = Some(Box::new(move |_, path| {
        if path.ends_with("rewrite/journal") {
            opened.lock().unwrap().get_or_insert_with(|| File::open(&pak).unwrap());
        }
        Ok(())
    }));
    assert!(matches!(player.refusal(&release(&new, &[&old])), Error::FileInUse { .. }));
    (player.gate, *game.lock().unwrap()) = (None, None);
    player.update(&release_as(&old, &[], 1, |recipe| recipe.number = 9)).unwrap();
}

#[test]
fn writing_into_a_paks_holes_needs_room() {
    let (start, len) = (noise(1, 64 * PIECE), 256 * PIECE);
    let old = tree([("pak", Node::File([start.clone(), vec![0; len - start.len()]].concat()))]);
    let made = release(&tree([("pak", Node::File(start.repeat(4)))]), &[&old]);
    for has_holes in [false, true] {
        let mut player = Player::with(&old);
        player.wishes.disk_max = 100 * PIECE as u64;
        if !has_holes {
            assert_eq!(player.update(&made).unwrap().plan().1, ["pak"]);
            continue;
        }
        let pak = File::options().write(true).open(player.path("pak")).unwrap();
        pak.set_len(start.len() as u64).and_then(|()| pak.set_len(len as u64)).unwrap();
        assert!(matches!(player.refusal(&made), Error::NoSpace { .. }));
    }
}

#[test]
fn writing_to_blocks_that_a_backup_shares_needs_room() {
    let (old, new) = paks(100, 0);
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    player.wishes.disk_max = 100 * PIECE as u64;
    player.bytes_shared = |file| file.metadata().unwrap().len();
    assert!(matches!(player.refusal(&made), Error::NoSpace { .. }));
    player.bytes_shared = |_| 0;
    assert_eq!(player.update(&made).unwrap().plan().1, ["data/pak"]);
}

fn hundred_folders() -> Made {
    let folders = (0..100).map(|number| (number.to_string(), Node::Folder));
    release(&folders.chain(tree([("pak", file(1, 9))])).collect(), &[])
}

#[test]
fn each_new_folder_needs_a_whole_cluster() {
    let (made, mut player) = (hundred_folders(), Player::with(&saves()));
    player.wishes.disk_max = 8 << 20;
    player.grain = |_| Ok(Grain { bytes: 128 << 10, free_inodes: None });
    assert!(matches!(player.refusal(&made), Error::NoSpace { .. }));
    player.grain = |_| Ok(Grain { bytes: 4 << 10, free_inodes: None });
    player.update(&made).unwrap();
}

#[test]
fn each_new_folder_needs_an_inode() {
    let (made, mut player) = (hundred_folders(), Player::with(&saves()));
    player.grain = |_| Ok(Grain { bytes: 0, free_inodes: Some(100) });
    assert!(matches!(player.refusal(&made), Error::NoInodes { .. }));
    player.grain = |_| Ok(Grain { bytes: 0, free_inodes: Some(200) });
    player.update(&made).unwrap();
    // With nothing to make, none is asked for.
    player.grain = |_| Ok(Grain { bytes: 0, free_inodes: Some(9) });
    player.update(&made).unwrap();
}

/// As on exFAT through FUSE.
#[test]
fn the_room_that_is_asked_for_is_enough_where_inodes_are_clusters() {
    static CLUSTERS: AtomicUsize = AtomicUsize::new(8);
    let (made, mut player) = (hundred_folders(), Player::with(&saves()));
    player.grain = |_| {
        Ok(Grain { bytes: 128 << 10, free_inodes: Some(CLUSTERS.load(Ordering::SeqCst) as u64) })
    };
    player.wishes.disk_max = 1 << 20;
    let Error::NoSpace { needed_mib, .. } = player.refusal(&made) else { panic!("another error") };
    player.wishes.disk_max = needed_mib << 20;
    CLUSTERS.store(8 * needed_mib as usize, Ordering::SeqCst);
    player.update(&made).unwrap();
}
