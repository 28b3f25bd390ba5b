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

use crate::{fair::Holdings, locks::lock, path::subscriber};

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
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Group {
    unproven: bool,
    address: IpAddr,
}

#[derive(Default)]
struct Taken {
    /// Each group's seats, oldest first.
    seats: BTreeMap<(Group, u64), CancellationToken>,
    sizes: Holdings<Group>,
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
        taken.add(group, number, evicted.clone());
        Seat { seats: self.clone(), group, number, evicted, _descriptor: descriptor }
    }
}

impl Taken {
    fn evict(&mut self) -> Option<()> {
        let &(_, largest) = self.by_size.last()?;
        let (&(group, oldest), _) = self.seats.range((largest, 0)..).next()?;
        self.remove(group, oldest).map(|evicted| evicted.cancel())
    }

    fn add(&mut self, group: Group, number: u64, evicted: CancellationToken) {
        self.seats.insert((group, number), evicted);
        self.resize(group, |sizes| sizes.add(group, 1));
    }

    fn remove(&mut self, group: Group, number: u64) -> Option<CancellationToken> {
        self.seats
            .remove(&(group, number))
            .inspect(|_| self.resize(group, |sizes| sizes.remove(&group, 1)))
    }

    fn resize(&mut self, group: Group, change: impl FnOnce(&mut Holdings<Group>)) {
        self.by_size.remove(&(self.sizes.of(&group), group));
        change(&mut self.sizes);
        self.by_size.extend(Some((self.sizes.of(&group), group)).filter(|&(size, _)| size > 0));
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
        if let Some(evicted) = taken.remove(self.group, self.number) {
            self.group.unproven = false;
            taken.add(self.group, self.number, evicted);
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        lock(&self.seats.taken).remove(self.group, self.number);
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
