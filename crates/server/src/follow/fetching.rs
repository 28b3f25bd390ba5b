//! Copies a release from the studio's folders, on a thread of its own. A peer may run meanwhile, so neither a
//! silent web server nor a full disk keeps a server from giving what it has.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use patchswarm_runtime::{Controls, Error, Report, copy_patch, count_beside_copies, is_url};
use patchswarm_trust::{Manifest, WebUrl};
use patchswarm_update::Release;

use super::Follower;
use crate::lock;
use crate::server::TICK;

/// After so many key intervals without progress, the swarm and the studio's folders are both asked.
const STALL_INTERVALS: u32 = 12;

/// Stops its copy when it is dropped.
pub(super) struct Copier<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    follower: &'env Follower<'env>,
    controls: Controls,
    running: Option<ScopedJoinHandle<'scope, Result<bool, Error>>>,
    /// When the copy last went on to another generation.
    moved_at: Arc<Mutex<Instant>>,
    /// What the release's peer has received so far.
    swarm_bytes: u64,
    /// The release's claim to room. It ends with the first copy: what the studio's folders lack may never come.
    pub(super) room: Option<Arc<Manifest>>,
}

pub(super) fn stall_max(manifest: &Manifest) -> Duration {
    manifest.terms().key_interval * STALL_INTERVALS
}

impl<'scope, 'env> Copier<'scope, 'env> {
    pub(super) fn new(
        scope: &'scope Scope<'scope, 'env>,
        follower: &'env Follower<'env>,
        controls: Controls,
    ) -> Self {
        let moved_at = Arc::new(Instant::now().into());
        Self { scope, follower, controls, running: None, moved_at, swarm_bytes: 0, room: None }
    }

    /// For a release whose peer has yet to start. Waits while the copy makes progress, and says whether the release is
    /// whole now. A seeder gives the swarm the first try, so that thousands do not all ask one web server.
    pub(super) fn fetch(&mut self, manifest: &Manifest, is_first: bool) -> Result<bool, Error> {
        let Follower { store, server, .. } = self.follower;
        let lacks_a_file = manifest.layout().has_objects()
            && !manifest.objects().all(|it| store.has_file_for(&it));
        // The mark may be in a folder that cannot be changed.
        let is_whole = !lacks_a_file && store.is_whole(manifest.id());
        if lacks_a_file {
            store.mark(manifest.id(), false);
            manifest.objects().try_for_each(|it| store.free_name_of(&it))?;
        }
        let is_on_the_web = sources(self.follower, manifest).first().is_some_and(|it| is_url(it));
        if is_whole || (is_first && server.key.is_none() && is_on_the_web) {
            return Ok(is_whole);
        }
        self.start(manifest.clone(), is_first)?;
        loop {
            if let Some(is_whole) = self.outcome() {
                return is_whole;
            } else if self.controls.is_paused() {
                *lock(&self.moved_at) = Instant::now();
            // A release without objects is one file, which only one may write.
            } else if manifest.layout().has_objects()
                && lock(&self.moved_at).elapsed() > stall_max(manifest)
            {
                return Ok(false);
            }
            thread::sleep(TICK);
        }
    }

    /// Does nothing while a copy runs. Only the first `trusts` the objects of other releases, since after a
    /// failure even those may be what is wrong.
    pub(super) fn start(&mut self, manifest: Manifest, trusts: bool) -> Result<(), Error> {
        if self.running.is_none() {
            let (follower, controls, moved_at) =
                (self.follower, self.controls.clone(), self.moved_at.clone());
            *lock(&moved_at) = Instant::now();
            let work = move || copy(follower, &manifest, trusts, &controls, &moved_at);
            self.running =
                Some(thread::Builder::new().spawn_scoped(self.scope, work).map_err(Error::System)?);
        }
        Ok(())
    }

    /// Takes a report from the release's peer.
    pub(super) fn observe(&mut self, report: &Report) {
        match report {
            Report::Progress(at) => {
                let before = std::mem::replace(&mut self.swarm_bytes, at.totals.received_bytes);
                if self.is_running() {
                    count_beside_copies(self.swarm_bytes.saturating_sub(before));
                }
            }
            Report::Withdrawn { .. } => self.controls.stop(),
            _ => {}
        }
    }

    pub(super) fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Whether a copy that has just ended has made the release whole.
    pub(super) fn outcome(&mut self) -> Option<Result<bool, Error>> {
        let ended = self.running.take_if(|it| it.is_finished())?;
        self.room = None;
        Some(ended.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    }
}

impl Drop for Copier<'_, '_> {
    fn drop(&mut self) {
        self.controls.stop();
    }
}

fn copy(
    follower: &Follower,
    manifest: &Manifest,
    trusts: bool,
    controls: &Controls,
    moved_at: &Mutex<Instant>,
) -> Result<bool, Error> {
    let (store, from) = (&follower.store, sources(follower, manifest));
    let trusts = trusts && manifest.layout().has_objects();
    let held = if trusts { store.objects_held()? } else { Default::default() };
    let is_there = |generation| {
        *lock(moved_at) = Instant::now();
        manifest
            .object(generation)
            .is_some_and(|it| held.contains(&it.hash) && store.has_file_for(&it))
    };
    match copy_patch(manifest, (&from, &store.patch(manifest)), &is_there, controls) {
        Ok(()) => store.mark(manifest.id(), true),
        Err(error @ (Error::Stopped | Error::DiskFull { .. })) => return Err(error),
        Err(error) => {
            tracing::warn!(patch = %manifest.id(), %error, "asking the swarm for the rest");
            return Ok(false);
        }
    }
    Ok(true)
}

/// The release's own folder, the channels', those of all the other releases, which may be its bases, and
/// its mirrors.
fn sources(follower: &Follower, manifest: &Manifest) -> Vec<PathBuf> {
    let mut manifests = manifest.followed().map_or(Vec::new(), |it| it.manifest_at.clone());
    for channel in follower.channels().values().filter(|_| manifest.layout().has_objects()) {
        let by = &channel.copy;
        manifests.push(by.found_at.clone().unwrap_or(by.location.clone()));
        // Whatever has no hint lies where `promote --copy` puts it, with its objects beside the channel.
        let others = by.file.hints.iter().filter(|it| it.patch != manifest.id());
        manifests.extend(others.map(|it| by.place_of(it.patch)));
    }
    let name = Release::patch_name(manifest);
    let beside = |place: &PathBuf| match place.to_str().filter(|_| is_url(place)).map(WebUrl::parse)
    {
        Some(Ok(url)) => url.beside(name).to_string().into(),
        _ => place.with_file_name(name),
    };
    manifests.iter().map(beside).chain(manifest.terms().mirrors.iter().map(PathBuf::from)).collect()
}
