//! The state that the handle, the pacer's task and the links' tasks share.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use iroh::{Endpoint, PublicKey, endpoint::Connection};
use tokio::sync::{Semaphore, broadcast};

use crate::{
    Config,
    callers::Extras,
    event::Reporter,
    lines::{Line, Lines},
    nat::Nat,
    pacer::Pacer,
};

/// A handshake sends 2.5 KB, or 10 through a relay, that the pacer cannot hold back. Twenty at once
/// would overflow a slow uplink's buffer, and most would fail.
const DIALS_AT_ONCE: usize = 3;

/// A dial that falls further behind than this merely goes on.
const ANSWERS_KEPT: usize = 32;

/// No code holds a lock across an `await`.
pub(crate) struct Host {
    pub(crate) endpoint: Endpoint,
    pub(crate) config: Arc<Config>,
    pub(crate) reporter: Reporter,
    pub(crate) nat: Arc<Nat>,
    /// One permit for each link or handshake.
    pub(crate) places: Arc<Semaphore>,
    /// One permit for each dial that has just begun.
    pub(crate) dialling: Semaphore,
    /// Names each peer that a dial has got through to, and the swarm.
    pub(crate) answered: broadcast::Sender<(usize, [u8; 32])>,
    pub(crate) extras: Extras,
    next_link: AtomicU64,
    pub(crate) lines: Arc<Lines>,
    connections: Mutex<HashMap<u64, Connection>>,
}

impl Host {
    pub(crate) fn new(
        endpoint: Endpoint,
        config: Arc<Config>,
        nat: Arc<Nat>,
        reporter: Reporter,
        lines: Arc<Lines>,
    ) -> Self {
        Self {
            endpoint,
            places: Arc::new(Semaphore::new(config.links_max)),
            dialling: Semaphore::new(DIALS_AT_ONCE),
            answered: broadcast::Sender::new(ANSWERS_KEPT),
            extras: Extras::default(),
            next_link: AtomicU64::new(0),
            lines,
            connections: Mutex::default(),
            config,
            nat,
            reporter,
        }
    }

    /// The internet line's.
    pub(crate) fn pacer(&self) -> MutexGuard<'_, Pacer> {
        self.pacer_on(Line::Internet)
    }

    pub(crate) fn pacer_of(&self, link: u64) -> MutexGuard<'_, Pacer> {
        self.pacer_on(Line::of(link))
    }

    pub(crate) fn pacer_on(&self, line: Line) -> MutexGuard<'_, Pacer> {
        self.lines.pacer(line)
    }

    pub(crate) fn next_serial(&self, line: Line) -> u64 {
        self.next_link.fetch_add(1, Relaxed) * 2 + line as u64
    }

    pub(crate) fn is_linked_to(&self, peer: &PublicKey) -> bool {
        self.connections().values().any(|it| it.remote_id() == *peer)
    }

    /// Whether any link by UDP that leaves the home's network answers its probes, if we have one.
    pub(crate) fn is_answered_by_udp(&self) -> Option<bool> {
        let connections = self.connections();
        let by_udp = connections.iter().filter(|&(&link, connection)| {
            Line::of(link) == Line::Internet && connection.paths().iter().any(|it| !it.is_relay())
        });
        let mut answers = by_udp
            .filter_map(|(&link, _)| self.pacer().channel(link).map(|it| !it.is_unanswered()));
        Some(answers.next()? || answers.any(|it| it))
    }

    pub(crate) fn connections(&self) -> MutexGuard<'_, HashMap<u64, Connection>> {
        self.connections.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
