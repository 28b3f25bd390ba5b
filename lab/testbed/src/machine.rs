//! How busy the machine is, so that a slow test bed is not taken for a slow swarm.

use std::fs;

use anyhow::{Context, Result};
use patchswarm_scenario::seconds;

/// Long enough that the kernel's coarse ticks give a meaningful share.
const SAMPLE_US: u64 = 1_000_000;

/// Follows the share of all cores' time that is not idle.
pub(crate) struct CpuMeter {
    first: Ticks,
    last: Ticks,
    last_us: u64,
    /// In the latest sample, and in the busiest.
    pub(crate) now: f64,
    pub(crate) peak: f64,
}

#[derive(Clone, Copy)]
struct Ticks {
    idle: u64,
    all: u64,
}

impl CpuMeter {
    pub(crate) fn start(now_us: u64) -> Result<Self> {
        let first = Ticks::read()?;
        Ok(Self { first, last: first, last_us: now_us, now: 0.0, peak: 0.0 })
    }

    /// Takes a sample, if one is due.
    pub(crate) fn tick(&mut self, now_us: u64) -> Result<()> {
        if now_us >= self.last_us + SAMPLE_US {
            let ticks = Ticks::read()?;
            self.now = ticks.busy_since(self.last);
            self.peak = self.peak.max(self.now);
            (self.last, self.last_us) = (ticks, now_us);
        }
        Ok(())
    }

    pub(crate) fn mean(&self) -> Result<f64> {
        Ok(Ticks::read()?.busy_since(self.first))
    }
}

impl Ticks {
    fn read() -> Result<Self> {
        let stat = fs::read_to_string("/proc/stat").context("cannot read /proc/stat")?;
        // User, nice, system, idle, waiting for the disk, two kinds of interrupt, and stolen.
        let columns = stat.split_whitespace().skip(1).take(8).map(str::parse);
        let ticks: Vec<u64> = columns.collect::<Result<_, _>>()?;
        Ok(Self { idle: ticks.iter().skip(3).take(2).sum(), all: ticks.iter().sum() })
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
