//! A channel whose name has no suffix, and a renewal on a machine that has fallen behind.

use patchswarm_runtime::files::read_key;
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{ChangeId, Draft};

use crate::channels::update;
use crate::following;
use crate::harness::Launch;
use crate::promotions::{LIVE, RENEW, channel, channel_file, promotion, releases};

/// `www/live` names the second release, and `web/live` is the first one's manifest.
fn swapped_channel() -> Launch {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    // As if an earlier program had begun it.
    let mut file = channel_file(&launch, LIVE);
    let mut draft = Draft::after(&file.ledger, ChangeId(rand::random()));
    draft.set_channel("live", channel(&launch, LIVE));
    file.ledger =
        draft.sign(&read_key(&launch.path("r1/publisher.key")).unwrap(), unix_ms()).unwrap();
    launch.write("www/live", file.to_bytes().unwrap());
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
fn nor_can_it_if_no_origin_follows_it() {
    let launch = swapped_channel();
    let _origin = crate::channels::origin(&launch, "r1/public", "");
    update(&launch, "web/live", "").expect_failure(3, "in the place of a channel");
    assert!(!launch.has("game/version"));
}

#[test]
fn a_channel_that_another_machine_has_promoted_since_is_not_renewed_while_nothing_answers() {
    let (launch, other) = (releases(2), Launch::new(1, ""));
    launch.succeed(&promotion(1));
    for folder in ["r1", "r2", "www"] {
        launch.copy(folder, other.path(folder).to_str().unwrap());
    }
    other.succeed(&format!("{} --same-channel", promotion(2)));
    let before = launch.read(LIVE);
    assert!(launch.succeed(RENEW).contains("unchanged"));
    assert_eq!(launch.read(LIVE), before);
}
