//! With no origin to name others, a peer whose own seeders fail it goes through the whole list.

use std::time::Duration;

use patchswarm_trust::{ListedSeeder, PeerId};

use super::{Mesh, Needs, Purpose, SEEDERS_MAX};
use crate::context::Context;

impl Mesh {
    /// The next seeder of the whole list to call, with its region and its price. The regions take turns, since one
    /// may be down as a whole, and each peer begins at a place of its own.
    pub(super) fn next_of_sweep(
        &mut self,
        cx: &Context,
        needs: Needs,
        expelled: impl Fn(&PeerId) -> bool,
    ) -> Option<((usize, ListedSeeder), Duration)> {
        let is_failed =
            || needs.starved || self.listed.regions.iter().all(|it| self.is_down(cx, it));
        (needs.route && is_failed()).then_some(())?;
        let held = self.own_seeders().count();
        (held < SEEDERS_MAX && self.dialler.full_seeders.may_call(cx, needs.shortage, held))
            .then_some(())?;
        let price = self.price(cx, Purpose::Search)?;

        let regions = cx.manifest.seeders()?.regions();
        let start = usize::from(u16::from_be_bytes(*cx.id.0.first_chunk()?));
        let at = |step: usize| {
            let region = step.checked_rem(regions.len())?;
            let seeders = &regions[region];
            Some((step, region, seeders[(start + step / regions.len()) % seeders.len()]))
        };
        // Those that are not due are passed over a few at a time, so that a step's work is bounded.
        let steps = self.listed.swept..self.listed.swept + SEEDERS_MAX;
        let is_due = |seeder: &ListedSeeder| {
            seeder.key != cx.id && self.is_due(cx, needs, seeder) && !expelled(&seeder.key)
        };
        let found = steps.clone().filter_map(at).find(|(.., seeder)| is_due(seeder));
        self.listed.swept = found.map_or(steps.end, |(step, ..)| step + 1);
        let (_, region, seeder) = found?;
        Some(((self.adopt(cx, region, seeder), seeder), price))
    }

    /// Makes the seeder one of our own for as long as it is called or linked. Returns the region that
    /// it is filed under, since a listed seeder keeps only one.
    fn adopt(&mut self, cx: &Context, region: usize, seeder: ListedSeeder) -> usize {
        let region = region.min(self.listed.regions.len() - 1);
        let mut seeders = std::mem::take(&mut self.listed.regions[region].seeders);
        let adopted = seeders.split_off(seeders.len().min(SEEDERS_MAX));
        let is_in_use =
            |it: &ListedSeeder| self.is_linked_to(it) || self.dialler.is_hopeful(cx, &it.key);
        seeders.extend(adopted.into_iter().filter(is_in_use));
        if !seeders.contains(&seeder) {
            seeders.push(seeder);
        }
        self.listed.regions[region].seeders = seeders;
        region
    }
}
