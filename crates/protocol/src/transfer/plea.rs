//! A starved player names what it lacks to neighbours that fetch other payloads.
//!
//! They hold none of it, and cannot know what we want. But they may be our only way to it, and
//! their [`Carrier`](super::Carrier) fetches what we name.

use super::Inventory;
use crate::Time;
use crate::context::Context;
use crate::wire::WANTED_MAX;

/// A plea costs others a download, so it waits until nothing has been decoded for so many intervals.
const PLEA_INTERVALS: u32 = 8;

#[derive(Default)]
pub(crate) struct Plea(Option<Standing>);

struct Standing {
    named: Vec<u32>,
    /// How many others were lacking.
    others: usize,
    at: Time,
}

impl Plea {
    /// What to name now, if anything. It is repeated in each interval, until a generation comes unnamed.
    /// `starved_since` is when one was last decoded, if no blocks are coming either.
    pub(crate) fn next(
        &mut self,
        cx: &Context,
        inventory: &Inventory,
        starved_since: Option<Time>,
    ) -> Option<Vec<u32>> {
        let is_due = match &self.0 {
            Some(standing) => cx.now - standing.at >= cx.interval,
            None => starved_since.is_some_and(|at| cx.now - at > cx.interval * PLEA_INTERVALS),
        };
        is_due.then_some(())?;
        let lacking =
            || (0..cx.generations()).filter(|&it| inventory.held_if_lacking(it).is_some());
        let others = |named: &[u32]| lacking().filter(|it| !named.contains(it)).count();
        let is_fed = self.0.take().is_some_and(|it| others(&it.named) < it.others);
        let named: Vec<u32> = lacking().take(WANTED_MAX).collect();
        if !is_fed && !named.is_empty() {
            self.0 = Some(Standing { others: others(&named), named, at: cx.now });
        }
        self.0.as_ref().map(|it| it.named.clone())
    }
}
