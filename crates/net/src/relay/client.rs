//! Our connections to others' TCP ports. Each opens for the first datagram that needs it, opens again if
//! it fails, and closes when it has been idle for a while.

use std::{
    net::SocketAddr,
    num::NonZero,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use ed25519_dalek::{Signer, SigningKey};
use lru::LruCache;
use tokio::{
    io::{AsyncWriteExt, BufReader},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    runtime::Handle,
    sync::Notify,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    knock::ROUND_TRIP_MAX,
    ledger::{Backlog, Ledger, Queue},
    wire::{self, FRAME_MAX, PING, SWITCHING, Wish},
};
use crate::{
    inlet::Inlet,
    locks::lock,
    path::{Key, Path, RelayAddress},
};

/// A false seeder can name a new relay on every link. The one that was used longest ago gives way.
const CONNECTIONS_MAX: NonZero<usize> = NonZero::new(96).unwrap();
/// A connection closes once we have had nothing to send on it for between one and two of these.
const IDLE_MAX: Duration = Duration::from_secs(30);
/// To connect, and to have the request answered.
const OPENING_MAX: Duration = ROUND_TRIP_MAX.saturating_mul(2);
/// The pause before a connection is opened again.
const REOPEN_PAUSE: Duration = Duration::from_millis(500);
/// After so long with nothing read we send a ping. A path can die without a word.
const PING_AFTER: Duration = Duration::from_secs(3);
/// After so many pings in a row, and that long again, we give the connection up.
const PINGS_MAX: u32 = 2;
const READ_BUFFER: usize = 32 << 10;

pub(crate) struct Clients {
    connections: Mutex<LruCache<Target, Handles>>,
    ledger: Arc<Ledger>,
    secret: Arc<SigningKey>,
    inlet: Inlet,
    runtime: Handle,
}

/// Tunnels are kept apart, so that what a relay holds back never delays its owner's own link.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Target {
    Tunnel(SocketAddr),
    Relay(RelayAddress),
}

struct Handles {
    client: Arc<Client>,
    _task: AbortOnDropHandle<()>,
}

struct Client {
    target: Target,
    queue: Queue,
    secret: Arc<SigningKey>,
    inlet: Inlet,
    /// Whether a datagram has been queued, and whether a frame has been read, since the last look.
    was_used: AtomicBool,
    has_heard: AtomicBool,
    must_reopen: Notify,
}

type Halves = (BufReader<OwnedReadHalf>, OwnedWriteHalf);

impl Clients {
    pub(crate) fn new(secret: Arc<SigningKey>, inlet: Inlet) -> Self {
        let connections = Mutex::new(LruCache::sparse(CONNECTIONS_MAX));
        Self { connections, ledger: Arc::default(), secret, inlet, runtime: Handle::current() }
    }

    /// Queues datagrams that are all `each_len` long, but for the last.
    pub(crate) fn send(&self, path: &Path, datagrams: &[u8], each_len: usize) -> Option<()> {
        let (target, key) = match path {
            Path::Tunnel(at) => (Target::Tunnel(*at), &[][..]),
            Path::Relayed { relay, peer } => (Target::Relay(*relay), &peer[..]),
            _ => return None,
        };
        let mut connections = lock(&self.connections);
        if connections.peek(&target).is_some_and(|it| it.client.queue.is_closed()) {
            connections.pop(&target);
        }
        let client = connections.get_or_insert(target, || self.start(target)).client.clone();
        drop(connections);
        client.was_used.store(true, Relaxed);
        client.queue.push(wire::frames(key, datagrams, each_len))
    }

    /// A connection does not survive a change of this machine's address.
    pub(crate) fn reopen_all(&self) {
        lock(&self.connections).iter().for_each(|(_, it)| it.client.must_reopen.notify_waiters());
    }

    pub(crate) fn has_written_all(&self) -> bool {
        self.ledger.is_empty()
    }

    pub(crate) fn close(&self) {
        lock(&self.connections).clear();
    }

    fn start(&self, target: Target) -> Handles {
        let (queue, backlog) = self.ledger.open(target.address().ip());
        let (secret, inlet) = (self.secret.clone(), self.inlet.clone());
        let (was_used, has_heard, must_reopen) = Default::default();
        let client =
            Arc::new(Client { target, queue, secret, inlet, was_used, has_heard, must_reopen });
        let task = self.runtime.spawn(client.clone().run(backlog));
        Handles { client, _task: AbortOnDropHandle::new(task) }
    }
}

impl Target {
    fn address(self) -> SocketAddr {
        let (Self::Tunnel(at) | Self::Relay(RelayAddress { at, .. })) = self;
        at
    }
}

impl Client {
    async fn run(self: Arc<Self>, mut backlog: Backlog) {
        let fallen_idle = async {
            sleep(IDLE_MAX).await;
            while self.was_used.swap(false, Relaxed) {
                sleep(IDLE_MAX).await;
            }
        };
        let kept_open = async {
            loop {
                let was_open = self.serve(&mut backlog).await.is_some();
                sleep(REOPEN_PAUSE).await;
                // A port that has not answered is called again only for a new datagram.
                if !was_open {
                    backlog.clear();
                    backlog.next().await;
                }
            }
        };
        tokio::select! {
            () = fallen_idle => {}
            () = kept_open => {}
        }
    }

    /// Opens one connection, and returns when that has ended. `None` if it never opened.
    async fn serve(&self, backlog: &mut Backlog) -> Option<()> {
        let (reader, writer) = timeout(OPENING_MAX, self.open()).await.ok()??;
        tokio::select! {
            _ = self.read(reader) => {}
            _ = backlog.write_to(writer) => {}
            () = self.until_silent() => {}
            () = self.must_reopen.notified() => {}
        }
        Some(())
    }

    async fn open(&self) -> Option<Halves> {
        let at = self.target.address();
        let stream = TcpStream::connect(at).await.ok()?;
        stream.set_nodelay(true).ok()?;
        let (reader, mut writer) = stream.into_split();
        let mut reader = BufReader::with_capacity(READ_BUFFER, reader);
        let wish =
            if matches!(self.target, Target::Tunnel(_)) { Wish::Tunnel } else { Wish::Relay };
        writer.write_all(wish.request(at).as_bytes()).await.ok()?;
        wire::read_head(&mut reader).await.filter(|head| head.starts_with(SWITCHING))?;
        if let Target::Relay(relay) = self.target {
            let mut buffer = [0; FRAME_MAX];
            let (owner, challenge) =
                wire::read_frame(&mut reader, &mut buffer).await?.split_first_chunk()?;
            relay.owner.is_none_or(|expected| expected == *owner).then_some(())?;
            let signature =
                self.secret.sign(&wire::signed(owner, challenge.try_into().ok()?)).to_bytes();
            let proof =
                wire::frames(self.secret.verifying_key().as_bytes(), &signature, signature.len());
            writer.write_all(&proof).await.ok()?;
        }
        Some((reader, writer))
    }

    async fn read(&self, mut reader: BufReader<OwnedReadHalf>) -> Option<()> {
        let mut buffer = [0; FRAME_MAX];
        loop {
            let frame = wire::read_frame(&mut reader, &mut buffer).await?;
            self.has_heard.store(true, Relaxed);
            let (from, datagram) = match self.target {
                _ if frame.is_empty() => continue,
                Target::Tunnel(at) => (Path::Tunnel(at), frame),
                Target::Relay(relay) => {
                    let (peer, datagram): (&mut Key, _) = frame.split_first_chunk_mut()?;
                    (Path::Relayed { relay, peer: *peer }, datagram)
                }
            };
            self.inlet.take(&from, datagram, datagram.len());
        }
    }

    async fn until_silent(&self) {
        let mut silences = 0;
        while silences <= PINGS_MAX {
            sleep(PING_AFTER).await;
            silences = if self.has_heard.swap(false, Relaxed) { 0 } else { silences + 1 };
            if silences > 0 {
                self.queue.push(PING.to_vec());
            }
        }
    }
}
