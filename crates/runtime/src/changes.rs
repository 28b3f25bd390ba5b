//! How a thread sleeps until something that it minds has changed. One that looked every few milliseconds
//! would cost more than all else that an idle peer does.

use std::future::pending;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use tokio::sync::watch;

/// Tells any number of threads to look again. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Bell(watch::Sender<()>);

/// What one thread waits for. No change is missed that comes after this was made, so make it before the first look.
pub struct Changes(Vec<Box<dyn Subscription>>);

trait Subscription: Send + Sync {
    fn next(&mut self) -> Pin<Box<dyn Future<Output = ()> + '_>>;
}

struct Unparker(Thread);

impl Bell {
    /// Call it after the change.
    pub fn ring(&self) {
        self.0.send_replace(());
    }

    /// Its rings from now on.
    pub fn changes(&self) -> Changes {
        Changes::of(self.0.subscribe())
    }
}

impl Changes {
    pub(crate) fn of<T: Send + Sync + 'static>(receiver: watch::Receiver<T>) -> Self {
        Self(vec![Box::new(receiver)])
    }

    /// Both kinds.
    pub fn and(mut self, others: Self) -> Self {
        self.0.extend(others.0);
        self
    }

    /// Blocks until there has been a change since the last call, for this `time` at most. Says whether there has.
    pub fn wait(&mut self, time: Duration) -> bool {
        let (since, waker) = (Instant::now(), Waker::from(Arc::new(Unparker(thread::current()))));
        let mut all = Vec::from_iter(self.0.iter_mut().map(|it| it.next()));
        loop {
            let polled =
                all.iter_mut().map(|it| it.as_mut().poll(&mut Context::from_waker(&waker)));
            let has_changed = polled.filter(|it| it.is_ready()).count() > 0;
            match time.checked_sub(since.elapsed()) {
                Some(left) if !has_changed => thread::park_timeout(left),
                _ => return has_changed,
            }
        }
    }

    /// Blocks until the wait `is_over`, which is asked after each change, for this `time` at most. Says whether it is.
    pub fn wait_until(&mut self, time: Duration, mut is_over: impl FnMut() -> bool) -> bool {
        let since = Instant::now();
        while !is_over() {
            let Some(left) = time.checked_sub(since.elapsed()) else { return false };
            self.wait(left);
        }
        true
    }
}

impl<T: Send + Sync> Subscription for watch::Receiver<T> {
    fn next(&mut self) -> Pin<Box<dyn Future<Output = ()> + '_>> {
        Box::pin(async {
            if self.changed().await.is_err() {
                pending().await
            }
        })
    }
}

impl Wake for Unparker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ring_before_the_wait_ends_it_once() {
        let (one, other) = (Bell::default(), Bell::default());
        let mut changes = one.changes().and(other.changes());
        assert!(!changes.wait(Duration::ZERO));
        [&one, &other, &one].into_iter().for_each(Bell::ring);
        assert!(changes.wait(Duration::MAX));
        assert!(!changes.wait(Duration::from_millis(1)));
    }

    #[test]
    fn a_bell_that_is_gone_is_no_change() {
        let mut changes = Bell::default().changes();
        assert!(!changes.wait(Duration::from_millis(1)));
    }

    #[test]
    fn a_sleeper_looks_only_after_a_ring() {
        let (bell, (has_looked, looks)) = (Bell::default(), std::sync::mpsc::channel());
        let (mut changes, mut count) = (bell.changes(), 0);
        let sleeper = thread::spawn(move || {
            changes.wait_until(Duration::MAX, || {
                count += 1;
                has_looked.send(()).is_ok() && count == 2
            })
        });
        looks.recv().unwrap();
        assert!(looks.recv_timeout(Duration::from_millis(100)).is_err());
        bell.ring();
        assert!(sleeper.join().unwrap());
    }
}
