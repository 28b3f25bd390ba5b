//! `origin --follow` and `seed --follow`: a server of whatever some channels list.
//!
//! Each channel is read on a thread of its own, and each release is [served](serving) on one, so that
//! none holds up another.

mod fetching;
mod kept;
mod port;
mod seeders;
mod serving;
mod store;
mod watching;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use patchswarm_monitor::Monitor;
use patchswarm_protocol::Role;
use patchswarm_protocol::wire::Contact;
use patchswarm_runtime::{Archive, Controls, Error, LoadedChannel, files, retire_state, unix_ms};
use patchswarm_trust::{Identity, Listed, PatchId};
use serde_json::json;

use self::kept::is_handed_over;
use self::port::Port;
use self::serving::Serving;
use self::store::Store;
use crate::args::{OriginArgs, SeedArgs};
use crate::failure::Failure;
use crate::orders::Steering;
use crate::outlet::EVENTS;
use crate::records::{INNER, with_kept_statements};
use crate::screen::{Screen, Voice};

/// How soon an order or a changed channel is acted on.
const TICK: Duration = Duration::from_millis(50);

/// Between looks at a channel, and between tries at deleting.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// What all the threads share.
struct Follower<'a> {
    args: &'a SeedArgs,
    /// An origin's key, and the limit of its relay.
    origin: Option<(Identity, u64)>,
    time_servers: Vec<String>,
    voice: Voice,
    store: Store,
    /// The state folder, and any that the server would have without `--follow`.
    state: PathBuf,
    former_states: Vec<PathBuf>,
    archive: Archive,
    /// What signals and orders steer.
    controls: Controls,
    /// The latest of each that has been read, by its place on the command line.
    channels: Mutex<BTreeMap<usize, LoadedChannel>>,
    /// The places of those that have been read in this run. A kept copy may be out of date.
    read: Mutex<BTreeSet<usize>>,
    /// The releases that a channel has listed in this run, or in its kept copy, until they are deleted.
    once_listed: Mutex<BTreeSet<PatchId>>,
    /// Why players cannot load that live release, for each channel by its place.
    unloadable: Mutex<BTreeMap<usize, (PatchId, String)>>,
    /// See [`Self::recall_seeders`].
    seeders: Mutex<Vec<Contact>>,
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
    patchswarm_runtime::share_a_few_heaps();
    args.peer.ticket.as_deref().map(files::read_ticket).transpose()?;
    let former_states = Vec::from_iter(origin.map(OriginArgs::state_beside_key));
    let time_servers = origin.map(|it| it.time_servers.clone()).unwrap_or_default();
    let origin = origin.map(OriginArgs::key_and_relay_limit).transpose()?;
    let root = args.store.as_deref().expect("--follow needs it");
    let state = args.peer.state.clone().unwrap_or_else(|| root.join("state"));
    let store = Store::open(root, &args.follow, args.peer.publisher)?;
    let _claim = match patchswarm_runtime::claim_state(&state) {
        Err(error @ Error::StateInUse(_)) => return Err(error.into()),
        // Each release reports any other fault, and tries again.
        claimed => claimed.ok(),
    };
    let follower = Follower {
        args,
        origin,
        time_servers,
        voice,
        store,
        archive: Archive::with_store(&state, root),
        state,
        former_states,
        read: Mutex::default(),
        once_listed: Mutex::default(),
        controls: Steering::start(&args.peer)?.controls(),
        channels: Mutex::default(),
        unloadable: Mutex::default(),
        seeders: Mutex::default(),
        port: Mutex::default(),
        monitor: Monitor::new(role),
        failure: Mutex::default(),
    };
    follower.recall();
    follower.leave_former_states();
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
    /// Takes up what the store has, before any call is answered.
    fn recall(&self) {
        for top in self.former_states.iter().chain([&self.state]) {
            self.archive.search(top, &top.join(INNER));
        }
        for (place, location) in self.args.follow.iter().enumerate() {
            self.store.channels.at_start(location).into_iter().for_each(|it| self.hold(place, it));
        }
        // What cannot be read is reported by its release, if that is still to be served.
        let releases = self.store.releases().unwrap_or_default();
        for manifest in releases.into_iter().filter_map(|it| self.store.manifest(it)) {
            with_kept_statements(&manifest, self.states(), &self.archive).ok();
        }
    }

    /// An origin that goes back to one of those must not say yes to what has been withdrawn meanwhile.
    fn leave_former_states(&self) {
        let own = self.state.canonicalize().ok();
        for top in self.former_states.iter().filter(|it| it.canonicalize().ok() != own) {
            let forget = |inner: Vec<PathBuf>| {
                inner.iter().chain([top]).try_for_each(|it| files::children(it).map(drop))
            };
            if let Err(error) = files::children(&top.join(INNER)).and_then(forget) {
                tracing::warn!(%error, "this state folder will miss withdrawals, so do not use it again");
            }
        }
    }

    fn states(&self) -> (&Path, &[PathBuf]) {
        (&self.state, &self.former_states)
    }

    fn hold(&self, place: usize, loaded: LoadedChannel) {
        let mut channels = lock(&self.channels);
        let served = loaded.channel.grant().releases.iter().filter(|it| it.is_served);
        lock(&self.once_listed).extend(served.map(|it| it.patch));
        channels.insert(place, loaded);
        self.archive.set_channels(channels.values().map(|it| it.channel.clone()).collect());
    }

    /// Starts and stops releases as the channels say, until it is stopped itself and all have ended.
    fn supervise<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>) {
        let mut running = BTreeMap::<PatchId, (Arc<Serving>, ScopedJoinHandle<()>)>::new();
        let (mut started, mut is_tidy, mut tried_at) = (BTreeSet::new(), false, Instant::now());
        while !(self.controls.is_stopped() && running.is_empty()) {
            // Asked first, since a channel may be read at any moment.
            let (knows_all, once_listed) = (self.knows_all(), lock(&self.once_listed).clone());
            let listed = self.listed();
            running.retain(|_, (_, thread)| !thread.is_finished());
            for (patch, (serving, _)) in &running {
                serving.steer(self, listed.contains_key(patch));
            }
            // Live releases come first, and earlier ones then find most of their objects here.
            let is_busy = running.values().any(|(serving, _)| serving.is_on_its_first_fetch());
            let is_due = |(patch, live_on): &(&PatchId, &Option<usize>)| {
                !running.contains_key(patch)
                    && (live_on.is_some() || !is_busy || self.store.is_whole(**patch))
            };
            let next = listed.iter().filter(is_due).min_by_key(|it| it.1.unwrap_or(usize::MAX));
            if let Some((&patch, _)) = next.filter(|_| !self.controls.is_stopped()) {
                let serving = Arc::new(Serving::new(patch, &self.controls));
                let own = serving.clone();
                started.insert(patch);
                running.extend(
                    self.spawn(scope, move || own.run(self)).map(|it| (patch, (serving, it))),
                );
            }
            let wanted = BTreeSet::from_iter(listed.keys().chain(running.keys()).copied());
            let dropped = &once_listed - &wanted;
            let is_due = !dropped.is_empty() || (knows_all && !is_tidy);
            if is_due && !self.store.channels.has_unknown() && tried_at.elapsed() >= LOOK_EVERY {
                let is_done = self.keep_only(&wanted, (!knows_all).then_some(&dropped));
                (is_tidy, tried_at) = (is_done && knows_all, Instant::now());
                if is_done {
                    self.forget(&dropped);
                }
                for patch in started.extract_if(.., |it| is_done && dropped.contains(it)) {
                    tracing::info!(%patch, "no channel lists this release any more");
                    patchswarm_runtime::return_freed_memory();
                    self.tell(json!({ "event": "dropped", "patch": patch }));
                }
            }
            thread::sleep(TICK);
        }
    }

    /// Whether all may be deleted that is not listed. A channel that has not been read in this run may list
    /// what its kept copy does not, so until then only what another has dropped may go.
    fn knows_all(&self) -> bool {
        lock(&self.read).len() == self.args.follow.len()
            && !lock(&self.channels).is_empty()
            && !self.store.channels.has_unknown()
    }

    /// Deletes all else, or `only` those of it. Returns false if it is too early to tell.
    fn keep_only(&self, wanted: &BTreeSet<PatchId>, only: Option<&BTreeSet<PatchId>>) -> bool {
        let give_up = |error: &Error| tracing::warn!(%error, "an old release stays on the disk");
        self.recall_seeders();
        let states = files::children(&self.state.join(INNER)).inspect_err(give_up);
        for state in states.iter().flatten().filter(|it| it.is_dir()) {
            let has = |all: &BTreeSet<_>| all.iter().any(|it| state.ends_with(format!("{it:.16}")));
            if !has(wanted) && only.is_none_or(has) {
                retire_state(state).inspect_err(give_up).ok();
            }
        }
        self.store.keep_only(wanted, only).inspect_err(give_up).unwrap_or(true)
    }

    /// Whether a release that has been dropped still takes its disk.
    fn is_about_to_delete(&self) -> bool {
        let listed = self.listed();
        !self.store.channels.has_unknown()
            && lock(&self.once_listed).iter().any(|it| !listed.contains_key(it))
    }

    /// A channel may have listed one of them again meanwhile.
    fn forget(&self, deleted: &BTreeSet<PatchId>) {
        let channels = lock(&self.channels);
        let is_listed = |patch| channels.values().any(|it| it.channel.serves(patch));
        lock(&self.once_listed).retain(|&it| !deleted.contains(&it) || is_listed(it));
    }

    /// Each release to be served, with the place of the first channel on which it is live.
    fn listed(&self) -> BTreeMap<PatchId, Option<usize>> {
        let mut listed = BTreeMap::<_, Option<usize>>::new();
        for (&place, LoadedChannel { channel, .. }) in &*lock(&self.channels) {
            for release in channel.grant().releases.iter().filter(|it| it.is_served) {
                let live_on = listed.entry(release.patch).or_default();
                *live_on = live_on.or((release == channel.live()).then_some(place));
            }
        }
        listed
    }

    /// The channel under which to serve a release: one that has not expired, nor rests on a key that has
    /// been handed over, and if possible the `present` one.
    fn channel_for(
        &self,
        patch: PatchId,
        present: Option<&Path>,
    ) -> Option<(LoadedChannel, Listed)> {
        let (channels, now_ms) = (lock(&self.channels), unix_ms());
        let rank = |it: &&LoadedChannel| {
            let is_retired = is_handed_over(&it.channel, channels.values().map(|it| &it.channel));
            (it.channel.has_expired(now_ms), is_retired, Some(&*it.location) != present)
        };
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
