//! A server's further packet loops, which start when those that it has are busy.
//!
//! Each has a thread, a pacer, and sockets of its own on the port, among which the system deals out
//! senders by their addresses. A link opens in the first shard, and [follows its packets](crate::lines).
//! The pacers share only the [uplink](crate::uplink) and the totals of their memory.

use std::{
    io,
    sync::{Arc, Mutex},
};

use crate::{
    config::Config,
    host::Host,
    inlet::Inlet,
    lines::{Lines, SHARDS_MAX},
    locks::lock,
    path::Path,
    port::{BUSY, Loop},
    socket::Reader,
};

/// Takes a datagram that is no link's packet.
pub(crate) type Others = Arc<dyn Fn(&Path, &[u8]) + Send + Sync>;

pub(crate) struct Shards {
    host: Arc<Host>,
    others: Others,
    /// All but the first.
    loops: Mutex<Vec<Loop>>,
}

/// How many a port may come to have. Only Linux deals a port's senders out among its sockets. Mixing needs more
/// processor time than sending, so some cores are always left to that.
pub(crate) fn most(config: &Config) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    match config.fills_wide_links && cfg!(target_os = "linux") {
        true => (cores * 3 / 4).clamp(1, SHARDS_MAX),
        false => 1,
    }
}

/// Has the `inlet` take what this `shard` reads.
pub(crate) fn connect(inlet: &Inlet, lines: Arc<Lines>, shard: usize, others: Others) {
    inlet.lead_to(move |runs| lines.receive(shard, runs, &*others));
}

impl Shards {
    pub(crate) fn new(host: Arc<Host>, others: Others) -> Arc<Self> {
        Arc::new(Self { host, others, loops: Mutex::default() })
    }

    pub(crate) fn count(&self) -> usize {
        1 + lock(&self.loops).len()
    }

    /// Doubles them whenever one is busy. They stay, since an idle one wakes only for its links.
    pub(crate) async fn grow_at_need(self: Arc<Self>, most: usize) {
        while self.count() < most {
            self.host.lines.is_busy.notified().await;
            // One link cannot be split.
            let count = most.min(2 * self.count()).min(self.host.neighbours().len());
            if let Err(error) = self.grow_to(count) {
                tracing::warn!(%error, "sending stays on {} threads", self.count());
                return;
            }
            // Until the loops' measurements are all of the new number.
            tokio::time::sleep(2 * BUSY.1).await;
        }
    }

    /// Must be called on the side thread's runtime.
    pub(crate) fn grow_to(&self, count: usize) -> io::Result<()> {
        let (Host { lines, transport, .. }, mut loops) = (&*self.host, lock(&self.loops));
        for shard in 1 + loops.len()..count.min(lines.shards_max()) {
            let inlet = Inlet::default();
            connect(&inlet, lines.clone(), shard, self.others.clone());
            let reader = Reader::new(inlet)?;
            // Last, since the system deals senders to a socket whether or not it is read.
            let sockets = |registry: &_| transport.sockets.share(registry);
            loops.push(Loop::start((lines.clone(), shard), transport.clone(), sockets, reader)?);
        }
        Ok(())
    }
}
