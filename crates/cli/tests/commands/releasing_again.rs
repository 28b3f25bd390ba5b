//! `release` spoils no earlier release, and does not bring back one that was withdrawn.

use std::fs;

use crate::harness::Launch;
use crate::withdrawals::withdrawal_of;

const RELEASE: &str = "release build --origin localhost:1 --open --number 7";

fn released() -> Launch {
    let launch = Launch::new(1, "");
    fs::create_dir(launch.path("build")).unwrap();
    launch.write("build/game", "game");
    launch.succeed(&format!("{RELEASE} --out one"));
    launch
}

#[test]
fn the_payloads_of_an_earlier_release_are_not_overwritten() {
    let launch = released();
    fs::create_dir_all(launch.path("two/public")).unwrap();
    let payloads = ["one", "two"].map(|it| format!("{it}/public/release.payloads"));
    fs::hard_link(launch.path(&payloads[0]), launch.path(&payloads[1])).unwrap();
    let before = launch.read(&payloads[0]);
    launch.write("build/game", "another game");
    launch.fail(&format!("{RELEASE} --out two"), 5, "release.payloads");
    assert!(launch.read(&payloads[0]) == before);
}

#[test]
fn the_withdrawn_release_is_not_made_again_by_mistake() {
    let launch = released();
    let manifest = "one/public/release.manifest";
    let withdrawal = withdrawal_of(&launch, manifest, "one/publisher.key");
    launch.write(&format!("{manifest}.statement"), withdrawal);
    let line = format!("{RELEASE} --keys one --out two");
    launch.fail(&line, 5, "was withdrawn");
    launch.write("build/game", "another game");
    launch.succeed(&line);
}
