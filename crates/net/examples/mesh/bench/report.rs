//! What each peer measures, and the table made of it.

use std::fs;

use anyhow::{Context, Result};
use patchswarm_net::Traffic;
use serde::{Deserialize, Serialize};

use super::Options;

#[derive(Default, Deserialize, Serialize)]
pub(super) struct Outcome {
    /// Bulk payload received from each peer.
    pub(super) bytes_from: Vec<f64>,
    /// How long each peer's Control frames took to come.
    pub(super) control_ms_from: Vec<Vec<f64>>,
    pub(super) ping_ms: Vec<f64>,
    /// When the last link came up.
    pub(super) linked_s: f64,
    /// Dials that failed and links that closed.
    pub(super) failures: u32,
    /// At the start and the end of the measurement.
    pub(super) counters: [Counters; 2],
}

impl Outcome {
    pub(super) fn new(peers: usize) -> Self {
        let (bytes_from, control_ms_from) = (vec![0.0; peers], vec![Vec::new(); peers]);
        Self { bytes_from, control_ms_from, ..Self::default() }
    }
}

#[derive(Default, Deserialize, Serialize)]
pub(super) struct Counters {
    /// Sent and not lost, with headers.
    link_bytes: f64,
    packets: f64,
    lost_packets: f64,
    cpu_s: f64,
    peak_rss_mib: f64,
}

impl Counters {
    pub(super) fn read(links: impl Iterator<Item = Traffic>) -> Result<Self> {
        let number = |path: &str, label: &str| -> Option<f64> {
            let text = fs::read_to_string(path).ok()?;
            text.split_once(label)?.1.split_whitespace().next()?.parse().ok()
        };
        let mut counters = Self {
            cpu_s: number("/proc/self/schedstat", "").context("no CPU time")? / 1e9,
            peak_rss_mib: number("/proc/self/status", "VmHWM:").context("no RSS")? / 1024.0,
            ..Self::default()
        };
        for traffic in links {
            counters.packets += traffic.sent_packets as f64;
            counters.lost_packets += traffic.lost_packets as f64;
            counters.link_bytes += (traffic.sent_bytes - traffic.lost_bytes) as f64;
        }
        Ok(counters)
    }
}

/// The median and the 99th percentile.
fn spread<'a>(values: impl Iterator<Item = &'a f64>) -> String {
    let mut values: Vec<f64> = values.copied().collect();
    values.sort_by(f64::total_cmp);
    let at = |percent: usize| values.get(values.len() * percent / 100).copied().unwrap_or(0.0);
    format!("{:.0}/{:.0}", at(50), at(99))
}

fn gained(outcomes: &[Outcome], field: fn(&Counters) -> f64) -> f64 {
    outcomes.iter().map(|outcome| field(&outcome.counters[1]) - field(&outcome.counters[0])).sum()
}

/// One row for each group, about what its peers sent. Delays are in ms, as median/99th percentile.
pub(super) fn print(options: &Options, all: &[Outcome]) {
    println!("   uplink   used% payload%  lost%   control      ping");
    let mut first = 0;
    for group in &options.groups {
        let members = first..first + group.count;
        first = members.end;
        let own = &all[members.clone()];
        let capacity = group.up_mbit * 125e3 * options.seconds * group.count as f64;
        let payload: f64 = all.iter().flat_map(|to| &to.bytes_from[members.clone()]).sum();
        println!(
            "{:>9} {:>7.1} {:>8.1} {:>6.2} {:>9} {:>9}",
            group.up_mbit,
            100.0 * gained(own, |counters| counters.link_bytes) / capacity,
            100.0 * payload / capacity,
            100.0 * gained(own, |c| c.lost_packets) / gained(own, |c| c.packets),
            spread(all.iter().flat_map(|to| &to.control_ms_from[members.clone()]).flatten()),
            spread(own.iter().flat_map(|outcome| &outcome.ping_ms)),
        );
    }
    let payload: f64 = all.iter().flat_map(|outcome| &outcome.bytes_from).sum();
    let largest = |field: fn(&Outcome) -> f64| all.iter().map(field).fold(0.0, f64::max);
    println!(
        "{:.1} MB/s, {:.1} CPU-s/GB, {:.0} MiB at most, linked in {:.2} s, {} failures",
        payload / options.seconds / 1e6,
        gained(all, |counters| counters.cpu_s) / (payload / 1e9),
        largest(|outcome| outcome.counters[1].peak_rss_mib),
        largest(|outcome| outcome.linked_s),
        all.iter().map(|outcome| outcome.failures).sum::<u32>(),
    );
}
