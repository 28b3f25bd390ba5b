//! An update dies after it has said that it has begun, and something else happens before the next.

use super::*;
use crate::installed;

/// The next update dies at its first change, once the file of its own with this name is there.
fn kill_after(player: &mut Player, name: &str, made: &Made) {
    let path = player.path(".patchswarm").join(name);
    player.gate = Some(Box::new(move |_, _| match path.exists() {
        true => Err(io::Error::other("killed")),
        false => Ok(()),
    }));
    player.refusal(made);
    assert!(!installed(player.root()).unwrap().unwrap().ready);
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

#[test]
#[should_panic(expected = "known issue: a deleted file")]
fn a_file_that_the_player_deletes_does_not_let_a_withdrawn_release_in() {
    let build = |pak| tree([("intro", file(3, 9)), ("pak", file(pak, PIECE))]);
    let (old, new) = (build(1), build(2));
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    kill_after(&mut player, "installed", &made);
    fs::remove_file(player.path("intro")).unwrap();
    let result = player.update(&Made { is_withdrawn: true, ..made });
    assert!(result.is_err(), "known issue: a deleted file passes for the update's own work");
}
