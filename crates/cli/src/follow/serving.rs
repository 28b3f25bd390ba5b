//! One release of a server that follows channels: it is fetched and served, and after any failure that
//! begins again.

use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use patchswarm_runtime::{
    Controls, Error, Loaded, Options, Part, Peer, Report, amended_manifest, copy_patch, is_url,
    share_identity,
};
use patchswarm_trust::{Manifest, PatchId, Via, WebUrl};
use patchswarm_update::Release;

use super::{Follower, lock, sleep};
use crate::failure::Failure;
use crate::payloads::inner_state;
use crate::screen::Screen;

/// The pause after a failure doubles within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));

/// A copy that the swarm has not added to for so many key intervals is fetched from the studio's folders.
const STALL_INTERVALS: u32 = 12;

pub(super) struct Serving {
    patch: PatchId,
    controls: Controls,
    /// The running peer's controls, and the path or URL of the channel that it reads.
    peer: Mutex<Option<(Controls, PathBuf)>>,
    is_on_its_first_fetch: AtomicBool,
}

impl Serving {
    pub(super) fn new(patch: PatchId, owner: &Controls) -> Self {
        let controls = Controls::default();
        owner.copy_all_but_a_cancel_to(&controls);
        Self { patch, controls, peer: Mutex::default(), is_on_its_first_fetch: true.into() }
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
    }

    pub(super) fn run(&self, follower: &Follower) {
        let (mut pause, mut is_first) = (PAUSES.0, true);
        while !self.controls.is_stopped() {
            let served = self.serve(follower, std::mem::take(&mut is_first));
            self.is_on_its_first_fetch.store(false, Ordering::Relaxed);
            match served {
                Ok(()) | Err(Failure::Runtime(Error::Stopped)) => pause = PAUSES.0,
                Err(failure @ Failure::Runtime(Error::Network(_))) if !self.give_way(follower) => {
                    return follower.fail(failure);
                }
                Err(failure) => {
                    let (patch, message) = (self.patch, failure.to_string());
                    tracing::error!(%patch, reason = message, "not served; trying again");
                    follower.monitor.note_failure(patch, &message);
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

    fn serve(&self, follower: &Follower, is_first: bool) -> Result<(), Failure> {
        let Some((manifest, location)) = self.manifest(follower)? else { return Ok(()) };
        let Follower { args, store, .. } = follower;
        let top = args.peer.state.clone().or(args.store.as_ref().map(|it| it.join("state")));
        let top = top.expect("--follow needs --store");
        let state = inner_state(&top, &manifest);
        let manifest = amended_manifest(&state, &manifest)?;
        // Its state folder has been lost. With no channel to bound it, this peer would say yes for ever.
        if manifest.channel().is_none() && manifest.withdrawal().is_none() {
            return Ok(());
        }
        let host = {
            let mut port = lock(&follower.port);
            match &follower.origin {
                Some((key, _)) if manifest.origin_index(&key.id()).is_none() => {
                    return Err(Error::NotAnOrigin(key.id()).into());
                }
                Some(_) => {}
                // Only one release at a time can lock the folder that has the identity.
                None => share_identity(&top, &state, &manifest)?,
            }
            port.join(&manifest)?
        };
        let repair =
            manifest.withdrawal().is_none() && !self.fetch(follower, &manifest, is_first)?;
        let path = store.patch(&manifest);
        let (part, relay_limit) = match follower.origin.clone() {
            Some((key, limit)) => (Part::Origin { key: key.into(), path, repair }, limit),
            None => (Part::Seeder { path, repair }, Options::RELAY_LIMIT),
        };
        self.is_on_its_first_fetch.fetch_and(repair, Ordering::Relaxed);
        let options =
            args.peer.options_for(&location, Loaded { manifest, found_at: None }, part, top)?;
        let surveys = args.peer.http.wants_surveys(follower.monitor.role());
        let options =
            Options { state, relay_limit, surveys, host: Some((*host).clone()), ..options };
        let peer = Peer::start(options.clone())?;
        *lock(&self.peer) = Some((peer.controls().clone(), location));
        self.watch(peer, &options, follower)
    }

    /// With the path or URL of its channel, or else its own. A kept manifest needs no web server, and the
    /// peer looks for statements itself.
    fn manifest(&self, follower: &Follower) -> Result<Option<(Manifest, PathBuf)>, Error> {
        let kept = follower.store.manifest(self.patch);
        let Some((by, listed)) = follower.channel_for(self.patch, None) else {
            return Ok(kept.map(|it| (it, follower.store.manifest_path(self.patch))));
        };
        let manifest = match kept {
            Some(kept) => kept.found_via(Via {
                channel: by.channel.clone(),
                location: by.location.clone(),
                manifest_at: vec![by.place_of(&listed)],
            }),
            None => {
                let loaded = by.load(&listed, &self.controls)?;
                follower.store.keep_manifest(&loaded).map(|()| loaded)?
            }
        };
        Ok(Some((manifest, by.location)))
    }

    /// Copies the release from the studio's folders, and says whether it is whole now. A seeder gives
    /// the swarm the first try, so that thousands do not all ask one web server.
    fn fetch(
        &self,
        follower: &Follower,
        manifest: &Manifest,
        is_first: bool,
    ) -> Result<bool, Error> {
        let (store, from) = (&follower.store, self.sources(follower, manifest));
        let prefers_the_swarm =
            is_first && follower.origin.is_none() && from.first().is_some_and(|it| is_url(it));
        if store.is_whole(self.patch) || prefers_the_swarm {
            return Ok(store.is_whole(self.patch));
        }
        // After a failure, even those may be what is wrong.
        let trusts = is_first && manifest.layout().has_objects();
        let held = if trusts { store.objects_held()? } else { Default::default() };
        let is_there =
            |generation| manifest.object(generation).is_some_and(|it| held.contains(&it.hash));
        match copy_patch(manifest, (&from, &store.patch(manifest)), &is_there, &self.controls) {
            Ok(()) => store.mark(self.patch, true),
            Err(error @ (Error::Stopped | Error::DiskFull { .. })) => return Err(error),
            Err(error) => {
                tracing::warn!(patch = %self.patch, %error, "asking the swarm for the rest")
            }
        }
        Ok(store.is_whole(self.patch))
    }

    /// The release's own folder, the channels', those of all the other releases, which may be its bases, and
    /// its mirrors.
    fn sources(&self, follower: &Follower, manifest: &Manifest) -> Vec<PathBuf> {
        let mut manifests = manifest.via().map_or(Vec::new(), |it| it.manifest_at.clone());
        for by in lock(&follower.channels).values().filter(|_| manifest.layout().has_objects()) {
            manifests.push(by.found_at.clone().unwrap_or(by.location.clone()));
            let others = by.channel.grant().releases.iter().filter(|it| it.patch != self.patch);
            manifests.extend(others.map(|it| by.place_of(it)));
        }
        let name = Release::patch_name(manifest);
        let beside =
            |place: &PathBuf| match place.to_str().filter(|_| is_url(place)).map(WebUrl::parse) {
                Some(Ok(url)) => url.beside(name).to_string().into(),
                _ => place.with_file_name(name),
            };
        manifests
            .iter()
            .map(beside)
            .chain(manifest.terms().mirrors.iter().map(PathBuf::from))
            .collect()
    }

    /// Shows the peer's reports until it ends, and ends it if its copy is stuck short of whole.
    fn watch(&self, mut peer: Peer, options: &Options, follower: &Follower) -> Result<(), Failure> {
        follower.monitor.watch(options);
        let mut screen = Screen::new(options, follower.voice).naming(Some(self.patch));
        let stall_max = options.manifest.terms().key_interval * STALL_INTERVALS;
        let (mut done_bytes, mut moved_at, mut is_withdrawn) = (0, Instant::now(), false);
        while let Some(report) = peer.next_report() {
            match &report {
                Report::Progress(at) => {
                    let is_stuck = std::mem::replace(&mut done_bytes, at.done_bytes)
                        == at.done_bytes
                        && at.done_bytes < at.total_bytes
                        && !self.controls.is_paused()
                        && !is_withdrawn;
                    if !is_stuck {
                        moved_at = Instant::now();
                    } else if moved_at.elapsed() > stall_max {
                        follower.store.mark(self.patch, false);
                        peer.controls().stop();
                    }
                }
                Report::Checking { .. } => moved_at = Instant::now(),
                Report::Matched => {
                    follower.store.mark(self.patch, true);
                    self.is_on_its_first_fetch.store(false, Ordering::Relaxed);
                }
                Report::Withdrawn { .. } => {
                    is_withdrawn = true;
                    if follower.origin.is_some() {
                        follower.remember_withdrawal(self.patch);
                    }
                    self.is_on_its_first_fetch.store(false, Ordering::Relaxed)
                }
                _ => {}
            }
            follower.monitor.observe(self.patch, &report);
            screen.show(&report);
        }
        Ok(peer.wait().map(drop)?)
    }
}
