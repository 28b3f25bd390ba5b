//! One peer's home: its machine, and the router that shapes and translates.
//!
//! The uplink is shaped at the router, one routed hop from the machine. On the
//! machine's own interface, or on an `ifb` behind it, queued packets would still
//! count against their socket, and a sender would be slowed for free instead of
//! having to find the rate from loss and delay.

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU16, Ordering};

use anyhow::Result;
use patchswarm_scenario::{Line, Nat, Peer};

use super::namespace::{HARDWARE_ADDRESS, Namespace};
use super::port_mapping::GATEWAY;
use super::shaper::shaper;
use super::{ipv6, modem};

const NEXT_HOP: &str = "169.254.0.1";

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

/// As an overlay does that mishandles offloads. Only a batch is longer than the interface allows.
const NO_BATCHES: &str = "table inet no_batches {
    chain forward {
        type filter hook forward priority filter
        iifname lan meta l4proto udp meta length > 1500 drop
    }
}\n";

/// The IP and TCP headers in each family.
const TCP_HEADERS: [(&str, usize); 2] = [("ipv4", 40), ("ipv6", 60)];

/// A cone's outside port after its first change. Later ones follow it.
const FIRST_NEW_PORT: u16 = 20_000;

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
    nat: Nat,
    port_changes: AtomicU16,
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
            nat,
            port_changes: AtomicU16::new(0),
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
            let firewall = if peer.line.tracks_strangers { "" } else { FIREWALL };
            self.router.nft(&format!(
                "table ip home {{ {firewall}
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
        if !modem::is_needed(&peer.line) {
            self.router.tc(&shaper("wan", peer.up_mbit, buffer_us))?;
        }
        self.limit_packets(&peer.line)?;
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
        super::timers::stretch((peer.nat != Nat::None).then_some(&self.router), &self.machine)
    }

    fn limit_packets(&self, line: &Line) -> Result<()> {
        if line.drops_batches {
            self.router.nft(NO_BATCHES)?;
        }
        let Some(mtu) = line.mtu else { return Ok(()) };
        if line.vpn {
            self.machine.ip(&format!("link set eth0 mtu {mtu}\n"))?;
        }
        let clamps = TCP_HEADERS.map(|(family, headers)| {
            let (size, most) = ("tcp option maxseg size", mtu - headers);
            format!("meta nfproto {family} tcp flags syn {size} > {most} {size} set {most}\n")
        });
        self.router.nft(&format!(
            "table inet clamp {{ chain forward {{
                type filter hook forward priority filter\n{}
            }}\n}}\n",
            clamps.concat()
        ))
    }

    /// Tracks UDP in a fresh zone, where no old flow is known. A cone would then choose
    /// the machine's own `port` again, so it is given another.
    pub(super) fn change_port(&self, port: u16) -> Result<()> {
        let turn = self.port_changes.fetch_add(1, Ordering::Relaxed);
        let (zone, outside) = (turn + 1, FIRST_NEW_PORT + turn);
        let mapping = match self.nat {
            Nat::Cone => format!("oifname wan udp sport {port} snat to {}:{outside}", self.public),
            Nat::Symmetric | Nat::None => String::new(),
        };
        self.router.nft(&format!(
            "table ip moved\ndelete table ip moved\ntable ip moved {{
                chain forget {{
                    type filter hook prerouting priority raw; meta l4proto udp ct zone set {zone}
                }}
                chain out {{
                    type nat hook postrouting priority srcnat - 1; {mapping}
                }}
            }}\n"
        ))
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
