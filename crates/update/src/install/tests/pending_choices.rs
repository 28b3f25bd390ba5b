//! A run that ends early takes back its own choice of parts, and no other.

use super::bases::{adjusted_on, on};
use super::parts::{game, only};
use super::sealed::seal;
use super::second_fetches::installed;
use super::*;
use crate::install::clear_cancelled;

fn choose_and_stop(player: &mut Player, parts: &str, made: &Made) {
    player.while_asking = Some(Box::new(Controls::stop));
    assert!(matches!(player.choose(parts, made), Err(Error::Stopped)));
}

fn cancel(player: &Player, made: &Made, only_fetches: bool) {
    clear_cancelled(
        &Disk::new(player.root()).unwrap(),
        Some(made.release.manifest()),
        only_fetches,
    )
    .unwrap();
}

#[test]
fn the_parts_of_a_withdrawn_fetch_take_nothing_from_the_old_game() {
    for asked in [None, Some("linux")] {
        let (mut player, first) = installed("linux,hd");
        let next = on(&first, &game(1, 20));
        player.fetch(Some("linux"), &next).unwrap();
        player.wishes.parts = asked.map(Into::into);
        player.refusal(&Made { is_withdrawn: true, ..next });
        player.wishes.parts = None;
        player.update(&first).unwrap();
        player.assert_holds(&[&only(&game(0, 20), "linux,hd")]);
    }
}

#[test]
fn a_cancelled_preload_leaves_the_live_games_choice() {
    let (mut player, first) = installed("linux,hd");
    let next = adjusted_on(&first, &game(1, 20), |_| true, seal);
    choose_and_stop(&mut player, "linux", &first);
    player.fetch(None, &next.locked()).unwrap();
    cancel(&player, &next, true);
    player.update(&first).unwrap();
    player.assert_holds(&[&only(&game(0, 20), "linux")]);
}

#[test]
fn a_refusal_takes_back_one_choice_and_a_cancel_the_rest() {
    for (is_cancelled, parts) in [(false, "linux"), (true, "linux,hd")] {
        let (mut player, first) = installed("linux,hd");
        choose_and_stop(&mut player, "linux", &first);
        let next = Made { is_withdrawn: true, ..on(&first, &game(1, 20)) };
        player.choose("windows", &next).unwrap_err();
        if is_cancelled {
            choose_and_stop(&mut player, "linux", &first);
            cancel(&player, &first, false);
        }
        player.update(&first).unwrap();
        player.assert_holds(&[&only(&game(0, 20), parts)]);
    }
}

/// The bytes of a pre-load whose release drops a chosen part, and adds a large one, and then of its fix.
fn preloaded_within(disk_max: u64) -> usize {
    let parts = |name: &str| vec![("en".into(), "en".into()), (name.into(), name.into())];
    let old = tree([("en", file(1, 9)), ("fr", file(2, 9))]);
    let new = tree([("en", file(3, 9)), ("jp", file(4, 900 * PIECE))]);
    let first = release_as(&old, &[], 1, |it| it.parts = parts("fr"));
    let adjust = |it: &mut Recipe| {
        it.parts = parts("jp");
        seal(it);
    };
    let (next, mut player) =
        (adjusted_on(&first, &new, |_| true, adjust), Player::with(&Tree::new()));
    player.choose("en,fr", &first).unwrap();
    player.wishes.disk_max = disk_max;
    let fix = adjusted_on(&next, &new, |_| true, adjust);
    [next, fix].iter().map(|it| player.fetch(None, &it.locked()).unwrap().bytes).sum()
}

#[test]
fn a_preload_leaves_out_a_guessed_part_that_does_not_fit() {
    assert!(preloaded_within(400 * PIECE as u64) < 400 * PIECE);
}

#[test]
fn a_preload_fetches_no_new_part_for_one_that_is_dropped() {
    assert!(preloaded_within(u64::MAX) < 400 * PIECE);
}

#[test]
fn a_preload_is_installed_after_a_hotfix_that_has_one_of_its_files() {
    let with = |fix, rest| {
        tree([("fix", file(fix, 9)), ("game", file(rest, 20)), ("pak", file(rest, PIECE))])
    };
    let (first, mut player) = (release(&with(1, 1), &[]), Player::with(&Tree::new()));
    let next = adjusted_on(&first, &with(2, 2), |_| true, seal);
    player.update(&first).unwrap();
    player.fetch(None, &next.locked()).unwrap();
    player.update(&release_as(&with(2, 1), &[], 1, |it| it.number = 99)).unwrap();
    player.update(&next.unlocked_at(patchswarm_runtime::unix_ms() + 1)).unwrap();
    player.assert_holds(&[&with(2, 2)]);
}

#[test]
fn preloaded_parts_that_lack_room_count_only_for_their_release() {
    let (mut player, first) = installed("linux");
    let next = adjusted_on(&first, &game(1, 20), |_| true, seal);
    player.fetch(Some("linux,hd"), &next.locked()).unwrap();
    player.wishes.disk_max = 1;
    assert!(matches!(player.refusal(&next), Error::NoSpace { .. }));
    player.update(&first).unwrap();
    player.wishes.disk_max = u64::MAX;
    assert_eq!(player.update(&next).unwrap().bytes, 0);
    player.assert_holds(&[&only(&game(1, 20), "linux,hd")]);
}

#[test]
fn a_part_that_lacks_room_after_a_hotfix_is_no_longer_chosen() {
    let (mut player, first) = installed("linux");
    choose_and_stop(&mut player, "linux,hd", &first);
    let next = on(&first, &game(1, 20));
    player.wishes.disk_max = 1;
    assert!(matches!(player.choose("linux,hd", &next), Err(Error::NoSpace { .. })));
    player.wishes.disk_max = u64::MAX;
    player.update(&next).unwrap();
    player.assert_holds(&[&only(&game(1, 20), "linux")]);
}

#[test]
fn a_withdrawal_revives_no_choice_that_the_player_has_overruled() {
    let (mut player, first) = installed("linux,hd");
    let next = on(&first, &game(1, 20));
    player.fetch(Some("linux"), &next).unwrap();
    choose_and_stop(&mut player, "linux,hd", &next);
    player.refusal(&Made { is_withdrawn: true, ..next.clone() });
    player.update(&on(&next, &game(2, 20))).unwrap();
    player.assert_holds(&[&only(&game(2, 20), "linux,hd")]);
}

#[test]
fn the_first_choice_for_a_copy_outlasts_a_rollback_unless_it_takes_a_part_away() {
    for had in ["linux", "windows,linux,hd"] {
        let (had, (_, first)) = (only(&game(0, 20), had), installed("linux"));
        let mut player = Player::with(&had);
        choose_and_stop(&mut player, "linux", &on(&first, &game(1, 20)));
        player.update(&first).unwrap();
        player.assert_holds(&[&had]);
    }
}

fn with_a_new_part(first: &Made) -> Made {
    let new = game(1, 20).into_iter().chain(tree([("dlc", file(9, 9))])).collect();
    adjusted_on(
        first,
        &new,
        |_| true,
        |recipe| {
            super::parts::in_parts(recipe);
            recipe.parts.push(("dlc".into(), "dlc".into()));
        },
    )
}

#[test]
fn a_check_that_repeats_the_games_parts_leaves_a_fetch_its_new_part() {
    for (parts, only_fetches) in [("hd,linux", false), ("linux,hd", true)] {
        let (mut player, first) = installed("linux,hd");
        let next = with_a_new_part(&first);
        player.fetch(Some("linux,hd,dlc"), &next).unwrap();
        match only_fetches {
            true => player.fetch(Some(parts), &first).unwrap(),
            false => player.choose(parts, &first).unwrap(),
        };
        player.update(&next).unwrap();
        assert!(player.path("dlc").exists(), "after {parts}");
    }
}

#[test]
fn so_does_a_plain_fetch_that_repeats_an_earlier_one() {
    let (mut player, first) = installed("linux,hd");
    let next = with_a_new_part(&first);
    player.fetch(Some("linux"), &first).unwrap();
    player.fetch(Some("linux,dlc"), &next).unwrap();
    player.fetch(None, &first).unwrap();
    player.update(&next).unwrap();
    assert!(player.path("dlc").exists());
}

#[test]
fn resuming_an_update_leaves_a_later_fetch_its_new_part() {
    let (mut player, first) = installed("linux");
    let next = with_a_new_part(&first);
    choose_and_stop(&mut player, "linux,hd", &first);
    player.fetch(Some("linux,hd,dlc"), &next).unwrap();
    player.choose("linux,hd", &first).unwrap();
    player.update(&next).unwrap();
    assert!(player.path("dlc").exists());
}

#[test]
fn a_hotfix_of_the_old_game_loses_no_part_by_a_stopped_update() {
    let (mut player, first) = installed("linux,hd");
    choose_and_stop(&mut player, "windows", &on(&first, &game(1, 20)));
    player.update(&adjusted_on(&first, &game(2, 20), |_| true, |it| it.number = 99)).unwrap();
    player.assert_holds(&[&only(&game(2, 20), "linux,hd")]);
}

#[test]
fn parts_that_lack_room_after_the_wait_for_a_key_are_no_longer_chosen() {
    let (mut player, first) = installed("linux");
    let next = adjusted_on(&first, &game(1, 20), |_| true, seal);
    player.choose("linux,hd", &next.locked()).unwrap();
    player.wishes.disk_max = 1;
    player.choose("linux,hd", &next).unwrap_err();
    player.wishes.disk_max = u64::MAX;
    player.update(&next).unwrap();
    player.assert_holds(&[&only(&game(1, 20), "linux")]);
}
