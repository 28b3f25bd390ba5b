//! Serving what a launcher has kept, between updates.
//!
//! A sharer reads only the updater's own folder, and begins only once an origin or the store has confirmed the release.

use std::path::Path;
use std::time::Duration;

use patchswarm_runtime::{self as runtime, Controls};
use patchswarm_trust::PatchId;

use crate::install::{Disk, Download, Pace, Profile, Supply, remember, shared_objects};
use crate::locking::{SharingLock, kept_within};
use crate::session::Session;
use crate::swarm::{REST, Swarm};
use crate::switching::watched;
use crate::{Error, Options, Release, Target, origins, updater};

/// The game and what is kept for sharing then take 1.1 times the game's size.
const DEFAULT_DISK_DIVISOR: u64 = 10;

/// A small game's default budget must outlast the messages of a long stay.
const DEFAULT_UPLOAD_MIN: u64 = 1_000_000_000;

/// What a player gives to others. By default sharing is on, within the default caps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sharing {
    /// If false, nothing is kept, and nothing is uploaded even during a download.
    pub enabled: bool,
    /// The most disk for what is kept only to be shared. By default it is a tenth of the game's size.
    pub disk_bytes: Option<u64>,
    /// The most to upload for each release, in all runs. By default it is the game's size, and at least 1 GB, and
    /// uploads during the player's own download go on beyond that.
    pub upload_bytes: Option<u64>,
    /// The fastest upload, within [`RATES`](runtime::RATES). By default it is what the uplink has to spare.
    pub up_bits_per_s: Option<u64>,
}

impl Default for Sharing {
    fn default() -> Self {
        Self { enabled: true, ..Self::OFF }
    }
}

impl Sharing {
    /// No sharing at all.
    pub const OFF: Self =
        Self { enabled: false, disk_bytes: None, upload_bytes: None, up_bits_per_s: None };

    pub(crate) fn disk_max(&self, game_bytes: u64) -> u64 {
        if self.enabled { self.disk_bytes.unwrap_or(game_bytes / DEFAULT_DISK_DIVISOR) } else { 0 }
    }

    pub(crate) fn upload_max(&self, game_bytes: u64) -> u64 {
        self.upload_bytes.unwrap_or(game_bytes.max(DEFAULT_UPLOAD_MIN))
    }
}

/// How sharing has ended, if not with an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shared {
    /// Nothing is kept, or the game has no swarm.
    Nothing,
    /// Nothing that is kept is of use to the players of the channel's present release.
    NothingForNow,
    /// The budget for uploads is spent.
    Enough,
    /// Another process wants to update the game.
    MadeWay,
}

/// Deletes what is kept beyond `bytes_max`. `ready` is the release that the game holds in full.
pub(crate) fn trim(install: &Path, ready: Option<PatchId>, bytes_max: u64) -> Result<(), Error> {
    if !Disk::existing(install)?.map_or(Ok(false), |disk| shared_objects::is_any_here(&disk))? {
        return Ok(());
    }
    let (_lock, disk) = SharingLock::take(install)?;
    shared_objects::trim(&disk, ready, bytes_max)
}

fn has_objects(install: &Path) -> Result<bool, Error> {
    Disk::existing(install)?.map_or(Ok(false), |disk| shared_objects::are_ready_to_serve(&disk))
}

/// Serves the players of whichever release the channel gives, until it is stopped.
pub(crate) fn share(
    target: &Target,
    pace: &Pace,
    adjust: impl FnOnce(&mut Options) -> Result<(), Error>,
) -> Result<Shared, Error> {
    if !has_objects(&target.install)? {
        return Ok(Shared::Nothing);
    }
    let (lock, disk) = SharingLock::take(&target.install)?;
    let own = Controls::default();
    let steer = |_| {
        pace.controls.copy_all_but_a_cancel_to(&own);
        if lock.is_asked_for() {
            own.stop();
        }
    };
    steer(Duration::ZERO);
    let follow_the_channel = || {
        let mut options = target.load_latest(&own, adjust)?;
        loop {
            let pace = &Pace::new(own.clone(), pace.tell.clone());
            let session = Session::new(&options.install, options.seed()?, Duration::MAX, pace);
            match serve(&disk, &options, pace, &session) {
                Err(Error::Superseded(heard)) => {
                    let next = session.channel.load(&heard, &own)?;
                    if next.id() == heard.id() {
                        return Err(Error::Superseded(heard));
                    }
                    options.peer.manifest = next;
                }
                ended => return ended,
            }
        }
    };
    match watched(follow_the_channel, steer) {
        _ if pace.controls.is_stopped() => Err(Error::Stopped),
        _ if own.is_stopped() => Ok(Shared::MadeWay),
        ended => ended,
    }
}

fn serve(disk: &Disk, options: &Options, pace: &Pace, session: &Session) -> Result<Shared, Error> {
    options.peer.check()?;
    updater::check_meant(options)?;
    origins::ensure_unexpired(&options.peer, &pace.controls)?;
    let manifest = Profile::read(disk)?.vet(Some(disk), options.request())?;
    let remember = |heard: &_| remember(disk, heard);
    remember(&manifest)?;
    let release = Release::maybe_sealed(manifest.clone(), None)?;
    updater::tell_of_the_release(&release, options, pace);
    if manifest.terms().origins.is_empty() {
        return Ok(Shared::Nothing);
    }
    let Some(objects) = shared_objects::of(disk, &release)? else {
        return Ok(Shared::NothingForNow);
    };

    let peer = runtime::Options { manifest, ..kept_within(disk, &options.install, &options.peer) };
    let mut swarm = Swarm::new(peer, Download::folder(disk), session, pace.clone());
    (swarm.lingers, swarm.ask_for, swarm.remember) = (true, Duration::ZERO, &remember);
    swarm.clearance()?;
    let Some(objects) = shared_objects::sound(disk, release.manifest(), &objects, pace)? else {
        return Ok(Shared::NothingForNow);
    };
    swarm.note_ready();
    swarm.serve(&objects)?;
    let (mut served, mut changes) = (Ok(()), swarm.changes());
    while served.is_ok() && swarm.is_running() {
        changes.wait(REST);
        served = swarm.ensure_live();
    }
    let ended = swarm.finish();
    served.and(ended).and_then(|()| swarm.ensure_live()).map(|()| Shared::Enough)
}
