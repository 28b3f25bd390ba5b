//! What every part of a node shares: the terms, the time, randomness and the way out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_trust::{Date, Identity, Manifest, PeerId, Register};

use crate::conduct::Conduct;
use crate::random::Streams;
use crate::reach::Reaches;
use crate::store::{Done, Job, Outcome, Serials, Task};
use crate::watchdog::Watchdog;
use crate::wire::Message;
use crate::workload::Workload;
use crate::{Event, Fault, LinkId, Now, Output, Role, Settings, Time};

pub(crate) struct Context {
    /// The lead's, with the catalogue's objects for its generations.
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) reaches: Reaches,
    /// How many generations the lead itself has.
    pub(crate) patch_generations: u32,
    pub(crate) identity: Identity,
    pub(crate) id: PeerId,
    pub(crate) role: Role,
    pub(crate) register: Register,
    /// How many generations we want, and which payload they are of: 0 if we want them all.
    pub(crate) wanted: u32,
    pub(crate) payload: u8,
    /// The key interval. Most timeouts are fractions or multiples of it, as the deadlines are.
    pub(crate) interval: Duration,
    pub(crate) block_cost: usize,
    /// See [`crate::Input::UplinkSpeed`].
    pub(crate) uplink_speed: Option<u64>,
    /// See [`crate::Input::DownlinkLimit`].
    pub(crate) downlink_limit: Option<u64>,
    pub(crate) now: Time,
    /// When timers or messages last came so late that the machine can have had no time to spare.
    pub(crate) starved_at: Option<Time>,
    /// Keys have stopped coming.
    pub(crate) lacks_keys: bool,
    /// The system's clock, with no correction.
    pub(crate) wall_ms: u64,
    /// What a peer that was refused adds to that for the protocol.
    pub(crate) correction_ms: i64,
    /// That of a later ledger which we have checked, and which our keeper has not taken.
    pub(crate) later_date: Option<Date>,
    pub(crate) record_us: u64,
    pub(crate) rng: Streams,
    pub(crate) outputs: VecDeque<Output>,
    pub(crate) conduct: Conduct,
    pub(crate) watchdog: Watchdog,
    pub(crate) workload: Workload,
    /// What the message in hand costs its sender. The part that handles it may know better than its
    /// length does: news costs nothing, and a small request for a large answer costs the answer.
    pub(crate) message_cost: usize,
    /// Links to cut once the part that noticed the fault has finished its step.
    pub(crate) blamed: Vec<(LinkId, Fault)>,
    pub(crate) serials: Serials,
}

impl Context {
    pub(crate) fn new(settings: &Settings, now: Now) -> Self {
        let up = Event::Up { peer: settings.identity.id(), role: settings.role };
        let (all, selection) = (settings.manifest.layout().generations(), &settings.selection);
        Self {
            wanted: selection.as_ref().map_or(all, |it| it.generations.range(..all).count() as u32),
            payload: selection.as_ref().map_or(0, |it| it.payload.get()),
            manifest: settings.manifest.clone(),
            reaches: Reaches::new(&settings.manifest),
            patch_generations: all,
            identity: settings.identity.clone(),
            id: settings.identity.id(),
            role: settings.role,
            register: settings.register.clone(),
            interval: settings.manifest.terms().key_interval,
            block_cost: settings.block_cost,
            uplink_speed: None,
            downlink_limit: None,
            now: now.monotonic,
            starved_at: None,
            lacks_keys: false,
            wall_ms: now.wall_ms,
            correction_ms: 0,
            later_date: None,
            record_us: now.record_us,
            rng: Streams::new(settings.seed),
            outputs: VecDeque::from([Output::Event(up)]),
            conduct: Conduct::new(settings.manifest.terms().key_interval),
            watchdog: Watchdog::default(),
            workload: Workload::default(),
            message_cost: 0,
            blamed: Vec::new(),
            serials: Serials::default(),
        }
    }

    pub(crate) fn send(&mut self, link: LinkId, message: Message) {
        self.outputs.push_back(Output::Send(link, message));
    }

    pub(crate) fn work(&mut self, task: Task) {
        let job = Job(Box::new(task), self.now);
        if !job.uses_the_page_file() {
            self.watchdog.began(job.writes());
        }
        self.workload.trials += usize::from(job.is_a_trial());
        self.outputs.push_back(Output::Work(job));
    }

    /// A job from [`Self::work`] has ended.
    pub(crate) fn take_back(&mut self, Outcome(done, given_at, was_a_trial): Outcome) -> Done {
        self.workload.trials = self.workload.trials.saturating_sub(was_a_trial.into());
        if !matches!(*done, Done::PagesWritten(_) | Done::PagesRead(_)) {
            self.watchdog.ended();
        }
        if let Done::Blended(..) | Done::Reviewed(..) = *done {
            self.workload.audited(given_at, self.now, self.interval);
        }
        *done
    }

    pub(crate) fn report(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    pub(crate) fn blame(&mut self, link: LinkId, fault: Fault) {
        self.blamed.push((link, fault));
    }

    /// Origins and seeders: servers, with more links and more memory than a player's machine.
    pub(crate) fn is_source(&self) -> bool {
        self.role != Role::Player
    }

    /// Whether work that can wait should. Lines that are not full say nothing of that: without
    /// processor time, none ever is.
    pub(crate) fn lacks_processor(&self) -> bool {
        self.starved_at.is_some_and(|at| self.now - at < self.interval)
    }

    /// Whether the publisher's list has this seeder.
    pub(crate) fn is_listed(&self, peer: &PeerId) -> bool {
        self.manifest.seeders().is_some_and(|list| list.find(peer).is_some())
    }

    /// Whether newcomers call us to be introduced.
    pub(crate) fn keeps_directory(&self) -> bool {
        self.role == Role::Origin
            || (self.role == Role::Seeder && self.manifest.seeders().is_some())
    }

    /// The date for our blocks. Neighbours drop those that are dated long before their ledger, or in an amnesty.
    pub(crate) fn date(&self) -> Option<Date> {
        let own = self.manifest.date()?;
        Some(self.later_date.filter(|later| later.0 > own.0).unwrap_or(own))
    }

    /// Of the whole catalogue.
    pub(crate) fn generations(&self) -> u32 {
        self.manifest.layout().generations()
    }

    /// How many blocks fit in this many MiB.
    pub(crate) fn blocks_in_mib(&self, mib: usize) -> u32 {
        ((mib << 20) / self.block_cost).max(1) as u32
    }

    /// How long so many bytes take on our uplink, if they have it to themselves.
    pub(crate) fn upload_time(&self, bytes: usize) -> Option<Duration> {
        Some(Duration::from_secs_f64((bytes * 8) as f64 / self.uplink_speed?.max(1) as f64))
    }

    /// The Unix time that promise 5 judges: the system's, with any correction.
    pub(crate) fn corrected_ms(&self) -> u64 {
        self.wall_ms.saturating_add_signed(self.correction_ms)
    }

    /// The corrected wall clock less the monotonic one, in milliseconds.
    pub(crate) fn clock_offset(&self) -> i64 {
        self.wall_ms.min(1 << 56) as i64 + self.correction_ms - self.now.millis()
    }

    pub(crate) fn skew_ms(&self) -> i64 {
        self.manifest.terms().max_skew.as_millis() as i64
    }
}
