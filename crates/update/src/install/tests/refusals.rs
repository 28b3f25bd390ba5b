//! Bad input gets a clear error, and loses nothing.

use super::*;
use crate::format::Index;

/// The same release, signed anew after its payloads have been spoiled.
fn spoiled(made: &Made, spoil: impl FnOnce(&Index, &mut [u8])) -> Made {
    let mut spoiled = made.clone();
    spoil(made.release.index(), &mut Arc::make_mut(&mut spoiled.payloads)[..]);
    spoiled.reindex(|_| ());
    spoiled
}

#[test]
fn too_little_disk_is_found_before_anything_is_fetched() {
    let new = tree([("pak", file(1, 3 << 20))]);
    let mut player = Player::with(&saves());
    (player.wishes.disk_max, player.is_offline) = (1 << 20, true);
    let error = player.refusal(&release(&new, &[]));
    assert!(matches!(error, Error::NoSpace { needed_mib: 4, free_mib: 1, .. }), "{error}");
    let error = player.refusal(&in_one_file(release(&new, &[])));
    assert!(matches!(error, Error::NoSpace { needed_mib: 7, free_mib: 1, .. }), "{error}");
}

/// On Windows every large download is sparse until it is whole.
#[test]
fn the_holes_in_an_earlier_download_do_not_count_as_room() {
    let mut player = Player::with(&saves());
    fs::create_dir_all(player.path(".patchswarm/download/objects/00")).unwrap();
    let partial = File::create(player.path(".patchswarm/download/objects/00/00.partial")).unwrap();
    partial.set_len(4 << 20).unwrap();
    (player.wishes.disk_max, player.is_offline) = (4 << 20, true);
    let error = player.refusal(&in_one_file(release(&tree([("pak", file(1, 3 << 20))]), &[])));
    assert!(matches!(error, Error::NoSpace { needed_mib: 7, .. }), "{error}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_file_in_use_stops_the_commit_and_what_was_fetched_is_kept() {
    let ((old, new), (old_pak, new_pak)) = (versions(), paks(200, 0));
    let cases = [(old, new, "bin/game", u64::MAX), (old_pak, new_pak, "game", 150 * PIECE as u64)];
    for (old, new, used, disk_max) in cases {
        let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
        (player.wishes.disk_max, player.looks_for_users) = (disk_max, true);
        let game = File::open(player.path(used)).unwrap();
        let error = player.refusal(&made);
        assert!(matches!(&error, Error::FileInUse { path, .. } if path.ends_with(used)), "{error}");
        drop(game);
        let error = player.refusal(&Made { is_withdrawn: true, ..made.clone() });
        assert!(error.to_string().contains("withdrawn"), "{error}");
        player.is_offline = disk_max == u64::MAX;
        player.update(&made).unwrap();
        player.assert_holds(&[&new]);
    }
}

#[test]
fn a_stop_while_the_origins_are_being_asked_leaves_the_game_playable() {
    for ((old, new), disk_max) in [(versions(), u64::MAX), (paks(200, 0), 150 * PIECE as u64)] {
        let mut player = Player::with(&old);
        player.wishes.disk_max = disk_max;
        player.while_asking = Some(Box::new(Controls::stop));
        assert!(matches!(player.refusal(&release(&new, &[&old])), Error::Stopped));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_folder_that_may_be_entered_but_not_read_stops_the_update_before_it_begins() {
    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
    // Root heeds no mode, so this thread gives up that power. Linux keeps it for each thread.
    let mut powers = capabilities(None).unwrap();
    powers.effective -= CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH;
    set_capabilities(None, powers).unwrap();
    let (old, new) = versions();
    for folder in ["", "bin", "dropped"] {
        let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
        let path = player.path(folder);
        let set_mode = |mode| fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        set_mode(0o311);
        let error = player.update(&made).unwrap_err();
        set_mode(0o755);
        player.assert_holds(&[&old]);
        assert_eq!(crate::installed(player.root()).unwrap(), None);
        assert!(matches!(error, Error::Unreadable(_)), "{error}");
        player.update(&made).unwrap();
    }
}

#[test]
fn saves_in_a_folder_that_must_become_a_file_stop_the_update() {
    let (old, new) = versions();
    let mut player = Player::with(&old);
    fs::write(player.path("folder-to-file/save"), "mine").unwrap();
    assert!(matches!(player.refusal(&release(&new, &[&old])), Error::InTheWay(_)));
}

#[test]
fn nothing_is_written_through_a_link_that_has_taken_a_folders_place() {
    let ((old, new), elsewhere) = (versions(), scratch());
    let link = tree([("bin", Node::Link(elsewhere.path().display().to_string()))]);
    let mut player = Player::with(&link);
    assert!(matches!(player.refusal(&release(&new, &[&old])), Error::InTheWay(_)));
    assert!(read_tree(elsewhere.path()).is_empty());
}

#[test]
fn a_faulty_delta_gives_way_to_the_whole_build() {
    let (old, new) = versions();
    let made = spoiled(&release(&new, &[&old]), |index, bytes| {
        bytes[index.payloads[1].segments[0].offset as usize + 100] ^= 1;
    });
    let mut player = Player::with(&old);
    player.update(&made).unwrap();
    player.assert_holds(&[&new]);
}

#[test]
fn a_release_that_makes_wrong_files_overwrites_nothing_even_in_place() {
    let (old, new) = paks(200, 0);
    let made = spoiled(&release(&new, &[&old]), |index, bytes| {
        let inserted = &noise(31, 700)[300..332];
        let places: Vec<_> =
            (0..bytes.len()).filter(|&at| bytes[at..].starts_with(inserted)).collect();
        assert_eq!(places.len(), index.payloads.len());
        places.into_iter().for_each(|at| bytes[at] ^= 1);
    });
    let mut player = Player::with(&old);
    player.wishes.disk_max = 150 * PIECE as u64;
    assert!(matches!(player.refusal(&made), Error::NeverMatches));
}

#[test]
fn a_pin_is_remembered_and_refuses_other_signers_other_games_and_older_releases() {
    let ((old, new), mut player) = (versions(), Player::with(&Tree::new()));
    player.wishes.is_pinned = true;
    player.update(&release(&new, &[])).unwrap();
    player.wishes.is_pinned = false;

    let resigned = release_as(&old, &[], 2, |recipe| recipe.number = 11);
    assert!(matches!(player.refusal(&resigned), Error::OtherPublisher { .. }));
    let other = release_as(&old, &[], 1, |recipe| recipe.product = "another".into());
    assert!(matches!(player.refusal(&other), Error::OtherProduct { .. }));
    let older = release_as(&old, &[], 1, |recipe| recipe.number = 9);
    assert!(matches!(player.refusal(&older), Error::Older { .. }));
    player.wishes.allow_older = true;
    player.update(&older).unwrap();
    player.assert_holds(&[&old]);
    assert!(matches!(player.refusal(&resigned), Error::OtherPublisher { .. }));
}

#[test]
fn an_index_whose_segments_do_not_fit_is_refused() {
    let (old, new) = versions();
    let release = release(&new, &[&old]).release;
    let spoilers: [fn(&mut Index); 11] = [
        |it| it.payloads[1].segments[0].offset = u64::MAX,
        |it| it.payloads[1].segments.last_mut().unwrap().offset += 1,
        |it| it.payloads[1].segments[0].makes.clear(),
        |it| _ = it.payloads[0].segments.pop(),
        |it| it.payloads[1].segments[0].len = u32::MAX,
        |it| it.payloads[1].segments[0].reads[0].end = u64::MAX,
        |it| it.payloads[1].name = "\u{1b}[2J".into(),
        |it| it.payloads[1].to = 1,
        |it| it.cuts.insert(it.build.find("bin/game").unwrap(), Vec::new()),
        |it| _ = it.part_of.insert("bin/game".into(), 1),
        |it| _ = it.kept.insert("bin".into()),
    ];
    let read = |index: &Index| Index::from_bytes(&index.to_bytes(), release.manifest().layout());
    assert!(read(release.index()).unwrap() == *release.index());
    for spoil in spoilers {
        let mut index = release.index().clone();
        spoil(&mut index);
        assert!(read(&index).is_err());
    }
}

#[test]
fn a_build_that_is_still_being_copied_is_not_released() {
    let acts: [fn(&Path); 3] = [
        |build| fs::write(build.join("pak"), vec![0; 4 * PIECE]).unwrap(),
        |build| fs::write(build.join("late"), "late").unwrap(),
        // Its length was set first. Of pieces that were alike, only one is read a second time.
        |build| fs::write(build.join("pak"), [vec![0; PIECE], noise(1, PIECE)].concat()).unwrap(),
    ];
    for act in acts {
        let (work, studio) =
            (scratch(), Player::with(&tree([("pak", Node::File(vec![0; 2 * PIECE]))])));
        let (build, product, version) = (studio.root().into(), "game".into(), "new".into());
        let recipe = Recipe {
            product,
            version,
            number: 1,
            level: 3,
            block_len: Some(64),
            ..Recipe::new(build)
        };
        let watcher = |task: &str, done, _| {
            if task.starts_with("compressing") && done == 0 {
                act(studio.root());
            }
        };
        let terms = Terms::example(identity(0).id());
        let made = recipe.make(&work.path().join("payloads"), terms, &identity(1), &watcher);
        assert!(matches!(made, Err(Error::BuildChanged(_))));
    }
}

#[test]
fn new_folders_need_room_too() {
    let new: Tree = (0..300).map(|number| (number.to_string(), Node::Folder)).collect();
    let new = new.into_iter().chain(tree([("pak", file(1, 9))])).collect();
    let mut player = Player::with(&saves());
    player.wishes.disk_max = 1 << 20;
    assert!(matches!(player.refusal(&release(&new, &[])), Error::NoSpace { .. }));
}

#[test]
#[cfg(target_os = "linux")]
fn what_chattr_has_fixed_stops_no_commit_halfway() {
    let old = tree([
        ("a", file(1, 9)),
        ("m/b", file(2, 9)),
        ("n", Node::Folder),
        ("saves", Node::Folder),
        ("tool", file(3, 9)),
    ]);
    let new = tree([
        ("a", file(4, 9)),
        ("m/b", file(5, 9)),
        ("n/c", file(6, 9)),
        ("tool", Node::Program(noise(3, 9))),
    ]);
    let made = release(&new, &[&old]);
    for (mark, path, stops) in [
        ("+a", "m", true),
        ("+i", "tool", true),
        ("+i", "saves", false),
        ("+a", "n", false),
        ("+a", ".patchswarm/set-aside", true),
    ] {
        let mut player = Player::with(&old);
        let fixed = player.path(path);
        if !fixed.exists() {
            fs::create_dir_all(&fixed).unwrap();
        }
        let chattr = |mark| {
            let output = std::process::Command::new("chattr").arg(mark).arg(&fixed).output();
            output.is_ok_and(|it| it.status.success())
        };
        if !chattr(mark) {
            io::Write::write_all(&mut io::stderr(), b"SKIPPED: chattr does not work here\n").ok();
            return;
        }
        let result = player.update(&made);
        chattr("-ia");
        assert_eq!(result.is_err(), stops, "{path}");
        match stops {
            true => player.assert_holds(&[&old]),
            false if path == "n" => player.assert_holds(&[&new]),
            false => player.assert_holds(&[&new, &tree([("saves", Node::Folder)])]),
        }
    }
}

/// On exFAT through FUSE it is the same file, and nothing shows that. A lease counts for nothing there, nor for a file
/// with two names, so only the folded name gives the user away.
#[test]
#[cfg(target_os = "linux")]
fn a_file_that_is_in_use_under_another_spelling_stops_the_commit() {
    let build = |seed| tree([("level.pak", file(seed, 9))]);
    let (made, mut player) = (release(&build(2), &[&build(1)]), Player::with(&build(1)));
    player.looks_for_users = true;
    fs::hard_link(player.path("level.pak"), player.path("LEVEL.PAK")).unwrap();
    let _game = File::open(player.path("LEVEL.PAK")).unwrap();
    assert!(matches!(player.refusal(&made), Error::FileInUse { .. }));
}
