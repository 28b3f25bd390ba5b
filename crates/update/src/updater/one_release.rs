//! An update to one release, from taking the lock to tidying up.

use std::path::Path;

use patchswarm_runtime::{self as runtime, Manifest};

use super::Options;
use super::serving::{self, Served};
use crate::install::{
    Choice, Disk, Download, Pace, Profile, Supply, Wishes, finish_mixed, holding_of,
    keep_named_seed, keep_own_seed, remember,
};
use crate::locking::{ensure_nothing_kept, kept_within};
use crate::preload::preload;
use crate::session::Session;
use crate::swarm::Swarm;
use crate::{Condition, Error, Release, Report, installed, origins};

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

pub(super) fn update(options: &Options, pace: &Pace, session: &Session) -> Result<Served, Error> {
    let Options { install, linger, peer, .. } = options;
    check_meant(options)?;
    let disk = session.lock.disk()?;
    disk.make_room_for_readers();
    let manifest = Profile::read(&disk)?.vet(Some(&disk), options.request())?;
    let remember = |heard: &_| {
        session.channel.hear(heard);
        remember(&disk, heard)
    };
    remember(&manifest)?;
    keep_the_lot(&disk, &manifest, options)?;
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
    let was_installed = tell_of_the_release(&release, options, pace);
    session.stopwatch.iter().for_each(|it| it.begin(&peer, was_installed));
    let mut swarm = Swarm::new(peer, Download::folder(&disk), session, pace.clone());
    (swarm.lingers, swarm.ask_for, swarm.remember) =
        (!linger.is_zero(), options.ask_for, &remember);

    let updated = work(&disk, &mut release, (options, &wishes), &mut swarm, pace);
    let updated = updated.map_err(Error::told_as_in_use);
    let has_changed = updated.is_ok() && !was_installed && !options.fetch_only;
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
        served = serving::serve(&disk, &mut swarm, options, pace);
    } else if has_changed {
        pace.passed.set((release.index().version.clone(), swarm.withdrawal().ok().flatten())).ok();
    }
    session.channel.note_the_swarm_is_heard(swarm.hears_the_origins_until());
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
    let is_cancelled = pace.controls.is_cancelled() && !session.is_lingering();
    tidy_up(&disk, release.manifest(), options, &updated, is_cancelled)?;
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

fn may_switch(error: &Error) -> bool {
    matches!(error, Error::Superseded(_)) || error.code() == runtime::Code::Withdrawn
}

/// A lot that is lost costs nothing until there is a rollout, and must not fail a game on a full disk.
fn keep_the_lot(disk: &Disk, manifest: &Manifest, options: &Options) -> Result<(), Error> {
    let is_drawn = manifest.channel_state().is_some_and(|it| it.next.is_some());
    match manifest.cohort().and_then(|it| it.seed) {
        Some(seed) if options.cohort.is_some() => keep_named_seed(disk, seed),
        Some(seed) => {
            keep_own_seed(disk, seed).or_else(|error| if is_drawn { Err(error) } else { Ok(()) })
        }
        None => Ok(()),
    }
}

fn is_half_updated_to(install: &Path, release: patchswarm_trust::PatchId) -> bool {
    let found = installed(install).ok().flatten();
    found.is_some_and(|it| it.release == release && it.condition == Condition::HalfUpdated)
}

/// Deletes what an update that has ended so has no more use for.
fn tidy_up(
    disk: &Disk,
    manifest: &Manifest,
    options: &Options,
    updated: &Result<(), Error>,
    is_cancelled: bool,
) -> Result<(), Error> {
    // A game with no origins has no swarm to share with.
    let clear_away = || match options.keeps_download && !manifest.terms().origins.is_empty() {
        true => crate::install::clear_away_but_objects(disk, manifest),
        false => crate::install::clear_away(disk, Some(manifest)),
    };
    if !options.fetch_only && matches!(updated, Ok(()) | Err(Error::BehindLink { .. })) {
        // The game is ready all the same, and the next run tries again.
        clear_away().inspect_err(|error| tracing::warn!("{error}")).ok();
    } else if is_cancelled && updated.is_err() {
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

/// Returns whether the install has it on record.
pub(crate) fn tell_of_the_release(release: &Release, options: &Options, pace: &Pace) -> bool {
    let id = release.manifest().id();
    let is_installed = holding_of(&options.install).is_ok_and(|it| it == Some(id));
    (pace.tell)(Report::Release {
        release: id,
        version: release.index().version.clone(),
        game_bytes: release.whole().build.size(),
        is_installed,
        quick: options.quick,
        manifest: release.manifest().clone().into(),
    });
    is_installed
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
        true => crate::install::fetch(disk, release, pace, wishes, swarm),
        false => crate::install::run(disk, release, pace, wishes, swarm),
    }
}
