//! A download or an update on a thread of its own, and the events that it sends.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use patchswarm_runtime::{Controls, Error};

use crate::bugs::{self, Fuse};
use crate::event::{Event, Kind, Told};
use crate::failure::Failure;
use crate::inbox::{Inbox, Source, Wake};
use crate::signals::with_signals_blocked;

/// A launcher that polls once a frame can read this many at once. More would only be stale.
const EVENTS_MAX: usize = 16;

/// A running download or update. Any thread may use it.
pub struct Job {
    controls: SharedControls,
    inbox: Inbox<Receiver<Told>>,
}

/// The launcher, as a job's thread sees it.
pub(crate) struct Owner {
    controls: SharedControls,
    events: SyncSender<Told>,
    wake: Option<Wake>,
}

/// A download's controls are replaced by its peer's, once that has started.
#[derive(Clone)]
struct SharedControls(Arc<Mutex<Controls>>);

impl SharedControls {
    fn lock(&self) -> MutexGuard<'_, Controls> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Owner {
    /// What the launcher steers by now.
    pub(crate) fn controls(&self) -> Controls {
        self.controls.lock().clone()
    }

    /// From now on the launcher steers by `controls`, which take over what it has asked so far.
    pub(crate) fn steer_by(&self, controls: &Controls) {
        let mut ours = self.controls.lock();
        ours.copy_to(controls);
        *ours = controls.clone();
    }

    /// Blocks while the launcher is behind. The peer does not wait for that: it has a
    /// queue of its own, and knows which reports to leave out of it.
    pub(crate) fn tell(&self, event: Told) {
        self.events.send(event).ok();
        self.wake.iter().for_each(|wake| wake());
    }

    /// For an event that would be stale by the time that a launcher that is behind read it.
    pub(crate) fn tell_if_room(&self, event: Told) {
        self.events.try_send(event).ok();
        self.wake.iter().for_each(|wake| wake());
    }
}

impl Job {
    pub(crate) fn start(
        controls: Controls,
        wake: Option<Wake>,
        work: impl FnOnce(&Owner) -> Result<(), Failure> + Send + 'static,
    ) -> Result<Self, Failure> {
        let controls = SharedControls(Arc::new(Mutex::new(controls)));
        let stopped = controls.clone();
        let fuse = Fuse::new(move || stopped.lock().stop());
        let (sender, events) = mpsc::sync_channel(EVENTS_MAX);
        let owner = Owner { controls: controls.clone(), events: sender, wake };
        let run = move || {
            let ended = bugs::catch(|| work(&owner));
            owner.tell(Told::ended(ended.unwrap_or_else(|| Err(Failure::bug("a job panicked")))));
        };
        let thread = thread::Builder::new().name("patchswarm".into());
        with_signals_blocked(|| thread.spawn(run)).map_err(Error::System)?;
        Ok(Self { controls, inbox: Inbox::new(events, fuse) })
    }

    pub(crate) fn controls(&self, steer: impl FnOnce(&Controls)) {
        steer(&self.controls.lock());
    }

    pub(crate) fn next_event(&self, timeout: Duration) -> Option<Event> {
        self.inbox.next(timeout, Told::lend)
    }
}

impl Source for Receiver<Told> {
    type Event = Told;

    fn receive(&self, timeout: Duration) -> Option<Told> {
        match self.recv_timeout(timeout) {
            Err(RecvTimeoutError::Disconnected) => {
                Some(Self::after_a_bug(Failure::bug("a job's thread vanished")))
            }
            received => received.ok(),
        }
    }

    fn is_last(event: &Told) -> bool {
        event.kind() == Kind::Ended
    }

    fn after_a_bug(failure: Failure) -> Told {
        Told::ended(Err(failure))
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.controls(Controls::stop);
        self.inbox.drain();
    }
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::ffi::CStr;
    use std::process::{self, Command};

    use patchswarm_runtime::Code;

    use super::*;
    use crate::{Game, GameOptions};

    const PATIENCE: Duration = Duration::from_secs(120);
    const PUBLISHER: &CStr = c"2d556849524927dc500e3ca8db5e85399e939a47583b7657dc3edb87e63c469b";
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
        bugs::catch(|| Job::start(Controls::default(), None, work)).unwrap().unwrap()
    }

    fn ending(job: &Job) -> (Code, String) {
        let event = job.next_event(PATIENCE).unwrap();
        // SAFETY: It lasts until the job's next event.
        (event.code, unsafe { CStr::from_ptr(event.message) }.to_string_lossy().into())
    }

    fn open_a_game() -> *mut Game {
        let options = GameOptions {
            size: size_of::<GameOptions>(),
            url: c"absent.channel".as_ptr(),
            publisher: PUBLISHER.as_ptr(),
            path: c"absent".as_ptr(),
            // SAFETY: Zero is every field's default.
            ..unsafe { std::mem::zeroed() }
        };
        let mut game = std::ptr::null_mut();
        // SAFETY: The options are valid.
        assert_eq!(unsafe { crate::patchswarm_open(&options, &mut game) }, Code::Ok);
        game
    }

    fn closing(game: *mut Game) -> (Code, String) {
        // SAFETY: The game is live until it is freed, and the event has its room.
        unsafe {
            let mut event = std::mem::zeroed();
            assert!(crate::patchswarm_game_next_event(game.as_ref(), 0, &mut event));
            let message = CStr::from_ptr(event.message).to_string_lossy().into();
            crate::patchswarm_game_free(game);
            (event.code, message)
        }
    }

    fn assert_stops_every_job(bug: fn(&Owner)) {
        let (stopped, was_stopped) = mpsc::channel();
        let bystander = start(move |owner| {
            while !owner.controls().is_stopped() {
                thread::sleep(Duration::from_millis(1));
            }
            stopped.send(()).ok();
        });
        let game = open_a_game();
        for (code, message) in [ending(&start(bug)), ending(&bystander), closing(game)] {
            assert!(code == Code::Bug && message.contains("planted"), "{message}");
        }
        was_stopped.recv_timeout(PATIENCE).unwrap();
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
