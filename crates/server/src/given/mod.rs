//! A server of the releases that it is given. Each is started once, from files that the operator has put there.
//!
//! Each release has a node of its own, so a neighbour that changes releases must call again. A proof from one counts
//! in the others from the next start. A release that is withdrawn, or whose objects are wrong, ends while the others go on.

mod markers;
mod payloads;
mod places;
mod sites;

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::thread;

use patchswarm_monitor::Site;
use patchswarm_runtime::{
    Controls, GameKeeper, Host, Options, Report, amended_manifest, files, peer_key, share_identity,
};
use patchswarm_trust::{Game, Identity, PatchId};
use patchswarm_update::Release;

use crate::server::{self, Catalog, Folders, Patch, Server, Serving};
use crate::state::inner_state;
use crate::{Config, Error, Event, Given, import, lock};

type RuntimeError = patchswarm_runtime::Error;

struct GivenReleases<'a> {
    server: &'a Server<'a>,
    /// The first is the one that was given as MANIFEST.
    all: Vec<GivenRelease>,
    unstarted: Mutex<Vec<PatchId>>,
}

struct GivenRelease {
    options: Options,
    keeper: GameKeeper,
    site: Option<Site>,
}

pub(crate) fn run(
    config: &Config,
    given: &Given,
    controls: &Controls,
    events: &(dyn Fn(Event) + Sync),
) -> Result<(), Error> {
    let key = server::read_key(config)?;
    let all = load(config, key.as_ref(), given, controls, events)?;
    let former_states = all.iter().filter_map(import::seeders_former_state).collect();
    let folders = Folders { state: all[0].state.clone(), store: None, former_states };
    let server = &Server::open(config, key, folders, controls, events)?;
    let mut all = prepare(server, all)?;
    let places = places::name_sources(server, &mut all)?;
    server.sources.check_settings()?;
    let unstarted = Mutex::new(all.iter().map(|it| it.options.manifest.id()).collect());
    let catalog = GivenReleases { server, all, unstarted };
    thread::scope(|scope| {
        for place in &places {
            server.spawn(scope, || place.watch(server));
        }
        server.supervise(scope, &catalog);
    });
    server.finish()
}

/// The options of each release, under the statements that lie with its files. The others have state folders of their
/// own inside the first's, and its identity.
fn load(
    config: &Config,
    key: Option<&Identity>,
    given: &Given,
    controls: &Controls,
    events: &(dyn Fn(Event) + Sync),
) -> Result<Vec<Options>, RuntimeError> {
    let state = match (&config.state, &config.origin) {
        (Some(state), _) => state.clone(),
        (None, Some(origin)) => files::with_suffix(&origin.key, ".state"),
        (None, None) => files::with_suffix(&payloads::served(&given.path)?, ".seed-state"),
    };
    let tell = |report| events(Event::Loading(&report));
    let (loader, repair) = (server::loader(config, controls).telling(&tell), given.repair);
    let (location, loaded) = (&*given.manifest, loader.manifest(&given.manifest)?);
    let path = payloads::patch_in(&given.path, &loaded.manifest);
    let first = server::options(config, key, Patch { location, loaded, path, repair, state })?;
    let tickets = given.also_tickets.iter().map(|it| files::read_ticket(it));
    let tickets = tickets.collect::<Result<Vec<_>, _>>()?;
    let mut all = vec![first.clone()];
    for public in &given.also {
        let location = &public.join(Release::MANIFEST);
        let loaded = loader.manifest(location)?;
        let path = public.join(Release::patch_name(&loaded.manifest));
        let state = inner_state(&first.state, &loaded.manifest);
        let other = server::options(config, key, Patch { location, loaded, path, repair, state })?;
        let mut other = Options { ticket: None, record: None, mirrors: Vec::new(), ..other };
        if key.is_none() {
            share_identity(&first.state, &other.state, &first.manifest)?;
            let peer = peer_key(&other.state)?;
            other.ticket =
                tickets.iter().find(|it| it.may_admit(&other.manifest, &peer).is_ok()).cloned();
        }
        all.push(other);
    }
    all.iter_mut().try_for_each(markers::recall)?;
    Ok(all.into_iter().fold(Vec::new(), add_once))
}

/// A release that is given twice is served once, but a statement may lie in either place, now or later.
fn add_once(mut all: Vec<Options>, options: Options) -> Vec<Options> {
    match all.iter_mut().find(|it| it.manifest.id() == options.manifest.id()) {
        None => all.push(options),
        Some(same) => {
            let known = options.manifest.memory().map(|it| same.manifest.with_memory(it));
            same.manifest = known
                .as_ref()
                .unwrap_or(&same.manifest)
                .amended_by_any(options.manifest.statements());
            same.also_at.extend(options.location.into_iter().chain(options.found_at));
            same.also_at.extend(options.also_at);
        }
    }
    all
}

fn prepare(server: &Server, mut all: Vec<Options>) -> Result<Vec<GivenRelease>, Error> {
    let mut keepers = Vec::new();
    for options in &all {
        let manifest = &options.manifest;
        let unnamed = || Game::new(manifest.publisher(), "");
        let keeper = server.keeper(&manifest.game().cloned().unwrap_or_else(unnamed))?;
        keeper.recall(manifest);
        keepers.push(keeper);
    }
    // The first comes last, once the others have left its folder.
    for (options, keeper) in all.iter_mut().zip(&keepers).rev() {
        server.recall(options, keeper)?;
        // A seeder's peer goes by the origins at a fork, which takes their stamps.
        options.keeper = server.key.is_some().then(|| keeper.clone());
    }
    payloads::share_objects(&all)?;
    payloads::mark_the_replaced(&mut all);
    if all.len() > 1 || server.key.is_some() {
        let host = Host::new(all.iter().map(|it| it.manifest.clone()).collect())?;
        all.iter_mut().for_each(|it| it.host = Some(host.clone()));
    }
    let with_site = |(place, (mut options, keeper)): (_, (Options, _))| {
        server.watch(&mut options);
        let site = server.config.http.serve(&server.monitor, Some(options.manifest.id()), place)?;
        Ok(GivenRelease { options, keeper, site })
    };
    all.into_iter().zip(keepers).enumerate().map(with_site).collect()
}

impl Catalog for GivenReleases<'_> {
    fn listed(&self) -> BTreeSet<PatchId> {
        self.all.iter().map(|it| it.options.manifest.id()).collect()
    }

    fn due(&self, _: &BTreeSet<PatchId>) -> Vec<PatchId> {
        std::mem::take(&mut lock(&self.unstarted))
    }

    fn serve(&self, serving: &Serving) {
        let (server, patch) = (self.server, serving.patch);
        let Some(place) = self.all.iter().position(|it| it.options.manifest.id() == patch) else {
            return;
        };
        let (GivenRelease { options, keeper, site }, mut has_started) = (&self.all[place], false);
        let served = server.run_peer(
            serving,
            (None, options.clone()),
            keeper,
            site.as_ref(),
            |report, _| match report {
                Report::Started { .. } => has_started = true,
                Report::Withdrawn { .. } => keep_withdrawal(options, keeper),
                _ => {}
            },
        );
        match served {
            Ok(()) => {}
            // One release that ends is no reason to end the others.
            Err(error)
                if self.all.len() > 1 && (has_started || (place > 0 && is_of_its_copy(&error))) =>
            {
                tracing::error!(%patch, reason = %error, "no longer served");
                let error = error.into();
                server.tell_of_an_end(patch, &error);
                server.note_failure(error);
            }
            Err(error) => server.fail(error.into()),
        }
    }

    fn tidy(&self, running: &BTreeSet<PatchId>) {
        if running.is_empty() {
            self.server.controls.stop();
        }
    }
}

/// To be called once the peer has reported a withdrawal, which its state folder then has, unless the disk is full.
fn keep_withdrawal(options: &Options, keeper: &GameKeeper) {
    let manifest = options.manifest.with_memory(&keeper.memory());
    let manifest = amended_manifest(&options.state, &manifest).unwrap_or(manifest);
    keeper.keep_withdrawal_of(&manifest);
    markers::leave(options, &manifest);
}

/// An old release whose files have been deleted must not keep the live one from starting.
fn is_of_its_copy(error: &RuntimeError) -> bool {
    matches!(
        error,
        RuntimeError::NoObject(_) | RuntimeError::Mismatch(_) | RuntimeError::File { .. }
    )
}
