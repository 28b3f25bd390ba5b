//! Finds out whether the address that players are given leads to this origin. A release may name a former
//! host or port, and nothing here shows what is forwarded to us.

use std::time::Duration;

use patchswarm_net::Network;
use patchswarm_protocol::{Input, Time};
use patchswarm_trust::{Manifest, Origin, PeerId};
use tokio::task::JoinSet;

use super::joined;
use super::stalls::examine;
use crate::Stall;

/// Each probe costs one handshake.
const PROBE_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct OwnAddress {
    /// Ours in the manifest.
    listed: Option<Origin>,
    /// Not every router lets a machine call itself, so a call from outside is proof too.
    has_been_reached: bool,
    has_probe_failed: bool,
    probe: JoinSet<(Option<Stall>, String)>,
    probe_at: Time,
}

impl OwnAddress {
    pub(super) fn note(&mut self, input: &Input) {
        self.has_been_reached |= matches!(input, Input::Linked { dialled: false, .. });
    }

    /// A call says nothing of a later address. But one may come before we have first looked at the manifest.
    fn set_listed(&mut self, listed: Option<&Origin>) {
        if listed != self.listed.as_ref() {
            let has_been_reached = self.has_been_reached && self.listed.is_none();
            *self = Self { listed: listed.cloned(), has_been_reached, ..Self::default() };
        }
    }

    /// Says whether that address seems to lead elsewhere.
    pub(super) fn tick(&mut self, manifest: &Manifest, network: &Network, now: Time) -> bool {
        let listed = manifest.terms().origins.iter().find(|it| it.key == PeerId(network.id()));
        self.set_listed(listed);
        if let Some((fault, _)) = self.probe.try_join_next().map(joined) {
            self.has_probe_failed = fault.is_some();
            self.has_been_reached |= fault.is_none();
        }
        if let Some(origin) = listed.filter(|_| !self.has_been_reached)
            && self.probe.is_empty()
            && self.probe_at <= now
        {
            self.probe_at = now + PROBE_EVERY;
            self.probe.spawn(examine(origin.clone(), network.clone()));
        }
        self.has_probe_failed && !self.has_been_reached
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_protocol::LinkId;

    use super::*;

    #[test]
    fn a_call_before_the_first_tick_counts_until_the_address_changes() {
        let (mut own, peer) = (OwnAddress::default(), PeerId([1; 32]));
        own.note(&Input::Linked { link: LinkId(1), peer, seen_at: None, dialled: false });
        let counts = ["first:1", "first:1", "second:1"].map(|address| {
            own.set_listed(Some(&Origin { key: peer, address: address.into() }));
            own.has_been_reached
        });
        assert_eq!(counts, [true, true, false]);
    }
}
