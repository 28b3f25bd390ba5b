//! When to dial a source by TCP alone, although some UDP gets through.
//!
//! A firewall may pass signals and drop handshakes, or the other way round, and a tunnel may drop long
//! packets. So we judge UDP by its results. A failure counts only if the peer answers by TCP just
//! after it, and counts little if the peer is busy. Otherwise a restart or a crowd would move
//! everybody to TCP. Each peer is judged apart, so a hostile one can move only its own link.

use std::{
    net::SocketAddr,
    num::NonZero,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use lru::LruCache;

use super::{Nat, lock, tunnel};
use crate::path::Key;

/// The doubt at which we turn to TCP.
const DOUBT_MAX: u8 = 8;
/// UDP then gets one more try after this long.
const TCP_FOR: Duration = Duration::from_secs(60);
/// Only a link shows a firewall that harms links alone, so after such a failure one is seldom risked.
const RETURN_AFTER_A_BAD_LINK: Duration = Duration::from_secs(3600);
/// More than the origins and seeders that one peer dials.
const PEERS_MAX: NonZero<usize> = NonZero::new(64).unwrap();

/// How UDP has let us down.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Failure {
    /// A handshake timed out.
    Unanswered,
    /// A link opened, and nothing that we sent on it was acknowledged.
    Mute,
}

/// For each peer, our doubt, and when and why it last grew.
pub(super) struct Fallback(LruCache<Key, (u8, Instant, Failure)>);

impl Default for Fallback {
    fn default() -> Self {
        Self(LruCache::sparse(PEERS_MAX))
    }
}

impl Fallback {
    fn add(&mut self, peer: Key, failure: Failure, is_busy: bool, now: Instant) {
        let weight = match failure {
            _ if is_busy => 1,
            // The path may have healed just as the first dial ended.
            Failure::Unanswered => DOUBT_MAX / 2,
            Failure::Mute => DOUBT_MAX,
        };
        let doubt = self.0.peek(&peer).map_or(0, |it| it.0);
        self.0.put(peer, ((doubt + weight).min(DOUBT_MAX), now, failure));
    }

    fn holds(&self, peer: &Key, now: Instant) -> bool {
        self.0.peek(peer).is_some_and(|&(doubt, at, _)| doubt == DOUBT_MAX && now - at < TCP_FOR)
    }
}

impl Nat {
    /// Takes a failure of a dial of ours to a public address.
    pub(crate) fn on_udp_failed(self: &Arc<Self>, peer: Key, at: SocketAddr, how: Failure) {
        self.on_silence(Some(at));
        let mut origin_failed_at = lock(&self.origin_failed_at);
        if self.is_origin_at(Some(at)) {
            *origin_failed_at = Some(Instant::now());
        }
        // Most such dials are to players that have left. But links that work may all end inside a
        // site whose border drops UDP, or only handshakes. Signals or dials to the origins then fail too.
        let works = self.direct_links.load(Relaxed) > 0
            && !*self.is_unanswered.borrow()
            && origin_failed_at.is_none_or(|it| it.elapsed() >= TCP_FOR);
        if how == Failure::Unanswered && works {
            return;
        }
        let nat = self.clone();
        tokio::spawn(async move {
            match tunnel::ask_owner(peer, at).await {
                Some(owner) => lock(&nat.fallback).add(peer, how, owner.is_busy, Instant::now()),
                None => nat.on_tcp_failed(&peer),
            }
        });
    }

    pub(crate) fn on_udp_worked(&self, peer: &Key) {
        lock(&self.fallback).0.pop(peer);
    }

    pub(super) fn on_tcp_failed(&self, peer: &Key) {
        lock(&self.fallback).0.pop(peer);
    }

    pub(crate) fn may_return_to_udp(&self, peer: &Key) -> bool {
        let had_a_bad_link = lock(&self.fallback).0.peek(peer).is_some_and(|&(_, at, why)| {
            why != Failure::Unanswered && at.elapsed() < RETURN_AFTER_A_BAD_LINK
        });
        !had_a_bad_link && !self.falls_back(peer)
    }

    pub(crate) fn falls_back(&self, peer: &Key) -> bool {
        lock(&self.fallback).holds(peer, Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn failures_until_tcp(failure: Failure, is_busy: bool) -> usize {
        let [peer, other] = [1, 2].map(|it| [it; 32]);
        let (mut fallback, now, mut failures) = (Fallback::default(), Instant::now(), 0);
        while !fallback.holds(&peer, now) {
            fallback.add(peer, failure, is_busy, now);
            failures += 1;
        }
        assert!(!fallback.holds(&other, now) && !fallback.holds(&peer, now + TCP_FOR));
        failures
    }

    #[test]
    fn one_lost_dial_moves_nobody_to_tcp_and_a_busy_source_only_puts_it_off() {
        assert_eq!(failures_until_tcp(Failure::Mute, false), 1);
        assert_eq!(failures_until_tcp(Failure::Unanswered, false), 2);
        assert_eq!(failures_until_tcp(Failure::Unanswered, true), 8);
    }
}
