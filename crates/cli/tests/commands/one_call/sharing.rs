//! Sharing between updates, and after a restart.

use std::fs::{self, File};

use patchswarm_runtime::Report::Started;
use patchswarm_update::{Activity, Event, GameOptions, Report, Sharing};

use super::{Launcher, ROOMY, Studio, Web, wait_until};
use crate::harness::{MIB, Process};
use crate::updates::assert_holds;

/// A game that a launcher has installed with these caps, before it was closed.
fn installed(sharing: Sharing, mib: usize) -> (Studio, Process) {
    let studio = Studio::open();
    studio.push("1.0", "live", mib);
    let origin = studio.origin();
    Launcher::open(GameOptions { sharing, ..studio.options() }).update().unwrap();
    (studio, origin)
}

fn reopen(studio: &Studio, sharing: Sharing) -> Launcher {
    Launcher::open(GameOptions { sharing, ..studio.options() })
}

/// An origin that confirms and introduces, but would take minutes to send the game.
fn slow_origin(studio: &Studio) -> Process {
    let (url, pin, port) = (&studio.game.url, &studio.game.pin, studio.game.launch.port);
    let mut origin = studio.game.start(&format!(
        "origin --follow {url}/live.channel --store origin --key keys/origin-0.key --publisher {pin} \
         --json --no-http --listen 127.0.0.1:{port} --up-mbit 0.25"
    ));
    origin.expect("started");
    origin
}

fn other_player(studio: &Studio, folder: &str) -> Process {
    let (url, pin) = (&studio.game.url, &studio.game.pin);
    studio
        .game
        .launch
        .start(&format!("update {url}/live.channel --install {folder} --publisher {pin}"))
}

fn has_served(launcher: &Launcher) -> bool {
    let is_a_start = |it: &Event| matches!(it, Event::Report(Report::Peer(it)) if matches!(**it, Started { .. }));
    launcher.seen.iter().any(is_a_start)
}

#[test]
fn a_restarted_launcher_serves_another_player_and_holds_nothing_of_the_game() {
    let (studio, origin) = installed(ROOMY, 8);
    drop(origin);
    studio.set(Web::WithoutObjects, Web::Fresh);
    // One object has been damaged meanwhile. The origin has time to send that.
    let folders =
        fs::read_dir(studio.game.launch.path("game/.patchswarm/download/objects")).unwrap();
    let objects = folders.flatten().filter_map(|it| fs::read_dir(it.path()).ok()).flatten();
    let object = objects.flatten().min_by_key(|it| it.metadata().unwrap().len()).unwrap().path();
    fs::write(&object, vec![7; fs::read(&object).unwrap().len()]).unwrap();

    let (_origin, mut launcher) = (slow_origin(&studio), reopen(&studio, ROOMY));
    launcher.expect(Activity::Sharing);
    let mut player = other_player(&studio, "other");
    launcher.state_when(|it| it.bytes_per_s > 100_000);
    let saved = player.expect("saved");
    assert!(saved["swarm_bytes"].as_u64().unwrap() > 8 * MIB as u64, "{saved}");
    assert_eq!(player.count("expelled"), 0);
    assert_holds(&studio.game.launch, "other", "v1.0");

    let game = studio.game.launch.path("game").canonicalize().unwrap();
    let open = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    for path in open.filter_map(|it| fs::read_link(it.path()).ok()) {
        assert!(
            path == game || !path.starts_with(&game) || path.starts_with(game.join(".patchswarm"))
        );
    }
    File::open(game.join(".patchswarm/lock")).unwrap().try_lock().unwrap();
    assert_eq!(launcher.game.state().state, Activity::Sharing);
}

#[test]
fn a_restarted_launcher_serves_nothing_unconfirmed_and_nothing_withdrawn() {
    let (studio, origin) = installed(ROOMY, 2);
    studio.freeze_the_cdn();
    studio.game.succeed("withdraw 1.0 --reason crashes");
    drop(origin);
    studio.set(Web::Stale, Web::Down);
    let mut launcher = reopen(&studio, ROOMY);
    assert!(!launcher.expect_message("until a server confirms").outdated);
    let _origin = studio.game.start_origin(&["live"]);
    let state = launcher.expect_message("crashes");
    assert!(state.outdated && state.state == Activity::Ready && !has_served(&launcher));
}

#[test]
fn sharing_ends_at_a_withdrawal_and_goes_on_for_the_next_release() {
    let (studio, _origin) = installed(ROOMY, 2);
    let mut launcher = reopen(&studio, ROOMY);
    launcher.expect(Activity::Sharing);
    studio.game.succeed("withdraw 1.0 --reason crashes");
    launcher.state_when(|it| it.state == Activity::Ready && it.outdated);

    // The fix lists the same objects, but for one.
    let line = studio.game.push_line("1.1", "live");
    studio.game.launch.copy("v1.0/maps", "v1.1/maps");
    studio.game.succeed(&format!("{line} --key-interval 500ms"));
    assert!(launcher.expect(Activity::Sharing).outdated);
    studio.assert_installed("1.0");
    launcher.update().unwrap();
    assert!(!launcher.game.state().outdated);
    studio.assert_installed("1.1");
}

#[test]
fn what_is_kept_is_a_tenth_of_the_game_or_the_players_cap() {
    let (studio, _origin) = installed(Sharing::default(), 40);
    let kept = studio.kept_bytes();
    assert!((2 * MIB..=(40 * MIB + 300_003) / 10).contains(&kept), "{kept}");

    // An update with nothing to do deletes none of it.
    let mut launcher = studio.launcher();
    launcher.update().unwrap();
    launcher.expect(Activity::Sharing);
    assert_eq!(studio.kept_bytes(), kept);
    launcher.game.share(Sharing { disk_bytes: Some(kept as u64 - 1), ..ROOMY }).unwrap();
    wait_until(|| studio.kept_bytes() < kept);
    launcher.game.share(Sharing::OFF).unwrap();
    wait_until(|| studio.kept_bytes() == 0 && launcher.game.state().state == Activity::Ready);
    studio.assert_installed("1.0");
}

#[test]
fn uploads_end_at_the_cap_and_a_restart_does_not_renew_it() {
    let capped = Sharing { upload_bytes: Some(2 * MIB as u64), ..ROOMY };
    let (studio, origin) = installed(capped, 8);
    drop(origin);
    studio.set(Web::WithoutObjects, Web::Fresh);
    let (_origin, mut launcher) = (slow_origin(&studio), reopen(&studio, capped));
    launcher.expect(Activity::Sharing);
    let mut player = other_player(&studio, "other");
    launcher.expect_message("cap on uploads");
    drop(launcher);
    let mut launcher = reopen(&studio, capped);
    launcher.expect_message("cap on uploads");
    let progress = player
        .wait_until(|it| it["done_bytes"].as_u64() > Some(MIB as u64) && it["event"] == "progress");
    assert!(progress.is_some() && !studio.game.launch.has("other/maps"));

    launcher.game.share(ROOMY).unwrap();
    player.expect_success();
}

#[test]
fn a_sharing_launcher_makes_way_for_the_command() {
    let (studio, _origin) = installed(ROOMY, 2);
    let mut launcher = reopen(&studio, ROOMY);
    launcher.expect(Activity::Sharing);
    fs::remove_file(studio.game.launch.path("game/maps")).unwrap();
    studio.game.assert_gives("live", "1.0");
    studio.push("1.1", "live", 1);
    launcher.update().unwrap();
    launcher.expect(Activity::Sharing);
    studio.push("1.2", "live", 1);
    studio.game.assert_gives("live", "1.2");
    launcher.state_when(|it| it.version.as_deref() == Some("1.2") && !it.outdated);
}

/// An update on a short disk leaves no selection on record, and its game may be unable to fetch the objects again.
#[test]
fn nothing_is_trimmed_of_a_half_updated_games_download() {
    let Some(launch) = crate::later_runs::half_updated() else { return };
    let download = launch.path("game/.patchswarm/download");
    fs::remove_file(download.join("selection")).unwrap();
    let objects = || fs::read_dir(download.join("objects")).map_or(0, Iterator::count);
    let before = objects();
    let options = GameOptions::new(launch.path("beta.channel"), None, launch.path("game"));
    let mut launcher = Launcher::open(GameOptions { sharing: Sharing::OFF, ..options });
    launcher.expect_message("cut short");
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert!(before > 0 && objects() == before);
}

#[test]
fn a_kept_object_that_has_rotted_is_deleted_and_not_downloaded_again() {
    let (studio, _origin) = installed(ROOMY, 8);
    let folders =
        fs::read_dir(studio.game.launch.path("game/.patchswarm/download/objects")).unwrap();
    let objects = folders.flatten().filter_map(|it| fs::read_dir(it.path()).ok()).flatten();
    let object = objects.flatten().max_by_key(|it| it.metadata().unwrap().len()).unwrap().path();
    let (kept, len) = (studio.kept_bytes(), fs::read(&object).unwrap().len());
    fs::write(&object, vec![7; len]).unwrap();
    reopen(&studio, ROOMY).expect(Activity::Sharing);
    assert_eq!(studio.kept_bytes(), kept - len);
}
