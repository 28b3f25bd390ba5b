//! What a new publisher's key ends.

use std::fs;

use patchswarm_runtime::files::read_key;
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{ChangeId, ChannelState, Draft, PatchId, Statement};

use crate::channels::{add_release, assert_gives, pin, update};
use crate::following::{expect, id, origin};
use crate::harness::{Launch, Process};
use crate::promotions::{
    LIVE, RENEW, channel, channel_file, copy_of, follower, ledger, live, promotion, releases,
    renewers,
};
use crate::release_keys::key;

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
fn forge(launch: &Launch, key: &str, change: impl FnOnce(&mut ChannelState)) {
    let (mut file, mut state) = (channel_file(launch, LIVE), channel(launch, LIVE));
    let mut draft = Draft::after(&file.ledger, ChangeId(rand::random()));
    change(&mut state);
    draft.set_channel("live.channel", state);
    file.ledger = draft.sign(&read_key(&launch.path(key)).unwrap(), unix_ms()).unwrap();
    launch.write(LIVE, file.to_bytes().unwrap());
}

/// A machine that has the first key, the site as it is now, and the second release.
fn thief(launch: &Launch) -> Launch {
    let thief = Launch::new(1, "");
    ["r1", "r2", "www"].iter().for_each(|it| launch.copy(it, thief.path(it).to_str().unwrap()));
    thief
}

#[test]
fn a_handover_retires_the_renewal_key() {
    let launch = before_the_handover();
    launch.copy("new/identity.key", "r1/identity.key");
    launch.fail(&by_the_new_key(LIVE, PREVIOUS).replace("new/", "r1/"), 2, "--renewal-key");
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    let _origin = follower(&launch, 1);
    launch.fail(RENEW, 4, "cannot renew");
    launch.succeed(&RENEW.replace("r1/", "new/"));
}

#[test]
fn a_beta_that_goes_on_under_the_retired_key_does_not_end_the_confirmation_of_the_live_channel() {
    let launch = before_the_handover();
    launch.succeed(&promotion(1).replace(LIVE, BETA));
    let (thief, mut origin) = (thief(&launch), origin(&launch, &format!("{LIVE} {BETA}"), ""));
    expect(&mut origin, "started", &launch, 1);
    thief.succeed(&format!("{} --earlier 0 --same-channel", promotion(2).replace(LIVE, BETA)));
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    crate::channels::replace(&launch, BETA, &thief.read(BETA));
    // An origin reads its channels once a second.
    std::thread::sleep(std::time::Duration::from_secs(3));
    update(&launch, LIVE, "--ask-for 20s").expect_success();
}

#[test]
fn a_channel_of_the_retired_key_chooses_no_release_for_the_new_one() {
    let launch = before_the_handover();
    let thief = thief(&launch);
    thief.succeed(&promotion(2).replace(LIVE, BETA));
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    launch.fail(&promotion(2).replace(LIVE, BETA), 4, "handed over");
    let before = launch.read(LIVE);
    thief.copy("www", launch.path("www").to_str().unwrap());
    launch.write(LIVE, &before);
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
    launch.fail(&format!("{line} {PREVIOUS}"), 4, "cannot hand this game over");
    launch.fail(
        &by_the_new_key(LIVE, "--previous-key new/identity.key"),
        4,
        "cannot hand this game over",
    );
}

#[test]
fn one_handover_holds_for_every_channel_and_can_be_run_again() {
    let launch = before_the_handover();
    launch.succeed(&promotion(2).replace(LIVE, BETA));
    (0..2).for_each(|_| _ = launch.succeed(&by_the_new_key(LIVE, PREVIOUS)));
    assert_eq!(ledger(&launch, BETA).game().owner(), key(&launch, "new/identity.key"));
    launch.succeed(&format!("promote {BETA} --channel {BETA} {NEW_KEY} --handovers-from {LIVE}"));
    let mut origin = origin(&launch, BETA, "");
    expect(&mut origin, "started", &launch, 2);
    assert_gives(&launch, BETA, "v2");
}

#[test]
fn a_release_that_the_new_key_has_signed_first_can_bring_the_handover() {
    let launch = before_the_handover();
    add_release(&launch, 3, &format!("--open --keys r1 {NEW_KEY}"));
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS).replace("r1/public", "r3/public"));
    let _origin = follower(&launch, 3);
    assert_gives(&launch, LIVE, "v3");
}

#[test]
fn a_new_channel_takes_the_handovers_and_the_renewal_key_of_those_beside_it() {
    let launch = before_the_handover();
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    add_release(&launch, 3, &format!("--open --keys r1 {NEW_KEY}"));
    add_release(&launch, 4, "--open --keys r3");
    launch.succeed(&promotion(4).replace(LIVE, BETA).replace("r1/", "r4/"));
    assert_eq!(ledger(&launch, BETA).game().owners().count(), 2);
    assert_eq!(renewers(&launch, BETA), [key(&launch, "new/renewal.key")]);
}

#[test]
fn a_new_key_is_bound_by_no_lifetime_or_rank_that_the_old_one_has_signed() {
    let launch = before_the_handover();
    forge(&launch, "r1/publisher.key", |it| (it.highest_rank, it.valid_ms) = (u64::MAX, None));
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    let state = channel(&launch, LIVE);
    assert_eq!((state.highest_rank, state.valid_ms), (1, Some(7 * 86_400_000)));
}

#[test]
fn a_key_that_was_handed_one_game_names_no_release_of_another() {
    let launch = before_the_handover();
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    add_release(&launch, 3, &format!("--open --product another {NEW_KEY}"));
    let copy = copy_of(&launch, 3);
    fs::create_dir(launch.path(&copy).parent().unwrap()).unwrap();
    launch.copy("r3/public/release.manifest", &copy);
    forge(&launch, "new/identity.key", |it| {
        it.live = Some(id(&launch, 3).parse::<PatchId>().unwrap())
    });
    launch.fail(&format!("status {LIVE} --install game {}", pin(&launch)), 3, "another");
    update(&launch, LIVE, "").expect_failure(3, "another");
}

#[test]
fn a_handover_does_not_sign_the_release_that_a_thief_has_made_live() {
    for (thiefs, has_its_ledger) in [(9, true), (1, true), (9, false), (1, false)] {
        let launch = before_the_handover();
        launch.succeed(&promotion(2));
        let thief = thief(&launch);
        add_release(&thief, 9, "--open --keys r1 --force");
        thief.succeed(&format!("{} --same-channel", promotion(thiefs)));
        // With all that would bear the thief out in one of the studio's folders.
        ["www", "r1"].iter().for_each(|it| thief.copy(it, launch.path("www").to_str().unwrap()));
        if !has_its_ledger {
            crate::studio_notes::lose_the_ledger(&launch, "r1");
        }
        let handover = format!("promote {LIVE} --channel {LIVE} {NEW_KEY} {PREVIOUS}");
        launch.fail(&handover, 4, "give your own manifest");
        launch.succeed(&handover.replacen(
            LIVE,
            "r2/public/release.manifest --copy --earlier 0",
            1,
        ));
        assert_eq!(live(&launch, LIVE), id(&launch, 2));
    }
}

#[test]
fn a_retired_key_can_neither_withdraw_nor_amend_its_releases() {
    let launch = before_the_handover();
    let thief = thief(&launch);
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    let _origin = follower(&launch, 1);
    for command in ["withdraw", "amend --add-mirror http://localhost:1/"] {
        let (code, said) = Process::spawn(
            thief.command(&format!("{command} {LIVE} --publisher-key r1/publisher.key")),
        )
        .end();
        assert_eq!(code, Some(4), "{said}");
    }
    let (old, patch) =
        (read_key(&launch.path("r1/publisher.key")).unwrap(), id(&launch, 1).parse().unwrap());
    let withdrawal = Statement::withdrawal(patch, &old, "stolen").unwrap();
    launch.write(&format!("{}.statement", copy_of(&launch, 1)), Statement::to_file([&withdrawal]));
    launch.succeed(&by_the_new_key(LIVE, ""));
    assert_gives(&launch, LIVE, "v1");
}

#[test]
fn the_new_key_withdraws_a_release_of_the_old_one_without_that_key() {
    let launch = before_the_handover();
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    fs::remove_file(launch.path("r1/publisher.key")).unwrap();
    let mut origin = origin_of(&launch);
    launch.fail(&format!("withdraw {LIVE} {NEW_KEY}"), 2, "--release");
    launch.succeed(&format!("withdraw {LIVE} {NEW_KEY} --release v1"));
    origin.expect("withdrawn");
    launch.succeed(&format!("withdraw {} {NEW_KEY}", copy_of(&launch, 1)));
}

fn origin_of(launch: &Launch) -> Process {
    let pin = format!("--publisher {}", key(launch, "r2/publisher.key"));
    let line = format!(
        "origin --follow {LIVE} --store store --key r1/origin-0.key {pin} --no-http --json"
    );
    let mut origin =
        Process::spawn(launch.command(&format!("{line} --listen 127.0.0.1:{}", launch.port)));
    origin.expect("started");
    origin
}

#[test]
fn the_key_of_an_added_origin_does_not_follow_from_the_publishers_and_outlasts_a_handover() {
    let launch = before_the_handover();
    let _origin = follower(&launch, 1);
    launch.succeed(&format!(
        "amend {LIVE} --publisher-key r1/publisher.key --add-origin localhost:1"
    ));
    let manifest = patchswarm_runtime::load_manifest(&launch.path(LIVE), None).unwrap();
    assert!(
        manifest.spare_origin(&read_key(&launch.path("r1/publisher.key")).unwrap(), 1).is_none()
    );
    launch.succeed(&by_the_new_key(LIVE, PREVIOUS));
    add_release(&launch, 3, &format!("--open --keys r1 --origin localhost:1 {NEW_KEY}"));
    assert_eq!(key(&launch, "r3/origin-1.key"), key(&launch, "r1/origin-1.key"));
}
