//! Addresses from which culprits keep coming back under new keys.
//!
//! Each new key costs the whole swarm a proof, and a slow relay can be kept busy with nothing else.
//! So for a while we take no blocks from newcomers at such an address. They are still let in and
//! served, since honest players may share it, and promise 4 needs the link. This only slows an
//! attacker down to the rate at which it can find addresses. Tickets are the real limit.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use patchswarm_trust::PeerId;

use super::{Link, Mesh};
use crate::context::Context;
use crate::{LinkId, Role, Time};

/// Past this, the address that has been quiet for longest is forgiven.
const PLACES_MAX: usize = 1024;
/// Keys that we remember having let in from one address.
const NEWCOMERS_MAX: usize = 4;
/// The first wait is four key intervals, and doubles with each return this many times.
const DOUBLINGS_MAX: u32 = 3;
/// An address is forgiven after this many intervals without a conviction.
const MEMORY: u32 = 128;

#[derive(Default)]
pub(super) struct Returns(BTreeMap<Place, Record>);

/// What one attacker can be taken to have.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place(SocketAddr);

struct Record {
    /// The first conviction, and the last.
    since: Time,
    convicted_at: Time,
    /// Who has come from there since a conviction. Culprits that were there all along are a crowd
    /// behind one router, and have not come back.
    newcomers: VecDeque<PeerId>,
    returns: u32,
    until: Time,
}

impl Place {
    /// Ports cost nothing, and nor do the addresses of one IPv6 network. But every process on our
    /// own machine has the same address.
    pub(super) fn of(address: SocketAddr) -> Self {
        Self(match address.ip() {
            ip if ip.is_loopback() => address,
            IpAddr::V6(ip) => (Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64), 0).into(),
            ip => (ip, 0).into(),
        })
    }
}

impl Mesh {
    /// Whether we take no blocks on this link. An address that an older neighbour still uses is
    /// plainly shared, and may be the whole swarm's.
    pub(crate) fn is_muted(&self, cx: &Context, id: LinkId) -> bool {
        let place_of = |link: &Link| link.address.direct.map(Place::of);
        let link = self.links.get(&id).filter(|link| link.role != Some(Role::Origin));
        let Some(place) = link.and_then(place_of) else { return false };
        let Some(record) = self.returns.0.get(&place).filter(|it| cx.now < it.until) else {
            return false;
        };
        !self.admitted().any(|(_, it)| place_of(it) == Some(place) && it.opened_at < record.since)
    }
}

impl Returns {
    pub(super) fn let_in(&mut self, place: Place, peer: PeerId) {
        if let Some(record) = self.0.get_mut(&place).filter(|it| !it.newcomers.contains(&peer)) {
            record.newcomers.truncate(NEWCOMERS_MAX - 1);
            record.newcomers.push_front(peer);
        }
    }

    /// A culprit that we have met ourselves was at this place.
    pub(super) fn convicted(&mut self, cx: &Context, place: Place, culprit: PeerId) {
        self.0.retain(|_, record| cx.now - record.convicted_at < cx.interval * MEMORY);
        if self.0.len() >= PLACES_MAX
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, it)| it.convicted_at)
        {
            self.0.remove(&oldest);
        }
        let record = self.0.entry(place).or_insert_with(|| Record {
            since: cx.now,
            convicted_at: cx.now,
            newcomers: VecDeque::new(),
            returns: 0,
            until: cx.now,
        });
        record.convicted_at = cx.now;
        if record.newcomers.contains(&culprit) {
            record.until = cx.now + cx.interval * (4 << record.returns.min(DOUBLINGS_MAX));
            record.returns += 1;
        }
    }
}
