//! An install takes its own game's releases, and no other game's.

use std::fs;

use patchswarm_runtime::files::read_manifest;

use crate::channels::{
    LIVE, UNCONFIRMED, add_release, assert_gives, mirrored_studio, origin, pin, promote, promotion,
    studio, update,
};
use crate::harness::Launch;
use crate::updates::{assert_holds, release};
use crate::uploads::site;

/// Releases `v{number}`, whose files are filled with one byte each, on a mirror. No origin runs.
pub(crate) fn publish(launch: &Launch, number: u8, files: &[(&str, u8)], options: &str) -> String {
    launch.write(UNCONFIRMED, "");
    fs::create_dir(launch.path(&format!("v{number}"))).unwrap();
    for (name, byte) in files {
        launch.write(&format!("v{number}/{name}"), [*byte; 5_000]);
    }
    let web = format!("--open --mirror {}/r{number}/public", site(launch));
    let options = format!("--out r{number} --number {number} {web} --drop * {options}");
    release(launch, &format!("v{number}"), &options);
    format!("r{number}/public/release.manifest")
}

#[test]
fn another_studios_game_on_the_same_engine_needs_replace() {
    let launch = Launch::new(1_000, "");
    let ours = publish(&launch, 1, &[("game.exe", 1), ("engine.dll", 2), ("data.pak", 3)], "");
    let theirs = publish(&launch, 2, &[("game.exe", 1), ("engine.dll", 2), ("data.pak", 4)], "");
    launch.start(&format!("update {ours} --install game --unconfirmed")).expect_success();
    launch
        .start(&format!("update {theirs} --install game --unconfirmed"))
        .expect_failure(3, "--replace");
    launch.fail(&format!("status {theirs} --install game"), 3, "--replace");
    assert_holds(&launch, "game", "v1");

    // A studio need not keep its keys.
    let files = [("game.exe", 5), ("engine.dll", 6), ("data.pak", 7)];
    let next = publish(&launch, 3, &files, "--from v1");
    launch.start(&format!("update {next} --install game --unconfirmed")).expect_success();
    assert_holds(&launch, "game", "v3");
}

#[test]
fn a_large_update_is_rolled_back_to_the_release_before_it_or_to_a_fix_of_that() {
    for back in [1, 3] {
        let launch = Launch::new(1_000, "");
        let small = [("game.exe", 1), ("core.pak", 2)];
        let large = [("game.exe", 3), ("core.pak", 2), ("sea.pak", 4), ("sky.pak", 5)];
        publish(&launch, 1, &small, "");
        publish(&launch, 2, &large, "--keys r1");
        publish(&launch, 3, &[("game.exe", 6), ("core.pak", 2)], "--keys r1 --from v1");
        promote(&launch, 2, "");
        assert_gives(&launch, LIVE, "v2");
        promote(&launch, back, "--force");
        assert_gives(&launch, LIVE, &format!("v{back}"));
    }
}

#[test]
fn a_first_install_that_names_its_product_takes_no_other_of_the_same_key() {
    let launch = Launch::new(1_000, "");
    publish(&launch, 1, &[("puzzle.exe", 1)], "--product puzzle");
    promote(&launch, 1, "");
    update(&launch, LIVE, "--product racer").expect_failure(3, "\"puzzle\"");
    assert!(!launch.has("game/puzzle.exe"));
    for command in ["status", "verify"] {
        launch.fail(&format!("{command} {LIVE} --install game --product racer"), 3, "\"puzzle\"");
    }
    update(&launch, LIVE, "--product puzzle").expect_success();
}

/// The line that promotes this release with the key in `heir`.
fn by_the_heir(launch: &Launch, number: u8, channel: &str) -> String {
    launch.succeed("identity --state heir");
    promotion(number, channel).replace("r1/publisher", "heir/identity")
}

#[test]
fn nor_does_it_take_the_game_that_was_handed_to_another_key() {
    let (launch, site) = mirrored_studio();
    let web = format!("--open --mirror {site}/rNUMBER/public --product puzzle");
    add_release(&launch, 4, &format!("{web} --publisher-key r1/publisher.key"));
    launch.succeed(&promotion(4, "puzzle.channel"));
    let line = by_the_heir(&launch, 4, "puzzle.channel");
    launch.succeed(&format!("{line} --previous-key r1/publisher.key"));
    add_release(&launch, 5, &format!("{web} --publisher-key heir/identity.key"));
    launch.succeed(&format!("{} --handovers-from puzzle.channel", by_the_heir(&launch, 5, LIVE)));
    update(&launch, LIVE, "--product racer").expect_failure(3, "\"puzzle\"");
    assert!(!launch.has("game/pak"));
}

#[test]
fn a_handover_in_mid_download_outlasts_the_stages_that_follow_it() {
    let launch = studio("--open --part one=pak --part two=version");
    let before = promote(&launch, 1, "");
    let mut player = update(&launch, LIVE, "");
    player.expect("started");
    launch.succeed(&format!("{} --previous-key r1/publisher.key", by_the_heir(&launch, 1, LIVE)));
    let _origin = origin(&launch, "r1/public", "--also r2/public");
    player.expect_success();
    crate::channels::forge(&launch, &before, 2, None);
    update(&launch, LIVE, "").expect_failure(3, "handed over");
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_base_that_shares_only_libraries_and_a_licence_makes_nothing_the_games_kin() {
    let shared = [("eula.txt", 1), ("engine.dll", 2), ("sound.dll", 3), ("store.dll", 4)];
    let game = [("sky.exe", 5), ("a.pak", 6), ("b.pak", 7), ("c.pak", 8)];
    for own in [&["extra.pak"][..], &["extra.dll"], &["racer.exe", "cars.pak"]] {
        let launch = Launch::new(1_000, "");
        let other = |byte| Vec::from_iter(own.iter().map(|it| (*it, byte)).chain(shared));
        let ours = publish(&launch, 1, &[shared, game].concat(), "");
        launch.write("copied.key", launch.read("r1/publisher.key"));
        publish(&launch, 2, &other(9), "--publisher-key copied.key --force");
        let theirs =
            publish(&launch, 3, &other(10), "--keys r2 --publisher-key copied.key --from v2");
        launch.start(&format!("update {ours} --install game --unconfirmed")).expect_success();
        launch
            .start(&format!("update {theirs} --install game --unconfirmed"))
            .expect_failure(3, "--replace");
        assert_holds(&launch, "game", "v1");
    }
}

#[test]
fn an_editor_that_shares_a_small_program_with_the_game_needs_replace() {
    let shared = [("eula.txt", 1), ("engine.dll", 2), ("crash_handler.exe", 3)];
    let game = [("sky.exe", 5), ("a.pak", 6), ("b.pak", 7), ("c.pak", 8), ("d.pak", 9)];
    let launch = Launch::new(100_000, "");
    let ours = publish(&launch, 1, &[&shared[..], &game].concat(), "");
    launch.write("copied.key", launch.read("r1/publisher.key"));
    publish(&launch, 2, &shared, "");
    launch.write("v2/editor.exe", &launch.bytes);
    launch.copy("v2", "v3");
    launch.write("v3/editor.exe", &launch.bytes[1..]);
    let web = format!("--open --mirror {}/r3/public", site(&launch));
    release(&launch, "v3", &format!("--from v2 --publisher-key copied.key --out r3 {web}"));
    launch.start(&format!("update {ours} --install game --unconfirmed")).expect_success();
    launch
        .start("update r3/public/release.manifest --install game --unconfirmed")
        .expect_failure(3, "--replace");
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_channel_goes_on_to_a_fix_of_the_old_game_after_a_large_update_that_renamed_its_pak() {
    let maps = ["a.pak", "b.pak", "c.pak", "d.pak", "e.pak", "f.pak"].into_iter().zip(10..);
    // The second is a remake, which needs the `--force`.
    for main in [[("sky.exe", 1), ("main-2.pak", 2)], [("remake.exe", 4), ("all.pak", 5)]] {
        let launch = Launch::new(1_000, "");
        let grown = Vec::from_iter(main.into_iter().chain(maps.clone()));
        publish(&launch, 1, &[("sky.exe", 1), ("main-1.pak", 2)], "");
        publish(&launch, 2, &grown, "--keys r1 --force");
        publish(&launch, 3, &[("sky.exe", 3), ("main-1.pak", 2)], "--keys r1 --from v1");
        promote(&launch, 2, "");
        assert_gives(&launch, LIVE, "v2");
        promote(&launch, 3, "--force");
        assert_gives(&launch, LIVE, "v3");
    }
}

#[test]
fn a_tool_that_is_mostly_the_games_engine_needs_replace() {
    let shared = [("eula.txt", 1), ("engine.dll", 2), ("crash_handler.exe", 3)];
    let game = [("sky.exe", 5), ("a.pak", 6), ("b.pak", 7), ("c.pak", 8), ("d.pak", 9)];
    let tool = |byte| [&shared[..], &[("editor.exe", byte)]].concat();
    let launch = Launch::new(1_000, "");
    let ours = publish(&launch, 1, &[&shared[..], &game].concat(), "");
    launch.write("copied.key", launch.read("r1/publisher.key"));
    publish(&launch, 2, &tool(10), "--publisher-key copied.key");
    let theirs = publish(&launch, 3, &tool(11), "--publisher-key copied.key --keys r2 --from v2");
    launch.start(&format!("update {ours} --install game --unconfirmed")).expect_success();
    launch
        .start(&format!("update {theirs} --install game --unconfirmed"))
        .expect_failure(3, "--replace");
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_tool_that_was_forced_onto_the_games_keys_is_not_replaced_by_the_game() {
    let launch = Launch::new(1_000, "");
    publish(&launch, 1, &[("sky.exe", 1), ("a.pak", 2)], "");
    let tool = publish(&launch, 2, &[("editor.exe", 3), ("icons.pak", 4)], "--keys r1 --force");
    publish(&launch, 3, &[("sky.exe", 5), ("a.pak", 2)], "--keys r1");
    launch.start(&format!("update {tool} --install game --unconfirmed")).expect_success();
    promote(&launch, 3, "");
    update(&launch, LIVE, "").expect_failure(3, "--replace");
}

#[test]
fn a_player_leaves_a_large_beta_for_a_live_game_that_has_moved_on() {
    let launch = Launch::new(1_000, "");
    let maps = ["a.pak", "b.pak", "c.pak", "d.pak"].into_iter().zip(10..);
    let first = [("sky.exe", 1), ("main.pak", 2)];
    publish(&launch, 1, &first, "");
    let beta = publish(&launch, 2, &Vec::from_iter(maps.chain(first)), "--keys r1");
    publish(&launch, 3, &[("sky.exe", 3), ("core.pak", 2)], "--keys r1");
    let live = publish(&launch, 4, &[("sky.exe", 4), ("core.pak", 5)], "--keys r3");
    launch.start(&format!("update {beta} --install game --unconfirmed")).expect_success();
    launch.write("game/.patchswarm/ancestry", "rot");
    launch.start(&format!("update {beta} --install game --unconfirmed")).expect_success();
    launch.start(&format!("update {live} --install game --unconfirmed")).expect_success();
    assert_holds(&launch, "game", "v4");
}

#[test]
fn a_part_that_was_fetched_of_a_beta_does_not_keep_the_live_game_out() {
    let launch = Launch::new(1_000, "");
    let files = [("sky.exe", 1), ("en.pak", 2), ("de.pak", 3)];
    let live = publish(&launch, 1, &files[..2], "--part en=en.pak");
    let beta = publish(&launch, 2, &files, "--keys r1 --part en=en.pak --part de=de.pak");
    launch
        .start(&format!("update {beta} --install game --unconfirmed --fetch-only --parts de"))
        .expect_success();
    launch.start(&format!("update {live} --install game --unconfirmed")).expect_success();
    assert_holds(&launch, "game", "v1");
    let hotfix =
        publish(&launch, 3, &[("sky.exe", 4), ("en.pak", 2)], "--keys r1 --part en=en.pak");
    launch.start(&format!("update {hotfix} --install game --unconfirmed")).expect_success();
    assert_holds(&launch, "game", "v3");
}

#[test]
fn a_game_that_was_released_on_its_editors_keys_is_not_replaced_by_the_editor() {
    let shared = [("eula.txt", 1), ("engine.dll", 2), ("crash_handler.exe", 3)];
    let game = [("sky.exe", 5), ("a.pak", 6), ("b.pak", 7)];
    let tool = |byte| [&shared[..], &[("editor.exe", byte)]].concat();
    let launch = Launch::new(1_000, "");
    publish(&launch, 1, &tool(10), "");
    let ours = publish(&launch, 2, &[shared, game].concat(), "--keys r1");
    let theirs = publish(&launch, 3, &tool(11), "--keys r1 --from v1");
    launch.start(&format!("update {ours} --install game --unconfirmed")).expect_success();
    launch
        .start(&format!("update {theirs} --install game --unconfirmed"))
        .expect_failure(3, "--replace");
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_channel_goes_back_to_what_it_has_had_but_a_tools_own_channel_needs_replace() {
    let launch = Launch::new(1_000, "");
    let first = [("sky.exe", 1), ("main.pak", 2)];
    let maps = ["a.pak", "b.pak", "c.pak", "d.pak"].into_iter().zip(10..);
    publish(&launch, 1, &first, "");
    // `release` then compares none of them.
    launch.write("copied.key", launch.read("r1/publisher.key"));
    publish(&launch, 2, &[("editor.exe", 3)], "--publisher-key copied.key");
    publish(&launch, 3, &Vec::from_iter(maps.chain(first)), "--publisher-key copied.key");
    promote(&launch, 1, "");
    promote(&launch, 3, "");
    assert_gives(&launch, LIVE, "v3");
    launch.succeed(&promotion(2, "editor.channel"));
    update(&launch, "editor.channel", "--allow-older").expect_failure(3, "--replace");
    promote(&launch, 1, "");
    assert_gives(&launch, LIVE, "v1");
}

#[test]
fn any_channel_of_a_game_with_a_product_names_that_game() {
    let launch = Launch::new(1_000, "");
    let maps = ["a.pak", "b.pak", "c.pak", "d.pak"].into_iter().zip(10..);
    publish(&launch, 1, &Vec::from_iter(maps.chain([("beta.exe", 1)])), "--product sky");
    launch.write("copied.key", launch.read("r1/publisher.key"));
    let files = [("sky.exe", 2), ("main.pak", 3)];
    let live = publish(&launch, 2, &files, "--product sky --publisher-key copied.key");
    launch.succeed(&promotion(1, "beta.channel"));
    update(&launch, "beta.channel", "--product sky").expect_success();
    update(&launch, &live, "").expect_failure(3, "--replace");
    promote(&launch, 2, "");
    assert_gives(&launch, LIVE, "v2");
}

#[test]
fn a_first_install_that_names_no_product_takes_no_other_games_channel() {
    let launch = Launch::new(1_000, "");
    publish(&launch, 1, &[("racer.exe", 1)], "--product racer");
    publish(&launch, 2, &[("puzzle.exe", 2)], "--keys r1 --product puzzle");
    let id_of = |number| {
        let manifest = read_manifest(&launch.path(&format!("r{number}/public/release.manifest")));
        format!("--publisher {} --unconfirmed", manifest.unwrap().game().unwrap().pin())
    };
    // As a web server would that gives the puzzle's folder for the racer's URL.
    promote(&launch, 2, "");
    for source in [LIVE, "r2/public/release.manifest"] {
        update(&launch, source, "").expect_failure(3, "--product");
        launch.fail(&format!("status {source} --install game {}", pin(&launch)), 3, "--product");
        // The first run's key has stayed, and is no more than a key.
        launch.start(&format!("update {source} --install game")).expect_failure(3, "--product");
        let by_id = format!("update {source} --install game {}", id_of(1));
        launch.start(&by_id).expect_failure(3, "pinned publisher");
    }
    assert!(!launch.has("game/puzzle.exe"));
    launch.start(&format!("update {LIVE} --install game {}", id_of(2))).expect_success();
    assert_gives(&launch, LIVE, "v2");
}

/// The exit code for a player who leaves a large beta that was made with these options, and has exchanged a small
/// program. The live game may meanwhile get a `fix`, which is made with those options.
fn leave_the_beta(options: &str, had_the_live_game: bool, fix: Option<&str>) -> Option<i32> {
    let launch = Launch::new(1_000, "");
    let maps = ["a.pak", "b.pak", "c.pak", "d.pak", "e.pak", "f.pak"].into_iter().zip(10..);
    let with = |game, helper| [("sky.exe", game), ("main.pak", 2), helper];
    let beta = |game| Vec::from_iter(maps.clone().chain(with(game, ("crashpad.exe", 5))));
    publish(&launch, 1, &with(1, ("reporter.exe", 3)), "");
    publish(&launch, 2, &beta(4), options);
    publish(&launch, 3, &beta(6), "--keys r2");
    promote(&launch, 1, "");
    had_the_live_game.then(|| assert_gives(&launch, LIVE, "v1"));
    for number in [2, 3] {
        launch.succeed(&promotion(number, "beta.channel"));
        update(&launch, "beta.channel", "--allow-older").expect_success();
    }
    if let Some(options) = fix {
        publish(&launch, 4, &with(7, ("reporter.exe", 3)), options);
        promote(&launch, 4, "");
    }
    let code = update(&launch, LIVE, "--allow-older").end().0;
    let live = if fix.is_some() { "v4" } else { "v1" };
    assert_holds(&launch, "game", if code == Some(0) { live } else { "v3" });
    code
}

#[test]
fn a_player_leaves_a_large_beta_that_has_exchanged_a_helper() {
    assert_eq!(leave_the_beta("--keys r1", true, None), Some(0));
    assert_eq!(leave_the_beta("--keys r1 --from v1", false, None), Some(0));
}

#[test]
fn such_a_beta_is_left_for_a_later_fix_of_the_live_game() {
    let with_a_delta = "--keys r1 --from v1";
    assert_eq!(leave_the_beta("--keys r1", true, Some(with_a_delta)), Some(0));
    assert_eq!(leave_the_beta(with_a_delta, false, Some(with_a_delta)), Some(0));
}

#[track_caller]
fn assert_is_not_refused(code: Option<i32>) {
    assert_ne!(code, Some(3), "known issue: the live game is taken for another");
    assert_eq!(code, Some(0));
}

/// See journal/bugs/a-beta-that-swaps-a-helper-cannot-be-left.md.
#[test]
#[should_panic(expected = "known issue: the live game is taken for another")]
fn so_does_a_new_player_of_such_a_beta_that_has_no_delta() {
    assert_is_not_refused(leave_the_beta("--keys r1", false, None));
}

#[test]
#[should_panic(expected = "known issue: the live game is taken for another")]
fn such_a_beta_is_left_for_a_later_fix_that_has_no_delta() {
    assert_is_not_refused(leave_the_beta("--keys r1 --from v1", true, Some("--keys r1")));
}
