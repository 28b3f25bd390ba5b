//! What came of many random launches.

use std::collections::BTreeMap;
use std::fmt;

use patchswarm_checker::page::{Page, Verdicts};
use patchswarm_checker::report::Excused;
use patchswarm_checker::{Report, Violation};
use patchswarm_scenario::Scenario;
use serde::Serialize;

/// The report of the random mode. The totals show that the launches put the promises to work.
#[derive(Debug, Default, Serialize)]
pub struct Summary {
    /// The launches that broke a promise, in the order of their seeds.
    pub failures: Vec<Failure>,
    /// The launches that hold only by an addition to promise 4a, 4c or 5e, by the kind of case. A replay
    /// reports each peer and each extension.
    pub set_apart: BTreeMap<&'static str, Vec<u64>>,
    /// The launches, and the sums of their reports' counts.
    pub totals: Counts,
    /// For each kind of fault, the launches that had it.
    pub launches_with_fault: Counts,
    /// For each kind of attack, the launches that had it.
    pub launches_with_attack: Counts,
    #[serde(skip)]
    excused: Excused,
}

type Counts = BTreeMap<String, u64>;

/// A launch that broke a promise.
#[derive(Debug, Serialize)]
pub struct Failure {
    /// Replays it.
    pub seed: u64,
    /// What the checker found.
    pub violations: Vec<Violation>,
}

impl Summary {
    /// Only verdicts, since the launches' waits and times have nothing in common.
    pub fn page(&self, title: String) -> Page {
        let violations = || {
            self.failures.iter().flat_map(|failure| {
                failure.violations.iter().map(|violation| (failure.seed, violation))
            })
        };
        Page {
            title,
            method: "Simulated message by message.".into(),
            figures: vec![("launches that broke a promise", self.failures.len().to_string())],
            verdicts: Verdicts::checked(
                violations().map(|(_, violation)| violation.promise),
                self.excused.clone(),
            ),
            problems: violations().map(|(seed, what)| format!("seed {seed}: {what}")).collect(),
            ..Page::default()
        }
    }

    /// The summary of one launch.
    pub fn of(scenario: &Scenario, report: Report) -> Self {
        let excuses = &report.expulsion_excuses;
        let set_apart = [
            ("flooded_pairs", excuses.flooded.len()),
            ("many_culprits_pairs", excuses.many_culprits.len()),
            ("after_a_lapse_pairs", excuses.after_a_lapse.len()),
            ("clocks_too_close", report.clocks.too_close.len()),
            ("clocks_no_true_time", report.clocks.no_true_time.len()),
        ];
        let turns = report.channel.as_ref().map_or(&[][..], |it| &it.turns);
        let totals = [
            ("launches", 1),
            ("players_scored", report.players_scored as u64),
            ("players_saved", report.players_saved as u64),
            ("bad_blocks_received", report.bad_blocks_received),
            ("bad_blocks_forwarded", report.bad_blocks_forwarded),
            ("injectors", report.injectors as u64),
            ("injectors_expelled", report.injectors_expelled as u64),
            ("unfindable_pairs", excuses.no_findable_path.len() as u64),
            ("clocks_wrong", report.clocks.peers_wrong),
            ("dropped_unchecked", excuses.dropped_unchecked),
            ("witness_died", excuses.witness_died),
            ("no_key", excuses.no_key),
            ("proofs_called_for", report.proofs.calls + report.proofs.questions),
            ("suspensions_lapsed", report.proofs.lapses),
            ("last_copy_erased", report.proofs.last_copy_erased),
            ("honest_expelled", report.honest_expelled as u64),
            ("heard_of_withdrawal", report.withdrawal.peers_heard),
            ("commits", report.withdrawal.commits),
            ("receipts", report.withdrawal.receipts),
            ("commits_after_change", report.withdrawal.commits_under_a_change),
            ("commits_by_store", report.withdrawal.commits_by_store),
            ("commits_unaware", report.withdrawal.commits_unaware),
            ("saves_unaware", report.withdrawal.saves_unaware),
            ("turns", turns.len() as u64),
            ("followed_a_turn", turns.iter().map(|it| it.followed as u64).sum()),
            ("lone_origin_confirmed", report.withdrawal.excused_nobody_to_ask),
        ];
        let attacks = scenario.groups.iter().filter_map(|group| group.attack);
        let excused = report.excused();
        let failure = Failure { seed: scenario.seed, violations: report.violations };
        Self {
            failures: Vec::from_iter((!failure.violations.is_empty()).then_some(failure)),
            set_apart: (set_apart.iter().filter(|&&(_, count)| count > 0))
                .map(|&(name, _)| (name, vec![scenario.seed]))
                .collect(),
            totals: totals
                .into_iter()
                .chain(set_apart.map(|(name, count)| (name, count as u64)))
                .map(|(name, count)| (name.into(), count))
                .collect(),
            launches_with_fault: scenario.faults.iter().map(|f| (f.kind.to_string(), 1)).collect(),
            launches_with_attack: attacks.map(|attack| (attack.to_string(), 1)).collect(),
            excused,
        }
    }

    /// The summary of these launches and then `later` ones.
    pub fn merge(mut self, later: Self) -> Self {
        self.failures.extend(later.failures);
        for (name, seeds) in later.set_apart {
            self.set_apart.entry(name).or_default().extend(seeds);
        }
        self.excused.add(&later.excused);
        for (sums, counts) in [
            (&mut self.totals, later.totals),
            (&mut self.launches_with_fault, later.launches_with_fault),
            (&mut self.launches_with_attack, later.launches_with_attack),
        ] {
            for (name, count) in counts {
                *sums.entry(name).or_default() += count;
            }
        }
        self
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.totals {
            writeln!(f, "{name:22}{count}")?;
        }
        write!(f, "{:22}{}", "failed launches", self.failures.len())
    }
}

impl fmt::Display for Failure {
    /// One line for each promise that was broken, since one cause often breaks it many times.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seed {} failed, with {} violations", self.seed, self.violations.len())?;
        let firsts: BTreeMap<_, _> =
            self.violations.iter().rev().map(|v| (&v.promise, v)).collect();
        firsts.values().try_for_each(|Violation { promise, peer, time_s, what, .. }| {
            write!(f, "\n  {promise} {peer} at {time_s:.3} s: {what}")
        })
    }
}
