//! Where `get` still gives up too soon, or saves what nobody can play.

use std::fs;

use crate::harness::{Launch, MIB, SLOWLY};
use crate::updates::{self, MANIFEST};

#[test]
#[should_panic(expected = "known issue: get does not wait for its volume")]
fn a_download_of_a_folder_outlasts_a_short_unmount() {
    let launch = Launch::new(16 * MIB, "");
    fs::remove_file(launch.path("patch")).unwrap();
    fs::remove_dir_all(launch.path("pub")).unwrap();
    fs::create_dir(launch.path("patch")).unwrap();
    // So many files that each generation has to open some.
    for (index, bytes) in launch.bytes.chunks(40_000).enumerate() {
        launch.write(&format!("patch/{index}"), bytes);
    }
    launch.publish("patch", "pub", "--open");
    let _origin = launch.origin();
    let mut player = launch.get("volume/out", &format!("--state state {SLOWLY}"));
    player.expect_verified(1);

    // An unmount leaves an empty folder.
    let (volume, away) = (launch.path("volume"), launch.path("away"));
    fs::rename(&volume, &away).unwrap();
    fs::create_dir(&volume).unwrap();
    player.wait_until(|it| it["event"] == "stalled");
    fs::rename(&away, &volume).unwrap();

    let (code, said) = player.end();
    let has_given_up = code == Some(1) && said.contains("volume/out");
    assert!(!has_given_up, "known issue: get does not wait for its volume: {said}");
    assert_eq!(code, Some(0), "{said}");
}

#[test]
#[should_panic(expected = "known issue: get saves a release's raw objects")]
fn getting_a_release_into_an_empty_folder_gives_a_game_or_a_refusal() {
    let launch = updates::released("--open");
    let _origin = updates::origin(&launch, "");
    fs::create_dir(launch.path("empty")).unwrap();
    let (code, said) = launch.start(&format!("get {MANIFEST} --output empty")).end();
    match code {
        Some(0) => {
            assert!(launch.has("empty/data/pak"), "known issue: get saves a release's raw objects");
        }
        _ => assert!(said.contains("`update`"), "{said}"),
    }
}
