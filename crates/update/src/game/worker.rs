//! The threads that carry out what a game's [`Model`] wants.

use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use patchswarm_runtime::service::Login;
use patchswarm_runtime::{Controls, files};

use super::events::{CallId, Event};
use super::known::OnDisk;
use super::model::{Model, Task};
use super::options::{GameOptions, Tokens};
use crate::format::OWN_FOLDER;
use crate::install::{Pace, recorded, withdrawal_in};
use crate::sharing::{self, Shared};
use crate::{Error, Options, Target, locking, status, updater};

/// How soon a game notices that another process has changed it.
const WATCH_EVERY: Duration = Duration::from_secs(2);

/// A change to the game's own files shows only in a look at each. Those looks are at least so far apart, and take at
/// most one part in so many of the time. There are none while the game is played.
const LOOK_EVERY: Duration = Duration::from_secs(10);
const LOOKING_PARTS: u32 = 200;

/// What a game's handle and its threads have in common.
pub(super) struct Core {
    options: GameOptions,
    model: Mutex<Model>,
    changed: Condvar,
    /// For the checks. Only closing stops them.
    pub(super) checking: Controls,
}

/// Ends every open call, even if the worker has panicked.
struct Farewell<'a>(&'a Core);

impl Drop for Farewell<'_> {
    fn drop(&mut self) {
        self.0.change(Model::end_all);
    }
}

impl Core {
    pub(super) fn new(options: GameOptions) -> Self {
        let model = Mutex::new(Model::new(options.url.clone(), options.sharing));
        Self { options, model, changed: Condvar::new(), checking: Controls::default() }
    }

    pub(super) fn model(&self) -> MutexGuard<'_, Model> {
        self.model.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Changes the model, and has everybody act on that.
    pub(super) fn change<T>(&self, change: impl FnOnce(&mut Model) -> T) -> T {
        let mut model = self.model();
        let outcome = change(&mut model);
        model.settle();
        let has_news = model.events.take_news();
        drop(model);
        self.changed.notify_all();
        self.options.wake.iter().filter(|_| has_news).for_each(|wake| wake());
        outcome
    }

    pub(super) fn wait_while(
        &self,
        timeout: Duration,
        waits: impl FnMut(&mut Model) -> bool,
    ) -> MutexGuard<'_, Model> {
        let waited = self.changed.wait_timeout_while(self.model(), timeout, waits);
        waited.unwrap_or_else(PoisonError::into_inner).0
    }

    /// Returns once the game has been closed.
    pub(super) fn work(self: &Arc<Self>) {
        let _farewell = Farewell(self);
        let changed_at = self.notes_changed_at();
        self.read_the_disk();
        thread::scope(|scope| {
            let checks = thread::Builder::new().name("checks".into());
            if checks.spawn_scoped(scope, || self.watch(changed_at)).is_ok() {
                while self.do_the_next_task() {}
            }
        });
    }

    fn do_the_next_task(self: &Arc<Self>) -> bool {
        let (task, controls) = self.await_a_task();
        let core = self.clone();
        let pace = Pace::new(controls, Arc::new(move |it| core.change(|model| model.observe(it))));
        match task {
            Task::Update { url, is_full, fetch_only, allow_older } => {
                let target = Target { location: url, fetch_only, ..self.target() };
                let mut used = None;
                let result = updater::update(&target, &pace, |options| {
                    (options.quick, options.allow_older) = (!is_full, allow_older);
                    self.adjust(options).inspect(|()| used = Some(options.clone()))
                });
                self.read_the_disk();
                let is_current =
                    result.is_ok() && used.is_some_and(|it| self.is_current(it, &pace));
                // The launcher may be closing, and the disk must not wait for its next start.
                self.trim()
                    .inspect_err(|error| tracing::warn!(%error, "the download is kept"))
                    .ok();
                let in_vain = self.change(|model| model.end_update(result, is_current));
                locking::cancel_fetches(&self.options.path, &in_vain)
                    .inspect_err(|error| tracing::warn!(%error, "a download is kept"))
                    .ok();
            }
            Task::Cancel => {
                let (path, ahead) = (&self.options.path, self.model().take_cancelled_fetches());
                let deleted =
                    locking::cancel_fetches(path, &ahead).and_then(|()| locking::cancel(path));
                self.read_the_disk();
                self.change(|model| model.end_cancel(deleted));
            }
            Task::Share { url, .. } => {
                let result = self.share(&Target { location: url, ..self.target() }, &pace);
                self.change(|model| model.end_sharing(result));
            }
            Task::Close => return false,
        }
        true
    }

    /// Whether a run with these `options` has left nothing to install. The game may have the release, but other parts.
    fn is_current(&self, mut options: Options, pace: &Pace) -> bool {
        let Some(manifest) = self.model().installed_and_fetched() else {
            return !options.fetch_only;
        };
        options.peer.manifest = manifest;
        status::weigh(&options, &pace.controls).is_ok_and(|it| it.up_to_date)
    }

    fn await_a_task(&self) -> (Task, Controls) {
        let mut model = self.model();
        loop {
            match model.begin() {
                Ok(begun) => return begun,
                Err(rest) => {
                    let waited = self.changed.wait_timeout(model, rest);
                    model = waited.unwrap_or_else(PoisonError::into_inner).0;
                }
            }
        }
    }

    fn share(self: &Arc<Self>, target: &Target, pace: &Pace) -> Result<Shared, Error> {
        self.trim()?;
        if !self.model().settings.sharing.enabled {
            return Ok(Shared::Nothing);
        }
        sharing::share(target, pace, |options| self.adjust(options))
    }

    fn trim(&self) -> Result<(), Error> {
        let model = self.model();
        let (ready, bytes_max) = (model.known.ready_release(), model.disk_max());
        drop(model);
        sharing::trim(&self.options.path, ready, bytes_max)
    }

    /// Answers the launcher's checks. Between them it notices what becomes of the game, also during an update.
    fn watch(self: &Arc<Self>, mut seen: Option<SystemTime>) {
        let mut look_at = Instant::now() + LOOK_EVERY;
        loop {
            let mut model =
                self.wait_while(WATCH_EVERY, |it| it.checks.is_empty() && !it.is_closing);
            if model.is_closing {
                return;
            }
            let (calls, url) = (std::mem::take(&mut model.checks), model.settings.url.clone());
            let (spell, now) = (model.quiet_spell(), Instant::now());
            let is_due = !calls.is_empty() || (look_at <= now && !model.settings.is_playing);
            drop(model);
            let changed_at = self.notes_changed_at();
            if let Some(spell) = spell.filter(|_| is_due || changed_at != seen) {
                let on_disk = self.on_disk();
                let pause = LOOK_EVERY.max(LOOKING_PARTS * now.elapsed());
                if self.change(|model| model.note_disk_in(spell, on_disk)) {
                    (seen, look_at) = (changed_at, now + pause);
                }
            }
            if !calls.is_empty() {
                self.check(calls, url);
            }
        }
    }

    fn check(self: &Arc<Self>, calls: Vec<CallId>, url: PathBuf) {
        let target = Target { location: url.clone(), ..self.target() };
        let status = target.status(&self.checking, |options| {
            // An update changes to the launcher's channel even if that is a step back.
            options.allow_older = options.peer.manifest.followed().is_some();
            self.adjust(options)
        });
        self.change(|model| {
            let told = status.map(|status| {
                let release = status.latest.release;
                if model.settings.url == url {
                    model.known.latest = Some(release);
                }
                status.withdrawn.iter().for_each(|it| model.known.note_withdrawal(release, it));
                model.events.push(Event::Status(status.into()));
            });
            model.end(calls, told);
        });
    }

    /// Every update replaces a note in the updater's own folder, which changes that folder's time.
    fn notes_changed_at(&self) -> Option<SystemTime> {
        self.options.path.join(OWN_FOLDER).metadata().and_then(|it| it.modified()).ok()
    }

    fn read_the_disk(&self) {
        let on_disk = self.on_disk();
        self.change(|model| model.note_disk(on_disk));
    }

    /// A record that cannot be read counts as no game. An update then says what is wrong with it.
    fn on_disk(&self) -> OnDisk {
        let path = &self.options.path;
        let Some((installed, build)) = recorded(path).ok().flatten() else {
            let is_the_games = |it: &PathBuf| !it.ends_with(OWN_FOLDER);
            let has_unrecorded_files =
                files::children(path).is_ok_and(|it| it.iter().any(is_the_games));
            return OnDisk { has_unrecorded_files, ..OnDisk::default() };
        };
        let withdrawal = withdrawal_in(path, installed.release).ok().flatten();
        OnDisk {
            installed: Some(installed),
            bytes: build.size(),
            withdrawal,
            has_unrecorded_files: false,
        }
    }

    fn target(&self) -> Target {
        let GameOptions { url, trust, path, disk_max, .. } = &self.options;
        Target { disk_max: *disk_max, ..Target::new(url, *trust, path) }
    }

    fn adjust(self: &Arc<Self>, options: &mut Options) -> Result<(), Error> {
        options.peer.login = match &self.options.tokens {
            Tokens::None => None,
            Tokens::From(login) => Some(login.clone()),
            Tokens::ByEvent => Some(self.login_by_event()),
        };
        let fetch_only = options.fetch_only;
        (self.options.adjust)(options);
        (options.fetch_only, options.keeps_download) = (fetch_only, true);
        (options.linger, options.keep_current) = (Duration::ZERO, false);
        Ok(())
    }

    fn login_by_event(self: &Arc<Self>) -> Login {
        let core = self.clone();
        Login::new(move || {
            let (answer, token) = mpsc::channel();
            core.change(|model| {
                if !model.is_closing {
                    model.token_wanted.push(answer);
                    model.events.push(Event::NeedsToken);
                }
            });
            token.recv().unwrap_or_else(|_| Err("the launcher has closed the game".into()))
        })
    }
}
