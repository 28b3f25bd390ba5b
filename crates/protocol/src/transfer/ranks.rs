//! A seeder of a large launch serves last those whom no origin would have sent to it.
//!
//! Origins send each player to the few seeders at which its ticket ranks best, so with hundreds of
//! seeders nearly all honest takers rank close to the top. Attackers that call every seeder do not.

/// Among fewer takers, the median says too little.
const TAKERS_MIN: usize = 16;

/// A worse median shows that seeders are few, and that a rank is only chance.
const MEDIAN_BY_CHANCE: f64 = 1.0 / 16.0;

/// Ranks up to so many times the median get a full share. Beyond that it falls with this power, to the least.
const MEDIANS_IN_FULL: f64 = 2.0;
const POWER: i32 = 4;
const PART_LEAST: f64 = 1.0 / 8.0;

/// The worst rank that gets a full share, if ranks count. A rank is the part of all tickets that are better.
#[derive(Clone, Copy, Default)]
pub(super) struct Cutoff(Option<f64>);

impl Cutoff {
    pub(super) fn among(mut ranks: Vec<f64>) -> Self {
        if ranks.len() < TAKERS_MIN {
            return Self(None);
        }
        let middle = ranks.len() / 2;
        let median = *ranks.select_nth_unstable_by(middle, f64::total_cmp).1;
        Self((median < MEDIAN_BY_CHANCE).then_some(median * MEDIANS_IN_FULL))
    }

    /// The part of its share that a taker of this rank keeps.
    pub(super) fn part_for(self, rank: f64) -> f64 {
        let cutoff = self.0.filter(|&cutoff| rank > cutoff);
        cutoff.map_or(1.0, |cutoff| (cutoff / rank).powi(POWER).max(PART_LEAST))
    }
}
