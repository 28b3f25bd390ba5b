//! What an update is started with.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, Manifest, Part};
use patchswarm_trust::{Cohort, Followed};

use crate::install::{Request, WebPlace, Wishes, cohort_of, is_spent};
use crate::{Error, Parts};

/// How to run an [`Updater`].
#[derive(Clone, Debug)]
pub struct Options {
    /// The game's folder. It need not exist.
    pub install: PathBuf,
    /// The game that is meant. A release of any other [product](crate::format::Index::product) is refused. A first
    /// install of a release with a product needs it, if the pin is a key and not the game's id.
    pub product: Option<String>,
    /// The player's account, or any name that puts installs together in every rollout. The install remembers it. By
    /// default each install draws its own lot.
    pub cohort: Option<String>,
    /// How long to go on serving the download once the game is ready.
    pub linger: Duration,
    // Gains a hotfix with no step of the launcher's. Off because the game may be running by then, and not every system
    // shows that. Turn it on where nobody plays during the linger. See journal/following-a-channel.md.
    /// Whether to install what the channel goes on to while the update lingers. By default that is only fetched, until
    /// the [order to install](Controls::install) it.
    pub keep_current: bool,
    // Gains a way back from a bad release; not measured. Off because a replayed manifest could undo
    // a fix. Turn it on for the one run that is meant to go back. journal/updates.md has the
    // updater's design, but no entry weighs this switch.
    /// Whether to go back to an older release.
    pub allow_older: bool,
    // Gains an update while every origin and mirror is out of reach. Off because the release may have
    // been withdrawn meanwhile. Turn it on when the player has chosen that risk, or for a machine that
    // never has a network. See journal/only-a-yes.md.
    /// Whether to [go on unconfirmed](Controls::go_on_unconfirmed) from the start.
    pub unconfirmed: bool,
    /// How long to keep asking for a confirmation, before ending in [`runtime::Error::Unconfirmed`]. By default, for ever.
    pub ask_for: Duration,
    /// How long to wait for the key of a sealed release once it is fetched, before ending in [`Error::Sealed`].
    /// By default, for ever.
    pub wait_for_key: Duration,
    /// The parts to have. By default they are those that were last chosen for this install, or else all.
    pub parts: Option<Parts>,
    // Gains a way to install a release that keeps little of the game. Off because an empty build, an
    // add-on or the wrong folder would otherwise delete a game. Turn it on for the one run that is
    // meant to (journal/one-state-for-an-install.md).
    /// Whether the release may take the place of a game with which it has little in common.
    pub replace: bool,
    // Gains a download while the game runs, after which an update needs only a confirmation. Off because it leaves
    // the game as it is. Turn it on while somebody plays. See journal/channels.md.
    /// Whether only to download, and to end with [`Report::Fetched`].
    pub fetch_only: bool,
    // Gains a hotfix in a second, where a full check reads the whole game. Off because rot that keeps
    // a file's length and time then goes unseen. Turn it on when a player is waiting to play, and
    // leave it off for a repair. See journal/installing-at-the-speed-of-the-disk.md.
    /// Whether to trust what the update does not write, if its file has the length and the time on record.
    pub quick: bool,
    // Gains objects to share after the run. Off because they take disk until somebody trims them, as a `Game` does.
    // See journal/one-way-in.md.
    /// Whether the download's objects stay on the disk once the game is ready.
    pub keeps_download: bool,
    /// The most disk to use besides what the game takes now. By default, all that is free.
    pub disk_max: Option<u64>,
    /// When the player began to wait, for the studio's figures. By default it is when these options were made.
    pub began_at: Instant,
    /// The manifest, the pinned publisher, the ticket, the limits and all else about the swarm. The
    /// updater chooses the part and the selection itself. The install remembers a pin.
    pub peer: runtime::Options,
}

impl Options {
    /// The options that have no default, and the defaults for the rest.
    pub fn new(manifest: Manifest, install: PathBuf) -> Self {
        let part = Part::Player { output: install.clone(), linger: Duration::ZERO, repair: true };
        let peer = runtime::Options::new(manifest, part, Self::default_state(&install));
        Self {
            install,
            product: None,
            cohort: None,
            linger: Duration::ZERO,
            keep_current: false,
            allow_older: false,
            unconfirmed: false,
            ask_for: Duration::MAX,
            wait_for_key: Duration::MAX,
            parts: None,
            replace: false,
            fetch_only: false,
            quick: false,
            keeps_download: false,
            disk_max: None,
            began_at: Instant::now(),
            peer,
        }
    }

    /// Where an install's peer keeps its identity and its proofs, unless it is told otherwise.
    pub fn default_state(install: &Path) -> PathBuf {
        crate::locking::default_state(install)
    }

    /// The seed of the named cohort, or else the lot that the install has, if any and unless it must draw another.
    pub(crate) fn seed(&self) -> Result<Option<[u8; 16]>, Error> {
        let lot = match (&self.cohort, self.peer.manifest.followed()) {
            (Some(account), _) => return Ok(Some(Cohort::seed_of(account))),
            (None, Some(Followed { cohort: Some(cohort), .. })) => cohort.seed,
            (None, Some(_)) => cohort_of(&self.install)?.seed,
            (None, None) => None,
        };
        match lot {
            Some(lot) if is_spent(&self.install, lot, &self.peer.manifest)? => Ok(None),
            lot => Ok(lot),
        }
    }

    pub(crate) fn request(&self) -> Request<'_> {
        Request {
            peer: &self.peer,
            product: self.product.as_deref(),
            allow_older: self.allow_older,
        }
    }

    pub(crate) fn wishes(&self) -> Wishes {
        Wishes {
            is_pinned: self.peer.publisher.is_some(),
            allow_older: self.allow_older,
            replace: self.replace,
            quick: self.quick,
            parts: self.parts.clone(),
            disk_max: self.disk_max.unwrap_or(u64::MAX),
            fetched_from: WebPlace::of(&self.peer),
        }
    }
}
