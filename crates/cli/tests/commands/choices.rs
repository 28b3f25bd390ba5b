//! A choice of parts is kept under its own release until that release commits.

use std::io::Write;

use crate::channels::{LIVE, origin, promote, promotion, update, withdraw};
use crate::harness::{Launch, Process};
use crate::later_runs::add;
use crate::orders::Steered;
use crate::update_faults::{can_run, under, wrapped};

fn serve(launch: &Launch) -> Process {
    origin(launch, "r2/public", "--also r1/public --state origin")
}

/// The game has these parts of the first release, and the second is live.
fn installed(parts: &str) -> Launch {
    let launch = Launch::new(300_000, "");
    add(&launch, 1, "--part en=en --part hd=hd");
    add(&launch, 2, "--keys r1 --from v1");
    promote(&launch, 1, "");
    let _origin = serve(&launch);
    update(&launch, LIVE, &format!("--parts {parts}")).expect_success();
    promote(&launch, 2, "");
    launch
}

/// No origin is up, so the run cannot have changed the game.
fn interrupt(launch: &Launch, options: &str, order: &str) {
    let line = format!("update {LIVE} --install game --listen 127.0.0.1:0 --json --commands");
    let mut run = Steered::run(launch, &format!("{line} {options}"));
    assert_eq!(run.order(order, "").end().0, Some(9));
}

fn has_hd_after_a_plain_update(launch: &Launch) -> bool {
    let _origin = serve(launch);
    update(launch, LIVE, "").expect_success();
    launch.has("game/hd")
}

#[test]
fn a_rollback_keeps_a_part_that_only_a_fetch_left_out() {
    let launch = installed("en,hd");
    let origin = serve(&launch);
    update(&launch, LIVE, "--fetch-only --parts en").expect_success();
    drop(origin);
    assert_eq!(update(&launch, LIVE, "--ask-for 1s").end().0, Some(13));
    promote(&launch, 1, "");
    assert!(has_hd_after_a_plain_update(&launch));
}

#[test]
fn a_cancelled_fetch_leaves_the_parts_of_a_stopped_update_of_its_release() {
    let launch = installed("en");
    interrupt(&launch, "--parts en,hd", "stop");
    interrupt(&launch, "--fetch-only", "cancel");
    assert!(has_hd_after_a_plain_update(&launch));
}

#[test]
fn so_does_one_that_is_cancelled_before_its_channel_has_come() {
    for (options, has_hd) in [("--fetch-only", true), ("", false)] {
        let launch = installed("en");
        let origin = serve(&launch);
        // What this keeps must not cut the cancel short.
        update(&launch, LIVE, "--fetch-only").expect_success();
        drop(origin);
        interrupt(&launch, "--parts en,hd", "stop");
        let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let line = format!("update https://{}/next.channel", mute.local_addr().unwrap());
        let mut run =
            Steered::spawn(&launch, &format!("{line} --install game --json --commands {options}"));
        assert_eq!(run.order("cancel", "").end().0, Some(9));
        assert_eq!(has_hd_after_a_plain_update(&launch), has_hd);
    }
}

#[test]
fn the_parts_of_a_stopped_update_end_with_its_withdrawn_release() {
    let launch = installed("en,hd");
    interrupt(&launch, "--parts en", "stop");
    withdraw(&launch, 2);
    assert_eq!(update(&launch, LIVE, "").end().0, Some(11));
    promote(&launch, 1, "");
    let _origin = origin(&launch, "r1/public", "--state other");
    update(&launch, LIVE, "").expect_success();
    assert!(launch.has("game/hd"));
}

/// Makes a hotfix of the first release live, and serves all three.
fn hotfix(launch: &Launch) -> Process {
    add(launch, 3, "--keys r1 --from v1");
    promote(launch, 3, "");
    origin(launch, "r3/public", "--also r2/public --also r1/public --state origin")
}

#[test]
fn a_hotfix_after_a_rollback_keeps_a_part_that_a_fetch_left_out() {
    let launch = installed("en,hd");
    let origin = serve(&launch);
    update(&launch, LIVE, "--fetch-only --parts en").expect_success();
    drop(origin);
    let _origin = hotfix(&launch);
    update(&launch, LIVE, "").expect_success();
    assert!(launch.has("game/hd"));
}

#[track_caller]
fn assert_a_hotfix_keeps_the_fetch_by(launch: &Launch, channel: &str) {
    let _origin = hotfix(launch);
    update(launch, LIVE, "").expect_success();
    assert_eq!(
        update(launch, channel, "--fetch-only --allow-older").expect("planned")["download_bytes"],
        0
    );
}

#[test]
fn a_channel_in_another_folder_leaves_a_fetch_alone() {
    let launch = installed("en,hd");
    std::fs::create_dir(launch.path("beta")).unwrap();
    let origin = serve(&launch);
    launch.succeed(&promotion(2, "beta/beta.channel"));
    update(&launch, "beta/beta.channel", "--fetch-only --allow-older").expect_success();
    drop(origin);
    assert_a_hotfix_keeps_the_fetch_by(&launch, "beta/beta.channel");
}

#[test]
fn a_preload_that_was_fetched_again_after_its_unlock_outlasts_a_hotfix() {
    let launch = Launch::new(300_000, "");
    add(&launch, 1, "");
    add(&launch, 2, "--keys r1 --from v1 --sealed");
    launch.succeed(&promotion(2, "next.channel"));
    let origin = serve(&launch);
    update(&launch, "next.channel", "--fetch-only").expect_success();
    promote(&launch, 2, "");
    launch.succeed(&format!("unlock {LIVE} --key r2/unlock.key --publisher-key r1/publisher.key"));
    update(&launch, LIVE, "--fetch-only").expect_success();
    drop(origin);
    assert_a_hotfix_keeps_the_fetch_by(&launch, "next.channel");
}

/// Whether a finished fetch is still there after a fetch of its fix has ended by this order.
fn outlasts_a_fetch_of_its_fix(order: &str) -> bool {
    let launch = installed("en,hd");
    let first = serve(&launch);
    update(&launch, LIVE, "--fetch-only").expect_success();
    drop(first);
    launch.copy("v2", "v3");
    launch.write("v3/fix", "fix");
    crate::updates::release(&launch, "v3", "--open --out r3 --number 3 --keys r2 --base r2/public");
    promote(&launch, 3, "");
    interrupt(&launch, "--fetch-only", order);
    update(&launch, LIVE, "--fetch-only").expect("planned")["download_bytes"].as_u64() < Some(100)
}

#[test]
fn a_stopped_fetch_of_a_fix_keeps_the_earlier_fetch() {
    assert!(outlasts_a_fetch_of_its_fix("stop"));
}

#[test]
fn a_cancelled_fetch_of_a_fix_keeps_the_earlier_fetch() {
    assert!(outlasts_a_fetch_of_its_fix("cancel"));
}

#[test]
fn an_earlier_fetch_makes_way_at_once_if_both_would_pass_the_limit() {
    let launch = installed("en,hd");
    launch.copy("v2", "v3");
    launch.write("v3/large", &launch.bytes[200_000..]);
    crate::updates::release(&launch, "v3", "--open --out r3 --number 3 --keys r2 --base r2/public");
    promote(&launch, 3, "");
    let served = origin(&launch, "r3/public", "--also r2/public --also r1/public --state origin");
    update(&launch, LIVE, "--fetch-only").expect_success();
    drop(served);
    add(&launch, 4, "--keys r1 --from v1");
    promote(&launch, 4, "--drop large");
    interrupt(&launch, "--fetch-only --max-disk 90000", "stop");
    let held = crate::folders::tree(&launch.path("game/.patchswarm/download"));
    assert!(held.into_iter().filter_map(|it| it.1).map(|it| it.0.len()).sum::<usize>() < 90_000);
}

#[test]
fn a_fetch_that_is_cancelled_before_its_plan_keeps_the_earlier_one() {
    if !can_run("strace true") {
        return;
    }
    let launch = installed("en");
    let origin = serve(&launch);
    update(&launch, LIVE, "--fetch-only").expect_success();
    drop(origin);
    let data = launch.path("game/data").canonicalize().unwrap();
    let slow = format!("strace -f -o trace -P {} -e inject=read:delay_enter=600s", data.display());
    let line = format!(
        "update {LIVE} --install game --json --commands --fetch-only --parts en,hd --listen 127.0.0.1:0"
    );
    let (input, mut orders) = std::io::pipe().unwrap();
    let mut command = wrapped(&Vec::from_iter(slow.split(' ')), &launch.command(&line));
    command.stdin(input);
    let mut run = Process::spawn(command);
    run.expect("phase");
    writeln!(orders, r#"{{"command":"cancel"}}"#).unwrap();
    run.expect("accepted");
    // That ends only strace, and so the wait.
    assert!(run.kill().expect("error")["message"].as_str().unwrap().contains("is kept"));
    run.end();
    assert_eq!(run.count("planned"), 0);
    assert_eq!(update(&launch, LIVE, "--fetch-only").expect("planned")["download_bytes"], 0);
}

#[test]
fn status_names_the_parts_that_a_mix_will_have_once_it_is_finished() {
    // By then it has only taken a file out, or has put one in too.
    ["en", "game"].into_iter().filter(|_| can_run("strace true")).for_each(assert_status_agrees_at);
}

fn assert_status_agrees_at(file: &str) {
    let launch = installed("en,hd");
    let _origin = serve(&launch);
    update(&launch, LIVE, "--fetch-only --parts en").expect_success();
    let fault =
        format!("strace -f -o trace -P {file} -e renameat2 -e inject=renameat2:signal=KILL");
    let line = launch.command(&format!("update {LIVE} --install game --listen 127.0.0.1:0"));
    under(&Vec::from_iter(fault.split(' ')), &line).end();
    launch.fail("installed --install game", 5, "half updated");
    promote(&launch, 1, "");
    let status = launch.succeed(&format!("status {LIVE} --install game --json"));
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    update(&launch, LIVE, "").expect_success();
    assert_eq!(status["parts"][1]["chosen"], launch.has("game/hd"));
}

#[test]
fn a_preload_by_another_channel_has_a_part_that_is_still_being_added() {
    let launch = installed("en");
    promote(&launch, 1, "");
    interrupt(&launch, "--parts en,hd", "stop");
    add(&launch, 3, "--keys r1 --from v1 --sealed");
    launch.succeed(&promotion(3, "next.channel"));
    let cost =
        |parts| launch.succeed(&format!("status next.channel --install game --json {parts}"));
    assert!(cost("") == cost("--parts en,hd") && cost("") != cost("--parts en"));
}
