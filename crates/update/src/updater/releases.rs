//! The loop over releases: an update follows its [channel](crate::channel) until the game is ready.

use std::path::Path;

use patchswarm_runtime::{self as runtime, Code, Manifest};

use super::Options;
use super::finishing::{finish_despite, update_or_finish};
use super::serving::Served;
use crate::heartbeat::Heartbeat;
use crate::install::Pace;
use crate::locking::cancel_under;
use crate::session::Session;
use crate::{Error, installed, switching};

/// Leaves the `options` with the release that the channel gives this install.
pub(super) fn choose_first(
    options: &mut Options,
    pace: &Pace,
    session: &Session,
) -> Result<(), Error> {
    match session.channel.first(&options.peer, &pace.controls) {
        Ok(manifest) => options.peer.manifest = manifest,
        Err(error) if options.fetch_only || error.is_interruption() => return Err(error),
        Err(error) => return Err(finish_despite(error, &session.lock, options.disk_max, pace)),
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
        match passed.filter(|_| error.code() == Code::Unconfirmed) {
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
        options.peer.manifest = session.channel.current(&options.peer.manifest);
        let error = match update_or_finish(options, pace, session) {
            Ok(served) => return Ok(served),
            Err(error) => error,
        };
        *passed = pace.passed.get().cloned().or(passed.take());
        let is_between = error.code() != Code::Stopped;
        let next = match error {
            Error::Runtime(runtime::Error::NoTicket(_) | runtime::Error::BadTicket { .. })
                if has_skipped_a_ticket =>
            {
                Ok(session.channel.current(&options.peer.manifest))
            }
            error => next_after(error, options, pace, session),
        };
        has_skipped_a_ticket = next.as_ref().is_ok_and(|it| {
            it.id() != options.peer.manifest.id() && holds(&options.install, it.id())
        });
        let peer = next.map(|manifest| runtime::Options { manifest, ..options.peer.clone() });
        let peer = peer.and_then(|peer| match has_skipped_a_ticket {
            true => Ok(peer),
            false => switching::options_for(&session.channel, peer, options.ask_for, pace),
        });
        match peer {
            // A wait between two releases has been cancelled. An update that lingers tidies up itself.
            Err(Error::Stopped)
                if is_between && pace.controls.is_cancelled() && !session.is_lingering() =>
            {
                return cancel_under(&session.lock, options.fetch_only).and(Err(Error::Stopped));
            }
            peer => options.peer = peer?,
        }
    }
}

/// The manifest with which to go on after this `error`, or else the error with which to end.
fn next_after(
    error: Error,
    options: &Options,
    pace: &Pace,
    session: &Session,
) -> Result<Manifest, Error> {
    let (channel, peer) = (&session.channel, &options.peer);
    // The launcher may have started the game, whose files the next release would change.
    let playable = pace.playable.get().filter(|_| !options.keep_current);
    match (&error, playable, peer.manifest.followed()) {
        (Error::Superseded(_), Some(version), _) => Err(match pace.withdrawn.get() {
            Some(reason) => runtime::Error::Withdrawn(reason.clone()).into(),
            None => Error::SupersededInPlay(version.clone()),
        }),
        // Only an origin's ledger can show a first install that a name with no suffix is a channel's.
        (Error::Superseded(_), None, None) => {
            let name = peer.location.as_deref().map(runtime::file_name_of);
            Err(runtime::Error::NotAChannel(name.unwrap_or_default().into()).into())
        }
        (Error::Superseded(heard), None, Some(_)) => {
            channel.hear(heard);
            switching::await_release(channel, peer, options.ask_for, pace)
        }
        (_, None, Some(_))
            if error.may_come_of_a_stale_ledger()
                && is_worth_another_try(&error, peer, pace, session)? =>
        {
            switching::await_release(channel, peer, options.ask_for, pace)
        }
        _ => {
            if error.is_for_the_studio() {
                runtime::report_failure(peer, error.code());
            }
            Err(error)
        }
    }
}

/// Whether the channel gives another release, or has a later state that may lift this `error`.
fn is_worth_another_try(
    error: &Error,
    peer: &runtime::Options,
    pace: &Pace,
    session: &Session,
) -> Result<bool, Error> {
    let channel = &session.channel;
    if error.may_spare_another_manifest() {
        channel.give_up_a_way_back(&channel.current(&peer.manifest));
    }
    let has_news = || match session.is_in_the_background() {
        true => channel.ask_when_due(peer, &pace.controls),
        false => channel.ask(peer, &pace.controls),
    };
    let Error::Runtime(runtime::Error::Withdrawn(reason)) = error else {
        return Ok(channel.has_gone_on(&peer.manifest) || has_news());
    };
    switching::await_a_reissue(channel, peer, reason, pace)?;
    // Nothing undoes a withdrawal, so only another release will do.
    while !channel.has_gone_on(&peer.manifest) && has_news() {}
    Ok(channel.has_gone_on(&peer.manifest))
}

fn holds(install: &Path, release: patchswarm_trust::PatchId) -> bool {
    installed(install).ok().flatten().is_some_and(|it| it.release == release)
}
