//! What one ticket may take from a listed seeder before it is served last.
//!
//! The list and the ticket fix the order in which a player chooses among its region's seeders, and each
//! seeder can work out its own place in that order. The first few allot one patch between them, which is
//! all that an honest player needs. So no claim about its wait buys a ticket more, and seeders need not
//! tell each other what it has had.

use crate::mesh::SEEDERS_WANTED;

/// Among fewer takers, an honest player may well be at a seeder far down its order.
const TAKERS_MIN: usize = 16;

/// When seeders are down, players go further down their orders. So the choices that get a full part go
/// on, up to the most, while they average this much of the takers that the first choices have. Attackers
/// alone bring too few.
const DENSITY_MIN: f64 = 0.9;
const FULL_CHOICES_MAX: usize = 16;

/// A later choice's part falls with this power, and so does the share of a taker that has had its part.
const POWER: i32 = 8;

#[derive(Clone, Copy)]
pub(super) struct Allotment {
    full_choices: usize,
    /// Blocks for each of those.
    part: f64,
}

impl Allotment {
    /// We are each taker's choice with this index, and the patch has so many `blocks`.
    pub(super) fn among(choices: &[usize], blocks: u32) -> Option<Self> {
        let first = |count| choices.iter().filter(move |&&choice| choice < count);
        let own = first(SEEDERS_WANTED).count() as f64;
        if choices.len() < TAKERS_MIN || own == 0.0 {
            return None;
        }
        let density = |count| first(count).count() as f64 / count as f64;
        let least = DENSITY_MIN * density(SEEDERS_WANTED);
        let full_choices = (SEEDERS_WANTED..=FULL_CHOICES_MAX).rfind(|&it| density(it) >= least)?;
        // Full seeders keep only those whose first choices they are, who then have fewer seeders each.
        let seeders_each = first(SEEDERS_WANTED).map(|it| 2 * it + 1).sum::<usize>() as f64 / own;
        Some(Self {
            full_choices,
            part: f64::from(blocks) / seeders_each.min(SEEDERS_WANTED as f64),
        })
    }

    /// What is left of the `share` of a taker that has `had` so many blocks.
    pub(super) fn limit(self, share: f64, choice: usize, had: u32) -> f64 {
        let fall = |ratio: f64| ratio.min(1.0).powi(POWER);
        let part = self.part * fall(self.full_choices as f64 / (choice + 1) as f64);
        let next = f64::from(had) + 1.0;
        if next <= part { share } else { share.min(1.0) * fall(part / next) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The blocks that a ticket gets in full from each choice, of a patch of 1,000.
    fn parts(takers_by_choice: &[usize]) -> Vec<usize> {
        let choices = takers_by_choice.iter().enumerate().flat_map(|(it, &count)| vec![it; count]);
        // Attackers call every seeder.
        let allotment = Allotment::among(&Vec::from_iter(choices.chain(0..400)), 1000).unwrap();
        let part =
            |choice| (0..1000).filter(|&had| allotment.limit(4.0, choice, had) > 1.0).count();
        (0..400).map(part).collect()
    }

    #[test]
    fn all_seeders_together_allot_about_one_patch() {
        let parts = parts(&[19; 4]);
        assert!(parts[..4] == [250; 4] && parts.iter().sum::<usize>() < 1100, "{parts:?}");
    }

    #[test]
    fn with_half_of_the_seeders_down_later_choices_are_served_in_full() {
        assert_eq!(parts(&[19, 19, 19, 19, 18, 15, 12, 10, 7, 5, 3, 2])[..7], [250; 7]);
    }

    #[test]
    fn a_player_that_finds_a_place_at_only_one_seeder_gets_nearly_all_from_it() {
        assert!(parts(&[190])[0] > 900);
    }
}
