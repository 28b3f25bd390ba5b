//! Repeats the last reports while an update has no peer, so that a launcher can tell a wait from a hang.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, Status};

use crate::install::Pace;
use crate::{Error, Report};

/// As a peer does. A phase that moves reports more often, so no stale figure comes between its own.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Beats from the first phase until the game is ready, or this is dropped.
pub(crate) struct Heartbeat(Option<(Sender<()>, JoinHandle<()>)>);

/// What the owner has last been told, and when.
struct Told {
    status: Option<Status>,
    phase: Option<Report>,
    at: Instant,
}

impl Heartbeat {
    /// The update must report through the pace that this returns.
    pub(crate) fn start(pace: &Pace) -> Result<(Self, Pace), Error> {
        let told = Arc::new(Mutex::new(Told { status: None, phase: None, at: Instant::now() }));
        let (mut watched, tell, noted) = (pace.clone(), pace.tell.clone(), told.clone());
        watched.tell = Arc::new(move |report| {
            noted.lock().unwrap_or_else(PoisonError::into_inner).note(&report);
            tell(report);
        });
        let ((alive, ended), pace) = (mpsc::channel(), pace.clone());
        let beat = move || {
            while ended.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
                let Ok(_reporting) = pace.reporter.try_lock() else { continue };
                let mut told = told.lock().unwrap_or_else(PoisonError::into_inner);
                told.take_due().into_iter().for_each(|report| (pace.tell)(report));
            }
        };
        let thread = thread::Builder::new().name("heartbeat".into()).spawn(beat);
        Ok((Self(Some((alive, thread.map_err(runtime::Error::System)?))), watched))
    }
}

impl Drop for Heartbeat {
    fn drop(&mut self) {
        if let Some((alive, thread)) = self.0.take() {
            drop(alive);
            thread.join().ok();
        }
    }
}

impl Told {
    fn note(&mut self, report: &Report) {
        match report {
            Report::Phase { .. } => (self.phase, self.at) = (Some(report.clone()), Instant::now()),
            Report::Saved { .. } | Report::Fetched { .. } => self.phase = None,
            Report::Peer(report) => {
                if let runtime::Report::Progress(mut last) = **report {
                    (last.detail.links, last.detail.key_age_ms) = (0, None);
                    self.status =
                        Some(Status { bytes_per_s: 0, left_s: None, stalled: None, ..last });
                    self.at = Instant::now();
                }
            }
            _ => {}
        }
    }

    /// The phase comes last, so that a bar which follows both kinds of report ends on it.
    fn take_due(&mut self) -> Vec<Report> {
        if self.phase.is_none() || self.at.elapsed() < SILENCE_MAX {
            return Vec::new();
        }
        self.at = Instant::now();
        let progress = self.status.map(|it| Report::Peer(Box::new(runtime::Report::Progress(it))));
        progress.into_iter().chain(self.phase.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Phase;

    #[test]
    fn the_last_figures_are_told_again_with_no_rate_and_then_the_phase() {
        let (sender, reports) = mpsc::channel();
        let owners = Pace::new(Default::default(), Arc::new(move |it| _ = sender.send(it)));
        let (_heartbeat, pace) = Heartbeat::start(&owners).unwrap();
        let phase = Report::Phase { phase: Phase::Committing, done_bytes: 0, total_bytes: 0 };
        let progress = |bytes_per_s| {
            let status = Status { total_bytes: 9, done_bytes: 9, bytes_per_s, ..Status::default() };
            Report::Peer(Box::new(runtime::Report::Progress(status)))
        };
        let peer = pace.reporter.lock();
        [phase.clone(), progress(5)].into_iter().for_each(|report| (pace.tell)(report));
        drop(peer);
        let told = std::iter::from_fn(|| reports.recv_timeout(Duration::from_secs(120)).ok());
        assert_eq!(Vec::from_iter(told.skip(2).take(2)), [progress(0), phase]);
    }
}
