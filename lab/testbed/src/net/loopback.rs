//! The network that needs no privileges, and imposes nothing.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::process::Command;

use anyhow::{Result, bail, ensure};
use patchswarm_scenario::{Nat, PeerIndex, Plan, Scenario, micros};

use super::{Mode, Network};

/// Peers take a port each from here, and stay below the ephemeral range, so
/// no outgoing connection can take the port of a peer that is down.
const FIRST_PORT: u16 = 20_000;
const PEERS_MAX: usize = 32_768 - FIRST_PORT as usize;

/// Ports on one loopback address.
pub struct Loopback(Ipv4Addr);

impl Loopback {
    /// Refuses a plan that needs more than rate limits.
    pub fn build(plan: &Plan) -> Result<Self> {
        let refused = Self::cannot_impose(plan).join(", ");
        ensure!(refused.is_empty(), "--net loopback cannot impose {refused}; use --net kernel");
        // Named after the lab's process, whose id has at most 22 bits, so that
        // runs on one machine never meet.
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        Ok(Self(Ipv4Addr::new(127, 1 + high, middle, low)))
    }

    /// What `plan` has that this network lacks, as a scenario names it.
    pub(crate) fn cannot_impose(plan: &Plan) -> Vec<&'static str> {
        let mut lacking = Self::beyond_rates(plan);
        lacking.extend((plan.peers.len() > PEERS_MAX).then_some("this count of peers"));
        lacking
    }

    /// What `plan` asks of a network besides the peers' rates.
    pub(super) fn beyond_rates(plan: &Plan) -> Vec<&'static str> {
        let needs = [
            ("nat", plan.peers.iter().any(|peer| peer.nat != Nat::None)),
            ("starve", !plan.starvations.is_empty()),
            ("address", plan.peers.iter().any(|peer| peer.address.is_some())),
            ("rtt_ms", plan.links.iter().any(|link| link.rtt_ms > 0.0)),
            ("loss_percent", plan.links.iter().any(|link| link.loss_percent > 0.0)),
            ("partition", plan.cuts.iter().any(|cut| cut.other_side.is_none())),
            ("unlink", plan.cuts.iter().any(|cut| cut.other_side.is_some())),
            ("buffer_ms", plan.buffer_us != micros(Scenario::DEFAULT_BUFFER_MS / 1e3)),
        ];
        let needs = needs.into_iter().filter_map(|(name, needed)| needed.then_some(name));
        needs.chain(plan.router_keys()).collect()
    }
}

impl Network for Loopback {
    fn name(&self) -> &'static str {
        Mode::Loopback.name()
    }

    fn shapes_rates(&self) -> bool {
        false
    }

    fn listen_address(&self, peer: PeerIndex) -> SocketAddrV4 {
        SocketAddrV4::new(self.0, FIRST_PORT + peer as u16)
    }

    fn public_address(&self, peer: PeerIndex) -> SocketAddrV4 {
        self.listen_address(peer)
    }

    /// The next port is the next peer's.
    fn service_address(&self, origin: PeerIndex) -> SocketAddrV4 {
        SocketAddrV4::new(self.0, FIRST_PORT - 1 - origin as u16)
    }

    fn place(&self, _: PeerIndex, _: &mut Command) {}

    fn set_cut(&self, _: usize, _: bool) -> Result<()> {
        bail!("--net loopback cannot cut links; use --net kernel")
    }
}
