//! `patchswarm-lab sim --random`.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use patchswarm_checker::Report;
use patchswarm_scenario::Scenario;
use rayon::prelude::*;

use super::{SimArgs, write_file};
use crate::progress::Progress;
use crate::random::{Summary, Variant};
use crate::{Options, simulate};

thread_local! {
    /// The seed and the salt of the launch that this thread is simulating.
    static SEED: Cell<Option<(u64, u8)>> = const { Cell::new(None) };
}

impl SimArgs {
    pub(super) fn run_random(&self, count: u64) -> Result<bool> {
        let runs = count.saturating_mul(self.salts.into());
        anyhow::ensure!(
            runs == 1 || (self.keep.is_none() && self.trace.is_empty()),
            "--keep and --trace follow one launch; give --random 1 and its --seed"
        );
        let first = self.seed.unwrap_or(0);
        let seeds: Vec<_> = self.variant.seeds(first).take(count as usize).collect();
        if let Some(folder) = &self.write_scenarios {
            for seed in seeds {
                println!(
                    "{}",
                    self.write_scenario(&self.variant.scenario(seed), folder)?.display()
                );
            }
            return Ok(true);
        }
        name_seed_on_panic(self.variant.clone());
        let (progress, ended) = (Progress::new(), AtomicU64::new(0));
        let launch = |(seed, salt)| {
            let summary = self.run_seed((seed, salt), runs == 1, &progress)?;
            let ended = ended.fetch_add(1, Ordering::Relaxed) + 1;
            progress.show(ended, runs, format!("{ended} of {runs} launches"));
            anyhow::Ok(summary)
        };
        let salted = |seed| (0..self.salts).map(move |it| (seed, self.salt.wrapping_add(it)));
        let seeds = Vec::from_iter(seeds.into_iter().flat_map(salted));
        // One at a time, since a launch that fails runs to its deadline.
        let summaries = seeds.into_par_iter().with_max_len(1).map(launch);
        let summary = summaries.try_reduce(Summary::default, |a, b| Ok(a.merge(b)))?;
        drop(progress);
        println!("{summary}");
        let title = format!("{count} random launches, from seed {first}");
        self.write_report(&summary, &summary.page(title))?;
        Ok(summary.failures.is_empty())
    }

    fn run_seed(
        &self,
        (seed, salt): (u64, u8),
        alone: bool,
        progress: &Progress,
    ) -> Result<Summary> {
        SEED.set(Some((seed, salt)));
        let (scenario, options) = (self.variant.scenario(seed), self.variant.options(seed));
        let parallel = alone && options.parallel;
        let show_progress = parallel && self.trace.is_empty();
        let options = self.watched(Options { parallel, show_progress, salt, ..options });
        let replay = replay(&self.variant, seed, salt);
        let report = simulate(&scenario, options).with_context(|| replay.clone())?;
        if alone {
            println!("{report}");
        } else if self.salts > 1 {
            progress.print(&format!("salt {salt}, {}", in_one_line(&report)));
        } else if self.variant.is_believable() {
            progress.print(&in_one_line(&report));
        }
        let summary = Summary::of(&scenario, report);
        for failure in &summary.failures {
            let path = self.write_scenario(&scenario, &self.failures)?;
            progress.print(&format!("{failure}\n  {replay}\n  scenario: {}", path.display()));
        }
        Ok(summary)
    }

    fn write_scenario(&self, scenario: &Scenario, folder: &Path) -> Result<PathBuf> {
        let path = folder.join(format!("{}.toml", scenario.name));
        let flag = if self.variant.is_believable() { "" } else { " --stress" };
        let header = format!("# Runs as it was drawn under `patchswarm-lab sim THIS_FILE{flag}`.");
        write_file(&path, format!("{header}\n{}", toml::to_string(scenario)?))?;
        Ok(path)
    }
}

fn replay(variant: &Variant, seed: u64, salt: u8) -> String {
    let command = variant.replay(seed);
    if salt == 0 { command } else { format!("{command} --salt {salt}") }
}

fn in_one_line(report: &Report) -> String {
    let Report { seed, players_scored, score_p99, expel_max_intervals, .. } = report;
    format!(
        "seed {seed}: {players_scored} players, score {score_p99:.2} ({:.2} of equal sharing's), \
         expulsion in {expel_max_intervals:.2} intervals, overhead {:.1}%",
        score_p99 / report.equal_sharing_score,
        100.0 * report.overhead
    )
}

/// A panic ends the lab at once, so its hook is the only place to say which launch it was.
fn name_seed_on_panic(variant: Variant) {
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        if let Some((seed, salt)) = SEED.get() {
            eprintln!("seed {seed} panicked\n  {}", replay(&variant, seed, salt));
        }
        usual(info);
    }));
}
