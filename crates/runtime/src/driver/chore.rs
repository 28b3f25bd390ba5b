//! Work that waits for the disk, done off the loop.

use std::future::pending;
use std::sync::mpsc;
use std::time::Duration;

use tokio::task::JoinHandle;

use super::joined;
use crate::Error;

/// How long the loop waits for work that a sound disk does at once. Unit tests count on such
/// work being done, however busy the machine is.
const PATIENCE: Duration = Duration::from_millis(if cfg!(test) { 60_000 } else { 100 });

/// At most one piece of work at a time, so that a slow disk cannot pile up threads.
/// A task ends with `None` only if its result was taken in time, and is then not kept here.
pub(super) struct Chore<T = ()>(Option<JoinHandle<Option<Result<T, Error>>>>);

impl<T> Default for Chore<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Send + 'static> Chore<T> {
    pub(super) fn is_idle(&self) -> bool {
        self.0.is_none()
    }

    pub(super) fn start(&mut self, work: impl FnOnce() -> Result<T, Error> + Send + 'static) {
        self.0 = Some(tokio::task::spawn_blocking(|| Some(work())));
    }

    /// For work that should be done before the turn ends. If the disk stalls, the loop goes on
    /// without it, and the result comes from [`finished`](Self::finished).
    pub(super) fn attempt(&mut self, work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let (done, result) = mpsc::sync_channel(0);
        let task =
            tokio::task::spawn_blocking(move || done.send(work()).err().map(|late| Ok(late.0)));
        result.recv_timeout(PATIENCE).inspect_err(|_| self.0 = Some(task)).ok()
    }

    /// Never returns while idle. Safe to cancel.
    pub(super) async fn finished(&mut self) -> Result<T, Error> {
        let Some(task) = &mut self.0 else { return pending().await };
        let result = joined(task.await);
        self.0 = None;
        result.expect("nobody else has taken the result")
    }
}

impl Chore {
    pub(super) async fn settle(&mut self) -> Result<(), Error> {
        if self.is_idle() { Ok(()) } else { self.finished().await }
    }
}
