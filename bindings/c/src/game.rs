//! `patchswarm_update::Game`, for C. Only `patchswarm_game_next_event` and `patchswarm_game_free` wait.
//!
//! C's pointer to a game is an `Option<&Game>` here, so it must not have been freed.

mod event;
mod options;

use std::ffi::c_char;
use std::sync::Arc;
use std::time::Duration;
use std::{ptr, thread};

use patchswarm_runtime::Code;
use patchswarm_update as update;

use self::event::OwnedEvent;
pub use self::event::{Activity, GameEvent, GameEventKind, State, Status};
pub use self::options::{GameOptions, Sharing};
use crate::bugs::{self, Fuse};
use crate::failure::{Failure, answer};
use crate::inbox::{Inbox, Source, Wake};
use crate::options::unless_zero;
use crate::signals::with_signals_blocked;
use crate::text;

/// A game's folder and its channel, for as long as the launcher is open. Any thread may use it.
pub struct Game {
    game: Arc<update::Game>,
    inbox: Inbox<Arc<update::Game>>,
}

impl Game {
    /// # Safety
    ///
    /// As for [`patchswarm_open`].
    pub(crate) unsafe fn open(
        options: *const GameOptions,
        wake: Option<Wake>,
    ) -> Result<Self, Failure> {
        // SAFETY: The caller promises the same.
        let options = update::GameOptions { wake, ..unsafe { GameOptions::read(options) }? };
        let game = Arc::new(with_signals_blocked(|| update::Game::open(options))?);
        let weak = Arc::downgrade(&game);
        // The thread that has panicked may hold one of the game's locks.
        let fuse = Fuse::new(move || {
            let weak = weak.clone();
            thread::Builder::new().spawn(move || drop(weak.upgrade().inspect(|it| it.stop()))).ok();
        });
        Ok(Self { inbox: Inbox::new(game.clone(), fuse), game })
    }
}

impl Source for Arc<update::Game> {
    type Event = OwnedEvent;

    fn receive(&self, timeout: Duration) -> Option<OwnedEvent> {
        self.next_event(timeout).map(OwnedEvent::of)
    }

    fn is_last(event: &OwnedEvent) -> bool {
        event.kind() == GameEventKind::Closed
    }

    fn after_a_bug(failure: Failure) -> OwnedEvent {
        OwnedEvent::closed(Err(failure))
    }
}

impl Drop for Game {
    fn drop(&mut self) {
        self.game.stop();
        self.inbox.drain();
        if self.inbox.has_met_a_bug() {
            // Dropping the game would wait for threads that may never end.
            std::mem::forget(self.game.clone());
        }
    }
}

/// Opens a game. It downloads nothing until `patchswarm_game_update`, but shares what earlier updates have kept.
/// The first event is its state.
///
/// # Safety
///
/// `options` and its strings must be valid during the call. `*game` is set, to NULL on a failure.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_open(
    options: *const GameOptions,
    game: *mut *mut Game,
) -> Code {
    // SAFETY: Both pointers are NULL or valid, as the caller promises.
    answer(|| unsafe {
        crate::write("game", game, ptr::null_mut())?;
        crate::write("game", game, Box::into_raw(Box::new(Game::open(options, None)?)))
    })
}

/// Installs or updates the game, or finishes an update that was cut short. It reads only the files that change.
/// Returns the number of this call, which exactly one `ENDED` event has. A call during an update joins that one.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_game_update(game: Option<&Game>) -> u64 {
    call(game, update::Game::update)
}

/// Like `patchswarm_game_update`, but it hashes every file, and so finds damage that keeps a file's length and time.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_game_repair(game: Option<&Game>) -> u64 {
    call(game, update::Game::repair)
}

/// Finds out what an update would take, and writes nothing. The answer is a `STATUS` event before the call's `ENDED`.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_game_check(game: Option<&Game>) -> u64 {
    call(game, update::Game::check)
}

/// Stops downloading and sharing, until `patchswarm_game_resume` or the next `patchswarm_game_update`.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_game_pause(game: Option<&Game>) {
    call(game, update::Game::pause);
}

/// Undoes `patchswarm_game_pause`.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_game_resume(game: Option<&Game>) {
    call(game, update::Game::resume);
}

/// Ends the update with `STOPPED`, and deletes its download. The game stays open.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_game_cancel(game: Option<&Game>) {
    call(game, update::Game::cancel);
}

/// Replaces what the player gives to others. NULL stands for the defaults.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_game_share(game: Option<&Game>, sharing: Option<&Sharing>) -> Code {
    attempt(game, |it| Ok(it.share(sharing.copied().unwrap_or_default().into())?))
}

/// Follows another channel, by its name, such as "beta", or by its URL. That may lead back to an older version.
/// A running update changes over. Otherwise call `patchswarm_game_update`.
///
/// # Safety
///
/// `channel` must be a string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_game_set_channel(
    game: Option<&Game>,
    channel: *const c_char,
) -> Code {
    // SAFETY: It is NULL or a string, as the caller promises.
    attempt(game, |it| Ok(it.set_channel(&unsafe { text::required("channel", channel) }?)?))
}

/// Says whether the game runs. Meanwhile the line is spared, and an update downloads but does not install.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_game_set_playing(game: Option<&Game>, playing: bool) {
    call(game, |it| it.set_playing(playing));
}

/// Limits the rate of download. 0 lifts the limit, and one below 32,000 is refused.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_game_set_download_limit(game: Option<&Game>, bits_per_s: u64) -> Code {
    attempt(game, |it| Ok(it.set_download_limit(unless_zero(bits_per_s))?))
}

/// Answers `NEEDS_TOKEN` with the player's login token or, if `token` is NULL, with the reason why there is none.
///
/// # Safety
///
/// `token` and `reason` must each be NULL or a string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_game_set_token(
    game: Option<&Game>,
    token: *const c_char,
    reason: *const c_char,
) {
    // SAFETY: The caller promises the same.
    let [token, reason] = [token, reason].map(|it| unsafe { text::lossy(it) });
    let reason = reason.unwrap_or_else(|| "the launcher gave none".into());
    call(game, |it| it.set_token(token.ok_or(reason)));
}

/// Waits up to `timeout_ms` for the game's next event, and returns whether it filled in `*event`.
///
/// With a timeout of 0 it never blocks, so a window's own loop can call it. After `CLOSED` it gives that event
/// again. A game never waits for its events to be read. A reader that is behind misses only figures.
///
/// # Safety
///
/// `event` must be NULL or have room for an event. Its strings last until the next call for this game, or until
/// the game is freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_game_next_event(
    game: Option<&Game>,
    timeout_ms: u32,
    event: *mut GameEvent,
) -> bool {
    let Some(game) = game.filter(|_| !event.is_null()) else { return false };
    let timeout = Duration::from_millis(timeout_ms.into());
    let next = bugs::catch(|| game.inbox.next(timeout, OwnedEvent::lend));
    // SAFETY: The caller has room for an event there.
    next.flatten().map(|next| unsafe { event.write(next) }).is_some()
}

/// Begins to close the game. Each open call ends with `STOPPED`, and then comes `CLOSED`. The download is kept.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_game_stop(game: Option<&Game>) {
    call(game, update::Game::stop);
}

/// Stops the game, waits until it has let go of its files, and frees it. After `CLOSED` there is nothing to wait for.
///
/// # Safety
///
/// `game` must be NULL or live, and no other call may be using it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_game_free(game: *mut Game) {
    if !game.is_null() {
        // SAFETY: `patchswarm_open` made it from a box, and nobody uses it after this.
        bugs::catch(|| drop(unsafe { Box::from_raw(game) }));
    }
}

/// Does nothing to a game that is NULL. Any call may start a thread, which inherits the mask of signals.
fn call<T: Default>(game: Option<&Game>, method: impl FnOnce(&update::Game) -> T) -> T {
    let called = bugs::catch(|| game.map(|it| with_signals_blocked(|| method(&it.game))));
    called.flatten().unwrap_or_default()
}

fn attempt(game: Option<&Game>, method: impl FnOnce(&update::Game) -> Result<(), Failure>) -> Code {
    answer(|| {
        let game = game.ok_or_else(|| Failure::usage("`game` is NULL"))?;
        with_signals_blocked(|| method(&game.game))
    })
}
