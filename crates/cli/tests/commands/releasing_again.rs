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

#[test]
fn a_damaged_statement_beside_the_keys_stops_only_the_release_that_it_may_withdraw() {
    let launch = released();
    launch.write("one/public/release.manifest.statement", "patchswarm statement 1\n");
    let line = format!("{RELEASE} --keys one --out two");
    launch.fail(&line, 3, "not a whole patchswarm statement");
    launch.write("build/game", "another game");
    launch.succeed(&line);
}

/// See journal/bugs/releasing-again-gave-the-withdrawn-release.md.
#[test]
#[should_panic(expected = "known issue: a withdrawn release is made again")]
fn nor_is_one_made_again_that_was_withdrawn_in_another_folder_than_the_keys() {
    let launch = released();
    launch.write("build/game", "another game");
    launch.succeed(&format!("{RELEASE} --keys one --out two"));
    let manifest = "two/public/release.manifest";
    launch.fail(&format!("withdraw {manifest} --publisher-key one/publisher.key"), 7, "no peer");
    let again = launch.command(&format!("{RELEASE} --keys one --out three")).output().unwrap();
    assert!(!again.status.success(), "known issue: a withdrawn release is made again");
}
