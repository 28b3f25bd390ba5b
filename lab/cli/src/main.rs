//! `patchswarm-lab`: runs, simulates and judges test launches. See `lab/README.md`.

mod fleet;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use patchswarm_attack_process::{AttackerArgs, CallerArgs};
use patchswarm_checker::page::Page;
use patchswarm_checker::{Report, ShareSummary, check_folder, check_shares};
use patchswarm_scenario::{Fleet, Hotfix, Plan, RunFolder, Scenario};
use patchswarm_sim::SimArgs;
use patchswarm_slower::FACTOR_MAX;
use patchswarm_testbed::net::Mode;
use patchswarm_testbed::{Options, Programs};

use crate::fleet::FleetArgs;

/// The simulator allocates for every message, and often frees on another thread.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Tells a launch that broke a promise from one that could not be run or judged.
const PROMISE_BROKEN: u8 = 1;
const NO_VERDICT: u8 = 2;

/// Runs, simulates and judges test launches. Exits 0 only if every promise held.
#[derive(Parser)]
#[command(name = "patchswarm-lab", version)]
enum Cli {
    /// Run a scenario, with one real process for each peer
    Run(RunArgs),
    /// Simulate a scenario, or many random ones, from a seed
    Sim(SimArgs),
    /// Judge a kept run again, or merge the summaries of a fleet's machines
    Check(CheckArgs),
    /// Run one attacker; `run` starts these
    #[command(hide = true)]
    Attacker(Box<AttackerArgs>),
    /// Call one peer under a culprit's key; `run` starts these too
    #[command(hide = true)]
    Caller(CallerArgs),
}

#[derive(Args)]
struct RunArgs {
    /// A scenario file; see scenarios/README.md
    scenario: PathBuf,
    #[command(flatten)]
    report: ReportArgs,
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    // Gains a control for what attacks cost: `launch-100` scored 1.201 without them and 1.183 with
    // them (seed 1), which is within the noise. Off because the promises are about launches under
    // attack. Turn it on for such a comparison. See journal/earlier-measurements.md.
    /// Make the attackers honest
    #[arg(long)]
    no_attacks: bool,
    // Gains a control for what real lines cost. Off because players have such lines. Turn it on
    // for that comparison. See journal/real-lines.md.
    /// Leave out every `line` and `new_port`
    #[arg(long)]
    clean_lines: bool,
    // Gains a control for what deltas save: with a change of 8%, the median wait was 19.2 s, not
    // 3.6. Off because studios ship deltas. Turn it on for that comparison. See journal/updates.md.
    /// Ship the whole game to every player, whatever version they have
    #[arg(long)]
    no_deltas: bool,
    /// Bring out this hotfix instead of the scenario's, such as at_s=110,percent=0.1; may be repeated
    #[arg(long, value_name = "KEY=VALUE,...")]
    hotfix: Vec<Hotfix>,
    // Gains a control for what a hotfix costs. Off because the scenario says what happens. Turn it on
    // for that comparison. See journal/hotfixes-in-the-lab.md.
    /// Leave out every hotfix, and keep the game on its channel
    #[arg(long)]
    no_hotfixes: bool,
    /// How links are imposed [default: loopback in a fleet or if it can impose the scenario, else kernel]
    #[arg(long, value_name = "loopback|kernel")]
    net: Option<Mode>,
    // Gains about K times the peers on each core, with the same scores. Off because it hides what
    // starved processes do. Turn it on for launches too large for the cores. See
    // journal/a-slower-clock.md.
    /// Run on a clock K times slower, so that each core carries K times the peers
    #[arg(long, value_name = "K")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(FACTOR_MAX)))]
    slower: Option<u32>,
    /// Work in this new folder and leave it [default: a temporary one, under TMPDIR]
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    #[command(flatten)]
    share: FleetArgs,
}

#[derive(Args)]
struct CheckArgs {
    /// A folder that `run --keep` left, or each machine's summary
    #[arg(required = true, value_name = "DIR|SUMMARY")]
    left: Vec<PathBuf>,
    /// Judge summaries by this fleet file's links and partitions, not those given to `run`
    #[arg(long, value_name = "FILE")]
    fleet: Option<PathBuf>,
    #[command(flatten)]
    report: ReportArgs,
}

#[derive(Args)]
struct ReportArgs {
    /// Write the report here as JSON, and beside it as HTML
    #[arg(long = "report", value_name = "FILE")]
    path: Option<PathBuf>,
}

fn main() -> ExitCode {
    patchswarm_runtime::abort_on_fatal_panics();
    let held = match Cli::parse() {
        Cli::Attacker(args) => args.run().map(|()| true),
        Cli::Caller(args) => args.run().map(|()| true),
        Cli::Run(args) => run(&args),
        Cli::Sim(args) => args.run(),
        Cli::Check(args) => args.report.deliver(|| check(&args)),
    };
    match held {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::from(PROMISE_BROKEN),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(NO_VERDICT)
        }
    }
}

fn run(args: &RunArgs) -> Result<bool> {
    if let Some(factor) = args.slower {
        patchswarm_slower::enter(factor, args.share.anchor()?)?;
    }
    let mut scenario = Scenario::load(&args.scenario)?.with_hotfixes(&args.hotfix)?;
    scenario.seed = args.seed.unwrap_or(scenario.seed);
    let scenario = if args.no_attacks { scenario.without_attacks() } else { scenario };
    let scenario = if args.clean_lines { scenario.on_clean_lines() } else { scenario };
    let scenario = if args.no_deltas { scenario.without_deltas() } else { scenario };
    let scenario = if args.no_hotfixes { scenario.without_hotfixes() } else { scenario };
    let lab = std::env::current_exe().context("cannot find this program's own path")?;
    let programs = Programs { peer: lab.with_file_name("patchswarm"), attacker: lab };
    if let (Some(_), Some(keep)) = (&args.share.fleet, &args.keep) {
        return args.share.run(scenario, &programs, args.net.unwrap_or(Mode::Loopback), keep);
    }
    let plan = Plan::draw(&scenario);
    let options = Options {
        net: args.net.unwrap_or_else(|| Mode::simplest_for(&plan)),
        keep: args.keep.clone(),
    };
    args.report
        .deliver(|| Ok(check_folder(&*patchswarm_testbed::run(&plan, &programs, &options)?)?))
}

fn check(args: &CheckArgs) -> Result<Report> {
    if let [folder] = &args.left[..]
        && !folder.is_file()
    {
        return Ok(check_folder(&RunFolder::new(folder))?);
    }
    let shares = args.left.iter().map(|path| ShareSummary::read(path)).collect::<Result<_, _>>()?;
    let fleet = args.fleet.as_deref().map(Fleet::load).transpose()?;
    Ok(check_shares(shares, fleet.as_ref())?)
}

impl ReportArgs {
    /// Has the report made, shows and writes it, and tells whether every promise held.
    fn deliver(&self, make: impl FnOnce() -> Result<Report>) -> Result<bool> {
        // A mistyped path should not come to light only after a long run.
        if let Some(folder) = self.path.as_deref().and_then(Path::parent) {
            let exists = folder.as_os_str().is_empty() || folder.is_dir();
            ensure!(exists, "there is no folder {}; make it, or change --report", folder.display());
        }
        let report = make()?;
        println!("{report}");
        if let Some(path) = &self.path {
            fs::write(path, serde_json::to_string_pretty(&report)? + "\n")
                .with_context(|| format!("cannot write {}", path.display()))?;
            let page = Page::of(&report, "Judged from the records that the peers kept.");
            println!("Report: {}", page.write_beside(path)?.display());
        }
        Ok(report.held())
    }
}
