//! Draws what goes wrong. Origins always come back and cuts always heal, so every player that is
//! not removed for good has a way to finish.

use std::ops::Range;

use patchswarm_scenario::{Fault, FaultKind, Group, Role};

use super::super::faults::lasting;
use super::Draft;

impl Draft {
    /// Things that happen once.
    pub(super) fn add_outages(&mut self) {
        // Half the time they strike as the attackers turn, which is when attackers would turn.
        let turn_s = self.scenario.groups.iter().find_map(|group| group.attack_from_s);
        let worst_s = turn_s.filter(|_| self.dice.chance(0.5));
        let origins = self.groups(|group| group.role == Role::Origin);
        let (half, all) = (origins.len() / 2, origins.len());
        let (at_s, for_s) = (self.moment(worst_s), self.dice.between(5.0..25.0));
        let kind = self.dice.pick(&[FaultKind::Crash, FaultKind::Crash, FaultKind::Pause]);
        let first = self.dice.count(0, all - 1);
        let failing = self.dice.pick(&[0, 0, 0, 1, 1, 1, half, half, half, all]);
        for origin in origins.iter().cycle().skip(first).take(failing) {
            self.scenario.faults.push(Fault { for_s: Some(for_s), ..lasting(kind, origin, at_s) });
        }

        let players = self.players();
        if self.dice.chance(0.3) {
            let (at_s, for_s) = (self.moment(worst_s), self.dice.between(5.0..20.0));
            let share = self.dice.between(0.05..0.2);
            for group in &players {
                let fault = self.strike(FaultKind::Crash, group, share, at_s);
                self.scenario.faults.extend(fault.map(|it| Fault { for_s: Some(for_s), ..it }));
            }
        }
        if self.regions.len() > 1 && self.dice.chance(0.25) {
            self.cut_off_a_region(worst_s);
        }
        for group in &players {
            // Some give up, a few lose their download, and some laptops go to sleep.
            self.strike_once(FaultKind::Leave, group, 0.02, None);
            self.strike_once(FaultKind::Wipe, group, 0.003, Some(2.0..10.0));
            self.strike_once(FaultKind::Pause, group, 0.005, Some(2.0..20.0));
        }
    }

    /// Players crash and seeders restart throughout.
    pub(super) fn add_churn(&mut self) {
        let share = self.dice.pick(&[0.0, 0.005, 0.01, 0.02, 0.03]);
        let crashes = self.players().into_iter().map(|group| (group, FaultKind::Crash, 1.0));
        let seeders = self.groups(|group| group.role == Role::Seeder);
        let restarts = seeders.into_iter().map(|group| (group, FaultKind::Leave, 2.0));
        for (group, kind, slower) in crashes.chain(restarts) {
            let (at_s, for_s) = (self.dice.between(5.0..20.0), self.dice.between(2.0..6.0));
            let (for_s, every_s) = (Some(for_s * slower), Some(10.0 * slower));
            let fault = self.strike(kind, &group, share, at_s);
            self.scenario.faults.extend(fault.map(|fault| Fault { for_s, every_s, ..fault }));
        }
    }

    fn cut_off_a_region(&mut self, worst_s: Option<f64>) {
        let region = self.dice.pick(&self.regions[1..]);
        let groups = self.groups(|group| group.site == region);
        let at_s = self.moment(worst_s);
        self.scenario.faults.push(Fault {
            for_s: Some(self.dice.between(5.0..30.0)),
            groups: groups[1..].iter().map(|group| group.name.clone()).collect(),
            ..lasting(FaultKind::Partition, &groups[0], at_s)
        });
    }

    fn strike_once(
        &mut self,
        kind: FaultKind,
        group: &Group,
        share: f64,
        for_s: Option<Range<f64>>,
    ) {
        let (at_s, for_s) = (self.moment(None), for_s.map(|range| self.dice.between(range)));
        let fault = self.strike(kind, group, share, at_s);
        self.scenario.faults.extend(fault.map(|fault| Fault { for_s, ..fault }));
    }

    /// A fault for this share of a group on average, unless that comes to nobody.
    pub(super) fn strike(
        &mut self,
        kind: FaultKind,
        group: &Group,
        share: f64,
        at_s: f64,
    ) -> Option<Fault> {
        let count = (group.count as f64 * share + self.dice.between(0.0..0.999)) as usize;
        (count > 0).then(|| Fault { count: Some(count), ..lasting(kind, group, at_s) })
    }

    fn moment(&mut self, given_s: Option<f64>) -> f64 {
        let drawn_s = self.dice.between(0.1 * self.wait_s..1.2 * self.wait_s);
        given_s.unwrap_or(drawn_s)
    }

    fn players(&self) -> Vec<Group> {
        self.groups(|group| group.role == Role::Player && group.attack.is_none())
    }

    pub(super) fn groups(&self, wanted: impl Fn(&Group) -> bool) -> Vec<Group> {
        self.scenario.groups.iter().filter(|group| wanted(group)).cloned().collect()
    }
}
