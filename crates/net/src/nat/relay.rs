//! The relay that origins and seeders embed.
//!
//! iroh's relay library does the handshake and the forwarding. We accept the connections
//! ourselves, because its own server takes any number of callers and lets them idle for ever.

mod names;
mod seats;
mod socket;

use std::{
    io::Cursor,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use http::header::{HOST, SEC_WEBSOCKET_PROTOCOL};
use iroh_relay::{
    KeyCache,
    http::ProtocolVersion,
    protos::{handshake, relay::MAX_PACKET_SIZE},
    server::{
        Access, Metrics, OnDisconnectGuard, client, clients::Clients, streams::RelayedStream,
    },
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Notify,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_websockets::{Limits, ServerBuilder};

use self::{
    seats::{Seat, Seats},
    socket::ClientSocket,
};
use super::Nat;
use crate::{BindError, RelayService, descriptors};

/// Connections at once, however many descriptors there are.
const CLIENTS_MAX: usize = 100_000;
/// Parsed public keys to remember. iroh's default is a million.
const KEY_CACHE: usize = 16_384;
/// Time for a caller to prove its key, which takes two round trips.
const HANDSHAKE_MAX: Duration = Duration::from_secs(10);
/// Several times the length of an honest caller's HTTP request.
const REQUEST_LEN_MAX: usize = 2048;
/// The pause after the system has refused us a connection, as when it has no descriptor left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const BACKLOG: u32 = 1024;
const VERSION: ProtocolVersion = ProtocolVersion::V3;

/// How a caller's HTTP request begins if it only asks whose relay this is.
pub(super) const KEY_REQUEST: &str = "GET /key HTTP/1.1\r\n";

/// Marks a relay's URL as a tunnel's. iroh replaces the path when it connects.
pub(super) const TUNNEL_PATH: &str = "/tunnel/";

/// Serves until dropped.
pub(crate) struct Relay {
    door: Arc<Door>,
    _accepting: JoinSet<()>,
}

/// The relay's connections, as its owner sees them.
pub(crate) struct Visitors {
    seats: Arc<Seats>,
    arrived: Notify,
}

struct Door {
    service: RelayService,
    nat: Arc<Nat>,
    visitors: Arc<Visitors>,
    clients: Clients,
    keys: KeyCache,
    metrics: Arc<Metrics>,
}

impl Relay {
    /// Listens on TCP, at the address and port number that the peer has on UDP.
    pub(crate) fn bind(
        service: RelayService,
        nat: Arc<Nat>,
        address: SocketAddr,
    ) -> Result<Self, BindError> {
        let listener = listen(address).map_err(|error| BindError::Listen {
            address,
            reason: format!("the relay's TCP port: {error}"),
        })?;
        let seats = Seats::new(descriptors::spare().min(CLIENTS_MAX));
        let door = Arc::new(Door {
            service,
            nat,
            visitors: Arc::new(Visitors { seats, arrived: Notify::new() }),
            clients: Clients::default(),
            keys: KeyCache::new(KEY_CACHE),
            metrics: Arc::default(),
        });
        let mut accepting = JoinSet::new();
        accepting.spawn(door.clone().accept(listener));
        Ok(Self { door, _accepting: accepting })
    }

    pub(crate) fn visitors(&self) -> Arc<Visitors> {
        self.door.visitors.clone()
    }

    /// Stops listening, and hangs up on every client.
    pub(crate) async fn shutdown(self) {
        let door = self.door.clone();
        drop(self);
        door.clients.shutdown().await;
    }
}

impl Visitors {
    /// Waits until a client other than the owner has proved its key.
    pub(super) async fn arrival(&self) {
        self.arrived.notified().await;
    }

    pub(super) fn count(&self) -> usize {
        self.seats.taken()
    }
}

impl Door {
    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = JoinSet::new();
        loop {
            let Ok((stream, from)) = listener.accept().await else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let (seat, door) = (self.visitors.seats.take(from.ip()).await, self.clone());
            while handshakes.try_join_next().is_some() {}
            handshakes.spawn(async move {
                let evicted = seat.evicted();
                let admitted = timeout(HANDSHAKE_MAX, door.admit(stream, seat));
                evicted.run_until_cancelled(admitted).await;
            });
        }
    }

    async fn admit(&self, mut stream: TcpStream, seat: Seat) -> Option<()> {
        stream.set_nodelay(true).ok()?;
        let (owner, local) = (self.nat.endpoint.id(), stream.local_addr().ok()?);
        let request = read_request(&mut stream).await?;
        if request.starts_with(KEY_REQUEST.as_bytes()) {
            let answer = format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{owner}");
            return stream.write_all(answer.as_bytes()).await.ok();
        }
        let (reader, writer) = stream.into_split();
        let (request, websocket) = ServerBuilder::new()
            .limits(Limits::default().max_payload_len(Some(2 * MAX_PACKET_SIZE)))
            .add_header(SEC_WEBSOCKET_PROTOCOL, VERSION.to_header_value())
            .ok()?
            .accept(tokio::io::join(Cursor::new(request).chain(reader), writer))
            .await
            .ok()?;
        let mut socket =
            ClientSocket::new(websocket, seat, self.service.client_limit, Instant::now());
        let host = request.headers().get(HOST)?.to_str().ok()?;
        let urls = names::urls(&self.nat, host, local).await?;
        let proven = handshake::serverside_url_bound(&mut socket, None, &urls).await.ok()?;
        let access = match (self.service.allow)(*proven.client_key.as_bytes()) {
            true => Access::Allow,
            false => Access::Deny { reason: None },
        };
        let key = proven.authorize_if(access, &mut socket).await.ok()?;
        socket.seat().prove();
        match key == owner {
            // What the owner sends has passed its pacer.
            true => socket.lift_limit(),
            false => self.visitors.arrived.notify_one(),
        }
        let stream = RelayedStream::new(socket, self.keys.clone());
        let config = client::Config::new(OnDisconnectGuard::empty(key), stream, VERSION);
        self.clients.register(config, self.metrics.clone());
        Some(())
    }
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A restarted origin must not wait for its old connections to time out. On Windows the option
    // would instead let another program take the port.
    socket.set_reuseaddr(cfg!(unix))?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// The WebSocket library would buffer a request of any length.
async fn read_request(stream: &mut TcpStream) -> Option<Vec<u8>> {
    let (mut request, mut limited) = (Vec::new(), stream.take(REQUEST_LEN_MAX as u64));
    while !request.ends_with(b"\r\n\r\n") {
        request.reserve(256);
        limited.read_buf(&mut request).await.ok().filter(|&len| len > 0)?;
    }
    Some(request)
}
