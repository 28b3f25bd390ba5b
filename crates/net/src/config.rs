//! What the caller chooses.

use std::{
    net::{SocketAddr, SocketAddrV4},
    sync::Arc,
};

/// How to set up a [`Network`](crate::Network).
#[derive(Clone)]
pub struct Config {
    /// This peer's Ed25519 secret key. Neighbours know the peer by the public half.
    pub secret: [u8; 32],
    /// Only peers that give the same name can link.
    pub alpn: Vec<u8>,
    /// The UDP address to bind. Port 0 takes any free port.
    pub listen: SocketAddr,
    /// Where strangers can call this peer, if that is forwarded to it. It is passed on only once a server has tried it.
    pub public_address: Option<SocketAddrV4>,
    /// Bits a second for everything sent, packet headers included.
    pub up_limit: Option<u64>,
    /// Bits a second for everything received, packet headers included.
    pub down_limit: Option<u64>,
    /// The largest frame of each lane, in the order of [`Lane::ALL`](crate::Lane::ALL). A neighbour that announces a
    /// larger one loses the link before anything is allocated.
    pub frame_max: [usize; 3],
    /// The most links at once, handshakes included. An eighth is kept for our own dials, so that
    /// strangers cannot take every place.
    pub links_max: usize,
    /// Whether the links together may have 192 MiB unacknowledged, and not 16 MiB. Neighbours can
    /// pin that much memory, so this is for servers.
    pub fills_wide_links: bool,
    /// The origins' `HOST:PORT`.
    pub relays: Vec<String>,
    /// A player takes one of these for its home, and an origin only if they fail it.
    pub seeders: Arc<crate::Seeders>,
    /// For an origin or a seeder: makes it help those who are behind NAT, or who have no UDP.
    pub serve_relay: Option<RelayService>,
}

impl Config {
    pub(crate) fn is_origin(&self) -> bool {
        self.serve_relay.as_ref().is_some_and(|service| service.is_origin)
    }

    pub(crate) fn is_seeder(&self) -> bool {
        self.serve_relay.is_some() && !self.is_origin()
    }
}

/// The relay that an origin or a seeder embeds. It listens on TCP, at the port that it has on UDP.
#[derive(Clone)]
pub struct RelayService {
    /// A seeder carries on without a relay if its TCP port is taken.
    pub is_origin: bool,
    /// Bits a second that one client may send through the relay.
    pub client_limit: u64,
    /// Whether the peer with this public key may register and use the relay.
    pub allow: Arc<dyn Fn([u8; 32]) -> bool + Send + Sync>,
}

/// Where a peer may be reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Address {
    /// Its UDP address.
    pub direct: Option<SocketAddr>,
    /// If it is behind a NAT, the server that it is registered with: an index into [`Config::relays`], or
    /// [a seeder's number](crate::Seeder::number).
    pub home: Option<u32>,
}

/// How a peer behind a NAT can be reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Home {
    /// What others give as [`Address::home`].
    pub server: u32,
    /// Its NAT takes a new port for each destination. Two such peers meet only by IPv6 or a relay.
    pub symmetric: bool,
    /// It has an IPv6 address as well.
    pub ipv6: bool,
}
