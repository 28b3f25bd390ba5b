//! What a job tells the launcher.

use std::ffi::{CString, c_char};
use std::ptr;

use patchswarm_runtime::{self as runtime, Code};
use patchswarm_update as update;
use serde::Serialize;
use serde_json::json;

use crate::failure::{Failure, for_c};

/// Something that has happened. A field that its kind does not name is zero or empty, never NULL.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Event {
    /// What it is.
    pub kind: Kind,
    /// For `PROGRESS` and `PHASE`: what the job is doing.
    pub phase: Phase,
    /// For `ENDED`: `OK` only if all that the job was to fetch or install is verified and synced.
    pub code: Code,
    /// For `PROGRESS` and `PHASE`. It falls if blocks turn out to be bad.
    pub done_bytes: u64,
    /// For `PROGRESS` and `PHASE`.
    pub total_bytes: u64,
    /// For `PROGRESS`: the recent rate of download.
    pub bytes_per_s: u64,
    /// For `PROGRESS`: the time left at that rate, or 0 if nobody can say.
    pub left_s: u64,
    /// Words for the player: for `STALLED`, `UNCONFIRMED` and `ENDED` what is wrong and what to do, for
    /// `PROGRESS` a few on why nothing moves, for as long as that is so, and for `OTHER` where a
    /// file was set aside.
    pub message: *const c_char,
    /// The whole event, as `patchswarm --json` prints it; docs/reference.md lists the fields.
    pub json: *const c_char,
}

/// The kinds of event.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// One that a launcher may ignore if it has no `message`, or read from its JSON.
    Other = 0,
    /// The download's progress, about once a second.
    Progress = 1,
    /// The progress of work on the disk.
    Phase = 2,
    /// Nothing has moved for a few seconds. The job keeps trying.
    Stalled = 3,
    /// The patch or the game is verified and synced, so offer to play. The job may linger.
    Saved = 4,
    /// The last event.
    Ended = 5,
    /// An update cannot learn whether the release is withdrawn. It leaves the game as it is, and keeps
    /// asking until it is told, or until `patchswarm_go_on_unconfirmed`.
    Unconfirmed = 6,
    /// `patchswarm_fetch` has all that the update needs. The job may linger.
    Fetched = 7,
    /// The answer to `patchswarm_status`. `message` is the latest version, and `total_bytes` is what an
    /// update has yet to fetch. The JSON also has `installed`, `up_to_date`, `confirmed`, `sealed`, `parts` and `disk_bytes`.
    Status = 8,
    /// The channel has gone on to the release whose id is in `message`. The update waits for
    /// `patchswarm_set_ticket`.
    NeedsTicket = 9,
    /// The first parts of the version in `message` are verified and synced, so offer to play. Any others
    /// follow, and then `SAVED`.
    Playable = 10,
    /// The version in `message` is downloaded, but sealed. The update leaves the game as it is, and installs
    /// it as soon as the publisher unlocks it.
    Sealed = 11,
}

/// What a job is doing. Only an update has the last three.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// The event does not say.
    None = 0,
    /// Hashing files.
    Checking = 1,
    /// Fetching blocks. The old version of a game can still be played, unless it is half updated.
    Downloading = 2,
    /// Making the last of the new files.
    Applying = 3,
    /// Rewriting large files where they lie. The game cannot be played until the update ends.
    Rewriting = 4,
    /// Moving the new files into place.
    Committing = 5,
}

/// An event that owns its strings.
pub(crate) struct Told {
    /// Its pointers are set only in the copy that is lent.
    event: Event,
    message: CString,
    json: CString,
}

// SAFETY: The pointers in `event` are always null.
unsafe impl Send for Told {}

const OTHER: Event = Event {
    kind: Kind::Other,
    phase: Phase::None,
    code: Code::Ok,
    done_bytes: 0,
    total_bytes: 0,
    bytes_per_s: 0,
    left_s: 0,
    message: ptr::null(),
    json: ptr::null(),
};

impl Told {
    fn new(event: Event, message: &str, json: &impl Serialize) -> Self {
        Self { event, message: for_c(message), json: to_json(json) }
    }

    pub(crate) fn of_peer(report: &runtime::Report) -> Self {
        let (event, message) = match report {
            runtime::Report::Progress(at) => {
                let event = Event {
                    kind: Kind::Progress,
                    bytes_per_s: at.bytes_per_s,
                    left_s: at.left_s.unwrap_or(0),
                    ..in_phase(Phase::Downloading, at.done_bytes, at.total_bytes)
                };
                (event, at.stalled.map_or("", runtime::Stall::summary))
            }
            &runtime::Report::Checking { done_bytes, total_bytes } => {
                (in_phase(Phase::Checking, done_bytes, total_bytes), "")
            }
            runtime::Report::Stalled { message, .. } => {
                (Event { kind: Kind::Stalled, ..OTHER }, message.as_str())
            }
            runtime::Report::Unconfirmed { message, .. } => {
                (Event { kind: Kind::Unconfirmed, ..OTHER }, message.as_str())
            }
            runtime::Report::Saved { .. } => (Event { kind: Kind::Saved, ..OTHER }, ""),
            runtime::Report::SetAside { to } => {
                let message = format!("what was in the way is kept in {}", to.display());
                return Self::new(OTHER, &message, report);
            }
            _ => (OTHER, ""),
        };
        Self::new(event, message, report)
    }

    pub(crate) fn of_update(report: &update::Report) -> Self {
        let event = match report {
            update::Report::Peer(report) => return Self::of_peer(report),
            &update::Report::Phase { phase, done_bytes, total_bytes } => {
                in_phase(phase.into(), done_bytes, total_bytes)
            }
            update::Report::Saved { .. } => Event { kind: Kind::Saved, ..OTHER },
            update::Report::Fetched { .. } => Event { kind: Kind::Fetched, ..OTHER },
            update::Report::Playable { version, .. } => {
                return Self::new(Event { kind: Kind::Playable, ..OTHER }, version, report);
            }
            update::Report::Sealed { version } => {
                return Self::new(Event { kind: Kind::Sealed, ..OTHER }, version, report);
            }
            update::Report::NeedsTicket { release, .. } => {
                let event = Event { kind: Kind::NeedsTicket, ..OTHER };
                return Self::new(event, &release.to_string(), report);
            }
            update::Report::SetAside { path, to } => {
                return Self::new(OTHER, &format!("{path} is kept as {}", to.display()), report);
            }
            update::Report::Left { path } => {
                return Self::new(
                    OTHER,
                    &format!("{path} may be left from an old version"),
                    report,
                );
            }
            _ => OTHER,
        };
        Self::new(event, "", report)
    }

    pub(crate) fn of_status(status: &update::Status) -> Self {
        let event = Event { kind: Kind::Status, total_bytes: status.download_bytes, ..OTHER };
        Self::new(event, &status.latest.version, status)
    }

    pub(crate) fn ended(result: Result<(), Failure>) -> Self {
        let Failure { code, message } = result.err().unwrap_or(Failure::new(Code::Ok, ""));
        let json = json!({ "event": "ended", "code": code as u8, "message": message });
        Self::new(Event { kind: Kind::Ended, code, ..OTHER }, &message, &json)
    }

    pub(crate) fn kind(&self) -> Kind {
        self.event.kind
    }

    /// The message is left out if it is only a version's name or a release's id.
    pub(crate) fn into_advice_and_json(self) -> (CString, CString) {
        let is_a_name = matches!(self.kind(), Kind::Playable | Kind::Sealed | Kind::NeedsTicket);
        (if is_a_name { CString::default() } else { self.message }, self.json)
    }

    /// Its pointers are good for as long as this lives.
    pub(crate) fn lend(&self) -> Event {
        Event { message: self.message.as_ptr(), json: self.json.as_ptr(), ..self.event }
    }
}

/// An update's latest phase, until the game is ready. Its peer reports progress through all of them.
#[derive(Default)]
pub(crate) struct Phases(Option<Phase>);

impl Phases {
    /// Gives a report of progress the phase that the update is in.
    pub(crate) fn follow(&mut self, mut told: Told) -> Told {
        match told.event.kind {
            Kind::Phase => self.0 = Some(told.event.phase),
            Kind::Saved | Kind::Playable | Kind::Fetched => self.0 = None,
            Kind::Progress => told.event.phase = self.0.unwrap_or(Phase::Downloading),
            _ => {}
        }
        told
    }
}

pub(crate) fn to_json(event: &impl Serialize) -> CString {
    // Only a path that is not Unicode can fail.
    for_c(&serde_json::to_string(event).unwrap_or_else(|_| "{}".into()))
}

fn in_phase(phase: Phase, done_bytes: u64, total_bytes: u64) -> Event {
    Event { kind: Kind::Phase, phase, done_bytes, total_bytes, ..OTHER }
}

impl From<update::Phase> for Phase {
    fn from(phase: update::Phase) -> Self {
        match phase {
            update::Phase::Checking => Self::Checking,
            update::Phase::Downloading => Self::Downloading,
            update::Phase::Applying => Self::Applying,
            update::Phase::Rewriting => Self::Rewriting,
            update::Phase::Committing => Self::Committing,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_has_the_phase_that_the_update_is_in() {
        let (mut phases, progress) = (Phases::default(), runtime::Report::Progress(<_>::default()));
        for phase in [update::Phase::Downloading, update::Phase::Rewriting] {
            let report = update::Report::Phase { phase, done_bytes: 0, total_bytes: 9 };
            phases.follow(Told::of_update(&report));
            assert_eq!(phases.follow(Told::of_peer(&progress)).event.phase, phase.into());
        }
    }

    #[test]
    fn a_file_that_is_set_aside_has_words_for_the_player() {
        let of_peer = Told::of_peer(&runtime::Report::SetAside { to: "subfolder".into() });
        let of_update = update::Report::SetAside { path: "mod".into(), to: "subfolder".into() };
        for told in [of_peer, Told::of_update(&of_update)] {
            assert!(told.message.to_str().unwrap().ends_with("subfolder"));
        }
    }
}
