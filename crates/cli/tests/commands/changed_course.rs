//! Updates that turn from one release to another.

use std::fs;

use crate::channels::{LIVE, origin, promote, studio, update};
use crate::harness::{Launch, MIB};
use crate::named::Game;
use crate::update_faults::{can_run, under};
use crate::updates::{assert_holds, release};

#[test]
fn parts_that_were_weighed_beside_another_releases_stage_all_fit() {
    let launch = Launch::new(4 * MIB, "");
    let (base, textures) = launch.bytes.split_at(2 * MIB);
    for (number, keys) in [(1, ""), (2, "--keys r1")] {
        fs::create_dir(launch.path(&format!("v{number}"))).unwrap();
        for (name, bytes) in [("base", base), ("textures", textures), ("version", &[number])] {
            launch.write(&format!("v{number}/{name}"), bytes);
        }
        let options = "--open --block-size 4KiB --part base=base --part hd=textures";
        release(&launch, &format!("v{number}"), &format!("--out r{number} {keys} {options}"));
    }
    let update = |number: u8, options: &str| {
        launch.start(&format!("update r{number}/public/release.manifest --install game {options}"))
    };
    // With no origin to say yes, the first part stays in the stage.
    let mut seeder = launch.start("seed r1/public/release.manifest r1/public --state seeder");
    assert_eq!(update(1, &format!("--ask-for 1s {}", seeder.contact())).end().0, Some(13));
    let _origin = origin(&launch, "r2/public", "");
    update(2, "--max-disk 3500000").expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_rollback_to_the_installed_release_needs_a_ticket_only_for_a_repair() {
    for is_damaged in [false, true] {
        let launch = studio("");
        let key = launch.succeed("identity --state state");
        let write_ticket = || {
            let ticket = launch
                .succeed(&format!("ticket {LIVE} {key} --key r1/admission.key --this-release"));
            launch.write("ticket", ticket);
        };
        let start = |number| {
            promote(&launch, number, "");
            write_ticket();
            update(&launch, LIVE, "--state state --ticket ticket --ask-for 20s")
        };
        let first = origin(&launch, "r1/public", "");
        start(1).expect_success();
        drop(first);
        let mut player = start(2);
        player.expect("started");
        is_damaged.then(|| launch.write("game/pak", "lost"));
        promote(&launch, 1, "");
        if is_damaged {
            player.expect("needs_ticket");
            write_ticket();
        }
        let _origin = origin(&launch, "r1/public", "");
        player.expect_success();
        assert_eq!(player.count("needs_ticket"), usize::from(is_damaged));
        assert_holds(&launch, "game", "v1");
    }
}

#[test]
fn a_game_that_is_overtaken_during_its_commit_is_not_called_unchanged() {
    if !can_run("strace true") {
        return;
    }
    let game = Game::in_a_folder();
    game.push("1", "live");
    let _origin = game.origin(&["live"]);
    game.assert_gives("live", "1");
    game.push("2", "live");
    let (launch, version) = (&game.launch, game.launch.path("game/version"));
    let line = format!("update {}/live.channel --install game --ask-for 5s --json", game.url);
    // The first change to the game waits until strace is killed.
    let hold =
        "strace -f -o trace -e renameat2 -e inject=renameat2:delay_enter=600000000 -P version -P";
    let hold = Vec::from_iter(hold.split(' ').chain(version.to_str()));
    let mut player = under(&hold, &launch.command(&line));
    let is_held = |_| {
        std::thread::sleep(std::time::Duration::from_millis(20));
        fs::read_to_string(launch.path("trace")).is_ok_and(|it| it.contains("renameat2("))
    };
    assert!((0..6000).any(is_held), "the commit never begins");
    game.succeed(&format!("{} --sealed", game.push_line("3", "live")));
    player.expect("superseded");
    player.kill().end();
    assert_holds(launch, "game", "v2");
    let ending = player.seen.last().unwrap();
    assert_eq!(ending["code"], 14, "{ending}");
}
