//! The state that the handle and the links' tasks share.

use std::{
    collections::HashMap,
    num::NonZero,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use lru::LruCache;
use tokio::sync::{Semaphore, broadcast};
use tokio_util::sync::CancellationToken;

use crate::{
    Config,
    callers::Extras,
    event::Reporter,
    handshake::Identity,
    lines::{Line, Lines},
    locks::lock,
    nat::Nat,
    pacer::Pacer,
    path::{Key, Path},
    transport::Transport,
    wire::PACKET_HEADERS,
};

/// A handshake sends 2 KB that the pacer cannot hold back. Twenty at once would overflow a slow
/// uplink's buffer, and most would fail.
const DIALS_AT_ONCE: usize = 3;

/// A dial that falls further behind than this merely goes on.
const ANSWERS_KEPT: usize = 32;

/// More than a manifest has origins.
const OTHER_VERSIONS_MAX: NonZero<usize> = NonZero::new(256).unwrap();

/// Bits a second, up and down.
pub(crate) type Limits = (Option<u64>, Option<u64>);

/// No code holds a lock across an `await`.
pub(crate) struct Host {
    pub(crate) transport: Arc<Transport>,
    pub(crate) identity: Identity,
    pub(crate) config: Arc<Config>,
    pub(crate) reporter: Reporter,
    pub(crate) nat: Arc<Nat>,
    /// One permit for each link or handshake.
    pub(crate) places: Arc<Semaphore>,
    /// One permit for each dial that has just begun.
    pub(crate) dialling: Semaphore,
    /// Names each peer that a dial has got through to, and the swarm.
    pub(crate) answered: broadcast::Sender<(usize, Key)>,
    /// Our calls that wait for an answer, by their numbers.
    pub(crate) calls: Mutex<HashMap<u64, tokio::sync::mpsc::Sender<Vec<u8>>>>,
    /// The peers whose latest answer to a call came from another version of the protocol.
    pub(crate) other_versions: Mutex<LruCache<Key, ()>>,
    pub(crate) extras: Extras,
    next_link: AtomicU64,
    pub(crate) lines: Arc<Lines>,
    neighbours: Mutex<HashMap<u64, Neighbour>>,
}

/// The other end of a link that is up.
#[derive(Clone)]
pub(crate) struct Neighbour {
    pub(crate) peer: Key,
    /// The name that its handshake gave.
    pub(crate) alpn: Vec<u8>,
    pub(crate) dialled: bool,
    /// As in [`Address::home`](crate::Address::home), by its own word.
    pub(crate) home: Option<u32>,
    /// Cancelled when the link has closed.
    pub(crate) closed: CancellationToken,
}

impl Host {
    pub(crate) fn new(
        transport: Arc<Transport>,
        config: Arc<Config>,
        nat: Arc<Nat>,
        reporter: Reporter,
        lines: Arc<Lines>,
    ) -> Self {
        Self {
            transport,
            identity: Identity::new(&config.secret),
            places: Arc::new(Semaphore::new(config.links_max)),
            dialling: Semaphore::new(DIALS_AT_ONCE),
            answered: broadcast::Sender::new(ANSWERS_KEPT),
            calls: Mutex::default(),
            other_versions: Mutex::new(LruCache::sparse(OTHER_VERSIONS_MAX)),
            extras: Extras::default(),
            next_link: AtomicU64::new(0),
            lines,
            neighbours: Mutex::default(),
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
        self.lines.pacer_of(link)
    }

    pub(crate) fn pacer_on(&self, line: Line) -> MutexGuard<'_, Pacer> {
        self.lines.pacer(line)
    }

    /// Returns the `new` ones. A new limit also replaces the estimate of the line, and forgives the queue.
    pub(crate) fn set_limits(&self, old: Limits, new @ (up, down): Limits) -> Limits {
        if up != old.0 {
            Line::ALL.into_iter().for_each(|line| self.pacer_on(line).set_limit(up));
            self.lines.places().for_each(|it| it.bell().ring());
            self.nat.shares().set_limit(up);
        }
        if down != old.1 {
            self.lines.set_down_limit(down);
        }
        new
    }

    pub(crate) fn next_serial(&self, line: Line) -> u64 {
        self.next_link.fetch_add(1, Relaxed) * 2 + line as u64
    }

    pub(crate) fn line_of(&self, path: &Path) -> Line {
        match path {
            Path::Udp { remote, .. } => self.nat.line_to(Some(remote)),
            _ => Line::Internet,
        }
    }

    /// Sends a handshake's datagram at once. The line's pacer makes up for it afterwards.
    pub(crate) fn send_handshake(&self, line: Line, path: &Path, datagram: &[u8]) {
        self.lines.meter(line).add(datagram.len() + PACKET_HEADERS);
        self.transport.send(path, datagram);
    }

    pub(crate) fn is_linked_to(&self, peer: &Key) -> bool {
        self.neighbours().values().any(|it| it.peer == *peer)
    }

    /// Whether any link by UDP that leaves the home's network answers its probes, if we have one.
    pub(crate) fn is_answered_by_udp(&self) -> Option<bool> {
        let neighbours = self.neighbours();
        let by_udp = |&&link: &&u64| Line::of(link) == Line::Internet && !self.goes_by_tcp(link);
        let mut answers = neighbours
            .keys()
            .filter(by_udp)
            .filter_map(|&link| self.pacer_of(link).channel(link).map(|it| !it.is_unanswered()));
        Some(answers.next()? || answers.any(|it| it))
    }

    /// By its present route, since a link can move.
    pub(crate) fn goes_by_tcp(&self, link: u64) -> bool {
        self.pacer_of(link).path(link).is_some_and(|it| it.is_tcp())
    }

    /// Taken before a pacer's lock, if both are.
    pub(crate) fn neighbours(&self) -> MutexGuard<'_, HashMap<u64, Neighbour>> {
        lock(&self.neighbours)
    }
}
