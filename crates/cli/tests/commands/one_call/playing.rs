//! When the Play button is on, and what an update does while the game is played.

use std::fs;
use std::sync::Arc;

use patchswarm_update::{Activity, Code, Event, GameOptions, Report, Sharing};

use super::{Launcher, Studio, Web};
use crate::harness::MIB;

/// Version 1.0 has the parts `base` and `maps`.
pub(super) fn with_parts() -> Studio {
    let studio = Studio::open();
    let line = studio.game.push_line("1.0", "live");
    studio
        .game
        .launch
        .write("v1.0/maps", Vec::from_iter((0..3 * MIB).map(|_| rand::random::<u8>())));
    studio.game.succeed(&format!("{line} --key-interval 500ms --part base=pak --part maps=maps"));
    studio
}

fn choosing(studio: &Studio, parts: &'static str) -> Launcher {
    let (usual, options) = (studio.options().adjust, studio.options());
    let adjust = move |options: &mut patchswarm_update::Options| {
        usual(options);
        options.parts = Some(parts.parse().unwrap());
    };
    Launcher::open(GameOptions { adjust: Arc::new(adjust), ..options })
}

#[test]
fn an_update_that_awaits_its_confirmation_leaves_the_game_playable_and_yields_to_it() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let mut launcher = studio.launcher();
    launcher.update().unwrap();
    studio.push("1.1", "live", 1);
    studio.set(Web::Fresh, Web::Down);
    let call = launcher.game.update();
    assert!(launcher.expect_message("has not been withdrawn").playable);
    launcher.game.set_playing(true);
    studio.set(Web::Fresh, Web::Fresh);
    launcher.expect_message("once the game is closed");
    studio.assert_installed("1.0");
    launcher.game.set_playing(false);
    launcher.end_of(call).unwrap();
    studio.assert_installed("1.1");
}

#[test]
fn the_button_is_off_before_a_repair_changes_anything() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let (_origin, mut launcher) = (studio.origin(), studio.launcher());
    launcher.update().unwrap();
    studio.game.launch.rot("game/pak");
    launcher.game.repair();
    launcher.wait_for(|it| matches!(it, Event::Report(Report::SetAside { .. })).then_some(()));
    assert!(!launcher.states().last().unwrap().playable);
}

#[test]
fn a_part_that_is_chosen_during_play_is_installed_afterwards() {
    let studio = with_parts();
    let _origin = studio.origin();
    choosing(&studio, "base").update().unwrap();
    let mut launcher = choosing(&studio, "base,maps");
    launcher.game.set_playing(true);
    let call = launcher.game.update();
    launcher.expect_message("once the game is closed");
    launcher.game.set_playing(false);
    launcher.end_of(call).unwrap();
    studio.assert_installed("1.0");
}

#[test]
fn a_game_whose_parts_are_still_to_come_is_not_shown_as_complete() {
    let studio = with_parts();
    let (_origin, mut launcher) = (studio.origin(), studio.launcher());
    launcher.game.set_download_limit(Some(2_000_000)).unwrap();
    launcher.game.update();
    launcher.state_when(|it| it.playable);
    drop(launcher);
    let state = studio.launcher().expect(Activity::Ready);
    assert!(state.outdated && state.fraction < 1.0 && state.message.is_some(), "{state:?}");
}

#[test]
fn a_running_game_that_has_no_record_is_left_alone() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    studio.push("1.1", "live", 1);
    studio.game.launch.copy("v1.0", "game");
    let (_origin, mut launcher) = (studio.origin(), studio.launcher());
    launcher.game.set_playing(true);
    let call = launcher.game.update();
    launcher.expect_message("once the game is closed");
    studio.assert_installed("1.0");
    launcher.game.set_playing(false);
    launcher.end_of(call).unwrap();
}

#[test]
fn a_download_that_does_not_fit_ahead_waits_for_the_game_to_close() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let (_origin, mut launcher) = (studio.origin(), studio.launcher());
    launcher.update().unwrap();
    drop(launcher);
    studio.push("1.1", "live", 4);
    let mut launcher =
        Launcher::open(GameOptions { disk_max: Some(MIB as u64), ..studio.options() });
    launcher.game.set_playing(true);
    let call = launcher.game.update();
    launcher.expect_message("no room to download ahead");
    studio.push("1.2", "live --force", 0);
    launcher.game.set_playing(false);
    launcher.end_of(call).unwrap();
}

#[test]
fn a_pre_load_that_was_fetched_during_play_outlasts_the_way_back_to_the_live_channel() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let mut launcher = studio.launcher();
    launcher.update().unwrap();
    studio.push("2.0", "next --sealed", 2);
    let _origin = studio.game.origin(&["live", "next"]);
    launcher.game.set_playing(true);
    launcher.game.set_channel("next").unwrap();
    let call = launcher.game.update();
    launcher.expect_message("once the game is closed");
    launcher.game.set_channel("live").unwrap();
    launcher.end_of(call).unwrap();
    launcher.game.close();
    assert!(studio.kept_bytes() > 2 * MIB);
}

#[test]
fn a_launcher_that_opens_knows_of_a_withdrawal_and_notices_a_lost_file() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let options = || GameOptions { sharing: Sharing::OFF, ..studio.options() };
    let (_origin, mut launcher) = (studio.origin(), Launcher::open(options()));
    launcher.update().unwrap();
    studio.game.succeed("withdraw 1.0 --reason crashes");
    assert_eq!(launcher.update().unwrap_err().code(), Code::Withdrawn);
    drop(launcher);
    let mut launcher = Launcher::open(options());
    let state = launcher.expect(Activity::Ready);
    assert!(state.outdated && state.message.is_some_and(|it| it.contains("crashes")));
    fs::remove_file(studio.game.launch.path("game/maps")).unwrap();
    launcher.state_when(|it| !it.playable);
}

#[test]
fn a_launcher_that_had_nothing_for_a_release_shares_again_after_its_rollback() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let _origin = studio.origin();
    let mut launcher = Launcher::open(GameOptions { sharing: super::ROOMY, ..studio.options() });
    launcher.update().unwrap();
    launcher.expect(Activity::Sharing);
    studio.push("1.1", "live --no-base", 1);
    launcher.state_when(|it| it.outdated && it.state == Activity::Ready);
    studio.game.succeed("rollback live");
    launcher.state_when(|it| !it.outdated && it.state == Activity::Sharing);
}

#[test]
fn an_unfinished_pre_load_keeps_no_other_download_on_the_disk() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let mut launcher = Launcher::open(GameOptions { sharing: Sharing::OFF, ..studio.options() });
    launcher.update().unwrap();
    studio.push("2.0", "next --sealed", 3);
    let _origin = studio.game.origin(&["live", "next"]);
    launcher.game.set_channel("next").unwrap();
    launcher.game.set_download_limit(Some(1_000_000)).unwrap();
    launcher.game.update();
    super::wait_until(|| studio.kept_bytes() > 0);
    drop(launcher);
    studio.push("1.1", "live --force", 6);
    let mut launcher = Launcher::open(GameOptions { sharing: Sharing::OFF, ..studio.options() });
    launcher.update().unwrap();
    launcher.game.close();
    assert!(studio.kept_bytes() < 5 * MIB);
}
