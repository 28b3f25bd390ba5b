//! Which releases may replace what an install holds.
//!
//! Without a pin anyone can sign anything, so the other rules catch only mistakes: the wrong
//! folder, a failed build, an add-on, or a manifest from a cache that is behind.

use patchswarm_runtime::{Error::WrongPublisher, check_pin};
use patchswarm_trust::Game;

use super::context::Install;
use super::download::Supply;
use super::notes::unless_full;
use super::permit::refuse_withdrawn;
use super::planner::Goal;
use super::profile::{Pin, Profile};
use super::rewrite::Rewrite;
use super::scan::Scan;
use super::state::Version;
use super::{choosing, order, recovery, same_game};
use crate::Error;

/// Refuses the release, or else keeps the pin, the ledger, the channel and the choice of parts.
pub(super) fn admit(install: &mut Install, supply: &dyn Supply) -> Result<(), Error> {
    install.pace.heed_withdrawals(install.goal == Goal::Fetch || !install.is_committing());
    install.disk.check_own_folders()?;
    install.disk.sync_aside()?;
    check_signer(install)?;
    // That release was admitted when it began.
    if install.goal == Goal::Finish {
        return Ok(());
    }
    if !install.is_committing() {
        let is_its_game = check_game(install);
        if is_its_game.is_err() && install.wishes.is_pinned {
            correct_stray_pin(install)?;
        }
        is_its_game?;
        // The later release may never have reached the game, or the player may have gone back by hand.
        if let Some(commit) = install.record.state.commit()
            && steps_back(install, &commit.to.version)?
        {
            recovery::turn_back(install)?;
        }
        check_order(install)?;
    }
    keep_profile(install)?;
    choosing::keep_choice(install)?;
    if install.goal == Goal::Fetch { refuse_withdrawn(supply) } else { Ok(()) }
}

/// Refuses the same games and steps back, and writes nothing.
pub(super) fn would_admit(install: &Install) -> Result<(), Error> {
    if install.is_committing() {
        Ok(())
    } else {
        check_game(install).and_then(|()| check_order(install))
    }
}

/// Refuses another signer, unless the caller has named it, or the pinned key has handed over to it.
fn check_signer(install: &mut Install) -> Result<(), Error> {
    let is_named = install.wishes.is_pinned || install.goal == Goal::Finish;
    let profile = Profile::read_if_sound(install.disk)?.unwrap_or_default();
    let pin = match profile.pinned(install.disk, install.record.state.version()) {
        Err(Error::PinDamaged(_)) if is_named => None,
        pin => pin?,
    };
    install.is_pinned = pin.is_some();
    match check_pin(install.manifest(), pin.filter(|_| !is_named)) {
        Err(WrongPublisher { signer, pinned }) => Err(Error::OtherPublisher { signer, pinned }),
        checked => Ok(checked?),
    }
}

/// The named key has turned out to be another game's, so the pin seems meant for another folder, and would keep
/// this game's own releases out. But whoever serves the manifest can bring that about, so the pin passes to this
/// game's signer, and is never dropped.
fn correct_stray_pin(install: &Install) -> Result<(), Error> {
    let (state, manifest) = (&install.record.state, install.manifest());
    Profile::change(install.disk, |profile| {
        if let Some(version) = state.version().filter(|_| !state.is_unrecorded())
            && matches!(profile.pin, Pin::Untried(pin) if manifest.matches_pin(pin))
            && !manifest.matches_pin(version.publisher)
        {
            (profile.pin, profile.last) = (Pin::Held(version.publisher), Some(version.clone()));
        }
    })
}

/// Also rewrites a copy that is damaged, and migrates the notes of an earlier program.
fn keep_profile(install: &mut Install) -> Result<(), Error> {
    install.is_pinned |= install.wishes.is_pinned;
    let (disk, manifest, state) = (install.disk, install.manifest(), &install.record.state);
    let before = Profile::read(disk)?;
    let mut after = before.clone();
    after.note_arrival(disk, &install.release, state)?;
    if install.is_pinned {
        // A key outlasts an id that was worked out from an old manifest, whose signer may not be the first.
        let pin = manifest.game().map_or(manifest.publisher(), Game::owner);
        (after.pin, after.last) = (Pin::Held(pin), state.version().cloned());
    }
    // A full disk must not fail a game that is up to date, or half updated.
    let can_wait = state.version().is_some_and(|it| it.release == manifest.id())
        && (after.pin, &after.handovers) == (before.pin, &before.handovers);
    let written = after.replace(&before, disk);
    if can_wait { unless_full(written) } else { written }
}

fn check_game(install: &Install) -> Result<(), Error> {
    let (state, offered) = (&install.record.state, &install.index().product);
    match state.version().filter(|it| it.product != *offered) {
        Some(it) => {
            Err(Error::OtherProduct { installed: it.product.clone(), offered: offered.clone() })
        }
        None => same_game::check(install, &state.builds()),
    }
}

fn check_order(install: &Install) -> Result<(), Error> {
    // A rewrite that could not be given up has reached the game.
    let (state, has_rewrite) =
        (&install.record.state, Rewrite::unfinished(install.disk)?.is_some());
    let Some(version) = (if has_rewrite { state.version() } else { state.reached() }) else {
        return Ok(());
    };
    let (installed, offered) = (version.name.clone(), install.index().version.clone());
    match install.manifest().followed() {
        _ if !steps_back(install, version)? => Ok(()),
        Some(_) => Err(Error::OtherChannel { installed, offered }),
        None => Err(Error::Older { installed, offered }),
    }
}

/// Whether the release is a step back from that version, which the caller has not allowed.
fn steps_back(install: &Install, installed: &Version) -> Result<bool, Error> {
    let (manifest, wishes) = (install.manifest(), &install.wishes);
    // Naming another key starts afresh: that publisher may count otherwise.
    let starts_afresh = wishes.is_pinned && !manifest.matches_pin(installed.publisher);
    let only_fetches = install.goal == Goal::Fetch && manifest.followed().is_some();
    let is_excused =
        wishes.allow_older || starts_afresh || only_fetches || installed.release == manifest.id();
    Ok(!is_excused && order::is_behind(install, installed)?)
}

/// Whether a game of no known version has a file of which this manifest knows no such form, so that it may
/// be a later one. A channel names the release that is meant, whatever is here.
pub(super) fn may_be_later(install: &Install, scan: &Scan) -> Result<bool, Error> {
    let (index, is_known) = (install.index(), install.record.state.version().is_some());
    if install.wishes.allow_older || is_known || install.manifest().followed().is_some() {
        return Ok(false);
    }
    let known = install.known_builds();
    for file in index.build.ends().filter(|it| !index.kept.contains(&it.path)) {
        if scan.file(&file.path).is_some() && !scan.holds_any(&file.path, &known)? {
            return Ok(true);
        }
    }
    Ok(false)
}
