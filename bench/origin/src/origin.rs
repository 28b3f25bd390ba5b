//! `load-origin`: half of the full launch's control load on one real origin, over loopback.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use serde_json::json;
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;

use crate::caller::Caller;
use crate::evidence::Docket;
use crate::forwarder::{self, Cue};
use crate::load::{FORWARDERS, INTERVAL, PATCH_BYTES, STAMPEDE};
use crate::newcomers;
use crate::process::{Launcher, Process};
use crate::stage::{self, Patch, Stage};
use crate::tally::{self, Phase, Tally, Waits};
use crate::tree::Tree;

const STAMP_P99_MAX_MS: f64 = 100.0;

/// Every phase covers several keys.
const PHASE: Duration = INTERVAL.checked_mul(4).unwrap();

/// Loads one origin. Exits 0 only if in every phase stamps came within 100 ms at p99 and no forwarder
/// lost its link, and every forwarder heard of every culprit within one key interval.
#[derive(Parser)]
struct Args {
    /// The origin's program [default: patchswarm, beside this one]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// The cores that the origin may use, as `taskset -c` takes them
    #[arg(long, value_name = "LIST", default_value = "0-7")]
    cores: String,
    /// A folder on a real disk for the origin's proofs [default: beside the patch, in TMPDIR]
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// The size of the patch, which is a sparse file in TMPDIR
    #[arg(long, value_name = "MIB", default_value_t = PATCH_BYTES >> 20)]
    patch_mib: u64,
    /// A cgroup to put the origin in, such as one that limits its memory and page cache
    #[arg(long, value_name = "DIR")]
    cgroup: Option<PathBuf>,
    /// Minutes of steady load after the cold start, in which the origin gets ahead with its tags
    #[arg(long, value_name = "N", default_value_t = 0)]
    warm_up: u32,
    /// Divides the forwarders, joins and stampedes by this, for a machine with few cores. Up to 16,
    /// the origin still has to tag the whole patch
    #[arg(long, value_name = "N", default_value = "1", conflicts_with = "tree")]
    lighter: NonZero<u8>,
    /// Threads for the generator's forwarders, and as many for its newcomers
    #[arg(long, value_name = "N", default_value_t = 4)]
    threads: usize,
    // Gains a control: unbatched, some 80,000 requests a second reached the origin. Off because
    // seeders batch. Turn it on to repeat that. See journal/origin-under-load.md.
    /// Pass on each child's request for pages by itself, to see what batching saves
    #[arg(long)]
    unbatched: bool,
    // Gains the time that a mass conviction takes to the foot of a branch: 3.8 s for 12,500
    // culprits. Off because it needs namespaces, and replaces the usual phases. Turn it on after
    // changing how expulsions spread. See journal/two-thousand-links.md.
    /// Instead, time one mass conviction down a branch of real seeders and players, five hops deep.
    /// It needs what `patchswarm-lab run --net kernel` does
    #[arg(long)]
    tree: bool,
    /// Where to write the results, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

impl Args {
    fn share_of(&self, count: usize) -> usize {
        count / usize::from(self.lighter.get())
    }
}

/// One run.
struct Trial {
    args: Args,
    launcher: Launcher,
    stage: Arc<Stage>,
    docket: Arc<Docket>,
    tally: Tally,
    cue: watch::Sender<Cue>,
    /// The runtime of the forwarders.
    apart: Handle,
}

/// Runs the command.
pub fn main() -> Result<ExitCode> {
    let args = Args::parse();
    patchswarm_net::raise_descriptor_limit();
    match args.tree.then(Tree::build).transpose()? {
        Some(tree) => tree.at_origin(|| run(args, Some(&tree))),
        None => run(args, None),
    }
}

fn run(args: Args, tree: Option<&Tree>) -> Result<ExitCode> {
    let folder = tempfile::tempdir()?;
    let states = tempfile::tempdir_in(args.state.as_deref().unwrap_or(folder.path()))?;
    let launcher = Launcher::new(args.program.as_deref(), folder.path(), states.path())?;
    let (patch_bytes, [address]) = match tree {
        Some(tree) => (tree.patch_bytes(), [tree.origin_address()]),
        None => (args.patch_mib << 20, stage::free_addresses()?),
    };
    let stage = Arc::new(Stage::publish(folder.path(), Patch::Zeros(patch_bytes), address)?);
    let docket = Arc::new(Docket::new(stage.proofs()?, args.share_of(FORWARDERS)));

    // Apart, or a stamp would wait for the newcomers' own half of their handshakes.
    let runtime = || Builder::new_multi_thread().worker_threads(args.threads).enable_all().build();
    let (newcomers, forwarders) = (runtime()?, runtime()?);
    let (tally, cue, apart) = (Tally::default(), Default::default(), forwarders.handle().clone());
    let trial = Trial { args, launcher, stage, docket, tally, cue, apart };
    let (phases, tiers) = match tree {
        Some(tree) => newcomers.block_on(trial.convict_down(tree))?,
        None => (newcomers.block_on(trial.load())?, BTreeMap::new()),
    };
    newcomers.shutdown_background();
    forwarders.shutdown_background();

    let served = |phase: &Phase| {
        let Phase { stamps, links_lost, unsound, .. } = phase;
        stamps.count > 0 && stamps.p99_ms <= STAMP_P99_MAX_MS && links_lost + unsound == 0
    };
    let met = phases.iter().all(served)
        && phases.iter().any(|phase| {
            phase.has_listed(trial.args.share_of(FORWARDERS) - tree.map_or(0, Tree::roots))
        })
        && tiers.values().all(Waits::is_within_interval);
    let Args { cores, report: path, .. } = &trial.args;
    let report =
        json!({ "target_met": met, "origin_cores": cores, "phases": phases, "tiers": tiers });
    tally::conclude(met, &report, path.as_deref())
}

impl Trial {
    /// Joins, seals and pages go on throughout. Each phase adds its own trouble.
    async fn load(&self) -> Result<Vec<Phase>> {
        let Self { args, stage, tally, .. } = self;
        let stampede = |crowd: Vec<Caller>| {
            crowd.into_iter().for_each(|it| drop(tokio::spawn(newcomers::join(it, tally.clone()))));
        };
        let first_crowd = newcomers::crowd(stage, args.share_of(STAMPEDE)).await?;
        let second_crowd = newcomers::crowd(stage, args.share_of(STAMPEDE)).await?;
        let mut origin = self.start_origin()?;
        self.start_callers(args.share_of(FORWARDERS)).await?;

        let mut phases = vec![origin.watch("cold start", PHASE, tally).await?];
        for _ in 0..args.warm_up {
            phases.push(origin.watch("warming up", Duration::from_secs(60), tally).await?);
        }
        phases.push(origin.watch("steady", PHASE, tally).await?);
        stampede(first_crowd);
        phases.push(origin.watch("stampede", PHASE, tally).await?);
        self.cue.send_modify(|cue| cue.docket = Some(self.docket.clone()));
        phases.push(origin.watch("mass conviction", PHASE, tally).await?);

        drop(origin);
        let mut origin = self.start_origin()?;
        self.cue.send_modify(|cue| cue.origin_starts += 1);
        stampede(second_crowd);
        phases.push(origin.watch("restart", PHASE, tally).await?);
        Ok(phases)
    }

    /// Also returns how long the conviction took to reach each tier.
    async fn convict_down(&self, tree: &Tree) -> Result<(Vec<Phase>, BTreeMap<String, Waits>)> {
        let mut origin = self.start_origin()?;
        let peers = tree.start(&self.launcher, &self.stage)?;
        tokio::time::sleep(INTERVAL).await;
        self.start_callers(FORWARDERS - tree.roots()).await?;
        let mut phases = vec![origin.watch("cold start", PHASE, &self.tally).await?];
        self.cue.send_modify(|cue| cue.docket = Some(self.docket.clone()));
        phases.push(origin.watch("mass conviction", PHASE, &self.tally).await?);
        let tiers = peers.waits(self.docket.key_at().context("no key came")?);
        tiers.iter().for_each(|(tier, waits)| println!("  {tier:9} {waits}"));
        Ok((phases, tiers))
    }

    fn start_origin(&self) -> Result<Process> {
        let origin = self.launcher.origin(&self.stage, Some(&self.args.cores))?;
        if let Some(cgroup) = &self.args.cgroup {
            std::fs::write(cgroup.join("cgroup.procs"), origin.child.id().to_string())
                .with_context(|| format!("cannot put the origin in {}", cgroup.display()))?;
        }
        Ok(origin)
    }

    async fn start_callers(&self, forwarders: usize) -> Result<()> {
        let (stage, tally, cue) = (self.stage.clone(), self.tally.clone(), self.cue.clone());
        let batches = !self.args.unbatched;
        let start =
            async move { forwarder::start(forwarders, &stage, &tally, &cue, batches).await };
        self.apart.spawn(start).await??;
        // Seeders are there before the release.
        tokio::time::sleep(INTERVAL / 5).await;
        tokio::spawn(newcomers::arrive(
            self.stage.clone(),
            self.tally.clone(),
            self.args.lighter.get(),
        ));
        Ok(())
    }
}
