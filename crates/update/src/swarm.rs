//! Fetches a download from the swarm, and serves it, with an ordinary peer.

use std::io;
use std::num::NonZero;
use std::panic::{self, AssertUnwindSafe};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use patchswarm_runtime::{
    self as runtime, Act, Asker, Bell, Changes, Controls, Ending, Part, Peer, Selected,
    UnconfirmedReason,
};
use patchswarm_trust::{Manifest, UnlockKey};

use crate::channel::{Rounds, word_lasts};
use crate::install::{Cleared, Download, News, POLL, Pace, Supply};
use crate::origins::{expiry_ms, is_superseded};
use crate::session::Session;
use crate::{Error, Report};

/// For so many key intervals nobody must have offered a block before another route is tried. That outlasts the
/// repair of a server's copy, and the other route may be far larger.
const STARVED_AFTER: u32 = 20;

/// The same while no origin's keys come, when no server's repair is to be expected.
const STARVED_ALONE_AFTER: u32 = 4;

/// After its first question, a way back that has no confirmation asks for so long before the live release is tried again.
const WAY_BACK_ROUND: Duration = Duration::from_secs(30);

/// An order or a report ends a wait. This is for what only time changes, and for a ledger that no report tells of.
pub(crate) const REST: Duration = Duration::from_millis(500);

pub(crate) struct Swarm<'a> {
    options: runtime::Options,
    /// The folder of objects.
    objects: PathBuf,
    pub(crate) session: &'a Session,
    /// The generations that the next peer serves besides its download.
    kept: Vec<u32>,
    /// Whether the peer stays once the game is ready.
    pub(crate) lingers: bool,
    /// Whether the next peer is a pre-load's, which stays for the key.
    pub(crate) awaits_key: bool,
    is_ready: bool,
    /// See [`crate::Options::ask_for`].
    pub(crate) ask_for: Duration,
    pace: Pace,
    running: Option<Running>,
    /// What each peer so far has taken from the swarm and from mirrors, by its save or its last report.
    received: Vec<Arc<Mutex<(u64, u64)>>>,
    /// Each is told once, whichever peer gives it.
    mirror_reasons: Arc<Mutex<Vec<runtime::MirrorReason>>>,
    heard: Heard,
    /// Is given the manifest under each later ledger, before anything is done by that. It may have a handover.
    pub(crate) remember: &'a dyn Fn(&Manifest) -> Result<(), Error>,
    /// Whether any question of this update has been answered.
    has_asked: bool,
}

/// With the Unix time at which it was given out, if the publisher has signed that.
type DatedKey = (UnlockKey, Option<u64>);

/// What the update's peers and its own questions have reported.
#[derive(Clone, Default)]
struct Heard {
    /// Why the open question has no confirmation, once the owner has been told so.
    unconfirmed: Arc<Mutex<Option<UnconfirmedReason>>>,
    /// The manifest under the ledger in which its channel names another release.
    superseded: Arc<OnceLock<Box<Manifest>>>,
    key: Arc<Mutex<Option<DatedKey>>>,
    starving: Arc<Mutex<Option<Starving>>>,
    key_interval: Duration,
    /// When the latest of the origins' keys came.
    keys_at: Arc<Mutex<Option<Instant>>>,
    /// Whether a peer has reported its progress.
    has_reported: Arc<AtomicBool>,
    /// Rings after each of a peer's reports, and at its end.
    bell: Bell,
}

/// A time in which no block has come from any source.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Starving {
    since: Instant,
    /// Whether neighbours have brought the origins' keys. The wait begins anew when they first do.
    has_keys: bool,
}

impl Heard {
    fn note(&self, report: &runtime::Report) {
        match report {
            runtime::Report::Unconfirmed { reason, .. } => *self.unconfirmed() = Some(*reason),
            runtime::Report::Progress(status) => {
                self.has_reported.store(true, Ordering::Relaxed);
                let key_age = status.detail.key_age_ms.map(Duration::from_millis);
                *self.keys_at() = key_age.and_then(|age| Instant::now().checked_sub(age));
                self.note_stall(status.stalled, key_age);
            }
            runtime::Report::Unlocked { key, at_ms } => {
                *self.key.lock().unwrap_or_else(PoisonError::into_inner) = Some((*key, *at_ms));
            }
            runtime::Report::Superseded { manifest, .. } => {
                self.superseded.get_or_init(|| manifest.clone());
            }
            _ => {}
        }
    }

    /// Only a block ends the starving, and no moment without links does.
    fn note_stall(&self, stalled: Option<runtime::Stall>, key_age: Option<Duration>) {
        let has_keys = stalled == Some(runtime::Stall::NoBlocks)
            && key_age.is_some_and(|it| it < word_lasts(self.key_interval));
        let mut starving = self.starving();
        let lasting = starving.filter(|it| it.has_keys || !has_keys);
        *starving =
            stalled.map(|_| lasting.unwrap_or(Starving { since: Instant::now(), has_keys }));
    }

    fn keys_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.keys_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn starving(&self) -> MutexGuard<'_, Option<Starving>> {
        self.starving.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn unconfirmed(&self) -> MutexGuard<'_, Option<UnconfirmedReason>> {
        self.unconfirmed.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct Running {
    selected: Selected,
    is_short_of_disk: bool,
    /// Its generations, if it is a pre-load's.
    preloads: Vec<u32>,
    asker: Asker,
    controls: Controls,
    /// The peer's reports that are for us and not for our owner.
    reports: Receiver<runtime::Report>,
    /// See [`Swarm::changes`].
    changes: Changes,
    has_ended: Arc<AtomicBool>,
    thread: JoinHandle<Result<Ending, runtime::Error>>,
}

impl<'a> Swarm<'a> {
    pub(crate) fn new(
        options: runtime::Options,
        objects: PathBuf,
        session: &'a Session,
        pace: Pace,
    ) -> Self {
        let (is_ready, received, mirror_reasons) = Default::default();
        let heard =
            Heard { key_interval: options.manifest.terms().key_interval, ..Heard::default() };
        let ask_for = Duration::MAX;
        Self {
            options,
            objects,
            session,
            kept: Vec::new(),
            lingers: false,
            awaits_key: false,
            is_ready,
            ask_for,
            pace,
            running: None,
            received,
            mirror_reasons,
            heard,
            remember: &|_| Ok(()),
            has_asked: false,
        }
    }

    pub(crate) fn received(&self) -> (u64, u64) {
        let each =
            self.received.iter().map(|it| *it.lock().unwrap_or_else(PoisonError::into_inner));
        each.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1))
    }

    pub(crate) fn is_running(&self) -> bool {
        self.running
            .as_ref()
            .is_some_and(|it| !it.has_ended.load(Ordering::Acquire) && !it.thread.is_finished())
    }

    /// The owner's orders, and the reports and the end of any peer.
    pub(crate) fn changes(&self) -> Changes {
        self.pace.controls.changes().and(self.heard.bell.changes())
    }

    /// The release, under all that has been heard.
    pub(crate) fn heard(&self) -> Box<Manifest> {
        self.options.manifest.clone().into()
    }

    /// Starts a peer for what is on the disk.
    pub(crate) fn serve(&mut self, download: &Download) -> Result<(), Error> {
        self.step_aside()?;
        self.start(download, &self.objects.clone())
    }

    /// Nothing more will be asked, so a peer that may upload no more need not stay.
    pub(crate) fn note_ready(&mut self) {
        self.is_ready = true;
        self.running.iter().for_each(|running| running.asker.keep_the_peer(false));
    }

    /// Fails once the channel is known to name another release.
    pub(crate) fn ensure_live(&mut self) -> Result<(), Error> {
        // In this order, since the peer offers a ledger before it reports it.
        let superseded = self.heard.superseded.get().cloned();
        self.follow(self.running.as_ref().and_then(|it| it.asker.take_manifest()))?;
        self.session.hold_the_rest_of(&self.options.manifest);
        superseded.map_or(Ok(()), |it| Err(Error::Superseded(it)))
    }

    /// The next peer and the next question begin from what has been `heard`.
    fn follow(&mut self, heard: Option<Manifest>) -> Result<(), Error> {
        let Some(heard) = heard else { return Ok(()) };
        if heard.memory() != self.options.manifest.memory() {
            (self.remember)(&heard)?;
        }
        self.options.manifest = heard;
        Ok(())
    }

    /// Until when a later ledger would come by itself, as the origins' keys do.
    pub(crate) fn hears_the_origins_until(&self) -> Option<Instant> {
        self.heard.keys_at().map(|at| at + word_lasts(self.heard.key_interval))
    }

    /// For [`listen`](Self::listen).
    pub(crate) fn rounds(&self) -> Rounds {
        Rounds::of_the_servers(self.heard.key_interval)
    }

    /// For a peer that has saved, and waits. It reads the channel's site by itself, which a cache may keep stale. So
    /// while it hears no origin, this has it ask them and the store in these `rounds`. It does not block.
    pub(crate) fn listen(&self, rounds: &mut Rounds) {
        let manifest = &self.options.manifest;
        if self.hears_the_origins_until().is_none_or(|it| it <= Instant::now())
            && manifest.followed().is_some()
            && rounds.take_a_turn()
            // Such a question would go on until a renewal came.
            && expiry_ms(manifest).is_none_or(|it| it > runtime::unix_ms())
        {
            self.running.iter().for_each(|it| _ = it.asker.ask(Act::Keep, &|| true));
        }
    }

    /// The Unix time at which the channel expires, unless that has passed and no source has a renewal.
    pub(crate) fn next_expiry_ms(&self) -> Option<u64> {
        let channel = &self.session.channel;
        let ahead = || {
            let expiry_ms = expiry_ms(&channel.current(&self.options.manifest)).unwrap_or(u64::MAX);
            Some(expiry_ms).filter(|it| *it > runtime::unix_ms())
        };
        ahead().or_else(|| channel.ask(&self.options, &self.pace.controls).then(ahead)?)
    }

    /// Fails as if the channel had gone on, if this is a way back and the live release is to be had instead.
    fn keep_to_a_way_back(&self) -> Result<(), Error> {
        let channel = &self.session.channel;
        match channel.turn_to_the_live_release(&self.options, &self.pace.controls) {
            true => Err(Error::Superseded(channel.current(&self.options.manifest).into())),
            false => Ok(()),
        }
    }

    /// One that the publisher has signed, if it has come since the last call.
    pub(crate) fn take_key(&self) -> Option<DatedKey> {
        self.heard.key.lock().unwrap_or_else(PoisonError::into_inner).take()
    }

    /// The peer asks if it is running, so that there is one socket, and neighbours carry the answer.
    fn ask(&mut self, act: Act, patience: Duration) -> Result<Cleared, Error> {
        if self.running.is_none() && self.session.swarms.is_running() {
            self.serve(&Download::empty(&self.options.manifest))?;
        }
        let (since, controls) = (Instant::now(), &self.pace.controls);
        let heard = self.heard.clone();
        *heard.unconfirmed() = None;
        // A half updated game's kept manifest may be behind the channel from the start.
        if is_superseded(&self.options.manifest) {
            heard.superseded.get_or_init(|| self.options.manifest.clone().into());
        }
        let give_up = || {
            let is_late = heard.unconfirmed().is_some() && since.elapsed() >= patience;
            is_late || controls.is_stopped() || heard.superseded.get().is_some()
        };
        let peer = self.running.as_ref().map(|it| &it.asker);
        let is_ticketless = || peer.is_some_and(Asker::is_ticketless);
        let is_no_help = || !self.is_running() || is_ticketless();
        let mut cleared = peer.and_then(|it| it.ask(act, &|| give_up() || is_no_help()));
        if cleared.is_none() && !give_up() && self.withdrawal()?.is_none() {
            let tell = &self.pace.tell;
            let tell = |report| {
                heard.note(&report);
                tell(Report::Peer(Box::new(report)));
            };
            // It may have the port. But a peer with no ticket may still have to download.
            if !is_ticketless() {
                self.session.swarms.close();
            }
            let manifest;
            (manifest, cleared) =
                runtime::ask_without_a_peer(&self.options, act, (controls, &tell, &give_up))?;
            runtime::remember_withdrawal(self.options.place(&self.options.state), &manifest);
            self.follow(Some(manifest))?;
        }
        self.has_asked |= cleared.is_some();
        self.ensure_live()?;
        let has_expired = *heard.unconfirmed() == Some(UnconfirmedReason::Expired);
        match (self.withdrawal()?, cleared) {
            (Some(reason), _) => Err(runtime::Error::Withdrawn(reason).into()),
            (None, Some(cleared)) => Ok(cleared),
            (None, None) if self.pace.controls.is_stopped() => Err(Error::Stopped),
            (None, None) if has_expired => Err(Error::ChannelExpired),
            (None, None) => Err(runtime::Error::Unconfirmed.into()),
        }
    }

    /// Runs a peer that wants no blocks, if an earlier run has left a proof that no origin may have.
    /// [`Self::finish`] then waits out its stay as a witness.
    pub(crate) fn testify(&mut self) -> Result<(), Error> {
        let state = self.options.place(&self.options.state);
        let is_idle = self.running.is_none() && !self.session.swarms.is_running();
        if is_idle && runtime::holds_unlisted_proof(state, &self.options.manifest)? {
            self.heard.has_reported.store(false, Ordering::Relaxed);
            self.serve(&Download::empty(&self.options.manifest))?;
            // A peer that is told to leave while it starts does not stay.
            while self.is_running() && !self.heard.has_reported.load(Ordering::Relaxed) {
                thread::sleep(POLL);
            }
        }
        Ok(())
    }

    /// Ends the peer, and says why if it had failed. Only the user's stop cuts short its stay as a witness.
    pub(crate) fn finish(&mut self) -> Result<(), Error> {
        self.running.iter().for_each(|it| it.controls.leave());
        let ended = self.join();
        self.session.swarms.close();
        ended
    }

    /// Ends the peer, but leaves its links and its trade to the next one, if it came by a channel and has disk to spare.
    pub(crate) fn step_aside(&mut self) -> Result<(), Error> {
        match &self.running {
            Some(it) if it.is_short_of_disk || !self.may_share_a_node() => return self.finish(),
            running => running.iter().for_each(|it| it.controls.stop()),
        }
        self.join()
    }

    fn may_share_a_node(&self) -> bool {
        let manifest = &self.options.manifest;
        manifest.followed().is_some() && manifest.layout().has_objects()
    }

    fn join(&mut self) -> Result<(), Error> {
        let Some(Running { thread, asker, .. }) = self.running.take() else { return Ok(()) };
        let ended = thread.join().unwrap_or_else(|panic| panic::resume_unwind(panic));
        ended.map_err(Error::from).and(self.follow(asker.take_manifest()))
    }
}

/// Passes the `owner`'s orders on to the `peer` for as long as the `work` lasts.
fn steered(owner: &Controls, peer: &Controls, work: impl FnOnce()) -> io::Result<()> {
    let (end, has_ended) = (Bell::default(), AtomicBool::new(false));
    let mut changes = owner.changes().and(end.changes());
    owner.copy_all_but_a_cancel_to(peer);
    let steer = || {
        changes.wait_until(Duration::MAX, || {
            owner.copy_all_but_a_cancel_to(peer);
            has_ended.load(Ordering::Acquire)
        })
    };
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, steer)?;
        let worked = panic::catch_unwind(AssertUnwindSafe(work));
        has_ended.store(true, Ordering::Release);
        end.ring();
        worked.map_err(|it| panic::resume_unwind(it))
    })
}

fn is_new(reason: runtime::MirrorReason, told: &Mutex<Vec<runtime::MirrorReason>>) -> bool {
    let mut told = told.lock().unwrap_or_else(PoisonError::into_inner);
    let is_new = !told.contains(&reason);
    told.extend(is_new.then_some(reason));
    is_new
}

fn bytes_in(report: &runtime::Report) -> Option<(u64, u64)> {
    match report {
        &runtime::Report::Saved { swarm_bytes, mirror_bytes, .. } => {
            Some((swarm_bytes, mirror_bytes))
        }
        runtime::Report::Progress(it) => Some((it.totals.received_bytes, it.totals.mirror_bytes)),
        _ => None,
    }
}

fn selection_of(download: &Download) -> Selected {
    let payload = NonZero::<u8>::MIN.saturating_add(download.payload as u8);
    let selected = Selected::new(payload, download.generations.clone());
    match download.held_max {
        Some(held_max) => selected.holding_at_most(held_max),
        None => selected,
    }
}

impl Supply for Swarm<'_> {
    fn start(&mut self, download: &Download, output: &Path) -> Result<(), Error> {
        let selected = selection_of(download).keeping(std::mem::take(&mut self.kept));
        if !self.may_share_a_node() {
            self.session.swarms.close();
        }
        // We end it ourselves, since lingering counts from the commit and not from the download.
        let linger = if self.lingers || self.awaits_key { Duration::MAX } else { Duration::ZERO };
        let asker = Asker::default();
        asker.keep_the_peer(!self.is_ready);
        let options = runtime::Options {
            asker: Some(asker.clone()),
            part: Part::Player { output: output.into(), linger, repair: true },
            selected: Some(selected.clone()),
            stop_on_signals: false,
            ..self.options.clone()
        };
        let mut peer =
            Peer::start_in(self.may_share_a_node().then_some(&self.session.swarms), options)?;
        let (controls, pace) = (peer.controls().clone(), self.pace.clone());
        let ((ours, reports), received) = (mpsc::channel(), Arc::new(Mutex::default()));
        self.received.push(received.clone());
        let (reasons, heard) = (self.mirror_reasons.clone(), self.heard.clone());
        let pass_on = move || {
            let (controls, mut reporting) = (peer.controls().clone(), None);
            steered(&pace.controls, &controls, || {
                while let Some(report) = peer.next_report() {
                    // The heartbeat goes on while the peer waits for its ticket.
                    if !matches!(report, runtime::Report::NoTicket { .. }) {
                        reporting.get_or_insert_with(|| pace.reporter.lock());
                    }
                    if let runtime::Report::Withdrawn { reason } = &report {
                        pace.withdrawn.get_or_init(|| reason.clone());
                    }
                    if let Some(bytes) = bytes_in(&report) {
                        *received.lock().unwrap_or_else(PoisonError::into_inner) = bytes;
                    }
                    heard.note(&report);
                    match report {
                        runtime::Report::Decoded { .. } | runtime::Report::Saved { .. } => {
                            ours.send(report).ok();
                        }
                        runtime::Report::MirrorUsed { reason } if !is_new(reason, &reasons) => {}
                        _ => (pace.tell)(Report::Peer(Box::new(report))),
                    }
                    heard.bell.ring();
                }
            })
            .map_err(runtime::Error::System)?;
            peer.wait()
        };
        let (changes, has_ended) = (self.changes(), Arc::new(AtomicBool::new(false)));
        let (bell, ends) = (self.heard.bell.clone(), has_ended.clone());
        let thread = thread::Builder::new().name("reports".into()).spawn(move || {
            let ended = pass_on();
            ends.store(true, Ordering::Release);
            bell.ring();
            ended
        });
        let thread = thread.map_err(runtime::Error::System)?;
        let is_short_of_disk = download.held_max.is_some();
        let preloads = if self.awaits_key { download.generations.clone() } else { Vec::new() };
        self.running = Some(Running {
            selected,
            is_short_of_disk,
            preloads,
            asker,
            controls,
            reports,
            changes,
            has_ended,
            thread,
        });
        Ok(())
    }

    /// The updater ends a pre-load's peer that has not saved by the time that the key comes.
    fn has_preloaded(&self, download: &Download) -> bool {
        let has_all = |it: &Running| {
            !it.preloads.is_empty()
                && download.generations.iter().all(|one| it.preloads.binary_search(one).is_ok())
        };
        self.is_running() && self.running.as_ref().is_some_and(has_all)
    }

    fn news(&mut self, is_idle: bool) -> Result<News, Error> {
        self.ensure_live()?;
        self.running.as_ref().map(|it| it.asker.ensure_not_refused()).transpose()?;
        let mut news = News::default();
        self.running.iter_mut().for_each(|it| _ = it.changes.wait(REST * u32::from(is_idle)));
        while let Some(running) = self.running.as_ref().filter(|_| !news.is_saved) {
            match running.reports.try_recv() {
                Ok(runtime::Report::Decoded { generation }) => news.decoded.push(generation),
                Ok(runtime::Report::Saved { .. }) => news.is_saved = true,
                Ok(_) => {}
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => {
                    return self.join().and(Err(Error::Stopped));
                }
            }
        }
        let is_over = |it: &mut Starving| {
            let intervals = if it.has_keys { STARVED_AFTER } else { STARVED_ALONE_AFTER };
            is_idle && it.since.elapsed() > intervals * self.heard.key_interval
        };
        let starved = self.heard.starving().take_if(is_over).and(self.running.as_ref());
        starved.map(|_| self.keep_to_a_way_back()).transpose()?;
        Ok(News { offered_instead: starved.map(|it| it.selected.offered()), ..news })
    }

    /// A question that fails is asked again after the next wait.
    fn is_on_mirrors(&self, generations: &[u32]) -> bool {
        runtime::mirrors_offer(&self.options, generations, &self.pace.controls).unwrap_or(false)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.running.as_ref().ok_or(io::ErrorKind::NotFound)?.selected.read(offset, buffer)
    }

    /// An object that is deleted cannot be shared, so they stay if there is room.
    fn applied(&mut self, generation: u32) {
        match &self.running {
            Some(running) if running.is_short_of_disk => running.selected.free(generation),
            Some(running) => running.selected.applied(generation),
            None => {}
        }
    }

    fn withdrawal(&self) -> Result<Option<String>, Error> {
        let manifest = runtime::amended_manifest(&self.options.state, &self.options.manifest)?;
        Ok(manifest.withdrawal().map(String::from).or_else(|| self.pace.withdrawn.get().cloned()))
    }

    fn clearance(&mut self) -> Result<Cleared, Error> {
        if self.options.manifest.leads_back_to().is_none() {
            return self.ask(Act::Commit, self.ask_for);
        }
        let (since, mut patience) = (Instant::now(), Duration::ZERO);
        loop {
            match self.ask(Act::Commit, patience) {
                Err(Error::Runtime(runtime::Error::Unconfirmed)) => self.keep_to_a_way_back()?,
                answer => return answer,
            }
            patience = self.ask_for.saturating_sub(since.elapsed()).min(WAY_BACK_ROUND);
            if patience.is_zero() {
                return Err(runtime::Error::Unconfirmed.into());
            }
        }
    }

    fn prompt_clearance(&mut self) -> Result<Cleared, Error> {
        // That report says that the game can be played, which it cannot be yet.
        let quiet = self.pace.telling_only(|report| {
            !matches!(report, Report::Peer(it) if matches!(**it, runtime::Report::Unconfirmed { .. }))
        });
        let usual = std::mem::replace(&mut self.pace, quiet);
        let cleared = self.ask(Act::Commit, Duration::ZERO);
        self.pace = usual;
        cleared
    }

    fn ensure_current(&mut self) -> Result<(), Error> {
        if self.has_asked { Ok(()) } else { self.ask(Act::Keep, Duration::ZERO).map(drop) }
    }

    fn unfinished(&self) -> Vec<patchswarm_trust::Object> {
        self.session.swarms.unfinished_objects()
    }

    fn carry_on(&mut self, kept: &[u32]) {
        self.step_aside().ok();
        self.kept = kept.into();
    }

    /// Whatever ended this peer will end the next too, if it matters.
    fn end(&mut self) {
        self.finish().ok();
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::{Identity, Layout, Terms};

    use super::*;

    fn options(install: &Path) -> runtime::Options {
        let identity = Identity::from_bytes(&[1; 32]);
        let terms = Terms { open: true, ..Terms::example(identity.id()) };
        let manifest = Manifest::publish(&[0][..], Layout::new(1, 64).unwrap(), terms, &identity);
        crate::Options::new(manifest.unwrap(), install.into()).peer
    }

    /// A half updated game may need what it has fetched, which only the update knows.
    #[test]
    fn a_cancel_only_stops_the_peer() {
        let folder = tempfile::tempdir().unwrap();
        let mut options = options(folder.path());
        // It ends before it calls anybody.
        options.publisher = Some(Identity::from_bytes(&[2; 32]).id());
        let session = Session::new(folder.path(), None, Duration::ZERO, &Pace::unwatched());
        let mut swarm = Swarm::new(options, folder.path().into(), &session, Pace::unwatched());
        let download = Download::empty(&swarm.options.manifest);
        swarm.pace.controls.cancel();
        swarm.start(&download, &folder.path().join("payload")).unwrap();
        let Running { controls, thread, .. } = swarm.running.take().unwrap();
        thread.join().unwrap().ok();
        assert!(controls.is_stopped() && !controls.is_cancelled());
    }

    #[test]
    fn a_lost_link_does_not_begin_the_wait_for_a_delta_anew() {
        let heard = Heard { key_interval: Duration::from_secs(5), ..Heard::default() };
        heard.note_stall(Some(runtime::Stall::NoBlocks), Some(Duration::ZERO));
        let since = heard.starving().unwrap();
        heard.note_stall(Some(runtime::Stall::NoPeers), None);
        assert_eq!(*heard.starving(), Some(since));
        heard.note_stall(None, None);
        assert_eq!(*heard.starving(), None);
    }
}
