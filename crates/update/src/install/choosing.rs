//! Notes the [choice of parts](super::choice) with which a run begins.

use std::collections::BTreeMap;

use patchswarm_trust::PatchId;

use super::context::Install;
use super::fetched::Open;
use super::planner::Goal;
use super::profile::{Choice, Game, Noted, Pending, Reserved};
use super::reading;
use super::state::State;
use crate::format::OWN_FOLDER;
use crate::{Error, Parts};

/// A launcher may stop any number of updates. The oldest choices are forgotten first.
const PENDING_MAX: usize = 16;

/// For a release that has been admitted.
pub(super) fn keep_choice(install: &Install) -> Result<(), Error> {
    let (disk, release, asked) = (install.disk, &install.release, install.wishes.parts.as_ref());
    let (mut choice, id) = (Choice::read(disk)?, release.manifest().id());
    let reserved =
        Reserved::read(disk)?.seen_from(disk, release, &choice.parts, &install.pace.controls)?;
    Reserved::change(disk, |it| *it = reserved.clone())?;
    let names = asked.map(Parts::names).unwrap_or_default();
    let has_new_names = names.iter().any(|it| !choice.names.contains(it));
    choice.names.extend(names.iter().cloned());
    if install.goal == Goal::Fetch {
        return match asked.cloned() {
            // With no game to lose any parts, a choice is the install's at once.
            Some(parts) if has_no_game(install)? => Choice { parts, ..choice }.write(disk),
            _ if has_new_names && !choice.is_lost => choice.write(disk),
            _ => Ok(()),
        };
    }
    let (state, new) = (&install.record.state, new_choice(install, &choice, &reserved, asked)?);
    if release.key().is_some() || !release.whole().parts.is_empty() {
        let chosen = new.as_ref().map_or(&choice.parts, |it| &it.parts);
        let renamed = choice.renamed(Some(disk), release, chosen)?;
        choice.stand_ins.extend(release.whole().names_of(&renamed));
        choice.releases.retain(|&id, _| is_on_record(state, id));
        let wanted = wanted_paths(install, &choice.parts);
        choice.releases.insert(id, Noted { key: release.key(), wanted });
    }
    choice.pending.retain(|it| it.is_named || state.commit().is_some());
    if let Some(mut new) = new {
        if let Some(same) = choice.pending.pop_if(|it| it.release == id && it.parts == new.parts) {
            (new.found, new.is_named) = (same.found, new.is_named || same.is_named);
            new.outranks.retain(|it| !same.outranks.contains(it));
            new.outranks.extend(same.outranks);
        }
        let counts_at_once = choice.is_lost || is_a_first_choice(install, &new.parts)?;
        choice.pending.push(new);
        choice.pending.drain(..choice.pending.len().saturating_sub(PENDING_MAX));
        if counts_at_once {
            choice.adopt(|_| true);
        }
    }
    if choice != Choice::default() || Choice::as_written(disk)? != choice {
        choice.write(disk)?;
    }
    Reserved::make_way_for(disk, release, |it| disk.has_a_stage_for(it).unwrap_or(false))
}

/// `None` if its commit would change no choice.
fn new_choice(
    install: &Install,
    choice: &Choice,
    reserved: &Reserved,
    asked: Option<&Parts>,
) -> Result<Option<Pending>, Error> {
    let (release, id, state) = (&install.release, install.id(), &install.record.state);
    let remembered = choice.remembered_for(Some(install.disk), release)?;
    let fetched = choice.fetched_for(release, reserved);
    let parts = asked.or(fetched).unwrap_or(remembered);
    let outranks = reserved.choices_ended_by(release, |other, is_earlier| match asked {
        // To repeat the last choice says nothing of a part that only the fetched release has.
        Some(it) => it != remembered || release.numbers(other) != release.numbers(it),
        None => is_earlier && fetched.is_some_and(|it| *it != choice.parts),
    });
    let ends_another = choice.pending.iter().any(|it| asked.is_some() || it.release == id);
    if *parts == choice.parts && outranks.is_empty() && !ends_another {
        return Ok(None);
    }
    let found = match state.half_done() {
        Some(commit) => Some(Game::of(&commit.to.version, &commit.to.build)),
        None => state.playable().map(|held| Game::of(&held.version, &held.build)),
    };
    // A choice for the installed release is about the game, whichever channel brings the next.
    let mut place = Open::of(release);
    place.channel.take_if(|_| state.playable().is_some_and(|it| it.version.release == id));
    Ok(Some(Pending {
        release: id,
        place,
        parts: parts.clone(),
        wanted: wanted_paths(install, parts),
        is_named: asked.is_some(),
        found,
        outranks,
    }))
}

/// See [`Noted::wanted`].
fn wanted_paths(install: &Install, parts: &Parts) -> Vec<String> {
    let part_of = &install.release.whole().part_of;
    let paths = BTreeMap::from_iter(part_of.iter().map(|(path, part)| (part, path)));
    let numbers = install.release.numbers(parts);
    numbers.iter().filter_map(|it| paths.get(it).copied().cloned()).collect()
}

/// Whether the folder has no record, and no file of a part that these leave out.
fn is_a_first_choice(install: &Install, parts: &Parts) -> Result<bool, Error> {
    if !install.record.state.is_unrecorded() {
        return Ok(false);
    }
    let chosen = install.release.numbers(parts);
    for (path, part) in &install.release.whole().part_of {
        if !chosen.contains(part) && reading::is_present(&install.disk.listed(path))? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// A sealed release hides its paths, so any file may be its game's.
fn has_no_game(install: &Install) -> Result<bool, Error> {
    let may_be_the_games = |name: &str| {
        name != OWN_FOLDER
            && (install.release.is_sealed() || install.release.whole().build.find(name).is_some())
    };
    let children = reading::children(install.disk.root())?;
    let mut names = children.iter().filter_map(|it| it.file_name()?.to_str());
    Ok(install.record.state.is_unrecorded() && !names.any(may_be_the_games))
}

fn is_on_record(state: &State, id: PatchId) -> bool {
    state.version().is_some_and(|it| it.release == id)
        || state.commit().is_some_and(|it| {
            it.starts_from(id) || it.unfinished.iter().any(|it| it.version.release == id)
        })
}
