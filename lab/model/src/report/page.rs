//! The prediction as an HTML report.

use patchswarm_checker::Promise;
use patchswarm_checker::page::{Page, Verdicts};
use patchswarm_checker::report::Moments;
use patchswarm_scenario::{Plan, seconds};

use super::{EXPEL_INTERVALS, Report};

impl Report {
    /// `plan` is what this predicts.
    pub fn page(&self, plan: &Plan) -> Page {
        let mut moments = Moments::planned(plan, self.last_saved_s);
        for (name, group) in &self.groups {
            let players = plan.scored().map(|index| &plan.peers[index]);
            let players = players.filter(|peer| peer.group == *name).zip(&group.players.wait_ms);
            moments.add_saves(
                players.filter_map(|(peer, wait_ms)| {
                    Some(seconds(peer.arrive_us + (*wait_ms)? * 1000))
                }),
            );
        }
        let misses = [
            (self.players_saved < self.players_scored).then_some(Promise::Finishes),
            (self.shut_out_estimate_intervals > EXPEL_INTERVALS).then_some(Promise::ExpelledInTime),
        ];
        let groups = self.groups.iter().map(|(name, group)| (name.clone(), group.players.clone()));
        Page {
            time_spent: None,
            title: format!("{}, seed {}", self.scenario, self.seed),
            method: "A prediction of the flow model, not a run. It has no single injections or \
                     expulsions to show."
                .into(),
            figures: vec![
                ("players saved", format!("{} of {}", self.players_saved, self.players_scored)),
                ("wait p50, p99", format!("{:.1} s, {:.1} s", self.wait_p50_s, self.wait_p99_s)),
                ("p99 of wait over bound", format!("{:.3}", self.score_p99)),
                ("injectors", self.injectors.to_string()),
                (
                    "key intervals to shut one out",
                    format!("{:.2}", self.shut_out_estimate_intervals),
                ),
            ],
            groups: groups.collect(),
            moments,
            verdicts: Verdicts::predicted(misses.into_iter().flatten()),
            problems: self.violations.clone(),
            ..Page::default()
        }
    }
}
