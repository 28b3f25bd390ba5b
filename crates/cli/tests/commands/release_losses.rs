//! `release` takes no files from players, and gives them no secrets, unless the studio has said so.

use std::fs;

use crate::harness::Launch;
use crate::release_guards::{build, install, refused};
use crate::release_patterns::released;
use crate::updates::release;

#[test]
fn a_folder_of_only_the_changed_files_is_refused_though_it_is_most_of_the_game() {
    let launch = Launch::new(0, "");
    let changed = ["game.exe", "main.pak", "maps.pak", "music.pak"];
    build(&launch, "v1", &[&changed[..], &["voices.pak"]].concat());
    launch.write("v1/licence", "All rights reserved.");
    release(&launch, "v1", "--out r1");
    build(&launch, "v2", &changed);
    for known_by in ["--keys r1", "--from v1", "--base r1"] {
        refused(&launch, &format!("v2 {known_by}"), "would lose voices.pak");
    }
    launch.copy("v1/licence", "v2/licence");
    refused(&launch, "v2 --keys r1", "would lose voices.pak");

    launch.copy("v1/voices.pak", "v2/speech.pak");
    release(&launch, "v2", "--from v1 --out renamed");
    fs::remove_file(launch.path("v2/speech.pak")).unwrap();
    release(&launch, "v2", "--from v1 --drop voices.pak --out named");
    launch.copy("v1/music.pak", "v2/music.pak");
    release(&launch, "v2", "--from v1 --out dropped");
}

#[test]
fn files_that_move_into_a_part_are_refused_if_players_may_have_chosen_others() {
    let launch = released(&["linux/so"], "--part linux=linux");
    let next = "v2 --keys r1 --part linux=linux";
    refused(&launch, &format!("{next} --part story=data"), "too: data/a.pak, data/b.pak");
    build(&launch, "v2", &["story/new.pak"]);
    release(&launch, next, "--part story=story --out added");
    fs::rename(launch.path("v2/data/a.pak"), launch.path("v2/linux/a.pak")).unwrap();
    refused(&launch, "v2 --keys r1", "move into the part linux");

    release(&launch, "v1", "--out whole");
    release(&launch, "v1", "--keys whole --part story=data --out first-parts");
}

#[test]
fn a_refusal_shows_all_that_force_would_pass() {
    let paks = ["data/c.pak", "data/d.pak", "data/e.pak", "data/f.pak", "keys.ini", "hd"];
    let launch = released(&paks, "--keep *.ini --part hd=hd --number 5");
    fs::remove_dir_all(launch.path("v2/data")).unwrap();
    let said = refused(&launch, "v2 --keys r1 --number 5 --keep keys.ini --part x=hd", "--force");
    for mistake in ["number 5", "reset: video.ini", "had the part hd", "lose data/a.pak"] {
        assert!(said.contains(mistake), "{mistake}: {said}");
    }
}

#[test]
fn a_secret_key_anywhere_in_a_file_is_neither_released_nor_published() {
    let launch = released(&[], "--sealed");
    for key in ["r1/publisher.key", "r1/unlock.key"] {
        launch.write("v2/.env", [&launch.read("v1/game")[..], b"KEY=", &launch.read(key)].concat());
        refused(&launch, "v2 --force", ".env holds a secret key");
        for patch in ["v2", "v2/.env"] {
            let line = format!("publish {patch} --origin localhost:1 --out refused");
            launch.fail(&line, 2, "holds a secret key");
        }
    }
    launch.write("v2/.env", "A key begins with patchswarm-secret-key: and has 64 digits.");
    release(&launch, "v2", "--out r2");
}

#[test]
fn an_open_release_is_not_made_from_a_sealed_build() {
    let launch = released(&[], "");
    build(&launch, "v2", &["game", "data/twist.pak"]);
    release(&launch, "v2", "--sealed --base r1 --keys r1 --out r2");
    launch.copy("v1", "hotfix");
    build(&launch, "hotfix", &["game"]);
    for out in ["with-the-key", "without-it"] {
        refused(&launch, "hotfix --base r1 --keys r2 --from v2", "which is still sealed");
        release(&launch, "hotfix", &format!("--base r1 --keys r2 --from v1 --out {out}"));
        fs::remove_file(launch.path("r2/unlock.key")).ok();
    }
}

#[test]
fn a_players_world_stays_though_the_old_build_was_a_played_copy_with_no_sign() {
    let launch = released(&[], "");
    launch.copy("v1", "player");
    let world = "worlds/home/level.dat";
    ["v1", "player"].into_iter().for_each(|folder| build(&launch, folder, &[world]));
    let own = launch.read(&format!("player/{world}"));
    release(&launch, "v2", "--from v1 --open --out r2");
    for _ in 0..2 {
        install(&launch, "r2", "player");
        assert!(fs::read(launch.path("player").join(world)).ok().as_ref() == Some(&own));
    }
    launch.succeed("verify r2/public/release.manifest --install player");
}

/// See journal/bugs/a-folder-of-changed-files-deletes-the-rest.md.
#[test]
fn a_folder_of_the_changed_files_and_a_large_unchanged_one_is_refused() {
    let launch = released(&["data/voices.pak", "data/empty"], "");
    build(&launch, "v2", &["game", "data/a.pak", "video.ini"]);
    fs::remove_file(launch.path("v2/data/voices.pak")).unwrap();
    for known_by in ["--keys r1", "--base r1", "--keys r1 --drop data/empty"] {
        refused(&launch, &format!("v2 {known_by}"), "would lose data/voices.pak");
    }
    fs::remove_file(launch.path("v2/data/empty")).unwrap();
    let said = refused(&launch, "v2 --keys r1 --drop voices.*", "would lose data/empty");
    assert!(!said.contains("voices"), "{said}");
    let printed = release(&launch, "v2", "--keys r1 --drop voices.* --exclude empty --out r2");
    assert!(printed.contains("drops      data/voices.pak"));
}

#[test]
fn a_drop_is_named_once_and_covers_no_later_release() {
    let launch = released(&["data/voices.pak", "data/intro.pak"], "");
    fs::remove_file(launch.path("v2/data/voices.pak")).unwrap();
    release(&launch, "v2", "--base r1 --keys r1 --drop data --out r2");
    release(&launch, "v2", "--base r2 --keys r2 --from v1 --out r3");
    fs::remove_file(launch.path("v2/data/intro.pak")).unwrap();
    refused(&launch, "v2 --base r3 --keys r3", "would lose data/intro.pak");
}

#[test]
fn a_file_that_only_an_old_build_shows_needs_its_drop_and_a_new_spelling_needs_none() {
    let launch = released(&[], "");
    launch.copy("v1", "between");
    build(&launch, "between", &["game", "data/maps.pak"]);
    refused(&launch, "v2 --keys r1 --from between", "would lose data/maps.pak");
    fs::rename(launch.path("v2/data/a.pak"), launch.path("v2/data/A.pak")).unwrap();
    release(&launch, "v2", "--keys r1 --out r2");
}
