//! The launch itself: one thread that takes the plan's steps on time and
//! listens to every process.

mod audit;
mod ending;
mod faults;
mod resume;
mod rot;
mod turns;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::os::unix::process::ExitStatusExt;
use std::process::Child;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use mio::{Events, Poll, Token, Waker};
use patchswarm_scenario::timeline::{Ending, Entry, Event, Moment};
use patchswarm_scenario::{Action, Audit, PeerIndex, Release, Role, Step, Timeline};
use rustix::process::Signal;
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::clock::Clock;
use crate::display::Display;
use crate::inspect::Inspection;
use crate::jobs::{Done, Jobs};
use crate::machine::{CpuMeter, DiskMeter};
use crate::process::{News, Process};
use crate::stage::Stage;
use crate::sys::{self, Remains};
use crate::vigil::{Past, Vigil};

/// The longest that the loop sleeps, and so the display's pace.
const TICK_US: u64 = 100_000;

/// The schedule must not wait behind a thousand busy peers.
const NICENESS: i32 = -10;

/// Added to the two intervals after the last save, for blocks still on their way.
const IN_FLIGHT_US: u64 = 500_000;

/// Every other token is a peer's index.
const JOB_DONE: Token = Token(usize::MAX);

pub(crate) struct Launch<'a> {
    stage: &'a Stage<'a>,
    slots: Vec<Slot>,
    timeline: Timeline,
    /// Only one machine of several keeps one.
    vigil: Option<Vigil>,
    /// The release, or the end of the latest outage.
    began_us: u64,
    next_step: usize,
    /// Scored players that have not saved yet, and still could.
    awaited: BTreeSet<PeerIndex>,
    last_save_us: Option<u64>,
    turns: turns::Turns,
    /// The run goes on until then for peers that were asked for a proof that no disk has.
    orphans_end_us: u64,
    /// The processes that call players in a culprit's name.
    callers: Vec<Child>,
    over: bool,
    step_late_max_us: u64,
    peer_niceness: i32,
    poll: Poll,
    jobs: Jobs,
    cpu: CpuMeter,
    disk: DiskMeter,
    display: Display<'a>,
}

/// What the harness knows of one peer.
struct Slot {
    process: Option<Process>,
    /// Set from when the process is told to end until it has: when to stop asking nicely.
    kill_at_us: Option<u64>,
    /// Steps that are due, and wait for the process to end or report, or for a job on its disk.
    backlog: VecDeque<Step>,
    disk_busy: bool,
    /// It ended unasked, so the rest of its steps do not apply.
    gone: bool,
    clock: Clock,
    frozen_at_us: Option<u64>,
    /// When each of its snapshots was taken.
    snapshots_us: BTreeMap<usize, u64>,
    inspections: Vec<Inspection>,
    rots: rot::Rots,
    audit: Audit,
    paused: bool,
    /// The last that it has saved.
    release: Option<Release>,
}

impl<'a> Launch<'a> {
    /// Releases the launch: the plan's time starts when this returns.
    pub(crate) fn new(stage: &'a Stage<'a>) -> Result<Self> {
        // Not one packet may cross a cut that is there from the start.
        for cut in (0..stage.plan.cuts.len()).filter(|&cut| stage.plan.cuts[cut].from_us == 0) {
            stage.network.set_cut(cut, true)?;
        }
        Self::following(stage, Timeline::new(sys::now_us()), None)
    }

    /// Takes up one machine's share of a launch that has been released.
    pub(crate) fn of_share(stage: &'a Stage<'a>, vigil: Vigil, past: Past) -> Result<Self> {
        let mut launch = Self::following(stage, past.timeline, Some(vigil))?;
        past.lost_us.map_or(Ok(()), |lost_us| launch.resume(lost_us))?;
        Ok(launch)
    }

    fn following(stage: &'a Stage<'a>, timeline: Timeline, vigil: Option<Vigil>) -> Result<Self> {
        let (plan, release_us) = (stage.plan, timeline.release_us);
        let poll = Poll::new()?;
        let jobs = Jobs::new(Waker::new(poll.registry(), JOB_DONE)?, plan.steps.len())?;
        let register = &Default::default();
        let slots = (0..plan.peers.len())
            .map(|it| Ok(Slot::new(stage.clock(it)?, Audit::new(plan, it, register))));
        let slots = slots.collect::<Result<_>>()?;
        let peer_niceness = rustix::process::getpriority_process(None)?;
        Ok(Self {
            stage,
            slots,
            timeline,
            vigil,
            began_us: release_us,
            next_step: 0,
            awaited: plan.scored().collect(),
            last_save_us: None,
            turns: turns::Turns::of(plan),
            orphans_end_us: 0,
            callers: Vec::new(),
            over: false,
            step_late_max_us: 0,
            peer_niceness,
            poll,
            jobs,
            cpu: CpuMeter::start(sys::now_us())?,
            disk: DiskMeter::start(),
            display: Display::new(stage, release_us),
        })
    }

    /// Returns the timeline, and whether a signal cut the launch short.
    pub(crate) fn run(mut self) -> Result<(Timeline, bool)> {
        // The first signal ends the launch in good order, and a second ends the lab.
        let ending = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_default(signal, ending.clone())?;
            signal_hook::flag::register(signal, ending.clone())?;
        }
        sys::set_thread_niceness(NICENESS.min(self.peer_niceness));
        let release_us = self.timeline.release_us;
        let stage = self.stage;
        let concerns_us =
            |step: &&Step| step.action.peer().is_none_or(|p| stage.network.is_here(p));
        let mut steps = stage.plan.steps[self.next_step..].iter().filter(concerns_us).peekable();
        while !ending.load(Ordering::Relaxed)
            && (sys::now_us() < self.end_us() || self.ask_for_orphans()?)
        {
            // One step a turn, so that a crowd's arrival does not hold up listening.
            if let Some(step) = steps.next_if(|step| release_us + step.at_us <= sys::now_us()) {
                self.take(*step)?;
            }
            let next_us = steps.peek().map_or(u64::MAX, |step| release_us + step.at_us);
            self.listen(next_us.min(self.end_us()))?;
        }
        sys::set_thread_niceness(self.peer_niceness);
        let interrupted = ending.swap(true, Ordering::Relaxed);
        Ok((self.finish()?, interrupted))
    }

    /// Honest peers take no more blocks once they have saved, so two intervals
    /// after the last save every injection has run its course. A machine that
    /// has only a share cannot tell which save is the last.
    fn end_us(&self) -> u64 {
        let plan = self.stage.plan;
        let deadline_us = self.timeline.release_us + plan.deadline_us;
        let end_us = match self.last_save_us {
            Some(saved_us) if self.awaited.is_empty() && self.vigil.is_none() => {
                let judged_us = saved_us + 2 * plan.key_interval_us + IN_FLIGHT_US;
                deadline_us.min(judged_us.max(self.settled_us()))
            }
            _ => deadline_us,
        };
        end_us.max(self.orphans_end_us)
    }

    fn take(&mut self, step: Step) -> Result<()> {
        if let Some(peer) = step.action.peer() {
            self.slots[peer].backlog.push_back(step);
            return self.advance(peer);
        }
        let (network, due_us) = (self.stage.network.clone(), self.timeline.release_us + step.at_us);
        match step.action {
            Action::Cut(cut) if step.at_us > 0 => self.jobs.set_cut(network, cut, true, due_us),
            Action::Heal(cut) => self.jobs.set_cut(network, cut, false, due_us),
            _ => {}
        }
        self.display.step(step.action);
        Ok(())
    }

    /// Handles whatever happens next, waiting until `until_us` at most.
    fn listen(&mut self, until_us: u64) -> Result<()> {
        let wait = Duration::from_micros(until_us.saturating_sub(sys::now_us()).min(TICK_US));
        let mut events = Events::with_capacity(256);
        match self.poll.poll(&mut events, Some(wait)) {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
            polled => polled?,
        }
        for event in events.iter().filter(|event| event.token() != JOB_DONE) {
            self.hear(event.token().0)?;
        }
        while let Some(done) = self.jobs.take_done() {
            self.note_job(done)?;
        }
        // A rot may have been waiting for a report, or for an output to be taken back.
        self.stage.peers_here().try_for_each(|peer| self.advance(peer))?;
        let now_us = sys::now_us();
        for slot in self.slots_here().filter(|slot| slot.kill_at_us.is_some_and(|t| t <= now_us)) {
            slot.signal(Signal::KILL);
        }
        if let Some(vigil) = &mut self.vigil
            && let Some(stepped_us) = vigil.look(now_us)?
        {
            self.stage.peers_here().try_for_each(|peer| self.note_clock(stepped_us, peer))?;
        }
        self.challenge(now_us)?;
        self.take_turns()?;
        self.cpu.tick(now_us)?;
        self.display.tick(now_us, self.cpu.now);
        Ok(())
    }

    fn slots_here(&self) -> impl Iterator<Item = &Slot> {
        self.stage.peers_here().map(|peer| &self.slots[peer])
    }

    fn hear(&mut self, peer: PeerIndex) -> Result<()> {
        let Some(process) = &mut self.slots[peer].process else { return Ok(()) };
        // In this order, so that its last words are never missed.
        let remains = process.try_reap()?;
        for news in process.news() {
            match &news {
                News::Saved { version } => {
                    self.hear_of_save(peer)?;
                    self.note_version(peer, version.as_deref());
                }
                News::NeedsTicket => self.note(peer, Event::NeededTicket)?,
                _ => {}
            }
            self.follow_news(peer, &news);
            self.display.news(peer, &news);
        }
        remains.map_or(Ok(()), |remains| self.bury(peer, &remains))
    }

    fn bury(&mut self, peer: PeerIndex, remains: &Remains) -> Result<()> {
        let slot = &mut self.slots[peer];
        slot.process = None;
        if slot.kill_at_us.take().is_none() {
            slot.gone = true;
            let signalled = || Ending::Signalled(remains.status.signal().unwrap_or(0));
            let how = remains.status.code().map_or_else(signalled, Ending::Exited);
            self.note(peer, Event::Down { how })?;
            self.stop_awaiting(peer);
        } else if !self.over {
            self.inspect(peer, Moment::Killed)?;
        }
        let Remains { peak_rss_bytes, cpu_us, .. } = *remains;
        self.note(peer, Event::Usage { peak_rss_bytes, cpu_us })?;
        self.advance(peer)
    }

    fn note_job(&mut self, done: Done) -> Result<()> {
        let event = done.outcome?;
        let Some(peer) = done.peer else {
            self.note_lateness(done.due_us, done.at_us);
            return Ok(());
        };
        if let Some(event) = event {
            self.note_at(done.at_us, peer, event)?;
        }
        self.slots[peer].disk_busy = false;
        self.end_rot(peer)?;
        self.advance(peer)
    }

    fn inspect(&mut self, peer: PeerIndex, moment: Moment) -> Result<()> {
        self.hide_rot(peer)?;
        let planned = &self.stage.plan.peers[peer];
        if planned.role == Role::Player && planned.honest() {
            let output = self.stage.folder.output(planned);
            let inspection = match self.stage.versions.clone() {
                Some(versions) => Inspection::of_install(&output, versions, moment, sys::now_us())?,
                None => Inspection::open(&output, moment, sys::now_us())?,
            };
            let (scribe, at_us) = (self.vigil.as_ref().map(Vigil::scribe), inspection.at_us);
            // If this line is lost, the look that follows the outage stands in for it.
            let keep = move |event| drop(scribe.map(|scribe| scribe(Entry { at_us, peer, event })));
            self.jobs.hash(inspection.clone(), keep);
            self.slots[peer].inspections.push(inspection);
        }
        Ok(())
    }

    fn stop_awaiting(&mut self, peer: PeerIndex) {
        if self.awaited.remove(&peer) {
            self.last_save_us = Some(sys::now_us());
        }
    }

    fn note(&mut self, peer: PeerIndex, event: Event) -> Result<()> {
        self.display.event(peer, event);
        self.note_at(sys::now_us(), peer, event)
    }

    fn note_at(&mut self, at_us: u64, peer: PeerIndex, event: Event) -> Result<()> {
        self.follow_event(at_us, peer, event);
        self.timeline.push(at_us, peer, event);
        let keep = |vigil: &Vigil| vigil.scribe()(Entry { at_us, peer, event });
        Ok(self.vigil.as_ref().map_or(Ok(()), keep)?)
    }

    fn note_lateness(&mut self, due_us: u64, at_us: u64) {
        let late_us = at_us.saturating_sub(due_us.max(self.began_us));
        self.step_late_max_us = self.step_late_max_us.max(late_us);
    }
}

impl Slot {
    fn new(clock: Clock, audit: Audit) -> Self {
        Self {
            process: None,
            kill_at_us: None,
            backlog: VecDeque::new(),
            disk_busy: false,
            gone: false,
            clock,
            frozen_at_us: None,
            snapshots_us: BTreeMap::new(),
            inspections: Vec::new(),
            rots: rot::Rots::default(),
            audit,
            paused: false,
            release: None,
        }
    }

    fn is_running(&self) -> bool {
        self.process.is_some() && self.kill_at_us.is_none() && !self.paused
    }

    fn signal(&self, signal: Signal) {
        if let Some(process) = &self.process {
            process.signal(signal);
        }
    }
}
