//! The game is changed only with its launcher's consent, and the state follows the disk while an update runs.

use std::net::TcpListener;
use std::sync::{Arc, mpsc};
use std::{fs, thread};

use patchswarm_update::{Activity, CallId, Game, GameOptions, Sharing, State, installed};

use super::playing::with_parts;
use super::{Launcher, Studio, Web};
use crate::harness::{MIB, PATIENCE};
use crate::later_runs::half_updated;

/// Begins an update, and halts it for `meanwhile` at its first state that is `wanted`.
fn update_halted_at(
    options: GameOptions,
    wanted: impl Fn(&State) -> bool,
    meanwhile: impl FnOnce(&Game),
) -> (Launcher, CallId) {
    let ((halt, halts), tester) = (mpsc::channel(), thread::current().id());
    // Each of the game's threads waits after its news until the test has dropped `go_on`.
    let wake = move || {
        let (go_on, released) = mpsc::channel::<()>();
        if thread::current().id() != tester && halt.send(go_on).is_ok() {
            released.recv().ok();
        }
    };
    let launcher = Launcher::open(GameOptions { wake: Some(Arc::new(wake)), ..options });
    // Moved here so that a failure releases the threads before it closes the game.
    let (halts, call) = (halts, launcher.game.update());
    loop {
        let _go_on = halts.recv_timeout(PATIENCE).expect("the state has never come");
        if wanted(&launcher.game.state()) {
            meanwhile(&launcher.game);
            drop(halts);
            return (launcher, call);
        }
    }
}

#[test]
fn the_button_is_off_before_a_release_that_only_adds_a_file_is_put_on_record() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let _origin = studio.origin();
    studio.launcher().update().unwrap();
    studio.game.launch.copy("v1.0", "v1.1");
    studio.game.launch.write("v1.1/added", "new");
    studio.game.succeed("push v1.1 --to live --version 1.1 --key-interval 500ms");
    let is_off = |it: &State| it.state == Activity::Installing && !it.playable;
    let options = GameOptions { sharing: Sharing::OFF, ..studio.options() };
    let (mut launcher, call) = update_halted_at(options, is_off, |_| {
        let game = installed(&studio.game.launch.path("game")).unwrap().unwrap();
        assert!(game.ready && game.version == "1.0", "{game:?}");
    });
    launcher.end_of(call).unwrap();
    studio.assert_installed("1.1");
}

#[test]
fn a_later_part_takes_no_file_from_a_game_that_is_being_played() {
    let studio = with_parts();
    let (_origin, launch) = (studio.origin(), &studio.game.launch);
    let play = |game: &Game| {
        game.set_playing(true);
        launch.write("game/maps", "the player's");
    };
    let options = GameOptions { sharing: Sharing::OFF, ..studio.options() };
    let (mut launcher, call) = update_halted_at(options, |it| it.playable, play);
    let state = launcher.state_when(|it| {
        it.state == Activity::Ready || it.message.as_ref().is_some_and(|it| it.contains("closed"))
    });
    assert!(state.state == Activity::Waiting && state.playable && state.outdated, "{state:?}");
    assert_eq!(fs::read(launch.path("game/maps")).unwrap(), b"the player's");
    launcher.game.set_playing(false);
    launcher.end_of(call).unwrap();
    studio.assert_installed("1.0");
}

#[test]
fn a_repair_that_waits_does_not_call_a_rotten_game_playable() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let mut launcher = studio.launcher();
    launcher.update().unwrap();
    studio.game.launch.rot("game/pak");
    studio.set(Web::Fresh, Web::Down);
    let call = launcher.game.repair();
    launcher.state_when(|it| it.state == Activity::Waiting && !it.playable);
    studio.set(Web::Fresh, Web::Fresh);
    launcher.end_of(call).unwrap();
    assert!(launcher.game.state().playable);
}

#[test]
fn a_game_that_is_finished_while_its_channel_is_silent_can_be_played_at_once() {
    let Some(launch) = half_updated() else { return };
    let (path, silent) = (launch.path("game"), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}/beta.channel", silent.local_addr().unwrap());
    let publisher = installed(&path).unwrap().unwrap().publisher;
    let mut launcher = Launcher::open(GameOptions::new(url, publisher, path));
    launcher.expect_message("cut short");
    launcher.game.update();
    assert_ne!(launcher.state_when(|it| it.playable).state, Activity::Failed);
    crate::updates::assert_holds(&launch, "game", "v2");
}

#[test]
fn an_update_that_finishes_a_withdrawn_release_ends_as_outdated() {
    let Some(launch) = half_updated() else { return };
    crate::channels::withdraw(&launch, 2);
    let options = GameOptions::new(launch.path("beta.channel"), None, launch.path("game"));
    let mut launcher = Launcher::open(GameOptions {
        adjust: Arc::new(|options| options.peer.listen = Some(([127, 0, 0, 1], 0).into())),
        ..options
    });
    launcher.update().unwrap();
    let state = launcher.states().last().unwrap();
    assert!(state.outdated && state.message.is_some(), "{state:?}");
}

#[test]
fn a_game_stays_outdated_while_its_update_has_yet_to_read_the_channel() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let mut launcher = Launcher::open(GameOptions { sharing: Sharing::OFF, ..studio.options() });
    launcher.update().unwrap();
    studio.push("1.1", "live", 1);
    launcher.game.check();
    launcher.state_when(|it| it.outdated);
    studio.set(Web::Down, Web::Down);
    launcher.game.update();
    assert!(launcher.state_when(|it| it.state != Activity::Ready).outdated);
}

#[test]
fn a_cancelled_hotfix_leaves_the_pre_load_that_was_fetched_during_the_same_play() {
    let studio = Studio::open();
    studio.push("1.0", "live", 1);
    let mut launcher = studio.launcher();
    launcher.update().unwrap();
    studio.push("2.0", "next --sealed", 3);
    studio.push("1.1", "live --force", 1);
    let _origin = studio.game.origin(&["live", "next"]);
    launcher.game.set_playing(true);
    launcher.game.set_channel("next").unwrap();
    let call = launcher.game.update();
    launcher.expect_message("once the game is closed");
    launcher.game.set_channel("live").unwrap();
    launcher.state_when(|it| it.version.as_deref() == Some("1.1"));
    launcher.game.cancel();
    launcher.end_of(call).unwrap_err();
    assert!(studio.kept_bytes() > 3 * MIB);
}
