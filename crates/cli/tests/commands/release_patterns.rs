//! Patterns pass from one release to the next, and one that misses its files is not taken in silence.

use std::fs;

use patchswarm_update::format::Kind;

use crate::harness::{Launch, Process};
use crate::release_guards::{build, index_in, paths, refused};
use crate::updates::release;

const GAME: [&str; 4] = ["game", "data/a.pak", "data/b.pak", "video.ini"];

/// `v1` is released into `r1`, and `v2` is a copy of it.
pub(crate) fn released(more: &[&str], options: &str) -> Launch {
    let launch = Launch::new(0, "");
    build(&launch, "v1", &[&GAME, more].concat());
    release(&launch, "v1", &format!("--out r1 {options}"));
    launch.copy("v1", "v2");
    launch
}

/// All that a release which succeeds has said.
pub(crate) fn warnings(launch: &Launch, options: &str) -> String {
    let (code, said) = Process::spawn(launch.command(&format!("release {options}"))).end();
    assert_eq!(code, Some(0), "{said}");
    said
}

pub(crate) fn kept(launch: &Launch, out: &str) -> Vec<String> {
    Vec::from_iter(index_in(launch, out).kept)
}

#[test]
fn every_kind_of_pattern_is_inherited_and_covers_new_files() {
    let launch = released(&["a.pdb"], "--keep *.ini --executable game* --exclude *.pdb");
    build(&launch, "v2", &["input.ini", "b.pdb", "game-editor"]);
    for (out, last) in [("r2", "--keys r1"), ("r3", "--base r2/public")] {
        refused(&launch, &format!("v2 {last}"), "leave these out too: a.pdb, b.pdb");
        release(&launch, "v2", &format!("--out {out} {last} --force"));
        let index = index_in(&launch, out);
        assert_eq!(kept(&launch, out), ["input.ini", "video.ini"]);
        let editor = &index.build.find("game-editor").unwrap().kind;
        assert!(matches!(editor, Kind::File { executable: true, .. }));
        assert!(!format!("{index:?}").contains(".pdb"), "neither the files nor the pattern show");
    }
}

#[test]
fn a_mark_outlasts_a_release_that_lacks_the_file() {
    let launch = released(&[], "--keep video.ini");
    fs::remove_file(launch.path("v2/video.ini")).unwrap();
    release(&launch, "v2", "--out r2 --keys r1 --drop video.ini");
    release(&launch, "v1", "--out r3 --keys r2");
    assert_eq!(kept(&launch, "r3"), ["video.ini"]);
}

#[test]
fn typed_patterns_that_cover_less_than_the_last_are_refused() {
    let launch = released(&["a.pdb", "tool"], "--keep *.ini --executable game --exclude *.pdb");
    refused(&launch, "v2 --keys r1 --exclude tool", "would now get: a.pdb");
    refused(&launch, "v2 --keys r1 --executable tool", "now leaves out: game");
    refused(&launch, "v2 --keys r1 --keep=", "would be reset: video.ini");
    release(&launch, "v2", "--out r2 --keys r1 --keep= --exclude= --force");
    release(&launch, "v2", "--out r3 --keys r2");
    assert!(
        kept(&launch, "r3").is_empty() && paths(&index_in(&launch, "r3").build).contains(&"a.pdb")
    );

    fs::remove_file(launch.path("r1/excluded.txt")).unwrap();
    refused(&launch, "v2 --keys r1", "give --exclude again");
    release(&launch, "v2", "--out r4 --keys r1 --exclude *.pdb");
}

#[test]
fn a_hotfix_has_its_bases_marks_and_parts_whatever_a_beta_has_changed() {
    let launch = released(&["hd.pak", "notes"], "--keep /video.ini --part hd=hd.pak");
    fs::rename(launch.path("v2/video.ini"), launch.path("v2/data/video.ini")).unwrap();
    build(&launch, "v2", &["new/1", "new/2", "new/3", "new/4", "new/5", "new/6", "new/7", "new/8"]);
    let beta = "--keep data/video.ini --part hd=hd.pak --part story=b.pak --exclude notes";
    release(&launch, "v2", &format!("--out beta --keys r1 {beta} --force"));

    release(&launch, "v1", "--out hotfix --base r1/public --keys beta");
    let (live, hotfix) = (index_in(&launch, "r1"), index_in(&launch, "hotfix"));
    assert_eq!((hotfix.kept, hotfix.parts, hotfix.build), (live.kept, live.parts, live.build));
}

#[test]
fn a_release_on_an_old_base_has_the_parts_for_files_that_came_since() {
    let launch = released(&["en.pak"], "--part en=en.pak");
    build(&launch, "v2", &["pl.pak"]);
    release(&launch, "v2", "--out r2 --keys r1 --part en=en.pak --part pl=pl.pak");
    refused(&launch, "v2 --base r1 --keys r2 --part en=en.pak", "had the part pl");
    release(&launch, "v2", "--out r3 --base r1 --keys r2");
    assert_eq!(index_in(&launch, "r3").parts, ["en", "pl"]);
}

#[test]
fn a_pattern_that_misses_its_files_is_refused_or_named() {
    let launch = released(&["private/notes", "GAME.PDB", "a.map", "B.MAP"], "");
    let absolute = format!("--exclude {}", launch.path("v1/private").display());
    for (option, advice) in [
        ("--exclude v1/private/", "does not match private/notes"),
        (&absolute, "does not match private/notes"),
        ("--exclude *.pdb", "does not match GAME.PDB"),
        ("--exclude '*.PDB'", "does not match GAME.PDB"),
        ("--exclude *.PDB,private", "does not match GAME.PDB, private/notes"),
        ("--exclude *.map", "does not match B.MAP"),
        (r"--keep .\v1\video.ini", "does not match video.ini"),
        ("--keep vidoe.ini", "--keep vidoe.ini matches no file"),
        ("--executable gaem", "--executable gaem matches no file"),
    ] {
        refused(&launch, &format!("v1 {option}"), advice);
    }
    let said = warnings(&launch, "v1 --exclude *.log --origin localhost:1 --out r2");
    assert!(said.contains("--exclude *.log matches nothing"), "{said}");

    let meant = "--keep mods --exclude *.pdb";
    release(&launch, "v1", &format!("{meant} --out r3 --force"));
    release(&launch, "v1", &format!("{meant} --out r4 --keys r3"));
}

#[test]
#[cfg(unix)]
fn a_link_that_would_be_kept_is_refused_once() {
    let launch = released(&["defaults"], "--keep video.ini");
    fs::remove_file(launch.path("v2/video.ini")).unwrap();
    std::os::unix::fs::symlink("defaults", launch.path("v2/video.ini")).unwrap();
    for option in ["--keep video.ini", "--keys r1"] {
        refused(&launch, &format!("v2 {option}"), "a copy in the place of each: video.ini");
    }
    release(&launch, "v2", "--out r2 --keys r1 --force");
    release(&launch, "v2", "--out r3 --keys r2");
}

#[test]
fn keys_whose_release_is_gone_need_a_base_or_the_patterns() {
    let launch = released(&[], "--keep video.ini");
    fs::rename(launch.path("r1/public"), launch.path("www")).unwrap();
    refused(&launch, "v2 --keys r1 --from v1", "kept files and parts would be lost");
    for (out, option) in [("r2", "--base www"), ("r3", "--keep video.ini")] {
        release(&launch, "v2", &format!("--out {out} --keys r1 {option}"));
        assert_eq!(kept(&launch, out), ["video.ini"]);
    }
}

#[test]
fn a_later_releases_keep_marks_no_file_of_a_hotfixs_base() {
    let launch = released(&["servers.ini"], "--keep video.ini");
    release(&launch, "v2", "--out with --base r1 --keys r1 --sealed --keep *.ini");
    fs::remove_file(launch.path("v2/servers.ini")).unwrap();
    release(
        &launch,
        "v2",
        "--out without --base r1 --keys r1 --sealed --keep *.ini --drop servers.ini",
    );
    release(&launch, "v2", "--out beta --base r1 --keys r1 --keep *.ini --drop servers.ini");
    build(&launch, "v1", &["servers.ini"]);
    for (later, force) in [("with", "--force"), ("without", ""), ("beta", "")] {
        if !force.is_empty() {
            refused(&launch, &format!("v1 --base r1 --keys {later}"), "this one: servers.ini");
        }
        release(&launch, "v1", &format!("--out {later}1 --base r1 --keys {later} {force}"));
        release(&launch, "v1", &format!("--out {later}2 --keys {later}1"));
        for hotfix in 1..=2 {
            assert_eq!(kept(&launch, &format!("{later}{hotfix}")), ["video.ini"]);
        }
    }
}

#[test]
fn a_sealed_releases_exclude_spares_a_hotfix_and_guards_its_own_successor() {
    let launch = released(&[], "");
    build(&launch, "v2", &["tools/cook", "twist.pak"]);
    release(&launch, "v2", "--out r2 --base r1 --keys r1 --sealed --exclude tools");
    build(&launch, "v1", &["data/tools/axe.pak"]);
    refused(&launch, "v1 --base r1 --keys r2", "leave these out too: data/tools");
    release(&launch, "v1", "--out r3 --base r1 --keys r2 --exclude= --force");
    assert!(paths(&index_in(&launch, "r3").build).contains(&"data/tools/axe.pak"));
    refused(&launch, "v2 --base r1 --keys r2", "leave these out too: tools");
    fs::remove_file(launch.path("v2/twist.pak")).unwrap();
    refused(&launch, "v2 --base r1 --keys r2", "leave these out too: tools");
}

#[test]
fn a_file_that_was_dropped_long_ago_does_not_make_a_build_seem_partial() {
    let launch = released(&["intro"], "");
    fs::remove_file(launch.path("v2/intro")).unwrap();
    release(&launch, "v2", "--out r2 --keys r1 --drop intro");
    build(&launch, "v3", &GAME);
    release(&launch, "v3", "--out r3 --keys r2 --from v1");
    fs::remove_file(launch.path("v3/video.ini")).unwrap();
    refused(&launch, "v3 --keys r2 --from v1", "video.ini");
}

#[test]
fn a_name_with_spaces_is_not_taken_for_a_list() {
    let launch = released(&["system/core", "a.pdb"], "");
    let names = ["* - Copy*", "* (1).*", "System Volume Information"].map(|it| (it, 0));
    let lists = ["*.pdb *.map", "system data", "junk, system"].map(|it| (it, 2));
    for (out, (pattern, expected)) in names.into_iter().chain(lists).enumerate() {
        let mut command = launch.command(&format!("release v1 --origin localhost:1 --out o{out}"));
        command.args(["--exclude", pattern]);
        let (code, said) = Process::spawn(command).end();
        assert_eq!(code, Some(expected), "{pattern}: {said}");
    }
}

#[test]
fn a_hotfix_keeps_a_file_in_the_part_that_a_sealed_release_took_it_from() {
    let launch = released(&["en.pak", "fr.pak"], "--part voices=en.pak --part voices=fr.pak");
    release(&launch, "v2", "--out r2 --base r1 --keys r1 --sealed --part voices=fr.pak");
    release(&launch, "v1", "--out r3 --base r1 --keys r2");
    assert_eq!(index_in(&launch, "r3").part_of, index_in(&launch, "r1").part_of);
}

#[test]
fn a_folder_that_a_pattern_nearly_matches_is_forced_once() {
    let launch = released(&["bin/sky", "Sky/a.pak"], "--executable sky --force");
    build(&launch, "v2", &["Sky/b.pak"]);
    release(&launch, "v2", "--out r2 --keys r1 --executable sky");
    build(&launch, "v2", &["arm/SKY"]);
    refused(&launch, "v2 --keys r2 --executable sky", "does not match arm/SKY");
}

#[test]
fn a_day_one_patch_keeps_what_its_sealed_release_keeps() {
    let launch = released(&[], "");
    build(&launch, "v2", &["game"]);
    release(&launch, "v2", "--sealed --base r1 --keys r1 --keep video.ini --out r2");
    build(&launch, "v2", &["game"]);
    release(&launch, "v2", "--base r1 --keys r2 --out r3");
    release(&launch, "v2", "--base r3 --keys r3 --out r4");
    assert_eq!([kept(&launch, "r3"), kept(&launch, "r4")], [["video.ini"]; 2]);
    refused(&launch, "v2 --base r1 --keys r2 --keep=", "would be reset: video.ini");
}

#[test]
fn a_betas_mark_never_holds_back_a_later_fix_on_the_live_branch() {
    let launch = released(&["servers.ini"], "--keep video.ini");
    release(&launch, "v2", "--out beta --base r1 --keys r1 --keep *.ini");
    build(&launch, "v1", &["game", "video.ini", "shop.ini"]);
    release(&launch, "v1", "--out r2 --base r1 --keys beta");
    build(&launch, "v1", &["news.ini"]);
    release(&launch, "v1", "--out r3 --base r2 --keys r2");
    assert_eq!(kept(&launch, "r3").len(), 4, "a player who leaves the beta loses nothing");

    build(&launch, "v1", &["news.ini", "servers.ini", "shop.ini", "video.ini"]);
    refused(&launch, "v1 --base r3 --keys r3", "this one: news.ini, servers.ini, shop.ini;");
    release(&launch, "v1", "--out fixed --base r3 --keys r3 --force");
    assert_eq!(kept(&launch, "fixed"), ["video.ini"]);
    release(&launch, "v1", "--out meant --base r3 --keys r3 --keep *.ini");
    build(&launch, "v1", &["servers.ini"]);
    for (last, count) in [("fixed", 1), ("meant", 4)] {
        release(&launch, "v1", &format!("--out {last}2 --base {last} --keys {last}"));
        assert_eq!(kept(&launch, &format!("{last}2")).len(), count, "the studio is asked once");
    }
}

#[test]
fn a_betas_mark_does_not_hold_the_bases_fix_back_from_players_who_skipped_the_base() {
    let launch = released(&["servers.ini"], "");
    build(&launch, "v2", &["servers.ini"]);
    release(&launch, "v2", "--out r2 --keys r1");
    release(&launch, "v2", "--out beta --base r2 --keys r2 --keep servers.ini");
    refused(&launch, "v2 --base r2 --keys beta", "this one: servers.ini");
}

#[test]
fn what_one_release_left_out_is_not_left_out_of_later_ones_unasked() {
    let launch = released(&["winter/map.pak"], "--exclude winter");
    fs::remove_dir_all(launch.path("v2/winter")).unwrap();
    release(&launch, "v2", "--out r2 --keys r1 --from v1");
    assert!(!format!("{:?}", index_in(&launch, "r2")).contains("winter"));
    refused(&launch, "v1 --keys r2", "leave these out too: winter");
    release(&launch, "v1", "--out not-yet --keys r2 --exclude winter");
    release(&launch, "v1", "--out r3 --keys r2 --exclude= --force");
    release(&launch, "v1", "--out r4 --keys r3");
    assert!(paths(&index_in(&launch, "r4").build).contains(&"winter/map.pak"));
}

#[test]
fn a_day_one_patch_does_not_give_everybody_the_sealed_releases_new_part() {
    let launch = released(&["en.pak"], "--part en=en.pak");
    build(&launch, "v2", &["pl.pak"]);
    let parts = "--part en=en.pak --part pl=pl.pak";
    release(&launch, "v2", &format!("--out r2 --base r1 --keys r1 --sealed {parts}"));
    refused(&launch, "v2 --base r1 --keys r2", "had the part pl");
    release(&launch, "v2", &format!("--out r3 --base r1 --keys r2 {parts}"));
    release(&launch, "v1", "--out hotfix --base r1 --keys r2");
}

#[test]
fn a_day_one_patch_leaves_a_file_out_of_the_part_that_its_sealed_release_took_it_from() {
    let launch = released(&["en.pak", "fr.pak"], "--part voices=en.pak --part voices=fr.pak");
    build(&launch, "v2", &["game"]);
    release(&launch, "v2", "--out r2 --base r1 --keys r1 --sealed --part voices=fr.pak");
    build(&launch, "v2", &["game"]);
    refused(&launch, "v2 --base r1 --keys r2", "in other parts than the base");
    release(&launch, "v2", "--out r3 --base r1 --keys r2 --part voices=fr.pak");
    release(&launch, "v2", "--out hotfix --base r1 --keys r1");
    let is_in_a_part = |out| index_in(&launch, out).part_of.contains_key("en.pak");
    assert_eq!(["r3", "hotfix"].map(is_in_a_part), [false, true]);
}
