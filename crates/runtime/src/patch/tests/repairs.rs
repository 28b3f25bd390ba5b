//! What a repair keeps, and when it leaves a file alone.

use std::os::unix::fs::{PermissionsExt, symlink};

use super::*;

const WORK: &[u8] = b"two hundred hours of play";

fn game() -> Published {
    Published::folder(&[("a.ini", noise(99)), ("data/pak", noise(9000))])
}

fn saved(patch: &Published) -> Home {
    let home = Home::new();
    assert_eq!(home.get(patch, false, &mut || false).unwrap(), Ended::Whole);
    home
}

/// The game has a save in it, has rotted, and was killed in its repair.
fn half_repaired(patch: &Published) -> Home {
    let home = saved(patch);
    fs::write(home.path("game/saves/slot"), WORK).unwrap();
    home.edit("game/data/pak", 5000, b"rot", true);
    home.edit("game/data/pak", 7000, b"rot", true);
    assert_eq!(home.get(patch, false, &mut killed_at(6)).unwrap(), Ended::Killed);
    home
}

/// A seeder that has seen its file match, and was killed while it repaired the first generation.
fn killed_seeder(patch: &Published) -> Home {
    let home = Home::new();
    fs::write(home.path(GAME), &patch.bytes).unwrap();
    home.seed(patch, false, &mut || false).unwrap();
    home.edit(GAME, 5, b"rot", true);
    assert_eq!(home.seed(patch, false, &mut killed_at(2)).unwrap(), Ended::Killed);
    home
}

#[test]
fn saves_stay_in_place_through_an_interrupted_repair_the_next_patch_and_a_lost_state() {
    let (first, next) = (game(), game());
    for (patch, loses_state) in [(&first, true), (&next, false), (&next, true)] {
        let home = half_repaired(&first);
        if loses_state {
            fs::remove_dir_all(home.path("state")).unwrap();
        }
        home.get(patch, false, &mut || false).unwrap();
        assert!(home.holds(patch) && !home.path("game.repairing").exists());
        assert_eq!(fs::read(home.path("game/saves/slot")).unwrap(), WORK);
    }
}

#[test]
fn a_players_file_at_a_path_that_the_next_patch_lists_is_set_aside() {
    for len in [3, WORK.len(), 5000] {
        let (home, next) =
            (half_repaired(&game()), Published::folder(&[("saves/slot", noise(len))]));
        home.get(&next, false, &mut || false).unwrap();
        assert!(home.holds(&next) && home.has_anywhere(WORK));
    }
}

#[test]
fn what_is_not_listed_in_an_unknown_partial_is_set_aside_and_told_of() {
    let (home, patch) = (half_repaired(&game()), game());
    fs::remove_dir_all(home.path("state")).unwrap();
    fs::remove_file(home.path("game.repairing")).unwrap();
    let (download, _) = home.open(&patch, false).unwrap();
    assert_eq!(download.patch.aside.take_untold(), [home.path("game.set-aside/2")]);
    assert_eq!(fs::read(home.path("game.set-aside/2/saves/slot")).unwrap(), WORK);
}

#[test]
fn so_is_what_a_program_of_version_one_had_downloaded_of_another_patch() {
    let (home, next) = (Home::new(), Published::folder(&[("a.ini", noise(99))]));
    assert_eq!(home.get(&game(), false, &mut killed_at(6)).unwrap(), Ended::Killed);
    let path = home.path("state/file.json");
    let mut note: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    note["ownership"] = "writing".into();
    fs::write(path, note.to_string()).unwrap();
    assert!(home.path("game.partial/data/pak").exists());
    home.get(&next, false, &mut || false).unwrap();
    assert!(home.holds(&next) && !home.path("game/data/pak").exists());
}

#[test]
fn a_download_that_was_never_the_output_sets_nothing_aside() {
    let (home, first, next) = (Home::new(), game(), game());
    for patch in [&first, &first, &next] {
        assert_eq!(home.get(patch, false, &mut killed_at(6)).unwrap(), Ended::Killed);
    }
    home.get(&next, false, &mut || false).unwrap();
    assert!(home.holds(&next) && !home.path("game.set-aside").exists());
}

#[test]
fn cancelling_a_repair_deletes_nothing() {
    let patch = game();
    let home = half_repaired(&patch);
    for _ in 0..2 {
        home.open(&patch, false).unwrap().0.discard().unwrap();
        assert!(home.path("game.partial/data/pak").exists());
    }
}

#[test]
fn an_edit_that_kept_the_time_is_set_aside_before_it_is_repaired() {
    let patch = Published::file(noise(9000));
    let home = saved(&patch);
    home.edit(GAME, 2100, WORK, true);
    let edited = fs::read(home.path(GAME)).unwrap();
    home.get(&patch, false, &mut || false).unwrap();
    assert!(home.holds(&patch));
    let kept = fs::read(home.path("game.set-aside/1/from-byte-2048/game")).unwrap();
    assert!(kept == edited[2048..4096]);
}

#[test]
fn an_edit_that_blanks_a_file_and_keeps_its_time_is_set_aside_too() {
    for run in [Home::get, Home::seed] {
        let patch = game();
        let home = saved(&patch);
        home.edit("game/a.ini", 0, &[0; 99], true);
        run(&home, &patch, false, &mut || false).unwrap();
        assert!(home.holds(&patch));
        assert_eq!(fs::read(home.path("game.set-aside/1/a.ini")).unwrap(), [0; 99]);
    }
}

/// The disk is just as if those bytes had rotted and a backup had then linked the file, which must
/// be repaired with no manual step.
#[test]
#[should_panic(expected = "known issue: an edit that kept the time leaves its place")]
fn an_edit_that_kept_the_time_stays_in_its_place() {
    let patch = Published::file(noise(9000));
    let home = saved(&patch);
    home.edit(GAME, 2100, WORK, true);
    let is_refused = matches!(home.get(&patch, false, &mut || false), Err(Error::OutputChanged(_)));
    assert!(is_refused, "known issue: an edit that kept the time leaves its place");
}

#[test]
fn a_link_in_a_folders_place_is_an_edit() {
    let patch = game();
    let home = saved(&patch);
    fs::remove_dir(home.path("game/saves")).unwrap();
    symlink("../cloud", home.path("game/saves")).unwrap();
    assert!(matches!(home.get(&patch, false, &mut || false), Err(Error::OutputChanged(_))));
    assert!(home.path("game/saves").is_symlink());
}

#[test]
fn an_output_that_cannot_be_repaired_stays_where_it_is() {
    let patch = game();
    let home = saved(&patch);
    fs::set_permissions(home.path("game/a.ini"), fs::Permissions::from_mode(0o444)).unwrap();
    home.edit("game/data/pak", 0, b"rot", true);
    heed_modes();
    assert!(matches!(home.get(&patch, false, &mut || false), Err(Error::Unrepairable { .. })));
    assert!(home.path(GAME).exists());
}

#[test]
fn so_does_one_whose_folders_forbid_the_repair() {
    type Change = fn(&Home);
    let cases: [(Change, _, _, _); 4] = [
        (
            |it| fs::hard_link(it.path("game/data/pak"), it.path("backup")).unwrap(),
            "data",
            0o555,
            false,
        ),
        (|it| fs::remove_file(it.path("game/data/pak")).unwrap(), "data", 0o555, true),
        (|_| {}, "saves", 0o300, false),
        // This repair changes no name.
        (|_| {}, "data", 0o555, false),
    ];
    heed_modes();
    for (number, (change, folder, mode, repair)) in cases.into_iter().enumerate() {
        let patch = game();
        let home = saved(&patch);
        let folder = home.path(GAME).join(folder);
        home.edit("game/data/pak", 0, b"rot", true);
        change(&home);
        fs::set_permissions(&folder, fs::Permissions::from_mode(mode)).unwrap();
        let is_refused =
            matches!(home.get(&patch, repair, &mut || false), Err(Error::Unrepairable { .. }));
        assert_eq!((is_refused, home.path(GAME).exists()), (number < 3, true), "{number}");
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o755)).unwrap();
        assert_eq!(home.get(&patch, repair, &mut || false).unwrap(), Ended::Whole, "{number}");
    }
}

#[test]
fn so_does_one_with_an_empty_file_that_cannot_be_read() {
    let patch = Published::folder(&[("data/pak", noise(9000)), ("lock", Vec::new())]);
    let home = saved(&patch);
    let set_mode = |mode| {
        fs::set_permissions(home.path("game/lock"), fs::Permissions::from_mode(mode)).unwrap()
    };
    home.edit("game/data/pak", 0, b"rot", true);
    set_mode(0o000);
    heed_modes();
    let ended = home.get(&patch, false, &mut || false);
    assert!(home.path(GAME).exists(), "{ended:?}");
    assert!(matches!(ended, Err(Error::Unrepairable { .. })), "{ended:?}");
    set_mode(0o644);
    assert_eq!(home.get(&patch, false, &mut || false).unwrap(), Ended::Whole);
}

#[test]
fn a_repair_to_another_patch_changes_no_hard_linked_backup() {
    let (first, next) = (game(), game());
    let home = saved(&first);
    fs::hard_link(home.path("game/data/pak"), home.path("backup")).unwrap();
    let backup = fs::read(home.path("backup")).unwrap();
    home.get(&next, true, &mut || false).unwrap();
    assert!(home.holds(&next) && fs::read(home.path("backup")).unwrap() == backup);

    let (first, next) = (Published::file(noise(99)), Published::file(noise(99)));
    let home = saved(&first);
    fs::hard_link(home.path(GAME), home.path("backup")).unwrap();
    assert!(matches!(home.get(&next, true, &mut || false), Err(Error::Linked(_))));
    assert!(matches!(home.seed(&next, true, &mut || false), Err(Error::Linked(_))));
    assert!(home.holds(&first));
}

#[test]
fn a_killed_seeder_goes_on_with_its_repair_but_not_over_a_newer_build() {
    let (patch, newer) = (Published::file(noise(9000)), noise(9000));
    let home = killed_seeder(&patch);
    home.seed(&patch, false, &mut || false).unwrap();
    assert!(home.holds(&patch));

    for is_moved_there in [true, false] {
        let home = killed_seeder(&patch);
        let draft = home.path(if is_moved_there { "draft" } else { GAME });
        fs::write(&draft, &newer).and_then(|()| fs::rename(draft, home.path(GAME))).unwrap();
        assert!(matches!(home.seed(&patch, false, &mut || false), Err(Error::Mismatch(_))));
        assert!(fs::read(home.path(GAME)).unwrap() == newer);
    }
}

#[test]
fn a_seeder_keeps_an_edit_that_lands_between_two_of_its_writes() {
    for keeps_time in [true, false] {
        let patch = Published::file(noise(9000));
        let (home, mut is_now) = (killed_seeder(&patch), killed_at(2));
        let mut meddle = || {
            if is_now() {
                home.edit(GAME, 500, WORK, keeps_time);
            }
            false
        };
        match home.seed(&patch, false, &mut meddle) {
            Ok(_) => assert!(keeps_time && home.holds(&patch) && home.has_anywhere(WORK)),
            Err(error) => {
                assert!(!keeps_time && matches!(error, Error::Mismatch(_)));
                assert!(fs::read(home.path(GAME)).unwrap()[500..].starts_with(WORK));
            }
        }
    }
}

#[test]
fn a_seeder_with_no_copy_makes_the_folder_for_it() {
    let (home, patch) = (Home::new(), Published::file(noise(99)));
    let state = Arc::new(State::open(home.path("state"), &patch.manifest).unwrap());
    let path = home.path("public/payloads");
    Source::open(&path, true, &patch.manifest, &identity(), &state, None, NEVER).unwrap();
}

#[test]
fn no_link_in_a_state_folder_is_written_through() {
    let patch = game();
    let culprits = format!("culprits.{:.16}", patch.manifest.id());
    for name in ["lock", "labels", "file.json", "file.json.new", "identity-spare.key", &culprits] {
        let links: [fn(PathBuf, PathBuf) -> _; 2] = [symlink, fs::hard_link];
        for link in links {
            let home = Home::new();
            fs::create_dir(home.path("state")).unwrap();
            fs::write(home.path("thesis"), WORK).unwrap();
            link(home.path("thesis"), home.path("state").join(name)).unwrap();
            if let Ok(state) = State::open(home.path("state"), &patch.manifest) {
                drop((state.identity(), state.memos()));
                super::super::file::labels(&state.labels()).map(|labels| labels.write(0, b"label"));
            }
            home.get(&patch, false, &mut || false).ok();
            assert_eq!(fs::read(home.path("thesis")).unwrap(), WORK, "{name}");
        }
    }
}

/// After a failed write-back the cache holds bytes that the disk does not.
#[test]
#[cfg(target_os = "linux")]
fn what_an_earlier_run_wrote_is_hashed_from_the_disk_and_not_from_the_cache() {
    let (home, patch) = (Home(TempDir::new().unwrap().into()), Published::file(noise(1 << 20)));
    let cache = |name| {
        fs::write(home.path(name), &patch.bytes).unwrap();
        File::open(home.path(name)).unwrap().sync_all().unwrap();
    };
    let is_uncached = |name| {
        crate::platform::start_reading(&File::open(home.path(name)).unwrap(), 0, 1 << 20) > 0
    };
    cache("control");
    crate::files::forget_cached(&home.path("control")).unwrap();
    if !is_uncached("control") {
        let skipped = b"SKIPPED: the folder for temporary files is not on a disk\n";
        return std::io::Write::write_all(&mut std::io::stderr(), skipped).unwrap();
    }
    cache("game.partial");
    let _download = home.open(&patch, false).unwrap();
    assert!(is_uncached("game.partial"));
}

#[test]
fn a_file_that_is_replaced_during_a_repair_is_set_aside_before_it_is_written() {
    let patch = game();
    let (home, mut is_now) = (saved(&patch), killed_at(0));
    home.edit("game/a.ini", 0, b"rot", true);
    let mut meddle = || {
        if is_now() {
            fs::write(home.path("draft"), WORK).unwrap();
            fs::rename(home.path("draft"), home.path("game.partial/a.ini")).unwrap();
        }
        false
    };
    home.get(&patch, false, &mut meddle).unwrap();
    assert!(home.holds(&patch) && home.has_anywhere(WORK));
}

#[test]
fn a_file_that_cannot_be_finished_does_not_leave_the_later_ones_undone() {
    let home = Home::new();
    let (download, _) = home.open(&game(), false).unwrap();
    fs::remove_file(home.path("game.partial/a.ini")).unwrap();
    let time = std::time::UNIX_EPOCH + Duration::from_secs(1 << 30);
    assert!(download.patch.file.finish_writing(time).is_err());
    assert_eq!(home.path("game.partial/data/pak").metadata().unwrap().modified().unwrap(), time);
}
