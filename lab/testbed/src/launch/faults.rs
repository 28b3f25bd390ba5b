//! What each step does to a peer's process, clocks and disk.

use anyhow::{Context, Result};
use mio::Token;
use patchswarm_scenario::timeline::{Bytes32, Ending, Event};
use patchswarm_scenario::{Action, PeerIndex, Step, Stop};
use rustix::process::Signal;

use super::Launch;
use crate::disk::Disk;
use crate::process::Process;
use crate::sys;
use crate::vigil::Vigil;

/// How long a process that is asked to stop may take, before it is killed.
const GRACE_US: u64 = 5_000_000;

/// Origins and seeders have machines of their own in a real launch. Here they need several times a
/// player's share of a busy processor, and would be the first to starve.
const PLAYER_NICENESS: i32 = 8;

impl Launch<'_> {
    /// Takes `peer`'s due steps, as far as none has to wait for the one before.
    pub(super) fn advance(&mut self, peer: PeerIndex) -> Result<()> {
        loop {
            let slot = &mut self.slots[peer];
            if slot.gone {
                slot.backlog.clear();
            }
            if slot.kill_at_us.is_some() || slot.disk_busy {
                return Ok(());
            }
            // A rot that waits holds up no other step, for one of them may be what it waits for.
            let waits =
                |step: &Step| matches!(step.action, Action::Rot(..)) && self.must_rot_wait(peer);
            let next = self.slots[peer].backlog.iter().position(|step| !waits(step));
            let Some(step) = next.and_then(|it| self.slots[peer].backlog.remove(it)) else {
                return Ok(());
            };
            let name = &self.stage.plan.peers[peer].name;
            self.perform(peer, step)
                .with_context(|| format!("{name}: {:?} failed", step.action))?;
        }
    }

    /// Tells `peer`'s process to end, and notes that it was told.
    pub(super) fn end_process(&mut self, peer: PeerIndex, how: Ending) -> Result<()> {
        let slot = &mut self.slots[peer];
        slot.signal(if how == Ending::Killed { Signal::KILL } else { Signal::TERM });
        slot.kill_at_us = Some(sys::now_us() + GRACE_US);
        self.note(peer, Event::Down { how })
    }

    fn perform(&mut self, peer: PeerIndex, step: Step) -> Result<()> {
        let due_us = self.timeline.release_us + step.at_us;
        if let Action::Stop(_, how) = step.action
            && self.slots[peer].process.is_none()
        {
            self.damage_disk(peer, how, due_us);
            return Ok(());
        }
        self.note_lateness(due_us, sys::now_us());
        match step.action {
            Action::Start(_) => self.start(peer)?,
            Action::Stop(_, how) => {
                self.end_process(
                    peer,
                    if how == Stop::Leave { Ending::Left } else { Ending::Killed },
                )?;
                // The step comes round again for the disk, once the process has ended.
                self.slots[peer].backlog.push_front(step);
            }
            Action::Snapshot(_, number) => {
                self.slots[peer].snapshots_us.insert(number, sys::now_us());
                self.on_disk(peer, due_us, move |disk| Ok(disk.snapshot(number).map(|()| None)?));
            }
            Action::Rot(_, seed) => {
                if !self.rot(peer, seed, due_us)? {
                    self.slots[peer].backlog.push_front(step);
                    return Ok(());
                }
            }
            Action::Pause(_) => self.halt(peer, false)?,
            Action::Freeze(_) => self.halt(peer, true)?,
            Action::Resume(_) => self.wake(peer)?,
            Action::StepClock(_, by_us) => {
                self.slots[peer].clock.step(by_us)?;
                self.note_clock(sys::now_us(), peer)?;
            }
            Action::NewPort(_) => self.jobs.change_port(self.stage.network.clone(), peer, due_us),
            Action::Cut(_) | Action::Heal(_) => unreachable!("cuts are done to no one peer"),
        }
        self.display.step(step.action);
        Ok(())
    }

    fn start(&mut self, peer: PeerIndex) -> Result<()> {
        let (command, contacts) =
            self.stage.command(peer, self.timeline.release_us, self.offer().live);
        // Noted first, so that it comes before anything in the peer's own record.
        self.note(peer, Event::Up { identity: Bytes32(self.stage.current_id(peer).0) })?;
        contacts.into_iter().try_for_each(|given| self.note(peer, Event::Contact { given }))?;
        let watch = (self.poll.registry(), Token(peer));
        let is_player = self.stage.plan.peers[peer].role == patchswarm_scenario::Role::Player;
        let niceness = self.peer_niceness + if is_player { PLAYER_NICENESS } else { 0 };
        let process = Process::spawn(command, &self.stage.log(peer), niceness, watch)?;
        self.slots[peer].process = Some(process);
        self.slots[peer].rots.reported = false;
        Ok(())
    }

    fn damage_disk(&mut self, peer: PeerIndex, how: Stop, due_us: u64) {
        match how {
            Stop::Leave | Stop::Crash => {}
            Stop::Wipe => self.on_disk(peer, due_us, |disk| {
                disk.wipe()?;
                Ok(Some(Event::Wiped))
            }),
            Stop::Rollback(number) => {
                let to_us = self.slots[peer].snapshots_us[&number];
                self.overwrite(peer, due_us, move |disk| {
                    disk.roll_back(number)?;
                    Ok(Some(Event::RolledBack { to_us }))
                });
            }
        }
    }

    /// For work that writes in place, and must not show in a hash of an earlier moment.
    pub(super) fn overwrite(
        &mut self,
        peer: PeerIndex,
        due_us: u64,
        work: impl FnOnce(&Disk) -> Result<Option<Event>> + Send + 'static,
    ) {
        let inspections = self.slots[peer].inspections.clone();
        self.on_disk(peer, due_us, move |disk| {
            for inspection in inspections {
                inspection.finish()?;
            }
            work(disk)
        });
    }

    fn halt(&mut self, peer: PeerIndex, frozen: bool) -> Result<()> {
        self.slots[peer].signal(Signal::STOP);
        self.slots[peer].frozen_at_us = frozen.then(sys::now_us);
        self.note(peer, Event::Paused { frozen })
    }

    fn wake(&mut self, peer: PeerIndex) -> Result<()> {
        // The clocks are set back before the peer can read them.
        if let Some(frozen_at_us) = self.slots[peer].frozen_at_us.take() {
            self.slots[peer].clock.lose(sys::now_us() - frozen_at_us)?;
            self.note_clock(sys::now_us(), peer)?;
        }
        self.note(peer, Event::Resumed)?;
        self.slots[peer].signal(Signal::CONT);
        Ok(())
    }

    pub(super) fn note_clock(&mut self, at_us: u64, peer: PeerIndex) -> Result<()> {
        let machine_us = self.vigil.as_ref().map_or(0, Vigil::clock_error_us);
        let error_us = self.slots[peer].clock.error_us() + machine_us;
        self.note_at(at_us, peer, Event::Clock { error_us })
    }

    fn on_disk(
        &mut self,
        peer: PeerIndex,
        due_us: u64,
        work: impl FnOnce(&Disk) -> Result<Option<Event>> + Send + 'static,
    ) {
        let disk = self.stage.disk(peer);
        self.slots[peer].disk_busy = true;
        self.jobs.on_disk(peer, due_us, move || {
            work(&disk).with_context(|| format!("cannot do a fault to {}", disk.home.display()))
        });
    }
}
