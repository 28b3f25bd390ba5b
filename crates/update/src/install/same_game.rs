//! Whether a release is of the installed game.
//!
//! It is if the game's ledger names it on a channel. A bare manifest has no such word, so there the builds that
//! `release` has compared decide. If nobody has compared the two, the install does what `release` would have done.

use patchswarm_trust::{ChannelState, PatchId};

use super::context::Install;
use super::disk::Disk;
use super::found::seen_by_the_game;
use super::notes::unless_full;
use super::state::Version;
use crate::Error;
use crate::format::{Ancestry, Build};

/// The ancestry of the installed release, and of one that is on its way. If it is lost, the next
/// check of the installed one writes it again.
const NOTE: &str = "ancestry";
type Noted = Vec<(PatchId, Ancestry)>;

/// Refuses a release that would take away most of the files of these builds that are here. A part that the
/// player drops does not count, and a sealed release is judged once it is open.
pub(super) fn check(install: &Install, builds: &[&Build]) -> Result<(), Error> {
    let (index, manifest) = (install.release.whole(), install.manifest());
    let installed = install.record.state.version();
    let is_named = installed.is_some_and(|it| {
        it.release == manifest.id() || index.build.size() > 0 && is_named_for(install, it)
    });
    if install.wishes.replace || install.release.is_sealed() || is_named {
        return Ok(());
    }
    let is_a_strangers =
        index.product.is_empty() && installed.is_some_and(|it| !manifest.matches_pin(it.publisher));
    let mut is_refused = false;
    for build in builds.iter().filter(|it| it.size() > 0) {
        // Games on one engine have the same file names.
        let is_alien = is_a_strangers && !index.knows_data_of(build);
        // Asked first of the whole build, which needs no look at the disk.
        if !is_alien && index.follows(build.leaves())
            || installed.map_or(Ok(false), |it| is_kin(install, it, build))?
        {
            return Ok(());
        }
        let mut here = Vec::new();
        for entry in build.leaves().filter(|entry| entry.size() > 0) {
            here.extend(seen_by_the_game(install.disk, &entry.path)?.map(|_| entry));
        }
        is_refused |= is_alien && !here.is_empty() || !index.follows(here);
    }
    let (install, offered) = (install.disk.root().into(), index.version.clone());
    match index.build.size() {
        _ if !is_refused => Ok(()),
        0 => Err(Error::EmptyRelease { install, offered }),
        _ => Err(Error::OtherGame { install, offered }),
    }
}

/// Whether the two releases are of one line.
fn is_kin(install: &Install, installed: &Version, build: &Build) -> Result<bool, Error> {
    let (index, manifest) = (install.release.whole(), install.manifest());
    let mut noted = install.disk.recall_vital::<Noted>(NOTE)?.into_iter().flatten();
    let held = noted.find(|it| it.0 == installed.release);
    let is_untold = held.is_none() || index.ancestry == Ancestry::default();
    let (held, offered) = (held.map_or_else(|| Ancestry::of(build), |it| it.1), index.descent());
    if index.build.size() == 0 {
        return Ok(false);
    }
    // A script that always takes its keys from one old release has every build compared with that alone.
    let is_a_branch = index.number < installed.number
        || index.direct_deltas().next().is_some()
        || index.ancestry.goes_beyond(&held);
    // A new name for the program ends the line, but the studio has made this an update of that build.
    let is_updated =
        |old: &Build| old.lives_on_in(&index.build) && held.is_in_line_with(&Ancestry::of(old));
    if is_a_branch && held.is_in_line_with(&offered) || index.builds().skip(1).any(is_updated) {
        return Ok(true);
    }
    Ok(manifest.matches_pin(installed.publisher)
        && seems_a_way_back(install, installed, build, is_untold))
}

/// Whether a channel of the installed game names this release. With no product, one key's tool and its game are
/// one game to the ledger, so the channel must then have had the installed release.
fn is_named_for(install: &Install, installed: &Version) -> bool {
    let manifest = install.manifest();
    let has_a_product = !installed.product.is_empty();
    manifest.matches_pin(installed.publisher)
        && manifest
            .channel_state()
            .is_some_and(|it| has_a_product || has_had(it, installed.release))
}

/// Whether the game seems to have grown from this release, or from one of its old builds. No line reaches back
/// to all that an earlier patchswarm made, and one `is_untold` if that made the release or the install.
fn seems_a_way_back(
    install: &Install,
    installed: &Version,
    build: &Build,
    is_untold: bool,
) -> bool {
    let index = install.release.whole();
    let own = (index.number < installed.number).then_some(&index.build);
    let has_a_product = !index.product.is_empty();
    let old = index.direct_deltas().map(|it| &it.from).chain(own);
    old.filter(|it| it.has_grown_into(build)).any(|it| match it.has_code_beyond(build) {
        // It may be a tool that is mostly the game's engine.
        true => is_untold && has_a_product,
        false => is_untold || has_a_product,
    })
}

/// Whether the installed release's signed ancestry has this build.
pub(super) fn descends_from(disk: &Disk, installed: &Version, old: &Build) -> Result<bool, Error> {
    let held =
        disk.recall::<Noted>(NOTE)?.into_iter().flatten().find(|it| it.0 == installed.release);
    Ok(held.is_some_and(|it| it.1.is_in_line_with(&Ancestry::of(old))))
}

/// Before an admitted release changes the game.
pub(super) fn note_ancestry(install: &Install) -> Result<(), Error> {
    let (state, id) = (&install.record.state, install.id());
    let mut noted = match install.disk.recall_vital::<Noted>(NOTE) {
        // Nothing that it may hold is needed any longer.
        Err(Error::NoteUnreadable(_)) if state.version().is_none_or(|it| it.release == id) => {
            Noted::new()
        }
        Err(Error::NoteUnreadable(_)) => return Ok(()),
        noted => noted?.unwrap_or_default(),
    };
    if noted.iter().any(|it| it.0 == id) {
        return Ok(());
    }
    let held = [state.version(), state.reached()].map(|it| it.map(|it| it.release));
    noted.retain(|it| held.contains(&Some(it.0)));
    let (index, mut descent) = (install.release.whole(), install.release.whole().descent());
    // An exchanged program ends a line. But this install has seen one game become the other, and may go back.
    if let Some(game) = state.playable()
        && let Some((_, line)) = noted.iter().find(|it| it.0 == game.version.release)
        && (descent.is_in_line_with(line)
            || descent.has_replaced(line)
                && index.follows(game.build.leaves())
                && game.build.has_grown_into(&index.build))
    {
        descent.take_back_from(line);
    }
    noted.push((id, descent));
    // A game that is up to date must not fail for want of the note.
    unless_full(install.disk.keep(NOTE, &noted))
}

/// Whether the release is live on this channel, or has been.
pub(super) fn has_had(channel: &ChannelState, release: PatchId) -> bool {
    channel.serves(release) || channel.has_left(release)
}
