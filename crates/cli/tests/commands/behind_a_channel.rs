//! Players whose channel, ticket or key is behind the studio's.

use crate::channels::{
    LIVE, assert_gives, mirrored_studio, pin, promote, promotion, studio, update,
};
use crate::following::{expect, origin};
use crate::harness::Process;
use crate::updates::assert_holds;

#[test]
fn the_live_releases_ticket_is_enough_behind_a_stale_cache() {
    let launch = studio("");
    launch.succeed(&promotion(1, "www/live.channel"));
    launch.copy("www", "cache");
    launch.succeed(&promotion(2, "www/live.channel"));
    let mut origin = origin(&launch, "www/live.channel", "");
    expect(&mut origin, "started", &launch, 1);
    let player = launch.succeed("identity --state game/.patchswarm/state");
    let ticket =
        launch.succeed(&format!("ticket www/live.channel {player} --key r1/admission.key"));
    launch.write("ticket", ticket);
    update(&launch, "cache/live.channel", "--ticket ticket").expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn verify_refuses_a_key_that_the_install_knows_to_be_handed_over() {
    let (launch, _) = mirrored_studio();
    let thiefs = promote(&launch, 2, "");
    launch.succeed("identity --state next");
    let keys = "--publisher-key next/identity.key --previous-key r1/publisher.key";
    launch.succeed(&format!("promote r1/public/release.manifest --channel {LIVE} {keys}"));
    assert_gives(&launch, LIVE, "v1");
    launch.succeed(&format!("verify r1/public/release.manifest --install game {}", pin(&launch)));
    launch.write(LIVE, thiefs);
    launch.write("game/version", [2]);
    launch.fail(&format!("verify {LIVE} --install game {}", pin(&launch)), 3, "handed over");
}

#[test]
fn a_clock_that_is_to_be_corrected_ends_no_channel() {
    const A_MONTH_FAST: &str = "#include <time.h>
        #include <unistd.h>
        #include <sys/syscall.h>
        int clock_gettime(clockid_t clock, struct timespec *time) {
            int result = syscall(SYS_clock_gettime, clock, time);
            if (clock == CLOCK_REALTIME) time->tv_sec += 30 * 86400;
            return result;
        }";
    let launch = studio("--open");
    promote(&launch, 1, "");
    let mut origin = origin(&launch, LIVE, "");
    expect(&mut origin, "progress", &launch, 1);
    for (option, code) in [("", 13), ("--correct-clock", 0), ("--correct-clock", 0)] {
        for verb in ["status", "update"] {
            let mut command =
                launch.command(&format!("{verb} {LIVE} --install game --json {option}"));
            launch.preload(&mut command, A_MONTH_FAST);
            let (ended, said) = Process::spawn(command).end();
            assert_eq!(ended, Some(code), "{said}");
        }
    }
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_fetch_with_nothing_to_fetch_hears_of_the_live_release() {
    for has_fetched in [false, true] {
        let launch = studio("--open");
        launch.succeed(&promotion(1, "www/live.channel"));
        launch.copy("www", "cache");
        let mut origin = origin(&launch, "www/live.channel", "");
        let options = if has_fetched { "--fetch-only" } else { "" };
        update(&launch, "cache/live.channel", options).expect_success();
        launch.succeed(&promotion(2, "www/live.channel"));
        expect(&mut origin, "progress", &launch, 2);
        let mut fetch = update(&launch, "cache/live.channel", "--fetch-only");
        assert_eq!(fetch.expect("fetched")["version"], "v2");
        fetch.expect_success();
        assert_gives(&launch, "cache/live.channel", "v2");
        update(&launch, "cache/live.channel", "").expect_failure(3, "a cache may be behind");
    }
}

/// See journal/bugs/a-stale-channel-is-passed-over-and-not-refused.md.
#[test]
#[should_panic(expected = "known issue: the update goes on by the origin's copy")]
fn a_stale_copy_is_refused_though_the_live_release_has_been_fetched_past_it() {
    let launch = studio("--open");
    launch.succeed(&promotion(1, "www/live.channel"));
    launch.copy("www", "cache");
    launch.succeed(&promotion(2, "www/live.channel"));
    let mut origin = origin(&launch, "www/live.channel", "");
    (1..=2).for_each(|it| expect(&mut origin, "progress", &launch, it));
    update(&launch, "cache/live.channel", "--fetch-only").expect_success();
    let (code, _) = update(&launch, "cache/live.channel", "").end();
    assert_eq!(code, Some(3), "known issue: the update goes on by the origin's copy");
}

#[test]
fn status_and_verify_know_of_a_withdrawal_in_the_updates_state_folder() {
    let launch = studio("--open");
    launch.copy("r1/public", "web");
    let _origin = crate::channels::origin(&launch, "r1/public", "");
    let (manifest, state) = ("web/release.manifest", "--state launcher");
    update(&launch, manifest, state).expect_success();
    launch.succeed(
        "withdraw r1/public/release.manifest --publisher-key r1/publisher.key --reason crashes",
    );
    update(&launch, manifest, state).expect_failure(11, "crashes");
    for verb in ["status", "verify"] {
        let said = launch.succeed(&format!("{verb} {manifest} --install game --json {state}"));
        assert!(said.contains("crashes"), "{said}");
    }
}
