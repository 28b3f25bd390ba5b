//! Limits on addresses that we have only been told of, so that nobody can aim us at a third party.
//!
//! A dial that nobody answers sends thousands of bytes, and naming an address takes forty. So for
//! each network that a neighbour names, our unanswered dials may cost at most three times what that
//! neighbour has sent us. QUIC has the same limit for addresses that are not yet validated.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use patchswarm_pacing::FlatMap;
use patchswarm_trust::PeerId;

use crate::wire::Contact;

/// The bytes that a dial sends before it gives up.
pub(super) const DIAL_BYTES: u64 = 9000;

/// What a neighbour's handshake, hello and first status cost it. That pays for one dial.
const GREETING_BYTES: u64 = DIAL_BYTES / AMPLIFICATION_MAX;

/// Bytes of unanswered dials to one network, for each byte from the neighbour that named it (RFC 9000, section 8).
const AMPLIFICATION_MAX: u64 = 3;

/// An introducer with unanswered dials to so many networks starts again from nothing.
const NETWORKS_MAX: usize = 256;

/// What each neighbour that has introduced anyone has sent us, and what its word has cost.
#[derive(Default)]
pub(super) struct Introducers(FlatMap<PeerId, Introducer>);

#[derive(Default)]
struct Introducer {
    received_bytes: u64,
    unanswered: FlatMap<SocketAddr, u64>,
}

impl Introducers {
    /// It has made the first introduction on a new link.
    pub(super) fn greeted(&mut self, peer: PeerId) {
        self.0.entry(peer).or_default().received_bytes += GREETING_BYTES;
    }

    pub(super) fn received(&mut self, peer: &PeerId, bytes: impl FnOnce() -> usize) {
        if let Some(introducer) = self.0.get_mut(peer) {
            introducer.received_bytes += bytes() as u64;
        }
    }

    pub(super) fn may_dial(&self, introducer: &PeerId, address: SocketAddr) -> bool {
        self.0.get(introducer).is_some_and(|it| {
            let dials = it.unanswered.get(&network(address)).map_or(1, |dials| dials + 1);
            dials * DIAL_BYTES <= it.received_bytes * AMPLIFICATION_MAX
        })
    }

    /// A dial counts as unanswered from the moment that it is made.
    pub(super) fn dialled(&mut self, introducer: &PeerId, address: SocketAddr) {
        let Some(introducer) = self.0.get_mut(introducer) else { return };
        if introducer.unanswered.len() >= NETWORKS_MAX {
            *introducer = Introducer::default();
        }
        *introducer.unanswered.entry(network(address)).or_default() += 1;
    }

    /// Charges for a dial in advance, and says whether the introducer could pay.
    pub(super) fn charge(&mut self, introducer: &PeerId, address: SocketAddr) -> bool {
        let can_pay = self.may_dial(introducer, address);
        if can_pay {
            self.dialled(introducer, address);
        }
        can_pay
    }

    pub(super) fn answered(&mut self, introducer: &PeerId, address: SocketAddr) {
        let dials =
            self.0.get_mut(introducer).and_then(|it| it.unanswered.get_mut(&network(address)));
        dials.into_iter().for_each(|dials| *dials = dials.saturating_sub(1));
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn retain(&mut self, is_needed: impl Fn(&PeerId) -> bool) {
        self.0.retain(|peer, _| is_needed(peer));
    }
}

/// How far away an address can be. A peer may name only addresses that reach as far as its own, so
/// that nobody on the internet can make us knock on doors in our own home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
    /// Not one host's address.
    Invalid,
    Machine,
    Private,
    Public,
}

impl Scope {
    /// Whether a neighbour of this scope may have us dial that contact directly.
    pub(super) fn covers(self, contact: &Contact) -> bool {
        contact.address.direct.is_some_and(|it| Self::of(it) >= self)
    }

    pub(super) fn of(address: SocketAddr) -> Self {
        // The old class E, with its broadcast address.
        let is_reserved = |ip: Ipv4Addr| matches!(ip.octets()[0], 0 | 240..);
        match address.ip().to_canonical() {
            ip if address.port() == 0 || ip.is_unspecified() || ip.is_multicast() => Self::Invalid,
            ip if ip.is_loopback() => Self::Machine,
            IpAddr::V4(ip) if is_reserved(ip) => Self::Invalid,
            ip if patchswarm_pacing::is_private(ip) => Self::Private,
            _ => Self::Public,
        }
    }
}

/// What one third party is taken to own: a /24 or a /48 of the internet, one private address, or
/// one port of our own machine.
fn network(address: SocketAddr) -> SocketAddr {
    match (Scope::of(address), address.ip().to_canonical()) {
        (Scope::Public, IpAddr::V4(ip)) => (Ipv4Addr::from_bits(ip.to_bits() >> 8 << 8), 0).into(),
        (Scope::Public, IpAddr::V6(ip)) => {
            (Ipv6Addr::from_bits(ip.to_bits() >> 80 << 80), 0).into()
        }
        (Scope::Machine, ip) => (ip, address.port()).into(),
        (_, ip) => (ip, 0).into(),
    }
}
