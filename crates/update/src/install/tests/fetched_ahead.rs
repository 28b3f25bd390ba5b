//! What was reported as fetched is kept, and is enough.

use super::bases::{adjusted_on, on, relinked};
use super::outcomes::flip;
use super::parts::{game, in_parts, only};
use super::sealed::seal;
use super::*;

impl Player {
    pub(super) fn fetch(&mut self, parts: Option<&str>, made: &Made) -> Result<Run, Error> {
        self.only_fetches = true;
        let run = match parts {
            Some(parts) => self.choose(parts, made),
            None => self.update(made),
        };
        self.only_fetches = false;
        run
    }
}

fn with_hotfix(mut game: Tree) -> Tree {
    game.insert("linux/fix".into(), file(9, 9));
    game
}

fn installed(parts: &str) -> (Player, Made) {
    let (first, mut player) =
        (release_as(&game(0, 20), &[], 1, in_parts), Player::with(&Tree::new()));
    player.choose(parts, &first).unwrap();
    (player, first)
}

#[test]
fn a_download_outlasts_checks_and_hotfixes_though_most_of_it_is_the_old_games() {
    for is_sealed in [true, false] {
        let (mut player, first) = installed("linux");
        let next = adjusted_on(
            &first,
            &game(1, 20),
            |_| true,
            if is_sealed { seal } else { |_: &mut _| () },
        );
        player.fetch(Some("linux,hd"), &next.locked()).unwrap();
        player.choose("linux", &first).unwrap();
        player.choose("linux", &on(&first, &with_hotfix(game(0, 20)))).unwrap();
        assert_eq!(player.choose("linux,hd", &next).unwrap().bytes, 0);
        assert!(!player.path(".patchswarm/download").exists());
    }
}

#[test]
fn a_download_goes_once_a_fix_of_its_release_is_installed() {
    let (mut player, first) = installed("linux");
    let next = on(&first, &game(1, 20));
    player.fetch(Some("linux,hd"), &next).unwrap();
    assert!(player.update(&on(&next, &with_hotfix(game(1, 20)))).unwrap().bytes < 5 * PIECE);
    assert!(player.path("hd").exists() && !player.path(".patchswarm/download").exists());
}

#[test]
fn the_parts_of_a_preload_count_only_for_its_release() {
    let (mut player, first) = installed("linux,hd");
    let next = adjusted_on(&first, &game(1, 20), |_| true, seal);
    player.fetch(Some("linux"), &next.locked()).unwrap();
    player.update(&first).unwrap();
    player.assert_holds(&[&only(&game(0, 20), "linux,hd")]);
    player.update(&next).unwrap();
    player.assert_holds(&[&only(&game(1, 20), "linux")]);
}

#[test]
fn a_new_part_is_made_before_the_one_that_it_reads_is_dropped() {
    let (mut player, first) = installed("windows");
    player.choose("windows,hd", &first).unwrap();
    let first = release_as(&game(0, 20), &[], 1, |recipe| {
        in_parts(recipe);
        recipe.parts.reverse();
    });
    player.update(&first).unwrap();
    player.fetch(Some("hd,linux"), &first).unwrap();
    assert_eq!(player.choose("hd,linux", &first).unwrap().bytes, 0);
}

#[test]
fn what_was_fetched_to_mend_rot_is_used() {
    let pak = noise(1, 40 * PIECE);
    let (first, mut player) =
        (release(&tree([("pak", Node::File(pak.clone()))]), &[]), Player::with(&Tree::new()));
    let next = on(&first, &tree([("pak", Node::File(relinked(&pak, 1)))]));
    player.update(&first).unwrap();
    flip(&player.path("pak"), 5 * PIECE);
    player.fetch(None, &next).unwrap();
    assert_eq!(player.condition(), Some(Condition::Changed));
    assert_eq!(player.update(&next).unwrap().bytes, 0);
}

/// The note is in the form of earlier programs, which is still read.
#[test]
fn a_preload_goes_after_a_month_but_not_if_its_note_is_damaged_or_from_the_future() {
    const YEAR_MS: u64 = 365 * 86_400_000;
    let now = patchswarm_runtime::unix_ms();
    for (since_ms, is_kept) in
        [(Some(now + YEAR_MS), true), (None, true), (Some(now - YEAR_MS), false)]
    {
        let (mut player, first) = installed("linux");
        let next = adjusted_on(&first, &game(1, 20), |_| true, seal);
        player.fetch(None, &next.locked()).unwrap();
        player.move_to_earlier_notes();
        let objects = Vec::from_iter(next.release.manifest().objects());
        match since_ms {
            Some(it) => Disk::new(player.root()).unwrap().keep("preload", &(it, objects)).unwrap(),
            None => fs::write(player.path(".patchswarm/preload"), "rot").unwrap(),
        }
        player.update(&first).unwrap();
        assert_eq!(player.update(&next).unwrap().bytes == 0, is_kept, "{since_ms:?}");
    }
}

#[test]
fn a_plan_leaves_out_what_was_fetched_for_the_release_before() {
    let with = |count| Tree::from_iter((0..count).map(|it| (it.to_string(), file(it, 9 * PIECE))));
    let (first, mut player) = (release(&with(1), &[]), Player::with(&Tree::new()));
    let second = on(&first, &with(2));
    player.update(&first).unwrap();
    player.fetch(None, &second).unwrap();
    let run = player.update(&on(&second, &with(3))).unwrap();
    let is_true = |it: &Report| matches!(it, Report::Planned { download_bytes, .. } if *download_bytes == run.bytes as u64);
    assert!(run.bytes < 10 * PIECE && run.reports.iter().any(is_true), "{run:?}");
}

/// See journal/bugs/a-played-copy-with-no-record-pre-loads-the-whole-build.md.
fn preloads_only_a_delta(saved_at: std::time::SystemTime) -> bool {
    let (old, mut player) = (game(0, 20), Player::with(&game(0, 20)));
    let next = adjusted_on(&release(&old, &[]), &game(1, 20), |_| true, seal);
    fs::write(player.path("save"), "mine").unwrap();
    fs::File::options()
        .write(true)
        .open(player.path("save"))
        .unwrap()
        .set_modified(saved_at)
        .unwrap();
    player.update(&next.locked()).unwrap().bytes < 20 * PIECE
}

#[test]
fn a_played_copy_with_no_record_preloads_only_a_delta() {
    assert!(preloads_only_a_delta(
        std::time::SystemTime::now() + std::time::Duration::from_secs(3600)
    ));
}

#[test]
#[should_panic(expected = "known issue: the whole build is fetched")]
fn so_does_one_whose_saves_are_older_than_the_game() {
    assert!(
        preloads_only_a_delta(std::time::UNIX_EPOCH),
        "known issue: the whole build is fetched"
    );
}

/// Pre-loads version 2 of both files, and installs a release with a higher number and these versions of them,
/// before the unlock or after it.
fn is_installed_after(program: u64, pak: u64, is_unlocked_first: bool) -> bool {
    let with = |program, pak| tree([("game", file(program, 9)), ("pak", file(pak, PIECE))]);
    let (first, mut player) = (release(&with(1, 1), &[]), Player::with(&Tree::new()));
    let next = adjusted_on(&first, &with(2, 2), |_| true, seal);
    player.update(&first).unwrap();
    player.fetch(None, &next.locked()).unwrap();
    let before_ms = patchswarm_runtime::unix_ms();
    player.update(&release_as(&with(program, pak), &[], 1, |it| it.number = 99)).unwrap();
    let at_ms = if is_unlocked_first { before_ms } else { patchswarm_runtime::unix_ms() + 1 };
    match player.update(&next.unlocked_at(at_ms)) {
        Err(Error::Older { .. }) => false,
        ended => ended.map(|_| true).unwrap(),
    }
}

#[test]
fn a_preload_is_installed_after_a_hotfix_with_a_higher_number_but_not_after_a_later_game() {
    for (program, pak) in [(3, 1), (3, 2), (2, 1), (3, 3)] {
        assert!(is_installed_after(program, pak, false));
        assert!(!is_installed_after(program, pak, true));
    }
}
