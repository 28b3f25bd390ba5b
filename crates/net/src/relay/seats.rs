//! Shares the relay's descriptors among the addresses that call it.
//!
//! Keys cost nothing, so a stranger can hold any number of connections. When every seat is taken,
//! the address with the most connections loses its oldest. A crowd from a few addresses therefore
//! displaces only itself, and a newcomer always gets in.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::{Arc, Mutex},
};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use crate::{locks::lock, path::subscriber};

pub(super) struct Seats {
    free: Arc<Semaphore>,
    taken: Mutex<Taken>,
}

/// The right to one descriptor, until this is dropped.
pub(super) struct Seat {
    seats: Arc<Seats>,
    group: Group,
    number: u64,
    evicted: CancellationToken,
    _descriptor: OwnedSemaphorePermit,
}

/// Of two equally large groups, the one that has sent no frame gives way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Group {
    unproven: bool,
    address: IpAddr,
}

#[derive(Default)]
struct Taken {
    /// Each group's seats, oldest first.
    groups: BTreeMap<Group, BTreeMap<u64, CancellationToken>>,
    by_size: BTreeSet<(usize, Group)>,
    count: u64,
}

impl Seats {
    pub(super) fn new(count: usize) -> Arc<Self> {
        Arc::new(Self { free: Arc::new(Semaphore::new(count)), taken: Mutex::default() })
    }

    /// If another connection must go, this waits until its descriptor is closed.
    pub(super) async fn take(self: &Arc<Self>, caller: IpAddr) -> Seat {
        if self.free.available_permits() == 0 {
            lock(&self.taken).evict();
        }
        let descriptor = self.free.clone().acquire_owned().await.expect("it is never closed");
        let group = Group { unproven: true, address: subscriber(caller) };
        let (mut taken, evicted) = (lock(&self.taken), CancellationToken::new());
        taken.count += 1;
        let number = taken.count;
        taken.change(group, |seats| seats.insert(number, evicted.clone()));
        Seat { seats: self.clone(), group, number, evicted, _descriptor: descriptor }
    }
}

impl Taken {
    fn evict(&mut self) {
        if let Some(&(_, largest)) = self.by_size.last()
            && let Some((_, evicted)) = self.change(largest, BTreeMap::pop_first)
        {
            evicted.cancel();
        }
    }

    fn change<T>(
        &mut self,
        group: Group,
        change: impl FnOnce(&mut BTreeMap<u64, CancellationToken>) -> T,
    ) -> T {
        let mut seats = self.groups.remove(&group).unwrap_or_default();
        self.by_size.remove(&(seats.len(), group));
        let outcome = change(&mut seats);
        if !seats.is_empty() {
            self.by_size.insert((seats.len(), group));
            self.groups.insert(group, seats);
        }
        outcome
    }
}

impl Seat {
    /// Cancelled when the connection must close.
    pub(super) fn evicted(&self) -> CancellationToken {
        self.evicted.clone()
    }

    /// The caller has sent a frame.
    pub(super) fn prove(&mut self) {
        if !self.group.unproven {
            return;
        }
        let mut taken = lock(&self.seats.taken);
        if let Some(evicted) = taken.change(self.group, |seats| seats.remove(&self.number)) {
            self.group.unproven = false;
            taken.change(self.group, |seats| seats.insert(self.number, evicted));
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        lock(&self.seats.taken).change(self.group, |seats| seats.remove(&self.number));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Holds a seat until it is evicted, as a connection does.
    async fn sit(seats: &Arc<Seats>, caller: &str, proves: bool) -> CancellationToken {
        let mut seat = seats.take(caller.parse().unwrap()).await;
        if proves {
            seat.prove();
        }
        let evicted = seat.evicted();
        tokio::spawn(async move { seat.evicted().cancelled().await });
        evicted
    }

    #[tokio::test]
    async fn a_crowd_from_one_subscriber_displaces_only_itself() {
        let seats = Seats::new(8);
        let client = sit(&seats, "192.0.2.1", true).await;
        let caller = sit(&seats, "192.0.2.2", false).await;
        let mut crowd = Vec::new();
        for number in 0..100 {
            crowd.push(sit(&seats, &format!("2001:db8::{number}"), number % 2 == 0).await);
        }
        assert!(!client.is_cancelled() && !caller.is_cancelled());
        assert_eq!(crowd.iter().filter(|seat| !seat.is_cancelled()).count(), 6);
    }

    #[tokio::test]
    async fn idle_callers_from_many_addresses_displace_no_client() {
        let seats = Seats::new(8);
        let client = sit(&seats, "192.0.2.200", true).await;
        for number in 0..100 {
            sit(&seats, &format!("192.0.2.{number}"), false).await;
        }
        assert!(!client.is_cancelled());
    }
}
