//! An update and `status` go by the latest ledger that any source has, and by the install's own lot.

use std::fs;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::MIB;
use crate::switched_site::Studio;

/// Version 1 is live again, and the folder `game` has the withdrawn 2.
fn rolled_back(studio: &Studio, options: &dyn Fn() -> String) {
    studio.push("2");
    studio.assert_gives("2", &options());
    studio.game.succeed("rollback live");
}

fn way_back(studio: &Studio) -> String {
    let channel = studio.channel();
    format!("{:.16}", channel.named().find(|it| Some(*it) != channel.live).unwrap())
}

/// Writes a ticket for the folder `game`, and returns the option that gives it.
fn ticket(studio: &Studio, name: &str, options: &str) -> String {
    let key = studio.game.succeed("identity --state game/.patchswarm/state");
    let line = format!("ticket www/live.channel {key} --key keys/admission.key {options}");
    studio.game.launch.write(name, studio.game.succeed(&line));
    format!("--ticket {name}")
}

#[test]
fn a_cached_withdrawal_hides_no_fix() {
    for has_an_origin in [false, true] {
        let studio = if has_an_origin { Studio::with_an_origin() } else { Studio::on_a_cdn() };
        studio.push("1");
        let _origin = has_an_origin.then(|| studio.origin());
        studio.assert_gives("1", "");
        studio.game.succeed("withdraw 1 --reason crashes");
        studio.freeze_the_cdn();
        let status = || {
            let it = studio.status();
            json!([it["latest"]["version"], it["up_to_date"], it["withdrawn"]])
        };
        assert_eq!(status(), json!(["1", false, "crashes"]));
        studio.push("2");
        if has_an_origin {
            studio.direct.refuse("ledger", 404);
        }
        assert_eq!(status(), json!(["2", false, null]));
        studio.assert_gives("2", "");
    }
}

#[test]
fn status_of_a_withdrawn_game_waits_no_longer_for_a_silent_origin_than_any_status() {
    let studio = Studio::with_an_origin();
    studio.push("1");
    let mut origin = studio.origin();
    studio.assert_gives("1", "");
    studio.game.succeed("withdraw 1 --reason crashes");
    origin.signal(rustix::process::Signal::STOP);
    // An update's wait takes 5 s every time. A busy machine may hold up some runs of a shorter one.
    let is_sooner = (0..10).any(|_| {
        let since = Instant::now();
        assert_eq!(studio.status()["withdrawn"], "crashes");
        since.elapsed() < Duration::from_secs(5)
    });
    assert!(is_sooner);
}

#[test]
fn a_stale_channel_whose_release_is_gone_or_too_large_is_passed_over() {
    for is_gone in [false, true] {
        let studio = Studio::on_a_cdn();
        studio.add_a_file("1", 4 * MIB);
        studio.push("1");
        let first = format!("{:.16}", studio.channel().live.unwrap());
        studio.freeze_the_cdn();
        studio.push_with("2", "--force");
        if is_gone {
            studio.cdn.refuse(&format!("{first}/release.manifest"), 404);
        }
        studio.assert_gives("2", "--max-disk 3MB");
    }
}

#[test]
fn a_pre_load_behind_a_stale_cdn_hears_of_its_key_and_of_its_successor() {
    for version in ["2", "3"] {
        let studio = Studio::on_a_cdn();
        studio.push("1");
        studio.assert_gives("1", "");
        studio.push_with("2", "--sealed");
        studio.freeze_the_cdn();
        let mut update = studio.update("");
        update.expect("sealed");
        if version == "3" {
            studio.push_with("3", "--sealed");
        }
        studio.game.succeed(&format!("unlock {version}"));
        update.expect_success();
        studio.assert_holds(version);
    }
}

#[test]
fn a_way_back_that_cannot_be_loaded_gives_way_to_the_live_manifest() {
    let studio = Studio::on_a_cdn();
    studio.push("1");
    rolled_back(&studio, &String::new);
    studio.cdn.refuse(&way_back(&studio), 404);
    assert_eq!(studio.status()["latest"]["version"], "1");
    studio.assert_gives("1", "");
}

#[test]
fn a_way_back_that_no_origin_serves_gives_way_to_the_live_manifest() {
    let studio = Studio::with_an_origin();
    studio.push("1");
    let _origin = studio.origin();
    studio.push("2");
    studio.assert_gives("2", "");
    // The origin can then copy nothing new, but hears of the rollback from the studio.
    studio.direct.refuse("release", 404);
    studio.game.succeed("rollback live");
    studio.direct.refuse("ledger", 404);
    let mut update = studio.update("");
    assert_eq!(update.expect("release")["release"].as_str().unwrap()[..16], way_back(&studio));
    assert_eq!(update.expect("release")["release"], json!(studio.channel().live));
    update.expect_success();
    studio.assert_holds("1");
}

#[test]
fn a_ticket_for_the_live_release_admits_to_the_way_back() {
    let studio = Studio::with_tickets();
    studio.push("1");
    let _origin = studio.origin();
    let for_this_release = || ticket(&studio, "ticket", "--this-release");
    rolled_back(&studio, &for_this_release);
    studio.cdn.refuse("objects/", 404);
    let mut update = studio.update(&for_this_release());
    assert_eq!(update.expect("release")["release"].as_str().unwrap()[..16], way_back(&studio));
    update.expect_success();
    assert_eq!(update.count("turned_away"), 0);
    studio.assert_holds("1");
}

#[test]
fn a_channels_ticket_that_was_kept_for_one_release_admits_to_the_next() {
    let studio = Studio::with_tickets();
    studio.push("1");
    let _origin = studio.origin();
    let old = ticket(&studio, "old", "--this-release");
    studio.game.launch.copy("old", "watched");
    let mut update = studio.update("--ticket watched --linger 1h --keep-current");
    update.expect("saved");
    studio.push("2");
    update.expect("needs_ticket");
    ticket(&studio, "watched", "");
    update.expect("saved");
    update.terminate().expect_success();
    studio.push("3");
    studio.assert_gives("3", &old);
}

#[test]
fn a_copy_of_an_install_draws_its_own_lot_and_status_waits_for_that() {
    let studio = Studio::on_a_cdn();
    studio.push("1");
    studio.assert_gives("1", "");
    studio.push_with("2", "--percent 50");
    let launch = &studio.game.launch;
    let of = |command, copy: &str| {
        studio.line(command, "").replace("--install game", &format!("--install {copy}"))
    };
    let status = |copy: &str| {
        serde_json::from_str::<Value>(&studio.game.succeed(&of("status", copy))).unwrap()
    };
    let mut seen = std::collections::BTreeSet::new();
    // A fair draw gives one side 40 times in a row once in 500 billion runs.
    for copy in (0..40).map(|it| format!("copy-{it}")) {
        let mut copying = std::process::Command::new("cp");
        assert!(
            copying
                .arg("-a")
                .args([launch.path("game"), launch.path(&copy)])
                .status()
                .unwrap()
                .success()
        );
        assert_eq!(status(&copy)["up_to_date"], false);
        studio.game.succeed(&of("update", &copy));
        assert_eq!(status(&copy)["up_to_date"], true);
        if seen.insert(fs::read(launch.path(&copy).join("version")).unwrap()) && seen.len() == 2 {
            return;
        }
    }
    panic!("every copy is on one side");
}

#[test]
fn a_commit_that_has_changed_nothing_is_not_resumed_once_its_rollout_is_stopped() {
    const KILLED_ONCE_ITS_COMMIT_IS_NOTED: &str = r#"#include <signal.h>
        #include <string.h>
        #include <stdlib.h>
        int fsync(int file) {
            char found[4096] = "", link[64];
            sprintf(link, "/proc/self/fd/%d", file);
            readlink(link, found, sizeof found - 1);
            char *name = strrchr(found, '/');
            if (name && !strcmp(name, "/.patchswarm") && !system("./is-half-updated")) raise(SIGKILL);
            return syscall(SYS_fsync, file);
        }"#;
    let studio = Studio::on_a_cdn();
    studio.push("1");
    studio.assert_gives("1", "");
    studio.push_with("2", "--percent 50");
    let launch = &studio.game.launch;
    let cohort = format!("--cohort {}", crate::rollouts::account(&studio.game, true));
    let look = format!(
        "#!/bin/sh\nLD_PRELOAD= {} installed --install game --json 2>&1 | grep -q half_updated",
        crate::harness::BINARY
    );
    launch.write("is-half-updated", look);
    fs::set_permissions(
        launch.path("is-half-updated"),
        std::os::unix::fs::PermissionsExt::from_mode(0o755),
    )
    .unwrap();
    let mut command = studio.game.command(&studio.line("update", &cohort));
    launch.preload(&mut command, &format!("#include <stdio.h>\n{KILLED_ONCE_ITS_COMMIT_IS_NOTED}"));
    assert_eq!(crate::harness::Process::spawn(command).end().0, None);
    studio.assert_holds("1");

    studio.game.succeed("promote 2 --to live --percent 0");
    studio.cdn.refuse("", 404);
    assert_ne!(studio.update("--ask-for 1s").end().0, Some(0));
    studio.assert_holds("1");
}

#[test]
fn another_user_of_a_game_gets_a_key_of_its_own() {
    use std::os::unix::process::CommandExt;
    if !rustix::process::geteuid().is_root() {
        return crate::skip("only root can become another user");
    }
    let studio = Studio::on_a_cdn();
    studio.push("1");
    studio.assert_gives("1", "");
    studio.push("2");
    let launch = &studio.game.launch;
    fs::copy(crate::harness::BINARY, launch.path("patchswarm")).unwrap();
    let mut opening = std::process::Command::new("sh");
    opening.args([
        "-c",
        "chmod 755 . && chmod -R a+rwX game && chmod 600 game/.patchswarm/state/*.key",
    ]);
    assert!(opening.current_dir(launch.path("")).status().unwrap().success());
    let mut command = std::process::Command::new(launch.path("patchswarm"));
    command.current_dir(launch.path("")).env_clear().uid(65534).gid(65534);
    command.args(studio.line("update", "").split_whitespace());
    crate::harness::Process::spawn(command).expect_success();
    studio.assert_holds("2");
}
