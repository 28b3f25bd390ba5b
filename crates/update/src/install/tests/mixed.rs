//! A game that is a mix of two versions is finished from the disk, whatever comes next.

use super::bases::on;
use super::outcomes::flip;
use super::parts::{game, in_parts};
use super::*;

fn version(number: u64) -> Tree {
    tree([("a", file(number, PIECE)), ("b", file(10 + number, PIECE)), ("c", file(20 + number, 9))])
}

/// Half way from version 1 to 2, whose release is returned.
fn mixed() -> (Player, Made) {
    let (first, mut player) = (release(&version(1), &[]), Player::with(&Tree::new()));
    let second = on(&first, &version(2));
    player.update(&first).unwrap();
    player.kill_at("b");
    player.update(&second).unwrap_err();
    assert_eq!(player.condition(), Some(Condition::HalfUpdated));
    (player, second)
}

#[test]
fn a_hotfix_that_is_withdrawn_or_out_of_reach_leaves_a_whole_game() {
    for is_withdrawn in [true, false] {
        let (mut player, second) = mixed();
        player.is_offline = true;
        player.update(&Made { is_withdrawn, ..on(&second, &version(3)) }).unwrap_err();
        player.assert_holds(&[&version(2)]);
        assert_eq!(player.condition(), Some(Condition::Ready));
    }
}

#[test]
fn a_mix_that_has_lost_its_download_is_mended_by_a_hotfix_which_is_fetched_once() {
    let (mut player, second) = mixed();
    for folder in ["stage", "download"] {
        fs::remove_dir_all(player.path(".patchswarm").join(folder)).unwrap();
    }
    let third = on(&second, &version(3));
    player.while_asking = Some(Box::new(Controls::stop));
    assert!(matches!(player.update(&third), Err(Error::Stopped)));
    assert_eq!(player.update(&third).unwrap().bytes, 0);
    player.assert_holds(&[&version(3)]);
}

#[test]
fn a_mix_that_the_player_has_deleted_does_not_become_a_withdrawn_release() {
    let (mut player, second) = mixed();
    player.kill_at("b");
    player.update(&second).unwrap_err();
    read_tree(player.root()).keys().for_each(|it| fs::remove_file(player.path(it)).unwrap());
    let error = player.refusal(&Made { is_withdrawn: true, ..second });
    assert!(error.to_string().contains("withdrawn"), "{error}");
}

#[test]
fn rot_in_what_a_rewrite_copies_is_found_before_it_begins() {
    let (main, patch) = (noise(1, 200 * PIECE), noise(2, 40 * PIECE));
    let old = tree([("main", Node::File(main.clone())), ("patch", Node::File(patch.clone()))]);
    for (source, bytes, quick) in
        [("patch", &patch[..], false), ("main", &main[..40 * PIECE], true)]
    {
        let folded = [&main[..100 * PIECE], bytes, &main[140 * PIECE..]].concat();
        let (first, new) = (release(&old, &[]), tree([("main", Node::File(folded))]));
        let (second, mut player) = (on(&first, &new), Player::with(&Tree::new()));
        player.update(&first).unwrap();
        flip(&player.path(source), 20 * PIECE);
        (player.wishes.disk_max, player.wishes.quick) = (100 * PIECE as u64, quick);
        player.kill_at("position");
        player.update(&second).unwrap_err();
        if player.condition() == Some(Condition::HalfUpdated) {
            player.is_offline = true;
            player.update(&second).unwrap();
            player.assert_holds(&[&new]);
        }
        assert!(player.path("main").exists());
    }
}

#[test]
fn a_game_stays_playable_while_a_later_part_is_moved_in() {
    let (made, mut player) =
        (release_as(&game(0, 1), &[], 1, in_parts), Player::with(&Tree::new()));
    player.kill_at("linux/game");
    player.update(&made).unwrap_err();
    assert!(player.path("linux/engine").exists());
    assert_eq!(player.condition(), Some(Condition::Playable));
    fs::remove_file(player.path("data")).unwrap();
    assert_eq!(player.condition(), Some(Condition::HalfUpdated));
}

#[test]
fn finishing_a_mix_keeps_to_the_players_limit() {
    let with = |seed| {
        tree([("a", file(seed, 9)), ("b", Node::File(noise(9, 50 * PIECE).repeat(seed as usize)))])
    };
    let (first, mut player) = (release(&with(1), &[]), Player::with(&Tree::new()));
    let second = on(&first, &with(4));
    let third = Made { is_withdrawn: true, ..on(&second, &with(2)) };
    player.update(&first).unwrap();
    player.kill_at("b");
    player.update(&second).unwrap_err();
    fs::remove_dir_all(player.path(".patchswarm/stage")).unwrap();
    player.wishes.disk_max = 20 * PIECE as u64;
    assert!(matches!(player.refusal(&third), Error::NoSpace { is_own_limit: true, .. }));
    player.wishes.disk_max = 300 * PIECE as u64;
    player.update(&third).unwrap_err();
    player.assert_holds(&[&with(4)]);
}

#[test]
fn nor_does_one_whose_update_had_emptied_it_on_the_way() {
    let (first, mut player) =
        (release(&tree([("a", file(1, 9))]), &[]), Player::with(&Tree::new()));
    let second = on(&first, &tree([("b", file(2, 9)), ("c", file(3, 9))]));
    player.update(&first).unwrap();
    for _ in 0..2 {
        player.kill_at("c");
        player.update(&second).unwrap_err();
    }
    fs::remove_file(player.path("b")).unwrap();
    let error = player.refusal(&Made { is_withdrawn: true, ..second });
    assert!(error.to_string().contains("withdrawn"), "{error}");
}

/// See journal/bugs/a-deleted-game-is-finished-into-a-withdrawn-release.md.
#[test]
fn nor_does_one_of_which_the_player_has_deleted_only_what_was_about_to_go() {
    let old = tree([("a", file(1, 9)), ("b", file(2, 9))]);
    let (first, mut player) = (release(&old, &[]), Player::with(&Tree::new()));
    let second = on(&first, &tree([("c", file(3, 9))]));
    player.update(&first).unwrap();
    for _ in 0..2 {
        player.kill_at("a");
        player.update(&second).unwrap_err();
    }
    fs::remove_file(player.path("a")).unwrap();
    let error = player.refusal(&Made { is_withdrawn: true, ..second });
    assert!(error.to_string().contains("withdrawn"), "{error}");
    // A later run that cannot load any manifest does not finish it either.
    let disk = Disk::new(player.root()).unwrap();
    crate::install::finish_mixed(&disk, &Pace::unwatched(), None, u64::MAX).unwrap();
    assert!(read_tree(player.root()).is_empty());
    player.wishes.allow_older = true;
    player.update(&first).unwrap();
    player.assert_holds(&[&old]);
}

#[test]
fn a_rollback_takes_back_the_modes_that_a_killed_update_has_set() {
    let with = |[a, b]: [fn(Vec<u8>) -> Node; 2]| tree([("a", a(vec![1])), ("b", b(vec![2]))]);
    let (old, new) = (with([Node::File, Node::Program]), with([Node::Program, Node::File]));
    let first = release(&old, &[]);
    let second = on(&first, &new);
    // A bit that the player had set stays.
    let runnable = with([Node::Program, Node::Program]);
    for (is_withdrawn, before) in [(false, &old), (true, &old), (false, &runnable)] {
        let mut player = Player::with(&Tree::new());
        player.update(&first).unwrap();
        lay_out(player.root(), before);
        let (root, new) = (player.root().to_owned(), new.clone());
        player.gate = Some(Box::new(move |_, _| match read_tree(&root) == new {
            true => Err(io::Error::other("killed")),
            false => Ok(()),
        }));
        player.update(&second).unwrap_err();
        player.wishes.allow_older = true;
        match is_withdrawn {
            true => _ = player.update(&Made { is_withdrawn, ..second.clone() }).unwrap_err(),
            false => _ = player.update(&first).unwrap(),
        }
        player.assert_holds(&[before]);
        assert_eq!(player.condition(), Some(Condition::Ready));
    }
}

/// See journal/bugs/a-rollback-leaves-a-killed-updates-modes.md.
#[test]
fn so_it_does_in_a_game_with_no_record() {
    let with = |[a, b]: [fn(Vec<u8>) -> Node; 2]| tree([("a", a(vec![1])), ("b", b(vec![2]))]);
    let (old, new) = (with([Node::File; 2]), with([Node::Program; 2]));
    // A bit that the player had set stays.
    for before in [old.clone(), with([Node::File, Node::Program])] {
        let (second, mut player) = (release(&new, &[&old]), Player::with(&before));
        let (root, new) = (player.root().to_owned(), new.clone());
        player.gate = Some(Box::new(move |_, _| match read_tree(&root) == new {
            true => Err(io::Error::other("killed")),
            false => Ok(()),
        }));
        player.update(&second).unwrap_err();
        player.update(&Made { is_withdrawn: true, ..second }).unwrap_err();
        assert!(read_tree(player.root()) == before);
    }
}
