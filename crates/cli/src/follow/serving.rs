//! One release of a server that follows channels: it is fetched and served, and after any failure that
//! begins again.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use patchswarm_runtime::{
    Controls, Error, Loaded, Options, Part, Peer, Report, amended_manifest, open_port,
    read_seeder_list, share_identity,
};
use patchswarm_trust::{Manifest, PatchId, SeederList, Via};

use super::fetching::{Copier, stall_max};
use super::kept::redirect;
use super::{Follower, LOOK_EVERY, lock, sleep};
use crate::failure::Failure;
use crate::records::{archive_withdrawal, inner_state, recall};
use crate::screen::Screen;

/// The pause after a failure doubles within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));

/// A peer finds only a few copied objects a second. If that takes longer than this, it starts again.
const UPTAKE_MAX: Duration = Duration::from_secs(3);

/// A release that does not fit waits so long for a dropped one to be deleted.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(30);

pub(super) struct Serving {
    patch: PatchId,
    controls: Controls,
    /// The running peer's controls, and the path or URL of the channel that it reads.
    peer: Mutex<Option<(Controls, PathBuf)>>,
    /// Those of the present [`Copier`].
    copying: Mutex<Controls>,
    is_on_its_first_fetch: AtomicBool,
    has_just_failed: AtomicBool,
}

impl Serving {
    pub(super) fn new(patch: PatchId, owner: &Controls) -> Self {
        let controls = Controls::default();
        owner.copy_all_but_a_cancel_to(&controls);
        Self {
            patch,
            controls,
            peer: Mutex::default(),
            copying: Mutex::default(),
            is_on_its_first_fetch: true.into(),
            has_just_failed: false.into(),
        }
    }

    pub(super) fn is_on_its_first_fetch(&self) -> bool {
        self.is_on_its_first_fetch.load(Ordering::Relaxed)
    }

    /// Passes on the owner's orders. A peer whose channel no longer vouches for it starts again under
    /// one that does.
    pub(super) fn steer(&self, follower: &Follower, is_listed: bool) {
        follower.controls.copy_all_but_a_cancel_to(&self.controls);
        if !is_listed {
            self.controls.stop();
        }
        if let Some((peer, present)) = &*lock(&self.peer) {
            self.controls.copy_to(peer);
            if follower
                .channel_for(self.patch, Some(present))
                .is_some_and(|it| it.0.location != *present)
            {
                peer.stop();
            }
        }
        self.controls.copy_to(&lock(&self.copying));
    }

    pub(super) fn run(&self, follower: &Follower) {
        let (mut pause, mut is_first) = (PAUSES.0, true);
        while !self.controls.is_stopped() {
            // The channel that is about to be read may list a release whose port is free.
            let is_early = is_first && !follower.knows_all();
            let copying = Controls::default();
            self.controls.copy_to(&copying);
            *lock(&self.copying) = copying.clone();
            let served = std::thread::scope(|scope| {
                self.serve(
                    follower,
                    Copier::new(scope, follower, copying),
                    std::mem::take(&mut is_first),
                )
            });
            self.is_on_its_first_fetch.store(false, Ordering::Relaxed);
            self.has_just_failed.store(served.is_err(), Ordering::Relaxed);
            match served {
                Ok(()) | Err(Failure::Runtime(Error::Stopped)) => pause = PAUSES.0,
                Err(failure @ Failure::Runtime(Error::Network(_)))
                    if !self.give_way(follower) && !is_early =>
                {
                    return follower.fail(failure);
                }
                // An origin that has been added to the live release has no part in the earlier ones. A kept
                // channel may still call one of those live.
                Err(Failure::Runtime(Error::NotAnOrigin(_) | Error::NoAddress))
                    if is_early || follower.listed().get(&self.patch) == Some(&None) =>
                {
                    follower.monitor.forget(self.patch);
                    pause = (pause * 2).min(PAUSES.1);
                }
                Err(failure) => {
                    let (patch, message) = (self.patch, failure.to_string());
                    tracing::error!(%patch, reason = message, "not served; trying again");
                    follower.monitor.note_failure(patch, failure.code(), &message);
                    follower.tell(
                        serde_json::json!({ "event": "ended", "message": message, "patch": patch }),
                    );
                    follower.store.mark(patch, false);
                    pause = (pause * 2).min(PAUSES.1);
                }
            }
            sleep(pause, &self.controls);
        }
        follower.monitor.forget(self.patch);
    }

    fn give_way(&self, follower: &Follower) -> bool {
        let listed = follower.listed();
        lock(&follower.port).give_way(self.patch, listed.into_keys())
    }

    fn serve(
        &self,
        follower: &Follower,
        mut copier: Copier,
        is_first: bool,
    ) -> Result<(), Failure> {
        let Some((manifest, location)) = self.manifest(follower)? else { return Ok(()) };
        let mut options = options(follower, manifest, &location)?;
        let host = {
            // Only one release at a time can lock the top of the state folder.
            let mut port = lock(&follower.port);
            recall(&mut options, follower.states(), &follower.archive)?;
            match &follower.origin {
                Some((key, _)) if options.manifest.origin_index(&key.id()).is_none() => {
                    port.admit(&options.manifest)?;
                    return Err(Error::NotAnOrigin(key.id()).into());
                }
                Some(_) => {}
                None => share_identity(&follower.state, &options.state, &options.manifest)?,
            }
            port.join(&options.manifest, &follower.archive)?
        };
        options.host = Some((*host).clone());
        open_port(&options)?;
        // A failure counts only now, so that an origin with a full disk still tells of withdrawals.
        if follower.store.manifest(self.patch).is_none() {
            follower.store.keep_manifest(&options.manifest)?;
        }
        let mut is_whole = true;
        if options.manifest.withdrawal().is_none() {
            if follower.store.is_marked_as_withdrawn(self.patch) {
                return Err(Failure::WithdrawalLost);
            }
            copier.room = Some(self.claim_room(follower, &options.manifest)?);
            is_whole = copier.fetch(&options.manifest, is_first)?;
            options.manifest = self.with_seeders(follower, options.manifest, &location);
        }
        if let Part::Origin { repair, .. } | Part::Seeder { repair, .. } = &mut options.part {
            *repair = !is_whole;
        }
        self.is_on_its_first_fetch.fetch_and(!is_whole, Ordering::Relaxed);
        options.contacts.extend(follower.recall_seeders());
        let peer = Peer::start(options.clone())?;
        *lock(&self.peer) = Some((peer.controls().clone(), location));
        self.watch(peer, copier, &options, follower)
    }

    fn claim_room(&self, follower: &Follower, manifest: &Manifest) -> Result<Arc<Manifest>, Error> {
        let since = Instant::now();
        while !self.controls.is_stopped() {
            let may_wait = follower.is_about_to_delete() && since.elapsed() < ROOM_WAIT_MAX;
            match follower.store.claim_room(manifest) {
                Err(_) if may_wait => sleep(LOOK_EVERY, &self.controls),
                claimed => return claimed,
            }
        }
        Err(Error::Stopped)
    }

    /// With the path or URL of its channel. A kept manifest needs no web server, and the peer looks for
    /// statements itself. After a failure, one of those may be what it lacks to start.
    fn manifest(&self, follower: &Follower) -> Result<Option<(Manifest, PathBuf)>, Error> {
        let Some((by, listed)) = follower.channel_for(self.patch, None) else { return Ok(None) };
        let (store, load) = (&follower.store, || by.load(&listed, &self.controls));
        let place = by.place_of(&listed);
        // Without its note, a withdrawal would be looked for in the wrong place.
        let found_at = redirect(&store.manifest_path(self.patch), &place).ok();
        let manifest = match store.manifest(self.patch).zip(found_at) {
            Some((kept, found_at)) => self
                .has_just_failed
                .load(Ordering::Relaxed)
                .then(load)
                .and_then(Result::ok)
                .unwrap_or_else(|| {
                    let channel = by.channel.clone();
                    let manifest_at = [place].into_iter().chain(found_at).collect();
                    kept.found_via(Via { channel, location: by.location.clone(), manifest_at })
                }),
            None => load().inspect(|it| _ = store.keep_manifest(it))?,
        };
        Ok(Some((manifest, by.location)))
    }

    /// Gives it the list of its `own` channel, or else of any other, since a beta goes live as it runs.
    fn with_seeders(&self, follower: &Follower, manifest: Manifest, own: &Path) -> Manifest {
        let others = follower.args.follow.iter().map(PathBuf::as_path).filter(|it| *it != own);
        let listed = [own].into_iter().chain(others).find_map(|location| {
            let read = read_seeder_list(location, &self.controls);
            let list = SeederList::from_bytes(&follower.store.channels.seeders(location, read)?);
            list.and_then(|it| manifest.with_seeders(it)).ok()
        });
        listed.unwrap_or(manifest)
    }

    /// Shows the peer's reports until it ends, and copies what it is stuck without.
    fn watch(
        &self,
        mut peer: Peer,
        mut copier: Copier,
        options: &Options,
        follower: &Follower,
    ) -> Result<(), Failure> {
        follower.monitor.watch(options);
        let mut screen = Screen::new(options, follower.voice).naming(Some(self.patch));
        let mut copied_at = None::<Instant>;
        let (mut done_bytes, mut moved_at, mut is_withdrawn) = (0, Instant::now(), false);
        while let Some(report) = peer.next_report() {
            copier.observe(&report);
            if let Some(outcome) = copier.outcome() {
                let warn = |error: &Error| tracing::warn!(patch = %self.patch, %error, "the copy is not whole yet");
                moved_at = Instant::now();
                copied_at = outcome.inspect_err(warn).unwrap_or(false).then_some(moved_at);
                self.is_on_its_first_fetch.store(false, Ordering::Relaxed);
            }
            match &report {
                // With nothing to repair, it has no `Matched` to report.
                Report::Progress(at) if at.detail.verified_bytes == at.total_bytes => {
                    (moved_at, copied_at) = (Instant::now(), None);
                    if self.is_on_its_first_fetch.swap(false, Ordering::Relaxed) {
                        follower.store.mark(self.patch, true);
                    }
                }
                Report::Progress(at) => {
                    let is_stuck = std::mem::replace(&mut done_bytes, at.done_bytes)
                        == at.done_bytes
                        && at.done_bytes < at.total_bytes
                        && !self.controls.is_paused()
                        && !is_withdrawn;
                    if copied_at.is_some_and(|it| it.elapsed() > UPTAKE_MAX) {
                        peer.controls().stop();
                    } else if !is_stuck || copier.is_running() {
                        moved_at = Instant::now();
                    } else if moved_at.elapsed() > stall_max(&options.manifest) {
                        // With nothing to serve, it loses nothing by beginning anew, with a copy.
                        if at.done_bytes == 0 || !copy_beside(&mut copier, options, follower) {
                            follower.store.mark(self.patch, false);
                            peer.controls().stop();
                        }
                    }
                }
                Report::Checking { .. } => moved_at = Instant::now(),
                Report::Matched => {
                    follower.store.mark(self.patch, true);
                    self.is_on_its_first_fetch.store(false, Ordering::Relaxed);
                }
                Report::Withdrawn { .. } => {
                    is_withdrawn = true;
                    archive_withdrawal(options);
                    self.is_on_its_first_fetch.store(false, Ordering::Relaxed)
                }
                _ => {}
            }
            follower.monitor.observe(self.patch, &report);
            screen.show(&report);
        }
        // Its next peer may start only after a long copy.
        follower.monitor.note_other_work(self.patch);
        Ok(peer.wait().map(drop)?)
    }
}

/// Says whether a copy now runs beside the release's peer.
fn copy_beside(copier: &mut Copier, options: &Options, follower: &Follower) -> bool {
    let Options { state, manifest, .. } = options;
    // A statement may have added a mirror.
    let latest = amended_manifest(state, manifest).unwrap_or_else(|_| manifest.clone());
    copier.room = copier.room.take().or_else(|| follower.store.claim_room(manifest).ok());
    manifest.layout().has_objects() && copier.room.is_some() && copier.start(latest, false).is_ok()
}

/// Those of a release whose copy is whole.
fn options(follower: &Follower, manifest: Manifest, location: &Path) -> Result<Options, Error> {
    let (peer, path) = (&follower.args.peer, follower.store.patch(&manifest));
    let (part, relay_limit) = match follower.origin.clone() {
        Some((key, limit)) => (Part::Origin { key: key.into(), path, repair: false }, limit),
        None => (Part::Seeder { path, repair: false }, Options::RELAY_LIMIT),
    };
    let state = inner_state(&follower.state, &manifest);
    let surveys = peer.http.wants_surveys(follower.monitor.role());
    let options =
        peer.options_for(location, Loaded { manifest, found_at: None }, part, state.clone())?;
    let time_servers = follower.time_servers.clone();
    Ok(Options { state, relay_limit, surveys, time_servers, ..options })
}
