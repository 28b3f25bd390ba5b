//! A peer's metrics and health check, and an origin's launch dashboard, over HTTP. Also the lines of its log.
//!
//! It only reads the peers' [`Report`]s, on a thread of its own, so no request can hold a peer
//! up or change what it does. docs/reference.md lists the endpoints.

mod api;
mod board;
mod delivery;
mod endpoint;
mod estimate;
mod health;
mod history;
mod launch;
mod log;
mod metrics;
mod probe;
mod problems;
mod routes;
mod server;
mod servers;
mod service;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::time::Instant;

use patchswarm_mirror::LazyClient;
use patchswarm_protocol::Role;
use patchswarm_runtime::{Code, GameKeeper, Options, Report, without_password};
use patchswarm_trust::{ChannelState, PatchId, PeerId, Proof};

use board::Board;
pub use endpoint::{Endpoint, ListenError};
pub use launch::ChannelStatus;
use launch::Shared;
pub use log::log_report;
use server::Server;
pub use service::{Bill, Fleet, Load, Outcome, ServiceStatus, Trouble, Waits};

/// What is known of a process's peers, one for each release. Clones share it.
#[derive(Clone)]
pub struct Monitor(Shared);

/// Serves a [`Monitor`] until it is dropped.
pub struct Site {
    address: SocketAddr,
    _server: Server,
}

impl Monitor {
    /// For peers of this role.
    pub fn new(role: Role) -> Self {
        Self(Shared::new(role))
    }

    /// The role that it was made for.
    pub fn role(&self) -> Role {
        self.0.lock().role
    }

    /// Starts serving. A request that names no release is about `patch`, or else about the first
    /// channel's live release.
    pub fn serve(&self, listener: TcpListener, patch: Option<PatchId>) -> io::Result<Site> {
        let address = listener.local_addr()?;
        Ok(Site { _server: Server::start(listener, self.0.clone(), patch)?, address })
    }

    /// A peer with these options is starting. An origin's dashboard has
    /// figures for the whole swarm only if [`Options::surveys`] is set.
    pub fn watch(&self, options: &Options) {
        let board = Board::new(options, Instant::now());
        self.0.lock().add(board);
    }

    /// Takes one of that peer's reports.
    pub fn observe(&self, patch: PatchId, report: &Report) {
        let mut launch = self.0.lock();
        if let Report::Started { .. } = report {
            launch.ended.remove(&patch);
        }
        launch.boards.entry(patch).and_modify(|it| it.observe(report, Instant::now()));
        launch.choose_main();
    }

    /// Takes one of the reports of the update that runs that peer.
    pub fn observe_update(&self, patch: PatchId, report: &patchswarm_update::Report) {
        use patchswarm_update::{Phase, Report as Update};

        match report {
            Update::Peer(report) => self.observe(patch, report),
            &Update::Saved { swarm_bytes, mirror_bytes, .. }
            | &Update::Fetched { swarm_bytes, mirror_bytes, .. } => {
                self.observe(patch, &Report::Saved { swarm_bytes, mirror_bytes, confirmed: true });
            }
            Update::Phase { phase, .. } if *phase != Phase::Downloading => {
                self.note_other_work(patch);
            }
            _ => {}
        }
    }

    /// An update is checking or changing the game's files, or a server copies a release. Neither needs a peer.
    pub fn note_other_work(&self, patch: PatchId) {
        self.0.lock().boards.entry(patch).and_modify(|it| it.is_at_other_work = true);
    }

    /// This release should be served, and is not.
    pub fn note_failure(&self, patch: PatchId, code: Code, message: &str) {
        let mut launch = self.0.lock();
        launch.remove(patch);
        launch.ended.insert(patch, (code, without_password(message)));
    }

    /// This release is no longer to be served.
    pub fn forget(&self, patch: PatchId) {
        let mut launch = self.0.lock();
        launch.remove(patch);
        launch.ended.remove(&patch);
    }

    /// Says why a chore on the server's disk fails, or that it no longer does. `name` is its warning's.
    pub fn note_chore(&self, name: &'static str, trouble: Option<String>) {
        let chores = &mut self.0.lock().chores;
        if let (None, Some(text)) = (chores.remove(name), &trouble) {
            tracing::warn!("{text}");
        }
        chores.extend(trouble.map(|it| (name, it)));
    }

    /// The latest that is known of the channel at this place on the command line.
    pub fn note_channel(&self, place: usize, status: ChannelStatus) {
        self.0.lock().follow(place, status);
    }

    /// A ledger has changed the channel at this place, whatever has brought that.
    pub fn note_channel_state(&self, place: usize, state: ChannelState) {
        let mut launch = self.0.lock();
        let known = launch.channels.get(&place).map(|it| &it.status);
        if let Some(status) = known.filter(|it| it.state.as_ref() != Some(&state)).cloned() {
            launch.follow(place, ChannelStatus { state: Some(state), ..status });
        }
    }

    /// The Unix time in milliseconds, less any error that a peer has found in this machine's clock. `None` until one
    /// has had the time to find that.
    pub fn now_ms(&self) -> Option<u64> {
        let launch = self.0.lock();
        launch.boards.values().any(|it| it.status.is_some()).then(|| launch.now_ms())
    }

    /// The keeper of each game that the server carries. Each request asks them afresh.
    pub fn note_keepers(&self, keepers: Vec<GameKeeper>) {
        self.0.lock().keepers = keepers;
    }

    /// The latest that the studio's service knows.
    pub fn note_service(&self, status: ServiceStatus) {
        let (mut launch, fleet) = (self.0.lock(), status.fleet.values().copied().sum::<Fleet>());
        let capacity = fleet.capacity.checked_div(fleet.listed).filter(|_| fleet.unlimited == 0);
        launch.seeder_capacity = capacity.or(launch.seeder_capacity);
        launch.service = Some(status);
    }

    /// The body of the service's `GET /v1/launch` for this release. It begins any look at a mirror that is due, so
    /// it must be called within a tokio runtime.
    pub fn delivery(&self, patch: Option<PatchId>, client: &LazyClient) -> serde_json::Value {
        probe::look_at_mirrors(&self.0, patch, client);
        let launch = self.0.lock();
        let mut figures = delivery::figures(&launch, patch).unwrap_or_default();
        let mut overview = api::overview(&launch, Instant::now());
        for field in ["verdict", "problems"] {
            figures[field] = overview[field].take();
        }
        figures
    }

    /// What this process's peers do.
    pub fn load(&self) -> Load {
        let launch = self.0.lock();
        let sent = launch.boards.iter().map(|(&patch, it)| (patch, it.totals().sent_bytes));
        Load {
            serves_at: launch.boards.values().find_map(Board::serves_at),
            sent_bytes: sent.collect(),
        }
    }

    /// Those of an origin's proofs that are `wanted`, each read and verified anew. It is `None` for one that has rotted.
    /// A proof is known by its culprit, and by when its file was written.
    pub fn proofs(
        &self,
        wanted: impl Fn(&(PeerId, u64)) -> bool,
    ) -> Vec<((PeerId, u64), Option<Proof>)> {
        let mut files = std::collections::BTreeMap::new();
        for board in self.0.lock().boards.values() {
            let all =
                board.expulsions.iter().map(|(&culprit, it)| ((culprit, it.at_ms), &it.proof));
            let new = all.filter(|(id, _)| wanted(id));
            files.extend(new.map(|(id, path)| (id, (path.clone(), board.manifest.clone()))));
        }
        files
            .into_iter()
            .map(|(id, (path, manifest))| (id, board::read_proof(&path, &manifest)))
            .collect()
    }
}

impl Site {
    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}
