//! What keeps another publisher's release, or another game, out of an install.

use super::*;

/// An install that was pinned to publisher 1, and releases that it must refuse.
fn pinned() -> (Player, Made, Made) {
    let ((old, new), mut player) = (versions(), Player::with(&Tree::new()));
    player.wishes.is_pinned = true;
    player.update(&release(&new, &[])).unwrap();
    player.wishes.is_pinned = false;
    let foreign = release_as(&old, &[&new], 2, |recipe| recipe.number = 11);
    (player, foreign, release_as(&old, &[], 1, |recipe| recipe.number = 9))
}

pub(super) fn rot(player: &Player, note: &str) {
    let path = player.path(".patchswarm").join(note);
    let mut bytes = fs::read(&path).unwrap();
    bytes[40] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_pin_outlasts_rot_while_one_copy_of_the_profile_is_sound() {
    for copy in ["profile", "profile.copy"] {
        let (mut player, foreign, older) = pinned();
        ["installed", "installed.copy", copy].iter().for_each(|note| rot(&player, note));
        assert!(matches!(player.refusal(&foreign), Error::OtherPublisher { .. }));
        assert!(matches!(player.refusal(&older), Error::Older { .. }));
    }
}

#[test]
fn a_pin_outlasts_a_profile_that_has_rotted_and_been_deleted() {
    let (mut player, foreign, older) = pinned();
    ["installed.copy", "profile", "profile.copy"].iter().for_each(|note| rot(&player, note));
    assert!(matches!(player.refusal(&foreign), Error::OtherPublisher { .. }));
    assert!(matches!(player.refusal(&older), Error::NoteDamaged(_)));
    for note in ["profile", "profile.copy"] {
        fs::remove_file(player.path(".patchswarm").join(note)).unwrap();
    }
    assert!(matches!(player.refusal(&foreign), Error::OtherPublisher { .. }));
    assert!(matches!(player.refusal(&older), Error::Older { .. }));
}

#[test]
fn an_earlier_programs_pin_that_is_all_rotten_must_be_given_again() {
    let (mut player, foreign, _) = pinned();
    player.move_to_earlier_notes();
    for note in ["installed", "installed.copy", "pin", "pin.copy"] {
        fs::write(player.path(".patchswarm").join(note), "rot").unwrap();
    }
    assert!(matches!(player.refusal(&foreign), Error::PinDamaged(_)));
    player.wishes.is_pinned = true;
    player.update(&foreign).unwrap();
}

#[test]
fn no_release_is_admitted_while_the_record_and_the_profile_are_all_rotten() {
    let (mut player, foreign, _) = pinned();
    for note in ["installed", "installed.copy", "profile", "profile.copy"] {
        rot(&player, note);
    }
    for is_pinned in [false, true] {
        player.wishes.is_pinned = is_pinned;
        assert!(matches!(player.refusal(&foreign), Error::NoteDamaged(_)));
    }
}

#[test]
fn a_pin_is_remembered_though_its_run_is_stopped_in_the_download() {
    let ((old, new), mut player) = (versions(), Player::with(&Tree::new()));
    (player.wishes.is_pinned, player.is_offline) = (true, true);
    assert!(matches!(player.refusal(&release(&new, &[])), Error::Stopped));
    (player.wishes.is_pinned, player.is_offline) = (false, false);
    let foreign = release_as(&old, &[], 2, |_| ());
    assert!(matches!(player.refusal(&foreign), Error::OtherPublisher { .. }));
    assert_eq!(crate::install::pinned_publisher(player.root()).unwrap(), Some(identity(1).id()));
}

#[test]
fn another_publishers_other_game_is_refused_with_or_without_a_pin() {
    let ((old, new), mut player) = (versions(), Player::with(&Tree::new()));
    player.update(&release(&new, &[])).unwrap();
    let other = release_as(&old, &[], 2, |recipe| recipe.product = "another".into());
    for is_pinned in [false, true] {
        player.wishes.is_pinned = is_pinned;
        assert!(matches!(player.refusal(&other), Error::OtherProduct { .. }));
    }
}

#[test]
fn an_update_that_is_aimed_at_another_games_folder_does_not_keep_that_games_releases_out() {
    let ((old, new), mut player) = (versions(), Player::with(&Tree::new()));
    player.update(&release(&old, &[])).unwrap();
    let other = release_as(&old, &[], 2, |recipe| recipe.product = "another".into());
    let pinned_run = |player: &mut Player, made: &Made| {
        let disk = Disk::new(player.root()).unwrap();
        crate::install::pin_first(&disk, identity(2).id()).unwrap();
        player.wishes.is_pinned = true;
        let error = player.refusal(made);
        player.wishes.is_pinned = false;
        error
    };
    assert!(matches!(pinned_run(&mut player, &other), Error::OtherProduct { .. }));
    player.update(&release(&new, &[])).unwrap();

    // A pin under which a release of this game has been admitted is no mistake.
    player.is_offline = true;
    assert!(matches!(pinned_run(&mut player, &release_as(&old, &[], 2, |_| ())), Error::Stopped));
    assert!(matches!(pinned_run(&mut player, &other), Error::OtherProduct { .. }));
    assert!(matches!(player.refusal(&release(&new, &[])), Error::OtherPublisher { .. }));
}

#[test]
fn another_game_under_a_first_pins_key_does_not_let_a_stranger_in() {
    let ((old, new), mut player) = (versions(), Player::with(&Tree::new()));
    player.update(&release(&old, &[])).unwrap();
    crate::install::pin_first(&Disk::new(player.root()).unwrap(), identity(2).id()).unwrap();
    player.wishes.is_pinned = true;
    player.refusal(&release_as(&old, &[], 2, |recipe| recipe.product = "another".into()));
    player.wishes.is_pinned = false;
    let strangers = release_as(&new, &[], 3, |_| ());
    assert!(matches!(player.refusal(&strangers), Error::OtherPublisher { .. }));
    player.wishes.is_pinned = true;
    player.update(&release_as(&new, &[], 2, |_| ())).unwrap();
}
