//! Far.
use std::time::Duration;

use super::Download;
use crate::Time;
use crate::context::Context;
use crate::transfer::Inventory;

#[derive(Default)]
pub(super) struct Sparing {
    shed: usize,
    is_behind: bool,
    next_at: Time,
    behind_at: Time,
}

impl Download {
    pub(crate) fn is_behind(&self) -> bool { self.far.is_behind || trial!("T_DEMAND", 1) == 0.0 }

    pub(crate) fn spare_far(&mut self, cx: &Context, lag: Option<f64>, inventory: &Inventory) {
        let s = Duration::from_secs_f64;
        let is_fed = self.suppliers.values().any(|it| !it.is_far && it.delivered.count() > 0);
        let left = f64::from(inventory.missing().0) / self.outlook.speed.rate().max(1.0);
        let may = is_fed && !self.is_by_turns() && left > trial!("T_END", 0.5);
        if lag.map_or(trial!("T_YOUNG", 1) > 0.0, |it| it > trial!("T_LAG", 1.04)) {
            self.far.behind_at = cx.now;
        }
        self.far.is_behind = lag.is_some_and(|it| it > trial!("T_LAG", 1.04));
        let got = |is_far| self.suppliers.values().filter(|it| it.is_far == is_far).map(|it| it.merit()).sum::<u32>();
        let is_rich = f64::from(got(false)) >= f64::from(got(true)) * trial!("T_RICH", 0.5);
        let keeps_up = is_rich && cx.now - self.far.behind_at > s(trial!("T_HOLD", 0));
        let is_full = self.outlook.full_at.is_some_and(|at| cx.now - at < s(trial!("T_FULL", 0.5)));
        let mut far = Vec::new();
        for it in self.suppliers.values_mut() {
            it.is_spared = false;
            if it.is_far { far.push(it) }
        }
        if is_full && cx.now >= self.far.next_at {
            self.far.shed = far.len().min(self.far.shed + 1);
            self.far.next_at = cx.now + s(trial!("T_STEP", 0.25));
        } else if !is_full && self.far.shed > 0 {
            self.far.shed = (self.far.shed as f64 * trial!("T_BACK", 0)) as usize;
            self.far.next_at = cx.now + s(trial!("T_PAUSE", 1));
        }
        for (at, it) in far.into_iter().rev().enumerate() {
            it.is_spared = may && (at < self.far.shed || (keeps_up && it.takers > trial!("T_BUSY", 3) as u8));
        }
    }
}
