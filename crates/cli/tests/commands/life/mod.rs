//! Random histories of one game on the real programs, judged by a simple model.
//!
//! In each round, two studio machines run a command each, an origin may be killed or started, and players
//! update, all at once. Commands are killed at random moments, origins come back with old or empty disks,
//! the store is restored, and the CDN gives stale copies. The second machine pushes with a granted key, which is revoked and replaced.
//! A seed fixes the plan, but not the timing.
//!
//! `PATCHSWARM_LIVES=FIRST..END` runs those seeds in place of the pinned ones.

mod model;
mod stage;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use self::model::{Counts, Loss, Model, Order};
use self::stage::{Disk, GRANTED_MACHINE, ORIGINS, Stage};
use crate::lanes::{in_lanes, side_by_side};

const PINNED: Range<u64> = 0..12;
/// These once failed: an install on the lost side of a fork refused a granted key's release.
const ONCE_RED: [u64; 2] = [20277, 21471];
const LIVES_AT_ONCE: u32 = 12;
const ROUNDS: usize = 10;
const CHANNELS: [&str; 2] = ["live", "beta"];

#[derive(Debug)]
enum Action {
    Command { machine: usize, order: Order, killed_after: Option<Duration> },
    Kill { origin: usize, after: Duration },
    Start { origin: usize, disk: Disk, has_rebooted: bool },
    Update { install: String, channel: &'static str },
}

struct Life {
    rng: StdRng,
    stage: Stage,
    model: Model,
    players: usize,
}

#[test]
fn no_player_gets_a_release_whose_end_was_confirmed() {
    let given = std::env::var("PATCHSWARM_LIVES").ok();
    let seeds = given.map_or(PINNED, |text| {
        let (first, end) = text.split_once("..").expect("FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let next = AtomicU64::new(seeds.start);
    let lanes = in_lanes(LIVES_AT_ONCE, |_| {
        let own = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let live = |seed| std::panic::catch_unwind(|| Life::run(seed)).map_err(|_| seed);
        Vec::from_iter(own.take_while(|seed| seeds.contains(seed)).map(live))
    });
    let failed = Vec::from_iter(lanes.iter().flatten().filter_map(|it| it.as_ref().err()));
    let counts = lanes.iter().flatten().flatten().fold(Counts::default(), Counts::plus);
    println!("seeds {seeds:?}: {counts:?}");
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    assert!(counts.installs > 0 && counts.refusals > 0 && counts.confirmed_changes > 0);
    assert!(counts.confirmed_stops > 0);
}

#[test]
fn the_seeds_that_once_failed_hold() {
    side_by_side(ONCE_RED, Life::run);
}

impl Life {
    fn run(seed: u64) -> Counts {
        let (stage, model) = (Stage::new(seed), Model::default());
        let mut life = Self { rng: StdRng::seed_from_u64(seed), stage, model, players: 0 };
        let first = life.model.next_push("live");
        life.play(vec![Action::Command { machine: 0, order: first, killed_after: None }]);
        life.start_all_origins();
        for _ in 0..ROUNDS {
            life.disturb_the_store();
            let actions = life.draw_round();
            life.play(actions);
        }
        life.heal();
        life.model.counts
    }

    fn play(&mut self, actions: Vec<Action>) {
        self.stage.note(format!("round: {actions:?}"));
        for action in &actions {
            if let Action::Command { machine, order, .. } = action {
                self.model.begin(order, *machine == GRANTED_MACHINE);
            }
        }
        let (stage, model) = (&self.stage, &self.model);
        let outcomes = side_by_side(&actions, |action| match action {
            Action::Command { machine, order, killed_after } => {
                model::Outcome::of_command(order, stage.command(*machine, order, *killed_after))
            }
            Action::Kill { origin, after } => {
                std::thread::sleep(*after);
                stage.kill_origin(*origin);
                model::Outcome::Nothing
            }
            Action::Start { origin, disk, has_rebooted } => {
                stage.start_origin(*origin, *disk, *has_rebooted);
                model::Outcome::Nothing
            }
            Action::Update { install, channel } => {
                model.judge(channel, &stage.update(install, channel))
            }
        });
        self.model.end_round(outcomes);
        self.stage.back_up_the_store();
    }

    fn disturb_the_store(&mut self) {
        if self.rng.random_bool(0.15) && self.model.may_lose(Loss::Store) {
            self.stage.restore_the_store(self.rng.random());
        }
        self.stage.set_stale_cache(self.rng.random_bool(0.35).then(|| self.rng.random()));
        self.stage.set_direct_url_down(self.rng.random_bool(0.15));
    }

    fn draw_round(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        for machine in 0..2 {
            if self.rng.random_bool(0.75) {
                let killed_after = self.rng.random_bool(0.2).then(|| self.moment());
                actions.push(Action::Command { machine, order: self.draw_order(), killed_after });
            }
        }
        for origin in 0..ORIGINS {
            match self.stage.is_running(origin) {
                true if self.rng.random_bool(0.2) => {
                    actions.push(Action::Kill { origin, after: self.moment() });
                }
                false if self.rng.random_bool(0.7) => actions.push(self.draw_start(origin)),
                _ => {}
            }
        }
        // A player who reaches no origin believes a restored store, which no design can prevent.
        if !self.model.has_lost(Loss::Store) || self.stage.is_direct_url_down() {
            self.players += 1;
            let channel = *CHANNELS.choose(&mut self.rng).unwrap();
            actions.push(Action::Update { install: format!("new-{}", self.players), channel });
            actions.push(Action::Update { install: "old".into(), channel: "live" });
        }
        actions
    }

    fn moment(&mut self) -> Duration {
        Duration::from_millis(1 << self.rng.random_range(2..11)).mul_f64(self.rng.random())
    }

    fn draw_order(&mut self) -> Order {
        let channel = *CHANNELS.choose(&mut self.rng).unwrap();
        let version = self.model.recent_version(self.rng.random_range(0..3));
        match self.rng.random_range(0..15) {
            0..4 => self.model.next_push(channel),
            4..6 => Order::Promote { version, channel },
            6..9 => Order::Withdraw { version },
            9..11 => Order::Rollback { channel },
            11 => Order::Repair,
            12 => Order::Revoke { keep: None },
            13 => Order::Revoke { keep: Some(version) },
            _ => Order::Grant,
        }
    }

    fn draw_start(&mut self, origin: usize) -> Action {
        let disk = match self.rng.random_range(0..4) {
            0 if self.model.may_lose(Loss::Origin) => Disk::Empty,
            1 if self.model.may_lose(Loss::Origin) => Disk::Backup(self.rng.random()),
            _ => Disk::Own,
        };
        Action::Start { origin, disk, has_rebooted: self.rng.random() }
    }

    fn start_all_origins(&mut self) {
        let down = (0..ORIGINS).filter(|origin| !self.stage.is_running(*origin));
        let start = |origin| Action::Start { origin, disk: Disk::Own, has_rebooted: true };
        self.play(down.map(start).collect());
    }

    /// Once the faults have ended, one ordinary push reaches every player.
    fn heal(&mut self) {
        self.stage.set_stale_cache(None);
        self.stage.set_direct_url_down(false);
        self.start_all_origins();
        let order = self.model.next_push("live");
        let version = self.model.recent_version(0);
        self.stage.await_the_origins();
        self.stage.push_patiently(&order);
        for install in ["old", "last"] {
            let updated = self.stage.update_patiently(install, "live");
            assert_eq!((updated.code, updated.after), (Some(0), Some(version)), "{install}");
        }
    }
}
