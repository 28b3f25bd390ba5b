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

use crate::{nat::probing::SCANNED_MAX, socket::PORTS};

/// The time that one probe uses up: a thousand a second, or half a megabit.
const PROBE_TIME: Duration = Duration::from_millis(1);
/// How much an address can save up. It is fifteen scans, which is more than one player needs.
const SCANS_SAVED: Duration = Duration::from_secs(16);
/// Cheaper requests may go this much further, so that scans never shut them out.
const SMALL_SAVED: Duration = Duration::from_secs(24);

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
pub(super) struct Rations {
    debts: HashMap<IpAddr, Bucket<Instant>>,
    /// Beyond so many, new ones are refused until the next sweep.
    most: usize,
}

impl Rations {
    pub(super) fn new(most: usize) -> Self {
        Self { debts: HashMap::new(), most }
    }

    pub(super) fn has_room(&self, now: Instant, address: IpAddr, cost: Cost) -> bool {
        self.after(now, address, cost).is_some()
    }

    pub(super) fn take(&mut self, now: Instant, address: IpAddr, cost: Cost) -> bool {
        self.after(now, address, cost).map(|bucket| self.debts.insert(address, bucket)).is_some()
    }

    pub(super) fn sweep(&mut self, now: Instant) {
        self.debts.retain(|_, bucket| !bucket.debt(now).is_zero());
    }

    /// The address's bucket once it has been charged, if it can be.
    fn after(&self, now: Instant, address: IpAddr, cost: Cost) -> Option<Bucket<Instant>> {
        let (probes, saved) = match cost {
            Cost::Small => (16, SMALL_SAVED),
            Cost::Opened => (PORTS, SCANS_SAVED),
            Cost::Scanned => (SCANNED_MAX, SCANS_SAVED),
        };
        let mut bucket = match self.debts.get(&address) {
            Some(&bucket) => bucket,
            None if self.debts.len() < self.most => Bucket::new(now),
            None => return None,
        };
        bucket.charge(now, PROBE_TIME * probes as u32);
        (bucket.debt(now) <= saved).then_some(bucket)
    }
}
