//! How a game's sharing is going, and when it is tried again.

use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, Code};

use crate::sharing::Shared;
use crate::{Activity, Error, State};

/// The pause before another try doubles within these bounds, since every launcher of a game may be waiting.
const PAUSES: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(900));

#[derive(Default)]
pub(super) struct Sharer {
    is_linked: bool,
    sent_bytes: u64,
    bytes_per_s: u64,
    /// Why nothing is shared.
    message: Option<String>,
    rest: Option<Rest>,
    pause: Duration,
}

#[derive(Clone, Copy)]
enum Rest {
    Until(Instant),
    UntilAChange,
}

impl Sharer {
    /// How long to wait before asking again, unless sharing may begin now.
    pub(super) fn rest_left(&self) -> Option<Duration> {
        match self.rest? {
            Rest::Until(at) => at.checked_duration_since(Instant::now()),
            Rest::UntilAChange => Some(PAUSES.1),
        }
    }

    /// Ends any rest, since the game or the settings have changed.
    pub(super) fn wake(&mut self) {
        (self.rest, self.pause, self.message) = (None, Duration::ZERO, None);
    }

    /// Reports are a second apart.
    pub(super) fn note_progress(&mut self, at: &runtime::Status) {
        let before = std::mem::replace(&mut self.sent_bytes, at.totals.sent_bytes);
        self.bytes_per_s = at.totals.sent_bytes.saturating_sub(before);
        self.is_linked = at.detail.links > 0;
        self.wake();
    }

    pub(super) fn note_end(&mut self, result: &Result<Shared, Error>) {
        let pause = match result.as_ref().map_err(Error::code) {
            // Each try may ask the player to log in.
            Err(Code::Credentials) => PAUSES.1,
            _ => (self.pause * 2).clamp(PAUSES.0, PAUSES.1),
        };
        let later = Rest::Until(Instant::now() + pause.mul_f64(rand::random_range(1.0..1.5)));
        let (rest, message) = match result {
            Err(Error::Stopped) => (None, None),
            Ok(Shared::Nothing) => (Some(Rest::UntilAChange), None),
            Ok(Shared::Enough) => {
                (Some(Rest::UntilAChange), Some("the cap on uploads has been reached".into()))
            }
            Ok(Shared::MadeWay | Shared::NothingForNow) => (Some(later), None),
            Err(error) => (Some(later), Some(why_not_shared(error))),
        };
        *self = Self { rest, message, pause, ..Self::default() };
    }

    /// Adds to the `state` of a game that is not being updated.
    pub(super) fn shown_in(&self, state: State, is_paused: bool) -> State {
        let state = State { message: state.message.or(self.message.clone()), ..state };
        match (state.state == Activity::Ready && self.is_linked, is_paused) {
            (false, _) => state,
            (true, true) => State { state: Activity::Paused, ..state },
            (true, false) => {
                State { state: Activity::Sharing, bytes_per_s: self.bytes_per_s, ..state }
            }
        }
    }
}

fn why_not_shared(error: &Error) -> String {
    match error.code() {
        Code::Unconfirmed => {
            "nothing is shared until a server confirms that the release stands".into()
        }
        _ => {
            format!("nothing is shared for now: {}", runtime::without_password(&error.to_string()))
        }
    }
}
