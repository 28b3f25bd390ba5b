//! The time that a save takes: it syncs the patch, and hashes all of it again.

use patchswarm_scenario::timeline::Act;

use super::Host;
use super::process::Process;
use crate::time::{MILLISECOND, NEVER, Nanos};

/// What a save takes besides reading and writing the patch.
const SYNC_TIME: Nanos = 20 * MILLISECOND;

impl Host {
    pub(super) fn begin_save(&self, process: &mut Process) {
        let layout = &self.launch.scale.small;
        (process.save_at, process.unread) = match &self.drive {
            Some(drive) => (drive.synced_at(self.now) + SYNC_TIME, 0..layout.generations()),
            None => (self.now + SYNC_TIME + process.workers.time_for(layout.size()), 0..0),
        };
    }

    /// Reads one generation at a time, so that uploads get their turns at the drive.
    pub(super) fn step_save(&mut self, process: &mut Process) {
        let Some((drive, generation)) = self.drive.as_ref().zip(process.unread.next()) else {
            process.save_at = NEVER;
            return self.ask(process, Act::Save);
        };
        drive.read(generation);
        let len = self.launch.scale.small.file_len(generation);
        process.save_at =
            drive.charge(self.now).max(self.now + process.workers.time_for(len as u64));
    }
}
