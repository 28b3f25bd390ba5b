//! How much an update reads, and what it must still notice.

use std::sync::atomic::{AtomicBool, Ordering};

use super::outcomes::flip;
use super::*;
use crate::install::disk::Change;
use crate::{Phase, verify};

/// Less than takes a second thread to hash, and enough to be rewritten in place.
const PAK: usize = 900 * PIECE;

/// A player with a game on record, the next build, and its release. One byte of `path` changes.
fn hotfix_to(path: &str) -> (Player, Tree, Made) {
    let old = tree([("game", file(1, 4 * PIECE)), ("pak", file(2, PAK))]);
    let mut new = old.clone();
    let Some(Node::File(bytes)) = new.get_mut(path) else { unreachable!() };
    bytes[PIECE + 7] ^= 1;
    let mut player = Player::with(&Tree::new());
    player.update(&release(&old, &[])).unwrap();
    let made = release(&new, &[&old]);
    (player, new, made)
}

/// In copies of the pak. `None` on a system that does not count.
fn reads_of(player: &mut Player, made: &Made) -> Option<f64> {
    let so_far = || {
        let counts = fs::read_to_string("/proc/thread-self/io").ok()?;
        counts.lines().find_map(|line| line.strip_prefix("rchar: "))?.parse::<f64>().ok()
    };
    let before = so_far();
    player.update(made).unwrap();
    Some((so_far().filter(|&it| it > 0.0)? - before?) / PAK as f64)
}

#[test]
fn a_hotfix_reads_the_game_once_and_a_quick_one_only_what_changes() {
    let rewritten = if cfg!(target_os = "linux") { 1.0 } else { 2.0 };
    let cases =
        [("game", false, 1.0), ("pak", false, rewritten), ("game", true, 0.0), ("pak", true, 0.0)];
    for (path, quick, copies) in cases {
        let (mut player, new, made) = hotfix_to(path);
        player.wishes.quick = quick;
        // The rest is notes, which list a hash for each of these very short pieces.
        let read = reads_of(&mut player, &made).unwrap_or(copies);
        assert!((copies..copies + 0.3).contains(&read), "{path}, quick: {quick}: {read}");
        player.assert_holds(&[&new]);
        assert_eq!(player.condition(), Some(Condition::Ready));
    }
}

#[test]
fn rot_that_the_record_cannot_show_is_found_before_the_game_is_called_ready() {
    for (changed, rotten) in [("game", "game"), ("game", "pak"), ("pak", "game"), ("pak", "pak")] {
        for offset in [PIECE, 3 * PIECE] {
            let (mut player, new, made) = hotfix_to(changed);
            flip(&player.path(rotten), offset);
            let before = read_tree(player.root());
            player.update(&made).unwrap();
            player.assert_holds(&[&new]);
            assert!(player.set_aside().get(rotten) == before.get(rotten), "{changed} {rotten}");
        }
    }
}

#[test]
fn a_quick_update_mends_an_edit_and_overwrites_none() {
    for (changed, edited) in [("game", "pak"), ("pak", "pak"), ("game", "game")] {
        for keeps_time in [false, changed == edited] {
            let (mut player, new, made) = hotfix_to(changed);
            flip(&player.path(edited), if keeps_time { PIECE } else { 3 * PIECE });
            if !keeps_time {
                let file = File::open(player.path(edited)).unwrap();
                file.set_modified(std::time::UNIX_EPOCH).unwrap();
            }
            let before = read_tree(player.root());
            player.wishes.quick = true;
            player.update(&made).unwrap();
            player.assert_holds(&[&new]);
            assert!(player.set_aside().get(edited) == before.get(edited), "{changed} {edited}");
        }
    }
}

#[test]
fn rot_that_a_quick_update_has_trusted_is_mended_by_the_next_full_one() {
    let (mut player, new, made) = hotfix_to("game");
    flip(&player.path("pak"), 0);
    for (quick, faults) in [(true, 1), (false, 0)] {
        player.wishes.quick = quick;
        player.update(&made).unwrap();
        assert_eq!(verify(&made.release, player.root()).unwrap().len(), faults);
    }
    player.assert_holds(&[&new]);
}

/// Large enough to be made on several threads, and to be watched.
fn large_game() -> (Tree, Made) {
    let game = tree([("game", Node::Program(noise(1, 3 << 20))), ("pak", file(2, 2 << 20))]);
    let made = release_as(&game, &[], 1, |recipe| recipe.block_len = Some(16 << 10));
    (game, made)
}

#[test]
fn large_files_are_read_after_their_move_only_if_somebody_has_touched_them() {
    let (game, made) = large_game();
    for meddling in [None, Some(("game", false)), Some(("pak", true))] {
        let mut player = Player::with(&Tree::new());
        let (disk, has_meddled) = (Disk::new(player.root()).unwrap(), AtomicBool::new(false));
        player.gate = Some(Box::new(move |change, path| {
            if let Some((moved, is_after)) = meddling
                && (change, path) == (Change::Name, &disk.listed(moved))
                && !has_meddled.swap(true, Ordering::SeqCst)
            {
                flip(&if is_after { disk.listed("game") } else { disk.staged("game") }, 9);
            }
            Ok(())
        }));
        let reports = player.update(&made).unwrap().reports;
        let is_read =
            |it| matches!(it, &Report::Phase { phase: Phase::Committing, total_bytes: 1.., .. });
        assert_eq!(
            reports.iter().any(is_read),
            meddling.is_some() || cfg!(not(target_os = "linux"))
        );
        player.assert_holds(&[&game]);
    }
}

#[test]
fn an_error_on_any_of_the_threads_ends_the_update_and_the_next_one_finishes() {
    let (game, made) = large_game();
    for failing in 0.. {
        let (mut player, writes) = (Player::with(&Tree::new()), Mutex::new(0..));
        let stage = player.path(".patchswarm/stage");
        player.gate = Some(Box::new(move |change, path| {
            let counts = change == Change::Write && path.starts_with(&stage);
            match counts && writes.lock().unwrap().next() == Some(failing) {
                true => Err(io::Error::other("injected")),
                false => Ok(()),
            }
        }));
        let Err(error) = player.update(&made) else {
            assert!(failing > 10);
            break;
        };
        assert!(error.to_string().contains("injected") && player.condition().is_none(), "{error}");
        player.update(&made).unwrap();
        player.assert_holds(&[&game]);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_rewritten_pak_is_hashed_again_only_if_somebody_else_may_have_written_to_it() {
    use std::os::unix::fs::FileExt;
    const LEN: usize = 2 << 20;
    let (old, mut bytes) = (tree([("pak", file(2, LEN))]), noise(2, LEN));
    bytes[7] ^= 1;
    let new = tree([("pak", Node::File(bytes))]);
    let first = release_as(&old, &[], 1, |recipe| recipe.block_len = Some(16 << 10));
    let made = release_as(&new, &[&old], 2, |recipe| recipe.block_len = Some(16 << 10));
    for keeps_it_open in [None, Some(false), Some(true)] {
        let mut player = Player::with(&Tree::new());
        player.update(&first).unwrap();
        player.wishes.disk_max = LEN as u64 * 3 / 4;
        let (disk, writer) = (Disk::new(player.root()).unwrap(), Mutex::new(None));
        let has_meddled = AtomicBool::new(false);
        player.gate = Some(Box::new(move |change, path| {
            if let Some(keeps_it_open) = keeps_it_open
                && (change, path) == (Change::Sync, &disk.staged("pak"))
                && !has_meddled.swap(true, Ordering::SeqCst)
            {
                let pak = File::options().write(true).open(path)?;
                pak.write_all_at(b"meddled", LEN as u64 / 2)?;
                *writer.lock().unwrap() = keeps_it_open.then_some(pak);
            }
            Ok(())
        }));
        let reports = player.update(&made).unwrap().reports;
        player.assert_holds(&[&new]);
        let rewriting = |it: &Report| matches!(it, Report::Phase { phase: Phase::Rewriting, .. });
        let read = reports.iter().skip_while(|it| !rewriting(it)).find_map(|it| match *it {
            Report::Phase { phase: Phase::Checking, total_bytes, .. } => Some(total_bytes),
            _ => None,
        });
        assert_eq!(read.unwrap() > LEN as u64 / 4, keeps_it_open.is_some());
    }
}

/// A game of so many files that an update notes having synced them.
fn many_files() -> (Player, Tree, Made) {
    let mut game: Tree = (0..1100).map(|it| (format!("data/{it}"), file(it, 9))).collect();
    game.extend(tree([("data/tool", Node::Program(noise(5000, 9))), ("empty", Node::Folder)]));
    let (made, mut player) = (release(&game, &[]), Player::with(&Tree::new()));
    player.update(&made).unwrap();
    (player, game, made)
}

/// How many of the game's files an update syncs.
fn syncs_of(player: &mut Player, made: &Made) -> usize {
    let (synced, data) = (Arc::new(Mutex::new(0)), player.path("data"));
    let count = synced.clone();
    player.gate = Some(Box::new(move |change, path| {
        *count.lock().unwrap() +=
            usize::from(change == Change::Sync && path.parent() == Some(&data));
        Ok(())
    }));
    player.update(made).unwrap();
    *synced.lock().unwrap()
}

#[test]
fn a_quick_update_syncs_many_files_again_only_if_they_were_copied() {
    let (mut player, game, made) = many_files();
    assert_eq!(syncs_of(&mut player, &made), 1101);
    player.wishes.quick = true;
    assert_eq!(syncs_of(&mut player, &made), 0);

    let mut copy = Player { wishes: player.wishes.clone(), ..Player::with(&Tree::new()) };
    let mut cp = std::process::Command::new("cp");
    assert!(cp.arg("-a").arg(player.path(".")).arg(copy.root()).status().unwrap().success());
    assert_eq!(copy.condition(), Some(Condition::Ready));
    assert_eq!([(); 2].map(|()| syncs_of(&mut copy, &made)), [1101, 0]);

    let mut new = game.clone();
    new.insert("data/7".into(), file(7000, 9));
    let hotfix = release(&new, &[&game]);
    assert_eq!([(); 2].map(|()| syncs_of(&mut player, &hotfix)), [0, 0]);
    player.assert_holds(&[&new]);
}

#[test]
fn a_quick_update_of_many_files_repairs_all_that_a_look_can_show() {
    let (mut player, game, _) = many_files();
    let mut new = game.clone();
    let dropped = Tree::from_iter(new.remove_entry("data/7"));
    let made = release(&new, &[&game]).proven();
    player.wishes.quick = true;
    player.update(&made).unwrap();
    let damages: [&dyn Fn(&Path); 6] = [
        &|root| fs::remove_file(root.join("data/1")).unwrap(),
        &|root| fs::write(root.join("data/2"), noise(6000, 9)).unwrap(),
        &|root| {
            fs::set_permissions(root.join("data/tool"), fs::Permissions::from_mode(0o644)).unwrap()
        },
        &|root| fs::remove_dir(root.join("empty")).unwrap(),
        &|root| {
            fs::rename(root.join("data/3"), root.join(".patchswarm/elsewhere")).unwrap();
            symlink("../.patchswarm/elsewhere", root.join("data/3")).unwrap();
        },
        &|root| {
            lay_out(root, &dropped);
            fs::remove_file(root.join("data/4")).unwrap();
        },
    ];
    for damage in damages {
        damage(player.root());
        player.update(&made).unwrap();
        player.assert_holds(&[&new]);
    }
}
