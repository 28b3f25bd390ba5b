//! The options, and the process that starts all the others.

mod peer;
mod report;
mod router;
mod topology;

use std::{
    process::{Child, Command, Stdio},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use clap::Parser;

use topology::Topology;

/// Seconds from the start until peers dial, upload, and are measured.
const DIAL_AT: f64 = 0.0;
const UPLOAD_AT: f64 = 3.0;
const MEASURE_AT: f64 = UPLOAD_AT + 1.0;

#[derive(Clone, Parser)]
struct Options {
    /// Groups of peers, each as UP/DOWNxCOUNT in Mbit/s. Everyone links to everyone.
    #[arg(required = true, value_parser = Group::parse)]
    groups: Vec<Group>,
    /// The longest base round trip. Pairs of peers get from a quarter of this up to all of it.
    #[arg(long, default_value_t = 0.0)]
    rtt_ms: f64,
    /// Packets lost at random, each way.
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    /// Each link's drop-tail buffer.
    #[arg(long, default_value_t = 100.0)]
    buffer_ms: f64,
    /// How much an idle link passes at once. Send batches that are larger get split into packets.
    #[arg(long, default_value_t = 5.0)]
    burst_ms: f64,
    // Gains a control: 15.9 CPU-s/GB without naps, and 10.7 with them. Off because peers nap. Turn
    // it on to repeat that. See journal/congestion-control.md.
    /// Wakes for every packet, to show what napping saves.
    #[arg(long)]
    no_naps: bool,
    /// The links' MTU.
    #[arg(long, default_value_t = 1500)]
    mtu: u32,
    /// The size of a Bulk frame.
    #[arg(long, default_value_t = 64)]
    block_kib: usize,
    /// How long to measure, starting one second after the first upload.
    #[arg(long, default_value_t = 8.0)]
    seconds: f64,
    // Gains a test of the pacer alone, which kept uplinks at 99.4 to 100.0% of their limits. Off
    // because by default a peer must find its line's speed. Turn it on to repeat that. See
    // journal/congestion-control.md.
    /// Leaves the links unshaped, and gives the rates to the peers as their limits.
    #[arg(long)]
    limits: bool,
    // Gains one uplink's figures with no traffic the other way; none are recorded. Off because in a
    // swarm all upload. Turn it on to study one sender. See journal/congestion-control.md.
    /// Only the first peer uploads.
    #[arg(long)]
    one_uploader: bool,
    // Gains a view of how we share an uplink with TCP. Off because it disturbs every other figure.
    // Turn it on to repeat case F of journal/congestion-control.md, which has the figures.
    /// The first peer's household also uploads by TCP Cubic, all the time.
    #[arg(long)]
    tcp: bool,
    #[arg(long, hide = true)]
    role: Option<String>,
    #[arg(long, hide = true, default_value_t = 0.0)]
    start: f64,
}

#[derive(Clone, Copy)]
struct Group {
    up_mbit: f64,
    down_mbit: f64,
    count: usize,
}

impl Group {
    fn parse(text: &str) -> Result<Self> {
        let (up, rest) = text.split_once('/').context("write UP/DOWNxCOUNT")?;
        let (down, count) = rest.split_once('x').context("write UP/DOWNxCOUNT")?;
        Ok(Self { up_mbit: up.parse()?, down_mbit: down.parse()?, count: count.parse()? })
    }
}

impl Options {
    /// Each peer's group.
    fn peers(&self) -> Vec<Group> {
        self.groups.iter().flat_map(|&group| vec![group; group.count]).collect()
    }

    /// Seconds since the start, the same in every process.
    fn now(&self) -> f64 {
        unix_time() - self.start
    }

    fn until(&self, time: f64) -> Duration {
        Duration::from_secs_f64((time - self.now()).max(0.0))
    }

    fn end(&self) -> f64 {
        MEASURE_AT + self.seconds
    }
}

fn unix_time() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

pub(crate) fn main() -> Result<()> {
    let options = Options::parse();
    match options.role.as_deref() {
        None => conduct(options),
        Some("router") => router::run(&options),
        Some(index) => peer::run(&options, index.parse()?),
    }
}

fn conduct(options: Options) -> Result<()> {
    let topology = Topology::build(&options)?;
    let options = Options { start: unix_time() + 1.0, ..options };
    let spawn = |role: String| -> Result<Child> {
        Ok(Command::new("ip")
            .args(["netns", "exec", &topology.namespace(&role)])
            .arg(std::env::current_exe()?)
            .args(std::env::args().skip(1))
            .args(["--role", &role, "--start", &options.start.to_string()])
            .stdout(Stdio::piped())
            .spawn()?)
    };
    let mut router = spawn("router".into())?;
    let peers = (0..options.peers().len()).map(|index| spawn(index.to_string()));
    let peers = peers.collect::<Result<Vec<_>>>()?;
    let mut results = Vec::new();
    for peer in peers {
        results.push(serde_json::from_slice(&peer.wait_with_output()?.stdout)?);
    }
    router.wait()?;
    report::print(&options, &results);
    Ok(())
}
