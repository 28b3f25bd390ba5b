//! The wider family: today's uneven lines, long tails, late crowds, players who give nothing, and a
//! crash at the peak. Like the first family, it was fixed before any of its launches had been run.

use patchswarm_scenario::{ArriveShape, Fault, FaultKind, Nat, Role};

use super::super::faults::lasting;
use super::super::rounded;
use super::Draft;
use super::people::{Line, split};

/// Each kind of line, and how many players in a hundred have it. A fifth hold 77% of the uplink.
const LINES: [(Line, f64); 7] = [
    (Line { name: "ten-gig", up_mbit: 5000.0, down_mbit: 10_000.0 }, 0.3),
    (Line { name: "multigig", up_mbit: 1000.0, down_mbit: 2500.0 }, 2.7),
    (Line { name: "gigabit", up_mbit: 500.0, down_mbit: 900.0 }, 17.0),
    (Line { name: "fibre", up_mbit: 100.0, down_mbit: 300.0 }, 27.0),
    (Line { name: "cable", up_mbit: 30.0, down_mbit: 400.0 }, 30.0),
    (Line { name: "dsl", up_mbit: 15.0, down_mbit: 80.0 }, 18.0),
    (Line { name: "rural", up_mbit: 2.0, down_mbit: 20.0 }, 5.0),
];

/// Those uplinks and the seeders' come to about this much for each player.
pub(super) const SUPPLY_MBIT: f64 = 190.0;

/// The bound knows nothing of `upload_copies`, so players who give nothing also have the least uplink.
const GIVES_NOTHING: Line = Line { name: "gives-nothing", up_mbit: 0.0, down_mbit: 300.0 };

impl Draft {
    pub(super) fn add_uneven_players(&mut self, players: usize) {
        let tail = self.some_of(players, 0.4, 0.05..0.2);
        let crowd = self.some_of(players, 0.4, 0.1..0.3);
        let selfish = self.some_of(players, 0.5, 0.05..0.3);
        self.add_latecomers("tail", tail, [1.0, 5.0], ArriveShape::Front);
        let from = self.dice.between(0.5..1.5);
        self.add_latecomers("crowd", crowd, [from, from + 0.1], ArriveShape::Uniform);
        let site = self.dice.pick(self.regions);
        self.add_homes(GIVES_NOTHING.name.into(), selfish, GIVES_NOTHING, site, Nat::Cone)
            .upload_copies = Some(0.0);
        self.add_wired(players - tail - crowd - selfish, &LINES);
    }

    /// They come between these two multiples of the usual wait.
    fn add_latecomers(&mut self, name: &str, count: usize, waits: [f64; 2], shape: ArriveShape) {
        let site = self.dice.pick(self.regions);
        let span_s = waits.map(|at| rounded(at * self.wait_s));
        for ((line, _), count) in LINES.into_iter().zip(split(count, &LINES.map(|it| it.1))) {
            let group =
                self.add_homes(format!("{name}-{}", line.name), count, line, site, Nat::Cone);
            (group.arrive_s, group.arrive_shape) = (span_s, shape);
        }
    }

    /// Half the time, an origin and a third of the seeders crash while nearly everyone downloads.
    pub(super) fn add_crash_at_the_peak(&mut self) {
        if self.dice.chance(0.5) {
            return;
        }
        let at_s = rounded(self.dice.between(0.4..0.8) * self.wait_s);
        let for_s = Some(self.dice.between(10.0..30.0));
        let origin = &self.groups(|group| group.role == Role::Origin)[0];
        let mut crashes = vec![lasting(FaultKind::Crash, origin, at_s)];
        for seeders in self.groups(|group| group.role == Role::Seeder) {
            crashes.extend(self.strike(FaultKind::Crash, &seeders, 1.0 / 3.0, at_s));
        }
        self.scenario.faults.extend(crashes.into_iter().map(|crash| Fault { for_s, ..crash }));
    }
}
