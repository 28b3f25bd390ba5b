//! A peer that is overloaded asks few neighbours at once, each for a whole batch.
//!
//! Asked all together, starved neighbours each mix a block or two, send them in small packets, and are so late
//! that most of them are cancelled. Each of those steps takes processor time from the next.
//! `journal/overload-costs-only-time.md` has the measurements.

use std::time::Duration;

use super::Download;
use crate::context::Context;
use crate::transfer::supplier::Supplier;
use crate::{Role, Time};

/// The fewest places, and the number from which there is no limit. Players have so many, and so have sources,
/// whose blocks cost the swarm least.
const PLACES: (u32, u32) = (2, 32);

/// The places are halved, or grow by a quarter, this often.
const STEP: Duration = Duration::from_millis(500);

/// A sender that has brought nothing for this long holds no place, so stallers cannot keep others out.
const HELD_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct FewSenders {
    places: Option<u32>,
    stepped_at: Time,
    /// When a player last took a place, and a source.
    taken_at: [Time; 2],
}

impl FewSenders {
    pub(super) fn is_limiting(&self) -> bool {
        self.places.is_some()
    }

    /// This neighbour is about to be asked.
    pub(super) fn asking(&mut self, now: Time, supplier: &Supplier) {
        if supplier.owed() == 0 {
            self.taken_at[kind(supplier)] = now;
        }
    }
}

impl Download {
    pub(super) fn review_places(&mut self, cx: &Context) {
        if cx.now - self.few_senders.stepped_at < STEP {
            return;
        }
        let places = match (cx.workload.is_overloaded(), self.few_senders.places) {
            (true, places) => {
                let [players, sources] = self.places_taken(cx);
                Some(PLACES.0.max(places.unwrap_or(PLACES.1).min(players.max(sources)) / 2))
            }
            (false, places) => places.map(|it| it + it.div_ceil(4)).filter(|&it| it < PLACES.1),
        };
        (self.few_senders.places, self.few_senders.stepped_at) = (places, cx.now);
    }

    /// Returns whether a neighbour holds a place, or may take one.
    pub(super) fn has_place(&self, cx: &Context) -> impl Fn(&Supplier) -> bool {
        let is_free = match self.few_senders.places {
            Some(places) => {
                let (taken, pause) = (self.places_taken(cx), cx.workload.pause(cx.interval));
                [0, 1]
                    .map(|it| taken[it] < places && cx.now - self.few_senders.taken_at[it] >= pause)
            }
            None => [true; 2],
        };
        move |it| is_free[kind(it)] || it.owed() > 0 || self.narrows.refetcher == Some(it.peer)
    }

    fn places_taken(&self, cx: &Context) -> [u32; 2] {
        let held_for = HELD_FOR + cx.workload.grace();
        let holds =
            |it: &&Supplier| it.owed() > 0 && !it.is_cancelled() && cx.now - it.moved_at < held_for;
        let mut taken = [0; 2];
        self.suppliers.values().filter(holds).for_each(|it| taken[kind(it)] += 1);
        taken
    }
}

fn kind(supplier: &Supplier) -> usize {
    usize::from(supplier.role != Role::Player)
}
