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
    spoil(&player, "choice");
    assert!(player.refusal(&made).to_string().contains("name them again with --parts"));
    assert_eq!(player.condition(), Some(Condition::Playable));
    player.choose("linux", &made).unwrap();
    player.update(&made).unwrap();
    player.assert_holds(&[&only(&game, "linux")]);
    assert_eq!(player.condition(), Some(Condition::Ready));
}

#[test]
fn a_damaged_note_of_channels_and_keys_admits_nothing() {
    let ((old, new), mut player) = (versions(), Player::with(&Tree::new()));
    player.update(&release(&old, &[])).unwrap();
    spoil(&player, "channels");
    assert!(player.refusal(&release(&new, &[])).to_string().contains("damaged"));
}
