//! The record and the folder disagree, or the record is damaged.

use std::sync::atomic::{AtomicBool, Ordering};

use super::pins::rot;
use super::*;
use crate::{Fault, Problem, installed, verify};

fn is_ready(player: &Player) -> bool {
    installed(player.root()).unwrap().unwrap().ready
}

fn installed_as(build: &Tree) -> (Player, Made) {
    let (made, mut player) = (release(build, &[]), Player::with(&Tree::new()));
    player.update(&made).unwrap();
    (player, made)
}

#[test]
fn a_rotten_record_does_not_leave_the_old_versions_files_in_the_game() {
    let (old, new) = (tree([("event", file(1, 9))]), tree([("pak", file(2, 9))]));
    let (mut player, made) = installed_as(&old);
    player.room = |_| Ok(1 << 30);
    // Each run mends the one that is damaged.
    for note in ["installed", "installed.copy"] {
        if player.path(".patchswarm").join(note).exists() {
            rot(&player, note);
        }
        player.update(&made).unwrap();
    }
    rot(&player, "installed");
    player.update(&release(&new, &[])).unwrap();
    player.assert_holds(&[&new]);
}

#[test]
fn a_repair_that_changes_the_game_asks_about_a_withdrawal_and_a_check_does_not() {
    let [old, new] = [1, 2].map(|seed| tree([("game", file(seed, 9))]));
    let (mut player, made) = installed_as(&new);
    for is_restored in [false, true] {
        if is_restored {
            lay_out(player.root(), &old);
        }
        let has_asked = Arc::new(AtomicBool::new(false));
        let flag = has_asked.clone();
        player.while_asking = Some(Box::new(move |_| flag.store(true, Ordering::SeqCst)));
        player.update(&made).unwrap();
        assert_eq!(has_asked.load(Ordering::SeqCst), is_restored);
    }
}

#[test]
fn a_game_with_a_file_missing_is_not_ready_until_it_is_back() {
    let game = tree([("game", file(1, 9)), ("pak", file(2, 9))]);
    let (mut player, made) = installed_as(&game);
    for is_put_back in [true, false] {
        fs::rename(player.path("game"), player.path("moved")).unwrap();
        assert!(!is_ready(&player));
        player.is_offline = true;
        player.refusal(&made);
        assert_eq!(player.condition(), Some(Condition::Changed));
        // It is not half updated, so a withdrawal still counts.
        let withdrawn = Made { is_withdrawn: true, ..made.clone() };
        assert!(player.refusal(&withdrawn).to_string().contains("withdrawn"));
        if is_put_back {
            fs::rename(player.path("moved"), player.path("game")).unwrap();
            assert!(is_ready(&player));
        }
        player.is_offline = is_put_back;
        player.update(&made).unwrap();
        assert!(is_ready(&player));
    }
}

#[test]
fn any_change_to_a_listed_file_shows_at_once_and_a_save_does_not() {
    let game = tree([("data/pak", file(1, 9)), ("link", Node::Link("data".into()))]);
    let changes: [fn(&Player) -> io::Result<()>; 5] = [
        |it| fs::write(it.path("data/pak"), ""),
        |it| fs::write(it.path("data/pak"), noise(2, 9)),
        |it| fs::remove_dir_all(it.path("data")),
        |it| {
            fs::remove_file(it.path("data/pak")).and_then(|()| fs::create_dir(it.path("data/pak")))
        },
        |it| fs::remove_file(it.path("link")),
    ];
    for change in changes {
        let (player, _) = installed_as(&game);
        fs::write(player.path("data/save"), "mine").unwrap();
        assert!(is_ready(&player));
        change(&player).unwrap();
        assert_eq!(player.condition(), Some(Condition::Changed));
        assert!(!is_ready(&player));
    }
}

#[test]
fn rot_shows_once_any_update_has_seen_it_though_that_is_stopped() {
    let game = tree([("game", file(1, 9)), ("pak", file(2, 9))]);
    for next in [release(&game, &[]), release(&tree([("pak", file(2, 9))]), &[])] {
        let (mut player, _) = installed_as(&game);
        super::outcomes::flip(&player.path("pak"), 0);
        assert!(is_ready(&player));
        player.is_offline = true;
        player.refusal(&next);
        assert_eq!(player.condition(), Some(Condition::Changed));
    }
}

#[test]
fn a_copy_with_new_times_is_ready_after_a_check_that_needs_nobody() {
    let game = tree([("game", file(1, 9)), ("pak", file(2, 9))]);
    let (mut player, made) = installed_as(&game);
    lay_out(player.root(), &game);
    assert_eq!(player.condition(), Some(Condition::Changed));
    player.is_offline = true;
    player.while_asking = Some(Box::new(|_| panic!("it has asked")));
    player.update(&made).unwrap();
    assert!(is_ready(&player));
}

/// The player has moved these paths of the game to another disk, and linked them.
fn linked(build: &Tree, paths: &[&str]) -> (Player, TempDir) {
    let ((player, _), away) = (installed_as(build), scratch());
    for path in paths {
        fs::rename(player.path(path), away.path().join(path)).unwrap();
        symlink(away.path().join(path), player.path(path)).unwrap();
    }
    (player, away)
}

#[test]
fn a_folder_that_is_only_linked_is_not_missing() {
    let game = tree([("paks/pak", file(1, 9))]);
    let (mut player, _away) = linked(&game, &["paks"]);
    let made = installed_as(&game).1;
    assert!(matches!(player.refusal(&made), Error::InTheWay(_)));
    assert!(is_ready(&player));
}

#[test]
fn the_link_to_a_dropped_file_or_folder_is_set_aside() {
    let dropped = tree([("dlc/maps/pak", file(1, 9)), ("pak", file(2, 9))]);
    let (new, (mut player, away)) =
        (tree([("game", file(3, 9))]), linked(&dropped, &["dlc", "pak"]));
    player.update(&release(&new, &[])).unwrap();
    player.assert_holds(&[&new]);
    assert_eq!(Vec::from_iter(player.set_aside().keys()), ["dlc", "pak"]);
    assert!(read_tree(away.path()) == dropped);
}

#[test]
fn a_dropped_file_that_lies_with_saves_behind_a_link_is_named_until_it_is_gone() {
    let (mut player, away) = linked(&tree([("dlc/pak", file(1, 9))]), &["dlc"]);
    fs::write(away.path().join("dlc/save"), "mine").unwrap();
    let behind = read_tree(away.path());
    // Neither release knows the file.
    let [second, third] = [3, 4].map(|seed| release(&tree([("game", file(seed, 9))]), &[]));
    for made in [&second, &second, &third] {
        let error = player.update(made).unwrap_err();
        assert!(error.to_string().contains("dlc/pak"), "{error}");
        let fault = Fault { path: "dlc/pak".into(), problem: Problem::Dropped };
        assert_eq!(verify(&made.release, player.root()).unwrap(), [fault]);
        assert_eq!(player.condition(), Some(Condition::Changed));
        assert!(read_tree(away.path()) == behind && player.path("dlc/save").exists());
    }
    fs::remove_file(player.path("dlc/pak")).unwrap();
    assert!(is_ready(&player));
    player.update(&third).unwrap();
    assert_eq!(player.record().leftovers, []);
}

#[test]
fn so_is_one_whose_disk_was_away_during_the_update() {
    let (mut player, away) = linked(&tree([("dlc/pak", file(1, 9))]), &["dlc"]);
    fs::write(away.path().join("dlc/save"), "mine").unwrap();
    fs::rename(away.path().join("dlc"), away.path().join("unplugged")).unwrap();
    let made = release(&tree([("game", file(3, 9))]), &[]);
    player.update(&made).unwrap();
    assert!(is_ready(&player));
    fs::rename(away.path().join("unplugged"), away.path().join("dlc")).unwrap();
    assert!(!is_ready(&player));
    assert_eq!(verify(&made.release, player.root()).unwrap().len(), 1);
}

#[test]
fn a_version_that_is_put_back_by_hand_does_not_pass_for_the_one_on_record() {
    let old = tree([("game", file(1, 9))]);
    let changed = tree([("game", file(2, 9))]);
    let longer = tree([("game", file(1, 9)), ("more", file(3, 9))]);
    for new in [changed, longer] {
        let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
        player.update(&made).unwrap();
        lay_out(player.root(), &old);
        _ = fs::remove_file(player.path("more"));
        // It is not half updated, so a launcher may offer to start it.
        assert_eq!(player.condition(), Some(Condition::Changed));
        player.is_offline = true;
        player.refusal(&made);
        assert_eq!(player.condition(), Some(Condition::Changed));
    }
}

#[test]
fn a_link_that_leads_elsewhere_and_a_program_that_cannot_be_run_are_not_ready() {
    let game = tree([("game", Node::Program(noise(1, 9))), ("link", Node::Link("game".into()))]);
    let changes: [fn(&Player) -> io::Result<()>; 2] = [
        |it| fs::remove_file(it.path("link")).and_then(|()| symlink("gone", it.path("link"))),
        |it| fs::set_permissions(it.path("game"), fs::Permissions::from_mode(0o644)),
    ];
    for change in changes {
        let (mut player, made) = installed_as(&game);
        change(&player).unwrap();
        assert_eq!(player.condition(), Some(Condition::Changed));
        player.update(&made).unwrap();
        assert!(is_ready(&player));
    }
}

#[test]
fn saves_follow_a_respelled_folder_that_only_the_list_of_dropped_files_knows() {
    let (old, new) = (tree([("Data/pak", file(1, 9))]), tree([("data/pak", file(1, 9))]));
    let made = release_as(&new, &[], 1, |it| it.earlier = Some(release(&old, &[]).release));
    let mut player = Player::with(&old);
    lay_out(player.root(), &tree([("Data/save", file(2, 9))]));
    player.update(&made).unwrap();
    player.assert_holds(&[&new, &tree([("data/save", file(2, 9))])]);
}

/// The tester's copy had a profile that the game writes the same for everyone.
fn played_and_next() -> (Tree, Tree, [Made; 2]) {
    let game = |seed| tree([("game", file(seed, 9)), ("settings", file(5, 9))]);
    let profile = tree([("saves/profile", file(3, 9))]);
    let played = Tree::from_iter(game(1).into_iter().chain(profile.clone()));
    let second = release(&game(2), &[&played]);
    let third = release_as(&game(4), &[], 1, |it| it.earlier = Some(second.release.clone()));
    (game(1), profile, [second, third])
}

#[test]
fn a_file_that_the_record_never_listed_stays_though_a_testers_copy_had_the_same() {
    let (old, profile, releases) = played_and_next();
    for is_killed in [false, true] {
        let (mut player, _) = installed_as(&old);
        lay_out(player.root(), &profile);
        if is_killed {
            player.kill_at("game");
            player.update(&releases[0]).unwrap_err();
        }
        for made in &releases {
            player.update(made).unwrap();
            assert!(read_tree(player.root()).get("saves/profile") == profile.get("saves/profile"));
            assert_eq!(verify(&made.release, player.root()).unwrap(), []);
        }
        assert!(player.set_aside().is_empty());
    }
}

#[test]
fn it_is_set_aside_and_not_deleted_if_the_record_may_be_stale() {
    let (old, profile, [made, _]) = played_and_next();
    let (mut player, _) = installed_as(&old);
    lay_out(player.root(), &profile);
    fs::write(player.path("game"), "a version that came by other means").unwrap();
    player.update(&made).unwrap();
    assert!(!player.path("saves/profile").exists());
    assert!(player.set_aside().get("saves/profile") == profile.get("saves/profile"));
}

fn with_save(seed: u64) -> Tree {
    tree([("game", file(1, 9)), ("saves/slot", file(seed, 9))])
}

#[test]
fn the_last_release_tells_a_testers_save_from_the_game() {
    let (old, new) = (tree([("game", file(1, 9))]), tree([("game", file(2, 9))]));
    for block_len in [64, 128] {
        let earlier = release_as(&old, &[], 1, |it| it.block_len = Some(block_len)).release;
        let made = release_as(&new, &[&with_save(3)], 1, |it| it.earlier = Some(earlier));
        for played in [with_save(3), with_save(4)] {
            let mut player = Player::with(&played);
            player.update(&made).unwrap();
            player.assert_holds(&[&played, &new]);
        }
    }
}

#[test]
fn an_older_build_is_not_taken_for_a_played_copy_of_the_last_release() {
    let old = tree([("game", file(1, 9)), ("pak", file(2, 9))]);
    let [last, new] = [3, 4].map(|seed| tree([("game", file(seed, 9))]));
    let made = release_as(&new, &[&old], 1, |it| it.earlier = Some(release(&last, &[]).release));
    let mut player = Player::with(&old);
    player.update(&made).unwrap();
    player.assert_holds(&[&new]);
}

#[test]
fn a_file_that_no_release_is_known_to_have_had_is_never_deleted() {
    let (old, profile, releases) = played_and_next();
    for (made, is_killed) in releases.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut player = Player::with(&old);
        lay_out(player.root(), &profile);
        if is_killed {
            player.kill_at("profile");
            player.update(made).unwrap_err();
        }
        let reports = player.update(made).unwrap().reports;
        assert!(player.set_aside().get("saves/profile") == profile.get("saves/profile"));
        assert!(reports.iter().any(|it| matches!(it, Report::SetAside { .. })));
    }
}

/// See journal/bugs/a-played-copy-with-no-record-sets-saves-aside.md.
#[test]
fn a_players_save_stays_though_the_old_build_was_a_testers_copy_with_no_record() {
    let new = tree([("game", file(2, 9))]);
    let (made, mut player) = (release(&new, &[&with_save(3)]), Player::with(&with_save(4)));
    player.update(&made).unwrap();
    let is_aside = player.set_aside().get("saves/slot") == Some(&file(4, 9));
    assert!(!is_aside);
    player.assert_holds(&[&with_save(4), &new]);
}

#[test]
fn a_damaged_pak_of_an_old_build_with_no_record_is_not_taken_for_a_save() {
    let (new, mut pak) = (tree([("game", file(2, 9))]), noise(3, 3 * PIECE));
    let with = |pak: &[u8]| tree([("game", file(1, 9)), ("old.pak", Node::File(pak.into()))]);
    let made = release(&new, &[&with(&pak)]);
    pak[0] ^= 1;
    let mut player = Player::with(&with(&pak));
    player.update(&made).unwrap();
    player.assert_holds(&[&new]);
}

#[test]
fn a_dropped_file_goes_in_any_form_that_a_release_has_had() {
    let with = |pak| tree([("game", file(1, 9)), ("data/pak", pak)]);
    let forms = [file(2, 9), Node::Link("../game".into()), Node::Folder, file(3, 9), file(5, 9)];
    let (builds, last) = (forms.map(with), tree([("game", file(4, 9))]));
    let after = |earlier: Option<Made>, build: &Tree| {
        Some(release_as(build, &[], 1, |it| it.earlier = earlier.map(|it| it.release)))
    };
    let made = builds.iter().chain([&last, &last]).fold(None, after).unwrap();
    for build in builds.iter().filter(|it| it["data/pak"] != Node::Folder) {
        let mut player = Player::with(build);
        player.update(&made).unwrap();
        player.assert_holds(&[&last]);
        assert!(player.set_aside().is_empty());
    }
}

#[test]
fn a_dropped_file_goes_though_it_is_older_than_the_release_knows() {
    let with_pak = |seed| tree([("game", file(1, 9)), ("pak", file(seed, 9))]);
    let (earlier, new) = (Some(release(&with_pak(3), &[]).release), tree([("game", file(4, 9))]));
    let made = release_as(&new, &[], 1, |it| it.earlier = earlier);
    let mut player = Player::with(&with_pak(2));
    player.update(&made).unwrap();
    player.assert_holds(&[&new]);
    assert!(player.set_aside() == tree([("pak", file(2, 9))]));
}

#[test]
fn beside_a_version_without_that_path_or_beside_no_game_it_stays_and_is_reported() {
    let (new, save) = (tree([("game", file(2, 9))]), tree([("saves/slot", file(4, 9))]));
    let made =
        release_as(&new, &[], 1, |it| it.earlier = Some(release(&with_save(3), &[]).release));
    for game in [&new, &Tree::new()] {
        let mut player = Player::with(game);
        lay_out(player.root(), &save);
        let reports = player.update(&made).unwrap().reports;
        player.assert_holds(&[&new, &save]);
        assert!(reports.contains(&Report::Left { path: "saves/slot".into() }));
    }
}
