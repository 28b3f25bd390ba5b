//! A peer's metrics and health check, and an origin's launch dashboard, over HTTP.
//!
//! It only reads the peer's [`Report`]s, on a thread of its own, so no request can hold the peer
//! up or change what it does. docs/operations.md lists the endpoints.

mod board;
mod estimate;
mod health;
mod history;
mod metrics;
mod routes;
mod server;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use patchswarm_runtime::{Options, Report};

use board::Board;
use server::Server;

/// Serves what it is shown, until it is dropped.
pub struct Monitor {
    board: Shared,
    address: SocketAddr,
    _server: Server,
}

#[derive(Clone)]
struct Shared(Arc<Mutex<Board>>);

impl Monitor {
    /// Starts serving for a peer with these options. An origin's dashboard has figures for the
    /// whole swarm only if [`Options::surveys`] is set.
    pub fn start(listener: TcpListener, options: &Options) -> io::Result<Self> {
        let board = Shared(Arc::new(Mutex::new(Board::new(options, Instant::now()))));
        let address = listener.local_addr()?;
        Ok(Self { _server: Server::start(listener, board.clone())?, board, address })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Takes one of the peer's reports.
    pub fn observe(&self, report: &Report) {
        self.board.lock().observe(report, Instant::now());
    }

    /// An update is checking or changing the game's files, for which it needs no peer.
    pub fn note_other_work(&self) {
        self.board.lock().is_at_other_work = true;
    }

    /// Another release that this process served has ended with an error.
    pub fn note_that_a_release_has_ended(&self) {
        self.board.lock().has_lost_a_release = true;
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Board> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
