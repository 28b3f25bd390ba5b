//! A choice of parts is kept under its own release until that release commits.

use crate::channels::{LIVE, origin, promote, update, withdraw};
use crate::harness::{Launch, Process};
use crate::later_runs::add;
use crate::orders::Steered;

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
