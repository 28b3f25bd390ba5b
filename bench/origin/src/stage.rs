//! The patch, its keys, and the origin's process.

use std::fs::{self, File};
use std::io::BufReader;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use patchswarm_coding::Coefficients;
use patchswarm_trust::{Block, Identity, Layout, Manifest, Origin, Proof, Terms, Ticket};
use serde::Serialize;

use crate::load::{CULPRITS, INTERVAL, PATCH_BYTES};

/// Below those that Linux hands out, or a newcomer might take the origin's while it is down.
const PORTS: std::ops::Range<u16> = 21_000..22_000;

/// What every part of the generator knows.
pub(crate) struct Stage {
    pub(crate) manifest: Manifest,
    pub(crate) address: SocketAddr,
    admission: Identity,
}

impl Stage {
    /// The patch is a sparse file of zeros. It costs the same to hash and to tag as any other.
    pub(crate) fn publish(folder: &Path) -> Result<Self> {
        let [publisher, admission, origin] = [(); 3].map(|()| Identity::generate(&mut rand::rng()));
        let mut addresses = PORTS.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        let is_free =
            |at: &SocketAddr| UdpSocket::bind(at).is_ok() && TcpListener::bind(at).is_ok();
        let address = addresses.find(is_free).context("no port is free for the origin")?;
        let terms = Terms {
            origins: vec![Origin { key: origin.id(), address: address.to_string() }],
            mirrors: Vec::new(),
            admission: admission.id(),
            open: false,
            key_interval: INTERVAL,
            max_skew: Duration::from_millis(500),
        };
        File::create(folder.join("patch.bin"))?.set_len(PATCH_BYTES)?;
        let patch = BufReader::new(File::open(folder.join("patch.bin"))?);
        let layout = Layout::new(PATCH_BYTES, Layout::default_block_len(PATCH_BYTES))?;
        let manifest = Manifest::publish(patch, layout, terms, &publisher)?;
        fs::write(folder.join("patch.manifest"), manifest.to_bytes())?;
        fs::write(folder.join("origin.key"), origin.to_text())?;
        Ok(Self { manifest, address, admission })
    }

    pub(crate) fn account(&self, seeder: bool) -> (Identity, Ticket) {
        let identity = Identity::generate(&mut rand::rng());
        let ticket = Ticket::issue_as(&self.manifest, &identity.id(), &self.admission, seeder);
        (identity, ticket)
    }

    /// True proofs, each against another account that signed the same wrong block.
    pub(crate) fn proofs(&self) -> Result<Vec<Proof>> {
        let layout = self.manifest.layout();
        let payload = vec![1; layout.block_len()];
        let sign = || {
            let (culprit, ticket) = self.account(false);
            let mix = Coefficients::unit(0);
            (Block::sign(&self.manifest, &culprit, 0, mix, payload.clone().into()).1, ticket)
        };
        let (header, ticket) = sign();
        let header = header.with_ticket(Arc::new(ticket));
        let first = Proof::build(&self.manifest, &header, &payload, &vec![0; layout.padded_len(0)]);
        let first = first.context("a wrong block gave no proof")?.proof().clone();
        let another = |_| {
            let (header, ticket) = sign();
            Proof {
                signer: header.signer(),
                signature: header.signature(),
                ticket,
                ..first.clone()
            }
        };
        Ok((0..CULPRITS).map(another).collect())
    }
}

/// The shipped command, killed when this is dropped.
pub(crate) struct Process(Child);

/// How to start it.
pub(crate) struct Launcher {
    pub(crate) program: PathBuf,
    pub(crate) folder: PathBuf,
    pub(crate) state: PathBuf,
    pub(crate) cores: String,
}

/// Seconds since the process started, from Linux's scheduler.
#[derive(Clone, Copy, Default, Serialize)]
pub(crate) struct Usage {
    pub(crate) all_cpu: f64,
    /// The thread that answers seals: running, and ready to run but without a core.
    pub(crate) loop_cpu: f64,
    pub(crate) loop_starved: f64,
    pub(crate) peak_rss_mib: f64,
}

impl Launcher {
    pub(crate) fn start(&self, stage: &Stage) -> Result<Process> {
        let mut command = Command::new("taskset");
        command.args(["-c", &self.cores]).arg(&self.program).current_dir(&self.folder);
        command.args(["origin", "patch.manifest", "patch.bin", "--key", "origin.key"]);
        command.args(["--listen", &stage.address.to_string(), "--state"]).arg(&self.state);
        let child = command.stdout(Stdio::null()).stderr(File::create(self.log())?).spawn();
        Ok(Process(child.context("cannot run taskset; install util-linux")?))
    }

    pub(crate) fn log(&self) -> PathBuf {
        self.folder.join("origin.log")
    }
}

impl Process {
    pub(crate) fn has_ended(&mut self) -> bool {
        !matches!(self.0.try_wait(), Ok(None))
    }

    pub(crate) fn usage(&self) -> Result<Usage> {
        let root = PathBuf::from(format!("/proc/{}", self.0.id()));
        let field = |text: &str, at: usize| text.split_whitespace().nth(at)?.parse::<f64>().ok();
        // User and system time, in hundredths of a second. They include threads that have ended.
        let stat = fs::read_to_string(root.join("stat"))?;
        let ticks: f64 = [13, 14].iter().filter_map(|&at| field(&stat, at)).sum();
        let status = fs::read_to_string(root.join("status"))?;
        let peak =
            status.lines().find(|line| line.starts_with("VmHWM")).and_then(|line| field(line, 1));
        let mut usage = Usage {
            all_cpu: ticks / 100.0,
            peak_rss_mib: peak.unwrap_or(0.0) / 1024.0,
            ..Usage::default()
        };
        for thread in fs::read_dir(root.join("task"))? {
            let thread = thread?.path();
            if fs::read_to_string(thread.join("comm")).is_ok_and(|name| name.trim() == "peer") {
                let times = fs::read_to_string(thread.join("schedstat"))?;
                usage.loop_cpu += field(&times, 0).unwrap_or(0.0) / 1e9;
                usage.loop_starved += field(&times, 1).unwrap_or(0.0) / 1e9;
            }
        }
        Ok(usage)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}
