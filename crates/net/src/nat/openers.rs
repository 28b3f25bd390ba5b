//! Probes that open our own NAT, and expire before they reach the other end's.
//!
//! No probe may reach a NAT that [tracks strangers](super::tracking) until that has been opened from
//! inside, and one of two such ends must go first.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::join_all;
use tokio::time::timeout;

use super::{
    Nat,
    probing::Attempt,
    sending::send_within,
    signal::{Cookie, Request, Signal},
};
use crate::path::Path;

/// The bounds of an opener's hop limit. The least passes a home's router, and the most a carrier's NAT.
const HOPS_MIN: u8 = 2;
const HOPS_MAX: u8 = 6;
/// Each hop limit is tried twice, and each try gets this long.
const ANSWER_MAX: Duration = Duration::from_millis(500);

/// Half of the way to our home, which is past our NATs and short of most others.
pub(super) struct HopLimit(AtomicU8);

impl Default for HopLimit {
    fn default() -> Self {
        Self(AtomicU8::new(HOPS_MIN))
    }
}

impl HopLimit {
    pub(super) fn get(&self) -> u8 {
        self.0.load(Relaxed)
    }
}

/// Sets the hop limit from the distance to this server.
pub(super) async fn measure(nat: &Arc<Nat>, server: SocketAddr) {
    let suffices = async |hops: u8| {
        is_within(nat, server, (hops < HOPS_MAX).then_some(2 * hops)).await.then_some(hops)
    };
    let enough = join_all((HOPS_MIN..=HOPS_MAX).map(suffices)).await;
    enough.into_iter().flatten().min().inspect(|&it| nat.hop_limit.0.store(it, Relaxed));
}

/// Whether the server answers a request with this hop limit.
pub(super) async fn is_within(nat: &Arc<Nat>, server: SocketAddr, hops: Option<u8>) -> bool {
    let mut attempt = Attempt::new(nat.clone(), rand::random());
    let (token, cookie) = (attempt.nonce, Cookie::default());
    let look = Signal::Request { token, cookie, request: Request::Look };
    for _ in 0..2 {
        send_within(nat, &Path::udp(server), &look, hops);
        if timeout(ANSWER_MAX, attempt.hear()).await.is_ok() {
            return true;
        }
    }
    false
}
