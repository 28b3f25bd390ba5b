//! A download or an update on a thread of its own, and the events that it sends.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard, TryLockError};
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_runtime::{Controls, Error};

use crate::bugs::{self, Fuse};
use crate::event::{Event, Kind, Told};
use crate::failure::Failure;

/// A launcher that polls once a frame can read this many at once. More would only be stale.
const EVENTS_MAX: usize = 16;

/// A thread that has panicked may never send anything again, so a wait looks this often for that.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A running download or update. Any thread may use it.
pub struct Job {
    fuse: Arc<Fuse>,
    inbox: Mutex<Inbox>,
}

struct Inbox {
    events: Receiver<Told>,
    /// Kept because the launcher has pointers into it.
    latest: Option<Told>,
}

/// The launcher, as a job's thread sees it.
pub(crate) struct Owner {
    fuse: Arc<Fuse>,
    events: SyncSender<Told>,
}

impl Owner {
    /// What the launcher steers by now.
    pub(crate) fn controls(&self) -> Controls {
        self.fuse.controls().clone()
    }

    /// From now on the launcher steers by `controls`, which take over what it has asked so far.
    pub(crate) fn steer_by(&self, controls: &Controls) {
        let mut ours = self.fuse.controls();
        ours.copy_to(controls);
        *ours = controls.clone();
    }

    /// Blocks while the launcher is behind. The peer does not wait for that: it has a
    /// queue of its own, and knows which reports to leave out of it.
    pub(crate) fn tell(&self, event: Told) {
        self.events.send(event).ok();
    }

    /// For an event that would be stale by the time that a launcher that is behind read it.
    pub(crate) fn tell_if_room(&self, event: Told) {
        self.events.try_send(event).ok();
    }
}

impl Job {
    pub(crate) fn start(
        controls: Controls,
        work: impl FnOnce(&Owner) -> Result<(), Failure> + Send + 'static,
    ) -> Result<Self, Failure> {
        let fuse = Fuse::new(controls);
        let (sender, events) = mpsc::sync_channel(EVENTS_MAX);
        let owner = Owner { fuse: fuse.clone(), events: sender };
        let run = move || {
            block_signals();
            let ended = bugs::catch(|| work(&owner));
            owner.tell(Told::ended(ended.unwrap_or_else(|| Err(Failure::bug("a job panicked")))));
        };
        thread::Builder::new().name("patchswarm".into()).spawn(run).map_err(Error::System)?;
        Ok(Self { fuse, inbox: Mutex::new(Inbox { events, latest: None }) })
    }

    pub(crate) fn controls(&self, steer: impl FnOnce(&Controls)) {
        steer(&self.fuse.controls());
    }

    pub(crate) fn next_event(&self, timeout: Duration) -> Option<Event> {
        let deadline = Instant::now() + timeout;
        let mut inbox = self.inbox_by(deadline)?;
        if inbox.latest.as_ref().is_none_or(|latest| latest.kind() != Kind::Ended) {
            inbox.latest = Some(self.receive(&inbox.events, deadline)?);
        }
        inbox.latest.as_ref().map(Told::lend)
    }

    /// Another thread may hold it for the whole of a longer wait.
    fn inbox_by(&self, deadline: Instant) -> Option<MutexGuard<'_, Inbox>> {
        loop {
            match self.inbox.try_lock() {
                Ok(inbox) => return Some(inbox),
                Err(TryLockError::Poisoned(poisoned)) => return Some(poisoned.into_inner()),
                Err(TryLockError::WouldBlock) if Instant::now() >= deadline => return None,
                Err(TryLockError::WouldBlock) => thread::sleep(Duration::from_millis(1)),
            }
        }
    }

    fn receive(&self, events: &Receiver<Told>, deadline: Instant) -> Option<Told> {
        loop {
            let left = deadline.saturating_duration_since(Instant::now());
            let failure = match (events.recv_timeout(left.min(LOOK_EVERY)), self.fuse.panic()) {
                (_, Some(panic)) => Failure::bug(panic),
                (Ok(event), _) => return Some(event),
                (Err(RecvTimeoutError::Disconnected), _) => Failure::bug("a job's thread vanished"),
                (Err(RecvTimeoutError::Timeout), _) if left <= LOOK_EVERY => return None,
                (Err(RecvTimeoutError::Timeout), _) => continue,
            };
            return Some(Told::ended(Err(failure)));
        }
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.controls(Controls::stop);
        while self.next_event(LOOK_EVERY).is_none_or(|event| event.kind != Kind::Ended) {}
    }
}

/// A write to a closed connection, or past a limit on the size of files, raises a signal that ends
/// a C program. Blocked, it is an error instead. The job's other threads inherit this.
fn block_signals() {
    #[cfg(unix)]
    {
        use nix::sys::signal::{SigSet, Signal};
        SigSet::from_iter([Signal::SIGPIPE, Signal::SIGXFSZ]).thread_block().ok();
    }
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::ffi::CStr;
    use std::process::{self, Command};

    use patchswarm_runtime::Code;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(120);
    const SURVIVED: i32 = 42;

    struct PanicsWhenDropped;

    impl Drop for PanicsWhenDropped {
        fn drop(&mut self) {
            panic!("the second");
        }
    }

    fn start(work: impl FnOnce(&Owner) + Send + 'static) -> Job {
        let work = |owner: &Owner| {
            work(owner);
            Ok(())
        };
        bugs::catch(|| Job::start(Controls::default(), work)).unwrap().unwrap()
    }

    fn ending(job: &Job) -> (Code, String) {
        let event = job.next_event(PATIENCE).unwrap();
        // SAFETY: It lasts until the job's next event.
        (event.code, unsafe { CStr::from_ptr(event.message) }.to_string_lossy().into())
    }

    fn assert_stops_every_job(bug: fn(&Owner)) {
        let (stopped, was_stopped) = mpsc::channel();
        let bystander = start(move |owner| {
            while !owner.fuse.controls().is_stopped() {
                thread::sleep(Duration::from_millis(1));
            }
            stopped.send(()).ok();
        });
        for (code, message) in [&start(bug), &bystander].map(ending) {
            assert!(code == Code::Bug && message.contains("planted"), "{message}");
        }
        was_stopped.recv_timeout(PATIENCE).unwrap();
    }

    #[test]
    fn a_poll_does_not_wait_for_another_threads_wait() {
        let job = Job::start(Controls::default(), |_| Ok(())).unwrap();
        let _waiting = job.inbox.lock().unwrap();
        assert!(job.next_event(Duration::ZERO).is_none());
    }

    #[test]
    fn a_panic_on_any_thread_stops_every_job_and_never_the_process() {
        // In a process of its own, since the harness cannot end while a thread is kept in the hook.
        if env::var_os("PLANT_PANICS").is_none() {
            let mut child = Command::new(env::current_exe().unwrap());
            let output = child.arg("a_panic_on_any").env("PLANT_PANICS", "1").output().unwrap();
            return assert_eq!(output.status.code(), Some(SURVIVED), "{output:?}");
        }
        assert_stops_every_job(|_| panic!("planted"));
        // As tokio does, this goes on without the thread that died.
        assert_stops_every_job(|_| drop(thread::spawn(|| panic!("planted")).join()));
        assert_eq!(ending(&start(|_| {})).0, Code::Ok);
        // Rust aborts on this one, unless the hook keeps the thread.
        assert_stops_every_job(|_| {
            let _unwinding = PanicsWhenDropped;
            panic!("planted");
        });
        thread::sleep(Duration::from_secs(1));
        process::exit(SURVIVED);
    }
}
