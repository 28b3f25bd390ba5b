//! How long the scored players waited, beside their bounds.

use std::collections::BTreeMap;

use patchswarm_scenario::Bound;
use serde::Serialize;

use super::{Report, share};
use crate::spans::{Time, seconds};
use crate::swarm::Swarm;

/// The scored players of one group.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Group {
    /// How many there are.
    pub scored: usize,
    /// How many saved.
    pub saved: usize,
    /// Their waits.
    pub wait_s: Quantiles,
    /// The mean of those.
    pub wait_mean_s: f64,
    /// Each one's wait over the time that the patch takes at the full rate of its downlink.
    pub wait_over_line: Quantiles,
    /// Their bounds.
    pub bound_s: Quantiles,
    /// Each one's wait over its bound.
    pub score: Quantiles,
    /// Each one's figures, for plots.
    pub players: Waits,
}

/// A distribution in brief.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Quantiles {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The largest.
    pub max: f64,
}

/// Players' figures in milliseconds, in the plan's order.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Waits {
    /// `None` if it never saved.
    pub wait_ms: Vec<Option<u64>>,
    /// `None` if it could not have saved by the deadline even alone.
    pub bound_ms: Vec<Option<u64>>,
}

/// Seconds; the wait and the bound may be infinite.
#[derive(Clone, Copy)]
struct Player {
    wait: f64,
    bound: f64,
    line: f64,
}

impl Report {
    pub(super) fn add_waits(&mut self, swarm: &Swarm, bound: &Bound) {
        let deadline = seconds(swarm.plan.deadline_us as Time);
        let mut groups = BTreeMap::<&str, Vec<Player>>::new();
        let (mut in_time, mut possible) = (0_u32, 0_u32);
        for index in swarm.plan.scored() {
            let (planned, conduct) = (&swarm.plan.peers[index], swarm.conduct(index));
            let arrival = seconds(planned.arrive_us as Time);
            let saved = conduct.and_then(|conduct| conduct.saved).map(seconds);
            let bound = bound.peers_s[index].unwrap_or(f64::INFINITY);
            let wait = saved.map_or(f64::INFINITY, |saved| saved - arrival);
            let line = swarm.plan.patch_bytes as f64 * 8e-6 / planned.down_mbit;
            groups.entry(&planned.group).or_default().push(Player { wait, bound, line });

            in_time += u32::from(saved.is_some_and(|saved| saved <= deadline));
            possible += u32::from(arrival + bound <= deadline);
            self.last_saved_s = saved.into_iter().chain(self.last_saved_s).reduce(f64::max);
            let has_file = conduct.is_some_and(|conduct| conduct.ends_with_file);
            self.players_without_file_at_end += usize::from(!has_file);
        }
        let all = Group::of(&groups.values().flatten().copied().collect::<Vec<_>>());
        (self.players_scored, self.players_saved) = (all.scored, all.saved);
        (self.wait_p50_s, self.wait_p99_s) = (all.wait_s.p50, all.wait_s.p99);
        self.wait_mean_s = all.wait_mean_s;
        self.score_p99 = all.score.p99;
        self.equal_sharing_score = Quantiles::of(bound.equal_sharing_scores()).p99;
        self.bound_jump = bound.jump.clone();
        self.saved_in_time_share = share(in_time.into(), all.scored as f64);
        self.possible_in_time_share = share(possible.into(), all.scored as f64);
        self.groups = groups.iter().map(|(&name, group)| (name.into(), Group::of(group))).collect();
    }
}

impl Group {
    fn of(players: &[Player]) -> Self {
        let (waits, bounds) = (players.iter().map(|p| p.wait), players.iter().map(|p| p.bound));
        let score = |p: &Player| if p.wait.is_finite() { p.wait / p.bound } else { p.wait };
        Self {
            scored: players.len(),
            saved: waits.clone().filter(|wait| wait.is_finite()).count(),
            wait_s: Quantiles::of(waits.clone()),
            wait_mean_s: share(waits.clone().sum(), players.len() as f64),
            wait_over_line: Quantiles::of(players.iter().map(|p| share(p.wait, p.line))),
            bound_s: Quantiles::of(bounds.clone()),
            score: Quantiles::of(players.iter().map(score)),
            players: Waits::of(waits.zip(bounds)),
        }
    }
}

impl Waits {
    /// Takes each player's wait and bound in seconds; either may be infinite.
    pub fn of(players: impl Iterator<Item = (f64, f64)>) -> Self {
        let in_ms = |time: f64| time.is_finite().then(|| (time * 1e3).round() as u64);
        let (wait_ms, bound_ms) = players.map(|(wait, bound)| (in_ms(wait), in_ms(bound))).unzip();
        Self { wait_ms, bound_ms }
    }
}

impl Quantiles {
    /// Interpolates between ranks, as `scenarios/bound.py` does. All are zero if there are no values.
    pub fn of(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_by(f64::total_cmp);
        let at = |share: f64| {
            let rank = share * values.len().saturating_sub(1) as f64;
            match (values.get(rank.floor() as usize), values.get(rank.ceil() as usize)) {
                (Some(low), Some(high)) if low < high => low + (high - low) * rank.fract(),
                (low, _) => low.copied().unwrap_or(0.0),
            }
        };
        Self { p50: at(0.5), p99: at(0.99), max: at(1.0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_interpolate_and_never_hide_a_player_that_did_not_save() {
        let of = |values: &[f64]| Quantiles::of(values.iter().copied());
        assert_eq!(of(&[100.0, 0.0]), Quantiles { p50: 50.0, p99: 99.0, max: 100.0 });
        let unsaved = of(&[1.0, 2.0, f64::INFINITY]);
        assert_eq!((unsaved.p50, unsaved.p99), (2.0, f64::INFINITY));
        assert_eq!(of(&[f64::INFINITY; 2]).p50, f64::INFINITY);
    }
}
