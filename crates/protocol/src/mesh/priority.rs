//! Which callers a source prefers.

use std::net::IpAddr;

use patchswarm_trust::{PeerId, Ticket};

use crate::lots::{self, first_word};

/// A ticket's claim to a place at one source. The lowest is the best.
///
/// It follows from the ticket's signature, which its holder can neither choose nor foresee. Origins
/// introduce each player to the seeders at which it ranks best, so attackers who call all the
/// seeders outrank the honest players at each with only their share of the tickets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Priority(u64);

impl Priority {
    /// That of a ticket which its holder signed.
    pub(super) const LAST: Self = Self(u64::MAX);

    /// An origin works this out for thousands of seeders at each call, so it is only SplitMix64.
    pub(super) fn of(ticket: &Ticket, source: &PeerId) -> Self {
        Self::mix(first_word(&ticket.signature.0), source)
    }

    /// The same for all who share an IPv4 address, or an IPv6 network.
    pub(super) fn of_address(address: IpAddr, source: &PeerId) -> Self {
        match address.to_canonical() {
            IpAddr::V4(ip) => Self::mix(ip.to_bits().into(), source),
            IpAddr::V6(ip) => Self::mix((ip.to_bits() >> 64) as u64, source),
        }
    }

    fn mix(word: u64, source: &PeerId) -> Self {
        Self(lots::mix(word ^ first_word(&source.0)))
    }

    /// The part of all tickets that have a better one.
    pub(super) fn rank(self) -> f64 {
        self.0 as f64 / u64::MAX as f64
    }
}
