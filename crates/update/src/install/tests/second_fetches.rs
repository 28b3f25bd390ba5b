//! What a finished fetch has brought, and what the player has chosen, outlast later runs that are for something else.

use super::bases::{adjusted_on, on};
use super::parts::{game, in_parts, only};
use super::sealed::seal;
use super::*;
use crate::install::clear_cancelled;
use crate::install::disk::Change;

pub(super) fn installed(parts: &str) -> (Player, Made) {
    let (first, mut player) =
        (release_as(&game(0, 20), &[], 1, in_parts), Player::with(&Tree::new()));
    player.choose(parts, &first).unwrap();
    (player, first)
}

#[test]
fn a_fetch_of_the_next_version_keeps_a_fetched_hotfix() {
    let [old, fixed, new] = [1, 2, 3].map(|seed| tree([("game", file(seed, 9 * PIECE))]));
    let (first, mut player) = (release(&old, &[]), Player::with(&Tree::new()));
    let hotfix = on(&first, &fixed);
    player.update(&first).unwrap();
    player.fetch(None, &hotfix).unwrap();
    player.fetch(None, &release_as(&new, &[&fixed, &old], 1, |it| it.number = 99)).unwrap();
    assert_eq!(player.update(&hotfix).unwrap().bytes, 0);
}

#[test]
fn a_refused_or_cancelled_fetch_of_other_parts_keeps_a_preload() {
    for is_refused in [true, false] {
        let (mut player, first) = installed("linux");
        let next = adjusted_on(&first, &game(1, 20), |_| true, seal);
        player.fetch(Some("linux,hd"), &next.locked()).unwrap();
        player.wishes.disk_max = if is_refused { 1 } else { u64::MAX };
        assert_eq!(player.fetch(Some("windows"), &next.locked()).is_err(), is_refused);
        if !is_refused {
            clear_cancelled(
                &Disk::new(player.root()).unwrap(),
                Some(next.release.manifest()),
                true,
            )
            .unwrap();
        }
        player.wishes.disk_max = u64::MAX;
        assert_eq!(player.update(&next).unwrap().bytes, 0);
        player.assert_holds(&[&only(&game(1, 20), "linux,hd")]);
    }
}

#[test]
fn a_part_that_does_not_fit_is_not_chosen() {
    let (mut player, first) = installed("linux");
    player.wishes.disk_max = 1;
    assert!(matches!(player.choose("linux,hd", &first), Err(Error::NoSpace { .. })));
    assert_eq!(player.condition(), Some(Condition::Ready));
    player.update(&first).unwrap();
}

#[test]
fn a_new_choice_outlasts_a_stop_but_not_a_cancel() {
    for (is_cancelled, parts) in [(false, "linux"), (true, "linux,hd")] {
        let (mut player, first) = installed("linux,hd");
        player.while_asking = Some(Box::new(Controls::stop));
        assert!(matches!(player.choose("linux", &first), Err(Error::Stopped)));
        is_cancelled
            .then(|| clear_cancelled(&Disk::new(player.root()).unwrap(), None, false).unwrap());
        player.update(&first).unwrap();
        player.assert_holds(&[&only(&game(0, 20), parts)]);
    }
}

#[test]
fn a_fetch_counts_on_no_kept_file_that_the_release_moves() {
    let with = |path| tree([("game", file(1, 9)), (path, file(2, 3 * PIECE))]);
    let first = release_as(&with("a.ini"), &[], 1, |it| it.keep = vec!["*.ini".into()]);
    let (next, mut player) = (on(&first, &with("config/a.ini")), Player::with(&Tree::new()));
    player.update(&first).unwrap();
    player.fetch(None, &next).unwrap();
    fs::write(player.path("a.ini"), "mine").unwrap();
    assert_eq!(player.update(&next).unwrap().bytes, 0);
}

#[test]
fn a_game_whose_later_part_was_cut_short_can_fetch() {
    for is_sealed in [false, true] {
        let (first, mut player) =
            (release_as(&game(0, 20), &[], 1, in_parts), Player::with(&Tree::new()));
        let next =
            adjusted_on(&first, &game(1, 20), |_| true, |it| _ = is_sealed.then(|| seal(it)));
        player.kill_at("linux/game");
        player.update(&first).unwrap_err();
        let before = read_tree(player.root());
        player.fetch(None, &next.locked()).unwrap();
        player.assert_holds(&[&before]);
        assert_eq!(player.condition(), Some(Condition::Playable));
        assert_eq!(player.update(&next).unwrap().bytes, 0);
        player.assert_holds(&[&game(1, 20)]);
    }
}

#[test]
fn a_cancel_frees_a_full_disk_before_it_writes_to_it() {
    let (mut player, first) = installed("linux");
    let (objects, mut disk) =
        (player.path(".patchswarm/download/objects"), Disk::new(player.root()).unwrap());
    let count = move || read_tree(&objects).values().filter(|it| **it != Node::Folder).count();
    player.fetch(None, &adjusted_on(&first, &game(1, 20), |_| true, seal).locked()).unwrap();
    let (preloaded, hotfix) = (count(), on(&first, &game(2, 20)));
    player.fetch(None, &hotfix).unwrap();
    let (full, now) = (count(), count.clone());
    disk.gate = Some(Box::new(move |change, _| match change == Change::Write && now() == full {
        true => Err(io::ErrorKind::StorageFull.into()),
        false => Ok(()),
    }));
    clear_cancelled(&disk, Some(hotfix.release.manifest()), true).unwrap();
    assert_eq!(count(), preloaded);
}

#[test]
fn a_preload_has_a_part_that_its_release_renames() {
    let with = |seed| tree([("en", file(seed, 9)), ("hd", file(seed + 10, 9 * PIECE))]);
    let parts = |name: &str| vec![("en".into(), "en".into()), (name.into(), "hd".into())];
    let (first, mut player) =
        (release_as(&with(1), &[], 1, |it| it.parts = parts("hd")), Player::with(&Tree::new()));
    let next = adjusted_on(
        &first,
        &with(2),
        |_| true,
        |it| {
            it.parts = parts("uhd");
            seal(it);
        },
    );
    player.choose("en,hd", &first).unwrap();
    player.fetch(None, &next.locked()).unwrap();
    assert_eq!(player.update(&next).unwrap().bytes, 0);
    player.assert_holds(&[&with(2)]);
}

#[test]
fn a_note_of_fetches_in_format_1_is_read() {
    let (mut player, first) = installed("linux");
    let next = on(&first, &game(1, 20));
    player.fetch(Some("linux,hd"), &next).unwrap();
    let (manifest, build) = (next.release.manifest(), patchswarm_trust::Digest::of(b""));
    let (objects, open) =
        (Vec::from_iter(manifest.objects()), Some((11_u64, None::<String>, build)));
    let asked = Some(crate::Parts::from("linux,hd"));
    let fetched =
        (Some(manifest.id()), u64::MAX, objects, Vec::<Object>::new(), open, asked, vec![2_u8, 3]);
    player.move_to_earlier_notes();
    Disk::new(player.root())
        .unwrap()
        .keep_twice(["fetched", "fetched.copy"], &(1_u8, vec![fetched]))
        .unwrap();
    player.update(&first).unwrap();
    assert_eq!(player.update(&next).unwrap().bytes, 0);
    assert!(player.path("hd").exists());
}

/// A player of a beta, who has fetched these parts of the release that it builds on.
fn with_a_fetched_step_back(parts: Option<&str>) -> (Player, Made, Made) {
    let (live, mut player) =
        (release_as(&game(0, 20), &[], 1, in_parts), Player::with(&Tree::new()));
    let beta = on(&live, &game(1, 20));
    player.choose("linux,hd", &beta).unwrap();
    player.wishes.allow_older = true;
    player.fetch(parts, &live).unwrap();
    (player, live, beta)
}

#[test]
fn a_check_of_the_game_keeps_a_fetched_step_back() {
    let (mut player, live, beta) = with_a_fetched_step_back(None);
    player.update(&beta).unwrap();
    assert_eq!(player.update(&live).unwrap().bytes, 0);
}

#[test]
fn and_does_not_take_its_parts() {
    let (mut player, live, beta) = with_a_fetched_step_back(Some("linux"));
    player.update(&beta).unwrap();
    player.assert_holds(&[&only(&game(1, 20), "linux,hd")]);
    player.update(&live).unwrap();
    player.assert_holds(&[&only(&game(0, 20), "linux")]);
}
