//! Stopping a launch, and completing its timeline.

use std::fs::File;
use std::io::{BufRead, BufReader};

use anyhow::Result;
use patchswarm_scenario::timeline::{Bytes32, Ending, Event, Machine, Moment};
use patchswarm_scenario::{PeerIndex, Timeline};
use rayon::prelude::*;
use rustix::process::Signal;
use serde::Deserialize;

use super::Launch;
use crate::disk::unless_missing;
use crate::sys;
use crate::vigil::Vigil;

/// The line with which a peer's record announces a start.
#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum RecordLine {
    Up { t_us: u64, peer: Bytes32 },
}

impl Launch<'_> {
    pub(super) fn finish(mut self) -> Result<Timeline> {
        (self.over, self.timeline.end_us) = (true, sys::now_us());
        self.timeline.machine = Some(self.cpu.add_to(Machine {
            net: self.stage.network.name().into(),
            cores: std::thread::available_parallelism()?.get(),
            slower: patchswarm_slower::setting(),
            disk_wait_s: self.disk.waited_s(),
            step_late_max_us: self.step_late_max_us,
            ..self.vigil.as_ref().map(Vigil::seen).unwrap_or_default()
        })?);
        self.display.close(self.timeline.end_us, self.cpu.now);
        self.take_turns()?;
        self.stop_everyone()?;
        self.note_calls()?;

        for peer in self.stage.peers_here() {
            self.inspect(peer, Moment::End)?;
            if !self.stage.plan.peers[peer].honest() {
                self.note_new_identities(peer)?;
            } else if let Some(at_us) = self.stage.ticket_came_us(peer)? {
                self.timeline.push(at_us, peer, Event::GotTicket);
            }
        }
        let slots = self.slots.iter().enumerate();
        let all: Vec<_> =
            slots.flat_map(|(i, s)| s.inspections.iter().map(move |x| (i, x))).collect();
        let events: Vec<_> = all.par_iter().map(|(_, x)| x.finish()).collect::<Result<_>>()?;
        for ((peer, inspection), event) in all.into_iter().zip(events) {
            self.timeline.push(inspection.at_us, peer, event);
        }
        Ok(self.timeline)
    }

    fn stop_everyone(&mut self) -> Result<()> {
        for peer in self.stage.peers_here() {
            let slot = &mut self.slots[peer];
            slot.backlog.clear();
            if slot.process.is_some() && slot.kill_at_us.is_none() {
                self.end_process(peer, Ending::RunOver)?;
                // It may be paused.
                self.slots[peer].signal(Signal::CONT);
            }
        }
        while self.slots_here().any(|slot| slot.process.is_some() || slot.disk_busy) {
            self.listen(u64::MAX)?;
        }
        Ok(())
    }

    /// An attacker changes its key without the harness's help, and says so in its record.
    fn note_new_identities(&mut self, attacker: PeerIndex) -> Result<()> {
        let path = self.stage.folder.record(&self.stage.plan.peers[attacker]);
        let Some(record) = unless_missing(File::open(path))? else { return Ok(()) };
        let mut known = Bytes32(self.stage.ids[attacker].0);
        for line in BufReader::new(record).split(b'\n') {
            if let Ok(RecordLine::Up { t_us, peer: identity }) = serde_json::from_slice(&line?)
                && std::mem::replace(&mut known, identity) != identity
            {
                self.timeline.push(t_us, attacker, Event::Rejoined { identity });
            }
        }
        Ok(())
    }
}
