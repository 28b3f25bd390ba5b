//! `promote` refuses what `push` would, beside the release that it replaces. `push` finds the service's tokens.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::channel_order::on_a_cdn;
use crate::named::Game;

/// Pushes a build that has these further files.
pub(crate) fn push(game: &Game, (version, channel): (&str, &str), files: &[&str], options: &str) {
    let line = game.push_line(version, channel);
    files.iter().for_each(|it| game.launch.write(&format!("v{version}/{it}"), it));
    game.succeed(&format!("{line} {options}"));
}

#[test]
fn a_beta_takes_no_file_from_the_players_unless_that_is_named() {
    let game = on_a_cdn();
    push(&game, ("1.0", "live"), &["old"], "");
    push(&game, ("2.0-a", "beta"), &[], "--drop old");
    push(&game, ("1.1", "live"), &["old", "french"], "");
    push(&game, ("2.0", "beta"), &[], "");
    for line in ["promote 2.0 --to live", "promote 2.0 --to live --percent 5"] {
        game.start(line).expect_failure(2, "would lose french (6 bytes); ");
    }
    game.assert_gives("live", "1.1");
    game.succeed("promote 2.0 --to live --drop french");
    game.assert_gives("live", "2.0");
    // A step back is meant to undo what came since.
    game.succeed("promote 1.0 --to live");
}

#[test]
fn a_withdrawn_releases_own_files_may_go_and_those_of_the_one_before_may_not() {
    let game = on_a_cdn();
    push(&game, ("1.0", "live"), &[], "");
    push(&game, ("2.0", "beta"), &[], "");
    push(&game, ("1.1", "live"), &["french"], "");
    push(&game, ("1.2", "live"), &["french", "crash"], "");
    game.succeed("withdraw 1.2");
    game.start("promote 2.0 --to live").expect_failure(2, "would lose french (6 bytes); ");
    game.succeed("promote 2.0 --to live --drop french");
}

#[test]
fn a_push_on_an_old_base_takes_no_file_either() {
    let game = on_a_cdn();
    push(&game, ("1.0", "live"), &[], "");
    push(&game, ("1.1", "live"), &["french"], "");
    let line = game.push_line("1.2", "live") + " --base 1.0";
    game.start(&line).expect_failure(2, "would lose french");
    game.succeed(&format!("{line} --drop french"));
}

#[test]
fn a_beta_inherits_what_a_hotfix_keeps_and_lets_run_and_an_older_beta_is_refused() {
    let (game, files) = (on_a_cdn(), ["settings.ini", "start.sh"]);
    push(&game, ("1.0", "live"), &files, "");
    push(&game, ("2.0-a", "beta"), &files, "");
    push(&game, ("1.1", "live"), &files, "--keep settings.ini --executable start.sh");
    for advice in ["would be reset: settings.ini", "leaves out: start.sh"] {
        game.start("promote 2.0-a --to live").expect_failure(2, advice);
    }
    game.update("live").expect_success();
    game.launch.write("game/settings.ini", "mine");

    push(&game, ("2.0", "beta"), &files, "");
    game.succeed("promote 2.0 --to live");
    game.update("live").expect_success();
    assert_eq!(
        [game.launch.read("game/version"), game.launch.read("game/settings.ini")],
        ["2.0", "mine"].map(Vec::from)
    );
    assert_ne!(
        game.launch.path("game/start.sh").metadata().unwrap().permissions().mode() & 0o100,
        0
    );
}

#[test]
fn a_tool_replaces_the_game_only_by_force() {
    let game = on_a_cdn();
    game.push("1.0", "live");
    fs::create_dir(game.launch.path("tool")).unwrap();
    game.launch.write("tool/editor.exe", "an editor");
    game.succeed("push tool --to tools --version editor --force");
    game.start("promote editor --to live").expect_failure(2, "keeps too little");
    game.assert_gives("live", "1.0");
    game.succeed("promote editor --to live --force");
}

#[test]
fn a_key_that_cannot_open_a_pre_load_promotes_it_only_over_its_base() {
    let game = on_a_cdn();
    game.succeed("grant ci --out ci.key");
    game.push("1.0", "live");
    push(&game, ("2.0", "next"), &[], "--sealed");
    game.succeed("promote 1.0 --to other");
    // This signs both releases again, under new ids.
    game.succeed(&format!("revoke {}", game.json("list")["admission"].as_str().unwrap()));
    game.succeed("promote 2.0 --to other --publisher-key ci.key");
    push(&game, ("1.1", "live"), &["french"], "");
    game.start("promote 2.0 --to live --publisher-key ci.key")
        .expect_failure(2, "the key that pushed it");
    game.start("promote 2.0 --to live").expect_failure(2, "would lose french");
}

#[test]
fn a_build_that_has_lost_its_modes_is_refused() {
    let game = on_a_cdn();
    let lines = ["1.0", "1.1"].map(|it| game.push_line(it, "live"));
    fs::set_permissions(game.launch.path("v1.0/pak"), PermissionsExt::from_mode(0o755)).unwrap();
    game.succeed(&lines[0]);
    game.start(&lines[1]).expect_failure(2, "lost their mode");
    game.succeed(&format!("{} --executable pak", lines[1]));
}

#[test]
fn no_token_of_the_service_is_pushed_under_any_name() {
    let game = Game::before_init(None);
    let records = tempfile::tempdir().unwrap();
    game.succeed(&format!("{} --records {}", game.init_line(), records.path().display()));
    let (line, bare) = (game.push_line("1.0", "live"), "5a".repeat(32));
    fs::create_dir(game.launch.path("ci")).unwrap();
    game.launch.copy("keys/publisher.key", "ci/key");
    let new = String::from_utf8(game.launch.read("keys/operator.token")).unwrap();
    // An earlier `init` wrote bare digits.
    game.launch.write("keys/join.token", &bare);
    for (name, text, key) in [
        ("env", format!("TOKEN={new}"), "ci/key"),
        ("env", format!("TOKEN={bare}"), "keys/publisher.key"),
        ("join.token", bare.clone(), "ci/key"),
    ] {
        game.launch.write(&format!("v1.0/{name}"), text);
        game.start(&format!("{line} --publisher-key {key}"))
            .expect_failure(2, "every player would get");
        fs::remove_file(game.launch.path(&format!("v1.0/{name}"))).unwrap();
    }
    game.succeed(&line);
}

#[test]
fn older_settings_do_not_open_a_game_that_has_been_closed() {
    let game = Game::in_a_folder();
    game.launch.copy("patchswarm.toml", "branch.toml");
    let settings = String::from_utf8(game.launch.read("patchswarm.toml")).unwrap();
    game.launch.write("patchswarm.toml", settings.replace("open = true", "open = false"));
    game.start("repair").expect_failure(7, "the store has the change");
    game.start(&(game.push_line("1.0", "live") + " --config branch.toml"))
        .expect_failure(5, "open = true");
}

#[test]
fn with_no_store_a_beta_takes_no_file_from_the_players() {
    let launch = crate::harness::Launch::new(1000, "");
    for (number, earlier) in [(1, ""), (2, "--keys r1"), (3, "--keys r1")] {
        fs::create_dir(launch.path(&format!("v{number}"))).unwrap();
        launch.write(&format!("v{number}/pak"), &launch.bytes);
        (number == 2).then(|| launch.write("v2/french", "bonjour"));
        launch.succeed(&format!("release v{number} --origin a:1 --out r{number} {earlier}"));
    }
    let promotion = |number| {
        format!(
            "promote r{number}/public/release.manifest --channel live.channel --publisher-key r1/publisher.key"
        )
    };
    launch.succeed(&promotion(2));
    launch.fail(&promotion(3), 2, "french");
    launch.succeed(&(promotion(3) + " --drop french"));
}
