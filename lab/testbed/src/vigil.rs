//! Notices what is done to this machine from outside: its power, and its wall clock.

mod journal;
mod time;

use std::io;

use patchswarm_scenario::timeline::{ClockStep, Entry, Machine, Outage};

use crate::sys;
use journal::Line;
pub(crate) use journal::{Journal, Past};
pub(crate) use time::CommonTime;

/// How often it looks, and so how closely an outage or a step is dated.
const LOOK_US: u64 = 50_000;

/// Less than this is drift, or the imprecision of whoever set the clock back.
const STEP_MIN_US: i64 = 50_000;

pub(crate) struct Vigil {
    journal: Journal,
    time: CommonTime,
    seen: Machine,
    wall_lead_us: i64,
    looked_us: u64,
}

impl Vigil {
    pub(crate) fn new(journal: Journal, time: CommonTime, past: &Past) -> Self {
        let looked_us = past.lost_us.unwrap_or(time.release_us());
        Self {
            journal,
            time,
            seen: past.machine.clone(),
            wall_lead_us: past.wall_lead_us,
            looked_us,
        }
    }

    /// Makes entries of the timeline outlive the harness, from any thread.
    pub(crate) fn scribe(&self) -> impl Fn(Entry) -> io::Result<()> + Send + use<> {
        let journal = self.journal.clone();
        move |entry| journal.add(&Line::Entry(entry))
    }

    /// Leaves a sign of life. If the wall clock has jumped, returns the earliest that it can have.
    pub(crate) fn look(&mut self, now_us: u64) -> io::Result<Option<u64>> {
        if now_us < self.looked_us + LOOK_US {
            return Ok(None);
        }
        let before_us = std::mem::replace(&mut self.looked_us, now_us);
        let time_error_us = self.seen.time_error_us.max(self.time.error_us());
        self.seen.time_error_us = time_error_us;
        self.journal.add(&Line::Alive { at_us: now_us, time_error_us })?;

        // The least of two, since being descheduled between the clocks only adds to a reading.
        let error_us = sys::wall_lead_us().min(sys::wall_lead_us()) - self.wall_lead_us;
        if (error_us - self.clock_error_us()).abs() < STEP_MIN_US {
            return Ok(None);
        }
        let error_us = if error_us.abs() < STEP_MIN_US { 0 } else { error_us };
        let at_us = before_us - self.time.release_us();
        let step = ClockStep { at_us, by_us: error_us - self.clock_error_us() };
        self.seen.clock_steps.push(step);
        self.journal.add(&Line::ClockStep(step))?;
        Ok(Some(before_us))
    }

    /// How far the wall clock has been stepped since the start.
    pub(crate) fn clock_error_us(&self) -> i64 {
        self.seen.clock_steps.iter().map(|step| step.by_us).sum()
    }

    pub(crate) fn note_outage(&mut self, outage: Outage) -> io::Result<()> {
        self.seen.outages.push(outage);
        self.journal.add(&Line::Outage(outage))
    }

    /// What it has seen; the other figures are left at zero.
    pub(crate) fn seen(&self) -> Machine {
        self.seen.clone()
    }
}
