//! `get` saves only what its channel names.

use crate::channels::{LIVE, let_eight_days_pass, origin, promote, studio};
use crate::following;
use crate::harness::{Launch, Process};

fn get(launch: &Launch, channel: &str, options: &str) -> Process {
    launch.start(&format!("get {channel} --output objects {options}"))
}

#[track_caller]
fn assert_saves_nothing(mut get: Process, advice: &str) {
    get.expect_failure(13, advice);
    assert_eq!(get.count("saved"), 0);
}

#[test]
fn an_expired_channel_is_refused_with_nobody_in_reach() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    launch.write("shift", [0; 16]);
    let_eight_days_pass(&launch);
    assert_saves_nothing(get(&launch, LIVE, "--clock-shift shift"), "has expired");

    let _origin = origin(&launch, "r1/public", "");
    get(&launch, LIVE, "--clock-shift shift --correct-clock").expect_success();
}

#[test]
fn so_is_one_that_expires_during_the_download() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    launch.write("shift", [0; 16]);
    let mut player = get(&launch, LIVE, "--clock-shift shift");
    player.expect("started");
    let_eight_days_pass(&launch);
    let _origin = origin(&launch, "r1/public", "--clock-shift shift");
    assert_saves_nothing(player, "has expired");
}

#[test]
fn a_promotion_ends_the_download_and_the_next_run_has_the_live_release() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let mut player = get(&launch, LIVE, "");
    player.expect("started");
    promote(&launch, 2, "--earlier 0");
    player.expect("superseded");
    assert_saves_nothing(player, &following::id(&launch, 2));

    let _origin = origin(&launch, "r2/public", "");
    let mut player = get(&launch, LIVE, "--linger 1h");
    player.expect("saved");
    promote(&launch, 3, "");
    player.expect("superseded");
    player.terminate().expect_success();
}

#[test]
fn a_stale_copy_saves_nothing_where_an_origin_knows_better() {
    let launch = studio("--open");
    launch.succeed(&crate::channels::promotion(1, "www/live.channel"));
    launch.copy("www", "cache");
    launch.succeed(&crate::channels::promotion(2, "www/live.channel"));
    let mut origin = following::origin(&launch, "www/live.channel", "");
    (1..=2).for_each(|number| following::expect(&mut origin, "progress", &launch, number));
    assert_saves_nothing(get(&launch, "cache/live.channel", ""), "has gone on");
    get(&launch, "www/live.channel", "").expect_success();
}

/// See journal/bugs/get-refuses-a-saved-output-under-an-expired-channel.md.
#[test]
#[should_panic(expected = "known issue: an expired channel fails a saved output")]
fn an_output_that_is_saved_stays_so_under_an_expired_channel() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let server = origin(&launch, "r1/public", "");
    get(&launch, LIVE, "").expect_success();
    drop(server);
    launch.write("shift", [0; 16]);
    let_eight_days_pass(&launch);
    let (code, _) = get(&launch, LIVE, "--clock-shift shift").end();
    assert_eq!(code, Some(0), "known issue: an expired channel fails a saved output");
}
