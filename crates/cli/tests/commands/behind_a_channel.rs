//! Players whose channel, ticket or key is behind the studio's.

use serde_json::{Value, json};

use crate::channels::{
    LIVE, assert_gives, forge, mirrored_studio, pin, promote, promotion, studio, update,
};
use crate::following::{expect, id, origin};
use crate::harness::{Launch, Process};
use crate::updates::assert_holds;

const WWW: &str = "www/live.channel";
const CACHE: &str = "cache/live.channel";

/// A cache keeps the first channel that it has been asked for, and fetches any file that it lacks.
fn promote_behind_the_cache(launch: &Launch, number: u8) {
    launch.succeed(&format!("{} --copy", promotion(number, WWW)));
    let kept = launch.has(CACHE).then(|| launch.read(CACHE));
    let release = format!("releases/{}", &id(launch, number)[..16]);
    std::fs::create_dir_all(launch.path(&format!("cache/{release}"))).unwrap();
    launch.copy(
        &format!("www/{release}/release.manifest"),
        &format!("cache/{release}/release.manifest"),
    );
    launch.write(CACHE, kept.unwrap_or_else(|| launch.read(WWW)));
}

#[test]
fn the_live_releases_ticket_is_enough_behind_a_stale_cache() {
    let launch = studio("");
    (1..=2).for_each(|it| promote_behind_the_cache(&launch, it));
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
    let before = promote(&launch, 2, "");
    launch.succeed("identity --state next");
    let keys = "--publisher-key next/identity.key --previous-key r1/publisher.key";
    launch.succeed(&format!("promote r1/public/release.manifest --channel {LIVE} {keys}"));
    assert_gives(&launch, LIVE, "v1");
    launch.succeed(&format!("verify r1/public/release.manifest --install game {}", pin(&launch)));
    forge(&launch, &before, 2, None);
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
        promote_behind_the_cache(&launch, 1);
        let mut origin = origin(&launch, "www/live.channel", "");
        let options = if has_fetched { "--fetch-only" } else { "" };
        update(&launch, "cache/live.channel", options).expect_success();
        promote_behind_the_cache(&launch, 2);
        expect(&mut origin, "progress", &launch, 2);
        let mut fetch = update(&launch, "cache/live.channel", "--fetch-only");
        assert_eq!(fetch.expect("fetched")["version"], "v2");
        fetch.expect_success();
        assert_gives(&launch, "cache/live.channel", "v2");
        assert_gives(&launch, "cache/live.channel", "v2");
    }
}

#[test]
fn a_stale_copy_is_passed_over_once_the_live_release_has_been_fetched_past_it() {
    let launch = studio("--open");
    promote_behind_the_cache(&launch, 1);
    promote_behind_the_cache(&launch, 2);
    let mut origin = origin(&launch, WWW, "");
    (1..=2).for_each(|it| expect(&mut origin, "progress", &launch, it));
    update(&launch, CACHE, "--fetch-only").expect_success();
    assert_gives(&launch, CACHE, "v2");
}

#[test]
fn a_stale_copy_that_cannot_say_where_the_live_release_lies_installs_nothing() {
    let launch = studio("--open");
    launch.succeed(&promotion(1, WWW));
    launch.copy("www", "cache");
    launch.succeed(&promotion(2, WWW));
    let mut origin = origin(&launch, WWW, "");
    (1..=2).for_each(|it| expect(&mut origin, "progress", &launch, it));
    for _ in 0..2 {
        update(&launch, CACHE, "--ask-for 1s").expect_failure(3, "a cache may be behind");
    }
    launch.fail(&format!("status {CACHE} --install game"), 3, "a cache may be behind");
    assert!(!launch.has("game/version"));
}

#[test]
fn status_behind_a_stale_cache_tells_of_the_live_release_and_of_a_withdrawal() {
    let launch = studio("--open");
    promote_behind_the_cache(&launch, 1);
    let mut origin = origin(&launch, WWW, "");
    assert_gives(&launch, CACHE, "v1");
    let status = || {
        let said = launch.succeed(&format!("status {CACHE} --install game --json"));
        let it: Value = serde_json::from_str(&said).unwrap();
        json!([it["latest"]["version"], it["up_to_date"], it["withdrawn"], it["confirmed"]])
    };
    assert_eq!(status(), json!(["v1", true, null, true]));
    promote_behind_the_cache(&launch, 2);
    expect(&mut origin, "progress", &launch, 2);
    assert_eq!(status(), json!(["v2", false, null, true]));
    launch.succeed(&format!("{} --copy", promotion(1, WWW)));
    launch.succeed(&format!(
        "withdraw {WWW} --publisher-key r1/publisher.key --reason crashes --release v1"
    ));
    assert_eq!(status(), json!(["v1", false, "crashes", false]));
}

#[test]
fn status_says_so_if_no_origin_has_confirmed_its_answer() {
    let (launch, _) = mirrored_studio();
    promote(&launch, 1, "");
    assert_gives(&launch, LIVE, "v1");
    let line = format!("status {LIVE} --install game");
    let status: Value = serde_json::from_str(&launch.succeed(&format!("{line} --json"))).unwrap();
    assert_eq!((&status["up_to_date"], &status["confirmed"]), (&json!(true), &json!(false)));
    assert!(launch.succeed(&line).contains("no server has confirmed"));
}

/// A second studio machine knows nothing of the first one's promotions, and its site and its origin take over.
#[test]
fn an_install_crosses_to_a_forked_ledger_only_once_an_origin_confirms_that() {
    let (launch, other) = (studio("--open"), Launch::new(1, ""));
    for name in ["r1/public", "r1/publisher.key", "r1/origin-0.key"] {
        launch.copy(name, other.path(name).to_str().unwrap());
    }
    launch.succeed(&format!("{} --copy", promotion(2, WWW)));
    other.succeed(&format!("{} --copy", promotion(1, WWW)));
    let first = origin(&launch, WWW, "");
    assert_gives(&launch, WWW, "v2");
    drop(first);

    other.copy("www", launch.path("forked").to_str().unwrap());
    let forked = "forked/live.channel";
    update(&launch, forked, "--unconfirmed --ask-for 1s").end();
    assert_holds(&launch, "game", "v2");
    let line =
        format!("origin --follow {WWW} --store store --key r1/origin-0.key --no-http --json");
    let listen = format!("--listen 127.0.0.1:{} {}", launch.port, pin(&launch));
    let mut second = Process::spawn(other.command(&format!("{line} {listen}")));
    expect(&mut second, "progress", &launch, 1);
    (0..2).for_each(|_| assert_gives(&launch, forked, "v1"));
    update(&launch, WWW, "--ask-for 1s").expect_failure(3, "a cache may be behind");
    assert_holds(&launch, "game", "v1");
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

/// The studio has lost the withdrawal, and only the install has it, as an earlier program kept it.
#[test]
fn a_withdrawal_that_an_install_kept_before_ledgers_outlasts_a_handover() {
    let (launch, _) = mirrored_studio();
    promote(&launch, 1, "");
    assert_gives(&launch, LIVE, "v1");
    let withdrawal = crate::withdrawals::withdrawal_of(
        &launch,
        "r2/public/release.manifest",
        "r1/publisher.key",
    );
    launch.write(&format!("game/.patchswarm/state/{}.statement", id(&launch, 2)), withdrawal);
    launch.succeed("identity --state next");
    let line = promotion(2, LIVE).replace("r1/publisher", "next/identity");
    launch.succeed(&format!("{line} --previous-key r1/publisher.key"));
    update(&launch, LIVE, "").expect_failure(11, "crashes");
    assert_holds(&launch, "game", "v1");
}
