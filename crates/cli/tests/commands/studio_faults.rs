//! The studio's commands, killed or failed at each write, rename and sync and then run again, or run at once.

use std::fs;

use patchswarm_runtime::load_manifest;
use patchswarm_trust::Manifest;

use crate::channels::{add_release, origin};
use crate::following::id;
use crate::harness::{Launch, Process};
use crate::lanes::side_by_side;
use crate::promotions::{
    LIVE, RENEW, copy_of, ledger, live, promotion, promotion_on, releases, renewers,
};
use crate::release_keys::key;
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
    launch.copy("r1/public/objects", "r2/public/objects");
    FOLDERS.iter().for_each(|it| launch.copy(it, &format!("before/{it}")));
    launch
}

/// After any one fault the channel can be read, and the command is done or has failed. Run again, it is done.
///
/// Each step has a new origin, since an origin keeps the ledger of the step before.
fn sweep(
    promoted: &[u8],
    line: impl Fn(&Launch) -> String + Sync,
    is_done: impl Fn(&Launch) -> bool + Sync,
) {
    if !can_run("strace true") {
        return;
    }
    let faults = [("/^rename", "error=EIO"), ("fsync", "error=EIO"), ("write", "error=ENOSPC")];
    side_by_side(
        faults.into_iter().flat_map(|it| [it, (it.0, "signal=KILL")]),
        |(calls, fault)| {
            let launch = &studio(promoted);
            let line = &line(launch);
            for nth in 1.. {
                for folder in FOLDERS {
                    fs::remove_dir_all(launch.path(folder)).unwrap();
                    launch.copy(&format!("before/{folder}"), folder);
                }
                assert!(!is_done(launch));
                let _origin = origin_of_both(launch, &format!("state-{nth}"));
                let strace = format!(
                    "strace -o trace -e trace={calls} -e inject={calls}:{fault}:when={nth}"
                );
                let (code, said) =
                    under(&Vec::from_iter(strace.split(' ')), &launch.command(line)).end();
                assert!(code != Some(0) || is_done(launch), "{strace}: {said}");
                load_manifest(&launch.path(LIVE), None).unwrap();
                launch.succeed(line);
                assert!(is_done(launch), "{strace}");
                if code.is_some()
                    && !String::from_utf8_lossy(&launch.read("trace")).contains("INJECTED")
                {
                    assert!(nth > 1 && code == Some(0), "{strace}: {said}");
                    break;
                }
            }
        },
    );
}

fn origin_of_both(launch: &Launch, state: &str) -> Process {
    origin(launch, "r2/public", &format!("--also r1/public --state {state}"))
}

/// Whether this holds of the sealed release, on the site and in its own folder.
fn everywhere(launch: &Launch, holds: impl Fn(Manifest) -> bool) -> bool {
    [LIVE, "r2/public/release.manifest"]
        .iter()
        .all(|it| holds(load_manifest(&launch.path(it), None).unwrap()))
}

#[test]
fn a_promotion_with_a_copy_and_a_handover() {
    let keys = "--publisher-key new/identity.key --previous-key";
    sweep(
        &[1],
        |_| promotion(2).replace("--publisher-key", keys),
        |launch| {
            let live = load_manifest(&launch.path(LIVE), None).unwrap();
            live.id().to_string() == id(launch, 2)
                && live.objects().all(|it| launch.path("www/objects").join(it.path()).exists())
                && renewers(launch, LIVE) == [key(launch, "new/renewal.key")]
        },
    );
}

#[test]
fn a_renewal() {
    let renewed_ms =
        |launch: &Launch, folder| ledger(launch, &format!("{folder}{LIVE}")).renewed_ms();
    sweep(
        &[1, 2],
        |_| RENEW.into(),
        |launch| renewed_ms(launch, "") > renewed_ms(launch, "before/"),
    );
}

#[test]
fn a_withdrawal() {
    let line = format!("withdraw {LIVE} --publisher-key r2/publisher.key");
    sweep(&[1, 2], |_| line.clone(), |launch| everywhere(launch, |it| it.withdrawal().is_some()));
}

#[test]
fn an_unlock() {
    let line = format!("unlock {LIVE} --key r2/unlock.key --publisher-key r2/publisher.key");
    sweep(&[1, 2], |_| line.clone(), |launch| everywhere(launch, |it| it.unlocking().is_some()));
}

#[test]
fn an_amendment() {
    let line = format!("amend {LIVE} --publisher-key r2/publisher.key --deadline 9h");
    sweep(
        &[1, 2],
        |_| line.clone(),
        |launch| everywhere(launch, |it| it.terms().deadline.is_some()),
    );
}

#[test]
fn a_move_of_an_origin_for_two_releases() {
    let address = |launch: &Launch| format!("127.0.0.1:{}", launch.port);
    let line = |launch: &Launch| {
        format!("amend {LIVE} --publisher-key r2/publisher.key --move-origin 0={}", address(launch))
    };
    sweep(&[1, 2], line, |launch| {
        [1, 2].into_iter().all(|number| {
            let manifest = load_manifest(&launch.path(&copy_of(launch, number)), None).unwrap();
            manifest.terms().origins[0].address == address(launch)
        })
    });
}

/// The releases' folders have the same publisher's key, and each command is given another's.
#[test]
fn statements_that_are_made_at_once_all_hold() {
    let launch = studio(&[1, 2]);
    launch.copy("r1/publisher.key", "new/publisher.key");
    let _origin = origin_of_both(&launch, "state");
    let lines = [
        format!("unlock {LIVE} --key r2/unlock.key --publisher-key r1/publisher.key"),
        format!("amend {LIVE} --publisher-key new/publisher.key --add-mirror {}/a/", site(&launch)),
        format!("amend {LIVE} --publisher-key r2/publisher.key --add-mirror {}/b/", site(&launch)),
        promotion(2).replace("live", "beta"),
        RENEW.into(),
    ];
    lines.map(|it| with_slow_renames(&launch, &it)).iter_mut().for_each(Process::expect_success);
    let live = load_manifest(&launch.path(LIVE), None).unwrap();
    assert!(live.unlocking().is_some() && live.terms().mirrors.len() == 2);
}

#[test]
fn a_withdrawal_and_a_rollback_hold_whatever_runs_beside_them() {
    let launch = studio(&[1, 2]);
    let _origin = origin_of_both(&launch, "state");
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
    assert_eq!(live(&launch, LIVE), id(&launch, 1));
    for place in [&copy_of(&launch, 2), "r2/public/release.manifest"] {
        assert!(crate::studio_changes::is_withdrawn(&launch, place));
    }
}

#[test]
fn first_promotions_to_two_sites_at_once_note_both_and_share_a_renewal_key() {
    let launch = releases(1);
    let promote = |site| with_slow_renames(&launch, &promotion_on(site, 1));
    ["eu", "us"].map(promote).iter_mut().for_each(Process::expect_success);
    let renewer = key(&launch, "r1/renewal.key");
    for site in ["eu", "us"] {
        assert!(
            String::from_utf8_lossy(&launch.read("r1/folders.txt")).contains(&format!("/{site}\n"))
        );
        assert_eq!(renewers(&launch, &format!("{site}/live.channel")), [renewer]);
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
