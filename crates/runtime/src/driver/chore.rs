//! Work that waits for the disk, done off the loop.

use std::future::pending;

use tokio::task::JoinHandle;

use super::joined;
use crate::Error;

/// At most one piece of work at a time, so that a slow disk cannot pile up threads.
pub(super) struct Chore<T = ()>(Option<JoinHandle<Result<T, Error>>>);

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
        self.0 = Some(tokio::task::spawn_blocking(work));
    }

    /// Never returns while idle. Safe to cancel.
    pub(super) async fn finished(&mut self) -> Result<T, Error> {
        let Some(task) = &mut self.0 else { return pending().await };
        let result = joined(task.await);
        self.0 = None;
        result
    }
}

impl Chore {
    pub(super) async fn settle(&mut self) -> Result<(), Error> {
        if self.is_idle() { Ok(()) } else { self.finished().await }
    }
}
