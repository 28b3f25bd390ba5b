//! The next release has the keys that the studio's servers run with.

use patchswarm_runtime::files;
use patchswarm_trust::PeerId;

use crate::harness::{Launch, Process};
use crate::release_guards::build;

fn studio(origins: &str) -> Launch {
    let launch = Launch::new(0, "");
    build(&launch, "v1", &["game", "a.pak"]);
    launch.succeed(&format!("release v1 --out r1 --origin {origins}"));
    launch
}

/// As the manifest lists them, which must be as their files are numbered.
fn origin_keys(launch: &Launch, out: &str) -> Vec<PeerId> {
    let manifest = files::read_manifest(&launch.path(out).join("public/release.manifest")).unwrap();
    let keys = Vec::from_iter(manifest.terms().origins.iter().map(|it| it.key));
    for (index, listed) in keys.iter().enumerate() {
        assert_eq!(key(launch, &format!("{out}/origin-{index}.key")), *listed);
    }
    keys
}

fn key(launch: &Launch, file: &str) -> PeerId {
    files::read_key(&launch.path(file)).unwrap().id()
}

/// See journal/bugs/a-release-that-retires-an-origin-cannot-be-installed.md.
#[test]
#[should_panic(expected = "known issue: it has another origin's key")]
fn an_address_keeps_its_key_wherever_it_stands_in_the_list() {
    let launch = studio("localhost:1 localhost:2");
    launch.succeed("release v1 --keys r1 --out r2 --origin localhost:2");
    assert!(
        origin_keys(&launch, "r2") == origin_keys(&launch, "r1")[1..],
        "known issue: it has another origin's key"
    );
}

/// See journal/bugs/the-next-release-gives-an-added-origin-another-key.md.
#[test]
#[should_panic(expected = "known issue: it has a new key")]
fn an_origin_that_was_added_keeps_its_key_after_a_beta() {
    let launch = studio("localhost:1");
    launch.succeed("release v1 --out beta --base r1 --keys r1 --origin localhost:1");
    let amend = "amend r1/public/release.manifest --publisher-key r1/publisher.key";
    Process::spawn(launch.command(&format!("{amend} --add-origin localhost:2 --origins-down")))
        .end();
    launch.succeed("release v1 --keys beta --out r2 --origin localhost:1 localhost:2");
    assert!(
        origin_keys(&launch, "r2")[1] == key(&launch, "r1/origin-1.key"),
        "known issue: it has a new key"
    );
}

/// See journal/bugs/release-signs-with-a-rotten-key.md.
#[test]
#[should_panic(expected = "known issue: the key is used")]
fn a_key_that_the_manifest_beside_it_contradicts_signs_nothing() {
    let launch = studio("localhost:1");
    let mut text = launch.read("r1/admission.key");
    text[40] = if text[40] == b'0' { b'1' } else { b'0' };
    launch.write("r1/admission.key", text);
    let (code, _) =
        Process::spawn(launch.command("release v1 --keys r1 --out r2 --origin localhost:1")).end();
    assert!(code != Some(0), "known issue: the key is used");
}
