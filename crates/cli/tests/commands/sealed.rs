//! `release --sealed`, `unlock` and parts, over a real swarm.

use std::fs;

use patchswarm_runtime::files::{read_key, read_manifest, read_unlock_key};
use patchswarm_trust::{ChangeId, Draft, Game, UnlockKey, Unlocking};
use serde_json::{Value, json};

use crate::channels::{LIVE, assert_gives, ledger_in, origin, pin, promote, replace, update};
use crate::harness::{Launch, MIB, Process};
use crate::orders::Steered;
use crate::release_guards::{install, refused};
use crate::update_faults::{can_run, under};
use crate::updates::{assert_holds, release};
use crate::uploads::site;

const SEALED: &str = "r2/public/release.manifest";
const UNLOCK: &str = "--key r2/unlock.key --publisher-key r1/publisher.key";

/// `game` holds `v1`, and `r2` is a sealed release of `v2` on the base `r1`.
fn studio() -> Launch {
    let launch = Launch::new(2 * MIB, "");
    for build in ["v1", "v2"] {
        fs::create_dir(launch.path(build)).unwrap();
        launch.write(&format!("{build}/pak"), &launch.bytes[..MIB]);
    }
    launch.write("v2/dragon", &launch.bytes[MIB..][..100_000]);
    release(&launch, "v1", "--open --out r1");
    release(&launch, "v2", "--open --out r2 --keys r1 --base r1/public --sealed");
    install(&launch, "r1", "game");
    launch
}

fn status(launch: &Launch, options: &str) -> Value {
    serde_json::from_str(&launch.succeed(&format!("status {options} --install game --json")))
        .unwrap()
}

/// Puts a ledger with this key beside the manifest, and tells nobody. It follows any that the `signer` has put there.
fn upload(launch: &Launch, key: UnlockKey, signer: &str, change: u8) {
    let (patch, signer) = (
        read_manifest(&launch.path(SEALED)).unwrap().id(),
        read_key(&launch.path(signer)).unwrap(),
    );
    let (file, change) = (format!("{SEALED}.statement"), ChangeId([change; 16]));
    let last = launch.has(&file).then(|| ledger_in(&launch.read(&file)));
    let mut draft = match last.filter(|it| it.signer() == signer.id()) {
        Some(last) => Draft::after(&last, change),
        None => Draft::new(Game::new(signer.id(), ""), change),
    };
    draft.set_unlock(patch, Unlocking { key, at_ms: 1 });
    replace(launch, &file, &draft.sign(&signer, 1).unwrap().to_bytes());
}

#[test]
fn a_follower_carries_a_sealed_release_and_a_waiting_update_installs_it_once_it_is_unlocked() {
    let launch = studio();
    promote(&launch, 1, "");
    promote(&launch, 2, "");
    let url = format!("{}/{LIVE}", site(&launch));
    let line =
        format!("origin --follow {url} --store store --key r1/origin-0.key --json --no-http");
    let mut follower = Process::spawn(launch.command(&format!(
        "{line} {} --listen 127.0.0.1:{}",
        pin(&launch),
        launch.port
    )));
    crate::following::vouch_for(&mut follower, &launch, LIVE);
    let before = status(&launch, LIVE);
    assert_eq!((&before["sealed"], &before["download_bytes"]), (&json!(true), &json!(100_000)));

    let mut fetch = update(&launch, &url, "--fetch-only");
    assert_eq!(fetch.expect("planned")["download_bytes"], 100_000);
    fetch.expect("fetched");
    fetch.expect_success();
    assert_eq!(status(&launch, LIVE)["download_bytes"], 0);
    launch.fail(&format!("verify {LIVE} --install game"), 13, "v2 is sealed");
    update(&launch, &url, "--ask-for 0s").expect_failure(13, "v2 is sealed");

    let mut waiting = update(&launch, &url, "");
    waiting.expect("sealed");
    assert_holds(&launch, "game", "v1");
    launch.succeed("installed --install game");
    launch.succeed(&format!("unlock {LIVE} {UNLOCK}"));
    assert_eq!(waiting.expect("planned")["download_bytes"], 0);
    assert!(waiting.expect("saved")["swarm_bytes"].as_u64() < Some(100_000));
    waiting.expect_success();
    assert_eq!(waiting.count("started"), 1);
    assert_holds(&launch, "game", "v2");
    launch.succeed(&format!("verify {LIVE} --install game"));
    assert_eq!(status(&launch, LIVE)["up_to_date"], true);
}

#[test]
fn only_the_right_key_signed_by_the_publisher_opens_it_and_that_comes_by_the_swarm_alone() {
    let launch = studio();
    release(&launch, "v2", "--open --out r3 --keys r1 --sealed");
    let wrong = format!("unlock {SEALED} --key r3/unlock.key --publisher-key r1/publisher.key");
    launch.fail(&wrong, 4, "does not open this release");
    launch.fail(&format!("unlock r1/public/release.manifest {UNLOCK}"), 2, "not sealed");
    assert!(!launch.has(&format!("{SEALED}.statement")));

    launch.copy(SEALED, "copy.manifest");
    let key = read_unlock_key(&launch.path("r2/unlock.key")).unwrap();
    upload(&launch, key, "r1/origin-0.key", 9);
    let _origin = origin(&launch, "r2/public", "--also r1/public");
    let mut waiting = update(&launch, "copy.manifest", "");
    waiting.expect("sealed");
    upload(&launch, UnlockKey([7; 32]), "r1/publisher.key", 1);
    waiting.expect("unlocked");
    waiting.expect("progress");
    assert_holds(&launch, "game", "v1");
    upload(&launch, key, "r1/publisher.key", 2);
    waiting.expect_success();
    assert_holds(&launch, "game", "v2");

    launch.start("update copy.manifest --install newcomer").expect_success();
    launch.succeed("verify copy.manifest --install newcomer");
}

#[test]
fn objects_that_rot_during_the_wait_are_fetched_again() {
    let launch = studio();
    let _origin = origin(&launch, "r2/public", "--also r1/public");
    let mut waiting = launch.start(&format!("update {SEALED} --install new"));
    waiting.expect("sealed");
    for object in read_manifest(&launch.path(SEALED)).unwrap().objects() {
        let name = format!("new/.patchswarm/download/objects/{}", object.path());
        if launch.has(&name) {
            launch.write(&name, vec![0; object.len as usize]);
        }
    }
    launch.succeed(&format!("unlock {SEALED} {UNLOCK}"));
    assert!(waiting.expect("saved")["swarm_bytes"].as_u64() > Some(2 * MIB as u64));
    waiting.expect_success();
    assert_holds(&launch, "new", "v2");
}

#[test]
fn a_withdrawal_ends_the_wait_and_a_sealed_fix_uses_what_was_fetched() {
    let launch = studio();
    let first = origin(&launch, "r2/public", "--also r1/public");
    let mut waiting = update(&launch, SEALED, "");
    waiting.expect("sealed");
    launch.succeed(&format!("withdraw {SEALED} --publisher-key r1/publisher.key --reason broken"));
    waiting.expect_failure(11, "broken");
    launch.fail(&format!("unlock {SEALED} {UNLOCK}"), 11, "broken");
    assert_holds(&launch, "game", "v1");
    drop(first);

    launch.write("v2/fix", "a line");
    refused(&launch, "v2 --keys r2 --base r2/public", "would show its files");
    release(&launch, "v2", "--open --out r3 --keys r2 --base r2/public --sealed");
    launch.copy("r2/public", "served");
    launch.copy("r3/public", "served");
    let (_origin, fix) = (origin(&launch, "served", ""), "served/release.manifest");
    assert!(status(&launch, fix)["download_bytes"].as_u64() < Some(100));
    launch.succeed(&format!("vouch {fix} --publisher-key r1/publisher.key"));
    launch.succeed(&format!("unlock {fix} --key r3/unlock.key --publisher-key r1/publisher.key"));
    assert_gives(&launch, fix, "v2");
    release(&launch, "v2", "--open --out r4 --keys r3 --base r3/public");
    launch.copy("r2/unlock.key", "v2/notes");
    refused(&launch, "v2", "is a secret key");
}

#[test]
fn parts_come_in_order_from_one_swarm_and_status_heeds_the_choice() {
    let launch = Launch::new(4 * MIB, "");
    fs::create_dir(launch.path("v1")).unwrap();
    for (name, bytes) in
        ["data", "game.exe", "game.elf", "hd.pak"].iter().zip(launch.bytes.chunks(MIB))
    {
        launch.write(&format!("v1/{name}"), bytes);
    }
    release(
        &launch,
        "v1",
        "--open --out r1 --part windows=*.exe --part linux=*.elf --part hd=hd.*",
    );
    let (_origin, manifest) = (origin(&launch, "r1/public", ""), "r1/public/release.manifest");
    assert_eq!(status(&launch, &format!("{manifest} --parts linux"))["download_bytes"], 2 * MIB);
    update(&launch, manifest, "--parts mac").expect_failure(2, "windows,linux,hd");
    launch.fail(&format!("status {manifest} --install game --parts="), 2, "`,` for none");

    let mut first = update(&launch, manifest, "--parts hd,linux");
    assert_eq!(first.expect("planned")["download_bytes"], 2 * MIB);
    assert_eq!(first.expect("playable")["parts"], json!(["linux"]));
    assert!(launch.has("game/game.elf"));
    assert_eq!(first.expect("planned")["download_bytes"], MIB);
    first.expect("saved");
    first.expect_success();
    assert!(launch.has("game/hd.pak") && !launch.has("game/game.exe"));
    launch.succeed(&format!("verify {manifest} --install game"));
    let now = status(&launch, manifest);
    assert_eq!(now["up_to_date"], true);
    assert_eq!(now["parts"][0], json!({ "name": "windows", "bytes": MIB, "chosen": false }));
    let all = status(&launch, &format!("{manifest} --parts all"));
    assert_eq!((&all["up_to_date"], &all["download_bytes"]), (&json!(false), &json!(MIB)));
    update(&launch, manifest, "--parts all").expect_success();
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_mirror_alone_brings_the_objects_and_then_the_key_and_only_a_cancel_deletes_them() {
    let launch = studio();
    launch.copy("r1/public/objects", "r2/public/objects");
    launch.copy(SEALED, "copy.manifest");
    let mirror = format!("--mirror {}/r2/public", site(&launch));
    let line = format!(
        "update copy.manifest --install game {mirror} --json --commands --listen 127.0.0.1:0"
    );
    for (order, is_kept) in [("stop", true), ("cancel", false)] {
        let mut run = Steered::run(&launch, &line);
        run.process.expect("sealed");
        run.order(order, "").expect_failure(9, "");
        assert_eq!(launch.has("game/.patchswarm/download"), is_kept);
    }
    let mut waiting = update(&launch, "copy.manifest", &format!("{mirror} --unconfirmed"));
    waiting.expect("sealed");
    launch.fail(&format!("unlock {SEALED} {UNLOCK} --origins-down"), 7, "no peer");
    waiting.expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_half_updated_game_is_made_playable_before_the_wait_for_a_key() {
    if !can_run("strace true") {
        return;
    }
    let launch = crate::updates::released("--open");
    release(&launch, "v1", "--open --out pub3 --keys pub2 --drop added --sealed");
    let keys = "--publisher-key pub2/publisher.key";
    let promote = |out| {
        launch.succeed(&format!("promote {out}/public/release.manifest --channel {LIVE} {keys}"))
    };
    promote("pub2");
    let _origin = crate::updates::origin(&launch, "--also pub3/public --no-http");
    let pin = read_key(&launch.path("pub2/publisher.key")).unwrap().id();
    let line = format!("update {}/{LIVE} --install game --publisher {pin}", site(&launch));
    let fault = "strace -f -o trace -P position.new -e openat -e inject=openat:error=EIO";
    let first = launch.command(&format!("{line} --max-disk 5MiB --listen 127.0.0.1:0"));
    assert_eq!(under(&Vec::from_iter(fault.split(' ')), &first).end().0, Some(1));
    launch
        .start("update pub3/public/release.manifest --install game --fetch-only")
        .expect_failure(5, "half updated");

    promote("pub3");
    let mut waiting = launch.start(&line);
    waiting.expect("sealed");
    assert_holds(&launch, "game", "v2");
    launch.succeed(&format!("unlock {LIVE} --key pub3/unlock.key {keys}"));
    waiting.expect_success();
    assert_eq!(waiting.count("saved"), 1);
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_hotfix_with_a_sealed_releases_keys_names_none_of_its_files_and_forgets_no_option() {
    let launch = studio();
    release(
        &launch,
        "v2",
        "--out r3 --keys r1 --sealed --keep pak --part all-data=pak --part all-data=dragon",
    );
    refused(&launch, "v1 --keys r3", "had the part all-data");
    release(&launch, "v1", "--out r4 --keys r3 --part all-data=pak --drop dragon");
    let manifest = read_manifest(&launch.path("r4/public/release.manifest")).unwrap();
    let hotfix = patchswarm_update::Release::new(manifest).unwrap();
    assert!(hotfix.index().kept.contains("pak") && !format!("{hotfix:?}").contains("dragon"));
}

#[test]
fn a_part_is_added_while_the_game_has_its_files_open() {
    let launch = studio();
    release(&launch, "v2", "--open --out r3 --keys r1 --part first=pak --part late=dragon");
    let (_origin, manifest) = (origin(&launch, "r3/public", ""), "r3/public/release.manifest");
    update(&launch, manifest, "--parts first").expect_success();
    let _game = fs::File::open(launch.path("game/pak")).unwrap();
    update(&launch, manifest, "--parts first,late").expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn the_key_stays_secret_if_only_an_origin_knows_of_the_withdrawal() {
    let launch = studio();
    fs::create_dir(launch.path("elsewhere")).unwrap();
    launch.copy("r2/public", "served");
    launch.copy(SEALED, "elsewhere/copy.manifest");
    launch.copy("r1/publisher.key", "elsewhere/publisher.key");
    let _origin = origin(&launch, "served", "--also r1/public");
    let keys = "--publisher-key elsewhere/publisher.key";
    launch.succeed(&format!("withdraw elsewhere/copy.manifest {keys} --reason postponed"));
    launch.fail(&format!("unlock {SEALED} {UNLOCK}"), 11, "postponed");
    assert_eq!(status(&launch, SEALED)["sealed"], true);
}

#[test]
fn a_release_that_could_inherit_only_from_a_sealed_one_with_no_key_is_refused() {
    let launch = studio();
    fs::remove_file(launch.path("r2/unlock.key")).unwrap();
    refused(&launch, "v1 --keys r2", "cannot take over");
    refused(&launch, "v2 --keys r2 --sealed", "cannot take over");
    release(&launch, "v1", "--open --out r3 --keys r2 --base r1/public");
    release(&launch, "v1", "--open --out r4 --keys r2 --product another");
}

#[test]
fn the_wait_for_a_key_tells_of_its_channels_expiry_and_goes_on_after_a_renewal() {
    let launch = studio();
    let _origin = origin(&launch, "r2/public", "--also r1/public");
    // On a slow machine a short channel expires before the update starts.
    let outlast = |seconds| {
        promote(&launch, 2, &format!("--valid {seconds}s"));
        let mut waiting = update(&launch, LIVE, "--ask-for 1h");
        waiting.wait_until(|it| it["reason"] == "expired").map(|_| waiting)
    };
    let mut waiting = [2, 10, 60].into_iter().find_map(outlast).unwrap();
    promote(&launch, 2, "--valid 1d");
    launch.succeed(&format!("unlock {LIVE} {UNLOCK}"));
    waiting.expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_stale_live_channel_does_not_undo_what_the_preloads_channel_has_installed() {
    let launch = studio();
    let _origin = origin(&launch, "r2/public", "--also r1/public");
    let stale = promote(&launch, 1, "");
    launch.succeed(&format!(
        "promote {SEALED} --channel next.channel --publisher-key r1/publisher.key"
    ));
    promote(&launch, 2, "");
    launch.succeed(&format!("unlock {LIVE} {UNLOCK}"));
    assert_gives(&launch, "next.channel", "v2");
    replace(&launch, LIVE, &stale);
    update(&launch, LIVE, "").expect_failure(3, "a cache may be behind");
    assert_holds(&launch, "game", "v2");
}

#[test]
fn nor_does_one_that_names_a_hotfix_made_after_the_preload() {
    let launch = studio();
    launch.write("v1/fix", "a hotfix");
    release(&launch, "v1", "--open --out r3 --keys r1");
    let _origin = origin(&launch, "r2/public", "--also r1/public --also r3/public");
    launch.succeed(&format!(
        "promote {SEALED} --channel next.channel --publisher-key r1/publisher.key"
    ));
    promote(&launch, 3, "");
    launch.succeed(&format!("unlock next.channel {UNLOCK}"));
    assert_gives(&launch, "next.channel", "v2");
    launch.write("game/.patchswarm/profile", "rot");
    update(&launch, LIVE, "").expect_failure(3, "did not come by this channel");
    assert_holds(&launch, "game", "v2");

    launch.succeed(&format!("renew {LIVE} --key r1/publisher.key"));
    update(&launch, LIVE, "").expect_failure(3, "did not come by this channel");
    update(&launch, LIVE, "--allow-older").expect_success();
    assert_holds(&launch, "game", "v1");
}
