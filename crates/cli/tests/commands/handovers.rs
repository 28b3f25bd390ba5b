//! What a new publisher's key ends.

use patchswarm_runtime::files::{read_key, read_manifest};
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{Channel, ChannelGrant, Listed};

use crate::channels::{add_release, pin, update};
use crate::following::{expect, origin};
use crate::harness::{Launch, Process};
use crate::promotions::{LIVE, RENEW, channel, follower, promotion, releases};

const BETA: &str = "www/beta.channel";
const NEW_KEY: &str = "--publisher-key new/identity.key";
const PREVIOUS: &str = "--previous-key r1/publisher.key";

/// `r1` is live under the first key, and `new` has the next.
fn before_the_handover() -> Launch {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    launch.succeed("identity --state new");
    launch
}

fn by_the_new_key(channel: &str, options: &str) -> String {
    format!("promote r1/public/release.manifest --copy --channel {channel} {NEW_KEY} {options}")
}

/// Signs the live channel again, as no command would.
fn forge(launch: &Launch, key: &str, change: impl FnOnce(&mut ChannelGrant)) {
    let old = channel(launch, LIVE);
    let (mut grant, key) = (old.grant().clone(), read_key(&launch.path(key)).unwrap());
    change(&mut grant);
    launch.write(
        LIVE,
        Channel::sign(old.lineage().clone(), grant, &key, unix_ms()).unwrap().to_bytes(),
    );
}

#[test]
fn a_handover_retires_the_renewal_key() {
    let launch = before_the_handover();
    launch.copy("new/identity.key", "r1/identity.key");
    let before = launch.read(LIVE);
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    let _origin = follower(&launch, 1);
    launch.fail(RENEW, 4, "cannot renew");
    launch.succeed(&RENEW.replace("r1/", "new/"));
    launch.write(LIVE, before);
    crate::channels::forget_promotions(&launch);
    launch.fail(&by_the_new_key(LIVE, PREVIOUS).replace("new/", "r1/"), 2, "--renewal-key");
}

#[test]
fn a_beta_that_goes_on_under_the_retired_key_does_not_end_the_yes_for_the_live_channel() {
    let launch = releases(2);
    launch.succeed("identity --state new");
    launch.succeed(&promotion(1).replace(LIVE, BETA));
    let mut origin = origin(&launch, &format!("{LIVE} {BETA}"), "");
    expect(&mut origin, "started", &launch, 1);
    launch.succeed(&promotion(1));
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    launch.succeed(&format!("{} --earlier 0", promotion(2).replace(LIVE, BETA)));
    // A release's peer reads its channel once in a key interval.
    std::thread::sleep(std::time::Duration::from_secs(3));
    update(&launch, LIVE, "--ask-for 20s").expect_success();
}

#[test]
fn a_channel_of_the_retired_key_chooses_no_release_for_the_new_one() {
    let launch = before_the_handover();
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    launch.succeed(&promotion(2).replace(LIVE, BETA));
    let before = launch.read(LIVE);
    for options in ["", PREVIOUS] {
        launch.fail(
            &format!("promote {BETA} --channel {LIVE} {NEW_KEY} {options}"),
            4,
            "handed over",
        );
    }
    assert_eq!(launch.read(LIVE), before);
}

#[test]
fn a_previous_key_that_hands_nothing_over_is_refused() {
    let launch = before_the_handover();
    add_release(&launch, 3, &format!("--open --keys r1 {NEW_KEY}"));
    let line = format!("promote r3/public/release.manifest --channel beta.channel {NEW_KEY}");
    launch.succeed(&line);
    launch.fail(&format!("{line} {PREVIOUS}"), 4, "--handovers-from");

    let handover = by_the_new_key(LIVE, PREVIOUS);
    launch.succeed(&handover);
    launch.succeed(&handover);
    launch.fail(&by_the_new_key(LIVE, "--handovers-from beta.channel"), 2, "lacks a handover");
    launch.succeed(&format!("{line} --handovers-from {LIVE}"));
    assert_eq!(channel(&launch, "beta.channel").lineage(), channel(&launch, LIVE).lineage());
}

#[test]
fn a_new_channel_takes_the_handovers_and_the_renewal_key_of_those_beside_it() {
    let launch = before_the_handover();
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    add_release(&launch, 3, &format!("--open --keys r1 {NEW_KEY}"));
    add_release(&launch, 4, "--open --keys r3");
    launch.succeed(&promotion(4).replace(LIVE, BETA).replace("r1/", "r4/"));
    let [live, beta] = [LIVE, BETA].map(|it| channel(&launch, it));
    assert_eq!((beta.lineage(), beta.grant().renewer), (live.lineage(), live.grant().renewer));
}

#[test]
fn a_new_key_is_bound_by_no_serial_or_lifetime_that_the_old_one_has_signed() {
    let launch = before_the_handover();
    forge(&launch, "r1/publisher.key", |it| (it.serial, it.valid_ms) = (u64::MAX, 1 << 40));
    launch.fail(&promotion(2), 2, "serial cannot rise");
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    let grant = channel(&launch, LIVE).grant().clone();
    assert!(grant.serial <= unix_ms() && grant.valid_ms <= 366 * 86_400_000, "{grant:?}");
}

#[test]
fn a_key_that_was_handed_one_game_names_no_release_of_another() {
    let launch = before_the_handover();
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    add_release(&launch, 3, &format!("--open --product another {NEW_KEY}"));
    let patch = read_manifest(&launch.path("r3/public/release.manifest")).unwrap().id();
    let place = "../r3/public/release.manifest".into();
    forge(&launch, "new/identity.key", |it| {
        it.releases = vec![Listed { patch, place, is_served: true }]
    });
    launch.fail(&format!("status {LIVE} --install game {}", pin(&launch)), 3, "release of another");
    update(&launch, LIVE, "").expect_failure(3, "release of another");
}

#[test]
fn an_origins_key_that_the_old_key_can_work_out_goes_into_no_release_of_the_new() {
    let launch = before_the_handover();
    let _origin = follower(&launch, 1);
    launch.succeed(&format!(
        "amend {LIVE} --publisher-key r1/publisher.key --add-origin localhost:1"
    ));
    let key = |out: &str| read_key(&launch.path(&format!("{out}/origin-1.key"))).unwrap();
    let line = |keys: &str, options: &str| {
        format!("release v2 --origin localhost:{} localhost:1 --keys {keys} {options}", launch.port)
    };
    // As an earlier version wrote it.
    launch.write("r1/origin-1.key", key("r1").to_text());
    launch.succeed(&line("r1", "--out r3"));
    assert_eq!(key("r3").id(), key("r1").id());
    for keys in ["r1", "r3"] {
        let (code, said) =
            Process::spawn(launch.command(&line(keys, &format!("--out r4 {NEW_KEY}")))).end();
        assert!(code == Some(2) && said.contains("--new-origin-key"), "{said}");
    }
    launch.succeed(&line("r3", &format!("--out r4 {NEW_KEY} --new-origin-key 1")));
    assert_ne!(key("r4").id(), key("r1").id());
    assert_eq!(launch.read("r4/origin-0.key"), launch.read("r1/origin-0.key"));
    launch.succeed(&promotion(3));
    let replaced = channel(&launch, LIVE).live().patch;
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS).replace("r1/public/", "r4/public/"));
    assert!(!channel(&launch, LIVE).serves(replaced));
}
