//! Launches drawn from a seed, in two families. The stress family has small swarms, with any faults
//! and attacks to which the promises apply. The believable family has what a studio could meet.

mod believable;
mod fair;
mod faults;
mod hotfixes;
mod lines;
mod summary;
mod swarm;
mod time_servers;
mod withdrawals;

use std::ops::Range;

use patchswarm_scenario::{AttackKind, Bound, Plan, Role, Scenario};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::Options;
use believable::Family;
pub use summary::{Failure, Summary};

/// Later than any fault ends and any bound, until the real deadline is known.
const HORIZON_S: f64 = 2000.0;
/// After the last fault, players get this many times the largest bound...
const BOUNDS_ALLOWED: f64 = 4.0;
/// ...this many key intervals, since a block waits for a key at every hop...
const INTERVALS_ALLOWED: f64 = 30.0;
/// ...and this long for dead links to time out and shut-out neighbours to be tried again.
const RECOVERY_S: f64 = 90.0;

// Each switch is off because it changes the launch that a seed stands for. What each gains is
// coverage, which was not measured.
/// Departures from the usual draw, which must stay as it is for the seeds' sake.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Variant {
    // Gains launches like real ones. Turn it on to judge waits. See journal/fair-waits.md.
    /// With --random, draw believable launches of 100 to 2,000 peers, not small and hostile ones
    #[arg(long, conflicts_with_all = ["scenario", "attacks", "shared_address"])]
    believable: bool,
    // Gains today's uneven lines and arrivals. Turn it on to judge waits. See journal/uneven-lines.md.
    /// With --believable, draw uneven lines, latecomers, players who give nothing and a crash at the peak
    #[arg(long, requires = "believable")]
    wider: bool,
    // Gains a draw that real processes can repeat. Turn it on for bench/believable. See
    // journal/fair-waits.md.
    /// Skip the seeds whose launches are too large for real processes on one machine
    #[arg(long, requires = "believable")]
    one_machine: bool,
    /// With --random, draw from these attacks only
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', conflicts_with = "scenario")]
    attacks: Vec<AttackKind>,
    // Gains honest players at the attackers' address. Turn it on after changing a rule about
    // addresses. See journal/the-last-percent.md.
    /// With --random, give one IP address to all attackers and to half of the other groups
    #[arg(long, conflicts_with = "scenario")]
    shared_address: bool,
    // Gains the mirrors' planner, and imports. Turn it on after changing either. See
    // journal/web-mirrors.md.
    /// With --random, add a good mirror and two bad ones, and give most players a goal
    #[arg(long, conflicts_with_all = ["scenario", "believable"])]
    mirrors: bool,
    // Gains launches that the usual draw skips. Turn it on after changing how rot is mended. See
    // journal/bugs/rot-at-a-lingering-player.md.
    /// With --random, let a player whose disk rots be another's only way to the patch.
    #[arg(long, conflicts_with_all = ["scenario", "believable"])]
    rotting_carriers: bool,
    // Gains launches that the usual draw skips. Turn it on after changing how clocks are judged.
    // See journal/bugs/origins-share-a-wrong-time.md.
    /// With --random, draw only launches that end with several wrong origins, or no right one
    #[arg(long, conflicts_with_all = ["scenario", "believable"])]
    wrong_origins: bool,
    // Gains promise 8. Off because a withdrawal cuts a launch short. Turn it on after changing
    // `protocol::statements`. See journal/simulating-withdrawals.md.
    /// With --random, add withdrawals, true and forged, and players who change their games
    #[arg(long, conflicts_with_all = ["scenario", "believable"])]
    withdrawals: bool,
    // Gains promise 9, and a game's swarm. Off because a plain patch has a swarm of another kind. Turn it on after
    // changing what a node does with its releases. See journal/hotfixes-in-the-lab.md.
    /// With --random, put the game on a channel, with promotions, rollouts, betas and rollbacks
    #[arg(long, conflicts_with_all = ["scenario", "believable", "withdrawals", "mirrors"])]
    hotfixes: bool,
    // Gains players who call no origin, which takes a long list. Turn it on after changing
    // `protocol::mesh`. See journal/a-list-of-seeders.md.
    /// With --random, have sixteen times as many seeders, up to 48 in a group, and list them
    #[arg(long, conflicts_with_all = ["scenario", "believable"])]
    long_list: bool,
    // Gains players who hold back from origins and seeders. Turn it on after changing the pace. See
    // journal/the-bill.md.
    /// With --random, sign a deadline in half of the launches, and give some players goals of their own
    #[arg(long, conflicts_with_all = ["scenario", "believable"])]
    paced: bool,
    // Gains origins that abstain. Turn it on after changing how clocks are judged. See
    // journal/clocks-by-true-time.md.
    /// With --random, give the origins time servers in every launch, with outages and one false server
    #[arg(long, conflicts_with_all = ["scenario", "believable"])]
    time_service: bool,
    // Gains the product's default. Off so that refusals last, and test the paths round a refused peer. Turn
    // it on after changing how clocks are judged. See journal/clocks-by-true-time.md.
    /// With --random, let refused peers correct their clocks
    #[arg(long, conflicts_with_all = ["scenario", "believable"])]
    correct_clocks: bool,
    // Gains the transport's rules for troubled lines. Turn it on after changing the transport. See
    // journal/real-lines.md.
    /// With --random, give lines small packets, reordering, managed queues, plain NATs and new ports
    #[arg(long, conflicts_with_all = ["scenario", "believable"])]
    real_lines: bool,
}

/// The scenario that belongs to `seed`.
pub fn scenario(seed: u64) -> Scenario {
    Variant::default().scenario(seed)
}

/// The same with `--rotting-carriers`, which changes about one seed in eighty.
pub fn scenario_with_rotting_carriers(seed: u64) -> Scenario {
    Variant { rotting_carriers: true, ..Variant::default() }.scenario(seed)
}

/// The scenario that belongs to `seed` with `--wrong-origins`.
pub fn scenario_with_wrong_origins(seed: u64) -> Scenario {
    Variant { wrong_origins: true, ..Variant::default() }.scenario(seed)
}

/// The scenario that belongs to `seed` with `--time-service`, and perhaps with `--wrong-origins`.
pub fn scenario_with_time_faults(seed: u64, wrong_origins: bool) -> Scenario {
    Variant { time_service: true, wrong_origins, ..Variant::default() }.scenario(seed)
}

/// The scenario that belongs to `seed` with `--withdrawals`.
pub fn scenario_with_withdrawals(seed: u64) -> Scenario {
    Variant { withdrawals: true, ..Variant::default() }.scenario(seed)
}

/// The scenario that belongs to `seed` with `--hotfixes`.
pub fn scenario_with_hotfixes(seed: u64) -> Scenario {
    Variant { hotfixes: true, ..Variant::default() }.scenario(seed)
}

/// The scenario that belongs to `seed` with `--paced`.
pub fn scenario_with_a_pace(seed: u64) -> Scenario {
    Variant { paced: true, ..Variant::default() }.scenario(seed)
}

/// The scenario that belongs to `seed` with every attack and `--rotting-carriers`.
pub fn scenario_with_every_attack(seed: u64) -> Scenario {
    // Those that there were when the seeds that use this were found.
    let attacks = AttackKind::ALL[..28].into();
    Variant { attacks, rotting_carriers: true, ..Variant::default() }.scenario(seed)
}

/// A drawn scenario, and the same without its list of seeders if it has one. Most of the seeds that
/// tests name were found before any launch drew a list.
pub fn both_ways(drawn: Scenario) -> impl Iterator<Item = Scenario> {
    let unlisted = drawn.seeder_list.then(|| Scenario { seeder_list: false, ..drawn.clone() });
    std::iter::once(drawn).chain(unlisted)
}

impl Variant {
    /// The scenario that belongs to `seed` in this variant.
    pub fn scenario(&self, seed: u64) -> Scenario {
        if self.believable {
            let family = if self.wider { Family::Wider } else { Family::First };
            return believable::scenario(seed, family);
        }
        let usual = if self.hotfixes { hotfixes::attacks() } else { swarm::DRAWN_ATTACKS.into() };
        let attacks = if self.attacks.is_empty() { &usual } else { &self.attacks };
        let mut dice = Dice(crate::launch::rng(seed, "scenario"));
        loop {
            let (mut scenario, busy_s) = swarm::draw(&mut dice, seed, attacks);
            scenario.seeder_list = self.long_list || has_seeder_list(seed);
            if self.long_list {
                let seeders = scenario.groups.iter_mut().filter(|it| it.role == Role::Seeder);
                seeders.for_each(|group| group.count = (group.count * 16).min(48));
            }
            faults::add(&mut dice, &mut scenario, busy_s);
            let plan = Plan::draw(&scenario);
            let has_a_game = !self.hotfixes || plan.patch_bytes > 0;
            if has_a_game && fair::promises_apply(&plan, self.rotting_carriers, self.wrong_origins)
            {
                scenario.deadline_s = deadline_s(&scenario, &plan);
                scenario.correct_clocks = self.correct_clocks;
                time_servers::add(&mut scenario, self.time_service, busy_s);
                if self.shared_address {
                    share_address(&mut dice, &mut scenario);
                }
                if self.mirrors {
                    add_mirrors(&mut dice, &mut scenario, busy_s);
                }
                if self.paced {
                    add_paces(&mut dice, &mut scenario);
                }
                if self.withdrawals {
                    withdrawals::add(&mut scenario, busy_s);
                }
                if self.hotfixes {
                    hotfixes::add(&mut scenario, busy_s);
                }
                if self.real_lines {
                    lines::add(&mut scenario, busy_s);
                }
                return scenario;
            }
        }
    }

    /// The seeds from `first` on that this variant does not skip.
    pub(crate) fn seeds(&self, first: u64) -> impl Iterator<Item = u64> {
        let wanted =
            |&seed: &u64| !self.one_machine || believable::fits_one_machine(&self.scenario(seed));
        (0..).map(move |offset| first.wrapping_add(offset)).filter(wanted)
    }

    pub(crate) fn is_believable(&self) -> bool {
        self.believable
    }

    /// How the launch of `seed` is simulated.
    pub(crate) fn options(&self, seed: u64) -> Options {
        if self.believable { Options::default() } else { Options::stressed(seed) }
    }

    /// The command that runs one seed again.
    pub(crate) fn replay(&self, seed: u64) -> String {
        let mut line = format!("replay: patchswarm-lab sim --random 1 --seed {seed}");
        line.extend(self.believable.then_some(" --believable"));
        line.extend(self.wider.then_some(" --wider"));
        line.extend(self.attacks.iter().map(|attack| format!(" --attacks {attack}")));
        line.extend(self.shared_address.then_some(" --shared-address"));
        line.extend(self.mirrors.then_some(" --mirrors"));
        line.extend(self.rotting_carriers.then_some(" --rotting-carriers"));
        line.extend(self.wrong_origins.then_some(" --wrong-origins"));
        line.extend(self.long_list.then_some(" --long-list"));
        line.extend(self.withdrawals.then_some(" --withdrawals"));
        line.extend(self.hotfixes.then_some(" --hotfixes"));
        line.extend(self.paced.then_some(" --paced"));
        line.extend(self.time_service.then_some(" --time-service"));
        line.extend(self.correct_clocks.then_some(" --correct-clocks"));
        line.extend(self.real_lines.then_some(" --real-lines"));
        line
    }
}

/// From a stream of its own, which leaves the rest of each seed's launch as it was.
fn has_seeder_list(seed: u64) -> bool {
    Dice(crate::launch::rng(seed, "seeder list")).chance(0.25)
}

fn share_address(dice: &mut Dice, scenario: &mut Scenario) {
    for group in scenario.groups.iter_mut().filter(|group| group.role != Role::Origin) {
        group.address = (group.attack.is_some() || dice.chance(0.5)).then(|| "carrier".into());
    }
}

/// None takes more than the time for recovery, so each leaves the launch's own deadline within reach.
fn add_paces(dice: &mut Dice, scenario: &mut Scenario) {
    let mut time_s = |chance| dice.chance(chance).then(|| dice.skewed(5.0..RECOVERY_S).round());
    scenario.due_s = time_s(0.5);
    for group in scenario.groups.iter_mut().filter(|group| group.role == Role::Player) {
        group.goal_s = time_s(0.5).or(group.goal_s);
        group.min_mbit = time_s(0.2).map(|time| scenario.patch_mib * 8.0 / time);
    }
}

fn add_mirrors(dice: &mut Dice, scenario: &mut Scenario, busy_s: f64) {
    for group in scenario.groups.iter_mut().filter(|group| group.role == Role::Player) {
        group.goal_s =
            dice.chance(0.7).then_some(busy_s * if dice.chance(0.5) { 0.5 } else { 1.0 });
    }
    let attacks = [None, Some(AttackKind::Corrupt), Some(AttackKind::Withhold)];
    for (number, attack) in attacks.into_iter().enumerate() {
        let group = swarm::plain_group(format!("mirror{number}"), Role::Mirror, 1, 1e6, 1e6);
        scenario.groups.push(patchswarm_scenario::Group { attack, ..group });
    }
}

fn deadline_s(scenario: &Scenario, plan: &Plan) -> f64 {
    let calm_s = patchswarm_scenario::seconds(plan.steps.last().map_or(0, |step| step.at_us));
    // The bound lets a peer pass on what it has not received yet, so it misses a narrow relay.
    let slowest_mbit = plan.peers.iter().map(|peer| peer.up_mbit).fold(f64::INFINITY, f64::min);
    let one_copy_s = plan.patch_bytes as f64 * 8e-6 / slowest_mbit;
    let bound_s = Bound::of(plan).largest_s().max(one_copy_s).min(HORIZON_S);
    let keys_s = INTERVALS_ALLOWED * scenario.key_interval_s;
    let allowing = |bound_s: f64| (calm_s + BOUNDS_ALLOWED * bound_s + keys_s + RECOVERY_S).ceil();
    // Only a deadline that the lines themselves rule out is put back.
    let copies_s = fair::copies_s(plan);
    allowing(if copies_s > allowing(bound_s) { copies_s } else { bound_s })
}

/// Draws numbers that read well in a scenario file.
struct Dice(ChaCha8Rng);

impl Dice {
    fn chance(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    fn count(&mut self, least: usize, most: usize) -> usize {
        self.0.random_range(least..=most)
    }

    fn between(&mut self, range: Range<f64>) -> f64 {
        rounded(self.0.random_range(range))
    }

    /// More often near the low end. Arithmetic only, since logarithms differ between platforms.
    fn skewed(&mut self, range: Range<f64>) -> f64 {
        let share: f64 = self.0.random();
        rounded(range.start + share * share * (range.end - range.start))
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.0).expect("there is a choice").clone()
    }
}

fn rounded(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_drawn_scenario_survives_its_file() {
        for seed in 0..20 {
            let drawn = scenario(seed);
            assert_eq!(toml::to_string(&drawn).unwrap().parse::<Scenario>().unwrap(), drawn);
            assert!((5..=40).contains(&Plan::draw(&drawn).peers.len()));
        }
    }

    #[test]
    fn every_fault_strikes_every_role_and_every_attack_is_drawn() {
        let (mut strikes, mut attacks, mut depth) = (BTreeSet::new(), BTreeSet::new(), 0);
        for drawn in (0..200).map(scenario) {
            let role = |name| drawn.groups.iter().find(|g| g.name == name).map(|g| g.role);
            let strike =
                |f: &patchswarm_scenario::Fault| (f.kind.to_string(), role(f.group.clone()));
            strikes.extend(drawn.faults.iter().map(strike));
            attacks.extend(drawn.groups.iter().filter_map(|group| group.attack));
            depth = depth.max(hops_from_origins(&Plan::draw(&drawn)));
        }
        assert_eq!((strikes.len(), attacks.len()), (10 * 3, swarm::DRAWN_ATTACKS.len()));
        assert!(depth >= 4);
    }

    #[test]
    fn a_variant_draws_its_own_attacks_and_shares_their_address() {
        let variant =
            Variant { attacks: vec![AttackKind::Pad], shared_address: true, ..Variant::default() };
        let groups = (0..20).flat_map(|seed| variant.scenario(seed).groups);
        let kinds: BTreeSet<_> = groups.map(|it| (it.attack, it.address.is_some())).collect();
        assert_eq!(kinds, [(None, false), (None, true), (Some(AttackKind::Pad), true)].into());
    }

    fn hops_from_origins(plan: &Plan) -> usize {
        let all = 0..plan.peers.len();
        let mut reached: BTreeSet<_> =
            all.clone().filter(|&i| plan.peers[i].role == Role::Origin).collect();
        let mut widen = || {
            let near = |&i: &usize| reached.iter().any(|&j| plan.reachable(i, j, plan.deadline_us));
            let next: Vec<_> = all.clone().filter(near).collect();
            next.into_iter().filter(|&i| reached.insert(i)).count() > 0
        };
        (0..).take_while(|_| widen()).count()
    }
}
