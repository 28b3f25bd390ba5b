//! An update before it has a manifest.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use patchswarm_runtime::{Controls, Manifest, Trust};

use super::Options;
use super::finishing::finish_despite;
use crate::install::Pace;
use crate::location::{load_manifest_for_status, load_manifest_unless_stopped};
use crate::locking::{InstallLock, cancel_run};
use crate::switching::watched;
use crate::{Error, Release, Report};

/// A half updated game waits this long for its channel, and is then finished from the disk meanwhile.
const HALF_UPDATED_WAIT: Duration = Duration::from_secs(5);

/// Which game to bring to which release. These are the options that count even if the manifest cannot be had.
#[derive(Clone, Debug)]
pub struct Target {
    /// A channel or a manifest: a file or a URL.
    pub location: PathBuf,
    /// The pin. The install remembers it.
    pub trust: Trust,
    /// See [`Options::install`].
    pub install: PathBuf,
    /// See [`Options::fetch_only`].
    pub fetch_only: bool,
    /// See [`Options::disk_max`].
    pub disk_max: Option<u64>,
}

impl Target {
    /// The options that have no default, and the defaults for the rest.
    pub fn new(
        location: impl Into<PathBuf>,
        trust: impl Into<Trust>,
        install: impl Into<PathBuf>,
    ) -> Self {
        let (location, trust, install) = (location.into(), trust.into(), install.into());
        Self { location, trust, install, fetch_only: false, disk_max: None }
    }

    /// For an update. The player's wait begins here.
    pub(super) fn load(
        &self,
        pace: &Pace,
        adjust: impl FnOnce(&mut Options) -> Result<(), Error>,
    ) -> Result<Options, Error> {
        let (Self { location, trust, install, .. }, began_at) = (self, Instant::now());
        let tell = |report| (pace.tell)(Report::Peer(Box::new(report)));
        let mut may_finish = !self.fetch_only;
        let finish_meanwhile = |waited| {
            if waited > HALF_UPDATED_WAIT && std::mem::take(&mut may_finish) {
                // Whatever stops this is met again, and told then.
                finish_despite(Error::Stopped, &InstallLock::new(install), self.disk_max, pace);
            }
        };
        let load =
            || load_manifest_unless_stopped(location, *trust, install, &pace.controls, &tell);
        let loaded = watched(load, finish_meanwhile)?;
        Ok(Options { began_at, ..self.options(loaded.into(), adjust)? })
    }

    /// For anything else. It writes nothing, and never falls back on a half updated game's manifest.
    pub(crate) fn load_latest(
        &self,
        controls: &Controls,
        adjust: impl FnOnce(&mut Options) -> Result<(), Error>,
    ) -> Result<Options, Error> {
        let manifest =
            load_manifest_for_status(&self.location, self.trust, &self.install, controls)?;
        self.options(manifest, adjust)
    }

    fn options(
        &self,
        manifest: Manifest,
        adjust: impl FnOnce(&mut Options) -> Result<(), Error>,
    ) -> Result<Options, Error> {
        let mut options = Options::new(manifest, self.install.clone());
        (options.fetch_only, options.disk_max) = (self.fetch_only, self.disk_max);
        options.peer.location = Some(self.location.clone());
        options.peer.publisher = self.trust.pin();
        adjust(&mut options)?;
        options.peer.mirrors = Release::mirror_urls(&options.peer.manifest, &options.peer.mirrors);
        Ok(options)
    }

    /// A cancel may have come before the update had its manifest, or after it had ended for a stop. So it is carried
    /// out once more, and the error says what is kept.
    pub(crate) fn after_a_cancel(&self, error: Error, controls: &Controls) -> Error {
        match error {
            Error::Stopped | Error::CancelledButKept if controls.is_cancelled() => {
                cancel_run(&self.install, self.fetch_only).err().unwrap_or(Error::Cancelled)
            }
            error => error,
        }
    }
}
