//! The network that a plan asks for. It knows nothing of what runs on it, so
//! any program can be put on the same links.

mod delay;
mod home;
mod hosts;
mod ipv6;
mod kernel;
mod loopback;
mod modem;
mod namespace;
mod port_mapping;
mod shaper;
mod timers;
mod trunk;

use std::net::SocketAddrV4;
use std::process::Command;
use std::str::FromStr;

use anyhow::{Result, bail};
use patchswarm_scenario::{PeerIndex, Plan};

pub(crate) use hosts::{Hosts, machines_of};
pub use kernel::KernelNet;
pub use loopback::Loopback;

/// What the lab says when this machine does not let it build a network. Tests skip only on these.
pub const NO_NAMESPACES: [&str; 6] = [
    "cannot make a user namespace",
    "cannot make a network namespace",
    "install iproute2",
    "install miniupnpd",
    "has no IPv6",
    "need /dev/net/tun",
];

/// How links are imposed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    /// All peers share the loopback interface, and limit their own rates.
    Loopback,
    /// Each peer has a network namespace, and the kernel shapes its link.
    Kernel,
}

impl Mode {
    /// Loopback, which runs anywhere, unless it cannot impose `plan`.
    pub fn simplest_for(plan: &Plan) -> Self {
        if Loopback::cannot_impose(plan).is_empty() { Self::Loopback } else { Self::Kernel }
    }

    /// As `--net` spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Loopback => "loopback",
            Self::Kernel => "kernel",
        }
    }

    /// Sets up the network of `plan`; see [`KernelNet::build`] for when to call this.
    pub fn build(self, plan: &Plan) -> Result<Box<dyn Network>> {
        Ok(match self {
            Self::Loopback => Box::new(Loopback::build(plan)?),
            Self::Kernel => Box::new(KernelNet::build(plan)?),
        })
    }
}

impl FromStr for Mode {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        match [Self::Loopback, Self::Kernel].into_iter().find(|mode| mode.name() == name) {
            Some(mode) => Ok(mode),
            None => bail!("the modes are loopback and kernel"),
        }
    }
}

/// A plan's peers, wired together. Dropping it removes all that it set up.
pub trait Network: Send + Sync {
    /// What reports call it.
    fn name(&self) -> &'static str;

    /// Whether it holds peers to their rates. If not, they must be told to keep to them.
    fn shapes_rates(&self) -> bool;

    /// Whether `peer` runs on this machine.
    fn is_here(&self, _peer: PeerIndex) -> bool {
        true
    }

    /// Where `peer` should listen, on both UDP and TCP.
    fn listen_address(&self, peer: PeerIndex) -> SocketAddrV4;

    /// Where others find `peer`, unless a NAT is in the way.
    fn public_address(&self, peer: PeerIndex) -> SocketAddrV4;

    /// Where an origin's service listens, on TCP.
    fn service_address(&self, origin: PeerIndex) -> SocketAddrV4 {
        let address = self.public_address(origin);
        SocketAddrV4::new(*address.ip(), address.port() + 1)
    }

    /// Makes `command` run on `peer`'s machine.
    fn place(&self, peer: PeerIndex, command: &mut Command);

    /// Begins or ends this entry of [`Plan::cuts`], and returns once that is done.
    fn set_cut(&self, cut: usize, active: bool) -> Result<()>;

    /// Has `peer`'s NAT forget all UDP flows, and give it other outside ports.
    fn change_port(&self, _peer: PeerIndex) -> Result<()> {
        bail!("only --net kernel has NATs")
    }
}
