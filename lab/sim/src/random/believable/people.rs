//! Draws who takes part: on what lines, behind what routers, and when they come and go.

use std::ops::Range;

use patchswarm_scenario::{ArriveShape, AttackKind, Group, Nat, Role};

use super::super::{rounded, swarm};
use super::{Draft, MOBILE, SATELLITE};

/// The attacks that there were when the generator was fixed.
pub(super) const ATTACKS: &[AttackKind] = AttackKind::ALL.split_at(17).0;
const UP_MBIT_MIN: f64 = 0.5;

/// A kind of access line, with its real speeds.
#[derive(Clone, Copy)]
pub(super) struct Line {
    pub(super) name: &'static str,
    pub(super) up_mbit: f64,
    pub(super) down_mbit: f64,
}

const ORIGIN: Line = Line { name: "origin", up_mbit: 2000.0, down_mbit: 2000.0 };
const SEEDER: Line = Line { name: "seeder", up_mbit: 1000.0, down_mbit: 1000.0 };
const FIBRE: Line = Line { name: "fibre", up_mbit: 100.0, down_mbit: 500.0 };
const CABLE: Line = Line { name: "cable", up_mbit: 25.0, down_mbit: 250.0 };
const DSL: Line = Line { name: "dsl", up_mbit: 10.0, down_mbit: 75.0 };
const PHONE: Line = Line { name: MOBILE, up_mbit: 15.0, down_mbit: 80.0 };
const DISH: Line = Line { name: SATELLITE, up_mbit: 10.0, down_mbit: 100.0 };

impl Draft {
    pub(super) fn populate(&mut self, peers: usize, add_players: fn(&mut Self, usize)) {
        let regions = self.regions;
        // One group each, so that a fault can single one out.
        for number in 0..self.dice.count(2, 4) {
            let site = regions[number % regions.len()];
            self.add(format!("origin{number}"), Role::Origin, 1, ORIGIN, site);
        }
        let seeders = (peers as f64 * self.dice.between(0.02..0.04)) as usize;
        for (site, count) in regions.iter().zip(self.split_by_region(seeders)) {
            self.add(format!("seeder-{site}"), Role::Seeder, count, SEEDER, site);
        }
        let rush_s = if self.dice.chance(0.35) {
            self.dice.between(3.0..10.0)
        } else {
            self.dice.between(0.3 * self.wait_s..self.wait_s)
        };
        let first = self.scenario.groups.len();
        self.add_attackers(peers);
        let players = peers - self.scenario.groups.iter().map(|group| group.count).sum::<usize>();
        add_players(self, players);
        for group in &mut self.scenario.groups[first..] {
            if group.arrive_s == [0.0; 2] {
                (group.arrive_s, group.arrive_shape) = ([0.0, rush_s], ArriveShape::Front);
            }
        }
        self.scenario.groups.retain(|group| group.count > 0);
    }

    fn add_attackers(&mut self, peers: usize) {
        let attackers = peers * self.dice.pick(&[0, 1, 3, 5, 5, 5]) / 100;
        let weights: Vec<_> = (0..self.dice.count(1, 8)).map(|_| self.weight()).collect();
        let together_s = self.dice.chance(0.5).then(|| self.dice.between(0.0..self.wait_s));
        for (number, count) in split(attackers, &weights).into_iter().enumerate() {
            let (kind, site) = (self.dice.pick(ATTACKS), self.dice.pick(self.regions));
            let alone_s = self.dice.chance(0.5).then(|| self.dice.between(0.0..self.wait_s));
            let per_s = self.dice.chance(0.4).then(|| self.dice.skewed(0.2..10.0));
            let nat = self.dice.pick(&[Nat::None, Nat::None, Nat::Cone]);
            let group = self.add(format!("{kind}{number}"), Role::Player, count, FIBRE, site);
            (group.attack, group.attack_from_s) = (Some(kind), together_s.or(alone_s));
            (group.attack_per_s, group.nat) = (per_s, nat);
        }
    }

    /// With this `chance`, a part of the players that lies in the range of `shares`.
    pub(super) fn some_of(&mut self, players: usize, chance: f64, shares: Range<f64>) -> usize {
        let share = if self.dice.chance(chance) { self.dice.between(shares) } else { 0.0 };
        (players as f64 * share).ceil() as usize
    }

    pub(super) fn add_players(&mut self, players: usize) {
        let mobile = self.some_of(players, 0.5, 0.03..0.15);
        let satellite = self.some_of(players, 0.2, 0.005..0.03);
        let late = self.some_of(players, 0.4, 0.05..0.25);
        let wrong_clock = self.some_of(players, 0.3, 0.002..0.01);
        self.add_homes(MOBILE.into(), mobile, PHONE, MOBILE, Nat::Symmetric);
        self.add_homes(SATELLITE.into(), satellite, DISH, SATELLITE, Nat::Symmetric);

        let (site, from_s) = (self.dice.pick(self.regions), self.dice.between(0.5..1.5));
        let wave =
            [from_s, from_s + self.dice.between(0.05..1.0)].map(|at| rounded(at * self.wait_s));
        self.add_homes("late".into(), late, CABLE, site, Nat::Cone).arrive_s = wave;
        let error_s = self.dice.skewed(2.0..3600.0) * self.dice.pick(&[-1.0, 1.0]);
        self.add_homes("wrong-clock".into(), wrong_clock, CABLE, site, Nat::Cone).clock_offset_s =
            error_s;
        let lines = [(FIBRE, 0.1..0.4), (CABLE, 0.4..0.7), (DSL, 0.05..0.25)];
        let lines = lines.map(|(line, weights)| (line, self.dice.between(weights)));
        self.add_wired(players - mobile - satellite - late - wrong_clock, &lines);
    }

    /// Most players: a group for each region, kind of line and kind of router. Each line has a weight.
    pub(super) fn add_wired(&mut self, players: usize, lines: &[(Line, f64)]) {
        let dice = &mut self.dice;
        let weights = Vec::from_iter(lines.iter().map(|&(_, weight)| weight));
        let (behind, symmetric) = (dice.between(0.5..0.95), dice.between(0.1..0.4));
        let nats = [1.0 - behind, behind * (1.0 - symmetric), behind * symmetric];
        for (site, count) in self.regions.iter().zip(self.split_by_region(players)) {
            for (&(line, _), count) in lines.iter().zip(split(count, &weights)) {
                let kinds = [Nat::None, Nat::Cone, Nat::Symmetric];
                for (nat, count) in kinds.into_iter().zip(split(count, &nats)) {
                    self.add_homes(format!("{}-{site}-{nat}", line.name), count, line, site, nat);
                }
            }
        }
    }

    pub(super) fn add_homes(
        &mut self,
        name: String,
        count: usize,
        line: Line,
        site: &str,
        nat: Nat,
    ) -> &mut Group {
        let linger_s = self.dice.skewed(0.0..0.3 * self.wait_s);
        let error_s = if self.dice.chance(0.3) { self.dice.between(-0.3..0.3) } else { 0.0 };
        let group = self.add(name, Role::Player, count, line, site);
        (group.nat, group.linger_s, group.clock_offset_s) = (nat, Some(linger_s), error_s);
        group
    }

    fn add(
        &mut self,
        name: String,
        role: Role,
        count: usize,
        line: Line,
        site: &str,
    ) -> &mut Group {
        let scale = self.scale * self.dice.between(0.7..1.4);
        let up_mbit = rounded(line.up_mbit * scale).max(UP_MBIT_MIN);
        let group = swarm::plain_group(name, role, count, up_mbit, rounded(line.down_mbit * scale));
        self.scenario.groups.push(Group { site: site.into(), ..group });
        self.scenario.groups.last_mut().expect("one was just added")
    }

    fn split_by_region(&mut self, count: usize) -> Vec<usize> {
        let weights: Vec<_> = self.regions.iter().map(|_| self.weight()).collect();
        split(count, &weights)
    }

    fn weight(&mut self) -> f64 {
        self.dice.between(1.0..3.0)
    }
}

/// Whole numbers that add up to `count`, as nearly in proportion to `weights` as they can be.
pub(super) fn split(count: usize, weights: &[f64]) -> Vec<usize> {
    let total: f64 = weights.iter().sum();
    let up_to = |end| (count as f64 * weights[..end].iter().sum::<f64>() / total).round() as usize;
    (0..weights.len()).map(|index| up_to(index + 1) - up_to(index)).collect()
}
