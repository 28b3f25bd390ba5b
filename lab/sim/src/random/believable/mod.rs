//! Launches that a studio could really have, of 100 to 2,000 peers.
//!
//! This generator was fixed before any of its launches had been run. When one of them fails, mend
//! the system and leave the generator alone.

mod people;
mod troubles;
mod wider;

use patchswarm_scenario::{Bound, Link, Plan, Scenario, seconds};

use super::{BOUNDS_ALLOWED, Dice, RECOVERY_S, rounded};

const REGIONS: [&str; 3] = ["europe", "america", "asia"];
/// Players on these two kinds of line are further from everyone, so each has a site of its own.
const MOBILE: &str = "mobile";
const SATELLITE: &str = "satellite";
/// In `kestrel`, all uplinks together come to about this much for each player.
const SUPPLY_MBIT: f64 = 76.0;
/// As in `kestrel-1k`, where it leaves the slowest uplinks at 0.5 Mbit/s.
const SCALE_MIN: f64 = 0.05;
/// Later than any fault ends and any bound, until the real deadline is known.
const HORIZON_S: f64 = 600.0;

/// What a machine of 32 cores carries on real processes without setting the score itself.
const ONE_MACHINE_PEERS: usize = 300;
const ONE_MACHINE_PATCHES_MIB: f64 = 12.0 * 1024.0;
const ONE_MACHINE_UPLINKS_MBIT: f64 = 4000.0;

/// Which players and troubles a launch has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Family {
    First,
    /// See [`wider`].
    Wider,
}

struct Draft {
    dice: Dice,
    scenario: Scenario,
    regions: &'static [&'static str],
    /// Real lines are slowed by this factor, since the patch is far smaller than a real one.
    scale: f64,
    /// About how long a player waits.
    wait_s: f64,
}

/// The launch that belongs to `seed`.
pub(super) fn scenario(seed: u64, family: Family) -> Scenario {
    let (name, supply_mbit, add_players): (_, _, fn(&mut Draft, usize)) = match family {
        Family::First => ("believable", SUPPLY_MBIT, Draft::add_players),
        Family::Wider => ("wider", wider::SUPPLY_MBIT, Draft::add_uneven_players),
    };
    let mut dice = Dice(crate::launch::rng(seed, &format!("{name} scenario")));
    // Half have under 220 peers and a sixth over 1,000, which keeps a thousand launches affordable.
    let share = dice.skewed(0.0..1.0);
    let peers = 100 + (1900.0 * share * share) as usize;
    let patch_mib = dice.between(16.0..(12_000.0 / peers as f64).clamp(24.0, 96.0));
    let patch_mbit = patch_mib * 8.388_608;
    let scale = (patch_mbit / (dice.between(35.0..90.0) * supply_mbit)).max(SCALE_MIN);
    let scenario = Scenario {
        name: format!("{name}-{seed}"),
        seed,
        patch_mib,
        key_interval_s: dice.between(2.0..5.0),
        max_skew_s: 0.5,
        deadline_s: HORIZON_S,
        warm_up_s: None,
        due_s: None,
        buffer_ms: dice.pick(&[50.0, 100.0, 100.0, 200.0]),
        groups: Vec::new(),
        links: Vec::new(),
        faults: Vec::new(),
        service: false,
        seeder_list: super::has_seeder_list(seed),
        time_service: None,
        correct_clocks: false,
        time_faults: Vec::new(),
        withdrawals: Vec::new(),
        changes: Vec::new(),
        channel: false,
        hotfixes: Vec::new(),
    };
    let regions = &REGIONS[..dice.pick(&[1, 2, 2, 3, 3])];
    let wait_s = patch_mbit / (scale * supply_mbit);
    let mut draft = Draft { dice, scenario, regions, scale, wait_s };
    draft.populate(peers, add_players);
    draft.join_sites();
    draft.add_outages();
    if family == Family::Wider {
        draft.add_crash_at_the_peak();
    }
    draft.scenario.deadline_s = deadline_s(&Plan::draw(&draft.scenario));
    // Churn never ends, so the deadline cannot be counted from its end.
    draft.add_churn();
    draft.scenario
}

fn deadline_s(plan: &Plan) -> f64 {
    let calm_s = seconds(plan.steps.last().map_or(0, |step| step.at_us));
    (calm_s + BOUNDS_ALLOWED * Bound::of(plan).largest_s().min(HORIZON_S) + RECOVERY_S).ceil()
}

/// Whether `patchswarm-lab run` can give every peer a real process on one machine.
pub(super) fn fits_one_machine(scenario: &Scenario) -> bool {
    let peers: usize = scenario.groups.iter().map(|group| group.count).sum();
    let uplinks: f64 = scenario.groups.iter().map(|g| g.count as f64 * g.up_mbit).sum();
    peers <= ONE_MACHINE_PEERS
        && peers as f64 * scenario.patch_mib <= ONE_MACHINE_PATCHES_MIB
        && uplinks <= ONE_MACHINE_UPLINKS_MBIT
}

impl Draft {
    fn join_sites(&mut self) {
        let dice = &mut self.dice;
        // Each site's region, and the delay and loss of its last mile.
        let mut sites: Vec<_> = self.regions.iter().map(|&name| (name, name, 0.0, 0.0)).collect();
        sites.push((MOBILE, REGIONS[0], dice.between(30.0..60.0), dice.between(0.5..2.0)));
        sites.push((SATELLITE, REGIONS[0], dice.between(500.0..600.0), dice.between(0.2..1.0)));
        sites.retain(|(name, ..)| self.scenario.groups.iter().any(|group| group.site == *name));
        for (index, a) in sites.iter().enumerate() {
            for b in &sites[index..] {
                let (rtt_ms, loss_percent) = if a.1 == b.1 {
                    (dice.between(10.0..40.0), dice.pick(&[0.0, 0.0, 0.1]))
                } else {
                    (dice.between(70.0..200.0), dice.pick(&[0.0, 0.1, 0.2, 0.5]))
                };
                self.scenario.links.push(Link {
                    sites: [a.0.into(), b.0.into()],
                    rtt_ms: rounded(rtt_ms + a.2 + b.2),
                    loss_percent: rounded(loss_percent + a.3 + b.3),
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_launch_is_valid_and_within_the_family_s_limits() {
        let (mut attacks, mut fitting) = (BTreeSet::new(), 0);
        for drawn in (0..40).map(|seed| scenario(seed, Family::First)) {
            assert_eq!(toml::to_string(&drawn).unwrap().parse::<Scenario>().unwrap(), drawn);
            let peers = Plan::draw(&drawn).peers;
            assert!((100..=2000).contains(&peers.len()), "{}", peers.len());
            assert!(20 * peers.iter().filter(|peer| !peer.honest()).count() <= peers.len());
            attacks.extend(drawn.groups.iter().filter_map(|group| group.attack));
            fitting += usize::from(fits_one_machine(&drawn));
        }
        assert_eq!(attacks.len(), people::ATTACKS.len());
        assert!((10..40).contains(&fitting));
    }

    #[test]
    fn the_wider_family_is_valid_and_has_each_kind_of_player() {
        let mut names = BTreeSet::new();
        for drawn in (0..12).map(|seed| scenario(seed, Family::Wider)) {
            assert_eq!(toml::to_string(&drawn).unwrap().parse::<Scenario>().unwrap(), drawn);
            names.extend(drawn.groups.into_iter().map(|group| group.name));
        }
        for kind in ["ten-gig", "rural", "tail", "crowd", "gives-nothing"] {
            assert!(names.iter().any(|name| name.starts_with(kind)), "{kind}");
        }
    }
}
