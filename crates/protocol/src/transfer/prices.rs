//! A second chooser, made from the flow problem that the bound solves. `K_PRICES=1` turns it on.
//!
//! Each source solves that problem for its own takers, and tells them the least wait that all could
//! have. A player's urgency is the part of its best rate that it needs to finish by then, and senders
//! serve by urgency alone.

use std::collections::BTreeMap;

use crate::wire::Stake;
use crate::{LinkId, Time};

#[derive(Default)]
pub(crate) struct Prices {
    stakes: BTreeMap<LinkId, (Stake, Time)>,
    /// The common wait, as each source has named it.
    named: BTreeMap<LinkId, f32>,
    /// At a source: the common wait of its takers, and when that was worked out.
    pub(crate) common: (f32, Time),
    usual_urgency: f32,
}

fn median(values: impl Iterator<Item = f32>) -> Option<f32> {
    let mut values = Vec::from_iter(values);
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(middle, f32::total_cmp).1)
}

fn slack() -> f32 {
    k!("P_SLACK", 1.08) as f32
}

impl Prices {
    pub(crate) fn staked(&mut self, link: LinkId, stake: Stake, now: Time) {
        self.stakes.insert(link, (stake, now));
    }

    pub(crate) fn named(&mut self, link: LinkId, wait: f32) {
        self.named.insert(link, wait);
    }

    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.stakes.remove(&link);
        self.named.remove(&link);
    }

    /// Fills in our own urgency, if we have so many `links`.
    pub(crate) fn bid(&self, mut own: Stake, links: usize) -> Stake {
        let told = Some(k!("P_TOLD", 0) as f32).filter(|&it| it > 0.0);
        let common = told.or(median(self.named.values().copied())).unwrap_or(own.waited).max(0.01);
        let links = (links as f32 / 22.0).clamp(0.3, 3.0);
        let due = common.max(slack() * own.solo);
        let rest = own.missing * own.solo.max(common / k!("P_SPEED", 1.4) as f32 / links.powf(0.6));
        let urgency = ((rest + 0.004 * due) / (1.04 * due - own.waited).max(1e-3)).min(3.0);
        own.urgency = urgency * links.powf(-1.0 / k!("P_POWER", 8) as f32);
        let stock = 0.12 * (own.up * common + 0.3).min(1.0) + 0.13 * own.up * own.waited;
        own.needs_stock = 1.0 - own.missing < stock.min(0.9);
        own
    }

    pub(super) fn tick(&mut self, now: Time, is_source: bool) {
        let hungry = self.stakes.values().filter(|(it, _)| it.missing > 0.0);
        self.usual_urgency = median(hungry.map(|(it, _)| it.urgency)).unwrap_or(1.0);
        if is_source && (now - self.common.1).as_millis() >= 250 {
            let (mut low, mut high) = (0.1_f32, 1e5_f32);
            for _ in 0..12 {
                let middle = (low * high).sqrt();
                *(if self.all_can_finish(middle, now) { &mut high } else { &mut low }) = middle;
            }
            self.common = (high * k!("P_SCALE", 0.96) as f32, now);
        }
    }

    /// At each time ahead, what must have come by then is no more than the uplinks can have sent.
    fn all_can_finish(&self, common: f32, now: Time) -> bool {
        (1..=6_u8).all(|step| {
            let ahead = common * f32::from(step) / 6.0;
            let spare = self.stakes.values().map(|&(it, at)| {
                let rate = if it.solo > 0.0 { 1.0 / it.solo } else { it.best.max(1.4 / common) };
                let waited = it.waited + (now - at).as_secs_f32();
                let due = (common.max(slack() * it.solo) - waited).max(it.missing / rate);
                let due = if it.missing > 0.0 { due } else { 0.0 };
                let supply = it.up * (due + it.linger).clamp(0.0, ahead) + it.from_sources * ahead;
                supply - (it.missing - rate * (due - ahead).max(0.0)).max(0.0)
            });
            spare.sum::<f32>() >= 0.0
        })
    }

    pub(super) fn share(&self, link: LinkId) -> f64 {
        self.stakes.get(&link).map_or(1.0, |(it, _)| {
            let share = f64::from(it.urgency / self.usual_urgency.max(1e-6)).powf(k!("P_POWER", 8));
            share.clamp(if it.needs_stock { k!("P_STOCK", 1.5) } else { 0.125 }, 4.0)
        })
    }
}
