//! `patchswarm-lab sim`.

mod many;

use std::fs;
use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use patchswarm_checker::page::Page;
use patchswarm_model::{Comparison, Waits};
use patchswarm_scenario::{Fleet, Hotfix, Plan, Scenario};
use serde::Serialize;

use crate::progress::Progress;
use crate::random::Variant;
use crate::{Options, simulate};

/// Message by message, larger swarms take many minutes.
const MESSAGES_PEERS_MAX: usize = 2000;

/// What runs a scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
enum Engine {
    /// The real state machines, judged against every promise
    Messages,
    /// Flows on links: predicts waits at any size, and checks no promise of safety
    Flows,
}

#[derive(Serialize)]
struct Simulated<R> {
    engine: Engine,
    #[serde(flatten)]
    report: R,
    #[serde(skip_serializing_if = "Option::is_none")]
    compared: Option<Comparison>,
}

/// The arguments of `patchswarm-lab sim`.
#[derive(Debug, clap::Args)]
pub struct SimArgs {
    /// The scenario file
    #[arg(required_unless_present = "random", conflicts_with = "random")]
    scenario: Option<PathBuf>,
    /// Instead, draw this many scenarios with faults and attacks, one from each seed
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..))]
    random: Option<u64>,
    #[command(flatten)]
    variant: Variant,
    /// Where to write the report as JSON; an HTML one goes beside it
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Replaces the scenario's seed; with --random, the first seed (by default 0)
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Changes every node's random choices, and nothing of the plan
    #[arg(long, value_name = "N", default_value_t = 0)]
    salt: u8,
    /// With --random, run each launch under this many salts, from --salt on
    #[arg(long, value_name = "COUNT", default_value_t = 1, conflicts_with = "scenario")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..))]
    salts: u8,
    /// End the launch at this second, to look at its start. Players who have not finished then break 5a
    #[arg(long, value_name = "SECONDS", conflicts_with = "random", value_parser = seconds)]
    until: Option<f64>,
    /// Give every honest player that has no disk_mb_s a disk of this speed, in 10^6 bytes a second
    #[arg(long, value_name = "N", conflicts_with = "random")]
    disk_mb_s: Option<f64>,
    /// [default: messages for up to 2,000 peers, else flows]
    #[arg(long, conflicts_with = "random")]
    engine: Option<Engine>,
    /// Run the flow model, and fail unless its waits are within 10% of those in this report
    #[arg(long, value_name = "REPORT", conflicts_with_all = ["random", "engine"])]
    compare: Option<PathBuf>,
    /// Run the flow model on one peer in so many [default: so few that it answers within a minute]
    #[arg(long, value_name = "N", conflicts_with_all = ["random", "engine"])]
    sample: Option<NonZero<usize>>,
    /// Give the flow model the sites and links that this fleet file declares
    #[arg(long, value_name = "FILE", requires = "compare")]
    fleet: Option<PathBuf>,
    // Gains a control for what attacks cost. Off because the promises are about launches under
    // attack. Turn it on for such a comparison. journal/earlier-measurements.md has one on real
    // processes; none is recorded for the simulator.
    /// Make every attacker honest
    #[arg(long, conflicts_with = "random")]
    no_attacks: bool,
    // Gains a control for what real lines cost. Off because players have such lines. Turn it on
    // for that comparison. See journal/real-lines.md.
    /// Leave out every `line` and `new_port`
    #[arg(long)]
    clean_lines: bool,
    /// Bring out this hotfix instead of the scenario's, such as at_s=110,percent=0.1; may be repeated
    #[arg(long, value_name = "KEY=VALUE,...", conflicts_with = "random")]
    hotfix: Vec<Hotfix>,
    // Gains a control for what a hotfix costs. Off because the scenario says what happens. Turn it on
    // for that comparison. See journal/hotfixes-in-the-lab.md.
    /// Leave out every hotfix, and keep the game on its channel
    #[arg(long, conflicts_with = "random")]
    no_hotfixes: bool,
    // Gains the rare paths of the random launches for a written scenario; not measured. Off because
    // the waits are then not those of a real launch. Turn it on to replay a random launch from its
    // file. See journal/what-the-simulator-found.md.
    /// Run the scenario as --random would: short key chains, stalling jobs, encoded messages
    #[arg(long, conflicts_with = "random")]
    stress: bool,
    // Gains a check that the stand-in changes no outcome. Off because it is slow: 100 stress
    // launches took 83 s before the stand-in, and 27 with it. Turn it on if you suspect the
    // stand-in. See journal/a-faster-simulator.md.
    /// Sign with Ed25519, not with the hash that stands in for it: slower, with the same outcome
    #[arg(long)]
    real_signatures: bool,
    /// Leave the plan, the timeline and each peer's record in this folder
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    // Gains about 170 bytes of memory for each block delivered. Off because it takes as much disk.
    // Turn it on for a launch that does not fit otherwise. See journal/simulating-the-whole-launch.md.
    /// Hold the records in a temporary file in this folder, and not in memory
    #[arg(long, value_name = "DIR")]
    spill: Option<PathBuf>,
    /// Print the inputs and outputs of this peer, group or `all` on standard error; may be repeated
    #[arg(long, value_name = "PEER")]
    trace: Vec<String>,
    /// Where --random writes the scenarios that fail
    #[arg(long, value_name = "DIR", default_value = "target/sim-failures")]
    failures: PathBuf,
    /// With --random, simulate nothing, and write each scenario into this folder
    #[arg(long, value_name = "DIR", conflicts_with_all = ["scenario", "report", "keep", "trace"])]
    write_scenarios: Option<PathBuf>,
}

impl SimArgs {
    /// Runs the command, and says whether every promise held.
    pub fn run(&self) -> Result<bool> {
        match &self.scenario {
            Some(path) => self.run_file(path),
            None => self.run_random(self.random.unwrap_or(1)),
        }
    }

    fn run_file(&self, path: &Path) -> Result<bool> {
        let mut scenario = Scenario::load(path)?.with_hotfixes(&self.hotfix)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        scenario.deadline_s = scenario.deadline_s.min(self.until.unwrap_or(f64::MAX));
        if self.clean_lines {
            scenario = scenario.on_clean_lines();
        }
        if self.no_attacks {
            scenario = scenario.without_attacks();
        }
        if self.no_hotfixes {
            scenario = scenario.without_hotfixes();
        }
        if let Some(speed) = self.disk_mb_s {
            scenario = scenario.with_disks(speed);
            scenario.validate()?;
        }
        let peers: usize = scenario.groups.iter().map(|group| group.count).sum();
        let flows = peers > MESSAGES_PEERS_MAX || self.compare.is_some() || self.sample.is_some();
        if self.engine.map_or(flows, |engine| engine == Engine::Flows) {
            return self.run_flows(&scenario);
        }
        let options =
            if self.stress { Options::stressed(scenario.seed) } else { Options::default() };
        let options = Options { show_progress: self.trace.is_empty(), salt: self.salt, ..options };
        let report = simulate(&scenario, self.watched(options))?;
        println!("simulated message by message\n{report}");
        let page = Page::of(&report, "Simulated message by message.");
        let simulated = Simulated { engine: Engine::Messages, report: &report, compared: None };
        self.write_report(&simulated, &page)?;
        Ok(report.held())
    }

    fn run_flows(&self, scenario: &Scenario) -> Result<bool> {
        anyhow::ensure!(
            !self.stress && self.salt == 0 && self.keep.is_none() && self.trace.is_empty(),
            "the flow model has no messages to stress, salt, keep or trace; add --engine messages"
        );
        let run = self.compare.as_deref().map(|path| read_waits(path, scenario)).transpose()?;
        let one_in =
            self.sample.map_or_else(|| patchswarm_model::sample_for(scenario), NonZero::get);
        let mut plan = Plan::draw(&patchswarm_model::sampled(scenario, one_in));
        if let Some(path) = &self.fleet {
            plan = Fleet::load(path)?.declare(&plan);
        }
        let (progress, deadline_s) = (Progress::new(), scenario.deadline_s as u64);
        let report = patchswarm_model::predict_watched(&plan, move |now_s| {
            progress.show(
                now_s as u64,
                deadline_s,
                format!("{now_s:.0} s of at most {deadline_s}"),
            );
        })?
        .scaled_up(one_in);
        let page = report.page(&plan);
        println!("{report}");
        let compared = run.map(|run| Comparison::of(&report, run));
        compared.iter().for_each(|compared| println!("{compared}"));
        let passed = report.violations.is_empty() && compared.iter().all(Comparison::agrees);
        self.write_report(&Simulated { engine: Engine::Flows, report, compared }, &page)?;
        Ok(passed)
    }

    fn watched(&self, options: Options) -> Options {
        let (trace, keep, spill) = (self.trace.clone(), self.keep.clone(), self.spill.clone());
        Options { trace, keep, spill, real_signatures: self.real_signatures, ..options }
    }

    fn write_report(&self, report: &impl Serialize, page: &Page) -> Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        write_file(path, serde_json::to_string_pretty(report)? + "\n")?;
        println!("Report: {}", page.write_beside(path)?.display());
        Ok(())
    }
}

fn seconds(text: &str) -> Result<f64> {
    text.parse().ok().filter(|&it| it > 0.0).context("give a number of seconds above 0")
}

fn read_waits(path: &Path, scenario: &Scenario) -> Result<Waits> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let waits: Waits = serde_json::from_str(&text)
        .with_context(|| format!("{} is not the report of a run that finished", path.display()))?;
    anyhow::ensure!(
        waits.scenario == scenario.name,
        "{} is a report of {}; give one of {}",
        path.display(),
        waits.scenario,
        scenario.name
    );
    Ok(waits)
}

fn write_file(path: &Path, text: String) -> Result<()> {
    let folder = path.parent().map_or(Ok(()), fs::create_dir_all);
    folder
        .and_then(|()| fs::write(path, text))
        .with_context(|| format!("cannot write {}", path.display()))
}
