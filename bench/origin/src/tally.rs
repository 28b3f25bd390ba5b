//! What the generator saw, phase by phase.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::process::ExitCode;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use crate::load::INTERVAL;
use crate::usage::Usage;

#[derive(Clone, Default)]
pub(crate) struct Tally(Arc<Mutex<Seen>>);

/// Each wait counts in the phase in which it ended.
#[derive(Default)]
pub(crate) struct Seen {
    pub(crate) seals: u64,
    pub(crate) stamps: Vec<Duration>,
    /// For each forwarder, from its first dial until its first stamp. It sends no seals meanwhile.
    pub(crate) first_stamps: Vec<Duration>,
    pub(crate) pages_asked: u64,
    pub(crate) pages: Vec<Duration>,
    pub(crate) joins: Vec<Duration>,
    pub(crate) dials_failed: u64,
    pub(crate) joins_lost: u64,
    /// How many ended for each reason.
    links_lost: BTreeMap<String, u64>,
    /// For each player that got any.
    pub(crate) block_bytes: BTreeMap<usize, u64>,
    pub(crate) proofs_given: u64,
    pub(crate) proofs_taken: u64,
    /// For each forwarder, from the key until it had a notice or a proof for every culprit.
    pub(crate) all_listed: Vec<Duration>,
    /// Stamps, pages and blocks that did not verify.
    pub(crate) unsound: u64,
    /// How late the generator's own timers fired. Stamps' waits include as much.
    pub(crate) own_lateness: Vec<Duration>,
}

#[derive(Serialize)]
pub(crate) struct Phase {
    name: &'static str,
    seconds: f64,
    seals: u64,
    pub(crate) stamps: Waits,
    first_stamps: Waits,
    pages_asked: u64,
    pages: Waits,
    joins: Waits,
    dials_failed: u64,
    joins_lost: u64,
    pub(crate) links_lost: u64,
    links_lost_by: BTreeMap<String, u64>,
    /// Those that got any blocks, what all of them got, and what the unluckiest got.
    pub(crate) players_served: usize,
    gbit_s: f64,
    least_mbit_s: f64,
    proofs_given: u64,
    proofs_taken: u64,
    pub(crate) all_listed: Waits,
    pub(crate) unsound: u64,
    generator_lateness: Waits,
    cores: f64,
    read_mb_s: f64,
    /// Shares of the time in which the server's loop ran, and waited for a core.
    loop_busy: f64,
    loop_starved: f64,
    pub(crate) peak_mib: f64,
}

/// In JSON, `null` is a wait that never ended.
#[derive(Serialize)]
pub(crate) struct Waits {
    pub(crate) count: usize,
    p50_ms: f64,
    pub(crate) p99_ms: f64,
    pub(crate) max_ms: f64,
}

impl Seen {
    /// A seal that was never answered counts as answered infinitely late.
    pub(crate) fn lose_link(&mut self, why: &str, seals: usize) {
        *self.links_lost.entry(why.into()).or_default() += 1;
        self.stamps.extend(std::iter::repeat_n(Duration::MAX, seals));
    }
}

impl Phase {
    /// Whether so many peers heard of every culprit within one key interval.
    pub(crate) fn has_listed(&self, peers: usize) -> bool {
        self.all_listed.count == peers && self.all_listed.is_within_interval()
    }
}

/// Gives the verdict, and writes the report.
pub(crate) fn conclude(
    met: bool,
    report: &impl Serialize,
    path: Option<&Path>,
) -> Result<ExitCode> {
    println!("the target is {}", if met { "met" } else { "missed" });
    if let Some(path) = path {
        std::fs::write(path, serde_json::to_string_pretty(report)? + "\n")?;
    }
    Ok(if met { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Tally {
    pub(crate) fn note(&self, change: impl FnOnce(&mut Seen)) {
        change(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner));
    }

    pub(crate) fn end_phase(
        &self,
        name: &'static str,
        took: Duration,
        [from, to]: [Usage; 2],
    ) -> Phase {
        let mut seen = Seen::default();
        self.note(|so_far| std::mem::swap(so_far, &mut seen));
        let share = |seconds: f64| (seconds / took.as_secs_f64() * 100.0).round() / 100.0;
        Phase {
            name,
            seconds: took.as_secs_f64().round(),
            seals: seen.seals,
            stamps: Waits::of(seen.stamps),
            first_stamps: Waits::of(seen.first_stamps),
            pages_asked: seen.pages_asked,
            pages: Waits::of(seen.pages),
            joins: Waits::of(seen.joins),
            dials_failed: seen.dials_failed,
            joins_lost: seen.joins_lost,
            links_lost: seen.links_lost.values().sum(),
            links_lost_by: seen.links_lost,
            players_served: seen.block_bytes.len(),
            gbit_s: share(seen.block_bytes.values().sum::<u64>() as f64 * 8e-9),
            least_mbit_s: share(
                seen.block_bytes.values().min().map_or(0.0, |&it| it as f64 * 8e-6),
            ),
            proofs_given: seen.proofs_given,
            proofs_taken: seen.proofs_taken,
            all_listed: Waits::of(seen.all_listed),
            unsound: seen.unsound,
            generator_lateness: Waits::of(seen.own_lateness),
            cores: share(to.all_cpu - from.all_cpu),
            read_mb_s: share((to.read - from.read) / 1e6).round(),
            loop_busy: share(to.loop_cpu - from.loop_cpu),
            loop_starved: share(to.loop_starved - from.loop_starved),
            peak_mib: to.peak_mib.round(),
        }
    }
}

impl Waits {
    pub(crate) fn is_within_interval(&self) -> bool {
        self.max_ms <= INTERVAL.as_secs_f64() * 1e3
    }

    pub(crate) fn of(mut waits: Vec<Duration>) -> Self {
        let count = waits.len();
        let mut at = |share: f64| {
            let rank = ((count as f64 * share).ceil() as usize).checked_sub(1);
            match rank.map(|rank| *waits.select_nth_unstable(rank).1) {
                Some(Duration::MAX) => f64::INFINITY,
                wait => (wait.unwrap_or_default().as_secs_f64() * 1e4).round() / 10.0,
            }
        };
        Self { count, p50_ms: at(0.5), p99_ms: at(0.99), max_ms: at(1.0) }
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { count, p50_ms, p99_ms, max_ms } = self;
        write!(f, "{count}: p50 {p50_ms} ms, p99 {p99_ms} ms, max {max_ms} ms")
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { cores, read_mb_s, loop_busy, loop_starved, peak_mib, .. } = self;
        writeln!(f, "{}, {} s", self.name, self.seconds)?;
        writeln!(
            f,
            "  stamps    {} ({} seals, {} links lost)",
            self.stamps, self.seals, self.links_lost
        )?;
        if self.links_lost > 0 {
            writeln!(f, "  lost      {:?}", self.links_lost_by)?;
        }
        if self.players_served > 0 {
            let Self { players_served, gbit_s, least_mbit_s, .. } = self;
            writeln!(
                f,
                "  blocks    {gbit_s} Gbit/s to {players_served} players, at least {least_mbit_s} Mbit/s each"
            )?;
        }
        if self.unsound > 0 {
            writeln!(f, "  UNSOUND   {}", self.unsound)?;
        }
        if self.first_stamps.count > 0 {
            writeln!(f, "  first     {}", self.first_stamps)?;
        }
        writeln!(f, "  pages     {} ({} asked for)", self.pages, self.pages_asked)?;
        writeln!(f, "  joins     {} ({} dials failed)", self.joins, self.dials_failed)?;
        if self.proofs_given + self.proofs_taken > 0 || self.all_listed.count > 0 {
            let (given, taken) = (self.proofs_given, self.proofs_taken);
            writeln!(f, "  listed    {} ({given} proofs in, {taken} out)", self.all_listed)?;
        }
        writeln!(f, "  generator late by {}", self.generator_lateness)?;
        write!(
            f,
            "  server    {cores} cores, {peak_mib} MiB, reads {read_mb_s} MB/s; loop busy {loop_busy}, starved {loop_starved}"
        )
    }
}
