//! Which later release takes over what was fetched ahead, and when.

use super::bases::{adjusted_on, on};
use super::parts::{game, in_parts, only};
use super::sealed::seal;
use super::second_fetches::installed;
use super::*;

fn with(mut game: Tree, path: &str, node: Node) -> Tree {
    game.insert(path.into(), node);
    game
}

#[test]
fn a_preload_and_its_parts_outlast_a_fix_that_is_not_installed() {
    for lacks_room in [false, true] {
        let (mut player, first) = installed("linux");
        let next = adjusted_on(&first, &game(1, 20), |_| true, seal);
        let fix = on(&next, &with(game(1, 20), "linux/fix", file(9, 9)));
        player.fetch(Some("linux,hd"), &next.locked()).unwrap();
        match lacks_room {
            true => player.wishes.disk_max = 1,
            false => player.while_asking = Some(Box::new(Controls::stop)),
        }
        player.refusal(&fix);
        player.wishes.disk_max = u64::MAX;
        player.update(&first).unwrap();
        assert!(player.update(&fix).unwrap().bytes < 5 * PIECE);
        assert!(player.path("hd").exists() && !player.path(".patchswarm/download").exists());
    }
}

#[test]
fn a_hotfix_does_not_take_over_a_fetched_beta_that_has_no_delta() {
    let (mut player, first) = installed("linux,hd");
    let beta = with(game(0, 20), "linux/game", file(8, 20 * PIECE));
    let beta = release_as(&beta, &[], 1, in_parts);
    player.fetch(Some("linux"), &beta).unwrap();
    let fixed = with(game(0, 20), "linux/fix", file(9, 9));
    player.update(&on(&first, &fixed)).unwrap();
    player.assert_holds(&[&only(&fixed, "linux,hd")]);
    player.wishes.allow_older = true;
    assert_eq!(player.update(&beta).unwrap().bytes, 0);
}

#[test]
fn of_two_fetches_the_later_choice_counts() {
    for (is_added_later, parts) in [(true, "linux,hd"), (false, "linux")] {
        let (mut player, first) = installed("linux");
        let next = adjusted_on(&first, &game(1, 20), |_| true, seal);
        is_added_later.then(|| player.fetch(Some("linux"), &next.locked()).unwrap());
        player.fetch(Some("linux,hd"), &first).unwrap();
        player.fetch((!is_added_later).then_some("linux"), &next.locked()).unwrap();
        player.update(&first).unwrap();
        player.update(&next).unwrap();
        player.assert_holds(&[&only(&game(1, 20), parts)]);
    }
}
