//! Starts and stops a peer for each release that a [`Catalog`] lists.
//!
//! Each release is served on a thread of its own, and each source is read on one, so that none holds up another.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use patchswarm_monitor::{Monitor, Site};
use patchswarm_runtime::files::{self, Lock};
use patchswarm_runtime::{
    Bell, Changes, Controls, GameKeeper, KeeperSetup, Keepers, Loaded, Loader, Options, Part, Peer,
    Report, amended_manifest, claim_state, move_records,
};
use patchswarm_trust::{Game, Identity, PatchId};

use crate::sources::Sources;
use crate::state::inner_state;
use crate::{Config, Error, Event, import, lock, readers};

/// Between looks at a release that is starting or ending.
pub(crate) const TICK: Duration = Duration::from_millis(50);

/// Otherwise an order, a ledger or a read is what wakes a server. This is for what only time changes, such as a retry.
const REST: Duration = Duration::from_secs(1);

/// A node ends with its last release, and its links with it. So a release that is dropped waits this long for a
/// successor that is starting. One that must first be copied for longer is not worth serving the old one meanwhile.
const SUCCESSOR_WAIT: Duration = Duration::from_secs(5);

/// How often the copies of each game's memory are compared with what was saved.
const SCRUB_EVERY: Duration = Duration::from_secs(10);

/// Which releases a server carries, and how each gets its files.
pub(crate) trait Catalog: Sync {
    /// The releases that are to be served now.
    fn listed(&self) -> BTreeSet<PatchId>;

    /// Those that are to be started now, beside the `running` ones.
    fn due(&self, running: &BTreeSet<PatchId>) -> Vec<PatchId>;

    /// Serves one release, until its controls are stopped or it has failed for good.
    fn serve(&self, serving: &Serving);

    /// Called at each look, once the `running` releases are known.
    fn tidy(&self, running: &BTreeSet<PatchId>);
}

/// What all the threads share.
pub(crate) struct Server<'a> {
    pub(crate) config: &'a Config<'a>,
    pub(crate) key: Option<Identity>,
    pub(crate) state: PathBuf,
    shared_proofs: patchswarm_runtime::SharedProofs,
    /// Stopping these ends the server. They pass on the owner's orders.
    pub(crate) controls: Controls,
    owner: &'a Controls,
    pub(crate) monitor: Monitor,
    pub(crate) keepers: Keepers,
    pub(crate) sources: Sources,
    pub(crate) events: &'a (dyn Fn(Event) + Sync),
    /// Where earlier programs may have kept withdrawals.
    earlier_folders: Vec<PathBuf>,
    /// See [`Folders::former_states`].
    former_states: Vec<PathBuf>,
    /// The games for which those have been read, with the handovers that were known then.
    imported: Mutex<Vec<Game>>,
    /// The first, which the server ends with.
    failure: Mutex<Option<Error>>,
    _claim: Option<Lock>,
}

/// One release, for as long as it is listed.
pub(crate) struct Serving {
    pub(crate) patch: PatchId,
    pub(crate) controls: Controls,
    /// Those of its present peer and its present copy.
    steered: Mutex<Vec<Controls>>,
    /// Whether its first peer has started, or the first try at one has ended.
    has_begun: AtomicBool,
    has_ended: AtomicBool,
}

/// Where a server keeps what it knows.
pub(crate) struct Folders {
    pub(crate) state: PathBuf,
    /// It gets a copy of each game's memory.
    pub(crate) store: Option<PathBuf>,
    /// The state folders that it would have had with other options, or under an earlier program.
    pub(crate) former_states: Vec<PathBuf>,
}

impl<'a> Server<'a> {
    pub(crate) fn open(
        config: &'a Config,
        key: Option<Identity>,
        Folders { state, store, former_states }: Folders,
        owner: &'a Controls,
        events: &'a (dyn Fn(Event) + Sync),
    ) -> Result<Self, Error> {
        let claim = match claim_state(&state) {
            Err(error @ patchswarm_runtime::Error::StateInUse(_)) => return Err(error.into()),
            // Each release reports any other fault.
            claimed => claimed.ok(),
        };
        let own = [state.clone()].into_iter().chain(store.clone());
        let earlier_folders = own.chain(former_states.iter().cloned()).collect();
        let origin = key.as_ref().map(Identity::id);
        let keepers = Keepers::open(KeeperSetup { state: state.clone(), spare: store, origin })?;
        let controls = Controls::default();
        owner.copy_all_but_a_cancel_to(&controls);
        Ok(Self {
            config,
            key,
            state,
            shared_proofs: Default::default(),
            controls,
            owner,
            monitor: config.monitor.clone(),
            sources: Sources::new(keepers.clone(), config.origin.as_ref())?,
            keepers,
            events,
            earlier_folders,
            former_states,
            imported: Mutex::default(),
            failure: Mutex::default(),
            _claim: claim,
        })
    }

    /// The keeper of a game that this server carries. Fails while an earlier program's withdrawals cannot be read.
    pub(crate) fn keeper(&self, game: &Game) -> Result<GameKeeper, patchswarm_runtime::Error> {
        let keeper = self.keepers.keeper(game);
        let mut imported = lock(&self.imported);
        if !imported.contains(game) {
            self.former_states.iter().try_for_each(|it| keeper.recall_from(it))?;
            for (patch, withdrawal) in import::withdrawals(&self.earlier_folders, game)? {
                keeper.keep_withdrawal(patch, &withdrawal);
            }
            imported.push(game.clone());
        }
        if self.config.origin.as_ref().is_some_and(|it| it.trusts_disk) {
            keeper.trust_disk();
        }
        self.sources.carry(&keeper);
        Ok(keeper)
    }

    /// Puts the release under all that the server has kept, and moves its culprits and proofs to where this run looks
    /// for them. So a release forgets nothing that it knew under other options.
    pub(crate) fn recall(&self, options: &mut Options, keeper: &GameKeeper) -> Result<(), Error> {
        let inner = inner_state(&self.state, &options.manifest);
        for state in [&self.state, &inner] {
            options.manifest = amended_manifest(state, &options.manifest)?;
        }
        keeper.keep_withdrawal_of(&options.manifest);
        options.manifest = options.manifest.with_memory(&keeper.memory());
        let from = if options.state == self.state { &inner } else { &self.state };
        Ok(move_records(from, &options.state, &options.manifest)?)
    }

    /// Serves until the controls are stopped and every release has ended.
    pub(crate) fn supervise<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        catalog: &'scope impl Catalog,
    ) {
        self.spawn(scope, || self.scrub());
        if let Some(settings) = self.config.origin.as_ref().and_then(|it| it.attested_by.as_ref()) {
            self.spawn(scope, || crate::attesting::watch(&self.keepers, settings, &self.controls));
        }
        let mut running = BTreeMap::<PatchId, (Arc<Serving>, ScopedJoinHandle<()>)>::new();
        let (mut steady_at, mut was_changing, ended) = (Instant::now(), false, Bell::default());
        let mut changes = self.changes().and(self.owner.changes()).and(ended.changes());
        loop {
            self.owner.copy_all_but_a_cancel_to(&self.controls);
            running.retain(|_, (it, thread)| {
                !it.has_ended.load(Ordering::Acquire) && !thread.is_finished()
            });
            if self.controls.is_stopped() && running.is_empty() {
                return;
            }
            for store in self.sources.stores_to_read() {
                self.spawn(scope, move || {
                    readers::watch_store(&self.sources, &store, &self.controls)
                });
            }
            self.sources.report(&self.monitor);
            let listed = catalog.listed();
            let has_begun = |patch: &PatchId| {
                running.get(patch).is_some_and(|(it, _)| it.has_begun.load(Ordering::Relaxed))
            };
            let is_changing = !listed.is_empty() && !listed.iter().any(has_begun);
            steady_at = if is_changing && was_changing { steady_at } else { Instant::now() };
            was_changing = is_changing;
            let awaits_successor = is_changing && steady_at.elapsed() < SUCCESSOR_WAIT;
            for (it, _) in running.values() {
                let stays = awaits_successor && has_begun(&it.patch);
                it.steer(&self.controls, stays || listed.contains(&it.patch));
            }
            let patches = |running: &BTreeMap<_, _>| running.keys().copied().collect();
            if !self.controls.is_stopped() {
                for patch in catalog.due(&patches(&running)) {
                    running.extend(
                        self.start(scope, catalog, patch, ended.clone()).map(|it| (patch, it)),
                    );
                }
            }
            catalog.tidy(&patches(&running));
            let is_settled = !is_changing && running.keys().eq(&listed);
            changes.wait(if is_settled { REST } else { TICK });
        }
    }

    /// Serves a release on a thread of its own, which says when it has `ended`.
    fn start<'scope>(
        &self,
        scope: &'scope Scope<'scope, '_>,
        catalog: &'scope impl Catalog,
        patch: PatchId,
        ended: Bell,
    ) -> Option<(Arc<Serving>, ScopedJoinHandle<'scope, ()>)> {
        let serving = Arc::new(Serving::new(patch, &self.controls));
        let own = serving.clone();
        let thread = self.spawn(scope, move || {
            catalog.serve(&own);
            own.has_ended.store(true, Ordering::Release);
            ended.ring();
        })?;
        Some((serving, thread))
    }

    /// Each order, each read of a source, and all that a keeper learns.
    pub(crate) fn changes(&self) -> Changes {
        self.controls.changes().and(self.keepers.changes())
    }

    fn scrub(&self) {
        while !self.controls.is_stopped() {
            self.keepers.all().iter().for_each(GameKeeper::scrub);
            self.controls.sleep(SCRUB_EVERY);
        }
    }

    /// Returns what the server has failed with, if anything.
    pub(crate) fn finish(&self) -> Result<(), Error> {
        self.keepers.finish();
        lock(&self.failure).take().map_or(Ok(()), Err)
    }

    /// Completes a release's options, and gives it a place on the dashboard.
    pub(crate) fn watch(&self, options: &mut Options) {
        options.proofs_in = Some(self.state.clone());
        options.shared_proofs.get_or_insert_with(|| self.shared_proofs.clone());
        self.monitor.watch(options);
    }

    /// Runs a release's peer until it ends. Each report is shown once `observe` has seen it, and the release's own
    /// `site` once the peer has started.
    pub(crate) fn run_peer(
        &self,
        serving: &Serving,
        (swarms, options): (Option<&patchswarm_runtime::Swarms>, Options),
        keeper: &GameKeeper,
        site: Option<&Site>,
        mut observe: impl FnMut(&Report, &Controls),
    ) -> Result<(), patchswarm_runtime::Error> {
        let (patch, name) = (serving.patch, self.names_releases().then_some(serving.patch));
        let mut peer = Peer::start_in(swarms, options)?;
        let controls = peer.controls().clone();
        serving.also_steer(&controls);
        while let Some(report) = peer.next_report() {
            match &report {
                Report::Progress(at) => {
                    keeper.set_served(patch, at.detail.verified_bytes == at.total_bytes);
                }
                Report::Started { .. } => serving.note_begun(),
                Report::Matched => keeper.set_served(patch, true),
                Report::Withdrawn { .. } => keeper.set_served(patch, false),
                _ => {}
            }
            observe(&report, &controls);
            self.monitor.observe(patch, &report);
            (self.events)(Event::Report { patch: name, report: &report });
            if let (Report::Started { .. }, Some(site)) = (&report, site) {
                (self.events)(Event::Http { patch: name, address: site.address() });
            }
        }
        keeper.set_served(patch, false);
        peer.wait().map(drop)
    }

    /// Whether there may be several, so that each event must say whose it is.
    fn names_releases(&self) -> bool {
        !matches!(&self.config.releases, crate::Releases::Given(given) if given.also.is_empty())
    }

    /// A release has failed, and the others go on.
    pub(crate) fn tell_of_an_end(&self, patch: PatchId, error: &Error) {
        let message = &error.to_string();
        self.monitor.note_failure(patch, error.code(), message);
        (self.events)(Event::Ended { patch, message });
    }

    pub(crate) fn loader<'c>(&self, controls: &'c Controls) -> Loader<'c> {
        loader(self.config, controls)
    }

    pub(crate) fn spawn<'scope>(
        &self,
        scope: &'scope Scope<'scope, '_>,
        work: impl FnOnce() + Send + 'scope,
    ) -> Option<ScopedJoinHandle<'scope, ()>> {
        let thread = thread::Builder::new().spawn_scoped(scope, work);
        thread.map_err(|error| self.fail(patchswarm_runtime::Error::System(error).into())).ok()
    }

    /// The server will end with this error, unless it has had another.
    pub(crate) fn note_failure(&self, error: Error) {
        lock(&self.failure).get_or_insert(error);
    }

    /// Ends the server.
    pub(crate) fn fail(&self, error: Error) {
        self.note_failure(error);
        self.controls.stop();
    }
}

impl Serving {
    fn new(patch: PatchId, server: &Controls) -> Self {
        let controls = Controls::default();
        server.copy_to(&controls);
        Self {
            patch,
            controls,
            steered: Mutex::default(),
            has_begun: false.into(),
            has_ended: false.into(),
        }
    }

    /// From now on these get the owner's orders too.
    pub(crate) fn also_steer(&self, controls: &Controls) {
        self.controls.copy_to(controls);
        lock(&self.steered).push(controls.clone());
    }

    /// For a release that begins again.
    pub(crate) fn forget_the_steered(&self) {
        lock(&self.steered).clear();
    }

    /// From now on no dropped release waits for this one.
    pub(crate) fn note_begun(&self) {
        self.has_begun.store(true, Ordering::Relaxed);
    }

    fn steer(&self, server: &Controls, is_listed: bool) {
        server.copy_to(&self.controls);
        if !is_listed {
            self.controls.stop();
        }
        lock(&self.steered).iter().for_each(|it| self.controls.copy_to(it));
    }
}

pub(crate) fn loader<'c>(config: &Config, controls: &'c Controls) -> Loader<'c> {
    Loader::new(config.trust, controls).reading_products(patchswarm_update::product_of)
}

pub(crate) fn read_key(config: &Config) -> Result<Option<Identity>, patchswarm_runtime::Error> {
    config.origin.as_ref().map(|it| files::read_key(&it.key)).transpose()
}

/// What a peer is to serve.
pub(crate) struct Patch<'a> {
    /// Where its manifest or its channel came from.
    pub(crate) location: &'a Path,
    pub(crate) loaded: Loaded,
    pub(crate) path: PathBuf,
    pub(crate) repair: bool,
    pub(crate) state: PathBuf,
}

pub(crate) fn options(
    config: &Config,
    key: Option<&Identity>,
    Patch { location, loaded, path, repair, state }: Patch,
) -> Result<Options, patchswarm_runtime::Error> {
    let part = match key {
        Some(key) => Part::Origin { key: key.clone().into(), path, repair },
        None => Part::Seeder { path, repair },
    };
    let mut options = (config.options)(location, loaded, part, state.clone())?;
    if let Some(origin) = &config.origin {
        options.relay_limit = origin.relay_limit;
        options.time_servers.clone_from(&origin.time_servers);
    }
    let surveys = options.surveys || config.http.wants_surveys(config.role());
    Ok(Options { state, surveys, ..options })
}
