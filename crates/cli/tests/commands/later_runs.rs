//! What a run makes of the half updated game, or of the pre-load, that an earlier one has left.

use std::fs;

use rustix::process::Signal;

use crate::channels::{LIVE, origin, promote, update};
use crate::harness::Launch;
use crate::update_faults::{can_run, under};
use crate::updates::{MANIFEST, assert_holds, release, released};

/// Releases `v{number}`, in which no file is like another version's.
pub(crate) fn add(launch: &Launch, number: u8, options: &str) {
    fs::create_dir(launch.path(&format!("v{number}"))).unwrap();
    launch.write(&format!("v{number}/data"), &launch.bytes[..100_000]);
    for (place, name) in ["en", "game", "hd"].iter().enumerate() {
        let start = 100_000 + (3 * usize::from(number) + place) * 5_000;
        launch.write(&format!("v{number}/{name}"), &launch.bytes[start..][..5_000]);
    }
    release(
        launch,
        &format!("v{number}"),
        &format!("--open --out r{number} --number {number} {options}"),
    );
}

/// `game` is half way from `v1` to `v2`, which only `beta.channel` has.
pub(crate) fn half_updated() -> Option<Launch> {
    let launch = can_run("strace true").then(|| Launch::new(300_000, ""))?;
    add(&launch, 1, "");
    add(&launch, 2, "--keys r1 --from v1");
    promote(&launch, 1, "");
    launch.succeed(&crate::channels::promotion(2, "beta.channel"));
    let _origin = origin(&launch, "r2/public", "--also r1/public --state origin");
    update(&launch, LIVE, "").expect_success();
    let fault = "strace -f -o trace -P hd -e renameat2 -e inject=renameat2:error=EIO";
    let line = launch.command("update beta.channel --install game --listen 127.0.0.1:0");
    assert_eq!(under(&Vec::from_iter(fault.split(' ')), &line).end().0, Some(1));
    launch.fail("installed --install game", 5, "half updated");
    Some(launch)
}

#[test]
fn an_empty_ticket_does_not_keep_a_game_half_updated() {
    let Some(launch) = half_updated() else { return };
    launch.write("ticket", "");
    assert_eq!(update(&launch, "beta.channel", "--ticket ticket").end().0, Some(4));
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_half_updated_game_is_finished_while_its_channel_is_silent() {
    let Some(launch) = half_updated() else { return };
    let root = launch.path("");
    let url = crate::web::scripted(move |path, caller| {
        while !patchswarm_update::installed(&root.join("game"))
            .is_ok_and(|it| it.is_none_or(|it| it.ready))
        {
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        match fs::read(root.join(path[1..].split('?').next().unwrap())) {
            Ok(bytes) => crate::web::reply(caller, 200, &bytes),
            Err(_) => crate::web::reply(caller, 404, b""),
        }
    });
    update(&launch, &format!("{url}/beta.channel"), "--trust-source").expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_withdrawal_is_told_of_once_its_half_updated_game_is_finished() {
    let Some(launch) = half_updated() else { return };
    crate::channels::withdraw(&launch, 2);
    let mut player = update(&launch, "beta.channel", "");
    player.expect("withdrawn");
    player.expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn status_judges_a_step_back_by_the_release_that_will_be_finished() {
    let Some(launch) = half_updated() else { return };
    promote(&launch, 1, "");
    launch.fail(&format!("status {LIVE} --install game"), 3, "--allow-older");
    update(&launch, LIVE, "").expect_failure(3, "--allow-older");
}

#[test]
fn a_rewrite_that_has_changed_nothing_is_taken_back_while_the_player_is_offline() {
    for has_manifest in [true, false].into_iter().filter(|_| can_run("strace true")) {
        let launch = released("--open");
        let origin = crate::updates::origin(&launch, "");
        let line = format!("update {MANIFEST} --install game --max-disk 5MiB");
        let fault = "strace -f -o trace -P unjudged -e mkdirat -e inject=mkdirat:signal=KILL";
        let first = launch.command(&format!("{line} --listen 127.0.0.1:0"));
        under(&Vec::from_iter(fault.split(' ')), &first).end();
        assert!(launch.has("game/.patchswarm/rewrite/journal"));
        drop(origin);
        if has_manifest {
            let mut player = launch.start(&line);
            player.expect("unconfirmed");
        } else {
            fs::remove_file(launch.path(MANIFEST)).unwrap();
            launch.start(&line).end();
        }
        launch.fail("installed --install game", 5, "no game on record");
    }
}

#[test]
fn an_update_that_has_only_added_files_is_taken_back_while_the_player_is_offline() {
    if !can_run("strace true") {
        return;
    }
    let launch = Launch::new(300_000, "");
    add(&launch, 1, "--exclude en --exclude hd");
    release(&launch, "v1", "--open --out r2 --number 2 --keys r1 --exclude nothing --force");
    let origin = origin(&launch, "r2/public", "--also r1/public --state origin");
    let line = |number| format!("update r{number}/public/release.manifest --install game");
    launch.start(&line(1)).expect_success();
    let fault = "strace -f -o trace -P hd -e renameat2 -e inject=renameat2:error=EIO";
    under(&Vec::from_iter(fault.split(' ')), &launch.command(&(line(2) + " --listen 127.0.0.1:0")))
        .end();
    launch.fail("installed --install game", 5, "half updated");
    drop(origin);
    let mut player = launch.start(&line(2));
    player.expect("unconfirmed");
    launch.succeed("installed --install game");
    assert!(!launch.has("game/en"));
}

#[test]
fn a_sealed_event_of_the_old_game_leaves_another_channels_preload_alone() {
    let launch = Launch::new(300_000, "");
    add(&launch, 1, "");
    add(&launch, 2, "--keys r1 --from v1 --sealed");
    add(&launch, 3, "--keys r1 --from v1 --sealed");
    launch.succeed(&crate::channels::promotion(2, "next.channel"));
    promote(&launch, 3, "");
    let _origin = origin(&launch, "r3/public", "--also r2/public --state origin");
    for channel in ["next.channel", LIVE] {
        update(&launch, channel, "--fetch-only").expect_success();
    }
    assert_eq!(
        update(&launch, "next.channel", "--fetch-only").expect("planned")["download_bytes"],
        0
    );
}

/// Whether a fix that shares no object with a pre-load takes its parts, and ends it.
fn takes_over_from_the_preload(fix: &str) -> bool {
    let launch = Launch::new(300_000, "");
    add(&launch, 1, "--part en=en --part hd=hd");
    add(&launch, 2, "--keys r1 --from v1 --sealed");
    promote(&launch, 1, "");
    let first = origin(&launch, "r2/public", "--also r1/public --state origin");
    update(&launch, LIVE, "--parts en").expect_success();
    promote(&launch, 2, "");
    update(&launch, LIVE, "--fetch-only --parts en,hd").expect_success();
    launch.succeed(&format!("unlock {LIVE} --key r2/unlock.key --publisher-key r1/publisher.key"));
    drop(first);
    add(&launch, 3, "--keys r2 --from v1 --from v2 --part en=en --part hd=hd");
    promote(&launch, 3, "");
    let _origin = origin(&launch, "r3/public", "--state origin");
    update(&launch, fix, "").expect_success();
    launch.has("game/hd") && !launch.has("game/.patchswarm/download")
}

#[test]
fn a_fix_with_no_base_takes_over_from_a_preload() {
    assert!(takes_over_from_the_preload(LIVE));
}

#[test]
fn a_fix_with_no_base_takes_over_from_a_preload_without_a_channel() {
    assert!(takes_over_from_the_preload("r3/public/release.manifest"));
}

#[test]
fn a_sealed_replacement_takes_over_from_another_channels_preload() {
    assert!(a_replacement_takes_over("next.channel", true, true));
}

#[test]
fn so_it_does_if_it_is_only_live_or_is_first_seen_after_its_unlock() {
    assert!(a_replacement_takes_over("next.channel", false, true));
    assert!(a_replacement_takes_over("next.channel", true, false));
}

#[test]
fn so_it_does_from_a_channel_in_another_folder() {
    assert!(a_replacement_takes_over("elsewhere/next.channel", true, true));
    assert!(a_replacement_takes_over("elsewhere/next.channel", false, true));
}

fn a_replacement_takes_over(next: &str, is_in_both_channels: bool, is_preloaded: bool) -> bool {
    let launch = Launch::new(300_000, "");
    fs::create_dir(launch.path("elsewhere")).unwrap();
    add(&launch, 1, "--part en=en --part hd=hd");
    for number in [2, 3] {
        add(&launch, number, "--keys r1 --from v1 --sealed --part en=en --part hd=hd");
    }
    promote(&launch, 1, "");
    launch.succeed(&crate::channels::promotion(2, next));
    let _origin = origin(&launch, "r3/public", "--also r2/public --also r1/public --state origin");
    update(&launch, LIVE, "--parts en").expect_success();
    update(&launch, next, "--fetch-only --parts en,hd").expect_success();
    crate::channels::withdraw(&launch, 2);
    is_in_both_channels.then(|| launch.succeed(&crate::channels::promotion(3, next)));
    promote(&launch, 3, "");
    is_preloaded.then(|| update(&launch, LIVE, "--fetch-only").expect_success());
    launch.succeed(&format!("unlock {LIVE} --key r3/unlock.key --publisher-key r1/publisher.key"));
    update(&launch, LIVE, "").expect_success();
    launch.has("game/hd") && !launch.has("game/.patchswarm/download")
}

#[test]
fn a_finished_preload_hears_of_the_release_that_replaces_it() {
    let launch = Launch::new(300_000, "");
    add(&launch, 1, "--sealed");
    add(&launch, 2, "--keys r1 --sealed");
    let promotion = |number| crate::channels::promotion(number, "www/next.channel") + " --copy";
    fs::create_dir(launch.path("www")).unwrap();
    launch.succeed(&promotion(1));
    launch.copy("www", "cache");
    let mut origin = crate::following::origin(&launch, "www/next.channel", "");
    update(&launch, "cache/next.channel", "--fetch-only").expect_success();
    launch.succeed(&promotion(2));
    launch.copy("www/releases", "cache/releases");
    crate::following::expect(&mut origin, "progress", &launch, 2);
    // The origin answers only after the pre-load has found that it has everything.
    origin.signal(Signal::STOP);
    let mut fetch = update(&launch, "cache/next.channel", "--fetch-only");
    fetch.expect("planned");
    std::thread::sleep(std::time::Duration::from_millis(400));
    origin.signal(Signal::CONT);
    assert_eq!(fetch.expect("fetched")["version"], "v2");
    fetch.expect_success();
}

#[test]
fn a_ticket_for_a_newer_release_does_not_keep_a_game_half_updated() {
    if !can_run("strace true") {
        return;
    }
    for needs_a_peer in [false, true] {
        let launch = Launch::new(300_000, "");
        for (number, keys) in [(1, ""), (2, "--keys r1"), (3, "--keys r1")] {
            fs::create_dir(launch.path(&format!("v{number}"))).unwrap();
            for (name, bytes) in
                [("game", &[number][..]), ("pak", &launch.bytes), ("version", &[number, 0])]
            {
                launch.write(&format!("v{number}/{name}"), bytes);
            }
            release(&launch, &format!("v{number}"), &format!("--out r{number} {keys}"));
        }
        let _origin = origin(&launch, "r2/public", "--also r1/public --state origin");
        let key = launch.succeed("identity --state game/.patchswarm/state");
        let line = |number| {
            promote(&launch, number, "");
            let ticket = format!("ticket {LIVE} {key} --key r1/admission.key --this-release");
            launch.write("ticket", launch.succeed(&ticket));
            format!("update {LIVE} --install game --ticket ticket")
        };
        launch.start(&line(1)).expect_success();
        let fault = "strace -f -o trace -P version -e renameat2 -e inject=renameat2:error=EIO";
        let second = launch.command(&(line(2) + " --listen 127.0.0.1:0"));
        under(&Vec::from_iter(fault.split(' ')), &second).end();
        launch.fail("installed --install game", 5, "half updated");
        needs_a_peer.then(|| fs::remove_file(launch.path("game/pak")).unwrap());
        let third = line(3);
        fs::remove_file(launch.path(LIVE)).unwrap();
        let ended = launch.start(&third).end();
        assert!(launch.has("game/pak"), "{ended:?}");
        assert_holds(&launch, "game", "v2");
    }
}
