//! Carries out a [`Plan`] with one real process for each peer. Linux only.
//!
//! [`run`] sets the stage in a [`WorkFolder`], follows the plan's steps, and
//! leaves the peers' records and its own timeline there for the checker.
//! [`run_share`] does the same for one machine of several.
//! `lab/README.md` says how each key and fault of a scenario is imposed.

mod accounts;
mod bulletin;
mod clock;
mod disk;
mod display;
mod inspect;
mod install;
mod jobs;
mod launch;
mod machine;
pub mod mirrors;
pub mod net;
mod process;
mod share;
mod stage;
mod studio;
mod sys;
mod time_servers;
mod vigil;
mod work_folder;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use patchswarm_scenario::{Action, Plan, Step, Stop};

use launch::Launch;
use net::Mode;
pub use share::{Begin, Share, run_share};
use stage::Stage;
pub use work_folder::WorkFolder;

/// How to run a plan.
#[derive(Debug, Clone)]
pub struct Options {
    /// How links are imposed.
    pub net: Mode,
    /// Work in this folder and leave it, instead of using a temporary one.
    pub keep: Option<PathBuf>,
}

/// What the peers run.
#[derive(Debug, Clone)]
pub struct Programs {
    /// The shipped `patchswarm`, which honest peers run.
    pub peer: PathBuf,
    /// The program whose `attacker` subcommand attackers run.
    pub attacker: PathBuf,
}

impl Programs {
    fn check(&self, plan: &Plan) -> Result<()> {
        let keys = plan.simulator_keys().join(" or ");
        ensure!(keys.is_empty(), "a run of real processes cannot impose {keys}; use `sim`");
        ensure!(
            plan.due_us.is_none(),
            "a run is published before its hour is known, so it cannot impose due_s; use goal_s, or `sim`"
        );
        if plan.channel {
            ensure!(
                matches!(&plan.mirrors[..], [web] if web.honest()),
                "real players read their channel from the web, so give the scenario one honest mirror"
            );
            let touches_a_disk = |it: &Step| {
                matches!(
                    it.action,
                    Action::Rot(..) | Action::Stop(_, Stop::Wipe | Stop::Rollback(_))
                )
            };
            ensure!(
                !plan.steps.iter().any(touches_a_disk),
                "real processes on a channel can take no wipe, rollback or rot; use `sim`"
            );
        }
        ensure!(
            self.peer.is_file(),
            "{} is missing; build both programs with `cargo build --release`",
            self.peer.display()
        );
        Ok(())
    }
}

/// Runs the launch to its end, showing its progress on standard error.
///
/// Call it before starting any thread (see [`net::KernelNet::build`]). It handles
/// Ctrl-C itself while the launch lasts.
pub fn run(plan: &Plan, programs: &Programs, options: &Options) -> Result<WorkFolder> {
    programs.check(plan)?;
    sys::raise_open_file_limit()?;
    let network = options.net.build(&plan.hosts())?;
    let folder = WorkFolder::create(options.keep.as_deref(), stage::disk_needed(plan, &*network))?;
    let stage = Stage::new(plan, programs, folder.clone(), network.into());
    stage.set().with_context(|| format!("cannot set up the run in {}", folder.root().display()))?;

    let mirrors = mirrors::Mirrors::start(plan, &folder, &*stage.network)?;
    let _time_servers = time_servers::TimeServers::start(plan, &folder, &*stage.network)?;
    let (mut timeline, interrupted) = Launch::new(&stage)?.run()?;
    mirrors.end(&mut timeline)?;
    folder.save(plan, &timeline).context("cannot write the timeline")?;
    ensure!(!interrupted, "the run was interrupted");
    Ok(folder)
}
