//! The one way in for a launcher.
//!
//! The launcher's calls only change a [`model`], from which follow the task that is wanted and the state that is shown.
//! One [`worker`] carries out task after task.

mod events;
mod known;
mod model;
mod options;
mod sharer;
mod worker;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use patchswarm_runtime::{self as runtime, check_rates};
use patchswarm_trust::ChannelFile;

pub use self::events::{CallId, Event};
pub use self::options::{GameOptions, Tokens};
use self::worker::Core;
use crate::{Error, Sharing, State};

/// A game on this computer, for as long as its launcher is open. It updates the game when it is asked to, and shares
/// what it has kept at all other times.
///
/// Any thread may use it. Only [`next_event`](Self::next_event) and [`close`](Self::close) block. Dropping it closes it.
pub struct Game {
    core: Arc<Core>,
    worker: Mutex<Option<JoinHandle<()>>>,
}

impl Game {
    /// Returns at once. The first state follows as soon as the game's folder has been looked at.
    pub fn open(options: GameOptions) -> Result<Self, Error> {
        check_rates(&[options.sharing.up_bits_per_s])?;
        let (url, path) = (anchored(&options.url)?, anchored(&options.path)?);
        let core = Arc::new(Core::new(GameOptions { url, path, ..options }));
        let own = core.clone();
        let worker = thread::Builder::new().name("game".into()).spawn(move || own.work());
        Ok(Self { core, worker: Mutex::new(Some(worker.map_err(runtime::Error::System)?)) })
    }

    /// Brings the game to the channel's release, from whatever an earlier run has left. Files that have their recorded
    /// length and time are trusted. A call during an update joins that, and ends a pause.
    pub fn update(&self) -> CallId {
        self.core.change(|model| model.call(|model, call| model.join_the_update(call, false)))
    }

    /// The same, but every file is hashed.
    pub fn repair(&self) -> CallId {
        self.core.change(|model| model.call(|model, call| model.join_the_update(call, true)))
    }

    /// Asks what an update would take. The answer is an [`Event::Status`].
    pub fn check(&self) -> CallId {
        self.core.change(|model| model.call(|model, call| model.checks.push(call)))
    }

    /// Halts the update or the sharing, until [`resume`](Self::resume) or the next [`update`](Self::update).
    pub fn pause(&self) {
        self.core.change(|model| model.settings.is_paused = true);
    }

    /// Undoes [`pause`](Self::pause).
    pub fn resume(&self) {
        self.core.change(|model| model.settings.is_paused = false);
    }

    /// Ends the update with [`Code::Stopped`](runtime::Code::Stopped), and deletes what it or an earlier one has
    /// downloaded, unless the game is half updated and needs that.
    pub fn cancel(&self) {
        self.core.change(model::Model::cancel);
    }

    /// Replaces the caps on sharing, or switches it off. What is kept beyond the new cap is deleted.
    pub fn share(&self, sharing: Sharing) -> Result<(), Error> {
        check_rates(&[sharing.up_bits_per_s])?;
        self.core.change(|model| {
            model.settings.sharing = sharing;
            model.sharer.wake();
        });
        Ok(())
    }

    /// Changes to the channel of this name beside the present one, or at this URL. A running update changes over, and
    /// otherwise the next one does, even if that is a step back. The launcher must remember the choice.
    pub fn set_channel(&self, name_or_url: &str) -> Result<(), Error> {
        let url = if name_or_url.contains(std::path::is_separator) {
            anchored(name_or_url.as_ref())?
        } else {
            let name = name_or_url.strip_suffix(ChannelFile::SUFFIX).unwrap_or(name_or_url);
            let file = format!("{name}{}", ChannelFile::SUFFIX);
            ChannelFile::check_name(name)
                .and(ChannelFile::check_name(&file))
                .map_err(|_| Error::ChannelName(name.chars().take(100).collect()))?;
            runtime::resolve_hint(&self.core.model().settings.url, &file)
        };
        self.core.change(|model| model.set_channel(url));
        Ok(())
    }

    /// Tells whether the game is running. While it is, about half of the line is left to it, and an update only
    /// downloads. That update is installed once this is false again.
    pub fn set_playing(&self, playing: bool) {
        self.core.change(|model| model.settings.is_playing = playing);
    }

    /// Limits the download, within [`RATES`](runtime::RATES), or lifts the limit.
    pub fn set_download_limit(&self, bits_per_s: Option<u64>) -> Result<(), Error> {
        check_rates(&[bits_per_s])?;
        self.core.change(|model| model.settings.down_limit = bits_per_s);
        Ok(())
    }

    /// Answers [`Event::NeedsToken`], with the player's login token or with why there is none.
    pub fn set_token(&self, token: Result<String, String>) {
        let waiting = std::mem::take(&mut self.core.model().token_wanted);
        waiting.iter().for_each(|it| _ = it.send(token.clone()));
    }

    /// The state now.
    pub fn state(&self) -> State {
        self.core.model().state()
    }

    /// Blocks until the next event. `None` if none has come in time, or the game is closed and has no more.
    pub fn next_event(&self, timeout: Duration) -> Option<Event> {
        self.core.wait_while(timeout, |it| it.events.is_empty() && !it.is_closed).events.pop()
    }

    /// Begins to close. Open calls end with [`Code::Stopped`](runtime::Code::Stopped), and [`Event::Closed`] follows.
    /// The next launcher's update resumes.
    pub fn stop(&self) {
        self.core.checking.stop();
        self.core.change(|model| model.is_closing = true);
    }

    /// [Stops](Self::stop), and waits until the game has let go of every file and port.
    pub fn close(&self) {
        self.stop();
        let mut worker = self.worker.lock().unwrap_or_else(PoisonError::into_inner);
        worker.take().map(JoinHandle::join);
    }
}

impl Drop for Game {
    fn drop(&mut self) {
        self.close();
    }
}

impl std::fmt::Debug for Game {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Game").field(&self.state()).finish()
    }
}

/// The launcher may change its directory while the game is open.
fn anchored(path: &Path) -> Result<PathBuf, runtime::Error> {
    match runtime::is_url(path) {
        true => Ok(path.into()),
        false => std::path::absolute(path).map_err(runtime::Error::System),
    }
}
