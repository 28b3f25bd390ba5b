//! The handle to a running update.

mod lingering;

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use patchswarm_runtime::files::{self, FileContext, Lock};
use patchswarm_runtime::{self as runtime, Controls, Manifest, Part};
use patchswarm_trust::Cohort;
use tokio::sync::mpsc;

use crate::format::OWN_FOLDER;
use crate::heartbeat::Heartbeat;
use crate::install::{
    Choice, Disk, Download, Job, Pace, Profile, Request, Supply, WebPlace, Wishes, finish_mixed,
    keep_seed, kept_manifest, memory_of, remember,
};
use crate::origins::{self, ensure_unexpired};
use crate::preload::preload;
use crate::session::Session;
use crate::swarm::Swarm;
use crate::waits::Stopwatch;
use crate::{Condition, Error, Installed, Parts, Release, Report, installed, switching};
use lingering::Served;

/// An update never waits for its owner, so beyond this many reports are lost. Progress is left out
/// much sooner. The save is always told, and so is each file that is set aside: there are only so many.
const REPORTS_MAX: usize = 16_384;
const BACKLOG_MAX: usize = 64;
const UNLIMITED: usize = tokio::sync::Semaphore::MAX_PERMITS;

/// How to run an [`Updater`].
#[derive(Clone, Debug)]
pub struct Options {
    /// The game's folder. It need not exist.
    pub install: PathBuf,
    /// The game that is meant. A release of any other [product](crate::format::Index::product) is refused. A first
    /// install of a release with a product needs it, if the pin is a key and not the game's id.
    pub product: Option<String>,
    /// The player's account, or any name that puts installs together in every rollout. The install remembers it. By
    /// default each install draws its own lot.
    pub cohort: Option<String>,
    /// How long to go on serving the download once the game is ready.
    pub linger: Duration,
    // Gains a hotfix with no step of the launcher's. Off because the game may be running by then, and not every system
    // shows that. Turn it on where nobody plays during the linger. See journal/following-a-channel.md.
    /// Whether to install what the channel goes on to while the update lingers. By default that is only fetched, until
    /// the [order to install](Controls::install) it.
    pub keep_current: bool,
    // Gains a way back from a bad release; not measured. Off because a replayed manifest could undo
    // a fix. Turn it on for the one run that is meant to go back. journal/updates.md has the
    // updater's design, but no entry weighs this switch.
    /// Whether to go back to an older release.
    pub allow_older: bool,
    // Gains an update while every origin and mirror is out of reach. Off because the release may have
    // been withdrawn meanwhile. Turn it on when the player has chosen that risk, or for a machine that
    // never has a network. See journal/only-a-yes.md.
    /// Whether to [go on unconfirmed](Controls::go_on_unconfirmed) from the start.
    pub unconfirmed: bool,
    /// How long to keep asking for a confirmation, before ending in [`runtime::Error::Unconfirmed`]. By default, for ever.
    pub ask_for: Duration,
    /// How long to wait for the key of a sealed release once it is fetched, before ending in [`Error::Sealed`].
    /// By default, for ever.
    pub wait_for_key: Duration,
    /// The parts to have. By default they are those that were last chosen for this install, or else all.
    pub parts: Option<Parts>,
    // Gains a way to install a release that keeps little of the game. Off because an empty build, an
    // add-on or the wrong folder would otherwise delete a game. Turn it on for the one run that is
    // meant to (journal/one-state-for-an-install.md).
    /// Whether the release may take the place of a game with which it has little in common.
    pub replace: bool,
    // Gains a download while the game runs, after which an update needs only a confirmation. Off because it leaves
    // the game as it is. Turn it on while somebody plays. See journal/channels.md.
    /// Whether only to download, and to end with [`Report::Fetched`].
    pub fetch_only: bool,
    // Gains a hotfix in a second, where a full check reads the whole game. Off because rot that keeps
    // a file's length and time then goes unseen. Turn it on when a player is waiting to play, and
    // leave it off for a repair. See journal/installing-at-the-speed-of-the-disk.md.
    /// Whether to trust what the update does not write, if its file has the length and the time on record.
    pub quick: bool,
    /// The most disk to use besides what the game takes now. By default, all that is free.
    pub disk_max: Option<u64>,
    /// When the player began to wait, for the studio's figures. By default it is when these options were made.
    pub began_at: Instant,
    /// The manifest, the pinned publisher, the ticket, the limits and all else about the swarm. The
    /// updater chooses the part and the selection itself. The install remembers a pin.
    pub peer: runtime::Options,
}

/// An update, running on threads of its own. Dropping it stops the update and waits for that.
#[derive(Debug)]
pub struct Updater {
    controls: Controls,
    reports: mpsc::Receiver<Report>,
    thread: Option<JoinHandle<Result<(), Error>>>,
}

impl Options {
    /// The options that have no default, and the defaults for the rest.
    pub fn new(manifest: Manifest, install: PathBuf) -> Self {
        let part = Part::Player { output: install.clone(), linger: Duration::ZERO, repair: true };
        let peer = runtime::Options::new(manifest, part, Self::default_state(&install));
        Self {
            install,
            product: None,
            cohort: None,
            linger: Duration::ZERO,
            keep_current: false,
            allow_older: false,
            unconfirmed: false,
            ask_for: Duration::MAX,
            wait_for_key: Duration::MAX,
            parts: None,
            replace: false,
            fetch_only: false,
            quick: false,
            disk_max: None,
            began_at: Instant::now(),
            peer,
        }
    }

    /// Where an install's peer keeps its identity and its proofs, unless it is told otherwise.
    pub fn default_state(install: &Path) -> PathBuf {
        install.join(OWN_FOLDER).join("state")
    }

    pub(crate) fn request(&self) -> Request<'_> {
        Request {
            peer: &self.peer,
            product: self.product.as_deref(),
            allow_older: self.allow_older,
        }
    }

    pub(crate) fn wishes(&self) -> Wishes {
        Wishes {
            is_pinned: self.peer.publisher.is_some(),
            allow_older: self.allow_older,
            replace: self.replace,
            quick: self.quick,
            parts: self.parts.clone(),
            disk_max: self.disk_max.unwrap_or(u64::MAX),
            fetched_from: WebPlace::of(&self.peer),
        }
    }
}

impl Updater {
    /// Returns at once. Bad options, like every later failure, come out of [`wait`](Self::wait).
    pub fn start(options: Options) -> Result<Self, Error> {
        let controls = Controls::new(options.peer.limits, options.peer.manners, options.peer.goal);
        if options.peer.stop_on_signals {
            controls.stop_on_signals().map_err(runtime::Error::System)?;
        }
        if options.unconfirmed {
            controls.go_on_unconfirmed();
        }
        let (tell, reports) = report_queue();
        let stopwatch = Arc::new(Stopwatch::start(&options.peer, options.began_at));
        let watching = stopwatch.clone();
        let tell = move |report| {
            watching.observe(&report);
            tell(report);
        };
        let pace = Pace::new(controls.clone(), Arc::new(tell));
        let thread = thread::Builder::new().name("update".into()).spawn(move || {
            let ended = run(options, &pace);
            stopwatch.finish();
            ended
        });
        Ok(Self { controls, reports, thread: Some(thread.map_err(runtime::Error::System)?) })
    }

    /// Pauses, limits and stops the update. Cancelling also deletes what it has fetched and staged,
    /// unless the game is half updated and needs that.
    pub fn controls(&self) -> &Controls {
        &self.controls
    }

    /// Blocks until the next report. `None` means that the update has ended.
    ///
    /// # Panics
    ///
    /// Within an asynchronous runtime; use [`report`](Self::report) there.
    pub fn next_report(&mut self) -> Option<Report> {
        self.reports.blocking_recv()
    }

    /// [`next_report`](Self::next_report), for any asynchronous runtime.
    pub async fn report(&mut self) -> Option<Report> {
        self.reports.recv().await
    }

    /// Blocks until the update ends. It succeeds only if the install, or what was only to be fetched, is
    /// verified and synced.
    pub fn wait(mut self) -> Result<(), Error> {
        let joined = self.thread.take().map(JoinHandle::join).expect("nothing else has taken it");
        joined.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl Drop for Updater {
    fn drop(&mut self) {
        self.controls.stop();
        self.thread.take().map(JoinHandle::join);
    }
}

fn report_queue() -> (impl Fn(Report), mpsc::Receiver<Report>) {
    let (sender, reports) = mpsc::channel(UNLIMITED);
    let tell = move |report: Report| {
        if UNLIMITED - sender.capacity() < backlog_max(&report) {
            sender.try_send(report).ok();
        }
    };
    (tell, reports)
}

fn backlog_max(report: &Report) -> usize {
    match report {
        Report::Saved { .. }
        | Report::Playable { .. }
        | Report::Sealed { .. }
        | Report::Fetched { .. }
        | Report::NeedsTicket { .. }
        | Report::Left { .. }
        | Report::SetAside { .. } => UNLIMITED,
        Report::Phase { done_bytes: 1.., .. } => BACKLOG_MAX,
        Report::Peer(report) if matches!(**report, runtime::Report::Progress(_)) => BACKLOG_MAX,
        _ => REPORTS_MAX,
    }
}

fn run(mut options: Options, pace: &Pace) -> Result<(), Error> {
    options.peer.check()?;
    // A failure here is met again, by the update that finishes a half updated game in spite of it.
    if let Ok(manifest) = origins::past_a_fork(&options.peer, &pace.controls) {
        options.peer.manifest = manifest;
    }
    match draw_a_lot(&options, &pace.controls) {
        Ok(manifest) => options.peer.manifest = manifest,
        Err(error) if options.fetch_only || error.is_interruption() => return Err(error),
        Err(error) => return Err(finish_despite(error, &options.install, options.disk_max, pace)),
    }
    let session = Session::new(options.linger, pace);
    let served = converge(&mut options, pace, &session)?;
    lingering::follow(served, options, pace, &session)
}

/// Updates to one release after another, for as long as the channel goes on before the game is ready. The `options`
/// are left with the last.
pub(crate) fn converge(
    options: &mut Options,
    pace: &Pace,
    session: &Session,
) -> Result<Served, Error> {
    // The channel has gone back to the installed release, which needs a ticket only if something is to be fetched.
    let mut has_skipped_a_ticket = false;
    loop {
        // What was heard of one release does not hold for the next.
        let (_heartbeat, pace) =
            &Heartbeat::start(&Pace::new(pace.controls.clone(), pace.tell.clone()))?;
        let (error, manifest) = match update_or_finish(options, pace, session) {
            Ok(served) => return Ok(served),
            Err(error) => {
                (overtaken(&error, options, pace).unwrap_or(error), &options.peer.manifest)
            }
        };
        let playable = pace.playable.get();
        let next = match (&error, manifest.followed()) {
            // The launcher may have started the game, whose files the next release would change.
            (Error::Superseded(_), _) if playable.is_some() => {
                return Err(match pace.withdrawn.get() {
                    Some(reason) => runtime::Error::Withdrawn(reason.clone()).into(),
                    None => Error::SupersededInPlay(playable.cloned().unwrap_or_default()),
                });
            }
            (Error::Superseded(heard), Some(_)) => {
                switching::await_release(heard, options.ask_for, pace)
            }
            // Only an origin's ledger can show a first install that a name with no suffix is a channel's.
            (Error::Superseded(_), None) => {
                let name = options.peer.location.as_deref().map(runtime::file_name_of);
                return Err(runtime::Error::NotAChannel(name.unwrap_or_default().into()).into());
            }
            (Error::Runtime(runtime::Error::NoTicket(_) | runtime::Error::BadTicket { .. }), _)
                if has_skipped_a_ticket =>
            {
                Ok(manifest.clone())
            }
            _ if error.code() == runtime::Code::Withdrawn && playable.is_none() => {
                let memory = memory_of(&options.install).ok().flatten();
                let heard = memory.map_or_else(|| manifest.clone(), |it| manifest.with_memory(&it));
                switching::successor(&heard, pace).ok_or(error)
            }
            _ => {
                if error.is_for_the_studio() {
                    runtime::report_failure(&options.peer, error.code());
                }
                return Err(error);
            }
        };
        has_skipped_a_ticket = next
            .as_ref()
            .is_ok_and(|it| it.id() != manifest.id() && holds(&options.install, it.id()));
        let peer_for = |manifest| match has_skipped_a_ticket {
            true => Ok(runtime::Options { manifest, ..options.peer.clone() }),
            false => switching::options_for(manifest, &options.peer, options.ask_for, pace),
        };
        match next.and_then(peer_for) {
            Err(Error::Stopped) if pace.controls.is_cancelled() => {
                return cancel_run(&options.install, options.fetch_only).and(Err(Error::Stopped));
            }
            peer => options.peer = peer?,
        }
    }
}

/// The release for the named cohort, or for a new seed if the install has none. Otherwise the loader has chosen it.
fn draw_a_lot(options: &Options, controls: &Controls) -> Result<Manifest, Error> {
    let manifest = &options.peer.manifest;
    let Some(Cohort { seed: kept, .. }) = manifest.cohort() else { return Ok(manifest.clone()) };
    let named = options.cohort.as_deref().map(Cohort::seed_of);
    let seed = named.or(kept).unwrap_or_else(rand::random);
    if kept == Some(seed) {
        return Ok(manifest.clone());
    }
    switching::for_seed(manifest, seed, controls)
}

/// [`Error::Superseded`], if an origin has a later ledger, so that this `error` may come only of a stale copy of the channel.
fn overtaken(error: &Error, options: &Options, pace: &Pace) -> Option<Error> {
    let asked = &options.peer.manifest;
    asked.followed().filter(|_| error.may_come_of_a_stale_ledger())?;
    let heard = origins::ask(&options.peer, &pace.controls).ok()?.manifest;
    (heard.ledger() != asked.ledger()).then(|| Error::Superseded(heard.into()))
}

fn holds(install: &Path, release: patchswarm_trust::PatchId) -> bool {
    installed(install).ok().flatten().is_some_and(|it| it.release == release)
}

fn is_half_updated_to(install: &Path, release: patchswarm_trust::PatchId) -> bool {
    let found = installed(install).ok().flatten();
    found.is_some_and(|it| it.release == release && it.condition == Condition::HalfUpdated)
}

/// Whatever becomes of the release that is offered, a game that was a mix of two versions ends whole.
///
/// A URL may give what is refused, such as an older release, while the game is half updated to the one
/// that it gave before. The update then goes on with that one, as if the URL gave nothing.
fn update_or_finish(options: &Options, pace: &Pace, session: &Session) -> Result<Served, Error> {
    // Read first, since the record drops it once the game is whole.
    let kept = options.peer.location.as_ref().map(|it| kept_manifest(&options.install, it));
    let mut updated = remember_pin(&options.install, options.peer.publisher)
        .and_then(|()| ensure_unexpired(&options.peer, &pace.controls))
        .and_then(|()| update(options, pace, session));
    if let Err(error) = &updated
        && matches!(
            error,
            Error::Older { .. }
                | Error::OlderChannel { .. }
                | Error::OtherChannel { .. }
                | Error::ChannelExpired
                | Error::Runtime(runtime::Error::StoppedKey(_))
                | Error::SealedMidway { .. }
        )
        && let Some(Ok(Some(runtime::Loaded { manifest, found_at }))) = kept
    {
        tracing::warn!(%error, "the game is half updated, so the same release is used again");
        let peer = runtime::Options { manifest, found_at, ..options.peer.clone() };
        let kept = Options { peer, ..options.clone() };
        updated = match error {
            Error::SealedMidway { .. } => {
                finish_first(kept, pace, session).and_then(|()| update(options, pace, session))
            }
            _ => update(&kept, pace, session),
        };
    }
    match updated {
        Err(error) if !options.fetch_only && !error.is_interruption() => {
            Err(finish_despite(error, &options.install, options.disk_max, pace))
        }
        updated => updated,
    }
}

/// For an update that could not start, as without its manifest. If the game is a mix of two versions, this finishes it
/// from what is on the disk, within [`disk_max`](Options::disk_max). It returns the same `error`, or else why
/// the game could not be finished. Before that, `tell` gets each [`Report::SetAside`] and [`Report::Left`].
pub fn finish_after<E: From<Error>>(
    error: E,
    install: &Path,
    disk_max: Option<u64>,
    controls: &Controls,
    tell: impl FnMut(Report),
) -> E {
    if controls.is_stopped() {
        return error;
    }
    let (sender, reports) = std::sync::mpsc::channel();
    let keep = move |report| {
        if matches!(report, Report::SetAside { .. } | Report::Left { .. }) {
            sender.send(report).ok();
        }
    };
    let error =
        finish_despite(error, install, disk_max, &Pace::new(controls.clone(), Arc::new(keep)));
    reports.try_iter().for_each(tell);
    error
}

fn finish_despite<E: From<Error>>(
    error: E,
    install: &Path,
    disk_max: Option<u64>,
    pace: &Pace,
) -> E {
    let is_half_updated = |it: Installed| it.condition == Condition::HalfUpdated;
    if !installed(install).ok().flatten().is_some_and(is_half_updated) {
        return error;
    }
    lock(install)
        .and_then(|(_lock, disk)| finish_mixed(&disk, pace, None, disk_max.unwrap_or(u64::MAX)))
        .err()
        .map_or(error, E::from)
}

/// Ends a begun update that needs the network, since the wait for a key may take days.
fn finish_first(kept: Options, pace: &Pace, session: &Session) -> Result<(), Error> {
    let tell = pace.tell.clone();
    let all_but_the_save = move |report| match report {
        Report::Saved { .. } | Report::Playable { .. } => {}
        _ => tell(report),
    };
    let reporter = pace.reporter.clone();
    let mut pace = Pace::new(pace.controls.clone(), Arc::new(all_but_the_save));
    pace.reporter = reporter;
    match update(&Options { linger: Duration::ZERO, parts: None, ..kept }, &pace, session) {
        // It is refused only if it had not touched the game, and it is then taken off the record.
        Ok(_) | Err(Error::Superseded(_) | Error::Runtime(runtime::Error::Withdrawn(_))) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Refuses what is not the release of the game that the caller has named.
pub(crate) fn check_meant(options: &Options) -> Result<(), Error> {
    let manifest = crate::release::with_its_game(&options.peer.manifest);
    runtime::check_pin(&manifest, options.peer.publisher)?;
    let offered = manifest.game().filter(|_| manifest.index().is_some()).ok_or(Error::NotARelease);
    // An index that cannot be read names no game, and says why.
    let offered =
        offered.or_else(|error| Release::maybe_sealed(manifest.clone(), None).and(Err(error)))?;
    crate::release::ensure_product(offered.product(), options.product.as_deref())
}

fn update(options: &Options, pace: &Pace, session: &Session) -> Result<Served, Error> {
    let Options { install, linger, peer, .. } = options;
    check_meant(options)?;
    let (_lock, disk) = lock(install)?;
    disk.make_room_for_readers();
    let manifest = Profile::read(&disk)?.vet(Some(&disk), options.request())?;
    remember(&disk, &manifest)?;
    let is_drawn =
        options.cohort.is_some() || manifest.channel_state().is_some_and(|it| it.next.is_some());
    if let Some(seed) = manifest.cohort().and_then(|it| it.seed).filter(|_| is_drawn) {
        keep_seed(&disk, seed)?;
    }
    // A half updated game's kept manifest may be behind its channel, and is finished all the same.
    if origins::is_superseded(&manifest) && !is_half_updated_to(install, manifest.id()) {
        return Err(Error::Superseded(manifest.into()));
    }
    let peer = runtime::Options { manifest, ..kept_within(&disk, install, peer) };
    let (state, is_open) = (peer.place(&peer.state), peer.manifest.terms().open);
    runtime::remember_withdrawal(state.clone(), &peer.manifest);
    let (wishes, mut release) =
        (options.wishes(), Release::maybe_sealed(peer.manifest.clone(), None)?);
    if release.is_sealed() {
        let manifest = runtime::amended_manifest(&peer.state, &peer.manifest)?;
        release = Choice::read(&disk)?.open(&manifest)?;
    }
    let remember = |heard: &_| remember(&disk, heard);
    let mut swarm = Swarm::new(peer, Download::folder(&disk), session, pace.clone());
    (swarm.lingers, swarm.ask_for, swarm.remember) =
        (!linger.is_zero(), options.ask_for, &remember);

    let updated = work(&disk, &mut release, (options, &wishes), &mut swarm, pace);
    let updated = updated.map_err(Error::told_as_in_use);
    // A game that was half updated has been finished without a question, and a withdrawal may come
    // with the channel that names its successor.
    let updated = match updated {
        Err(error) if error.code() != runtime::Code::Withdrawn => Err(error),
        updated if pace.playable.get().is_some() => updated,
        _ => swarm.ensure_live().and(updated),
    };
    let mut served = Ok(None);
    if updated.is_ok() {
        tell_of_success(&release, options.fetch_only, &swarm, pace);
        served = lingering::serve(&disk, &mut swarm, options, pace);
    }
    let may_switch = |error: &Error| {
        matches!(error, Error::Superseded(_)) || error.code() == runtime::Code::Withdrawn
    };
    let goes_on = matches!(served, Ok(Some(_)));
    let ended = match goes_on
        || session.is_in_the_background()
        || updated.as_ref().is_err_and(may_switch)
    {
        true => swarm.step_aside(),
        false => swarm.finish(),
    };
    if goes_on {
        return Ok(served);
    }
    // Or the studio would count each run that fails before its download as another player.
    if is_open && updated.as_ref().is_err_and(Error::is_for_the_studio) {
        runtime::settle_identity(state).ok();
    }
    tidy_up(&disk, release.manifest(), options, &updated, pace)?;
    updated?;
    Ok(match served.and(ended) {
        // The peer was there only to ask, and this came too late to keep the release out.
        Err(error) if error.code() == runtime::Code::Withdrawn && linger.is_zero() => Ok(None),
        Err(error) if error.code() != runtime::Code::Withdrawn => {
            tracing::warn!(%error, "the game is ready, but is not served to others");
            Ok(None)
        }
        ended => ended.map(|()| None),
    })
}

/// Deletes what an update that has ended so has no more use for.
fn tidy_up(
    disk: &Disk,
    manifest: &Manifest,
    options: &Options,
    updated: &Result<(), Error>,
    pace: &Pace,
) -> Result<(), Error> {
    let clear_away = || crate::install::clear_away(disk, Some(manifest));
    if !options.fetch_only && matches!(updated, Ok(()) | Err(Error::BehindLink { .. })) {
        // The game is ready all the same, and the next run tries again.
        clear_away().inspect_err(|error| tracing::warn!("{error}")).ok();
    } else if pace.controls.is_cancelled() && updated.is_err() {
        // An earlier fetch that has ended is not this one's to delete.
        let is_spared = options.fetch_only && crate::install::is_fetched(disk, manifest)?;
        let own = Some(manifest).filter(|_| !is_spared);
        let is_cleared = crate::install::clear_cancelled(disk, own, options.fetch_only)?;
        if matches!(updated, Err(Error::Stopped)) {
            ensure_nothing_kept(disk, is_cleared)?;
        }
    }
    if updated.as_ref().is_err_and(|it| it.code() == runtime::Code::Withdrawn)
        && let Err(error) = crate::install::unreserve(disk, manifest)
    {
        tracing::warn!(%error, "the download of the withdrawn release is kept");
    }
    Ok(())
}

fn tell_of_success(release: &Release, fetch_only: bool, swarm: &Swarm, pace: &Pace) {
    tell_of_a_withdrawal(swarm, pace);
    let (version, (swarm_bytes, mirror_bytes)) =
        (release.index().version.clone(), swarm.received());
    (pace.tell)(match fetch_only {
        true => Report::Fetched { version, swarm_bytes, mirror_bytes },
        false => Report::Saved { version, swarm_bytes, mirror_bytes },
    });
}

/// A game that was half updated is finished in spite of one, and its launcher must know.
fn tell_of_a_withdrawal(swarm: &Swarm, pace: &Pace) {
    if let Ok(Some(reason)) = swarm.withdrawal()
        && pace.withdrawn.get().is_none()
    {
        tracing::warn!(reason, "the game is whole, but its publisher has withdrawn this version");
        (pace.tell)(Report::Peer(runtime::Report::Withdrawn { reason }.into()));
    }
}

fn work(
    disk: &Disk,
    release: &mut Release,
    (options, wishes): (&Options, &Wishes),
    swarm: &mut Swarm,
    pace: &Pace,
) -> Result<(), Error> {
    if release.is_sealed() {
        if !options.fetch_only {
            finish_mixed(disk, pace, None, wishes.disk_max)?;
        }
        let patience = (!options.fetch_only).then_some(options.wait_for_key);
        preload(disk, release, (wishes, patience), swarm, pace)?;
    }
    match options.fetch_only {
        true if release.is_sealed() => swarm.ensure_current(),
        true => {
            let parts = Choice::read(disk)?.parts(
                Some(disk),
                release,
                wishes.parts.as_ref(),
                &pace.controls,
            )?;
            Job::new(disk, &release.with_parts(&parts), pace)?.fetch(wishes, swarm)
        }
        false => crate::install::run(disk, release, pace, wishes, swarm),
    }
}

/// The first thing that an update does, so that the pin outlasts whatever becomes of the run.
pub(crate) fn remember_pin(install: &Path, pinned: Option<runtime::PeerId>) -> Result<(), Error> {
    match pinned {
        // Notes that cannot be read are met again when the release is admitted.
        Some(publisher) if matches!(crate::install::pinned_publisher(install), Ok(None)) => {
            let (_lock, disk) = lock(install)?;
            crate::install::pin_first(&disk, publisher)
        }
        _ => Ok(()),
    }
}

/// Deletes what stopped updates have fetched and staged. The error says if anything is kept. It is for a
/// [cancel](Controls::cancel) that came before the update had its manifest, or after it had ended.
pub fn cancel(install: &Path) -> Result<(), Error> {
    cancel_run(install, false)
}

/// The same. If the run was [only to fetch](Options::fetch_only), the game's choice of parts stays.
pub fn cancel_run(install: &Path, fetch_only: bool) -> Result<(), Error> {
    let own = install.join(OWN_FOLDER);
    if files::if_present(own.symlink_metadata()).to("read", &own)?.is_none() {
        return Ok(());
    }
    let (_lock, disk) = lock(install)?;
    ensure_nothing_kept(&disk, crate::install::clear_cancelled(&disk, None, fetch_only)?)
}

fn ensure_nothing_kept(disk: &Disk, is_cleared: bool) -> Result<(), Error> {
    let folder = disk.place(&Download::folder(disk));
    match files::if_present(folder.symlink_metadata()).to("read", &folder)? {
        _ if !is_cleared => Err(Error::CancelledMidway),
        Some(_) => Err(Error::CancelledButKept),
        None => Ok(()),
    }
}

/// The peer reaches what it has in the updater's folder as the updater does.
fn kept_within(disk: &Disk, install: &Path, peer: &runtime::Options) -> runtime::Options {
    let own = disk.own("");
    let state = peer.state.strip_prefix(install.join(OWN_FOLDER));
    let state = state.map_or_else(|_| peer.state.clone(), |name| own.join(name));
    runtime::Options { state, root: Some(disk.place(&own)), ..peer.clone() }
}

pub(crate) fn lock(install: &Path) -> Result<(Lock, Disk), Error> {
    let take = || {
        files::create_folder(install)?;
        // The way to the game may lead through links. But whoever owns its folder could swap ours.
        let root = files::create_own_folder(install.canonicalize().to("read", install)?)?;
        let own = files::create_own_folder(root.join(OWN_FOLDER))?;
        Ok(Lock::take(own.join("lock"))?.map(|lock| (lock, Disk::of(own, root))))
    };
    let lock = take().map_err(|error| match &error {
        runtime::Error::File { reason, .. }
            if [ErrorKind::PermissionDenied, ErrorKind::ReadOnlyFilesystem]
                .contains(&reason.kind()) =>
        {
            Error::ReadOnly(install.into())
        }
        runtime::Error::NotOurs(path) if !path.ends_with(OWN_FOLDER) => {
            Error::OtherOwner(install.into())
        }
        _ => error.into(),
    })?;
    lock.ok_or_else(|| Error::InstallInUse(install.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_reader_is_told_of_every_file_that_was_set_aside() {
        let (tell, reports) = report_queue();
        for _ in 0..2 * REPORTS_MAX {
            tell(Report::SetAside { path: "mod".into(), to: "aside/mod".into() });
        }
        assert_eq!(reports.len(), 2 * REPORTS_MAX);
    }
}
