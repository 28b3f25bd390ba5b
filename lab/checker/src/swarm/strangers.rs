//! When a peer that has just started may share no release with those around it.
//!
//! It holds one release. Its channel may have come from a stale cache, or its neighbours may not have heard of a new
//! release yet. No path then joins it to them, whatever the network allows.

use super::Swarm;
use crate::spans::{NEVER, SECOND, Span, Spans, Time};
use crate::summary::PeerSummary;

/// Everyone reads its channel once in so many key intervals, and then takes so long to load a manifest.
const SPREADING: (Time, Time) = (6, 5 * SECOND);

impl Swarm<'_> {
    /// From each such start to its first link with an honest peer, for no longer than news takes to spread.
    pub(super) fn estranged(&self, peer: &PeerSummary) -> Spans {
        let spreading = SPREADING.0 * self.key_interval() + SPREADING.1;
        let (starts, offers) = (&peer.conduct.following.starts, self.plan.offers());
        let is_served = |release, time: Time| {
            offers[self.ledger_times.partition_point(|&it| it <= time)].serves(release)
        };
        let honest =
            peer.conduct.neighbours.iter().filter(|(name, _)| self.honest_owner(**name).is_some());
        let estranged = |&(start, release): &(Time, _)| {
            let links = honest.clone().flat_map(|(_, it)| &it.links).copied();
            let linked =
                links.filter(|&it| it >= start).min().unwrap_or(NEVER).min(start + spreading);
            let is_common = is_served(release, start - spreading) && is_served(release, linked);
            (!is_common).then_some(Span::new(start, linked))
        };
        starts.iter().filter_map(estranged).collect()
    }
}
