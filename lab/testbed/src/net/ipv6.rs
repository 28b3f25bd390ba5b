//! IPv6 beside IPv4, for the homes that have it. It crosses the same shapers, delay lines and cuts.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, Ipv6Addr};

use anyhow::{Context, Result};
use patchswarm_scenario::{PeerIndex, Plan, Role};

use super::namespace::{HARDWARE_ADDRESS, Namespace};

const NEXT_HOP: &str = "fe80::1";

/// Where any home has IPv6, the servers have it too, since a home's address counts only once one has seen it.
pub(super) fn peers_with_it(plan: &Plan) -> BTreeSet<PeerIndex> {
    let is_in_use = plan.peers.iter().any(|peer| peer.ipv6);
    let has_it =
        |&it: &PeerIndex| plan.peers[it].ipv6 || (is_in_use && plan.peers[it].role != Role::Player);
    (0..plan.peers.len()).filter(has_it).collect()
}

/// The IPv6 address of whoever has this public IPv4 address. A site's /16 becomes a /48.
pub(super) fn address(public: Ipv4Addr) -> Ipv6Addr {
    let (site, host) = ((public.to_bits() >> 16) as u16, public.to_bits() as u16);
    Ipv6Addr::new(0x2001, 0xdb8, site, host, 0, 0, 0, 1)
}

/// There is no NAT, but the router's `firewall` lets in only replies.
pub(super) fn wire_home(
    router: &Namespace,
    machine: &Namespace,
    public: Ipv4Addr,
    firewall: &str,
) -> Result<()> {
    let own = address(public).to_string();
    forward(router)?;
    router.nft(&format!("table ip6 home {{ {firewall}\n}}\n"))?;
    router.ip6(&(route("lan", &own) + &route("wan", "default")))?;
    machine.ip6(&(format!("address add {own} dev eth0 nodad\n") + &route("eth0", "default")))
}

/// Makes a namespace an IPv6 router.
pub(super) fn forward(namespace: &Namespace) -> Result<()> {
    let setting = "/proc/sys/net/ipv6/conf/all/forwarding";
    namespace.inside(|| fs::write(setting, "1").context("this kernel has no IPv6"))
}

/// The `ip -6` commands that send `destination` down `device`.
pub(super) fn route(device: &str, destination: &str) -> String {
    format!(
        "neighbour add {NEXT_HOP} lladdr {HARDWARE_ADDRESS} dev {device} nud permanent\n\
         route add {destination} via {NEXT_HOP} dev {device}\n"
    )
}
