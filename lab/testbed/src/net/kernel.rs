//! A small internet made of namespaces, none of which touches the host's.
//!
//! ```text
//! machine ── home router ──uplink──▶ core ──downlink──▶ home router ── machine
//!               NAT                cuts │▲
//!                                 delay line
//! ```
//!
//! In a fleet each machine has a core of its own, and a [trunk](super::trunk) joins the cores.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::process::Command;

use anyhow::{Result, ensure};
use patchswarm_scenario::{Cut, Peer, PeerIndex, Plan};
use rayon::prelude::*;

use super::delay::{self, BACKLOG_PACKETS, Wires};
use super::home::{FORWARD, Home, cable, route};
use super::namespace::{Namespace, become_root};
use super::port_mapping::Daemon;
use super::shaper::shaper;
use super::{Mode, Network, ipv6, modem, trunk};
use crate::sys;

/// Each peer has a machine to itself, so all use one port.
const PORT: u16 = 7400;

/// The first byte of every public address. A router forwards no port if its own address is a
/// private one. No route leads out of the namespaces, so the real owners hear nothing.
const NETWORK: u8 = 11;

/// A site is a /16, so that one routing rule picks out a link's traffic.
const SITES_MAX: usize = 255;
const PEERS_MAX: usize = 65_000;

/// A network namespace for each peer, on links that the kernel shapes.
pub struct KernelNet {
    core: Namespace,
    /// Of the peers that run on this machine.
    homes: BTreeMap<PeerIndex, Home>,
    /// Every peer's public address.
    addresses: Vec<Ipv4Addr>,
    cuts: Vec<Cut>,
    /// The homes that have IPv6.
    dual: BTreeSet<PeerIndex>,
    wires: Vec<Wires>,
    _daemons: Vec<Daemon>,
}

impl KernelNet {
    /// Sets up the network of `plan`. For any user but root it first moves this
    /// process into a user namespace, which works only before any thread is started.
    pub fn build(plan: &Plan) -> Result<Self> {
        Self::build_for(plan, |_| true)
    }

    /// Sets up the part of `plan` that runs on machine `own`. `placed` gives each peer's machine.
    pub fn build_share(
        plan: &Plan,
        machines: &[SocketAddrV4],
        placed: &[usize],
        own: usize,
    ) -> Result<Self> {
        let mut net = Self::build_for(plan, |peer| placed[peer] == own)?;
        let elsewhere = net.addresses.iter().zip(placed).filter(|&(_, &machine)| machine != own);
        let homes = elsewhere.flat_map(|(&address, &machine)| {
            [IpAddr::V4(address), ipv6::address(address).into()].map(|it| (it, machine))
        });
        let routes = trunk::Routes { machines: machines.to_vec(), own, homes: homes.collect() };
        net.wires.push(trunk::start(&net.core, routes)?);

        // The sender's machine has delayed whatever comes in.
        let (out, into) = (trunk::OUT, trunk::IN);
        let routing = format!(
            "route replace default dev {out}\nrule add priority 1 iif {into} lookup main\n"
        );
        let up = format!("link set {out} txqueuelen {BACKLOG_PACKETS} up\nlink set {into} up\n");
        net.core.ip(&(up + &routing))?;
        if !net.dual.is_empty() {
            net.core.ip6(&routing)?;
        }
        Ok(net)
    }

    fn build_for(plan: &Plan, is_here: impl Fn(PeerIndex) -> bool) -> Result<Self> {
        let sites: BTreeSet<&str> = plan.peers.iter().map(|peer| peer.site.as_str()).collect();
        ensure!(
            sites.len() <= SITES_MAX && plan.peers.len() <= PEERS_MAX,
            "--net kernel takes at most {PEERS_MAX} peers at {SITES_MAX} sites; use `sim`"
        );
        ensure!(plan.starvations.is_empty(), "only `sim` can impose a `starve`");
        ensure!(
            plan.peers.iter().all(|peer| peer.address.is_none()),
            "real processes cannot share an address; use `sim`"
        );
        let subnet =
            |site: &str| Ipv4Addr::new(NETWORK, 1 + sites.range(..site).count() as u8, 0, 0);
        sys::raise_open_file_limit()?;
        become_root()?;

        // A packet leaves a delay line on a device that its source is not routed to.
        let any_source = [("conf/all/rp_filter", "0"), ("conf/default/rp_filter", "0")];
        let core = Namespace::new(&[FORWARD, any_source[0], any_source[1]])?;
        let address = |(number, peer): (u32, &Peer)| {
            Ipv4Addr::from_bits(subnet(&peer.site).to_bits() + number)
        };
        let addresses: Vec<_> = (1..).zip(&plan.peers).map(address).collect();
        let here = (0..plan.peers.len()).filter(|&peer| is_here(peer));
        let homes = here.map(|peer| Ok((peer, Home::new(plan.peers[peer].nat, addresses[peer])?)));
        let homes: BTreeMap<_, _> = homes.collect::<Result<_>>()?;

        let dual = ipv6::peers_with_it(plan);

        // Packets to nowhere, such as a neighbour's private address, vanish without a reply.
        let mut cables = "link set lo up\nroute add blackhole default\n".to_string();
        let (mut shapers, mut routes6, mut wires) = (String::new(), String::new(), Vec::new());
        for (&peer, home) in &homes {
            let device = format!("home{peer}");
            if modem::is_needed(&plan.peers[peer].line) {
                wires.push(modem::start(plan, peer, &home.router, (&core, &device))?);
            } else {
                cables += &cable(&device, "wan", &home.router);
                shapers += &shaper(&device, plan.peers[peer].down_mbit, plan.buffer_us);
            }
            cables += &route(&device, &home.public.to_string());
            if dual.contains(&peer) {
                routes6 += &ipv6::route(&device, &ipv6::address(home.public).to_string());
            }
        }
        core.ip(&cables)?;
        core.tc(&shapers)?;
        homes.par_iter().try_for_each(|(&it, home)| {
            home.wire(&plan.peers[it], dual.contains(&it), plan.buffer_us)
        })?;

        if !dual.is_empty() {
            ipv6::forward(&core)?;
            core.ip6(&("route add blackhole default\n".to_string() + &routes6))?;
        }
        let daemons = homes.iter().filter_map(|(&peer, home)| {
            Some(Daemon::start(&home.router, plan.peers[peer].port_mapping?))
        });
        let _daemons = daemons.collect::<Result<_>>()?;

        let senders: Vec<_> = homes.keys().map(|&peer| &plan.peers[peer]).collect();
        wires.extend(lay_delay_lines(plan, &senders, &core, subnet)?);
        Ok(Self { core, homes, addresses, cuts: plan.cuts.clone(), dual, wires, _daemons })
    }

    /// Runs `work` on `peer`'s machine. Sockets that it opens stay there.
    pub fn on<T: Send>(
        &self,
        peer: PeerIndex,
        work: impl FnOnce() -> std::io::Result<T> + Send,
    ) -> Result<T> {
        self.homes[&peer].machine.inside(|| Ok(work()?))
    }

    /// Two nftables sets: the peers' IPv4 addresses, and as `NAME6` their IPv6 addresses.
    fn address_sets(&self, name: &str, peers: &BTreeSet<PeerIndex>) -> String {
        let set = |name: &str, kind: &str, members: Vec<String>| match members.is_empty() {
            true => format!("set {name} {{ type {kind}; }}\n"),
            false => {
                format!("set {name} {{ type {kind}; elements = {{ {} }}; }}\n", members.join(", "))
            }
        };
        let public = |&peer: &PeerIndex| self.addresses[peer];
        let dual = peers.intersection(&self.dual).map(public).map(ipv6::address);
        set(name, "ipv4_addr", peers.iter().map(|peer| public(peer).to_string()).collect())
            + &set(&format!("{name}6"), "ipv6_addr", dual.map(|it| it.to_string()).collect())
    }
}

impl Network for KernelNet {
    fn name(&self) -> &'static str {
        Mode::Kernel.name()
    }

    fn shapes_rates(&self) -> bool {
        true
    }

    fn is_here(&self, peer: PeerIndex) -> bool {
        self.homes.contains_key(&peer)
    }

    fn listen_address(&self, peer: PeerIndex) -> SocketAddrV4 {
        // A peer adds an IPv6 socket only if it is not told to keep to one address.
        let is_dual = self.dual.contains(&peer);
        SocketAddrV4::new(
            if is_dual { Ipv4Addr::UNSPECIFIED } else { self.homes[&peer].local },
            PORT,
        )
    }

    fn public_address(&self, peer: PeerIndex) -> SocketAddrV4 {
        SocketAddrV4::new(self.addresses[peer], PORT)
    }

    fn place(&self, peer: PeerIndex, command: &mut Command) {
        self.homes[&peer].machine.place(command);
    }

    fn change_port(&self, peer: PeerIndex) -> Result<()> {
        self.homes[&peer].change_port(PORT)
    }

    fn set_cut(&self, index: usize, active: bool) -> Result<()> {
        if !active {
            return self.core.nft(&format!("delete table inet cut{index}\n"));
        }
        let cut = &self.cuts[index];
        let others = (0..self.addresses.len()).filter(|&peer| cut.sides_of(peer).1).collect();
        self.core.nft(&format!(
            "table inet cut{index} {{
                {}
                {}
                chain forward {{
                    type filter hook forward priority filter
                    ip saddr @victims ip daddr @others drop
                    ip saddr @others ip daddr @victims drop
                    ip6 saddr @victims6 ip6 daddr @others6 drop
                    ip6 saddr @others6 ip6 daddr @victims6 drop
                }}
            }}\n",
            self.address_sets("victims", &cut.side),
            self.address_sets("others", &others),
        ))
    }
}

/// Sends each link's traffic through a delay line, on its way across the core.
fn lay_delay_lines(
    plan: &Plan,
    senders: &[&Peer],
    core: &Namespace,
    subnet: impl Fn(&str) -> Ipv4Addr,
) -> Result<Vec<Wires>> {
    let (mut lines, mut script, mut script6) = (Vec::new(), String::new(), String::new());
    let links = plan.links.iter().filter(|link| link.rtt_ms > 0.0 || link.loss_percent > 0.0);
    for (index, link) in links.enumerate() {
        let (device, table) = (format!("line{index}"), 1000 + index);
        let users = senders.iter().filter(|peer| link.sites.contains(&peer.site));
        let mbit = users.map(|peer| peer.up_mbit).sum();
        let seed = plan.seed.wrapping_add(index as u64);
        lines.push(core.inside(|| delay::start(&device, link, mbit, seed))?);

        // What comes back out of the line is routed as usual.
        let routing = format!(
            "route add default dev {device} table {table}\n\
             rule add priority 1 iif {device} lookup main\n"
        );
        script += &format!("link set {device} txqueuelen {BACKLOG_PACKETS} up\n");
        script += &routing;
        script6 += &routing;
        let [a, b] = link.sites.each_ref().map(|site| subnet(site));
        for (from, to) in BTreeSet::from([(a, b), (b, a)]) {
            script += &format!("rule add priority 2 from {from}/16 to {to}/16 lookup {table}\n");
            let [from, to] = [from, to].map(ipv6::address);
            script6 += &format!("rule add priority 2 from {from}/48 to {to}/48 lookup {table}\n");
        }
    }
    core.ip(&script)?;
    if plan.peers.iter().any(|peer| peer.ipv6) {
        core.ip6(&script6)?;
    }
    Ok(lines)
}
