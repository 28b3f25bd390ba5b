//! The real network between a fleet's machines, on which the lab imposes nothing.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use patchswarm_scenario::{Fleet, PeerIndex, Plan};

use super::{Loopback, Network};

/// Where every peer of a launch is, as one of its machines sees it.
pub(crate) struct Hosts {
    peers: Vec<SocketAddrV4>,
    here: Ipv4Addr,
}

impl Hosts {
    /// Refuses a plan that needs more than rate limits.
    pub(crate) fn build(
        plan: &Plan,
        fleet: &Fleet,
        machines: &[SocketAddrV4],
        own: usize,
    ) -> Result<Self> {
        let refused = Loopback::beyond_rates(plan).join(", ");
        ensure!(
            refused.is_empty(),
            "without --net kernel a fleet cannot impose {refused}; give every machine that option"
        );
        let mut ports = vec![fleet.first_port; machines.len()];
        let take_ports = |home: usize| {
            let port = ports[home].checked_add(2).filter(|&port| port < u16::MAX);
            ports[home] = port.context("the ports ran out; add machines, or lower first_port")?;
            Ok(SocketAddrV4::new(*machines[home].ip(), ports[home]))
        };
        let peers = fleet.place(plan).into_iter().map(take_ports).collect::<Result<_>>()?;
        Ok(Self { here: *machines[own].ip(), peers })
    }
}

impl Network for Hosts {
    fn name(&self) -> &'static str {
        "fleet"
    }

    fn shapes_rates(&self) -> bool {
        false
    }

    fn is_here(&self, peer: PeerIndex) -> bool {
        *self.peers[peer].ip() == self.here
    }

    fn listen_address(&self, peer: PeerIndex) -> SocketAddrV4 {
        self.peers[peer]
    }

    fn public_address(&self, peer: PeerIndex) -> SocketAddrV4 {
        self.peers[peer]
    }

    fn place(&self, _: PeerIndex, _: &mut Command) {}

    /// A fleet's cuts are only declared: somebody else makes them.
    fn set_cut(&self, _: usize, _: bool) -> Result<()> {
        Ok(())
    }
}

/// Each machine's own port.
pub(crate) fn machines_of(fleet: &Fleet) -> Result<Vec<SocketAddrV4>> {
    fleet.hosts.iter().map(|host| resolve(host, fleet.first_port)).collect()
}

fn resolve(host: &str, port: u16) -> Result<SocketAddrV4> {
    let found =
        (host, port).to_socket_addrs().into_iter().flatten().find_map(|found| match found {
            SocketAddr::V4(address) => Some(address),
            SocketAddr::V6(_) => None,
        });
    found.with_context(|| format!("host \"{host}\" has no IPv4 address; mend the fleet file"))
}
