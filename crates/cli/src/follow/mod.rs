//! `origin --follow` and `seed --follow`: a server of whatever some channels list.
//!
//! Each channel is read on a thread of its own, and each release is [served](serving) on one, so that
//! none holds up another.

mod port;
mod serving;
mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use patchswarm_monitor::Monitor;
use patchswarm_protocol::Role;
use patchswarm_runtime::{
    Controls, Error, LoadedChannel, files, is_url, load_channel, unix_ms, without_password,
};
use patchswarm_trust::{Identity, Listed, PatchId};
use serde_json::json;

use self::port::Port;
use self::serving::Serving;
use self::store::Store;
use crate::args::{OriginArgs, SeedArgs};
use crate::failure::Failure;
use crate::orders::Steering;
use crate::outlet::EVENTS;
use crate::screen::{Screen, Voice};

/// How soon an order or a changed channel is acted on.
const TICK: Duration = Duration::from_millis(50);

/// Between looks at a channel. Seeders are many, so they ask a web server less often.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const SEEDERS_ASK_EVERY: Duration = Duration::from_secs(10);

/// An origin fetches a live release's manifest again once in so many key intervals, and after a failure so soon.
const MANIFESTS_ROUND: u32 = 12;
const MANIFESTS_RETRY: Duration = Duration::from_secs(5);

/// What all the threads share.
struct Follower<'a> {
    args: &'a SeedArgs,
    /// An origin's key, and the limit of its relay.
    origin: Option<(Identity, u64)>,
    voice: Voice,
    store: Store,
    /// What signals and orders steer.
    controls: Controls,
    /// The latest of each that has been read, by its place on the command line.
    channels: Mutex<BTreeMap<usize, LoadedChannel>>,
    /// The releases of whose withdrawal an origin goes on telling once no channel lists them. A player
    /// may still be given an earlier channel, which says yes until it expires.
    withdrawn: Mutex<BTreeSet<PatchId>>,
    /// Why players cannot load that live release, for each channel by its place.
    unloadable: Mutex<BTreeMap<usize, (PatchId, String)>>,
    port: Mutex<Port>,
    monitor: Monitor,
    /// What no release can be served without.
    failure: Mutex<Option<Failure>>,
}

pub(crate) fn run(
    args: &SeedArgs,
    origin: Option<&OriginArgs>,
    voice: Voice,
) -> Result<(), Failure> {
    args.peer.log.install();
    let role = if origin.is_some() { Role::Origin } else { Role::Seeder };
    crate::serve::tune_process(role);
    args.peer.ticket.as_deref().map(files::read_ticket).transpose()?;
    let origin = origin.map(OriginArgs::key_and_relay_limit).transpose()?;
    let store = Store::open(args.store.as_deref().expect("--follow needs it"))?;
    let follower = Follower {
        args,
        origin,
        voice,
        withdrawn: store.withdrawn().into(),
        store,
        controls: Steering::start(&args.peer)?.controls(),
        channels: Mutex::default(),
        unloadable: Mutex::default(),
        port: Mutex::default(),
        monitor: Monitor::new(role),
        failure: Mutex::default(),
    };
    let site = args.peer.http.serve(&follower.monitor, None, 0)?;
    site.iter().for_each(|site| Screen::of_process(voice).show_http(site.address()));
    thread::scope(|scope| {
        let follower = &follower;
        for (place, location) in args.follow.iter().enumerate() {
            follower.spawn(scope, move || follower.watch(place, location));
            if role == Role::Origin {
                follower.spawn(scope, move || follower.watch_live_manifest(place));
            }
        }
        follower.supervise(scope);
    });
    lock(&follower.failure).take().map_or(Ok(()), Err)
}

impl Follower<'_> {
    /// Keeps reading one channel. It begins with the kept copy, so a restart needs no web server, and
    /// takes no older channel.
    fn watch(&self, place: usize, location: &Path) {
        let (pinned, shown) =
            (self.args.peer.publisher, without_password(&location.to_string_lossy()));
        let kept =
            self.store.channel(location).filter(|it| pinned.is_none_or(|key| it.has_key(key)));
        let (mut held, mut told) = (kept.clone(), None);
        let kept = kept.map(|channel| LoadedChannel {
            channel,
            location: location.into(),
            found_at: None,
        });
        lock(&self.channels).extend(kept.map(|it| (place, it)));
        self.monitor.note_channel((place, &shown), held.clone(), None);
        while !self.controls.is_stopped() {
            let trouble = match load_channel(location, pinned, &self.controls) {
                Err(Error::Stopped) => return,
                Err(error @ Error::UnpinnedUrl(_)) => return self.fail(error.into()),
                Err(error) => Some(error.to_string()),
                Ok(loaded) if held.as_ref().is_some_and(|it| !loaded.channel.follows(it)) => {
                    Some("it is older than the one that was seen, or another's".into())
                }
                Ok(loaded) => {
                    let is_news = held.as_ref().is_none_or(|it| loaded.channel.outranks(it));
                    let channel = held.take().filter(|_| !is_news).unwrap_or(loaded.channel);
                    let kept =
                        if is_news { self.store.keep_channel(location, &channel) } else { Ok(()) };
                    let expired = channel.has_expired(unix_ms()).then(|| "it has expired".into());
                    let unloadable = lock(&self.unloadable).get(&place).cloned();
                    let unloadable = unloadable.filter(|it| it.0 == channel.live().patch);
                    held = Some(channel.clone());
                    lock(&self.channels).insert(place, LoadedChannel { channel, ..loaded });
                    expired.or(kept.err().map(|it| it.to_string())).or(unloadable.map(|it| it.1))
                }
            };
            self.monitor.note_channel((place, &shown), held.clone(), trouble.clone());
            if let Some(message) = trouble.as_ref().filter(|_| trouble != told) {
                tracing::warn!(channel = shown, reason = message, "cannot follow the channel");
                self.tell(
                    json!({ "event": "channel_failed", "channel": shown, "message": message }),
                );
            }
            told = trouble;
            let is_one_of_many = self.origin.is_none() && is_url(location);
            sleep(if is_one_of_many { SEEDERS_ASK_EVERY } else { LOOK_EVERY }, &self.controls);
        }
    }

    /// Loads it as a player does. One that cannot has no origin's address, and so reports no failure.
    fn watch_live_manifest(&self, place: usize) {
        while !self.controls.is_stopped() {
            let (channel, mut pause) = (lock(&self.channels).get(&place).cloned(), MANIFESTS_RETRY);
            // Until we have the release, fetching it shows what is wrong.
            if let Some(by) = channel.filter(|it| self.store.is_whole(it.channel.live().patch)) {
                let live = by.channel.live();
                match by.load(live, &self.controls) {
                    Err(Error::Stopped) => return,
                    Err(error) => {
                        let why = format!("players cannot load its live release: {error}");
                        lock(&self.unloadable).insert(place, (live.patch, why));
                    }
                    Ok(manifest) => {
                        lock(&self.unloadable).remove(&place);
                        pause = manifest.terms().key_interval * MANIFESTS_ROUND;
                    }
                }
            }
            sleep(pause, &self.controls);
        }
    }

    /// Starts and stops releases as the channels say, until it is stopped itself and all have ended.
    fn supervise<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>) {
        let mut running = BTreeMap::<PatchId, (Arc<Serving>, ScopedJoinHandle<()>)>::new();
        let (mut started, mut is_tidy, mut tried_at) = (BTreeSet::new(), false, Instant::now());
        while !(self.controls.is_stopped() && running.is_empty()) {
            let mut listed = self.listed();
            let mut remembered = lock(&self.withdrawn).clone();
            remembered.retain(|it| !listed.contains_key(it));
            listed.extend(remembered.iter().map(|&it| (it, false)));
            running.retain(|_, (_, thread)| !thread.is_finished());
            for (patch, (serving, _)) in &running {
                serving.steer(self, listed.contains_key(patch));
            }
            // Live releases come first, and earlier ones then find most of their objects here.
            let is_busy = running.values().any(|(serving, _)| serving.is_on_its_first_fetch());
            let is_due = |(patch, is_live): &(&PatchId, &bool)| {
                !running.contains_key(patch)
                    && (**is_live || !is_busy || self.store.is_whole(**patch))
            };
            let next = listed.iter().filter(is_due).max_by_key(|(_, is_live)| **is_live);
            if let Some((&patch, _)) = next.filter(|_| !self.controls.is_stopped()) {
                let serving = Arc::new(Serving::new(patch, &self.controls));
                let own = serving.clone();
                started.extend((!remembered.contains(&patch)).then_some(patch));
                running.extend(
                    self.spawn(scope, move || own.run(self)).map(|it| (patch, (serving, it))),
                );
            }
            let wanted = BTreeSet::from_iter(listed.keys().chain(running.keys()).copied());
            let wanted = &wanted - &remembered;
            if !(is_tidy && started.is_subset(&wanted)) && tried_at.elapsed() >= LOOK_EVERY {
                (is_tidy, tried_at) = (self.keep_only(&wanted, &remembered), Instant::now());
                for patch in started.extract_if(.., |it| is_tidy && !wanted.contains(it)) {
                    tracing::info!(%patch, "no channel lists this release any more");
                    self.tell(json!({ "event": "dropped", "patch": patch }));
                }
            }
            thread::sleep(TICK);
        }
    }

    /// Deletes all else, unless it is too early to tell: a channel that has never been read may list anything.
    fn keep_only(&self, wanted: &BTreeSet<PatchId>, remembered: &BTreeSet<PatchId>) -> bool {
        let knows_all = lock(&self.channels).len() == self.args.follow.len();
        let give_up = |error| {
            tracing::warn!(%error, "old releases stay on the disk");
            true
        };
        knows_all && self.store.keep_only(wanted, remembered).unwrap_or_else(give_up)
    }

    fn remember_withdrawal(&self, patch: PatchId) {
        let mut withdrawn = lock(&self.withdrawn);
        match self.store.mark_as_withdrawn(patch) {
            Ok(()) => *withdrawn = self.store.withdrawn(),
            Err(error) => {
                tracing::warn!(%error, "after a restart, this withdrawal may no longer be told");
                withdrawn.insert(patch);
            }
        }
    }

    /// Each release to be served, and whether it is live on any channel.
    fn listed(&self) -> BTreeMap<PatchId, bool> {
        let mut listed = BTreeMap::new();
        for LoadedChannel { channel, .. } in lock(&self.channels).values() {
            for release in channel.grant().releases.iter().filter(|it| it.is_served) {
                *listed.entry(release.patch).or_default() |= release == channel.live();
            }
        }
        listed
    }

    /// The channel under which to serve a release: one that has not expired, and if possible the `present` one.
    fn channel_for(
        &self,
        patch: PatchId,
        present: Option<&Path>,
    ) -> Option<(LoadedChannel, Listed)> {
        let (channels, now_ms) = (lock(&self.channels), unix_ms());
        let rank =
            |it: &&LoadedChannel| (it.channel.has_expired(now_ms), Some(&*it.location) != present);
        let best = channels.values().filter(|it| it.channel.serves(patch)).min_by_key(rank)?;
        let listed = best.channel.grant().releases.iter().find(|it| it.patch == patch)?;
        Some((best.clone(), listed.clone()))
    }

    fn spawn<'scope>(
        &self,
        scope: &'scope Scope<'scope, '_>,
        work: impl FnOnce() + Send + 'scope,
    ) -> Option<ScopedJoinHandle<'scope, ()>> {
        let thread = thread::Builder::new().spawn_scoped(scope, work);
        thread.map_err(|error| self.fail(Error::System(error).into())).ok()
    }

    fn fail(&self, failure: Failure) {
        lock(&self.failure).get_or_insert(failure);
        self.controls.stop();
    }

    fn tell(&self, event: serde_json::Value) {
        if self.args.peer.json {
            EVENTS.send(&event.to_string());
        }
    }
}

/// Ends early at a stop.
fn sleep(time: Duration, controls: &Controls) {
    let since = Instant::now();
    while since.elapsed() < time && !controls.is_stopped() {
        thread::sleep(TICK);
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
