//! The part of the line that is left unused because its queue drops packets.

use super::drops::Round;
use crate::{PACKET, knob};

#[derive(Debug, Default)]
pub(super) struct Leeway {
    ceiling: Option<f64>,
    top: f64,
    cut_at: f64,
    spent: f64,
    tight_at: f64,
}

impl Leeway {
    pub(super) fn observe(&mut self, round: Round, (drops, has_slack): (f64, bool), is_believed: bool, speed: f64) {
        let Round { now, length, lag, .. } = round;
        if !has_slack { self.tight_at = now; }
        if now - self.cut_at > lag + knob!("SHOW", 0.1) { (self.spent, self.cut_at) = (0.0, if drops > 0.0 { now } else { self.cut_at }); }
        let drops = drops.min(1.0 - self.spent);
        self.spent += drops;
        if drops > 0.0 {
            let before = self.ceiling.unwrap_or(f64::MAX);
            if before >= self.top { self.top = speed.min(before); }
            let before = before.min(self.top);
            let cut = (self.top - before).max(knob!("CUT", 0.03) * self.top).min(0.3 * before);
            self.ceiling = Some((before - drops * cut).max(0.47 * self.top));
        }
        if let Some(ceiling) = self.ceiling {
            let is_alone = now - self.tight_at > knob!("ALONE", 2.5) || !is_believed;
            let time = if ceiling > self.top || is_alone { knob!("FAST", 1.0) } else { knob!("SLOW", 8.0) };
            let steady = (PACKET / knob!("ADD", 0.015)).max(0.005 * self.top);
            let ceiling = ceiling + ((self.top - ceiling).abs() / time + steady) * length * if has_slack || !is_believed || ceiling > self.top { 1.0 } else { knob!("TIGHT", 0.0) };
            self.ceiling = (ceiling < 1.5 * self.top.max(speed)).then_some(ceiling);
        }
        if knob!("TRACE", 0.0) > 0.0 {
            eprintln!("ceil {:.1} top {:.1} speed {:.1}", self.ceiling.unwrap_or(0.0) / 125e3, self.top / 125e3, speed / 125e3);
        }
    }

    pub(super) fn ceiling(&self) -> Option<f64> {
        self.ceiling
    }
}
