//! How an update ends if its first part was confirmed, and a later one is not.

use std::fs;

use crate::channels::{LIVE, assert_gives, origin, promote, update};
use crate::harness::{Launch, MIB, SLOWLY};
use crate::orders::Steered;
use crate::updates::{MANIFEST, release};
use crate::uploads::site;

/// The origin goes down once the first part is installed, and a seeder gives the rest. Returns the
/// exit code and the message.
fn update_that_loses_its_origin() -> (Option<i32>, String) {
    let launch = Launch::new(12 * MIB, "");
    for (build, program) in [("v1", "old"), ("game", "old"), ("v2", "new")] {
        fs::create_dir(launch.path(build)).unwrap();
        launch.write(&format!("{build}/program"), program);
    }
    launch.write("v2/textures", &launch.bytes);
    release(&launch, "v2", "--from v1 --open --out r1 --part base=program --part hd=textures");
    let origin = origin(&launch, "r1/public", "");
    let mut seeder = launch.start("seed r1/public/release.manifest r1/public --state seeder");
    let options = format!("--install game --ask-for 20s {SLOWLY} {}", seeder.contact());
    launch.copy("r1/public/release.manifest", "release.manifest");
    let mut player = launch.start(&format!("update release.manifest {options}"));
    player.expect("playable");
    drop(origin);
    let end = player.end();
    assert_eq!(launch.read("game/program"), b"new");
    assert!(!launch.has("game/textures"), "{end:?}");
    end
}

#[test]
fn an_unconfirmed_later_part_does_not_call_the_game_unchanged() {
    let (_, said) = update_that_loses_its_origin();
    let last = said.lines().last().unwrap();
    assert!(last.contains("is installed and can be played"), "{said}");
    assert!(last.contains("parts are still missing") && !last.contains("unchanged"), "{said}");
}

#[test]
fn the_exit_code_tells_that_the_first_part_was_installed() {
    let (code, _) = update_that_loses_its_origin();
    assert_eq!(code, Some(14));
}

#[test]
fn a_promotion_does_not_change_a_game_that_was_called_playable() {
    let launch = Launch::new(12 * MIB, "");
    for (number, keys) in [(1, ""), (2, "--keys r1")] {
        fs::create_dir(launch.path(&format!("v{number}"))).unwrap();
        launch.write(&format!("v{number}/program"), [number]);
        launch.write(&format!("v{number}/textures"), &launch.bytes);
        let options =
            format!("--open --out r{number} {keys} --part base=program --part hd=textures");
        release(&launch, &format!("v{number}"), &options);
    }
    promote(&launch, 1, "");
    let _origin = origin(&launch, "r2/public", "--also r1/public --state origin");
    let mut player = update(&launch, LIVE, "--down-mbit 0.5");
    player.expect("playable");
    promote(&launch, 2, "");
    player.expect_failure(14, "once the game is closed");
    assert_eq!(launch.read("game/program"), [1]);
    assert_gives(&launch, LIVE, "v2");
}

/// See journal/bugs/a-later-part-waits-for-a-witness.md.
#[test]
#[should_panic(expected = "known issue: the next part waits")]
fn a_later_part_begins_though_the_player_is_a_witness() {
    let launch = Launch::new(MIB, "");
    fs::create_dir(launch.path("build")).unwrap();
    launch.copy("patch", "build/pak");
    launch.write("build/textures", "sharper");
    let terms = format!("--origin 127.0.0.1:{} --key-interval 20s --open", launch.port);
    let options =
        format!("--mirror {}/pub2/public --part base=pak --part hd=textures", site(&launch));
    launch.succeed(&format!("release build --out pub2 {terms} {options}"));
    let line = format!("update {MANIFEST} --install game --listen 127.0.0.1:0 --json --commands");
    let mut player = Steered::run(&launch, &line);
    let contact = player.process.contact();
    player.process.expect("unconfirmed");
    crate::witnesses::pollute(&launch, contact.trim_start_matches("--peer "));
    player.process.expect("expelled");
    player.order("go_on_unconfirmed", "").expect("playable");
    // There is one a second, and a witness stays for at least 20.
    for _ in 0..12 {
        if launch.has("game/textures") {
            return;
        }
        player.process.expect("progress");
    }
    panic!("known issue: the next part waits for the last one's peer");
}
