//! Draws who takes part, on what links, and who can reach whom.

use patchswarm_scenario::{
    ArriveShape, AttackKind, Fault, FaultKind, Group, Link, Nat, Role, Scenario,
};

use super::{Dice, HORIZON_S, faults, rounded};

/// Drawing from more attacks would change the launch of every seed, and with it every figure and
/// every failure that the journal names. Later ones are drawn only on request.
pub(super) const DRAWN_ATTACKS: &[AttackKind] = AttackKind::ALL.split_at(13).0;

const SITES: [&str; 3] = ["main", "east", "west"];
/// Patches this small have blocks of 16 KiB, and so generations of this size.
const GENERATION_BYTES: usize = 512 << 10;
const BLOCK_MBIT: f64 = (GENERATION_BYTES / 32 * 8) as f64 / 1e6;
const GENERATIONS_MAX: usize = 12;
/// An expulsion may need a stamp, a key, a suspect block and a proof to cross four hops each in
/// two key intervals. No protocol could if a block's upload, or a round trip, took much more than
/// this share of one.
const HOP_SHARE_MAX: f64 = 0.1;
/// The slowest uplink in the launch's own scenarios.
const UP_MBIT_MIN: f64 = 0.5;
const HOPS_MAX: usize = 4;

struct Swarm<'a> {
    dice: &'a mut Dice,
    attacks: &'a [AttackKind],
    scenario: Scenario,
    /// About how long the launch takes undisturbed.
    busy_s: f64,
    /// The slowest that an uplink may be.
    up_mbit_min: f64,
    sites: &'static [&'static str],
    /// Each group's hops from the origins. It reaches only its own tier and the next ones.
    tiers: Vec<usize>,
}

/// A launch with no faults but a lasting topology, and about how long it is busy.
pub(super) fn draw(dice: &mut Dice, seed: u64, attacks: &[AttackKind]) -> (Scenario, f64) {
    let key_interval_s = dice.skewed(0.5..5.0);
    let patch_bytes = patch_bytes(dice);
    let transfer_s = dice.between(6.0..30.0);
    let up_mbit_min = (patch_bytes as f64 * 8e-6 / transfer_s)
        .max(BLOCK_MBIT / (HOP_SHARE_MAX * key_interval_s))
        .max(UP_MBIT_MIN);
    let scenario = Scenario {
        name: format!("random-{seed}"),
        seed,
        patch_mib: patch_bytes as f64 / f64::from(1 << 20),
        key_interval_s,
        max_skew_s: dice.pick(&[0.25, 0.5, 0.5, 1.0]),
        deadline_s: HORIZON_S,
        warm_up_s: None,
        due_s: None,
        buffer_ms: dice.pick(&[40.0, 100.0, 100.0, 250.0]),
        groups: Vec::new(),
        links: Vec::new(),
        faults: Vec::new(),
        service: false,
        seeder_list: false,
        time_service: None,
        correct_clocks: false,
        time_faults: Vec::new(),
        withdrawals: Vec::new(),
        changes: Vec::new(),
        channel: false,
        hotfixes: Vec::new(),
    };
    let busy_s = patch_bytes as f64 * 8e-6 / up_mbit_min / 2.0 + 3.0 * key_interval_s;
    let sites = &SITES[..dice.count(1, SITES.len())];
    let mut swarm =
        Swarm { dice, attacks, scenario, busy_s, up_mbit_min, sites, tiers: Vec::new() };
    swarm.populate();
    swarm.join_sites();
    swarm.unlink_far_tiers();
    (swarm.scenario, busy_s)
}

/// A group with no optional key set.
pub(super) fn plain_group(
    name: String,
    role: Role,
    count: usize,
    up_mbit: f64,
    down_mbit: f64,
) -> Group {
    Group {
        name,
        role,
        count,
        up_mbit,
        down_mbit,
        site: SITES[0].into(),
        arrive_s: [0.0; 2],
        arrive_shape: ArriveShape::Uniform,
        changed_percent: None,
        linger_s: None,
        commits: false,
        beta: false,
        upload_copies: None,
        goal_s: None,
        min_mbit: None,
        disk_mb_s: None,
        hashes_last: false,
        clock_offset_s: 0.0,
        nat: Nat::None,
        port_mapping: None,
        ipv6: false,
        udp_blocked: false,
        line: Default::default(),
        address: None,
        attack: None,
        attack_from_s: None,
        attack_per_s: None,
        tickets: None,
    }
}

fn patch_bytes(dice: &mut Dice) -> usize {
    let whole = dice.count(1, GENERATIONS_MAX) * GENERATION_BYTES;
    match dice.count(0, 19) {
        0 => dice.pick(&[0, 1, 1023, 1025, 70_001]),
        1..=3 => whole + dice.count(0, 2) - 1,
        _ => whole - dice.count(0, GENERATION_BYTES - 1),
    }
}

impl Swarm<'_> {
    fn populate(&mut self) {
        let depth = if self.dice.chance(0.35) { self.dice.count(2, HOPS_MAX) } else { 1 };
        // One group each, so that a fault can single one out.
        for _ in 0..self.dice.count(1, 3) {
            self.add("origin", Role::Origin, 1, 0);
        }
        if self.dice.chance(0.7) {
            let (count, tier) = (self.dice.count(1, 3), self.dice.count(1, depth));
            self.add("seeder", Role::Seeder, count, tier);
            self.vary(false);
        }
        for tier in 1..depth {
            let count = self.dice.count(1, 3);
            self.add("relay", Role::Player, count, tier);
        }
        let peers = self.dice.count(5.max(self.peers() + 1), 40);
        let attack_share = self.dice.pick(&[0.0, 0.05, 0.05, 0.15, 0.3, 0.6]);
        let mut attackers = ((peers - self.peers() - 1) as f64 * attack_share).ceil() as usize;
        while attackers > 0 {
            let (count, tier) = (self.dice.count(1, attackers), self.dice.count(1, depth));
            let role = if self.dice.chance(0.2) { Role::Seeder } else { Role::Player };
            self.add("attacker", role, count, tier);
            self.arm();
            attackers -= count;
        }
        let mut tier = depth;
        while self.peers() < peers {
            let count = self.dice.count(1, 12.min(peers - self.peers()));
            self.add("player", Role::Player, count, tier);
            self.vary(true);
            tier = self.dice.count(1, depth);
        }
    }

    fn peers(&self) -> usize {
        self.scenario.groups.iter().map(|group| group.count).sum()
    }

    fn add(&mut self, kind: &str, role: Role, count: usize, tier: usize) {
        let dice = &mut self.dice;
        let faster = if role == Role::Player { 1.0..6.0 } else { 1.0..20.0 };
        let up_mbit = rounded(self.up_mbit_min * dice.skewed(faster));
        let late = role == Role::Player || dice.chance(0.15);
        let last_s =
            if late && dice.chance(0.8) { dice.skewed(0.0..self.busy_s * 2.0) } else { 0.0 };
        let name = format!("{kind}{}", self.tiers.len());
        self.tiers.push(tier);
        let down_mbit = rounded(up_mbit * dice.skewed(1.0..10.0));
        self.scenario.groups.push(Group {
            site: dice.pick(self.sites).into(),
            arrive_s: [0.0, last_s],
            arrive_shape: dice.pick(&[ArriveShape::Uniform, ArriveShape::Front]),
            ..plain_group(name, role, count, up_mbit, down_mbit)
        });
    }

    /// Gives the newest group a home router, a wrong clock or little patience.
    fn vary(&mut self, may_leave: bool) {
        let (dice, skew_s) = (&mut self.dice, self.scenario.max_skew_s);
        let Some(group) = self.scenario.groups.last_mut() else { return };
        group.nat = dice.pick(&[Nat::None, Nat::None, Nat::None, Nat::Cone, Nat::Symmetric]);
        group.linger_s = (may_leave && dice.chance(0.4)).then(|| dice.skewed(0.0..10.0));
        group.clock_offset_s = match dice.count(0, 9) {
            0 => dice.skewed(1.05 * skew_s..100.0 * skew_s) * dice.pick(&[-1.0, 1.0]),
            1..=3 => dice.between(-0.95 * skew_s..0.95 * skew_s),
            _ => 0.0,
        };
    }

    /// Makes attackers of the newest group.
    fn arm(&mut self) {
        let dice = &mut self.dice;
        let Some(group) = self.scenario.groups.last_mut() else { return };
        group.attack = Some(dice.pick(self.attacks));
        group.attack_from_s = dice.chance(0.6).then(|| dice.between(0.0..self.busy_s));
        group.attack_per_s = dice.chance(0.5).then(|| dice.skewed(0.1..20.0));
    }

    fn join_sites(&mut self) {
        let groups = &self.scenario.groups;
        let in_use = |site: &&str| groups.iter().any(|group| group.site == *site);
        let sites: Vec<_> = self.sites.iter().copied().filter(in_use).collect();
        let rtt_ms_max = (HOP_SHARE_MAX * self.scenario.key_interval_s * 1e3).min(250.0);
        for (index, &a) in sites.iter().enumerate() {
            for &b in &sites[index..] {
                self.scenario.links.push(Link {
                    sites: [a.into(), b.into()],
                    rtt_ms: self.dice.between(0.0..rtt_ms_max / if a == b { 4.0 } else { 1.0 }),
                    loss_percent: self.dice.pick(&[0.0, 0.0, 0.0, 0.1, 0.5, 2.0]),
                });
            }
        }
    }

    fn unlink_far_tiers(&mut self) {
        let Scenario { groups, faults, .. } = &mut self.scenario;
        for (near, near_tier) in groups.iter().zip(&self.tiers) {
            let far = groups.iter().zip(&self.tiers).filter(|&(_, &tier)| tier > near_tier + 1);
            faults.extend(far.map(|(far, _)| Fault {
                from: Some(near.name.clone()),
                ..faults::lasting(FaultKind::Unlink, far, 0.0)
            }));
        }
    }
}
