//! The packet loop: one thread that reads a port's sockets, runs its owners, and sends.
//!
//! A real line delivers packets one by one, and waking for each, with cold caches, costs more than
//! handling it. So the loop lets packets gather for a period, as a network card does with interrupts.
//! Whatever happens seldom, such as a handshake or a scan, is a task on the side thread: that of the
//! tokio runtime on which the port was bound.

mod owner;

use std::{
    io,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use tokio::runtime::Handle;

pub use self::owner::Alarm;
use self::owner::{Newcomer, Owner};
use crate::{
    lines::{Line, Lines},
    sending::Sender,
    sleeper::Sleeper,
    socket::Reader,
    transport::Transport,
};

/// The period of a server whose owners have threads of their own. It is busy, or its stamps are in a hurry.
const SERVER_PERIOD: Duration = Duration::from_millis(1);

/// The handle to a loop. Dropping it ends the loop, and waits for that.
pub(crate) struct Loop {
    /// Dropped to end the loop.
    newcomers: Option<mpsc::Sender<Newcomer>>,
    sleeper: Arc<Sleeper>,
    thread: Option<JoinHandle<()>>,
}

/// All that the loop's thread holds.
struct Port {
    lines: Arc<Lines>,
    transport: Arc<Transport>,
    reader: Reader,
    senders: [Sender; 2],
    owners: Vec<Owner>,
    newcomers: mpsc::Receiver<Newcomer>,
    is_server: bool,
    period_ends: Instant,
}

impl Loop {
    /// Must be called on the side thread's runtime.
    pub(crate) fn start(
        lines: Arc<Lines>,
        transport: Arc<Transport>,
        reader: Reader,
        is_server: bool,
    ) -> io::Result<Self> {
        let (side, sleeper) = (Handle::current(), lines.sleeper().clone());
        sleeper.wake_by(reader.waker()?);
        let (sender, newcomers) = mpsc::channel();
        let thread = thread::Builder::new().name("loop".into()).spawn(move || {
            let _side = side.enter();
            let senders = Line::ALL.map(|it| Sender::new(lines.clone(), it, transport.clone()));
            let (owners, period_ends) = (Vec::new(), Instant::now());
            Port { lines, transport, reader, senders, owners, newcomers, is_server, period_ends }
                .run();
        })?;
        sleeper.sleeps_on(thread.thread().clone());
        Ok(Self { newcomers: Some(sender), sleeper, thread: Some(thread) })
    }

    /// See [`Network::run_in_loop`](crate::Network::run_in_loop).
    pub(crate) fn own<F: Future<Output: Send + 'static> + 'static>(
        &self,
        start: impl FnOnce(Alarm) -> F + Send + 'static,
    ) -> impl Future<Output = F::Output> {
        let (newcomer, ended) = Newcomer::new(start);
        self.newcomers.iter().zip([newcomer]).for_each(|(to, it)| _ = to.send(it));
        self.sleeper.summon();
        ended
    }
}

impl Drop for Loop {
    fn drop(&mut self) {
        self.newcomers = None;
        self.sleeper.summon();
        // An owner may hold the last handle.
        let other = self.thread.take().filter(|it| it.thread().id() != thread::current().id());
        other.map(JoinHandle::join);
    }
}

impl Port {
    fn run(mut self) {
        while self.admit_newcomers() {
            self.begin_period(Instant::now());
            let has_read = self.reader.read_all(&self.transport.sockets);
            let now = Instant::now();
            self.owners.retain_mut(|owner| owner.take_turn(now).is_pending());
            let has_sent = self.senders.iter_mut().fold(false, |any, it| it.send() | any);
            if self.reader.has_more() || self.senders.iter().any(Sender::has_more) {
                self.reader.wait(Duration::ZERO);
            } else {
                self.sleep(has_read || has_sent);
            }
        }
    }

    /// Unless the last one has yet to end.
    fn begin_period(&mut self, now: Instant) {
        if self.period_ends <= now {
            let is_hurried = self.is_server && self.owners.is_empty();
            self.period_ends =
                now + if is_hurried { SERVER_PERIOD } else { self.lines.next_period(now) };
        }
    }

    /// Returns whether the loop is still wanted.
    fn admit_newcomers(&mut self) -> bool {
        let sleeper = self.lines.sleeper();
        if !sleeper.take_summons() {
            return true;
        }
        loop {
            match self.newcomers.try_recv() {
                Ok(newcomer) => self.owners.push(Owner::new(newcomer, sleeper.clone())),
                Err(error) => return error == mpsc::TryRecvError::Empty,
            }
        }
    }

    /// No packet, job or timer ends the period early, unless the loop has nothing under way. So an idle
    /// peer answers at once, and sleeps once where a busy one may sleep twice.
    fn sleep(&mut self, has_traffic: bool) {
        let Self { lines, reader, senders, owners, period_ends, .. } = self;
        let (sleeper, period_ends) = (lines.sleeper(), *period_ends);
        let has_news = || owners.iter().any(Owner::is_woken) || senders.iter().any(Sender::is_rung);
        if has_traffic || has_news() {
            sleeper.nap(period_ends, || owners.iter().any(Owner::is_in_a_hurry));
        }
        let alarms = owners.iter().filter_map(Owner::alarm);
        let due = alarms.fold(senders[0].due().min(senders[1].due()), Instant::min);
        let time_left = due.max(period_ends).saturating_duration_since(Instant::now());
        sleeper.wait(has_news, |may_block| {
            reader.wait(if may_block { time_left } else { Duration::ZERO })
        });
    }
}
