//! Disks that fill up as the update writes to them.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use super::bases::on;
use super::parts::{game, in_parts, only};
use super::*;

/// The file that says how large a player's disk is.
pub(super) const SIZE: &str = ".patchswarm/size-of-the-disk";

/// By all files, without their holes.
fn bytes_taken(folder: &Path) -> u64 {
    let size = |child: fs::DirEntry| match child.metadata() {
        Ok(found) if found.is_dir() => bytes_taken(&child.path()),
        Ok(found) => found.len().min(std::os::unix::fs::MetadataExt::blocks(&found) * 512),
        Err(_) => 0,
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

impl Player {
    /// Puts the game on a disk with so much free. Returns its size.
    pub(super) fn leave_free(&mut self, bytes: usize) -> u64 {
        fs::write(self.path(SIZE), [0; 8]).unwrap();
        let size = bytes_taken(self.root()) + bytes as u64;
        fs::write(self.path(SIZE), size.to_le_bytes()).unwrap();
        self.room = |root| {
            let size = u64::from_le_bytes(fs::read(root.join(SIZE))?.try_into().unwrap());
            Ok(size.saturating_sub(bytes_taken(root)))
        };
        size
    }

    /// The most that is taken during the next update.
    pub(super) fn watch_the_disk(&mut self) -> Arc<AtomicU64> {
        let (most, root, count) =
            (Arc::new(AtomicU64::new(0)), self.root().to_owned(), AtomicUsize::new(0));
        let seen = most.clone();
        self.gate = Some(Box::new(move |_, _| {
            if count.fetch_add(1, Ordering::SeqCst).is_multiple_of(16) {
                seen.fetch_max(bytes_taken(&root), Ordering::SeqCst);
            }
            Ok(())
        }));
        most
    }

    fn kill_once_staged(&mut self, bytes: usize) {
        let stage = self.path(".patchswarm/stage");
        self.gate = Some(Box::new(move |_, _| match bytes_taken(&stage) > bytes as u64 {
            true => Err(io::Error::other("killed")),
            false => Ok(()),
        }));
    }
}

fn languages(french: usize, german: usize) -> (Tree, Made) {
    let game = tree([
        ("main", file(1, 9)),
        ("fr", file(2, french * PIECE)),
        ("de", file(3, german * PIECE)),
    ]);
    let parts = ["main", "fr", "de"].map(|it| (it.into(), it.into())).into();
    let made = release_as(&game, &[], 1, |it| it.parts = parts);
    (game, made)
}

#[test]
fn a_preload_is_installed_on_a_disk_that_cannot_hold_it_twice() {
    let (game, mut player) = (tree([("pak", file(1, 600 * PIECE))]), Player::with(&Tree::new()));
    let sealed = release_as(&game, &[], 1, super::sealed::seal);
    let size = player.leave_free(1100 * PIECE);
    player.update(&sealed.locked()).unwrap();
    let most = player.watch_the_disk();
    assert_eq!(player.update(&sealed).unwrap().bytes, 0);
    assert!(most.load(Ordering::SeqCst) <= size);
    player.assert_holds(&[&game]);
}

#[test]
fn parts_that_do_not_all_fit_change_nothing() {
    let (_, made) = languages(10, 300);
    for had in [Some("main,fr"), None] {
        let mut player = Player::with(&Tree::new());
        had.inspect(|had| _ = player.choose(had, &made).unwrap());
        let before = read_tree(player.root());
        player.leave_free(280 * PIECE);
        assert!(matches!(player.choose("main,de", &made), Err(Error::NoSpace { .. })));
        player.assert_holds(&[&before]);
    }
}

#[test]
fn a_game_with_no_record_does_not_count_against_the_limit_for_a_part() {
    let mut game = game(0, 100);
    game.insert("hd/textures".into(), file(2, 9));
    let mut player = Player::with(&only(&game, "linux"));
    player.wishes.disk_max = 50 * PIECE as u64;
    player.choose("linux,hd", &release_as(&game, &[], 1, in_parts)).unwrap();
}

#[test]
fn a_resumed_update_keeps_to_the_limit() {
    let with = |seed| {
        let pak = |it| Node::File([noise(seed + it, PIECE), noise(it, 99 * PIECE)].concat());
        Tree::from_iter((0..6).map(|it| (it.to_string(), pak(it))))
    };
    let (first, mut player) = (release(&with(10), &[]), Player::with(&Tree::new()));
    let second = on(&first, &with(20));
    player.update(&first).unwrap();
    player.wishes.disk_max = 260 * PIECE as u64;
    player.kill_once_staged(190 * PIECE);
    player.update(&second).unwrap_err();
    player.kill_once_staged(260 * PIECE);
    player.while_asking = Some(Box::new(Controls::stop));
    assert!(matches!(player.update(&second), Err(Error::Stopped)));
    player.update(&second).unwrap();
    player.assert_holds(&[&with(20)]);
}

#[test]
fn a_restart_keeps_what_was_made_of_a_later_part() {
    let ((game, made), mut player) = (languages(1, 200), Player::with(&Tree::new()));
    player.leave_free(1 << 30);
    player.wishes.disk_max = 230 * PIECE as u64;
    player.kill_once_staged(150 * PIECE);
    player.update(&made).unwrap_err();
    assert!(player.update(&made).unwrap().bytes < 60 * PIECE);
    player.assert_holds(&[&game]);
}

#[test]
fn a_repair_that_cannot_fit_is_refused_before_any_download() {
    let with = |seed| tree([("game", file(seed, 9)), ("pak", file(1, 100 * PIECE))]);
    let (first, mut player) = (release(&with(2), &[]), Player::with(&Tree::new()));
    player.update(&first).unwrap();
    super::outcomes::flip(&player.path("pak"), 0);
    player.wishes.disk_max = 50 * PIECE as u64;
    assert!(matches!(player.refusal(&on(&first, &with(3))), Error::NoSpace { .. }));
    let fetched = bytes_taken(&player.path(".patchswarm/stage"));
    assert!(fetched == 0, "the refusal comes after a download");
}

#[test]
fn status_counts_no_download_after_a_killed_rewrite() {
    let (old, new) = paks(200, 0);
    let (made, mut told) = (release(&new, &[&old]), Vec::new());
    for writes in [1, 5, 20] {
        let (mut player, count) = (Player::with(&old), AtomicUsize::new(0));
        let journal = player.path(".patchswarm/rewrite/journal");
        player.wishes.disk_max = 150 * PIECE as u64;
        player.gate = Some(Box::new(move |change, _| {
            let counts = change == crate::install::disk::Change::Write && journal.exists();
            match counts && count.fetch_add(1, Ordering::SeqCst) >= writes * 5 {
                true => Err(io::Error::other("killed")),
                false => Ok(()),
            }
        }));
        assert!(player.update(&made).unwrap_err().to_string().contains("killed"));
        let (wishes, pace) = ((&[].into(), &player.wishes), Pace::unwatched());
        told.push(crate::install::cost(&made.release, wishes, player.root(), &pace).unwrap().0);
        assert_eq!(player.update(&made).unwrap().bytes, 0);
    }
    assert_eq!(told, [0; 3]);
}

/// The notes on smaller ones would take most of the disk.
fn in_large_pieces(recipe: &mut Recipe) {
    recipe.block_len = Some(1024);
}

/// A player whose update has turned most of a pre-load into staged files, the two releases, and the second's build.
fn killed_while_draining() -> (Player, [Made; 2], Tree) {
    let piece = 16 * PIECE;
    let pak = |start| Node::File([noise(start, 10 * piece), noise(1, 90 * piece)].concat());
    let new = tree([("pak", pak(3)), ("world", file(4, 300 * piece))]);
    let first = release_as(&tree([("pak", pak(2))]), &[], 1, in_large_pieces);
    let seal = |it: &mut Recipe| {
        in_large_pieces(it);
        super::sealed::seal(it);
    };
    let sealed = super::bases::adjusted_on(&first, &new, |_| true, seal);
    let mut player = Player::with(&Tree::new());
    player.update(&first).unwrap();
    player.update(&sealed.locked()).unwrap();
    player.leave_free(170 * piece);
    player.kill_once_staged(220 * piece);
    let error = player.update(&sealed).unwrap_err();
    assert!(error.to_string().contains("killed"), "{error}");
    (player, [first, sealed], new)
}

#[test]
fn a_restart_keeps_the_copy_of_a_pak_that_stands_in_for_a_preload() {
    let (mut player, [_, sealed], new) = killed_while_draining();
    assert_eq!(player.update(&sealed).unwrap().bytes, 0);
    player.assert_holds(&[&new]);
}

#[test]
fn status_counts_on_no_staged_file_that_is_kept_for_another_release() {
    let (mut player, [first, _], mut new) = killed_while_draining();
    new.insert("fix".into(), file(5, 9));
    let hotfix = super::bases::adjusted_on(&first, &new, |_| true, in_large_pieces);
    player.leave_free(1 << 30);
    let (wishes, pace) = ((&[].into(), &player.wishes), Pace::unwatched());
    let told = crate::install::cost(&hotfix.release, wishes, player.root(), &pace).unwrap().0;
    assert_eq!(player.update(&hotfix).unwrap().bytes as u64, told);
}
