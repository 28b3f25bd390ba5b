//! What the studio's commands still let through.

use patchswarm_runtime::files::read_key;
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{Channel, ChannelGrant};

use crate::channels::update;
use crate::following;
use crate::harness::{Launch, Process};
use crate::promotions::{LIVE, RENEW, channel, promotion, releases};

const NEW_KEY: &str = "--publisher-key new/identity.key";

fn succeeds(launch: &Launch, line: &str) -> bool {
    Process::spawn(launch.command(line)).end().0 == Some(0)
}

/// `www/live` names the second release, and `web/live` is the first one's manifest.
fn swapped_channel() -> Launch {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    // As an earlier program began it.
    let (first, key) =
        (channel(&launch, LIVE), read_key(&launch.path("r1/publisher.key")).unwrap());
    let grant = ChannelGrant { name: "live".into(), ..first.grant().clone() };
    let bare = Channel::sign(first.lineage().clone(), grant, &key, unix_ms()).unwrap();
    launch.write("www/live", bare.to_bytes());
    std::fs::remove_file(launch.path(LIVE)).unwrap();
    launch.succeed(&promotion(2).replace(LIVE, "www/live"));
    launch.copy("www", "web");
    launch.copy("r1/public/release.manifest", "web/live");
    launch
}

#[test]
fn an_existing_channel_with_no_suffix_cannot_be_swapped_for_an_old_manifest() {
    let launch = swapped_channel();
    let mut origin = following::origin(&launch, "www/live", "");
    following::expect(&mut origin, "started", &launch, 1);
    update(&launch, "web/live", "").expect_failure(3, "in the place of a channel");
    assert!(!launch.has("game/version"));
}

#[test]
#[should_panic(expected = "known issue: a manifest passes for a channel with no suffix")]
fn nor_can_it_if_no_origin_follows_it() {
    let launch = swapped_channel();
    let _origin = crate::channels::origin(&launch, "r1/public", "");
    update(&launch, "web/live", "").end();
    assert!(
        !launch.has("game/version"),
        "known issue: a manifest passes for a channel with no suffix"
    );
}

#[test]
#[should_panic(expected = "known issue: with nobody to ask, an old copy is renewed")]
fn a_channel_that_another_machine_has_promoted_since_is_not_renewed_while_nothing_answers() {
    let (launch, other) = (releases(2), Launch::new(1, ""));
    launch.succeed(&promotion(1));
    for folder in ["r1", "r2", "www"] {
        launch.copy(folder, other.path(folder).to_str().unwrap());
    }
    other.succeed(&format!("{} --same-channel", promotion(2)));
    assert!(!succeeds(&launch, RENEW), "known issue: with nobody to ask, an old copy is renewed");
}

#[test]
#[should_panic(expected = "known issue: a derived key with no trace outlives its source")]
fn a_derived_key_is_refused_though_the_release_to_which_it_was_added_is_gone() {
    let (launch, next) = crate::release_keys::with_an_unmarked_derived_key();
    std::fs::remove_dir_all(launch.path("r1")).unwrap();
    let is_carried_on = succeeds(&launch, &format!("{next} {NEW_KEY}"));
    assert!(!is_carried_on, "known issue: a derived key with no trace outlives its source");
}
