//! What the studio's commands still let through.

use patchswarm_runtime::files::read_key;
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{Channel, ChannelGrant};

use crate::channels::update;
use crate::following;
use crate::harness::{Launch, Process};
use crate::promotions::{LIVE, RENEW, channel, follower, promotion, releases};

const NEW_KEY: &str = "--publisher-key new/identity.key";

fn succeeds(launch: &Launch, line: &str) -> bool {
    Process::spawn(launch.command(line)).end().0 == Some(0)
}

#[test]
#[should_panic(expected = "known issue: a manifest passes for a channel with no suffix")]
fn an_existing_channel_with_no_suffix_cannot_be_swapped_for_an_old_manifest() {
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
    let mut origin = following::origin(&launch, "www/live", "");
    following::expect(&mut origin, "started", &launch, 1);
    launch.copy("www", "web");
    launch.copy("r1/public/release.manifest", "web/live");
    update(&launch, "web/live", "").end();
    let is_old = launch.has("game/version") && launch.read("game/version") == [1];
    assert!(!is_old, "known issue: a manifest passes for a channel with no suffix");
}

#[test]
#[should_panic(expected = "known issue: with no origin, an old copy is renewed")]
fn an_old_copy_of_a_channel_is_not_renewed_while_the_origins_are_down() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    launch.copy("www", "job");
    launch.succeed(&promotion(2));
    let is_renewed = succeeds(&launch, &RENEW.replace("www", "job"));
    assert!(!is_renewed, "known issue: with no origin, an old copy is renewed");
}

#[test]
#[should_panic(expected = "known issue: a handover signs whatever is live")]
fn a_handover_does_not_sign_the_release_that_a_thief_has_made_live() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    // The thief has the old key, and can write to the web folder.
    launch.succeed(&promotion(2));
    let thiefs = channel(&launch, LIVE).live().patch;
    launch.succeed("identity --state new");
    let line = format!("promote {LIVE} --channel {LIVE} {NEW_KEY} --previous-key r1/publisher.key");
    let is_signed = succeeds(&launch, &line) && channel(&launch, LIVE).live().patch == thiefs;
    assert!(!is_signed, "known issue: a handover signs whatever is live");
}

#[test]
#[should_panic(expected = "known issue: a derived key with no mark outlives its source")]
fn a_derived_key_that_an_earlier_program_carried_on_is_refused_under_a_new_publisher() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    launch.succeed("identity --state new");
    let _origin = follower(&launch, 1);
    launch.succeed(&format!(
        "amend {LIVE} --publisher-key r1/publisher.key --add-origin localhost:1"
    ));
    let key = |out: &str| read_key(&launch.path(&format!("{out}/origin-1.key"))).unwrap();
    let release = format!("release v2 --origin localhost:{} localhost:1", launch.port);
    launch.succeed(&format!("{release} --keys r1 --out r3"));
    // An earlier program wrote no mark.
    launch.write("r3/origin-1.key", key("r3").to_text());
    let is_carried_on = succeeds(&launch, &format!("{release} --keys r3 --out r4 {NEW_KEY}"))
        && key("r4").id() == key("r1").id();
    assert!(!is_carried_on, "known issue: a derived key with no mark outlives its source");
}
