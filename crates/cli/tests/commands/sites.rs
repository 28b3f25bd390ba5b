//! `promote --copy`, and the units that follow what it has laid out.

use std::fs;

use crate::channels::{add_release, assert_gives, pin, withdraw};
use crate::following::{id, origin};
use crate::harness::{Launch, MIB, Process};
use crate::uploads::site;
use crate::withdrawals::withdrawal_of;

/// `r2` is a hotfix of `r1`. Neither has a mirror.
fn hotfixed() -> Launch {
    let launch = Launch::new(MIB, "");
    add_release(&launch, 1, "--open");
    add_release(&launch, 2, "--open --keys r1 --base r1/public");
    launch
}

fn copy(number: u8) -> String {
    let channel = "--channel www/live.channel --publisher-key r1/publisher.key";
    format!("promote r{number}/public/release.manifest --copy {channel}")
}

#[test]
fn a_copied_hotfix_brings_its_bases_objects_and_fills_a_new_origin() {
    let launch = hotfixed();
    launch.succeed(&copy(2));
    ["r1/public", "r2/public"].iter().for_each(|it| fs::remove_dir_all(launch.path(it)).unwrap());
    let url = format!("{}/www/live.channel", site(&launch));
    let mut origin = origin(&launch, &url, "");
    crate::following::vouch_for(&mut origin, &launch, "www/live.channel");
    assert_gives(&launch, &url, "v2");
}

#[test]
fn promote_warns_of_a_hotfix_whose_base_a_new_origin_cannot_find() {
    let launch = hotfixed();
    let warns = |number| {
        let line = copy(number).replace("--copy --channel www/", "--channel ");
        Process::spawn(launch.command(&line)).end().1.contains("--copy")
    };
    assert_eq!([2, 1, 2].map(warns), [true, false, false]);
}

#[test]
fn a_release_that_cannot_be_copied_whole_is_not_promoted() {
    let launch = hotfixed();
    fs::remove_dir_all(launch.path("r1/public/objects")).unwrap();
    launch.fail(&copy(2), 1, "objects");
    assert!(!launch.has("www/live.channel") && !launch.has("www/releases"));
}

#[test]
fn copying_again_does_not_undo_a_withdrawal() {
    let launch = hotfixed();
    launch.succeed(&copy(2));
    let manifest = format!("www/releases/{}/release.manifest", &id(&launch, 2)[..16]);
    let withdrawal = withdrawal_of(&launch, &manifest, "r1/publisher.key");
    launch.write(&format!("{manifest}.statement"), &withdrawal);
    launch.succeed(&copy(1));
    launch.fail(&copy(2), 11, "withdrawn");
    assert!(crate::studio_changes::is_withdrawn(&launch, &manifest));
}

#[test]
fn the_units_commands_serve_the_channel_that_their_environment_names() {
    let launch = hotfixed();
    launch.succeed(&copy(1));
    let url = format!("{}/www/live.channel", site(&launch));
    let units = [
        include_str!("../../../../deploy/patchswarm-origin@.service"),
        include_str!("../../../../deploy/patchswarm-seeder@.service"),
    ];
    let mut servers = Vec::new();
    for (unit, port) in units.into_iter().zip([launch.port, 0]) {
        let line =
            unit.lines().find_map(|it| it.strip_prefix("ExecStart=/usr/local/bin/patchswarm"));
        let mut command = launch
            .command(&line.unwrap().replace("${CREDENTIALS_DIRECTORY}/key", "r1/origin-0.key"));
        command.args(["--json", "--no-http", "--listen", &format!("127.0.0.1:{port}")]);
        let key = pin(&launch).replace("--publisher ", "");
        command.env("PATCHSWARM_FOLLOW", &url).env("PATCHSWARM_PUBLISHER", key);
        servers.push(Process::spawn(command));
    }
    servers[1].expect("matched");
}

#[test]
fn verify_says_that_a_sound_install_has_been_withdrawn() {
    let launch = hotfixed();
    withdraw(&launch, 1);
    assert!(launch.succeed("verify r1/public/release.manifest --install v1").contains("withdrawn"));
}

#[test]
fn the_next_release_makes_a_key_for_a_new_origin_but_none_in_place_of_a_missing_one() {
    let launch = hotfixed();
    let line = "release v2 --keys r2 --origin localhost:1 localhost:3 --out";
    launch.succeed(&format!("{line} r3"));
    assert!(launch.has("r3/origin-1.key"));
    assert_eq!(launch.read("r3/origin-0.key"), launch.read("r1/origin-0.key"));
    fs::remove_file(launch.path("r2/origin-0.key")).unwrap();
    launch.fail(&format!("{line} r4"), 4, "origin-0.key");
}

#[cfg(unix)]
#[test]
fn a_web_server_can_read_the_copy_whatever_the_umask() {
    let launch = hotfixed();
    fs::create_dir(launch.path("www")).unwrap();
    let closed = "find www/* ! -perm -004 -o -type d ! -perm -001";
    let script = format!("umask 077; \"$0\" {} >&2 && {closed}", copy(2));
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", &script, crate::harness::BINARY]).current_dir(launch.path(""));
    let ended = shell.output().unwrap();
    assert!(ended.status.success() && ended.stdout.is_empty(), "{ended:?}");
}
