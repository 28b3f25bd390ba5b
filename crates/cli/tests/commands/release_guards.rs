//! `release` refuses the mistakes that would reach every player, and says what they will lose.

use std::fs;

use patchswarm_runtime::files;
use patchswarm_update::Release;
use patchswarm_update::format::{Build, Index};

use crate::harness::{Launch, Process};
use crate::updates::{assert_holds, release};

/// Writes a build of random files, of 20,000 bytes each.
pub(crate) fn build(launch: &Launch, name: &str, paths: &[&str]) {
    fs::create_dir_all(launch.path(name)).unwrap();
    for path in paths.iter().map(|path| launch.path(name).join(path)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, Vec::from_iter((0..20_000).map(|_| rand::random::<u8>()))).unwrap();
    }
}

pub(crate) fn index_in(launch: &Launch, out: &str) -> Index {
    let manifest = files::read_manifest(&launch.path(&format!("{out}/public/release.manifest")));
    Release::new(manifest.unwrap()).unwrap().index().clone()
}

pub(crate) fn paths(build: &Build) -> Vec<&str> {
    build.entries().iter().map(|entry| entry.path.as_str()).collect()
}

/// Fails with this advice and leaves nothing behind. Returns all that it said.
pub(crate) fn refused(launch: &Launch, options: &str, advice: &str) -> String {
    let line = format!("release {options} --origin localhost:1 --out refused");
    let (code, said) = Process::spawn(launch.command(&line)).end();
    assert!(code == Some(2) && said.contains(advice), "{line}: {code:?}, {said}");
    assert!(!launch.has("refused"));
    said
}

pub(crate) fn install(launch: &Launch, out: &str, folder: &str) {
    let manifest = format!("{out}/public/release.manifest");
    let line = format!("origin {manifest} {out}/public --key {out}/origin-0.key --json");
    let line = format!("{line} --listen 127.0.0.1:{}", launch.port);
    let mut origin = Process::spawn(launch.command(&line));
    origin.expect("started");
    launch.start(&format!("update {manifest} --install {folder}")).expect_success();
}

const GAME: [&str; 4] = ["game.exe", "data/a.pak", "data/b.pak", "old/intro.bik"];

/// `v1` is released into `r1`.
fn released(options: &str) -> Launch {
    let launch = Launch::new(0, "");
    build(&launch, "v1", &GAME);
    release(&launch, "v1", &format!("--open --out r1 {options}"));
    launch
}

#[test]
fn an_empty_build_is_refused_with_or_without_an_earlier_release() {
    let launch = released("");
    fs::create_dir_all(launch.path("failed/logs")).unwrap();
    refused(&launch, "failed", "has no files");
    launch.write("failed/game.exe", "");
    refused(&launch, "failed --from v1 --keys r1", "has no files");
    refused(&launch, "v1 --from failed", "nobody could use a delta");
    release(&launch, "failed", "--out meant --force");
}

#[test]
fn an_add_on_or_another_game_is_refused_however_the_last_release_is_known() {
    let launch = released("");
    build(&launch, "french", &["data/french.pak"]);
    build(&launch, "hotfix", &["game.exe"]);
    build(&launch, "other", &["other.exe", "a", "b", "c", "d"]);
    for build in ["french", "hotfix", "other"] {
        for known_by in ["--keys r1", "--publisher-key r1/publisher.key", "--from v1"] {
            refused(&launch, &format!("{build} {known_by}"), "keeps too little");
        }
    }
    release(&launch, "french", "--keys r1 --product french --out pack");
    let pack = index_in(&launch, "pack");
    assert!(pack.dropped.is_empty());
}

#[test]
fn an_add_on_with_a_small_games_program_needs_the_studios_word() {
    let launch = Launch::new(0, "");
    build(&launch, "v1", &["game.exe", "engine.dll", "pak0.pak", "pak1.pak"]);
    launch.write("v1/licence.txt", "All rights reserved.");
    release(&launch, "v1", "--open --out r1");
    install(&launch, "r1", "game");
    for (name, paks) in [("forest", &["forest.pak"][..]), ("more", &["pak2.pak", "pak3.pak"])] {
        build(&launch, name, paks);
        for file in ["game.exe", "engine.dll", "licence.txt"] {
            fs::copy(launch.path("v1").join(file), launch.path(name).join(file)).unwrap();
        }
        for known_by in ["--keys r1", "--from v1"] {
            refused(
                &launch,
                &format!("{name} {known_by}"),
                "would lose pak0.pak (20000 bytes), pak1",
            );
        }
    }
    release(&launch, "forest", "--open --out alone");
    let mut update = launch.start("update alone/public/release.manifest --install game");
    update.expect_failure(3, "another game");
    assert_holds(&launch, "game", "v1");

    release(&launch, "forest", "--open --keys r1 --force --out r2");
    install(&launch, "r2", "game");
    assert_holds(&launch, "game", "forest");
}

#[test]
fn a_forced_release_replaces_the_game_also_for_players_who_skip_it() {
    let launch = released("");
    install(&launch, "r1", "game");
    for name in ["v2", "v3"] {
        build(&launch, name, &["remake.exe", "all.pak"]);
    }
    let printed = release(&launch, "v2", "--open --keys r1 --out r2 --force");
    assert!(GAME.iter().all(|path| printed.contains(&format!("drops      {path} "))), "{printed}");
    release(&launch, "v3", "--open --keys r2 --out r3");
    install(&launch, "r3", "game");
    assert_holds(&launch, "game", "v3");
}

#[test]
fn a_forced_release_replaces_no_game_but_its_own() {
    let launch = released("");
    install(&launch, "r1", "game");
    build(&launch, "other-1", &["x"]);
    build(&launch, "other-2", &["y"]);
    release(&launch, "other-2", "--open --from other-1 --force --out other");
    let mut update = launch.start("update other/public/release.manifest --install game");
    update.expect_failure(3, "another game");
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_forgotten_product_and_a_number_that_does_not_rise_are_refused() {
    let launch = released("--product kestrel --number 20");
    install(&launch, "r1", "fetched");
    for known_by in ["--keys r1", "--from fetched"] {
        refused(&launch, &format!("v1 {known_by}"), "has --product \"kestrel\"");
        for number in [19, 20] {
            let options = format!("v1 {known_by} --product kestrel --number {number}");
            refused(&launch, &options, "number 20");
        }
    }
    release(&launch, "v1", "--keys r1 --product kestrel --number 21 --out next");
    release(&launch, "v1", "--keys r1 --product kestrel --number 19 --out branch --force");
}

#[test]
fn a_damaged_earlier_manifest_stops_no_release_that_gives_its_own_patterns() {
    let launch = released("");
    launch.write("r1/public/release.manifest", "rot");
    refused(&launch, "v1 --keys r1", "--keep");
    let output =
        launch.command("release v1 --keys r1 --keep= --origin localhost:1 --out r2").output();
    let output = output.unwrap();
    assert!(output.status.success() && files::text(&output.stderr).contains("not compared"));
}

#[test]
fn dropped_files_are_named_and_carried_on_until_their_path_comes_back() {
    let launch = released("");
    build(&launch, "v2", &GAME[..3]);
    build(&launch, "v3", &[GAME[0], GAME[1], "data/c.pak"]);
    build(&launch, "v4", &[GAME[0], GAME[1], "data/c.pak", GAME[3]]);
    let drops = |number: u32| {
        let options = format!("--keys r{} --out r{number} --force", number - 1);
        let printed = release(&launch, &format!("v{number}"), &options);
        Vec::from_iter(printed.lines().filter(|it| it.starts_with("drops")).map(String::from))
    };
    assert_eq!(drops(2), ["drops      old/intro.bik (19.53 KiB)"]);
    assert_eq!(drops(3), ["drops      data/b.pak (19.53 KiB)"]);
    assert!(drops(4).is_empty());

    let [first, third, fourth] = ["r1", "r3", "r4"].map(|out| index_in(&launch, out));
    let dropped = Vec::from_iter(third.dropped.iter().map(paths));
    // Each build gave `b.pak` other bytes, and both forms are listed.
    let pak = ["data", "data/b.pak"];
    assert_eq!(dropped, [pak, ["old", "old/intro.bik"], pak]);
    assert_eq!(third.dropped[2].find(pak[1]), first.build.find(pak[1]));
    assert_eq!(third.dropped[1].find(GAME[3]), first.build.find(GAME[3]));
    assert_eq!(Vec::from_iter(fourth.dropped.iter().map(paths)), [pak, pak]);
}

#[test]
fn a_played_copy_gives_only_what_its_record_lists_and_takes_no_save_away() {
    let launch = released("");
    install(&launch, "r1", "studio");
    install(&launch, "r1", "game");
    fs::remove_dir_all(launch.path("game/.patchswarm")).unwrap();
    for folder in ["studio", "game"] {
        launch.write(&format!("{folder}/save"), "a new game");
    }
    launch.write("studio/crash: 1.log", "a name that no release could have");
    launch.write("studio/data/b.pak", [7; 20_000]);
    build(&launch, "v2", &GAME[..3]);
    launch.copy("v1/data/a.pak", "v2/data/a.pak");
    // The record's pieces then have another length than the release's.
    for (out, options) in [("r2", ""), ("r3", "--block-size 64")] {
        release(&launch, "v2", &format!("--open --from studio --out {out} {options}"));
        let index = index_in(&launch, out);
        let intact = ["data", "data/a.pak", "game.exe", "old", "old/intro.bik"];
        assert_eq!(paths(&index.payloads[1].from), intact);
        assert_eq!(Vec::from_iter(index.dropped.iter().flat_map(paths)), intact[3..]);
    }
    install(&launch, "r2", "game");
    assert_holds(&launch, "game", "v2");
    assert_eq!(launch.read("game/save"), b"a new game");
}

#[test]
fn a_played_copy_is_refused_as_a_build_and_needs_its_record_as_an_old_one() {
    let launch = released("");
    install(&launch, "r1", "studio");
    launch.write("studio/slot1", "a new game");
    refused(&launch, "studio", "with --exclude: slot1\n");
    launch.write("studio/game.exe", "a hotfix");
    release(&launch, "studio", "--exclude slot1 --out r2");
    assert_eq!(index_in(&launch, "r2").build.find("game.exe").unwrap().size(), 8);

    fs::remove_dir_all(launch.path("studio/.patchswarm")).unwrap();
    fs::create_dir(launch.path("studio/.patchswarm")).unwrap();
    refused(&launch, "v1 --from studio", "has no record");
}

#[test]
fn a_releases_own_folder_is_no_old_build_even_by_force() {
    let launch = released("");
    for from in ["r1", "r1/public", "r1/public/release.manifest", "r1 --force"] {
        refused(&launch, &format!("v1 --keys r1 --from {from}"), "is of a release, not a build");
    }
}

#[test]
fn a_key_that_lies_in_an_old_build_is_not_named_to_players() {
    let launch = released("");
    build(&launch, "v2", &GAME);
    launch.write("v1/publisher.key", launch.read("r1/publisher.key"));
    release(&launch, "v2", "--from v1 --out r2");
    let index = index_in(&launch, "r2");
    assert!(index.dropped.is_empty() && index.payloads[1].from.find("publisher.key").is_none());
}

#[test]
fn a_played_copy_with_no_record_is_asked_about_if_a_dropped_file_has_a_saves_name_or_came_late() {
    let launch = Launch::new(0, "");
    let kept = ["game.exe", "data/a.pak", "data/b.pak", "data/c.pak", "ui/open.png"];
    let dropped = ["old/intro.bik", "ui/save.png"];
    let saves = ["Profile.dat", "Game/Saved/a.bin", "saves/1", "data/hero.SAV", "data/world.db"];
    build(&launch, "v2", &kept);
    build(&launch, "v1", &[&kept[..], &dropped].concat());
    launch.copy("v1/data/a.pak", "v2/data/a.pak");
    release(&launch, "v2", "--from v1 --open --out clean");

    build(&launch, "v1", &saves);
    let an_hour_on = std::time::SystemTime::now() + std::time::Duration::from_secs(3600);
    let world = fs::File::options().write(true).open(launch.path("v1/data/world.db"));
    world.unwrap().set_modified(an_hour_on).unwrap();
    let said = refused(&launch, "v2 --from v1", "seems to be a played copy");
    let said = said.lines().find(|it| it.contains("seems to be a played copy")).unwrap();
    assert!(saves.iter().all(|it| said.contains(it)), "{said}");
    assert!(!dropped.iter().any(|it| said.contains(it)), "{said}");

    let excluded = saves.map(|it| format!("--exclude {it}")).join(" ");
    release(&launch, "v2", &format!("--from v1 --open --out r2 {excluded}"));
    launch.copy("v1", "game");
    build(&launch, "game", &saves);
    install(&launch, "r2", "game");
    assert!(saves.iter().all(|it| launch.has(&format!("game/{it}"))));
    assert!(!dropped.iter().any(|it| launch.has(&format!("game/{it}"))));
}
