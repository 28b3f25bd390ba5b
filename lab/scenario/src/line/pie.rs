//! PIE, the queue manager of RFC 8033, with its marking (5.1) and its cap on a step (5.5).

use rand::{Rng, RngExt};

const UPDATE_EVERY: f64 = 0.015;
/// How strongly the chance follows the delay's distance from its target, and the delay's trend.
const ALPHA: f64 = 0.125;
const BETA: f64 = 1.25;
/// A small chance moves in small steps: below each of these, a step is divided by so much.
const STEP_DIVISORS: [(f64, f64); 6] =
    [(1e-6, 2048.0), (1e-5, 512.0), (1e-4, 128.0), (1e-3, 32.0), (0.01, 8.0), (0.1, 2.0)];
/// From this chance on, nothing is only marked, and the chance rises by at most [`STEP_MAX`].
const HEAVY: f64 = 0.1;
const STEP_MAX: f64 = 0.02;
/// While the delay is low, a chance under this drops nothing.
const MILD: f64 = 0.2;
/// What is left of the chance after an update that finds the line idle.
const DECAY: f64 = 0.98;
/// A burst of this length passes a quiet line unharmed.
const BURST: f64 = 0.15;
/// A queue of two packets is left alone.
const QUEUE_BYTES_MIN: f64 = 3000.0;
/// Updates for an idle time longer than this would change nothing more.
const IDLE_MAX: f64 = 15.0;

/// What becomes of a packet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// It is queued.
    Pass,
    /// It is queued, and marked as having met congestion.
    Mark,
    /// It is dropped.
    Drop,
}

/// Manages a first-in, first-out queue of fixed rate.
#[derive(Debug, Clone)]
pub struct Pie {
    target: f64,
    bytes_per_s: f64,
    chance: f64,
    /// The queue's delay at the last update.
    delay: f64,
    updated_at: f64,
    burst_left: f64,
}

impl Pie {
    /// For a line of `mbit`.
    pub fn new(target_ms: f64, mbit: f64) -> Self {
        let (target, bytes_per_s) = (target_ms / 1e3, mbit * 1e6 / 8.0);
        Self { target, bytes_per_s, chance: 0.0, delay: 0.0, updated_at: 0.0, burst_left: BURST }
    }

    /// Judges a packet that comes `now` to a queue which will be empty at `clear_at`.
    pub fn judge(
        &mut self,
        now: f64,
        clear_at: f64,
        may_mark: bool,
        rng: &mut impl Rng,
    ) -> Verdict {
        self.updated_at = self.updated_at.max(now - IDLE_MAX);
        while self.updated_at + UPDATE_EVERY <= now {
            self.updated_at += UPDATE_EVERY;
            self.update((clear_at - self.updated_at).max(0.0));
        }
        let is_spared = self.burst_left > 0.0
            || (self.delay < self.target / 2.0 && self.chance < MILD)
            || (clear_at - now) * self.bytes_per_s <= QUEUE_BYTES_MIN;
        if is_spared || !rng.random_bool(self.chance) {
            Verdict::Pass
        } else if may_mark && self.chance < HEAVY {
            Verdict::Mark
        } else {
            Verdict::Drop
        }
    }

    fn update(&mut self, delay: f64) {
        let step = ALPHA * (delay - self.target) + BETA * (delay - self.delay);
        let divisor = STEP_DIVISORS.iter().find(|(below, _)| self.chance < *below);
        self.chance += divisor.map_or(step.min(STEP_MAX), |(_, by)| step / by);
        let longest = delay.max(self.delay);
        self.chance = (self.chance * if longest == 0.0 { DECAY } else { 1.0 }).clamp(0.0, 1.0);
        let is_quiet = self.chance == 0.0 && longest < self.target / 2.0;
        self.burst_left = if is_quiet { BURST } else { self.burst_left - UPDATE_EVERY };
        self.delay = delay;
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// Offers `load` times a line of 12 Mbit/s for a minute. Returns the second half's mean delay,
    /// and its shares of packets marked and dropped.
    fn offer(load: f64, may_mark: bool) -> [f64; 3] {
        let (mut pie, mut rng) = (Pie::new(10.0, 12.0), rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let (packets, mut clear_at, mut sums) = ((60_000.0 * load) as u32, 0.0, [0.0; 3]);
        for number in 0..packets {
            let now = f64::from(number) * 1e-3 / load;
            let verdict = pie.judge(now, clear_at, may_mark, &mut rng);
            if verdict != Verdict::Drop {
                clear_at = now.max(clear_at) + 1e-3;
            }
            if number >= packets / 2 {
                sums[0] += clear_at - now;
                sums[1] += f64::from(verdict == Verdict::Mark);
                sums[2] += f64::from(verdict == Verdict::Drop);
            }
        }
        sums.map(|sum| sum / f64::from(packets / 2))
    }

    #[test]
    fn it_drops_just_the_excess_and_keeps_the_delay_at_its_target() {
        assert_eq!(offer(0.95, false)[1..], [0.0, 0.0]);
        let [delay, marked, dropped] = offer(1.25, false);
        assert!((0.008..0.014).contains(&delay), "{delay}");
        assert!(marked == 0.0 && (0.19..0.21).contains(&dropped), "{dropped}");
    }

    #[test]
    fn it_marks_first_but_drops_from_a_sender_that_ignores_marks() {
        let [_, marked, dropped] = offer(1.03, true);
        assert!(marked > 0.02 && (0.02..0.04).contains(&dropped), "{marked}, {dropped}");
    }
}
