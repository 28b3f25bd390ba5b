//! A peer's metrics and health check, and an origin's launch dashboard, over HTTP.
//!
//! It only reads the peers' [`Report`]s, on a thread of its own, so no request can hold a peer
//! up or change what it does. docs/operations.md lists the endpoints.

mod api;
mod board;
mod endpoint;
mod estimate;
mod health;
mod history;
mod launch;
mod metrics;
mod probe;
mod problems;
mod routes;
mod server;
mod servers;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::time::Instant;

use patchswarm_protocol::Role;
use patchswarm_runtime::{Code, GameKeeper, Options, Report, without_password};
use patchswarm_trust::{ChannelState, PatchId};

use board::Board;
pub use endpoint::{Endpoint, ListenError};
pub use launch::ChannelStatus;
use launch::Shared;
use server::Server;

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
}

impl Site {
    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}
