//! `release` spoils no earlier release, and does not bring back one that was withdrawn.

use std::fs;

use patchswarm_runtime::files::read_manifest;
use patchswarm_runtime::read_statements;

use crate::harness::Launch;
use crate::withdrawals::withdrawal_of;

const RELEASE: &str = "release build --origin localhost:1 --open --number 7 --force";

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
    launch.copy("one/public/objects", "two/public/objects");
    launch.write("build/game", "another game");
    launch.fail(&format!("{RELEASE} --out two"), 5, "objects");
    let objects = |out: &str| crate::folders::tree(&launch.path(out).join("public/objects"));
    assert!(objects("one") == objects("two"));
}

#[test]
fn the_same_build_released_again_is_not_the_one_that_was_withdrawn() {
    let launch = released();
    launch.succeed(&format!("{RELEASE} --keys one --out two"));
    let withdrawal = withdrawal_of(&launch, "two/public/release.manifest", "one/publisher.key");
    launch.write("two/public/release.manifest.statement", &withdrawal);
    let statements = read_statements(launch.path("two/public/release.manifest.statement")).unwrap();
    let is_withdrawn = |out: &str| {
        let manifest = read_manifest(&launch.path(&format!("{out}/public/release.manifest")));
        manifest.unwrap().amended_by_any(&statements).withdrawal().is_some()
    };
    assert!(is_withdrawn("two"));
    for (keys, out) in [("one", "three"), ("two", "four")] {
        launch.succeed(&format!("{RELEASE} --keys {keys} --out {out}"));
        assert!(!is_withdrawn(out));
    }
}

#[test]
fn the_same_patch_published_again_has_another_id() {
    let launch = released();
    let [first, second] = ["two", "three"].map(|out| {
        launch.succeed(&format!("publish build --origin localhost:1 --keys one --out {out}"));
        read_manifest(&launch.path(&format!("{out}/patch.manifest"))).unwrap()
    });
    assert_eq!(first.file_hash(), second.file_hash());
    assert_ne!(first.id(), second.id());
}
