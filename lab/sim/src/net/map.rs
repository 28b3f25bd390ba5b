//! Where hosts are, and what lies between them. The same for every host.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;

use patchswarm_scenario::{Action, Nat, PeerIndex, Plan};
use patchswarm_trust::{PeerId, SeederList};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::time::{MICROSECOND, MILLISECOND, Nanos};

/// No packet is quicker than this, which stands for two processes' wake-ups.
const DELAY_MIN: Nanos = MILLISECOND;

/// A home with this number or more is a listed seeder. Here the rest is its host, and not a part of its key.
pub(super) const LISTED: u32 = 256;

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const PORT: u16 = 4000;

/// One direction of the way between two hosts.
#[derive(Clone, Copy)]
pub(super) struct Path {
    pub(super) delay: Nanos,
    /// The chance that a packet is lost.
    pub(super) loss: f64,
}

pub(crate) struct Map {
    pub(super) plan: Arc<Plan>,
    addresses: Vec<SocketAddr>,
    /// Each host's place in `paths`.
    sites: Vec<usize>,
    paths: Vec<Vec<Path>>,
    origins: Vec<PeerIndex>,
    /// The seeders of a long list, by region.
    listed: Vec<Vec<PeerIndex>>,
    /// For each host: the times at which the plan starts or stops it.
    running: Vec<Vec<(Nanos, bool)>>,
    /// Each change of a host's outside port, and when it comes.
    new_ports: BTreeSet<(PeerIndex, Nanos)>,
    /// Whether there is any, or any line that is not clean.
    pub(super) has_troubles: bool,
    /// Whom the relays know. A key is entered before any packet can name it, so what a host finds
    /// here does not depend on the order in which hosts run.
    directory: papaya::HashMap<PeerId, PeerIndex, foldhash::quality::RandomState>,
}

impl Map {
    pub(crate) fn new(plan: Arc<Plan>) -> Self {
        let mut residents: Vec<PeerIndex> = Vec::new();
        let mut site_of = |host: PeerIndex| {
            let near = |&other: &PeerIndex| plan.peers[other].site == plan.peers[host].site;
            residents.iter().position(near).unwrap_or_else(|| {
                residents.push(host);
                residents.len() - 1
            })
        };
        let sites = (0..plan.peers.len()).map(&mut site_of).collect();
        let path = |a, b| {
            let (rtt_ms, percent) =
                plan.link(a, b).map_or((0.0, 0.0), |l| (l.rtt_ms, l.loss_percent));
            let delay = (rtt_ms / 2.0 * MILLISECOND as f64) as Nanos;
            Path { delay: delay.max(DELAY_MIN), loss: percent / 100.0 }
        };
        let paths_from = |&a: &PeerIndex| residents.iter().map(|&b| path(a, b)).collect();
        let paths = residents.iter().map(paths_from).collect();
        let origins = plan.origins().collect();
        let mut listed = plan.listed_seeders(|host| host);
        if listed.concat().len() <= SeederList::SHORT_MAX {
            listed.clear();
        }
        let (running, addresses) = (running_times(&plan), addresses(&plan));
        let directory =
            papaya::HashMap::with_capacity_and_hasher(2 * plan.peers.len(), Default::default());
        let new_ports =
            BTreeSet::from_iter(plan.steps.iter().filter_map(|step| match step.action {
                Action::NewPort(host) => Some((host, step.at_us * MICROSECOND)),
                _ => None,
            }));
        let has_troubles = !new_ports.is_empty() || plan.peers.iter().any(|it| !it.line.is_clean());
        Self {
            plan,
            addresses,
            sites,
            paths,
            origins,
            listed,
            running,
            new_ports,
            has_troubles,
            directory,
        }
    }

    pub(crate) fn address(&self, host: PeerIndex) -> SocketAddr {
        self.addresses[host]
    }

    pub(crate) fn register(&self, peer: PeerId, host: PeerIndex) {
        self.directory.pin().insert(peer, host);
    }

    /// The host that has, or once had, this key.
    pub(crate) fn host_of(&self, peer: &PeerId) -> Option<PeerIndex> {
        self.directory.pin().get(peer).copied()
    }

    pub(super) fn path(&self, from: PeerIndex, to: PeerIndex) -> Path {
        self.paths[self.sites[from]][self.sites[to]]
    }

    /// How far hosts can run without hearing from each other, and so side by side.
    pub(crate) fn shortest_delay(&self) -> Nanos {
        self.paths.iter().flatten().map(|path| path.delay).min().unwrap_or(DELAY_MIN)
    }

    pub(super) fn connects(&self, a: PeerIndex, b: PeerIndex, at: Nanos) -> bool {
        self.plan.uncut(a, b, at / MICROSECOND)
    }

    pub(super) fn has_new_port(&self, host: PeerIndex, span: Range<Nanos>) -> bool {
        let next = self.new_ports.range((host, span.start)..).next();
        next.is_some_and(|&change| change < (host, span.end))
    }

    pub(super) fn has_many_keys(&self, host: PeerIndex) -> bool {
        self.plan.peers[host].attack.is_some_and(|attack| attack.kind.has_many_tickets())
    }

    pub(super) fn nat(&self, host: PeerIndex) -> Nat {
        self.plan.peers[host].nat
    }

    pub(crate) fn origin_host(&self, origin: u8) -> PeerIndex {
        self.origins[usize::from(origin)]
    }

    pub(super) fn home_host(&self, home: u32) -> PeerIndex {
        self.find_home(home).expect("it has put a call through")
    }

    fn find_home(&self, home: u32) -> Option<PeerIndex> {
        let listed = home.checked_sub(LISTED).map(|host| host as PeerIndex);
        listed.or_else(|| self.origins.get(home as usize).copied())
    }

    /// How much longer the way from `a` to `b` is through this home, if it runs and both reach it.
    pub(super) fn detour(&self, a: PeerIndex, home: u32, b: PeerIndex, at: Nanos) -> Option<Nanos> {
        self.detour_via(a, self.find_home(home)?, b, at)
    }

    /// The same for any host.
    pub(super) fn detour_via(
        &self,
        a: PeerIndex,
        host: PeerIndex,
        b: PeerIndex,
        at: Nanos,
    ) -> Option<Nanos> {
        let by_host = self.path(a, host).delay + self.path(host, b).delay;
        (self.answers(host, a, at) && self.answers(host, b, at))
            .then(|| by_host.saturating_sub(self.path(a, b).delay))
    }

    fn answers(&self, host: PeerIndex, client: PeerIndex, at: Nanos) -> bool {
        let times = &self.running[host];
        let latest = times[..times.partition_point(|&(since, _)| since <= at)].last();
        latest.is_some_and(|&(_, running)| running) && self.connects(client, host, at)
    }

    /// The host of this home's relay, if it runs and `client` can reach it.
    pub(super) fn relay(&self, home: u32, client: PeerIndex, at: Nanos) -> Option<PeerIndex> {
        self.find_home(home).filter(|&it| self.answers(it, client, at))
    }

    /// The nearest origin whose relay `client` can use.
    pub(super) fn nearest_relay(&self, client: PeerIndex, at: Nanos) -> Option<u32> {
        self.nearest(0..self.origins.len() as u32, client, at)
    }

    /// The same among two listed seeders of each region, drawn at random.
    pub(super) fn nearest_listed(
        &self,
        client: PeerIndex,
        at: Nanos,
        rng: &mut impl Rng,
    ) -> Option<u32> {
        let drawn = self.listed.iter().flat_map(|region| region.sample(rng, 2));
        self.nearest(drawn.map(|&host| LISTED + host as u32), client, at)
    }

    fn nearest(
        &self,
        homes: impl Iterator<Item = u32>,
        client: PeerIndex,
        at: Nanos,
    ) -> Option<u32> {
        let delay_to = |home| Some((self.path(client, self.relay(home, client, at)?).delay, home));
        homes.filter_map(delay_to).min_by_key(|&(delay, _)| delay).map(|(_, home)| home)
    }
}

/// Hosts that share an address have the first one's, and differ by port.
fn addresses(plan: &Plan) -> Vec<SocketAddr> {
    let mut firsts = BTreeMap::new();
    let address = |host: PeerIndex| {
        let name = plan.peers[host].address.as_ref();
        let first = name.map_or(host, |name| *firsts.entry(name).or_insert(host));
        let ip = Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + first as u32);
        (ip, PORT.wrapping_add((host - first) as u16)).into()
    };
    (0..plan.peers.len()).map(address).collect()
}

fn running_times(plan: &Plan) -> Vec<Vec<(Nanos, bool)>> {
    let mut times = vec![Vec::new(); plan.peers.len()];
    for step in &plan.steps {
        let (host, running) = match step.action {
            Action::Start(host) | Action::Resume(host) => (host, true),
            Action::Stop(host, _) | Action::Pause(host) | Action::Freeze(host) => (host, false),
            _ => continue,
        };
        times[host].push((step.at_us * MICROSECOND, running));
    }
    times
}
