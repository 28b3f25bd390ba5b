//! The machines of a launch that spans several, and what is done to them from outside.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::timeline::Machine;
use crate::{Action, Cut, Link, PeerIndex, Plan, Role, ScenarioError, Step, Stop, micros};

/// A fleet file; `lab/README.md` explains each key. A machine's number is its place in `hosts`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    /// Each machine's name or IPv4 address.
    pub hosts: Vec<String>,
    /// Each machine uses this port, and two more for each of its peers.
    #[serde(default = "default_first_port")]
    pub first_port: u16,
    /// The machines at each site.
    #[serde(default)]
    pub sites: BTreeMap<String, Vec<usize>>,
    /// Peers that have a machine to themselves, by name.
    #[serde(default)]
    pub alone: BTreeMap<String, usize>,
    /// The delay and loss that the network has between sites.
    #[serde(default, rename = "link")]
    pub links: Vec<Link>,
    /// The cuts that somebody else makes.
    #[serde(default, rename = "partition")]
    pub partitions: Vec<Partition>,
}

/// Machines that reach only each other for a while.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Partition {
    /// Which.
    pub machines: Vec<usize>,
    /// From when.
    pub at_s: f64,
    /// For how long; by default, for good.
    pub for_s: Option<f64>,
}

impl Fleet {
    /// Reads and validates a fleet file.
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        std::fs::read_to_string(path).map_err(|e| ScenarioError::Read(path.into(), e))?.parse()
    }

    /// This fleet's real delays and cuts, as a clock sees them that is `factor` times slower.
    pub fn slowed(mut self, factor: u32) -> Self {
        let factor = f64::from(factor);
        self.links.iter_mut().for_each(|link| link.rtt_ms /= factor);
        for partition in &mut self.partitions {
            partition.at_s /= factor;
            partition.for_s = partition.for_s.map(|for_s| for_s / factor);
        }
        self
    }

    /// The machine of each peer. They are dealt out in turn, so each machine has its part of every
    /// group. A group whose site the fleet names is dealt to that site's machines alone.
    ///
    /// On a channel, origins and mirrors share the store's folder, so all go where the first origin does.
    pub fn place(&self, plan: &Plan) -> Vec<usize> {
        let everywhere = self.shared(0..self.hosts.len());
        let sites: BTreeMap<_, _> =
            self.sites.iter().map(|(site, all)| (site, self.shared(all.iter().copied()))).collect();
        let mut dealt = BTreeMap::<&[usize], usize>::new();
        let mut deal = |peer: &crate::Peer| {
            if let Some(&machine) = self.alone.get(&peer.name) {
                return machine;
            }
            let machines = sites.get(&peer.site).unwrap_or(&everywhere);
            let turn = dealt.entry(machines).or_default();
            *turn += 1;
            machines[(*turn - 1) % machines.len()]
        };
        let studio = plan.origins().next().filter(|_| plan.channel).map(|it| deal(&plan.peers[it]));
        let place = |peer: &crate::Peer| match (peer.role, studio) {
            (Role::Origin | Role::Mirror, Some(studio)) => studio,
            _ => deal(peer),
        };
        plan.peers.iter().map(place).collect()
    }

    /// Those of `machines` that no peer has to itself.
    fn shared(&self, machines: impl Iterator<Item = usize>) -> Vec<usize> {
        machines.filter(|machine| self.alone.values().all(|taken| taken != machine)).collect()
    }

    /// A name in `alone` that no peer of `plan` has.
    pub fn stranger(&self, plan: &Plan) -> Option<&String> {
        self.alone.keys().find(|&name| plan.peers.iter().all(|peer| peer.name != *name))
    }

    /// `plan`, without the links that the real network has already.
    pub fn to_impose(&self, plan: &Plan) -> Plan {
        let mut plan = plan.clone();
        plan.links.retain(|link| !self.links.contains(link));
        plan
    }

    /// `plan`, with the sites, links and cuts that this fleet adds to it.
    pub fn declare(&self, plan: &Plan) -> Plan {
        let (homes, mut plan) = (self.place(plan), self.to_impose(plan));
        for (site, machines) in &self.sites {
            peers_on(machines, &homes).for_each(|peer| plan.peers[peer].site.clone_from(site));
        }
        plan.links.extend(self.links.iter().cloned());
        for partition in &self.partitions {
            let (index, from_us) = (plan.cuts.len(), micros(partition.at_s));
            let until_us = partition.for_s.map(|s| from_us + micros(s));
            let side = peers_on(&partition.machines, &homes).collect();
            plan.cuts.push(Cut { from_us, until_us, side, other_side: None });
            plan.steps.push(Step { at_us: from_us, action: Action::Cut(index) });
            plan.steps.extend(until_us.map(|at_us| Step { at_us, action: Action::Heal(index) }));
        }
        plan.tidy_steps();
        plan
    }

    fn check(&self) -> Result<(), String> {
        if self.hosts.is_empty() || BTreeSet::from_iter(&self.hosts).len() < self.hosts.len() {
            return Err("list at least one host, and none twice".into());
        }
        for machines in self.sites.values().chain(self.partitions.iter().map(|p| &p.machines)) {
            if machines.is_empty() || machines.iter().any(|&machine| machine >= self.hosts.len()) {
                return Err(format!("list machines by number, 0 to {}", self.hosts.len() - 1));
            }
        }
        if self.alone.values().any(|&machine| machine >= self.hosts.len()) {
            return Err(format!("give `alone` machines by number, 0 to {}", self.hosts.len() - 1));
        }
        let everywhere = Vec::from_iter(0..self.hosts.len());
        let mut places = self.sites.values().chain([&everywhere]);
        if places.any(|machines| self.shared(machines.iter().copied()).is_empty()) {
            return Err("`alone` leaves a site no machine for its other peers".into());
        }
        let sited: Vec<_> = self.sites.values().flatten().collect();
        if BTreeSet::from_iter(&sited).len() < sited.len() {
            return Err("a machine can be at only one site".into());
        }
        let mut ends = self.links.iter().flat_map(|link| &link.sites);
        match ends.find(|&site| !self.sites.contains_key(site)) {
            Some(site) => Err(format!("a link ends at \"{site}\"; add it to [sites]")),
            None => Ok(()),
        }
    }
}

impl FromStr for Fleet {
    type Err = ScenarioError;

    fn from_str(text: &str) -> Result<Self, ScenarioError> {
        let invalid = |problem| ScenarioError::Invalid { place: "the fleet file".into(), problem };
        let fleet: Self = toml::from_str(text).map_err(|error| invalid(error.to_string()))?;
        fleet.check().map_err(invalid)?;
        Ok(fleet)
    }
}

impl Plan {
    /// Whether the steps before that time leave each peer started.
    pub fn started_before(&self, at_us: u64) -> Vec<bool> {
        let mut started = vec![false; self.peers.len()];
        for step in self.steps.iter().take_while(|step| step.at_us < at_us) {
            match step.action {
                Action::Start(peer) => started[peer] = true,
                Action::Stop(peer, _) => started[peer] = false,
                _ => {}
            }
        }
        started
    }

    /// Adds, for the bound's sake, the outages and clock steps that befell the machine of `peers`.
    pub fn suffer(&mut self, peers: &BTreeSet<PeerIndex>, machine: &Machine) {
        for outage in &machine.outages {
            let (from_us, until_us) = (outage.from_us, outage.until_us);
            let started = self.started_before(until_us);
            self.steps.retain(|step| match step.action {
                Action::Start(peer) | Action::Resume(peer) if peers.contains(&peer) => {
                    !(from_us..until_us).contains(&step.at_us)
                }
                _ => true,
            });
            let stop = |&peer| Step { at_us: from_us, action: Action::Stop(peer, Stop::Crash) };
            let start = |&peer| Step { at_us: until_us, action: Action::Start(peer) };
            let restarts = peers.iter().filter(|&&peer| started[peer]).map(start);
            // Ahead of the plan's own steps of the same instant.
            self.steps.splice(0..0, peers.iter().map(stop).chain(restarts));
            self.tidy_steps();
        }
        for jump in &machine.clock_steps {
            let action = |peer| Action::StepClock(peer, jump.by_us);
            self.steps.extend(peers.iter().map(|&p| Step { at_us: jump.at_us, action: action(p) }));
        }
        self.tidy_steps();
    }

    fn tidy_steps(&mut self) {
        self.steps.retain(|step| step.at_us < self.deadline_us);
        self.steps.sort_by_key(|step| step.at_us);
    }
}

fn peers_on(machines: &[usize], homes: &[usize]) -> impl Iterator<Item = PeerIndex> {
    (0..homes.len()).filter(|&peer| machines.contains(&homes[peer]))
}

fn default_first_port() -> u16 {
    7400
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::{ClockStep, Outage};
    use crate::{Bound, example};

    fn plan(rest: &str) -> Plan {
        Plan::draw(&example(rest).parse().unwrap())
    }

    fn fleet(rest: &str) -> Result<Fleet, ScenarioError> {
        format!("hosts = ['a', 'b', 'c']\n{rest}").parse()
    }

    #[test]
    fn peers_are_dealt_in_turn_unless_their_site_is_named() {
        let plan = plan("site = 'eu'");
        assert_eq!(fleet("").unwrap().place(&plan), [0, 1, 2, 0, 1, 2, 0, 1, 2, 0, 1]);
        let sited = fleet("sites = { eu = [1, 2] }").unwrap();
        assert_eq!(sited.place(&plan), [0, 1, 2, 1, 2, 1, 2, 1, 2, 1, 2]);
    }

    #[test]
    fn no_other_peer_is_dealt_to_the_machine_of_one_that_is_alone() {
        let (plan, fleet) = (plan(""), fleet("alone = { origin-0 = 1 }").unwrap());
        assert_eq!(fleet.place(&plan), [1, 0, 2, 0, 2, 0, 2, 0, 2, 0, 2]);
        assert_eq!(fleet.stranger(&plan), None);
        assert!(self::fleet("alone = { origin-1 = 1 }").unwrap().stranger(&plan).is_some());
    }

    #[test]
    fn a_link_that_the_network_has_is_judged_once_and_not_imposed() {
        let plan = plan("site = 'eu'\n[[link]]\nsites = ['main', 'eu']\nrtt_ms = 80");
        let with = |ms| {
            let link = format!("link = [{{ sites = ['main', 'eu'], rtt_ms = {ms} }}]");
            fleet(&format!("sites = {{ main = [0], eu = [1, 2] }}\n{link}")).unwrap()
        };
        assert_eq!(with(80).to_impose(&plan).links, []);
        assert_eq!(with(80).declare(&plan).links, plan.links);
        assert_eq!(with(400).slowed(5).declare(&plan).links, plan.links);
        assert_eq!(with(20).to_impose(&plan).links, plan.links);
    }

    #[test]
    fn declared_links_and_cuts_follow_the_machines() {
        let fleet = fleet(
            "sites = { eu = [0], us = [1, 2] }
            link = [{ sites = ['eu', 'us'], rtt_ms = 80 }]
            partition = [{ machines = [2], at_s = 1, for_s = 2 }]",
        );
        let plan = fleet.unwrap().declare(&plan(""));
        assert!(plan.link(0, 1).is_some() && plan.link(1, 2).is_none());
        assert!(!plan.uncut(0, 2, micros(2.0)) && plan.uncut(2, 5, micros(2.0)));
        assert!(plan.uncut(0, 2, micros(3.0)) && plan.loses_all_origins(2));
    }

    /// Alone and undisturbed, each of these players needs ten seconds.
    #[test]
    fn what_befell_a_machine_lengthens_only_its_own_players_bounds() {
        let mut plan = plan("");
        let outage = Outage { from_us: 0, until_us: micros(3.0), ..Outage::default() };
        let step = |at_s, by_us| ClockStep { at_us: micros(at_s), by_us };
        let clock_steps = vec![step(5.0, 900_000), step(7.0, -900_000)];
        let machine = Machine { outages: vec![outage], clock_steps, ..Machine::default() };
        plan.suffer(&BTreeSet::from([1]), &machine);
        let bounds = Bound::of(&plan).peers_s;
        assert_eq!([1, 2].map(|peer| bounds[peer].unwrap().round()), [15.0, 10.0]);
    }

    #[test]
    fn mistakes_are_named() {
        for (rest, expected) in [
            ("sites = { eu = [3] }", "0 to 2"),
            ("alone = { origin-0 = 3 }", "0 to 2"),
            ("sites = { eu = [0] }\nalone = { origin-0 = 0 }", "no machine for its other peers"),
            ("sites = { eu = [0], us = [0] }", "only one site"),
            ("link = [{ sites = ['eu', 'us'] }]", "\"eu\""),
        ] {
            assert!(fleet(rest).unwrap_err().to_string().contains(expected), "{rest}");
        }
    }
}
