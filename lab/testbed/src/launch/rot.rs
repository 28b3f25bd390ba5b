//! Keeps rot from racing a player's save, so that the checker need excuse nothing.
//!
//! A player looks at its file's time once more after the renaming, and dates its `saved` line before that
//! look. Rot in a download moves the time, so it is either seen there or is later than the line.
//! Rot in an output moves no time, so it waits until the player has reported that output.

use std::sync::Arc;

use anyhow::Result;
use patchswarm_scenario::timeline::{Event, Moment};
use patchswarm_scenario::{PeerIndex, Role};

use super::Launch;
use crate::disk::Target;

/// How one peer's rots stand to its saves.
#[derive(Default)]
pub(super) struct Rots {
    /// Whether its latest process has said that it saved.
    pub(super) reported: bool,
    latest: Option<Arc<Target>>,
    is_striking: bool,
    /// A look during a rot would be dated before it, and might still show it.
    is_look_due: bool,
}

impl Launch<'_> {
    /// Whether `peer` has an output that it may still be checking.
    pub(super) fn must_rot_wait(&self, peer: PeerIndex) -> bool {
        self.is_yet_to_report(peer) && self.stage.disk(peer).output.exists()
    }

    /// Says whether the step is taken. If not, it must wait after all.
    pub(super) fn rot(&mut self, peer: PeerIndex, seed: u64, due_us: u64) -> Result<bool> {
        let Some(target) = self.stage.disk(peer).target()?.map(Arc::new) else { return Ok(true) };
        if target.was_output && self.is_yet_to_report(peer) {
            return Ok(false);
        }
        let rots = &mut self.slots[peer].rots;
        (rots.latest, rots.is_striking) = (Some(target.clone()), true);
        self.overwrite(peer, due_us, move |_| {
            Ok(target.rot(seed)?.map(|saved_output| Event::Rot { saved_output }))
        });
        Ok(true)
    }

    pub(super) fn hear_of_save(&mut self, peer: PeerIndex) -> Result<()> {
        let rots = &mut self.slots[peer].rots;
        (rots.reported, rots.is_look_due) = (true, rots.is_striking);
        if rots.is_striking { Ok(()) } else { self.inspect(peer, Moment::Saved) }
    }

    /// To be called when a job on `peer`'s disk has ended.
    pub(super) fn end_rot(&mut self, peer: PeerIndex) -> Result<()> {
        let rots = &mut self.slots[peer].rots;
        rots.is_striking = false;
        if rots.is_look_due { self.hear_of_save(peer) } else { Ok(()) }
    }

    /// To be called once `peer` has reported its save, or ended.
    pub(super) fn hide_rot(&mut self, peer: PeerIndex) -> Result<()> {
        Ok(self.slots[peer].rots.latest.take().map_or(Ok(()), |it| it.put_time_back())?)
    }

    fn is_yet_to_report(&self, peer: PeerIndex) -> bool {
        let (planned, slot) = (&self.stage.plan.peers[peer], &self.slots[peer]);
        let is_judged = planned.role == Role::Player && planned.honest();
        is_judged && slot.process.is_some() && !slot.rots.reported
    }
}
