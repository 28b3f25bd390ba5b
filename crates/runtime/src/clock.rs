//! The peer's clocks, and the aid with which tests make them wrong.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, SystemTime};

use patchswarm_protocol::{Now, Time};

use crate::error::FileContext;
use crate::{Error, platform};

/// The clocks at one instant.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    /// What the peer believes.
    pub(crate) now: Now,
    /// The machine's own monotonic clock, never shifted, for the record.
    pub(crate) true_us: u64,
}

pub(crate) struct Clock {
    shift_file: Option<File>,
    /// Microseconds to add to the wall clock and to the monotonic clock.
    shift: [i64; 2],
    /// The shifted monotonic clock at the first reading.
    start_us: Option<i64>,
    latest: Time,
}

impl Clock {
    pub(crate) fn new(shift_path: Option<&Path>) -> Result<Self, Error> {
        let shift_file = shift_path.map(|path| File::open(path).to("read", path)).transpose()?;
        Ok(Self { shift_file, shift: [0; 2], start_us: None, latest: Time::ZERO })
    }

    pub(crate) fn read(&mut self) -> Reading {
        let monotonic = platform::monotonic();
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        // After the clocks. A freeze between the two then gives too early a time, which is
        // clamped; the other order would let the peer glimpse the time that has really passed.
        self.read_shift();
        let shifted = |clock: Duration, by: i64| (clock.as_micros() as i64).saturating_add(by);
        let wall_us = shifted(wall, self.shift[0]).max(0);
        let monotonic_us = shifted(monotonic, self.shift[1]);
        let running_us = monotonic_us.saturating_sub(*self.start_us.get_or_insert(monotonic_us));
        let running = Duration::from_micros(running_us.max(0) as u64);
        self.latest = self.latest.max(Time::from_start(running));
        let true_us = monotonic.as_micros() as u64;
        Reading {
            now: Now { monotonic: self.latest, wall_ms: wall_us as u64 / 1000, record_us: true_us },
            true_us,
        }
    }

    /// Whether a time service keeps the wall clock that this process reads, which may not be the
    /// kernel's. For a shifted clock the file says so, by a 1 after the shifts.
    pub(crate) fn is_synchronised(&self) -> bool {
        if let Some(file) = &self.shift_file {
            let mut flag = [0];
            return platform::read_at(file, &mut flag, 16).is_ok() && flag == [1];
        }
        let wall = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        let (before, kernels, after) = (wall(), platform::synchronised_time(), wall());
        kernels.is_some_and(|time| (before..=after).contains(&time.as_millis()))
    }

    /// A file that is being rewritten leaves the last shift in force.
    fn read_shift(&mut self) {
        let mut fields = [[0; 8]; 2];
        if let Some(file) = &self.shift_file
            && let Ok(16) = platform::read_at(file, fields.as_flattened_mut(), 0)
        {
            self.shift = fields.map(i64::from_le_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_US: i64 = 3_600_000_000;

    fn set(path: &Path, wall_us: i64, monotonic_us: i64) {
        std::fs::write(path, [wall_us, monotonic_us].map(i64::to_le_bytes).as_flattened()).unwrap();
    }

    #[test]
    fn shifts_move_the_peers_clocks_but_not_the_records() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut clock = Clock::new(Some(file.path())).unwrap();
        let before = clock.read();
        set(file.path(), -2 * HOUR_US, HOUR_US);
        let after = clock.read();
        assert!(after.now.wall_ms < before.now.wall_ms - 3_600_000);
        assert!(after.now.monotonic - before.now.monotonic >= Duration::from_secs(3600));
        assert!(after.true_us - before.true_us < HOUR_US as u64);
    }

    #[test]
    fn a_shifted_clock_is_synchronised_only_if_its_file_says_so() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let clock = Clock::new(Some(file.path())).unwrap();
        set(file.path(), 0, 0);
        assert!(!clock.is_synchronised());
        std::fs::write(file.path(), [&[0; 16][..], &[1]].concat()).unwrap();
        assert!(clock.is_synchronised());
    }

    #[test]
    fn the_monotonic_clock_never_goes_back() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut clock = Clock::new(Some(file.path())).unwrap();
        clock.read();
        set(file.path(), 0, HOUR_US);
        let ahead = clock.read().now.monotonic;
        set(file.path(), 0, -HOUR_US);
        assert_eq!(clock.read().now.monotonic, ahead);
    }
}
