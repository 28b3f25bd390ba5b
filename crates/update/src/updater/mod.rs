//! The handle to one run of an update.

mod finishing;
mod lingering;
mod one_release;
mod options;
mod releases;
mod serving;
mod target;

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use patchswarm_runtime::{self as runtime, Controls};
use tokio::sync::mpsc;

pub use self::finishing::finish_after;
pub(crate) use self::one_release::{check_meant, tell_of_the_release};
pub use self::options::Options;
pub use self::target::Target;
use crate::install::Pace;
use crate::locking::InstallLock;
use crate::session::Session;
use crate::waits::Stopwatch;
use crate::{Error, Report};

/// An update never waits for its owner, so beyond this many reports are lost. Progress is left out
/// much sooner. The save is always told, and so is each file that is set aside: there are only so many.
const REPORTS_MAX: usize = 16_384;
const BACKLOG_MAX: usize = 64;
const UNLIMITED: usize = tokio::sync::Semaphore::MAX_PERMITS;

/// An update, running on threads of its own. Dropping it stops the update and waits for that.
///
/// A launcher that stays open is better served by a [`Game`](crate::Game).
#[derive(Debug)]
pub struct Updater {
    controls: Controls,
    reports: mpsc::Receiver<Report>,
    thread: Option<JoinHandle<Result<(), Error>>>,
    /// Absent if the caller has loaded the manifest.
    target: Option<Target>,
}

impl Updater {
    /// Loads the `target`'s manifest, and updates the game to it. Returns at once.
    ///
    /// `adjust` is given the options once the manifest is there. If it or the loading fails, a half updated game is
    /// finished all the same. After a [cancel](Controls::cancel), [`wait`](Self::wait) says what has been deleted.
    pub fn open(
        target: Target,
        controls: Controls,
        adjust: impl FnOnce(&mut Options) -> Result<(), Error> + Send + 'static,
    ) -> Result<Self, Error> {
        let own = target.clone();
        let mut updater = Self::spawn(controls, move |pace| update(&own, pace, adjust))?;
        updater.target = Some(target);
        Ok(updater)
    }

    /// For a manifest that the caller has loaded. Returns at once. Bad options, like every later failure, come out
    /// of [`wait`](Self::wait).
    pub fn start(options: Options) -> Result<Self, Error> {
        let controls = Controls::new(options.peer.limits, options.peer.manners, options.peer.goal);
        obey(&options, &controls)?;
        Self::spawn(controls, |pace| run(options, pace))
    }

    fn spawn(
        controls: Controls,
        work: impl FnOnce(&Pace) -> Result<(), Error> + Send + 'static,
    ) -> Result<Self, Error> {
        let (tell, reports) = report_queue();
        let pace = Pace::new(controls.clone(), Arc::new(tell));
        let thread = thread::Builder::new().name("update".into()).spawn(move || work(&pace));
        let thread = Some(thread.map_err(runtime::Error::System)?);
        Ok(Self { controls, reports, thread, target: None })
    }

    /// Pauses, limits and stops the update. Cancelling also deletes what it has fetched and staged,
    /// unless the game is half updated and needs that.
    pub fn controls(&self) -> &Controls {
        &self.controls
    }

    /// Blocks until the next report. `None` means that the update has ended.
    ///
    /// # Panics
    ///
    /// Within an asynchronous runtime; use [`report`](Self::report) there.
    pub fn next_report(&mut self) -> Option<Report> {
        self.reports.blocking_recv()
    }

    /// [`next_report`](Self::next_report), for any asynchronous runtime.
    pub async fn report(&mut self) -> Option<Report> {
        self.reports.recv().await
    }

    /// Blocks until the update ends. It succeeds only if the install, or what was only to be fetched, is
    /// verified and synced.
    pub fn wait(mut self) -> Result<(), Error> {
        let joined = self.thread.take().map(JoinHandle::join).expect("nothing else has taken it");
        let ended = joined.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        match &self.target {
            Some(target) => ended.map_err(|error| target.after_a_cancel(error, &self.controls)),
            None => ended,
        }
    }
}

impl Drop for Updater {
    fn drop(&mut self) {
        self.controls.stop();
        self.thread.take().map(JoinHandle::join);
    }
}

fn report_queue() -> (impl Fn(Report), mpsc::Receiver<Report>) {
    let (sender, reports) = mpsc::channel(UNLIMITED);
    let tell = move |report: Report| {
        if UNLIMITED - sender.capacity() < backlog_max(&report) {
            sender.try_send(report).ok();
        }
    };
    (tell, reports)
}

/// The most reports that may be waiting for this one to join them.
pub(crate) fn backlog_max(report: &Report) -> usize {
    match report {
        Report::Saved { .. }
        | Report::Release { .. }
        | Report::Changing
        | Report::Playable { .. }
        | Report::Sealed { .. }
        | Report::Fetched { .. }
        | Report::NeedsTicket { .. }
        | Report::Left { .. }
        | Report::SetAside { .. } => UNLIMITED,
        Report::Phase { done_bytes: 1.., .. } => BACKLOG_MAX,
        Report::Peer(report) if matches!(**report, runtime::Report::Progress(_)) => BACKLOG_MAX,
        _ => REPORTS_MAX,
    }
}

/// All of an update, on the caller's thread.
pub(crate) fn update(
    target: &Target,
    pace: &Pace,
    adjust: impl FnOnce(&mut Options) -> Result<(), Error>,
) -> Result<(), Error> {
    match target.load(pace, adjust) {
        Ok(options) => obey(&options, &pace.controls).and_then(|()| run(options, pace)),
        Err(error) if target.fetch_only || pace.controls.is_stopped() => Err(error),
        Err(error) => Err(finishing::finish_despite(
            error,
            &InstallLock::new(&target.install),
            target.disk_max,
            pace,
        )),
    }
}

/// Passes on the options that act through the `controls`.
fn obey(options: &Options, controls: &Controls) -> Result<(), Error> {
    if options.peer.stop_on_signals {
        controls.stop_on_signals().map_err(runtime::Error::System)?;
    }
    if options.unconfirmed {
        controls.go_on_unconfirmed();
    }
    Ok(())
}

fn run(mut options: Options, pace: &Pace) -> Result<(), Error> {
    options.peer.check()?;
    let seed = options.seed()?.unwrap_or_else(rand::random);
    let stopwatch = Arc::new(Stopwatch::new(options.began_at));
    let (watching, tell) = (stopwatch.clone(), pace.tell.clone());
    let tell = move |report| {
        watching.observe(&report);
        tell(report);
    };
    let pace = &Pace::new(pace.controls.clone(), Arc::new(tell));
    let mut session = Session::new(&options.install, Some(seed), options.linger, pace);
    session.stopwatch = Some(stopwatch.clone());
    let ended = releases::choose_first(&mut options, pace, &session).and_then(|()| {
        let served = releases::converge(&mut options, pace, &session)?;
        lingering::follow(served, options, pace, &session)
    });
    drop(session);
    stopwatch.finish();
    ended
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_reader_is_told_of_every_file_that_was_set_aside() {
        let (tell, reports) = report_queue();
        for _ in 0..2 * REPORTS_MAX {
            tell(Report::SetAside { path: "mod".into(), to: "aside/mod".into() });
        }
        assert_eq!(reports.len(), 2 * REPORTS_MAX);
    }
}
