//! Futures that the packet loop polls by hand, between reading and sending.

use std::{
    cell::Cell,
    future::poll_fn,
    panic::{self, AssertUnwindSafe},
    pin::{Pin, pin},
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
    time::Instant,
};

use tokio::sync::oneshot;

use crate::sleeper::Sleeper;

type Work = Pin<Box<dyn Future<Output = ()>>>;

/// The timer of a future that [runs in the packet loop](crate::Network::run_in_loop). It needs no other thread.
pub struct Alarm(Rc<Setting>);

#[derive(Default)]
struct Setting {
    time: Cell<Option<Instant>>,
    is_impatient: Cell<bool>,
}

/// An owner on its way to the loop's thread, which its future never leaves.
pub(super) struct Newcomer(Box<dyn FnOnce(Alarm) -> Work + Send>);

pub(super) struct Owner {
    work: Work,
    alarm: Rc<Setting>,
    flags: Arc<Flags>,
    waker: Waker,
}

struct Flags {
    is_woken: AtomicBool,
    /// It waits for its alarm, and not in the middle of a turn.
    is_resting: AtomicBool,
    sleeper: Arc<Sleeper>,
}

impl Alarm {
    /// Has whatever wakes the owner end the loop's nap, even while it awaits [`Self::at`].
    pub fn set_impatient(&mut self, is_impatient: bool) {
        self.0.is_impatient.set(is_impatient);
    }

    /// Ends at the loop's first wake-up after `time`, so the loop always gets to read and send first.
    ///
    /// While an owner awaits this, whatever else wakes it waits for the end of the loop's period. Any
    /// other wait, as for the disk, ends at once.
    pub async fn at(&mut self, time: Instant) {
        struct Set<'a>(&'a Cell<Option<Instant>>);
        impl Drop for Set<'_> {
            fn drop(&mut self) {
                self.0.set(None);
            }
        }
        let set = Set(&self.0.time);
        set.0.set(Some(time));
        poll_fn(|_| if set.0.get().is_none() { Poll::Ready(()) } else { Poll::Pending }).await;
    }
}

impl Newcomer {
    /// With the future of its result. Its panic comes out there, and spares the loop and the other owners.
    pub(super) fn new<F: Future<Output: Send + 'static> + 'static>(
        start: impl FnOnce(Alarm) -> F + Send + 'static,
    ) -> (Self, impl Future<Output = F::Output>) {
        let (tell, told) = oneshot::channel();
        let work = async |alarm| {
            let result = {
                let mut work = pin!(async { start(alarm).await });
                poll_fn(|cx| {
                    match panic::catch_unwind(AssertUnwindSafe(|| work.as_mut().poll(cx))) {
                        Ok(polled) => polled.map(Ok),
                        Err(panic) => Poll::Ready(Err(panic)),
                    }
                })
                .await
            };
            tell.send(result).ok();
        };
        let ended = async {
            let result = told.await.expect("the packet loop has panicked");
            result.unwrap_or_else(|panic| panic::resume_unwind(panic))
        };
        (Self(Box::new(|alarm| Box::pin(work(alarm)))), ended)
    }
}

impl Owner {
    pub(super) fn new(Newcomer(start): Newcomer, sleeper: Arc<Sleeper>) -> Self {
        let flags = Arc::new(Flags { is_woken: true.into(), is_resting: false.into(), sleeper });
        let alarm = Rc::<Setting>::default();
        Self { work: start(Alarm(alarm.clone())), alarm, waker: flags.clone().into(), flags }
    }

    /// Polls it if anything has woken it. `Ready` once it has ended.
    pub(super) fn take_turn(&mut self, now: Instant) -> Poll<()> {
        let is_due = self.alarm().is_some_and(|at| at <= now);
        if is_due {
            self.alarm.time.set(None);
        }
        if !(self.flags.is_woken.swap(false, SeqCst) || is_due) {
            return Poll::Pending;
        }
        let polled = self.work.as_mut().poll(&mut Context::from_waker(&self.waker));
        self.flags.is_resting.store(self.is_resting(), SeqCst);
        polled
    }

    pub(super) fn alarm(&self) -> Option<Instant> {
        self.alarm.time.get()
    }

    fn is_resting(&self) -> bool {
        self.alarm().is_some() && !self.alarm.is_impatient.get()
    }

    pub(super) fn is_woken(&self) -> bool {
        self.flags.is_woken.load(SeqCst)
    }

    /// Whether it can go on with a turn that it has begun. Its messages wait for the end of that.
    pub(super) fn is_in_a_hurry(&self) -> bool {
        !self.is_resting() && self.is_woken()
    }
}

impl Wake for Flags {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.is_woken.store(true, SeqCst);
        match self.is_resting.load(SeqCst) {
            true => self.sleeper.end_wait(),
            false => self.sleeper.end_nap_or_wait(),
        }
    }
}
