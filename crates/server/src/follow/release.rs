//! One release of a server that follows channels: it is fetched and served, and after any failure that
//! begins again.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use patchswarm_runtime::{
    Controls, GameKeeper, Loaded, Options, Part, Report, open_port, read_seeder_list,
    share_identity,
};
use patchswarm_trust::{Followed, Manifest, SeederList};

use super::fetching::{Copier, stall_max};
use super::sweeping::DELETE_EVERY;
use super::{Channel, Follower, RuntimeError};
use crate::server::{self, Patch, Serving};
use crate::state::inner_state;
use crate::{Error, lock};

/// The pause after a failure doubles within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));

/// A peer finds only a few copied objects a second. If that takes longer than this, it starts again.
const UPTAKE_MAX: Duration = Duration::from_secs(3);

/// A release that does not fit waits so long for a dropped one to be deleted.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(30);

/// One try at serving a release.
struct Attempt<'a> {
    follower: &'a Follower<'a>,
    serving: &'a Serving,
    is_first: bool,
    has_just_failed: bool,
}

/// Watches the progress of a release's peer, and copies what that is stuck without.
struct Uptake<'scope, 'env> {
    attempt: &'env Attempt<'env>,
    copier: Copier<'scope, 'env>,
    manifest: Manifest,
    keeper: GameKeeper,
    /// When a copy beside the peer made the release whole.
    copied_at: Option<Instant>,
    done_bytes: u64,
    moved_at: Instant,
    is_withdrawn: bool,
}

pub(super) fn serve(follower: &Follower, serving: &Serving) {
    let (server, patch) = (follower.server, serving.patch);
    let (mut pause, mut attempt) =
        (PAUSES.0, Attempt { follower, serving, is_first: true, has_just_failed: false });
    while !serving.controls.is_stopped() {
        // The channel that is about to be read may list a release whose port is free.
        let is_early = attempt.is_first && !follower.knows_all();
        let copying = Controls::default();
        serving.forget_the_steered();
        serving.also_steer(&copying);
        let served = std::thread::scope(|scope| attempt.run(Copier::new(scope, follower, copying)));
        attempt.end_first_fetch();
        serving.note_begun();
        (attempt.is_first, attempt.has_just_failed) = (false, served.is_err());
        let give_way = || lock(&follower.port).give_way(patch, follower.plan().carried.into_keys());
        pause = match served {
            Ok(()) | Err(Error::Runtime(RuntimeError::Stopped)) => PAUSES.0,
            Err(error @ Error::Runtime(RuntimeError::Network(_))) if !give_way() && !is_early => {
                return server.fail(error);
            }
            // An origin that has been added to the live release has no part in the earlier ones. A kept
            // ledger may still call one of those live.
            Err(Error::Runtime(RuntimeError::NotAnOrigin(_) | RuntimeError::NoAddress))
                if is_early || follower.plan().carried.get(&patch) == Some(&None) =>
            {
                server.monitor.forget(patch);
                (pause * 2).min(PAUSES.1)
            }
            Err(error) => {
                tracing::error!(%patch, reason = %error, "not served; trying again");
                server.tell_of_an_end(patch, &error);
                follower.store.mark(patch, false);
                (pause * 2).min(PAUSES.1)
            }
        };
        serving.controls.sleep(pause);
    }
    server.monitor.forget(patch);
}

impl<'env> Attempt<'env> {
    fn run(&'env self, mut copier: Copier<'_, 'env>) -> Result<(), Error> {
        let (follower, patch) = (self.follower, self.serving.patch);
        let Some(channel) = follower.channel_for(patch) else { return Ok(()) };
        let mut options = self.options(&channel)?;
        let origins = options.manifest.published_origins().iter().map(|it| it.key).collect();
        follower.state().origins.insert(patch, origins);
        let host = self.join_the_port(&mut options, &channel.keeper)?;
        options.host = Some((*host).clone());
        open_port(&options)?;
        // A failure counts only now, so that an origin with a full disk still tells of withdrawals.
        if follower.store.manifest(patch).is_none() {
            follower.store.keep_manifest(&options.manifest)?;
        }
        let mut is_whole = true;
        if options.manifest.withdrawal().is_none() {
            if follower.store.is_marked_as_withdrawn(patch) {
                return Err(Error::WithdrawalLost);
            }
            copier.room = Some(self.claim_room(&options.manifest)?);
            is_whole = copier.fetch(&options.manifest, self.is_first)?;
            options.manifest = self.with_seeders(options.manifest, &channel.copy.location);
        }
        if let Part::Origin { repair, .. } | Part::Seeder { repair, .. } = &mut options.part {
            *repair = !is_whole;
        }
        if is_whole {
            self.end_first_fetch();
        }
        options.manifest = options.manifest.with_memory(&channel.keeper.memory());
        options.contacts.extend(follower.recall_seeders());
        follower.server.watch(&mut options);
        let mut uptake =
            Uptake::new(self, copier, options.manifest.clone(), channel.keeper.clone());
        let observe = |report: &Report, peer: &Controls| uptake.observe(report, peer);
        let served = follower.server.run_peer(
            self.serving,
            (Some(&follower.swarms), options),
            &channel.keeper,
            None,
            observe,
        );
        // Its next peer may start only after a long copy.
        follower.server.monitor.note_other_work(patch);
        Ok(served?)
    }

    /// Those of a release whose copy is whole.
    fn options(&self, channel: &Channel) -> Result<Options, RuntimeError> {
        let (server, manifest) = (self.follower.server, self.manifest(channel)?);
        let (path, state) =
            (self.follower.store.patch(&manifest), inner_state(&server.state, &manifest));
        let (location, loaded) = (&*channel.copy.location, Loaded { manifest, found_at: None });
        let patch = Patch { location, loaded, path, repair: false, state };
        let options = server::options(server.config, server.key.as_ref(), patch)?;
        Ok(Options { keeper: Some(channel.keeper.clone()), ..options })
    }

    /// A kept manifest needs no web server. After a failure, a statement beside it may be what it lacks to start.
    fn manifest(&self, channel: &Channel) -> Result<Manifest, RuntimeError> {
        let (Follower { store, server, .. }, patch) = (self.follower, self.serving.patch);
        let (by, memory) = (channel.under_the_ledger(), channel.keeper.memory());
        let load =
            || server.loader(&self.serving.controls).remembering(&memory).release(&by, patch);
        let Some(kept) = store.manifest(patch) else {
            return load().inspect(|it| _ = store.keep_manifest(it));
        };
        Ok(self.has_just_failed.then(load).and_then(Result::ok).unwrap_or_else(|| {
            let (name, location, hints) =
                (by.name.clone(), by.location.clone(), by.file.hints.clone());
            let followed = Followed {
                name,
                location,
                hints,
                manifest_at: vec![by.place_of(patch)],
                cohort: None,
            };
            kept.with_memory(&memory).following(followed)
        }))
    }

    fn join_the_port(
        &self,
        options: &mut Options,
        keeper: &GameKeeper,
    ) -> Result<Arc<patchswarm_runtime::Host>, Error> {
        let server = self.follower.server;
        // Only one release at a time can lock the top of the state folder.
        let mut port = lock(&self.follower.port);
        server.recall(options, keeper)?;
        match &server.key {
            Some(key) if options.manifest.origin_index(&key.id()).is_none() => {
                port.admit(&options.manifest)?;
                return Err(RuntimeError::NotAnOrigin(key.id()).into());
            }
            Some(_) => {}
            None => share_identity(&server.state, &options.state, &options.manifest)?,
        }
        Ok(port.join(&options.manifest)?)
    }

    fn claim_room(&self, manifest: &Manifest) -> Result<Arc<Manifest>, RuntimeError> {
        let (follower, controls, since) = (self.follower, &self.serving.controls, Instant::now());
        while !controls.is_stopped() {
            let may_wait = follower.is_about_to_delete() && since.elapsed() < ROOM_WAIT_MAX;
            match follower.store.claim_room(manifest) {
                Err(_) if may_wait => _ = controls.sleep(DELETE_EVERY),
                claimed => return claimed,
            }
        }
        Err(RuntimeError::Stopped)
    }

    /// Gives it the list of its `own` channel, or else of any other, since a beta goes live as it runs.
    fn with_seeders(&self, manifest: Manifest, own: &Path) -> Manifest {
        let all = self.follower.locations.all();
        let others = all.iter().map(PathBuf::as_path).filter(|it| *it != own);
        let listed = [own].into_iter().chain(others).find_map(|location| {
            let read = read_seeder_list(location, &self.serving.controls);
            let list =
                SeederList::from_bytes(&self.follower.store.channels.seeders(location, read)?);
            list.and_then(|it| manifest.with_seeders(it)).ok()
        });
        listed.unwrap_or(manifest)
    }

    /// Says whether that had yet to end.
    fn end_first_fetch(&self) -> bool {
        self.follower.state().on_first_fetch.remove(&self.serving.patch)
    }
}

impl<'scope, 'env> Uptake<'scope, 'env> {
    fn new(
        attempt: &'env Attempt,
        copier: Copier<'scope, 'env>,
        manifest: Manifest,
        keeper: GameKeeper,
    ) -> Self {
        let (copied_at, done_bytes, moved_at, is_withdrawn) = (None, 0, Instant::now(), false);
        Self { attempt, copier, manifest, keeper, copied_at, done_bytes, moved_at, is_withdrawn }
    }

    fn observe(&mut self, report: &Report, peer: &Controls) {
        let (attempt, patch) = (self.attempt, self.manifest.id());
        self.copier.observe(report);
        if let Some(outcome) = self.copier.outcome() {
            let warn =
                |error: &RuntimeError| tracing::warn!(%patch, %error, "the copy is not whole yet");
            self.moved_at = Instant::now();
            self.copied_at = outcome.inspect_err(warn).unwrap_or(false).then_some(self.moved_at);
            attempt.end_first_fetch();
        }
        match report {
            // With nothing to repair, it has no `Matched` to report.
            Report::Progress(at) if at.detail.verified_bytes == at.total_bytes => {
                (self.moved_at, self.copied_at) = (Instant::now(), None);
                if attempt.end_first_fetch() {
                    attempt.follower.store.mark(patch, true);
                }
            }
            Report::Progress(at) => self.mind_the_lack(at.done_bytes, at.total_bytes, peer),
            Report::Checking { .. } => self.moved_at = Instant::now(),
            Report::Matched => {
                attempt.follower.store.mark(patch, true);
                attempt.end_first_fetch();
            }
            Report::Withdrawn { .. } => {
                self.is_withdrawn = true;
                attempt.end_first_fetch();
            }
            _ => {}
        }
    }

    fn mind_the_lack(&mut self, done_bytes: u64, total_bytes: u64, peer: &Controls) {
        let is_stuck = std::mem::replace(&mut self.done_bytes, done_bytes) == done_bytes
            && done_bytes < total_bytes
            && !self.attempt.serving.controls.is_paused()
            && !self.is_withdrawn;
        if self.copied_at.is_some_and(|it| it.elapsed() > UPTAKE_MAX) {
            peer.stop();
        } else if !is_stuck || self.copier.is_running() {
            self.moved_at = Instant::now();
        } else if self.moved_at.elapsed() > stall_max(&self.manifest)
            // With nothing to serve, it loses nothing by beginning anew, with a copy.
            && (done_bytes == 0 || !self.copy_beside())
        {
            self.attempt.follower.store.mark(self.manifest.id(), false);
            peer.stop();
        }
    }

    /// Says whether a copy now runs beside the release's peer.
    fn copy_beside(&mut self) -> bool {
        let (copier, store) = (&mut self.copier, &self.attempt.follower.store);
        // An amendment may have added a mirror.
        let latest = self.manifest.with_memory(&self.keeper.memory());
        copier.room = copier.room.take().or_else(|| store.claim_room(&latest).ok());
        latest.layout().has_objects()
            && copier.room.is_some()
            && copier.start(latest, false).is_ok()
    }
}
