//! Updating, pausing, cancelling and changing channel.

use std::fs;
use std::time::Duration;

use patchswarm_update::{Activity, Code, Event, Game, GameOptions, Sharing};

use super::{Launcher, Studio, Web};

/// From the first state of an update to its end.
#[track_caller]
fn assert_only_goes_forward(launcher: &Launcher) {
    let states = Vec::from_iter(launcher.states().skip_while(|it| it.state != Activity::Checking));
    assert!(states.is_sorted_by(|a, b| a.fraction <= b.fraction), "{states:#?}");
    assert!(states.iter().all(|it| (it.fraction == 1.0) == (it.state == Activity::Ready)));
}

#[test]
fn one_figure_covers_an_update_that_is_paused_and_joined() {
    let studio = Studio::open();
    studio.push("1.0", "live", 6);
    let (_origin, mut launcher) = (studio.origin(), studio.launcher());
    assert!(!launcher.expect(Activity::Idle).playable);
    let first = launcher.begin_slowly();
    let state = launcher.state_when(|it| it.seconds_left.is_some());
    assert_eq!((state.version.as_deref(), state.playable), (Some("1.0"), false));

    launcher.game.pause();
    assert_eq!(launcher.expect(Activity::Paused).seconds_left, None);
    // At this rate the rest would come in less than that.
    launcher.game.set_download_limit(None).unwrap();
    std::thread::sleep(Duration::from_secs(3));
    assert!(
        launcher.game.state().state == Activity::Paused && !studio.game.launch.has("game/maps")
    );
    launcher.game.resume();
    let second = launcher.game.update();
    launcher.end_of(first).unwrap();
    assert!(launcher.states().last().is_some_and(|it| it.playable && it.state == Activity::Ready));
    launcher.end_of(second).unwrap();
    assert!(launcher.states().any(|it| it.state == Activity::Installing));
    assert_only_goes_forward(&launcher);
    studio.assert_installed("1.0");
}

#[test]
fn a_cancel_deletes_the_download_and_the_next_update_works() {
    let studio = Studio::open();
    studio.push("1.0", "live", 6);
    let (_origin, mut launcher) = (studio.origin(), studio.launcher());
    let call = launcher.begin_slowly();
    launcher.game.cancel();
    let error = launcher.end_of(call).unwrap_err();
    assert!(error.code() == Code::Stopped && error.to_string().contains("deleted"), "{error}");
    assert_eq!((launcher.game.state().state, studio.kept_bytes()), (Activity::Idle, 0));

    // An update that follows a cancel at once is another.
    let cancelled = launcher.begin_slowly();
    launcher.game.cancel();
    launcher.game.set_download_limit(None).unwrap();
    let next = launcher.game.update();
    assert_eq!(launcher.end_of(cancelled).unwrap_err().code(), Code::Stopped);
    launcher.end_of(next).unwrap();
    studio.assert_installed("1.0");
}

#[test]
fn a_closed_launchers_download_is_not_trimmed_and_is_resumed() {
    let studio = Studio::open();
    studio.push("1.0", "live", 6);
    let (_origin, mut launcher) = (studio.origin(), studio.launcher());
    let call = launcher.begin_slowly();
    launcher.state_when(|it| it.fraction > 0.4);
    launcher.game.close();
    assert_eq!(launcher.end_of(call).unwrap_err().code(), Code::Stopped);
    launcher.wait_for(|it| matches!(it, Event::Closed).then_some(()));
    assert_eq!(launcher.update().unwrap_err().code(), Code::Stopped);

    let fetched = studio.kept_bytes();
    let mut launcher = Launcher::open(GameOptions { sharing: Sharing::OFF, ..studio.options() });
    launcher.expect(Activity::Idle);
    std::thread::sleep(Duration::from_millis(500));
    assert!(fetched > 1_000_000 && studio.kept_bytes() == fetched);
    launcher.update().unwrap();
    let (swarm_bytes, mirror_bytes) = launcher.bytes_saved();
    assert!(swarm_bytes + mirror_bytes < 5_500_000, "{swarm_bytes} and {mirror_bytes}");
    studio.assert_installed("1.0");
}

#[test]
fn a_channel_is_changed_during_an_update_and_back_to_an_older_version() {
    let studio = Studio::open();
    studio.push("1.0", "live", 6);
    studio.push("2.0", "beta", 1);
    let (_origin, mut launcher) = (studio.game.origin(&["live", "beta"]), studio.launcher());
    let call = launcher.begin_slowly();
    launcher.game.set_channel("beta").unwrap();
    launcher.game.set_download_limit(None).unwrap();
    launcher.end_of(call).unwrap();
    assert_only_goes_forward(&launcher);
    studio.assert_installed("2.0");

    for unfit in ["", "a b", "beta?x"] {
        assert_eq!(launcher.game.set_channel(unfit).unwrap_err().code(), Code::Usage);
    }
    launcher.game.set_channel("nightly").unwrap();
    assert!(launcher.update().is_err());
    let state = launcher.game.state();
    assert!(state.state == Activity::Failed && state.playable && state.message.is_some());

    launcher.game.set_channel(&format!("{}/live.channel", studio.game.url)).unwrap();
    let check = launcher.game.check();
    let status =
        launcher.wait_for(|it| if let Event::Status(it) = it { Some(it.clone()) } else { None });
    launcher.end_of(check).unwrap();
    assert!(status.latest.version == "1.0" && launcher.game.state().outdated);
    launcher.update().unwrap();
    studio.assert_installed("1.0");
}

#[test]
fn a_running_game_is_left_alone_until_it_is_closed() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let (_origin, mut launcher) = (studio.origin(), studio.launcher());
    launcher.update().unwrap();
    launcher.game.set_playing(true);
    launcher.update().unwrap();

    studio.push("1.1", "live", 1);
    let call = launcher.game.update();
    let state = launcher.expect_message("once the game is closed");
    assert!(state.state == Activity::Waiting && state.playable && state.outdated);
    studio.assert_installed("1.0");
    studio.set(Web::WithoutObjects, Web::Fresh);
    launcher.game.set_playing(false);
    launcher.end_of(call).unwrap();
    assert!(launcher.bytes_saved() < (100_000, 0), "it has fetched the release again");
    studio.assert_installed("1.1");
}

#[test]
fn a_repair_finds_corruption_and_an_update_a_lost_file() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let (_origin, mut launcher) = (studio.origin(), studio.launcher());
    launcher.update().unwrap();
    studio.game.launch.rot("game/pak");
    let call = launcher.game.repair();
    launcher.end_of(call).unwrap();
    studio.assert_installed("1.0");

    fs::remove_file(studio.game.launch.path("game/maps")).unwrap();
    drop(launcher);
    let mut launcher = studio.launcher();
    assert!(!launcher.expect(Activity::Idle).playable);
    launcher.update().unwrap();
    studio.assert_installed("1.0");
}

#[test]
fn a_check_writes_nothing_and_a_bad_rate_is_refused() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let mut launcher = studio.launcher();
    let call = launcher.game.check();
    launcher.end_of(call).unwrap();
    launcher.game.close();
    assert!(!studio.game.launch.has("game"));

    let sharing = Sharing { up_bits_per_s: Some(1), ..Sharing::default() };
    assert_eq!(launcher.game.share(sharing).unwrap_err().code(), Code::Usage);
    assert!(Game::open(GameOptions { sharing, ..studio.options() }).is_err());
}

#[test]
fn a_rollback_during_an_update_leaves_the_installed_version_in_good_standing() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let (_origin, mut launcher) = (studio.origin(), studio.launcher());
    launcher.update().unwrap();
    studio.push("2.0", "live", 8);
    let call = launcher.begin_slowly();
    studio.game.succeed("rollback live --reason crashes");
    launcher.end_of(call).unwrap();
    launcher.game.close();
    let state = launcher.game.state();
    assert!(state.playable && !state.outdated && state.message.is_none(), "{state:?}");
    studio.assert_installed("1.0");
}

#[test]
fn what_was_fetched_for_a_running_game_goes_with_a_cancel_or_a_rollback() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let (_origin, mut launcher) = (studio.origin(), studio.launcher());
    launcher.update().unwrap();
    launcher.game.set_playing(true);
    studio.push("2.0", "live", 1);
    let call = launcher.game.update();
    launcher.expect_message("once the game is closed");
    launcher.game.cancel();
    assert!(launcher.end_of(call).unwrap_err().to_string().contains("deleted"));
    assert_eq!(studio.kept_bytes(), 0);

    let call = launcher.game.update();
    launcher.expect_message("once the game is closed");
    assert!(studio.kept_bytes() > 1_000_000);
    studio.game.succeed("rollback live --reason crashes");
    super::wait_until(|| studio.kept_bytes() < 500_000);
    launcher.game.set_playing(false);
    launcher.end_of(call).unwrap();
    studio.assert_installed("1.0");
}

#[test]
fn a_resting_launcher_notices_what_others_do_to_the_game() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let _origin = studio.origin();
    let mut launcher = Launcher::open(GameOptions { sharing: Sharing::OFF, ..studio.options() });
    launcher.update().unwrap();
    studio.push("1.1", "live", 1);
    studio.game.assert_gives("live", "1.1");
    launcher.state_when(|it| it.version.as_deref() == Some("1.1") && it.playable && !it.outdated);

    fs::remove_file(studio.game.launch.path("game/maps")).unwrap();
    let call = launcher.game.check();
    launcher.end_of(call).unwrap();
    assert!(!launcher.game.state().playable);
    fs::remove_dir_all(studio.game.launch.path("game")).unwrap();
    launcher.state_when(|it| it.version.is_none());
}
