//! One figure for a whole update, made from its reports.
//!
//! The gauge estimates the time that is left: the download, the disk's present work, and the check that follows. When
//! work is done that was a tenth of what was left, the fraction covers a tenth of its own way to 1. A new estimate
//! only changes how fast it moves from then on, so it never goes back.

use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, Controls, MirrorReason};
use serde::Serialize;

use crate::{Phase, Report};

/// What the downlink and the disk are taken to do until they have been timed, in bytes a second.
const DOWNLOAD_RATE: f64 = 10e6;
const DISK_RATE: f64 = 400e6;

/// Until there is a plan, the download is taken to be one of so many parts of the game: for another release, and for
/// the installed one.
const GUESS_DIVISORS: (u64, u64) = (4, 1000);

/// For the confirmation, the syncs and the renames.
const COMMIT_TIME: Duration = Duration::from_millis(500);

/// Only a game that is ready shows 100%.
const UNFINISHED_MAX: f64 = 0.99;

/// All that a launcher needs to draw. As JSON, it is the `state` event.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
#[serde(tag = "event", rename = "state")]
pub struct State {
    /// What is going on.
    pub state: Activity,
    /// From 0 to 1, for the whole update. It never falls within one, and is 1 only once the game is ready.
    pub fraction: f64,
    /// Until the game is ready, checking and installing included. Absent while that is unknown.
    pub seconds_left: Option<u64>,
    /// The rate of the download or, while sharing, of the upload.
    pub bytes_per_s: u64,
    /// The version that is being installed, or else the installed one.
    pub version: Option<String>,
    /// Whether the game on the disk may be started now.
    pub playable: bool,
    /// Whether the channel is known to give another release than the installed one, that is withdrawn, or
    /// some of its chosen parts are still to come.
    pub outdated: bool,
    /// Why the update waits, has failed or uses the CDN, or why nothing is shared.
    pub message: Option<String>,
}

/// What a game's updater is doing.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    /// Nothing, and the game needs an update before it can be played.
    Idle,
    /// Reading the channel and the game's files.
    #[default]
    Checking,
    /// Downloading, and making the new files.
    Downloading,
    /// Making the last files, checking them and moving them into place.
    Installing,
    /// Nothing can move for now. The message says why, and the update goes on by itself.
    Waiting,
    /// The player has paused it.
    Paused,
    /// Nothing, and the game can be played.
    Ready,
    /// The same, but other players are served.
    Sharing,
    /// The last update has failed. The message says why.
    Failed,
}

/// Turns the reports of one update into its [`State`]. A [`Game`](crate::Game) has one inside.
#[derive(Clone, Debug, Default)]
pub struct Gauge {
    /// But for a wait and the time left.
    shown: State,
    wait: Option<Wait>,
    work: Work,
    download_rate: Option<f64>,
    disk_rate: Option<f64>,
    /// The last report of a phase, and when that phase began.
    phase: Option<(Phase, Meter, Instant)>,
    observed_at: Option<Instant>,
    /// What a full check reads besides the new files.
    full_check_bytes: u64,
    /// Whether the download's size is known, or likely to be nothing.
    is_estimated: bool,
    has_a_download: bool,
    has_seen_a_peer: bool,
}

#[derive(Clone, Debug)]
struct Wait {
    message: String,
    /// A stall ends when the peer says so, and any other wait when the disk's work goes on.
    is_a_stall: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Meter {
    done: u64,
    total: u64,
}

/// What is left to do.
#[derive(Clone, Copy, Debug, Default)]
struct Work {
    download: Meter,
    /// Whether the disk's work goes on during the download, and not before or after it.
    overlaps: bool,
    disk: Meter,
    /// To be hashed before the commit.
    check_bytes: u64,
    /// The installer's own bound on what follows the download.
    check_time_max: Option<Duration>,
    /// Of the parts that come after the present one.
    later_bytes: u64,
}

impl Meter {
    fn left(self) -> f64 {
        self.total.saturating_sub(self.done) as f64
    }
}

impl Gauge {
    /// For a game that is `playable` until the update changes it.
    pub fn new(playable: bool) -> Self {
        Self { shown: State { playable, ..State::default() }, ..Self::default() }
    }

    /// Takes the next report of the update that has these `controls`.
    pub fn observe(&mut self, report: &Report, controls: &Controls) {
        (self.work.check_time_max, self.work.later_bytes) = controls.after_download();
        self.observe_at(report, controls.is_paused(), Instant::now());
    }

    /// The update's state by all that has been observed.
    pub fn state(&self, is_paused: bool) -> State {
        let (shown, still) = (self.shown.clone(), State { bytes_per_s: 0, ..self.shown.clone() });
        match (shown.state, &self.wait) {
            (Activity::Ready, _) => State { seconds_left: Some(0), ..still },
            _ if is_paused => State { state: Activity::Paused, ..still },
            (_, Some(wait)) => {
                State { state: Activity::Waiting, message: Some(wait.message.clone()), ..still }
            }
            (activity, None) => {
                let lacks_a_rate = self.has_a_download
                    && self.download_rate.is_none()
                    && activity == Activity::Downloading;
                let is_known = self.is_estimated && !lacks_a_rate;
                State { seconds_left: is_known.then(|| self.seconds_left().ceil() as u64), ..shown }
            }
        }
    }

    pub(crate) fn set_playable(&mut self, playable: bool) {
        self.shown.playable = playable;
    }

    fn observe_at(&mut self, report: &Report, is_paused: bool, now: Instant) {
        match report {
            // A later release that is installed while the update lingers is another update.
            Report::Release { .. } if self.shown.state == Activity::Ready => {
                *self = Self::new(true);
                self.observe_at(report, is_paused, now);
            }
            _ if self.shown.state == Activity::Ready => {}
            &Report::Release { ref version, game_bytes, is_installed, quick, .. } => {
                let divisor = if is_installed { GUESS_DIVISORS.1 } else { GUESS_DIVISORS.0 };
                let download = Meter { done: 0, total: game_bytes / divisor };
                (self.work, self.phase) = (Work { download, ..Work::default() }, None);
                (self.is_estimated, self.wait) = (is_installed, None);
                self.full_check_bytes = if quick { 0 } else { game_bytes };
                self.shown.state = Activity::Checking;
                (self.shown.version, self.shown.outdated) = (Some(version.clone()), !is_installed);
            }
            &Report::Planned { download_bytes, .. } => {
                self.work.download = Meter { done: 0, total: download_bytes };
                (self.is_estimated, self.has_a_download) = (true, download_bytes > 0);
            }
            &Report::Phase { phase, done_bytes: done, total_bytes: total } => {
                self.observe_phase(phase, Meter { done, total }, now);
            }
            Report::Changing => self.shown.playable = false,
            Report::Playable { .. } => (self.shown.playable, self.shown.outdated) = (true, false),
            Report::Sealed { version } => self.wait(format!(
                "version {version} is downloaded, and will be installed once it is unlocked"
            )),
            Report::NeedsTicket { .. } => self.wait("waiting for a ticket".into()),
            Report::Saved { version, .. } => {
                let version = Some(version.clone());
                let ready = State { state: Activity::Ready, version, ..State::default() };
                self.shown = State { fraction: 1.0, playable: true, ..ready };
            }
            Report::Peer(report) => self.observe_peer(report, is_paused),
            _ => {}
        }
        // A pause must not count as a slow disk.
        let last = self.observed_at.replace(now).filter(|_| is_paused);
        if let Some(((.., began_at), last)) = self.phase.as_mut().zip(last) {
            *began_at += now - last;
        }
    }

    fn observe_phase(&mut self, phase: Phase, meter: Meter, now: Instant) {
        let goes_on = |(last, before, _): &(Phase, Meter, Instant)| {
            *last == phase && before.total == meter.total && before.done <= meter.done
        };
        let earlier = self.phase.filter(goes_on);
        // A heartbeat repeats the last report.
        if earlier.is_some_and(|(_, before, _)| before == meter) {
            return;
        }
        self.wait.take_if(|it| !it.is_a_stall);
        let began_at = earlier.map_or(now, |it| it.2);
        self.phase = Some((phase, meter, began_at));
        if earlier.is_none() {
            self.begin(phase, meter.total);
        } else if phase != Phase::Downloading && now > began_at {
            self.disk_rate = Some(meter.done as f64 / (now - began_at).as_secs_f64());
        }
        self.advance(|work| work.disk = meter);
    }

    fn begin(&mut self, phase: Phase, total: u64) {
        let has_made_files = self.shown.state != Activity::Checking;
        (self.work.disk, self.work.overlaps) =
            (Meter { done: 0, total }, phase == Phase::Downloading);
        self.shown.state = match phase {
            Phase::Checking if !has_made_files => return,
            Phase::Downloading => Activity::Downloading,
            _ => Activity::Installing,
        };
        self.work.check_bytes = match phase {
            Phase::Checking | Phase::Committing => 0,
            _ => self.work.check_bytes.max(total).max(self.full_check_bytes),
        };
        if phase != Phase::Downloading {
            self.advance(|work| work.download.done = work.download.total);
            self.shown.bytes_per_s = 0;
        }
    }

    fn observe_peer(&mut self, report: &runtime::Report, is_paused: bool) {
        match report {
            runtime::Report::Progress(at) => {
                self.wait.take_if(|it| it.is_a_stall && at.stalled.is_none());
                self.shown
                    .message
                    .take_if(|_| at.detail.key_age_ms.is_some() && at.detail.links > 0);
                if self.shown.state != Activity::Downloading {
                    return;
                }
                self.shown.bytes_per_s = at.bytes_per_s;
                // Handshakes and other messages are no download.
                let has_moved = at.done_bytes > self.work.download.done;
                if has_moved && at.bytes_per_s > 0 && !is_paused && self.wait.is_none() {
                    self.download_rate = Some(at.bytes_per_s as f64);
                }
                // What an earlier run has fetched counts as done, but only once.
                let is_first = !std::mem::replace(&mut self.has_seen_a_peer, true);
                if self.work.download.total != at.total_bytes || self.work.download.done == 0 {
                    let done = if is_first { 0 } else { at.done_bytes };
                    self.work.download = Meter { done, total: at.total_bytes };
                }
                self.advance(|work| work.download.done = at.done_bytes);
            }
            runtime::Report::Stalled { message, .. } => {
                self.wait = Some(Wait { message: message.clone(), is_a_stall: true });
            }
            runtime::Report::Superseded { .. } | runtime::Report::Withdrawn { .. } => {
                (self.shown.state, self.shown.bytes_per_s) = (Activity::Checking, 0);
                self.is_estimated = false;
            }
            runtime::Report::NoTicket { uses_cdn: true, message } => {
                self.shown.message = Some(message.clone());
            }
            runtime::Report::NoTicket { message, .. } => {
                self.wait = Some(Wait { message: message.clone(), is_a_stall: true });
            }
            runtime::Report::MirrorUsed {
                reason: MirrorReason::NoLink | MirrorReason::NoOrigin,
            } => {
                let why = "downloading from the CDN, since the swarm cannot be reached";
                self.shown.message.get_or_insert(why.into());
            }
            runtime::Report::Unconfirmed { message, .. } => self.wait(message.clone()),
            _ => {}
        }
    }

    fn wait(&mut self, message: String) {
        self.wait = Some(Wait { message, is_a_stall: false });
    }

    /// Notes work that has been done, and moves the fraction by its share of what was left.
    fn advance(&mut self, note: impl FnOnce(&mut Work)) {
        let before = self.seconds_left();
        note(&mut self.work);
        let share = (1.0 - self.seconds_left() / before).max(0.0);
        self.shown.fraction += (UNFINISHED_MAX - self.shown.fraction).max(0.0) * share;
    }

    fn seconds_left(&self) -> f64 {
        let Work { download, overlaps, disk, check_bytes, check_time_max, later_bytes } = self.work;
        let download_rate = self.download_rate.unwrap_or(DOWNLOAD_RATE);
        let disk_rate = self.disk_rate.unwrap_or(DISK_RATE).max(1.0);
        let (download, disk) = (download.left() / download_rate, disk.left() / disk_rate);
        let check_max = check_time_max.map_or(f64::INFINITY, |it| it.as_secs_f64());
        let check = (check_bytes as f64 / disk_rate).min(check_max);
        let present = if overlaps { download.max(disk) } else { download + disk };
        present + check + later_bytes as f64 / download_rate + COMMIT_TIME.as_secs_f64()
    }
}

#[cfg(test)]
mod tests;
