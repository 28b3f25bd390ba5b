//! What an update that fails still tells, and what it lets go of.

use std::fs;

use crate::channels::{LIVE, assert_gives, mirrored_studio, pin, promote, update, withdraw};
use crate::harness::{Launch, MIB};
use crate::update_faults::{can_run, under};
use crate::updates::{self, MANIFEST, assert_holds, released};

#[test]
fn a_download_goes_with_the_rollback_once_its_withdrawal_is_known() {
    let (launch, _) = mirrored_studio();
    promote(&launch, 1, "");
    assert_gives(&launch, LIVE, "v1");
    promote(&launch, 2, "");
    update(&launch, LIVE, "--fetch-only").expect_success();
    assert!(launch.has("game/.patchswarm/download"));
    withdraw(&launch, 2);
    update(&launch, LIVE, "").expect_failure(11, "withdrawn");
    promote(&launch, 1, "");
    assert_gives(&launch, LIVE, "v1");
    assert!(!launch.has("game/.patchswarm/download"));
}

#[test]
fn a_run_with_no_manifest_tells_what_it_sets_aside_to_finish_the_game() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let _origin = updates::origin(&launch, "");
    let fault = "strace -f -o trace -P position.new -e openat -e inject=openat:error=EIO";
    let first = format!("update {MANIFEST} --install game --max-disk 5MiB --listen 127.0.0.1:0");
    assert_eq!(under(&Vec::from_iter(fault.split(' ')), &launch.command(&first)).end().0, Some(1));
    launch.write("game/added", "a mod");
    let mut second = launch.start("update absent.channel --install game");
    let told = second.expect("set_aside");
    assert_ne!(second.end().0, Some(0));
    assert_eq!(fs::read(launch.path("game").join(told["to"].as_str().unwrap())).unwrap(), b"a mod");
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_withdrawn_download_makes_way_for_the_rollback_on_a_short_disk() {
    if !can_run("unshare --map-root-user --mount mount -t tmpfs none /tmp") {
        return;
    }
    let ((launch, site), noise) = (mirrored_studio(), Launch::new(24 * MIB, ""));
    for (number, pak) in [(4, &noise.bytes[..6 * MIB]), (5, &noise.bytes[6 * MIB..])] {
        fs::create_dir(launch.path(&format!("v{number}"))).unwrap();
        launch.write(&format!("v{number}/pak"), pak);
        let web = format!("--open --mirror {site}/r{number}/public");
        let options = format!("--out r{number} --number {number} --keys r1 --force {web}");
        updates::release(&launch, &format!("v{number}"), &options);
        promote(&launch, number, "");
    }
    launch
        .start(&format!("update {LIVE} --install left --fetch-only {}", pin(&launch)))
        .expect_success();
    withdraw(&launch, 5);
    promote(&launch, 4, "");
    fs::create_dir(launch.path("game")).unwrap();
    let script = "mount -t tmpfs -o size=22m,mode=755 none game && cp -a left/. game && \"$@\" && cp -a game copy";
    let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "-"];
    let line =
        format!("update {LIVE} --install game --unconfirmed --listen 127.0.0.1:0 {}", pin(&launch));
    under(&unshare, &launch.command(&line)).expect_success();
    assert_holds(&launch, "copy", "v4");
}
