//! Several patches served by one process, on one port and under one pacer.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use patchswarm_net::{BindError, Config, Events, Network};
use patchswarm_trust::{Change, Manifest, PeerId, Statement};
use tokio::runtime::Runtime;
use tokio::sync::Mutex;

use crate::time_servers::TimeServers;
use crate::workers::cores;
use crate::{Error, Keepers, desk};

/// A source has a side thread for every two cores, within these bounds. Handshakes at a full launch's rate
/// keep less than one busy, and the others are for links by TCP.
const NETWORK_THREADS: (usize, usize) = (2, 4);

/// A lasting port has the links of so many full swarms. Most of its releases are old, and have few players.
const LASTING_PATCHES: usize = 4;

/// How long the end waits for a name lookup, or a whole program's end for a sync. Nothing rests on
/// their finishing, since a peer may be killed at any instant anyway.
pub(crate) const STRAGGLERS_MAX: Duration = Duration::from_secs(1);

/// A port that several peers share. Give each of them a clone in
/// [`Options::host`](crate::Options::host). They must all have the same key, and the first to start
/// chooses the limits. An origin's port is the one in the first manifest that is not withdrawn.
#[derive(Clone)]
pub struct Host(Arc<Shared>);

struct Shared {
    manifests: Vec<Manifest>,
    /// Whether peers of further patches come and go.
    is_lasting: bool,
    network: Mutex<Option<Network>>,
    /// How many peers have joined it, and may have left since.
    joined: AtomicUsize,
    banned_from_relay: Arc<RwLock<BTreeSet<PeerId>>>,
    /// By the list of their names.
    time_servers: std::sync::Mutex<BTreeMap<Vec<String>, TimeServers>>,
    /// The network's tasks must outlive whichever peer started them.
    runtime: Option<Runtime>,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.network.get_mut().take();
        self.runtime.take().into_iter().for_each(|it| it.shutdown_timeout(STRAGGLERS_MAX));
    }
}

impl Host {
    /// For the peers of these patches, which must list the same origins: a peer names its relay
    /// by its place in that list.
    pub fn new(manifests: Vec<Manifest>) -> Result<Self, Error> {
        if !manifests.iter().all(|other| have_the_same_origins(&manifests[0], other)) {
            return Err(Error::CannotShare);
        }
        Self::with(manifests, false)
    }

    /// For this patch, and any that are [admitted](Self::admit) later. The port stays open with no peer.
    pub fn lasting(first: Manifest) -> Result<Self, Error> {
        Self::with(vec![first], true)
    }

    /// Fails unless these patches can use a lasting port at once. One may have more origins than the other, and
    /// other addresses for them.
    pub fn admit(one: &Manifest, other: &Manifest) -> Result<(), Error> {
        have_the_same_keys(one, other).then_some(()).ok_or(Error::CannotShare)
    }

    fn with(manifests: Vec<Manifest>, is_lasting: bool) -> Result<Self, Error> {
        Ok(Self(Arc::new(Shared {
            manifests,
            is_lasting,
            network: Mutex::default(),
            joined: AtomicUsize::new(0),
            banned_from_relay: Arc::default(),
            time_servers: Default::default(),
            runtime: Some(network_threads().map_err(Error::System)?),
        })))
    }

    pub(crate) fn is_lasting(&self) -> bool {
        self.0.is_lasting
    }

    pub(crate) fn runtime(&self) -> &Runtime {
        self.0.runtime.as_ref().expect("only a drop takes it")
    }

    /// An origin asks its time servers once for all its patches.
    pub(crate) fn time_servers(&self, names: &[String]) -> Result<TimeServers, Error> {
        let _outlives_the_peer = self.runtime().enter();
        let mut started = self.0.time_servers.lock().unwrap_or_else(PoisonError::into_inner);
        Ok(match started.entry(names.to_vec()) {
            Entry::Occupied(entry) => entry.get().another(),
            Entry::Vacant(entry) => entry.insert(TimeServers::start(names)?).another(),
        })
    }

    /// There is one relay, so a culprit of any of the patches is kept from it.
    pub(crate) fn banned_from_relay(&self) -> Arc<RwLock<BTreeSet<PeerId>>> {
        self.0.banned_from_relay.clone()
    }

    /// The manifest that says where the origins are. A withdrawn patch can no longer be amended, so
    /// it may name a port that has been left since. Of such patches, the last to be amended knows best.
    pub(crate) fn leading_manifest(&self) -> &Manifest {
        let manifests = &self.0.manifests;
        let recency = |manifest: &&Manifest| {
            let roster = manifest
                .ledger()
                .iter()
                .flat_map(|it| it.keys().running_origins())
                .collect::<Vec<_>>();
            let serial = manifest.statements().find_map(|statement| match statement.change {
                Change::Servers { serial, .. } => Some(serial),
                _ => None,
            });
            (roster == manifest.terms().origins, is_amended(manifest), serial)
        };
        let latest = || manifests.iter().rev().max_by_key(recency);
        manifests
            .iter()
            .find(|it| it.withdrawal().is_none())
            .or_else(latest)
            .unwrap_or(&manifests[0])
    }

    /// With room for all the patches.
    fn widen(&self, config: Config) -> Config {
        let patches = if self.0.is_lasting { LASTING_PATCHES } else { self.0.manifests.len() };
        Config { links_max: config.links_max * patches, ..config }
    }

    /// The last to leave closes the port, but not while a peer is still opening its patch.
    pub(crate) async fn leave(&self, network: &Network) {
        let _no_one_joins = self.0.network.lock().await;
        match self.0.is_lasting || self.0.joined.load(Ordering::Relaxed) < self.0.manifests.len() {
            true => network.leave(),
            false => network.shutdown().await,
        }
    }
}

/// Opens a port. Of the peers that share a `host`, the first does that, and the others join it. An origin's port has
/// a desk for its `keepers`.
pub(crate) async fn bind(
    mut config: Config,
    host: Option<&Host>,
    keepers: Option<&Keepers>,
) -> Result<(Network, Events), BindError> {
    let mut shared = None;
    if let Some(host) = host {
        config = host.widen(config);
        shared = Some(host.0.network.lock().await);
    }
    let (network, events) = match shared.as_deref() {
        Some(Some(network)) => network.join(config.alpn, Some(config.frame_max)),
        _ => {
            let is_origin = config.serve_relay.as_ref().is_some_and(|it| it.is_origin);
            let bound = Network::bind(config).await?;
            if let Some(keepers) = keepers.filter(|_| is_origin) {
                desk::open(&bound.0, keepers);
            }
            bound
        }
    };
    if let (Some(host), Some(shared)) = (host, &mut shared) {
        shared.get_or_insert_with(|| network.clone());
        host.0.joined.fetch_add(1, Ordering::Relaxed);
    }
    Ok((network, events))
}

impl std::fmt::Debug for Host {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Host").field("patches", &self.0.manifests.len()).finish_non_exhaustive()
    }
}

/// Each patch is amended by itself, and a server must be able to start between the two commands. So
/// once either has been, only the keys are compared.
fn have_the_same_origins(one: &Manifest, other: &Manifest) -> bool {
    match [one, other].into_iter().any(|it| is_amended(it) || it.withdrawal().is_some()) {
        true => have_the_same_keys(one, other),
        false => one.published_origins() == other.published_origins(),
    }
}

fn is_amended(manifest: &Manifest) -> bool {
    let is_a_list = |it: &Statement| matches!(it.change, Change::Servers { .. });
    manifest.ledger().is_some_and(|it| it.servers(manifest.id()).is_some())
        || manifest.statements().any(is_a_list)
}

fn have_the_same_keys(one: &Manifest, other: &Manifest) -> bool {
    one.published_origins()
        .iter()
        .zip(other.published_origins())
        .all(|(ours, theirs)| ours.key == theirs.key)
}

pub(crate) fn network_threads() -> io::Result<Runtime> {
    patchswarm_net::server_runtime(cores().div_ceil(2).clamp(NETWORK_THREADS.0, NETWORK_THREADS.1))
}
