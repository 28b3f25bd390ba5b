//! How many probes an origin's permits may bring down on one address.
//!
//! An attacker behind a carrier's NAT shares its address with strangers, and truly answers from
//! it. Without a ration it could have every player in the swarm scan that address.

use std::{
    collections::HashMap,
    net::IpAddr,
    time::{Duration, Instant},
};

use patchswarm_pacing::Bucket;

use crate::nat::{ports::PORTS, probing::SCANNED_MAX};

/// The time that one probe uses up: a thousand a second, or half a megabit.
const PROBE_TIME: Duration = Duration::from_millis(1);
/// How much an address can save up. It is fifteen scans, which is more than one player needs.
const SCANS_SAVED: Duration = Duration::from_secs(16);
/// Cheaper requests may go this much further, so that scans never shut them out.
const SMALL_SAVED: Duration = Duration::from_secs(24);
/// Addresses in debt at once. Beyond this, new ones are refused until the next sweep.
const ADDRESSES_MAX: usize = 500_000;

#[derive(Clone, Copy)]
pub(super) enum Cost {
    /// A plain punch, or a signature check.
    Small,
    /// A symmetric NAT's ports are opened towards the address.
    Opened,
    /// The address is scanned.
    Scanned,
}

/// The addresses that are in debt.
#[derive(Default)]
pub(super) struct Rations(HashMap<IpAddr, Bucket<Instant>>);

impl Rations {
    pub(super) fn has_room(&self, now: Instant, address: IpAddr, cost: Cost) -> bool {
        self.after(now, address, cost).is_some()
    }

    pub(super) fn take(&mut self, now: Instant, address: IpAddr, cost: Cost) -> bool {
        self.after(now, address, cost).map(|bucket| self.0.insert(address, bucket)).is_some()
    }

    pub(super) fn sweep(&mut self, now: Instant) {
        self.0.retain(|_, bucket| !bucket.debt(now).is_zero());
    }

    /// The address's bucket once it has been charged, if it can be.
    fn after(&self, now: Instant, address: IpAddr, cost: Cost) -> Option<Bucket<Instant>> {
        let (probes, saved) = match cost {
            Cost::Small => (16, SMALL_SAVED),
            Cost::Opened => (PORTS, SCANS_SAVED),
            Cost::Scanned => (SCANNED_MAX, SCANS_SAVED),
        };
        let mut bucket = match self.0.get(&address) {
            Some(&bucket) => bucket,
            None if self.0.len() < ADDRESSES_MAX => Bucket::new(now),
            None => return None,
        };
        bucket.charge(now, PROBE_TIME * probes as u32);
        (bucket.debt(now) <= saved).then_some(bucket)
    }
}
