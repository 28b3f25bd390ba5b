//! Culprits that keep coming back under new keys.
//!
//! Each new key costs the whole swarm a proof, and a slow relay can be kept busy with nothing else.
//! So where most new keys are soon convicted, the next must wait before we take its blocks. It is
//! still let in and served, since it may be honest, and promise 4 needs the link. The wait is fixed
//! when we first meet the key, so others cannot lengthen it while we remember that key.
//!
//! An attacker can let its keys age beforehand. Tickets are the real limit.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use patchswarm_trust::PeerId;

use crate::context::Context;
use crate::{Role, Time};

/// Addresses, and keys, that we remember. Past this the oldest is forgotten.
const REMEMBERED_MAX: usize = 1024;

/// A key that is convicted within this many intervals of being heard has come only to inject.
const SHORT_LIFE: u32 = 4;

/// What such a key adds to its place's debt. Every new key takes off one, so a debt grows only
/// while over a quarter are culprits, and an address that a crowd shares stays clear.
const CULPRIT_COST: i32 = 4;

/// The wait in intervals, for each debt from the first culprit's up.
const WAITS: [u32; 4] = [4, 8, 16, 32];

/// Among strangers from all over, a few culprits in a row are chance.
const STRANGERS_CREDIT: i32 = 3 * CULPRIT_COST;

/// A place is forgiven after this many intervals without a conviction.
const MEMORY: u32 = 128;

#[derive(Default)]
pub(super) struct Returns {
    places: BTreeMap<Place, Record>,
    met: BTreeMap<PeerId, Met>,
    /// The keys in `met`, oldest first.
    order: VecDeque<PeerId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    /// What one attacker can be taken to have.
    Address(SocketAddr),
    /// Every address that has had no culprit yet, and callers through a relay, who show none.
    Strangers,
}

struct Record {
    convicted_at: Time,
    debt: i32,
}

struct Met {
    address: Option<Place>,
    /// The place that answers for it. Keys that came before its first culprit have not come back.
    surety: Option<Place>,
    heard_from: Time,
}

impl Place {
    /// Ports cost nothing, and nor do the addresses of one IPv6 network. But every process on our
    /// own machine has the same address.
    fn of(address: SocketAddr) -> Self {
        Self::Address(match address.ip() {
            ip if ip.is_loopback() => address,
            IpAddr::V6(ip) => (Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64), 0).into(),
            ip => (ip, 0).into(),
        })
    }

    fn least_debt(self) -> i32 {
        if self == Self::Strangers { -STRANGERS_CREDIT } else { 0 }
    }
}

impl Returns {
    /// Says from when we take this key's blocks.
    pub(super) fn let_in(&mut self, cx: &Context, peer: PeerId, at: Option<SocketAddr>) -> Time {
        if let Some(met) = self.met.get(&peer) {
            return met.heard_from;
        }
        let address = at.map(Place::of);
        let is_on_record = |place: &Place| {
            self.places.get(place).is_some_and(|it| cx.now - it.convicted_at < cx.interval * MEMORY)
        };
        // Everyone calls an origin first, so a crowd of culprits may well come there in a row.
        let strangers = (cx.role != Role::Origin).then_some(Place::Strangers);
        let surety = address.into_iter().chain(strangers).find(is_on_record);
        let mut heard_from = cx.now;
        if let Some(place) = surety
            && let Some(Record { debt, .. }) = self.places.get_mut(&place)
        {
            if *debt > 0 {
                heard_from = cx.now + cx.interval * WAITS[((*debt - 1) / CULPRIT_COST) as usize];
            }
            *debt = (*debt - 1).max(place.least_debt());
        }
        if self.order.len() == REMEMBERED_MAX {
            self.order.pop_front().into_iter().for_each(|oldest| _ = self.met.remove(&oldest));
        }
        self.order.push_back(peer);
        self.met.insert(peer, Met { address, surety, heard_from });
        heard_from
    }

    /// Only a culprit that we have met ourselves counts: anyone could name an honest address.
    pub(super) fn convicted(&mut self, cx: &Context, culprit: &PeerId) {
        let Some(met) = self.met.get_mut(culprit) else { return };
        let (address, surety) = (met.address.take(), met.surety.take());
        let is_short_lived = cx.now - met.heard_from < cx.interval * SHORT_LIFE;
        self.places.retain(|_, record| cx.now - record.convicted_at < cx.interval * MEMORY);
        for place in address.into_iter().chain([Place::Strangers]) {
            let record = self.record(cx, place);
            if surety == Some(place) && is_short_lived {
                record.debt = (record.debt + CULPRIT_COST).min(CULPRIT_COST * WAITS.len() as i32);
            }
        }
    }

    fn record(&mut self, cx: &Context, place: Place) -> &mut Record {
        if self.places.len() >= REMEMBERED_MAX
            && !self.places.contains_key(&place)
            && let Some((&oldest, _)) = self.places.iter().min_by_key(|(_, it)| it.convicted_at)
        {
            self.places.remove(&oldest);
        }
        let new = Record { convicted_at: cx.now, debt: place.least_debt() };
        let record = self.places.entry(place).or_insert(new);
        record.convicted_at = cx.now;
        record
    }
}
