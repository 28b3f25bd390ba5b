//! `load-seeder`: thousands of players on one real seeder, over loopback.

mod player;

use std::fs::File;
use std::io::Read;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use patchswarm_coding::{GENERATION_BLOCKS, LinearMac, Tag};
use patchswarm_trust::{Block, PeerId};
use rand::Rng;
use serde_json::json;
use tokio::sync::watch;

use self::player::{Abuse, Player};
use crate::caller::Caller;
use crate::evidence::Docket;
use crate::forwarder::{self, Cue};
use crate::load::{FORWARDERS, INTERVAL};
use crate::process::Launcher;
use crate::stage::{self, Patch, Stage};
use crate::tally::{Phase, Tally};

const MEMORY_MAX_MIB: f64 = 1024.0;

/// A player looks for another parent when a stamp has taken this long.
const STAMP_P99_MAX: Duration = INTERVAL.checked_div(6).unwrap();

/// Loads one seeder. Exits 0 only if it served every honest player in every phase after the first,
/// with good blocks and timely stamps, kept within 1 GiB, and told them of every culprit within one
/// key interval.
#[derive(Parser)]
struct Args {
    /// The seeder's and the origin's program [default: patchswarm, beside this one]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// The cores that the seeder may use, as `taskset -c` takes them
    #[arg(long, value_name = "LIST", default_value = "0-7")]
    cores: String,
    /// Players, each with a key, a ticket and a socket of its own
    #[arg(long, value_name = "N", default_value_t = 2000)]
    players: usize,
    /// So many of them turn hostile, in the third phase
    #[arg(long, value_name = "N", default_value_t = 500)]
    hostile: usize,
    /// Each player's downlink [default: no limit]
    #[arg(long, value_name = "N")]
    player_mbit: Option<f64>,
    /// The seeder's --up-mbit [default: no limit]
    #[arg(long, value_name = "N")]
    up_mbit: Option<f64>,
    /// The size of the patch, which is written to TMPDIR
    #[arg(long, value_name = "N", default_value_t = 2048)]
    patch_mib: u64,
    /// The length of a phase
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    phase_s: u64,
    /// Where to write the results, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

/// What all players share.
struct Shared {
    stage: Arc<Stage>,
    seeder: (PeerId, SocketAddr),
    tally: Tally,
    docket: Arc<Docket>,
    /// A key that the seeder does not know, and its tags of each generation's source blocks.
    mac: LinearMac,
    tags: Vec<[Tag; GENERATION_BLOCKS]>,
    has_turned: watch::Sender<bool>,
}

impl Shared {
    /// Checks the signature, and that the payload is the stated mix of the patch.
    fn is_good(&self, block: &Block) -> bool {
        block.verify(&self.stage.manifest, &self.seeder.0).is_ok()
            && self.mac.tag(&block.payload)
                == Tag::combine(&block.coefficients, &self.tags[block.generation as usize])
    }
}

/// Runs the command.
pub fn main() -> Result<ExitCode> {
    let args = Args::parse();
    patchswarm_net::raise_descriptor_limit();
    let folder = tempfile::tempdir()?;
    let launcher = Launcher::new(args.program.as_deref(), folder.path(), folder.path())?;
    let [origin, seeder] = stage::free_addresses()?;
    let stage = Stage::publish(folder.path(), Patch::Random(args.patch_mib << 20), origin)?;

    let layout = stage.manifest.layout();
    let fill = |bytes: &mut [u8]| rand::rng().fill_bytes(bytes);
    let mac = LinearMac::new(layout.block_len(), fill, fill);
    let mut patch = File::open(folder.path().join("patch.bin"))?;
    let tags = (0..layout.generations()).map(|generation| {
        let mut bytes = vec![0; layout.padded_len(generation)];
        patch.read_exact(&mut bytes[..layout.file_len(generation)])?;
        Ok(mac.source_tags(&bytes))
    });
    let shared = Arc::new(Shared {
        seeder: (launcher.enrol(&stage, "seeder", true)?, seeder),
        tally: Tally::default(),
        docket: Arc::new(Docket::new(stage.proofs()?, crate::load::FORWARDERS)),
        tags: tags.collect::<Result<_>>()?,
        mac,
        stage: Arc::new(stage),
        has_turned: watch::Sender::new(false),
    });

    let runtime = tokio::runtime::Runtime::new()?;
    let phases = runtime.block_on(run(&args, &launcher, shared))?;
    runtime.shutdown_background();

    let honest = args.players - args.hostile;
    let serves = |phase: &Phase| {
        phase.players_served >= honest
            && phase.links_lost == 0
            && phase.stamps.p99_ms <= STAMP_P99_MAX.as_secs_f64() * 1e3
    };
    let met = phases[1..].iter().all(serves)
        && phases.iter().all(|phase| phase.unsound == 0 && phase.peak_mib <= MEMORY_MAX_MIB)
        && phases.iter().any(|phase| phase.has_listed(honest));
    let report = json!({ "target_met": met, "seeder_cores": args.cores, "phases": phases });
    crate::tally::conclude(met, &report, args.report.as_deref())
}

async fn run(args: &Args, launcher: &Launcher, shared: Arc<Shared>) -> Result<Vec<Phase>> {
    let (stage, tally) = (&shared.stage, &shared.tally);
    let mut origin = launcher.origin(stage, None)?;
    let line = "seed patch.manifest patch.bin --ticket seeder.ticket --listen";
    let line = format!("{line} {}", shared.seeder.1);
    let mut command = launcher.command("seeder", Some(&args.cores), &line);
    command.args(args.up_mbit.map(|mbit| format!("--up-mbit={mbit}")));
    let mut seeder = launcher.start("seeder", command)?;
    tokio::time::sleep(INTERVAL / 2).await;

    // The origin's other links bring it the proofs.
    let (cue, above) = (watch::Sender::new(Cue::default()), Tally::default());
    forwarder::start(FORWARDERS - 1, stage, &above, &cue, true).await?;
    for number in 0..args.players {
        let abuse = (number < args.hostile).then(|| Abuse::ALL[number % Abuse::ALL.len()]);
        let caller = Caller::new(stage, false).await?.calling(shared.seeder);
        caller.limit(None, args.player_mbit.map(|mbit| (mbit * 1e6) as u64));
        tokio::spawn(Player::new(number, caller, shared.clone(), abuse).run());
    }

    let span = Duration::from_secs(args.phase_s);
    let mut phases = vec![seeder.watch("joining", span, tally).await?];
    phases.push(seeder.watch("steady", span, tally).await?);
    shared.has_turned.send_replace(true);
    phases.push(seeder.watch("hostile players", span, tally).await?);
    origin.watch("so far, at the origin's other links", Duration::ZERO, &above).await?;
    cue.send_modify(|cue| cue.docket = Some(shared.docket.clone()));
    phases.push(seeder.watch("mass conviction as well", span, tally).await?);
    origin.watch("meanwhile, at the origin's other links", Duration::ZERO, &above).await?;
    Ok(phases)
}
