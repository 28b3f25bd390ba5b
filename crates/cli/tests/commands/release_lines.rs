//! What a release and an install conclude from releases on other branches.

use std::fs;

use patchswarm_update::format::Kind;

use crate::harness::Launch;
use crate::other_games::publish;
use crate::release_guards::{build, index_in, refused};
use crate::release_patterns::{kept, released};
use crate::updates::{assert_holds, release};

const SMALL: [(&str, u8); 4] = [("sky.exe", 1), ("a.pak", 2), ("b.pak", 3), ("c.pak", 4)];

fn grown() -> Vec<(&'static str, u8)> {
    let maps = ["u.pak", "v.pak", "w.pak", "x.pak", "y.pak", "z.pak"];
    maps.into_iter().zip(10..).chain(SMALL).collect()
}

fn small_with(program: &str) -> Vec<(&str, u8)> {
    [&[(program, 30)], &SMALL[1..]].concat()
}

fn install(launch: &Launch, manifest: &str) {
    launch
        .start(&format!("update {manifest} --install game --unconfirmed --allow-older"))
        .expect_success();
}

fn assert_refused(launch: &Launch, manifest: &str) {
    launch
        .start(&format!("update {manifest} --install game --unconfirmed"))
        .expect_failure(3, "--replace");
}

#[test]
fn keys_that_always_come_from_the_first_release_vouch_for_no_loss_of_later_data() {
    for keys in ["--keys r1", "--publisher-key r1/publisher.key"] {
        let launch = Launch::new(1_000, "");
        let options = format!("--product sky {keys}");
        publish(&launch, 1, &SMALL, "--product sky");
        install(&launch, &publish(&launch, 2, &grown(), &options));
        assert_refused(&launch, &publish(&launch, 3, &small_with("sky.exe"), &options));
        assert_holds(&launch, "game", "v2");
    }
}

#[test]
fn an_installer_that_a_tool_shares_with_the_game_does_not_join_their_lines() {
    let launch = Launch::new(1_000, "");
    // Of programs of one size, the last counts as the largest.
    let shared = [("eula.txt", 40), ("engine.dll", 41), ("vc_redist.exe", 42)];
    let tool = |byte| [&shared[..], &[("server.exe", byte)]].concat();
    publish(&launch, 1, &tool(43), "");
    install(&launch, &publish(&launch, 2, &[&shared[..], &grown()].concat(), "--keys r1"));
    let next_tool = publish(&launch, 3, &tool(44), "--keys r1 --from v1");
    assert_refused(&launch, &next_tool);
    fs::remove_file(launch.path("game/.patchswarm/ancestry")).unwrap();
    assert_refused(&launch, &next_tool);
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_release_that_renames_the_program_follows_one_that_was_made_beside_it() {
    let launch = Launch::new(1_000, "");
    publish(&launch, 1, &SMALL, "");
    install(&launch, &publish(&launch, 2, &grown(), "--keys r1"));
    install(&launch, &publish(&launch, 3, &small_with("forge.exe"), "--keys r1 --from v1"));
    assert_holds(&launch, "game", "v3");
}

#[test]
fn an_install_with_no_note_of_its_line_leaves_a_large_beta() {
    for back in [1, 3] {
        let launch = Launch::new(1_000, "");
        publish(&launch, 1, &SMALL, "");
        install(&launch, &publish(&launch, 2, &grown(), "--keys r1"));
        publish(&launch, 3, &small_with("sky.exe"), "--keys r1 --from v1");
        fs::remove_file(launch.path("game/.patchswarm/ancestry")).unwrap();
        install(&launch, &format!("r{back}/public/release.manifest"));
        assert_holds(&launch, "game", &format!("v{back}"));
    }
}

#[test]
fn a_large_update_is_rolled_back_between_releases_that_sign_no_line() {
    let launch = Launch::new(1_000, "");
    let first = publish(&launch, 1, &SMALL, "");
    launch.write("copied.key", launch.read("r1/publisher.key"));
    install(&launch, &publish(&launch, 2, &grown(), "--publisher-key copied.key"));
    install(&launch, &first);
    assert_holds(&launch, "game", "v1");
}

#[test]
fn no_mark_is_borrowed_for_a_file_that_a_release_in_between_has_changed() {
    let launch = released(&[], "");
    build(&launch, "v2", &["video.ini"]);
    release(&launch, "v2", "--out bad --base r1 --keys r1");
    release(&launch, "v2", "--out next --keys bad --from v2 --sealed --keep *.ini");
    refused(&launch, "v1 --base r1 --keys next", "this one: video.ini");
    release(&launch, "v1", "--out fix --base r1 --keys next --force");
    assert!(kept(&launch, "fix").is_empty());
}

#[test]
fn no_mark_is_borrowed_for_a_file_that_changes_along_with_its_spelling() {
    let launch = released(&[], "");
    release(&launch, "v2", "--out beta --base r1 --keys r1 --keep *.ini");
    fs::remove_file(launch.path("v1/video.ini")).unwrap();
    build(&launch, "v1", &["Video.ini"]);
    refused(&launch, "v1 --base r1 --keys beta", "this one: Video.ini");
}

#[test]
fn a_file_with_a_borrowed_mark_is_repaired_for_a_player_who_never_had_the_beta() {
    let launch = Launch::new(1_000, "");
    publish(&launch, 1, &SMALL, "");
    publish(&launch, 2, &grown(), "--keys r1 --keep a.pak");
    publish(&launch, 3, &small_with("sky.exe"), "--base r1 --keys r2");
    let live = publish(&launch, 4, &SMALL, "--keys r3");
    install(&launch, &live);
    launch.write("game/a.pak", "rot");
    install(&launch, &live);
    assert_eq!(launch.read("game/a.pak"), launch.read("v4/a.pak"));
}

#[test]
fn a_sealed_releases_patterns_outlast_its_day_one_patch_and_give_no_name_away() {
    let launch = released(&["twist.pak"], "--exclude twist.pak");
    let patterns = "--executable gam* --keep *.ini --executable twist* --keep twist*";
    let sealed = "--base r1 --keys r1 --sealed --exclude= --force";
    release(&launch, "v2", &format!("--out r2 {sealed} {patterns}"));
    fs::remove_file(launch.path("v1/twist.pak")).unwrap();
    release(&launch, "v1", "--out r3 --base r1 --keys r2");
    assert!(!format!("{:?}", index_in(&launch, "r3")).contains("twist"));
    build(&launch, "v1", &["input.ini"]);
    release(&launch, "v1", "--out r4 --keys r3");
    assert_eq!(kept(&launch, "r4"), ["input.ini", "video.ini"]);
    let index = index_in(&launch, "r4");
    assert!(matches!(index.build.find("game").unwrap().kind, Kind::File { executable: true, .. }));

    let lists = "--executable {game,twist.pak} --keep {video.ini,twist.pak}";
    release(&launch, "v2", &format!("--out r5 {sealed} {lists}"));
    let said = refused(&launch, "v1 --base r1 --keys r5", "video.ini; give --keep");
    assert!(said.contains("--executable now leaves out: game"), "{said}");
}

#[test]
fn each_forgotten_exclude_is_named_with_its_own_files() {
    let launch = released(&["game.pdb"], "--exclude *.pdb --exclude *.log");
    build(&launch, "v2", &["a.log", "b.log", "c.log", "d.log", "e.log", "f.log"]);
    let said = refused(&launch, "v2 --keys r1", "*.pdb would leave these out too: game.pdb;");
    assert!(said.contains("*.log would leave these out too: a.log"), "{said}");
}
