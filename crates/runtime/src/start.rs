//! From options to a running peer. Whatever the user can get wrong is found out here.

use std::cell::Cell;
use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use patchswarm_protocol::statements::Why;
use patchswarm_protocol::{Event, Progress, Settings, Stored};
use patchswarm_trust::{CHAIN_LEN_MAX, Identity, Manifest, Ticket};
use tokio::sync::mpsc::UnboundedSender;

use crate::clock::Clock;
use crate::driver::{Driver, Links, OpenedNode, Timer};
use crate::opened::{Build, OpenedRelease, Reply};
use crate::patch::{
    Attempt, Clear, Custody, Download, Found, Gathered, GiveUp, ObjectDownload, Selected, Source,
};
use crate::record::Record;
use crate::report::Reports;
use crate::state::{Kept, Resume, State, is_any_unlisted};
use crate::swarms::{Call, Entry, Inbox, Swarms, Tenure};
use crate::tickets::ticket_to_start_with;
use crate::workers::joined;
use crate::{
    Act, Cleared, Controls, Ending, Error, KeeperSetup, Keepers, Options, Part, Report, Tell,
    ask_without_a_peer, host, platform,
};

const CHECKING_EVERY: Duration = Duration::from_secs(1);

pub(crate) async fn run(
    (options, swarms): (Options, Option<Swarms>),
    build: Build,
    controls: Controls,
    reports: Reports,
    watcher: Sender<Infallible>,
) -> Result<Ending, Error> {
    if options.stop_on_signals {
        let (signal, controls) =
            (platform::stop_signal().map_err(Error::System)?, controls.clone());
        tokio::spawn(async move {
            signal.await;
            controls.stop();
        });
    }
    let mut build = Some(build);
    loop {
        let (reply, answer) = Reply::new();
        let opened = open_off_thread(
            (&options, swarms.clone()),
            (&controls, &reports, reply),
            watcher.clone(),
        )
        .await?;
        let Some((mut release, place)) = opened else { return Ok(Ending::Stopped) };
        reports.tell_of_set_aside(release.custody.patch().aside.take_untold());
        match place {
            Place::In(node) => drop(node.send(Call::Join(release.into()))),
            Place::Own(node) => {
                release.options = with_a_keeper(release.options)?;
                let build = build.take().expect("a node answers the release that has founded it");
                match node.inbox.as_ref().map(|it| it.tenure.clone()) {
                    Some(tenure) => found_a_node(release, *node, build, tenure)?,
                    None => drive(release, *node, build).await,
                }
            }
        }
        if let Some(ended) = answer.await.expect("the node's thread has panicked") {
            return ended;
        }
    }
}

/// The node that is to hold a release.
enum Place {
    Own(Box<OpenedNode>),
    In(UnboundedSender<Call>),
}

/// Opening may hash a whole patch, and a signal must be heard meanwhile.
async fn open_off_thread(
    (options, swarms): (&Options, Option<Swarms>),
    (controls, reports, reply): (&Controls, &Reports, Reply),
    watcher: Sender<Infallible>,
) -> Result<Option<(OpenedRelease, Place)>, Error> {
    let (own_options, own_controls) = (options.clone(), controls.clone());
    let (hashed, owner) = (Arc::new(AtomicU64::new(0)), (controls.clone(), reports.clone(), reply));
    let own_hashed = hashed.clone();
    // Hashing asks this before each generation, which is also how we learn how far it has come.
    let stopped = move || {
        own_hashed.fetch_add(1, Ordering::Relaxed);
        own_controls.is_stopped() || own_controls.wishes().leave
    };
    tokio::select! {
        opened = tokio::task::spawn_blocking(move || open((&own_options, swarms), watcher, &stopped, owner)) => joined(opened),
        never = report_checking(options, &hashed, reports) => match never {},
    }
}

/// Drives a node that other releases may join, on a thread that outlasts this one's peer.
fn found_a_node(
    release: OpenedRelease,
    node: OpenedNode,
    build: Build,
    tenure: Arc<Tenure>,
) -> Result<(), Error> {
    let run = move || {
        let (_timers, options) = (platform::FineTimers::start(), release.options.clone());
        let mut parts = Some((release, node));
        let driven = on_a_runtime(&options, async {
            let (release, node) = parts.take().expect("it is taken only here");
            drive(release, node, build).await;
        });
        driven.err().zip(parts).into_iter().for_each(|(error, it)| it.0.reply.give(Err(error)));
        // Only now are the port and the journals free.
        drop(tenure);
    };
    std::thread::Builder::new().name("node".into()).spawn(run).map(drop).map_err(Error::System)
}

/// Runs `work` on the runtime of the peer's host, or on one of its own.
pub(crate) fn on_a_runtime<T>(
    options: &Options,
    work: impl Future<Output = T>,
) -> Result<T, Error> {
    if let Some(host) = &options.host {
        return Ok(host.runtime().block_on(work));
    }
    let runtime = if options.runs_in_the_loop() {
        patchswarm_net::runtime()
    } else {
        host::network_threads()
    };
    let runtime = runtime.map_err(Error::System)?;
    let done = runtime.block_on(work);
    runtime.shutdown_timeout(host::STRAGGLERS_MAX);
    Ok(done)
}

/// Returns once the node has ended, and has answered all its releases.
async fn drive(release: OpenedRelease, node: OpenedNode, build: Build) {
    let (options, settings) = (&release.options, &node.settings);
    let is_empty = options.manifest.layout().size() == 0;
    let is_witness = || is_any_unlisted(settings.convicted.iter(), &settings.memos);
    let is_done = matches!(release.found, Found::Output(_))
        && matches!(options.part, Part::Player { linger, .. } if is_empty || linger.is_zero());
    if is_done && (is_empty || !is_witness()) {
        return end_offline(release, node);
    }
    match Links::bind(options, settings).await {
        Err(error) if is_done => {
            tracing::warn!(%error, "a proof is left for the next run to hand over");
            end_offline(release, node);
        }
        Err(error) => release.reply.give(Err(error)),
        Ok(links) => {
            let (network, is_in_loop) = (links.network().clone(), options.runs_in_the_loop());
            let drive = async move |timer| {
                if let Some(driver) = Driver::start(release, node, links, build) {
                    driver.run(timer).await;
                }
            };
            match is_in_loop {
                true => network.run_in_loop(|alarm| drive(Timer::Loop(alarm))).await,
                false => drive(Timer::of_runtime()).await,
            }
        }
    }
}

/// An origin that is no part of a server needs a desk too, or the studio could get no receipt from it.
fn with_a_keeper(options: Options) -> Result<Options, Error> {
    let (Part::Origin { key, .. }, None, Some(game)) =
        (&options.part, &options.keeper, options.manifest.game())
    else {
        return Ok(options);
    };
    let setup = KeeperSetup { state: options.state.clone(), spare: None, origin: Some(key.id()) };
    let keeper = Keepers::open(setup)?.keeper(game);
    keeper.recall(&options.manifest);
    keeper.trust_disk();
    Ok(Options { keeper: Some(keeper), ..options })
}

async fn report_checking(options: &Options, hashed: &AtomicU64, reports: &Reports) -> Infallible {
    let layout = options.manifest.layout();
    loop {
        tokio::time::sleep(CHECKING_EVERY).await;
        let done_bytes = hashed.load(Ordering::Relaxed) * layout.padded_len_max() as u64;
        let total_bytes = layout.size();
        if done_bytes > 0 {
            reports.send(Report::Checking { done_bytes: done_bytes.min(total_bytes), total_bytes });
        }
    }
}

/// `None` if the peer was stopped meanwhile.
fn open(
    (options, mut swarms): (&Options, Option<Swarms>),
    watcher: Sender<Infallible>,
    stopped: GiveUp,
    (controls, reports, reply): (Controls, Reports, Reply),
) -> Result<Option<(OpenedRelease, Place)>, Error> {
    ensure_usable(options)?;
    let (options, state) = open_state(options, &mut swarms, watcher, stopped)?;
    let mut clock = Clock::new(options.clock_shift.as_deref())?;
    ensure_unexpired(&options, clock.read().now.wall_ms)?;
    let (identity, ticket) = credentials(&options, &state, (&controls, &reports))?;
    // The journals take their room on the disk before the patch does.
    let gathered = swarms.as_ref().map(|it| it.gathered_in(options.manifest.swarm()));
    let mut place = match swarms.map(|it| it.enter(options.manifest.swarm())) {
        Some(Entry::Guest(node)) => Place::In(node),
        Some(Entry::Founder(inbox)) => {
            open_node(&options, &state, (&identity, &ticket), clock, Some(inbox))?
        }
        None => open_node(&options, &state, (&identity, &ticket), clock, None)?,
    };
    let is_confirmed = Cell::new(false);
    let clear = || {
        let cleared = clear_without_a_peer(&options, &state, &controls, &|it| reports.send(it))?;
        is_confirmed.set(cleared.as_ref().is_some_and(Cleared::is_confirmed));
        Ok(cleared)
    };
    let opened = open_patch(&options, &identity, (&state, gathered), stopped, &clear)?;
    let Some((custody, stored, found)) = opened else { return Ok(None) };
    let must_ask = options.needs_confirmation && matches!(found, Found::Output(_));
    if must_ask && !is_confirmed.get() && clear()?.is_none() {
        return Ok(None);
    }
    let stored =
        if stored == Stored::Nothing && state.has_labels() { Stored::OnlyLabels } else { stored };

    let (resume, mut present) = (resume_of(&options, &state), None);
    match (&mut place, &custody) {
        (Place::Own(node), _) => {
            let OpenedNode { settings, clock, .. } = &mut **node;
            settings.selection = custody.patch().selected.as_ref().map(Selected::selection);
            settings.stored = stored;
            settings.contacts = [options.contacts.as_slice(), &resume.contacts].concat();
            settings.unproven_contacts = resume.unproven.min(resume.contacts.len());
            if stored != Stored::Everything {
                settings.waited = resume.waited(clock.read().now.wall_ms);
            }
        }
        (Place::In(_), Custody::Objects(download)) => present = Some(download.objects_present()?),
        (Place::In(_), _) => {}
    }
    let is_confirmed = is_confirmed.get();
    let release = OpenedRelease {
        options,
        state,
        custody,
        found,
        stored,
        ticket,
        is_confirmed,
        present,
        controls,
        reports,
        reply,
    };
    Ok(Some((release, place)))
}

/// Also returns the options under what the folder has kept. The `swarms` stay only if the release can share a node.
fn open_state(
    options: &Options,
    swarms: &mut Option<Swarms>,
    watcher: Sender<Infallible>,
    stopped: GiveUp,
) -> Result<(Options, Arc<State>), Error> {
    let state = State::open(options.place(&options.state), &options.manifest)?.watched_by(watcher);
    let manifest = state.amended_manifest()?;
    // A server has a withdrawn release only to say so, which takes no part in a swarm.
    swarms.take_if(|_| !manifest.has_game_swarm() || manifest.withdrawal().is_some());
    let state = Arc::new(match options.folder_of_proofs() {
        Some(top) => state.under(&manifest).keeping_culprits_in(top, swarms.is_some()),
        None => state.under(&manifest),
    });
    let options = Options { manifest, ..options.clone() };
    if let Part::Player { .. } = options.part
        && let Err(withdrawn) = ensure_not_withdrawn(&options.manifest, &state)
    {
        if let Err(error) = give_name_back(&options, &state, stopped) {
            tracing::warn!(%error, "the output did not get its name back");
        }
        return Err(withdrawn);
    }
    Ok((options, state))
}

/// Its settings say nothing yet of what is on the disk, or of whom the last run knew.
fn open_node(
    options: &Options,
    state: &State,
    (identity, ticket): (&Identity, &Option<Ticket>),
    clock: Clock,
    inbox: Option<Inbox>,
) -> Result<Place, Error> {
    let record = Record::open(options.record.as_deref())?;
    let evidence = state.evidence()?;
    let floods = evidence.recover()?;
    let (journal, memos) = state.memos()?;
    let dated = [evidence.dated_culprits()?, evidence.late().culprits_by_age()?];
    let [convicted, convicted_late] = dated.each_ref().map(|it| it.iter().map(|it| it.0).collect());
    let settings = Settings {
        manifest: Arc::new(options.manifest.clone()),
        identity: identity.clone(),
        role: options.part.role(),
        ticket: ticket.clone(),
        selection: None,
        stored: Stored::Unknown,
        convicted,
        convicted_late,
        memos,
        contacts: Vec::new(),
        register: Default::default(),
        unproven_contacts: 0,
        places: options.places(),
        waited: Duration::ZERO,
        linger: options.part.linger(),
        block_cost: options.manifest.layout().block_len(),
        chain_len: CHAIN_LEN_MAX,
        seed: rand::random(),
    };
    let kept = Kept { evidence, dated, floods, memos: journal };
    Ok(Place::Own(Box::new(OpenedNode { settings, kept, clock, record, inbox })))
}

/// An update that knows no seeder begins with those of its last release, and tidies up after older ones.
fn resume_of(options: &Options, state: &State) -> Resume {
    let mut resume = state.resume();
    if options.selected.is_some() {
        if !resume.contacts.iter().any(|it| it.seeder) {
            let seeders = state.seeders_of_other_releases();
            resume.unproven += seeders.len();
            resume.contacts.extend(seeders);
        }
        if let Err(error) = state.forget_old_releases() {
            tracing::warn!(%error, "the notes of old releases were not deleted");
        }
    }
    resume
}

/// Asks before a save that no running peer makes. `None` if the peer was stopped meanwhile.
fn clear_without_a_peer(
    options: &Options,
    state: &State,
    controls: &Controls,
    tell: Tell,
) -> Result<Option<Cleared>, Error> {
    let act = if options.needs_confirmation { Act::Commit } else { Act::Save };
    let refusal = Mutex::new(None);
    let refused = || refusal.lock().unwrap_or_else(PoisonError::into_inner);
    let tell = |report: Report| {
        match report {
            _ if !options.needs_confirmation => return,
            Report::Superseded { release, .. } => *refused() = Some(Error::Superseded(release)),
            Report::Unconfirmed { reason: Why::Expired, .. } => {
                *refused() = Some(Error::ChannelExpired)
            }
            _ => {}
        }
        tell(report);
    };
    let (manifest, cleared) =
        ask_without_a_peer(options, act, (controls, &tell, &|| refused().is_some()))?;
    ensure_not_withdrawn(&manifest, state)?;
    refused().take().map_or(Ok(cleared), Err)
}

/// What can be refused before anything is written.
fn ensure_usable(options: &Options) -> Result<(), Error> {
    options.check()?;
    crate::check_pin(&options.manifest, options.publisher)?;
    if let Part::Player { output, .. } = &options.part
        && platform::is_reserved(output)
    {
        return Err(Error::ReservedName(output.clone()));
    }
    Ok(())
}

/// A clock that is to be corrected leaves this to the question before the save, which has an origin's time.
fn ensure_unexpired(options: &Options, wall_ms: u64) -> Result<(), Error> {
    let channel = options.manifest.ledger().zip(options.manifest.followed());
    let has_expired = channel.is_some_and(|(ledger, it)| ledger.has_expired(&it.name, wall_ms));
    let trusts_origins = options.clock_policy() == crate::ClockPolicy::TrustOrigins;
    match has_expired && options.is_a_lone_player() && !trusts_origins {
        true => Err(Error::ChannelExpired),
        false => Ok(()),
    }
}

/// A withdrawal is kept, since it may have come from where the next run does not find it.
fn ensure_not_withdrawn(manifest: &Manifest, state: &State) -> Result<(), Error> {
    let Some(reason) = manifest.withdrawal() else { return Ok(()) };
    if let Err(error) = state.keep_statements(manifest) {
        tracing::warn!(%error, "the publisher's statement was not saved");
    }
    Err(Error::Withdrawn(reason.into()))
}

/// An output that was taken back for a repair, which will now never be made.
fn give_name_back(options: &Options, state: &Arc<State>, stopped: GiveUp) -> Result<(), Error> {
    let Part::Player { output, repair: false, .. } = &options.part else { return Ok(()) };
    if Download::awaits_its_name(options.place(output), &options.manifest)?
        && let Some((Custody::Download(download), ..)) =
            open_patch(options, &state.identity()?, (state, None), stopped, &|| Ok(None))?
    {
        download.put_back()?;
    }
    Ok(())
}

fn credentials(
    options: &Options,
    state: &Arc<State>,
    owner: (&Controls, &Reports),
) -> Result<(Identity, Option<Ticket>), Error> {
    let manifest = &options.manifest;
    if let Part::Origin { key, .. } = &options.part {
        let index = manifest.origin_index(&key.id()).ok_or(Error::NotAnOrigin(key.id()))?;
        if usize::from(index) >= manifest.terms().origins.len() && options.listen.is_none() {
            return Err(Error::NoAddress);
        }
        return Ok((Identity::clone(key), None));
    }
    if options.root.as_ref().is_some_and(|root| options.state.starts_with(&**root)) {
        state.tie_to_this_place(options.ticket.as_ref())?;
    }
    let identity = state.identity()?;
    let ticket = ticket_to_start_with(options, state, identity.id(), owner)?;
    Ok((identity, ticket))
}

fn open_patch(
    options: &Options,
    identity: &Identity,
    (state, gathered): (&Arc<State>, Option<Arc<Gathered>>),
    stopped: GiveUp,
    clear: Clear,
) -> Result<Option<(Custody, Stored, Found)>, Error> {
    let manifest = &options.manifest;
    let (output, repair) = match &options.part {
        Part::Player { output, repair, .. } => (output, *repair),
        Part::Origin { path, repair, .. } | Part::Seeder { path, repair } => {
            let source = Source::open(path, *repair, manifest, identity, state, gathered, stopped)?;
            return Ok(source.map(|(source, stored)| {
                (Custody::Source(source.into()), stored, Found::Leftovers)
            }));
        }
    };
    if options.selected.is_some() || manifest.layout().has_objects() {
        let (output, selected) = (options.place(output), options.selected.clone());
        let (download, found) = ObjectDownload::open(output, selected, manifest, identity, state)?;
        let stored =
            if matches!(found, Found::Nothing) { Stored::Nothing } else { Stored::Unknown };
        return Ok(Some((Custody::Objects(download.into()), stored, found)));
    }
    let Some((download, found)) =
        Download::open(options.place(output), repair, manifest, identity, state, stopped)?
    else {
        return Ok(None);
    };
    let (stored, found) = match found {
        Found::Output(_) => (Stored::Everything, found),
        // An empty patch never needs a peer.
        _ if manifest.layout().size() == 0 => {
            if matches!(found, Found::ToOverwrite) {
                let Some(cleared) = clear()? else { return Ok(None) };
                download.begin_overwriting(cleared)?;
            }
            let Attempt::Saved(verified) = download.save(stopped, clear)? else { return Ok(None) };
            (Stored::Everything, Found::Output(verified))
        }
        Found::Nothing => (Stored::Nothing, found),
        Found::Leftovers | Found::ToOverwrite => (Stored::Unknown, found),
    };
    Ok(Some((Custody::Download(download.into()), stored, found)))
}

/// For a player that has nothing to fetch and will serve nobody.
fn end_offline(release: OpenedRelease, node: OpenedNode) {
    let ended = save_offline(&release, node);
    release.reply.give(ended);
}

fn save_offline(release: &OpenedRelease, node: OpenedNode) -> Result<Ending, Error> {
    let OpenedRelease { custody, found, is_confirmed, reports, .. } = release;
    let OpenedNode { settings, mut clock, mut record, .. } = node;
    if let (Custody::Download(download), &Found::Output(verified)) = (custody, found)
        && !download.hand_over(verified)?
    {
        return Err(Error::OutputChanged(download.output().into()));
    }
    let progress = Progress {
        verified_bytes: custody.patch().wanted_bytes(),
        expelled: settings.convicted.len() as u32,
        ..Progress::default()
    };
    let t_us = clock.read().true_us;
    record.add(t_us, Event::Up { peer: settings.identity.id(), role: settings.role });
    record.add(t_us, Event::Saved { received_bytes: 0 });
    record.add(t_us, Event::Sample { received_bytes: 0, progress });
    record.flush()?;
    reports.send(Report::Saved { swarm_bytes: 0, mirror_bytes: 0, confirmed: *is_confirmed });
    Ok(Ending::Saved)
}
