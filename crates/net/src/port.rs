//! The packet loop: one thread that reads a port's sockets, runs its owners, and sends.
//!
//! A real line delivers packets one by one, and waking for each, with cold caches, costs more than
//! handling it. So the loop lets packets gather for a period, as a network card does with interrupts.
//! Whatever happens seldom, such as a handshake or a scan, is a task on the side thread: that of the
//! tokio runtime on which the port was bound.

mod load;
mod owner;

use std::{
    io,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use mio::Registry;
use tokio::runtime::Handle;

pub(crate) use self::load::BUSY;
pub use self::owner::Alarm;
use self::{
    load::Load,
    owner::{Newcomer, Owner},
};
use crate::{
    lines::Lines,
    sending::Sender,
    sleeper::Sleeper,
    socket::{Reader, Sockets},
    transport::Transport,
};

/// Messages from other threads wait for the end of a nap that is shorter than this. So a busy server
/// does not wake for each.
const LONG_NAP: Duration = Duration::from_millis(2);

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
    sockets: Arc<Sockets>,
    sleeper: Arc<Sleeper>,
    reader: Reader,
    senders: Vec<Sender>,
    owners: Vec<Owner>,
    newcomers: mpsc::Receiver<Newcomer>,
    shard: usize,
    period_ends: Instant,
}

impl Loop {
    /// Must be called on the side thread's runtime. The `sockets` are opened last, for the `reader`.
    pub(crate) fn start(
        (lines, shard): (Arc<Lines>, usize),
        transport: Arc<Transport>,
        sockets: impl FnOnce(&Registry) -> io::Result<Arc<Sockets>>,
        reader: Reader,
    ) -> io::Result<Self> {
        let (side, places) = (Handle::current(), lines.places_for(shard));
        let sleeper = places[0].bell().sleeper().clone();
        sleeper.wake_by(reader.waker()?);
        let ((sender, newcomers), (hand_in, handed)) = (mpsc::channel(), mpsc::channel());
        let (registry, own_sleeper) = (reader.registry().try_clone()?, sleeper.clone());
        let thread = thread::Builder::new().name("loop".into()).spawn(move || {
            let (_side, Ok(sockets)) = (side.enter(), handed.recv()) else { return };
            let (senders, owners) = (places.into_iter().map(Sender::new).collect(), Vec::new());
            let sleeper = own_sleeper;
            Port {
                lines,
                transport,
                sockets,
                sleeper,
                reader,
                senders,
                owners,
                newcomers,
                shard,
                period_ends: Instant::now(),
            }
            .run();
        })?;
        hand_in.send(sockets(&registry)?).ok();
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
        let mut load = Load::new();
        while self.admit_newcomers() {
            self.begin_period(Instant::now());
            let has_read = self.reader.read_all(&self.sockets);
            let now = Instant::now();
            self.owners.retain_mut(|owner| owner.take_turn(now).is_pending());
            let has_sent = self.send();
            if load.is_busy(now) {
                self.lines.is_busy.notify_waiters();
            }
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
            self.period_ends = now + self.lines.next_period(self.shard, now);
        }
    }

    /// Returns whether there was anything to send.
    fn send(&mut self) -> bool {
        let (ways, read_until) = ((&*self.transport, &*self.sockets), self.reader.looked_at());
        self.senders.iter_mut().fold(false, |any, it| it.send(ways, read_until) | any)
    }

    /// Returns whether the loop is still wanted.
    fn admit_newcomers(&mut self) -> bool {
        let sleeper = &self.sleeper;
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
        if has_traffic || has_news(&self.owners, &self.senders) {
            self.nap();
            let late = Instant::now().checked_duration_since(self.period_ends);
            late.inspect(|&late| self.lines.on_nap(self.shard, late));
        }
        let Self { sleeper, reader, senders, owners, period_ends, .. } = self;
        let alarms = owners.iter().filter_map(Owner::alarm);
        let due = alarms.chain(senders.iter().map(Sender::due)).min().unwrap_or(*period_ends);
        let time_left = due.max(*period_ends).saturating_duration_since(Instant::now());
        sleeper.wait(
            || has_news(owners, senders),
            |may_block| reader.wait(if may_block { time_left } else { Duration::ZERO }),
        );
    }

    /// A node with a thread of its own answers a wake-up's packets during the nap. Its messages go at once, or a
    /// key would wait here for a second period. Nothing is read meanwhile, so they bring no further ones.
    fn nap(&mut self) {
        loop {
            let Self { sleeper, senders, owners, period_ends, .. } = &*self;
            let takes_messages = Instant::now() + LONG_NAP < *period_ends;
            let has_message = || takes_messages && senders.iter().any(Sender::has_message);
            let must_end = || has_message() || owners.iter().any(Owner::is_in_a_hurry);
            sleeper.nap(*period_ends, takes_messages, must_end);
            if !has_message() {
                return;
            }
            self.send();
        }
    }
}

fn has_news(owners: &[Owner], senders: &[Sender]) -> bool {
    owners.iter().any(Owner::is_woken) || senders.iter().any(Sender::is_rung)
}
