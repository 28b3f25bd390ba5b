//! The options with which `run` takes one machine's share of a launch.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use clap::Args;
use patchswarm_checker::ShareSummary;
use patchswarm_scenario::{Fleet, Plan, Scenario};
use patchswarm_testbed::net::Mode;
use patchswarm_testbed::{Begin, Programs, Share, run_share};

#[derive(Args)]
#[command(next_help_heading = "Across machines")]
pub(crate) struct FleetArgs {
    /// Run one share of the launch, on the machines that this file lists; see lab/README.md
    #[arg(long, value_name = "FILE", requires_all = ["machine", "keep"])]
    #[arg(conflicts_with = "path")]
    pub(crate) fleet: Option<PathBuf>,
    /// This machine's place in the list, from 0
    #[arg(long, value_name = "N", requires = "fleet")]
    machine: Option<usize>,
    /// The time of the release, as `date +%s` gives it
    #[arg(long, value_name = "SECONDS", requires = "fleet")]
    start: Option<f64>,
    /// Put the peers' downloads and state here, on a disk that may lose power
    #[arg(long, value_name = "DIR", requires = "fleet")]
    disks: Option<PathBuf>,
    // Gains a launch that outlives a machine's power cut; not measured. Off because a new run must
    // not inherit an old one's state. Turn it on when such a machine is back. See
    // journal/many-machines.md.
    /// Go on with a share whose machine lost power
    #[arg(long, requires = "fleet")]
    resume: bool,
}

impl FleetArgs {
    /// When a slower wall clock is right. A fleet's machines need one time, the same after a power cut.
    pub(crate) fn anchor(&self) -> Result<Duration> {
        if self.fleet.is_none() {
            return Ok(SystemTime::UNIX_EPOCH.elapsed()?);
        }
        let start = self.start.context("give --slower the launch's --start, also with --resume")?;
        Ok(Duration::try_from_secs_f64(start)?)
    }

    /// Runs the share, leaves its summary in `keep`, and tells whether its own records held.
    pub(crate) fn run(
        &self,
        scenario: Scenario,
        programs: &Programs,
        net: Mode,
        keep: &Path,
    ) -> Result<bool> {
        let (path, machine) = self.fleet.as_ref().zip(self.machine).context("give --machine")?;
        let begin = match self.start.map(Duration::try_from_secs_f64) {
            _ if self.resume => Begin::Resume,
            start => Begin::At(start.context("give --start, or --resume")??),
        };
        let fleet = Fleet::load(path)?.slowed(patchswarm_slower::factor());
        let disks = self.disks.clone();
        let share = Share { fleet, machine, net, keep: keep.into(), disks, begin };
        let folder = run_share(&Plan::draw(&scenario), programs, &share)?;

        let summary = ShareSummary::of(&folder, scenario, share.fleet, machine)?;
        let path = keep.join(format!("machine-{machine}.summary"));
        summary.write(&path).with_context(|| format!("cannot write {}", path.display()))?;
        println!("Give {} and the other machines' to `patchswarm-lab check`.", path.display());
        Ok(summary.held())
    }
}
