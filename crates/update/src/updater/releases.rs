//! The loop over releases: an update follows its channel until the game is ready.

use std::path::Path;

use patchswarm_runtime::{self as runtime, Controls, Manifest};
use patchswarm_trust::Cohort;

use super::Options;
use super::finishing::{finish_despite, update_or_finish};
use super::serving::Served;
use crate::heartbeat::Heartbeat;
use crate::install::{Pace, memory_of};
use crate::locking::{cancel_run, has_own_folder, lock};
use crate::session::Session;
use crate::{Error, installed, origins, switching};

/// Leaves the `options` with the release that the channel gives this install.
pub(super) fn choose_first(options: &mut Options, pace: &Pace) -> Result<(), Error> {
    // A failure here is met again, by the update that finishes a half updated game in spite of it.
    if let Ok(manifest) = origins::past_a_fork(&options.peer, &pace.controls) {
        options.peer.manifest = manifest;
    }
    match draw_a_lot(options, &pace.controls) {
        Ok(manifest) => options.peer.manifest = manifest,
        Err(error) if options.fetch_only || error.is_interruption() => return Err(error),
        Err(error) => return Err(finish_despite(error, &options.install, options.disk_max, pace)),
    }
    Ok(())
}

/// Updates to one release after another, for as long as the channel goes on before the game is ready. The `options`
/// are left with the last.
pub(super) fn converge(
    options: &mut Options,
    pace: &Pace,
    session: &Session,
) -> Result<Served, Error> {
    let mut passed = None;
    follow_the_channel(options, pace, session, &mut passed).map_err(|error| {
        // That code says that the game is unchanged.
        match passed.filter(|_| error.code() == runtime::Code::Unconfirmed) {
            Some((_, Some(reason))) => runtime::Error::Withdrawn(reason).into(),
            Some((version, None)) => Error::SuccessorUnconfirmed(version),
            None => error,
        }
    })
}

/// Leaves in `passed` the last [`Pace::passed`].
fn follow_the_channel(
    options: &mut Options,
    pace: &Pace,
    session: &Session,
    passed: &mut Option<(String, Option<String>)>,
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
        *passed = pace.passed.get().cloned().or(passed.take());
        // No second update may begin while this one waits for the next release.
        let may_go_on =
            matches!(error, Error::Superseded(_)) || error.code() == runtime::Code::Withdrawn;
        let held = (may_go_on && has_own_folder(&options.install)).then(|| lock(&options.install));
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
        let peer = next.and_then(peer_for);
        drop(held);
        match peer {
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
