//! What an update that lingers does when its channel goes on.

use std::io::{PipeWriter, Write};

use serde_json::json;

use crate::harness::{MIB, Process};
use crate::switched_site::Studio;

/// An update that has saved the live release, and takes orders.
struct Launcher {
    update: Process,
    orders: PipeWriter,
}

impl Launcher {
    fn start(studio: &Studio, options: &str) -> Self {
        let (input, orders) = std::io::pipe().unwrap();
        let line = studio.line("update", &format!("--linger 1h --commands {options}"));
        let mut command = studio.game.command(&line);
        command.stdin(input);
        let mut update = Process::spawn(command);
        update.expect("saved");
        Self { update, orders }
    }

    fn order(&mut self, command: &str) {
        writeln!(self.orders, "{}", json!({ "command": command })).unwrap();
    }

    #[track_caller]
    fn expect(&mut self, event: &str, version: &str) {
        self.update.wait_until(|it| it["event"] == event && it["version"] == version).unwrap();
    }
}

#[test]
fn a_later_release_is_saved_only_once_the_whole_game_is_checked() {
    for options in ["", "--keep-current"] {
        let studio = Studio::on_a_cdn();
        studio.push("1");
        let mut launcher = Launcher::start(&studio, options);
        studio.game.launch.rot("game/pak");
        studio.push("2");
        if options.is_empty() {
            launcher.expect("fetched", "2");
            launcher.order("install");
        }
        launcher.expect("saved", "2");
        studio.assert_holds("2");
    }
}

#[test]
fn a_withdrawn_hotfix_frees_no_lock_and_hides_no_withdrawal_of_the_game() {
    let studio = Studio::on_a_cdn();
    studio.push("1");
    let mut launcher = Launcher::start(&studio, "");
    studio.push("2");
    launcher.expect("fetched", "2");
    studio.game.succeed("withdraw 2 --reason slow");
    // One of these reads ends the peer, and the later ones are those of the wait.
    studio.await_reads(4);
    studio.update("").expect_failure(6, "another patchswarm");
    studio.freeze_the_cdn();
    studio.game.succeed("withdraw 1 --reason crashes");
    launcher.update.expect("withdrawn");
    launcher.update.expect_failure(11, "crashes");
}

#[test]
fn a_release_that_does_not_fit_hides_no_later_one() {
    let studio = Studio::on_a_cdn();
    studio.push("1");
    let mut launcher = Launcher::start(&studio, "--max-disk 3MB");
    studio.add_a_file("2", 4 * MIB);
    studio.push("2");
    launcher.update.expect("superseded");
    studio.await_reads(2);
    studio.push_with("3", "--force");
    launcher.expect("fetched", "3");
    launcher.order("install");
    launcher.expect("saved", "3");
    studio.assert_holds("3");
}

#[test]
fn a_stale_cdn_keeps_no_release_from_an_update_that_lingers() {
    let studio = Studio::on_a_cdn();
    studio.push("1");
    let mut launcher = Launcher::start(&studio, "--keep-current");
    studio.freeze_the_cdn();
    studio.push("2");
    launcher.expect("saved", "2");
}

#[test]
fn an_update_that_keeps_current_waits_for_the_cdn_at_a_rollback() {
    let studio = Studio::with_an_origin();
    studio.push("1");
    let _origin = studio.origin();
    studio.push("2");
    let mut launcher = Launcher::start(&studio, "--keep-current");
    studio.cdn.refuse("", 404);
    studio.game.succeed("rollback live");
    assert_eq!(launcher.update.expect("unconfirmed")["reason"], "superseded");
    studio.cdn.mend();
    launcher.expect("saved", "1");
    studio.assert_holds("1");
}

#[test]
fn a_cancel_of_an_install_that_waits_keeps_the_hotfix_and_succeeds() {
    let studio = Studio::on_a_cdn();
    studio.push("1");
    let mut launcher = Launcher::start(&studio, "");
    studio.add_a_file("2", MIB);
    studio.push("2");
    launcher.expect("fetched", "2");
    studio.direct.refuse("", 503);
    launcher.order("install");
    launcher.update.expect("unconfirmed");
    launcher.order("cancel");
    launcher.update.expect_success();
    studio.direct.mend();
    studio.assert_holds("1");
    assert_eq!(studio.status()["download_bytes"], 0);
}

#[test]
fn a_deadline_that_was_met_sends_no_hotfix_to_the_cdn() {
    let studio = Studio::with_an_origin();
    studio.push("1");
    let _origin = studio.origin_with("--up-mbit 4");
    // A node tells of each reason once, so this one must have no download before the hotfix.
    studio.assert_gives("1", "");
    let mut launcher = Launcher::start(&studio, "--deadline 1s --keep-current");
    // The deadline has passed after so many of these.
    (0..3).for_each(|_| _ = launcher.update.expect("progress"));
    studio.add_a_file("2", 4 * MIB);
    studio.push("2");
    launcher.expect("saved", "2");
    assert!(!launcher.update.seen.iter().any(|it| it["reason"] == "behind"));
}

#[test]
fn a_hotfix_that_is_withdrawn_in_mid_download_is_not_fetched_from_the_cdn() {
    let studio = Studio::with_an_origin();
    studio.push("1");
    let mut origin = studio.origin_with("--up-mbit 4");
    let mut launcher = Launcher::start(&studio, "");
    studio.add_a_file("2", 16 * MIB);
    studio.push("2");
    let is_under_way = |it: &serde_json::Value| {
        it["total_bytes"].as_u64() > Some(8 * MIB as u64) && it["verified_bytes"].as_u64() > Some(0)
    };
    launcher.update.wait_until(is_under_way).unwrap();
    studio.game.succeed("withdraw 2 --reason slow");
    let requests = studio.cdn.requests_for("objects/");
    // The origin reports once a second, which outlasts a starved player's wait before it turns to the CDN.
    origin.expect("withdrawn");
    (0..12).for_each(|_| _ = origin.expect("progress"));
    // On a busy machine a few may have been on their way. The rest of the hotfix has about thirty.
    assert!(studio.cdn.requests_for("objects/") < requests + 8);
}
