//! What a [`Game`](crate::Game) is opened with.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

use patchswarm_runtime::Trust;
use patchswarm_runtime::service::Login;

use crate::{Options, Sharing};

/// How to open a [`Game`](crate::Game).
#[derive(Clone)]
pub struct GameOptions {
    /// The channel, as a URL or a file. A release's manifest will do too.
    pub url: PathBuf,
    /// The game's id, which `init` prints. Build it into the launcher.
    pub trust: Trust,
    /// The game's folder. It need not exist.
    pub path: PathBuf,
    /// Where the player's login token comes from.
    pub tokens: Tokens,
    /// What the player gives to others.
    pub sharing: Sharing,
    /// See [`Options::disk_max`].
    pub disk_max: Option<u64>,
    /// Sets the rarer options of each run, such as the parts or the cohort. The game itself decides on lingering,
    /// fetching ahead and the rates.
    pub adjust: Arc<dyn Fn(&mut Options) + Send + Sync>,
    /// Is called on any thread once there are new events, for a launcher that cannot block. It must not block either.
    pub wake: Option<Arc<dyn Fn() + Send + Sync>>,
}

/// Where the login token comes from, for which the studio's service gives a ticket. It is asked for only when a
/// ticket is needed.
#[derive(Clone, Debug, Default)]
pub enum Tokens {
    /// The game needs no ticket, or the launcher sets one with [`GameOptions::adjust`].
    #[default]
    None,
    /// From a function, which may block. That holds up no cancel and no close.
    From(Login),
    /// The game sends [`Event::NeedsToken`](crate::Event::NeedsToken), and waits for
    /// [`set_token`](crate::Game::set_token).
    ByEvent,
}

impl GameOptions {
    /// The options that have no default, and the defaults for the rest.
    pub fn new(url: impl Into<PathBuf>, trust: impl Into<Trust>, path: impl Into<PathBuf>) -> Self {
        Self {
            url: url.into(),
            trust: trust.into(),
            path: path.into(),
            tokens: Tokens::None,
            sharing: Sharing::default(),
            disk_max: None,
            adjust: Arc::new(|_| ()),
            wake: None,
        }
    }
}

impl fmt::Debug for GameOptions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The URL may hold a secret.
        f.debug_struct("GameOptions").field("path", &self.path).finish_non_exhaustive()
    }
}
