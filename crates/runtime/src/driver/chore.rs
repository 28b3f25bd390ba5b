//! Work that waits for the disk, done on another thread.
//!
//! A player's loop shares its thread with the network. Where the loop must wait for the disk it awaits,
//! so packets are still sent, received and acknowledged meanwhile.

use std::future::pending;
use std::time::Duration;

use tokio::task::JoinHandle;

use super::joined;
use crate::Error;

/// How long the loop waits for work that a sound disk does at once. Unit tests count on such
/// work being done, however busy the machine is.
const PATIENCE: Duration = Duration::from_millis(if cfg!(test) { 60_000 } else { 100 });

/// For work without which the loop cannot go on.
pub(super) async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    joined(tokio::task::spawn_blocking(work).await)
}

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

    /// For work that should be done before the turn ends. If the disk stalls, the loop goes on
    /// without it, and the result comes from [`finished`](Self::finished).
    pub(super) async fn attempt(&mut self, work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        self.start(|| Ok(work()));
        tokio::time::timeout(PATIENCE, self.finished()).await.ok()?.ok()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn other_tasks_of_the_thread_run_while_the_loop_waits_for_the_disk() {
        let (network, disk) = std::sync::mpsc::channel();
        tokio::spawn(async move { network.send("a packet") });
        assert_eq!(Chore::default().attempt(move || disk.recv()).await, Some(Ok("a packet")));
    }
}
