//! The small datagrams by which peers find a path to each other. They share the links' port.
//!
//! Where these comments say origin, a seeder may stand in for one.
//!
//! They are not encrypted. An origin believes a sender's address only with a [`Cookie`], and a peer
//! believes an origin only if it repeats the peer's [`Token`], so that neither can be fooled by a
//! forged source address. Who is at the end of a path is decided by the link's handshake alone.

use std::net::{IpAddr, SocketAddr, SocketAddrV4, SocketAddrV6};

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

pub(super) use crate::{cookies::Cookie, path::Key};

/// The first byte. RFC 9443 gives it to no other protocol.
const MARK: u8 = 0x0b;

/// A signal that an origin answers is padded to this, which is more than the answer to a stranger.
const REQUEST_LEN_MIN: usize = 48;

/// A request in a tunnel is padded to this. It has no headers of its own to pay for the probes that a reply draws.
const TUNNELLED_LEN_MIN: usize = 76;

/// An offer is padded to this. The probes that it draws are then under three times its size.
const OFFER_LEN_MIN: usize = 96;

/// No signal is longer.
pub(super) const LEN_MAX: usize = 256;

/// A peer's secret with one origin.
pub(super) type Token = [u8; 8];
/// Names one attempt to find a path.
pub(super) type Nonce = [u8; 8];
/// An Ed25519 signature's two halves.
pub(super) type Signature = [[u8; 32]; 2];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Signal {
    /// Peer to origin. It is answered with a [`Signal::Sighting`] unless the cookie is right.
    Request { token: Token, cookie: Cookie, request: Request },
    /// Origin to peer: where its datagrams come from, and, if it is registered, in how many
    /// seconds it should register again. One by IPv4 also says where the origin listens by IPv6.
    Sighting {
        token: Token,
        cookie: Cookie,
        seen: SocketAddr,
        renew_s: Option<u8>,
        ipv6: Option<SocketAddrV6>,
    },
    /// Origin to callee, which answers with [`Request::Reply`].
    Offer { token: Token, permit: Permit },
    /// Origin to caller, once the callee has replied. A permit for [`Way::Busy`] is a refusal.
    Permit { token: Token, permit: Permit },
    /// Peer to peer. Only the peer whose key starts with `to` answers.
    Probe { nonce: Nonce, to: [u8; 8] },
    /// Peer to peer, back along a probe's path.
    Echo { nonce: Nonce },
    /// Seeder to peer: grants a [`Request::Scan`].
    Leave { token: Token, nonce: Nonce },
    /// Origin to where a [`Request::Knock`] says, with the cookie for that address.
    Knocked { token: Token, cookie: Cookie },
    /// Origin to a peer in a tunnel: no UDP reaches it, so it takes requests this way.
    Invitation,
    /// Such a request, with the `port` that the peer has for UDP. Its answer comes by the tunnel too.
    Tunnelled { port: u16, token: Token, cookie: Cookie, request: Request },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Request {
    /// Asks only for a sighting.
    Look,
    /// Asks that calls for this key be put through to the sender. A seeder permits scans only if it
    /// `is_home` to the callee.
    Register { key: Key, reach: Reach, signature: Signature, is_home: bool },
    /// Asks to meet `callee`.
    Call { nonce: Nonce, caller: Key, callee: Key, reach: Reach, terms: Terms },
    /// Takes an offer or declines it. `spare` is as in [`Terms`].
    Reply { nonce: Nonce, accepted: bool, spare: Option<u16> },
    /// Asks for leave to scan an address, behind which is a NAT of this kind.
    Scan { nonce: Nonce, address: IpAddr, kind: Kind },
    /// Asks for a datagram to another address, which may lead to the sender too.
    Knock { to: SocketAddrV4 },
    /// Says that the sighting shows a balancer's address, and not the sender's.
    Hidden,
}

/// How a caller is ready to meet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Terms {
    /// The first way that applies from this one on is taken.
    pub(super) least: Way,
    /// Whether its budget has room.
    pub(super) may_scan: bool,
    /// A link that is up cannot move to a relay.
    pub(super) may_relay: bool,
    /// The port that it will meet from, if its NAT [tracks](super::tracking) strangers.
    pub(super) spare: Option<u16>,
}

/// An origin's leave to probe one address, once. Both ends of a call get one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Permit {
    pub(super) nonce: Nonce,
    pub(super) way: Way,
    /// The other end.
    pub(super) peer: Key,
    /// Where the origin saw its datagrams come from, but with its spare port if it has named one.
    pub(super) seen: SocketAddr,
    pub(super) reach: Reach,
    /// It has named one, which no probe may reach before it has sent from there.
    pub(super) tracks: bool,
    /// The origin has no IPv6, and has only the other end's word for that address.
    pub(super) is_ipv6_unproved: bool,
}

/// How two peers try to meet, cheapest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Way {
    /// Each probes the few addresses that the other is known by.
    Punch,
    /// One opens many ports on its symmetric NAT, and the other looks for one of them.
    Scan,
    /// Both connect to the origin's relay.
    Relay,
    /// A scan is needed, and a budget or a ration has no room for one now.
    Busy,
}

/// A peer's own account of how it can be reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Reach {
    pub(super) kind: Kind,
    /// An outside port that its router forwards to it.
    pub(super) mapped: Option<u16>,
    /// Its address on its own network, for those behind the same router.
    pub(super) local: Option<SocketAddrV4>,
    pub(super) ipv6: Option<Ipv6Claim>,
    /// An address that is [forwarded](super::forwarded) to it, with a cookie as in [`Ipv6Claim`].
    pub(super) public: Option<(SocketAddrV4, Cookie)>,
    /// This origin sees a balancer's address in place of the peer's.
    pub(super) is_hidden: bool,
}

/// A peer's IPv6 address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Ipv6Claim {
    pub(super) address: SocketAddrV6,
    /// In a request, the one that this origin has sent to that address, if any. Elsewhere, zeros.
    pub(super) cookie: Cookie,
}

/// What a peer signs to register.
#[derive(Clone, Copy, Serialize)]
pub(super) struct Registration {
    /// The key of the seeder or player that is asked, or none for an origin. A hostile one could
    /// otherwise hand out another server's cookie as its own, and show the signature there.
    pub(super) server: Option<Key>,
    pub(super) token: Token,
    /// Ties the signature to the sender's address.
    pub(super) cookie: Cookie,
    pub(super) reach: Reach,
    pub(super) is_home: bool,
}

/// What lies between a peer and the internet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    /// Nothing.
    #[default]
    Public,
    /// A NAT that keeps one outside port for all destinations.
    Cone,
    /// A NAT that takes a new outside port for each destination.
    Symmetric,
}

impl Way {
    /// The first way from `least` on that can join two peers, each given with its outside address.
    pub(super) fn between(ends: [(IpAddr, Reach); 2], least: Self) -> Self {
        let [(first_at, first), (second_at, second)] = ends;
        let symmetric = [first, second].iter().filter(|it| it.kind == Kind::Symmetric).count();
        let is_seen = !first.is_hidden && !second.is_hidden;
        let can_punch = symmetric == 0
            || first.takes_calls()
            || second.takes_calls()
            || (is_seen && first_at == second_at)
            || (first.ipv6.is_some() && second.ipv6.is_some());
        match least {
            Self::Punch if can_punch => Self::Punch,
            Self::Punch | Self::Scan if is_seen && symmetric == 1 && first_at != second_at => {
                Self::Scan
            }
            _ => Self::Relay,
        }
    }
}

impl Reach {
    pub(super) fn takes_calls(&self) -> bool {
        self.kind == Kind::Public || self.mapped.is_some() || self.public.is_some()
    }
}

impl Permit {
    /// What is left of it on a seeder's word: no scan, and no address but the one.
    pub(super) fn distrusted(self) -> Self {
        let way = if self.way == Way::Scan { Way::Busy } else { self.way };
        Self {
            way,
            reach: Reach {
                kind: self.reach.kind,
                is_hidden: self.reach.is_hidden,
                ..Reach::default()
            },
            ..self
        }
    }
}

impl From<SocketAddrV6> for Ipv6Claim {
    fn from(address: SocketAddrV6) -> Self {
        Self { address, cookie: Cookie::default() }
    }
}

impl Registration {
    pub(super) fn sign(&self, secret: &SigningKey) -> Request {
        let signature = secret.sign(&self.message());
        Request::Register {
            key: secret.verifying_key().to_bytes(),
            reach: self.reach,
            signature: [*signature.r_bytes(), *signature.s_bytes()],
            is_home: self.is_home,
        }
    }

    pub(super) fn is_signed(&self, key: &Key, signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_components(signature[0], signature[1]);
        VerifyingKey::from_bytes(key)
            .is_ok_and(|key| key.verify_strict(&self.message(), &signature).is_ok())
    }

    fn message(&self) -> Vec<u8> {
        let label = b"patchswarm registration\0".to_vec();
        postcard::to_extend(self, label).expect("a vector has room")
    }
}

impl Signal {
    pub(super) fn probe(nonce: Nonce, to: &Key) -> Self {
        Self::Probe { nonce, to: *to.first_chunk().expect("a key is longer") }
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, vec![MARK]).expect("a vector has room");
        bytes.resize(bytes.len().max(self.len_min()), 0);
        bytes
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let body = bytes.strip_prefix(&[MARK]).filter(|_| bytes.len() <= LEN_MAX)?;
        postcard::from_bytes(body).ok().filter(|signal: &Self| bytes.len() >= signal.len_min())
    }

    fn len_min(&self) -> usize {
        match self {
            Self::Request { .. } => REQUEST_LEN_MIN,
            Self::Tunnelled { .. } => TUNNELLED_LEN_MIN,
            Self::Offer { .. } => OFFER_LEN_MIN,
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_answer_to_a_stranger_is_longer_than_its_question() {
        let (token, cookie, ipv6) = ([255; 8], [255; 8], "[2001:db8::1]:65535".parse().unwrap());
        let look = Signal::Request { token, cookie, request: Request::Look }.encode();
        for (seen, ipv6) in
            [(SocketAddr::V6(ipv6), None), (([192, 0, 2, 1], 65535).into(), Some(ipv6))]
        {
            let sighting = Signal::Sighting { token, cookie, seen, renew_s: Some(255), ipv6 };
            assert!(sighting.encode().len() <= look.len());
        }
        assert!(Signal::decode(&look).is_some());
        assert_eq!(Signal::decode(&look[..look.len() - 1]), None);

        let echo = Signal::Echo { nonce: token };
        assert!(echo.encode().len() <= Signal::probe(token, &[0; 32]).encode().len());
    }

    /// Each draws three probes to an address that nobody has proved.
    #[test]
    fn a_reply_in_a_tunnel_costs_its_sender_more_than_one_probe_by_ipv6() {
        let (token, cookie, nonce) = Default::default();
        let request = Request::Reply { nonce, accepted: true, spare: None };
        let reply = Signal::Tunnelled { port: 1, token, cookie, request }.encode();
        let with_headers = 40 + 8 + Signal::probe(nonce, &[0; 32]).encode().len();
        assert!(Signal::decode(&reply).is_some());
        assert_eq!(reply.get(..with_headers).map(Signal::decode), Some(None));
    }
}
