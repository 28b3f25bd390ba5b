//! How many probes an origin's permits may bring down on one address.
//!
//! An attacker behind a carrier's NAT shares its address with strangers, and truly answers from
//! it. Without a ration it could have every player in the swarm scan that address.

use std::{
    net::IpAddr,
    time::{Duration, Instant},
};

use crate::{fair::Debts, nat::probing::SCANNED_MAX, socket::PORTS};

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

pub(super) struct Rations(Debts<IpAddr>);

impl Rations {
    /// For so many addresses.
    pub(super) fn new(most: usize) -> Self {
        Self(Debts::new(most))
    }

    pub(super) fn has_room(&mut self, now: Instant, address: IpAddr, cost: Cost) -> bool {
        let (time, saved) = cost.time_and_saved();
        self.0.of(address, now).debt(now) + time <= saved
    }

    pub(super) fn take(&mut self, now: Instant, address: IpAddr, cost: Cost) -> bool {
        self.take_of_a_part(now, address, cost, 1)
    }

    /// For one of so many that share a ration. However small its part, it can save up for one scan.
    pub(super) fn take_of_a_part(
        &mut self,
        now: Instant,
        address: IpAddr,
        cost: Cost,
        parts: usize,
    ) -> bool {
        let (time, saved) = cost.time_and_saved();
        let time = time * parts as u32;
        self.0.of(address, now).spend(now, time, saved.saturating_sub(time))
    }
}

impl Cost {
    fn time_and_saved(self) -> (Duration, Duration) {
        let (probes, saved) = match self {
            Self::Small => (16, SMALL_SAVED),
            Self::Opened => (PORTS, SCANS_SAVED),
            Self::Scanned => (SCANNED_MAX, SCANS_SAVED),
        };
        (PROBE_TIME * probes as u32, saved)
    }
}
