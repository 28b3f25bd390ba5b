//! The next release has the keys that the studio's servers run with.

use patchswarm_runtime::files;
use patchswarm_trust::PeerId;

use crate::harness::{Launch, Process};
use crate::release_guards::build;

pub(crate) fn studio(origins: &str) -> Launch {
    let launch = Launch::new(0, "");
    build(&launch, "v1", &["game", "a.pak"]);
    launch.succeed(&format!("release v1 --out r1 --origin {origins}"));
    launch
}

/// As the manifest lists them, which must be as their files are numbered.
pub(crate) fn origin_keys(launch: &Launch, out: &str) -> Vec<PeerId> {
    let manifest = files::read_manifest(&launch.path(out).join("public/release.manifest")).unwrap();
    let keys = Vec::from_iter(manifest.terms().origins.iter().map(|it| it.key));
    for (index, listed) in keys.iter().enumerate() {
        assert_eq!(key(launch, &format!("{out}/origin-{index}.key")), *listed);
    }
    keys
}

pub(crate) fn key(launch: &Launch, file: &str) -> PeerId {
    files::read_key(&launch.path(file)).unwrap().id()
}

/// Nobody hears of it, but its files are written.
fn add_origin(launch: &Launch, given: &str, keys: &str) {
    let line = format!("amend {given} --publisher-key {keys}/publisher.key --origins-down");
    launch.fail(&format!("{line} --add-origin localhost:2"), 7, "no peer");
}

/// `r2` has such a key from `r1`, as an earlier program left it, and `new` has another publisher's key.
/// Also returns the line for the next release.
pub(crate) fn with_an_unmarked_derived_key() -> (Launch, String) {
    let launch = studio("localhost:1");
    add_origin(&launch, "r1/public/release.manifest", "r1");
    let release = "release v1 --origin localhost:1 localhost:2";
    launch.succeed(&format!("{release} --keys r1 --out r2"));
    launch.write(
        "r2/origin-1.key",
        files::read_key(&launch.path("r2/origin-1.key")).unwrap().to_text(),
    );
    launch.succeed("identity --state new");
    (launch, format!("{release} --keys r2 --out r3"))
}

#[test]
fn a_derived_key_that_an_earlier_program_carried_on_is_refused_under_a_new_publisher() {
    let (launch, next) = with_an_unmarked_derived_key();
    launch.fail(&format!("{next} --publisher-key new/identity.key"), 2, "--new-origin-key 1");
    launch.succeed(&next);
}

#[test]
fn an_address_keeps_its_key_wherever_it_stands_in_the_list() {
    let launch = studio("localhost:1 localhost:2");
    let old = origin_keys(&launch, "r1");
    let next = |out: &str, origins: &str| {
        launch.succeed(&format!("release v1 --keys r1 --out {out} --origin {origins}"));
        origin_keys(&launch, out)
    };
    assert_eq!(next("retired", "localhost:2"), [old[1]]);
    assert_eq!(next("moved", "localhost:3 localhost:2"), old);
    assert_eq!(next("swapped", "localhost:2 localhost:1"), old);
    let grown = next("grown", "localhost:3 localhost:1 localhost:2");
    assert!(grown[..2] == old && !old.contains(&grown[2]));
    let manifest = files::read_manifest(&launch.path("grown/public/release.manifest")).unwrap();
    let addresses = manifest.terms().origins.iter().map(|it| &it.address);
    assert!(addresses.eq(["localhost:1", "localhost:2", "localhost:3"]));
}

#[test]
fn an_origin_that_was_added_keeps_its_key_after_a_beta() {
    let launch = studio("localhost:1");
    launch.succeed("release v1 --out beta --base r1 --keys r1 --origin localhost:1");
    add_origin(&launch, "r1/public/release.manifest", "r1");
    launch.succeed("release v1 --keys beta --out r2 --origin localhost:1 localhost:2");
    assert_eq!(origin_keys(&launch, "r2")[1], key(&launch, "r1/origin-1.key"));
}

#[test]
fn and_though_the_publishers_key_lay_apart() {
    let launch = studio("localhost:1");
    std::fs::create_dir(launch.path("vault")).unwrap();
    launch.copy("r1/publisher.key", "vault/publisher.key");
    launch.succeed(&crate::promotions::promotion(1));
    add_origin(&launch, crate::promotions::LIVE, "vault");
    launch.succeed("release v1 --keys r1 --out r2 --origin localhost:1 localhost:2");
    assert_eq!(origin_keys(&launch, "r2")[1], key(&launch, "vault/origin-1.key"));
}

/// Of a key as earlier programs wrote it, with no check.
fn rot(launch: &Launch, file: &str) {
    launch.write(file, files::read_key(&launch.path(file)).unwrap().to_text());
    change_a_digit(launch, file);
}

fn change_a_digit(launch: &Launch, file: &str) {
    let mut text = launch.read(file);
    text[40] = if text[40] == b'0' { b'1' } else { b'0' };
    launch.write(file, text);
}

#[test]
fn a_key_that_the_manifest_beside_it_contradicts_signs_nothing() {
    let launch = studio("localhost:1");
    launch.copy("r1", "job");
    std::fs::remove_dir_all(launch.path("job/public")).unwrap();
    for (file, options) in [
        ("r1/admission.key", "--keys r1"),
        ("r1/origin-0.key", "--keys r1"),
        ("r1/publisher.key", "--keys r1"),
        ("r1/publisher.key", "--publisher-key r1/publisher.key"),
        ("job/admission.key", "--keys job --base r1"),
        ("job/origin-0.key", "--keys job --base r1"),
    ] {
        let sound = launch.read(file);
        rot(&launch, file);
        launch.fail(&format!("release v1 {options} --out r2 --origin localhost:1"), 4, file);
        assert!(!launch.has("r2"));
        launch.write(file, sound);
    }
}

#[test]
fn a_rotten_key_signs_nothing_though_no_manifest_lies_near() {
    for file in ["r1/admission.key", "r1/origin-0.key", "r1/publisher.key"] {
        let launch = studio("localhost:1");
        std::fs::remove_dir_all(launch.path("r1/public")).unwrap();
        change_a_digit(&launch, file);
        launch.fail("release v1 --keys r1 --out r2 --origin localhost:1 --keep a.pak", 4, file);
    }
}

/// See journal/bugs/release-signs-with-a-rotten-key.md.
#[test]
#[should_panic(expected = "known issue: the key is used")]
fn nor_does_one_that_an_earlier_program_has_written() {
    let launch = studio("localhost:1");
    std::fs::remove_dir_all(launch.path("r1/public")).unwrap();
    rot(&launch, "r1/admission.key");
    let line = "release v1 --keys r1 --out r2 --origin localhost:1 --keep a.pak";
    assert!(
        Process::spawn(launch.command(line)).end().0 != Some(0),
        "known issue: the key is used"
    );
}

#[test]
fn an_added_origin_has_no_part_in_the_same_build_released_again_without_it() {
    let launch = studio("localhost:1");
    add_origin(&launch, "r1/public/release.manifest", "r1");
    launch.succeed("release v1 --keys r1 --out r2 --origin localhost:1");
    let again = files::read_manifest(&launch.path("r2/public/release.manifest")).unwrap();
    assert_eq!(again.origin_index(&key(&launch, "r1/origin-1.key")), None);
}
