//! What a process's work costs, and how long it takes when its machine is starved of processor.
//!
//! A process has a network thread, a loop that runs the node, and workers. All their work is
//! counted. Only while the plan starves the machine do the first two take any time, and so fall behind.

use std::collections::VecDeque;
use std::ops::Range;

use patchswarm_protocol::Input;
use patchswarm_runtime::Backlog;
use patchswarm_scenario::{PeerIndex, Plan, Role};
use patchswarm_trust::take_signature_counts;

use crate::time::{MICROSECOND, NEVER, Nanos};

/// Nanoseconds of one core. journal/charging-for-processor-time.md has the calibration.
pub(super) mod cost {
    use super::Nanos;

    pub(crate) const SIGNING: Nanos = 12_000;
    pub(crate) const VERIFYING: Nanos = 35_000;
    /// The node's handling of one input, and the turn of the loop around it.
    pub(crate) const INPUT: Nanos = 10_000;
    /// Each end's part of a handshake.
    pub(crate) const HANDSHAKE: Nanos = 600_000;
    /// A burst of packets, sent or received.
    pub(crate) const BURST: Nanos = 15_000;
    /// Waking up for that burst, with cold caches. A process that is behind never sleeps.
    pub(crate) const WAKING: Nanos = 55_000;
    /// Copying and encrypting a kilobyte on the wire.
    pub(crate) const WIRE_KILOBYTE: Nanos = 2_000;
    /// A kilobyte that a job reads or writes.
    pub(crate) const JOB_KILOBYTE: Nanos = 125;
}

/// An origin's workers run at a lower priority, which gives each this much of another thread's share.
const ORIGIN_WORKER_WEIGHT: f64 = 0.2;

pub(super) struct Processor {
    /// When the machine is starved, and the cores that it then has.
    starved: Vec<(Range<Nanos>, f64)>,
    worker_weight: f64,
    pub(super) busy_workers: usize,
    pub(super) network_free_at: Nanos,
    loop_free_at: Nanos,
    /// Inputs that the loop takes next.
    ready: VecDeque<Input>,
    /// The rest of an origin's, in the order that the runtime gives them.
    backlog: Option<Backlog>,
    backlog_len: usize,
    behind_since: Option<Nanos>,
    pub(super) usage: Usage,
}

/// What a process has used.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub(crate) work: Nanos,
    /// How long its drive was busy.
    pub(crate) disk: Nanos,
    /// The longest that it went without catching up with its packets and inputs.
    pub(crate) behind_max: Nanos,
}

impl Usage {
    pub(crate) fn add(&mut self, other: Self) {
        self.work += other.work;
        self.disk += other.disk;
        self.behind_max = self.behind_max.max(other.behind_max);
    }
}

/// The cost of the signatures that `work` makes and checks.
pub(super) fn with_signatures<T>(work: impl FnOnce() -> T) -> (T, Nanos) {
    take_signature_counts();
    let result = work();
    let (made, checked) = take_signature_counts();
    (result, made * cost::SIGNING + checked * cost::VERIFYING)
}

impl Processor {
    pub(super) fn new(plan: &Plan, host: PeerIndex) -> Self {
        let ours = plan.starvations.iter().filter(|it| it.victims.contains(&host));
        let starved = ours.map(|it| {
            let until = it.until_us.map_or(NEVER, |us| us.saturating_mul(MICROSECOND));
            (it.from_us * MICROSECOND..until, it.cores)
        });
        let is_origin = plan.peers[host].role == Role::Origin;
        Self {
            starved: starved.collect(),
            worker_weight: if is_origin { ORIGIN_WORKER_WEIGHT } else { 1.0 },
            busy_workers: 0,
            network_free_at: 0,
            loop_free_at: 0,
            ready: VecDeque::new(),
            backlog: is_origin.then(Backlog::default),
            backlog_len: 0,
            behind_since: None,
            usage: Usage::default(),
        }
    }

    /// Charges for a burst of so many bytes on the wire.
    pub(super) fn charge_burst(&mut self, wire_len: usize, now: Nanos) {
        let waking = if self.behind_since.is_some() { 0 } else { cost::WAKING };
        self.charge_network(
            waking + cost::BURST + wire_len as u64 * cost::WIRE_KILOBYTE / 1000,
            now,
        );
    }

    pub(super) fn charge_network(&mut self, work: Nanos, now: Nanos) {
        let others = self.workers_weight() + f64::from(self.loop_free_at > now);
        let begins = self.network_free_at.max(now);
        if let Some(time) = self.charge(work, 1.0, others, begins) {
            self.network_free_at = begins + time;
        }
    }

    pub(super) fn charge_loop(&mut self, work: Nanos, now: Nanos) {
        let others = self.workers_weight() + f64::from(self.network_free_at > now);
        if let Some(time) = self.charge(work, 1.0, others, now) {
            self.loop_free_at = now + time;
        }
    }

    /// How long one of the busy workers takes, if the machine is starved.
    pub(super) fn charge_worker(&mut self, work: Nanos, now: Nanos) -> Option<Nanos> {
        let threads = f64::from(self.network_free_at > now) + f64::from(self.loop_free_at > now);
        let others = threads + self.workers_weight() - self.worker_weight;
        self.charge(work, self.worker_weight, others, now)
    }

    /// The threads that are busy as a piece of work begins share the cores by weight until it ends.
    /// What is left of it when the starvation is over runs at full speed.
    fn charge(&mut self, work: Nanos, weight: f64, others: f64, now: Nanos) -> Option<Nanos> {
        self.usage.work += work;
        let starved = self.starved.iter().filter(|(span, _)| span.contains(&now));
        let (span, cores) = starved.min_by(|a, b| a.1.total_cmp(&b.1))?;
        let speed = (cores * weight / (weight + others)).min(1.0);
        let slowed = (work as f64 / speed).min((span.end - now) as f64);
        Some((slowed + (work as f64 - slowed * speed)) as Nanos)
    }

    pub(super) fn is_starved(&self, now: Nanos) -> bool {
        self.starved.iter().any(|(span, _)| span.contains(&now))
    }

    fn workers_weight(&self) -> f64 {
        self.busy_workers as f64 * self.worker_weight
    }

    /// When the loop can take an input that is waiting.
    pub(super) fn next_at(&self) -> Nanos {
        if self.ready.is_empty() && self.backlog_len == 0 { NEVER } else { self.loop_free_at }
    }

    /// The input that the loop takes now, out of those that wait and those that have `come` since.
    pub(super) fn next_input(&mut self, come: &mut VecDeque<Input>, now: Nanos) -> Option<Input> {
        if self.loop_free_at <= now && self.next_at() == NEVER {
            return come.pop_front();
        }
        for input in come.drain(..) {
            let urgent = match &mut self.backlog {
                Some(backlog) if !matches!(input, Input::Done(_)) => backlog.push(input, 0),
                _ => Some(input),
            };
            self.backlog_len += usize::from(urgent.is_none());
            self.ready.extend(urgent);
        }
        if self.loop_free_at > now {
            return None;
        }
        self.ready.pop_front().or_else(|| {
            self.backlog_len = self.backlog_len.saturating_sub(1);
            self.backlog.as_mut()?.pop()
        })
    }

    /// Notes whether work is waiting, given when the network thread's next was due.
    pub(super) fn note_lag(&mut self, network_due: Nanos, now: Nanos) {
        if let Some(since) = self.behind_since {
            self.usage.behind_max = self.usage.behind_max.max(now - since);
        }
        let is_behind = network_due < self.network_free_at || self.next_at() != NEVER;
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
    }
}
