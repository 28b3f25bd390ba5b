//! What a game tells the launcher.

use std::ffi::{CString, c_char};
use std::ptr;

use patchswarm_runtime::Code;
use patchswarm_update as update;

use crate::event::{Told, to_json};
use crate::failure::{Failure, for_c};

/// Something that has happened to a game. A field that its kind does not name is zero or empty, never NULL.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct GameEvent {
    /// What it is.
    pub kind: GameEventKind,
    /// For `ENDED` and `CLOSED`: how.
    pub code: Code,
    /// For `ENDED`: the number that the call returned.
    pub call: u64,
    /// For `STATE`.
    pub state: State,
    /// For `STATUS`.
    pub status: Status,
    /// For `STATE`, the version that is being installed, or else the installed one. For `STATUS`, the latest.
    pub version: *const c_char,
    /// Words for the player. For `STATE`, why the game waits, has failed, uses the CDN or does not share. For `ENDED`
    /// and `CLOSED`, what went wrong and what to do. For some of the `REPORT`s, such as where a file was set aside.
    pub message: *const c_char,
    /// For `STATE`, `STATUS` and `REPORT`: the whole event as JSON. docs/reference.md lists the fields.
    pub json: *const c_char,
}

/// The kinds of a game's event.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GameEventKind {
    /// Any other event of `patchswarm update --json`. A launcher may ignore one that has no `message`.
    Report = 0,
    /// The state has changed. During an update it comes about four times a second.
    State = 1,
    /// An update, a repair or a check is over. After an update or a repair, `OK` means that the game is verified and synced.
    Ended = 2,
    /// The answer to `patchswarm_game_check`.
    Status = 3,
    /// A ticket is needed. Call `patchswarm_game_set_token`, now or later.
    NeedsToken = 4,
    /// The last event. If its `code` is `BUG`, the open calls have ended with that too.
    Closed = 5,
}

/// All that a launcher draws.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct State {
    /// From 0 to 1, for the whole update. It never falls within one, and is 1 only once the game is ready.
    pub fraction: f64,
    /// Until the game is ready, or -1 if nobody can say.
    pub seconds_left: i64,
    /// The rate of download or, while sharing, of upload.
    pub bytes_per_s: u64,
    /// What the game is doing.
    pub activity: Activity,
    /// Whether the game on the disk may be started now.
    pub playable: bool,
    /// Whether the channel is known to give another release, or to have withdrawn this one.
    pub outdated: bool,
}

/// What a game is doing.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Activity {
    /// Nothing.
    #[default]
    Idle = 0,
    /// Reading the channel, or the game's files.
    Checking = 1,
    /// Fetching blocks.
    Downloading = 2,
    /// Making the new files, and moving them into place.
    Installing = 3,
    /// The update goes on by itself once what `message` names has happened.
    Waiting = 4,
    /// Until `patchswarm_game_resume`.
    Paused = 5,
    /// The game is verified and synced.
    Ready = 6,
    /// Serving other players.
    Sharing = 7,
    /// The last update has failed, and `message` says why.
    Failed = 8,
}

/// What an update would take.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Status {
    /// What it has yet to fetch.
    pub download_bytes: u64,
    /// The disk that it needs, besides what is taken now.
    pub disk_bytes: u64,
    /// Whether there is nothing to do.
    pub up_to_date: bool,
    /// Whether a server has just confirmed this. Otherwise it may rest on a stale copy.
    pub confirmed: bool,
}

/// A [`GameEvent`] that owns its strings.
pub(crate) struct OwnedEvent {
    /// Its pointers are set only in the copy that is lent.
    event: GameEvent,
    version: CString,
    message: CString,
    json: CString,
}

// SAFETY: The pointers in `event` are always null.
unsafe impl Send for OwnedEvent {}

impl OwnedEvent {
    fn new(kind: GameEventKind) -> Self {
        let event = GameEvent {
            kind,
            code: Code::Ok,
            call: 0,
            state: State::default(),
            status: Status::default(),
            version: ptr::null(),
            message: ptr::null(),
            json: ptr::null(),
        };
        Self { event, version: <_>::default(), message: <_>::default(), json: <_>::default() }
    }

    pub(super) fn of(event: update::Event) -> Self {
        match event {
            update::Event::State(state) => Self::of_state(&state),
            update::Event::Status(status) => Self::of_status(&status),
            update::Event::Ended { call, result } => {
                let result = result.map_err(|error| Failure::new(error.code(), error));
                let mut ended = Self::new(GameEventKind::Ended).with(result);
                ended.event.call = call;
                ended
            }
            update::Event::NeedsToken => Self::new(GameEventKind::NeedsToken),
            update::Event::Report(report) => {
                let (message, json) = Told::of_update(&report).into_advice_and_json();
                Self { message, json, ..Self::new(GameEventKind::Report) }
            }
            update::Event::Closed => Self::closed(Ok(())),
        }
    }

    pub(super) fn closed(result: Result<(), Failure>) -> Self {
        Self::new(GameEventKind::Closed).with(result)
    }

    fn with(mut self, result: Result<(), Failure>) -> Self {
        if let Err(Failure { code, message }) = result {
            (self.event.code, self.message) = (code, for_c(&message));
        }
        self
    }

    fn of_state(state: &update::State) -> Self {
        let mut owned = Self {
            version: for_c(state.version.as_deref().unwrap_or_default()),
            message: for_c(state.message.as_deref().unwrap_or_default()),
            json: to_json(state),
            ..Self::new(GameEventKind::State)
        };
        owned.event.state = State {
            fraction: state.fraction,
            seconds_left: state.seconds_left.and_then(|it| it.try_into().ok()).unwrap_or(-1),
            bytes_per_s: state.bytes_per_s,
            activity: state.state.into(),
            playable: state.playable,
            outdated: state.outdated,
        };
        owned
    }

    fn of_status(status: &update::Status) -> Self {
        let (version, json) = (for_c(&status.latest.version), to_json(status));
        let mut owned = Self { version, json, ..Self::new(GameEventKind::Status) };
        let &update::Status { download_bytes, disk_bytes, up_to_date, confirmed, .. } = status;
        owned.event.status = Status { download_bytes, disk_bytes, up_to_date, confirmed };
        owned
    }

    pub(super) fn kind(&self) -> GameEventKind {
        self.event.kind
    }

    /// Its pointers are good for as long as this lives.
    pub(super) fn lend(&self) -> GameEvent {
        let [version, message, json] =
            [&self.version, &self.message, &self.json].map(|it| it.as_ptr());
        GameEvent { version, message, json, ..self.event }
    }
}

impl From<update::Activity> for Activity {
    fn from(activity: update::Activity) -> Self {
        match activity {
            update::Activity::Idle => Self::Idle,
            update::Activity::Checking => Self::Checking,
            update::Activity::Downloading => Self::Downloading,
            update::Activity::Installing => Self::Installing,
            update::Activity::Waiting => Self::Waiting,
            update::Activity::Paused => Self::Paused,
            update::Activity::Ready => Self::Ready,
            update::Activity::Sharing => Self::Sharing,
            update::Activity::Failed => Self::Failed,
        }
    }
}
