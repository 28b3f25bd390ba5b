//! One end of a link, set up as `crates/net` and iroh do, and driven as their runtime would.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arbitrary::Arbitrary;
use noq_proto::{
    AckFrequencyConfig, ClientConfig, Connection, ConnectionHandle, ConnectionId,
    ConnectionIdGenerator, DatagramEvent, Dir, EcnCodepoint, Endpoint, EndpointConfig, Event,
    FourTuple, MtuDiscoveryConfig, PathId, PathStatus, ServerConfig, StreamId, TransportConfig,
};

use super::crypto::Clear;

/// More than flow control lets a link have on its way.
const DATAGRAMS_MAX: usize = 5_000;

/// The first destination of whoever dials.
pub(super) const FIRST_ID: [u8; 8] = [0xee; 8];

/// The victim's ids count up, so the attacker knows them without reading its packets.
pub(super) fn id(number: u8) -> [u8; 8] {
    u64::from(number).to_le_bytes()
}

pub(super) fn address(host: u8) -> SocketAddr {
    ([10, 0, 0, host % 64 / 2], 1 + u16::from(host % 2)).into()
}

struct Counter(u64);

impl ConnectionIdGenerator for Counter {
    fn generate_cid(&mut self) -> ConnectionId {
        self.0 += 1;
        ConnectionId::new(&(self.0 - 1).to_le_bytes())
    }

    fn cid_len(&self) -> usize {
        8
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

/// What its owner does meanwhile.
#[derive(Arbitrary, Debug)]
pub enum Act {
    Write { lane: u8, len: u16 },
    Read,
    Close,
    OpenPath(u8),
    ClosePath(u8),
    SetStatus(u8, bool),
    AddAddress(u8),
    RemoveAddress(u8),
    PunchHoles,
}

pub(super) struct Victim {
    endpoint: Endpoint,
    link: Option<(ConnectionHandle, Connection)>,
    now: Instant,
    outgoing: Vec<StreamId>,
    incoming: Vec<StreamId>,
    told: Told,
}

/// What the connection has told its runtime, which counts on hearing each once and in this order.
#[derive(Default)]
struct Told {
    /// Also set when we close it.
    lost: bool,
    draining: bool,
    drained: bool,
}

impl Victim {
    pub(super) fn new(clear: Clear, dials: bool) -> Self {
        let (clear, transport, now) = (Arc::new(clear), Arc::new(transport()), Instant::now());
        let mut server = ServerConfig::with_crypto(clear.clone());
        server.transport_config(transport.clone());
        let mut config = EndpointConfig::default();
        config.grease_quic_bit(false).rng_seed(Some([0; 32]));
        config.cid_generator(Arc::new(|| Box::new(Counter(0))));
        let mut endpoint = Endpoint::new(Arc::new(config), Some(Arc::new(server)), true);
        let mut client = ClientConfig::new(clear);
        client.transport_config(transport);
        client.initial_dst_cid_provider(Arc::new(|| ConnectionId::new(&FIRST_ID)));
        let link = dials.then(|| endpoint.connect(now, client, address(0), "attacker").unwrap());
        let (outgoing, incoming, told) = Default::default();
        Self { endpoint, link, now, outgoing, incoming, told }
    }

    pub(super) fn is_linked(&self) -> bool {
        self.link.is_some()
    }

    pub(super) fn receive(&mut self, host: u8, ecn: u8, datagram: &[u8]) {
        let (from, ecn) = (FourTuple::from_remote(address(host)), EcnCodepoint::from_bits(ecn));
        let reply = &mut Vec::new();
        match (self.endpoint.handle(self.now, from, ecn, datagram.into(), reply), &mut self.link) {
            (Some(DatagramEvent::NewConnection(call)), None) => {
                self.link = self.endpoint.accept(call, self.now, reply, None).ok();
            }
            (Some(DatagramEvent::NewConnection(call)), Some(_)) if call.may_retry() => {
                _ = self.endpoint.retry(call, reply).unwrap();
            }
            (Some(DatagramEvent::NewConnection(call)), Some(_)) => self.endpoint.ignore(call),
            (Some(DatagramEvent::ConnectionEvent(_, event)), Some((_, connection))) => {
                connection.handle_event(event);
            }
            _ => {}
        }
    }

    pub(super) fn wait(&mut self, span: Duration) {
        let end = self.now + span;
        self.run();
        while self.now < end {
            let due = self.link.as_ref().and_then(|(_, connection)| connection.poll_timeout());
            self.now = due.unwrap_or(end).max(self.now + Duration::from_millis(1)).min(end);
            self.run();
        }
    }

    pub(super) fn run(&mut self) {
        let Some((handle, connection)) = self.link.as_mut().filter(|_| !self.told.drained) else {
            return;
        };
        let (batch, mut buffer) = (NonZeroUsize::new(10).unwrap(), Vec::new());
        let mut sent = 0;
        while connection.poll_transmit(self.now, batch, &mut buffer).is_some() {
            buffer.clear();
            sent += 1;
            assert!(sent < DATAGRAMS_MAX, "it sends without end");
        }
        if connection.poll_timeout().is_some_and(|due| due <= self.now) {
            connection.handle_timeout(self.now);
        }
        while let Some(event) = connection.poll_endpoint_events() {
            assert!(!self.told.drained, "it speaks to an endpoint that has forgotten it");
            assert!(!(event.is_draining() && self.told.draining), "it is counted out twice");
            self.told.draining |= event.is_draining();
            self.told.drained |= event.is_drained();
            if let Some(reply) = self.endpoint.handle_event(*handle, event) {
                connection.handle_event(reply);
            }
        }
        while let Some(event) = connection.poll() {
            self.told.lost |= matches!(event, Event::ConnectionLost { .. });
        }
        assert!(self.told.lost || !connection.is_drained(), "it ended without a reason");
        connection.stats();
        connection.paths().into_iter().for_each(|path| _ = connection.path_stats(path));
    }

    pub(super) fn act(&mut self, act: &Act) {
        let Some((_, connection)) = &mut self.link else { return };
        let (now, path) = (self.now, |path: u8| PathId::from(path % 16));
        match *act {
            Act::Close => {
                connection.close(now, 1u32.into(), "frame left half sent".into());
                self.told.lost = true;
            }
            _ if connection.is_handshaking() || connection.is_closed() => {}
            Act::Write { lane, len } => {
                if self.outgoing.len() < 4 {
                    self.outgoing.extend(connection.streams().open(Dir::Uni));
                }
                if let Some(&stream) = self.outgoing.get(usize::from(lane % 4)) {
                    _ = connection.send_stream(stream).write(&vec![0; len.into()]);
                }
            }
            Act::Read => {
                self.incoming.extend(std::iter::from_fn(|| connection.streams().accept(Dir::Uni)));
                for &stream in &self.incoming {
                    if let Ok(mut chunks) = connection.recv_stream(stream).read(true) {
                        while let Ok(Some(_)) = chunks.next(usize::MAX) {}
                        _ = chunks.finalize();
                    }
                }
            }
            Act::OpenPath(host) => {
                let to = FourTuple::from_remote(address(host));
                _ = connection.open_path_ensure(to, PathStatus::Backup, now);
            }
            Act::ClosePath(id) => _ = connection.close_path(now, path(id), 0u32.into()),
            Act::SetStatus(id, spare) => {
                let status = if spare { PathStatus::Backup } else { PathStatus::Available };
                _ = connection.set_path_status(path(id), status);
            }
            Act::AddAddress(host) => _ = connection.add_nat_traversal_address(address(host)),
            Act::RemoveAddress(host) => _ = connection.remove_nat_traversal_address(address(host)),
            Act::PunchHoles => _ = connection.initiate_nat_traversal_round(now),
        }
    }
}

fn transport() -> TransportConfig {
    let (heartbeat, idle) = (Duration::from_secs(5), Duration::from_secs(15));
    let (mut acks, mut discovery) = (AckFrequencyConfig::default(), MtuDiscoveryConfig::default());
    acks.ack_eliciting_threshold(19u32.into());
    discovery.upper_bound(1472).black_hole_cooldown(Duration::from_secs(3));
    let mut window = noq_proto::congestion::NewRenoConfig::default();
    window.initial_window(64 * 1472);
    let mut config = TransportConfig::default();
    config
        .keep_alive_interval(Some(heartbeat))
        .default_path_keep_alive_interval(Some(heartbeat))
        .default_path_max_idle_timeout(Some(idle))
        .max_idle_timeout(idle.try_into().ok())
        .max_concurrent_multipath_paths(8)
        .max_remote_nat_traversal_addresses(32)
        .server_handshake_migration(true)
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams(4u32.into())
        .datagram_receive_buffer_size(None)
        .receive_window((64u32 << 10).into())
        .send_window(1 << 20)
        .initial_rtt(Duration::from_millis(150))
        .initial_mtu(1472)
        .mtu_discovery_config(Some(discovery))
        .ack_frequency_config(Some(acks))
        .congestion_controller_factory(Arc::new(window));
    config
}
