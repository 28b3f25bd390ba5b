//! What `promote` and `renew` refuse to make public, and what they refuse to undo.

use patchswarm_runtime::files::{Lock, read_key, read_manifest};
use patchswarm_trust::{ChannelFile, ChannelState, KeyRole, Ledger, PeerId};

use crate::channels::{add_release, assert_gives};
use crate::following::{id, origin};
use crate::harness::{BINARY, Launch, Process};
use crate::uploads::site;
use crate::withdrawals::withdrawal_of;

pub(crate) const LIVE: &str = "www/live.channel";
pub(crate) const RENEW: &str = "renew www/live.channel --key r1/renewal.key";

/// `r1`, and so many more releases with its keys, each on the one before.
pub(crate) fn releases(count: u8) -> Launch {
    let launch = Launch::new(300_000, "");
    add_release(&launch, 1, "--open");
    for number in 2..=count {
        add_release(&launch, number, &format!("--open --keys r1 --base r{}", number - 1));
    }
    launch
}

pub(crate) fn promotion(number: u8) -> String {
    format!(
        "promote r{number}/public/release.manifest --copy --channel {LIVE} --publisher-key r1/publisher.key"
    )
}

/// The same on another site, whose channel of that name is the same channel.
pub(crate) fn promotion_on(site: &str, number: u8) -> String {
    format!("{} --same-channel", promotion(number).replace("www", site))
}

pub(crate) fn channel_file(launch: &Launch, path: &str) -> ChannelFile {
    ChannelFile::from_bytes(&launch.read(path)).unwrap()
}

pub(crate) fn ledger(launch: &Launch, path: &str) -> Ledger {
    Ledger::from_copy(&launch.read(path)).unwrap()
}

/// What the file at `path` says of its own channel.
pub(crate) fn channel(launch: &Launch, path: &str) -> ChannelState {
    ledger(launch, path).channel(path.rsplit('/').next().unwrap()).unwrap().clone()
}

/// The id of the release that is live by this file.
pub(crate) fn live(launch: &Launch, path: &str) -> String {
    channel(launch, path).live.unwrap().to_string()
}

pub(crate) fn renewers(launch: &Launch, path: &str) -> Vec<PeerId> {
    ledger(launch, path).keys().with_role(KeyRole::Renew).collect()
}

/// The path of the manifest that `promote --copy` has written.
pub(crate) fn copy_of(launch: &Launch, number: u8) -> String {
    format!("www/releases/{}/release.manifest", &id(launch, number)[..16])
}

/// Returns once it serves this release.
pub(crate) fn follower(launch: &Launch, number: u8) -> Process {
    let (mut origin, id) = (origin(launch, LIVE, ""), id(launch, number));
    origin.wait_until(|it| it["event"] == "started" && it["patch"] == id).unwrap();
    origin
}

/// That of the first release's pak, from a folder of objects.
fn largest_object(launch: &Launch) -> String {
    let manifest = read_manifest(&launch.path("r1/public/release.manifest")).unwrap();
    let object = manifest.objects().max_by_key(|it| it.len).unwrap();
    std::path::Path::new(&object.path()).display().to_string()
}

#[test]
fn a_promotion_that_waits_its_turn_reads_its_source_only_then() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    let earlier = launch.read(LIVE);
    launch.succeed(&promotion(2));
    let later = launch.read(LIVE);
    launch.write(LIVE, earlier);

    let turn = Lock::on_folder(&launch.path("www")).unwrap().unwrap();
    let mut command = launch.command(&format!(
        "promote {LIVE} --channel www/beta.channel --publisher-key r1/publisher.key"
    ));
    launch.preload(
        &mut command,
        r#"int flock(int file, int how) {
            int result = syscall(SYS_flock, file, how);
            if (result) write(1, "waiting\n", 8);
            return result;
        }"#,
    );
    let mut waiting = Process::spawn(command);
    waiting.expect_line("waiting");
    launch.write(LIVE, later);
    drop(turn);
    waiting.expect_success();
    assert_eq!(live(&launch, "www/beta.channel"), id(&launch, 2));
}

#[test]
fn a_new_channel_must_be_named_as_one() {
    let launch = releases(1);
    launch.fail(&promotion(1).replace("live.channel", "live"), 2, "ends in .channel");
    assert!(!launch.has("www"));
}

#[test]
fn the_secret_in_a_sources_url_stays_out_of_the_channel() {
    let launch = releases(1);
    launch.succeed(&promotion(1).replace("live", "beta"));
    let private = site(&launch).replace("//", "//staff:hunter2@");
    let line = format!(
        "promote {private}/www/beta.channel --channel {LIVE} --publisher-key r1/publisher.key"
    );
    launch.fail(&line, 2, "--url");
    assert!(!launch.has(LIVE));
    launch.succeed(&format!("{line} --url {}/{}", site(&launch), copy_of(&launch, 1)));
    assert!(!String::from_utf8_lossy(&launch.read(LIVE)).contains("hunter2"));
}

#[test]
fn a_damaged_object_is_replaced_or_stops_the_promotion() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    let path = format!("www/objects/{}", largest_object(&launch));
    let sound = launch.read(&path);
    for damaged in [[&[!sound[0]], &sound[1..]].concat(), [&sound[..], b"\n"].concat()] {
        launch.write(&path, damaged);
        let onward =
            format!("promote {LIVE} --channel www/beta.channel --publisher-key r1/publisher.key");
        launch.fail(&onward, 5, "is damaged");
        launch.succeed(&promotion(2));
        assert!(launch.read(&path) == sound);
    }
}

#[test]
fn a_sealed_release_brings_the_site_nothing_of_an_open_base() {
    let launch = releases(1);
    add_release(&launch, 2, "--open --keys r1 --base r1 --sealed");
    add_release(&launch, 3, "--open --keys r1 --base r2 --sealed");
    for number in [1, 3] {
        launch.succeed(&promotion(number).replace(LIVE, "staging/test.channel"));
    }
    let from_staging = promotion(3).replace("r3/public/release.manifest", "staging/test.channel");
    for line in [promotion(2), promotion(3), from_staging] {
        launch.fail(&line, 2, "is not sealed");
        assert!(!launch.has("www/objects"));
    }
    launch.succeed(&promotion(1));
    assert!(launch.succeed(&promotion(3)).contains("\nsealed "));
}

#[test]
fn a_channel_lists_no_base_whose_objects_lie_beside_it() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    for number in 2..=8 {
        launch.write(&format!("v1/day-{number}"), rand::random::<[u8; 32]>());
        let options =
            format!("--open --keys r1 --base r{} --out r{number} --number {number}", number - 1);
        crate::updates::release(&launch, "v1", &options);
        launch.succeed(&promotion(number));
    }
    assert_eq!(channel_file(&launch, LIVE).hints.len(), 3);
    let _origin = follower(&launch, 8);
    assert_gives(&launch, LIVE, "v1");
}

#[test]
fn a_fix_can_be_fetched_though_its_base_was_withdrawn_and_rolled_back() {
    let launch = releases(2);
    launch.write("v2/fix", "mended");
    crate::updates::release(&launch, "v2", "--open --keys r1 --base r2 --out r3 --number 3");
    let web = site(&launch);
    let by_url =
        |number| promotion(number).replace("--copy", &format!("--url {web}/r{number}/public/"));
    let (_, said) = Process::spawn(launch.command(&by_url(3).replace("live", "alone"))).end();
    assert!(said.contains("will not find"), "{said}");

    launch.succeed(&by_url(1));
    launch.succeed(&by_url(2));
    crate::channels::withdraw(&launch, 2);
    launch.succeed(&by_url(1));
    launch.succeed(&by_url(3));
    let (hints, state) = (channel_file(&launch, LIVE).hints, channel(&launch, LIVE));
    assert!(
        hints.iter().any(|it| it.patch.to_string() == id(&launch, 2) && !state.serves(it.patch))
    );
    let _origin = follower(&launch, 3);
    assert_gives(&launch, LIVE, "v2");
}

#[test]
fn a_web_server_can_enter_the_folders_that_promote_has_made() {
    let launch = releases(1);
    let line = promotion(1).replace("www/", "www/game/");
    let script = format!("umask 077; \"$0\" {line} >&2 && find www -type d ! -perm -005");
    let mut shell = std::process::Command::new("sh");
    let ended = shell.args(["-c", &script, BINARY]).current_dir(launch.path("")).output().unwrap();
    assert!(ended.status.success() && ended.stdout.is_empty(), "{ended:?}");
}

#[test]
fn an_old_copy_of_a_channel_is_neither_renewed_nor_signed_again() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    launch.copy("www", "job");
    let old = launch.read(LIVE);
    launch.succeed(&promotion(2));
    let _origin = follower(&launch, 1);
    launch.fail(&RENEW.replace("www", "job"), 5, "an old copy");
    let again =
        "promote job/live.channel --channel job/live.channel --publisher-key r1/publisher.key";
    launch.fail(again, 5, "an old copy");
    assert_eq!(launch.read("job/live.channel"), old);
    launch.succeed(RENEW);
}

#[test]
fn a_job_with_only_the_channels_file_renews_it_until_the_web_has_a_later_one() {
    let (launch, job) = (releases(2), Launch::new(1, ""));
    launch.succeed(&promotion(1));
    job.write("live.channel", launch.read(LIVE));
    job.write("renewal.key", launch.read("r1/renewal.key"));
    let line = format!("renew live.channel --key renewal.key --live-at {}/{LIVE}", site(&launch));
    let origin = follower(&launch, 1);
    job.succeed(&line);
    assert!(ledger(&job, "live.channel").renewed_ms() > ledger(&launch, LIVE).renewed_ms());
    drop(origin);
    launch.succeed(&promotion(2));
    job.fail(&format!("{line} --origins-down"), 5, "an old copy");
}

#[test]
fn a_channel_is_not_renewed_if_only_an_origin_knows_that_the_release_is_withdrawn() {
    let launch = releases(1);
    launch.copy("r1", "laptop");
    launch.succeed(&promotion(1));
    let _origin = follower(&launch, 1);
    let line = "withdraw laptop/public/release.manifest --publisher-key laptop/publisher.key";
    launch.fail(line, 7, "does not find the change at www/live.channel");
    launch.fail(RENEW, 11, "promote another");
}

#[test]
fn a_withdrawal_that_is_damaged_beside_the_key_stops_a_promotion() {
    let launch = releases(1);
    launch.copy("r1/public", "uploaded");
    let withdrawal = withdrawal_of(&launch, "uploaded/release.manifest", "r1/publisher.key");
    launch.write("r1/public/release.manifest.statement", &withdrawal[..withdrawal.len() - 1]);
    launch.fail(&promotion(1).replace("r1/public/", "uploaded/"), 3, "statement");
}

#[test]
fn a_clock_that_is_behind_does_not_bring_the_expiry_forward() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    let (_origin, key) = (follower(&launch, 1), read_key(&launch.path("r1/renewal.key")).unwrap());
    for (ahead_ms, code) in [(240_000, 0), (8 * 86_400_000, 5)] {
        let mut ahead = channel_file(&launch, LIVE);
        ahead.ledger =
            ahead.ledger.renewed(&key, patchswarm_runtime::unix_ms() + ahead_ms).unwrap();
        crate::channels::replace(&launch, LIVE, &ahead.to_bytes().unwrap());
        assert_eq!(Process::spawn(launch.command(RENEW)).end().0, Some(code));
        assert_eq!(ledger(&launch, LIVE).renewed_ms(), ahead.ledger.renewed_ms());
    }
}

#[test]
fn with_no_sure_origin_nothing_is_renewed_and_that_fails_once_half_the_time_has_passed() {
    let launch = releases(1);
    for (valid, code) in [("7d", 0), ("1s", 7)] {
        launch.succeed(&format!("{} --valid {valid}", promotion(1)));
        std::thread::sleep(std::time::Duration::from_millis(500));
        let before = launch.read(LIVE);
        assert_eq!(Process::spawn(launch.command(RENEW)).end().0, Some(code));
        assert_eq!(launch.read(LIVE), before);
    }
    let before = ledger(&launch, LIVE);
    launch.succeed(&format!("{RENEW} --origins-down"));
    assert!(ledger(&launch, LIVE).renewed_ms() > before.renewed_ms());
}

#[test]
fn a_channel_of_the_same_name_in_another_folder_needs_same_channel() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    launch.fail(&promotion(1).replace("www", "staging"), 2, "--same-channel");
    assert!(!launch.has("staging"));
    assert!(launch.succeed(&promotion_on("staging", 2)).contains("lacks its new live release"));
    assert_eq!(live(&launch, LIVE), id(&launch, 1));
    launch.succeed(&promotion_on("www", 2));
    assert_eq!(ledger(&launch, LIVE), ledger(&launch, "staging/live.channel"));
}

#[test]
fn a_buckets_address_never_becomes_a_folder() {
    let launch = releases(1);
    for line in [
        promotion(1).replace("www", "s3://bucket"),
        format!("{} --renewal-key s3://bucket/renewal.key", promotion(1)),
        RENEW.replace("www", "s3://bucket"),
        "withdraw s3://bucket/live.channel --publisher-key r1/publisher.key".into(),
        "release v1 --origin localhost:1 --out s3://bucket/r2".into(),
        "release v1 --origin localhost:1 --out r2 --base s3://bucket/live.channel".into(),
        "publish v1 --origin localhost:1 --out gs://bucket".into(),
    ] {
        launch.fail(&line, 2, "is a URL");
    }
    assert!(["s3:", "gs:", "www", "r2"].iter().all(|it| !launch.has(it)));
}

#[test]
fn a_job_with_a_stale_checkout_does_not_undo_a_hotfix_that_an_origin_holds() {
    let (launch, job) = (releases(3), Launch::new(1, ""));
    ["live", "beta"].iter().for_each(|it| _ = launch.succeed(&promotion(1).replace("live", it)));
    ["www", "r3/public"].iter().for_each(|it| launch.copy(it, job.path(it).to_str().unwrap()));
    job.write("publisher.key", launch.read("r1/publisher.key"));
    launch.copy("r2/public/objects", job.path("r3/public/objects").to_str().unwrap());
    launch.succeed(&promotion(2));
    let _origin = follower(&launch, 2);
    job.succeed(
        "promote r3/public/release.manifest --copy --channel www/beta.channel --publisher-key publisher.key \
         --same-channel",
    );
    job.copy("www", launch.path("www").to_str().unwrap());
    assert_eq!(live(&launch, "www/beta.channel"), id(&launch, 3));
    assert_gives(&launch, LIVE, "v2");
}
