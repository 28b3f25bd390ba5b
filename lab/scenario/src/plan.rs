//! A scenario with all its random choices made.

use serde::{Deserialize, Serialize};

use crate::{
    AttackKind, Change, Cut, Group, Hotfix, Line, Link, Nat, Patch, PeerIndex, Release, Role,
    Scenario, Step, Turn, Withdrawal,
};

/// Everything that a harness must do. Times are microseconds from release.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// The scenario's name.
    pub name: String,
    /// The seed that this plan was drawn from.
    pub seed: u64,
    /// The patch's size.
    pub patch_bytes: u64,
    /// The time between two key disclosures.
    pub key_interval_us: u64,
    /// A clock further off than this is refused.
    pub max_skew_us: u64,
    /// The run ends here at the latest.
    pub deadline_us: u64,
    /// See [`Scenario::warm_up_s`](crate::Scenario::warm_up_s).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warm_up_us: Option<u64>,
    /// See [`Scenario::due_s`](crate::Scenario::due_s).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub due_us: Option<u64>,
    /// How much traffic a link queues before it drops, in time at its rate.
    pub buffer_us: u64,
    /// As the scenario has it; see [`Plan::listed_seeders`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub seeder_list: bool,
    /// Whether the origins name time servers; see [`Plan::time_server_error`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub time_service: bool,
    /// As the scenario has them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub time_faults: Vec<crate::TimeFault>,
    /// As the scenario has it. A player whose clock ends up wrong is then scored too, if it always has an origin.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub correct_clocks: bool,
    /// Group after group, in the scenario's order.
    pub peers: Vec<Peer>,
    /// Web servers, which run throughout. They take no part in the bound.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mirrors: Vec<Peer>,
    /// Delay and loss between sites; see [`Plan::link`].
    pub links: Vec<Link>,
    /// Partitions and unlinks; see [`Plan::reachable`].
    pub cuts: Vec<Cut>,
    /// When peers are short of processor time.
    #[serde(default)]
    pub starvations: Vec<Starvation>,
    /// As the scenario has them.
    #[serde(default)]
    pub withdrawals: Vec<Withdrawal>,
    /// As in the scenario.
    #[serde(default)]
    pub changes: Vec<Change>,
    /// See [`Scenario::channel`]. It is set whenever there is a hotfix.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub channel: bool,
    /// See [`Scenario::service`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub service: bool,
    /// As in the scenario; see [`Plan::offers`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hotfixes: Vec<Hotfix>,
    /// Arrivals, faults and their undoing before the deadline, in order.
    pub steps: Vec<Step>,
}

/// One machine in the launch.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Peer {
    /// Unique, and fit to name a folder.
    pub name: String,
    /// The name of its group.
    pub group: String,
    /// What it does.
    pub role: Role,
    /// Its uplink.
    pub up_mbit: f64,
    /// Its downlink.
    pub down_mbit: f64,
    /// Where it is.
    pub site: String,
    /// The home router in front of it.
    pub nat: Nat,
    /// How that router forwards a port, if it does.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub port_mapping: Option<crate::PortMapping>,
    /// Whether it also has IPv6.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ipv6: bool,
    /// Whether its network lets no UDP through.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub udp_blocked: bool,
    /// What its line does to packets.
    #[serde(default, skip_serializing_if = "Line::is_clean")]
    pub line: Line,
    /// Names the IP address that it shares with others.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// When it first starts.
    pub arrive_us: u64,
    /// How much of the game has changed since the version that it has, if it has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changed_percent: Option<f64>,
    /// How long it stays after saving; `None` is to the end.
    pub linger_us: Option<u64>,
    /// Whether it changes its game once it has saved.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub commits: bool,
    /// Whether it follows the beta channel.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub beta: bool,
    /// Its `--upload-budget`, in patches.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub upload_copies: Option<f64>,
    /// Its `--deadline`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub goal_us: Option<u64>,
    /// Its `--min-mbit`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_mbit: Option<f64>,
    /// See [`Group::disk_mb_s`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_mb_s: Option<f64>,
    /// See [`Group::hashes_last`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hashes_last: bool,
    /// How wrong its wall clock is on arrival.
    pub clock_offset_us: i64,
    /// `None` for an honest peer.
    pub attack: Option<Attack>,
    /// Whether it must finish: an honest player whose clock ends up in bounds,
    /// and which is not removed for good.
    pub scored: bool,
}

/// A shortage of processor time. It is the machines', so it outlasts a victim's restart.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Starvation {
    /// Whom it strikes.
    pub victims: Vec<PeerIndex>,
    /// When it begins.
    pub from_us: u64,
    /// When it ends, if ever.
    pub until_us: Option<u64>,
    /// What each victim has meanwhile.
    pub cores: f64,
}

/// How and when a peer attacks.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Attack {
    /// What it does.
    pub kind: AttackKind,
    /// It behaves honestly until then.
    pub from_us: u64,
    /// Bad blocks or messages a second; `None` is as many as it can.
    pub per_s: Option<f64>,
    /// How many tickets it starts with.
    pub tickets: usize,
}

/// One of [`Plan::later_ledgers`]. It follows all before it, and keeps their effects.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PlannedLedger {
    /// When it is signed.
    pub at_us: u64,
    /// How many origins the publisher hands it to, if not all.
    pub origins: Option<usize>,
    /// When the store gets it.
    pub store_us: Option<u64>,
    /// What it does to the launch's release.
    pub effect: Effect,
}

/// See [`PlannedLedger::effect`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    /// Nothing.
    None,
    /// The channel names another release.
    Replaces,
    /// The release is withdrawn.
    Withdraws,
    /// The studio takes this turn with a later release.
    Hotfix(Release, Turn),
}

impl Plan {
    /// The same plan with its mirrors after its peers, for whatever wires machines together.
    pub fn hosts(&self) -> Self {
        let peers = [&self.peers[..], &self.mirrors].concat();
        Self { peers, mirrors: Vec::new(), ..self.clone() }
    }

    /// The patch's bytes.
    pub fn patch(&self) -> Patch {
        Patch::new(self.seed, self.patch_bytes)
    }

    /// The seeders on the publisher's list, site by site. It cannot tell which are hostile.
    pub fn listed_seeders<T>(&self, entry: impl Fn(PeerIndex) -> T) -> Vec<Vec<T>> {
        let mut sites = std::collections::BTreeMap::<_, Vec<_>>::new();
        for (index, peer) in self.peers.iter().enumerate() {
            if self.seeder_list && peer.role == Role::Seeder && peer.nat == Nat::None {
                sites.entry(&peer.site).or_default().push(entry(index));
            }
        }
        sites.into_values().collect()
    }

    /// The origins, in the order in which the manifest lists them.
    pub fn origins(&self) -> impl Iterator<Item = PeerIndex> + '_ {
        (0..self.peers.len()).filter(|&i| self.peers[i].role == Role::Origin)
    }

    /// The players that must finish.
    pub fn scored(&self) -> impl Iterator<Item = PeerIndex> + '_ {
        (0..self.peers.len()).filter(|&i| self.peers[i].scored)
    }

    /// The withdrawals that the publisher has signed.
    pub fn true_withdrawals(&self) -> impl Iterator<Item = &Withdrawal> {
        self.withdrawals.iter().filter(|it| !it.forged)
    }

    /// Whether the game has a ledger. A plain launch has none.
    pub fn has_ledger(&self) -> bool {
        self.channel
            || !self.withdrawals.is_empty()
            || !self.changes.is_empty()
            || self.peers.iter().any(|it| it.commits)
    }

    /// The ledgers after the first, in order. The one at place `n` here has the number `n + 1`.
    pub fn later_ledgers(&self) -> Vec<PlannedLedger> {
        let planned = |at_s, origins, store_s: Option<f64>, effect| PlannedLedger {
            at_us: crate::micros(at_s),
            origins,
            store_us: store_s.map(crate::micros),
            effect,
        };
        let withdrawal =
            |it: &Withdrawal| planned(it.at_s, it.origins, it.store_s, Effect::Withdraws);
        let change = |it: &Change| {
            let effect = if it.replaces { Effect::Replaces } else { Effect::None };
            planned(it.at_s, it.origins, it.store_s, effect)
        };
        let mut all = Vec::from_iter(self.true_withdrawals().map(withdrawal));
        all.extend(self.changes.iter().map(change).chain(self.hotfix_ledgers()));
        all.sort_by_key(|it| it.at_us);
        all
    }

    /// When the mirrors get a withdrawal, if they do.
    pub fn upload_us(&self) -> Option<u64> {
        self.true_withdrawals().filter_map(|it| it.upload_s).map(crate::micros).min()
    }

    /// The keys in use that only the simulator can carry out.
    pub fn simulator_keys(&self) -> Vec<&'static str> {
        let any = |has: fn(&Peer) -> bool| self.peers.iter().any(has);
        let any_hotfix = |has: fn(&Hotfix) -> bool| self.hotfixes.iter().any(has);
        let keys = [
            ("beta", any(|peer| peer.beta) || any_hotfix(|it| it.beta)),
            ("drops_percent", any_hotfix(|it| it.drops_percent > 0.0)),
            ("a hotfix's origins", any_hotfix(|it| it.origins.is_some())),
            ("withdrawal", !self.withdrawals.is_empty()),
            ("change", !self.changes.is_empty()),
            ("commits", any(|peer| peer.commits)),
            ("disk_mb_s", any(|peer| peer.disk_mb_s.is_some())),
            ("time_fault", !self.time_faults.is_empty()),
        ];
        keys.into_iter().filter_map(|(key, is_used)| is_used.then_some(key)).collect()
    }

    /// Whether a wall clock that is wrong by `error_us` must be served.
    pub fn clock_in_bounds(&self, error_us: i64) -> bool {
        error_us.unsigned_abs() <= self.max_skew_us
    }
}

impl Scenario {
    /// The same launch with no `line` and no `new_port`. Arrivals and other faults' victims stay
    /// as they were, so that the two runs can be compared.
    pub fn on_clean_lines(mut self) -> Self {
        self.groups.iter_mut().for_each(|group| group.line = Line::default());
        self.faults.retain(|fault| fault.kind != crate::FaultKind::NewPort);
        self
    }

    /// The same launch with the whole game shipped to every player, as one plain patch.
    pub fn without_deltas(mut self) -> Self {
        self.groups.iter_mut().for_each(|group| group.changed_percent = None);
        self
    }

    /// The same launch with a disk of this speed for every honest player that has none.
    pub fn with_disks(mut self, mb_s: f64) -> Self {
        let is_honest_player = |it: &&mut Group| it.role == Role::Player && it.attack.is_none();
        for group in self.groups.iter_mut().filter(is_honest_player) {
            group.disk_mb_s.get_or_insert(mb_s);
        }
        self
    }

    /// The same launch with every attacker honest. Arrivals and victims stay as
    /// they were, so that the two runs can be compared.
    pub fn without_attacks(mut self) -> Self {
        for group in &mut self.groups {
            (group.attack, group.attack_from_s, group.attack_per_s) = (None, None, None);
            group.tickets = None;
        }
        self
    }
}

impl Peer {
    /// Whether it never attacks.
    pub fn honest(&self) -> bool {
        self.attack.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::example;

    fn scenario() -> Scenario {
        let rest = "arrive_s = [0, 9]\nattack = 'flood'
            [[fault]]\nat_s = 10\nkind = 'crash'\ngroup = 'home'\ncount = 3\nfor_s = 1";
        example(rest).parse().unwrap()
    }

    #[test]
    fn the_seed_decides_the_plan() {
        assert_eq!(Plan::draw(&scenario()), Plan::draw(&scenario()));
        let other = Plan::draw(&Scenario { seed: 2, ..scenario() });
        assert_ne!(Plan::draw(&scenario()).steps, other.steps);
    }

    #[test]
    fn disarming_attackers_changes_nothing_else() {
        let (with, without) = (Plan::draw(&scenario()), Plan::draw(&scenario().without_attacks()));
        assert_eq!(with.steps, without.steps);
        assert_eq!((with.scored().count(), without.scored().count()), (0, 10));
    }
}
