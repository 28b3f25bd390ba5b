//! How a launcher waits for the events of a job or a game.

use std::sync::{Arc, Mutex, MutexGuard, TryLockError};
use std::thread;
use std::time::{Duration, Instant};

use crate::bugs::Fuse;
use crate::failure::Failure;

/// A thread that has panicked may never send anything again, so a wait looks this often for that.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Called on the library's threads when there is an event to read, for a launcher that cannot wait.
pub(crate) type Wake = Arc<dyn Fn() + Send + Sync>;

/// Where events come from.
pub(crate) trait Source {
    type Event;

    fn receive(&self, timeout: Duration) -> Option<Self::Event>;

    fn is_last(event: &Self::Event) -> bool;

    /// The last event, if a bug has stopped the source.
    fn after_a_bug(failure: Failure) -> Self::Event;
}

pub(crate) struct Inbox<S: Source> {
    fuse: Arc<Fuse>,
    reader: Mutex<Reader<S>>,
}

struct Reader<S: Source> {
    source: S,
    /// Kept because the launcher has pointers into it.
    latest: Option<S::Event>,
}

impl<S: Source> Inbox<S> {
    pub(crate) fn new(source: S, fuse: Arc<Fuse>) -> Self {
        Self { fuse, reader: Mutex::new(Reader { source, latest: None }) }
    }

    /// Shows `lend` the next event, or the last one again.
    pub(crate) fn next<T>(
        &self,
        timeout: Duration,
        lend: impl FnOnce(&S::Event) -> T,
    ) -> Option<T> {
        let deadline = Instant::now() + timeout;
        let mut reader = self.reader_by(deadline)?;
        if !reader.latest.as_ref().is_some_and(S::is_last) {
            reader.latest = Some(self.receive(&reader.source, deadline)?);
        }
        reader.latest.as_ref().map(lend)
    }

    /// Waits for the last event.
    pub(crate) fn drain(&self) {
        while self.next(LOOK_EVERY, S::is_last) != Some(true) {}
    }

    pub(crate) fn has_met_a_bug(&self) -> bool {
        self.fuse.panic().is_some()
    }

    /// Another thread may hold the reader for the whole of a longer wait.
    fn reader_by(&self, deadline: Instant) -> Option<MutexGuard<'_, Reader<S>>> {
        loop {
            match self.reader.try_lock() {
                Ok(reader) => return Some(reader),
                Err(TryLockError::Poisoned(poisoned)) => return Some(poisoned.into_inner()),
                Err(TryLockError::WouldBlock) if Instant::now() >= deadline => return None,
                Err(TryLockError::WouldBlock) => thread::sleep(Duration::from_millis(1)),
            }
        }
    }

    fn receive(&self, source: &S, deadline: Instant) -> Option<S::Event> {
        loop {
            let left = deadline.saturating_duration_since(Instant::now());
            // After a panic the source's locks may be poisoned, or held for good.
            let event = self.fuse.panic().is_none().then(|| source.receive(left.min(LOOK_EVERY)));
            match (event.flatten(), self.fuse.panic()) {
                (_, Some(panic)) => return Some(S::after_a_bug(Failure::bug(panic))),
                (None, _) if left > LOOK_EVERY => {}
                (event, _) => return event,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::event::Told;

    #[test]
    fn a_poll_does_not_wait_for_another_threads_wait() {
        let inbox = Inbox::new(mpsc::channel::<Told>().1, Fuse::new(|| {}));
        let _waiting = inbox.reader.lock().unwrap();
        assert!(inbox.next(Duration::ZERO, |_| ()).is_none());
    }
}
