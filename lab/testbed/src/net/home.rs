//! One peer's home: its machine, and the router that shapes and translates.
//!
//! The uplink is shaped at the router, one routed hop from the machine. On the
//! machine's own interface, or on an `ifb` behind it, queued packets would still
//! count against their socket, and a sender would be slowed for free instead of
//! having to find the rate from loss and delay.

use std::net::Ipv4Addr;

use anyhow::Result;
use patchswarm_scenario::{Nat, Peer, seconds};

use super::ipv6;
use super::namespace::{HARDWARE_ADDRESS, Namespace};
use super::port_mapping::GATEWAY;

const NEXT_HOP: &str = "169.254.0.1";

/// A full packet with its Ethernet header, which is what the shaper charges.
const FRAME_BYTES: f64 = 1514.0;

/// An idle link may send this much at once. It makes up for late timers, which
/// would otherwise cost throughput on a busy machine.
const BURST_S: f64 = 0.005;
const BURST_FRAMES_MIN: f64 = 2.0;

/// The slowest modem still holds a sender's first flight.
const QUEUE_FRAMES_MIN: f64 = 16.0;

/// Only replies get in, and packets to a forwarded port. A stranger's packet is dropped before it is tracked, or
/// it would take the very port that a hole punch is about to need.
const FIREWALL: &str = "
    chain input { type filter hook input priority filter; policy drop; iifname lan accept; }
    chain forward {
        type filter hook forward priority filter
        ct status dnat accept; iifname wan ct state new drop
    }";

/// As a company's or a campus's firewall does.
const NO_UDP: &str = "table inet no_udp {
    chain forward { type filter hook forward priority filter; meta l4proto udp drop; }
}\n";

/// Where machines behind a NAT have their own addresses.
const PRIVATE_SUBNET: Ipv4Addr = Ipv4Addr::new(192, 168, 0, 0);

/// The setting that makes a namespace a router.
pub(super) const FORWARD: (&str, &str) = ("ip_forward", "1");

pub(super) struct Home {
    pub(super) machine: Namespace,
    pub(super) router: Namespace,
    /// The machine's own address; behind a NAT it is not `public`.
    pub(super) local: Ipv4Addr,
    pub(super) public: Ipv4Addr,
}

impl Home {
    /// A home with nothing plugged in yet.
    pub(super) fn new(nat: Nat, public: Ipv4Addr) -> Result<Self> {
        let private = Ipv4Addr::from_bits(PRIVATE_SUBNET.to_bits() | public.to_bits() & 0xffff);
        Ok(Self {
            machine: Namespace::new(&[])?,
            router: Namespace::new(&[FORWARD])?,
            local: if nat == Nat::None { public } else { private },
            public,
        })
    }

    /// Finishes the home, once its router has been given an interface `wan`.
    pub(super) fn wire(&self, peer: &Peer, has_ipv6: bool, buffer_us: u64) -> Result<()> {
        let mut script = "link set lo up\n".to_string()
            + &cable("lan", "eth0", &self.machine)
            + &route("lan", &self.local.to_string())
            + &route("wan", "default");
        if peer.nat != Nat::None {
            script += &format!("address add {} dev wan\n", self.public);
            let ports = if peer.nat == Nat::Symmetric { "fully-random" } else { "" };
            self.router.nft(&format!(
                "table ip home {{ {FIREWALL}
                    chain out {{
                        type nat hook postrouting priority srcnat; oifname wan masquerade {ports}
                    }}
                }}\n"
            ))?;
        }
        if peer.udp_blocked {
            self.router.nft(NO_UDP)?;
        }
        self.router.ip(&script)?;
        self.router.tc(&shaper("wan", peer.up_mbit, buffer_us))?;
        let address = format!("link set lo up\naddress add {} dev eth0\n", self.local);
        self.machine.ip(&(address + &route("eth0", "default")))?;
        if peer.port_mapping.is_some() {
            // The machine asks its default gateway, which must therefore be a real address.
            self.router.ip(&format!("address add {GATEWAY}/16 dev lan\n"))?;
            self.machine.ip(&format!(
                "address add {}/16 dev eth0\naddress delete {0}/32 dev eth0\n\
                 route replace default via {GATEWAY} dev eth0\n\
                 neighbour replace {GATEWAY} lladdr {HARDWARE_ADDRESS} dev eth0 nud permanent\n",
                self.local
            ))?;
        }
        if has_ipv6 {
            let firewall = if peer.nat == Nat::None { "" } else { FIREWALL };
            ipv6::wire_home(&self.router, &self.machine, self.public, firewall)?;
        }
        Ok(())
    }
}

/// The `ip` command that joins `near`, here, to `far` in another namespace.
pub(super) fn cable(near: &str, far: &str, other: &Namespace) -> String {
    let end = format!("address {HARDWARE_ADDRESS} mtu 1500 numtxqueues 1 numrxqueues 1");
    format!("link add {near} {end} type veth peer name {far} {end} netns {}\n", other.path())
}

/// The `ip` commands that bring `device` up, without IPv6, and send `destination` down it.
pub(super) fn route(device: &str, destination: &str) -> String {
    format!(
        "link set {device} addrgenmode none\n\
         link set {device} up\n\
         neighbour add {NEXT_HOP} lladdr {HARDWARE_ADDRESS} dev {device} nud permanent\n\
         route add {destination} via {NEXT_HOP} dev {device} onlink\n"
    )
}

/// The `tc` command that limits what leaves by `device`, with a drop-tail queue.
pub(super) fn shaper(device: &str, mbit: f64, buffer_us: u64) -> String {
    let bytes_per_s = mbit * 1e6 / 8.0;
    let burst = (bytes_per_s * BURST_S).max(BURST_FRAMES_MIN * FRAME_BYTES);
    let limit = (bytes_per_s * seconds(buffer_us)).max(QUEUE_FRAMES_MIN * FRAME_BYTES);
    format!(
        "qdisc add dev {device} root tbf rate {:.0}bit burst {burst:.0} limit {limit:.0}\n",
        mbit * 1e6
    )
}
