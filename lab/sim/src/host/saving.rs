//! The time that a save takes: it syncs the patch, and hashes whatever has no early hash.

use std::time::Duration;

use patchswarm_protocol::{Afterwards, Event, Input};
use patchswarm_runtime::EarlyHashes;
use patchswarm_scenario::timeline::Act;

use super::Host;
use super::drive::Drive;
use super::workers::Workers;
use crate::scale::Scale;
use crate::time::{MILLISECOND, NEVER, Nanos};

/// What a save takes besides reading and writing the patch.
const SYNC_TIME: Nanos = 20 * MILLISECOND;

/// A process reads one generation at a time, so that uploads get their turns at the drive.
pub(super) struct Saving {
    /// When the read that is under way ends.
    pub(super) step_at: Nanos,
    /// Present if there is a drive to time.
    early: Option<EarlyHashes>,
    /// What the save has yet to read, from the back, if it has begun.
    unread: Option<Vec<u32>>,
}

impl Saving {
    /// `is_watched` says whether the system tells others' writes from the player's own.
    pub(super) fn new(scale: &Scale, has_a_drive: bool, is_watched: bool) -> Self {
        let lens = (0..scale.real.generations()).map(|it| scale.real.file_len(it) as u64);
        let mut early = has_a_drive.then(|| EarlyHashes::new(lens));
        early.iter_mut().filter(|_| !is_watched).for_each(EarlyHashes::only_time_the_disk);
        Self { step_at: NEVER, early, unread: None }
    }

    pub(super) fn note(&mut self, event: &Event, now: Nanos) {
        match (&mut self.early, event) {
            (Some(early), &Event::Whole { generation }) => {
                early.finish(generation as usize, Duration::from_nanos(now));
            }
            (Some(early), &Event::Damaged { generation }) => early.unfinish(generation as usize),
            _ => {}
        }
    }

    /// Rot is another program's write, which the watch sees.
    pub(super) fn disturb(&mut self) {
        self.early.iter_mut().for_each(EarlyHashes::forget);
    }

    pub(super) fn call_off(&mut self) {
        if self.unread.take().is_some() {
            self.step_at = NEVER;
        }
    }
}

impl Host {
    /// What the runtime does once a second while so many real bytes are `missing`. Returns what it tells the node.
    pub(super) fn expect_the_end(
        &self,
        saving: &mut Saving,
        workers: &Workers,
        missing: u64,
    ) -> Option<Input> {
        let (early, now) = (saving.early.as_mut()?, Duration::from_nanos(self.now));
        early.note_progress(now, missing);
        let time = early.time_after_the_end(now);
        if saving.step_at == NEVER && self.launch.scale.real.size() >= EarlyHashes::SIZE_MIN {
            self.read_early(saving, workers);
        }
        Some(Input::Afterwards(Afterwards { time, bytes: 0 }))
    }

    /// With no drive, it hashes the download's `bytes`.
    pub(super) fn begin_save(&self, saving: &mut Saving, workers: &Workers, bytes: u64) {
        let layout = &self.launch.scale.small;
        let Some((drive, early)) = self.drive.as_ref().zip(saving.early.as_mut()) else {
            saving.step_at = self.now + SYNC_TIME + workers.time_for(bytes);
            return saving.unread = Some(Vec::new());
        };
        let now = Duration::from_nanos(self.now);
        let hashed = early.take_standing(now);
        early.end_read(now, true);
        let all = (0..layout.generations()).rev();
        saving.unread =
            Some(all.filter(|&it| hashed.binary_search(&(it as usize)).is_err()).collect());
        saving.step_at = drive.synced_at(self.now) + SYNC_TIME;
    }

    /// Returns what to ask for, once the save has read all.
    pub(super) fn step_save(&self, saving: &mut Saving, workers: &Workers) -> Option<Act> {
        saving.step_at = NEVER;
        let Some(unread) = &mut saving.unread else {
            saving.early.as_mut()?.end_read(Duration::from_nanos(self.now), true);
            self.read_early(saving, workers);
            return None;
        };
        let Some((drive, generation)) = self.drive.as_ref().zip(unread.pop()) else {
            saving.unread = None;
            return Some(Act::Save);
        };
        saving.step_at = self.hashed_at(drive, workers, generation);
        None
    }

    fn read_early(&self, saving: &mut Saving, workers: &Workers) {
        let part =
            saving.early.as_mut().and_then(|it| it.begin_read(Duration::from_nanos(self.now)));
        if let Some((drive, part)) = self.drive.as_ref().zip(part) {
            saving.step_at = self.hashed_at(drive, workers, part as u32);
        }
    }

    fn hashed_at(&self, drive: &Drive, workers: &Workers, generation: u32) -> Nanos {
        drive.read(generation);
        let len = self.launch.scale.small.file_len(generation) as u64;
        drive.charge(self.now).max(self.now + workers.time_for(len))
    }
}
