//! Proving an address that is forwarded to us, though what we send leaves from another.
//!
//! A seeder in a cluster is called at a fixed port, and calls out from random ones. Its sightings alone
//! would show a symmetric NAT. So it has its home knock where it may be called, and shows the cookie that comes.

use std::{
    net::{SocketAddr, SocketAddrV4},
    time::{Duration, Instant},
};

use super::{signal::Cookie, surroundings::default_source};
use crate::{Config, path::is_public};

/// Each sighting brings a knock, which may bring a registration and so another sighting.
const KNOCK_PAUSE_MIN: Duration = Duration::from_secs(1);
/// A proof outlives two lost knocks, at the rarest renewals.
const PROOF_LIFE: Duration = Duration::from_secs(65);

/// What one server's knocks have shown.
#[derive(Default)]
pub(super) struct Forwarded {
    knocked: Option<(SocketAddrV4, Instant)>,
    proved: Option<(SocketAddrV4, Cookie, Instant)>,
}

impl Forwarded {
    pub(super) fn claim(&self) -> Option<(SocketAddrV4, Cookie)> {
        let (address, cookie, at) = self.proved?;
        (at.elapsed() < PROOF_LIFE).then_some((address, cookie))
    }

    pub(super) fn may_knock(&mut self, to: SocketAddrV4, now: Instant) -> bool {
        let may_knock = self.knocked.is_none_or(|(_, at)| now - at >= KNOCK_PAUSE_MIN);
        if may_knock {
            self.knocked = Some((to, now));
        }
        may_knock
    }

    /// Returns whether the claim has changed.
    pub(super) fn on_knocked(&mut self, cookie: Cookie, now: Instant) -> bool {
        let before = self.claim();
        self.proved = self.knocked.map(|(address, _)| (address, cookie, now));
        self.claim() != before
    }
}

/// Where to have a server knock that has `seen` the socket which is `bound`.
pub(super) fn candidate(
    config: &Config,
    bound: SocketAddr,
    (seen, is_hidden): (SocketAddr, bool),
) -> Option<SocketAddrV4> {
    let guess = || match is_hidden {
        true => default_source(bound).filter(|it| is_public(it.ip())),
        // Where the ports agree, the knock would come in as an answer, and show nothing.
        false => (config.is_seeder() && config.listen.port() != 0 && seen.port() != bound.port())
            .then(|| SocketAddr::new(seen.ip(), bound.port())),
    };
    config.public_address.or_else(|| match guess()? {
        SocketAddr::V4(address) => Some(address),
        SocketAddr::V6(_) => None,
    })
}
