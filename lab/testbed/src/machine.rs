//! How busy the machine is, so that a slow test bed is not taken for a slow swarm.

use std::fs;

use anyhow::{Context, Result};
use patchswarm_scenario::seconds;
use patchswarm_scenario::timeline::Machine;
use rustix::time::{ClockId, clock_gettime};

/// Long enough that the kernel's coarse ticks give a meaningful share.
const SAMPLE_US: u64 = 1_000_000;

/// Follows the share of all cores' time that is not idle.
pub(crate) struct CpuMeter {
    first: Ticks,
    last: Ticks,
    last_us: u64,
    /// In the latest sample, and in the busiest.
    pub(crate) now: f64,
    peak: f64,
    percents: Vec<u8>,
    stolen_peak: f64,
    first_own_us: u64,
}

#[derive(Clone, Copy)]
struct Ticks {
    idle: u64,
    stolen: u64,
    all: u64,
}

impl CpuMeter {
    pub(crate) fn start(now_us: u64) -> Result<Self> {
        let first = Ticks::read()?;
        Ok(Self {
            first,
            last: first,
            last_us: now_us,
            now: 0.0,
            peak: 0.0,
            percents: Vec::new(),
            stolen_peak: 0.0,
            first_own_us: own_cpu_us(),
        })
    }

    /// Takes a sample, if one is due.
    pub(crate) fn tick(&mut self, now_us: u64) -> Result<()> {
        if now_us >= self.last_us + SAMPLE_US {
            let ticks = Ticks::read()?;
            self.now = ticks.busy_since(self.last);
            self.peak = self.peak.max(self.now);
            self.stolen_peak = self.stolen_peak.max(ticks.stolen_since(self.last));
            let samples = (now_us - self.last_us) / SAMPLE_US;
            self.percents.extend((0..samples).map(|_| (100.0 * self.now).round() as u8));
            (self.last, self.last_us) = (ticks, self.last_us + samples * SAMPLE_US);
        }
        Ok(())
    }

    /// Completes `machine` with the figures so far.
    pub(crate) fn add_to(&self, machine: Machine) -> Result<Machine> {
        let ticks = Ticks::read()?;
        let (cpu_mean, stolen_mean) =
            (ticks.busy_since(self.first), ticks.stolen_since(self.first));
        Ok(Machine {
            cpu_mean,
            cpu_peak: self.peak.max(cpu_mean),
            cpu_percents: self.percents.clone(),
            stolen_mean,
            stolen_peak: self.stolen_peak.max(stolen_mean),
            harness_cpu_us: own_cpu_us() - self.first_own_us,
            ..machine
        })
    }
}

#[expect(clippy::disallowed_methods, reason = "processor time stays real on a slower clock")]
fn own_cpu_us() -> u64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

impl Ticks {
    fn read() -> Result<Self> {
        let stat = fs::read_to_string("/proc/stat").context("cannot read /proc/stat")?;
        // User, nice, system, idle, waiting for the disk, two kinds of interrupt, and stolen.
        let columns = stat.split_whitespace().skip(1).take(8).map(str::parse);
        let ticks: Vec<u64> = columns.collect::<Result<_, _>>()?;
        let (idle, stolen) = (ticks.iter().skip(3).take(2).sum(), ticks.iter().skip(7).sum());
        Ok(Self { idle, stolen, all: ticks.iter().sum() })
    }

    fn stolen_since(self, earlier: Self) -> f64 {
        let all = self.all.saturating_sub(earlier.all);
        self.stolen.saturating_sub(earlier.stolen) as f64 / all.max(1) as f64
    }

    fn busy_since(self, earlier: Self) -> f64 {
        let all = self.all.saturating_sub(earlier.all);
        all.saturating_sub(self.idle.saturating_sub(earlier.idle)) as f64 / all.max(1) as f64
    }
}

/// Follows the time in which some task waited for a disk. All of a machine's peers share one, and
/// a save must wait until it has taken the whole patch.
pub(crate) struct DiskMeter {
    first_us: Option<u64>,
}

impl DiskMeter {
    pub(crate) fn start() -> Self {
        Self { first_us: disk_wait_us() }
    }

    pub(crate) fn waited_s(&self) -> Option<f64> {
        let real_us = disk_wait_us()?.saturating_sub(self.first_us?);
        Some(seconds(real_us) / f64::from(patchswarm_slower::factor()))
    }
}

fn disk_wait_us() -> Option<u64> {
    let pressure = fs::read_to_string("/proc/pressure/io").ok()?;
    pressure.lines().next()?.rsplit_once("total=")?.1.parse().ok()
}
