//! A pause may last for weeks, so nothing that was learnt before it is acted on.

use super::*;
use crate::install::planner::PLANS_MAX;

/// The next update is paused this often as it is about to change the game. `act` fills each pause.
fn pause(player: &mut Player, times: usize, act: impl Fn(&Disk) + Send + Sync + 'static) {
    let (disk, mut left) = (Disk::new(player.root()).unwrap(), 0..times);
    player.while_asking = Some(Box::new(move |controls| {
        if left.next().is_some() {
            controls.pause();
            act(&disk);
            controls.resume();
        }
    }));
}

#[test]
fn a_new_file_that_rots_during_a_pause_is_made_again() {
    let (old, new) = versions();
    let mut player = Player::with(&old);
    pause(&mut player, 1, |disk| fs::write(disk.staged("folder-to-file"), [0; 10]).unwrap());
    player.update(&release(&new, &[&old])).unwrap();
    player.assert_holds(&[&new]);
}

#[test]
fn a_stage_that_is_cleaned_away_during_a_pause_is_filled_again() {
    let (old, new) = versions();
    let mut player = Player::with(&old);
    pause(&mut player, 1, |disk| fs::remove_dir_all(disk.stage()).unwrap());
    player.update(&release(&new, &[&old])).unwrap();
    player.assert_holds(&[&new]);
}

#[test]
fn saves_that_come_into_the_way_during_a_pause_leave_the_game_playable() {
    let ((mut old, mut new), (old_pak, new_pak)) = (versions(), paks(200, 0));
    old.extend(old_pak);
    new.extend(new_pak);
    for disk_max in [u64::MAX, 180 * PIECE as u64] {
        let mut player = Player::with(&old);
        player.wishes.disk_max = disk_max;
        pause(&mut player, 1, |disk| fs::write(disk.listed("folder-to-file/save"), "").unwrap());
        assert!(matches!(player.update(&release(&new, &[&old])), Err(Error::InTheWay(_))));
        player.assert_holds(&[&old, &tree([("folder-to-file/save", file(0, 0))])]);
    }
}

#[test]
fn a_pak_that_is_modded_during_a_pause_leaves_the_update_unbegun() {
    let (old, new) = paks(200, 0);
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    player.update(&release(&old, &[])).unwrap();
    player.wishes.disk_max = 150 * PIECE as u64;
    pause(&mut player, 1, |disk| fs::write(disk.listed("data/pak"), "a mod").unwrap());
    assert!(matches!(player.update(&made), Err(Error::NoSpace { .. })));
    assert_eq!(player.condition(), Some(Condition::Changed));

    player.wishes.disk_max = u64::MAX;
    let error = player.refusal(&Made { is_withdrawn: true, ..made });
    assert!(error.to_string().contains("withdrawn"), "{error}");
}

#[test]
fn no_number_of_pauses_makes_an_update_give_up() {
    let (old, new) = versions();
    let (mut player, mut asked) = (Player::with(&old), 0);
    // Every other time, so that each pause spoils a survey of its own.
    player.while_asking = Some(Box::new(move |controls| {
        asked += 1;
        if asked % 2 == 1 && asked < 4 * PLANS_MAX {
            controls.pause();
            controls.resume();
        }
    }));
    player.update(&release(&new, &[&old])).unwrap();
    player.assert_holds(&[&new]);
}

#[test]
fn no_rewrite_begins_on_what_was_staged_or_fetched_before_a_pause() {
    let acts: [fn(&Disk); 3] = [
        |disk| fs::remove_dir_all(disk.stage()).unwrap(),
        |disk| fs::write(disk.staged("game"), [0; 100]).unwrap(),
        |disk| fs::remove_dir_all(Download::folder(disk)).unwrap(),
    ];
    let (old, new) = paks(200, 0);
    for act in acts {
        let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
        player.wishes.disk_max = 150 * PIECE as u64;
        pause(&mut player, 1, act);
        // Just after the rewrite has begun, from when it must need no network.
        player.kill_at("position.new");
        assert!(player.update(&made).unwrap_err().to_string().contains("killed"));
        player.is_offline = true;
        player.update(&made).unwrap();
        player.assert_holds(&[&new]);
    }
}

#[test]
fn no_number_of_pauses_makes_a_rewrite_give_up() {
    let (old, new) = paks(200, 0);
    let (mut player, mut asked) = (Player::with(&old), 0);
    player.wishes.disk_max = 150 * PIECE as u64;
    player.while_asking = Some(Box::new(move |controls| {
        asked += 1;
        if asked % 2 == 1 && asked < 4 * PLANS_MAX {
            controls.pause();
            controls.resume();
        }
    }));
    player.update(&release(&new, &[&old])).unwrap();
    player.assert_holds(&[&new]);
}
