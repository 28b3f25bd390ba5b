//! How an update ends if its first part was confirmed, and a later one is not.

use std::fs;
use std::io::Write;

use rustix::process::Signal;

use crate::channels::{LIVE, assert_gives, origin, promote, update};
use crate::harness::{Launch, MIB, Process, SLOWLY};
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
    let launch = two_in_parts();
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

/// Two releases with a small first part and a large second one. The first is live.
fn two_in_parts() -> Launch {
    let launch = Launch::new(12 * MIB, "");
    for (number, keys) in [(1, ""), (2, "--keys r1")] {
        let build = format!("v{number}");
        fs::create_dir(launch.path(&build)).unwrap();
        launch.write(&format!("{build}/program"), [number]);
        launch.write(&format!("{build}/textures"), &launch.bytes);
        let options =
            format!("--open --out r{number} {keys} --part base=program --part hd=textures");
        release(&launch, &build, &options);
    }
    promote(&launch, 1, "");
    launch
}

#[test]
fn a_cancelled_fetch_leaves_a_part_that_the_game_is_waiting_for() {
    let launch = two_in_parts();
    let _origin = origin(&launch, "r2/public", "--also r1/public --state origin");
    update(&launch, LIVE, "--parts base").expect_success();
    let fetch = "r2/public/release.manifest --fetch-only";
    for (run, event, order) in [(LIVE, "playable", "stop"), (fetch, "planned", "cancel")] {
        let options = "--parts base,hd --down-mbit 0.5 --listen 127.0.0.1:0 --json --commands";
        let mut command = launch.command(&format!("update {run} --install game {options}"));
        let (input, mut orders) = std::io::pipe().unwrap();
        command.stdin(input);
        let mut player = Process::spawn(command);
        player.expect(event);
        writeln!(orders, r#"{{"command":"{order}"}}"#).unwrap();
        assert_eq!(player.end().0, Some(9));
    }
    update(&launch, LIVE, "").expect_success();
    assert!(launch.has("game/textures"));
}

#[test]
fn a_release_that_is_known_to_be_withdrawn_is_not_called_playable() {
    let launch = two_in_parts();
    promote(&launch, 2, "");
    let mut origin = crate::following::origin(&launch, LIVE, "");
    crate::following::expect(&mut origin, "progress", &launch, 2);
    let start = |game| launch.start(&format!("update {LIVE} --install {game} --down-mbit 0.5"));
    let mut players = ["a", "b", "c", "d"].map(start);
    for player in &mut players {
        player.expect("playable");
        player.expect("planned");
        player.expect("progress");
        player.signal(Signal::STOP);
    }
    promote(&launch, 1, "");
    crate::channels::withdraw(&launch, 2);
    origin.expect("withdrawn");
    for player in &mut players {
        let (code, told) = player.signal(Signal::CONT).end();
        assert!(code == Some(11) || code == Some(14) && player.count("withdrawn") == 0, "{told:?}");
    }
}
