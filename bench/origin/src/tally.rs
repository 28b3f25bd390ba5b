//! What the generator saw, phase by phase.

use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use serde::Serialize;

use crate::stage::Usage;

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
    pub(crate) links_lost: u64,
    pub(crate) proofs_given: u64,
    pub(crate) proofs_taken: u64,
    /// For each forwarder, from the key until it had a notice or a proof for every culprit.
    pub(crate) all_listed: Vec<Duration>,
    /// Stamps and pages that did not verify.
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
    proofs_given: u64,
    proofs_taken: u64,
    pub(crate) all_listed: Waits,
    pub(crate) unsound: u64,
    generator_lateness: Waits,
    origin_cores: f64,
    /// Shares of the time in which the origin's loop ran, and waited for a core.
    loop_busy: f64,
    loop_starved: f64,
    peak_rss_mib: f64,
}

/// In JSON, `null` is a wait that never ended.
#[derive(Serialize)]
pub(crate) struct Waits {
    pub(crate) count: usize,
    p50_ms: f64,
    pub(crate) p99_ms: f64,
    pub(crate) max_ms: f64,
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
            links_lost: seen.links_lost,
            proofs_given: seen.proofs_given,
            proofs_taken: seen.proofs_taken,
            all_listed: Waits::of(seen.all_listed),
            unsound: seen.unsound,
            generator_lateness: Waits::of(seen.own_lateness),
            origin_cores: share(to.all_cpu - from.all_cpu),
            loop_busy: share(to.loop_cpu - from.loop_cpu),
            loop_starved: share(to.loop_starved - from.loop_starved),
            peak_rss_mib: to.peak_rss_mib.round(),
        }
    }
}

impl Waits {
    fn of(mut waits: Vec<Duration>) -> Self {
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
        let Self { origin_cores, loop_busy, loop_starved, peak_rss_mib, .. } = self;
        writeln!(f, "{}, {} s", self.name, self.seconds)?;
        writeln!(
            f,
            "  stamps    {} ({} seals, {} links lost)",
            self.stamps, self.seals, self.links_lost
        )?;
        if self.first_stamps.count > 0 {
            writeln!(f, "  first     {}", self.first_stamps)?;
        }
        writeln!(f, "  pages     {} ({} asked for)", self.pages, self.pages_asked)?;
        writeln!(f, "  joins     {} ({} dials failed)", self.joins, self.dials_failed)?;
        if self.proofs_given + self.proofs_taken > 0 {
            let (given, taken) = (self.proofs_given, self.proofs_taken);
            writeln!(f, "  listed    {} ({given} proofs in, {taken} out)", self.all_listed)?;
        }
        writeln!(f, "  generator late by {}", self.generator_lateness)?;
        write!(
            f,
            "  origin    {origin_cores} cores, {peak_rss_mib} MiB; loop busy {loop_busy}, starved {loop_starved}"
        )
    }
}
