//! Whether an origin whose name has both is spoken to over IPv4 or IPv6.
//!
//! A peer is known by the address that an origin sees, and most others can call only IPv4. So silence
//! alone moves nobody to IPv6, or an origin's restart would: it must answer there, and then not by IPv4.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tokio::task::JoinSet;

use super::surroundings::{spare_addresses, usable_addresses};
use crate::relay::knock;

/// From one trial to the next, while the origin is silent or is spoken to over IPv6.
const TRIAL_PAUSE: Duration = Duration::from_secs(30);
/// The addresses of each family that a trial calls.
const CALLS_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Family {
    is_ipv4_dead: Arc<AtomicBool>,
    tried_at: Option<Instant>,
}

impl Family {
    /// Those of the addresses `found` that a peer which listens at `local` is to use.
    pub(super) fn choose(&self, found: Vec<SocketAddr>, local: SocketAddr) -> Vec<SocketAddr> {
        let spare = self.is_ipv4_dead.load(Relaxed).then(|| spare_addresses(&found, local));
        spare.filter(|it| !it.is_empty()).unwrap_or_else(|| usable_addresses(found, local))
    }

    /// Begins a trial of both, if one is due.
    pub(super) fn review(&mut self, found: &[SocketAddr], local: SocketAddr, has_answered: bool) {
        if (has_answered && !self.is_ipv4_dead.load(Relaxed))
            || self.tried_at.is_some_and(|at| at.elapsed() < TRIAL_PAUSE)
        {
            return;
        }
        let (ipv4, ipv6) = (usable_addresses(found.to_vec(), local), spare_addresses(found, local));
        if ipv6.is_empty() {
            return;
        }
        self.tried_at = Some(Instant::now());
        let is_ipv4_dead = self.is_ipv4_dead.clone();
        tokio::spawn(async move {
            // IPv4 goes last, so that an origin which comes back meanwhile is found there.
            // If neither answers, IPv4 may still pass UDP.
            let is_dead =
                any_answers(&ipv6).await && !any_answers(&ipv4).await && !any_answers(&ipv4).await;
            is_ipv4_dead.store(is_dead, Relaxed);
        });
    }
}

async fn any_answers(addresses: &[SocketAddr]) -> bool {
    let mut calls: JoinSet<_> = addresses.iter().take(CALLS_MAX).copied().map(knock).collect();
    while let Some(answer) = calls.join_next().await {
        if matches!(answer, Ok(Some(_))) {
            return true;
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nothing listens at port 1.
    #[tokio::test]
    async fn a_peer_goes_back_to_ipv4_once_neither_answers() {
        let found = ["127.0.0.1:1", "[::1]:1"].map(|it| it.parse().unwrap());
        let (mut family, local) = (Family::default(), ([0; 4], 0).into());
        family.is_ipv4_dead.store(true, Relaxed);
        family.review(&found, local, false);
        // The trial holds the other reference.
        while Arc::strong_count(&family.is_ipv4_dead) > 1 {
            tokio::task::yield_now().await;
        }
        assert_eq!(family.choose(found.to_vec(), local), found[..1]);
    }
}
