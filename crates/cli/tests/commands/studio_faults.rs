//! The studio's commands, killed or failed at each write, rename and sync and then run again, or run at once.

use std::fs;

use patchswarm_runtime::files::read_key;
use patchswarm_runtime::load_manifest;
use patchswarm_trust::{Manifest, Statement, UnlockKey};

use crate::channels::{add_release, origin};
use crate::following::id;
use crate::harness::{Launch, Process};
use crate::promotions::{LIVE, RENEW, channel, copy_of, promotion, releases};
use crate::update_faults::{can_run, under};
use crate::uploads::site;

/// All that the commands change.
const FOLDERS: [&str; 4] = ["www", "r1", "r2", "new"];

/// `r2` is sealed. These releases are promoted, and `new` has another publisher's key.
fn studio(promoted: &[u8]) -> Launch {
    let launch = releases(1);
    add_release(&launch, 2, "--open --keys r1 --base r1 --sealed");
    promoted.iter().for_each(|&number| drop(launch.succeed(&promotion(number))));
    launch.succeed("identity --state new");
    FOLDERS.iter().for_each(|it| launch.copy(it, &format!("before/{it}")));
    launch
}

/// After any one fault the channel can be read, and the command is done or has failed. Run again, it is done.
fn sweep(launch: &Launch, line: &str, is_done: impl Fn() -> bool) {
    if !can_run("strace true") {
        return;
    }
    let _origin = origin(launch, "before/r2/public", "--also before/r1/public --state state");
    let faults = [("/^rename", "error=EIO"), ("fsync", "error=EIO"), ("write", "error=ENOSPC")];
    for (calls, fault) in faults.into_iter().flat_map(|it| [it, (it.0, "signal=KILL")]) {
        for nth in 1.. {
            for folder in FOLDERS {
                fs::remove_dir_all(launch.path(folder)).unwrap();
                launch.copy(&format!("before/{folder}"), folder);
            }
            let strace =
                format!("strace -o trace -e trace={calls} -e inject={calls}:{fault}:when={nth}");
            let (code, said) =
                under(&Vec::from_iter(strace.split(' ')), &launch.command(line)).end();
            assert!(code != Some(0) || is_done(), "{strace}: {said}");
            load_manifest(&launch.path(LIVE), None).unwrap();
            launch.succeed(line);
            assert!(is_done(), "{strace}");
            if code.is_some()
                && !String::from_utf8_lossy(&launch.read("trace")).contains("INJECTED")
            {
                assert!(nth > 1 && code == Some(0), "{strace}: {said}");
                break;
            }
        }
    }
}

/// Whether this holds of the sealed release, on the site and in its own folder.
fn everywhere(launch: &Launch, holds: impl Fn(Manifest) -> bool) -> bool {
    [LIVE, "r2/public/release.manifest"]
        .iter()
        .all(|it| holds(load_manifest(&launch.path(it), None).unwrap()))
}

#[test]
fn a_promotion_with_a_copy_and_a_handover() {
    let launch = studio(&[1]);
    let line =
        promotion(2).replace("--publisher-key", "--publisher-key new/identity.key --previous-key");
    sweep(&launch, &line, || {
        let live = load_manifest(&launch.path(LIVE), None).unwrap();
        let renewer = read_key(&launch.path("new/renewal.key")).unwrap().id();
        live.id().to_string() == id(&launch, 2)
            && live.objects().all(|it| launch.path("www/objects").join(it.path()).exists())
            && channel(&launch, LIVE).grant().renewer == renewer
            && launch.has("r2/copies.txt")
    });
}

#[test]
fn a_renewal() {
    let launch = studio(&[1, 2]);
    let before = channel(&launch, LIVE);
    sweep(&launch, RENEW, || channel(&launch, LIVE).outranks(&before));
}

#[test]
fn a_withdrawal() {
    let launch = studio(&[1, 2]);
    let line = format!("withdraw {LIVE} --publisher-key r2/publisher.key");
    sweep(&launch, &line, || everywhere(&launch, |it| it.withdrawal().is_some()));
}

#[test]
fn an_unlock() {
    let launch = studio(&[1, 2]);
    let line = format!("unlock {LIVE} --key r2/unlock.key --publisher-key r2/publisher.key");
    sweep(&launch, &line, || everywhere(&launch, |it| it.notice::<UnlockKey>().is_some()));
}

#[test]
fn an_amendment() {
    let launch = studio(&[1, 2]);
    let line = format!("amend {LIVE} --publisher-key r2/publisher.key --deadline 9h");
    sweep(&launch, &line, || everywhere(&launch, |it| it.terms().deadline.is_some()));
}

#[test]
fn a_move_of_an_origin_for_two_releases() {
    let launch = studio(&[1, 2]);
    let address = format!("127.0.0.1:{}", launch.port);
    let line = format!("amend {LIVE} --publisher-key r2/publisher.key --move-origin 0={address}");
    let is_moved = |number| {
        let manifest = load_manifest(&launch.path(&copy_of(&launch, number)), None).unwrap();
        manifest.terms().origins[0].address == address
    };
    assert!(!is_moved(1));
    sweep(&launch, &line, || is_moved(1) && is_moved(2));
}

/// The releases' folders have the same publisher's key, and each command is given another's.
#[test]
fn statements_that_are_made_at_once_all_hold() {
    let launch = studio(&[1, 2]);
    launch.copy("r1/publisher.key", "new/publisher.key");
    let _origin = origin(&launch, "before/r2/public", "--also before/r1/public --state state");
    let lines = [
        format!("unlock {LIVE} --key r2/unlock.key --publisher-key r1/publisher.key"),
        format!("amend {LIVE} --publisher-key new/publisher.key --add-mirror {}/a/", site(&launch)),
        format!("amend {LIVE} --publisher-key r2/publisher.key --add-mirror {}/b/", site(&launch)),
        promotion(2).replace("live", "beta"),
        RENEW.into(),
    ];
    lines.map(|it| with_slow_renames(&launch, &it)).iter_mut().for_each(Process::expect_success);
    let live = load_manifest(&launch.path(LIVE), None).unwrap();
    assert!(live.notice::<UnlockKey>().is_some() && live.terms().mirrors.len() == 2);
}

#[test]
fn a_withdrawal_and_a_rollback_hold_whatever_runs_beside_them() {
    let launch = studio(&[1, 2]);
    let _origin = origin(&launch, "before/r2/public", "--also before/r1/public --state state");
    let bad = format!("{LIVE} --release v2 --publisher-key");
    let lines = [
        format!("withdraw {bad} r2/publisher.key"),
        promotion(1),
        format!("amend {bad} r1/publisher.key --deadline 9h"),
        promotion(2).replace("live", "beta"),
        RENEW.into(),
    ];
    let ends = lines.map(|it| with_slow_renames(&launch, &it)).map(|mut it| it.end());
    for (at, (code, said)) in ends.iter().enumerate() {
        assert!(*code == Some(0) || (at >= 2 && *code == Some(11)), "{at}: {said}");
    }
    assert_eq!(channel(&launch, LIVE).live().patch.to_string(), id(&launch, 1));
    for place in [&copy_of(&launch, 2), "r2/public/release.manifest"] {
        assert!(Statement::begins_as_withdrawal(&launch.read(&format!("{place}.statement"))));
    }
}

#[test]
fn first_promotions_to_two_sites_at_once_note_both_and_share_a_renewal_key() {
    let launch = releases(1);
    let promote = |site| with_slow_renames(&launch, &promotion(1).replace("www", site));
    ["eu", "us"].map(promote).iter_mut().for_each(Process::expect_success);
    let renewer = read_key(&launch.path("r1/renewal.key")).unwrap().id();
    for site in ["eu", "us"] {
        assert!(
            String::from_utf8_lossy(&launch.read("r1/copies.txt")).contains(&format!("/{site}/"))
        );
        assert_eq!(channel(&launch, &format!("{site}/live.channel")).grant().renewer, renewer);
    }
}

/// So that commands which did not take turns would overlap between reading a file and replacing it.
fn with_slow_renames(launch: &Launch, line: &str) -> Process {
    let strace = "strace -o /dev/null -e trace=/^rename -e inject=/^rename:delay_enter=300000";
    match can_run("strace true") {
        true => under(&Vec::from_iter(strace.split(' ')), &launch.command(line)),
        false => Process::spawn(launch.command(line)),
    }
}
