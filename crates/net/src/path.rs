//! The ways by which a datagram can come and go.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// A peer's Ed25519 public key.
pub(crate) type Key = [u8; 32];

/// Both ends of the way to a peer. An answer goes back by the path that its question came by.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Path {
    /// UDP, from the port that we listen on. A machine with several addresses must answer from the
    /// `local` one that was asked, or no NAT would let the answer in.
    Udp { remote: SocketAddr, local: Option<IpAddr> },
    /// UDP, from one of the extra sockets, which open a symmetric NAT or one that tracks strangers.
    Scanned { socket: u16, remote: SocketAddr },
    /// TCP to the source that listens there.
    Tunnel(SocketAddr),
    /// The source's end of a tunnel. Each connection has a new number.
    Visitor { number: u64, from: IpAddr },
    /// TCP to a third party, which passes datagrams on to `peer`.
    Relayed { relay: RelayAddress, peer: Key },
}

/// Where a relay listens, and whose it must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct RelayAddress {
    pub(crate) at: SocketAddr,
    /// Absent for an origin, which is believed about its own key.
    pub(crate) owner: Option<Key>,
}

/// What a sender cannot change at will, and so what it is charged under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Source {
    /// A [`subscriber`]'s address.
    Address(IpAddr),
    /// All who come through one relay count as one, since keys there cost nothing.
    Relay(SocketAddr),
}

impl Path {
    /// By UDP, from whichever of our addresses the system chooses.
    pub(crate) fn udp(remote: SocketAddr) -> Self {
        Self::Udp { remote, local: None }
    }

    /// The other end's address, if this is a path by UDP.
    pub(crate) fn udp_address(&self) -> Option<SocketAddr> {
        match *self {
            Self::Udp { remote, .. } | Self::Scanned { remote, .. } => {
                Some(SocketAddr::new(remote.ip().to_canonical(), remote.port()))
            }
            _ => None,
        }
    }

    pub(crate) fn is_tcp(&self) -> bool {
        self.udp_address().is_none()
    }

    /// Whether the two differ at most in which of our addresses they use.
    pub(crate) fn has_same_end(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Udp { .. }, Self::Udp { .. }) => self.udp_address() == other.udp_address(),
            _ => self == other,
        }
    }

    pub(crate) fn source(&self) -> Source {
        match *self {
            Self::Udp { remote, .. } | Self::Scanned { remote, .. } | Self::Tunnel(remote) => {
                Source::Address(subscriber(remote.ip()))
            }
            Self::Visitor { from, .. } => Source::Address(subscriber(from)),
            Self::Relayed { relay, .. } => Source::Relay(relay.at),
        }
    }
}

/// An address of all interfaces is reached, from this machine, at loopback.
pub(crate) fn reachable(address: SocketAddr) -> SocketAddr {
    let ip = match address.ip().to_canonical() {
        IpAddr::V4(ip) if ip.is_unspecified() => Ipv4Addr::LOCALHOST.into(),
        IpAddr::V6(ip) if ip.is_unspecified() => Ipv6Addr::LOCALHOST.into(),
        IpAddr::V6(_) => return address,
        ip => ip,
    };
    SocketAddr::new(ip, address.port())
}

/// Whether the address can be one host's on the internet.
pub(crate) fn is_public(address: IpAddr) -> bool {
    let ip = address.to_canonical();
    !(patchswarm_pacing::is_private(ip)
        || ip.is_loopback()
        || ip.is_unspecified()
        || ip.is_multicast())
}

/// The part of an address that one subscriber cannot change at will: with IPv6, the first 56 bits.
pub(crate) fn subscriber(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 72 << 72).into(),
        address => address,
    }
}
