//! A rewrite has no way back, so it begins only with all that the update needs.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use super::*;
use crate::Phase;

#[test]
fn what_is_changed_during_the_download_is_made_good_before_the_rewrite() {
    let (mut old, mut new) = paks(100, 0);
    for build in [&mut old, &mut new] {
        build.insert("settings".into(), file(40, 9));
    }
    for is_staged in [false, true] {
        let mut player = Player::with(&old);
        player.wishes.disk_max = 100 * PIECE as u64;
        let disk = Disk::new(player.root()).unwrap();
        let changed = if is_staged { disk.staged("game") } else { disk.listed("settings") };
        let has_meddled = AtomicBool::new(false);
        // The files that stay are synced once everything is staged.
        player.gate = Some(Box::new(move |_, path| {
            if path.ends_with("settings") && !has_meddled.swap(true, Ordering::SeqCst) {
                fs::write(&changed, "changed")?;
            }
            Ok(())
        }));
        let run = player.update(&release(&new, &[&old])).unwrap();
        let rewriting = |it: &Report| matches!(it, Report::Phase { phase: Phase::Rewriting, .. });
        let mut after = run.reports.iter().skip_while(|it| !rewriting(it)).peekable();
        assert!(after.peek().is_some() && !after.any(|it| matches!(it, Report::Planned { .. })));
        player.assert_holds(&[&new]);
    }
}

#[test]
fn what_is_fetched_ahead_counts_against_the_limit_on_disk() {
    let build = |seed| tree([("a", file(seed, 20 * PIECE)), ("b", file(9, 30 * PIECE))]);
    let (old, new) = (build(1), build(2));
    let mut player = Player::with(&old);
    player.update(&release(&old, &[])).unwrap();
    fs::remove_file(player.path("b")).unwrap();
    // Both files are fetched and staged, which takes 100 pieces.
    (player.sight, player.wishes.disk_max) = (Sight::Some, 95 * PIECE as u64);
    assert!(matches!(player.refusal(&in_one_file(release(&new, &[&old]))), Error::NoSpace { .. }));
}

#[test]
fn a_rewrite_does_not_begin_if_its_room_was_taken_during_the_download() {
    let (old, new) = paks(100, 0);
    let mut player = Player::with(&old);
    player.update(&release(&old, &[])).unwrap();
    player.wishes.disk_max = 100 * PIECE as u64;
    player.room = |root| Ok(if root.join(".patchswarm/stage").exists() { 0 } else { 1 << 30 });
    assert!(matches!(player.refusal(&release(&new, &[&old])), Error::NoSpace { .. }));
    assert!(crate::installed(player.root()).unwrap().unwrap().ready);
}

fn bytes_in(folder: &Path) -> u64 {
    let size = |it: fs::DirEntry| match it.metadata().unwrap() {
        found if found.is_dir() => bytes_in(&it.path()),
        found => found.len(),
    };
    fs::read_dir(folder).unwrap().flatten().map(size).sum()
}

#[test]
fn the_updaters_own_notes_need_room_too() {
    static PEAK: AtomicU64 = AtomicU64::new(0);
    let (mut old, mut new) = paks(100, 0);
    let small = (0..200).map(|number| (format!("{number:0>200}"), file(number, 1)));
    old.extend(small.clone());
    new.extend(small);
    let made = release(&new, &[&old]);
    let mut player = Player::with(&old);
    player.wishes.disk_max = 100 * PIECE as u64;
    let (root, before) = (player.root().to_owned(), bytes_in(player.root()));
    player.gate = Some(Box::new(move |_, _| {
        PEAK.fetch_max(bytes_in(&root).saturating_sub(before), Ordering::SeqCst);
        Ok(())
    }));
    player.update(&made).unwrap();

    let mut player = Player::with(&old);
    player.room = |_| Ok(PEAK.load(Ordering::SeqCst) - 1);
    player.is_offline = true;
    assert!(matches!(player.refusal(&made), Error::NoSpace { .. }));
}
