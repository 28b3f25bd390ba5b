//! When an origin reads each generation to tag it, and for how many keys. Time is counted in keys.
//!
//! Tagging costs the same for each key however many share a read, so deep reads spare the disk for
//! nothing but memory. But while one generation is tagged far ahead, others may have no page at all.
//! So a generation starts with a few keys, and goes deeper at each read as the workers have time.

use std::collections::BTreeSet;

use rand::{Rng, RngExt};

use crate::freshness::authority::PAGE_REACH;

/// Even a small patch is read only this often, which spares the memory's bandwidth.
const CYCLE_MIN: u64 = 8;
const CYCLE_MAX: u64 = 256;

/// Bytes a second that tagging would read with every cycle at its longest. It reads a seventh more.
const READ_RATE: f64 = 128_000_000.0;

/// Pages that one cycle may make. About two thirds of them are in the page file at a time, at 600 bytes each.
const CYCLE_PAGES_MAX: u64 = 4_000_000;

pub(super) struct Reads {
    generations: Vec<Plan>,
    /// Those that wait for a worker, by the key at which their pages end.
    queue: BTreeSet<(u64, u32)>,
    running: usize,
    /// The longest time between two reads of a generation.
    cycle_max: u64,
    /// The first key that is still secret.
    now: u64,
    /// Reads that have ended since the last key.
    ended: usize,
    /// While the workers are behind, how long they take to come round to each generation.
    lap: Option<u64>,
}

#[derive(Clone, Copy, Default)]
struct Plan {
    read_at: Option<u64>,
    due_at: u64,
    /// The first key after those that it has pages for.
    end: u64,
    is_running: bool,
}

fn cycle_max(generations: u32, rate: f64) -> u64 {
    let affordable = CYCLE_PAGES_MAX / u64::from(generations.max(1));
    affordable.min((rate / READ_RATE) as u64).clamp(CYCLE_MIN, CYCLE_MAX)
}

impl Reads {
    /// `rate` is the bytes a second that it would take to read the patch for every key.
    pub(super) fn new(generations: u32, rate: f64) -> Self {
        Self {
            generations: vec![Plan::default(); generations as usize],
            queue: BTreeSet::new(),
            running: 0,
            cycle_max: cycle_max(generations, rate),
            now: 0,
            ended: 0,
            lap: None,
        }
    }

    /// Only so many of the `generations` are `held`, and the `rate` is for those.
    pub(super) fn extend(&mut self, generations: u32, held: u32, rate: f64) {
        self.generations.resize(generations as usize, Plan::default());
        self.cycle_max = cycle_max(held, rate);
    }

    pub(super) fn advance_to(&mut self, now: u64) {
        if std::mem::replace(&mut self.now, now) == now {
            return;
        }
        let ended = std::mem::take(&mut self.ended);
        self.lap = (self.queue.len() + self.running > ended).then(|| {
            let is_in_use = |&(at, plan): &(u32, &Plan)| plan.end > now || self.is_pending(at);
            let in_use = (0..).zip(&self.generations).filter(is_in_use).count();
            // One interval says little: the demand may have come at its very end.
            ((in_use / ended.max(1)) as u64).min(4 * self.lap.unwrap_or(1))
        });
    }

    fn is_pending(&self, generation: u32) -> bool {
        let plan = &self.generations[generation as usize];
        plan.is_running || self.queue.contains(&(plan.end, generation))
    }

    pub(super) fn is_due(&self, generation: u32) -> bool {
        self.generations[generation as usize].due_at <= self.now
    }

    /// Does nothing if it waits already, or is being read.
    pub(super) fn enqueue(&mut self, generation: u32) {
        let plan = &self.generations[generation as usize];
        self.queue.extend((!plan.is_running).then_some((plan.end, generation)));
    }

    /// The most urgent generation, and the key at which its pages should end.
    pub(super) fn start(&mut self, rng: &mut impl Rng) -> Option<(u32, u64)> {
        let (_, generation) = self.queue.pop_first()?;
        let (now, plan) = (self.now, &mut self.generations[generation as usize]);
        let last_cycle = plan.read_at.map(|at| now - at).filter(|&it| it <= 2 * self.cycle_max);
        let cycle = match (self.lap, last_cycle) {
            (None, None) => 1,
            // At random, or all that were first wanted together would always be read together.
            (None, Some(last)) => last + last / 2 + rng.random_range(0..=last) + 1,
            (Some(lap), Some(last)) if plan.end > now => {
                lap.max(last + rng.random_range(0..=last / 2))
            }
            (Some(lap), _) => lap,
        };
        let cycle = cycle.min(self.cycle_max - rng.random_range(0..=self.cycle_max / 4));
        *plan = Plan { read_at: Some(now), due_at: now + cycle, is_running: true, ..*plan };
        self.running += 1;
        // The pages in hand let the next read be late, and give time to mend what has rotted.
        let reserve = cycle.min(cycle / 6 + u64::from(PAGE_REACH)) + 1;
        Some((generation, now + cycle + reserve))
    }

    /// It now has pages up to `end`, unless it has rotted.
    pub(super) fn finish(&mut self, generation: u32, end: Option<u64>) {
        let plan = &mut self.generations[generation as usize];
        match end {
            Some(end) => plan.end = plan.end.max(end),
            None => plan.due_at = self.now,
        }
        plan.is_running = false;
        self.running -= 1;
        self.ended += 1;
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// A sixteenth of the generations of 150 GB, which is read at 30 GB/s for a key every 5 s.
    const GENERATIONS: u32 = 1118;
    const RATE: f64 = 30e9;
    /// In bytes, for all of it.
    const PAGES_OF_A_KEY: f64 = 10e6;

    /// What happened in one interval, in whole patches.
    #[derive(Debug)]
    struct Interval {
        read: f64,
        without_pages: f64,
        pages_held: f64,
    }

    /// Every generation is wanted from key `start` on. The workers take `read` intervals to read the
    /// whole patch or, if that is more, `tag` intervals for each key that they tag it under.
    fn launch(rate: f64, start: u64, (read, tag): (f64, f64)) -> Vec<Interval> {
        let (mut reads, rng) = (Reads::new(GENERATIONS, rate), &mut ChaCha8Rng::seed_from_u64(1));
        let (mut time, all) = (0.0_f64, f64::from(GENERATIONS));
        let interval = |now: u64| {
            reads.advance_to(now);
            let due = Vec::from_iter((0..GENERATIONS).filter(|&it| reads.is_due(it)));
            due.into_iter().for_each(|generation| reads.enqueue(generation));
            time = time.max(now as f64);
            while time < (now + 1) as f64
                && let Some((generation, end)) = reads.start(rng)
            {
                let keys = end.saturating_sub(reads.generations[generation as usize].end.max(now));
                time += read.max(tag * keys as f64) / all;
                reads.finish(generation, Some(end));
            }
            let ahead = reads.generations.iter().map(|plan| plan.end.saturating_sub(now));
            Interval {
                read: reads.ended as f64 / all,
                without_pages: ahead.clone().filter(|&keys| keys == 0).count() as f64 / all,
                pages_held: ahead.sum::<u64>() as f64 / all,
            }
        };
        (start..start + 2400).map(interval).collect()
    }

    /// The intervals until no page is ever missing again.
    fn warm_up(intervals: &[Interval]) -> usize {
        intervals.iter().rposition(|it| it.without_pages > 0.0).map_or(0, |at| at + 1)
    }

    #[test]
    fn a_large_patch_ends_up_read_slowly_and_evenly_with_no_page_missing() {
        for costs in [(1.0, 0.2), (10.0, 0.2), (10.0, 0.8), (150.0, 0.2), (150.0, 0.8)] {
            let intervals = launch(RATE, 1, costs);
            assert!(warm_up(&intervals) < 300, "{costs:?}");
            let mb_s = |span: &[Interval]| {
                (span.iter().map(|it| it.read).sum::<f64>() / span.len() as f64 * RATE / 1e6)
                    .round()
            };
            assert!(mb_s(&intervals[1200..]) < 160.0, "{costs:?}");
            assert!(intervals[1200..].chunks(60).all(|span| mb_s(span) <= 200.0), "{costs:?}");
            assert!(intervals.iter().all(|it| it.pages_held * PAGES_OF_A_KEY < 2e9), "{costs:?}");
        }
    }

    #[test]
    fn a_sudden_demand_waits_for_about_one_read_however_long_the_origin_has_run() {
        for start in [1, 10_000] {
            assert!(warm_up(&launch(RATE, start, (10.0, 0.2))) <= 15);
        }
    }

    #[test]
    fn a_small_patch_is_never_tagged_far_ahead() {
        assert!(launch(10e6, 1, (0.01, 0.01)).iter().all(|it| it.pages_held <= 13.0));
    }
}
