//! The studio's commands, killed or failed at each rename and each sync, and then run again.

use std::fs;

use patchswarm_runtime::files::read_key;
use patchswarm_runtime::load_manifest;
use patchswarm_trust::{Manifest, UnlockKey};

use crate::channels::{add_release, origin};
use crate::following::id;
use crate::harness::Launch;
use crate::promotions::{LIVE, RENEW, channel, promotion, releases};
use crate::update_faults::{can_run, under};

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
    for (calls, fault) in
        ["/^rename", "fsync"].into_iter().flat_map(|it| [(it, "error=EIO"), (it, "signal=KILL")])
    {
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
