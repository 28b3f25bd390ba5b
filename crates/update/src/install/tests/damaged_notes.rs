//! A note of which both copies are damaged is unknown, and no default takes its place.

use super::parts::{game, in_parts, only};
use super::*;

fn spoil(player: &Player, note: &str) {
    for name in [note.into(), format!("{note}.copy")] {
        fs::write(player.path(".patchswarm").join(name), noise(1, 80)).unwrap();
    }
}

#[test]
fn a_damaged_choice_is_asked_for_again_and_does_not_become_all_parts() {
    let (game, mut player) = (game(0, 1), Player::with(&Tree::new()));
    let made = release_as(&game, &[], 1, in_parts);
    player.choose("linux", &made).unwrap();
    player.move_to_earlier_notes();
    spoil(&player, "choice");
    assert!(player.refusal(&made).to_string().contains("name them again with --parts"));
    assert_eq!(player.condition(), Some(Condition::Playable));
    player.choose("linux", &made).unwrap();
    player.update(&made).unwrap();
    player.assert_holds(&[&only(&game, "linux")]);
    assert_eq!(player.condition(), Some(Condition::Ready));
}

#[test]
fn a_damaged_profile_or_earlier_note_of_channels_and_keys_admits_nothing() {
    for note in ["profile", "channels"] {
        let ((old, new), mut player) = (versions(), Player::with(&Tree::new()));
        player.update(&release(&old, &[])).unwrap();
        player.move_to_earlier_notes();
        spoil(&player, note);
        assert!(player.refusal(&release(&new, &[])).to_string().contains("damaged"));
    }
}

#[test]
fn a_damaged_profile_does_not_become_all_parts() {
    let (game, mut player) = (game(0, 1), Player::with(&Tree::new()));
    let made = release_as(&game, &[], 1, in_parts);
    player.choose("linux", &made).unwrap();
    spoil(&player, "profile");
    assert!(player.refusal(&made).to_string().contains("damaged"));
    assert_eq!(player.condition(), Some(Condition::Playable));
}

#[test]
fn a_half_updated_game_is_finished_though_its_profile_is_damaged() {
    let ((old, new), mut player) = (versions(), Player::with(&Tree::new()));
    player.wishes.is_pinned = true;
    player.update(&release(&old, &[])).unwrap();
    let made = release(&new, &[&old]);
    player.gate = Some(Box::new(|_, path| {
        let is_in_the_game = !path.iter().any(|it| it == ".patchswarm");
        match is_in_the_game && path.ends_with("maps/twin-b") {
            true => Err(io::Error::other("killed")),
            false => Ok(()),
        }
    }));
    player.update(&made).unwrap_err();
    assert_eq!(player.condition(), Some(Condition::HalfUpdated));
    spoil(&player, "profile");
    let disk = Disk::new(player.root()).unwrap();
    crate::install::finish_mixed(&disk, &Pace::unwatched(), None, u64::MAX).unwrap();
    player.assert_holds(&[&new]);
}
