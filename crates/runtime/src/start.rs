//! From options to a running peer. Whatever the user can get wrong is found out here.

use std::cell::Cell;
use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use patchswarm_protocol::statements::Why;
use patchswarm_protocol::{Event, Progress, Settings, Stored};
use patchswarm_trust::{CHAIN_LEN_MAX, Identity, Manifest, PeerId, Ticket, VerifyError};

use crate::clock::Clock;
use crate::driver::{Driver, Links, Timer};
use crate::opened::{Build, Opened};
use crate::patch::{
    Attempt, Clear, Custody, Download, Found, GiveUp, ObjectDownload, Selected, Source,
};
use crate::record::Record;
use crate::report::Reports;
use crate::state::{Kept, Resume, State, is_any_unlisted};
use crate::workers::joined;
use crate::{
    Act, Cleared, Controls, Ending, Error, KeeperSetup, Keepers, Options, Part, Report, Tell,
    ask_without_a_peer, platform,
};

const CHECKING_EVERY: Duration = Duration::from_secs(1);

pub(crate) async fn run(
    options: Options,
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
    // Off this thread, since it may hash a whole patch, and a signal must be heard meanwhile.
    let (own_options, own_controls) = (options.clone(), controls.clone());
    let hashed = Arc::new(AtomicU64::new(0));
    let (own_hashed, asking) = (hashed.clone(), controls.clone());
    // Hashing asks this before each generation, which is also how we learn how far it has come.
    let stopped = move || {
        own_hashed.fetch_add(1, Ordering::Relaxed);
        own_controls.is_stopped() || own_controls.wishes().leave
    };
    let own_reports = reports.clone();
    let tell = move |report| own_reports.send(report);
    let opened = tokio::select! {
        opened = tokio::task::spawn_blocking(move || open(&own_options, watcher, &stopped, &asking, &tell)) => opened,
        never = report_checking(&options, &hashed, &reports) => match never {},
    };
    let Some(opened) = joined(opened)? else { return Ok(Ending::Stopped) };
    reports.tell_of_set_aside(opened.custody.patch().aside.take_untold());

    let options = Options { manifest: Manifest::clone(&opened.settings.manifest), ..options };
    let options = with_a_keeper(options)?;
    let is_empty = options.manifest.layout().size() == 0;
    let is_witness = || is_any_unlisted(opened.settings.convicted.iter(), &opened.settings.memos);
    let is_done = matches!(opened.found, Found::Output(_))
        && matches!(options.part, Part::Player { linger, .. } if is_empty || linger.is_zero());
    if is_done && (is_empty || !is_witness()) {
        return end_offline(opened, &reports);
    }
    match Links::bind(&options, &opened.settings).await {
        Err(error) if is_done => {
            tracing::warn!(%error, "a proof is left for the next run to hand over");
            end_offline(opened, &reports)
        }
        Err(error) => Err(error),
        Ok(links) => {
            let (network, is_in_loop) = (links.network().clone(), options.runs_in_the_loop());
            let drive = async move |timer| {
                Driver::start(&options, opened, links, build, &controls, reports)?.run(timer).await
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
    options: &Options,
    watcher: Sender<Infallible>,
    stopped: GiveUp,
    controls: &Controls,
    tell: Tell,
) -> Result<Option<Opened>, Error> {
    ensure_usable(options)?;
    let manifest = &options.manifest;
    let state = Arc::new(State::open(options.place(&options.state), manifest)?.watched_by(watcher));
    let options = &Options { manifest: state.amended_manifest()?, ..options.clone() };
    let manifest = &options.manifest;
    if let Part::Player { .. } = options.part
        && let Err(withdrawn) = ensure_not_withdrawn(manifest, &state)
    {
        if let Err(error) = give_name_back(options, &state, stopped) {
            tracing::warn!(%error, "the output did not get its name back");
        }
        return Err(withdrawn);
    }
    let mut clock = Clock::new(options.clock_shift.as_deref())?;
    ensure_unexpired(options, clock.read().now.wall_ms)?;
    let (identity, ticket) = credentials(options, &state, controls)?;
    let record = Record::open(options.record.as_deref())?;
    let evidence = state.evidence()?;
    let floods = evidence.recover()?;
    let (journal, memos) = state.memos()?;
    let is_confirmed = Cell::new(false);
    let clear = || {
        let cleared = clear_without_a_peer(options, &state, controls, tell)?;
        is_confirmed.set(cleared.as_ref().is_some_and(Cleared::is_confirmed));
        Ok(cleared)
    };
    let opened = open_patch(options, &identity, &state, stopped, &clear)?;
    let Some((custody, stored, found)) = opened else { return Ok(None) };
    let must_ask = options.needs_confirmation && matches!(found, Found::Output(_));
    if must_ask && !is_confirmed.get() && clear()?.is_none() {
        return Ok(None);
    }
    let stored =
        if stored == Stored::Nothing && state.has_labels() { Stored::OnlyLabels } else { stored };

    let resume = resume_of(options, &state);
    let waited = match stored {
        Stored::Everything => Duration::ZERO,
        Stored::Nothing | Stored::OnlyLabels | Stored::Unknown => {
            resume.waited(clock.read().now.wall_ms)
        }
    };
    let settings = Settings {
        manifest: Arc::new(manifest.clone()),
        identity,
        role: options.part.role(),
        ticket,
        selection: custody.patch().selected.as_ref().map(Selected::selection),
        stored,
        convicted: evidence.culprits()?,
        convicted_late: evidence.late().culprits_by_age()?,
        memos,
        contacts: [options.contacts.as_slice(), &resume.contacts].concat(),
        register: Default::default(),
        unproven_contacts: resume.unproven.min(resume.contacts.len()),
        places: options.places(),
        waited,
        linger: options.part.linger(),
        block_cost: manifest.layout().block_len(),
        chain_len: CHAIN_LEN_MAX,
        seed: rand::random(),
    };
    let kept = Kept { evidence, floods, memos: journal };
    let is_confirmed = is_confirmed.get();
    Ok(Some(Opened { settings, state, kept, custody, found, is_confirmed, clock, record }))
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
            open_patch(options, &state.identity()?, state, stopped, &|| Ok(None))?
    {
        download.put_back()?;
    }
    Ok(())
}

fn credentials(
    options: &Options,
    state: &State,
    controls: &Controls,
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
    let peer: PeerId = identity.id();
    let fitting = options.ticket.clone().filter(|it| it.may_admit(manifest, &peer).is_ok());
    let mut ticket = fitting.or_else(|| state.ticket(&peer));
    if let (None, Some(login), false) = (&ticket, &options.login, manifest.terms().open) {
        let given = ticket.insert(crate::service::ticket_for(login, manifest, peer, controls)?);
        if let Err(error) = state.keep_ticket(given) {
            tracing::warn!(%error, "the next run will ask for a ticket again");
        }
        // The service knows of an unban before a cache's list of seeders does.
        if given.may_admit(manifest, &peer) == Err(VerifyError::TicketBarred) {
            return Ok((identity, ticket));
        }
    }
    let ticket = ticket.or_else(|| options.ticket.clone());
    match &ticket {
        Some(ticket) => {
            ticket
                .may_admit(manifest, &peer)
                .map_err(|reason| Error::BadTicket { peer, reason })?;
        }
        None if !manifest.terms().open => return Err(Error::NoTicket(peer)),
        None => {}
    }
    Ok((identity, ticket))
}

fn open_patch(
    options: &Options,
    identity: &Identity,
    state: &Arc<State>,
    stopped: GiveUp,
    clear: Clear,
) -> Result<Option<(Custody, Stored, Found)>, Error> {
    let manifest = &options.manifest;
    let (output, repair) = match &options.part {
        Part::Player { output, repair, .. } => (output, *repair),
        Part::Origin { path, repair, .. } | Part::Seeder { path, repair } => {
            let source = Source::open(path, *repair, manifest, identity, state, stopped)?;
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
fn end_offline(opened: Opened, reports: &Reports) -> Result<Ending, Error> {
    let Opened { settings, custody, found, is_confirmed, mut clock, mut record, .. } = opened;
    if let (Custody::Download(download), Found::Output(verified)) = (&custody, found)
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
    reports.send(Report::Saved { swarm_bytes: 0, mirror_bytes: 0, confirmed: is_confirmed });
    Ok(Ending::Saved)
}
