//! How an update ends if its first part was confirmed, and a later one is not.

use std::fs;

use crate::channels::origin;
use crate::harness::{Launch, MIB, SLOWLY};
use crate::updates::release;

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
#[should_panic(expected = "known issue: a changed game has the exit code of an unchanged one")]
fn the_exit_code_tells_that_the_first_part_was_installed() {
    let (code, _) = update_that_loses_its_origin();
    assert_ne!(code, Some(13), "known issue: a changed game has the exit code of an unchanged one");
}
