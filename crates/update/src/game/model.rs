//! What a game's launcher wants, what is running, and the state that follows from both. It reads no disk and starts
//! nothing: the worker does, and tells it how that has ended.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use patchswarm_runtime::service::ServiceError;
use patchswarm_runtime::{self as runtime, Controls, Limits, Manifest};

use super::events::{CallId, Event, Events};
use super::known::{Known, OnDisk};
use super::sharer::Sharer;
use crate::sharing::Shared;
use crate::{Activity, Error, Gauge, Release, Report, Sharing, State};

/// What the worker does. A run is stopped as soon as another task is wanted.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Task {
    Update {
        url: PathBuf,
        is_full: bool,
        fetch_only: bool,
        allow_older: bool,
    },
    /// Deletes what stopped updates have left.
    Cancel,
    /// Trims what is kept, and serves the rest.
    Share {
        url: PathBuf,
        disk_max: u64,
    },
    Close,
}

/// The launcher's settings.
#[derive(Default)]
pub(super) struct Settings {
    pub(super) url: PathBuf,
    pub(super) sharing: Sharing,
    pub(super) down_limit: Option<u64>,
    pub(super) is_paused: bool,
    pub(super) is_playing: bool,
}

/// The update that open calls wait for. It may take several runs.
#[derive(Default)]
struct Update {
    calls: Vec<CallId>,
    gauge: Gauge,
    is_full: bool,
    allow_older: bool,
    /// The releases that it has fetched ahead, while the game was running.
    ahead: Vec<Manifest>,
    /// The last of those is all here, or no more of it fits.
    is_fetched: bool,
    /// It does not fit as a whole. An install needs less room, since it deletes the download as it goes.
    lacks_room: bool,
}

/// What a cancel is about to do.
#[derive(Default)]
struct Cancel {
    calls: Vec<CallId>,
    ahead: Vec<Manifest>,
}

/// What a run has done to the game, as the installer has told it.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Nothing, unless it was half updated. Until the next stage, a fetch can take the run's place.
    Untouched,
    /// It has been allowed its first change, which the disk may not show yet.
    Changing,
    /// It has called the game playable, and adds the later parts.
    Playable,
}

struct Run {
    task: Task,
    stage: Stage,
    controls: Controls,
    /// The release that it works on.
    release: Option<patchswarm_trust::PatchId>,
    /// An update that has made the game ready may still have a proof to hand in.
    is_winding_up: bool,
}

#[derive(Default)]
pub(super) struct Model {
    pub(super) settings: Settings,
    pub(super) known: Known,
    pub(super) sharer: Sharer,
    pub(super) events: Events,
    /// Those who wait for a token.
    pub(super) token_wanted: Vec<Sender<Result<String, String>>>,
    /// The calls of `check` that have not begun.
    pub(super) checks: Vec<CallId>,
    pub(super) is_closing: bool,
    pub(super) is_closed: bool,
    update: Option<Update>,
    cancel: Option<Cancel>,
    /// The fraction and the message with which the last update has failed.
    failure: Option<(f64, String)>,
    run: Option<Run>,
    /// Counts whatever makes a reading of the disk that is under way out of date.
    spell: u64,
    last_call: CallId,
}

impl Model {
    pub(super) fn new(url: PathBuf, sharing: Sharing) -> Self {
        Self { settings: Settings { url, sharing, ..Settings::default() }, ..Self::default() }
    }

    /// Gives a new call to `join`, or ends it at once if the game is closing.
    pub(super) fn call(&mut self, join: impl FnOnce(&mut Self, CallId)) -> CallId {
        self.last_call += 1;
        match self.is_closing {
            true => self.end(vec![self.last_call], Err(Error::Stopped)),
            false => join(self, self.last_call),
        }
        self.last_call
    }

    pub(super) fn join_the_update(&mut self, call: CallId, is_full: bool) {
        let gauge = Gauge::new(self.state().playable);
        let update = self.update.get_or_insert(Update { gauge, ..Update::default() });
        update.calls.push(call);
        update.is_full |= is_full;
        (self.settings.is_paused, self.failure) = (false, None);
    }

    pub(super) fn cancel(&mut self) {
        let (Update { calls, ahead, .. }, cancel) =
            (self.update.take().unwrap_or_default(), self.cancel.get_or_insert_default());
        cancel.calls.extend(calls);
        cancel.ahead.extend(ahead);
        self.settings.is_paused = false;
        if let Some(run) = self.run.as_ref().filter(|it| !it.is_winding_up) {
            run.controls.cancel();
        }
    }

    pub(super) fn set_channel(&mut self, url: PathBuf) {
        if url != self.settings.url {
            (self.settings.url, self.known.latest) = (url, None);
            if let Some(update) = &mut self.update {
                update.is_fetched = false;
                // No cancel of another channel's download is meant for a pre-load.
                update.ahead.retain(|it| !is_a_pre_load(it));
            }
            self.sharer.wake();
        }
    }

    /// Takes the worker's own reading of the disk.
    pub(super) fn note_disk(&mut self, on_disk: OnDisk) {
        self.spell += 1;
        if self.known.note_disk(on_disk) {
            self.sharer.wake();
        }
        let playable = self.known.is_playable();
        self.update.iter_mut().for_each(|it| it.gauge.set_playable(playable));
    }

    /// `None` while our own run may be changing the game. A reading of the disk counts if this was the same before it.
    pub(super) fn quiet_spell(&self) -> Option<u64> {
        (self.stage() != Stage::Changing).then_some(self.spell)
    }

    /// Takes a reading that began in that `spell`. Says whether it counts.
    pub(super) fn note_disk_in(&mut self, spell: u64, on_disk: OnDisk) -> bool {
        let counts = self.quiet_spell() == Some(spell);
        if counts {
            let release = on_disk.installed.as_ref().map(|it| it.release);
            let is_updating = |it: &Run| matches!(it.task, Task::Update { .. });
            // Another process has changed the game, and may have seen a later channel.
            if release != self.known.release() && !self.run.as_ref().is_some_and(is_updating) {
                self.known.latest.take_if(|it| Some(*it) != release);
            }
            self.note_disk(on_disk);
        }
        counts
    }

    fn stage(&self) -> Stage {
        self.run.as_ref().map_or(Stage::Untouched, |it| it.stage)
    }

    /// Whether the game must be left as it is.
    fn is_in_play(&self) -> bool {
        self.settings.is_playing && (self.known.can_be_running() || self.stage() == Stage::Playable)
    }

    /// The most disk for what is kept to be shared.
    pub(super) fn disk_max(&self) -> u64 {
        self.settings.sharing.disk_max(self.known.game_bytes())
    }

    /// Begins the task that is wanted, or else says how long to wait before asking again.
    pub(super) fn begin(&mut self) -> Result<(Task, Controls), Duration> {
        let (task, controls) = (self.wanted(), Controls::default());
        if let (Task::Share { .. }, Some(rest)) = (&task, self.sharer.rest_left()) {
            return Err(rest);
        }
        let (stage, release, is_winding_up) = (Stage::Untouched, None, false);
        self.run = Some(Run {
            task: task.clone(),
            stage,
            controls: controls.clone(),
            release,
            is_winding_up,
        });
        self.steer();
        Ok((task, controls))
    }

    fn wanted(&self) -> Task {
        let url = self.settings.url.clone();
        let holds_back = self.is_in_play() && self.stage() == Stage::Untouched;
        match &self.update {
            _ if self.cancel.is_some() => Task::Cancel,
            _ if self.is_closing => Task::Close,
            Some(it) if !(it.is_fetched && holds_back) => Task::Update {
                url,
                is_full: it.is_full,
                fetch_only: holds_back,
                allow_older: it.allow_older,
            },
            _ => Task::Share { url, disk_max: self.disk_max() },
        }
    }

    /// To be called after every change.
    pub(super) fn settle(&mut self) {
        self.steer();
        if !self.is_closed && (self.known.has_read_the_disk() || self.update.is_some()) {
            self.events.push_state(self.state());
        }
    }

    fn steer(&self) {
        let Some(Run { task, controls, is_winding_up, .. }) = &self.run else { return };
        let Settings { sharing, down_limit, is_paused, is_playing, .. } = self.settings;
        let limits = Limits { up: sharing.up_bits_per_s, down: down_limit };
        controls.set_limits(limits).expect("the rates were checked when they were set");
        controls.set_uploading(sharing.enabled);
        controls.set_playing(is_playing);
        controls.set_upload_budget(match task {
            Task::Share { .. } => Some(sharing.upload_max(self.known.game_bytes())),
            _ => sharing.upload_bytes,
        });
        match is_paused {
            true => controls.pause(),
            false => controls.resume(),
        }
        if self.is_closing || (!is_winding_up && *task != self.wanted()) {
            controls.stop();
        }
    }

    /// Takes a report of the present run.
    pub(super) fn observe(&mut self, report: Report) {
        let is_in_play = self.is_in_play();
        let Some(run) = &mut self.run else { return };
        let is_sharing = matches!(run.task, Task::Share { .. });
        match &report {
            // The installer asks by this, and a stop is the refusal.
            Report::Changing if is_in_play || run.controls.is_stopped() => {
                return run.controls.stop();
            }
            Report::Changing => (run.stage, self.spell) = (Stage::Changing, self.spell + 1),
            Report::Playable { .. } => (run.stage, self.spell) = (Stage::Playable, self.spell + 1),
            // A run that is stopped may be of the channel that the launcher has left.
            Report::Release { release, .. } if !run.controls.is_stopped() => {
                (run.release, self.known.latest) = (Some(*release), Some(*release));
            }
            Report::Peer(report) => match (&**report, run.release) {
                (runtime::Report::Progress(at), _) if is_sharing => self.sharer.note_progress(at),
                (runtime::Report::Withdrawn { reason }, Some(release)) => {
                    self.known.note_withdrawal(release, reason);
                }
                _ => {}
            },
            _ => {}
        }
        // After a cancel, the reports may be of an earlier update than the open one.
        let update = self.update.as_mut().filter(|_| !run.is_winding_up && self.cancel.is_none());
        let is_done = update.is_some_and(|update| update.observe(&report, run));
        run.is_winding_up |= is_done;
        let release = run.release;
        self.events.push_report(report);
        // The launcher must not wait for the run's end, or for a look at the disk.
        if let Some(Update { calls, gauge, .. }) = self.update.take_if(|_| is_done) {
            // A half updated game is finished even if its release is withdrawn.
            let message = release.and_then(|it| self.known.withdrawal_of(it));
            let outdated = message.is_some();
            self.events.push_state(State { outdated, message, ..gauge.state(false) });
            self.end(calls, Ok(()));
        }
    }

    /// The release that the present run has fetched ahead, if the game has that already.
    pub(super) fn installed_and_fetched(&self) -> Option<Manifest> {
        let fetched = self.update.as_ref()?.ahead.last()?;
        (self.known.ready_release() == Some(fetched.id())).then(|| fetched.clone())
    }

    /// Takes the end of an update's run. The disk has been read since, and `is_current` says that an install would change
    /// nothing. Returns what it has fetched ahead in vain.
    pub(super) fn end_update(
        &mut self,
        result: Result<(), Error>,
        is_current: bool,
    ) -> Vec<Manifest> {
        let Some(run) = self.run.take() else { return Vec::new() };
        self.note_failure(&run, result.as_ref().err());
        self.sharer.wake();
        let only_fetches = matches!(run.task, Task::Update { fetch_only: true, .. });
        let is_its_own = !run.is_winding_up && self.cancel.is_none();
        let Some(update) = self.update.as_mut().filter(|_| is_its_own) else { return Vec::new() };
        match result {
            // Another task is wanted.
            _ if run.controls.is_stopped() => {}
            // The state says why it waits, and each run asks for most of a minute.
            Err(Error::Runtime(runtime::Error::Service(ServiceError::Down { .. }))) => {}
            // The launcher has named this channel, and nothing is installed without a confirmation.
            Err(Error::OtherChannel { .. }) if !update.allow_older => update.allow_older = true,
            Ok(()) if !is_current || update.is_full => {
                (update.is_fetched, update.lacks_room) = (true, false)
            }
            Err(error) if only_fetches && error.code() == runtime::Code::NoSpace => {
                (update.is_fetched, update.lacks_room) = (true, true);
            }
            result => {
                let Update { calls, gauge, mut ahead, .. } = self.update.take().unwrap_or_default();
                let message = |it: &Error| runtime::without_password(&it.to_string());
                self.failure =
                    result.as_ref().err().map(|it| (gauge.state(false).fraction, message(it)));
                ahead.retain(|it| {
                    result.is_ok() && Some(it.id()) != run.release && !is_a_pre_load(it)
                });
                self.end(calls, result);
                return ahead;
            }
        }
        Vec::new()
    }

    /// What the cancel is to delete besides an update's download.
    pub(super) fn take_cancelled_fetches(&mut self) -> Vec<Manifest> {
        self.cancel.as_mut().map(|it| std::mem::take(&mut it.ahead)).unwrap_or_default()
    }

    /// `deleted` is how the deletion has ended. The disk has been read since.
    pub(super) fn end_cancel(&mut self, deleted: Result<(), Error>) {
        (self.run, self.failure) = (None, None);
        self.sharer.wake();
        let calls = self.cancel.take().unwrap_or_default().calls;
        self.end(calls, deleted.and(Err(Error::Cancelled)));
    }

    pub(super) fn end_sharing(&mut self, result: Result<Shared, Error>) {
        let Some(run) = self.run.take() else { return };
        let is_withdrawn = self.note_failure(&run, result.as_ref().err());
        self.update.iter_mut().for_each(|it| it.is_fetched &= !is_withdrawn);
        self.sharer.note_end(&if run.controls.is_stopped() { Err(Error::Stopped) } else { result });
    }

    /// Says whether the run has ended for a withdrawal.
    fn note_failure(&mut self, run: &Run, error: Option<&Error>) -> bool {
        let Some(Error::Runtime(runtime::Error::Withdrawn(reason))) = error else { return false };
        run.release.inspect(|it| self.known.note_withdrawal(*it, reason)).is_some()
    }

    /// Ends whatever is still open.
    pub(super) fn end_all(&mut self) {
        (self.is_closing, self.run) = (true, None);
        self.token_wanted.clear();
        let mut calls = self.cancel.take().unwrap_or_default().calls;
        calls.extend(self.update.take().unwrap_or_default().calls);
        calls.append(&mut self.checks);
        self.end(calls, Err(Error::Stopped));
        self.events.push(Event::Closed);
        self.is_closed = true;
    }

    pub(super) fn end(&mut self, calls: Vec<CallId>, result: Result<(), Error>) {
        self.settle();
        let result = result.map_err(Arc::new);
        for call in calls {
            self.events.push(Event::Ended { call, result: result.clone() });
        }
    }

    pub(super) fn state(&self) -> State {
        let is_paused = self.settings.is_paused;
        match (&self.update, &self.failure) {
            (Some(update), _) if matches!(self.wanted(), Task::Share { .. }) && !is_paused => {
                let message = match update.lacks_room {
                    true => {
                        "the disk has no room to download ahead, so the update goes on once the game is closed"
                    }
                    false => "the update is downloaded, and is installed once the game is closed",
                };
                let (state, message) = (Activity::Waiting, Some(message.into()));
                State { state, message, ..self.state_of(update, true) }
            }
            (Some(update), _) => self.state_of(update, is_paused),
            _ if self.run.as_ref().is_some_and(|it| it.is_winding_up) => {
                self.events.last_state().unwrap_or_default()
            }
            (None, Some((fraction, message))) => {
                let (state, message) = (Activity::Failed, Some(message.clone()));
                State { state, fraction: *fraction, message, ..self.known.state() }
            }
            (None, None) => self.sharer.shown_in(self.known.state(), is_paused),
        }
    }

    /// The gauge knows only what the update has reported.
    fn state_of(&self, update: &Update, is_paused: bool) -> State {
        let state = update.gauge.state(is_paused);
        State { outdated: state.outdated || self.known.is_outdated(), ..state }
    }
}

/// Such a download is for a later day.
fn is_a_pre_load(release: &Manifest) -> bool {
    Release::new(release.clone()).is_err()
}

impl Update {
    /// Says whether the game is ready.
    fn observe(&mut self, report: &Report, run: &Run) -> bool {
        let is_wanted = !run.controls.is_stopped();
        match (&run.task, report) {
            // The channel has gone on while the game is running.
            (Task::Share { .. }, Report::Release { release, .. }) => {
                self.is_fetched &= self.ahead.last().is_some_and(|it| it.id() == *release);
                return false;
            }
            (Task::Share { .. }, _) => return false,
            // The launcher has asked for another channel or a full check since.
            (_, Report::Saved { .. }) if !is_wanted => return false,
            (Task::Update { fetch_only: true, .. }, Report::Release { manifest, .. })
                if is_wanted || !is_a_pre_load(manifest) =>
            {
                self.ahead.retain(|it| it.id() != manifest.id());
                self.ahead.push(Manifest::clone(manifest));
            }
            _ => {}
        }
        self.gauge.observe(report, &run.controls);
        matches!(report, Report::Saved { .. })
    }
}
