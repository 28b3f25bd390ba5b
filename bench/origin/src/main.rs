//! `load-origin`: half of the full launch's control load on one real origin, over loopback.
//!
//! Linux only. `journal/origin-under-load.md` derives the load and has the results.

mod caller;
mod evidence;
mod forwarder;
mod load;
mod newcomers;
mod pages;
mod stage;
mod tally;

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use serde_json::json;
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;

use crate::caller::Caller;
use crate::evidence::Docket;
use crate::forwarder::{Cue, Forwarder};
use crate::load::{FORWARDERS, INTERVAL, STAMPEDE};
use crate::stage::{Launcher, Process, Stage, Usage};
use crate::tally::{Phase, Tally};

const STAMP_P99_MAX_MS: f64 = 100.0;

/// Every phase covers a whole cycle of tagging, in which each generation is read once.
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
    /// Threads for the generator's forwarders, and as many for its newcomers
    #[arg(long, value_name = "N", default_value_t = 4)]
    threads: usize,
    /// Pass on each child's request for pages by itself, to see what batching saves
    #[arg(long)]
    unbatched: bool,
    /// Where to write the results, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

fn main() -> Result<ExitCode> {
    let args = Args::parse();
    let folder = tempfile::tempdir()?;
    let beside = std::env::current_exe()?.with_file_name("patchswarm");
    let program = fs::canonicalize(args.program.as_ref().unwrap_or(&beside))?;
    let state = tempfile::tempdir_in(args.state.as_deref().unwrap_or(folder.path()))?;
    let launcher = Launcher {
        program,
        folder: folder.path().into(),
        state: fs::canonicalize(&state)?,
        cores: args.cores.clone(),
    };
    let stage = Arc::new(Stage::publish(folder.path())?);
    let docket = Arc::new(Docket::new(stage.proofs()?));

    // Apart, or a stamp would wait for the newcomers' own half of their handshakes.
    let runtime = || Builder::new_multi_thread().worker_threads(args.threads).enable_all().build();
    let (newcomers, forwarders) = (runtime()?, runtime()?);
    let phases =
        newcomers.block_on(run(&launcher, forwarders.handle(), stage, docket, !args.unbatched))?;
    newcomers.shutdown_background();
    forwarders.shutdown_background();

    let served = |phase: &Phase| {
        let Phase { stamps, links_lost, unsound, .. } = phase;
        stamps.count > 0 && stamps.p99_ms <= STAMP_P99_MAX_MS && links_lost + unsound == 0
    };
    let listed = |phase: &Phase| {
        phase.all_listed.count == FORWARDERS
            && phase.all_listed.max_ms <= INTERVAL.as_secs_f64() * 1e3
    };
    let met = phases.iter().all(served) && phases.iter().any(listed);
    println!("the target is {}", if met { "met" } else { "missed" });
    if let Some(path) = &args.report {
        let report = json!({ "target_met": met, "origin_cores": args.cores, "phases": phases });
        fs::write(path, serde_json::to_string_pretty(&report)? + "\n")?;
    }
    Ok(if met { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Joins, seals and pages go on throughout. Each phase adds its own trouble.
async fn run(
    launcher: &Launcher,
    forwarders: &Handle,
    stage: Arc<Stage>,
    docket: Arc<Docket>,
    batches_asks: bool,
) -> Result<Vec<Phase>> {
    let (tally, cue) = (Tally::default(), watch::Sender::new(Cue::default()));
    let stampede = |crowd: Vec<Caller>| {
        crowd
            .into_iter()
            .for_each(|caller| drop(tokio::spawn(newcomers::join(caller, tally.clone()))));
    };
    let first_crowd = newcomers::crowd(&stage, STAMPEDE).await?;
    let second_crowd = newcomers::crowd(&stage, STAMPEDE).await?;
    let mut origin = launcher.start(&stage)?;
    for number in 0..FORWARDERS {
        let own_stage = stage.clone();
        let caller = forwarders.spawn(async move { Caller::new(&own_stage, true).await }).await??;
        let (stage, tally, cue) = (stage.clone(), tally.clone(), cue.subscribe());
        forwarders.spawn(Forwarder { number, stage, tally, cue, batches_asks }.run(caller));
    }
    // Seeders are there before the release.
    tokio::time::sleep(INTERVAL / 5).await;
    tokio::spawn(newcomers::arrive(stage.clone(), tally.clone()));

    let mut phases = Vec::new();
    let mut watch = async |name, origin: &mut Process, from: Usage| {
        let began = Instant::now();
        tokio::time::sleep(PHASE).await;
        ensure!(!origin.has_ended(), "the origin ended:\n{}", fs::read_to_string(launcher.log())?);
        let to = origin.usage()?;
        let phase = tally.end_phase(name, began.elapsed(), [from, to]);
        println!("{phase}");
        phases.push(phase);
        Ok(to)
    };
    let usage = watch("cold start", &mut origin, Usage::default()).await?;
    let usage = watch("steady", &mut origin, usage).await?;
    stampede(first_crowd);
    let usage = watch("stampede", &mut origin, usage).await?;
    cue.send_modify(|cue| cue.docket = Some(docket));
    watch("mass conviction", &mut origin, usage).await?;

    drop(origin);
    let mut origin = launcher.start(&stage)?;
    cue.send_modify(|cue| cue.origin_starts += 1);
    stampede(second_crowd);
    watch("restart", &mut origin, Usage::default()).await?;
    Ok(phases)
}
