//! The harness's calls and questions, which make peers fetch the proofs behind their suspensions.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};

use anyhow::{Context, Result};
use patchswarm_scenario::timeline::{Bytes32, Entry, Event};
use patchswarm_scenario::{Challenge, ORPHAN_INTERVALS, PeerIndex, RunFolder};
use patchswarm_trust::PeerId;
use serde::Deserialize;
use serde_json::json;

use super::Launch;
use crate::disk::unless_missing;
use crate::process::News;
use crate::sys;

/// Each call takes a process, so one machine's harness makes only this many.
const CALLS_MAX: usize = 16;

/// A line of [`RunFolder::CALLS`].
#[derive(Deserialize)]
struct Call {
    t_us: u64,
    key: Bytes32,
    callee: PeerId,
}

impl Launch<'_> {
    pub(super) fn follow_news(&mut self, peer: PeerIndex, news: &News) {
        let audit = &mut self.slots[peer].audit;
        match news {
            _ if !self.stage.plan.peers[peer].honest() => {}
            News::Suspended { culprits } => {
                audit.suspended(sys::now_us(), culprits.iter().map(|culprit| Bytes32(culprit.0)));
            }
            News::Expelled { culprit } => audit.proved(Bytes32(culprit.0)),
            _ => {}
        }
    }

    pub(super) fn follow_event(&mut self, at_us: u64, peer: PeerIndex, event: Event) {
        let slot = &mut self.slots[peer];
        match event {
            Event::Up { .. } => slot.audit.started(at_us),
            Event::Paused { .. } => slot.paused = true,
            Event::Resumed | Event::Down { .. } => slot.paused = false,
            Event::Wiped | Event::RolledBack { .. } => slot.audit.erased(event == Event::Wiped),
            _ => {}
        }
    }

    /// Makes the challenges that are due.
    pub(super) fn challenge(&mut self, now_us: u64) -> Result<()> {
        for peer in self.stage.peers_here() {
            let (stage, slot) = (self.stage, &mut self.slots[peer]);
            if self.over || !slot.is_running() || slot.audit.due_us().is_none_or(|at| now_us < at) {
                continue;
            }
            let may_call = self.callers.len() < CALLS_MAX;
            match slot.audit.take(now_us, |key| may_call && stage.identity_of(key).is_some()) {
                Some((Challenge::Ask, culprit)) => self.ask(peer, culprit)?,
                Some((Challenge::Call, culprit)) => {
                    let caller = stage.caller(peer, &culprit)?.spawn();
                    self.callers.push(caller.context("cannot start a culprit's call")?);
                }
                None => {}
            }
        }
        Ok(())
    }

    /// At the end of a run, asks for each awaited proof whose last copy may have been erased, and
    /// says whether the run must go on for that. One machine of several cannot tell which those are.
    pub(super) fn ask_for_orphans(&mut self) -> Result<bool> {
        let is_erasure = |it: &Entry| matches!(it.event, Event::Wiped | Event::RolledBack { .. });
        if self.vigil.is_some() || !self.timeline.entries.iter().any(is_erasure) {
            return Ok(false);
        }
        let mut on_disk = self.slots[0].audit.proofs().clone();
        self.slots.iter().for_each(|slot| on_disk.union_with(slot.audit.proofs()));
        let mut orphans = Vec::new();
        for (peer, slot) in self.slots.iter_mut().enumerate().filter(|(_, it)| it.is_running()) {
            orphans.extend(slot.audit.take_orphans(&on_disk).into_iter().map(|it| (peer, it)));
        }
        for &(peer, culprit) in &orphans {
            self.ask(peer, culprit)?;
            self.orphans_end_us =
                sys::now_us() + ORPHAN_INTERVALS * self.stage.plan.key_interval_us;
        }
        Ok(!orphans.is_empty())
    }

    /// Puts in the timeline the calls that attackers and the harness's own callers have noted.
    pub(super) fn note_calls(&mut self) -> Result<()> {
        self.callers.drain(..).try_for_each(|mut caller| caller.wait().map(drop))?;
        let (stage, entries) = (self.stage, &mut self.timeline.entries);
        let honest = (0..stage.ids.len()).filter(|&peer| stage.plan.peers[peer].honest());
        let honest: BTreeMap<_, _> = honest.map(|peer| (stage.ids[peer], peer)).collect();
        for peer in stage.peers_here() {
            let path = stage.folder.peer(&stage.plan.peers[peer]).join(RunFolder::CALLS);
            let Some(file) = unless_missing(File::open(path))? else { continue };
            for line in BufReader::new(file).split(b'\n') {
                if let Ok(Call { t_us, key, callee }) = serde_json::from_slice(&line?)
                    && let Some(&callee) = honest.get(&callee)
                {
                    entries.push(Entry { at_us: t_us, peer, event: Event::Called { key, callee } });
                }
            }
        }
        entries.sort_by_key(|entry| entry.at_us);
        Ok(())
    }

    fn ask(&mut self, peer: PeerIndex, culprit: Bytes32) -> Result<()> {
        let order = json!({ "command": "fetch_proof", "culprit": culprit });
        match self.slots[peer].process.as_mut().is_some_and(|process| process.order(&order)) {
            true => self.note(peer, Event::AskedForProof { culprit }),
            false => Ok(()),
        }
    }
}
