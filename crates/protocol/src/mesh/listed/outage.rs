//! What a player does when its region's seeders fail together. See journal/a-region-that-fails.md.
//!
//! Thousands of others lose them in the same instant. So it moves at once, to a region that its ticket
//! picks. If the seeders there answer, it gives them time to bring a stamp before it calls the origins.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;

use super::{Mesh, NEARER, Needs, Priority, Region};
use crate::context::Context;
use crate::{Role, Time};

/// With a stamp late, our seeders have failed if none has been heard for one part in so many of an interval.
/// The next region's have as long to answer, or two round trips.
const SILENCE_PER_INTERVAL: u32 = 5;

/// One silent seeder says nothing of its region.
const SILENT_MIN: usize = 2;

/// The origins are spared for a random part of an interval, or of this time if that is shorter.
const SPARING: (Range<f64>, Duration) = (0.5..1.0, Duration::from_secs(5));

#[derive(Default)]
pub(super) struct Outage {
    /// We have moved since the last stamp. If that brought none, the seeders were not at fault.
    has_moved: bool,
    moved_at: Time,
    spares_until: Time,
    /// When a listed seeder last answered a dial, if only to say that it was full.
    pub(super) answered_at: Time,
}

impl Mesh {
    /// Gives our region up if its seeders have fallen silent, and takes back any that is heard again.
    pub(in crate::mesh) fn watch_region(&mut self, cx: &mut Context, needs: Needs) {
        for at in 0..self.listed.regions.len() {
            let Region { seeders, lost_at: Some(lost_at), .. } = &self.listed.regions[at] else {
                continue;
            };
            let mut links = seeders.iter().flat_map(|it| self.links_to(&it.key));
            if links.any(|(_, link)| link.heard_at > *lost_at) {
                drop(links);
                self.listed.regions[at].lost_at = None;
            }
        }
        self.listed.outage.has_moved &= needs.late_stamp;
        let has_a_choice = cx.role == Role::Player
            && self.listed.regions.len() > 1
            && cx.manifest.seeders().is_some_and(|it| it.is_long());
        let Some(ours) = self.listed.ours.filter(|_| has_a_choice && !cx.lacks_processor()) else {
            return;
        };
        let is_pressed = needs.late_stamp && !self.listed.outage.has_moved;
        let is_silent = |link: &super::Link| {
            !link.is_live(cx)
                || (is_pressed && cx.now - link.heard_at > cx.interval / SILENCE_PER_INTERVAL)
        };
        if self.listed.regions[ours].lost_at.is_none()
            && self.own_seeders().all(is_silent)
            && self.own_seeders().count() >= SILENT_MIN
        {
            self.listed.regions[ours].lost_at = Some(cx.now);
        }
        self.choose_region(cx);
        let is_leaving =
            self.listed.ours != Some(ours) && self.is_down(cx, &self.listed.regions[ours]);
        if is_leaving && !std::mem::replace(&mut self.listed.outage.has_moved, true) {
            let span = cx.interval.min(SPARING.1).mul_f64(cx.rng.mesh.random_range(SPARING.0));
            (self.listed.outage.moved_at, self.listed.outage.spares_until) =
                (cx.now, cx.now + span);
        }
    }

    /// Whether we have just left a region that failed, and call no origin yet.
    pub(in crate::mesh) fn is_moving(&self, cx: &Context) -> bool {
        let Outage { moved_at, spares_until, answered_at, .. } = self.listed.outage;
        let round_trip = self.listed.ours.and_then(|it| self.listed.regions[it].round_trip);
        let wait = (round_trip.unwrap_or_default() * 2).max(cx.interval / SILENCE_PER_INTERVAL);
        cx.now < spares_until
            && (cx.now - moved_at < wait
                || answered_at >= moved_at
                || self.own_seeders().any(|link| link.heard_at >= moved_at))
    }

    /// The region to take while one that is nearer than the `nearest` that answers is down. It has the seeder at
    /// which our ticket ranks best, so each region gets as many of a failed one's players as it has seeders for.
    pub(super) fn refuge(&self, cx: &Context, nearest: Duration) -> Option<usize> {
        let regions = self.listed.regions.iter().enumerate();
        let measured = regions.filter_map(|(at, it)| Some((at, it, it.round_trip?)));
        let mut nearer = measured.clone().filter(|&(.., it)| it < nearest.mul_f64(NEARER));
        nearer.any(|(_, region, _)| self.is_down(cx, region)).then_some(())?;
        let ticket = self.ticket.as_ref()?;
        let up = measured.filter(|(_, region, _)| !self.is_down(cx, region));
        let rank = |region: &Region| Some(Priority::of(ticket, &region.seeders.first()?.key));
        up.min_by_key(|(_, region, _)| rank(region)).map(|(at, ..)| at)
    }
}
