//! What others put in the place of a download, or of a part of it.

use std::os::unix::fs::{chown, symlink};

use super::*;

const WORK: &[u8] = b"three years of a thesis";

fn both_kinds() -> [Published; 2] {
    [Published::file(noise(9000)), Published::folder(&[("data/pak", noise(9000))])]
}

fn gives_away(path: &Path) -> bool {
    let is_given = chown(path, Some(54321), None).is_ok();
    if !is_given {
        let skipped = b"SKIPPED: only root can give a file away\n";
        std::io::Write::write_all(&mut std::io::stderr(), skipped).unwrap();
    }
    is_given
}

#[test]
fn another_users_partial_never_becomes_the_output() {
    for patch in both_kinds() {
        let home = Home::new();
        home.get(&patch, false, &mut killed_at(0)).unwrap();
        if gives_away(&home.path("game.partial")) {
            assert!(matches!(home.get(&patch, false, &mut || false), Err(Error::NotOurs(_))));
        }
    }
}

/// Or an interrupted repair would leave it under a name from which no run takes it back.
#[test]
fn another_users_output_is_not_taken_away_for_a_repair() {
    for patch in both_kinds() {
        let home = Home::new();
        home.get(&patch, false, &mut || false).unwrap();
        if gives_away(&home.path(GAME)) {
            assert_eq!(home.get(&patch, false, &mut || false).unwrap(), Ended::Whole);
            home.edit(patch.files.keys().next().unwrap(), 0, b"rot", true);
            assert!(matches!(home.get(&patch, false, &mut killed_at(0)), Err(Error::NotOurs(_))));
            assert!(home.path(GAME).exists());
        }
    }
}

#[test]
fn a_link_that_takes_a_folders_place_during_a_download_is_not_written_through() {
    let ([_, patch], home, mut is_now) = (both_kinds(), Home::new(), killed_at(0));
    fs::create_dir(home.path("papers")).unwrap();
    fs::write(home.path("papers/pak"), WORK).unwrap();
    let mut meddle = || {
        if is_now() {
            fs::remove_dir_all(home.path("game.partial/data")).unwrap();
            symlink(home.path("papers"), home.path("game.partial/data")).unwrap();
        }
        false
    };
    home.get(&patch, false, &mut meddle).unwrap();
    assert!(home.holds(&patch) && fs::read(home.path("papers/pak")).unwrap() == WORK);
}

#[test]
fn the_record_of_a_download_does_not_vouch_for_what_has_taken_its_place() {
    for patch in both_kinds() {
        let home = Home::new();
        home.get(&patch, false, &mut killed_at(0)).unwrap();
        fs::rename(home.path("game.partial"), home.path("unwanted")).unwrap();
        // Times of creation move in steps.
        std::thread::sleep(Duration::from_millis(50));
        let listed = patch.files.keys().next().unwrap().to_str().unwrap();
        let path = home.path(listed.replace(GAME, "game.partial"));
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, WORK)).unwrap();
        home.get(&patch, false, &mut || false).unwrap();
        assert!(home.holds(&patch) && home.has_anywhere(WORK));
    }
}
