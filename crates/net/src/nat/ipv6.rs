//! Proving our IPv6 address to a home that we speak to by IPv4.
//!
//! Others probe the addresses that a permit names, so a home passes on only those that have answered it.
//! Its sighting says where it listens by IPv6. We ask there for another, and show that one's cookie.
//! A home with no IPv6 takes our word, for permits that allow very few probes.

use std::{
    net::SocketAddrV6,
    time::{Duration, Instant},
};

use super::signal::Ipv6Claim;

/// A listed home may be hostile, and name a stranger's address as its own.
const LOOK_PAUSE_MIN: Duration = Duration::from_secs(1);
/// How long a call waits for the proof: a round trip by satellite.
const ANSWER_MAX: Duration = Duration::from_millis(800);

/// What one home has seen of us by IPv6.
#[derive(Default)]
pub(super) struct Ipv6Proof {
    claim: Option<Ipv6Claim>,
    looked_at: Option<Instant>,
    is_awaited: bool,
    /// Our address, while the home names none of its own.
    unproved: Option<Ipv6Claim>,
}

impl Ipv6Proof {
    pub(super) fn claim(&self) -> Option<Ipv6Claim> {
        self.unproved.or(self.claim)
    }

    pub(super) fn has_worked(&self) -> bool {
        self.claim.is_some()
    }

    pub(super) fn set_unproved(&mut self, own: Option<SocketAddrV6>) {
        self.unproved = own.map(Into::into);
    }

    /// Whether we may ask for a sighting now. If so, that is then awaited.
    pub(super) fn may_look(&mut self, now: Instant) -> bool {
        let may_look = self.looked_at.is_none_or(|at| now - at >= LOOK_PAUSE_MIN);
        if may_look {
            (self.looked_at, self.is_awaited) = (Some(now), true);
        }
        may_look
    }

    /// Takes a sighting. Returns whether it was awaited.
    pub(super) fn take(&mut self, claim: Ipv6Claim) -> bool {
        self.claim = Some(claim);
        std::mem::take(&mut self.is_awaited)
    }

    pub(super) fn awaited_until(&self) -> Option<Instant> {
        self.looked_at.filter(|_| self.is_awaited).map(|at| at + ANSWER_MAX)
    }
}
