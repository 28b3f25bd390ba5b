//! A source's TCP port: the far end of tunnels, and the relay.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    net::{IpAddr, SocketAddr},
    num::NonZero,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use ed25519_dalek::{Signature, VerifyingKey};
use lru::LruCache;
use tokio::{
    io::{AsyncWriteExt, BufReader},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    ledger::{Ledger, Queue},
    rates::{Payer, Rates},
    seats::{Seat, Seats},
    wire::{self, BUSY_HEADER, Challenge, FRAME_MAX, PING, SWITCHING, Wish},
};
use crate::{
    config::RelayService,
    descriptors,
    inlet::Inlet,
    locks::lock,
    path::{Key, Path, Source, subscriber},
};

/// Connections at once, however many descriptors there are. Each takes about 8 KiB.
const CLIENTS_MAX: usize = 16_384;
/// Time for a caller to say what it wants, and to prove its key, which takes two round trips.
const OPENING_MAX: Duration = Duration::from_secs(10);
/// A client that has sent nothing for between one and two of these is gone. An honest one pings.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// The pause after the system has refused us a connection, as when it has no descriptor left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const BACKLOG: u32 = 1024;
/// Room for a full frame, or for a run of acknowledgements.
const READ_BUFFER: usize = 2048;
/// What a frame costs besides its bytes: the headers that it leaves with, if it is sent on alone.
const FRAME_OVERHEAD: usize = 64;
/// What a ping costs. Each takes a system call to answer, and an honest client sends few.
const PING_COST: usize = 4096;
/// We call ourselves busy for this long after turning a caller away, which outlasts its dial.
const BUSY_FOR: Duration = Duration::from_secs(4);
/// What the system may hold unsent for a relay's client. The rest waits where senders take turns.
#[cfg(target_os = "linux")]
const UNSENT_MAX: u32 = 16 << 10;
/// Addresses that we remember having turned away.
const TURNED_AWAY_MAX: NonZero<usize> = NonZero::new(16_384).unwrap();

pub(crate) struct Server {
    service: RelayService,
    owner: Key,
    inlet: Inlet,
    seats: Arc<Seats>,
    ledger: Arc<Ledger>,
    rates: Rates,
    connections: AtomicU64,
    /// Bytes passed on between clients since they were last [taken](Self::take_relayed_bytes).
    relayed: AtomicU64,
    /// By the connection's number.
    tunnels: Mutex<HashMap<u64, Queue>>,
    /// By key and number. A key's newest connection gets its frames.
    clients: Mutex<BTreeMap<(Key, u64), Queue>>,
    /// `None` stands for everybody.
    turned_away_at: Mutex<LruCache<Option<Source>, Instant>>,
    accepting: Mutex<JoinSet<()>>,
}

/// A connection that carries frames. It is in the server's tables until this is dropped.
struct Guest<'a> {
    server: &'a Server,
    number: u64,
    from: IpAddr,
    /// A relay's client has proved one. A tunnel needs none, since its link's handshake proves it.
    key: Option<Key>,
    queue: Queue,
    has_spoken: AtomicBool,
}

impl Server {
    /// Listens on TCP, at the address and port number that the peer has on UDP. `[::]` takes IPv4
    /// too, unless it is beside a socket for that.
    pub(crate) fn listen(address: SocketAddr, is_beside: bool) -> io::Result<TcpListener> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // A restarted origin must not wait for its old connections to time out. On Windows the option
        // would instead let another program take the port.
        socket.set_reuseaddr(cfg!(unix))?;
        if address.is_ipv6() {
            // Systems differ in their defaults.
            socket2::SockRef::from(&socket).set_only_v6(is_beside)?;
        }
        socket.bind(address)?;
        socket.listen(BACKLOG)
    }

    /// Serves until it is [closed](Self::close).
    pub(crate) fn start(
        service: RelayService,
        owner: Key,
        inlet: Inlet,
        listeners: Vec<TcpListener>,
    ) -> Arc<Self> {
        let server = Arc::new(Self {
            rates: Rates::new(service.client_limit, CLIENTS_MAX),
            service,
            owner,
            inlet,
            seats: Seats::new(descriptors::spare().min(CLIENTS_MAX)),
            ledger: Arc::default(),
            connections: AtomicU64::new(0),
            relayed: AtomicU64::new(0),
            tunnels: Mutex::default(),
            clients: Mutex::default(),
            turned_away_at: Mutex::new(LruCache::sparse(TURNED_AWAY_MAX)),
            accepting: Mutex::default(),
        });
        *lock(&server.accepting) =
            listeners.into_iter().map(|it| server.clone().accept(it)).collect();
        server
    }

    /// Queues datagrams for the tunnel with this number. They have passed the owner's pacer, so
    /// they have no limit of their own.
    pub(crate) fn send(&self, number: u64, datagrams: &[u8], each_len: usize) -> Option<()> {
        let queue = lock(&self.tunnels).get(&number)?.clone();
        queue.push(wire::frames(&[], datagrams, each_len))
    }

    /// Says that a caller was ignored for want of room, and so may blame its firewall. If `only`
    /// its address has run out of its share, no other is told, or one stranger could keep all from TCP.
    pub(crate) fn on_turned_away(&self, only: Option<Source>) {
        lock(&self.turned_away_at).put(only, Instant::now());
    }

    fn is_busy_to(&self, asker: IpAddr) -> bool {
        let turned_away_at = lock(&self.turned_away_at);
        [None, Some(Source::Address(subscriber(asker)))]
            .iter()
            .any(|it| turned_away_at.peek(it).is_some_and(|at| at.elapsed() < BUSY_FOR))
    }

    pub(crate) fn take_relayed_bytes(&self) -> u64 {
        self.relayed.swap(0, Relaxed)
    }

    pub(crate) fn has_written_all(&self) -> bool {
        self.ledger.is_empty()
    }

    /// The port and all connections close once the tasks that this returns have been shut down or dropped.
    pub(crate) fn close(&self) -> JoinSet<()> {
        std::mem::take(&mut lock(&self.accepting))
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            let accepted = tokio::select! {
                accepted = listener.accept() => accepted,
                Some(_) = connections.join_next() => continue,
            };
            let Ok((stream, from)) = accepted else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let (mut seat, server) = (self.seats.take(from.ip()).await, self.clone());
            connections.spawn(async move {
                seat.evicted()
                    .run_until_cancelled(server.serve(stream, from.ip(), &mut seat))
                    .await;
            });
        }
    }

    async fn serve(&self, mut stream: TcpStream, from: IpAddr, seat: &mut Seat) -> Option<()> {
        stream.set_nodelay(true).ok()?;
        let (reader, mut writer) = stream.split();
        let mut reader = BufReader::with_capacity(READ_BUFFER, reader);
        let key = timeout(OPENING_MAX, self.admit(from, &mut reader, &mut writer)).await.ok()??;
        #[cfg(target_os = "linux")]
        if key.is_some() {
            socket2::SockRef::from(writer.as_ref()).set_tcp_notsent_lowat(UNSENT_MAX).ok();
        }
        let (queue, mut backlog) = self.ledger.open(from);
        let guest = Guest::enter(self, from, key, queue);
        tokio::select! {
            ended = guest.read(reader, seat) => ended,
            ended = backlog.write_to(writer) => ended,
            () = guest.until_silent() => None,
        }
    }

    /// Answers the request. `None` if the connection does not go on, and otherwise the key of a relay's client.
    async fn admit(
        &self,
        from: IpAddr,
        reader: &mut BufReader<ReadHalf<'_>>,
        writer: &mut WriteHalf<'_>,
    ) -> Option<Option<Key>> {
        let wish = Wish::in_request(&wire::read_head(&mut *reader).await?);
        let (challenge, version): (Challenge, _) = (rand::random(), wire::version_header());
        let mut answer = match wish {
            None => format!("HTTP/1.1 400 Bad Request\r\n{version}\r\n"),
            Some(Wish::Key) => {
                let (busy, owner) =
                    (if self.is_busy_to(from) { BUSY_HEADER } else { "" }, hex::encode(self.owner));
                format!("HTTP/1.1 200 OK\r\n{version}{busy}Connection: close\r\n\r\n{owner}")
            }
            Some(_) => format!("{SWITCHING}Switching Protocols\r\n{}\r\n", wire::upgrade_headers()),
        }
        .into_bytes();
        if wish == Some(Wish::Relay) {
            answer.extend(wire::frames(&self.owner, &challenge, challenge.len()));
        }
        writer.write_all(&answer).await.ok()?;
        match wish? {
            Wish::Key => None,
            Wish::Tunnel => Some(None),
            Wish::Relay => {
                let mut buffer = [0; FRAME_MAX];
                let (key, signature) =
                    wire::read_frame(reader, &mut buffer).await?.split_first_chunk()?;
                let signature =
                    Signature::from_slice(signature).ok().filter(|_| (self.service.allow)(*key))?;
                let signed = wire::signed(&self.owner, &challenge);
                VerifyingKey::from_bytes(key).ok()?.verify_strict(&signed, &signature).ok()?;
                Some(Some(*key))
            }
        }
    }

    fn forward(&self, (from, at): (&Key, IpAddr), to: Key, datagram: &[u8]) -> Option<()> {
        (!datagram.is_empty() && (self.service.allow)(to)).then_some(())?;
        let queue = lock(&self.clients).range((to, 0)..=(to, u64::MAX)).next_back()?.1.clone();
        let frames = wire::frames(from, datagram, datagram.len());
        let len = frames.len() as u64;
        queue.push_for(Some(at), frames).map(|()| _ = self.relayed.fetch_add(len, Relaxed))
    }
}

impl<'a> Guest<'a> {
    fn enter(server: &'a Server, from: IpAddr, key: Option<Key>, queue: Queue) -> Self {
        let number = server.connections.fetch_add(1, Relaxed);
        match key {
            Some(key) => lock(&server.clients).insert((key, number), queue.clone()),
            None => lock(&server.tunnels).insert(number, queue.clone()),
        };
        Self { server, number, from, key, queue, has_spoken: AtomicBool::new(false) }
    }

    /// Reads no faster than the limit, until the connection fails or its key is no longer allowed.
    async fn read(&self, mut reader: BufReader<ReadHalf<'_>>, seat: &mut Seat) -> Option<()> {
        let Self { server, number, from, key, .. } = *self;
        let (mut buffer, payer) = ([0; FRAME_MAX], key.map_or(Payer::Tunnel(number), Payer::Key));
        loop {
            let frame = wire::read_frame(&mut reader, &mut buffer).await?;
            self.has_spoken.store(true, Relaxed);
            seat.prove();
            let len = frame.len();
            let cost = if len == 0 { PING_COST } else { len + FRAME_OVERHEAD };
            server.rates.pay(payer, cost).await;
            key.is_none_or(|key| (server.service.allow)(key)).then_some(())?;
            match &key {
                _ if len == 0 => _ = self.queue.push(PING.to_vec()),
                None => server.inlet.take(&Path::Visitor { number, from }, frame, len),
                Some(key) => {
                    let (to, datagram) = frame.split_first_chunk()?;
                    server.rates.pay(Payer::Address(subscriber(from)), cost).await;
                    server.forward((key, from), *to, datagram);
                }
            }
        }
    }

    async fn until_silent(&self) {
        sleep(SILENCE_MAX).await;
        while self.has_spoken.swap(false, Relaxed) {
            sleep(SILENCE_MAX).await;
        }
    }
}

impl Drop for Guest<'_> {
    fn drop(&mut self) {
        match self.key {
            Some(key) => lock(&self.server.clients).remove(&(key, self.number)),
            None => lock(&self.server.tunnels).remove(&self.number),
        };
    }
}
