//! `promote`, `renew`, and `update` by a channel.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use patchswarm_runtime::files::{read_key, read_manifest};
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{ChangeId, ChannelFile, ChannelState, Draft, Hint, Ledger, ReleaseEntry};

use crate::harness::{Launch, Process};
use crate::orders::Steered;
use crate::update_faults::{can_run, copy, under};
use crate::updates::{MANIFEST, assert_holds, release};
use crate::uploads::site;

pub(crate) const LIVE: &str = "live.channel";

/// A launch that has this file gives every update `--unconfirmed`.
pub(crate) const UNCONFIRMED: &str = "unconfirmed";

/// Three builds, `v1` to `v3`, released into `r1` to `r3` with the same keys.
pub(crate) fn studio(options: &str) -> Launch {
    let launch = Launch::new(300_000, "");
    for number in 1..=3 {
        let keys = if number > 1 { "--keys r1" } else { "" };
        add_release(&launch, number, &format!("{keys} {options}"));
    }
    launch
}

pub(crate) fn add_release(launch: &Launch, number: u8, options: &str) {
    fs::create_dir(launch.path(&format!("v{number}"))).unwrap();
    launch.write(&format!("v{number}/pak"), &launch.bytes);
    launch.write(&format!("v{number}/version"), [number]);
    let options = options.replace("NUMBER", &number.to_string());
    release(launch, &format!("v{number}"), &format!("--out r{number} --number {number} {options}"));
}

/// The same, with the launch's folder on the web as every release's mirror. Returns that site too. No origin
/// need run, since [`update`] then goes on unconfirmed, and only the install's own rules judge a release.
pub(crate) fn mirrored_studio() -> (Launch, String) {
    let launch = Launch::new(300_000, "");
    launch.write(UNCONFIRMED, "");
    let site = site(&launch);
    for number in 1..=3 {
        let keys = if number > 1 { "--keys r1" } else { "" };
        add_release(&launch, number, &format!("{keys} --open --mirror {site}/rNUMBER/public"));
    }
    (launch, site)
}

pub(crate) fn promotion(number: u8, channel: &str) -> String {
    format!(
        "promote r{number}/public/release.manifest --channel {channel} --publisher-key r1/publisher.key"
    )
}

/// Returns the channel's file.
pub(crate) fn promote(launch: &Launch, number: u8, options: &str) -> Vec<u8> {
    launch.succeed(&format!("{} {options}", promotion(number, LIVE)));
    launch.read(LIVE)
}

pub(crate) fn pin(launch: &Launch) -> String {
    format!("--publisher {}", read_key(&launch.path("r1/publisher.key")).unwrap().id())
}

pub(crate) fn update(launch: &Launch, channel: &str, options: &str) -> Process {
    let is_implied = launch.has(UNCONFIRMED) && !options.contains("--unconfirmed");
    let risk = if is_implied { "--unconfirmed" } else { "" };
    launch.start(&format!("update {channel} --install game {} {risk} {options}", pin(launch)))
}

pub(crate) fn ledger_in(file: &[u8]) -> Ledger {
    Ledger::from_copy(file).unwrap()
}

#[track_caller]
pub(crate) fn assert_gives(launch: &Launch, channel: &str, build: &str) {
    update(launch, channel, "").expect_success();
    assert_holds(launch, "game", build);
}

pub(crate) fn origin(launch: &Launch, public: &str, options: &str) -> Process {
    let line =
        format!("origin {public}/release.manifest {public} --key r1/origin-0.key --no-http --json");
    let mut origin = Process::spawn(
        launch.command(&format!("{line} --listen 127.0.0.1:{} {options}", launch.port)),
    );
    origin.expect("started");
    origin
}

/// Makes the live channel what a thief of the first key would make of an `earlier` copy, with this release live. The
/// thief may hand the game to an `heir` of its own.
pub(crate) fn forge(launch: &Launch, earlier: &[u8], number: u8, heir: Option<&str>) {
    let location = format!("r{number}/public/release.manifest");
    let patch = read_manifest(&launch.path(&location)).unwrap().id();
    let (ledger, mut key) =
        (ledger_in(earlier), read_key(&launch.path("r1/publisher.key")).unwrap());
    let (mut draft, channel) =
        (Draft::after(&ledger, ChangeId(rand::random())), ledger.channel(LIVE).unwrap());
    let entry = ledger.release(channel.live.unwrap()).unwrap();
    draft.set_release(patch, ReleaseEntry { number: number.into(), ..entry.to_entry() });
    draft.set_channel(LIVE, ChannelState { live: Some(patch), highest_rank: 9, ..channel.clone() });
    if let Some(heir) = heir.map(|it| read_key(&launch.path(it)).unwrap()) {
        draft.hand_over(&key, heir.id()).unwrap();
        key = heir;
    }
    let (ledger, hints) = (draft.sign(&key, unix_ms()).unwrap(), vec![Hint { patch, location }]);
    replace(launch, LIVE, &ChannelFile { ledger, hints }.to_bytes().unwrap());
}

/// With nobody to tell.
pub(crate) fn withdraw(launch: &Launch, number: u8) {
    let manifest = format!("r{number}/public/release.manifest");
    let withdrawal = crate::withdrawals::withdrawal_of(launch, &manifest, "r1/publisher.key");
    replace(launch, &format!("{manifest}.statement"), &withdrawal);
}

/// In one step, since a process may be reading it.
pub(crate) fn replace(launch: &Launch, name: &str, bytes: &[u8]) {
    launch.write("draft", bytes);
    fs::rename(launch.path("draft"), launch.path(name)).unwrap();
}

/// Takes the clocks of those who have `--clock-shift shift` past a week's expiry.
pub(crate) fn let_eight_days_pass(launch: &Launch) {
    let file = fs::File::options().write(true).open(launch.path("shift")).unwrap();
    file.write_all_at(&(8 * 86_400_000_000_i64).to_le_bytes(), 0).unwrap();
}

#[test]
fn a_player_follows_releases_a_rollback_and_a_beta_by_url() {
    assert_a_player_follows(true);
}

#[test]
fn and_by_file() {
    assert_a_player_follows(false);
}

fn assert_a_player_follows(is_on_the_web: bool) {
    let (launch, site) = mirrored_studio();
    let at = |name: &str| if is_on_the_web { format!("{site}/{name}") } else { name.into() };
    for number in [1, 2, 1] {
        promote(&launch, number, "");
        assert_gives(&launch, &at(LIVE), &format!("v{number}"));
    }
    launch.succeed(&promotion(3, "betas/beta.channel"));
    update(&launch, &at("betas/beta.channel"), "--allow-older").expect_success();
    assert_gives(&launch, &at("betas/beta.channel"), "v3");
    update(&launch, &at(LIVE), "").expect_failure(3, "--allow-older");
    update(&launch, &at(LIVE), "--allow-older").expect_success();
    assert_gives(&launch, &at(LIVE), "v1");
    launch.succeed(&format!("verify {} --install game", at(LIVE)));

    launch.succeed(
        "promote betas/beta.channel --channel live.channel --publisher-key r1/publisher.key",
    );
    assert_gives(&launch, &at(LIVE), "v3");
}

#[test]
fn an_older_channel_is_refused_whichever_of_the_installs_notes_are_lost() {
    let (launch, _) = mirrored_studio();
    let first = promote(&launch, 1, "");
    let bad = promote(&launch, 3, "");
    let rollback = promote(&launch, 2, "");
    assert_gives(&launch, LIVE, "v2");
    launch.write(LIVE, bad);
    for lost in ["installed", "installed.copy", "profile"] {
        launch.write(&format!("game/.patchswarm/{lost}"), "rot");
        update(&launch, LIVE, "--allow-older").expect_failure(3, "older than the one");
    }
    launch.write(LIVE, &rollback);
    assert_gives(&launch, LIVE, "v2");
    launch.write(LIVE, first);
    fs::remove_dir_all(launch.path("game/.patchswarm/state")).unwrap();
    fs::remove_file(launch.path("r1/public/release.manifest.statement")).unwrap();
    let profile = ["profile", "profile.copy"].map(|it| format!("game/.patchswarm/{it}"));
    profile.iter().for_each(|it| launch.write(it, "rot"));
    update(&launch, LIVE, "--allow-older").expect_failure(5, "are damaged");
    profile.iter().for_each(|it| fs::remove_file(launch.path(it)).unwrap());
    (0..2).for_each(|_| update(&launch, LIVE, "").expect_failure(3, "older than the installed"));
    launch.write(LIVE, rollback);
    assert_gives(&launch, LIVE, "v2");
}

#[test]
fn a_rollback_reaches_a_game_that_came_by_a_manifest() {
    let (launch, _) = mirrored_studio();
    assert_gives(&launch, "r2/public/release.manifest", "v2");
    promote(&launch, 2, "");
    promote(&launch, 1, "");
    let mut origin = crate::following::origin(&launch, LIVE, "");
    origin.expect("started");
    assert_gives(&launch, LIVE, "v1");
}

#[test]
fn nothing_else_of_the_publishers_passes_for_the_channel() {
    let (launch, site) = mirrored_studio();
    let url = format!("{site}/{LIVE}");
    launch.succeed(&promotion(3, "beta.channel"));
    for (other, said) in [
        ("beta.channel", "has no channel"),
        ("r3/public/release.manifest", "in the place of a channel"),
    ] {
        launch.write(LIVE, launch.read(other));
        update(&launch, &url, "").expect_failure(3, said);
    }
    fs::remove_file(launch.path(LIVE)).unwrap();
    promote(&launch, 1, "");
    assert_gives(&launch, &url, "v1");

    add_release(&launch, 4, "--keys r1 --open --product other --force");
    launch.fail(&promotion(4, LIVE), 2, "channels of its own");
    launch.succeed(&format!("{} --copy", promotion(4, "other/live.channel")));
    update(&launch, "other/live.channel", "").expect_failure(3, "\"other\"");

    // An earlier version would begin a channel of any name.
    let mut file = ChannelFile::from_bytes(&launch.read(LIVE)).unwrap();
    let mut draft = Draft::after(&file.ledger, ChangeId([7; 16]));
    draft.set_channel("latest", file.ledger.channel(LIVE).unwrap().clone());
    let key = read_key(&launch.path("r1/publisher.key")).unwrap();
    file.ledger = draft.sign(&key, unix_ms()).unwrap();
    launch.write("latest", file.to_bytes().unwrap());
    launch.succeed(&promotion(2, "latest"));
    update(&launch, "latest", "--allow-older").expect_success();
    assert_gives(&launch, "latest", "v2");
    launch.write("r2/public/release.manifest", launch.read("r3/public/release.manifest"));
    update(&launch, "latest", "").expect_failure(3, "not the release that the channel names");
    launch.write("latest", launch.read("r3/public/release.manifest"));
    update(&launch, "latest", "").expect_failure(3, "in the place of a channel");
    assert_holds(&launch, "game", "v2");
}

/// Only a change that stops a key may be dated before the last one.
pub(crate) fn let_it_be_backdated(draft: &mut Draft) {
    draft.revoke(patchswarm_trust::PeerId([7; 32]));
}

#[test]
fn an_expired_channel_is_refused_until_the_renewal_key_alone_has_renewed_it() {
    let (launch, _) = mirrored_studio();
    let mut file = ChannelFile::from_bytes(&promote(&launch, 1, "")).unwrap();
    assert_gives(&launch, LIVE, "v1");
    // The next change was signed eight days ago.
    let key = read_key(&launch.path("r1/publisher.key")).unwrap();
    let mut draft = Draft::after(&file.ledger, ChangeId([7; 16]));
    let_it_be_backdated(&mut draft);
    file.ledger = draft.sign(&key, unix_ms() - 8 * 86_400_000).unwrap();
    launch.write(LIVE, file.to_bytes().unwrap());
    update(&launch, LIVE, "--unconfirmed").expect_failure(13, "has expired");

    launch.fail("renew live.channel --key r1/admission.key", 4, "cannot renew");
    launch.fail(&promotion(2, LIVE).replace("publisher.key", "renewal.key"), 4, "--previous-key");
    let _origin = origin(&launch, "r1/public", "");
    launch.succeed("renew live.channel --key r1/renewal.key");
    assert_gives(&launch, LIVE, "v1");
}

#[test]
fn a_launcher_that_pins_the_first_key_follows_a_handover_and_then_refuses_that_key() {
    let (launch, site) = mirrored_studio();
    let before = promote(&launch, 1, "");
    assert_gives(&launch, LIVE, "v1");
    add_release(&launch, 4, &format!("--open --mirror {site}/r4/public"));
    let by = |number, key: &str| {
        promotion(number, LIVE).replace("r1/publisher", &format!("{key}/publisher"))
    };
    launch.fail(&by(4, "r4"), 4, "--previous-key");
    launch.succeed(&format!("{} --previous-key r1/publisher.key", by(4, "r4")));
    assert_gives(&launch, LIVE, "v4");
    launch.fail(&by(2, "r1"), 4, "handed over");
    launch.succeed(&by(2, "r4"));
    assert_gives(&launch, LIVE, "v2");
    launch
        .succeed(&format!("{} --handovers-from {LIVE}", by(4, "r4").replace(LIVE, "beta.channel")));
    update(&launch, "beta.channel", "--allow-older").expect_success();
    assert_gives(&launch, "beta.channel", "v4");

    // A thief of the first key signs a later ledger, a handover of its own, or a plain manifest.
    for heir in [None, Some("pub/publisher.key")] {
        forge(&launch, &before, 3, heir);
        update(&launch, LIVE, "").expect_failure(3, "handed over");
    }
    update(&launch, "r3/public/release.manifest", "").expect_failure(3, "handed over");
    assert_holds(&launch, "game", "v4");
}

#[test]
fn a_launcher_that_pins_the_new_key_undoes_a_thiefs_handover() {
    let (launch, _) = mirrored_studio();
    let before = promote(&launch, 1, "");
    let key = launch.succeed("identity --state studio");
    let line = promotion(2, LIVE).replace("r1/publisher", "studio/identity");
    forge(&launch, &before, 3, Some("pub/publisher.key"));
    assert_gives(&launch, LIVE, "v3");
    launch.write(LIVE, &before);
    launch.succeed(&format!("{line} --previous-key r1/publisher.key"));
    update(&launch, LIVE, "").expect_failure(3, "handed over");
    launch
        .start(&format!("update {LIVE} --install game --unconfirmed --publisher {key}"))
        .expect_success();
    assert_holds(&launch, "game", "v2");
    assert_gives(&launch, LIVE, "v2");
    forge(&launch, &before, 3, Some("pub/publisher.key"));
    update(&launch, LIVE, "").expect_failure(3, "handed over");
}

#[test]
fn a_promotion_keeps_the_channels_lifetime() {
    let launch = studio("--open");
    promote(&launch, 1, "--valid 1h");
    let ledger = ledger_in(&promote(&launch, 2, ""));
    assert_eq!(ledger.channel(LIVE).unwrap().valid_ms, Some(3_600_000));
}

#[test]
fn a_rollback_stops_serving_a_hotfix_whose_withdrawal_is_yet_to_be_uploaded() {
    let launch = Launch::new(300_000, "");
    add_release(&launch, 1, "--open");
    add_release(&launch, 2, "--open --keys r1 --base r1/public");
    copy(&launch, "r2/public", "uploaded");
    let by_r2 = |public| {
        format!(
            "promote {public}/release.manifest --channel {LIVE} --publisher-key r2/publisher.key"
        )
    };
    launch.succeed(&by_r2("uploaded"));
    withdraw(&launch, 2);
    launch.succeed(&by_r2("r1/public"));
    assert_eq!(ledger_in(&launch.read(LIVE)).channel(LIVE).unwrap().served().count(), 1);
    launch.fail(&by_r2("uploaded"), 11, "withdrawn");
}

#[test]
fn promotions_and_renewals_at_once_lose_no_release_and_a_crashs_draft_is_in_nobodys_way() {
    let launch = studio("--open");
    let first = promote(&launch, 1, "");
    let _origin = origin(&launch, "r1/public", "--also r2/public --also r3/public");
    launch.write("live.channel.new", &first[..40]);
    let renewal = || "renew live.channel --key r1/renewal.key".to_string();
    let lines = [renewal(), promotion(2, LIVE), renewal(), promotion(3, LIVE), renewal()];
    lines
        .map(|it| Process::spawn(launch.command(&it)))
        .iter_mut()
        .for_each(Process::expect_success);
    let last = launch.read(LIVE);
    assert!(ledger_in(&last).follows(&ledger_in(&first)));
    assert_eq!(ledger_in(&last).channel(LIVE).unwrap().served().count(), 3);

    launch.write(LIVE, &last[..100]);
    launch.fail(&promotion(1, LIVE), 3, "not a whole patchswarm ledger or channel");
    launch.fail(&promotion(1, "patch"), 3, "this is not a");
    launch.assert_is_the_patch("patch");
}

#[test]
fn a_known_withdrawal_wins_over_a_channel_that_still_names_the_release() {
    let (launch, _) = mirrored_studio();
    promote(&launch, 1, "");
    promote(&launch, 2, "");
    let origin = origin(&launch, "r2/public", "");
    let said =
        launch.succeed("withdraw live.channel --publisher-key r2/publisher.key --reason crashes");
    assert!(said.contains("to promote another release"), "{said}");
    drop(origin);
    update(&launch, LIVE, "").expect_failure(11, "crashes");
    launch.fail("renew live.channel --key r1/renewal.key", 11, "promote another");
    launch.fail(&promotion(2, "beta.channel"), 11, "crashes");

    let withdrawn = ledger_in(&launch.read(LIVE)).channel(LIVE).unwrap().live.unwrap();
    assert!(!ledger_in(&promote(&launch, 1, "")).channel(LIVE).unwrap().serves(withdrawn));
    assert_gives(&launch, LIVE, "v1");
}

/// Nobody serves the first release, so the player is still at it when the channel goes on.
#[test]
fn an_update_goes_on_to_the_next_release_in_mid_download_even_if_its_own_is_withdrawn() {
    for is_withdrawn in [false, true] {
        let launch = studio("--open");
        let first = promote(&launch, 1, "");
        let mut player = update(&launch, &format!("{}/{LIVE}", site(&launch)), "");
        player.expect("started");
        promote(&launch, 2, "");
        is_withdrawn.then(|| withdraw(&launch, 1));
        let _origin = origin(&launch, "r2/public", "");
        assert_eq!(player.expect("saved")["version"], "v2");
        player.expect_success();
        launch.write(LIVE, first);
        update(&launch, LIVE, "").expect_failure(3, "older than the one");
    }
}

#[test]
fn an_update_waits_for_the_next_releases_manifest_and_for_its_ticket() {
    let launch = studio("");
    let key = launch.succeed("identity --state state");
    let write_ticket = || {
        let ticket =
            launch.succeed(&format!("ticket {LIVE} {key} --key r1/admission.key --this-release"));
        launch.write("ticket", ticket);
    };
    let first = promote(&launch, 1, "");
    write_ticket();
    let second = promote(&launch, 2, "");
    launch.write(LIVE, first);
    fs::remove_file(launch.path("r1/public/release.manifest.statement")).unwrap();
    let mut player = update(&launch, LIVE, "--state state --ticket ticket");
    player.expect("started");
    fs::rename(launch.path("r2"), launch.path("on-its-way")).unwrap();
    replace(&launch, LIVE, &second);
    let next = player.expect("superseded")["release"].clone();
    assert_eq!(player.expect("unconfirmed")["reason"], "superseded");
    fs::rename(launch.path("on-its-way"), launch.path("r2")).unwrap();
    assert_eq!(player.expect("needs_ticket")["release"], next);
    write_ticket();
    let _origin = origin(&launch, "r2/public", "");
    player.expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_ticket_that_was_sent_outlasts_the_stale_file_and_a_second_promotion() {
    let launch = studio("");
    let key = launch.succeed("identity --state state");
    let ticket =
        || launch.succeed(&format!("ticket {LIVE} {key} --key r1/admission.key --this-release"));
    promote(&launch, 1, "");
    launch.write("ticket", ticket());
    let options = "--state state --ticket ticket --listen 127.0.0.1:0 --json --commands";
    let mut player = Steered::run(&launch, &format!("update {LIVE} --install game {options}"));
    promote(&launch, 2, "");
    player.process.expect("needs_ticket");
    promote(&launch, 3, "");
    player.order("set_ticket", &format!(r#","ticket":"{}""#, ticket().trim()));
    let _origin = origin(&launch, "r3/public", "");
    player.process.expect_success();
    assert_holds(&launch, "game", "v3");
}

/// Neither can know of the withdrawal: see the two pages on them in journal/bugs.
#[test]
fn past_the_expiry_neither_a_cache_that_hides_its_age_nor_an_origin_with_an_empty_disk_is_believed()
{
    let launch = studio("--open");
    promote(&launch, 1, "--valid 1s");
    fs::create_dir(launch.path("cache")).unwrap();
    [LIVE, "r1"].iter().for_each(|it| copy(&launch, it, &format!("cache/{it}")));
    withdraw(&launch, 1);
    std::thread::sleep(Duration::from_secs(1));
    let (cache, _origin) =
        (format!("{}/cache", site(&launch)), origin(&launch, "cache/r1/public", ""));
    update(&launch, &format!("{cache}/{LIVE}"), &format!("--mirror {cache}/r1/public"))
        .expect_failure(13, "has expired");
    assert!(!launch.has("game/pak"));
}

#[test]
fn nor_are_they_if_the_channel_expires_during_the_download() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    fs::create_dir(launch.path("cache")).unwrap();
    [LIVE, "r1"].iter().for_each(|it| copy(&launch, it, &format!("cache/{it}")));
    withdraw(&launch, 1);
    // Or the origin would find the withdrawal beside its key.
    fs::rename(launch.path("r1/public"), launch.path("elsewhere")).unwrap();
    launch.write("shift", [0; 16]);
    let url = format!("{}/cache/{LIVE}", site(&launch));
    let mut player = update(&launch, &url, "--clock-shift shift --ask-for 1s --unconfirmed");
    player.expect("started");
    let_eight_days_pass(&launch);
    let _origin = origin(&launch, "cache/r1/public", "--clock-shift shift");
    assert_eq!(player.expect("unconfirmed")["reason"], "expired");
    player.expect_failure(13, "has expired");
    assert!(!launch.has("game/pak"));
}

#[test]
fn a_half_updated_game_is_finished_though_its_channel_has_expired() {
    if !can_run("strace true") {
        return;
    }
    let launch = crate::updates::released("--open");
    let promotion =
        format!("promote {MANIFEST} --channel {LIVE} --publisher-key pub2/publisher.key");
    launch.succeed(&promotion);
    let (origin, line) =
        (crate::updates::origin(&launch, ""), format!("update {LIVE} --install game"));
    let fault = "strace -f -o trace -P position.new -e openat -e inject=openat:error=EIO";
    let first = launch.command(&format!("{line} --max-disk 5MiB --listen 127.0.0.1:0"));
    assert_eq!(under(&Vec::from_iter(fault.split(' ')), &first).end().0, Some(1));
    drop(origin);
    launch.start(&format!("{line} --fetch-only")).expect_failure(5, "half updated");

    launch.succeed(&format!("{promotion} --valid 1s"));
    std::thread::sleep(Duration::from_secs(1));
    launch.start(&line).expect_success();
    assert_holds(&launch, "game", "v2");
    launch.start(&line).expect_failure(13, "has expired");
}
