//! `amend` refuses what would harm a launch, before it signs or writes anything.

use crate::harness::{Launch, MIB};
use crate::statements::{AS_PUBLISHER, STATEMENT};
use crate::updates::{self, MANIFEST};

#[test]
fn a_mistyped_address_is_never_signed() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    for typo in ["--add-origin ::1:7400", "--move-origin 0=10.0.0.256:7400"] {
        launch.fail(&format!("amend {AS_PUBLISHER} {typo}"), 2, "not an origin's address");
    }
    assert!(!launch.has(STATEMENT) && !launch.has("pub/origin-1.key"));
    launch.fail("publish patch --origin 10.0.0.256:7400 --out other", 2, "not an origin's address");
}

#[test]
fn an_origin_whose_name_makes_no_url_stops_nobody_and_can_be_put_right() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    launch.succeed(&format!("amend {AS_PUBLISHER} --add-origin xn--a.localhost:1"));
    launch.get("out", "").expect_success();
    launch.succeed(&format!("amend {AS_PUBLISHER} --move-origin 1=localhost:1"));
}

#[test]
fn nothing_is_built_on_a_list_that_nobody_has_confirmed_unless_that_is_asked_for() {
    let launch = Launch::new(MIB, "--open");
    let line = format!("amend {AS_PUBLISHER} --add-origin localhost:1");
    launch.fail(&line, 7, "--origins-down");
    assert!(!launch.has(STATEMENT) && !launch.has("pub/origin-1.key"));
    launch.fail(&format!("{line} --origins-down"), 7, "has not heard yet");
    assert!(launch.has(STATEMENT) && launch.has("pub/origin-1.key"));
}

#[test]
fn a_releases_mirror_is_named_by_its_public_folder() {
    let launch = updates::released("--open --mirror http://localhost:1/old");
    let mut origin = updates::origin(&launch, "");
    let mirrors = "--remove-mirror http://localhost:1/old --add-mirror http://localhost:1/new";
    launch.succeed(&format!("amend {MANIFEST} --publisher-key pub2/publisher.key {mirrors}"));
    let expected = serde_json::json!(["http://localhost:1/new/release.payloads"]);
    assert_eq!(origin.expect("amended")["mirrors"], expected);
}
