//! How the packet loop sleeps, and how other threads wake it.
//!
//! It first naps to the end of its period, which hardly anything cuts short. If nothing is due by then, it
//! waits for a packet too. Whoever has news sets a flag of their own and then calls here. The loop
//! says that it sleeps and then reads those flags, so one of the two always sees the other.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread::{self, Thread},
    time::Instant,
};

#[derive(Debug, Default)]
pub(crate) struct Sleeper {
    thread: OnceLock<Thread>,
    waker: OnceLock<mio::Waker>,
    is_waiting: AtomicBool,
    /// It naps, and would wake to send a message.
    takes_messages: AtomicBool,
    /// The loop has a new owner, or is to end.
    is_summoned: AtomicBool,
}

impl Sleeper {
    pub(crate) fn wake_by(&self, waker: mio::Waker) {
        self.waker.get_or_init(|| waker);
    }

    pub(crate) fn sleeps_on(&self, thread: Thread) {
        self.thread.get_or_init(|| thread);
    }

    /// For news that can wait until the period ends. It makes no system call while the loop is busy.
    pub(crate) fn end_wait(&self) {
        if self.is_waiting.load(SeqCst) && self.is_waiting.swap(false, SeqCst) {
            self.waker.get().map(mio::Waker::wake);
        }
    }

    pub(crate) fn end_nap_or_wait(&self) {
        self.thread.get().inspect(|it| it.unpark());
        self.end_wait();
    }

    /// It makes no system call on the loop's own thread.
    pub(crate) fn end_nap_for_message(&self) {
        if self.takes_messages.load(SeqCst) && self.takes_messages.swap(false, SeqCst) {
            self.thread.get().inspect(|it| it.unpark());
        }
    }

    pub(crate) fn summon(&self) {
        self.is_summoned.store(true, SeqCst);
        self.end_nap_or_wait();
    }

    pub(crate) fn take_summons(&self) -> bool {
        self.is_summoned.load(SeqCst) && self.is_summoned.swap(false, SeqCst)
    }

    pub(crate) fn nap(&self, until: Instant, takes_messages: bool, must_end: impl Fn() -> bool) {
        self.takes_messages.store(takes_messages, SeqCst);
        while !(must_end() || self.is_summoned.load(SeqCst))
            && let Some(time) = until.checked_duration_since(Instant::now())
        {
            thread::park_timeout(time);
        }
        self.takes_messages.store(false, SeqCst);
    }

    /// Tells `wait` whether it may block.
    pub(crate) fn wait(&self, has_news: impl Fn() -> bool, wait: impl FnOnce(bool)) {
        self.is_waiting.store(true, SeqCst);
        wait(!(has_news() || self.is_summoned.load(SeqCst)));
        self.is_waiting.store(false, SeqCst);
    }
}
