//! `patchswarm-lab attacker`: one attacker as a real process, on the runtime that players use.

mod abuse;
mod calls;
mod deeds;
mod hosted;
mod sybil;

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use patchswarm_attack::{Attacker, FolderCoven, Plot};
use patchswarm_cli::GetArgs;
use patchswarm_runtime::{Error, Options, Peer, files, peer_key};
use patchswarm_scenario::AttackKind;
use patchswarm_slower::monotonic;
use patchswarm_trust::Ticket;
use tokio::signal::unix::{Signal, SignalKind, signal};

use self::abuse::Abuser;
use self::calls::CallLog;
pub use self::calls::CallerArgs;
use self::deeds::Deeds;
use self::hosted::{Hosted, TruePatch};

/// How stale the coven's knowledge may be. A new key is worth most in its first moments.
const COVEN_POLL: Duration = Duration::from_millis(20);

const DEEDS_PERIOD: Duration = Duration::from_secs(1);

/// Enough for a few hundred handshakes a second.
const SYBIL_THREADS: usize = 2;

/// Runs one attacker of a launch.
#[derive(Debug, clap::Args)]
pub struct AttackerArgs {
    #[command(flatten)]
    get: GetArgs,
    /// The attack, as a scenario names it
    #[arg(long, value_name = "NAME")]
    attack: AttackKind,
    /// The true patch: a file, or a release's folder of objects
    #[arg(long, value_name = "FILE")]
    patch: PathBuf,
    /// When to turn, in microseconds of the machine's monotonic clock
    #[arg(long, value_name = "MONOTONIC_US")]
    from_us: u64,
    /// Bad blocks or messages a second [default: as many as it can]
    #[arg(long, value_name = "N")]
    per_s: Option<f64>,
    /// How many tickets it has, in the attacks that use many
    #[arg(long, value_name = "N", default_value_t = 1)]
    tickets: usize,
    /// Decides the attacker's choices
    #[arg(long, value_name = "N")]
    seed: u64,
    /// The folder that colluders share
    #[arg(long, value_name = "DIR")]
    coven: PathBuf,
    /// Signs the tickets of the identities that it makes for itself
    #[arg(long, value_name = "FILE")]
    admission_key: PathBuf,
}

/// What outlasts an identity.
struct Process {
    args: AttackerArgs,
    patch: Arc<TruePatch>,
    coven: Arc<FolderCoven>,
    deeds: Deeds,
    terminate: Signal,
}

/// How one identity's time ended.
enum Life {
    Expelled,
    /// Its channel has gone on to another release before it had saved.
    Superseded,
    Over,
}

impl AttackerArgs {
    /// Attacks until SIGTERM, or until `--linger` has passed.
    pub fn run(self) -> Result<()> {
        if self.attack.has_many_tickets() {
            let mut runtime = tokio::runtime::Builder::new_multi_thread();
            let runtime = runtime.worker_threads(SYBIL_THREADS).enable_all().build()?;
            return runtime.block_on(sybil::attack(&self, self.get.options()?));
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(self.attack())
    }

    async fn attack(self) -> Result<()> {
        let (mut options, patch) = self.load()?;
        let admission = files::read_key(&self.admission_key)?;
        let mut process = Process {
            patch,
            coven: Arc::new(FolderCoven::join(&self.coven).context("cannot use --coven")?),
            deeds: Deeds::resume(options.record.as_deref()),
            terminate: signal(SignalKind::terminate())?,
            args: self,
        };
        loop {
            // After a crash, `--ticket` may be for an identity that is long gone.
            if process.args.attack == AttackKind::Rejoin {
                let peer = peer_key(&options.state)?;
                let seeder = options.ticket.is_some_and(|ticket| ticket.is_for_seeder());
                options.ticket =
                    Some(Ticket::issue_as(&options.manifest, &peer, &admission, seeder));
            }
            let life = process.live(options.clone()).await;
            process.deeds.write()?;
            match life? {
                Life::Over => return Ok(()),
                Life::Superseded => (options, process.patch) = process.args.load()?,
                Life::Expelled => {
                    fs::remove_file(options.state.join("identity.key"))?;
                    process.deeds.add("rejoin: new identity", 1);
                }
            }
        }
    }

    /// Reads the manifest, which a channel may have changed since the last time.
    fn load(&self) -> Result<(Options, Arc<TruePatch>)> {
        let options = Options { stop_on_signals: false, ..self.get.options()? };
        let file = File::open(&self.patch).context("cannot open --patch")?;
        let patch =
            TruePatch { file, path: self.patch.clone(), manifest: options.manifest.clone() };
        Ok((options, Arc::new(patch)))
    }
}

impl Process {
    async fn live(&mut self, options: Options) -> Result<Life> {
        let expelled = Arc::new(AtomicBool::new(false));
        let mut peer = self.start(options, expelled.clone())?;
        let mut coven_poll = tokio::time::interval(COVEN_POLL);
        let mut deeds_period = tokio::time::interval(DEEDS_PERIOD);
        let life = loop {
            tokio::select! {
                _ = self.terminate.recv() => break Life::Over,
                report = peer.report() => if report.is_none() { break Life::Over },
                _ = deeds_period.tick() => self.deeds.write()?,
                _ = coven_poll.tick() => self.coven.catch_up()?,
            }
            if expelled.load(Ordering::Relaxed) {
                break Life::Expelled;
            }
        };
        peer.controls().stop();
        match peer.wait() {
            Err(Error::Superseded(_)) => Ok(Life::Superseded),
            ended => Ok(ended.map(|_| life)?),
        }
    }

    fn start(&self, options: Options, expelled: Arc<AtomicBool>) -> Result<Peer> {
        let AttackerArgs { attack: kind, from_us, per_s, seed, .. } = self.args;
        let (patch, coven, deeds) = (self.patch.clone(), self.coven.clone(), self.deeds.clone());
        let (limits, key) = (options.limits, peer_key(&options.state)?);
        let calls = options.record.as_deref().map(|it| CallLog::beside(it, key)).transpose()?;
        Ok(Peer::start_with(options, move |settings, now, network| {
            let from = now.monotonic + time_until(from_us);
            let abuser = Abuser::new(network, &settings.manifest, limits, deeds.clone(), seed);
            let plot = Plot { kind, from, per_s, seed, patch, coven: coven.clone() };
            Hosted::new(Attacker::new(settings, now, plot), coven, abuser, deeds, calls, expelled)
        })?)
    }
}

fn time_until(monotonic_us: u64) -> Duration {
    Duration::from_micros(monotonic_us).saturating_sub(monotonic())
}
